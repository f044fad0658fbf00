//! What a station can still take back, while its clock is not proven.

use std::sync::Arc;

use quiet_mesh_core::{Run, Time};

use crate::fleet::Identity;

/// The epochs that the station has left by a clock that is not proven yet. Until it is, their keys
/// are kept, and the station can return to any of them.
#[derive(Clone)]
pub(super) struct Former {
    /// In order, and at least one.
    pub epochs: Vec<Arc<Identity>>,
    /// The clock is known to have reached this run.
    pub sure_run: Run,
}

/// A reading that shows that the later ones were wrong, in the calendar of the epoch that it falls in.
#[derive(Clone, Copy)]
pub(super) struct StepBack {
    pub time: Time,
    pub epoch: u32,
}

impl Former {
    /// At a start, the keys of the earliest are all that is sure of the time.
    pub fn of(epochs: Vec<Identity>) -> Option<Self> {
        let sure_run = epochs.first()?.open_keys().ok()?.1.run();
        let epochs = epochs.into_iter().map(Arc::new).collect();
        Some(Former { epochs, sure_run })
    }

    /// Those that are still former once the station has returned to `epoch`.
    pub fn before(mut self, epoch: &Identity) -> Option<Self> {
        (self.epochs).retain(|it| it.fleet.epoch() < epoch.fleet.epoch());
        (!self.epochs.is_empty()).then_some(self)
    }
}
