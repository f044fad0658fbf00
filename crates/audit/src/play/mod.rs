//! Plays one run of the real protocol, and gives the rival the tap.

mod controls;
mod receivers;
mod script;

use anyhow::{Context, Result};
use quiet_mesh_air::Delivery;
use quiet_mesh_core::Run;
use quiet_mesh_sim::{Block, Probe};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::recording::{Heard, Recorder};
use crate::side::Side;
pub use controls::Control;
use controls::Planted;
use receivers::Posts;
pub use receivers::Receiver;

/// Plays the run of `side` that is numbered `index`.
pub fn play(side: &Side, index: usize) -> Result<Heard> {
    let mut trial = side.trial(index);
    let mut rng = || StdRng::from_rng(&mut trial.rng);
    let scenario = &trial.scenario;
    let mut rival = Rival {
        planted: (side.conditions.control)
            .map(|control| Planted::new(control, side, scenario, rng())),
        posts: Posts::new(
            side.conditions.receiver,
            scenario.mesh(),
            Recorder::new(scenario),
            rng(),
        ),
    };
    let committed = script::play(side, &trial, &mut rival)
        .with_context(|| format!("playing run {index} of {}", side.name))?;
    Ok(rival.posts.recorder.finish(Some(committed)))
}

struct Rival {
    planted: Option<Planted>,
    posts: Posts,
}

impl Probe for Rival {
    fn plans(&mut self, mut block: Block<'_>) {
        if let Some(planted) = &mut self.planted {
            planted.rewrite(&mut block);
        }
        self.posts.overhear(&block);
    }

    fn frame(&mut self, _run: Run, delivery: Delivery<'_>, frame: &mut [u8]) {
        if delivery.posts.is_empty() {
            return;
        }
        // The stations get the frame as it was sealed, so that the run goes on as usual.
        match self
            .planted
            .as_ref()
            .and_then(|planted| planted.clear_byte(delivery.speaker))
        {
            Some(byte) => self.posts.hear(delivery, &[&[byte], &frame[1..]].concat()),
            None => self.posts.hear(delivery, frame),
        }
    }
}
