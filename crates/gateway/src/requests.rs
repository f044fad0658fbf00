//! The inputs and orders that the gateway has taken on.
//!
//! A request is on the disk before the broker is told that it arrived. It stays open until the
//! broker has its last answer, and its key is kept for good, so no repeat reaches the station.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use quiet_mesh_client::{Error, Run, StationId, Status};
use serde_json::{Value, json};

use crate::keys::Keys;
use crate::request::{Kind, Request};
use crate::store::Store;
use crate::view::Part;
use crate::{Gateway, ROVER, archive};

/// A fate can change while the status stays, as when a slow disk saves an outcome.
const ASK_AGAIN: Duration = Duration::from_secs(2);

/// The most answers of the station that one write saves.
const BATCH: usize = 64;

const PAUSE: Duration = Duration::from_millis(100);

/// A station that is shut out says so only to one who waits. A pass does for one request of each kind.
const MOMENT: Duration = Duration::from_millis(1);

const UNGREETED: &str = "the gateway's state may be a backup, so it sends nothing until its broker (--mqtt) has said what was refused or withdrawn";

pub(crate) struct Requests {
    store: Arc<Store>,
    /// By place. The store has the same, under `open/`.
    open: Mutex<BTreeMap<u64, Request>>,
    /// By name, the errors with which a later state of the store has ended requests that are open here.
    /// Only the broker knows them, so nothing is sent until it has been heard.
    refusals: OnceLock<HashMap<String, &'static str>>,
}

fn name(shelf: &str, request: &Request) -> String {
    format!("{shelf}/{}", json!([request.kind, request.key]))
}

impl Requests {
    pub fn open(store: Arc<Store>) -> Result<Self> {
        let requests = Requests {
            store: store.clone(),
            open: Mutex::default(),
            refusals: OnceLock::new(),
        };
        let (fleet, _): (String, StationId) = store.get(ROVER)?.unwrap_or_default();
        let mut changed = Vec::new();
        let keys = Keys::load(&store, fleet, BTreeMap::new())?;
        let after_commit = archive::last_commit(&store)?.map_or(0, |it| it + 1);
        for mut request in store.under::<Request>("open/")? {
            request.load();
            if request.since.is_none() {
                // The releases that saved no date saved each sending before they made it.
                let mut since = keys.since(&request).unwrap_or_default();
                if request.has_no_sending() || request.kind == Kind::Order {
                    since.run = since.run.max(after_commit);
                }
                request.since = Some(since);
                changed.push(request.clone());
            }
            requests.lock().insert(request.place, request);
        }
        requests.save(&mut changed)?;
        Ok(requests)
    }

    /// These `keys` have come with the broker's greeting.
    pub fn recall_refusals(&self, keys: &Keys) {
        self.refusals.get_or_init(|| {
            let open = self.lock();
            let refusal = |it| Some((name("open", it), keys.refusal(it)?));
            HashMap::from_iter(open.values().filter_map(refusal))
        });
    }

    pub fn lock(&self) -> MutexGuard<'_, BTreeMap<u64, Request>> {
        self.open.lock().expect("a panic ends the gateway")
    }

    /// The request that first came with the same key.
    pub fn first(&self, request: &Request) -> Result<Option<Request>> {
        let find = |shelf| self.store.get::<Request>(&name(shelf, request));
        Ok(find("open")?.or(find("closed")?))
    }

    /// Opens `new` requests, in one write.
    pub fn take(&self, mut new: Vec<Request>, keys: &mut Keys) -> Result<()> {
        let mut open = self.lock();
        let next = open.last_key_value().map_or(0, |it| it.0 + 1);
        (next..)
            .zip(&mut new)
            .for_each(|(place, it)| it.place = place);
        let entries = new.iter().map(|it| (name("open", it), json!(it)));
        self.store
            .change(entries.chain([keys.have_arrived(&new)]))?;
        open.extend(new.into_iter().map(|it| (it.place, it)));
        Ok(())
    }

    /// The broker has the last answers of the requests in these `places`.
    pub fn close(&self, places: &[u64]) -> Result<()> {
        let mut open = self.lock();
        let closed = places.iter().filter_map(|place| open.remove(place));
        self.store.change(closed.flat_map(|it| {
            assert!(it.is_over);
            [
                (name("open", &it), Value::Null),
                (name("closed", &it), json!(it)),
            ]
        }))
    }

    fn save(&self, changed: &mut Vec<Request>) -> Result<()> {
        if !changed.is_empty() {
            (self.store).change(changed.iter().map(|it| (name("open", it), json!(it))))?;
            (self.lock()).extend(changed.drain(..).map(|it| (it.place, it)));
        }
        Ok(())
    }

    /// Whether it is a lost reading, and so is a later one of its field. The station may be unable to put
    /// those in order, and then keeps the first that it gets.
    fn yields(&self, request: &Request) -> bool {
        let is_rival =
            |it: &Request| it.reading() == request.reading() && it.is_lost() && !it.is_over;
        request.reading().is_some()
            && request.is_lost()
            && self
                .lock()
                .range(request.place + 1..)
                .any(|it| is_rival(it.1))
    }

    /// Takes one step with each request, or only with the queued ones. Returns whether any has moved,
    /// and why one could not.
    ///
    /// A reading has a write of its own before it is sent, so that any later sending has its date.
    fn advance(
        &self,
        gateway: &Gateway,
        status: &Status,
        asks: bool,
    ) -> Result<(bool, Option<String>)> {
        let (refusals, mut awaits_broker) = (self.refusals.get(), false);
        let is_due = |it: &&Request| !it.is_over && (asks || it.news["fate"] == "queued");
        let due = Vec::from_iter(self.lock().values().filter(is_due).map(|it| it.place));
        let (mut changed, mut held_up, mut trouble) = (Vec::new(), Vec::new(), None);
        let (mut has_moved, mut first_sent, mut has_waited) = (false, None, Vec::new());
        for place in due {
            let (was_unsent, kind) = {
                let request = &self.lock()[&place];
                (request.is_unsent(), request.kind)
            };
            // None overtakes one of its kind that the station has yet to take. A long queue takes
            // turns with the asking.
            if was_unsent
                && (held_up.contains(&kind)
                    || has_moved && first_sent.get_or_insert_with(Instant::now).elapsed() > PAUSE)
            {
                continue;
            }
            let mut request = self.lock()[&place].clone();
            if self.yields(&request) {
                continue;
            }
            let mut saved = request.clone();
            let station = match kind {
                Kind::Input => &gateway.station,
                Kind::Order => &gateway.for_orders,
            };
            if was_unsent {
                let Some(refusals) = refusals else {
                    awaits_broker = true;
                    held_up.push(kind);
                    continue;
                };
                if let Some(error) = refusals.get(&name("open", &request)) {
                    request.refuse_again(error);
                    changed.push(request);
                    continue;
                }
                if request.is_late_correction(status) {
                    self.save(&mut changed)?;
                    request.follow(self.lock().range(..place).map(|it| it.1));
                }
            }
            let last_given = (was_unsent && kind == Kind::Order).then(|| {
                let open = self.lock();
                let earlier = open.range(..place).map(|it| it.1).chain(&changed);
                earlier.filter_map(Request::given).max()
            });
            let in_doubt = (request.date(station, status, last_given.flatten()))
                .and_then(|()| request.unanswered(station));
            if let Ok(Some(in_doubt)) = &in_doubt {
                saved = in_doubt.clone();
                changed.push(saved.clone());
            }
            if was_unsent && request.reading().is_some() || changed.len() >= BATCH {
                self.save(&mut changed)?;
            }
            let may_grow = || {
                let next_run = station.now(true).map_or(Run::MAX, |it| it.run);
                self.lock()
                    .range(..place)
                    .any(|it| it.1.is_overdue(next_run))
            };
            let waits = request.is_stranded() || !has_waited.contains(&kind);
            let wait = if waits { MOMENT } else { Duration::ZERO };
            let error = in_doubt
                .and_then(|_| request.advance(station, wait, may_grow))
                .err();
            if request.is_stranded() && error.is_none() {
                changed.extend((request != saved).then_some(request));
                continue;
            }
            has_waited.extend((waits && !was_unsent).then_some(kind));
            has_moved |= error.is_none() && (was_unsent || request.is_unsent());
            trouble = error.or(trouble);
            // A lost correction waits for the input that it corrects, which may come after it.
            let awaits_input = request.is_correction() && request.is_lost();
            if request.is_unsent() && !request.is_over && !awaits_input {
                held_up.push(request.kind);
            }
            changed.extend((request != saved).then_some(request));
            if !matches!(trouble, None | Some(Error::Refused(_))) {
                break;
            }
        }
        self.save(&mut changed)?;
        let trouble = trouble.map(|it| it.to_string());
        Ok((
            has_moved,
            trouble.or(awaits_broker.then(|| UNGREETED.into())),
        ))
    }
}

/// Sends the open requests to the station in their order, and follows them.
///
/// It asks after each one as soon as the station's state changes. A receipt then has all that the
/// station would forget with its disk, and a loss is told as such, and not as `unknown`.
pub(crate) fn deliver(gateway: &Gateway) -> Result<()> {
    let (mut asked_in, mut ask_at) = (None, Instant::now());
    loop {
        let (mut has_moved, mut trouble) = (false, None);
        if gateway.requests.lock().values().any(|it| !it.is_over) {
            let it = gateway.status()?;
            let state = Some((it.clock.map(|it| it.run), it.last_run, it.recovering));
            let began = Instant::now();
            let asks = asked_in != state || began > ask_at;
            (has_moved, trouble) = gateway.requests.advance(gateway, &it, asks)?;
            if asks {
                // Thousands of open inputs must not keep a rover busy until its next run.
                (asked_in, ask_at) = (state, began + ASK_AGAIN + 10 * began.elapsed());
            }
        }
        gateway.view().report(Part::Delivery, trouble);
        if !has_moved {
            std::thread::sleep(PAUSE);
        }
    }
}

#[test]
fn an_undated_input_that_was_never_sent_is_dated_after_its_store_s_last_commit() {
    use quiet_mesh_client::{RunReport, RunStatus};

    let folder = tempfile::tempdir().unwrap();
    let store = Arc::new(Store::open(folder.path()).unwrap());
    let queued = Request::parse(Kind::Input, br#"{"add": 5, "key": "a"}"#).unwrap();
    let mut sent = Request::parse(Kind::Input, br#"{"add": 5, "key": "b"}"#).unwrap();
    sent.place = 1;
    sent.resume();
    store
        .change([queued, sent].map(|it| (name("open", &it), json!(it))))
        .unwrap();
    // A later commit must not move the date, since this release saves no sending ahead.
    for run in [10, 20] {
        let report = RunReport::without_outcome(0, run, RunStatus::Committed);
        archive::append(&store, &[report], "0").unwrap();
        let requests = Requests::open(store.clone()).unwrap();
        let runs = Vec::from_iter(requests.lock().values().map(|it| it.since.unwrap().run));
        assert_eq!(runs, [11, 0]);
    }
}
