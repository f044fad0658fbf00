//! Collecting plans, and putting a block of them into play.

use std::mem::{replace, take};

use quiet_mesh_core::{Block, Plan, RadioUse, StationId};
use quiet_mesh_radio::Planning;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::{PackedPlan, ToStation, WireError};

use super::{Conductor, Phase};
use crate::channel::calendar::{Calendar, Serial};
use crate::channel::pace::PLAN_LEAD;
use crate::channel::resolver::Part;
use crate::channel::seats::{Owed, Presence, Seat};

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
    /// Whether the rovers on a fence are being asked.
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

    /// If the next block opens cells, asks each rover for its plan once it has heard all before it.
    pub(super) fn cue(&mut self, calendar: &Calendar) {
        let (next, mut arrivals) = (self.next_serial(calendar), take(&mut self.flow.arrivals));
        if self.awaited.is_cued {
            (arrivals.drain(..)).for_each(|id| self.ask_station(id, next, calendar));
        } else if self.phase != Phase::Playing && calendar.locate(next).1.kind.opens_cells() {
            self.awaited.is_cued = true;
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
            true => next + u64::from(self.awaited.is_cued && self.flow.is_through(id)),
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
            let (block, place) = (block.index, self.mesh.fix(id, run));
            let question = ToStation::AskPlan { run, block, place };
            self.seats.ask(id, &question, Owed::Plan(Some(serial)));
        }
        self.seats[id].unasked = end;
        let is_awaited = self.awaited.is_chased && self.pace.air().is_none();
        let is_paced = self.clock == Clock::Real && calendar.0.timetable.is_none();
        if is_awaited || is_paced || is_cued {
            self.seats.flush_soon(id);
        }
    }

    /// Keeps a station's plan for a block and for the `repeats` after it, unless it has come too late.
    pub(super) fn keep_plan(
        &mut self,
        id: StationId,
        serial: Serial,
        plan: Option<PackedPlan>,
        repeats: u64,
        calendar: &Calendar,
    ) -> Result<(), WireError> {
        let [first, last] = [serial, serial + repeats].map(|it| calendar.locate(it).1);
        if last.in_phase != first.in_phase + repeats || last.index != first.index + repeats {
            return Err(WireError::Invalid("a plan that outlasts its phase"));
        }
        plan.iter().try_for_each(|it| it.check(first.slots))?;
        let wanted = self.next_serial(calendar) + self.seats[id].plans.len() as u64;
        if serial == wanted {
            let seat = &mut self.seats[id];
            seat.plans
                .extend(std::iter::repeat_n(plan, repeats as usize + 1));
            seat.unasked = seat.unasked.max(serial + repeats + 1);
        }
        Ok(())
    }

    /// Drops a station's coming plans and asks for them anew.
    pub(super) fn ask_again(&mut self, id: StationId) {
        self.seats[id].forget_plans();
        self.awaited.checked = self.awaited.checked.min(id);
        if let Some(calendar) = self.calendar() {
            self.ask_station(id, self.next_serial(&calendar), &calendar);
            self.seats.flush_soon(id);
        }
    }

    /// Whether the next block has every plan that it waits for. A running real clock waits only
    /// for those that could not be asked for sooner, and not for a station that is late.
    pub(super) fn has_all_plans(&mut self, calendar: &Calendar) -> bool {
        let (needs, is_running) = (self.needs(calendar), self.pace.air().is_some());
        let holds_up = |seat: &Seat| {
            let is_prompt = seat.planning == Planning::Cued && seat.presence == Presence::Present;
            needs.lacks(seat) && (is_prompt || !is_running)
        };
        if !replace(&mut self.awaited.is_chased, true) {
            for id in self.seats.ids() {
                if self.seats[id].planning != Planning::Cued && holds_up(&self.seats[id]) {
                    self.seats.flush_soon(id);
                }
            }
        }
        let stations = self.seats.roster();
        while self.awaited.checked < stations && !holds_up(&self.seats[self.awaited.checked]) {
            self.awaited.checked += 1;
        }
        self.awaited.checked == stations
    }

    fn needs(&self, calendar: &Calendar) -> Needs {
        let next = self.next_serial(calendar);
        let (_, block) = calendar.locate(next);
        let pledge = (block.pledged_at == Some(block.index))
            .then(|| (calendar.past_pledge(next + 1) - next) as usize);
        Needs { block, pledge }
    }

    /// Plays each plan that is in, whole. A radio without one is silent for the whole block.
    pub(super) fn play_block(&mut self, calendar: &Calendar) {
        let (serial, needs) = (self.next_serial(calendar), self.needs(calendar));
        let (run, layout) = calendar.locate(serial);
        let mut parts = vec![Part::Off; self.seats.roster().into()];
        for id in self.seats.ids() {
            let packed = self.take_plan(id, &needs);
            let (seat, counts) = (&mut self.seats[id], &mut self.flow.counts);
            let is_cued = seat.planning == Planning::Cued;
            let is_relay = seat.planning == Planning::Pledged;
            let is_spare = self.spares.binary_search(&id).is_ok();
            parts[usize::from(id)] = match packed {
                Some(Some(packed)) => {
                    counts.planned_slots += layout.slots;
                    if is_relay {
                        Part::Relay(packed)
                    } else if is_spare {
                        Part::Spare(packed)
                    } else {
                        Part::Rover(packed)
                    }
                }
                Some(None) if is_spare => Part::Off,
                Some(None) => {
                    *counts.radios.of(is_relay) += RadioUse::of(&Plan::default(), &layout);
                    Part::Off
                }
                None if seat.is_on_air() && is_cued && !layout.kind.opens_cells() => {
                    seat.fix = Some(self.mesh.fix(id, run));
                    Part::Overhears
                }
                None => Part::Off,
            };
        }
        self.offer(serial, parts, calendar);
        self.awaited = Awaited::default();
    }

    /// The station's answer for the next block, if its radio has one.
    fn take_plan(&mut self, id: StationId, needs: &Needs) -> Option<Option<PackedPlan>> {
        let seat = &self.seats[id];
        let (is_cued, is_missed) = (seat.planning == Planning::Cued, needs.lacks(seat));
        let had_time = (seat.joined).is_some_and(|(at, _)| self.seats.now - at > PLAN_LEAD);
        if is_missed && had_time && !is_cued {
            self.withdraw(id, Presence::Away);
        }
        if self.clock == Clock::Real && self.seats[id].planning == Planning::Ahead {
            // Its time should not wait for its next frame, which may be many blocks off.
            self.seats.flush_soon(id);
        }
        let seat = &mut self.seats[id];
        let is_missed = is_missed && is_cued || seat.presence == Presence::Away;
        self.flow.counts.missed_plans += u64::from(is_missed);
        let is_pledged = seat.planning == Planning::Pledged && needs.block.pledged_at.is_some();
        if let Some(blocks) = needs.pledge.filter(|_| is_pledged) {
            seat.take_pledge(blocks);
        }
        let plan = seat.plans.pop_front();
        match is_pledged {
            true => seat.pledge.pop_front().map(Some),
            false => plan,
        }
    }
}

/// What the next block needs of the stations.
struct Needs {
    block: Block,
    /// If it begins a roll call, how many blocks that binds a relay to.
    pledge: Option<usize>,
}

impl Needs {
    fn lacks(&self, seat: &Seat) -> bool {
        let plans = match seat.planning {
            Planning::Ahead => 1,
            Planning::Pledged => self.pledge.unwrap_or(1),
            Planning::Cued => self.block.kind.opens_cells().into(),
        };
        seat.is_on_air() && seat.plans.len() < plans
    }
}
