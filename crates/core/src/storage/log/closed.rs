//! What a log keeps of the last season that it saw end.

use serde::{Deserialize, Serialize};

use crate::Run;
use crate::algorithms::{Values, by_field};

/// What the runs of a season that is over have counted of one rover.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct ClosedSeason {
    /// Its number.
    pub season: u32,
    /// A run that counted the rover, after which none added to its tallies.
    pub run: Option<Run>,
    /// The rover's values then.
    #[serde(with = "by_field")]
    pub values: Values,
}
