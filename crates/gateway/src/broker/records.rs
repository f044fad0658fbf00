//! Publishes each rover's records in order, and once.
//!
//! A record is retained, so the broker itself says how far that rover's have come: to a gateway that was killed
//! before it could note that, to one that has lost its state, and to another gateway.
//!
//! Two gateways get a record at the same moment, so a batch needs a turn. The first claim of a turn that the
//! broker passes on wins it. A gateway claims the next only if it had the last, or if its records have waited.
//!
//! One that stalls in its turn must publish nothing afterwards. So all publish under one client id, and a gateway
//! connects with that before it claims: the broker then closes the other's connection.

use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use quiet_mesh_client::StationId;
use rumqttc::QoS;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Session, client_id};
use crate::history::{History, Mark, Record};
use crate::link::Link;
use crate::store::Store;
use crate::wire::Message;

/// How long records wait for the gateway that had the last turn.
const PATIENCE: Duration = Duration::from_secs(10);

/// A batch has the next record of so many rovers.
const BATCH: usize = 64;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Turn {
    turn: u32,
    station: StationId,
}

#[derive(Default)]
pub(super) struct Records {
    /// The name in the store of each rover's last record at this broker, which may forget it.
    name: String,
    marks: BTreeMap<StationId, Mark>,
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
    station: StationId,
    #[serde(flatten)]
    mark: Mark,
}

impl Records {
    pub fn load(name: String, store: &Store) -> Result<Self> {
        let marks = store
            .under::<(StationId, Mark)>(&name)?
            .into_iter()
            .collect();
        Ok(Records {
            name,
            marks,
            ..Records::default()
        })
    }
}

impl Session<'_> {
    pub(super) fn turn_topic(&self) -> String {
        format!("{}/records-turn", self.fleet)
    }

    fn record_topic(&self, station: StationId) -> String {
        format!("{}/rover/{station}/record", self.fleet)
    }

    /// Notes the turns and the records among some `messages`, whichever gateway's they are.
    pub(super) fn hear_records(&mut self, messages: &[Message]) -> Result<()> {
        let mut changes = Vec::new();
        for message in messages {
            if message.topic == self.turn_topic()
                && let Ok(turn) = serde_json::from_slice::<Turn>(&message.payload)
                && self.records.turn.is_none_or(|it| it.turn < turn.turn)
            {
                (self.records.turn, self.records.waiting_since) = (Some(turn), None);
            } else if message.topic.ends_with("/record")
                && let Ok(Published {
                    fleet,
                    station,
                    mark,
                }) = serde_json::from_slice(&message.payload)
                && fleet == self.fleet_id
                && (message.is_echo
                    || self
                        .records
                        .marks
                        .get(&station)
                        .is_none_or(|it| mark.place > it.bound()))
            {
                changes.push((
                    format!("{}{station}", self.records.name),
                    json!([station, mark]),
                ));
                self.records.marks.insert(station, mark);
            }
        }
        match changes.is_empty() {
            true => Ok(()),
            false => self.gateway.store.change(changes),
        }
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
            return Ok(false);
        }
        if has_waited.is_none() && self.records.turn.is_some_and(|it| it.station != own) {
            self.records.waiting_since = Some(Instant::now());
        }
        let mut new = Vec::from_iter(batch.iter().map(|it| it.station));
        new.retain(|&it| self.records.followed.insert(it));
        let topics = Vec::from_iter(new.into_iter().map(|it| self.record_topic(it)));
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
        let marks = self.records.marks.clone();
        self.link
            .publish(&turn_topic, true, json!(turn).to_string())?;
        self.link.confirm()?;
        self.take_messages()?;
        if self.records.turn != Some(turn) || self.records.marks != marks {
            return Ok(true);
        }
        for Record {
            station,
            mark,
            key,
            data,
        } in batch
        {
            let (view, mut record) = (self.gateway.view(), json!(mark));
            (record["fleet"], record["station"]) = (json!(self.fleet_id), json!(station));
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
    fn next_records(&self) -> Result<Vec<Record>> {
        let history = History::open(&self.gateway.history)?;
        let dropped = HashSet::<_>::from_iter(self.link.dropped());
        let rovers = Vec::from_iter(self.gateway.view().reports.iter().map(|it| it.0));
        let open = rovers
            .into_iter()
            .filter(|&it| !dropped.contains(&*self.record_topic(it)));
        let next = |it| {
            history
                .next_record(it, self.records.marks.get(&it))
                .transpose()
        };
        open.filter_map(next).take(BATCH).collect()
    }
}
