//! What a running station shows of its fleet.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use quiet_mesh_client::{Client, FenceReport, RunStatus, Status};
use quiet_mesh_core::{Role, Run};
use quiet_mesh_station::{Folder, Roster};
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
pub(super) fn has_most_relays(client: &Client, last_run: Run) -> bool {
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
    let mut unseen = Vec::from_iter(roster.ids().filter(|&id| roster.role(id) != Role::Retired));
    for run in client.runs(from).unwrap_or_default() {
        if let Some((excluded, result)) = run.excluded.zip(run.result) {
            let down = result["relays_down"].as_array();
            let is_down = |id| down.is_some_and(|it| it.contains(&json!(id)));
            unseen.retain(|&id| excluded.contains(&id) || is_down(id));
        }
    }
    unseen.is_empty()
}

/// A warning, if `next` keeps no quorum of the members of the last run that the rover `via` committed.
pub(super) fn lost_quorum(via: &Folder, status: &Status, next: &Roster) -> Option<String> {
    let last = status.last_commit?;
    let (excluded, link) = (via.client().run(last.run).ok()?.excluded?, next.link());
    let members = link.ids().filter(|id| !excluded.contains(id));
    let lacking = -link.margin(last.joining.unwrap_or(last.voters), members);
    (lacking > 0).then(|| {
        format!(
            "every run from {} on will abort until {lacking} of the rovers that were not in run {} are on the air: {excluded:?}",
            next.first_run, last.run
        )
    })
}
