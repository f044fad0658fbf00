//! Which inputs a disk has taken: by number for good, and by key for at least a day.

use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use crate::storage::store::{KEY_GENERATIONS, checked, decode, encode, load, require};
use crate::wire::mix::mix;
use crate::{Change, InputNumber, MemoryStore, Receipt, Record, Run, Store, StoreError};

/// A station remembers at least so many keys, however old they are.
pub const KEYS_KEPT: u64 = 1 << 20;

/// The hash of a key, or of a field's name.
pub(crate) type NameHash = [u8; 16];

/// The value of [`Record::Index`], which is part of every write.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Index {
    pub session: Session,
    /// The keys ever taken.
    pub keys: u64,
    generation: Generation,
    /// Every key with this first run or a later one is still on the disk.
    pub keys_from: Run,
}

/// The inputs of one start, up to any failed write, long pause or new generation of keys. Each earlier one is a
/// [`Record::Session`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Session {
    pub id: u64,
    /// The disk holds the serials below this.
    pub taken: u64,
    /// The first runs for which no other disk can have taken an input.
    pub sole_runs: Range<Run>,
    pub previous: Option<u64>,
}

/// Keys are filed in generations, so that they can expire with no list of their ages.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Generation {
    number: u8,
    first_run: Run,
    keys_before: u64,
}

/// The value of a [`Record::Key`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Keyed {
    pub key: NameHash,
    pub field: NameHash,
    pub change: Change,
    pub first_run: Run,
    pub number: InputNumber,
}

impl Keyed {
    /// Tells it from any other time that a key was taken.
    pub fn id(&self) -> u64 {
        mix(
            mix(short(self.key), self.number.session),
            self.number.serial,
        )
    }

    /// A key that `is_here` may be left by a write that failed. Only one that was synced is kept for
    /// another store.
    pub fn receipt(self, is_here: bool) -> Receipt {
        Receipt {
            is_firsthand: !is_here,
            ..Receipt::new(self.first_run, self.number, None)
        }
    }
}

impl Index {
    /// Whether the disk holds the input with this number.
    pub fn holds(&self, number: InputNumber, store: &dyn Store) -> Result<bool, StoreError> {
        if number.session == self.session.id {
            return Ok(number.serial < self.session.taken);
        }
        let session = load::<Session>(store, Record::Session(number.session))?;
        Ok(session.is_some_and(|session| number.serial < session.taken))
    }

    /// Whether the disk is sure to hold every input that was acknowledged with `first_run`.
    pub fn holds_all(&self, first_run: Run, store: &dyn Store) -> Result<bool, StoreError> {
        let mut session = self.session.clone();
        while let Some(previous) = session.previous
            && first_run < session.sole_runs.start
        {
            session = require(store, Record::Session(previous))?;
        }
        Ok(session.sole_runs.contains(&first_run))
    }

    /// The latest input with `key`.
    pub fn find(&self, key: NameHash, store: &dyn Store) -> Result<Option<Keyed>, StoreError> {
        let mut latest: Option<Keyed> = None;
        for age in [0, 1] {
            // A write that failed may have left a key behind, but not its number.
            if let Some(keyed) = load::<Keyed>(store, self.record(key, age))?
                && keyed.key == key
                && latest.is_none_or(|latest| latest.first_run < keyed.first_run)
                && self.holds(keyed.number, store)?
            {
                latest = Some(keyed);
            }
        }
        Ok(latest)
    }

    /// Where `key` is filed, `age` generations ago.
    pub fn record(&self, key: NameHash, age: u8) -> Record {
        let generation = (self.generation.number + KEY_GENERATIONS - age) % KEY_GENERATIONS;
        Record::Key(generation, short(key))
    }

    /// Lets the older generation go, once the newer alone has a day's keys and [`KEYS_KEPT`].
    /// Returns whether it does.
    pub fn expire(&mut self, next_run: Run, runs_per_day: Run) -> bool {
        let newer = self.generation;
        let is_full =
            self.keys - newer.keys_before >= KEYS_KEPT && next_run > newer.first_run + runs_per_day;
        if is_full {
            self.keys_from = self.keys_from.max(newer.first_run + 1);
            self.generation = Generation {
                number: (newer.number + 1) % KEY_GENERATIONS,
                first_run: next_run,
                keys_before: self.keys,
            };
        }
        is_full
    }
}

/// One time that a store took a key.
pub struct Taking(Keyed);

impl Taking {
    /// That in a [`Record::Key`] or a [`Record::LostKey`]. None if it is damaged.
    pub fn read((record, bytes): &(Record, Vec<u8>)) -> Option<Self> {
        let (_, value) = checked(*record, bytes).ok()?;
        decode(*record, value).ok().map(Taking)
    }

    /// Tells it from any other.
    pub fn id(&self) -> u64 {
        self.0.id()
    }

    /// Whether `store` has its input, and its key has not expired.
    pub fn is_held(&self, store: &dyn Store) -> Result<bool, StoreError> {
        let own = require::<Index>(store, Record::Index)?.find(self.0.key, store)?;
        Ok(own.is_some_and(|it| it.number == self.0.number))
    }

    /// Adds to `write` what files it in a store that has taken the place of the one that took it, unless
    /// it is filed already. `saved` reads that store.
    pub fn file_as_lost(
        &self,
        write: &mut MemoryStore,
        saved: impl Fn(Record) -> Result<Option<Vec<u8>>, StoreError>,
    ) -> Result<(), StoreError> {
        let get = |record| match write.0.get(&record) {
            Some(bytes) => Ok(Some(bytes.clone())),
            None => saved(record),
        };
        let mut places = lost_keys(self.0.key);
        let place = loop {
            let place = places.next().expect("they never end");
            match get(place)?.map(|bytes| Taking::read(&(place, bytes))) {
                Some(Some(filed)) if filed.id() == self.id() => return Ok(()),
                Some(_) => {}
                None => break place,
            }
        };
        let record = Record::KeySum(self.0.number.session);
        let read = |bytes: Vec<u8>| decode::<u64>(record, checked(record, &bytes)?.1);
        let key_sum = get(record)?.map_or(Ok(0), read)?.wrapping_add(self.id());
        (write.0).extend([encode(place, &self.0), encode(record, &key_sum)]);
        Ok(())
    }
}

/// The inputs with `key` that other stores took, in the order that they were filed.
pub(crate) fn find_lost(key: NameHash, store: &dyn Store) -> Result<Vec<Keyed>, StoreError> {
    let filed = lost_keys(key).map_while(|record| load::<Keyed>(store, record).transpose());
    let is_other = |it: &Result<Keyed, _>| it.as_ref().is_ok_and(|it| it.key != key);
    filed.filter(|it| !is_other(it)).collect()
}

fn lost_keys(key: NameHash) -> impl Iterator<Item = Record> {
    (0..).map(move |step| Record::LostKey(short(key).wrapping_add(step)))
}

fn short(key: NameHash) -> u64 {
    u64::from_le_bytes(key.as_chunks().0[0])
}

/// The record that marks the input with `number` as a correction.
pub(crate) fn correction(number: InputNumber) -> Record {
    Record::Correction(mix(number.session, number.serial))
}

pub(crate) fn hash_name(name: &str) -> NameHash {
    blake3::hash(name.as_bytes()).as_bytes().as_chunks().0[0]
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUNS_PER_DAY: Run = 144;

    /// Files one key a run and counts `keys_per_run`. Returns the youngest age at which one was
    /// forgotten, and how many the store ends with.
    fn forget(keys_per_run: u64) -> (Option<Run>, usize) {
        let (mut index, mut store) = (Index::default(), MemoryStore::default());
        index.session.taken = 1;
        let key = |run: Run| hash_name(&run.to_string());
        let (mut oldest, mut youngest_forgotten) = (0, None::<Run>);
        for run in 0..2000 {
            index.expire(run, RUNS_PER_DAY);
            index.keys += keys_per_run;
            let keyed = Keyed {
                key: key(run),
                field: NameHash::default(),
                change: Change::Add(1),
                first_run: run,
                number: InputNumber {
                    session: 0,
                    serial: 0,
                },
            };
            let write = vec![encode(index.record(key(run), 0), &keyed)];
            store.put(&write).unwrap();
            while index.find(key(oldest), &store).unwrap().is_none() {
                assert!(oldest < index.keys_from);
                youngest_forgotten = youngest_forgotten.into_iter().chain([run - oldest]).min();
                oldest += 1;
            }
        }
        (youngest_forgotten, store.0.len())
    }

    #[test]
    fn a_key_goes_only_after_both_a_day_and_a_million_others() {
        assert_eq!(forget(100), (None, 2000));
        assert_eq!(forget(KEYS_KEPT / 512).0, Some(513));
        let (age, stored) = forget(KEYS_KEPT);
        assert_eq!(age, Some(RUNS_PER_DAY + 2));
        assert!(stored <= 2 * (RUNS_PER_DAY as usize + 1));
    }
}
