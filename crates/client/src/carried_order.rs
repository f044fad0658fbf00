use quiet_mesh_core::{Numbering, OrderId, Run, StationId};
use serde::{Deserialize, Serialize};

/// An order that a run has brought.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CarriedOrder {
    /// The run.
    #[serde(default)]
    pub run: Run,
    /// With `from`, it names the order.
    pub id: OrderId,
    /// The sender.
    pub from: StationId,
    /// The rover that it is for, or none for all.
    pub to: Option<StationId>,
    /// The message.
    pub text: String,
    /// The first run that could have carried it. Results from before 0.2.0 lack it.
    pub given: Option<Run>,
    /// How many orders its sender took before it with the same `given`.
    #[serde(default)]
    pub place: u32,
    /// The last run that could carry it.
    pub last_run: Option<Run>,
    /// Whether it was sent ahead of all others.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub urgent: bool,
    /// In an inbox, the runs that have ended since it was given.
    pub age: Option<Run>,
    /// In an inbox, whether a run after its last has ended.
    #[serde(default)]
    pub expired: bool,
    /// In an inbox, whether the station could not confirm the time. The order may then be older than
    /// `age` says, and have expired.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stale: bool,
}

impl CarriedOrder {
    /// What is the same each time that a run carries it.
    pub fn identity(&self) -> Self {
        CarriedOrder {
            run: 0,
            given: None,
            place: 0,
            last_run: None,
            urgent: false,
            stale: false,
            ..self.clone().aged(None, &Numbering::default())
        }
    }

    /// With its age once `last_run` has ended.
    pub fn aged(self, last_run: Option<Run>, numbering: &Numbering) -> Self {
        let age = self.given.zip(last_run);
        CarriedOrder {
            age: age.map(|(given, last)| numbering.count(given..last + 1).0),
            expired: self.last_run.is_some() && self.last_run < last_run,
            ..self
        }
    }
}
