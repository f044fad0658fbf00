//! The messages that have come for base camp. An urgent one stays until someone clears it.
//!
//! They are read from the archive, so a history that is damaged hides none.

use std::collections::{BTreeMap, HashSet, VecDeque};

use anyhow::Result;
use quiet_mesh_client::{CarriedOrder, RunReport, Timestamp};
use serde_json::{Value, json};

use crate::history::Moment;
use crate::store::Store;

const LISTED: usize = 20;

/// The names in the store of the urgent messages that have been cleared.
const CLEARED: &str = "cleared/";

#[derive(Clone)]
pub(crate) struct Received {
    /// The same in each run that carries it, and at each gateway.
    pub id: String,
    pub order: CarriedOrder,
    /// The first run that brought it.
    pub heard: Moment,
}

#[derive(Default)]
pub(crate) struct Inbox {
    seen: HashSet<String>,
    pub cleared: BTreeMap<String, Timestamp>,
    /// Those that nobody has cleared, whoever they are for. In both lists the newest is first.
    pub urgent: VecDeque<Received>,
    pub latest: VecDeque<Received>,
}

impl Inbox {
    pub fn load(store: &Store) -> Result<Self> {
        let cleared = store
            .under::<(String, Timestamp)>(CLEARED)?
            .into_iter()
            .collect();
        Ok(Inbox {
            cleared,
            ..Inbox::default()
        })
    }

    /// Returns whether the `report` has a new urgent message.
    pub fn take(&mut self, report: &RunReport) -> bool {
        let (before, is_for_camp) = (self.urgent.len(), |it: &CarriedOrder| {
            it.from != report.station
        });
        for order in report.urgent().chain(report.inbox().filter(is_for_camp)) {
            let identity = json!([order.from, order.id, order.to, order.text]).to_string();
            let id = format!("{:.16}", blake3::hash(identity.as_bytes()).to_hex());
            if self.seen.insert(id.clone()) {
                let message = Received {
                    id,
                    order,
                    heard: Moment::of(report),
                };
                if message.order.urgent && !self.cleared.contains_key(&message.id) {
                    self.urgent.push_front(message.clone());
                }
                self.latest.push_front(message);
                self.latest.truncate(LISTED);
            }
        }
        self.urgent.len() > before
    }

    /// Returns whether it has ever had an urgent message with this `id`.
    pub fn clear(&mut self, id: &str, store: &Store) -> Result<bool> {
        if let Some(place) = self.urgent.iter().position(|it| it.id == id) {
            let now = Timestamp::now();
            store.set(&format!("{CLEARED}{id}"), &(id, now))?;
            self.cleared.insert(id.to_owned(), now);
            self.urgent.remove(place);
        }
        Ok(self.cleared.contains_key(id))
    }

    /// An alarm has no user's text.
    pub fn alarms(&self) -> impl Iterator<Item = String> {
        (self.urgent.iter()).map(|it| {
            format!(
                "rover {} has sent an urgent message, which nobody has cleared",
                it.order.from
            )
        })
    }
}

/// The id in a `message` of the form `{"clear": ID}`.
pub(crate) fn to_clear(message: &[u8]) -> Option<String> {
    Some(
        serde_json::from_slice::<Value>(message).ok()?["clear"]
            .as_str()?
            .to_owned(),
    )
}
