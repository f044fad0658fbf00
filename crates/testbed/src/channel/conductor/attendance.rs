//! Stations that attach, answer, come back and leave.

use std::time::Duration;

use anyhow::Result;
use quiet_mesh_core::{StationId, Time};
use quiet_mesh_radio::wire::{self, FromStation, Hello, ToStation, WireError};
use quiet_mesh_radio::{Connection, PublicFleet};

use super::{Conductor, Phase};
use crate::channel::admission::{self, Admission, CHANGEOVER, Playing};
use crate::channel::calendar::Calendar;
use crate::channel::seats::{Owed, Presence, Seat};

/// The most unsent bytes at which a station's question is still answered.
const MAX_BACKLOG: usize = 1 << 20;

impl Conductor {
    /// Says when a station may attach, or why not, and takes up what it knows of the time.
    pub fn admit(
        &mut self,
        hello: &Hello,
        pid: Option<i32>,
        may_wait: bool,
    ) -> Result<Result<Admission, String>> {
        if hello.station < self.seats.roster() {
            self.seats[hello.station].retuning = None;
        }
        if let Err(reason) = admission::check_fit(hello, &self.seats) {
            return Ok(Err(reason));
        }
        if self.seats[hello.station].is_astray() {
            self.detach(hello.station);
        }
        self.skip_decided_runs(hello)?;
        let (now, is_new) = (self.seats.now, self.seats[hello.station].latest.is_none());
        let playing = Playing {
            fleet: self.fleet.as_ref(),
            time: self.time,
            is_resuming: self.flow.counts.planned_slots == 0,
            expects_return: self.restarted.is_some_and(|at| now - at < CHANGEOVER),
            is_deserted: !self.has_seated_any() && now - self.last_newcomer >= self.patience,
        };
        let verdict = admission::check(hello, playing, &mut self.seats, may_wait);
        if is_new && self.seats[hello.station].latest.is_some() {
            self.last_newcomer = now;
        }
        if !matches!(verdict, Ok(Admission::Now)) {
            let tries = &mut self.seats[hello.station].tries;
            tries.note(&hello.fleet, verdict.is_err(), now);
            (tries.pid, tries.ahead) = (pid, Some(hello.latest).filter(|&it| it > self.time));
            return Ok(verdict);
        }
        if self.fleet.as_ref() != Some(&hello.fleet) {
            self.adopt(hello.fleet.clone())?;
        }
        let calendar = Calendar::of(&hello.fleet);
        self.drop_echo(hello, &calendar);
        self.catch_up_with(hello.latest, &calendar)?;
        self.follow_stations_clocks(&calendar)?;
        Ok(Ok(match self.is_sure_of_time() {
            true => Admission::Now,
            false => Admission::WhenTimed,
        }))
    }

    /// Seats a station that was admitted.
    pub fn attach(&mut self, hello: &Hello, connection: Connection, pid: Option<i32>) {
        let id = hello.station;
        self.detach(id);
        if self.seats[id].boot.is_none() {
            // A station that keeps restarting must not keep the fleet waiting.
            self.last_newcomer = self.seats.now;
        }
        self.take_claim(id, hello.place);
        self.seats[id].is_strict = self.is_strict(&hello.fleet.timing, pid.is_some());
        let seat = &mut self.seats[id];
        (seat.connection, seat.boot, seat.pid) = (Some(connection), Some(hello.boot), pid);
        (seat.wish, seat.planning) = (None, hello.planning);
        (seat.is_returning, seat.is_shut_out) = (hello.returning, false);
        seat.hardware = hello.hardware;
        seat.tries.note_seat(self.time.next_run());
        self.seats.send(id, &ToStation::Welcome(self.clock));
        self.join(id);
    }

    /// Whether a station that is refused is in another epoch of the fleet in play, and its seat is free.
    pub fn is_astray(&self, hello: &Hello) -> bool {
        let is_kin = |it: &PublicFleet| *it != hello.fleet && it.id == hello.fleet.id;
        let is_free = |seat: &Seat| seat.connection.is_none() || seat.is_astray();
        self.fleet.as_ref().is_some_and(is_kin)
            && self.seats.own.contains(&hello.station)
            && is_free(&self.seats[hello.station])
    }

    /// Seats such a station, to do nothing but overhear.
    pub fn attach_astray(&mut self, hello: &Hello, connection: Connection, pid: Option<i32>) {
        let id = hello.station;
        self.detach(id);
        let seat = &mut self.seats[id];
        (seat.connection, seat.pid, seat.astray) =
            (Some(connection), pid, Some(Calendar::of(&hello.fleet)));
        self.seats.send(id, &ToStation::Welcome(self.clock));
        self.strays.insert(id);
        self.join(id);
    }

    /// Tells each station that is astray when its runs start and end, as its own radio would. Beyond the
    /// fleet's next run it is told the fleet's time, since it could not catch up until the fleet had got there.
    pub(super) fn time_strays(&mut self, calendar: &Calendar) {
        let (air, seats, now) = (self.running_air(), &mut self.seats, self.time);
        self.strays.retain(|&id| {
            let Some(own) = &seats[id].astray else {
                return false;
            };
            let by_own = air.map(|air| (own, own.reading_at(air)));
            let (by, time) =
                (by_own.filter(|it| it.1.run() <= Some(now.next_run()))).unwrap_or((calendar, now));
            let time = time.run().map(|run| Time::At {
                run,
                slot: own.0.slots_per_run * u64::from(by.is_idle(time)),
            });
            if let Some(time) = time.filter(|_| time > seats[id].told && seats[id].is_on_air()) {
                seats.tell_own(id, time);
                seats.flush_soon(id);
            }
            true
        });
    }

    pub(super) fn has_seated_any(&self) -> bool {
        self.seats.iter().any(|seat| seat.boot.is_some())
    }

    /// Tells the stations on the air that the clock has skipped.
    pub(super) fn rejoin_everyone(&mut self) {
        for id in self.seats.ids() {
            if self.seats[id].is_on_air() {
                self.join(id);
            }
        }
    }

    /// Puts a connected station on the air from the next block.
    fn join(&mut self, id: StationId) {
        let calendar = self.calendar().expect("a station has attached");
        self.seats[id].joined = Some((self.seats.now, self.next_serial(&calendar)));
        self.seats[id].presence = Presence::Present;
        if self.seats[id].told.is_some_and(|told| told < self.time) {
            self.seats.send(id, &ToStation::Missed);
        }
        // A new process may have an old disk, and the runs since may have been played.
        let seat = &self.seats[id];
        if let Some(seen) = seat.told.or(seat.latest.filter(|_| seat.is_returning)) {
            self.count_out_absence(id, seen, &calendar);
        }
        self.time_strays(&calendar);
        self.seats.announce(id, self.time);
        if self.phase == Phase::Settled {
            self.phase = Phase::Announced;
        }
        self.ask_again(id);
    }

    /// Takes a station off the air. The plans of blocks in play are played out with filler.
    pub(super) fn withdraw(&mut self, id: StationId, presence: Presence) {
        self.seats[id].presence = presence;
        self.seats[id].forget_plans();
        self.seats.flush_soon(id);
        self.flow.cover_for(id, &mut self.seats);
    }

    /// Closes a station's connection.
    pub fn detach(&mut self, id: StationId) {
        self.withdraw(id, Presence::Absent);
        let seat = &mut self.seats[id];
        (seat.connection, seat.told, seat.unconfirmed) = (None, None, 0);
        seat.astray = None;
        seat.owed.clear();
    }

    pub fn set_stopped(&mut self, id: StationId, stopped: bool) {
        match (self.seats[id].presence, stopped) {
            (Presence::Absent, _) => {}
            (_, true) => self.withdraw(id, Presence::Stopped),
            (Presence::Stopped, false) => self.join(id),
            (_, false) => {}
        }
    }

    pub fn cut_power(&mut self, id: StationId) {
        self.set_stopped(id, true);
        self.seats[id].plans.clear();
        self.seats[id].pledge.clear();
    }

    /// Acts on the whole messages that a station has sent, and drops it if one breaks the protocol.
    pub fn read_answers(&mut self, id: StationId) {
        if let Err(error) = self.take_answers(id) {
            self.refusals.note(Some(id), &format!("it sent {error}"));
            self.detach(id);
        }
    }

    fn take_answers(&mut self, id: StationId) -> Result<(), WireError> {
        let (Some(fleet), Some(mut connection)) =
            (self.fleet.clone(), self.seats[id].connection.take())
        else {
            return Ok(());
        };
        let (input, mut used) = (connection.buffers().0, 0);
        let (calendar, mut questions) = (Calendar::of(&fleet), 0);
        while let Some((answer, length)) = wire::decode(&input[used..], fleet.max_message())? {
            match answer {
                FromStation::AskTime => questions += 1,
                FromStation::Built(at) => self.seats[id].built_at = Some(at),
                FromStation::Retuning => self.seats[id].retuning = Some(self.seats.now),
                FromStation::Epoch(epoch) => self.seats[id].hardware.epoch = epoch,
                FromStation::ShutOut(is_shut_out) => {
                    self.seats[id].is_shut_out = is_shut_out;
                    self.seats[id].tries.reopen();
                }
                FromStation::Overheard(sum) => {
                    let counts = &mut self.flow.counts;
                    counts.planned_slots += u64::from(sum.slots);
                    counts.radios.rovers.planned += Duration::from_nanos(sum.planned_ns);
                    counts.radios.rovers.listen += Duration::from_nanos(sum.listen_ns);
                }
                answer => self.take_answer(id, answer, &calendar)?,
            }
            used += length;
        }
        connection.consume(used);
        for _ in 0..questions {
            if connection.backlog() < MAX_BACKLOG {
                wire::encode(&ToStation::Now(self.time), &mut connection.output);
                self.seats.flush_soon(id);
            }
        }
        let seat = &mut self.seats[id];
        seat.connection = Some(connection);
        match seat.presence {
            Presence::Late if seat.owes_since().is_none() => seat.presence = Presence::Present,
            Presence::Away | Presence::Frozen if seat.owed.is_empty() => self.join(id),
            _ => {}
        }
        Ok(())
    }

    fn take_answer(
        &mut self,
        id: StationId,
        answer: FromStation,
        calendar: &Calendar,
    ) -> Result<(), WireError> {
        // The debt stays until the answer is found good, so that detaching covers for it.
        match (answer, self.seats[id].owed.front().map(|&(owed, _)| owed)) {
            (FromStation::Done, Some(Owed::Done)) => self.seats[id].unconfirmed -= 1,
            (FromStation::Plan(plan), Some(Owed::Plan(Some(serial)))) => {
                self.keep_plan(id, serial, plan, calendar)?;
            }
            (FromStation::Frame(bytes), Some(Owed::Frame(Some(frame)))) => {
                self.take_frame(id, frame, bytes, calendar)?;
            }
            (FromStation::Plan(_), Some(Owed::Plan(None)))
            | (FromStation::Frame(_), Some(Owed::Frame(None))) => {}
            _ => return Err(WireError::Invalid("an answer that was not asked for")),
        }
        self.seats[id].owed.pop_front();
        self.last_answer = self.seats.now;
        Ok(())
    }
}
