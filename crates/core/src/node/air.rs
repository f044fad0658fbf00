//! A station's plans on a fence, and what keeps a fixed station's the same whatever befalls it.

use alloc::borrow::Cow;
use alloc::vec::Vec;

use super::Node;
use crate::basics::IS_SMALL;
use crate::fence::access::{Act, hold_off};
use crate::fence::{Index, LinkEstimates};
use crate::fleet::hash;
use crate::storage::store::encode;
use crate::{Fleet, Place, Plan, Record, Run, Slot, StationId, Store, Time};

/// Link estimates, and a hash of the fence and the place that they were measured for.
pub type Measured = ([u8; 32], LinkEstimates);

impl Node {
    /// On a fence, what the radio does in the block that the station has advanced to, or in one that a
    /// fixed station [pledges](crate::Timing::pledge) in that block. With none it sleeps. The station
    /// must have heard the frames of all earlier blocks before it advanced.
    pub fn plan(&self, block: u64) -> Option<Plan> {
        self.plan_in(block, Plan::default())
    }

    /// The same, in the memory of an `old` plan.
    pub fn plan_in(&self, block: u64, old: Plan) -> Option<Plan> {
        let Time::At { slot, .. } = self.now.filter(|_| self.in_step)? else {
            return None;
        };
        let timing = self.fleet.timing();
        let current = timing.block_at(slot).filter(|it| it.frame_len > 0)?.index;
        let is_pledged =
            || self.fleet.index_of(self.id).is_some() && timing.pledge(current).contains(&block);
        if self.is_held_off() || block != current && !is_pledged() {
            return None;
        }
        if self.resting_in.is_some() && timing.is_beacon(slot) {
            let listening = vec![Act::Listen; timing.block(block).slots as usize];
            return Some(Plan::of_rover(&listening));
        }
        let plan = match self.active()?.plan(block)? {
            Cow::Borrowed(it) => old.copy_of(it),
            Cow::Owned(it) => it,
        };
        Some(plan.padded(timing.block(block).slots))
    }

    /// Gives a fixed station its own `fix`, which is at most `error_m` out. Call it at the start of the
    /// roll call, before the plan. If that shows a move, no listener counts on the station until a later one does not.
    pub fn take_fix(&mut self, fix: Place, error_m: f64) {
        (self.carrier.iter_mut()).for_each(|it| it.take_fix(fix, error_m));
    }

    /// Gives a rover what to send in each window for reports, until the next `offer`. An
    /// [`Event::Window`](crate::Event::Window) follows each.
    pub fn offer_report(&mut self, offer: crate::reports::Offer) {
        if let Some(carrier) = &mut self.carrier {
            carrier.offer_report(offer);
        }
    }

    /// Does part of the work of a later plan. It changes none, so only a slow processor need call it.
    pub fn prepare(&mut self) {
        self.carrier.iter_mut().for_each(|it| it.prepare());
    }

    /// A rover's reservations in the run under way, for a checker: each listener, the salt of its start, and the
    /// reservation's number, or None for the cell's blobs.
    pub fn reservations(&self) -> Vec<(Index, u64, usize)> {
        self.active()
            .map(|it| it.reservations())
            .unwrap_or_default()
    }

    /// Begins a `run` at `slot`. The clock last read `before`, unless this is its first reading.
    pub(super) fn sit_out_if_unsure(&mut self, run: Run, slot: Slot, before: Option<Time>) {
        let link_estimates = self.carrier.as_ref().and_then(|it| it.link_estimates());
        let until =
            hold_off::in_doubt_until((&self.fleet, self.id), (run, slot), before, link_estimates);
        self.held_off_until = self.held_off_until.max(until);
    }

    pub(super) fn is_held_off(&self) -> bool {
        self.now < self.held_off_until
    }

    /// What a fixed station had measured by the end of its last run. It saves that by itself.
    pub fn measured(&self) -> Option<Measured> {
        let link_estimates = self
            .carrier
            .as_ref()
            .filter(|_| !IS_SMALL)?
            .link_estimates()?
            .clone();
        Some((post(&self.fleet, self.id)?, link_estimates))
    }

    /// Takes those of an earlier start or a standby carrier, between runs, unless they are for another fence or place.
    pub fn take_measured(&mut self, measured: Option<Measured>) {
        let measured = measured.filter(|it| !IS_SMALL && Some(it.0) == post(&self.fleet, self.id));
        if let Some((carrier, (_, link_estimates))) = self.carrier.as_mut().zip(measured) {
            carrier.hold_link_estimates(link_estimates);
        }
    }

    /// Takes a `copy` of [`Record::LinkEstimates`] after a start, unless it is damaged or the store had later ones.
    /// The driver keeps that apart from the store, since posts would hear the steps of power start again.
    pub fn recall_link_estimates(&mut self, copy: &[u8]) {
        let stored_at = self.measured().and_then(|it| it.1.stored_at);
        let measured = self.read_link_estimates(copy);
        self.take_measured(measured.filter(|it| stored_at < it.1.stored_at));
    }

    /// Link estimates that cannot be read are measured again. A microcontroller has no room for their reader.
    pub(super) fn load_link_estimates(&mut self, store: &dyn Store) {
        if !IS_SMALL && let Ok(Some(bytes)) = store.get(Record::LinkEstimates) {
            let measured = self.read_link_estimates(&bytes);
            self.take_measured(measured);
        }
    }

    pub(super) fn save_link_estimates(&mut self) {
        if let Some(measured) = self.measured() {
            self.note_unsound_disk();
            let (away_m, astray) = (measured.1.away_m, &measured.1.astray);
            let all = (
                &measured,
                self.now,
                away_m,
                astray,
                self.account.voter.recovery,
            );
            (self.account.saver).save_record(encode(Record::LinkEstimates, &all));
        }
    }

    /// It also takes the copy of [`Record::Recovery`] that they have.
    fn read_link_estimates(&mut self, bytes: &[u8]) -> Option<Measured> {
        let (mut measured, recovery): (Measured, Option<_>);
        (
            measured,
            measured.1.stored_at,
            measured.1.away_m,
            measured.1.astray,
            recovery,
        ) = Record::LinkEstimates.decode(bytes).ok()?;
        self.account.voter.recovery = self.account.voter.recovery.max(recovery);
        Some(measured)
    }
}

pub(super) fn post(fleet: &Fleet, id: StationId) -> Option<[u8; 32]> {
    Some(hash(&(fleet.index_of(id)?, fleet.fence()?.fence())))
}
