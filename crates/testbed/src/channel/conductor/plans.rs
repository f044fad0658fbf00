//! Collecting plans, and putting a block of them into play.

use quiet_mesh_core::{Plan, RadioUse, StationId};
use quiet_mesh_radio::Planning;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::{PackedPlan, ToStation};

use super::{Conductor, Phase};
use crate::channel::calendar::{Calendar, Serial};
use crate::channel::pace::PLAN_LEAD;
use crate::channel::seats::{Owed, Presence};

/// How many blocks ahead the virtual clock asks for plans, so that most of the questions can ride
/// along with one for a frame.
const VIRTUAL_AHEAD: u64 = 3;

/// How many plans the virtual clock asks a station for at a time. A station wakes with cold caches,
/// so the first plan costs several times as much as the next.
const VIRTUAL_BATCH: u64 = 16;

/// The most blocks ahead that the real clock asks for, however short they are.
const MAX_AHEAD: u64 = 4096;

/// The plans that the next block waits for.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Awaited {
    /// The stations before this one are known to have theirs in.
    checked: StationId,
    /// Whether the stations that owe one have had the question sent.
    is_chased: bool,
    /// Whether the rovers on a fence have been asked.
    pub is_cued: bool,
}

impl Conductor {
    pub(super) fn ask_for_plans(&mut self, calendar: &Calendar) {
        let next = self.next_serial(calendar);
        let mut horizon = self.horizon.max(next);
        match self.clock {
            Clock::Virtual if self.phase == Phase::Reached && self.is_at_run_start() => {}
            Clock::Virtual => {
                let run_end = calendar.serial(calendar.deadline(self.time));
                horizon = run_end.min(next + VIRTUAL_AHEAD);
            }
            Clock::Real => {
                let start = |serial| calendar.air_time(calendar.start(serial));
                let air = self.pace.air().unwrap_or_else(|| start(next));
                while horizon < next + MAX_AHEAD && start(horizon) <= air + PLAN_LEAD {
                    horizon += 1;
                }
            }
        }
        if horizon > self.horizon {
            self.horizon = calendar.past_pledge(horizon);
            self.ask_everyone(calendar);
        }
    }

    /// Asks the rovers on a fence for the next block, once they have heard all before it.
    pub(super) fn cue(&mut self, calendar: &Calendar) {
        if !self.awaited.is_cued && self.flow.is_empty() {
            self.awaited = Awaited {
                is_cued: true,
                ..Awaited::default()
            };
            self.last_answer = self.seats.now;
            self.ask_everyone(calendar);
        }
    }

    fn ask_everyone(&mut self, calendar: &Calendar) {
        let next = self.next_serial(calendar);
        for id in self.seats.ids() {
            self.ask_station(id, next, calendar);
        }
    }

    fn ask_station(&mut self, id: StationId, next: Serial, calendar: &Calendar) {
        let seat = &self.seats[id];
        let (first, is_cued) = (seat.unasked.max(next), seat.planning == Planning::Cued);
        let horizon = match is_cued {
            true => next + u64::from(self.awaited.is_cued),
            false => self.horizon,
        };
        if !seat.is_on_air() || first >= horizon {
            return;
        }
        let mut end = horizon;
        if is_cued {
            self.seats.tell(id, self.time);
        } else if self.clock == Clock::Virtual {
            // Staggered, so that the fleet does not do all its planning at once.
            let shift = u64::from(id);
            end = (horizon + shift).next_multiple_of(VIRTUAL_BATCH) - shift;
            end = end.min(calendar.serial(calendar.deadline(self.time)));
        }
        for serial in first..end {
            let (run, block) = calendar.locate(serial);
            let (block, place) = (block.index, self.medium.fix(id, run));
            let question = ToStation::AskPlan { run, block, place };
            self.seats.ask(id, &question, Owed::Plan(Some(serial)));
        }
        self.seats[id].unasked = end;
        if self.clock == Clock::Real || self.awaited.is_chased || is_cued {
            self.seats.flush_soon(id);
        }
    }

    /// Drops a station's coming plans and asks for them anew.
    pub(super) fn ask_again(&mut self, id: StationId) {
        self.seats[id].forget_plans();
        self.awaited.checked = self.awaited.checked.min(id);
        if let Some(calendar) = self.calendar() {
            self.ask_station(id, self.next_serial(&calendar), &calendar);
        }
    }

    /// Whether every station on the air has handed over what the next block needs.
    pub(super) fn has_all_plans(&mut self, calendar: &Calendar) -> bool {
        let pledge = self.coming_pledge(calendar);
        if !std::mem::replace(&mut self.awaited.is_chased, true) {
            for id in self.seats.ids() {
                if self.owes_plan(id, pledge) {
                    self.seats.flush_soon(id);
                }
            }
        }
        let stations = self.seats.ids().end;
        while self.awaited.checked < stations && !self.owes_plan(self.awaited.checked, pledge) {
            self.awaited.checked += 1;
        }
        self.awaited.checked == stations
    }

    /// If the next block begins a roll call, how many blocks that binds a relay to.
    fn coming_pledge(&self, calendar: &Calendar) -> Option<usize> {
        let next = self.next_serial(calendar);
        let (_, block) = calendar.locate(next);
        (block.pledged_at == Some(block.index))
            .then(|| (calendar.past_pledge(next + 1) - next) as usize)
    }

    fn owes_plan(&self, id: StationId, pledge: Option<usize>) -> bool {
        let needed = match self.seats[id].planning {
            Planning::Ahead => 1,
            Planning::Pledged => pledge.unwrap_or(1),
            Planning::Cued => self.awaited.is_cued.into(),
        };
        self.seats[id].is_on_air() && self.seats[id].plans.len() < needed
    }

    /// Plays each plan that is in, whole. A radio without one is silent for the whole block.
    pub(super) fn play_block(&mut self, calendar: &Calendar) {
        let (serial, pledge) = (self.next_serial(calendar), self.coming_pledge(calendar));
        let (_, layout) = calendar.locate(serial);
        let mut plays = vec![false; self.plans.len()];
        for id in self.seats.ids() {
            let is_relay = self.seats[id].planning == Planning::Pledged;
            let Some(packed) = self.take_plan(id, pledge, is_relay && layout.pledged_at.is_some())
            else {
                continue;
            };
            let (plan, counts) = (&mut self.plans[usize::from(id)], &mut self.flow.counts);
            match &packed {
                Some(packed) => packed.unpack(plan),
                None => *plan = Plan::default(),
            }
            plays[usize::from(id)] = packed.is_some();
            counts.planned_slots += layout.slots * u64::from(packed.is_some());
            *counts.radios.of(is_relay) += RadioUse::of(plan, &layout);
        }
        self.offer(serial, plays, calendar);
        self.awaited = Awaited::default();
    }

    /// The station's answer for the next block, if its radio has one.
    fn take_plan(
        &mut self,
        id: StationId,
        pledge: Option<usize>,
        is_pledged: bool,
    ) -> Option<Option<PackedPlan>> {
        let seat = &self.seats[id];
        let had_time = seat.planning == Planning::Cued
            || (seat.joined).is_some_and(|(at, _)| self.seats.now - at > PLAN_LEAD);
        if self.owes_plan(id, pledge) && had_time {
            self.withdraw(id, Presence::Away);
        }
        if self.clock == Clock::Real && self.seats[id].planning == Planning::Ahead {
            // Its time should not wait for its next frame, which may be many blocks off.
            self.seats.flush_soon(id);
        }
        let seat = &mut self.seats[id];
        self.flow.counts.missed_plans += u64::from(seat.presence == Presence::Away);
        if let Some(blocks) = pledge.filter(|_| is_pledged) {
            seat.take_pledge(blocks);
        }
        let plan = seat.plans.pop_front();
        match is_pledged {
            true => seat.pledge.pop_front().map(Some),
            false => plan,
        }
    }
}
