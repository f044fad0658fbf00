//! What a station that is not running would answer.

use anyhow::Result;
use quiet_mesh_client::{RunHistory, RunReport, RunStatus};
use quiet_mesh_core::{Catalog, Run, Store, taken_back_from};

use super::records::saved_report;
use super::status::roster;
use crate::daemon::LastRun;
use crate::fleet::epochs;
use crate::{DiskStore, FileVolume, Folder};

/// The first run of the fleet of `folder`. Only its first epoch says which that is.
pub fn first_run_of_fleet(folder: &Folder, catalog: &Catalog) -> Option<Run> {
    let identity = epochs::current(folder, catalog).ok()?;
    (identity.fleet.epoch() == 0).then(|| identity.first_run())
}

/// The records from run `from` on of the stopped station in `folder`. It writes nothing.
pub fn read_history(folder: &Folder, catalog: &Catalog, from: Run) -> Result<RunHistory> {
    let identity = epochs::current(folder, catalog)?;
    let store = DiskStore::open_in(FileVolume(folder.store()), folder, &identity);
    let store = store.map_err(|error| folder.unusable_store(error))?;
    // A store that no station would start from still gives its results.
    let taken_back = taken_back_from(identity.fleet.clone(), identity.id(), &store).unwrap_or(None);
    let (_, noted) = LastRun::open(folder.last_run(), identity.fleet_id());
    let (mut runs, mut next) = (Vec::new(), store.next_run(from)?);
    while let Some(run) = next {
        next = store.next_run(run + 1)?;
        runs.push(saved_report(&store, &identity, run, taken_back)?);
    }
    runs.retain(|it| it.status != RunStatus::NoRecord || it.learned.is_some());
    // An outcome is saved before its deadline, and may not be shown until then.
    if let Some(last) = runs.last_mut().filter(|it| Some(it.run) > noted) {
        *last = RunReport::without_outcome(identity.id(), last.run, RunStatus::Pending);
    }
    let ended = runs.iter().rfind(|it| it.status != RunStatus::Pending);
    Ok(RunHistory {
        fleet: identity.fleet_id().to_owned(),
        station: identity.id(),
        roster: roster(folder, &identity),
        last_run: noted.max(ended.map(|it| it.run)),
        runs,
    })
}
