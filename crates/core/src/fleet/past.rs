//! What an epoch owes to those before it.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::Serialize;

use super::{Fleet, hash};
use crate::basics::set::StationSet;
use crate::{Field, FieldKind, StationId};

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

    /// The same fleet after epochs that were taken back. Those of `rosters` may have committed the
    /// latest run, where that news was missed.
    pub fn taking_back(self: Arc<Self>, rosters: Vec<OldRoster>) -> Arc<Self> {
        Arc::new(Fleet {
            binding: hash(&(self.binding, &rosters)),
            taken_back: Some(rosters),
            ..Arc::unwrap_or_clone(self)
        })
    }

    /// The same fleet with the epoch in which each station's hardware `joined`, unless that was the first.
    pub fn with_hardware(self: Arc<Self>, joined: BTreeMap<StationId, u32>) -> Arc<Self> {
        Arc::new(Fleet {
            joined,
            ..Arc::unwrap_or_clone(self)
        })
    }

    pub(crate) fn joined(&self, id: StationId) -> u32 {
        self.joined.get(&id).copied().unwrap_or(0)
    }

    pub(crate) fn has_taken_back(&self) -> bool {
        self.taken_back.is_some()
    }

    /// One of a store's `fields` whose inputs this fleet would lose. Only one that was taken back
    /// under an earlier release may go.
    pub fn dropped_field<'a>(&self, fields: &'a [Field]) -> Option<&'a Field> {
        dropped_field(fields, &self.fields).filter(|_| !self.has_taken_back())
    }

    /// Whether these `entrants` can build on a book of `epoch`, which is the newest that they hold.
    pub(crate) fn may_follow(&self, epoch: u32, entrants: &StationSet) -> bool {
        self.rosters_taken_back_before(epoch).iter().all(|it| {
            let voters = it.voters.iter().filter(|&&id| entrants.contains(id));
            voters.count() >= it.quorum
        })
    }

    /// The rosters that were taken back, if their quorums count where the newest book is of `epoch`.
    ///
    /// An epoch that was taken back commits first with a quorum of the old rosters, and the entrants
    /// are one too. If none of them has a book of it, it has not committed and never will.
    pub(crate) fn rosters_taken_back_before(&self, epoch: u32) -> &[OldRoster] {
        let is_in_line = epoch == self.epoch || self.old_rosters.iter().any(|it| it.epoch == epoch);
        let has_begun = |it: &OldRoster| it.epoch == epoch || it.epoch < epoch && !is_in_line;
        (self
            .taken_back
            .as_deref()
            .filter(|all| all.iter().any(has_begun)))
        .unwrap_or_default()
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

/// One of the `held` fields that has inputs, and is not among the `new` as it is.
pub fn dropped_field<'a>(held: &'a [Field], new: &[Field]) -> Option<&'a Field> {
    (held.iter()).find(|it| it.kind != FieldKind::Memo && !new.contains(it))
}
