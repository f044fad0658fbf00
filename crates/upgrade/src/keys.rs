//! Which inputs a store of formats 4 to 9 had taken: by number for good, and by key for at least a day.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use quiet_mesh_core::{Change, Run};
use serde::Deserialize;

use crate::ledger::Number;
use crate::records::{INDEX, KEYS, LOST_KEY, Records, SESSION, Value};

/// A line of `taken-keys` is a key's generation, its index, its record's length, the record, and zeros.
const LINE: usize = 96;

/// In the place of a generation, for a key that an earlier store took.
const LOST: u8 = u8::MAX;

#[derive(Default)]
pub(crate) struct Takings {
    /// Those that the store has had.
    pub sessions: BTreeMap<u64, Session>,
    /// The inputs that had a key, on any store, in the order of their numbers.
    pub keyed: Vec<Keyed>,
    /// No key with this first run or a later one has expired.
    pub keys_from: Run,
}

#[derive(Clone, Deserialize)]
pub(crate) struct Session {
    id: u64,
    /// The store holds the serials below this.
    pub taken: u64,
    /// The first runs for which no other store can have taken an input. Its last input had at most the end.
    pub sole_runs: Range<Run>,
    _previous: Option<u64>,
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Keyed {
    /// The hashes of its key and of its field's name.
    pub key: [u8; 16],
    pub field: [u8; 16],
    pub change: Change,
    pub first_run: Run,
    pub number: Number,
}

impl Takings {
    /// Those in a store's `records`, and in the `files` of keys beside its identity.
    pub fn read(records: &Records, files: &[Vec<u8>]) -> Result<Self> {
        let mut takings = Takings::default();
        for found in records.of_kind(SESSION) {
            let session: Session = found?.1.part()?;
            takings.sessions.insert(session.id, session);
        }
        if let Some(mut index) = records.get(INDEX)? {
            let (latest, _keys, _generation): (Session, u64, (u8, Run, u64)) = index.part()?;
            takings.keys_from = index.part()?;
            takings.sessions.insert(latest.id, latest);
        }
        for kind in KEYS.chain([LOST_KEY]) {
            for found in records.of_kind(kind) {
                let keyed: Keyed = found?.1.part()?;
                // A write that failed may have left a key behind, but not its number.
                if kind == LOST_KEY || takings.is_stored(keyed.number) {
                    takings.keyed.push(keyed);
                }
            }
        }
        let lines = files.iter().flat_map(|file| file.as_chunks::<LINE>().0);
        takings.keyed.extend(lines.filter_map(keyed_in));
        (takings.keyed).sort_unstable_by_key(|it| (it.number, it.first_run, it.key));
        takings.keyed.dedup_by_key(|it| (it.number, it.key));
        takings.number_twins();
        Ok(takings)
    }

    /// Formats 1 to 3 numbered no input, so all of theirs were given the first number of session 0.
    fn number_twins(&mut self) {
        let twins = self
            .keyed
            .partition_point(|it| (it.number.session, it.number.serial) == (0, 0));
        if let Some(session) = self
            .sessions
            .get_mut(&0)
            .filter(|it| it.taken == 1 && twins > 1)
        {
            (1..)
                .zip(&mut self.keyed[..twins])
                .for_each(|(serial, it)| it.number.serial = serial);
            session.taken += twins as u64;
        }
    }

    pub fn is_stored(&self, number: Number) -> bool {
        (self.sessions.get(&number.session)).is_some_and(|it| number.serial < it.taken)
    }
}

/// None if a power cut has damaged the line.
fn keyed_in(line: &[u8; LINE]) -> Option<Keyed> {
    let kind = match line[0] {
        LOST => LOST_KEY,
        generation => KEYS.start() + generation % 3,
    };
    let index = u64::from_le_bytes(*line[1..].first_chunk()?);
    let record = line[10..].get(..line[9].into())?;
    Value::of((kind, index), record).ok()?.part().ok()
}
