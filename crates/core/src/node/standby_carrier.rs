//! Plays a fixed station's part while its node waits for the disk to begin a new epoch. The air must not show that.

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;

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

/// What a standby carrier has that the node must go on from.
pub struct Handback {
    /// As [`Node::measured`].
    pub measured: Option<Measured>,
    /// The carrier's epoch, and its replica. An acceptor that lacks that must fetch it in the rows' time.
    pub replica: Option<(u32, Vec<u8>)>,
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
        let waiting = self.standby_replica.clone().map(|it| it.1);
        for replica in self.carrier.as_ref()?.replica().iter().chain(&waiting) {
            carrier.hold_replica(replica);
        }
        Some(StandbyCarrier {
            fleet,
            post: own,
            carrier,
            salt,
        })
    }

    /// Goes on from a standby carrier, between runs.
    pub fn take_back(&mut self, handback: Handback) {
        self.take_measured(handback.measured);
        self.standby_replica = handback.replica;
        self.hold_standby_replica();
    }

    /// It waits for its epoch, since an earlier one may not read it. Only a vote saves a replica.
    pub(super) fn hold_standby_replica(&mut self) {
        let due = (self.standby_replica).take_if(|it| it.0 <= self.fleet.epoch());
        if let Some((carrier, (_, replica))) = self.carrier.as_mut().zip(due) {
            carrier.hold_replica(&replica);
        }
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

    /// For [`Node::take_back`], once its run has ended.
    pub fn handback(&self) -> Handback {
        Handback {
            measured: (self.carrier.link_estimates()).map(|it| (self.post, it.clone())),
            replica: self.carrier.replica().map(|it| (self.fleet.epoch(), it)),
        }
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
