//! A station's first write.

use crate::snapshot::Snapshot;
use crate::storage::snapshot_record::{Kept, encoded};
use crate::storage::store::encode;
use crate::storage::voter::MarkRecord;
use crate::{Fleet, Record, Role, StationId, Store, StoreError, Write};

/// What station `id` saves as it first starts, so that a store with no snapshot or mark is known to be a lost one.
/// It leaves out what the store has.
pub fn first_write(fleet: &Fleet, id: StationId, store: &dyn Store) -> Result<Write, StoreError> {
    let empty = || encoded(fleet, &Kept::Snapshot(Snapshot::new(fleet)));
    let blank = || encode(Record::Mark, &MarkRecord::default());
    // An id that is retired now stands for the new hardware of a later epoch.
    let has_rows = fleet.roles().get(usize::from(id)) != Some(&Role::Relay);
    let mut write = Write::from_iter(store.get(Record::Mark)?.is_none().then(blank));
    write.extend((has_rows && store.get(Record::Snapshot)?.is_none()).then(empty));
    Ok(write)
}
