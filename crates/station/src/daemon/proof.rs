//! How far a station's clock is proven, and so how far it may go back.

use std::sync::Arc;

use quiet_mesh_core::{RUNS_OF_PROOF, Run};

use super::State;
use super::former::{Former, StepBack};
use crate::fleet::Identity;

impl State {
    pub(super) fn former_epochs(&self) -> &[Arc<Identity>] {
        self.former.as_ref().map_or(&[], |it| &it.epochs)
    }

    /// The station never goes back to this run.
    pub fn proven_run(&self) -> Run {
        let sure_run = (self.former.as_ref()).map_or(self.keys_from, |it| it.sure_run);
        sure_run.max(self.node.heard_run().unwrap_or(0))
    }

    /// The epochs that the station could return to, if it began `next` now.
    pub(super) fn former_after(&self, next: &Identity) -> Option<Former> {
        let mut epochs = self.former_epochs().to_vec();
        epochs.push(self.identity.clone());
        let sure_run = self.proven_run();
        let first_run = epochs[0].run_at_start_of(next).min(next.not_before());
        (sure_run + 1 < first_run).then_some(Former { epochs, sure_run })
    }

    /// The epoch of that reading, if the station may go back to it.
    pub(super) fn epoch_to_go_back_to(&self, back: StepBack) -> Option<&Arc<Identity>> {
        let mut all = self.former_epochs().iter().chain([&self.identity]);
        let epoch = all.find(|it| it.fleet.epoch() == back.epoch)?;
        let (time, latest) = (back.time, self.latest_known());
        let is_long = time.run().map(|run| run + RUNS_OF_PROOF) < latest.run();
        let forgets_nothing = !Arc::ptr_eq(epoch, &self.identity) && time >= latest;
        (time >= epoch.deadline(self.proven_run()) && (is_long || forgets_nothing)).then_some(epoch)
    }

    /// Whether an input to `field` would keep the station from returning to a former epoch.
    pub fn is_field_unproven(&self, field: &str) -> bool {
        let has = |epoch: &Arc<Identity>| epoch.fleet.fields().iter().any(|it| it.name == field);
        has(&self.identity) && !self.former_epochs().iter().all(has)
    }
}
