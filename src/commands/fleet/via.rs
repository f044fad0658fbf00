//! What a running station shows of its fleet.

use std::collections::BTreeSet;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use quiet_mesh_client::{Client, FenceReport, RunReport, RunStatus, Status};
use quiet_mesh_core::{Catalog, Role, Run, StationId};
use quiet_mesh_station::{Folder, OperatorFolder, Roster, Sighting, epoch_of, epochs_held};
use serde_json::json;

/// A station that is up is in one of so many runs.
const RUNS_RECALLED: Run = 20;

/// The next run to start, if the station is running and has the time. It lacks that for a moment when
/// it starts or changes over.
pub(super) fn next_run_of(folder: &Folder) -> Option<Run> {
    for _ in 0..20 {
        match folder.client().status().ok()?.clock {
            Some(clock) => return Some(clock.run.map_or(0, |run| run + 1)),
            None => sleep(Duration::from_millis(100)),
        }
    }
    None
}

/// What the running station in `via` shows. It must be of the fleet of `home`.
pub(super) fn sight(
    via: &Folder,
    home: &OperatorFolder,
    catalog: &Catalog,
) -> Result<(Status, Sighting)> {
    loop {
        let (held, next_run) = (epochs_held(via, catalog)?, next_run_of(via));
        let status = via.client().status()?;
        ensure!(
            home.roster.fleet_id.as_ref() == Some(&status.fleet),
            "--via names a station of another fleet"
        );
        // A run's number has a time only in its own epoch.
        if epoch_of(via)? == held[0].epoch {
            let last_run = last_played(&status, &held[0], home)?;
            let seen = Sighting {
                next_run_ns: next_run.map(|it| held[0].start().ns_of(it.max(held[0].first_run))),
                is_with_fleet: is_with_fleet(&via.client(), &status, last_run),
                held,
            };
            return Ok((status, seen));
        }
    }
}

/// The station's last run. Until the epoch `in_force` has had one, its status may give a skipped number.
fn last_played(status: &Status, in_force: &Roster, home: &OperatorFolder) -> Result<Option<Run>> {
    let left = (status.last_commit)
        .filter(|it| it.epoch < in_force.epoch && status.last_run < Some(in_force.first_run));
    let left = left.map_or(Ok(None), |it| home.start_of(it.epoch))?;
    let end = left.map_or(Run::MAX, |it| it.next_run(in_force.start().ns));
    Ok(status.last_run.map(|it| it.min(end.saturating_sub(1))))
}

/// Whether the station heard of most rovers or most relays in its `last_run`. A new fleet has had none.
fn is_with_fleet(client: &Client, status: &Status, last_run: Option<Run>) -> bool {
    let has_most_rovers = |report: RunReport| {
        let heard = report
            .abort
            .and_then(|it| Some((it.rovers_heard?, it.rovers_needed)));
        report.status == RunStatus::Committed
            || heard.is_some_and(|(heard, needed)| heard >= needed || 2 * heard > status.rovers)
    };
    last_run.map_or(status.epoch == 0, |run| {
        status.last_commit.is_some_and(|it| it.run >= run)
            || has_most_relays(client, run)
            || client.run(run).is_ok_and(has_most_rovers)
    })
}

/// The last run, if a rover has committed it, or a relay has heard of most of the fence in it.
pub(super) fn last_run_with_fleet(folder: &Folder) -> Option<Run> {
    let client = folder.client();
    let status = client.status().ok()?;
    status.last_run.filter(|&run| match status.role {
        Role::Rover => (client.run(run)).is_ok_and(|it| it.status == RunStatus::Committed),
        _ => has_most_relays(&client, run),
    })
}

/// Whether the station has heard of most of a fence in `last_run`, or in one that has ended since.
fn has_most_relays(client: &Client, last_run: Run) -> bool {
    let report = client.fence().ok().flatten();
    report.is_some_and(|FenceReport { run, upkeep }| {
        run >= last_run && 2 * (upkeep.down.len() + upkeep.cut_off.len()) < upkeep.relays
    })
}

/// Whether each station of `roster` has been in one of the last runs that the rover `via` committed in that epoch.
pub(super) fn have_all_followed(roster: &Roster, via: &Path) -> bool {
    let client = Folder::new(via).client();
    let last = client.status().ok().and_then(|it| it.last_commit);
    let Some(last) = last.filter(|it| it.epoch == roster.epoch) else {
        return false;
    };
    let from = last.run.saturating_sub(RUNS_RECALLED).max(roster.first_run);
    let active = roster.ids().filter(|&id| roster.role(id) != Role::Retired);
    unseen_since(&client, from, active.collect()).is_some_and(|it| it.is_empty())
}

/// Those of these stations that a rover has not seen in any run `from` that one on. A relay cannot tell.
pub(super) fn unseen_since(
    client: &Client,
    from: Run,
    mut unseen: Vec<StationId>,
) -> Option<Vec<StationId>> {
    client.status().ok().filter(|it| it.role == Role::Rover)?;
    for (excluded, result) in client
        .runs(from)
        .ok()?
        .iter()
        .filter_map(RunReport::decision)
    {
        let down = result["relays_down"].as_array();
        let is_down = |id| down.is_some_and(|it| it.contains(&json!(id)));
        unseen.retain(|&id| excluded.contains(&id) || is_down(id));
    }
    Some(unseen)
}

/// Whether the station has the result of every run `from` that one on which has ended by its clock.
pub(super) fn has_every_result(client: &Client, status: &Status, from: Run) -> bool {
    let Some(clock) = &status.clock else {
        return false;
    };
    let end = (clock.run).map_or(0, |run| run + Run::from(clock.slot >= status.slots_per_run));
    let reports = client.runs(from).unwrap_or_default();
    let decided = reports.iter().filter(|it| it.decision().is_some());
    let decided = BTreeSet::from_iter(decided.map(|it| it.run));
    (status.skipped.runs(from..end)).all(|it| decided.contains(&it))
}

/// A warning, if `next` keeps no quorum of the members of the last run that the rover `via` committed.
pub(super) fn lost_quorum(via: &Folder, status: &Status, next: &Roster) -> Option<String> {
    let last = status.last_commit.filter(|it| it.epoch <= next.epoch)?;
    let (excluded, link) = (via.client().run(last.run).ok()?.excluded?, next.link());
    let members = link.ids().filter(|id| !excluded.contains(id));
    let lacking = -link.margin(last.joining.unwrap_or(last.voters), members);
    (lacking > 0).then(|| {
        format!(
            "every run will abort until {lacking} of the rovers that were not in run {} are on the air: {excluded:?}",
            last.run
        )
    })
}

/// A warning, if the last run of the rover `via` had too few rovers.
pub(super) fn too_few_rovers(via: &Folder, status: &Status) -> Option<String> {
    let run = status.last_run?;
    let abort = via.client().run(run).ok()?.abort?;
    let (heard, needed) = (abort.rovers_heard?, abort.rovers_needed);
    (heard < needed).then(|| {
        format!(
            "run {run} heard {heard} of the {needed} rovers that it needed, and every run will abort until enough are back. If they are gone for good, retire them by hand with `provision --after --without-old-quorum`"
        )
    })
}
