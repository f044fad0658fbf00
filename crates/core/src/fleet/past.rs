//! What an epoch owes to those before it.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::Serialize;

use super::{Fleet, hash};
use crate::StationId;

/// The roster of an earlier epoch, which may have committed the latest run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OldRoster {
    /// Its epoch.
    pub epoch: u32,
    /// The votes that decided a run in it.
    pub quorum: usize,
    /// This epoch's rovers whose hardware had a vote in it, in ascending order.
    pub voters: Vec<StationId>,
}

impl Fleet {
    /// The same fleet in `season`, after `old_rosters`, which are in order of their epochs.
    pub fn following(self: Arc<Self>, old_rosters: Vec<OldRoster>, season: u32) -> Arc<Self> {
        if (&old_rosters, season) == (&self.old_rosters, self.season) {
            return self;
        }
        Arc::new(Fleet {
            binding: hash(&(self.binding, &old_rosters, season)),
            old_rosters,
            season,
            ..Arc::unwrap_or_clone(self)
        })
    }

    /// The rosters whose quorums a run needs too, until one of this epoch has committed.
    pub fn old_rosters(&self) -> &[OldRoster] {
        &self.old_rosters
    }

    /// The season, from 0. Each starts with no tally and no state.
    pub fn season(&self) -> u32 {
        self.season
    }
}
