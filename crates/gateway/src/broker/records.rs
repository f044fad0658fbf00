//! Publishes every record at least once, and each rover's in order.
//!
//! The history notes each record that comes back from the broker, from whichever gateway. A record is retained, and
//! carries a [`Claim`] on those before it. So the broker itself says which it has had: to a gateway that was killed
//! before it could note that, to one that has lost its state, and to another gateway. A broker may forget those, so
//! each connection also leaves it the last claim for each rover.
//!
//! Two gateways get a record at the same moment, so a batch needs a turn. The first claim of a turn that the
//! broker passes on wins it. A gateway claims the next only if it had the last, or if its records have waited.
//!
//! One that stalls in its turn must publish nothing afterwards. So all publish under one client id, and a gateway
//! connects with that before it claims: the broker then closes the other's connection.

use std::collections::HashSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use quiet_mesh_client::StationId;
use rumqttc::QoS;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Session, client_id};
use crate::history::{Backlog, Claim, History, Mark, Record};
use crate::link::Link;
use crate::wire::Message;

/// How long records wait for the gateway that had the last turn.
const PATIENCE: Duration = Duration::from_secs(10);

/// Inputs share this thread, so it does not wait long for the history.
const WRITE_PATIENCE: Duration = Duration::from_millis(200);

/// A batch has the next record of so many rovers.
const BATCH: usize = 64;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Turn {
    turn: u32,
    station: StationId,
}

#[derive(Default)]
pub(super) struct Records {
    /// This broker's name in the history. Two camps can each have a broker under one address, so it has the camp too.
    name: String,
    /// What earlier releases named it by.
    address: String,
    backlog: Backlog,
    /// What the broker has said, and the history has yet to note.
    unsaved: Vec<Told>,
    has_left_claims: bool,
    followed: HashSet<StationId>,
    turn: Option<Turn>,
    /// Since when records have waited, or when a turn was last taken if that is later.
    waiting_since: Option<Instant>,
    /// The history's edition in which none was left to publish.
    pub done: u64,
}

#[derive(Deserialize)]
struct Published {
    fleet: String,
    #[serde(flatten)]
    told: Told,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Told {
    Claim(Claim),
    /// A record that 0.15.0 has left at the broker.
    Last {
        station: StationId,
        #[serde(flatten)]
        mark: Mark,
    },
}

fn record_topic(fleet: &str, station: StationId) -> String {
    format!("{fleet}/rover/{station}/record")
}

impl Records {
    pub fn new(address: String, camp: StationId) -> Self {
        Records {
            name: format!("{camp}@{address}"),
            address,
            ..Records::default()
        }
    }
}

impl Session<'_> {
    pub(super) fn turn_topic(&self) -> String {
        format!("{}/records-turn", self.fleet)
    }

    fn record_topic(&self, station: StationId) -> String {
        record_topic(self.fleet, station)
    }

    /// Notes the turns and the records among some `messages`, whichever gateway's they are.
    pub(super) fn hear_records(&mut self, messages: &[Message]) -> Result<()> {
        for message in messages {
            if message.topic == self.turn_topic()
                && let Ok(turn) = serde_json::from_slice::<Turn>(&message.payload)
                && self.records.turn.is_none_or(|it| it.turn < turn.turn)
            {
                (self.records.turn, self.records.waiting_since) = (Some(turn), None);
            } else if (message.topic.ends_with("/record")
                || message.topic.starts_with(&self.turn_topic()))
                && let Ok(Published { fleet, told }) = serde_json::from_slice(&message.payload)
                && fleet == self.fleet_id
            {
                self.records.unsaved.push(told);
            }
        }
        if !self.records.unsaved.is_empty() {
            // The history raises its own alarm, and no record is published until this has worked.
            _ = self.history();
        }
        Ok(())
    }

    /// The history, once it has all that the broker has said.
    fn history(&mut self) -> Result<History> {
        let history = History::open(&self.gateway.history)?.impatient(WRITE_PATIENCE)?;
        let (
            Records {
                name,
                address,
                unsaved,
                ..
            },
            store,
        ) = (&mut self.records, &self.gateway.store);
        history.rename_broker(address, name)?;
        // Up to 0.15.0 the store had each rover's last record.
        let old = store.under::<(StationId, Mark)>(&format!("{address}#"))?;
        if !unsaved.is_empty() || !old.is_empty() {
            history.write_aside(|| {
                (old.iter())
                    .try_for_each(|(station, mark)| history.add_old_mark(name, *station, mark))?;
                unsaved.iter().try_for_each(|told| match told {
                    Told::Claim(claim) => history.add_claim(name, claim),
                    Told::Last { station, mark } => history.add_old_mark(name, *station, mark),
                })
            })?;
            unsaved.clear();
        }
        if !old.is_empty() {
            store.change(
                old.iter()
                    .map(|it| (format!("{address}#{}", it.0), Value::Null)),
            )?;
        }
        Ok(history)
    }

    fn leave_claims(&mut self) -> Result<()> {
        let Ok(claims) = self
            .history()
            .and_then(|it| it.last_claims(&self.records.name))
        else {
            return Ok(());
        };
        for claim in claims {
            let topic = format!("{}/{}/{}", self.turn_topic(), self.station, claim.station);
            let mut claim = json!(claim);
            claim["fleet"] = json!(self.fleet_id);
            self.link
                .send_if_room((topic, claim.to_string().into_bytes()))?;
        }
        self.records.has_left_claims = true;
        Ok(())
    }

    /// Returns whether there may be more.
    pub(super) fn publish_records(&mut self) -> Result<bool> {
        let own = self.station;
        let edition = self.gateway.view().history_edition;
        let has_waited = self.records.waiting_since.map(|it| it.elapsed() > PATIENCE);
        let turn_topic = self.turn_topic();
        if edition == self.records.done
            || has_waited == Some(false)
            || self.link.dropped().any(|it| it == turn_topic)
        {
            return Ok(false);
        }
        // The history raises its own alarm.
        let Ok(batch) = self.next_records() else {
            return Ok(false);
        };
        if batch.is_empty() {
            (self.records.done, self.records.waiting_since) = (edition, None);
            if !self.records.has_left_claims {
                self.leave_claims()?;
            }
            return Ok(false);
        }
        if has_waited.is_none() && self.records.turn.is_some_and(|it| it.station != own) {
            self.records.waiting_since = Some(Instant::now());
        }
        let mut new = Vec::from_iter(batch.iter().map(|it| it.0.station));
        new.retain(|&it| self.records.followed.insert(it));
        let topics = Vec::from_iter(new.iter().map(|&it| self.record_topic(it)));
        let claims = Vec::from_iter(new.iter().map(|it| format!("{turn_topic}/+/{it}")));
        self.link.ask_for(&claims, QoS::AtMostOnce);
        self.link.subscribe(&topics, QoS::AtMostOnce)?;
        if has_waited.is_none() && self.records.waiting_since.is_some() {
            return Ok(false);
        }
        self.open_publisher()?;
        let turn = Turn {
            turn: self.records.turn.map_or(0, |it| it.turn.saturating_add(1)),
            station: own,
        };
        // Whatever was retained or published before comes ahead of this claim's echo.
        self.link
            .publish(&turn_topic, true, json!(turn).to_string())?;
        self.link.confirm()?;
        self.take_messages()?;
        if self.records.turn != Some(turn) {
            return Ok(true);
        }
        let mut batch = self.next_records().unwrap_or_default();
        batch.retain(|it| self.records.followed.contains(&it.0.station));
        for (
            Record {
                station,
                mark,
                key,
                data,
            },
            claim,
        ) in batch
        {
            let (view, mut record) = (self.gateway.view(), json!(claim));
            (record["fleet"], record["run"]) = (json!(self.fleet_id), json!(mark.run));
            (record["name"], record["at"]) = (
                json!(view.name(station)),
                json!(view.summary.timeline.moment(mark.run).at),
            );
            (record["key"], record["data"]) = (json!(key), json!(BASE64_STANDARD.encode(data)));
            drop(view);
            let sent = (self.record_topic(station), record.to_string().into_bytes());
            if self.link.await_echo(&sent) {
                (self.publisher.as_mut().unwrap_or(&mut self.link)).send_if_room(sent)?;
            }
        }
        self.publisher.as_mut().map_or(Ok(()), Link::confirm)?;
        self.link.confirm()?;
        self.take_messages().map(|()| true)
    }

    /// Where the broker allows no second connection, records go on the first.
    fn open_publisher(&mut self) -> Result<()> {
        let (broker, topic) = (self.link.broker, self.turn_topic());
        (self.publisher).take_if(|it| it.listen(Duration::ZERO, |_| false).is_err());
        if self.publisher.is_none() && !broker.takes_one_connection.load(Relaxed) {
            self.publisher = Link::open(broker, &client_id(&self.fleet_id, &topic), None).ok();
            let has_ended_first =
                |_: &_| (broker.takes_one_connection).store(self.publisher.is_some(), Relaxed);
            (self.link.subscribe(&[topic], QoS::AtMostOnce)).inspect_err(has_ended_first)?;
        }
        Ok(())
    }

    /// A rover whose record the broker does not take has an alarm, and its later ones wait.
    fn next_records(&mut self) -> Result<Vec<(Record, Claim)>> {
        let history = self.history()?;
        let (dropped, fleet) = (HashSet::<_>::from_iter(self.link.dropped()), self.fleet);
        let is_open = |it| !dropped.contains(&*record_topic(fleet, it));
        let Records { name, backlog, .. } = &mut self.records;
        let records = history
            .unpublished(name, backlog, is_open, BATCH)?
            .into_iter();
        records
            .map(|it| history.claim_for(name, &it).map(|claim| (it, claim)))
            .collect()
    }
}
