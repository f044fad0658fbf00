//! What goes to the broker, and what comes from it.
//!
//! The archive is the queue of results, and two cursors point into it. That of
//! `result` is in the store, and moves once the broker has acknowledged. That of `runs/N` is retained
//! at the broker, behind those runs: a broker that forgets them forgets it too, and gets them again.
//!
//! Other rovers' gateways share the topics of the fleet. One that is behind leaves them be, and one
//! that hears an older run there says its own again.

use std::collections::HashMap;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use anyhow::{Result, bail};
use quiet_mesh_client::{Run, RunReport, RunStatus, StationId};
use rumqttc::{Publish, QoS};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::keys::Keys;
use crate::link::{Broker, Link};
use crate::request::{Kind, Request};
use crate::store::Fatal;
use crate::view::Part;
use crate::{Gateway, archive};

/// The most reports that one cursor moves by at a time.
const BATCH: usize = 64;

/// How long subscribers get to come back to a broker that has forgotten them.
const GRACE: Duration = Duration::from_secs(3);

const IDLE: Duration = Duration::from_millis(100);

struct Session<'a> {
    gateway: &'a Gateway,
    link: Link,
    /// What the topics of the fleet begin with, and those of this station.
    fleet: &'a str,
    own: String,
    station: StationId,
    /// The last committed result that another gateway has published.
    other: Option<RunReport>,
    /// The name in the store of `results`.
    mark: String,
    results: Results,
    /// Whether this connection has published the newest result.
    has_retained: bool,
    /// What this connection has said of each topic of state, and of each open request.
    said: HashMap<String, Value>,
    answered: HashMap<u64, Value>,
    view_edition: Option<u64>,
}

/// How far the topic `result` has come.
#[derive(Default, Serialize, Deserialize)]
struct Results {
    next: usize,
    newest: Option<RunReport>,
}

/// Tells a cursor into this archive from one that another fleet or store has left at the broker.
fn digest(report: &RunReport) -> String {
    blake3::hash(json!(report).to_string().as_bytes()).to_string()
}

/// Serves one connection, until it fails.
pub(crate) fn serve(gateway: &Gateway, broker: &Broker) -> Result<()> {
    let Some((fleet, station)) = gateway.rover()? else {
        return Ok(());
    };
    let own = format!("{}/station/{station}", broker.prefix);
    // Every broker takes an id of 23 letters and digits.
    let id = format!(
        "quietmesh{:.14}",
        blake3::hash(format!("{fleet} {own}").as_bytes()).to_hex()
    );
    let mark = format!("result/{}:{}/{}", broker.host, broker.port, broker.prefix);
    if broker.lock.get().is_none() {
        _ = broker.lock.set(lock(&id, broker)?);
    }
    let mut session = Session {
        gateway,
        link: Link::open(broker, &id, &format!("{own}/online"))?,
        fleet: &broker.prefix,
        own,
        station,
        other: None,
        results: gateway.store.get(&mark)?.unwrap_or_default(),
        mark,
        has_retained: false,
        said: HashMap::new(),
        answered: HashMap::new(),
        view_edition: None,
    };
    let mut next_run = session.greet()?;
    let mut keys = session.keys(fleet)?;
    gateway.view().report(Part::Broker, None);
    loop {
        session.take_messages(&mut keys)?;
        session.publish_fates()?;
        let is_behind = session.publish_results()? | session.publish_runs(&mut next_run)?;
        session.publish_state()?;
        let dropped = Some(session.link.dropped().join(", ")).filter(|it| !it.is_empty());
        let advice = |it| format!("{it}. Mend its access list, and restart the gateway");
        gateway.view().report(Part::Topics, dropped.map(advice));
        let wait = if is_behind { Duration::ZERO } else { IDLE };
        session.link.listen(wait, |it| !it.inbox.is_empty())?;
    }
}

/// A broker gives the connection of an `id` to whoever comes last. A rover's gateways are all on its
/// machine, so a socket's name there keeps the second away, and goes with its process.
fn lock(id: &str, broker: &Broker) -> Result<UnixDatagram> {
    let host = broker.host.replace("localhost", "127.0.0.1");
    let name = blake3::hash(format!("{id} {host} {}", broker.port).as_bytes());
    match UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name.as_bytes())?) {
        Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => bail!(Fatal(
            "another gateway of this rover uses that broker: stop it, or give another --mqtt-prefix".into()
        )),
        bound => Ok(bound?),
    }
}

impl<'a> Session<'a> {
    fn topic(&self, name: &str) -> String {
        format!("{}/{name}", self.own)
    }

    /// Subscribes, and returns how far the broker has the archive.
    fn greet(&mut self) -> Result<usize> {
        let [cursor, online, input, order] =
            ["cursor", "online", "input", "order"].map(|it| self.topic(it));
        let link = &mut self.link;
        // At QoS 0, these do not queue behind inputs that are not yet acknowledged.
        for name in ["cursor", "online", "fate", "alarms", "keys/+"] {
            link.subscribe(&format!("{}/{name}", self.own), QoS::AtMostOnce)?;
        }
        for name in ["result", "rows", "fence"] {
            link.subscribe(&format!("{}/{name}", self.fleet), QoS::AtMostOnce)?;
        }
        link.subscribe(&input, QoS::AtLeastOnce)?;
        link.subscribe(&order, QoS::AtLeastOnce)?;
        // A broker also acknowledges what its access list drops, so only the echo shows that it
        // takes ours. What it has retained comes before that.
        link.publish(&online, true, "true")?;
        let is_echo = |it: &Publish| it.topic == online && !it.retain && it.payload == "true";
        link.wait_until(
            "it drops the gateway's messages: see its access list",
            |it| it.inbox.iter().any(is_echo),
        )?;
        if link.has_session == Some(false) && self.results.next > 0 {
            link.listen(GRACE, |_| false)?;
        }
        let kept = link.inbox.iter().find(|it| it.topic == cursor);
        let kept = kept.and_then(|it| serde_json::from_slice(&it.payload).ok());
        let (next, last): (usize, String) = kept.unwrap_or_default();
        let ours = archive::read(&self.gateway.store, next.saturating_sub(1), 1)?;
        Ok(if ours.first().map(digest) == Some(last) {
            next
        } else {
            0
        })
    }

    /// The store's keys, with those that came with the greeting.
    fn keys(&self, fleet: String) -> Result<Keys<'a>> {
        let pages = self.link.inbox.iter().filter_map(|it| {
            let number = it.topic.strip_prefix(&self.topic("keys/"))?.parse().ok()?;
            Some((number, serde_json::from_slice(&it.payload).ok()?))
        });
        Keys::load(&self.gateway.store, fleet, pages.collect())
    }

    /// The broker has a key before the store has its request, and forgets the message only after that.
    fn take_messages(&mut self, keys: &mut Keys) -> Result<()> {
        self.link
            .listen(Duration::ZERO, |it| it.inbox.len() >= BATCH)?;
        let messages = std::mem::take(&mut self.link.inbox);
        let mut requests = Vec::from_iter(messages.iter().filter_map(|it| self.request(it)));
        // No wrong clock can have put a committed run too late.
        let run = self.results.newest.as_ref().map_or(0, |it| it.run + 1);
        for request in requests.iter_mut().flatten() {
            (keys.note(request, run)).inspect(|&since| request.resume(since));
        }
        for (number, page) in keys.save()? {
            (self.link).retain_under(
                &self.topic("keys"),
                number.into(),
                serde_json::to_vec(page)?,
            )?;
        }
        if !requests.is_empty() {
            self.link.flush()?;
        }
        for request in requests {
            if let Some(answer) =
                request.map_or_else(|it| Ok(Some(it)), |it| self.gateway.requests.take(it))?
            {
                (self.link).publish_watched(&self.topic("fate"), false, answer)?;
            }
        }
        for message in messages {
            self.compare(&message);
            self.link.acknowledge(&message)?;
        }
        Ok(())
    }

    fn request(&self, message: &Publish) -> Option<Result<Request, String>> {
        let kind = match message.topic.strip_prefix(&self.own)? {
            "/input" => Kind::Input,
            "/order" => Kind::Order,
            _ => return None,
        };
        // An empty message is how a retained one is cleared.
        (!message.payload.is_empty()).then(|| Request::parse(kind, &message.payload))
    }

    /// Sees whether a message on a topic of the fleet is behind this gateway's.
    fn compare(&mut self, message: &Publish) -> Option<()> {
        if message.topic.strip_prefix(self.fleet)? == "/result" {
            let it: RunReport = serde_json::from_slice(&message.payload).ok()?;
            if it.station != self.station && it.status == RunStatus::Committed {
                self.has_retained &= Some(it.run) >= self.results.newest.as_ref().map(|it| it.run);
                self.other = Some(it);
            }
        } else if self.said.get(&message.topic)?["run"].as_u64()?
            > serde_json::from_slice::<Value>(&message.payload).ok()?["run"].as_u64()?
        {
            self.said.remove(&message.topic);
            self.view_edition = None;
        }
        Some(())
    }

    /// Another gateway's run, if it is later than `report`. Last year's fleet has only a higher number.
    fn later_run(&self, report: &RunReport) -> Option<Run> {
        let other = self.other.as_ref()?;
        (other.run > report.run && other.started_at >= report.started_at).then_some(other.run)
    }

    fn publish_fates(&mut self) -> Result<()> {
        let open = self.gateway.requests.lock();
        let news = (open.values()).filter(|it| self.answered.get(&it.place) != Some(&it.news));
        let (news, mut over) = (Vec::from_iter(news.cloned()), Vec::new());
        drop(open);
        for request in news {
            (self.link).publish_watched(&self.topic("fate"), false, request.answer())?;
            over.extend(request.is_over.then_some(request.place));
            match request.is_over {
                true => self.answered.remove(&request.place),
                false => self.answered.insert(request.place, request.news),
            };
        }
        if !over.is_empty() {
            self.link.flush()?;
            self.gateway.requests.close(&over)?;
        }
        Ok(())
    }

    /// Returns whether there may be more.
    fn publish_results(&mut self) -> Result<bool> {
        let topic = format!("{}/result", self.fleet);
        let reports = archive::read(&self.gateway.store, self.results.next, BATCH)?;
        for report in reports.iter().filter(|it| it.decision().is_some()) {
            // A result that is learned late must not take the place of a newer one.
            let newest = self.results.newest.as_ref().map(|it| it.run);
            let is_newest = report.status == RunStatus::Committed && Some(report.run) >= newest;
            let retain = is_newest && self.later_run(report).is_none();
            (self.link).publish_watched(&topic, retain, serde_json::to_vec(report)?)?;
            if is_newest {
                (self.results.newest, self.has_retained) = (Some(report.clone()), retain);
            }
        }
        if let Some(newest) = self.results.newest.as_ref().filter(|_| !self.has_retained)
            && self.later_run(newest).is_none()
        {
            self.link
                .publish_watched(&topic, true, serde_json::to_vec(newest)?)?;
            self.has_retained = true;
        }
        if !reports.is_empty() {
            self.link.flush()?;
            self.results.next += reports.len();
            self.gateway.store.set(&self.mark, &self.results)?;
        }
        Ok(!reports.is_empty())
    }

    /// Returns whether there may be more.
    fn publish_runs(&mut self, next: &mut usize) -> Result<bool> {
        let reports = archive::read(&self.gateway.store, *next, BATCH)?;
        let runs = self.topic("runs");
        for report in &reports {
            (self.link).retain_under(&runs, report.run, serde_json::to_vec(report)?)?;
        }
        if let Some(last) = reports.last() {
            self.link.flush()?;
            *next += reports.len();
            let has_runs = !self.link.dropped().iter().any(|it| it.starts_with(&runs));
            let cursor = json!([if has_runs { *next } else { 0 }, digest(last)]).to_string();
            self.link
                .publish_watched(&self.topic("cursor"), true, cursor)?;
        }
        Ok(!reports.is_empty())
    }

    fn publish_state(&mut self) -> Result<()> {
        let view = self.gateway.view();
        if self.view_edition.replace(view.edition) == Some(view.edition) {
            return Ok(());
        }
        let fence = view.fence.as_ref().map(|fence| {
            let mut fence = json!(fence);
            (fence["batteries"], fence["visit"]) = (json!(view.batteries), json!(view.visits()));
            fence
        });
        let state = [
            (format!("{}/rows", self.fleet), json!(view.rows)),
            (format!("{}/fence", self.fleet), json!(fence)),
            (self.topic("alarms"), json!(view.alarms())),
        ];
        drop(view);
        let later_run = (self.results.newest.as_ref()).and_then(|it| self.later_run(it));
        for (topic, value) in state.into_iter().filter(|it| !it.1.is_null()) {
            let is_old = value["run"].as_u64().is_some_and(|it| Some(it) < later_run);
            if !is_old && self.said.get(&topic) != Some(&value) {
                self.link.publish_watched(&topic, true, value.to_string())?;
                self.said.insert(topic, value);
            }
        }
        Ok(())
    }
}
