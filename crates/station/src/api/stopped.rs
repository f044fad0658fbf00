//! What a station that is not running would answer.

use anyhow::Result;
use quiet_mesh_client::{RunHistory, RunReport, RunStatus};
use quiet_mesh_core::change::Source;
use quiet_mesh_core::{
    Boot, Catalog, Inquiry, Node, Numbering, Receipt, Run, StationId, Store, Time, taken_back_from,
};

use super::records::saved_report;
use super::status::roster;
use crate::daemon::LastRun;
use crate::fleet::{Arrival, Identity, Saving, epochs, install_announcement};
use crate::{DiskStore, FileVolume, Folder};

/// The store in `folder`, and the epoch of its last write. That may be in the store's own note alone.
fn open(folder: &Folder, catalog: &Catalog) -> Result<(Identity, DiskStore)> {
    let identity = epochs::current(folder, catalog)?;
    let store = DiskStore::open_in(FileVolume(folder.store()), folder, &identity);
    let store = store.map_err(|error| folder.unusable_store(error))?;
    let noted = |announcement: Vec<u8>| {
        let arrival = Arrival {
            saving: Saving::Never,
            ..Arrival::by(Source::Beacon)
        };
        let installed = install_announcement(folder, &announcement, arrival, catalog).ok()?;
        Identity::load(&folder.epoch(installed.epoch), catalog).ok()
    };
    let noted = store.unsaved_epoch().ok().flatten().and_then(noted);
    Ok((noted.unwrap_or(identity), store))
}

/// The records from run `from` on of the stopped station in `folder`. It writes nothing.
pub fn read_history(folder: &Folder, catalog: &Catalog, from: Run) -> Result<RunHistory> {
    let (identity, store) = open(folder, catalog)?;
    // A store that no station would start from still gives its results.
    let taken_back = taken_back_from(identity.fleet.clone(), identity.id(), &store).unwrap_or(None);
    let (_, noted) = LastRun::open(folder.last_run(), identity.fleet_id());
    let (mut runs, mut next) = (Vec::new(), store.next_report(from)?);
    while let Some(run) = next {
        next = store.next_report(run + 1)?;
        runs.push(saved_report(&store, &identity, run, taken_back)?);
    }
    runs.retain(|it| {
        it.status != RunStatus::NoRecord || it.learned.is_some() || !it.received.is_empty()
    });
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
        skipped: Numbering::load(&store).unwrap_or_default(),
        runs,
    })
}

/// The log in the folder of a station that need not be running. It is only read.
pub struct StoppedLog {
    identity: Identity,
    store: DiskStore,
    inquiry: Inquiry,
}

impl StoppedLog {
    /// Opens that of `folder`.
    pub fn open(folder: &Folder, catalog: &Catalog) -> Result<Self> {
        folder.check()?;
        let (identity, store) = open(folder, catalog)?;
        let (fleet, keys) = (identity.fleet.clone(), identity.open_keys()?.1);
        let node = Node::boot(
            fleet,
            identity.id(),
            keys,
            Boot::Restart { salt: 0 },
            &store,
        );
        let node = node.map_err(|error| folder.unusable_store(error))?;
        let inquiry = node.inquiry(node.saved_at().and_then(Time::run));
        Ok(StoppedLog {
            identity,
            store,
            inquiry,
        })
    }

    /// Whether it is that of this `station` of this `fleet`.
    pub fn is_of(&self, fleet: &str, station: StationId) -> bool {
        (self.identity.fleet_id(), self.identity.id()) == (fleet, station)
    }

    /// Whether any run has counted the key of the input with `receipt`, which the first of `logs` has
    /// dropped. None if they cannot tell.
    pub fn was_counted_by_any(receipt: &Receipt, logs: &[StoppedLog]) -> Result<Option<bool>> {
        let logs = Vec::from_iter(logs.iter().map(|it| (&it.inquiry, &it.store as &dyn Store)));
        Ok(Inquiry::was_counted_by_any(receipt, &logs)?)
    }
}
