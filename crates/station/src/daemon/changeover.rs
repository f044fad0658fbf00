//! What the disk's thread does about epochs: it takes announcements, and changes over.

use std::cmp::Reverse;
use std::sync::Arc;

use anyhow::{Context, Result};
use quiet_mesh_core::{Recent, Run, Time, erase_stack, unabridge};

use super::disk::{Disk, report};
use super::draws::Draws;
use super::faults::DiskTask;
use super::former::StepBack;
use super::gate::Gate;
use super::{Shared, State, random_salt};
use crate::Folder;
use crate::fleet::{
    Identity, Offer, Outlook, RadioClock, ShutOut, Unwanted, epochs, install_heard, signed_serial,
};

impl Disk {
    pub(super) fn take_announcement(&self, shared: &Shared, heard: &[u8]) -> Result<()> {
        let held = Vec::from_iter(shared.gate().later_epochs().cloned());
        let current = shared.lock().identity.clone();
        let restore = |by: &Arc<Identity>| {
            let whole = unabridge(heard, &by.common_text().unwrap_or_default())?;
            Some((
                signed_serial(&whole, held.last().unwrap_or(&current)),
                whole,
            ))
        };
        let mut restored = held.iter().filter_map(restore);
        let restored = restored
            .find(|it| it.0.is_some())
            .or_else(|| restore(&current));
        let (serial, ref bytes) = restored.unwrap_or_default();
        // It may be abridged by an epoch that this station is shut out of.
        if serial.is_none()
            && shared.lock().shut_out.is_some()
            && signed_serial(bytes, &current).is_none()
        {
            return Ok(());
        }
        // It is passed on before it is saved, or every hop would wait for a card.
        if (shared.lock().courier.as_ref().zip(serial)).is_some_and(|(it, serial)| it.knows(serial))
        {
            return Ok(());
        }
        // One that it may not install must stay news to it.
        let clock = shared.lock().radio_clock();
        if clock == RadioClock::Believed
            && let Some(offer) = serial.and_then(|it| Offer::new(it, bytes, &current, &[]))
            && let Some(courier) =
                (shared.lock().courier.as_mut()).filter(|it| it.latest() < offer.fountain.serial)
        {
            courier.pass_on(offer.fountain, offer.allowance.runs);
        }
        let installed = install_heard(&self.folder, bytes, clock, &self.catalog);
        if !(installed.as_ref()).is_ok_and(|it| shared.lock().puts_off_late_epoch(it.first_run)) {
            self.find_next_epoch(shared)?;
        }
        match installed.map_err(|error| error.downcast::<ShutOut>()) {
            Ok(_) => Ok(()),
            Err(Ok(shut_out)) => {
                // A disk that could not keep it must not keep the station on the air.
                let mut state = shared.lock();
                shared.gate().shut_out_from =
                    Some(state.shut_out.get_or_insert(shut_out).first_run);
                Ok(())
            }
            Err(Err(error)) if error.is::<Unwanted>() => {
                let serial = serial.or_else(|| signed_serial(bytes, &current));
                if let Some((courier, serial)) = shared.lock().courier.as_mut().zip(serial) {
                    courier.decline(serial);
                }
                Ok(())
            }
            Err(Err(error)) => Err(error).context("cannot install the announcement that was heard"),
        }
    }

    /// Lets the station begin an `epoch` that it was handed.
    pub(super) fn note_spread(&self, shared: &Shared, epoch: &Identity) -> Result<()> {
        epochs::note_spread(&self.folder, epoch, &self.catalog)
            .context("cannot note that the fleet has the next epoch")?;
        self.find_next_epoch(shared)
    }

    pub(super) fn find_next_epoch(&self, shared: &Shared) -> Result<()> {
        let current = shared.lock().identity.clone();
        let mut outlook = Outlook::read(&self.folder, &current, &self.catalog)?;
        let is_by_hand = |it: &&Identity| !it.card.roster.has_operator_key_of(&current.card.roster);
        let awaited = outlook
            .waiting
            .last()
            .filter(is_by_hand)
            .map(Identity::courier_key)
            .transpose()?
            .flatten();
        let open = |next: Identity| {
            let keys = next.open_keys()?.1;
            anyhow::Ok(Draws::new(Arc::new(next), &keys, random_salt()?))
        };
        let next = (!outlook.waiting.is_empty()).then(|| open(outlook.waiting.remove(0)));
        let next = next.transpose()?;
        let coming = shared.update(|state| {
            (state.courier.iter_mut()).for_each(|it| it.await_beacons(awaited.as_ref()));
            follow(outlook, next, state, &mut shared.gate());
            state.end_epoch_if_due();
            let next = state.next.clone().filter(|it| it.fleet.is_rover(it.id()))?;
            Some((current.ends_in_time(&next, &state.node), next))
        });
        coming.inspect(|(is_sure, next)| next.mark_in_time(current.fleet.epoch(), *is_sure));
        Ok(())
    }

    pub(super) fn change_epoch(&mut self, shared: &Shared, next: Arc<Identity>) -> Result<()> {
        let Some(turn) = epochs::hold(&self.folder, &next)? else {
            return self.find_next_epoch(shared);
        };
        let (key_file, keys) = next.open_keys()?;
        let (mut courier, recent) = (next.open_courier(random_salt()?)?, recent(shared));
        self.gathered.give_to(&mut courier);
        let former = shared.lock().former_after(&next).map(|it| it.epochs);
        shared.gate().former = former.clone().unwrap_or_default();
        move_gate(shared, &next);
        drop(turn);
        self.unerased_before = Some(next.fleet.epoch());
        let erased = former.map_or_else(|| self.erase_ended(), |_| Ok(()));
        let is_in_time = next.was_held_in_time();
        shared.update(|state| {
            let salt = shared.gate().draws.salt;
            state.begin_epoch((keys.clone(), salt), recent, courier, next)?;
            if is_in_time {
                state.node.vouch_for_changeover();
            }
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
        let (courier, recent) = (epoch.open_courier(random_salt()?)?, recent(shared));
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
            state.go_back((back.time, epoch.clone()), secrets, recent, courier)?;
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

/// Has the station expect what its folder holds. `next` are the draws of the next epoch in it.
fn follow(outlook: Outlook, next: Option<Draws>, state: &mut State, gate: &mut Gate) {
    if let Some(courier) = &mut state.courier {
        courier.expect(outlook.serials);
        courier.hold_successor(outlook.successor);
    }
    state.offers = outlook.offers;
    state.unspread = outlook.unspread.into_iter().map(Arc::new).collect();
    gate.after_next = outlook.waiting.into_iter().map(Arc::new).collect();
    state.next = next.as_ref().map(|it| it.identity.clone());
    state.shut_out = outlook.shut_out;
    let next = next.filter(|it| it.identity.fleet.epoch() > gate.identity().fleet.epoch());
    // The radio may hold plans from the draws that the gate has.
    let key_id = |draws: &Option<Draws>| draws.as_ref().map(|it| it.identity.card.key_id.clone());
    if key_id(&next) != key_id(&gate.next) {
        gate.next = next;
    }
    let is_unechoed = |it: &&Arc<Identity>| outlook.unechoed.contains(&it.serial());
    state.unechoed = gate.later_epochs().filter(is_unechoed).cloned().collect();
    gate.shut_out_from = state.shut_out.as_ref().map(|it| it.first_run);
    state.pass_on_if_in_time();
}

impl State {
    /// An announcement that gets only part of the way would split the fleet.
    pub(super) fn pass_on_if_in_time(&mut self) {
        let Some(courier) = self.courier.as_mut().filter(|_| !self.offers.is_empty()) else {
            return;
        };
        let next_run = self.node.status().time.map(Time::next_run);
        let decided = self
            .offers
            .extract_if(.., |it| next_run.is_some() || it.until == Run::MAX);
        for offer in decided.filter(|it| next_run <= Some(it.until)) {
            let serial = offer.fountain.serial;
            courier.pass_on(offer.fountain, offer.allowance.runs);
            if offer.is_joined {
                courier.answer_roll(serial);
            }
        }
    }

    /// The first epoch to come, whether or not the fleet has it yet.
    pub fn next_held(&self) -> Option<&Arc<Identity>> {
        (self.next.iter().chain(&self.unspread))
            .min_by_key(|it| (it.fleet.link().start.ns, Reverse(it.serial())))
    }

    /// One of the epochs that only this station had, once it has heard that the fence has it.
    pub(super) fn newly_spread(&self) -> Option<&Arc<Identity>> {
        let courier = self.courier.as_ref()?;
        (self.unspread.iter().chain(&self.unechoed)).find(|it| courier.is_spread(it.serial()))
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
            .filter(|it| it.first_run <= saved + 1)
    }
}
