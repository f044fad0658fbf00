//! The results of runs whose motion a station holds, and did not see decided.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::book::{MOST_ADOPTED, Motion, is_current};
use crate::storage::shelf::Kept;
use crate::storage::store::{encode, load};
use crate::{Decision, Field, Fleet, Record, Run, Store, StoreError};

/// A later run may follow any of these, and then nobody else need know its result. Each has its
/// epoch, its run, and its decision as JSON.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Unproven(Vec<(u32, Run, Vec<u8>)>);

impl Unproven {
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        Ok(load(store, Record::Unproven)?.unwrap_or_default())
    }

    /// The result of a motion that the station saved for its vote, if it stopped before that run's end.
    /// Only the fleet of the motion's epoch can tell it, and only the release that saved it: those
    /// with no [`Record::Adopted`] elected by another rule.
    pub fn interrupted(
        fleet: &Fleet,
        store: &dyn Store,
    ) -> Result<Option<(Run, Decision)>, StoreError> {
        let is_own = store.get(Record::Adopted)?.is_some();
        Ok(match load::<(Vec<Field>, Kept)>(store, Record::Book)? {
            Some((_, Kept::Motion(motion))) if is_own && motion.epoch() == fleet.epoch() => {
                motion.settle(fleet).1.map(|it| (motion.run(), it))
            }
            _ => None,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn record(&self) -> (Record, Vec<u8>) {
        encode(Record::Unproven, self)
    }

    pub fn hold(&mut self, fleet: &Fleet, run: Run, decision: &Decision) {
        self.forget(run);
        let json = serde_json::to_vec(decision).expect("plain data");
        self.0.push((fleet.epoch(), run, json));
        self.0.drain(..self.0.len().saturating_sub(MOST_ADOPTED));
    }

    pub fn forget(&mut self, run: Run) {
        self.0.retain(|it| it.1 != run);
    }

    /// Takes those that a `decided` motion builds on. It has passed over the rest for good.
    pub fn prove(&mut self, fleet: &Fleet, decided: &Motion) -> Vec<(Run, Decision)> {
        let held = core::mem::take(&mut self.0).into_iter();
        // An epoch that went on by itself has other runs of the same numbers.
        let proven =
            held.filter(|&(epoch, run, _)| is_current(fleet, epoch) && decided.builds_on(run));
        proven
            .filter_map(|(_, run, json)| Some((run, serde_json::from_slice(&json).ok()?)))
            .collect()
    }
}
