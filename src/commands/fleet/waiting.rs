//! How a `fleet` command waits for another change, and for its own.

use std::fs::File;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quiet_mesh_client::{Client, Status};
use quiet_mesh_core::Run;
use quiet_mesh_station::{OperatorFolder, Roster, epochs_held};

use super::field::{Change, Target};
use super::via::Via;

/// A wait ends in failure so many runs after the one that should have ended it.
pub(super) const RUNS_AWAITED: Run = 6;

/// Without `--wait`, a command waits for no change that is more runs away than the longest takes to spread.
const RUNS_AHEAD: Run = 40;

/// Nor does it wait for a virtual clock that has stood still for so long.
const HELD: Duration = Duration::from_secs(30);

/// A wait lasts for runs, and outlives a restart of its station that takes no longer than this.
const RESTART: Duration = Duration::from_secs(10);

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

/// A command's place among those that wait on one folder. A theft holds a lock on the folder's roster until it
/// has handed its change over, and the others let it sign first.
pub(super) struct Place {
    roster: File,
    is_theft: bool,
}

impl Place {
    pub fn take(change: &Change) -> Result<Self> {
        let target = change.target();
        let roster = File::open(OperatorFolder::roster_file(&target.fleet))?;
        let is_theft = matches!(change, Change::Stolen { .. });
        if is_theft && !target.dry_run {
            roster.lock_shared()?;
        }
        Ok(Place { roster, is_theft })
    }

    /// A theft whose command has been stopped holds the others up for a moment only.
    pub fn let_thefts_pass(&self, target: &Target) {
        let (client, since) = (Client::new(&target.via), Instant::now());
        let is_free = || client.status().is_ok_and(|it| it.next_epoch.is_none());
        let theft_waits = || self.roster.try_lock().map(|()| self.leave()).is_err();
        while !self.is_theft && theft_waits() && is_free() && since.elapsed() < RESTART {
            sleep(POLL);
        }
    }

    pub fn leave(&self) {
        drop(self.roster.unlock());
    }
}

/// Watches the station until it `is_done`, or fails, having changed nothing, if the clock is held.
fn watch(
    via: &Via,
    target: &Target,
    why: &str,
    is_done: impl Fn(&Status) -> Result<bool>,
) -> Result<()> {
    eprintln!("Waiting, since {why}.");
    let (client, mut seen, mut since) = (via.folder.client(), None, Instant::now());
    loop {
        let status = status_of(&client)?;
        if seen.replace(status.clock) != Some(status.clock) {
            since = Instant::now();
        }
        // It lacks the time for a moment after it has changed over.
        if (status.clock.is_some() || since.elapsed() > HELD) && is_done(&status)? {
            return Ok(());
        }
        ensure!(
            target.wait || !status.virtual_clock || since.elapsed() < HELD,
            "{why}, but the stand-in's clock is held, so nothing has been changed: play on, and repeat this"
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
    watch(via, target, &why, |it| Ok(it.last_run > last))
}

/// Returns once the `other` change is no longer under way at the station.
pub(super) fn await_turn(via: &Via, other: &Roster, target: &Target) -> Result<()> {
    let Roster {
        epoch, first_run, ..
    } = *other;
    let under_way = format!("epoch {epoch} is under way, and is due with run {first_run}");
    ensure!(
        !target.dry_run && (target.wait || first_run <= via.next_run()? + via.runs(RUNS_AHEAD)),
        "{under_way}, so nothing has been changed: repeat this once it has begun, or say --wait"
    );
    let until = first_run.max(via.next_run()?) + via.runs(RUNS_AWAITED);
    watch(via, target, &under_way, |status| {
        let is_over = (status.next_epoch.as_ref()).is_none_or(|it| it.epoch != epoch);
        ensure!(
            is_over || status.last_run < Some(until),
            "{under_way}, but has not begun at that station, so nothing has been changed. If the station is cut off, repeat this --via another"
        );
        Ok(is_over)
    })
}

/// Returns true once a run has committed in the epoch `own` or a descendant, and false if a rival has won.
pub(super) fn await_commit(via: &Via, own: &Roster) -> Result<bool> {
    let (client, mut held, mut read_at) = (via.folder.client(), Vec::new(), None);
    let until = own.first_run.max(via.next_run()?) + via.runs(RUNS_AWAITED);
    loop {
        let status = status_of(&client)?;
        let now = (
            status.epoch,
            status.last_run,
            status.next_epoch.map(|it| it.epoch),
        );
        if read_at.replace(now) != Some(now) {
            // It may be changing over, and erasing the epoch that is read.
            let read = || epochs_held(&via.folder, via.catalog);
            held = read().or_else(|_| {
                sleep(10 * POLL);
                read()
            })?;
        }
        if !held.iter().any(|it| it.follows(own)) {
            eprintln!(
                "Another change has taken the place of epoch {}, so this one goes on from that.",
                own.epoch
            );
            return Ok(false);
        }
        if held[0].follows(own) && status.last_commit.is_some_and(|it| it.epoch >= own.epoch) {
            return Ok(true);
        }
        ensure!(
            status.last_run < Some(until),
            "that station has seen no run commit in epoch {}, so it is not known whether the change is in force. If the station is cut off, repeat the command --via another",
            own.epoch
        );
        sleep(POLL);
    }
}
