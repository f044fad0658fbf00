//! Collecting plans, and putting a block of them into play.

use quiet_mesh_core::{Plan, StationId};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::{PackedPlan, ToStation};
use quiet_mesh_sim::air::RadioUse;

use super::{Conductor, Phase};
use crate::channel::block::Block;
use crate::channel::calendar::Calendar;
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
            self.horizon = horizon;
            for id in self.seats.ids() {
                self.ask_station(id, calendar);
            }
        }
    }

    fn ask_station(&mut self, id: StationId, calendar: &Calendar) {
        if !self.seats[id].is_on_air() {
            return;
        }
        let next = self.next_serial(calendar);
        let first = self.seats[id].unasked.max(next);
        if first >= self.horizon {
            return;
        }
        let end = match self.clock {
            Clock::Real => self.horizon,
            Clock::Virtual => {
                // Staggered, so that the fleet does not do all its planning at once.
                let shift = u64::from(id);
                let end = (self.horizon + shift).next_multiple_of(VIRTUAL_BATCH) - shift;
                end.min(calendar.serial(calendar.deadline(self.time)))
            }
        };
        for serial in first..end {
            let (run, block) = calendar.locate(serial);
            let place = self.medium.fix(id, run);
            let question = ToStation::AskPlan { run, block, place };
            self.seats.ask(id, &question, Owed::Plan(Some(serial)));
        }
        self.seats[id].unasked = end;
        if self.clock == Clock::Real || self.chased {
            self.seats.flush_soon(id);
        }
    }

    /// Drops a station's coming plans and asks for them anew.
    pub(super) fn ask_again(&mut self, id: StationId) {
        self.seats[id].forget_plans();
        self.planned = self.planned.min(id);
        if let Some(calendar) = self.calendar() {
            self.ask_station(id, &calendar);
        }
    }

    /// Whether every station on the air has handed over its next plan.
    pub(super) fn has_all_plans(&mut self) -> bool {
        if !std::mem::replace(&mut self.chased, true) {
            for id in self.seats.ids() {
                if self.owes_plan(id) {
                    self.seats.flush_soon(id);
                }
            }
        }
        let stations = self.seats.ids().end;
        while self.planned < stations && !self.owes_plan(self.planned) {
            self.planned += 1;
        }
        self.planned == stations
    }

    fn owes_plan(&self, id: StationId) -> bool {
        self.seats[id].is_on_air() && self.seats[id].plans.is_empty()
    }

    /// Plays each plan that is in, whole. A radio without one is silent for the whole block.
    pub(super) fn play_block(&mut self, calendar: &Calendar) {
        let serial = self.next_serial(calendar);
        let packed: Vec<_> = self.seats.ids().map(|id| self.take_plan(id)).collect();
        let counts = &mut self.flow.counts;
        let plans: Vec<Option<&Plan>> = (packed.into_iter().zip(&mut self.plans))
            .map(|(packed, plan)| {
                packed?.unpack(plan);
                counts.planned_slots += calendar.0.block_slots;
                counts.radios.rovers += RadioUse::of(plan, &calendar.0.block(0));
                Some(&*plan)
            })
            .collect();
        let (run, block) = calendar.locate(serial);
        let first_slot = block * calendar.0.block_slots;
        let receptions = self.medium.resolve(run, first_slot, &plans).clone();
        let block = Block::new(run, first_slot, receptions, &calendar.0);
        self.flow.open(serial, block);
        (self.planned, self.chased) = (0, false);
    }

    fn take_plan(&mut self, id: StationId) -> Option<PackedPlan> {
        let joined = self.seats[id].joined;
        let had_time = joined.is_some_and(|(at, _)| self.seats.now - at > PLAN_LEAD);
        if self.owes_plan(id) && had_time {
            self.withdraw(id, Presence::Away);
        }
        if self.clock == Clock::Real {
            // Its time should not wait for its next frame.
            self.seats.flush_soon(id);
        }
        self.flow.counts.missed_plans += u64::from(self.seats[id].presence == Presence::Away);
        self.seats[id].plans.pop_front().flatten()
    }
}
