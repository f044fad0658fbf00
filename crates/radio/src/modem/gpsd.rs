//! Tells which GPS second each of the modem's pulses began.
//!
//! gpsd reports a second some tenths after its pulse, so it can name a pulse and never stand in for one.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use gpsd_proto::{ENABLE_WATCH_CMD, Mode, Tpv, UnifiedResponse};
use mio::{Registry, Token};

use super::MAX_BUFFERED;
use crate::{Address, Connection, Received};

/// 1980-01-06, in Unix time.
const GPS_EPOCH: i64 = 315_964_800;

/// Since 2017. gpsd gives none for a receiver that speaks only NMEA.
const LEAP_SECONDS: i32 = 18;

/// A report that was held up names the wrong pulse, so this many in a row must agree.
const AGREEING: u32 = 3;

/// A pulse that nothing vouches for may be drifting.
const HOLDOVER: Duration = Duration::from_secs(5);

/// The statuses of a fix by dead reckoning, and of a simulated one.
const NO_SATELLITES: [Option<i32>; 2] = [Some(5), Some(8)];

pub(super) struct Gpsd {
    address: Address,
    connection: Option<Connection>,
    /// The second of the latest report since the last pulse, or why there is none.
    report: Result<u64, String>,
    /// The second of pulse 0 by the last reports, and how many of them agree.
    streak: (u64, u32),
    /// When a pulse was last named.
    named_at: Option<Instant>,
    fault: String,
    pub fix: Option<(f64, f64)>,
}

const NO_PULSE: &str = "the modem sends no pulse";
const NO_REPORT: &str = "it reports nothing";

impl Gpsd {
    pub fn new(address: Address) -> Self {
        Gpsd {
            address,
            connection: None,
            report: Err(NO_REPORT.into()),
            streak: (0, 0),
            named_at: None,
            fault: NO_PULSE.into(),
            fix: None,
        }
    }

    /// Why the modem's clock is not to be believed.
    pub fn doubt(&self) -> Option<String> {
        let is_stale = self.named_at.is_none_or(|it| it.elapsed() > HOLDOVER);
        is_stale.then(|| format!("no time from gpsd at {}: {}", self.address, self.fault))
    }

    /// The second that pulse `count` has just begun, if that is sure.
    pub fn name(&mut self, count: u64, registry: &Registry, token: Token) -> Option<u64> {
        let read = self.read(registry, token).map_err(|it| it.to_string());
        let report = std::mem::replace(&mut self.report, Err(NO_REPORT.into()));
        let second = match read.and(report) {
            Ok(last) => last + 1,
            Err(fault) => {
                (self.fault, self.streak.1, self.fix) = (fault, 0, None);
                return None;
            }
        };
        let (zero, (before, agreeing)) = (second.wrapping_sub(count), self.streak);
        self.streak = (zero, AGREEING.min(1 + agreeing * u32::from(zero == before)));
        if self.streak.1 < AGREEING {
            self.fault = "its reports do not yet keep step with the modem's pulses".into();
            return None;
        }
        (self.named_at, self.fault) = (Some(Instant::now()), NO_PULSE.into());
        Some(second)
    }

    fn read(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => {
                let mut connection = Connection::to(&self.address, registry, token)?;
                connection.output.extend(ENABLE_WATCH_CMD.bytes());
                connection
            }
        };
        connection.flush(registry)?;
        while connection.receive()? != Received::Nothing {
            let input = connection.buffers().0;
            if input.len() > MAX_BUFFERED {
                return Err(ErrorKind::InvalidData.into());
            }
            let whole = (input.iter().rposition(|&it| it == b'\n')).map_or(0, |it| it + 1);
            for line in input[..whole].split(|&it| it == b'\n') {
                if let Ok(UnifiedResponse::Tpv(report)) = serde_json::from_slice(line) {
                    self.report = second_of(&report).map_err(String::from);
                    self.fix = report.lat.zip(report.lon);
                }
            }
            connection.consume(whole);
        }
        self.connection = Some(connection);
        Ok(())
    }
}

fn second_of(report: &Tpv) -> Result<u64, &'static str> {
    if matches!(report.mode, Mode::NoFix) || NO_SATELLITES.contains(&report.status) {
        return Err("it has no fix");
    }
    let utc: Option<jiff::Timestamp> = report.time.as_ref().and_then(|it| it.parse().ok());
    let leap = report.leapseconds.unwrap_or(LEAP_SECONDS);
    let second = utc.ok_or("it has no date")?.as_second() - GPS_EPOCH + i64::from(leap);
    second.try_into().or(Err("its date is before 1980"))
}
