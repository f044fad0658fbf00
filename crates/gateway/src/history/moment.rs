//! The time of a run.

use quiet_mesh_client::{Run, RunReport, Timestamp};
use serde::{Deserialize, Serialize};

/// A run, and when it started.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Moment {
    pub run: Run,
    /// By GPS time on a real radio, and else by the clock of the station's computer. It is not known before the first run that the station saw.
    pub at: Option<Timestamp>,
    /// Whether the station missed the run, so that the time follows from the runs around it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_estimated: bool,
}

impl Moment {
    pub(crate) fn of(report: &RunReport) -> Self {
        let (run, at, is_estimated) = (report.run, report.started_at, false);
        Moment {
            run,
            at,
            is_estimated,
        }
    }
}
