//! The snapshot on a station's disk. It is saved with its fields, which a new epoch may add to.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::basics::IS_SMALL;
use crate::snapshot::{Proposal, Snapshot};
use crate::storage::store::{encode, load};
use crate::{Field, Fleet, Record, Store, StoreError};

#[derive(Clone, Hash, Serialize, Deserialize)]
pub(crate) enum Kept {
    Snapshot(Snapshot),
    /// As it is saved before the vote, so that no vote waits for the algorithm.
    Proposal(Proposal),
}

impl Kept {
    pub fn snapshot(&self) -> &Snapshot {
        let (Kept::Snapshot(snapshot) | Kept::Proposal(Proposal { snapshot, .. })) = self;
        snapshot
    }

    fn snapshot_mut(&mut self) -> &mut Snapshot {
        let (Kept::Snapshot(snapshot) | Kept::Proposal(Proposal { snapshot, .. })) = self;
        snapshot
    }
}

/// A snapshot that waits for the disk. It is encoded only as it is written, since that takes time and room.
pub(crate) struct Unwritten(pub Arc<Fleet>, pub Kept);

impl Hash for Unwritten {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.1.hash(state);
    }
}

pub(crate) fn records(Unwritten(fleet, kept): &Unwritten) -> [(Record, Vec<u8>); 3] {
    [
        encoded(fleet, kept),
        encode(Record::Adopted, &kept.snapshot().adopted_runs),
        encode(Record::Handovers, &kept.snapshot().handovers),
    ]
}

/// Stations in one process hold the same rows, which are most of the bytes.
pub(super) fn encoded(fleet: &Fleet, kept: &Kept) -> (Record, Vec<u8>) {
    let whole = || encode(Record::Snapshot, &(fleet.fields(), kept));
    if IS_SMALL || fleet.commons.is_none() {
        return whole();
    }
    let mut rest = kept.clone();
    let (rows, address) = rest.snapshot_mut().take_rows();
    let key = postcard::to_allocvec(&(address, rest)).expect("plain data");
    // It holds the rows, so that no others come to have their address.
    fleet.shared(&key, || (whole(), rows.clone())).0
}

/// What [`Record::Snapshot`] holds, after the fields that it had.
pub(crate) fn load_kept(
    fleet: &Fleet,
    store: &dyn Store,
) -> Result<Option<(Vec<Field>, Kept)>, StoreError> {
    let Some(bytes) = store.get(Record::Snapshot)? else {
        return Ok(None);
    };
    let read = || {
        let (fields, mut kept): (Vec<Field>, Kept) = Record::Snapshot.decode(&bytes)?;
        kept.snapshot_mut().complete_rows(fields.len());
        Ok((fields, kept))
    };
    (fleet.shared(&bytes, || read().ok()).map_or_else(read, Ok)).map(Some)
}

pub(crate) fn load_snapshot(
    fleet: &Fleet,
    is_saved: bool,
    store: &dyn Store,
) -> Result<Snapshot, StoreError> {
    if !is_saved {
        return Ok(Snapshot::new(fleet));
    }
    let (fields, mut kept) =
        load_kept(fleet, store)?.ok_or(StoreError::Damaged(Record::Snapshot))?;
    kept.snapshot_mut().handovers = load(store, Record::Handovers)?.unwrap_or_default();
    let mut snapshot = match kept {
        Kept::Snapshot(snapshot) => snapshot.adopted(&fields, fleet),
        Kept::Proposal(mut proposal) => {
            proposal.snapshot = proposal.snapshot.adopted(&fields, fleet);
            proposal.settle(fleet).0
        }
    };
    snapshot.adopted_runs = load(store, Record::Adopted)?.unwrap_or_default();
    Ok(snapshot)
}
