//! What a log notes of the entries that it makes for a later season than its own.
//!
//! Such an entry has what the log holds beyond its own row, as the new season will have that. Only a commit closes
//! the log's season, so until then each entry is worked out on a [copy](super::Log::carried_into).

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::Run;

#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub struct Carried {
    /// Each later season that the log has entered for, and the first run in which it did.
    seasons: Vec<(u32, Run)>,
    /// No entry up to this run had an input to a tally that the log's own row lacks.
    pub(super) unchanged_through: Option<Run>,
}

impl Carried {
    /// Notes an entry in `run` for a later `season`. Returns the run of the first.
    pub(super) fn enter(&mut self, season: u32, run: Run) -> Run {
        if self.seasons.last().is_none_or(|it| it.0 != season) {
            self.seasons.push((season, run));
        }
        self.seasons.last().map_or(run, |it| it.1)
    }

    /// The later season that an entry in `run` was for, and the first run that was entered for that.
    pub(super) fn season_of(&self, run: Option<Run>) -> Option<(u32, Run)> {
        (self.seasons.iter().copied()).rfind(|it| Some(it.1) <= run)
    }

    /// The log is now in this `season`.
    pub(super) fn arrive_in(&mut self, season: u32) {
        self.seasons.retain(|it| it.0 > season);
    }

    /// Forgets the entries from `run` on.
    pub(super) fn go_back(&mut self, run: Run) {
        self.seasons.retain(|it| it.1 < run);
        self.unchanged_through = self.unchanged_through.min(run.checked_sub(1));
    }
}
