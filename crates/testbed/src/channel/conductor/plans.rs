//! Collecting plans, and putting a block of them into play.

use std::iter::once;
use std::mem::{replace, take};
use std::ops::Range;

use quiet_mesh_core::{Block, PhaseKind, Plan, RadioUse, StationId};
use quiet_mesh_radio::Planning;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::{PackedPlan, ToStation, WireError};

use super::{Conductor, Phase};
use crate::channel::calendar::{Calendar, Serial};
use crate::channel::endpoints::{Endpoint, Owed, Presence};
use crate::channel::pace::PLAN_LEAD;
use crate::channel::resolver::Part;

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
    /// Whether the stations on a fence are being asked.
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
        let is_further = horizon > self.horizon;
        self.horizon = self.horizon.max(horizon);
        if is_further && calendar.0.timetable.is_none() {
            self.ask_everyone(calendar);
        }
    }

    /// On a fence, asks each station for the next block's plan once it has heard all before it.
    pub(super) fn cue(&mut self, calendar: &Calendar) {
        let arrivals = take(&mut self.flow.arrivals);
        if self.awaited.is_cued {
            let needs = self.needs(calendar);
            (arrivals.into_iter()).for_each(|id| self.ask_station(id, &needs, calendar));
        } else if self.phase != Phase::Playing && calendar.0.timetable.is_some() {
            // Planning fills every core, and must not make a relay's frame late.
            if self.flow.lacks_frames() && self.is_strict(&calendar.0, true) {
                return;
            }
            self.awaited.is_cued = true;
            self.trace_lag("cued", self.next_serial(calendar), calendar);
            self.ask_everyone(calendar);
        }
    }

    fn ask_everyone(&mut self, calendar: &Calendar) {
        let needs = self.needs(calendar);
        for id in self.endpoints.ids() {
            self.ask_station(id, &needs, calendar);
        }
    }

    fn ask_station(&mut self, id: StationId, needs: &Needs, calendar: &Calendar) {
        let endpoint = &self.endpoints[id];
        let (first, planning) = (endpoint.unasked.max(needs.serial), endpoint.planning);
        if !endpoint.is_manned() {
            return;
        }
        if planning == Planning::Ahead {
            self.ask_ahead(id, first, calendar);
        } else if first == needs.serial
            && self.awaited.is_cued
            && needs.lacks(endpoint)
            && self.flow.is_through(id)
        {
            self.endpoints.tell(id, self.time);
            (needs.of(planning)).for_each(|serial| self.ask_plan(id, serial, calendar));
            self.endpoints[id].unasked = first + 1;
            self.endpoints.flush_soon(id);
        }
    }

    fn ask_ahead(&mut self, id: StationId, first: Serial, calendar: &Calendar) {
        let mut end = self.horizon;
        if first >= end {
            return;
        }
        if self.clock == Clock::Virtual {
            // Staggered, so that the fleet does not do all its planning at once.
            let shift = u64::from(id);
            end = (end + shift).next_multiple_of(VIRTUAL_BATCH) - shift;
            end = end.min(calendar.serial(calendar.deadline(self.time)));
        }
        (first..end).for_each(|serial| self.ask_plan(id, serial, calendar));
        self.endpoints[id].unasked = end;
        if self.awaited.is_chased || self.clock == Clock::Real {
            self.endpoints.flush_soon(id);
        }
    }

    fn ask_plan(&mut self, id: StationId, serial: Serial, calendar: &Calendar) {
        let (run, block) = calendar.locate(serial);
        let error_m = self.mesh.impairments.position_error_m;
        if block.kind == PhaseKind::RollCall && error_m > 0.0 {
            self.endpoints.send(id, &ToStation::FixError(error_m));
        }
        let (block, place) = (block.index, self.mesh.fix(id, run));
        let question = ToStation::AskPlan { run, block, place };
        self.endpoints.ask(id, &question, Owed::Plan(Some(serial)));
    }

    /// Keeps a station's plan for a block, unless it has come too late.
    pub(super) fn keep_plan(
        &mut self,
        id: StationId,
        serial: Serial,
        plan: Option<PackedPlan>,
        calendar: &Calendar,
    ) -> Result<(), WireError> {
        (plan.iter()).try_for_each(|it| it.check(calendar.locate(serial).1.slots))?;
        let (needs, endpoint) = (self.needs(calendar), &mut self.endpoints[id]);
        let wanted = match endpoint.planning {
            Planning::Ahead => Some(needs.serial + endpoint.plans.len() as u64),
            planning => needs.of(planning).nth(endpoint.plans.len()),
        };
        endpoint
            .plans
            .extend((wanted == Some(serial)).then_some(plan));
        Ok(())
    }

    /// Drops a station's coming plans and asks for them anew.
    pub(super) fn ask_again(&mut self, id: StationId) {
        self.endpoints[id].forget_plans();
        self.awaited.checked = self.awaited.checked.min(id);
        if let Some(calendar) = self.calendar() {
            self.ask_station(id, &self.needs(&calendar), &calendar);
            self.endpoints.flush_soon(id);
        }
    }

    /// Whether the next block has every plan that it waits for. A running real clock waits only
    /// for those that could not be asked for sooner, and not for a station that is late.
    pub(super) fn has_all_plans(&mut self, calendar: &Calendar) -> bool {
        let (needs, is_running) = (self.needs(calendar), self.pace.air().is_some());
        let holds_up = |endpoint: &Endpoint| {
            let is_prompt =
                endpoint.planning != Planning::Ahead && endpoint.presence == Presence::Present;
            needs.lacks(endpoint) && (is_prompt || !is_running)
        };
        if !replace(&mut self.awaited.is_chased, true) {
            for id in self.endpoints.ids() {
                if self.endpoints[id].planning == Planning::Ahead && holds_up(&self.endpoints[id]) {
                    self.endpoints.flush_soon(id);
                }
            }
        }
        let stations = self.endpoints.roster();
        while self.awaited.checked < stations && !holds_up(&self.endpoints[self.awaited.checked]) {
            self.awaited.checked += 1;
        }
        self.awaited.checked == stations
    }

    fn needs(&self, calendar: &Calendar) -> Needs {
        let serial = self.next_serial(calendar);
        Needs {
            serial,
            block: calendar.locate(serial).1,
            pledge: calendar.pledge(serial),
        }
    }

    /// Plays each plan that is in, whole. A radio without one is silent for the whole block.
    pub(super) fn play_block(&mut self, calendar: &Calendar) {
        let needs = self.needs(calendar);
        let (serial, layout) = (needs.serial, needs.block);
        self.trace_lag("planned", serial, calendar);
        let has_beacon =
            || (layout.first_slot..layout.end_slot()).any(|it| calendar.0.is_beacon(it));
        let mut parts = vec![Part::Off; self.endpoints.roster().into()];
        for id in self.endpoints.ids() {
            let packed = self.take_plan(id, &needs);
            let (endpoint, counts) = (&mut self.endpoints[id], &mut self.flow.counts);
            let is_cued = endpoint.planning == Planning::Cued;
            let is_relay = endpoint.planning == Planning::Pledged;
            parts[usize::from(id)] = match packed {
                Some(Some(packed)) => {
                    counts.planned_slots += layout.slots;
                    match is_relay {
                        true => Part::Relay(packed),
                        false => Part::Rover(packed),
                    }
                }
                None if !endpoint.is_manned() && endpoint.is_on_air() && has_beacon() => {
                    Part::Overhears
                }
                None if !endpoint.is_manned() || needs.of(endpoint.planning).next().is_some() => {
                    Part::Off
                }
                None if is_cued && layout.kind.is_for_rovers() => Part::Overhears,
                _ => {
                    *counts.radios.of(is_relay) += RadioUse::of(&Plan::default(), &layout);
                    Part::Off
                }
            };
        }
        self.offer(serial, parts, calendar);
        self.awaited = Awaited::default();
    }

    /// The station's answer for the next block, if its radio has one.
    fn take_plan(&mut self, id: StationId, needs: &Needs) -> Option<Option<PackedPlan>> {
        let endpoint = &self.endpoints[id];
        let (is_cued, is_missed) = (endpoint.planning != Planning::Ahead, needs.lacks(endpoint));
        let had_time = (endpoint.joined).is_some_and(|(at, _)| self.endpoints.now - at > PLAN_LEAD);
        if is_missed && had_time && !is_cued {
            self.withdraw(id, Presence::Away);
        }
        if self.clock == Clock::Real && !is_cued {
            // Its time should not wait for its next frame, which may be many blocks off.
            self.endpoints.flush_soon(id);
        }
        let endpoint = &mut self.endpoints[id];
        let is_missed = is_missed && is_cued || endpoint.presence == Presence::Away;
        self.flow.counts.missed_plans += u64::from(is_missed);
        match endpoint.planning {
            Planning::Pledged if needs.block.pledged_at.is_some() => {
                endpoint.pledge.remove(&needs.serial).map(Some)
            }
            Planning::Pledged if !needs.pledge.is_empty() && !endpoint.plans.is_empty() => {
                Some(endpoint.take_pledge(needs.pledge.clone()))
            }
            _ => endpoint.plans.pop_front(),
        }
    }
}

/// What the next block needs of the stations.
struct Needs {
    serial: Serial,
    block: Block,
    pledge: Range<Serial>,
}

impl Needs {
    /// The blocks whose plans a station must have given by its start.
    fn of(&self, planning: Planning) -> impl Iterator<Item = Serial> + use<> {
        let block = &self.block;
        let count = match planning {
            Planning::Ahead => 1,
            Planning::Cued => block.kind.opens_cells().into(),
            _ if block.pledged_at.is_some() || block.kind == PhaseKind::Silence => 0,
            Planning::Pledged => usize::MAX,
        };
        once(self.serial).chain(self.pledge.clone()).take(count)
    }

    fn lacks(&self, endpoint: &Endpoint) -> bool {
        endpoint.is_manned()
            && self
                .of(endpoint.planning)
                .nth(endpoint.plans.len())
                .is_some()
    }
}
