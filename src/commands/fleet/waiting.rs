//! How a `fleet` command waits for another change, and for its own.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quiet_mesh_client::{Client, Status};
use quiet_mesh_core::Run;
use quiet_mesh_station::{Roster, epochs_held};

use super::field::Target;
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
    eprintln!("Waiting, since {under_way}.");
    let (client, mut seen, mut since) = (via.folder.client(), None, Instant::now());
    let until = first_run.max(via.next_run()?) + via.runs(RUNS_AWAITED);
    loop {
        let status = status_of(&client)?;
        if (status.next_epoch.as_ref()).is_none_or(|it| it.epoch != epoch) {
            return Ok(());
        }
        if seen.replace(status.clock) != Some(status.clock) {
            since = Instant::now();
        }
        ensure!(
            target.wait || !status.virtual_clock || since.elapsed() < HELD,
            "{under_way}, but the stand-in's clock is held, so nothing has been changed: play that run, and repeat this"
        );
        ensure!(
            status.last_run < Some(until),
            "{under_way}, but has not begun at that station, so nothing has been changed. If the station is cut off, repeat this --via another"
        );
        sleep(POLL);
    }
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
            held = epochs_held(&via.folder, via.catalog)?;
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
