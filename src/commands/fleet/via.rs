//! What a running station shows of its fleet.

use std::collections::BTreeSet;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quiet_mesh_client::{Client, FenceReport, RunReport, RunStatus, Status};
use quiet_mesh_core::{Catalog, Role, Run, StationId};
use quiet_mesh_station::{
    Folder, OperatorFolders, Parent, Roster, epochs_held, fleet_of, unspread_epochs,
};
use serde_json::json;

/// A station takes no longer than this to change over.
const CHANGEOVER: Duration = Duration::from_secs(20);

/// A station that is up is in one of so many runs.
const RUNS_RECALLED: Run = 20;

/// The next run to start, if the station is running and has the time. It lacks that for a moment when
/// it starts or changes over.
fn next_run_of(folder: &Folder) -> Option<Run> {
    for _ in 0..CHANGEOVER.as_millis() / 100 {
        match folder.client().status().ok()?.clock {
            Some(clock) => return Some(clock.run.map_or(0, |run| run + 1)),
            None => sleep(Duration::from_millis(100)),
        }
    }
    None
}

/// The running station that a change is read from and handed to.
pub(super) struct Via<'a> {
    pub folder: Folder,
    pub status: Status,
    /// The epoch that it plays, or is [about to](Self::after).
    pub parent: Parent,
    /// The change that it holds, which has yet to begin.
    pub pending: Option<Roster>,
    /// Whether it was given that, and has heard no other station to have it.
    pub holds_it_alone: bool,
    /// Whether this command has seen runs commit without it, which shows that no quorum holds it.
    pub is_passed_over: bool,
    /// Whether it heard most of its fleet in its last run. Only then does it speak for the others.
    pub is_with_fleet: bool,
    pub catalog: &'a Catalog,
}

impl<'a> Via<'a> {
    /// Fails unless the station in `folder` runs, and is of the fleet of these `folders`.
    pub fn open(folder: &Path, folders: &OperatorFolders, catalog: &'a Catalog) -> Result<Self> {
        let folder = Folder::new(folder);
        let client = folder.client();
        let since = Instant::now();
        loop {
            let status = client.status()?;
            ensure!(
                (folders.all().iter()).any(|it| it.roster.fleet_id.as_ref() == Some(&status.fleet)),
                "--via names a station of another fleet"
            );
            // It may be changing over, and erasing the epoch that is read.
            let read = || -> Result<_> {
                let (held, parent) = (
                    epochs_held(&folder, catalog)?,
                    folders.parent_at(&folder, status.epoch, catalog)?,
                );
                ensure!(
                    [held[0].epoch, client.status()?.epoch] == [status.epoch; 2],
                    "that station's folder does not have the epoch that it plays, as when its disk is full: give --via another"
                );
                Ok((held, parent))
            };
            let (mut held, parent) = match read() {
                Err(_) if since.elapsed() < CHANGEOVER => {
                    sleep(Duration::from_millis(50));
                    continue;
                }
                read => read?,
            };
            let rest = Run::from(parent.roster.rest.max(1));
            let played = status.last_run.map(|it| it - it % rest);
            return Ok(Via {
                is_with_fleet: !status.silent && is_with_fleet(&folder, &status, played, catalog),
                holds_it_alone: !unspread_epochs(&folder, catalog)
                    .unwrap_or_default()
                    .is_empty(),
                is_passed_over: false,
                pending: held.pop().filter(|it| it.epoch > parent.roster.epoch),
                folder,
                status,
                parent,
                catalog,
            });
        }
    }

    /// The station as it will be once that `pending` epoch has begun.
    pub fn after(&self, pending: &Roster, folders: &OperatorFolders) -> Result<Self> {
        let parent = folders.parent_at(&self.folder, pending.epoch, self.catalog)?;
        ensure!(
            parent.roster.serial() == pending.serial(),
            "a rival has come"
        );
        Ok(Via {
            folder: Folder::new(self.folder.path()),
            status: self.status.clone(),
            parent,
            pending: None,
            holds_it_alone: false,
            ..*self
        })
    }

    /// Whether it has yet to begin the epoch that it is read as playing.
    pub fn is_early(&self) -> bool {
        self.parent.roster.epoch > self.status.epoch
    }

    /// The first run of a change that takes so many `runs` to spread. A fence spreads one before its parent begins.
    pub fn first_run(&self, runs: Run) -> Result<Run> {
        let (parent, next) = (&self.parent.roster, self.next_run()?);
        let is_ahead = self.is_early() && parent.fence.is_some();
        let now = is_ahead.then(|| next_run_of(&self.folder)).flatten();
        Ok((now.unwrap_or(next) + runs).max(parent.first_run + self.runs(1)))
    }

    /// Whether the station has left the epoch in which it was read.
    pub fn has_moved_on(&self) -> bool {
        (self.folder.client().status()).is_ok_and(|it| it.epoch != self.status.epoch)
    }

    /// Whether a run may have started there since it was read.
    pub fn has_run_started(&self) -> bool {
        let then = self.status.clock.map(|it| it.run.map_or(0, |run| run + 1));
        then.is_none() || next_run_of(&self.folder) != then
    }

    /// The last run that the rover committed and that had members, with the rovers that it left out.
    pub fn last_census(&self) -> Option<(Run, Vec<StationId>)> {
        let last = self.status.last_commit?.run;
        let runs = self
            .folder
            .client()
            .runs(last.saturating_sub(self.runs(RUNS_RECALLED)))
            .ok()?;
        runs.iter().rev().find_map(|report| {
            let (excluded, result) = report.decision()?;
            let has_members = result["count"]
                .as_u64()
                .map_or(excluded.len() < self.status.rovers, |it| it > 0);
            has_members.then(|| (report.run, excluded.into()))
        })
    }

    /// Whether the last run that the fleet played has committed at the station.
    pub fn has_committed(&self) -> bool {
        let played = self.status.last_run.map(|it| it - it % self.runs(1));
        played.is_some() && self.status.last_commit.map(|it| it.run) >= played
    }

    /// The fixed stations that it heard of in that run, and the rest.
    pub fn fixed_stations(&self) -> Option<(Vec<StationId>, Vec<StationId>)> {
        let played = self.status.last_run.map(|it| it - it % self.runs(1))?;
        fixed_stations(&self.folder, played, self.catalog)
    }

    pub fn check_is_with_fleet(&self) -> Result<()> {
        ensure!(
            self.is_with_fleet || !self.status.silent && self.status.last_run.is_none(),
            "that station is silent or cut off, so the change would not reach the fleet: give --via one that took part in the last run"
        );
        Ok(())
    }

    pub fn check_stays_in(&self, later: &Roster) -> Result<()> {
        let Status { epoch, station, .. } = self.status;
        ensure!(
            later.has(station) && later.has_stayed_since(epoch, station),
            "that station is to be shut out: give --via another"
        );
        Ok(())
    }

    /// The next run to start.
    pub fn next_run(&self) -> Result<Run> {
        let next =
            next_run_of(&self.folder).context("that station lacks the time: give --via another")?;
        Ok(next.max(self.parent.roster.first_run))
    }

    /// The numbers that pass while the fleet plays so many runs.
    pub fn runs(&self, played: Run) -> Run {
        played * Run::from(self.parent.roster.rest.max(1))
    }
}

/// Whether the station heard of most rovers or most relays in its `last_run`. A new fleet has had none.
fn is_with_fleet(
    folder: &Folder,
    status: &Status,
    last_run: Option<Run>,
    catalog: &Catalog,
) -> bool {
    let has_most_rovers = |report: RunReport| {
        let heard = report
            .abort
            .and_then(|it| Some((it.rovers_heard?, it.rovers_needed)));
        report.status == RunStatus::Committed
            || heard.is_some_and(|(heard, needed)| heard >= needed || 2 * heard > status.rovers)
    };
    last_run.map_or(status.epoch == 0, |run| {
        status.last_commit.is_some_and(|it| it.run >= run)
            || has_most_relays(folder, run, catalog)
            || folder.client().run(run).is_ok_and(has_most_rovers)
    })
}

/// The last run, if a rover has committed it, or a relay has heard of most of the fence in it.
pub(super) fn last_run_with_fleet(folder: &Folder, catalog: &Catalog) -> Option<Run> {
    let client = folder.client();
    let status = client.status().ok()?;
    status.last_run.filter(|&run| match status.role {
        Role::Rover => (client.run(run)).is_ok_and(|it| it.status == RunStatus::Committed),
        _ => has_most_relays(folder, run, catalog),
    })
}

/// Whether the station has heard of most of a fence in `last_run`, or in one that has ended since.
fn has_most_relays(folder: &Folder, last_run: Run, catalog: &Catalog) -> bool {
    fixed_stations(folder, last_run, catalog)
        .is_some_and(|(heard, unheard)| heard.len() > unheard.len())
}

/// Those that it has heard of then, and the rest.
fn fixed_stations(
    folder: &Folder,
    last_run: Run,
    catalog: &Catalog,
) -> Option<(Vec<StationId>, Vec<StationId>)> {
    let FenceReport { run, upkeep, .. } = folder.client().fence().ok()??;
    let (fleet, _) = fleet_of(folder, catalog).ok().filter(|_| run >= last_run)?;
    let all = &fleet.fence()?.fence().stations;
    let is_heard =
        |id| !upkeep.cut_off.contains(&id) && upkeep.down.iter().all(|it| it.station != id);
    Some(all.iter().map(|it| it.id).partition(|&id| is_heard(id)))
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
pub(super) fn has_every_result(client: &Client, via: &Via, from: Run) -> bool {
    let status = &via.status;
    let Some(clock) = &status.clock else {
        return false;
    };
    let end = (clock.run).map_or(0, |run| run + Run::from(clock.slot >= status.slots_per_run));
    let reports = client.runs(from).unwrap_or_default();
    let decided = reports.iter().filter(|it| it.decision().is_some());
    let decided = BTreeSet::from_iter(decided.map(|it| it.run));
    (from..end).all(|it| it % via.runs(1) > 0 || decided.contains(&it))
}

/// A warning, if `next` keeps no quorum of the voters that `via` last heard.
pub(super) fn lost_quorum(via: &Via, next: &Roster) -> Option<String> {
    let last = via.status.last_commit.filter(|it| it.epoch <= next.epoch)?;
    let (voters, link) = (last.joining.unwrap_or(last.voters), next.link());
    let (run, absent) = match voters.is_fixed {
        true => (via.status.last_run?, via.fixed_stations()?.1),
        false => via.last_census()?,
    };
    let lacking = -link.margin(voters, next.ids().filter(|id| !absent.contains(id)));
    (lacking > 0).then(|| {
        format!(
            "no run can commit this until {lacking} of the stations that were not in run {run} are on the air: {absent:?}"
        )
    })
}

/// A warning, if the station's last run did not commit.
pub(super) fn no_quorum(via: &Via) -> Option<String> {
    let run = via.status.last_run.filter(|_| !via.has_committed())?;
    let way_out = match via.parent.roster.fence {
        Some(_) => "If most relays are destroyed, say `fleet force`",
        None => {
            "If too many rovers are gone for good, retire them by hand with `provision --after --without-old-quorum`"
        }
    };
    Some(format!(
        "run {run} did not commit at that station, and this takes force only once one does. {way_out}"
    ))
}
