//! What a rover keeps beside its identity, so that a store which is put back or lost is known to
//! be, and takes no counted input with it.

use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::book::rows::Stamped;
use crate::storage::inputs::ledger::{Ledger, Season};
use crate::storage::inputs::notes::Notes;
use crate::storage::lineage::Lineage;
use crate::storage::store::load_bytes;
use crate::{Field, Record, Run, StationId, Store, Time};

/// The value of [`Record::OwnEntry`](crate::Record), which is part of every write.
#[derive(Serialize, Deserialize)]
pub(crate) struct OwnEntry<N = Notes, P = Vec<(u64, Run)>, L = Lineage> {
    pub station: StationId,
    pub fields: Vec<Field>,
    pub saved_at: Option<Time>,
    pub writes: Writes,
    pub went_back: Vec<Time>,
    /// The run of the newest book that the rover has saved.
    pub book: Option<Run>,
    pub home: Option<u64>,
    pub entered: Entered<N>,
    pub pulled_back: P,
    pub lineage: L,
}

impl OwnEntry {
    /// Whether `store` shows that a release of format 8 or later has run under its station's identity.
    pub fn is_recent(store: &dyn Store) -> bool {
        let record = load_bytes(store, Record::OwnEntry);
        matches!(record, Ok(Some((8.., _))))
    }
}

/// Orders the writes that share a reading of the clock, on whichever store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Writes(pub u64);

/// The count bears on no entry, vote or result.
impl Hash for Writes {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// All that a rover may have entered as the owner of its row.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct Entered<N = Notes> {
    pub ledger: Ledger<N>,
    /// The run after the last one that it ended.
    pub open_run: Option<Run>,
}

impl Entered {
    /// Notes that the rover has entered no run after `last`.
    pub fn end_with(&mut self, last: Option<Run>) {
        self.ledger.cut_after(last);
        self.open_run.take_if(|&mut run| Some(run) > last);
    }

    /// Whether `row`, of `season`, holds no input but these.
    pub fn covers(&self, row: Stamped, season: Season) -> bool {
        self.ledger.has_entered(row, season)
            || row.run.is_some() && row.run == self.open_run && self.ledger.would_enter(row)
    }
}
