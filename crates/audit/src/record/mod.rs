//! Runs as the posts hear them.
//!
//! Transmissions do not depend on the protocol, so most runs are played from the schedule alone.
//! Others are played by the `protocol` in the simulator, or read from recorded `taps`.

mod channel;
mod coins;
mod controls;
mod key;
mod protocol;
pub(crate) mod taps;
#[cfg(test)]
mod tests;

use std::ops::Range;

use anyhow::Result;
use quiet_mesh_core::{Catalog, Place, Run};
use quiet_mesh_scenario::{Fault, RadioPath};
use rayon::prelude::*;

use crate::features::{ALL_PARTS, Failure, Groups, Heard};
use crate::world::Subject;
use key::RunKey;

/// Some posts, and how the rival groups them.
#[derive(Clone)]
pub(crate) struct Posts {
    pub places: Vec<Place>,
    pub groups: Groups,
}

impl Posts {
    /// Posts at `places`, with the reach that they have against `subject`.
    pub fn new(places: Vec<Place>, subject: &Subject) -> Self {
        Posts {
            groups: Groups::of(&[&places], reach_m(subject)),
            places,
        }
    }
}

/// How far a post usually hears.
pub(crate) fn reach_m(subject: &Subject) -> f64 {
    subject.scenario.range_m * subject.conditions.reach
}

/// The failures of the fixed stations in each post's earshot, given a run's faults.
fn failures(subject: &Subject, faults: &[Fault], earshots: &[Vec<RadioPath>]) -> Vec<Failure> {
    let up = channel::parts_up(faults, subject.is_fixed.len());
    let mut failures = Vec::new();
    for (post, earshot) in earshots.iter().enumerate() {
        for &RadioPath { station, .. } in earshot {
            let parts = ALL_PARTS & !up[usize::from(station)];
            if subject.is_fixed[usize::from(station)] && parts != 0 {
                failures.push(Failure {
                    post,
                    station,
                    parts,
                });
            }
        }
    }
    failures
}

/// What every audit needs besides its meshes.
#[derive(Clone, Copy)]
pub struct Recorder<'a> {
    /// The algorithms that a scenario may name, for runs that play the protocol.
    pub catalog: &'a Catalog,
    /// Called after each run of each mesh.
    pub progress: &'a (dyn Fn() + Sync),
}

impl Recorder<'_> {
    /// Plays `runs` of each subject to each of its deployments of posts. The result has a list of
    /// runs for each deployment of each subject, in order.
    pub(crate) fn record(
        &self,
        subjects: &[(&Subject, &[Posts])],
        runs: Range<Run>,
    ) -> Result<Vec<Vec<Heard>>> {
        // Only the protocol's runs have details, so if one subject needs it all do.
        let protocol = subjects.iter().any(|it| it.0.conditions.plays_protocol());
        let play = |run: Run| -> Result<Vec<Heard>> {
            let (mut heard, mut key) = (Vec::new(), None);
            for &(subject, deployments) in subjects.iter().filter(|it| !it.1.is_empty()) {
                if protocol {
                    for posts in deployments {
                        heard.push(protocol::play(subject, posts, run, self.catalog)?);
                    }
                } else {
                    heard.extend(channel::play(
                        subject,
                        deployments,
                        run,
                        RunKey::of(subject, run, &mut key),
                    ));
                }
                (self.progress)();
            }
            Ok(heard)
        };
        let mut recordings = vec![Vec::new(); subjects.iter().map(|it| it.1.len()).sum()];
        for run in runs.into_par_iter().map(play).collect::<Result<Vec<_>>>()? {
            recordings
                .iter_mut()
                .zip(run)
                .for_each(|(runs, heard)| runs.push(heard));
        }
        Ok(recordings)
    }
}
