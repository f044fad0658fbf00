//! Faults at moments that no station can have prepared for.

use quiet_mesh_core::{Run, StationId};
use quiet_mesh_scenario::{Fault, FaultKind};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

pub struct Chaos {
    /// The share of the rovers, and of the relays, that are struck in each run.
    share: f64,
    /// The channel is killed in every run whose number, counted from 1, is a multiple of this.
    channel_every: Option<Run>,
    rng: StdRng,
}

impl Chaos {
    pub fn new(share: f64, channel_every: Option<Run>, seed: u64) -> Self {
        Chaos {
            share,
            channel_every,
            rng: StdRng::seed_from_u64(seed),
        }
    }

    /// Kills and pauses that start anywhere in `run` and last up to a run, so half of them span a
    /// deadline.
    pub fn faults(&mut self, run: Run, stations: &[StationId]) -> Vec<Fault> {
        let count = (self.share * stations.len() as f64).ceil() as usize;
        let struck = stations.choose_multiple(&mut self.rng, count);
        let fault = |&station| {
            let at = run as f64 + self.rng.random::<f64>();
            Fault {
                at,
                until: Some(at + self.rng.random::<f64>()),
                kind: match self.rng.random() {
                    true => FaultKind::Crash,
                    false => FaultKind::Pause,
                },
                stations: vec![station],
            }
        };
        struck.map(fault).collect()
    }

    /// When in `run` the channel is killed, if it is.
    pub fn channel_kill(&mut self, run: Run) -> Option<f64> {
        let due = self
            .channel_every
            .is_some_and(|every| (run + 1).is_multiple_of(every));
        due.then(|| run as f64 + self.rng.random::<f64>())
    }
}
