//! Reports and records, from a rover's [`Reporter`] to base camp's [`Assembler`]. Neither has IO or a clock.
//!
//! A rover's records form a chain, and each has a **point** that is a hash of all up to it. The rover sends a
//! **batch**, from one point to a later one, as a symbol of a fountain code in each report. Base camp's [`Answer`] says
//! that it has the later point, that it needs more symbols, or that it lacks the earlier one. So neither end counts on
//! what the other remembers.

mod answers;
mod assembler;
mod copies;
mod form;
mod reporter;
mod sealed;
#[cfg(test)]
mod tests;

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

pub use self::answers::{Acknowledgement, Answer};
pub use self::assembler::{Assembler, Link, Taken};
pub use self::form::Form;
pub use self::reporter::{Heard, Offer, Progress, Queued, RecordFate, RecordRefusal, Reporter};
pub use self::sealed::{CampKey, Report, ReportKey};
pub use crate::fleet::lengths::reports::REPORT_BYTES;

/// The most bytes of a record's data.
pub const MAX_RECORD_LEN: usize = 65_536;

/// What a client has handed its rover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The client's name for it.
    pub key: String,
    /// Any bytes.
    pub data: Vec<u8>,
    /// It is higher than that of the rover's last record, and at least 4,096 times the run in which it was taken.
    pub place: u64,
}

/// The places of one run. The upper half are for records whose rover had no clock, or that follow such a one.
const PLACES_A_RUN: u64 = 1 << 12;

/// The run that was the last to have started when a rover took the record with this `place`, if it had the time.
pub fn filed_after(place: u64) -> Option<crate::Run> {
    (place % PLACES_A_RUN < PLACES_A_RUN / 2).then_some(place / PLACES_A_RUN)
}

impl Record {
    /// Tells it from its rover's others. A record that is handed in again has the same.
    pub fn id(&self) -> [u8; 16] {
        crate::fleet::hash(&(&self.key, &self.data)).as_chunks().0[0]
    }
}

/// How a rover is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    /// The last that it has had since it started.
    pub position: Option<Position>,
    /// How old that was, up to 12 days.
    pub position_age_s: u32,
    /// In percent.
    pub battery: Option<u8>,
    /// What is wrong with it.
    pub alarms: Alarms,
    /// Its records that base camp is not known to have.
    pub waiting: u16,
}

/// Where a rover is, to about a centimetre.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
#[allow(missing_docs)]
pub enum Position {
    /// On WGS 84.
    Degrees { lat: f64, lon: f64 },
    /// In the frame of the fleet's ground.
    Metres { x_m: f64, y_m: f64 },
}

/// A bit for each of [`Self::NAMES`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarms(pub u8);

impl Alarms {
    /// From the lowest bit up.
    pub const NAMES: [&str; 8] = [
        "radio",
        "clock",
        "disk",
        "dropped-inputs",
        "recovering",
        "epoch",
        "lost-records",
        "needs-backup",
    ];

    /// Those that are `raised`, in that order.
    pub fn of(raised: [bool; 8]) -> Alarms {
        Alarms(raised.iter().rfold(0, |bits, &it| bits << 1 | u8::from(it)))
    }

    /// The names of those that are raised.
    pub fn names(self) -> impl Iterator<Item = &'static str> {
        (0..)
            .zip(Self::NAMES)
            .filter_map(move |(bit, name)| (self.0 >> bit & 1 == 1).then_some(name))
    }
}
