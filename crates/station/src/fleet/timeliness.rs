//! Whether an epoch that is given to one station can reach the others before its first run.

use std::fs;

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::{Catalog, Run, runs_to_spread};

use super::Installed;
use super::courier::{BEGUN, CAUGHT_UP};
use super::epochs::{Epochs, former};
use super::identity::{ENTERED, KEYS};
use super::install::install_marked;
use crate::Folder;

/// What a station does with an announcement that it was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spreading {
    /// It passes it on at once.
    PassedOn,
    /// It waits until it sees most of the fleet in that epoch.
    Withheld,
    /// The same, since the epoch never commits if one that it takes back has.
    Unchecked,
    /// It does the one or the other, once it has the time.
    Undecided,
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
    let runs = runs.with_context(|| {
        format!("this spare is idle, and passes nothing on: give the announcement to another station. {UNLESS}")
    })?;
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

/// Installs an announcement that the other stations are said to have. `next_run` is as above. A station
/// that has just played a run with the fleet, from that epoch's first on, shows that they do not.
pub fn catch_up(
    folder: &Folder,
    bytes: &[u8],
    (next_run, run_with_fleet): (Option<Run>, Option<Run>),
    catalog: &Catalog,
) -> Result<(Installed, Spreading)> {
    let epochs = Epochs::lock(folder, catalog)?;
    let (in_force, (signer, announced)) = (&epochs.in_force, epochs.verify(bytes)?);
    let is_new = announced.serial() > epochs.last().serial();
    let is_disproved = run_with_fleet >= Some(announced.first_run);
    ensure!(
        !(is_new && is_disproved),
        "the other stations do not have this epoch: this one has just played a run with them in epoch {}, and has not heard of it. Make an epoch --after it with a later --first-run, and give it without --catch-up",
        in_force.fleet.epoch()
    );
    let until = in_force.last_run_to_spread(bytes.len().try_into()?, announced.first_run);
    let has_begun = next_run > Some(announced.first_run) && !is_disproved;
    let mark = is_new.then_some(CAUGHT_UP).or(has_begun.then_some(BEGUN));
    let spreading = match next_run {
        _ if !is_new && !epochs.last().is_caught_up() => Spreading::PassedOn,
        _ if announced.roster(&signer.card.roster).is_outnumbered() => Spreading::Unchecked,
        None => Spreading::Undecided,
        Some(_) if next_run <= until => Spreading::PassedOn,
        Some(_) => Spreading::Withheld,
    };
    drop(epochs);
    Ok((install_marked(folder, bytes, mark, catalog)?, spreading))
}

/// For a station that lacks the time: enters any epoch that the fleet has begun meanwhile, so that
/// no later one supersedes it. Its keys were last written when it last had the time.
pub fn enter_begun_epochs(folder: &Folder, catalog: &Catalog) -> Result<()> {
    let epochs = Epochs::lock(folder, catalog)?;
    let (in_force, next) = (&epochs.in_force, epochs.standing().next);
    let Some(next) = next.filter(|_| in_force.is_entered()) else {
        return Ok(());
    };
    let former = former(folder, in_force, catalog);
    let (timed, next) = (former.first().unwrap_or(in_force), &epochs.waiting[next]);
    let run = timed.open_keys()?.1.run();
    // Keys that have not moved are as old as their installation.
    let file = if run < timed.first_run() {
        ENTERED
    } else {
        KEYS
    };
    let passed = fs::metadata(timed.path.join(file))?.modified()?.elapsed();
    let now_ns = timed.card.roster.start_ns(run) + passed.unwrap_or_default().as_nanos() as i128;
    if now_ns >= in_force.card.roster.start_ns(next.first_run()) {
        next.mark_entered();
    }
    Ok(())
}
