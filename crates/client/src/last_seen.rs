//! What a station leaves beside its socket, so that a client can date a correction while it gives no answer.
//!
//! A line is `FLEET STATION RUN`, and the CRC-32 of that. The first of the file's two is overwritten in place and never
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

    /// Its line in the file. Its length does not depend on the run.
    pub fn line(&self) -> String {
        let text = format!("{} {} {:020}", self.fleet, self.station, self.next_run);
        format!("{text} {:08x}\n", crc32fast::hash(text.as_bytes()))
    }

    /// What the station of this `socket` has left.
    pub fn beside(socket: &Path) -> Option<Self> {
        Self::read(socket, 0)
    }

    /// What it left as it made the file. That dates a wait which began with no file.
    pub fn first_beside(socket: &Path) -> Option<Self> {
        Self::read(socket, 1)
    }

    fn read(socket: &Path, line: usize) -> Option<Self> {
        let text = std::fs::read_to_string(socket.with_file_name(Self::FILE)).ok()?;
        let text = text.split_inclusive('\n').nth(line)?;
        let mut words = text.split(' ');
        let seen = LastSeen {
            fleet: words.next()?.to_owned(),
            station: words.next()?.parse().ok()?,
            next_run: words.next()?.parse().ok()?,
        };
        text.starts_with(&seen.line()).then_some(seen)
    }
}
