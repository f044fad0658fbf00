//! What the disk's thread does about epochs: it takes announcements, and changes over.

use std::sync::Arc;

use anyhow::{Context, Result};
use quiet_mesh_core::{Fountain, Keys, Pieces, Run, erase_stack};

use super::disk::{Disk, report};
use super::faults::Duty;
use super::gate::Gate;
use super::{Shared, State, random_salt};
use crate::fleet::{Identity, Outlook, ShutOut, epochs, signed_serial};
use crate::{Folder, install_announcement};

impl Disk {
    /// Pieces that give nothing are no fault: others follow.
    pub(super) fn take_announcement(&self, shared: &Shared, pieces: Pieces) -> Result<()> {
        let Some(bytes) = pieces.decode() else {
            return Ok(());
        };
        let (current, next) = shared.update(|state| (state.identity.clone(), state.next.clone()));
        // It is passed on before it is saved, or every hop would wait for a card.
        if let Some(serial) = signed_serial(&bytes, [Some(&current), next.as_deref()]) {
            let fountain = Fountain::new(serial, &bytes);
            if let Some(courier) = (shared.lock().courier.as_mut()).filter(|it| it.known() < serial)
            {
                courier.expect(serial, fountain);
            }
        }
        let installed = install_announcement(&self.folder, &bytes, &self.catalog);
        self.find_next_epoch(shared)?;
        match installed.map_err(|error| error.downcast::<ShutOut>()) {
            Ok(_) => Ok(()),
            Err(Ok(shut_out)) => {
                // A disk that could not keep it must not keep the station on the air.
                let mut state = shared.lock();
                shared.gate().shut_out_from =
                    Some(state.shut_out.get_or_insert(shut_out).first_run);
                Ok(())
            }
            Err(Err(error)) => Err(error).context("cannot install the announcement that was heard"),
        }
    }

    pub(super) fn find_next_epoch(&self, shared: &Shared) -> Result<()> {
        let current = shared.lock().identity.clone();
        let outlook = Outlook::read(&self.folder, &current, &self.catalog)?;
        shared.update(|state| {
            follow(outlook, state, &mut shared.gate());
            state.end_epoch_if_due();
        });
        Ok(())
    }

    pub(super) fn change_epoch(&mut self, shared: &Shared, next: Arc<Identity>) -> Result<()> {
        let Some(turn) = epochs::hold(&self.folder, &next)? else {
            return self.find_next_epoch(shared);
        };
        let (file, keys) = next.open_keys()?;
        let salt = shared.salt_in(next.fleet.epoch());
        let courier = next.open_courier(random_salt()?)?;
        let (last_run, mut recent) = shared.update(|state| (state.last_run, state.node.recent()));
        // Others can pass on what a failing store does not give.
        drop(recent.read(&shared.store));
        move_gate(shared, &next, &keys, last_run);
        drop(turn);
        self.unerased_before = Some(next.fleet.epoch());
        let erased = self.erase_ended();
        shared.update(|state| {
            state.begin_epoch((keys, salt), recent, courier, next)?;
            let now = shared.gate().clock.now();
            now.into_iter().for_each(|now| state.advance(now));
            anyhow::Ok(())
        })?;
        self.keys = file;
        report(shared, Duty::EraseKeys, erased);
        self.find_next_epoch(shared)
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
    let gate = shared.gate();
    let last_run = gate.identity.last_run_at(gate.clock.latest());
    let Some(next) = gate.begun_epoch().cloned() else {
        return Ok(());
    };
    drop(gate);
    if let Some(_turn) = epochs::hold(folder, &next)? {
        move_gate(shared, &next, &next.open_keys()?.1, last_run);
        erase_stack();
    }
    Ok(())
}

fn move_gate(shared: &Shared, next: &Arc<Identity>, keys: &Keys, last_run: Option<Run>) {
    if shared.gate().identity.fleet.epoch() < next.fleet.epoch() {
        let latest = last_run.map_or(next.begins(), |run| next.deadline(run));
        let gate = Gate::open(
            next.clone(),
            keys,
            latest,
            shared.salt_in(next.fleet.epoch()),
        );
        *shared.gate() = gate;
        shared.wake_air();
    }
}

/// Has the station expect what its folder holds.
pub(super) fn follow(outlook: Outlook, state: &mut State, gate: &mut Gate) {
    if let Some(courier) = &mut state.courier {
        courier.expect(outlook.latest.0, outlook.latest.1);
        if outlook.shut_out.is_none() {
            courier.answer_roll();
        }
    }
    (state.next, state.shut_out) = (outlook.next.map(Arc::new), outlook.shut_out);
    gate.next = (state.next.clone()).filter(|it| it.fleet.epoch() > gate.identity.fleet.epoch());
    gate.shut_out_from = state.shut_out.as_ref().map(|it| it.first_run);
}

impl State {
    /// Why no run would count an input that the station took now.
    pub fn shut_out_of_next_run(&self) -> Option<&ShutOut> {
        let started = self.node.status().time.and_then(|it| it.run());
        let next_run = started.max(self.last_run).map_or(0, |run| run + 1);
        self.shut_out.as_ref().filter(|it| it.first_run <= next_run)
    }
}
