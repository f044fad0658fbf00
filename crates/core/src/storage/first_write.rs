//! A station's first write.

use crate::snapshot::Snapshot;
use crate::storage::snapshot_record::{Kept, encoded};
use crate::storage::voter::first_replica;
use crate::{Fleet, Record, Role, StationId, Store, StoreError, Write};

/// What station `id` saves as it first starts, so that a store with no snapshot is known to be a lost one.
/// It leaves out what the store has.
pub fn first_write(fleet: &Fleet, id: StationId, store: &dyn Store) -> Result<Write, StoreError> {
    let empty = || encoded(fleet, &Kept::Snapshot(Snapshot::new(fleet)));
    // An id that is retired now stands for the new hardware of a later epoch.
    let has_rows = fleet.roles().get(usize::from(id)) != Some(&Role::Relay);
    let mut write = first_replica(store)?;
    write.extend((has_rows && store.get(Record::Snapshot)?.is_none()).then(empty));
    Ok(write)
}
