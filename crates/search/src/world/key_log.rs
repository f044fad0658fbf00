//! What a station's `identity/taken-keys` does for a store that takes the place of another.

use std::collections::BTreeSet;

use quiet_mesh_core::{MemoryStore, Record, StoreError, Taking, Write};

use crate::Drive;

/// Each start gives a station's store and its log the same keys, so the old store stands for the log.
#[derive(Default)]
pub(super) struct KeyLog {
    /// Every [`Record::LostKey`] that any of the station's stores may have.
    lost: BTreeSet<Record>,
}

impl KeyLog {
    /// Gives `new` the keys that only `old` has.
    pub fn hand_over<D: Drive>(&mut self, old: &D, new: &mut D) -> Result<(), StoreError> {
        let stored = BTreeSet::from_iter(self.takings(new)?.iter().map(|it| it.1.id()));
        let mut write = MemoryStore::default();
        for (record, taking) in self.takings(old)? {
            // A write that failed may have left a key behind, which is not logged.
            let is_logged = self.lost.contains(&record) || taking.is_held(old)?;
            if is_logged && !stored.contains(&taking.id()) {
                taking.file_as_lost(&mut write, |it| new.get(it))?;
            }
        }
        (self.lost).extend(write.0.keys().filter(|it| matches!(it, Record::LostKey(_))));
        new.put(&Write::from_iter(write.0))
    }

    fn takings(&self, store: &impl Drive) -> Result<Vec<(Record, Taking)>, StoreError> {
        let mut takings = Vec::new();
        for &record in self.lost.iter().chain(&store.own_keys()?) {
            let taking = (store.get(record)?).and_then(|it| Taking::read(&(record, it)));
            takings.extend(taking.map(|it| (record, it)));
        }
        Ok(takings)
    }
}
