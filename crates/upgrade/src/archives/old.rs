//! The records of formats 1 to 3, and the kinds that format 5 has dropped.

use quiet_mesh_core::{Change, Field, Run, StationId, Time};
use serde::Deserialize;

pub const ARCHIVE: u8 = 1;
pub const KEY: u8 = 2;
pub const SEASON: u8 = 16;

/// The places in the ring of keys.
pub const KEYS: u64 = 4096;

pub(super) type Values = [u32; 8];
pub type Changes = [Option<Change>; 8];

#[derive(Deserialize)]
pub struct Head<L> {
    pub station: StationId,
    pub fields: Vec<Field>,
    pub saved_at: Option<Time>,
    pub ledger: L,
    pub keys: u64,
    pub has_archive: bool,
}

#[derive(Deserialize)]
pub struct Ledger {
    pub anchor: (Run, Option<Run>, Values),
    _term_goes_on: bool,
    pub batches: Vec<(Run, Option<Run>, Changes)>,
}

#[derive(Deserialize)]
pub struct Archive {
    pub width: usize,
    pub stamps: Vec<(Run, Option<Run>)>,
    pub values: Vec<u32>,
    _least_terms: Vec<Run>,
}

/// Formats 1 and 2 have no terms, so each stamp takes its run as its term.
pub type LedgerWithoutTerms = ((Option<Run>, Values), Vec<(Run, Changes)>);
pub type ArchiveWithoutTerms = (usize, Vec<Option<Run>>, Vec<u32>);

#[derive(Deserialize)]
pub struct Key {
    pub number: u64,
    pub hash: [u8; 16],
    pub field: u8,
    pub change: Change,
    pub first_run: Run,
}

impl From<Head<LedgerWithoutTerms>> for Head<Ledger> {
    fn from(old: Head<LedgerWithoutTerms>) -> Self {
        let ((run, values), batches) = old.ledger;
        let batches = batches.into_iter();
        Head {
            station: old.station,
            fields: old.fields,
            saved_at: old.saved_at,
            ledger: Ledger {
                anchor: (run.unwrap_or(0), run, values),
                _term_goes_on: false,
                batches: batches.map(|(run, it)| (run, None, it)).collect(),
            },
            keys: old.keys,
            has_archive: old.has_archive,
        }
    }
}

impl From<ArchiveWithoutTerms> for Archive {
    fn from((width, runs, values): ArchiveWithoutTerms) -> Self {
        Archive {
            width,
            stamps: runs.iter().map(|&run| (run.unwrap_or(0), run)).collect(),
            values,
            _least_terms: Vec::new(),
        }
    }
}
