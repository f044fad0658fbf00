//! One connection's session with the broker: its greeting, and the turns that its parts take.

mod date;
mod inbound;
mod outbound;
mod vigil;

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use quiet_mesh_client::{RunReport, Timestamp};
use quiet_mesh_core::{Run, Stamp};
use rumqttc::QoS;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use self::vigil::Vigil;
use crate::link::{Broker, Link};
use crate::loss::Loss;
use crate::probe::{Probes, lock};
use crate::view::Part;
use crate::{Gateway, archive};

/// How long subscribers get to come back to a broker that has forgotten them.
const GRACE: Duration = Duration::from_secs(3);

const IDLE: Duration = Duration::from_millis(100);

struct Session<'a> {
    gateway: &'a Gateway,
    link: Link<'a>,
    probes: Probes<'a>,
    vigil: Vigil,
    /// What the topics of the fleet begin with, and those of this station.
    fleet: &'a str,
    own: String,
    fleet_id: String,
    /// Whether no gateway of any fleet had used this station's topics before.
    is_first: bool,
    /// When the gateway last had all that the broker held for it, and the name of that in the store.
    heard: Stamp,
    /// Those of the date that it last published.
    ages: Vec<(Run, u64)>,
    heard_mark: String,
    /// The newest committed result that any gateway has published. This one's state may be a backup.
    published: Option<RunReport>,
    /// When that run was first heard of.
    published_at: Timestamp,
    /// The name in the store of `results`.
    mark: String,
    results: Results,
    /// Whether this connection has published the newest result.
    has_retained: bool,
    /// Whether that crossed a newer one, whose gateway may since have gone.
    has_displaced: bool,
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
    let [mark, heard_mark, vigil_mark] = ["result", "heard", "vigil"]
        .map(|it| format!("{it}/{}:{}/{}", broker.host, broker.port, broker.prefix));
    if broker.lock.get().is_none() {
        let host = broker.host.replace("localhost", "127.0.0.1");
        _ = broker
            .lock
            .set(lock(&format!("{id} {host} {}", broker.port))?);
    }
    let results: Results = gateway.store.get(&mark)?.unwrap_or_default();
    let after_results = (results.newest.as_ref()).map(|it| Stamp {
        epoch: 0,
        run: it.run + 1,
    });
    let noted = gateway.store.get(&heard_mark)?;
    let (heard, has_probed) = (noted.or(after_results), noted.is_some());
    // The station may be off.
    let epoch = gateway.now().epoch.max(heard.unwrap_or_default().epoch);
    broker.prober.give_way(epoch)?;
    let resume = || Link::open(broker, &id, &format!("{own}/online"));
    let (mut probes, link) = Probes::knock(broker, &probe_id, format!("{own}/probe"), resume)?;
    probes.was_subscribed = has_probed;
    let mut session = Session {
        ages: Vec::new(),
        vigil: Vigil::load(&gateway.store, vigil_mark, link.has_session)?,
        gateway,
        probes,
        link,
        fleet: &broker.prefix,
        own,
        fleet_id: fleet,
        is_first: true,
        heard: heard.unwrap_or_default(),
        heard_mark,
        published: None,
        published_at: Timestamp::MAX,
        results,
        mark,
        has_retained: false,
        has_displaced: false,
        said: HashMap::new(),
        answered: HashMap::new(),
        view_edition: None,
    };
    session.link.await_answer(&session.topic("online"))?;
    if !session.link.has_session {
        if heard.is_some() {
            gateway.note_loss(Loss::Session)?;
        }
        session.note_heard()?;
    }
    // The backlog comes before the answer, and so does not crowd out what the greeting asks for.
    let queued = ["probe", "input", "order"].map(|it| session.topic(it));
    session.link.subscribe(&queued, QoS::AtLeastOnce)?;
    session.ask_for_uptime()?;
    loop {
        session.publish_from_store()?;
    }
}

impl<'a> Session<'a> {
    fn topic(&self, name: &str) -> String {
        format!("{}/{name}", self.own)
    }

    /// Goes on from what the broker is known to have, until a topic that it dropped comes to work.
    fn publish_from_store(&mut self) -> Result<()> {
        self.results = self.gateway.store.get(&self.mark)?.unwrap_or_default();
        (self.link.is_mended, self.has_retained, self.view_edition) = (false, false, None);
        (self.said, self.answered) = Default::default();
        self.vigil.note_will(&self.gateway.store, false)?;
        let mut next_run = self.greet()?;
        self.gateway.ask_the_time()?;
        (self.probes).heed_last(&self.link, &self.fleet_id, self.now().epoch)?;
        self.recall_date();
        self.said.insert(self.topic("online"), true.into());
        let mut keys = self.keys()?;
        self.gateway.requests.recall_refusals(&keys);
        // A fleet with no session may be new here, and the keys another's.
        if keys.forgotten > 0 && self.link.has_session {
            self.gateway.note_loss(Loss::State)?;
        }
        self.share(&mut keys)?;
        self.gateway.view().report(Part::Broker, None);
        while !self.link.is_mended {
            self.take_messages(&mut keys)?;
            self.judge_backlog()?;
            self.publish_date()?;
            self.test_reading()?;
            let is_behind = self.publish_fates(&mut keys)?
                | self.publish_results()?
                | self.publish_runs(&mut next_run)?;
            self.publish_state()?;
            self.link.retest()?;
            self.link.confirm()?;
            if self.link.has_gap {
                self.probes.await_in_backlog();
                bail!("it has left out messages, which the next connection brings");
            }
            let probes = self.probes.are_denied().then_some(&*self.probes.topic);
            let dropped = Vec::from_iter(self.link.dropped().chain(probes)).join(", ");
            let advice = format!(
                "{dropped}. Mend its access list, so that the gateway can write and read them, or its limit on a message's length"
            );
            (self.gateway.view()).report(Part::Topics, (!dropped.is_empty()).then_some(advice));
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
        let can_read = (link.inbox.iter()).any(|it| it.topic == *online && it.id.is_none());
        if self.heard != Stamp::default() && !can_read {
            self.gateway.note_loss(Loss::Access)?;
        }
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
}
