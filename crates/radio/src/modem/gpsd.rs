//! Tells which GPS second each of the modem's pulses began.
//!
//! gpsd reports a second some tenths after its pulse, so it can name a pulse and never stand in for one.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use gpsd_proto::{ENABLE_WATCH_CMD, UnifiedResponse};
use mio::{Registry, Token};

use super::MAX_BUFFERED;
use super::seconds::{Position, Seconds};
use crate::{Address, Connection, Received};

/// A pulse that nothing vouches for may be drifting.
const HOLDOVER: Duration = Duration::from_secs(5);

pub(super) struct Gpsd {
    address: Address,
    connection: Option<Connection>,
    seconds: Seconds,
    /// When a pulse was last named.
    named_at: Option<Instant>,
    fault: String,
}

const NO_PULSE: &str = "the modem sends no pulse";

impl Gpsd {
    pub fn new(address: Address) -> Self {
        Gpsd {
            address,
            connection: None,
            seconds: Seconds::default(),
            named_at: None,
            fault: NO_PULSE.into(),
        }
    }

    pub fn fix(&self) -> Option<Position> {
        self.seconds.fix
    }

    /// Why the modem's clock is not to be believed.
    pub fn doubt(&self) -> Option<String> {
        let is_stale = self.named_at.is_none_or(|it| it.elapsed() > HOLDOVER);
        is_stale.then(|| format!("no time from gpsd at {}: {}", self.address, self.fault))
    }

    /// The second that pulse `count` has just begun, if that is sure.
    pub fn name(&mut self, count: u64, registry: &Registry, token: Token) -> Option<u64> {
        let read = self.read(registry, token).map_err(|it| it.to_string());
        if read.is_err() {
            self.seconds.forget_reports();
        }
        let named = read.and_then(|()| self.seconds.name(count));
        let second = named.map_err(|fault| self.fault = fault).ok()?;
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
                    self.seconds.note(&report);
                }
            }
            connection.consume(whole);
        }
        self.connection = Some(connection);
        Ok(())
    }
}
