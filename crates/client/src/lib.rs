//! A blocking client for one Quiet Mesh station, and the JSON types of its HTTP API.
//!
//! ```no_run
//! use std::time::Duration;
//! use quiet_mesh_client::{Client, Submission};
//!
//! let station = Client::new("fleet/station-3");
//! let ack = station.submit(&Submission::add(5).key("sample-17"))?;
//! let report = station.wait_for_run(ack.first_run, Duration::from_secs(1200))?;
//! println!("run {}: {} {:?}", report.run, report.status, report.result);
//! # Ok::<(), quiet_mesh_client::Error>(())
//! ```

#![warn(missing_docs)]

mod client;
mod error;
mod report;
mod status;
mod submission;
mod transport;

pub use client::Client;
pub use error::{Error, Problem};
pub use quiet_mesh_core::{Ack, Decision, Fate, Run, StationId};
pub use report::{Recovery, RunPage, RunReport, RunStatus, Values};
pub use status::{Clock, FieldValue, NextEpoch, Progress, RadioState, Status};
pub use submission::Submission;
pub use transport::Pending;

/// The name of the API's socket in a station's folder.
pub const SOCKET: &str = "api.sock";

/// The longest that a station holds a request that waits, in seconds.
pub const MAX_WAIT_S: u64 = 86_400;
