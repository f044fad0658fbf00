//! Whether an epoch that is given to one station can reach the others before its first run.

use anyhow::{Result, bail, ensure};
use quiet_mesh_core::{Catalog, Run, runs_to_spread};

use super::Installed;
use super::courier::CAUGHT_UP;
use super::epochs::Epochs;
use super::install::install_marked;
use crate::Folder;

/// What a station does with an announcement that it was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spreading {
    /// It passes it on at once.
    PassedOn,
    /// It waits until it sees most of the fleet in that epoch.
    Withheld,
    /// It does the one or the other, once it has the time.
    Undecided,
}

/// A first run that leaves an announcement too little time to spread.
#[derive(Debug, thiserror::Error)]
#[error(
    "run {first_run} is too soon: this station's next run is {next_run}, and the announcement needs {} to reach every other. Make an epoch --after it, with a --first-run of {earliest} or later. {UNLESS}",
    .earliest - .next_run
)]
pub struct TooSoon {
    first_run: Run,
    next_run: Run,
    earliest: Run,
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
    let new = announced.roster(&in_force.card.roster);
    if epochs.holds(&announced.enclosure.key_id) || epochs.check_is_wanted(&new).is_err() {
        return Ok(());
    }
    let has_started = in_force.is_entered();
    let before_start = (!has_started).then(|| in_force.first_run());
    let Some(next_run) = next_run.or(before_start) else {
        bail!(
            "this station is stopped or lacks the time, so it cannot tell whether run {} is too soon: give it the announcement once it takes part in runs. {UNLESS}",
            new.first_run
        );
    };
    let runs = runs_to_spread(&in_force.fleet, bytes.len().try_into()?);
    let start = in_force.fleet.link().start;
    // It waits its turn behind any that starts sooner.
    let mut turn = next_run;
    for sooner in (epochs.waiting.iter()).filter(|it| it.fleet.link().start.ns < new.start().ns) {
        let runs = (sooner.fountain()?).map(|it| runs_to_spread(&in_force.fleet, it.len));
        turn = (turn + runs.unwrap_or(0)).min(in_force.run_at_start_of(sooner).max(turn));
    }
    let (earliest, first_run) = (turn + runs, new.first_run);
    ensure!(
        start.run_at(&new.start()) >= earliest || turn > next_run && first_run >= earliest,
        TooSoon {
            first_run,
            next_run,
            earliest
        }
    );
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
    let new = announced.roster(&signer.card.roster);
    let is_new = !epochs.holds(&announced.enclosure.key_id) && epochs.check_is_wanted(&new).is_ok();
    let first_run = in_force.fleet.link().start.run_at(&new.start());
    let is_disproved = run_with_fleet >= Some(first_run);
    ensure!(
        !(is_new && is_disproved),
        "the other stations do not have this epoch: this one has just played a run with them in epoch {}, and has not heard of it. Make an epoch --after it with a later --first-run, and give it without --catch-up",
        in_force.fleet.epoch()
    );
    let until = in_force.last_run_to_spread(bytes.len().try_into()?, first_run);
    let mark = is_new.then_some(CAUGHT_UP);
    let spreading = match next_run {
        _ if !is_new && !epochs.last().is_caught_up() => Spreading::PassedOn,
        None => Spreading::Undecided,
        Some(_) if next_run <= until => Spreading::PassedOn,
        Some(_) => Spreading::Withheld,
    };
    drop(epochs);
    Ok((install_marked(folder, bytes, mark, catalog)?, spreading))
}
