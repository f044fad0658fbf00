//! When the clock moves.

use std::mem::replace;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use quiet_mesh_core::{PhaseKind, StationId, Time};
use quiet_mesh_radio::control::Clock;

use super::{Conductor, Phase};
use crate::channel::calendar::Calendar;
use crate::channel::endpoints::Endpoint;
use crate::channel::folder::Guess;
use crate::channel::pace::{BLOCK_LEAD, PLAN_LEAD, Pace};

/// How many blocks the virtual clock has in play at once.
const WINDOW: usize = 4;

/// The event loop's sleeps are whole numbers of these, so the real clock spins through the last.
const TICK: Duration = Duration::from_millis(1);

impl Conductor {
    /// Sets where the clock is to stand. A controller's word also ends the wait for the roster.
    pub fn set_hold(&mut self, hold: Option<Time>, is_quiet: bool) {
        self.guess.take_if(|_| hold.is_some());
        (self.heartbeat, self.put_off) = (false, self.put_off.filter(|_| !self.is_held()));
        if self.is_held() && hold != self.hold {
            self.trace.note("free", Default::default);
        }
        self.hold = hold;
        if replace(&mut self.is_hold_quiet, is_quiet) && !is_quiet && self.is_at_hold() {
            self.confirm(self.endpoints.ids());
        }
    }

    /// Has these stations act on the time, if it has been announced. The clock is not held until they have.
    pub fn confirm(&mut self, stations: impl Iterator<Item = StationId>) {
        if matches!(self.phase, Phase::Announced | Phase::Settled) {
            self.phase = Phase::Announced;
            for id in stations {
                if self.endpoints[id].is_on_air() {
                    self.endpoints.announce(id, self.time);
                }
            }
        }
    }

    /// Whether the clock stands at its hold, with all that came before it done.
    pub fn is_held(&self) -> bool {
        self.is_at_hold()
            && (self.phase == Phase::Settled || self.fleet.is_none())
            && self.next_turn().is_none()
    }

    /// Whether the clock has got to `time`, and has settled if it is to stand there.
    pub fn has_reached(&self, time: Time) -> bool {
        let time = self.round_up(time);
        let untold = self.phase == Phase::Reached && self.turn.is_none() && self.time == time;
        self.shown().1 >= time && (self.is_held() || !untold && !self.has_come_to_hold())
    }

    pub(super) fn is_at_hold(&self) -> bool {
        self.turn.is_none() && self.has_come_to_hold()
    }

    fn has_come_to_hold(&self) -> bool {
        (self.hold).is_some_and(|hold| self.shown().1 >= self.round_up(hold))
    }

    fn round_up(&self, time: Time) -> Time {
        (self.shown().0).map_or(time, |it| Calendar::of(it).round_up(time))
    }

    /// Takes the clock one phase or one reading on, if it may go. Returns whether it did.
    pub(super) fn move_clock(&mut self, calendar: &Calendar) -> Result<bool> {
        let idle = calendar.is_idle(self.time);
        let standing = self.is_at_hold() || self.waits_for_stations();
        // As in the simulator, a run's first plans are asked for once the run has started.
        // Stations that have heard its beacon may join it: from another timetable, or with no fence from an earlier epoch.
        let follows_beacon = matches!(self.time, Time::At { slot: slot @ 1.., .. }
            if slot == calendar.0.opening_slots()
                || self.has_others() && calendar.0.timetable.is_some() && calendar.0.is_beacon(slot - 1));
        let starts_run = self.clock == Clock::Virtual && (self.is_at_run_start() || follows_beacon);
        let barrier = idle || standing || starts_run;
        // Stations save their outcomes at the cutoff slot, so it is as urgent as the deadline.
        let saves = matches!(self.time, Time::At { slot, .. } if slot == calendar.0.cutoff_slot);
        let is_urgent = self.clock == Clock::Real && (saves || idle);
        let phase = self.phase;
        match phase {
            Phase::Playing => {
                let next = calendar.next(self.time);
                if self.offered.is_some() || !self.pace.has_come(begins(calendar, next)) {
                    return Ok(false);
                }
                self.set_time(next)?;
                let air = self.pace.air().unwrap_or(Duration::MAX);
                self.time_set += calendar.air_time(next).saturating_sub(air);
            }
            Phase::Reached if barrier || is_urgent => {
                if is_urgent && (idle || self.is_time_to_save(calendar)) {
                    self.hurry(calendar);
                } else if !self.flow.is_empty() {
                    return Ok(false);
                }
                self.time_strays(calendar);
                self.call_in();
                (self.phase, self.time_set) = (Phase::Announced, SystemTime::now());
                if !self.is_hold_quiet || !self.is_at_hold() || idle || starts_run || is_urgent {
                    self.confirm(self.endpoints.ids());
                }
                (self.trace).note("hold", || [idle.into(), standing.into()]);
            }
            Phase::Announced if standing || self.clock == Clock::Virtual => {
                let is_unconfirmed =
                    |endpoint: &Endpoint| endpoint.is_on_air() && endpoint.unconfirmed > 0;
                if !self.flow.is_empty()
                    || self.endpoints.iter().any(is_unconfirmed)
                    || self.awaits_returns(false)
                {
                    self.stand(calendar, standing)?;
                    return Ok(false);
                }
                self.phase = Phase::Settled;
                if standing {
                    // Nothing from here on has been played, so a restart need skip nothing.
                    let mark = calendar.after_pledge(self.time);
                    self.resolver.stage().folder.set_mark(mark)?;
                }
            }
            _ if self.next_turn().is_some() && !self.heartbeat => return Ok(false),
            _ if standing => {
                self.stand(calendar, standing)?;
                return Ok(false);
            }
            _ if idle && self.awaits_returns(true) => return Ok(false),
            _ if !self.is_time_for_block(calendar) => return Ok(false),
            _ if idle => self.set_time(calendar.next(self.time))?,
            _ if !self.is_ready_for_block(calendar) => return Ok(false),
            _ => {
                self.play_block(calendar);
                (self.phase, self.put_off) = (Phase::Playing, None);
                // Relays keep no time while they are off, and a few rovers decide nothing.
                self.guess = self.guess.filter(|_| !self.has_most_rovers());
            }
        }
        Ok(true)
    }

    /// Whether the real clock can wait no longer to have stations save their outcomes. On a fence the
    /// last frames are the decision and the delivery, so air that is behind may take half of that time.
    pub(super) fn is_time_to_save(&self, calendar: &Calendar) -> bool {
        let (run, slot) = (self.time.run().unwrap_or(0), calendar.0.cutoff_slot);
        let spare = calendar.save_time() / 2 * u32::from(calendar.0.timetable.is_some());
        (self.pace).has_come(calendar.air_time(Time::At { run, slot }) + spare)
    }

    pub(super) fn is_at_run_start(&self) -> bool {
        matches!(self.time, Time::At { slot: 0, .. })
    }

    /// With no controller, the clock starts when the roster is full or has stopped filling, and a
    /// virtual clock does not race on through an empty mesh.
    fn waits_for_stations(&mut self) -> bool {
        if self.heartbeat {
            let lacks_any = self.endpoints.iter().any(Endpoint::is_missing);
            let is_filling = self.endpoints.now - self.last_newcomer < self.patience
                || !self.has_attached_any() && !self.peers.are_manned();
            self.heartbeat = is_filling && (lacks_any || self.peers.absent().next().is_some());
        }
        self.heartbeat
            || self.clock == Clock::Virtual
                && self.turn.is_none()
                && self.hold.is_none()
                && !self.is_manned()
                && !self.peers.are_manned()
    }

    /// Whether the virtual clock waits for a station that is between two requests for an endpoint. One with
    /// something new to try gets as long as it takes. The rest share one patience, since they may go round for ever.
    pub(super) fn awaits_returns(&mut self, refused_too: bool) -> bool {
        let is_idle = || self.calendar().is_some_and(|it| it.is_idle(self.time));
        if self.clock == Clock::Real || self.turn.is_some() && is_idle() {
            return false;
        }
        let has_news = |endpoint: &Endpoint| match endpoint.retuning {
            Some(_) => !endpoint.tries.has_tried_all,
            None => {
                refused_too
                    && (endpoint.is_missing() || endpoint.is_shut_out)
                    && endpoint.tries.are_awaited()
            }
        };
        if self.contested != Some(self.time.next_run()) && self.endpoints.iter().any(has_news) {
            self.put_off = None;
            return true;
        }
        let now = self.endpoints.now;
        self.endpoints.iter().any(|it| it.retuning.is_some())
            && now - *self.put_off.get_or_insert(now) < self.patience
    }

    /// A real clock keeps its beat through a hold that ends before the next block is due.
    fn stand(&mut self, calendar: &Calendar, standing: bool) -> Result<()> {
        let due = calendar.air_time(calendar.start(self.next_serial(calendar)));
        if standing && self.pace.has_come(due) {
            self.set_pace(None);
            self.resolver
                .stage()
                .folder
                .note(self.time, None, self.moved_up, self.guess)?;
        }
        Ok(())
    }

    fn is_ready_for_block(&mut self, calendar: &Calendar) -> bool {
        match self.clock {
            Clock::Real => self.is_time_to_save(calendar) || self.has_all_plans(calendar),
            Clock::Virtual => self.flow.len() < WINDOW && self.has_all_plans(calendar),
        }
    }

    fn is_time_for_block(&mut self, calendar: &Calendar) -> bool {
        let start = calendar.start(self.next_serial(calendar));
        match (self.clock, self.pace) {
            (Clock::Virtual, _) => true,
            (Clock::Real, Pace::Going { .. }) => self.pace.has_come(begins(calendar, start)),
            (Clock::Real, Pace::Standing(free)) => {
                let (seen, air) = (self.endpoints.now, calendar.air_time(start));
                let free = free.unwrap_or(seen);
                let ready = self.has_all_plans(calendar) || seen - free >= PLAN_LEAD;
                self.is_starting = ready;
                self.pace = match ready {
                    true => Pace::Going { air, seen },
                    false => Pace::Standing(Some(free)),
                };
                ready
            }
        }
    }

    pub(super) fn set_time(&mut self, time: Time) -> Result<()> {
        let is_in_run = self.calendar().is_some_and(|it| !it.is_idle(time));
        if let Some(guess) = self.guess.filter(|_| is_in_run && self.is_manned()) {
            let played_from = guess.played_from.or(time.run());
            self.guess = Some(Guess { played_from });
        }
        let stage = &mut self.resolver.stage();
        let mark = if stage.sets_marks {
            time
        } else {
            Time::BeforeFirstRun
        };
        stage.folder.note(
            mark,
            self.pace.air_at(Instant::now()),
            self.moved_up,
            self.guess,
        )?;
        (self.time, self.phase) = (time, Phase::Reached);
        if !is_in_run {
            (self.endpoints.ids()).for_each(|id| self.endpoints[id].tries.note_time(time));
        }
        self.time_set = SystemTime::now();
        Ok(())
    }

    pub(super) fn time_to_next_event(
        &self,
        calendar: &Calendar,
        next_frame: Option<Duration>,
    ) -> Duration {
        let Some(air) = self.pace.air() else {
            return Duration::MAX;
        };
        let plans = (calendar.air_time(calendar.start(self.horizon))).saturating_sub(PLAN_LEAD);
        let block = begins(calendar, calendar.start(self.next_serial(calendar)));
        let events = [plans, block, begins(calendar, calendar.next(self.time))];
        let events = (events.into_iter().chain(next_frame)).map(|it| it.saturating_sub(air));
        // What is overdue waits for an answer, or for its station to be given up on.
        let sleep = |wait: Duration| match wait.is_zero() {
            true => TICK,
            false => Duration::from_millis(wait.saturating_sub(TICK / 4).as_millis() as u64),
        };
        let is_owed = self.awaited.is_cued || self.offered.is_some() || !self.flow.is_empty();
        let longest = if is_owed { TICK } else { Duration::MAX };
        events.map(sleep).fold(longest, Duration::min)
    }
}

/// The air time at which the real clock gives a reading. Those at which stations save are not early.
pub(super) fn begins(calendar: &Calendar, time: Time) -> Duration {
    let is_early = matches!(time, Time::At { slot, .. }
        if (1..calendar.0.cutoff_slot).contains(&slot)
            && calendar.0.block_at(slot).is_some_and(|it| it.kind != PhaseKind::Silence));
    (calendar.air_time(time)).saturating_sub(BLOCK_LEAD * u32::from(is_early))
}
