use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;
use core::ops::RangeInclusive;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Run;

/// The version that records are written with. An older store must be upgraded.
pub const FORMAT_VERSION: u8 = 9;

/// Keys are in the newest two generations. The third is being erased.
pub const KEY_GENERATIONS: u8 = 3;

const CHECKSUM_LEN: usize = 8;

/// Names one record of a station's store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Record {
    /// The station's own input.
    Ledger,
    /// The newest book that the station holds.
    Book,
    /// What the rover has entered, or may yet. A driver keeps it apart from the rest, so that it
    /// outlives a store that is put back from a backup, and saves it only once they are synced. It
    /// may be old or damaged.
    OwnEntry,
    /// How a run ended here.
    Outcome(Run),
    /// The decision of a run that this station did not commit, as a neighbour told it.
    Learned(Run),
    /// The latest session, and the state of the keys.
    Index,
    /// How many inputs an earlier session took, by its id.
    Session(u64),
    /// An idempotency key, by its generation and its hash.
    Key(u8, u64),
    /// A key that another store of this station took, by its hash or the next free number.
    LostKey(u64),
    /// The sum of the ids of all the keys of one session that the store has had, its own or lost.
    KeySum(u64),
    /// Marks the input whose number has this hash as a correction.
    Correction(u64),
    /// The orders that wait for a run.
    Outbox,
    /// The runs that the book builds on, though they were not known to have committed.
    Adopted,
    /// The runs that the station saved and did not commit, since its last commit.
    Unproven,
    /// The result of one of those, by its place among them.
    Held(u64),
    /// Where the book's rows have passed to other hardware.
    Handovers,
}

impl Record {
    /// The record's key on disk.
    pub fn key(self) -> (u8, u64) {
        match self {
            Record::Ledger => (0, 0),
            Record::Book => (1, 0),
            Record::Outcome(run) => (3, run),
            Record::Learned(run) => (4, run),
            Record::OwnEntry => (12, 0),
            Record::Index => (7, 0),
            Record::Session(id) => (8, id),
            Record::Key(generation, hash) => (9 + generation % KEY_GENERATIONS, hash),
            Record::Correction(hash) => (13, hash),
            Record::LostKey(hash) => (14, hash),
            Record::KeySum(session) => (15, session),
            Record::Outbox => (17, 0),
            Record::Adopted => (18, 0),
            Record::Unproven => (19, 0),
            Record::Handovers => (20, 0),
            Record::Held(place) => (21, place),
        }
    }

    /// The records that have expired by the time that this one is written. A store erases them at
    /// its own pace.
    pub fn outdates(self) -> Option<RangeInclusive<Record>> {
        let Record::Key(generation, _) = self else {
            return None;
        };
        let expired = (generation + 1) % KEY_GENERATIONS;
        Some(Record::Key(expired, 0)..=Record::Key(expired, u64::MAX))
    }

    /// The first format that laid the record out as it is now, so that an upgrade can leave it.
    fn oldest_format(self) -> u8 {
        match self {
            Record::Ledger | Record::OwnEntry | Record::Unproven => 8,
            Record::Adopted => 7,
            Record::Outbox => 6,
            Record::Book => 5,
            _ => 4,
        }
    }

    /// `value` as this record held it in `format`. It is for a driver that upgrades an older store.
    pub fn encode(self, format: u8, value: &impl Serialize) -> Vec<u8> {
        encode_in(format, self, value)
    }
}

/// Records to save: all of them or none.
pub type Write = Vec<(Record, Vec<u8>)>;

/// A store that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The disk or the database failed.
    #[error(transparent)]
    Backend(#[from] Box<dyn core::error::Error + Send + Sync>),
    /// A record is missing or is not what was written.
    #[error("the store is damaged at record {0:?}")]
    Damaged(Record),
    /// A later version of the program wrote the store.
    #[error("the store has format {0}, but this program reads up to {FORMAT_VERSION}")]
    Format(u8),
    /// The store is not this station's.
    #[error("the store belongs to {0}")]
    Foreign(String),
}

/// A station's disk, as a map from records to bytes.
pub trait Store {
    /// The bytes last saved for `record`.
    fn get(&self, record: Record) -> Result<Option<Vec<u8>>, StoreError>;

    /// Saves and syncs `write` atomically. After an error it may be saved or not.
    fn put(&mut self, write: &Write) -> Result<(), StoreError>;

    /// Each [`Record::Key`] that it holds. Only an upgrade asks.
    fn keys(&self) -> Result<Vec<Record>, StoreError> {
        Ok(Vec::new())
    }

    /// The first run from `from` on that may have an outcome or a learned decision.
    fn next_run(&self, from: Run) -> Result<Option<Run>, StoreError> {
        Ok(Some(from))
    }
}

/// A store in memory, for simulations.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryStore(pub BTreeMap<Record, Vec<u8>>);

impl Store for MemoryStore {
    fn get(&self, record: Record) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.0.get(&record).cloned())
    }

    fn put(&mut self, write: &Write) -> Result<(), StoreError> {
        if let Some(expired) = write.iter().find_map(|(record, _)| record.outdates()) {
            self.0.extract_if(expired, |_, _| true).for_each(drop);
        }
        self.0.extend(write.iter().cloned());
        Ok(())
    }
}

/// A record is its format version, its value and a checksum. Results are JSON values, which only
/// JSON can read back; the rest is postcard.
pub(crate) fn encode(record: Record, value: &impl Serialize) -> (Record, Vec<u8>) {
    (record, encode_in(FORMAT_VERSION, record, value))
}

fn encode_in(format: u8, record: Record, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![format];
    if is_json(record) {
        bytes.extend(serde_json::to_vec(value).expect("plain data"));
    } else {
        bytes = postcard::to_extend(value, bytes).expect("plain data");
    }
    bytes.extend(checksum(record, &bytes));
    bytes
}

pub(crate) fn load<T: DeserializeOwned>(
    store: &dyn Store,
    record: Record,
) -> Result<Option<T>, StoreError> {
    let decoded = |(format, bytes): (u8, Vec<u8>)| {
        if !(record.oldest_format()..=FORMAT_VERSION).contains(&format) {
            return Err(StoreError::Format(format));
        }
        decode(record, &bytes)
    };
    load_bytes(store, record)?.map(decoded).transpose()
}

/// A record's format, and the bytes of its value.
pub(crate) fn load_bytes(
    store: &dyn Store,
    record: Record,
) -> Result<Option<(u8, Vec<u8>)>, StoreError> {
    let value = |bytes: Vec<u8>| checked(record, &bytes).map(|it| (it.0, it.1.to_vec()));
    store.get(record)?.map(value).transpose()
}

/// The same of a record's `bytes`.
pub(crate) fn checked(record: Record, bytes: &[u8]) -> Result<(u8, &[u8]), StoreError> {
    match bytes.split_last_chunk() {
        Some((content @ [format, value @ ..], &sum)) if checksum(record, content) == sum => {
            Ok((*format, value))
        }
        _ => Err(StoreError::Damaged(record)),
    }
}

pub(crate) fn decode<T: DeserializeOwned>(record: Record, bytes: &[u8]) -> Result<T, StoreError> {
    let value = match is_json(record) {
        true => serde_json::from_slice(bytes).ok(),
        false => postcard::from_bytes(bytes).ok(),
    };
    value.ok_or(StoreError::Damaged(record))
}

/// Loads a record that another one says is there.
pub(crate) fn require<T: DeserializeOwned>(
    store: &dyn Store,
    record: Record,
) -> Result<T, StoreError> {
    load(store, record)?.ok_or(StoreError::Damaged(record))
}

fn is_json(record: Record) -> bool {
    matches!(record, Record::Outcome(_) | Record::Learned(_))
}

fn checksum(record: Record, content: &[u8]) -> [u8; CHECKSUM_LEN] {
    let (kind, index) = record.key();
    let mut hasher = blake3::Hasher::new();
    hasher.update(&[kind]).update(&index.to_le_bytes());
    hasher.update(content).finalize().as_bytes().as_chunks().0[0]
}
