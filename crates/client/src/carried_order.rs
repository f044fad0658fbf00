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

/// Tells an order from every other: see [`CarriedOrder::identity`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct OrderIdentity(
    StationId,
    OrderId,
    Option<StationId>,
    String,
    Option<Run>,
    bool,
);

impl CarriedOrder {
    /// What is the same each time that a run carries it. A sender that has forgotten a key may use it again, with
    /// the same text, and that is a new order. A resend keeps its `given`, though not always its `place`.
    pub fn identity(&self) -> OrderIdentity {
        let CarriedOrder {
            from,
            id,
            to,
            given,
            urgent,
            ..
        } = *self;
        OrderIdentity(from, id, to, self.text.clone(), given, urgent)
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
