//! Plays a fixed station's part while its node waits for the disk to begin a new epoch. The air must not show that.

use alloc::boxed::Box;
use alloc::sync::Arc;

use super::Node;
use super::air::{Measured, post};
use super::carriers::carrier_of;
use crate::carrier::Carrier;
use crate::{Fleet, Keys, Place, Plan, Slot};

/// A station's carrier with no rover's part, and no vote.
pub struct StandbyCarrier {
    fleet: Arc<Fleet>,
    post: [u8; 32],
    carrier: Box<dyn Carrier>,
    salt: u64,
}

impl Node {
    /// This station's in the epoch of `fleet`. The `salt` must be fresh, or it might lock a second draft.
    pub fn standby_carrier(&self, fleet: Arc<Fleet>, salt: u64) -> Option<StandbyCarrier> {
        let mut carrier = carrier_of(&fleet, self.id, salt)?;
        let own = post(&fleet, self.id)?;
        if let Some(mut last) = self.carrier.clone()
            && post(&self.fleet, self.id) == Some(own)
        {
            // The node has yet to close its run, whose measurements bear on the next.
            last.end_run();
            carrier.hold_link_estimates(last.link_estimates()?.clone());
        }
        if let Some(replica) = self.carrier.as_ref()?.replica() {
            carrier.hold_replica(&replica);
        }
        Some(StandbyCarrier {
            fleet,
            post: own,
            carrier,
            salt,
        })
    }
}

impl StandbyCarrier {
    /// Begins the run that `keys` are at, in which the station has transmitted nothing.
    pub fn start_run(&mut self, keys: &Keys) {
        self.carrier.start_run(keys, false);
    }

    /// A block of that run begins at `slot`, before its cutoff slot.
    pub fn advance(&mut self, slot: Slot) {
        self.carrier.advance(slot);
    }

    /// Erases that run's keys.
    pub fn end_run(&mut self) {
        self.carrier.end_run();
    }

    /// As [`Node::measured`]. The node must go on from these.
    pub fn measured(&self) -> Option<Measured> {
        Some((self.post, self.carrier.link_estimates()?.clone()))
    }

    /// As [`Node::take_fix`].
    pub fn take_fix(&mut self, fix: Place, error_m: f64) {
        self.carrier.take_fix(fix, error_m);
    }

    /// As [`Node::plan`].
    pub fn plan(&self, block: u64) -> Option<Plan> {
        let slots = self.fleet.timing().block(block).slots;
        Some(self.carrier.plan(block)?.into_owned().padded(slots))
    }

    /// As [`Node::frame`].
    pub fn frame(&self, slot: Slot, frame: &mut [u8]) {
        self.carrier.frame(slot, self.salt, frame);
    }

    /// As [`Node::hear`].
    pub fn hear(&mut self, slot: Slot, frame: &[u8]) {
        // Frames of the epoch in force do not open for it, so its discards say nothing.
        _ = self.carrier.hear(slot, &frame);
    }
}
