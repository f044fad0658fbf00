//! A blocking client for one Quiet Mesh station, and the JSON types of its HTTP API.
//!
//! ```no_run
//! use std::time::Duration;
//! use quiet_mesh_client::{Client, Total};
//!
//! let station = Client::new("fleet/station-3");
//! let report = station.deliver_total(&Total::new(125), Duration::from_secs(3600))?;
//! println!("{:?}", report.fate);
//! # Ok::<(), quiet_mesh_client::Error>(())
//! ```
//!
//! A [`Delivery`] does the same for a reading, or for an addition to a tally that several programs write.

#![warn(missing_docs)]

mod carried_order;
mod client;
mod delivery;
mod dropped;
mod error;
mod events;
mod keys;
mod last_seen;
mod notes;
mod orders;
mod records;
mod report;
mod status;
mod submission;
mod total;
mod transport;

pub use carried_order::{CarriedOrder, OrderIdentity};
pub use client::Client;
pub use delivery::Delivery;
pub use dropped::{DroppedInput, DroppedPage, Settlement};
pub use error::{Error, Problem};
pub use events::RunEvents;
pub use jiff::Timestamp;
pub use keys::KeyPage;
pub use last_seen::LastSeen;
pub use orders::{NewOrder, OrderReport, OrderStatus};
pub use quiet_mesh_core::reports::RecordFate;
pub use quiet_mesh_core::{
    Ack, Decision, Fate, OrderId, Receipt, Resend, Run, StationId, TotalFate, TotalReport, Tracked,
};
pub use records::{NewCondition, NewRecord, RecordReport, Reporting, Window, Windows};
pub use report::{
    AbortReport, RecoveryReport, Row, Rows, RunHistory, RunPage, RunReport, RunStatus, Values,
};
pub use status::{
    Battery, FenceReport, FieldValue, FixedStation, FleetMap, LOW_BATTERY, NextEpoch, NextRun,
    RadioState, RosterEntry, RunProgress, StationClock, Status, Voting,
};
pub use submission::Submission;
pub use total::Total;
pub use transport::Pending;

/// The version of this client, and of the station that it was released with.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");

/// The name of the API's socket in a station's folder.
pub const SOCKET: &str = "api.sock";

/// The name of the socket that a station has in memory while its `folder` can hold none.
pub fn spare_socket(folder: &std::fs::Metadata) -> String {
    use std::os::unix::fs::MetadataExt;
    format!("api-{}-{}.sock", folder.dev(), folder.ino())
}

/// The name of the empty file that a station locks, and leaves, in the folder of its `--api`.
pub const API_LOCK: &str = "api.lock";

/// The longest that a station holds a request that waits, in seconds.
pub const MAX_WAIT_S: u64 = 86_400;
