//! What goes to the broker, and what comes from it.
//!
//! The archive is the queue of results, and two cursors point into it. That of
//! `result` is in the store, and moves once the broker has sent the results back. That of `runs/N` is retained
//! at the broker, behind those runs: a broker that forgets them forgets it too, and gets them again.
//!
//! Other rovers' gateways share the topics of the fleet. One that is behind leaves them be, and one
//! that hears an older run there says its own again.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quiet_mesh_client::{Run, RunReport, RunStatus};
use quiet_mesh_core::Stamp;
use rumqttc::QoS;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::intake::{Batch, Origin};
use crate::keys::Keys;
use crate::link::{Broker, Link};
use crate::loss::Loss;
use crate::probe::{Probes, lock};
use crate::request::{Answer, Kind};
use crate::view::Part;
use crate::wire::Message;
use crate::{Gateway, archive};

/// About the most messages that one write saves.
const MESSAGES: usize = 2048;

/// The most reports that one cursor moves by at a time.
const BATCH: usize = 64;

/// How long subscribers get to come back to a broker that has forgotten them.
const GRACE: Duration = Duration::from_secs(3);

/// How often the gateway makes sure that it may still read.
const READ_TEST: Duration = Duration::from_secs(3);

const IDLE: Duration = Duration::from_millis(100);

struct Session<'a> {
    gateway: &'a Gateway,
    link: Link<'a>,
    probes: Probes<'a>,
    /// What the topics of the fleet begin with, and those of this station.
    fleet: &'a str,
    own: String,
    /// Whether no gateway of any fleet had used this station's topics before.
    is_first: bool,
    /// When the gateway last had all that the broker held for it, and the name of that in the store.
    heard: Stamp,
    heard_mark: String,
    /// The newest committed result that any gateway has published. This one's state may be a backup.
    published: Option<RunReport>,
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
    let hash = blake3::hash(format!("{fleet} {own}").as_bytes()).to_hex();
    let (id, probe_id) = (
        format!("quietmesh{hash:.14}"),
        format!("quietmesh{hash:.13}p"),
    );
    let [mark, heard_mark] = ["result", "heard"]
        .map(|it| format!("{it}/{}:{}/{}", broker.host, broker.port, broker.prefix));
    if broker.lock.get().is_none() {
        let host = broker.host.replace("localhost", "127.0.0.1");
        _ = broker
            .lock
            .set(lock(&format!("{id} {host} {}", broker.port))?);
    }
    broker.prober.give_way(gateway.now().epoch)?;
    let results: Results = gateway.store.get(&mark)?.unwrap_or_default();
    let after_results = (results.newest.as_ref()).map(|it| Stamp {
        epoch: 0,
        run: it.run + 1,
    });
    let heard = gateway.store.get(&heard_mark)?.or(after_results);
    let resume = || Link::open(broker, &id, &format!("{own}/online"));
    let (probes, link) = Probes::knock(broker, &probe_id, format!("{own}/probe"), resume)?;
    let mut session = Session {
        gateway,
        probes,
        link,
        fleet: &broker.prefix,
        own,
        is_first: true,
        heard: heard.unwrap_or_default(),
        heard_mark,
        published: None,
        results,
        mark,
        has_retained: false,
        said: HashMap::new(),
        answered: HashMap::new(),
        view_edition: None,
    };
    if !session.link.has_session {
        if heard.is_some() {
            gateway.note_loss(Loss::Session)?;
        }
        session.note_heard()?;
    }
    // The backlog comes before the answer, and so does not crowd out what the greeting asks for.
    let queued = ["probe", "input", "order"].map(|it| session.topic(it));
    session.link.subscribe(&queued, QoS::AtLeastOnce)?;
    loop {
        session.publish_from_store(&fleet)?;
    }
}

impl<'a> Session<'a> {
    fn topic(&self, name: &str) -> String {
        format!("{}/{name}", self.own)
    }

    /// Goes on from what the broker is known to have, until a topic that it dropped comes to work.
    fn publish_from_store(&mut self, fleet: &str) -> Result<()> {
        self.results = self.gateway.store.get(&self.mark)?.unwrap_or_default();
        (self.link.is_mended, self.has_retained, self.view_edition) = (false, false, None);
        (self.said, self.answered) = Default::default();
        let mut next_run = self.greet()?;
        self.gateway.ask_the_time()?;
        self.probes.heed_last(&self.link, fleet, self.now().epoch)?;
        self.said.insert(self.topic("online"), true.into());
        let mut keys = self.keys(fleet.to_owned())?;
        // A fleet with no session may be new here, and the keys another's.
        if keys.forgotten > 0 && self.link.has_session {
            self.gateway.note_loss(Loss::State)?;
        }
        self.share(&mut keys)?;
        self.gateway.view().report(Part::Broker, None);
        let mut read_at = Instant::now();
        while !self.link.is_mended {
            self.take_messages(&mut keys)?;
            self.publish_fates()?;
            let is_behind = self.publish_results()? | self.publish_runs(&mut next_run)?;
            self.publish_state()?;
            self.link.retest()?;
            self.link.confirm()?;
            ensure!(
                !self.link.has_gap,
                "it has left out messages, which the next connection brings"
            );
            let probes = self.probes.are_denied().then_some(&*self.probes.topic);
            let dropped = Vec::from_iter(self.link.dropped().chain(probes)).join(", ");
            let advice =
                format!("{dropped}. Mend its access list, or its limit on a message's length");
            (self.gateway.view()).report(Part::Topics, (!dropped.is_empty()).then_some(advice));
            if read_at.elapsed() > READ_TEST {
                if !self.link.can_read(self.topic("online"))? {
                    self.gateway.note_loss(Loss::Access)?;
                    self.say_again(&self.topic("online"));
                }
                read_at = Instant::now();
            }
            let wait = if is_behind { Duration::ZERO } else { IDLE };
            self.link.listen(wait, |it| !it.inbox.is_empty())?;
        }
        Ok(())
    }

    /// Subscribes to what it publishes, and returns how far the broker has the archive.
    fn greet(&mut self) -> Result<usize> {
        let own = ["cursor", "online", "fate", "alarms", "keys/+"].map(|it| self.topic(it));
        let shared = ["result", "rows", "fence"].map(|it| format!("{}/{it}", self.fleet));
        let ([cursor, online, ..], link) = (&own, &mut self.link);
        // At QoS 0, these do not queue behind inputs that are not yet acknowledged.
        link.subscribe(&[&own[..], &shared].concat(), QoS::AtMostOnce)?;
        // What it has retained comes before the echo.
        link.publish(online, true, "true")?;
        link.confirm()?;
        ensure!(
            link.dropped().all(|it| it != online),
            "it drops the gateway's messages: see its access list"
        );
        if !link.has_session && self.results.next > 0 {
            link.listen(GRACE, |_| false)?;
        }
        let kept = |topic: &str| {
            link.inbox
                .iter()
                .rfind(|it| it.is_replay && it.topic == topic)
        };
        self.is_first &= kept(online).is_none();
        let kept = kept(cursor).and_then(|it| serde_json::from_slice(&it.payload).ok());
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
        let pages = self
            .link
            .inbox
            .iter()
            .filter(|it| it.is_replay)
            .filter_map(|it| {
                let number = it.topic.strip_prefix(&self.topic("keys/"))?.parse().ok()?;
                Some((number, serde_json::from_slice(&it.payload).ok()?))
            });
        Keys::load(&self.gateway.store, fleet, pages.collect())
    }

    /// The latest time that is known to have come. No wrong clock can have put a committed run too late.
    fn now(&self) -> Stamp {
        let told = *self.gateway.now();
        let published = self.published.as_ref().filter(|_| {
            (self.results.newest.as_ref()).map_or(self.link.has_session && told.run == 0, |own| {
                self.later_run(own).is_some()
            })
        });
        let committed = self
            .results
            .newest
            .iter()
            .chain(published)
            .map(|it| it.run + 1);
        Stamp {
            epoch: if told == Stamp::default() {
                self.heard.epoch
            } else {
                told.epoch
            },
            run: committed.fold(told.run.max(self.heard.run), Run::max),
        }
    }

    fn note_heard(&mut self) -> Result<()> {
        self.heard = self.now();
        self.gateway.store.set(&self.heard_mark, &self.heard)
    }

    /// The broker has a key before the store has its request, and forgets the message only after that.
    fn take_messages(&mut self, keys: &mut Keys) -> Result<()> {
        self.link
            .listen(Duration::ZERO, |it| it.inbox.len() >= MESSAGES)?;
        let has_requests = self.link.inbox.iter().any(|it| self.kind(it).is_some());
        if has_requests {
            self.gateway.ask_the_time()?;
        }
        let tenure = (self.gateway.view().status.as_ref())
            .and_then(|it| Some((it.fleet.clone(), it.last_commit.as_ref()?.epoch)));
        self.probes
            .send_if_due(&mut self.link, has_requests, tenure)?;
        let messages = std::mem::take(&mut self.link.inbox);
        for message in &messages {
            self.compare(message);
        }
        let mut batch = Batch::new(self.now(), self.gateway.next_run.load(Relaxed));
        for message in &messages {
            if let Some(kind) = self.kind(message) {
                self.probes.hear_request();
                let origin = Origin {
                    waited_since: self.probes.is_in_backlog().then_some(self.heard),
                    may_be_foreign: message.is_replay && !self.is_first,
                };
                batch.add(
                    (kind, &message.payload),
                    origin,
                    &self.gateway.requests,
                    keys,
                )?;
            } else if message.topic == self.probes.topic && self.probes.hear(message) {
                self.gateway.note_loss(Loss::Queue)?;
            }
        }
        self.share(keys)?;
        if !batch.new.is_empty() {
            self.gateway.requests.take(batch.new, keys)?;
        }
        // An answer that ends the connection must not bring its message back.
        messages
            .iter()
            .for_each(|it| self.link.wire.acknowledge(it));
        (batch.answers.into_iter()).try_for_each(|it| self.answer(it))?;
        if !self.probes.is_in_backlog() && self.gateway.now().run > 0 && self.heard != self.now() {
            self.note_heard()?;
        }
        Ok(())
    }

    /// Gives the store and the broker the keys that they lack.
    fn share(&mut self, keys: &mut Keys) -> Result<()> {
        for (number, page) in keys.save()? {
            let topic = self.topic(&format!("keys/{number}"));
            self.link.publish(&topic, true, serde_json::to_vec(page)?)?;
        }
        self.link.confirm()
    }

    /// Which request a message is, if any. An empty one is how a retained message is cleared.
    fn kind(&self, message: &Message) -> Option<Kind> {
        match message.topic.strip_prefix(&self.own)? {
            _ if message.payload.is_empty() => None,
            "/input" => Some(Kind::Input),
            "/order" => Some(Kind::Order),
            _ => None,
        }
    }

    fn answer(&mut self, answer: Answer) -> Result<()> {
        let topic = self.topic("fate");
        self.link
            .publish(&topic, false, answer.within(self.link.room(&topic)))
    }

    /// Sees whether a message on a retained topic is behind this gateway's.
    fn compare(&mut self, message: &Message) -> Option<()> {
        if message.topic.strip_prefix(self.fleet)? == "/result" {
            let it: RunReport = serde_json::from_slice(&message.payload).ok()?;
            if it.status == RunStatus::Committed {
                let own = self.results.newest.as_ref();
                self.has_retained &=
                    own.is_none_or(|own| it.run >= own.run || it.station == own.station);
                if self.later_run(&it).is_none() {
                    self.published = Some(it);
                }
            }
            return Some(());
        }
        let said = self.said.get(&message.topic)?;
        let heard: Value = serde_json::from_slice(&message.payload).unwrap_or_default();
        // An empty message clears the topic. The last will of an earlier connection may come late.
        if message.payload.is_empty()
            || heard == false
            || said["run"].as_u64()? > heard["run"].as_u64()?
        {
            self.say_again(&message.topic);
        }
        Some(())
    }

    fn say_again(&mut self, topic: &str) {
        self.said.remove(topic);
        self.view_edition = None;
    }

    /// The newest run that is published, if it is later than `report`. Last year's fleet has a higher
    /// number too, but an earlier time, and a run that this one has yet to reach.
    fn later_run(&self, report: &RunReport) -> Option<Run> {
        let other = self.published.as_ref().filter(|it| it.run > report.run)?;
        let is_older = other
            .started_at
            .zip(report.started_at)
            .is_some_and(|it| it.0 < it.1);
        (!is_older || other.run < self.gateway.now().run).then_some(other.run)
    }

    fn publish_fates(&mut self) -> Result<()> {
        let open = self.gateway.requests.lock();
        let news = (open.values()).filter(|it| self.answered.get(&it.place) != Some(&it.news));
        let (news, mut over) = (Vec::from_iter(news.cloned()), Vec::new());
        drop(open);
        for request in news {
            self.answer(request.answer())?;
            over.extend(request.is_over.then_some(request.place));
            self.answered.insert(request.place, request.news);
        }
        if !over.is_empty() && self.link.has_all(&self.topic("fate"))? {
            self.gateway.requests.close(&over)?;
            over.iter().for_each(|it| _ = self.answered.remove(it));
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
            (self.link).publish(&topic, retain, serde_json::to_vec(report)?)?;
            if is_newest {
                (self.results.newest, self.has_retained) = (Some(report.clone()), retain);
            }
        }
        if let Some(newest) = self.results.newest.as_ref().filter(|_| !self.has_retained)
            && self.later_run(newest).is_none()
        {
            self.link
                .publish(&topic, true, serde_json::to_vec(newest)?)?;
            self.has_retained = true;
        }
        self.results.next += reports.len();
        if !reports.is_empty() && self.link.has_all(&topic)? {
            self.gateway.store.set(&self.mark, &self.results)?;
        }
        Ok(!reports.is_empty())
    }

    /// Returns whether there may be more.
    fn publish_runs(&mut self, next: &mut usize) -> Result<bool> {
        let reports = archive::read(&self.gateway.store, *next, BATCH)?;
        let Some(last) = reports.last() else {
            return Ok(false);
        };
        // A subscription to them all would bring every run that is retained.
        let runs = self.topic("runs");
        let topic = |it: &RunReport| format!("{runs}/{}", it.run);
        let topics = Vec::from_iter(BTreeSet::from_iter(reports.iter().map(topic)));
        self.link.subscribe(&topics, QoS::AtMostOnce)?;
        // What is retained there comes before the answer to this.
        self.link
            .subscribe(&[self.topic("cursor")], QoS::AtMostOnce)?;
        for report in &reports {
            // A rover that has lost its store learns runs that it had committed.
            let kept = self
                .link
                .inbox
                .iter()
                .rfind(|it| it.is_replay && it.topic == topic(report));
            let kept = kept.and_then(|it| serde_json::from_slice::<RunReport>(&it.payload).ok());
            if report.status == RunStatus::NoRecord
                && self.link.has_session
                && kept.is_some_and(|it| {
                    it.status == RunStatus::Committed && it.decision() == report.decision()
                })
            {
                continue;
            }
            self.link
                .publish(&topic(report), true, serde_json::to_vec(report)?)?;
        }
        *next += reports.len();
        if self.link.has_all(&runs)? {
            let cursor = json!([*next, digest(last)]).to_string();
            self.link.publish(&self.topic("cursor"), true, cursor)?;
        }
        topics.iter().for_each(|it| self.link.wire.unsubscribe(it));
        Ok(true)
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
            (self.topic("online"), true.into()),
        ];
        drop(view);
        let later_run = (self.results.newest.as_ref()).and_then(|it| self.later_run(it));
        for (topic, value) in state.into_iter().filter(|it| !it.1.is_null()) {
            let is_old = value["run"].as_u64().is_some_and(|it| Some(it) < later_run);
            if !is_old && self.said.get(&topic) != Some(&value) {
                self.link.publish(&topic, true, value.to_string())?;
                self.said.insert(topic, value);
            }
        }
        Ok(())
    }
}
