//! What a rover knows of its own starts, on whichever store. The own entry carries it to the next.

use alloc::vec::Vec;
use core::cmp::Ordering;
use core::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::book::entry::Salt;
use crate::book::orders::Moment;
use crate::storage::inputs::holdings::{Holdings, MAX_SPANS};
use crate::storage::outbox::MAX_WAITING;
use crate::storage::store::load;
use crate::{InputNumber, OrderId, Record, Run, Store, StoreError};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lineage<P = Vec<(u64, Run)>, R = Option<Run>> {
    /// What a new rover's entries have, until it has committed a run that counts it.
    pub birthmark: Option<Salt>,
    /// The epoch in which the hardware joined that began this ledger. A store can be moved to other.
    pub hardware: u32,
    /// The latest that took an input, whether or not the ledger still holds it. Oldest first.
    sessions: Vec<SessionNote>,
    /// The latest orders, so that one which is sent again keeps its place. Oldest first.
    orders: Vec<(OrderId, Moment)>,
    /// The sessions from before this hardware's first recovery, each with the run after the last one
    /// that counted the earlier hardware.
    put_off: P,
    /// The latest first run of an input that a backup had, and the store before it lacked.
    revived_through: R,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct SessionNote {
    #[serde(with = "postcard::fixint::le")]
    id: u64,
    /// The serial of its last input, and the first run that was told for that.
    serial: u64,
    first_run: Run,
    /// The [`Record::KeySum`] of a store that has all its keys.
    key_sum: u64,
}

/// Numbers bear on no entry, vote or result.
impl Hash for Lineage {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.birthmark, self.hardware).hash(state);
    }
}

impl Lineage<(), ()> {
    /// Any of its inputs may have come back with a backup.
    pub fn upgraded(self) -> Lineage {
        Lineage {
            birthmark: self.birthmark,
            hardware: self.hardware,
            revived_through: self.sessions.iter().map(|it| it.first_run).max(),
            sessions: self.sessions,
            orders: self.orders,
            put_off: Vec::new(),
        }
    }
}

impl Lineage {
    /// Notes the latest input that its session has taken.
    pub fn note(&mut self, first_run: Run, number: InputNumber, key_sum: u64) {
        self.take(SessionNote {
            id: number.session,
            serial: number.serial,
            first_run,
            key_sum,
        });
    }

    /// Takes what a `later` store knew, whose inputs are `held`.
    pub fn catch_up(&mut self, later: Lineage, held: &Holdings) {
        let revived = self.sessions.iter().filter(|it| {
            let (session, serial) = (it.id, it.serial);
            held.holds(it.first_run, InputNumber { session, serial }) != Some(true)
        });
        self.revived_through = (revived.map(|it| it.first_run).max()).max(later.revived_through);
        self.birthmark = later.birthmark;
        self.hardware = self.hardware.min(later.hardware);
        if !later.put_off.is_empty() {
            self.put_off = later.put_off;
        }
        later.sessions.into_iter().for_each(|it| self.take(it));
        (later.orders.into_iter()).for_each(|(id, given)| self.note_order(id, given));
    }

    /// Has no input of any session so far be due before `run`.
    pub fn put_off(&mut self, run: Run) {
        let sessions = self.sessions.iter().filter(|_| run > 0);
        self.put_off = sessions.map(|it| (it.id, run)).collect();
    }

    /// No input of `session` is due before this run.
    pub fn due_from(&self, session: u64) -> Run {
        let put_off = self.put_off.iter().find(|it| it.0 == session);
        put_off.map_or(0, |it| it.1)
    }

    /// When the order with `id` was given, if `run` was the first that could carry it.
    pub fn moment(&self, id: OrderId, run: Run) -> Moment {
        let mut of_run = self.orders.iter().filter(|it| it.1.run == run);
        let next = of_run.clone().map(|it| it.1.next()).max();
        let known = of_run.find(|it| it.0 == id).map(|it| it.1);
        known.or(next).unwrap_or(Moment { run, place: 0 })
    }

    pub fn note_order(&mut self, id: OrderId, given: Moment) {
        self.orders.retain(|it| it.0 != id);
        self.orders.push((id, given));
        let excess = self.orders.len().saturating_sub(MAX_WAITING);
        self.orders.drain(..excess);
    }

    fn take(&mut self, note: SessionNote) {
        let known = self.sessions.extract_if(.., |it| it.id == note.id);
        let latest = known.filter(|it| it.serial > note.serial).last();
        self.sessions.push(latest.unwrap_or(note));
        let excess = self.sessions.len().saturating_sub(MAX_SPANS);
        self.sessions.drain(..excess);
    }

    /// The order in which two inputs were taken, if it is known.
    pub fn compare(&self, one: InputNumber, other: InputNumber) -> Option<Ordering> {
        let place = |of: InputNumber| self.sessions.iter().position(|it| it.id == of.session);
        match one.session == other.session {
            true => Some(one.serial.cmp(&other.serial)),
            false => Some(place(one)?.cmp(&place(other)?)),
        }
    }

    /// Whether each input of `session` from run `first` on that is still held was on the store that took
    /// the input with `number`.
    pub fn goes_on_from(&self, session: u64, number: InputNumber, first: Run) -> bool {
        let order = self.compare(InputNumber { session, serial: 0 }, number);
        order.is_some_and(Ordering::is_lt) && self.revived_through < Some(first)
    }

    pub fn has_session(&self, session: u64) -> bool {
        self.sessions.iter().any(|it| it.id == session)
    }

    /// The sessions that took an input whose first run is after `run`.
    pub fn sessions_after(&self, run: Run) -> impl Iterator<Item = u64> {
        let later = self.sessions.iter().filter(move |it| it.first_run > run);
        later.map(|it| it.id)
    }

    pub fn forget(&mut self, sessions: &[u64]) {
        self.sessions.retain(|it| !sessions.contains(&it.id));
    }

    /// Whether `store` is sure to have every key that the session of `latest` took up to that input.
    pub fn has_keys(&self, latest: InputNumber, store: &dyn Store) -> Result<bool, StoreError> {
        let key_sum = load(store, Record::KeySum(latest.session))?.unwrap_or(0);
        let mut notes = self.sessions.iter().filter(|it| it.id == latest.session);
        Ok(notes.any(|it| it.serial >= latest.serial && it.key_sum == key_sum))
    }

    /// Whether `store` is known to have other keys of `session` than it took.
    pub fn lacks_keys(&self, session: u64, store: &dyn Store) -> Result<bool, StoreError> {
        let key_sum = load(store, Record::KeySum(session))?.unwrap_or(0);
        Ok((self.sessions.iter()).any(|it| it.id == session && it.key_sum != key_sum))
    }
}
