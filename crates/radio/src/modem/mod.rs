//! The driver of a modem on a serial line. docs/porting.md says what the modem must do.

mod backlog;
mod budget;
mod gpsd;
pub mod line;
mod seconds;

use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use mio::{Interest, Registry, Token};
use mio_serial::SerialStream;
use quiet_mesh_core::{Run, StationId, Time};

use self::backlog::Backlog;
pub use self::budget::{least_baud, least_turnaround, shortfall};
use self::gpsd::Gpsd;
use self::line::{FromModem, ToModem};
pub use self::seconds::unix_second;
use crate::{Address, Driver, Fix, Host, LinkState, PublicFleet, Radio};

/// The most that common USB serial chips carry.
pub const BAUD: u32 = 3_000_000;

/// A modem that has said nothing for this long is gone, and one that has given no reading has no clock.
const SILENCE: Duration = Duration::from_secs(10);

/// Nothing shows that a modem has the timing, so it is told again and again.
const TIMING_PERIOD: Duration = Duration::from_secs(1);

/// Between tries to open the port.
const RETRY: Duration = Duration::from_millis(500);

/// More unsent or unframed bytes than this mean that the line is broken.
const MAX_BUFFERED: usize = 1 << 20;

/// The driver.
pub struct Modem {
    path: String,
    baud: u32,
    gpsd: Option<Address>,
    has_opened: bool,
    /// Whether any epoch's radio has given a reading. The station can tell later ones' age by that.
    has_told_time: Arc<AtomicBool>,
}

impl Modem {
    /// For the serial port at `path`. With `gpsd`, the modem need only count its receiver's pulses.
    pub fn new(path: String, baud: u32, gpsd: Option<Address>) -> Self {
        Modem {
            path,
            baud,
            gpsd,
            has_opened: false,
            has_told_time: Arc::default(),
        }
    }
}

struct ModemRadio {
    path: String,
    baud: u32,
    gpsd: Option<Gpsd>,
    fleet: PublicFleet,
    registry: Registry,
    token: Token,
    line: Option<Line>,
    has_told_time: Arc<AtomicBool>,
    /// When to give up on the line, or to open it again.
    deadline: Instant,
    state: LinkState,
    question: Option<Question>,
    timing_due: Instant,
    /// When to give up on the next reading.
    reading_due: Option<Instant>,
    /// The last reading, and when it was first given, unless the modem has restarted since.
    reading: Option<(Time, Instant)>,
    /// That of the last reading.
    run: Run,
    /// Why the line is too slow for this epoch.
    shortfall: Option<String>,
    /// What last went wrong, and in which run. It stands until a whole run has passed.
    trouble: Option<(&'static str, Run)>,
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
    backlog: Option<Backlog>,
    input: Vec<u8>,
    output: Vec<u8>,
}

impl Driver for Modem {
    fn open(
        &mut self,
        _: StationId,
        fleet: PublicFleet,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Box<dyn Radio>> {
        // A later epoch must not end a station that holds inputs.
        let shortfall = shortfall(&fleet.timing, self.baud);
        if let (false, Some(reason)) = (std::mem::replace(&mut self.has_opened, true), &shortfall) {
            return Err(io::Error::other(reason.clone()));
        }
        Ok(Box::new(ModemRadio {
            baud: self.baud,
            gpsd: self.gpsd.clone().map(Gpsd::new),
            path: self.path.clone(),
            fleet,
            registry: registry.try_clone()?,
            token,
            line: None,
            has_told_time: self.has_told_time.clone(),
            deadline: Instant::now(),
            state: LinkState::Connecting,
            question: None,
            timing_due: Instant::now(),
            reading_due: None,
            reading: None,
            run: 0,
            shortfall,
            trouble: None,
        }))
    }
}

impl Radio for ModemRadio {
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
            Some(Line {
                backlog: Some(backlog),
                ..
            }) => backlog.end(),
            Some(_) if self.question == Some(Question::New) => Instant::now(),
            Some(_) => self.timing_due.min(self.deadline),
            None => self.deadline,
        };
        Some(due.saturating_duration_since(Instant::now()))
    }

    fn state(&self) -> &LinkState {
        &self.state
    }

    fn trouble(&self) -> Option<String> {
        (self.shortfall.clone()).or(self.trouble.map(|it| it.0.into()))
    }
}

impl ModemRadio {
    /// Answers all that the modem has sent, and returns the line if it is sound.
    fn exchange(&mut self, host: &mut dyn Host) -> io::Result<Line> {
        let mut line = self.line.take().map_or_else(|| self.open_line(), Ok)?;
        if line.backlog.is_none() && self.timing_due <= Instant::now() {
            self.timing_due = Instant::now() + TIMING_PERIOD;
            let timing = ToModem::Timing(self.fleet.clone().into(), host.planning());
            line.output.extend(line::encode(&timing));
        }
        let (mut chunk, began) = ([0; 4096], Instant::now());
        while let Some(count) = unless_blocked(line.port.read(&mut chunk))? {
            line.input.extend(&chunk[..count]);
            line.backlog.iter_mut().for_each(Backlog::note_bytes);
            while let Some(message) = line::decode(&mut line.input) {
                // The modem may wait for these answers. With no time, they are silence.
                let is_question = matches!(
                    message,
                    Ok(FromModem::WantPlan(..) | FromModem::WantFrame(_))
                );
                if line.backlog.is_some() && !is_question {
                    continue;
                }
                let Ok(message) = message else {
                    self.trouble = Some((
                        "the modem's line is noisy, or has another baud rate",
                        self.run,
                    ));
                    continue;
                };
                self.deadline = Instant::now() + SILENCE;
                line.output
                    .extend(self.answer(message, host).iter().flat_map(line::encode));
                line.send()?;
            }
            if count == 0 || line.input.len().max(line.output.len()) > MAX_BUFFERED {
                return Err(ErrorKind::BrokenPipe.into());
            }
        }
        if line.backlog.take_if(|it| it.end() <= began).is_some() {
            self.question = Some(Question::New);
        }
        if line.backlog.is_none() && self.question == Some(Question::New) {
            self.question = Some(Question::Sent);
            line.output.extend(line::encode(&ToModem::WantClock));
        }
        line.send()?;
        if self.deadline <= began {
            return Err(io::Error::other("the modem says nothing"));
        }
        if self.reading_due.take_if(|it| *it <= began).is_some() {
            self.go_down("the modem gives no reading of its clock".into(), host);
        }
        Ok(line)
    }

    fn open_line(&mut self) -> io::Result<Line> {
        let mut port = SerialStream::open(&mio_serial::new(&self.path, self.baud))?;
        let both = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(&mut port, self.token, both)?;
        (self.timing_due, self.deadline) = (Instant::now(), Instant::now() + SILENCE);
        self.reading_due = Some(self.deadline);
        Ok(Line {
            port,
            backlog: (!self.has_told_time.load(Relaxed)).then(Backlog::begin),
            input: Vec::new(),
            output: Vec::new(),
        })
    }

    fn answer(&mut self, message: FromModem, host: &mut dyn Host) -> Option<ToModem> {
        let timing = &self.fleet.timing;
        match message {
            FromModem::WantTiming => {
                self.timing_due = Instant::now();
                // It cannot have read its clock without the timing.
                if self.reading.take().is_some() {
                    self.trouble = Some(("the modem has restarted", self.run));
                    self.go_down("the modem asks for the timing again".into(), host);
                }
            }
            FromModem::WantPlan(run, block, fix) => {
                // A fence's timing is long, and would hold up the answers of a run.
                if timing.timetable.is_some() && self.timing_due > Instant::now() {
                    let silence = Duration::from_nanos(timing.save_ns());
                    let block = Duration::from_nanos(timing.block_slots * timing.slot_ns);
                    self.timing_due = Instant::now() + block + silence + TIMING_PERIOD;
                }
                let own = fix.map(|it| (it, None));
                let (fix, error_m) = own.or_else(|| self.gpsd.as_ref()?.fix()).unzip();
                host.fix_error(error_m.flatten());
                let plan = host.plan(run, block, fix.map(|(lat, lon)| Fix::Degrees { lat, lon }));
                let acts = plan.map(|it| line::acts(&it, timing, block));
                return Some(ToModem::Plan(run, block, host.sync_words(run).zip(acts)));
            }
            FromModem::WantFrame(slot) => return Some(ToModem::Frame(slot, host.frame(slot))),
            FromModem::Heard(slot, frame) => host.hear(slot, &frame),
            FromModem::Overheard(frame) => host.overhear(&frame),
            FromModem::Missed => {
                host.lose_time();
                self.trouble = Some((
                    "the modem missed a plan: its line or its computer is too slow",
                    self.run,
                ));
            }
            FromModem::Pulse(count) => {
                let second = self
                    .gpsd
                    .as_mut()?
                    .name(count, &self.registry, self.token)?;
                return Some(ToModem::Second(count, second));
            }
            FromModem::Clock(now) => {
                self.reading_due = Some(self.deadline);
                match (self.gpsd.as_ref().and_then(Gpsd::doubt), now) {
                    (Some(doubt), _) => self.go_down(doubt, host),
                    (None, None) => self.go_down("the modem has no GPS time".into(), host),
                    (None, Some(now)) => return self.advance(now, host),
                }
            }
        }
        None
    }

    fn advance(&mut self, now: Time, host: &mut dyn Host) -> Option<ToModem> {
        self.state = LinkState::Attached;
        self.has_told_time.store(true, Relaxed);
        host.advance(now);
        if self.question.take_if(|it| *it == Question::Sent).is_some() {
            host.told_time(now);
        }
        let (Time::At { run, slot }, timing) = (now, &self.fleet.timing) else {
            return None;
        };
        self.run = run;
        self.reading.take_if(|it| it.0 != now);
        let stood = self
            .reading
            .get_or_insert((now, Instant::now()))
            .1
            .elapsed();
        // Another epoch's first run may come a period late.
        if stood > 2 * Duration::from_nanos(timing.period_ns) + SILENCE {
            self.trouble = Some(("the modem's clock has stood still", run));
        }
        self.trouble.take_if(|it| it.1.abs_diff(run) > 1);
        // Either the run is over, or the modem counts by another epoch's timing.
        if timing.block_at(slot).is_none_or(|it| it.first_slot != slot) {
            self.timing_due = Instant::now();
        }
        let searches = slot == timing.slots_per_run && host.searches();
        searches.then(|| host.sync_words(run)?.beacon().map(ToModem::Search))?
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
