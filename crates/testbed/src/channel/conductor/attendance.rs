//! Stations that attach, answer, come back and leave.

use std::time::Duration;

use anyhow::Result;
use quiet_mesh_core::{StationId, Time};
use quiet_mesh_radio::wire::{self, FromStation, Hello, ToStation, WireError};
use quiet_mesh_radio::{Connection, PublicFleet};

use super::{Conductor, Phase};
use crate::channel::admission::{self, Admission, CHANGEOVER, Playing};
use crate::channel::calendar::Calendar;
use crate::channel::endpoints::{Endpoint, Owed, Presence};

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
        if hello.station < self.endpoints.roster() {
            self.endpoints[hello.station].retuning = None;
        }
        if let Err(reason) = admission::check_fit(hello, &self.endpoints) {
            return Ok(Err(reason));
        }
        if self.endpoints[hello.station].is_astray() {
            self.detach(hello.station);
        }
        let aside = self.time_aside(hello);
        let is_in_step = self.fleet.as_ref() == Some(&hello.fleet)
            && hello.latest <= self.time
            && hello.decided <= self.time.run();
        if aside.is_none() {
            if self.turn.is_some() && !is_in_step {
                return Ok(Ok(Admission::AfterTurn));
            }
            self.skip_decided_runs(hello)?;
        }
        let (now, is_new) = (
            self.endpoints.now,
            self.endpoints[hello.station].latest.is_none(),
        );
        let playing = Playing {
            fleet: aside.map(|_| &hello.fleet).or(self.fleet.as_ref()),
            time: aside.map_or(self.time, |it| it.max(hello.latest)),
            is_resuming: self.flow.counts.planned_slots == 0,
            expects_return: self.restarted.is_some_and(|at| now - at < CHANGEOVER),
            is_deserted: !self.has_attached_any() && now - self.last_newcomer >= self.patience,
        };
        let verdict = admission::check(hello, playing, &mut self.endpoints, may_wait);
        if is_new && self.endpoints[hello.station].latest.is_some() {
            self.last_newcomer = now;
        }
        if !matches!(verdict, Ok(Admission::Now)) {
            let tries = &mut self.endpoints[hello.station].tries;
            tries.note(&hello.fleet, verdict.is_err(), now);
            (tries.pid, tries.ahead) = (pid, Some(hello.latest).filter(|&it| it > self.time));
            return Ok(verdict);
        }
        if aside.is_none() && self.fleet.as_ref() != Some(&hello.fleet) {
            self.adopt(hello.fleet.clone())?;
        }
        let calendar = self.calendar().expect("a fleet plays");
        self.drop_echo(hello, &calendar);
        if aside.is_none() {
            self.catch_up_with(hello.latest, &calendar)?;
        }
        self.follow_stations_clocks(&calendar)?;
        Ok(Ok(match self.is_sure_of_time() {
            true => Admission::Now,
            false => Admission::WhenTimed,
        }))
    }

    /// Attaches a station that was admitted.
    pub fn attach(&mut self, hello: &Hello, connection: Connection, pid: Option<i32>) {
        let id = hello.station;
        self.detach(id);
        if self.endpoints[id].boot.is_none() {
            // A station that keeps restarting must not keep the fleet waiting.
            self.last_newcomer = self.endpoints.now;
        }
        (self.trace).note("attach", || [id.into(), pid.unwrap_or(0) as u64]);
        self.follow_reused_id(hello);
        self.take_claim(id, hello.place);
        self.endpoints[id].is_strict = self.is_strict(&hello.fleet.timing, pid.is_some());
        let endpoint = &mut self.endpoints[id];
        (endpoint.connection, endpoint.boot, endpoint.pid) =
            (Some(connection), Some(hello.boot), pid);
        (endpoint.wish, endpoint.planning) = (None, hello.planning);
        (endpoint.is_returning, endpoint.is_shut_out) = (hello.returning, false);
        endpoint.hardware = hello.hardware;
        endpoint.tries.note_endpoint(self.time.next_run());
        self.endpoints.send(id, &ToStation::Welcome(self.clock));
        if let Some(time) = self.time_aside(hello) {
            self.set_aside(id, &hello.fleet, time);
        }
        self.endpoints[id].left_at = None;
        self.join(id);
    }

    /// Whether a station that is refused is in another epoch of the fleet in play, and its endpoint is free.
    pub fn is_astray(&self, hello: &Hello) -> bool {
        let is_kin = |it: &PublicFleet| *it != hello.fleet && it.id == hello.fleet.id;
        let is_free = |endpoint: &Endpoint| endpoint.connection.is_none() || endpoint.is_astray();
        self.fleet.as_ref().is_some_and(is_kin)
            && self.endpoints.own.contains(&hello.station)
            && self.time_aside(hello).is_none()
            && is_free(&self.endpoints[hello.station])
    }

    /// Attaches such a station, to do nothing but overhear.
    pub fn attach_astray(&mut self, hello: &Hello, connection: Connection, pid: Option<i32>) {
        let id = hello.station;
        self.detach(id);
        let endpoint = &mut self.endpoints[id];
        (endpoint.connection, endpoint.pid, endpoint.astray) =
            (Some(connection), pid, Some(Calendar::of(&hello.fleet)));
        self.endpoints.send(id, &ToStation::Welcome(self.clock));
        self.strays.insert(id);
        self.join(id);
    }

    /// Tells each station that is astray when its runs start and end, as its own radio would. Beyond the
    /// fleet's next run it is told the fleet's time, since it could not catch up until the fleet had got there.
    pub(super) fn time_strays(&mut self, calendar: &Calendar) {
        if self.turn.is_some() {
            return;
        }
        let (air, endpoints, now) = (self.running_air(), &mut self.endpoints, self.time);
        self.strays.retain(|&id| {
            let Some(own) = &endpoints[id].astray else {
                return false;
            };
            let by_own = air.map(|air| (own, own.reading_at(air)));
            let (by, time) =
                (by_own.filter(|it| it.1.run() <= Some(now.next_run()))).unwrap_or((calendar, now));
            let time = time.run().map(|run| Time::At {
                run,
                slot: own.0.slots_per_run * u64::from(by.is_idle(time)),
            });
            if let Some(time) =
                time.filter(|_| time > endpoints[id].told && endpoints[id].is_on_air())
            {
                endpoints.tell_own(id, time);
                endpoints.flush_soon(id);
            }
            true
        });
    }

    pub(super) fn has_attached_any(&self) -> bool {
        self.endpoints
            .iter()
            .any(|endpoint| endpoint.boot.is_some())
    }

    /// Tells the stations on the air that the clock has skipped.
    pub(super) fn rejoin_everyone(&mut self) {
        for id in self.endpoints.ids() {
            if self.endpoints[id].is_on_air() {
                self.join(id);
            }
        }
    }

    /// Puts a connected station on the air from the next block.
    pub(super) fn join(&mut self, id: StationId) {
        let calendar = self.calendar().expect("a station has attached");
        self.endpoints[id].joined = Some((self.endpoints.now, self.next_serial(&calendar)));
        self.endpoints[id].presence = Presence::Present;
        let endpoint = &self.endpoints[id];
        let is_told_here =
            endpoint.aside.is_none() && !(endpoint.is_astray() && self.turn.is_some());
        if is_told_here && endpoint.told.is_some_and(|told| told < self.time) {
            self.endpoints.send(id, &ToStation::Missed);
        }
        // A new process may have an old disk, and the runs since may have been played.
        let endpoint = &self.endpoints[id];
        if let Some(seen) = endpoint
            .told
            .or(endpoint.latest.filter(|_| endpoint.is_returning))
        {
            self.count_out_absence(id, seen, &calendar);
        }
        self.time_strays(&calendar);
        self.time_one_aside(id);
        self.endpoints.announce(id, self.time);
        if self.phase == Phase::Settled {
            self.phase = Phase::Announced;
        }
        self.ask_again(id);
    }

    /// Takes a station off the air. The plans of blocks in play are played out with filler.
    pub(super) fn withdraw(&mut self, id: StationId, presence: Presence) {
        self.endpoints[id].presence = presence;
        self.endpoints[id].forget_plans();
        self.endpoints.flush_soon(id);
        self.flow.cover_for(id, &mut self.endpoints);
    }

    /// Closes a station's connection.
    pub fn detach(&mut self, id: StationId) {
        self.withdraw(id, Presence::Absent);
        let endpoint = &mut self.endpoints[id];
        (endpoint.connection, endpoint.told, endpoint.unconfirmed) = (None, None, 0);
        (endpoint.astray, endpoint.aside) = (None, None);
        endpoint.owed.clear();
    }

    pub fn set_stopped(&mut self, id: StationId, stopped: bool) {
        match (self.endpoints[id].presence, stopped) {
            (Presence::Absent, _) => {}
            (_, true) => self.withdraw(id, Presence::Stopped),
            (Presence::Stopped, false) => self.join(id),
            (_, false) => {}
        }
    }

    pub fn cut_power(&mut self, id: StationId) {
        self.set_stopped(id, true);
        self.endpoints[id].plans.clear();
        self.endpoints[id].pledge.clear();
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
            (self.fleet.clone(), self.endpoints[id].connection.take())
        else {
            return Ok(());
        };
        let (input, mut used) = (connection.buffers().0, 0);
        let (calendar, mut questions) = (Calendar::of(&fleet), 0);
        let own = self.endpoints[id].aside.as_ref().unwrap_or(&fleet);
        let limit = own.max_message();
        while let Some((answer, length)) = wire::decode(&input[used..], limit)? {
            match answer {
                FromStation::AskTime => questions += 1,
                FromStation::Built(at) => self.endpoints[id].built_at = Some(at),
                FromStation::Retuning => {
                    self.endpoints[id].retuning = Some(self.endpoints.now);
                    self.endpoints[id].left_at = self.endpoints[id].told;
                }
                FromStation::Epoch(epoch) => self.endpoints[id].hardware.epoch = epoch,
                FromStation::ShutOut(is_shut_out) => {
                    self.endpoints[id].is_shut_out = is_shut_out;
                    self.endpoints[id].tries.reopen();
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
        let endpoint = &self.endpoints[id];
        let now = (endpoint.aside.as_ref().and(endpoint.told)).unwrap_or(self.time);
        for _ in 0..questions {
            if connection.backlog() < MAX_BACKLOG {
                wire::encode(&ToStation::Now(now), &mut connection.output);
                self.endpoints.flush_soon(id);
            }
        }
        let endpoint = &mut self.endpoints[id];
        endpoint.connection = Some(connection);
        match endpoint.presence {
            Presence::Late if endpoint.owes_since().is_none() => {
                endpoint.presence = Presence::Present
            }
            Presence::Away | Presence::Frozen if endpoint.owed.is_empty() => self.join(id),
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
        match (
            answer,
            self.endpoints[id].owed.front().map(|&(owed, _)| owed),
        ) {
            (FromStation::Done, Some(Owed::Done)) => {
                if self.endpoints[id].is_sated() {
                    self.flow.wake(id);
                }
                self.endpoints[id].unconfirmed -= 1;
            }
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
        if let Some((owed, asked)) = self.endpoints[id].owed.pop_front() {
            let event = match owed {
                Owed::Plan(_) => "plan",
                Owed::Frame(_) => "frame",
                Owed::Done => "done",
            };
            let waited_us = || asked.map_or(0, |it| it.elapsed().as_micros() as u64);
            self.trace.note(event, || [id.into(), waited_us()]);
        }
        self.last_answer = self.endpoints.now;
        Ok(())
    }
}
