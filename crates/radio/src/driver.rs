use std::collections::VecDeque;
use std::io;
use std::mem::{replace, take};
use std::time::{Duration, Instant};

use mio::{Registry, Token};
use quiet_mesh_core::{Plan, RadioUse, Slot, StationId, Time};

use crate::control::Clock;
use crate::wire::{self, FromStation, Hello, Overheard, ToStation, WireError};
use crate::{
    Address, Connection, Driver, Fix, Host, LinkState, Planning, PublicFleet, Radio, Received, Spot,
};

const FIRST_RETRY: Duration = Duration::from_millis(20);
const LAST_RETRY: Duration = Duration::from_secs(1);

/// The most reads in one [`Radio::serve`], so that a busy channel cannot starve the clients.
const READS_PER_TURN: usize = 16;

/// Frames wait for the next question, so that none holds up an answer. A block of reports has megabytes, so past
/// this many they do not. Every later question is about a later slot.
const MOST_HEARD: usize = 64;

/// The radio of a station that stands on a channel process. It reconnects for ever.
struct ChannelRadio {
    address: Address,
    registry: Registry,
    token: Token,
    connection: Option<Connection>,
    /// When to call again although the token is not ready.
    wake: Option<Instant>,
    retry: Duration,
    session: Session,
}

/// The station's side of the protocol, apart from the socket.
struct Session {
    hello: Hello,
    greeted_at: Instant,
    state: LinkState,
    /// When to ask for an endpoint again, if it only overhears.
    astray_until: Option<Instant>,
    /// Frames that the radio is too slow to have passed on yet.
    heard: VecDeque<(Slot, Vec<u8>)>,
    /// The current block's first slot and [`Plan::listen`], if the channel leaves that to the radio.
    listening: Option<(Slot, Vec<u64>)>,
    overheard: Overheard,
    /// Whether it has just been told a deadline. Its station gets a turn before that is confirmed.
    may_retune: bool,
    has_time: bool,
    /// Whether the last time that it was told is no run's.
    is_between_runs: bool,
    /// Whether its receiver is on until the next run, once the station has been asked.
    searches: Option<bool>,
    /// What the channel was last told of that.
    is_shut_out: bool,
}

impl Driver for Address {
    fn is_stand_in(&self) -> bool {
        true
    }

    fn open(
        &mut self,
        station: StationId,
        fleet: PublicFleet,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Box<dyn Radio>> {
        (self.clone(), None).open(station, fleet, registry, token)
    }
}

impl Driver for (Address, Option<Spot>) {
    fn is_stand_in(&self) -> bool {
        true
    }

    fn open(
        &mut self,
        station: StationId,
        fleet: PublicFleet,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Box<dyn Radio>> {
        Ok(Box::new(ChannelRadio {
            address: self.0.clone(),
            registry: registry.try_clone()?,
            token,
            connection: None,
            wake: Some(Instant::now()),
            retry: FIRST_RETRY,
            session: Session {
                hello: Hello {
                    station,
                    fleet,
                    planning: Planning::default(),
                    boot: rand::random(),
                    returning: false,
                    latest: Time::BeforeFirstRun,
                    decided: None,
                    began: None,
                    spot: self.1,
                    place: None,
                    hardware: Default::default(),
                },
                greeted_at: Instant::now(),
                state: LinkState::Connecting,
                astray_until: None,
                heard: VecDeque::new(),
                listening: None,
                overheard: Overheard::default(),
                may_retune: false,
                has_time: false,
                is_between_runs: true,
                searches: None,
                is_shut_out: false,
            },
        }))
    }
}

impl ChannelRadio {
    fn exchange(&mut self, host: &mut dyn Host) -> Result<(), LinkState> {
        let down = |error: &dyn std::fmt::Display| {
            LinkState::Down(format!("channel {}: {error}", self.address))
        };
        let connection = match &mut self.connection {
            Some(connection) => connection,
            vacant => {
                let mut connection = Connection::to(&self.address, &self.registry, self.token)
                    .map_err(|error| down(&error))?;
                self.session.hello.latest = host.latest();
                self.session.hello.decided = host.decided();
                self.session.hello.began = host.began();
                self.session.hello.planning = host.planning();
                self.session.hello.place = host.place();
                self.session.hello.hardware = host.hardware();
                // It has been silent, so whoever has had its endpoint since is no clone.
                self.session.hello.returning &= !take(&mut self.session.is_shut_out);
                self.session.heard.clear();
                self.session.greeted_at = Instant::now();
                let hello = FromStation::Hello(wire::VERSION, self.session.hello.clone().into());
                wire::encode(&hello, &mut connection.output);
                vacant.insert(connection)
            }
        };
        self.wake = None;
        for _ in 0..READS_PER_TURN {
            let received = connection.receive().map_err(|error| down(&error))?;
            let mut answered;
            loop {
                let (input, output) = connection.buffers();
                let (used, rest) = (self.session.answer(input, output, host)?, input.len());
                answered = !output.is_empty();
                connection.consume(used);
                connection
                    .flush(&self.registry)
                    .map_err(|error| down(&error))?;
                if take(&mut self.session.may_retune) {
                    self.wake = Some(Instant::now());
                    return Ok(());
                }
                if used == 0 || used == rest {
                    break;
                }
            }
            // Had the channel closed behind its last bytes, the answer would bring that out.
            if received == Received::Nothing || received == Received::All && answered {
                return Ok(());
            }
        }
        self.wake = Some(Instant::now());
        Ok(())
    }
}

impl Radio for ChannelRadio {
    fn serve(&mut self, host: &mut dyn Host) {
        if (self
            .session
            .astray_until
            .take_if(|it| *it <= Instant::now()))
        .is_some()
        {
            self.retune();
            self.connection = None;
        }
        // The channel asks a station that attaches for all its plans again.
        if host.has_outdated_plans() {
            self.retune();
            (self.connection, self.session.has_time) = (None, false);
            host.lose_time();
        }
        if self.connection.is_none() && self.wake.is_some_and(|wake| Instant::now() < wake) {
            return;
        }
        if let Err(state) = self.exchange(host) {
            if self.session.state == LinkState::Attached {
                self.retry = FIRST_RETRY;
            }
            if take(&mut self.session.has_time) {
                host.lose_time();
            }
            self.session.state = state;
            self.connection = None;
            if self.session.astray_until.take().is_some() {
                self.retry = FIRST_RETRY;
            }
            // Spread out, so that a fleet does not overflow a restarted channel's backlog.
            self.wake = Some(Instant::now() + self.retry.mul_f32(rand::random_range(0.5..1.0)));
            self.retry = LAST_RETRY.min(2 * self.retry);
        }
    }

    fn ask_time(&mut self) -> bool {
        let attached = (self.connection.as_mut()).filter(|_| self.session.astray_until.is_none());
        let Some(connection) = attached else {
            return false;
        };
        wire::encode(&FromStation::AskTime, &mut connection.output);
        self.wake = Some(Instant::now());
        true
    }

    fn retune(&mut self) {
        if let Some(connection) = &mut self.connection {
            wire::encode(&FromStation::Retuning, &mut connection.output);
            // A channel that is gone waits for nobody.
            let _ = connection.flush(&self.registry);
        }
    }

    fn timeout(&self) -> Option<Duration> {
        (self.wake.or(self.session.astray_until))
            .map(|wake| wake.saturating_duration_since(Instant::now()))
    }

    fn state(&self) -> &LinkState {
        &self.session.state
    }
}

impl Session {
    /// Acts on the whole messages in `input`, and returns the bytes used. It stops before a time
    /// while answers are unsent, since the host may sync its disk there and no plan may wait on that.
    fn answer(
        &mut self,
        input: &[u8],
        output: &mut Vec<u8>,
        host: &mut dyn Host,
    ) -> Result<usize, LinkState> {
        let broken = |error: WireError| LinkState::Down(format!("the channel sent {error}"));
        let (limit, unsent) = (self.hello.fleet.max_message(), output.len());
        let mut used = 0;
        while !self.may_retune
            && let Some((message, length)) = wire::decode(&input[used..], limit).map_err(broken)?
        {
            match message {
                ToStation::Refused(reason) => {
                    return Err(LinkState::Refused(reason.replace(char::is_control, " ")));
                }
                ToStation::Astray(reason) => {
                    self.state = LinkState::Refused(reason.replace(char::is_control, " "));
                    self.astray_until = Some(Instant::now() + LAST_RETRY);
                }
                ToStation::Heard(_, frame) if self.astray_until.is_some() => host.overhear(frame),
                ToStation::AskDone | ToStation::Ping if self.astray_until.is_some() => {
                    self.confirm(output)
                }
                ToStation::Welcome(clock) => {
                    if self.astray_until.is_none() && take(&mut self.has_time) {
                        host.lose_time();
                    }
                    host.delay(self.greeted_at.elapsed());
                    host.clock(clock == Clock::Virtual);
                    host.fix_error(Some(0.0));
                }
                ToStation::Time(now) if self.astray_until.is_some() && host.keeps_time_astray() => {
                    (self.has_time, self.may_retune) = (true, true);
                    host.advance(now);
                }
                _ if self.astray_until.is_some() => {}
                ToStation::Time(_) if output.len() > unsent => break,
                ToStation::Time(now) => {
                    (self.state, self.hello.returning) = (LinkState::Attached, true);
                    (self.listening, self.has_time) = (None, true);
                    if let Time::At { slot, .. } = now {
                        self.pass_on(slot, host);
                        self.may_retune = slot >= self.hello.fleet.timing.slots_per_run;
                    }
                    self.is_between_runs = self.may_retune || now == Time::BeforeFirstRun;
                    self.searches = None;
                    host.advance(now);
                    if replace(&mut self.is_shut_out, host.is_shut_out()) != self.is_shut_out {
                        wire::encode(&FromStation::ShutOut(self.is_shut_out), output);
                    }
                    self.tell_epoch(host, output);
                }
                _ if self.state != LinkState::Attached => {
                    return Err(broken(WireError::Invalid("a message before the time")));
                }
                ToStation::FixError(metres) => host.fix_error(Some(metres)),
                ToStation::AskPlan { run, block, place } => {
                    let plan = host.plan(run, block, Some(Fix::Metres(place)));
                    wire::encode(&FromStation::Plan(plan.map(Into::into)), output);
                }
                ToStation::Overhear { block, .. }
                    if block >= self.hello.fleet.timing.blocks_per_run() =>
                {
                    return Err(broken(WireError::Invalid(
                        "a block past the end of the run",
                    )));
                }
                ToStation::Overhear { run, block } => {
                    self.overhear(block, host.plan(run, block, None))
                }
                ToStation::Missed => {
                    self.heard.clear();
                    host.lose_time();
                }
                ToStation::Now(now) => host.told_time(now),
                ToStation::AskFrame(slot) => {
                    self.pass_on(slot, host);
                    let frame = host.frame(slot);
                    wire::encode(&FromStation::Built(wire::uptime()), output);
                    wire::encode(&FromStation::Frame(frame.as_deref()), output);
                }
                ToStation::AskDone => {
                    host.settle();
                    // A search has found another timetable. The clock must wait until the radio is tuned to that, or has new plans.
                    let has_moved = self.is_between_runs && self.tell_epoch(host, output);
                    if has_moved || host.has_outdated_plans() {
                        self.may_retune = true;
                        break;
                    }
                    self.confirm(output);
                }
                ToStation::Ping => self.confirm(output),
                ToStation::Heard(_, frame) if self.is_between_runs => {
                    if *self.searches.get_or_insert_with(|| host.searches()) {
                        host.overhear(frame);
                    }
                }
                ToStation::Heard(slot, frame) if self.listens(slot) => {
                    if self.heard.len() >= MOST_HEARD {
                        self.pass_on(slot, host);
                    }
                    self.heard.push_back((slot, frame.into()));
                }
                ToStation::Heard(..) => {}
            }
            used += length;
        }
        Ok(used)
    }

    /// Returns whether it is a new one.
    fn tell_epoch(&mut self, host: &dyn Host, output: &mut Vec<u8>) -> bool {
        let epoch = host.hardware().epoch;
        let is_new = replace(&mut self.hello.hardware.epoch, epoch) != epoch;
        if is_new {
            wire::encode(&FromStation::Epoch(epoch), output);
        }
        is_new
    }

    fn overhear(&mut self, block: u64, plan: Option<Plan>) {
        let timing = &self.hello.fleet.timing;
        let (block, sum) = (timing.block(block), &mut self.overheard);
        sum.slots = sum
            .slots
            .saturating_add(block.slots as u32 * u32::from(plan.is_some()));
        let plan = plan.unwrap_or_default();
        let used = RadioUse::of(&plan, &block);
        sum.planned_ns += used.planned.as_nanos() as u64;
        sum.listen_ns += used.listen.as_nanos() as u64;
        self.listening = Some((block.first_slot, plan.listen));
    }

    fn listens(&self, slot: Slot) -> bool {
        self.listening.as_ref().is_none_or(|(first, mask)| {
            let offset = slot.wrapping_sub(*first);
            (mask.get((offset / 64) as usize)).is_some_and(|word| word >> (offset % 64) & 1 == 1)
        })
    }

    fn confirm(&mut self, output: &mut Vec<u8>) {
        if self.overheard.planned_ns > 0 {
            wire::encode(&FromStation::Overheard(take(&mut self.overheard)), output);
        }
        wire::encode(&FromStation::Done, output);
    }

    /// Passes on the frames that the turnaround lets the station act on in `slot`.
    fn pass_on(&mut self, slot: Slot, host: &mut dyn Host) {
        let end = self.hello.fleet.timing.heard_by(slot);
        while let Some((slot, frame)) = self.heard.pop_front_if(|(slot, _)| *slot < end) {
            host.hear(slot, &frame);
        }
    }
}
