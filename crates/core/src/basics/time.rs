use serde::{Deserialize, Serialize};

/// A run's number, from the radio's clock.
pub type Run = u64;

/// A slot's number, counted from its run's start.
pub type Slot = u64;

/// A station that comes back learns the decisions that it missed of at least so many runs.
pub const LEARNABLE_RUNS: Run = 32;

/// How long a decision is passed on. Long ones may take many runs each to arrive.
pub const KEPT_RUNS: Run = if super::IS_SMALL { LEARNABLE_RUNS } else { 768 };

/// A reading of the radio's clock: every slot before this one is over. From a run's deadline to
/// the next run's start, the slot stays at [`Timing::slots_per_run`](crate::Timing).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Time {
    /// The fleet's first run has not started.
    BeforeFirstRun,
    /// A run has started.
    At {
        /// The latest run to have started.
        run: Run,
        /// The slot about to be played.
        slot: Slot,
    },
}

impl Time {
    /// The latest run to have started.
    pub fn run(self) -> Option<Run> {
        match self {
            Time::BeforeFirstRun => None,
            Time::At { run, .. } => Some(run),
        }
    }

    /// The next run to start.
    pub fn next_run(self) -> Run {
        self.run().map_or(0, |run| run.saturating_add(1))
    }
}
