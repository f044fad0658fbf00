//! Drives a [`Changeover`] beside a node, as the daemon and the firmware do, on a disk that can be cut off
//! between any two writes.

use std::sync::Arc;

use quiet_mesh_core::change::{Changeover, Pending, Refusal, Standing, Successor};
use quiet_mesh_core::{
    Block, Courier, Enclosure, Fountain, Keys, MemoryStore, Plan, Planner, Recipient, Run, Serial,
    StationId, Time, abridge, unabridge,
};
use quiet_mesh_sim::Host;

use super::operator::{Operator, Signed};

/// The process was killed as it was about to write.
pub(super) struct Killed;

/// An epoch on a station's disk.
#[derive(Clone)]
pub(super) struct Held {
    pub epoch: Arc<Signed>,
    recipient: Recipient,
}

/// What a station keeps beside its store and the keys in force.
#[derive(Clone)]
pub(super) struct Identity {
    pub in_force: Held,
    /// With its keys, unless the station is shut out.
    pub pending: Option<(Held, Pending, Option<Keys>)>,
    /// The epoch that made its folder.
    pub joined: Serial,
    /// Whether it has yet to hear that to be in force.
    is_awaited: bool,
    /// Whether the operator has given it the pending epoch, and it has not heard that spread.
    is_handed: bool,
}

pub(super) struct Station {
    pub host: Host,
    pub identity: Identity,
    pub changes: Changeover,
    /// It is killed at the write of its identity that follows so many more.
    pub writes_left: Option<u32>,
    /// By how many runs its clock is out. Its radio then meets no other.
    pub clock_error: i64,
    /// With no fence, and the run that it has begun.
    planner: Option<(Planner, Option<Run>)>,
    salt: u64,
}

impl Station {
    /// The hardware that `epoch` makes a folder for.
    pub fn new(id: StationId, epoch: Arc<Signed>, operator: &Operator) -> Self {
        let ((keys, recipient), joined) = (operator.provision(&epoch, id), epoch.serial);
        let fleet = epoch.fleet.clone();
        let in_force = Held { epoch, recipient };
        let mut station = Station {
            host: Host::new(&fleet, id, (keys, 0), MemoryStore::default())
                .expect("an empty store opens"),
            changes: changeover(&in_force, id, 0),
            identity: Identity {
                in_force,
                pending: None,
                joined,
                is_awaited: joined > 0,
                is_handed: false,
            },
            writes_left: None,
            clock_error: 0,
            planner: (fleet.fence().is_none()).then(|| (Planner::new(fleet.class(), id), None)),
            salt: 0,
        };
        station.host.advance(Time::BeforeFirstRun);
        station.await_epoch();
        station
    }

    pub fn epoch(&self) -> &Arc<Signed> {
        &self.identity.in_force.epoch
    }

    pub fn is_up(&self) -> bool {
        self.host.running().is_some()
    }

    /// Kills it, and starts it from its disk.
    pub fn restart(&mut self) {
        let (fleet, salt) = (self.epoch().fleet.clone(), self.fresh_salt());
        (self.host.restart(&fleet, salt)).expect("a store opens in the epoch in force");
        self.changes = changeover(&self.identity.in_force, self.host.id, salt);
        self.await_epoch();
        self.hold_pending();
    }

    fn await_epoch(&mut self) {
        self.changes.await_epoch(self.identity.is_awaited);
        if self.identity.is_awaited {
            self.changes.courier.iter_mut().for_each(Courier::withhold);
        }
    }

    /// Shows it the time, and has it do all that is then due.
    pub fn advance(&mut self, time: Time, operator: &Operator) -> Result<(), Killed> {
        let run = time.run().unwrap_or(0);
        self.begin_if_due(run)?;
        if self.host.advance(time) && self.is_deadline(time) {
            self.changes.end_run(&self.host.node);
        }
        self.follow(operator)?;
        if self.begin_if_due(run + Run::from(self.is_deadline(time)))? {
            self.host.advance(time);
        }
        Ok(())
    }

    /// Acts on the beacon of another timetable.
    pub fn follow_search(&mut self, operator: &Operator) -> Result<(), Killed> {
        self.follow(operator)?;
        let next_run = self.host.node.time().map(Time::next_run);
        next_run.map_or(Ok(()), |run| self.begin_if_due(run).map(drop))
    }

    fn follow(&mut self, operator: &Operator) -> Result<(), Killed> {
        self.changes.follow(&mut self.host.node);
        for heard in self.changes.take_heard(&mut self.host.node) {
            if let Some((bytes, is_committed)) = heard.decode() {
                _ = self.take(&bytes, is_committed, operator)?;
            }
        }
        let saved = self.identity.pending.as_ref().map(|it| it.1.standing);
        if self.identity.is_awaited && !self.changes.awaits_epoch() {
            self.write()?;
            self.identity.is_awaited = false;
        }
        if self.changes.committed().is_some() && saved == Some(Standing::Offered) {
            self.write()?;
            (self.identity.pending.iter_mut()).for_each(|it| it.1.standing = Standing::Committed);
        }
        Ok(())
    }

    /// The operator gives it an announcement.
    pub fn hand(
        &mut self,
        epoch: &Signed,
        operator: &Operator,
    ) -> Result<Result<(), Refusal>, Killed> {
        let answer = self.take(&epoch.announcement, false, operator)?;
        self.identity.is_handed |= answer.is_ok();
        self.hold_pending();
        Ok(answer)
    }

    /// Checks an announcement, and holds its epoch if the rules admit that.
    fn take(
        &mut self,
        heard: &[u8],
        is_committed: bool,
        operator: &Operator,
    ) -> Result<Result<(), Refusal>, Killed> {
        let mut recipient = self.identity.in_force.recipient.clone();
        let whole = unabridge(heard, &self.epoch().common_text).unwrap_or_default();
        let Some((charter, enclosure, trailer)) =
            recipient.verify(&whole).and_then(Enclosure::read)
        else {
            return Ok(Ok(()));
        };
        let new = Successor::of(&charter, &trailer);
        let source = match self.changes.weigh(&new, is_committed, &self.host.node) {
            Ok(Some(source)) => source,
            other => return Ok(other.map(drop)),
        };
        let keys = recipient.open(
            charter.epoch,
            &enclosure,
            std::slice::from_ref(&self.host.keys),
        );
        let held = Held {
            epoch: operator.epochs[&new.serial].clone(),
            recipient,
        };
        let pending = Pending {
            standing: new.standing(source),
            has_keys: keys.is_some() && !new.ancestors.leave_out(self.epoch().serial),
            epoch: new,
        };
        self.write()?;
        (self.identity.pending, self.identity.is_handed) = (None, false);
        self.write()?;
        self.identity.pending = Some((held, pending, keys.map(|it| it.0)));
        self.hold_pending();
        Ok(Ok(()))
    }

    /// What its radio does in a `block` of the `run` that it has been shown.
    pub fn plan(&mut self, run: Run, block: &Block) -> Option<Plan> {
        let node = self.host.running().filter(|it| it.time().is_some())?;
        if !self.identity.in_force.epoch.fleet.plays(run) {
            return node.plan(block.index);
        } else if self.changes.is_shut_out(run) || self.changes.awaits_epoch() {
            return Some(listening(block));
        }
        let Some((planner, begun)) = &mut self.planner else {
            return node.plan(block.index);
        };
        if begun.replace(run) != Some(run) {
            planner.start_run(&node.keys().schedule_key(run)?);
        }
        let mut plan = Plan::default();
        planner.plan(block.index, None, &mut plan);
        Some(plan)
    }

    fn hold_pending(&mut self) {
        let pending = self.identity.pending.as_ref();
        let whole = pending.map_or(&[][..], |it| &it.0.epoch.announcement);
        let abridged = abridge(whole, &self.epoch().common_text);
        (self.changes).hold(pending.map(|it| it.1.clone()), &abridged);
        self.changes.is_handed = self.identity.is_handed;
        self.changes.follow(&mut self.host.node);
    }

    fn begin_if_due(&mut self, open_run: Run) -> Result<bool, Killed> {
        if !self.changes.is_due(open_run) {
            return Ok(false);
        }
        let (held, pending, keys) = self
            .identity
            .pending
            .clone()
            .expect("it is saved before it is held");
        let slot = self.epoch().fleet.timing().slots_per_run;
        let deadline = Time::At {
            run: pending.epoch.not_before - 1,
            slot,
        };
        self.host.call(|node, _| node.end_epoch(deadline));
        self.write()?;
        (self.identity.in_force, self.identity.pending) = (held, None);
        (self.identity.is_awaited, self.identity.is_handed) = (false, false);
        self.host.keys = keys.expect("an epoch is due only with its keys");
        self.write()?;
        let (fleet, salt) = (self.epoch().fleet.clone(), self.fresh_salt());
        (self.host.succeed(&fleet, salt)).expect("the store goes on in the next epoch");
        self.changes
            .succeed(changeover(&self.identity.in_force, self.host.id, salt));
        Ok(true)
    }

    fn is_deadline(&self, time: Time) -> bool {
        matches!(time, Time::At { slot, .. } if slot == self.epoch().fleet.timing().slots_per_run)
    }

    fn write(&mut self) -> Result<(), Killed> {
        if self.writes_left.take_if(|it| *it == 0).is_some() {
            self.host.crash();
            return Err(Killed);
        }
        self.writes_left.iter_mut().for_each(|it| *it -= 1);
        Ok(())
    }

    fn fresh_salt(&mut self) -> u64 {
        self.salt += 1;
        self.planner.iter_mut().for_each(|it| it.1 = None);
        (self.salt << 16 | u64::from(self.host.id)).wrapping_mul(0x9E37_79B9_7F4A_7C15)
    }
}

fn changeover(held: &Held, id: StationId, salt: u64) -> Changeover {
    let (epoch, key) = (&held.epoch, &held.recipient.courier_key);
    let beacon = Fountain::new(epoch.serial, &epoch.announcement);
    let courier = Courier::new(
        epoch.fleet.timing().clone(),
        id,
        salt,
        key,
        epoch.serial,
        beacon,
    );
    Changeover::new(epoch.fleet.clone(), id, epoch.serial, Some(courier))
}

/// The plan of a radio that searches, or is shut out.
pub(super) fn listening(block: &Block) -> Plan {
    let words = block.slots.div_ceil(64) as usize;
    Plan {
        transmit: vec![0; words],
        listen: vec![u64::MAX; words],
        ..Plan::default()
    }
}
