//! The messages that have come for base camp. An urgent one stays until someone clears it.
//!
//! They are the union of the archive's and the history's, so a damaged history hides none, and a backup has all.

use std::collections::{BTreeMap, HashSet, VecDeque};

use anyhow::Result;
use quiet_mesh_client::{CarriedOrder, OrderId, RunReport, StationId, Timestamp};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::history::Moment;
use crate::store::Store;

const LISTED: usize = 20;

/// The names in the store of the urgent messages that have been cleared.
const CLEARED: &str = "clearing/";

/// The same up to 0.15.0, under an id that later messages with the same key and text had too.
const OLD_CLEARED: &str = "cleared/";

/// The names of the urgent orders that were sent from the console. Base camp needs no alarm for those.
const SENT: &str = "sent-urgent/";

#[derive(Clone, Serialize, Deserialize)]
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
    sent: HashSet<(StationId, OrderId, String)>,
    /// By id, or by [`sent_from_console`].
    pub cleared: BTreeMap<String, Timestamp>,
    /// The rover that the gateway runs beside.
    pub camp: Option<StationId>,
    /// The urgent ones that nobody has cleared, whoever they are for. In both lists the newest is first.
    uncleared: VecDeque<Received>,
    pub latest: VecDeque<Received>,
}

fn id_of(identity: Value) -> String {
    format!(
        "{:.16}",
        blake3::hash(identity.to_string().as_bytes()).to_hex()
    )
}

/// Says among the clearings that a message was sent from its sender's console. That clears it at no other camp.
fn sent_from_console(id: &str) -> String {
    format!("console/{id}")
}

impl Received {
    pub fn is_from_console_of(
        &self,
        camp: Option<StationId>,
        cleared: &BTreeMap<String, Timestamp>,
    ) -> bool {
        Some(self.order.from) == camp && cleared.contains_key(&sent_from_console(&self.id))
    }

    /// Those that are urgent, and those of other rovers for the one that made the `report`.
    pub fn all_in(report: &RunReport) -> impl Iterator<Item = Received> {
        let orders = report
            .urgent()
            .chain(report.inbox().filter(|it| !it.urgent));
        orders
            .filter(|it| it.urgent || it.from != report.station)
            .map(|order| Received {
                id: id_of(json!(order.identity())),
                order,
                heard: Moment::of(report),
            })
    }
}

impl Inbox {
    pub fn load(store: &Store) -> Result<Self> {
        let cleared = store.under::<(String, Timestamp)>(CLEARED)?;
        Ok(Inbox {
            cleared: cleared.into_iter().collect(),
            sent: store.under(SENT)?.into_iter().collect(),
            ..Inbox::default()
        })
    }

    /// The console is about to send an urgent order, which then raises no alarm here.
    pub fn expect_own(&mut self, order: (StationId, OrderId, String), store: &Store) -> Result<()> {
        store.set(&format!("{SENT}{}", order.1), &order)?;
        self.sent.insert(order);
        Ok(())
    }

    /// Gives each clearing of an earlier release to the first message with its id, which is the one that was shown.
    pub fn convert_clearings(&mut self, store: &Store) -> Result<()> {
        for (old_id, at) in store.under::<(String, Timestamp)>(OLD_CLEARED)? {
            let is_it =
                |it: &CarriedOrder| id_of(json!([it.from, it.id, it.to, it.text])) == old_id;
            let id = self
                .uncleared
                .iter()
                .rfind(|it| is_it(&it.order))
                .map(|it| it.id.clone());
            let new = id
                .iter()
                .map(|id| (format!("{CLEARED}{id}"), json!([id, at])));
            store.change(new.chain([(format!("{OLD_CLEARED}{old_id}"), Value::Null)]))?;
            self.add([], id.map(|id| (id, at)));
        }
        Ok(())
    }

    /// Takes `messages` and `clearings` that it may have already. Returns whether the urgent ones have changed.
    pub fn add(
        &mut self,
        messages: impl IntoIterator<Item = Received>,
        clearings: impl IntoIterator<Item = (String, Timestamp)>,
    ) -> bool {
        let shown = |it: &Self| Vec::from_iter(it.urgent().map(|it| it.id.clone()));
        let before = shown(self);
        for (id, at) in clearings {
            self.cleared.entry(id).or_insert(at);
        }
        self.uncleared
            .retain(|it| !self.cleared.contains_key(&it.id));
        for message in messages
            .into_iter()
            .filter(|it| self.seen.insert(it.id.clone()))
        {
            let insert = |list: &mut VecDeque<Received>| {
                let place = list.partition_point(|it| it.heard.run > message.heard.run);
                list.insert(place, message.clone());
            };
            let CarriedOrder {
                from, id, ref text, ..
            } = message.order;
            if self.sent.contains(&(from, id, text.clone())) {
                let at = message.heard.at.unwrap_or_else(Timestamp::now);
                (self.cleared.entry(sent_from_console(&message.id))).or_insert(at);
            }
            if message.order.urgent && !self.cleared.contains_key(&message.id) {
                insert(&mut self.uncleared);
            }
            insert(&mut self.latest);
            self.latest.truncate(LISTED);
        }
        shown(self) != before
    }

    /// Those that raise an alarm at this camp.
    pub fn urgent(&self) -> impl Iterator<Item = &Received> {
        (self.uncleared.iter()).filter(|it| !it.is_from_console_of(self.camp, &self.cleared))
    }

    /// Returns whether it has ever had an urgent message with this `id`.
    pub fn clear(&mut self, id: &str, store: &Store) -> Result<bool> {
        if self.uncleared.iter().any(|it| it.id == id) {
            let now = Timestamp::now();
            store.set(&format!("{CLEARED}{id}"), &(id, now))?;
            self.add([], [(id.to_owned(), now)]);
        }
        Ok(self.cleared.contains_key(id))
    }

    /// An alarm has no user's text.
    pub fn alarms(&self) -> impl Iterator<Item = String> {
        self.urgent().map(|it| {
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
