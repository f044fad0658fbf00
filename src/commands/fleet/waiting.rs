//! How a `fleet` command waits for another change, and for its own.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quiet_mesh_client::{Client, Status};
use quiet_mesh_core::{Catalog, Run};
use quiet_mesh_station::{OperatorFolders, Roster, epochs_held};

use super::field::{Change, Target};
use super::via::{Via, has_outlived, held_up};

/// A wait ends in failure so many runs after the one that should have ended it.
pub(super) const RUNS_AWAITED: Run = 6;

/// A start in mid-run sees so many deadlines before it has played a run from its roll call on.
const RUNS_TO_A_WHOLE_ONE: Run = 2;

/// Without `--wait`, a command waits for no change that is more runs away than the longest takes to spread.
const RUNS_AHEAD: Run = 40;

/// Nor does it wait for a virtual clock that has stood still for so long.
const HELD: Duration = Duration::from_secs(30);

/// A wait lasts for runs, and outlives a restart of its station that takes no longer than this.
const RESTART: Duration = Duration::from_secs(30);

const POLL: Duration = Duration::from_millis(100);

fn status_of(client: &Client) -> Result<Status> {
    let since = Instant::now();
    loop {
        match client.status() {
            Err(error) if error.is_temporary() && since.elapsed() < RESTART => sleep(POLL),
            status => return Ok(status?),
        }
    }
}

/// Watches the station until it `is_done`, or fails if the clock is held.
fn watch(
    via: &Via,
    target: &Target,
    why: &str,
    mut is_done: impl FnMut(&Status) -> Result<bool>,
) -> Result<()> {
    eprintln!("Waiting, since {why}.");
    let (client, mut seen, mut since) = (via.folder.client(), None, Instant::now());
    let mut is_hold_up_told = false;
    loop {
        let status = status_of(&client)?;
        if let Some(note) = held_up(&status).filter(|_| !is_hold_up_told) {
            eprintln!("{note}");
            is_hold_up_told = true;
        }
        if seen.replace(status.clock) != Some(status.clock) {
            since = Instant::now();
        }
        // It lacks the time for a moment after it has changed over.
        if (status.clock.is_some() || since.elapsed() > HELD) && is_done(&status)? {
            return Ok(());
        }
        ensure!(
            target.wait || !status.virtual_clock || since.elapsed() < HELD,
            "{why}, but the stand-in's clock is held, so this change is not in force: play on, and repeat this"
        );
        ensure!(
            status.clock.is_some() || since.elapsed() < 2 * HELD,
            "that station lacks the time: give --via another"
        );
        sleep(POLL);
    }
}

/// Returns once another run has ended at the station.
pub(super) fn await_run(via: &Via, target: &Target) -> Result<()> {
    let last = via.status.last_run;
    let why = format!(
        "run {} did not show that station to be with its fleet",
        last.unwrap_or(0)
    );
    let played = |number: Option<Run>| number.map(|it| it / via.runs(1));
    watch(via, target, &why, |it| {
        Ok(played(it.last_run) > played(last) || it.epoch != via.status.epoch)
    })
}

/// Gives a relay that has just started the time to hear who is left of its fence. That takes a whole run.
pub(super) fn await_roll_call(
    target: &Target,
    folders: &OperatorFolders,
    catalog: &Catalog,
) -> Result<()> {
    for _ in 0..RUNS_TO_A_WHOLE_ONE {
        let via = Via::open(target.via(), folders, catalog)?;
        let is_fixed = via
            .parent
            .roster
            .fleet(catalog)?
            .index_of(via.status.station)
            .is_some();
        if !is_fixed || via.pending.is_some() || via.fixed_stations().is_some() {
            break;
        }
        await_run(&via, target)?;
    }
    Ok(())
}

/// Returns once the `other` change is no longer under way at the station. A theft also stops, and returns true,
/// once two runs have committed without the other. The first of them may only have spread it.
pub(super) fn await_turn(
    via: &Via,
    other: &Roster,
    target: &Target,
    is_theft: bool,
) -> Result<bool> {
    let (may_pass, mut is_passed_over) = (is_theft && !via.is_passed_over, false);
    let Roster {
        epoch,
        not_before: first_run,
        ..
    } = *other;
    let under_way = format!("epoch {epoch} is under way, and is due with run {first_run}");
    ensure!(
        !target.dry_run && (target.wait || first_run <= via.next_run()? + via.runs(RUNS_AHEAD)),
        "{under_way}, so nothing has been changed: repeat this once it has begun, or say --wait"
    );
    let (due, mut spread_by) = (first_run.max(via.next_run()?), None);
    let until = due + via.runs(RUNS_AWAITED);
    watch(via, target, &under_way, |status| {
        if let Some(last) = status.last_commit.filter(|it| may_pass && it.run >= due) {
            is_passed_over =
                last.run > *spread_by.get_or_insert(last.run) && last.command.is_none();
        }
        let is_over = is_passed_over
            || has_outlived(status, other)
            || (status.next_epoch.as_ref()).is_none_or(|it| it.epoch != epoch);
        ensure!(
            is_over || status.last_run < Some(until),
            "{under_way}, but has not begun at that station, so this change is not in force. If the station is cut off, repeat this --via another"
        );
        Ok(is_over)
    })?;
    Ok(is_passed_over)
}

/// Returns true once a run has committed in the epoch `own` or a descendant, and false if a rival has won. A
/// `change` of the voters also needs the vote to have passed.
pub(super) fn await_commit(via: &Via, change: &Change, own: &Roster) -> Result<bool> {
    let (mut held, mut read_at, mut has_won) = (Vec::new(), None, false);
    let rest = via.runs(1).max(own.rest.into());
    let until = own.not_before.max(via.next_run()?) + RUNS_AWAITED * rest;
    let why = format!("no run has committed in epoch {} yet", own.epoch);
    watch(via, change.target(), &why, |status| {
        let now = (
            status.epoch,
            status.last_run,
            status.next_epoch.as_ref().map(|it| it.epoch),
        );
        if read_at.replace(now) != Some(now) {
            // It may be changing over, and erasing the epoch that is read.
            let read = || epochs_held(&via.folder, via.catalog);
            held = read().or_else(|_| {
                sleep(10 * POLL);
                read()
            })?;
        }
        if !held.iter().any(|it| it.follows(own)) || has_outlived(status, own) {
            eprintln!(
                "That station has given epoch {} up, so this is signed again unless a run commits it after all.",
                own.epoch
            );
            return Ok(true);
        }
        let last = (status.last_commit).filter(|it| held[0].follows(own) && it.epoch >= own.epoch);
        has_won = last.is_some_and(|it| {
            !matches!(change, Change::Voters { .. }) || it.voters.epoch >= own.epoch
        });
        ensure!(
            has_won || last.is_none() || status.last_run < Some(until),
            "epoch {} is in force, but the vote has not passed: that needs enough of the new voters on the air",
            own.epoch
        );
        ensure!(
            has_won || status.last_run < Some(until),
            "that station has seen no run commit in epoch {}, so it is not known whether the change is in force. If the station is cut off, repeat the command --via another",
            own.epoch
        );
        Ok(has_won)
    })?;
    Ok(has_won)
}
