//! Links one rover to base camp. It is a client of the station's API, and of the fleet's keys holds only base camp's.
//!
//! Each part has a thread, so a broker or a station that hangs stops only what needs it. `view`
//! watches the station and fills the `archive`, `recorder` and `reports` keep the `history`, `broker` talks
//! MQTT, `requests` delivers inputs and orders, and `web` serves the `console` and the metrics.

mod archive;
mod broker;
mod clock;
pub mod console;
mod dates;
pub mod history;
mod inbox;
mod intake;
mod keys;
mod link;
mod loss;
mod message;
mod metrics;
mod old_keys;
mod open_requests;
mod options;
mod peer;
mod recorder;
mod reports;
mod request;
mod requests;
mod senders;
mod store;
mod tls;
mod view;
mod web;
mod wire;

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{panic, thread};

use anyhow::{Context, Result, anyhow, ensure};
use quiet_mesh_client::{Client, StationId, Status, Timestamp};
use quiet_mesh_core::Role;
use tokio::signal::unix::{SignalKind, signal};

use clock::Reading;
use console::{Console, Setting};
use dates::Dates;
use keys::Keys;
use loss::{LOSSES, Loss};
pub use options::Options;
use recorder::Recorder;
use requests::Requests;
use store::{Fatal, Store};
use view::{Part, View};

/// How long a part that has failed waits before it begins again.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// How long the broker's messages may wait for the station to tell the time.
const GLANCE: Duration = Duration::from_millis(200);

/// A station that takes so long to answer is out of reach.
const HUNG: Duration = Duration::from_secs(5);

/// The setting that ties the store to one station of one fleet.
const ROVER: &str = "rover";

struct Gateway {
    station: Client,
    /// The same with its user's notes, in which `order --withdraw` outlasts the log.
    for_orders: Client,
    store: Arc<Store>,
    history: PathBuf,
    requests: Requests,
    view: Mutex<View>,
    keys: Keys,
    dates: Mutex<Dates>,
    /// The last of its clock.
    reading: Mutex<Option<Reading>>,
    setting: Setting,
    has_broker: bool,
    has_camp_key: bool,
    /// Whether every reader gets each rover's samples and place.
    shares_rovers: bool,
    /// Held while an order from the console is taken.
    ordering: Mutex<()>,
}

impl Gateway {
    fn view(&self) -> MutexGuard<'_, View> {
        self.view.lock().expect("a panic ends the gateway")
    }

    fn console(&self, now: Timestamp) -> Result<Console> {
        let orders = console::orders::list(self)?;
        let console = console::draw(&mut self.view(), &self.setting, now);
        Ok(Console { orders, ..console })
    }

    /// The console of now, for a reader who `sees_secrets` or not.
    fn console_for(&self, sees_secrets: bool) -> Result<Console> {
        let console = self.console(Timestamp::now())?;
        Ok(match sees_secrets {
            true => console,
            false => console.without_secrets(),
        })
    }

    /// The fleet and the station that it serves, once that has ever answered.
    fn rover(&self) -> Result<Option<(String, StationId)>> {
        self.store.get(ROVER)
    }

    /// The station's status. At another station, the store's open inputs would count a second time.
    fn status(&self) -> Result<Status> {
        let asked_at = Instant::now();
        let status = self.station.clone().with_timeout(HUNG).status();
        self.keys.note_try();
        self.dates().is_current &= status.is_ok();
        self.heed(status?, asked_at)
    }

    /// Brings [`Self::dates`] up to date, unless the station is slow to answer.
    fn ask_the_time(&self) -> Result<()> {
        let asked_at = Instant::now();
        let status = self.station.clone().with_timeout(GLANCE).status();
        self.keys.note_try();
        self.dates().is_current &= status.is_ok();
        status.map_or(Ok(()), |it| self.heed(it, asked_at).map(drop))
    }

    fn heed(&self, status: Status, asked_at: Instant) -> Result<Status> {
        ensure!(
            status.role != Role::Relay,
            Fatal("this station is a relay, which knows no results: name a rover's folder".into())
        );
        let rover = (status.fleet.clone(), status.station);
        match self.rover()? {
            None => self.store.set(ROVER, &rover)?,
            Some(known) => ensure!(
                known == rover,
                Fatal(format!(
                    "the gateway's state is of station {} of fleet {}: give another --state",
                    known.1, known.0
                ))
            ),
        }
        self.keys.heed(&status, asked_at)?;
        self.dates().note(&status, &self.store)?;
        Reading::of(&status).inspect(|&it| *self.reading() = Some(it));
        Ok(status)
    }

    fn dates(&self) -> MutexGuard<'_, Dates> {
        self.dates.lock().expect("a panic ends the gateway")
    }

    fn reading(&self) -> MutexGuard<'_, Option<Reading>> {
        self.reading.lock().expect("a panic ends the gateway")
    }

    /// Clears the urgent message with this `id`, if there is one.
    fn clear(&self, id: &str) -> Result<bool> {
        let mut view = self.view();
        view.edition += 1;
        view.inbox.clear(id, &self.store)
    }

    fn note_loss(&self, loss: Loss) -> Result<()> {
        let mut view = self.view();
        view.losses.note(loss, Timestamp::now());
        view.edition += 1;
        self.store.set(LOSSES, &view.losses)
    }

    /// Does one part's `work` again whenever it fails, until waiting cannot help.
    fn persist(&self, part: Part, work: impl Fn(&Self) -> Result<()>) -> anyhow::Error {
        loop {
            match panic::catch_unwind(panic::AssertUnwindSafe(|| work(self))) {
                Err(_) => return anyhow!("the gateway panicked"),
                Ok(Err(error)) if error.is::<Fatal>() => return error,
                Ok(Err(error)) => self.view().report(part, Some(error.to_string())),
                Ok(Ok(())) => {}
            }
            if part == Part::Station {
                self.keys.note_try();
            }
            thread::sleep(RETRY_PAUSE);
        }
    }
}

/// Runs a gateway until SIGINT or SIGTERM. Any other death is just as safe.
#[tokio::main(flavor = "current_thread")]
pub async fn run(options: Options) -> Result<()> {
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let (broker, state) = (options.broker()?, options.state()?);
    let (setting, camp_key) = (options.setting()?, options.camp_key()?);
    let site = web::Site::bind(&options).await?;
    let store = Store::open(&state)
        .with_context(|| format!("cannot keep the gateway's state in {}", state.display()))?;
    let store = Arc::new(store);
    let gateway = Arc::new(Gateway {
        station: Client::new(&options.folder).with_notes(None),
        for_orders: Client::new(&options.folder),
        keys: Keys::open(store.clone())?,
        dates: Mutex::new(Dates::load(&store)?),
        reading: Mutex::default(),
        requests: Requests::open(store.clone())?,
        view: Mutex::new(View::load(&store)?),
        store,
        history: history::History::locate(&state),
        has_camp_key: camp_key.is_some(),
        setting,
        has_broker: broker.is_some(),
        shares_rovers: options.share_rovers,
        ordering: Mutex::default(),
    });
    let (failure, mut failures) = tokio::sync::mpsc::unbounded_channel();
    let start = |part, work: Box<Work>| {
        let (gateway, failure) = (gateway.clone(), failure.clone());
        thread::spawn(move || failure.send(gateway.persist(part, work)));
    };
    start(Part::Station, Box::new(view::watch));
    start(Part::Delivery, Box::new(requests::deliver));
    if let Some(broker) = broker {
        start(Part::Broker, Box::new(move |it| broker::serve(it, &broker)));
    }
    // The first page has the history. A step that fails is tried again, and then raises its alarm.
    let mut recorder = Recorder::default();
    _ = recorder.step(&gateway);
    let recorder = Mutex::new(recorder);
    let record = move |it: &Gateway| recorder.lock().expect("a panic ends the gateway").step(it);
    start(Part::History, Box::new(record));
    if let Some(key) = camp_key {
        start(
            Part::Reports,
            Box::new(move |it| reports::receive(it, &key)),
        );
    }
    tokio::select! {
        Some(error) = failures.recv() => Err(error),
        end = site.serve(gateway.clone()) => end,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

type Work = dyn Fn(&Gateway) -> Result<()> + Send;
