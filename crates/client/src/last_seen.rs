//! What a station leaves beside its socket, so that a client can date a correction while it gives no answer.
//!
//! The file is one line: `FLEET STATION RUN`, and the CRC-32 of that. It is overwritten in place and never
//! synced, since an old line only dates a correction earlier, and a torn one counts for nothing.

use std::path::Path;

use quiet_mesh_core::{Run, StationId};

/// How far a station had come when it last said so.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LastSeen {
    /// Its fleet.
    pub fleet: String,
    /// Its place on the roster.
    pub station: StationId,
    /// The run after its last commit.
    pub next_run: Run,
}

impl LastSeen {
    /// The file's name.
    pub const FILE: &str = "api.date";

    /// The file's text. Its length does not depend on the run.
    pub fn line(&self) -> String {
        let text = format!("{} {} {:020}", self.fleet, self.station, self.next_run);
        format!("{text} {:08x}\n", crc32fast::hash(text.as_bytes()))
    }

    /// What the station of this `socket` has left.
    pub fn beside(socket: &Path) -> Option<Self> {
        let text = std::fs::read_to_string(socket.with_file_name(Self::FILE)).ok()?;
        let mut words = text.split(' ');
        let seen = LastSeen {
            fleet: words.next()?.to_owned(),
            station: words.next()?.parse().ok()?,
            next_run: words.next()?.parse().ok()?,
        };
        text.starts_with(&seen.line()).then_some(seen)
    }
}
