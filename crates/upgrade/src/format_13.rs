//! Brings one file's records from formats 10 to 12 to format 13.
//!
//! The store and the log's second copy are converted apart, and compared afterwards. So what a step makes of a
//! record of the log must follow from the records that both files have.

pub(crate) mod marks;
mod orders;
mod rests;
mod tallies;

use anyhow::Result;
use quiet_mesh_core::{Fleet, StationId};

use crate::Converted;
use crate::records::Records;

/// Converts the records of one subject. It goes by each record's own format, since a file can have several.
type Step = fn(&mut Records, &Fleet, StationId) -> Result<()>;

const STEPS: &[Step] = &[
    rests::convert,
    orders::convert,
    marks::unwrap_replica,
    tallies::convert,
];

/// All the `records` of one of `station`'s files, in today's layouts. An error says how they are damaged.
pub fn to_format_13(records: Converted, fleet: &Fleet, station: StationId) -> Result<Converted> {
    let mut records = Records(records.into_iter().collect());
    for step in STEPS {
        step(&mut records, fleet, station)?;
    }
    Ok(records.0.into_iter().collect())
}
