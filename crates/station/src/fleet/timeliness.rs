//! Whether an epoch that is given to one station can reach the others before its first run.

use std::fs;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use quiet_mesh_core::{Catalog, RUNS_TO_CROSS_A_FENCE, Run, runs_to_spread};

use super::courier::{CAUGHT_UP, FORCED};
use super::epochs::Epochs;
use super::identity::KEYS;
use super::{Installed, install_announcement};
use crate::Folder;
use crate::folder::replace_file;

/// What a station does with an announcement that it was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spreading {
    /// It passes it on at once.
    PassedOn,
    /// It waits until a run of that epoch has been decided.
    Withheld,
}

const UNLESS: &str = "If the other stations have this epoch already, say --catch-up";

/// Fails unless an announcement that enters the mesh at this station can reach every other in time.
/// Those that it misses would be a fleet of their own. `next_run` is the next to start, if the
/// station has the time.
pub fn check_time_to_spread(
    folder: &Folder,
    bytes: &[u8],
    next_run: Option<Run>,
    catalog: &Catalog,
) -> Result<()> {
    let epochs = Epochs::lock(folder, catalog)?;
    let (in_force, announced) = (&epochs.in_force, epochs.verify(bytes)?.1);
    if announced.serial() <= epochs.last().serial() {
        return Ok(());
    }
    let has_started = in_force.is_entered();
    let before_start = (!has_started).then(|| in_force.first_run());
    let Some(next_run) = next_run.or(before_start) else {
        bail!(
            "this station is stopped or lacks the time, so it cannot tell whether run {} is too soon: give it the announcement once it takes part in runs. {UNLESS}",
            announced.first_run
        );
    };
    let runs = runs_to_spread(&in_force.fleet, in_force.id(), bytes.len().try_into()?);
    let (earliest, first_run) = (next_run + runs, announced.first_run);
    ensure!(
        first_run >= earliest,
        "run {first_run} is too soon: this station's next run is {next_run}, and the announcement needs {runs} to reach every other. Make an epoch --after it, with a --first-run of {earliest} or later. {UNLESS}"
    );
    let next = epochs.standing().next.map(|place| &epochs.waiting[place]);
    if let Some(waiting) = next.filter(|it| it.first_run() < earliest) {
        bail!(
            "epoch {} begins with run {}, before this announcement can overtake it: give it to the station again once that epoch has begun. {UNLESS}",
            waiting.fleet.epoch(),
            waiting.first_run()
        );
    }
    Ok(())
}

/// Installs an announcement that the other stations are said to have. `in_fleet_until` is the next
/// run to start, if the station has just played one with the fleet and so shows that they may not.
pub fn catch_up(
    folder: &Folder,
    bytes: &[u8],
    in_fleet_until: Option<Run>,
    catalog: &Catalog,
) -> Result<(Installed, Spreading)> {
    let epochs = Epochs::lock(folder, catalog)?;
    let announced = epochs.verify(bytes)?.1;
    let is_new = announced.serial() > epochs.last().serial();
    let next_run = in_fleet_until.filter(|_| is_new);
    let runs_left = next_run.map(|run| announced.first_run.saturating_sub(run));
    ensure!(
        runs_left != Some(0),
        "the other stations do not have this epoch: this one has just played a run with them in epoch {}, and has not heard of it. Make an epoch --after it with a later --first-run, and give it without --catch-up",
        epochs.in_force.fleet.epoch()
    );
    // One that gets only part of the way along a fence would cut it in two.
    let is_fenced = epochs.in_force.fleet.fence().is_some();
    let is_forced = is_fenced && runs_left.is_some_and(|it| it < RUNS_TO_CROSS_A_FENCE);
    drop(epochs);
    let installed = install_announcement(folder, bytes, catalog)?;
    let marks = [(is_new, CAUGHT_UP), (is_forced, FORCED)];
    for (_, mark) in marks.into_iter().filter(|it| it.0) {
        replace_file(&folder.epoch(installed.epoch).join(mark), &[])?;
    }
    Ok((
        installed,
        if is_forced {
            Spreading::Withheld
        } else {
            Spreading::PassedOn
        },
    ))
}

/// For a station that lacks the time: enters any epoch that the fleet has begun meanwhile, so that
/// no later one supersedes it. Its keys were last written when it last had the time.
pub fn enter_begun_epochs(folder: &Folder, catalog: &Catalog) -> Result<()> {
    let epochs = Epochs::lock(folder, catalog)?;
    let (in_force, next) = (&epochs.in_force, epochs.standing().next);
    let Some(next) = next.filter(|_| in_force.is_entered()) else {
        return Ok(());
    };
    let written = fs::metadata(in_force.path.join(KEYS))?.modified()?;
    let period = Duration::from_nanos(in_force.fleet.timing().period_ns);
    let runs_since = written
        .elapsed()
        .unwrap_or_default()
        .div_duration_f64(period) as Run;
    if in_force.open_keys()?.1.run() + runs_since >= epochs.waiting[next].first_run() {
        epochs.waiting[next].mark_entered();
    }
    Ok(())
}
