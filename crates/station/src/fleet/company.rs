//! Whether the fleet has begun an epoch that a later one has superseded at this station.
//!
//! Its announcement does not tell: a single station that missed the later epoch passes that on too.
//! So a station follows only if it has lost the fleet, and in a way that this epoch explains.

use quiet_mesh_core::{Run, RunReport};

use super::Roster;
use super::epochs::Epochs;

/// Any station may miss the fleet in one run.
const RUNS_ALONE: Run = 2;

/// In which runs a station has had a quorum of the fleet in its own epoch.
#[derive(Clone, Copy, Default)]
pub(crate) struct Company {
    last_with_fleet: Option<Run>,
    /// The last run that was played, unless the station has lost the time since.
    played: Option<Run>,
    /// The whole runs in a row, up to that one, in which it had not.
    runs_alone: Run,
}

impl Company {
    /// Takes a run that the station has played, and the last that it knows to be `decided`.
    pub fn note(&mut self, report: &RunReport, decided: Option<Run>) {
        let has_quorum =
            report.stall.is_none() || report.rovers_heard >= Some(report.rovers_needed);
        let with_fleet = has_quorum.then_some(report.run);
        let is_whole = self.played.is_some_and(|it| it + 1 == report.run);
        *self = Company {
            last_with_fleet: self.last_with_fleet.max(decided).max(with_fleet),
            played: Some(report.run),
            runs_alone: match is_whole && with_fleet.is_none() {
                true => self.runs_alone + 1,
                false => 0,
            },
        };
    }

    pub fn lose_time(&mut self) {
        (self.played, self.runs_alone) = (None, 0);
    }

    /// Whether the station is to begin the `superseded` epoch after all, which it has heard has begun.
    pub(super) fn follows(&self, superseded: &Roster, epochs: &Epochs) -> bool {
        let (last, first_run) = (epochs.last(), superseded.first_run);
        // To begin any other too soon does what the operator has ruled out, and cannot be undone.
        let is_harmless = last.card.roster.includes(superseded.epoch)
            && superseded.season == epochs.in_force.card.roster.season;
        let is_alone =
            self.runs_alone >= RUNS_ALONE && self.played >= Some(first_run + RUNS_ALONE - 1);
        let lost_it_in = self.last_with_fleet.map_or(0, |run| run + 1);
        // One that has put the epoch off, and was then away, may just be the first to be back.
        let is_explained = match last.has_missed(superseded.epoch) {
            true => lost_it_in <= first_run,
            false => lost_it_in == first_run,
        };
        is_harmless && is_alone && is_explained
    }
}
