use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Run;

/// The version that records are written with.
pub const FORMAT_VERSION: u8 = 13;

/// Since this format, a record that has only gained fields at its end reads as if they were
/// [zeros](MISSING_FIELDS). Any other must be upgraded before the core reads it.
const OLDEST_READ: u8 = 10;
const MISSING_FIELDS: [u8; 64] = [0; 64];

const CHECKSUM_LEN: usize = 8;

/// Names one record of a station's store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Record {
    /// What the store knows of itself.
    Head,
    /// The newest snapshot that the station holds.
    Snapshot,
    /// How a run ended here.
    Outcome(Run),
    /// The decision of a run that this station did not commit, as a neighbour told it.
    Learned(Run),
    /// The orders that wait for a run.
    Outbox,
    /// What the station may have lost of its orders, and what it still owes for those that have ended.
    OrderLog,
    /// How those two have changed since they were saved, by its place among the changes.
    OutboxChange(u64),
    /// The runs that the snapshot builds on, though they were not known to have committed.
    Adopted,
    /// The runs that the station saved and did not commit, since its last commit.
    Unproven,
    /// The result of one of those, by its place among them.
    Held(u64),
    /// Where the snapshot's rows have passed to other hardware.
    Handovers,
    /// What a fixed station has measured.
    LinkEstimates,
    /// A fixed station's sealed snapshot.
    Replica,
    /// What the station has last voted for. A driver [keeps it apart](crate::Node::recall_mark) if it can.
    Mark,
    /// When a fixed station's disk was last not sound.
    Recovery,
    /// The runs in which the station may have endorsed a proposal that it never held.
    Endorsed,
    /// The numbers that no run had.
    Skips,
    /// When the fleet has rested.
    Rests,
    /// The runs whose results others asked for in the last run.
    Asks,
    /// An input, by its place in the log.
    Input(u64),
    /// The places of the inputs that an earlier session took, by its id.
    Session(u64),
    /// The place of the latest input with a key, by the key's hash. It follows from the inputs.
    Key(u64),
    /// A run that has counted an input which the log lacks, as a client's receipt has proven. It goes by the
    /// hash of the input's number, and by that of its key.
    Proof(u64),
    /// How the log has refused an input for good, by the hash of its key.
    Refusal(u64),
    /// The head of the log. It is the last record of every write.
    Log,
}

impl Record {
    /// The record's key on disk.
    pub fn key(self) -> (u8, u64) {
        match self {
            Record::Head => (0, 0),
            Record::Snapshot => (26, 0),
            Record::LinkEstimates => (40, 0),
            Record::Skips => (41, 0),
            Record::Rests => (41, 1),
            Record::Asks => (42, 0),
            Record::Replica => (43, 0),
            Record::Mark => (44, 0),
            Record::Recovery => (44, 1),
            Record::Outcome(run) => (3, run),
            Record::Learned(run) => (4, run),
            Record::Outbox => (17, 0),
            Record::OrderLog => (28, 0),
            Record::OutboxChange(place) => (29, place),
            Record::Adopted => (18, 0),
            Record::Unproven => (19, 0),
            Record::Handovers => (20, 0),
            Record::Held(place) => (21, place),
            Record::Log => (22, 0),
            Record::Input(place) => (23, place),
            Record::Session(id) => (24, id),
            Record::Key(hash) => (25, hash),
            Record::Endorsed => (27, 0),
            Record::Proof(hash) => (48, hash),
            Record::Refusal(hash) => (49, hash),
        }
    }

    /// The record that has this [`key`](Self::key).
    pub fn from_key(key: (u8, u64)) -> Option<Self> {
        use Record::*;
        let numbered = [
            Outcome,
            Learned,
            OutboxChange,
            Held,
            Input,
            Session,
            Key,
            Proof,
            Refusal,
        ]
        .map(|kind| kind(key.1));
        let single = [
            Head,
            Snapshot,
            LinkEstimates,
            Outbox,
            OrderLog,
            Adopted,
            Unproven,
            Handovers,
            Endorsed,
            Skips,
            Rests,
            Asks,
            Replica,
            Mark,
            Recovery,
            Log,
        ];
        (numbered.into_iter().chain(single)).find(|it| it.key() == key)
    }

    /// Whether it is part of the log. A driver keeps a second copy of that beside the identity, where
    /// no backup of the store replaces it. A start takes one of the two whole.
    pub fn is_log(self) -> bool {
        matches!(
            self,
            Record::Log
                | Record::Outbox
                | Record::OrderLog
                | Record::OutboxChange(_)
                | Record::Input(_)
                | Record::Session(_)
                | Record::Refusal(_)
                | Record::Replica
        )
    }

    /// Whether it is part of the snapshot. A driver keeps that with the log's second copy, since nobody else
    /// could bring the row of a rover that is gone forward. A start takes it if it is the newer.
    pub fn is_snapshot(self) -> bool {
        matches!(self, Record::Snapshot | Record::Adopted | Record::Handovers)
    }

    /// `value` as this record holds it: the format, the value and a checksum. Results are JSON values,
    /// which only JSON can read back; the rest is postcard.
    pub fn encode(self, value: &impl Serialize) -> Vec<u8> {
        let mut bytes = vec![FORMAT_VERSION];
        if is_json(self) {
            bytes.extend(serde_json::to_vec(value).expect("plain data"));
        } else {
            // A microcontroller has no room for a snapshot's bytes to double as they grow.
            if crate::basics::IS_SMALL {
                let len = postcard::experimental::serialized_size(value).expect("plain data");
                bytes.reserve_exact(len + CHECKSUM_LEN);
            }
            bytes = postcard::to_extend(value, bytes).expect("plain data");
        }
        bytes.extend(checksum(self, &bytes));
        bytes
    }

    /// The value in this record's `bytes`. JSON names its fields, and so needs no upgrade.
    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, StoreError> {
        let value = match bytes.split_last_chunk() {
            Some((content @ [format, value @ ..], &sum)) if checksum(self, content) == sum => {
                match (*format, is_json(self)) {
                    (..=FORMAT_VERSION, true) => serde_json::from_slice(value).ok(),
                    (FORMAT_VERSION, false)
                        if !matches!(
                            self,
                            Record::Outbox | Record::OrderLog | Record::LinkEstimates
                        ) =>
                    {
                        postcard::from_bytes(value).ok()
                    }
                    (OLDEST_READ..=FORMAT_VERSION, false) => {
                        postcard::from_bytes(&[value, &MISSING_FIELDS].concat()).ok()
                    }
                    (format, _) => return Err(StoreError::Format(format)),
                }
            }
            _ => None,
        };
        value.ok_or(StoreError::Damaged(self))
    }
}

/// Records to save: all of them or none. One with no bytes is erased.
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

    /// The first run from `from` on that may have an outcome or a learned decision.
    fn next_run(&self, from: Run) -> Result<Option<Run>, StoreError> {
        Ok(Some(from))
    }
}

/// A store in memory, for simulations.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryStore(pub BTreeMap<Record, Vec<u8>>);

impl Store for MemoryStore {
    fn next_run(&self, from: Run) -> Result<Option<Run>, StoreError> {
        let first = |kind: fn(Run) -> Record| self.0.range(kind(from)..=kind(Run::MAX)).next();
        let records = [first(Record::Outcome), first(Record::Learned)];
        Ok(records.into_iter().flatten().map(|it| it.0.key().1).min())
    }

    fn get(&self, record: Record) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.0.get(&record).cloned())
    }

    fn put(&mut self, write: &Write) -> Result<(), StoreError> {
        for (record, bytes) in write {
            match bytes.is_empty() {
                true => self.0.remove(record),
                false => self.0.insert(*record, bytes.clone()),
            };
        }
        Ok(())
    }
}

/// A write in the making, which reads as the store will once it has taken that.
pub(crate) struct Edit<'a> {
    store: &'a dyn Store,
    pub changes: BTreeMap<Record, Vec<u8>>,
}

impl<'a> Edit<'a> {
    pub fn of(store: &'a dyn Store) -> Self {
        let changes = BTreeMap::new();
        Edit { store, changes }
    }

    pub fn set(&mut self, record: Record, value: &impl Serialize) {
        self.changes.insert(record, record.encode(value));
    }

    pub fn erase(&mut self, record: Record) {
        self.changes.insert(record, Vec::new());
    }
}

impl Store for Edit<'_> {
    fn get(&self, record: Record) -> Result<Option<Vec<u8>>, StoreError> {
        match self.changes.get(&record) {
            Some(bytes) => Ok((!bytes.is_empty()).then(|| bytes.clone())),
            None => self.store.get(record),
        }
    }

    fn put(&mut self, write: &Write) -> Result<(), StoreError> {
        self.changes.extend(write.iter().cloned());
        Ok(())
    }

    /// No edit adds an outcome.
    fn next_run(&self, from: Run) -> Result<Option<Run>, StoreError> {
        self.store.next_run(from)
    }
}

pub(crate) fn encode(record: Record, value: &impl Serialize) -> (Record, Vec<u8>) {
    (record, record.encode(value))
}

pub(crate) fn load<T: DeserializeOwned>(
    store: &dyn Store,
    record: Record,
) -> Result<Option<T>, StoreError> {
    store.get(record)?.map(|it| record.decode(&it)).transpose()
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
