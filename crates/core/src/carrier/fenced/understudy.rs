//! Answers a relay's roll call while its node cannot.
//!
//! Spares work only where their relay has answered. So that answer must not wait for an algorithm,
//! whose time depends on the inputs.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::Fenced;
use crate::carrier::Carrier;
use crate::{Fleet, Keys, PhaseKind, Run, Slot, StationId};

/// Says that a relay is up, and tells its salt. It opens no frame, and knows nothing of a run.
pub struct Understudy {
    fleet: Arc<Fleet>,
    id: StationId,
    keys: Keys,
    salt: u64,
}

impl Understudy {
    /// That of station `id`, if it holds a place in a fence. `salt` is that of its draws.
    pub fn of(fleet: &Arc<Fleet>, id: StationId, keys: &Keys, salt: u64) -> Option<Self> {
        fleet.fence()?.index_of(id).map(|_| Understudy {
            fleet: fleet.clone(),
            id,
            keys: keys.clone(),
            salt,
        })
    }

    /// Moves forward to `run`, and erases the keys of earlier ones.
    pub fn advance_to(&mut self, run: Run) {
        self.keys.advance_to(run);
    }

    /// The frame for `slot`, if that is in a roll call.
    pub fn answer(&self, slot: Slot) -> Option<Vec<u8>> {
        let block =
            (self.fleet.timing().block_at(slot)).filter(|it| it.kind == PhaseKind::RollCall)?;
        let (mut carrier, mut frame) = (
            Fenced::new(self.fleet.clone(), self.id, self.salt),
            vec![0; block.frame_len],
        );
        carrier.start_run(&self.keys, true);
        carrier.advance(slot);
        carrier
            .round
            .as_ref()?
            .speak(slot, &carrier.library, &mut frame)?;
        Some(frame)
    }
}
