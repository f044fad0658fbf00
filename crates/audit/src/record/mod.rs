//! Runs as the posts hear them.
//!
//! Most are played from the schedule alone, in the `cells` of a fence or on the `channel` of rovers
//! alone. Others are played by the `protocol` in the simulator, or read from recorded `taps`.

mod cells;
mod channel;
mod coins;
mod controls;
mod key;
pub(crate) mod protocol;
mod receiver;
pub(crate) mod taps;
#[cfg(test)]
mod tests;

use std::iter::zip;
use std::ops::Range;
use std::sync::LazyLock;

use anyhow::Result;
use quiet_mesh_core::{Catalog, Place, Run};
use quiet_mesh_scenario::{Fault, RadioPath};
use rayon::prelude::*;

use crate::features::{Failure, Groups, Heard};
use crate::world::{CellRun, Subject};
use channel::PackedRun;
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
            groups: groups(&[&places], subject),
            places,
        }
    }
}

/// The groups of posts that stand in one way for each mesh, and listen to one like `subject`.
pub(crate) fn groups(layouts: &[&[Place]], subject: &Subject) -> Groups {
    let reach_m = subject.scenario.range_m * subject.scenario.impairments.hearing();
    // In cells, posts hear one speaker only if they stand in one hole.
    let sharing = if subject.fenced.is_some() { 0.2 } else { 2.0 };
    Groups::of(layouts, reach_m, sharing * reach_m)
}

/// The failures of fixed stations that bear on each post, given a run's faults.
fn failures(
    subject: &Subject,
    run: Run,
    faults: &[Fault],
    earshots: &[Vec<RadioPath>],
) -> Vec<Failure> {
    match subject.fenced {
        Some(_) => CellRun::new(subject, faults, run).failures(earshots),
        None => Vec::new(),
    }
}

/// Plays one run of a subject to each deployment, from the schedule alone.
fn play(
    subject: &Subject,
    deployments: &[Posts],
    run: Run,
    key: &mut Option<RunKey>,
) -> Vec<Heard> {
    let mut trial = subject.trial(run);
    let places = Vec::from_iter(deployments.iter().flat_map(|it| &it.places).copied());
    trial.mesh.posts = places;
    let all = match subject.powers_add() {
        true => trial.mesh.post_arrivals(),
        false => trial.mesh.post_paths(),
    };
    let mut rest = &all[..];
    let earshots = deployments.iter().map(|it| {
        let own = rest.split_off(..it.places.len());
        (&it.groups, own.expect("each post has an earshot"))
    });
    if subject.fenced.is_some() {
        let mut run = CellRun::new(subject, &trial.faults, run);
        run.play_to(&trial.mesh, &all);
        return Vec::from_iter(earshots.map(|it| cells::listen(&run, it.0, it.1, subject)));
    }
    let key = RunKey::of(subject, run, key);
    let mut run = PackedRun::new(subject, &trial, run, key, &all);
    let listen = |(groups, earshots)| Heard {
        counts: run.listen(groups, earshots),
        details: Vec::new(),
        failures: Vec::new(),
        is_bared: None,
    };
    earshots.map(listen).collect()
}

/// How far an audit has got.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    /// So many more runs are to be played.
    Planned(usize),
    Played,
}

/// What every audit needs besides its meshes.
#[derive(Clone, Copy)]
pub struct Recorder<'a> {
    /// The algorithms that a scenario may name, for runs that play the protocol.
    pub catalog: &'a Catalog,
    /// Told of the runs of each mesh.
    pub progress: &'a (dyn Fn(Progress) + Sync),
}

/// One for the built-in algorithms, which shows no progress.
impl Default for Recorder<'_> {
    fn default() -> Self {
        static CATALOG: LazyLock<Catalog> = LazyLock::new(Catalog::default);
        let (catalog, progress) = (&CATALOG, &|_| ());
        Recorder { catalog, progress }
    }
}

impl Recorder<'_> {
    /// Plays `runs` of each subject to each of its deployments of posts. The result has a list of
    /// runs for each deployment of each subject, in order.
    pub(crate) fn record(
        &self,
        subjects: &[(&Subject, &[Posts])],
        runs: Range<usize>,
    ) -> Result<Vec<Vec<Heard>>> {
        // Only the protocol's runs have details, so if one subject needs it all do.
        let protocol = subjects.iter().any(|it| it.0.conditions.plays_protocol());
        let play_all = |run: usize| -> Result<Vec<Heard>> {
            let run = run as Run;
            let (mut heard, mut key) = (Vec::new(), None);
            for &(subject, deployments) in subjects.iter().filter(|it| !it.1.is_empty()) {
                if protocol {
                    for posts in deployments {
                        heard.push(protocol::play(subject, posts, run, self.catalog)?);
                    }
                } else {
                    heard.extend(play(subject, deployments, run, &mut key));
                }
                (self.progress)(Progress::Played);
            }
            Ok(heard)
        };
        let mut recordings = vec![Vec::new(); subjects.iter().map(|it| it.1.len()).sum()];
        let runs: Result<Vec<_>> = runs.into_par_iter().map(play_all).collect();
        for run in runs? {
            zip(&mut recordings, run).for_each(|(runs, heard)| runs.push(heard));
        }
        Ok(recordings)
    }
}
