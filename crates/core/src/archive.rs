use serde::{Deserialize, Serialize};

use crate::entry::{Entry, Stamped, Values};
use crate::table::Table;
use crate::{Run, StationId};

/// The latest entry of every station, over all the tables that this station has saved.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct Archive {
    width: usize,
    runs: Vec<Option<Run>>,
    values: Vec<u32>,
}

impl Archive {
    pub fn new(width: usize) -> Self {
        Archive {
            width,
            runs: Vec::new(),
            values: Vec::new(),
        }
    }

    /// Makes room for a roster, which a new epoch may have lengthened.
    pub fn cover(&mut self, stations: usize) {
        let stations = stations.max(self.runs.len());
        self.runs.resize(stations, None);
        self.values.resize(stations * self.width, 0);
    }

    fn get(&self, id: StationId) -> Stamped {
        let id = usize::from(id);
        let mut values = Values::default();
        values[..self.width].copy_from_slice(&self.values[id * self.width..][..self.width]);
        Stamped {
            run: self.runs[id],
            values,
        }
    }

    /// Puts the archived entry in the place of an earlier flagged one.
    pub fn update(&self, id: StationId, entry: Entry) -> Entry {
        match entry {
            Entry::Sound(_) => entry,
            Entry::Flagged(stamped) => Entry::Flagged(stamped.max(self.get(id))),
        }
    }

    /// Whether no flagged entry of `table` is behind this archive. Only then may the station vote
    /// for it: that is how a quorum vouches for a recovering station's input.
    pub fn approves(&self, table: &Table) -> bool {
        let is_current = |id| {
            table
                .get(id)
                .is_some_and(|entry| self.update(id, entry) == entry)
        };
        table.flagged().iter().all(is_current)
    }

    pub fn absorb(&mut self, run: Run, table: &Table) {
        for (id, entry) in table.entries() {
            let latest = entry.stamped(run).max(self.get(id));
            let id = usize::from(id);
            self.runs[id] = latest.run;
            self.values[id * self.width..][..self.width]
                .copy_from_slice(&latest.values[..self.width]);
        }
    }
}
