use std::fmt;

use quiet_mesh_core::ScheduleKind;
use serde::Serialize;

/// The accuracy that promise 4 allows.
pub const LIMIT: f64 = 0.55;

/// A rival that is trained on fewer runs of each mesh than this is too weak to show a pass.
pub(super) const LEAST_TRAINING: usize = 100;

/// What an audit concludes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Finding {
    /// The rival is shown to be within the limit, and nothing differs.
    Pass,
    /// It is within the limit, on a schedule that hides approximately, but something differs.
    Faint,
    /// The rival is shown to pass the limit, or something differs on a schedule that should be exact.
    Leak,
    /// Too few runs were played to show the rival either within the limit or past it.
    Inconclusive,
}

impl Finding {
    /// Given whether anything `differs`, the highest bounds on any accuracy, and the runs trained on.
    pub(super) fn of(
        schedule: ScheduleKind,
        differs: bool,
        [lower, upper]: [f64; 2],
        train: usize,
    ) -> Self {
        match differs {
            true if schedule != ScheduleKind::Apertures || lower > LIMIT => Finding::Leak,
            _ if upper > LIMIT || train < LEAST_TRAINING => Finding::Inconclusive,
            true => Finding::Faint,
            false => Finding::Pass,
        }
    }

    /// Whether the promise is shown to be kept.
    pub fn keeps_promise(self) -> bool {
        matches!(self, Finding::Pass | Finding::Faint)
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_uppercase())
    }
}
