//! One connection's session with the broker: its greeting, and the turns that its parts take.
//!
//! The broker only carries messages. It may drop them, or bring old ones back, and no key is kept there.

mod date;
mod inbound;
mod outbound;
mod records;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quiet_mesh_client::{RunReport, StationId, Timestamp};
use quiet_mesh_core::{Receipt, Stamp};
use rumqttc::QoS;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use self::date::Dating;
use self::records::Records;
use crate::link::Link;
use crate::loss::Loss;
use crate::view::Part;
use crate::wire::{Broker, lock};
use crate::{Gateway, archive};

/// How long subscribers get to come back to a broker that has forgotten them.
const GRACE: Duration = Duration::from_secs(3);

/// An alarm names so many of the topics that are dropped.
const NAMED: usize = 12;

const IDLE: Duration = Duration::from_millis(100);

struct Session<'a> {
    gateway: &'a Gateway,
    link: Link<'a>,
    /// The connection that [`records`] are published on.
    publisher: Option<Link<'a>>,
    dating: Dating,
    /// What the topics of the fleet begin with, and those of this station.
    fleet: &'a str,
    own: String,
    fleet_id: String,
    station: StationId,
    records: Records,
    /// The newest committed result that any gateway has published. This one's state may be a backup.
    published: Option<RunReport>,
    /// When that run was first heard of.
    published_at: Timestamp,
    /// The name in the store of `results`.
    mark: String,
    results: Results,
    /// How far the broker has the archive under `runs/`.
    next_run: usize,
    /// Whether this connection has published the newest result.
    has_retained: bool,
    /// Whether that crossed a newer one, whose gateway may since have gone.
    has_displaced: bool,
    /// What this connection has said of each topic of state, and of each open request.
    said: HashMap<String, Value>,
    answered: HashMap<u64, (Value, bool)>,
    /// The places of the requests whose answers may have changed since.
    unanswered: BTreeSet<u64>,
    /// The topics on which the broker has since had something else, and when any was last said again.
    overwritten: HashSet<String>,
    said_again_at: Option<Instant>,
    view_edition: Option<u64>,
    console_at: Option<Instant>,
}

/// How far the topic `result` has come.
#[derive(Default, Serialize, Deserialize)]
struct Results {
    next: usize,
    newest: Option<RunReport>,
}

/// Every broker takes an id of 23 letters and digits.
fn client_id(fleet: &str, topic: &str) -> String {
    let hash = blake3::hash(format!("{fleet} {topic}").as_bytes()).to_hex();
    format!("quietmesh{hash:.14}")
}

/// Serves one connection, until it fails.
pub(crate) fn serve(gateway: &Gateway, broker: &Broker) -> Result<()> {
    // `online` must be true from its first word on.
    while gateway.view().is_up(Part::Station).is_none() {
        std::thread::sleep(IDLE / 20);
    }
    let Some((fleet, station)) = gateway.rover()? else {
        return Ok(());
    };
    let own = format!("{}/station/{station}", broker.prefix);
    let id = client_id(&fleet, &own);
    let [mark, heard_mark, old_heard_mark, records] = ["result", "heard-date", "heard", "records"]
        .map(|it| format!("{it}/{}:{}/{}", broker.host, broker.port, broker.prefix));
    if broker.locks.get().is_none() {
        let host = broker.host.replace("localhost", "127.0.0.1");
        let by_address = lock(&format!("{id} {host} {}", broker.port))?;
        _ = broker.locks.set([by_address, lock(&broker.process)?]);
    }
    let results: Results = gateway.store.get(&mark)?.unwrap_or_default();
    // Up to 0.14.0 a store had only a stamp, and before that nothing but its results.
    let after_results = (results.newest.as_ref()).map(|it| Stamp {
        epoch: 0,
        run: it.run + 1,
    });
    let old_heard = gateway.store.get(&old_heard_mark)?.or(after_results);
    let heard: Option<Receipt> = gateway.store.get(&heard_mark)?;
    let is_upgraded = heard.is_none() && old_heard.is_some();
    let heard = heard.or(old_heard.map(Receipt::sent));
    let told = gateway.dates().latest().cloned().or(heard.clone());
    broker.give_way(told.map_or(0, |it| it.since().epoch))?;
    let mut session = Session {
        gateway,
        // It may come back with another limit on length.
        link: (Link::open(broker, &id, Some(&format!("{own}/online"))))
            .inspect_err(|_| broker.too_large.store(usize::MAX, Relaxed))?,
        publisher: None,
        dating: Dating::new(heard.clone().unwrap_or(Receipt::unanswered(0)), heard_mark),
        fleet: &broker.prefix,
        own,
        fleet_id: fleet,
        station,
        records: Records::new(records, station),
        published: None,
        published_at: Timestamp::MAX,
        results,
        mark,
        next_run: 0,
        has_retained: false,
        has_displaced: false,
        said: HashMap::new(),
        answered: HashMap::new(),
        unanswered: BTreeSet::new(),
        overwritten: HashSet::new(),
        said_again_at: None,
        view_edition: None,
        console_at: None,
    };
    session.link.await_answer()?;
    match (session.link.has_session, heard.is_some()) {
        (false, true) => gateway.note_loss(Loss::Session)?,
        (true, false) => gateway.note_loss(Loss::State)?,
        _ => {}
    }
    // Without a session, nothing has waited.
    if !session.link.has_session {
        session.dating.heard = session.date();
    }
    // The backlog comes before the answer, and so does not crowd out what the greeting asks for.
    session.subscribe_to_requests(is_upgraded)?;
    (gateway.store).set(&session.dating.mark, &session.dating.heard)?;
    session.subscribe_to_dates_and_numbers()?;
    loop {
        session.publish_from_store()?;
    }
}

impl Session<'_> {
    fn topic(&self, name: &str) -> String {
        format!("{}/{name}", self.own)
    }

    /// Goes on from what the broker is known to have, until a topic that it dropped comes to work.
    fn publish_from_store(&mut self) -> Result<()> {
        self.results = self.gateway.store.get(&self.mark)?.unwrap_or_default();
        (self.link.is_mended, self.has_retained, self.view_edition) = (false, false, None);
        (self.said, self.answered, self.records.done) = Default::default();
        self.unanswered = self.gateway.requests.lock().keys().copied().collect();
        self.dating.is_due = true;
        self.greet()?;
        self.gateway.ask_the_time()?;
        // It has then mostly caught up, and says so, before its first result.
        self.take_messages()?;
        let date = self.topic(date::TOPIC);
        (self.link).listen(IDLE * 10, |it| it.inbox.iter().any(|it| it.topic == date))?;
        while !self.link.is_mended {
            self.take_messages()?;
            let has_caught_up = !self.dating.is_catching_up();
            if has_caught_up {
                self.link.broker.backlog.store(0, Relaxed);
                self.gateway.view().report(Part::Broker, None);
            }
            let is_behind = self.publish_fates()?
                | self.publish_results()?
                | self.publish_runs()?
                | (self.gateway.has_camp_key && self.publish_records()?);
            self.publish_state()?;
            self.publish_console()?;
            self.link.renew_online();
            self.link.retest()?;
            self.link.confirm()?;
            self.check_for_gap()?;
            self.dating.may_be_denied |= self.link.dropped().next().is_some();
            let date = self.dating.is_dropped().then(|| self.topic(date::TOPIC));
            let dropped = Vec::from_iter(
                date.as_deref()
                    .into_iter()
                    .chain(self.link.dropped().take(NAMED)),
            )
            .join(", ");
            let advice = format!(
                "{dropped}. Mend its access list, so that the gateway can write and read them, or its limit on a message's length"
            );
            if has_caught_up {
                (self.gateway.view()).report(Part::Topics, (!dropped.is_empty()).then_some(advice));
            }
            let wait = if is_behind { Duration::ZERO } else { IDLE };
            self.link.listen(wait, |it| !it.inbox.is_empty())?;
        }
        Ok(())
    }

    /// Subscribes to what it publishes, and learns how far the broker has the archive.
    fn greet(&mut self) -> Result<()> {
        let own =
            ["cursor", "online", "fate", "alarms", "console", "urgent"].map(|it| self.topic(it));
        let shared = ["result", "rows", "fence"].map(|it| format!("{}/{it}", self.fleet));
        let [cursor, online, ..] = &own;
        // At QoS 0, these do not queue behind inputs that are not yet acknowledged.
        (self.link).subscribe(&[&own[..], &shared].concat(), QoS::AtMostOnce)?;
        if self.gateway.has_camp_key {
            let topics = [self.turn_topic(), format!("{}/rover/+/report", self.fleet)];
            self.link.subscribe(&topics, QoS::AtMostOnce)?;
        }
        // What it has retained comes before the echo.
        let is_online = self.gateway.view().is_up(Part::Station) == Some(true);
        self.say(online.clone(), is_online.into())?;
        self.link.confirm()?;
        let can_read = (self.link.inbox.iter()).any(|it| it.topic == *online);
        if self.link.has_session && !can_read {
            self.gateway.note_loss(Loss::Access)?;
        }
        ensure!(
            self.link.dropped().all(|it| it != online),
            "it drops the gateway's messages: see its access list"
        );
        if !self.link.has_session && self.results.next > 0 {
            self.link.listen(GRACE, |_| false)?;
        }
        let inbox = &self.link.inbox;
        let kept = inbox
            .iter()
            .rfind(|it| it.is_retained && it.topic == *cursor);
        self.next_run = kept.map_or(Ok(0), |it| self.place_of_cursor(&it.payload))?;
        Ok(())
    }

    /// How far a cursor says that the broker has the archive. One that is wrong or old costs only time.
    fn place_of_cursor(&self, cursor: &[u8]) -> Result<usize> {
        let cursor = serde_json::from_slice(cursor).unwrap_or_default();
        archive::place(&self.gateway.store, cursor)
    }
}
