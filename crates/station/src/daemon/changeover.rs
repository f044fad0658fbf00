//! What the disk's thread does about epochs: it takes announcements, and changes over.

use std::sync::Arc;

use anyhow::{Context, Result};
use quiet_mesh_core::change::{Refusal, Source};
use quiet_mesh_core::{Recent, abridge, erase_stack, unabridge};
use quiet_mesh_radio::Planning;

use super::disk::{Disk, report};
use super::draws::Draws;
use super::faults::DiskTask;
use super::former::StepBack;
use super::gate::{Gate, GateOrders, planning};
use super::{Shared, State, random_salt};
use crate::Folder;
use crate::fleet::{
    Arrival, Identity, Outlook, Recovery, Saving, ShutOut, epochs, install_announcement,
    note_in_force,
};

impl Disk {
    pub(super) fn take_announcement(
        &self,
        shared: &Shared,
        heard: &[u8],
        is_committed: bool,
    ) -> Result<()> {
        let (current, pending) = shared.update(|it| (it.identity.clone(), it.pending.clone()));
        // One that was abridged by another epoch is not for this station.
        let Some(bytes) = unabridge(heard, &current.common_text()) else {
            return Ok(());
        };
        let cannot_install = "cannot install the announcement that was heard";
        // An epoch by hand replaces the operator key at once, since that may be stolen.
        let read = pending.unwrap_or(current).read_announcement(&bytes);
        let (roster, _) = read.context(cannot_install)?;
        let new = roster.as_successor();
        let weighed = shared.update(|state| {
            let source = state.changes.weigh(&new, is_committed, &state.node)?;
            if source == Some(Source::Offer) && !is_committed {
                state.hold_in_memory(&roster, heard);
            }
            let is_unsaved = (state.only_in_memory.take_if(|it| *it == new.serial)).is_some();
            let (source, clock) = (
                source.or(is_unsaved.then_some(Source::Offer)),
                state.radio_clock(),
            );
            Ok(source.map(|it| (it, clock, state.changes.named())))
        });
        let (source, clock, named) = match weighed {
            Ok(Some(news)) => news,
            Err(refusal @ Refusal::OtherParent(_)) => return Err(refusal).context(cannot_install),
            Ok(None) | Err(_) => return Ok(()),
        };
        let may_wait = shared.update(|it| {
            let is_due = it.last_run >= roster.not_before.checked_sub(1);
            source == Source::Beacon && is_due && it.let_epoch_files_wait()
        });
        let arrival = Arrival {
            recovery: Recovery { clock, fresh: None },
            saving: if may_wait {
                Saving::Later
            } else {
                Saving::IfPossible
            },
            named,
            ..Arrival::by(source)
        };
        let installed = install_announcement(&self.folder, &bytes, arrival, &self.catalog);
        self.find_next_epoch(shared)?;
        match installed.map_err(|error| error.downcast::<ShutOut>()) {
            Ok(_) => Ok(()),
            // A disk that could not keep it must not keep the station on the air.
            Err(Ok(shut_out)) => {
                let outlook = Outlook {
                    pending: Some(roster.pending(new.standing(source), false)),
                    announcement: bytes,
                    identity: None,
                    shut_out: Some(shut_out),
                };
                self.expect(shared, outlook)
            }
            Err(Err(error)) => Err(error).context(cannot_install),
        }
    }

    /// Saves what the station has learned of the pending epoch: that it is committed.
    pub(super) fn note_progress(&self, shared: &Shared) {
        let (committed, pending, in_force) = shared.update(|state| {
            let committed = state
                .changes
                .committed()
                .filter(|_| !state.changes.is_only_vouched);
            let committed = committed.map(|it| it.epoch.serial);
            let in_force = (!state.is_awaited).then(|| state.identity.fleet.epoch());
            (committed, state.pending.clone(), in_force)
        });
        in_force.inspect(|&epoch| note_in_force(&self.folder, epoch));
        committed.inspect(|&it| epochs::confirm(&self.folder, it, pending.as_deref()));
    }

    pub(super) fn find_next_epoch(&self, shared: &Shared) -> Result<()> {
        let current = shared.lock().identity.clone();
        self.expect(
            shared,
            Outlook::read(&self.folder, &current, &self.catalog)?,
        )
    }

    fn expect(&self, shared: &Shared, outlook: Outlook) -> Result<()> {
        let open = |next: Identity| {
            let keys = next.open_keys()?.1;
            anyhow::Ok(Draws::new(Arc::new(next), &keys, random_salt()?))
        };
        let next = outlook.identity.map(open).transpose()?;
        let known = shared.lock().identity.clone().common_text();
        let abridged = abridge(&outlook.announcement, &known);
        let is_handed = next.as_ref().is_some_and(|it| it.identity.is_handed());
        let is_caught_up = next.as_ref().is_some_and(|it| it.identity.is_caught_up());
        let follower = next.as_ref().and_then(|it| it.identity.follower());
        let is_awaited = shared.lock().identity.clone().is_awaited();
        shared.update(|state| {
            let was_due = state.next().is_some();
            state.is_awaited &= is_awaited;
            state
                .changes
                .await_epoch(state.changes.awaits_epoch() && is_awaited);
            (state.changes.is_handed, state.changes.is_only_vouched) =
                (is_handed || is_caught_up, is_caught_up);
            state.changes.follower = follower;
            state.saved_standing = outlook.pending.as_ref().map(|it| it.standing);
            state.changes.hold(outlook.pending, &abridged);
            state.pending = next.as_ref().map(|it| it.identity.clone());
            state.shut_out = outlook.shut_out;
            shared.gate().expect(next, state.gate_orders());
            state.follow_changes();
            // It has stopped for an epoch that a later one has displaced.
            let gate = shared.gate();
            let now = (gate.clock.reading()).filter(|_| was_due && gate.draws.salt == state.salt);
            drop(gate);
            if let Some(now) = now.filter(|_| state.next().is_none() && !state.in_step) {
                state.advance(now);
            }
            state.end_epoch_if_due();
        });
        Ok(())
    }

    pub(super) fn change_epoch(&mut self, shared: &Shared, next: Arc<Identity>) -> Result<()> {
        let Some(turn) = epochs::hold(&self.folder, &next)? else {
            return self.find_next_epoch(shared);
        };
        let (key_file, keys) = next.open_keys()?;
        let (mut changes, recent) = (next.open_changeover(random_salt()?)?, recent(shared));
        self.gathered.give_to(&mut changes.courier);
        let former = shared.lock().former_after(&next).map(|it| it.epochs);
        shared.gate().former = former.clone().unwrap_or_default();
        move_gate(shared, &next);
        drop(turn);
        self.unerased_before = Some(next.fleet.epoch());
        let waits = shared.update(|it| it.has_missed_commit_of(&next) && it.let_epoch_files_wait());
        let erased = match former.is_some() || waits {
            true => Ok(()),
            false => self.erase_ended(),
        };
        shared.update(|state| {
            let salt = shared.gate().draws.salt;
            state.begin_epoch((keys.clone(), salt), recent, changes, next)?;
            let now = shared.gate().clock.reading();
            now.into_iter().for_each(|now| state.advance(now));
            anyhow::Ok(())
        })?;
        (self.key_file, self.keys) = (key_file, keys);
        report(shared, DiskTask::EraseKeys, erased);
        let found = self.find_next_epoch(shared);
        shared.update(State::settled_in);
        shared.wake_air();
        found
    }

    /// Plays on from that time as a new start would, with the keys on the disk.
    pub(super) fn go_back(&mut self, shared: &Shared, back: StepBack) -> Result<()> {
        let Some(epoch) = shared.lock().epoch_to_go_back_to(back).cloned() else {
            return Ok(());
        };
        let ((key_file, keys), salt) = (epoch.open_keys()?, random_salt()?);
        let (changes, recent) = (epoch.open_changeover(random_salt()?)?, recent(shared));
        let draws = Draws::new(epoch.clone(), &keys, salt);
        let has_gone_back = shared.update(|state| {
            let is_behind = |gate: &Gate, state: &State| {
                gate.draws.salt == state.salt && gate.clock.now() < Some(state.identity.begins())
            };
            let mut gate = shared.gate();
            if !state.is_going_back_to(back, &epoch) || !is_behind(&gate, state) {
                return anyhow::Ok(false);
            }
            let (sure_run, secrets) = (state.proven_run(), (keys.clone(), salt));
            state.go_back((back.time, epoch.clone()), secrets, recent, changes)?;
            gate.go_back(draws, back.time, sure_run);
            gate.former = state.former_epochs().to_vec();
            Ok(true)
        })?;
        if has_gone_back {
            (self.key_file, self.keys) = (key_file, keys);
            self.unerased_before = Some(epoch.fleet.epoch());
            epochs::return_to(&self.folder, &epoch);
            self.find_next_epoch(shared)?;
        }
        Ok(())
    }

    pub(super) fn erase_ended(&mut self) -> Result<()> {
        if let Some(epoch) = self.unerased_before {
            epochs::retire_before(&self.folder, epoch)?;
            self.unerased_before = None;
        }
        Ok(())
    }
}

/// Takes the gate into an epoch that has begun, ahead of the node. The air must not show how long
/// an algorithm or a disk takes over the last run of the old one.
pub(super) fn move_gate_if_due(folder: &Folder, shared: &Shared) -> Result<()> {
    let Some(next) = shared.gate().begun_epoch().cloned() else {
        return Ok(());
    };
    if let Some(_turn) = epochs::hold(folder, &next)? {
        move_gate(shared, &next);
        erase_stack();
    }
    Ok(())
}

fn move_gate(shared: &Shared, next: &Identity) {
    next.mark_entered();
    shared.gate().enter(next);
    shared.wake_air();
}

fn recent(shared: &Shared) -> Recent {
    let mut recent = shared.lock().node.recent();
    // Others can pass on what a failing store does not give.
    drop(recent.read(&shared.store));
    recent
}

impl State {
    /// The epoch that the station is sure to play next.
    pub fn next(&self) -> Option<&Arc<Identity>> {
        self.pending
            .as_ref()
            .filter(|_| self.changes.next().is_some())
    }

    /// Whether it has only heard of the commit that begins `next`, so that a run of that may be under way.
    fn has_missed_commit_of(&self, next: &Identity) -> bool {
        let named = self.node.last_commit().and_then(|it| it.command);
        next.is_announced() && named.is_none_or(|it| it.serial != next.serial())
    }

    pub(super) fn gate_orders(&self) -> GateOrders {
        let shut_out = self
            .shut_out
            .as_ref()
            .filter(|_| self.changes.next().is_some());
        // A rover that roams a fence speaks only where it is invited, which shows its epoch to be in force.
        let speaks_unasked = planning(&self.identity) != Planning::Cued;
        GateOrders {
            is_due: self.next().is_some(),
            is_barred: self.changes.is_barred(),
            only_listens: self.changes.awaits_epoch() && speaks_unasked,
            shut_out_from: shut_out.map(|it| it.first_run),
        }
    }

    /// Why no run would count an input that the station took now.
    pub fn shut_out_of_next_run(&self) -> Option<&ShutOut> {
        let started = self.node.status().time.and_then(|it| it.run());
        let next_run = started.max(self.last_run).map_or(0, |run| run + 1);
        self.shut_out.as_ref().filter(|it| it.first_run <= next_run)
    }

    /// The same, once the last run that could have told it anything is saved.
    pub fn shut_out_for_good(&self) -> Option<&ShutOut> {
        let saved = self.last_run.filter(|&run| !self.node.is_saving(run))?;
        self.shut_out
            .as_ref()
            .filter(|it| it.first_run <= saved + 1 && self.changes.next().is_some())
    }
}
