//! The timetables of one fleet take turns on the air, each in its own part of the period.
//!
//! The conductor's fleet and time are those of the timetable in play. The stations of any other are *aside*:
//! they stand at their own last deadline, and overhear the beacon. Controllers see the *main* timetable, which
//! has the most stations, and the others play between its runs.

use std::time::SystemTime;

use anyhow::Result;
use quiet_mesh_core::{Run, StationId, Time};
use quiet_mesh_radio::PublicFleet;
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::{Hello, ToStation};

use super::{Conductor, Phase};
use crate::channel::calendar::Calendar;
use crate::channel::folder::FLEET;
use crate::channel::pace::{PLAN_LEAD, STALL};

/// A timetable, and the latest time that its stations were told.
#[derive(Clone)]
pub(crate) struct Timetable {
    pub fleet: PublicFleet,
    pub time: Time,
}

/// One run of a timetable that is not the main one.
pub(super) struct Turn {
    pub main: Timetable,
    pub main_time_set: SystemTime,
    run: Run,
}

impl Conductor {
    /// The fleet and the time that controllers see, and when that time was set.
    pub fn shown(&self) -> (Option<&PublicFleet>, Time, SystemTime) {
        match &self.turn {
            Some(turn) => (Some(&turn.main.fleet), turn.main.time, turn.main_time_set),
            None => (self.fleet.as_ref(), self.time, self.time_set),
        }
    }

    pub fn is_in_turn(&self) -> bool {
        self.turn.is_some()
    }

    pub(super) fn has_others(&self) -> bool {
        self.turn.is_some() || !self.others.is_empty()
    }

    /// Whether `fleet` can take turns with the main timetable. Shards would have to agree on each turn,
    /// and the real clock cannot play two runs that overlap.
    fn fits_beside(&self, fleet: &PublicFleet) -> bool {
        let Some(main) = self.shown().0.filter(|_| self.peers.all.len() < 2) else {
            return false;
        };
        let line = |it: &PublicFleet| (it.id, it.fingerprint, it.timing.period_ns);
        let ends_before = |first: &PublicFleet, next: &PublicFleet| {
            let gap_ns = i128::from(next.shift_ns) - i128::from(first.shift_ns);
            let run_ns = first.timing.ns_at(first.timing.slots_per_run);
            gap_ns.rem_euclid(main.timing.period_ns.into()) >= run_ns.into()
        };
        line(main) == line(fleet)
            && main.shift_ns != fleet.shift_ns
            && (self.clock == Clock::Virtual
                || ends_before(main, fleet) && ends_before(fleet, main))
    }

    fn timetables(&self) -> impl Iterator<Item = &Timetable> {
        (self.others.iter()).chain(self.turn.iter().map(|it| &it.main))
    }

    /// The time at which a station stands aside, if it is to. That is also one which has just played this
    /// run in another timetable, and sits its own out.
    pub(super) fn time_aside(&self, hello: &Hello) -> Option<Time> {
        let (own, in_play) = (Calendar::of(&hello.fleet), self.fleet.as_ref()?);
        let known = self.timetables().find(|it| it.fleet == hello.fleet);
        let latest_run = self
            .timetables()
            .map(|it| it.time)
            .fold(self.time, Time::max);
        let time = match known {
            _ if *in_play == hello.fleet && hello.latest.run() <= self.time.run() => return None,
            _ if *in_play == hello.fleet => self.time,
            Some(known) => known.time,
            None if self.fits_beside(&hello.fleet) => self.first_time_of(&hello.fleet),
            None => return None,
        };
        let seen = hello.latest.run().max(hello.decided);
        let told =
            (self.endpoints[hello.station].left_at).map_or(hello.latest, |it| it.max(hello.latest));
        (seen <= latest_run.run().max(time.run())).then(|| time.max(own.deadline(told)))
    }

    /// The last deadline of a timetable that has not been played yet.
    fn first_time_of(&self, fleet: &PublicFleet) -> Time {
        let ((main, time, _), own) = (self.shown(), Calendar::of(fleet));
        let main = main.expect("a fleet plays");
        own.deadline(match self.running_air() {
            Some(air) => own.last_deadline(own.reading_at(air)),
            None if fleet.shift_ns < main.shift_ns => time,
            None => Calendar::of(main).last_deadline(time),
        })
    }

    /// Has a station that is attaching stand aside at `time`.
    pub(super) fn set_aside(&mut self, id: StationId, fleet: &PublicFleet, time: Time) {
        let known = self.timetables().map(|it| &it.fleet).chain(&self.fleet);
        let known = { known }.find(|it| *it == fleet).cloned();
        if known.is_none() {
            let fleet = fleet.clone();
            self.others.push(Timetable { fleet, time });
        }
        self.endpoints[id].aside = Some(known.unwrap_or_else(|| fleet.clone()));
        self.endpoints.tell_own(id, time);
    }

    /// Tells a station that stands aside the time of its own timetable, if it has missed that.
    pub(super) fn time_one_aside(&mut self, id: StationId) {
        let endpoint = &self.endpoints[id];
        let own = (self.timetables()).find(|it| Some(&it.fleet) == endpoint.aside.as_ref());
        if let Some(time) = own.map(|it| it.time).filter(|&it| endpoint.told < Some(it)) {
            self.endpoints.send(id, &ToStation::Missed);
            self.endpoints.tell_own(id, time);
        }
    }

    /// Brings in the stations of the timetable in play that have not seen a later time.
    pub(super) fn call_in(&mut self) {
        let calendar = self.calendar().expect("a fleet plays");
        for id in self.endpoints.ids() {
            let endpoint = &mut self.endpoints[id];
            let is_due = endpoint.told <= Some(self.time) && calendar.is_idle(self.time);
            let called = (endpoint.aside).take_if(|it| is_due && Some(&*it) == self.fleet.as_ref());
            if called.is_some() && endpoint.is_on_air() {
                self.join(id);
            }
        }
    }

    /// The other timetable that plays before the main one's next run, and its run.
    pub(super) fn next_turn(&self) -> Option<(usize, Run)> {
        let main = self.fleet.as_ref().filter(|_| !self.others.is_empty())?;
        let (calendar, next_run) = (Calendar::of(main), self.time.next_run());
        if self.turn.is_some() || !calendar.is_idle(self.time) {
            return None;
        }
        let start = |calendar: &Calendar, run| calendar.air_time(Time::At { run, slot: 0 });
        let turns = self.others.iter().enumerate().filter_map(|(index, other)| {
            let own = Calendar::of(&other.fleet);
            let (run, is_due);
            if self.clock == Clock::Virtual {
                // Runs are counted together, so a hold comes after that run of every timetable.
                run = other.time.next_run().max(next_run.saturating_sub(1));
                let is_first = other.fleet.shift_ns < main.shift_ns && !self.is_at_hold();
                is_due = run < next_run || run == next_run && is_first;
            } else {
                let air = self.running_air().unwrap_or(calendar.air_time(self.time));
                let missed = own.reading_at(air.saturating_sub(STALL));
                run = other.time.max(missed).next_run();
                is_due = !self.is_at_hold() && start(&own, run) < start(&calendar, next_run);
            }
            is_due.then(|| (start(&own, run), index, run))
        });
        turns.min().map(|it| (it.1, it.2))
    }

    /// Between runs, puts the timetable in play whose turn it is.
    pub(super) fn take_turns(&mut self) -> Result<()> {
        let is_told = self.phase == Phase::Settled
            || self.phase == Phase::Announced && self.clock == Clock::Real;
        let is_between_runs = |it: &Calendar| it.is_idle(self.time);
        if !self.has_others() || !is_told || !self.calendar().as_ref().is_some_and(is_between_runs)
        {
            return Ok(());
        }
        if let Some(turn) = self.turn.take_if(|it| self.time.run() >= Some(it.run)) {
            let played = self.switch_to(turn.main)?;
            self.others.push(played);
            return self.skip_what_is_past(&self.calendar().expect("a fleet plays"));
        }
        let aside = |fleet: Option<&PublicFleet>| {
            let attached = self.endpoints.iter().filter(|it| it.connection.is_some());
            (attached.filter(|it| !it.is_astray() && it.aside.as_ref() == fleet)).count()
        };
        let is_main = |it: &Timetable| {
            it.time.run() >= self.time.run() && aside(Some(&it.fleet)) > aside(None)
        };
        if let Some(turn) = &self.turn {
            if aside(None) > aside(Some(&turn.main.fleet)) && turn.run >= turn.main.time.next_run()
            {
                self.others.extend(self.turn.take().map(|it| it.main));
                return self.note_main();
            }
        } else if let Some(index) = self.others.iter().position(is_main) {
            let main = self.others.swap_remove(index);
            let former = self.switch_to(main)?;
            self.others.push(former);
            return self.note_main();
        } else if let Some((index, run)) = self.next_turn() {
            let (other, slot) = (&self.others[index], 0);
            let (calendar, is_manned) = (Calendar::of(&other.fleet), aside(Some(&other.fleet)) > 0);
            let start = Time::At { run, slot };
            let is_near = (self.pace).has_come(calendar.air_time(start).saturating_sub(PLAN_LEAD));
            if is_near && !self.heartbeat && !self.awaits_returns(true) {
                let mut other = self.others.swap_remove(index);
                other.time = calendar.last_deadline(start);
                if is_manned {
                    let (main, main_time_set) = (self.in_play(), self.time_set);
                    self.turn = Some(Turn {
                        main,
                        main_time_set,
                        run,
                    });
                    self.switch_to(other)?;
                }
                return self.take_turns();
            }
        }
        Ok(())
    }

    fn in_play(&self) -> Timetable {
        let fleet = self.fleet.clone().expect("a fleet plays");
        let time = self.time;
        Timetable { fleet, time }
    }

    /// A restarted channel goes on with the main timetable.
    fn note_main(&mut self) -> Result<()> {
        self.restarted = None;
        let mut stage = self.resolver.stage();
        stage.sets_marks = true;
        stage.folder.write(FLEET, &self.fleet)
    }

    /// Returns the timetable that was in play.
    fn switch_to(&mut self, next: Timetable) -> Result<Timetable> {
        self.finish_blocks()?;
        let last = self.in_play();
        for id in self.endpoints.ids() {
            let endpoint = &mut self.endpoints[id];
            if endpoint.connection.is_some() && !endpoint.is_astray() {
                endpoint.aside.get_or_insert_with(|| last.fleet.clone());
            }
        }
        // Air time keeps a real clock from playing a run again, and a mark would cost the main one its next.
        self.resolver.stage().sets_marks = self.turn.is_none() || self.clock == Clock::Virtual;
        self.fleet = Some(next.fleet);
        self.skip_to(next.time)?;
        self.rejoin_everyone();
        self.call_in();
        Ok(last)
    }
}
