//! A Quiet Mesh driver for a modem on a serial line. docs/porting.md says what the modem must do.

pub mod line;

use std::io::{self, ErrorKind, Read, Write};
use std::time::{Duration, Instant};

use mio_serial::SerialStream;
use quiet_mesh_core::{StationId, Time};
use quiet_mesh_radio::mio::{Interest, Registry, Token};
use quiet_mesh_radio::{Driver, Fix, Host, LinkState, PublicFleet, Radio};

use crate::line::{FromModem, ToModem};

/// A plan on apertures takes up to 3 bytes a slot, so a fast radio needs a USB line.
const BAUD: u32 = 3_000_000;

/// A modem that has said nothing for this long is gone.
const SILENCE: Duration = Duration::from_secs(10);

/// Nothing shows that a modem has the timing, so it is told again and again.
const TIMING_PERIOD: Duration = Duration::from_secs(1);

/// Between tries to open the port.
const RETRY: Duration = Duration::from_millis(500);

/// More unsent or unframed bytes than this mean that the line is broken.
const MAX_BUFFERED: usize = 1 << 20;

/// The path of the modem's serial port.
pub struct Port(pub String);

struct Modem {
    path: String,
    fleet: PublicFleet,
    registry: Registry,
    token: Token,
    line: Option<Line>,
    /// When to give up on the line, or to open it again.
    deadline: Instant,
    state: LinkState,
    question: Option<Question>,
}

/// How far the station's question for the time has come.
#[derive(PartialEq)]
enum Question {
    /// The line may still hold readings of any age.
    New,
    /// The next reading is the answer.
    Sent,
}

struct Line {
    port: SerialStream,
    input: Vec<u8>,
    output: Vec<u8>,
    timing_due: Instant,
}

impl Driver for Port {
    fn open(
        &mut self,
        _: StationId,
        fleet: PublicFleet,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Box<dyn Radio>> {
        Ok(Box::new(Modem {
            path: self.0.clone(),
            fleet,
            registry: registry.try_clone()?,
            token,
            line: None,
            deadline: Instant::now(),
            state: LinkState::Connecting,
            question: None,
        }))
    }
}

impl Radio for Modem {
    fn serve(&mut self, host: &mut dyn Host) {
        if self.line.is_none() && Instant::now() < self.deadline {
            return;
        }
        match self.exchange(host) {
            Ok(line) => self.line = Some(line),
            Err(error) => {
                self.go_down(format!("{}: {error}", self.path), host);
                self.deadline = Instant::now() + RETRY;
            }
        }
    }

    fn ask_time(&mut self) -> bool {
        self.question = Some(Question::New);
        true
    }

    fn timeout(&self) -> Option<Duration> {
        let due = match &self.line {
            Some(_) if self.question == Some(Question::New) => Instant::now(),
            Some(line) => line.timing_due.min(self.deadline),
            None => self.deadline,
        };
        Some(due.saturating_duration_since(Instant::now()))
    }

    fn state(&self) -> &LinkState {
        &self.state
    }
}

impl Modem {
    /// Answers all that the modem has sent, and returns the line if it is sound.
    fn exchange(&mut self, host: &mut dyn Host) -> io::Result<Line> {
        let mut line = self.line.take().map_or_else(|| self.open_line(), Ok)?;
        if line.timing_due <= Instant::now() {
            line.timing_due = Instant::now() + TIMING_PERIOD;
            line.output.extend(line::encode(&self.timing(host)));
        }
        let mut chunk = [0; 4096];
        while let Some(count) = unless_blocked(line.port.read(&mut chunk))? {
            line.input.extend(&chunk[..count]);
            while let Some(message) = line::decode(&mut line.input) {
                self.deadline = Instant::now() + SILENCE;
                line.output
                    .extend(self.answer(message, host).iter().flat_map(line::encode));
                line.send()?;
            }
            if count == 0 || line.input.len().max(line.output.len()) > MAX_BUFFERED {
                return Err(ErrorKind::BrokenPipe.into());
            }
        }
        if self.question == Some(Question::New) {
            self.question = Some(Question::Sent);
            line.output.extend(line::encode(&ToModem::WantClock));
        }
        line.send()?;
        match Instant::now() < self.deadline {
            true => Ok(line),
            false => Err(io::Error::other("the modem says nothing")),
        }
    }

    fn open_line(&mut self) -> io::Result<Line> {
        let mut port = SerialStream::open(&mio_serial::new(&self.path, BAUD))?;
        let both = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(&mut port, self.token, both)?;
        self.deadline = Instant::now() + SILENCE;
        Ok(Line {
            port,
            input: Vec::new(),
            output: Vec::new(),
            timing_due: Instant::now(),
        })
    }

    fn timing(&self, host: &dyn Host) -> ToModem {
        ToModem::Timing(self.fleet.clone().into(), host.planning())
    }

    fn answer(&mut self, message: FromModem, host: &mut dyn Host) -> Option<ToModem> {
        match message {
            FromModem::WantTiming => return Some(self.timing(host)),
            FromModem::WantPlan(run, block, fix) => {
                let fix = fix.map(|(lat, lon)| Fix::Degrees { lat, lon });
                return Some(ToModem::Plan(run, block, host.plan(run, block, fix)));
            }
            FromModem::WantFrame(slot) => return Some(ToModem::Frame(slot, host.frame(slot))),
            FromModem::Heard(slot, frame) => host.hear(slot, &frame),
            FromModem::Overheard(frame) => host.overhear(&frame),
            FromModem::Clock(None) => self.go_down("the modem has no GPS time".into(), host),
            FromModem::Clock(Some(now)) => {
                self.state = LinkState::Attached;
                host.advance(now);
                if self.question.take_if(|it| *it == Question::Sent).is_some() {
                    host.told_time(now);
                }
                let is_idle =
                    matches!(now, Time::At { slot, .. } if slot == self.fleet.timing.slots_per_run);
                return (is_idle && host.searches()).then_some(ToModem::Search);
            }
        }
        None
    }

    fn go_down(&mut self, reason: String, host: &mut dyn Host) {
        self.state = LinkState::Down(reason);
        host.lose_time();
    }
}

impl Line {
    fn send(&mut self) -> io::Result<()> {
        while !self.output.is_empty()
            && let Some(count) = unless_blocked(self.port.write(&self.output))?
        {
            self.output.drain(..count);
        }
        Ok(())
    }
}

fn unless_blocked<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        other => other.map(Some),
    }
}
