//! Plays a fixed station's part while its node cannot.
//!
//! A parked rover waits for its algorithm, whose time depends on the inputs, and a new epoch waits for
//! the disk. The air must show neither.

use alloc::boxed::Box;
use alloc::sync::Arc;

use super::Node;
use super::air::{Measured, post};
use super::carriers::carrier_of;
use crate::carrier::Carrier;
use crate::{Fleet, Keys, Place, Plan, Record, Run, Slot};

/// A station's carrier with no rover's part. In the node's own epoch it [votes](Node::vote_through).
pub struct StandbyCarrier {
    fleet: Arc<Fleet>,
    post: [u8; 32],
    carrier: Box<dyn Carrier>,
    salt: u64,
    /// The run that it is in.
    run: Option<Run>,
    /// Whether it has all that the station has voted for, and may enter that run.
    has_replica: bool,
    may_enter: bool,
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
        let newest =
            (self.account.voter.unheld.clone()).or_else(|| self.carrier.as_ref()?.replica());
        let has_replica = newest.is_none_or(|it| carrier.hold_replica(&it).is_some());
        Some(StandbyCarrier {
            fleet,
            post: own,
            carrier,
            salt,
            run: None,
            has_replica,
            may_enter: false,
        })
    }

    /// Enters a `standby` carrier, saves its proposal and casts its vote, as each falls due. Call it after each of its
    /// advances. The node takes no part in that run if it comes to it later.
    pub fn vote_through(&mut self, standby: &mut StandbyCarrier) {
        let is_own = standby.has_replica && Arc::ptr_eq(&standby.fleet, &self.fleet);
        let Some(run) = standby.run.filter(|_| is_own) else {
            return;
        };
        let (link, account, carrier) = (self.fleet.link(), &mut self.account, &mut standby.carrier);
        if self.stood_in.replace(run) != Some(run) {
            standby.may_enter = self
                .endorsed
                .try_leave_open(run, &link.start, &mut account.saver);
        }
        if standby.may_enter
            && carrier.takes_voters_entry()
            && !account.saver.holds_up(Record::Endorsed)
        {
            carrier.enter_as_voter(account.voter.disk(link, run));
        }
        // It holds no command.
        let is_due = carrier
            .sealed_header()
            .is_some_and(|it| it.command.is_none());
        if account.voter.voted == Some(run) {
            carrier.cast_vote();
        } else if let Some(replica) = (is_due && account.voter.newest < Some(run))
            .then(|| carrier.replica())
            .flatten()
        {
            account.save_replica(run, replica.clone());
            account.voter.unheld = Some(replica);
        }
    }
}

impl StandbyCarrier {
    /// Begins the run that `keys` are at, in which the station has transmitted nothing.
    pub fn start_run(&mut self, keys: &Keys) {
        self.carrier.start_run(keys, false);
        self.run = Some(keys.run());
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
        Some(self.carrier.plan(block)?.padded(slots))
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
