//! The log's inputs on the disk, and how one is found: by its number for good, and by its key for at
//! least a day. None is held in memory.

use alloc::string::String;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};
use core::ops::Range;

use serde::{Deserialize, Serialize};

use super::key::{Key, hash_key};
use super::{Log, Stamp};
use crate::basics::IS_SMALL;
use crate::storage::store::{Edit, encode, load, require};
use crate::wire::mix::mix;
use crate::{Change, InputNumber, Record, Run, Store, StoreError};

/// A station remembers at least so many keys, however old they are.
pub const KEYS_KEPT: u64 = if IS_SMALL { 64 } else { 1 << 20 };

/// A small station that keeps so many inputs takes no more until some expire, so that its store has room for runs.
pub(super) const MOST_INPUTS: u64 = 400;

/// The value of a [`Record::Input`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Logged {
    /// Its number.
    pub number: InputNumber,
    /// Its key.
    pub key: Key,
    /// Its field's name.
    pub field: String,
    /// With a reading's value as rows hold it.
    pub change: Change,
    /// Its first sending. One that takes the place of a lost input begins afresh.
    pub since: Stamp,
    /// Its very first sending, which orders readings, and ties a correction to its season.
    pub given: Given,
    /// The first run, as it was acknowledged.
    pub told: Run,
    /// The first run whose entry holds it. That is earlier after a wrong clock, and later for hardware
    /// that had to wait for its id.
    pub due: Run,
    /// Whether it is still held.
    pub state: State,
    /// If the clock of its `since` was not proven: the earliest run that can truly have been the next.
    pub earliest: Option<Run>,
    /// The season that the log was in as it took the input. Its runs do not show that at a stray rover.
    /// A correction that came just before the first commit of a season has that one.
    pub season: Option<u32>,
    /// For a total, the [revision](super::makeup) that it goes on from.
    pub revision: u32,
    /// If it came while the log could not tell whether it had lost keys, and did not say that it was a resend:
    /// the earliest that its key can have been sent. A dropped one has that only if a row may have such a sending.
    pub key_since: Option<Stamp>,
    /// For a correction that came behind a total which no run had counted: the tally that it took from.
    pub corrected: Option<u32>,
}

/// Whether an input is still held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// It is counted or pending.
    Held,
    /// This log will never enter it.
    Dropped {
        /// The commit that dropped it.
        run: Run,
        /// Whether it is sure not to be in the row.
        is_void: bool,
        /// Whether it has been sent again or given up, and so is no longer listed.
        is_settled: bool,
    },
    /// The log's other copy had it counted, and this one keeps only its key and its number.
    Counted {
        /// A run that has it.
        run: Run,
    },
}

/// When an input was first acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Given {
    /// Its first run then.
    pub run: Run,
    /// Its number then, if that is known.
    pub number: Option<InputNumber>,
}

/// The inputs of one start, up to any failed write or pause. Each that has ended is a [`Record::Session`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Session {
    /// Its part of their numbers.
    pub id: u64,
    /// The place of the first.
    pub first: u64,
    /// How many it took.
    pub taken: u64,
    /// The first runs for which no other start can have taken an input.
    pub sole_runs: Range<Run>,
    /// The one before.
    pub previous: Option<u64>,
}

/// Numbers bear on no entry, vote or result.
impl Hash for Session {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl Hash for Given {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.run.hash(state);
    }
}

impl Session {
    /// Leads from the `number` of an input that another log took to its `place` in this one.
    pub(super) fn of_one(number: InputNumber, place: u64) -> Self {
        Session {
            id: mix(!number.session, number.serial),
            first: place,
            taken: 1,
            ..Session::default()
        }
    }

    /// The number of its last input. Only a session that has taken one is saved.
    pub(super) fn last(&self) -> InputNumber {
        let (session, serial) = (self.id, self.taken - 1);
        InputNumber { session, serial }
    }
}

impl Given {
    /// Whether it is sure not to have come before `other`.
    pub(crate) fn follows(self, other: Given) -> bool {
        match self.number.zip(other.number) {
            Some((own, other)) if own.session == other.session => own.serial >= other.serial,
            _ => self.run > other.run,
        }
    }
}

/// The [`Record::Key`] that leads to a [`Record::Input`], if that has a key.
pub fn index_of((record, bytes): &(Record, Vec<u8>)) -> Option<(Record, Vec<u8>)> {
    let Record::Input(place) = record else {
        return None;
    };
    let hash = record.decode::<Logged>(bytes).ok()?.key.hash()?;
    Some(encode(Record::Key(hash), place))
}

impl Log {
    /// The input at `place`. A write that failed, or is under way, may have left a later state there.
    pub(crate) fn get(&self, place: u64, store: &dyn Store) -> Result<Option<Logged>, StoreError> {
        let mut logged = load::<Logged>(store, Record::Input(place))?.filter(|_| place < self.len);
        if let Some(it) = &mut logged
            && matches!(it.state, State::Dropped { run, is_settled: false, .. } if Some(run) > self.dropped_in)
        {
            it.state = State::Held;
        }
        Ok(logged)
    }

    /// The latest input whose key has this `hash`, and its place.
    pub(crate) fn find(
        &self,
        hash: u64,
        store: &dyn Store,
    ) -> Result<Option<(u64, Logged)>, StoreError> {
        let Some(place) = load(store, Record::Key(hash))? else {
            return Ok(None);
        };
        let logged = self.get(place, store)?;
        Ok((logged.filter(|it| it.key.hash() == Some(hash))).map(|it| (place, it)))
    }

    pub(crate) fn find_key(
        &self,
        key: &str,
        store: &dyn Store,
    ) -> Result<Option<(u64, Logged)>, StoreError> {
        let found = self.find(hash_key(key), store)?;
        Ok(found.filter(|it| it.1.key.is(key)))
    }

    /// The place of the input with this `number`, if the log has taken it.
    pub(crate) fn place_of_number(
        &self,
        number: InputNumber,
        store: &dyn Store,
    ) -> Result<Option<u64>, StoreError> {
        let session = match number.session == self.session.id {
            true => Some(self.session.clone()),
            false => load::<Session>(store, Record::Session(number.session))?,
        };
        if let Some(session) = session.filter(|it| number.serial < it.taken) {
            return Ok(Some(session.first + number.serial));
        }
        let alone = Record::Session(Session::of_one(number, 0).id);
        Ok(load::<Session>(store, alone)?.map(|it| it.first))
    }

    /// The session that no start had. Each of its inputs with no key is a sum: it stands for the pending
    /// ones of earlier sessions that have no record, from its since to that of the next sum.
    pub(super) fn sums(&self, store: &dyn Store) -> Result<Option<Session>, StoreError> {
        let mut session = self.session.clone();
        while session.sole_runs.start < Run::MAX || session.taken == 0 {
            let Some(previous) = session.previous else {
                return Ok(None);
            };
            session = require(store, Record::Session(previous))?;
        }
        Ok(Some(session))
    }

    /// The state of an input with this `first_run` whose `place` has no record. Only a held input's
    /// record expires, but a sum may stand for it.
    pub(super) fn state_of_unrecorded(
        &self,
        (place, first_run): (u64, Run),
        store: &dyn Store,
    ) -> Result<State, StoreError> {
        let mut state = State::Held;
        if let Some(sums) = self.sums(store)?.filter(|it| place < it.first) {
            for place in sums.first..sums.first + sums.taken {
                let stands_for_it = |it: &Logged| it.key == Key::None && it.since.run <= first_run;
                state =
                    (self.get(place, store)?.filter(stands_for_it)).map_or(state, |it| it.state);
            }
        }
        Ok(state)
    }

    /// Whether the log is sure to have taken every input that was acknowledged with `first_run`.
    pub(crate) fn has_all(&self, first_run: Run, store: &dyn Store) -> Result<bool, StoreError> {
        let mut session = self.session.clone();
        while let Some(previous) = session.previous
            && first_run < session.sole_runs.start
        {
            session = require(store, Record::Session(previous))?;
        }
        Ok(session.sole_runs.contains(&first_run))
    }

    /// Whether an input that was due in `run` may be void.
    pub(crate) fn may_have_void(&self, run: Run, store: &dyn Store) -> Result<bool, StoreError> {
        if !self.void_runs.contains(&run) {
            return Ok(false);
        }
        // Inputs expire in order, so none of that run has while an earlier one is kept.
        let mut may_have_expired = self.kept_from > 0;
        for place in self.kept_from..self.len {
            let Some(it) = self.get(place, store)? else {
                return Ok(true);
            };
            if it.due == run && matches!(it.state, State::Dropped { is_void: true, .. }) {
                return Ok(true);
            }
            may_have_expired &= it.due >= run;
        }
        Ok(may_have_expired)
    }

    /// The place before which no input is pending.
    pub(crate) fn first_pending(&self, store: &dyn Store) -> Result<u64, StoreError> {
        for place in (self.kept_from..self.len).rev() {
            match self.get(place, store)? {
                Some(it) if it.state != State::Held || Some(it.due) > self.row.run => {}
                _ => return Ok(place + 1),
            }
        }
        Ok(self.kept_from)
    }

    /// Takes a dropped input off the list.
    pub(crate) fn settle(&mut self, place: u64, edit: &mut Edit) -> Result<(), StoreError> {
        if let Some(mut logged) = self.get(place, edit)?
            && let State::Dropped { is_settled, .. } = &mut logged.state
        {
            self.dropped = self.dropped.saturating_sub((!*is_settled).into());
            *is_settled = true;
            edit.set(Record::Input(place), &logged);
        }
        while !self.dropped_places.is_empty() && !self.is_listed(self.dropped_places.start, edit)? {
            self.dropped_places.start += 1;
        }
        Ok(())
    }

    /// Counts the listed inputs afresh, since a write that failed may have settled some.
    pub(crate) fn count_dropped(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        self.dropped = 0;
        for place in self.dropped_places.clone() {
            self.dropped += u64::from(self.is_listed(place, store)?);
        }
        Ok(())
    }

    fn is_listed(&self, place: u64, store: &dyn Store) -> Result<bool, StoreError> {
        Ok(self.get(place, store)?.is_some_and(|it| it.is_listed()))
    }

    /// Lets up to `most` counted inputs go that were due before run `before`, and that `kept` others
    /// have followed, which for a key must be keys. Dropped ones stay, so that their numbers are not taken for counted.
    pub(crate) fn expire(
        &mut self,
        (before, kept): (Run, u64),
        most: u64,
        edit: &mut Edit,
    ) -> Result<(), StoreError> {
        // Only what a saved watermark covers is erased, since this write may land and be told as failed.
        for place in self.erased_to..self.kept_from {
            if let Some(logged) = self.get(place, edit)?.filter(|it| !it.is_dropped()) {
                edit.erase(Record::Input(place));
                if let Some(key) = logged.key.hash().map(Record::Key)
                    && load(edit, key)? == Some(place)
                {
                    edit.erase(key);
                }
            }
        }
        self.erased_to = self.kept_from;
        let end = self.len.saturating_sub(kept);
        for place in self.keyless_from..end.min(self.keyless_from + most) {
            if let Some(logged) = self.get(place, edit)?.filter(|it| !it.is_dropped()) {
                // Nobody asks after a total by its place.
                let is_young =
                    logged.due >= before && !matches!(logged.change, Change::Total { .. });
                if is_young || Some(logged.due) > self.row.run {
                    break;
                } else if logged.key == Key::None {
                    edit.erase(Record::Input(place));
                }
            }
            self.keyless_from = place + 1;
        }
        for place in self.kept_from..self.keyless_from.min(self.kept_from + most) {
            if let Some(logged) = self.get(place, edit)?.filter(|it| it.key != Key::None) {
                if self.keys <= kept {
                    break;
                } else if !logged.is_dropped() {
                    let (epoch, run) = (logged.since.epoch, logged.due);
                    self.raise_watermark(Stamp { epoch, run });
                }
                self.keys -= 1;
            }
            self.kept_from = place + 1;
        }
        Ok(())
    }
}

impl Logged {
    /// No sending of it that the log knows of came before this.
    pub(super) fn first_sent(&self) -> Stamp {
        let run = self.earliest.unwrap_or(self.since.run).min(self.given.run);
        Stamp { epoch: 0, run }
    }

    /// The only season that may count it, if it is a total or a correction.
    pub(super) fn own_season(&self) -> Option<u32> {
        match self.change {
            Change::Total { season, .. } => Some(season),
            Change::Subtract(_) => self.season,
            Change::Add(_) | Change::Set(_) | Change::Clear => None,
        }
    }

    pub(crate) fn is_dropped(&self) -> bool {
        matches!(self.state, State::Dropped { .. })
    }

    pub(crate) fn is_void(&self) -> bool {
        matches!(self.state, State::Dropped { is_void: true, .. })
    }

    pub(crate) fn is_listed(&self) -> bool {
        matches!(self.state, State::Dropped { is_settled, .. } if !is_settled)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryStore, Write};

    const KEPT: u64 = 50;
    const DAY: Run = 10;

    /// Logs so many inputs in each of 100 runs, which are counted up to `counted`. The first have `keys`.
    /// Returns the age of the
    /// youngest that is gone, and how many records are left.
    fn forget(per_run: u64, counted: Run, keys: u64) -> (Option<Run>, usize) {
        let (mut log, mut store) = (Log::default(), MemoryStore::default());
        for run in 0..100 {
            let mut edit = Edit::of(&store);
            for place in log.len..log.len + per_run {
                let input = Logged {
                    number: InputNumber {
                        session: 0,
                        serial: place,
                    },
                    key: if place < keys {
                        Key::Text(format!("{place}"))
                    } else {
                        Key::None
                    },
                    field: String::new(),
                    change: Change::Add(1),
                    since: Stamp { epoch: 0, run },
                    given: Given { run, number: None },
                    told: run,
                    due: run,
                    state: State::Held,
                    earliest: None,
                    season: None,
                    revision: 0,
                    key_since: None,
                    corrected: None,
                };
                edit.set(Record::Input(place), &input);
                if let Some(hash) = input.key.hash() {
                    edit.set(Record::Key(hash), &place);
                    log.keys += 1;
                }
            }
            (log.len, log.row.run) = (log.len + per_run, Some(run.min(counted)));
            let saved = log.clone();
            (log.expire((run.saturating_sub(DAY), KEPT), 2 * per_run, &mut edit)).unwrap();
            let write = Write::from_iter(edit.changes);
            store.put(&write).unwrap();
            // The write may be told as failed.
            let is_known = |place| {
                saved
                    .find_key(&format!("{place}"), &store)
                    .unwrap()
                    .is_some()
            };
            let is_refused = |place| {
                saved.is_within_watermark(Stamp {
                    epoch: 0,
                    run: place / per_run,
                })
            };
            assert!((0..log.len.min(keys)).all(|place| is_known(place) || is_refused(place)));
        }
        let youngest = log.erased_to.checked_sub(1).map(|it| 99 - it / per_run);
        (youngest, store.0.len())
    }

    #[test]
    fn a_key_goes_only_once_it_is_counted_and_a_day_and_many_others_have_followed() {
        assert_eq!(
            forget(1, 99, u64::MAX),
            (Some(KEPT + 1), 2 * (KEPT as usize + 1))
        );
        assert_eq!(
            forget(20, 99, u64::MAX),
            (Some(DAY + 2), 2 * 20 * (DAY as usize + 2))
        );
        assert_eq!(forget(20, 30, u64::MAX).0, Some(69));
        assert_eq!(forget(20, 99, 5), (None, 2 * 5 + 20 * (DAY as usize + 1)));
    }
}
