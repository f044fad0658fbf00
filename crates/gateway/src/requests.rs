//! The inputs and orders that the gateway has taken on.
//!
//! A request is on the disk before the broker is told that it arrived. It stays open until the
//! broker has its last answer, and its key is kept for good, so no repeat reaches the station.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use quiet_mesh_client::{Error, Run, StationId, Status};
use quiet_mesh_core::Receipt;
use serde_json::{Value, json};

use crate::clock::Reading;
use crate::open_requests::{OpenRequests, Sampler, Set};
use crate::request::{Kind, Request};
use crate::store::Store;
use crate::view::Part;
use crate::{Gateway, ROVER, archive, old_keys};

/// A fate can change while the status stays, as when a slow disk saves an outcome.
const ASK_AGAIN: Duration = Duration::from_secs(2);

/// The most answers of the station that one write saves.
const BATCH: usize = 64;

const PAUSE: Duration = Duration::from_millis(100);

/// A pass through a queue that is held up takes about a two-hundredth of this for each request.
const REST_FOR_EACH: Duration = Duration::from_micros(100);

/// A station that is shut out says so only to one who waits. A pass does for one request of each kind.
const MOMENT: Duration = Duration::from_millis(1);

/// A date names the last waiting reading of so many fields.
const WAITING_READINGS: usize = 8;

/// The name in the store of how many requests it has taken.
const TAKEN: &str = "taken";

pub(crate) struct Requests {
    store: Arc<Store>,
    /// The store has the same, under `open/`.
    open: Mutex<OpenRequests>,
    taken: AtomicU64,
}

fn name(shelf: &str, request: &Request) -> String {
    name_of_key(shelf, request.kind, &request.key)
}

fn name_of_key(shelf: &str, kind: Kind, key: &str) -> String {
    format!("{shelf}/{}", json!([kind, key]))
}

/// The kind whose order it keeps. A total keeps its place among the corrections.
fn lane(request: &Request) -> Kind {
    match request.kind {
        Kind::Total => Kind::Input,
        kind => kind,
    }
}

/// The places of the totals that two greater ones of their season and revision follow, with no other input
/// between. The second is kept in case the greatest is refused.
fn superseded_totals(open: &OpenRequests) -> Vec<u64> {
    let Some(first) = open.places(Set::UnderWay(Kind::Total)).first() else {
        return Vec::new();
    };
    let (mut greatest, mut places) = (BTreeMap::<_, [u32; 2]>::new(), Vec::new());
    for (_, request) in open.range(first..).rev().filter(|it| !it.1.is_over) {
        if let Some(total) = request.total() {
            let two = greatest
                .entry((total.field.as_deref(), total.season, total.revision))
                .or_default();
            match total.total < two[0] {
                true => places.push(request.place),
                false => two[0] = total.total,
            }
            two.sort_unstable();
        } else if request.kind == Kind::Input {
            greatest.retain(|&(field, ..), _| field != request.field());
        }
    }
    places
}

impl Requests {
    pub fn open(store: Arc<Store>) -> Result<Self> {
        let requests = Requests {
            store: store.clone(),
            open: Mutex::default(),
            taken: store.get::<u64>(TAKEN)?.unwrap_or(0).into(),
        };
        let (fleet, _): (String, StationId) = store.get(ROVER)?.unwrap_or_default();
        let mut changed = Vec::new();
        let after_commit = archive::last_commit(&store)?.map_or(0, |it| it + 1);
        for mut request in store.under::<Request>("open/")? {
            request.load();
            if request.since.is_none() {
                // The releases that saved no date saved each sending before they made it.
                let mut since = old_keys::since(&store, &fleet, &request)?.unwrap_or_default();
                if request.has_no_sending() || request.kind == Kind::Order {
                    since.run = since.run.max(after_commit);
                }
                request.since = Some(since);
                changed.push(request.clone());
            }
            if request.is_unsent() && !request.is_over {
                requests.recall_refusal(&fleet, &mut request)?;
            }
            requests.lock().insert(request);
        }
        requests.save(&mut changed)?;
        Ok(requests)
    }

    /// Ends a `request` whose key an earlier release has refused.
    pub fn recall_refusal(&self, fleet: &str, request: &mut Request) -> Result<()> {
        old_keys::refusal(&self.store, fleet, request)?.inspect(|it| request.refuse_again(it));
        Ok(())
    }

    pub fn taken(&self) -> u64 {
        self.taken.load(Relaxed)
    }

    /// The [digest](Request::digest) of each field's last reading, if the station has yet to take that.
    pub fn waiting_readings(&self) -> Vec<String> {
        let open = self.lock();
        let waiting = (open.last_readings()).filter(|it| it.is_unsent() && !it.is_over);
        waiting
            .take(WAITING_READINGS)
            .map(Request::digest)
            .collect()
    }

    pub fn lock(&self) -> MutexGuard<'_, OpenRequests> {
        self.open.lock().expect("a panic ends the gateway")
    }

    /// The request that first came with the same key.
    pub fn first(&self, request: &Request) -> Result<Option<Request>> {
        // One that is open has what only this process knows of it.
        let with_memory = |saved: Request| {
            let open = self.lock().get(&saved.place).cloned();
            open.filter(|it| (it.kind, &it.key) == (saved.kind, &saved.key))
                .unwrap_or(saved)
        };
        Ok(self.find(request.kind, &request.key)?.map(with_memory))
    }

    pub fn find(&self, kind: Kind, key: &str) -> Result<Option<Request>> {
        let find = |shelf| self.store.get::<Request>(&name_of_key(shelf, kind, key));
        Ok(find("open")?.or(find("closed")?))
    }

    /// Opens `new` requests, in one write. One that mends an open request keeps the place of that.
    pub fn take(&self, mut new: Vec<Request>) -> Result<()> {
        if new.is_empty() {
            return Ok(());
        }
        let mut open = self.lock();
        let mut next = open.last_key_value().map_or(0, |it| it.0 + 1)..;
        for request in &mut new {
            match open.get(&request.place) {
                Some(old) if (old.kind, &old.key) == (request.kind, &request.key) => {
                    request.edition = old.edition + 1;
                }
                _ => request.place = next.next().expect("the range has no end"),
            }
        }
        let taken = self.taken() + new.len() as u64;
        let mut changes = Vec::from_iter(new.iter().map(|it| (name("open", it), json!(it))));
        new.into_iter().for_each(|it| open.insert(it));
        for place in superseded_totals(&open) {
            changes.extend(
                open.remove(place)
                    .map(|it| (name("open", &it), Value::Null)),
            );
        }
        changes.push((TAKEN.into(), json!(taken)));
        // A write that fails ends the gateway, which must send nothing that it has not saved.
        self.store
            .change(changes)
            .inspect_err(|_| *open = OpenRequests::default())?;
        self.taken.store(taken, Relaxed);
        Ok(())
    }

    /// The broker has the last answers of the requests in these `places`.
    pub fn close(&self, places: &[u64]) -> Result<()> {
        let mut open = self.lock();
        let closed = places.iter().filter_map(|&place| open.remove(place));
        self.store.change(closed.flat_map(|it| {
            assert!(it.is_over);
            [
                (name("open", &it), Value::Null),
                (name("closed", &it), json!(it)),
            ]
        }))
    }

    /// With no broker, nobody is owed the last answer of an order. The console finds it among the closed ones.
    fn close_orders(&self) -> Result<()> {
        let done = Vec::from_iter(self.lock().places(Set::Over(Kind::Order)).clone());
        if !done.is_empty() {
            self.close(&done)?;
        }
        Ok(())
    }

    /// Leaves out a request that a repeat has mended meanwhile.
    fn save(&self, changed: &mut Vec<Request>) -> Result<()> {
        let mut open = self.lock();
        changed.retain(|it| {
            open.get(&it.place)
                .is_some_and(|now| now.edition == it.edition)
        });
        if !changed.is_empty() {
            (self.store).change(changed.iter().map(|it| (name("open", it), json!(it))))?;
            changed.drain(..).for_each(|it| open.insert(it));
        }
        Ok(())
    }

    /// Copies the station's new keys, but for those of its own requests.
    fn compare_keys(&self, gateway: &Gateway, status: &Status) -> Result<()> {
        let Some(mut listing) = gateway.keys.list(&gateway.station, status)? else {
            return Ok(());
        };
        for request in self.lock().values().filter(|it| it.kind == Kind::Input) {
            listing.digests.remove(&request.digest());
        }
        gateway.keys.copy(&listing)
    }

    /// Whether it is a lost reading, and so is a later one of its field. The station may be unable to put
    /// those in order, and then keeps the first that it gets.
    fn yields(&self, request: &Request) -> bool {
        let has_rival = |field| {
            (self.lock().readings_after(field, request.place)).any(|it| it.is_lost() && !it.is_over)
        };
        request.is_lost() && request.reading().is_some_and(has_rival)
    }

    /// The places of those that are not over.
    fn under_way(&self) -> BTreeSet<u64> {
        let open = self.lock();
        let places = Kind::ALL.map(|kind| open.places(Set::UnderWay(kind)));
        places.into_iter().flatten().copied().collect()
    }

    /// The same as [`Self::advance`] for the queued requests and a `sample`. Also returns whether any of that has changed.
    fn advance_with_sample(
        &self,
        gateway: &Gateway,
        status: &Status,
        sample: BTreeSet<u64>,
    ) -> Result<((bool, Option<String>), bool)> {
        let open = self.lock();
        let queued = open.places(Set::Queued);
        let before = Vec::from_iter(
            sample
                .difference(queued)
                .flat_map(|it| open.get(it).cloned()),
        );
        let due = queued | &sample;
        drop(open);
        let progress = self.advance(gateway, status, due)?;
        let open = self.lock();
        Ok((
            progress,
            before.iter().any(|it| open.get(&it.place) != Some(it)),
        ))
    }

    /// Takes one step with each request that is `due`. Returns whether any has moved, and why one could not.
    ///
    /// A reading has a write of its own before it is sent, so that any later sending has its date.
    fn advance(
        &self,
        gateway: &Gateway,
        status: &Status,
        due: BTreeSet<u64>,
    ) -> Result<(bool, Option<String>)> {
        let (mut changed, mut held_up, mut trouble) = (Vec::new(), Vec::new(), None);
        let (mut has_moved, mut first_sent, mut has_waited) = (false, None, Vec::new());
        // The queues of orders that the station has no room in, and the places of the orders that wait for it.
        let (mut full, mut passed) = (BTreeSet::new(), Vec::new());
        for place in due {
            // A total makes way for greater ones.
            let Some((was_unsent, kind, is_late, queue)) = self.lock().get(&place).map(|it| {
                let is_late = it.is_unsent() && it.is_late_correction(status);
                (it.is_unsent(), lane(it), is_late, it.queue())
            }) else {
                continue;
            };
            // None overtakes one of its kind that the station has yet to take. A long queue takes
            // turns with the asking.
            let must_wait = was_unsent
                && (held_up.contains(&kind)
                    || has_moved && first_sent.get_or_insert_with(Instant::now).elapsed() > PAUSE);
            if must_wait && !is_late {
                continue;
            }
            if was_unsent && queue.is_some_and(|it| full.contains(&it)) {
                passed.push(place);
                continue;
            }
            let Some(mut request) = self.lock().get(&place).cloned() else {
                continue;
            };
            let mut saved = request.clone();
            // What covers it may be counted before its turn comes.
            if is_late {
                self.save(&mut changed)?;
                let now = gateway.status()?.resend.and_then(|it| it.date);
                request.follow(self.lock().range(..place).map(|it| it.1), now);
            }
            if must_wait {
                changed.extend((request != saved).then_some(request));
                continue;
            }
            if gateway.keys.doubt().is_none() {
                request.trust();
            }
            // A refusal is for good, so a correction waits for any addition that may be about to be called lost.
            if was_unsent && request.is_correction() && !request.is_lost() {
                self.save(&mut changed)?;
                let status = gateway.status()?;
                let next_run = Reading::of(&status).map_or(Run::MAX, |it| it.next_run);
                let may_grow = self
                    .lock()
                    .range(..place)
                    .any(|it| it.1.is_overdue(next_run));
                let is_dated = request.date_if_covered(&status) && request.date_if_bare(&status);
                if !is_dated || may_grow && request.may_not_fit(&status) {
                    held_up.push(kind);
                    changed.extend((request != saved).then_some(request));
                    continue;
                }
            }
            if self.yields(&request) {
                continue;
            }
            let station = match kind {
                Kind::Input | Kind::Total => &gateway.station,
                Kind::Order => &gateway.for_orders,
            };
            // No run would ever end an order to a rover that has left the fleet. If this fails, so does what follows.
            if let Some((_, id)) = request
                .offered()
                .filter(|it| gateway.view().is_retired(it.0))
            {
                _ = station.withdraw(id);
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
            let waits = request.is_stranded() || !has_waited.contains(&kind);
            let wait = if waits { MOMENT } else { Duration::ZERO };
            let error = in_doubt.and_then(|_| request.advance(station, wait)).err();
            if request.is_stranded() && error.is_none() {
                changed.extend((request != saved).then_some(request));
                continue;
            }
            has_waited.extend((waits && !was_unsent).then_some(kind));
            has_moved |= error.is_none() && (was_unsent || request.is_unsent());
            let got =
                |name| was_unsent && matches!(&error, Some(Error::Refused(it)) if it.error == name);
            // A station with only one file for its log offers an urgent order all the same, and takes no other.
            let goes_out = got("not-saved") && request.queue().is_some_and(|it| it.1);
            let full_queue = request.queue().filter(|_| got("busy") || got("not-saved"));
            trouble = error.or(trouble);
            if goes_out || was_unsent && !request.is_unsent() && request.queue().is_some() {
                passed.retain(|place| {
                    let latest = changed
                        .iter()
                        .rfind(|it: &&Request| it.place == *place)
                        .cloned();
                    let Some(mut earlier) = latest.or_else(|| self.lock().get(place).cloned())
                    else {
                        return false;
                    };
                    let yields = earlier.give_way_to(&request);
                    changed.extend(yields.then_some(earlier));
                    !yields
                });
            }
            // A lost correction waits for the input that it corrects, which may come after it.
            let awaits_input = request.is_correction() && request.is_lost();
            let awaits_season = request.total().is_some_and(|it| it.season > status.season);
            if let Some(queue) = full_queue {
                full.extend((!goes_out).then_some(queue));
                passed.extend((!goes_out).then_some(place));
            } else if request.is_unsent() && !request.is_over && !awaits_input && !awaits_season {
                held_up.push(kind);
            }
            changed.extend((request != saved).then_some(request));
            if !matches!(trouble, None | Some(Error::Refused(_))) {
                break;
            }
        }
        self.save(&mut changed)?;
        Ok((has_moved, trouble.map(|it| it.to_string())))
    }
}

/// Sends the open requests to the station in their order, and follows them.
///
/// It asks after each one as soon as the station's state changes. A receipt then has all that the
/// station would forget with its disk, and a loss is told as such, and not as `unknown`. In between it asks
/// after a sample, and after all if that has news.
pub(crate) fn deliver(gateway: &Gateway) -> Result<()> {
    let (mut asked_in, mut ask_at) = (None, Instant::now());
    let (requests, mut sampler) = (&gateway.requests, Sampler::default());
    // While nothing new is taken, a queue that is held up rests until then.
    let (mut rest, mut trouble) = (None, None);
    loop {
        let mut has_moved = false;
        let is_under_way = |&kind: &Kind| !requests.lock().places(Set::UnderWay(kind)).is_empty();
        let has_requests = Kind::ALL.iter().any(is_under_way);
        trouble.take_if(|_| !has_requests);
        let now = gateway.dates().latest().map(Receipt::since);
        let status = (has_requests || gateway.keys.is_behind(now)).then(|| gateway.status());
        // With nothing to send, a station that is off holds nothing up.
        if let Some(it) = status.filter(|it| has_requests || it.is_ok()).transpose()? {
            requests.compare_keys(gateway, &it)?;
            let state = Some((it.clock.map(|it| it.run), it.last_run, it.recovering));
            let (began, taken) = (Instant::now(), requests.taken());
            if asked_in != state {
                (has_moved, trouble) = requests.advance(gateway, &it, requests.under_way())?;
                // Thousands of open inputs must not keep a rover busy until its next run.
                (asked_in, ask_at) = (state, began + ASK_AGAIN + 10 * began.elapsed());
                rest = None;
            } else if rest.is_none_or(|(taken_then, until)| taken != taken_then || began >= until) {
                let mut sample = BTreeSet::new();
                if began > ask_at {
                    (sample, ask_at) = (sampler.draw(&requests.lock()), began + ASK_AGAIN);
                }
                let (progress, has_news) = requests.advance_with_sample(gateway, &it, sample)?;
                (has_moved, trouble) = progress;
                // So a lost request is not sent again ahead of an earlier one that is lost too.
                asked_in.take_if(|_| has_news);
                let queued = requests.lock().places(Set::Queued).len() as u32;
                rest = (!has_moved).then(|| (taken, began + queued * REST_FOR_EACH));
            }
        }
        if !gateway.has_broker {
            requests.close_orders()?;
        }
        gateway.view().report(Part::Delivery, trouble.clone());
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
