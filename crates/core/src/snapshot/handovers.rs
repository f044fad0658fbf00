//! Where a row passed to new hardware, so that the earlier hardware can tell which of its inputs were
//! counted.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::Snapshot;
use super::claim::Claim;
use super::rows::Name;
use crate::{Fleet, Run, StationId};

const MOST_HANDOVERS: usize = 64;

/// A row that was never written looks like one that an epoch has added, and those may be many.
const MOST_UNWRITTEN: usize = 8;

/// From `left` to `until`, a row was written only by a log that began on new hardware.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handover {
    /// The row.
    pub id: StationId,
    /// The epoch in which the new hardware joined.
    pub epoch: u32,
    /// The row as the earlier hardware left it.
    pub left: Name,
    /// The row's run when some other log was first granted it. None until then.
    pub until: Option<Run>,
}

impl Handover {
    /// The most bytes that it takes in `fleet`, under its id or an alias.
    fn len(self, fleet: &Fleet) -> usize {
        let id = fleet.class().stations as StationId;
        super::len_of(&Handover { id, ..self })
    }
}

impl Snapshot {
    pub fn handovers(&self, id: StationId) -> impl Iterator<Item = Handover> {
        self.handovers.iter().copied().filter(move |it| it.id == id)
    }
}

/// Notes that `claim` is granted `row`, and whether its log `has_row`. `joined` gives its hardware's first epoch.
pub(super) fn note(
    handovers: &mut Vec<Handover>,
    joined: impl Fn(StationId) -> u32,
    (id, row): (StationId, Name),
    (claim, has_row): (Claim, bool),
) {
    // New hardware that never wrote the row has left no trace in it.
    handovers.retain(|it| it.id != id || it.left.run != row.run);
    for open in handovers.iter_mut().filter(|it| it.id == id && !has_row) {
        open.until = open.until.or(row.run);
    }
    if let Some(epoch) = claim
        .is_newcomer
        .then(|| joined(id))
        .filter(|&it| row.epoch < it)
    {
        handovers.push(Handover {
            id,
            epoch,
            left: row,
            until: None,
        });
    }
}

/// Keeps the newest handovers that a proposal of `fleet` has room for, and those of unwritten rows last.
/// One that is missing costs an `unknown`.
pub(super) fn trim(handovers: &mut Vec<Handover>, fleet: &Fleet) {
    let (mut bytes, mut places) = (fleet.sealed_lengths().handovers, MOST_HANDOVERS);
    handovers.reverse();
    for (is_written, most) in [(true, MOST_HANDOVERS), (false, MOST_UNWRITTEN)] {
        places = places.min(most);
        handovers.retain(|it| {
            if it.left.run.is_some() != is_written {
                return true;
            }
            let rest = bytes.checked_sub(it.len(fleet)).zip(places.checked_sub(1));
            (bytes, places) = rest.unwrap_or_default();
            rest.is_some()
        });
    }
    handovers.reverse();
}
