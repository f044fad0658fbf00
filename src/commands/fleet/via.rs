//! What a running station shows of its fleet.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quiet_mesh_client::{FenceReport, RunStatus, Status};
use quiet_mesh_core::chain::Header;
use quiet_mesh_core::change::RUNS_OF_GRACE;
use quiet_mesh_core::{Catalog, Role, Run, Stall, StationId};
use quiet_mesh_station::{Folder, OperatorFolders, Parent, Roster, epochs_held, fleet_of};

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

/// How far a station can speak for its fleet, by the last run that has ended on its clock.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Footing {
    /// It lacks the time, or did not hear most of the fleet in that run. What it holds may be of any age.
    Apart,
    /// It heard most, but no commit shows that the fleet runs in its epoch.
    Stalled,
    /// It committed that run, and has since restarted, so it cannot show in which epoch.
    Restarted,
    /// That run committed in its epoch, or committed that epoch. So is a new fleet before its first run.
    Settled,
}

/// The running station that a change is read from and handed to.
pub(super) struct Via<'a> {
    pub folder: Folder,
    pub status: Status,
    /// The epoch that it plays, or is [about to](Self::after).
    pub parent: Parent,
    /// The change that it holds, which has yet to begin.
    pub pending: Option<Roster>,
    /// Whether this command has seen runs commit without it, which shows that no quorum holds it.
    pub is_passed_over: bool,
    pub footing: Footing,
    pub catalog: &'a Catalog,
}

impl<'a> Via<'a> {
    /// Fails unless the station in `folder` runs, and is of the fleet of these `folders`. It allows the station a
    /// moment to get the time.
    pub fn open(folder: &Path, folders: &OperatorFolders, catalog: &'a Catalog) -> Result<Self> {
        let since = Instant::now();
        loop {
            let via = Self::glance(folder, folders, catalog)?;
            if via.status.clock.is_some() || since.elapsed() > CHANGEOVER {
                return Ok(via);
            }
            sleep(Duration::from_millis(100));
        }
    }

    /// The same, with or without the time.
    pub fn glance(folder: &Path, folders: &OperatorFolders, catalog: &'a Catalog) -> Result<Self> {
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
            let footing = match footing(&folder, &status, &parent.roster, catalog) {
                None if since.elapsed() < CHANGEOVER => {
                    sleep(Duration::from_millis(50));
                    continue;
                }
                footing => footing.unwrap_or(Footing::Apart),
            };
            let pending = held.pop().filter(|it| it.epoch > parent.roster.epoch);
            let mut via = Via {
                is_passed_over: false,
                pending: None,
                footing,
                folder,
                status,
                parent,
                catalog,
            };
            pending.iter().for_each(|it| via.parent.outrank(it));
            via.pending = pending.filter(|it| !via.has_outlived(it));
            // The fleet has committed a change that the station has yet to get.
            let named = (via.status.last_commit).filter(|it| it.epoch == via.parent.roster.epoch);
            let named = named.and_then(|it| it.begins()).map(|it| it.serial);
            if named.is_some() && named != via.pending.as_ref().map(Roster::serial) {
                via.footing = Footing::Apart;
            }
            return Ok(via);
        }
    }

    /// Whether that is its pending change.
    pub fn holds(&self, epoch: &Roster) -> bool {
        self.pending.as_ref().map(Roster::serial) == Some(epoch.serial())
    }

    /// Whether a commit shows that this child of its epoch has lapsed, and can never take force.
    pub fn has_outlived(&self, child: &Roster) -> bool {
        has_outlived(&self.status, child)
    }

    /// Whether it is too late to hand in this later epoch. A forced vote is void once the fleet commits without it.
    pub fn is_too_late_for(&self, later: &Roster) -> bool {
        let started = self.status.clock.and_then(|it| it.run);
        let last_run = match later.is_forced {
            true if self.may_sign() && !self.is_held_up() => return true,
            true => Some(later.not_before + self.runs(RUNS_OF_GRACE)),
            false => later.as_successor().last_run,
        };
        last_run.is_some() && started >= last_run && later.has_operator_key_of(&self.parent.roster)
    }

    /// Whether its last run has committed, as a change needs.
    pub fn may_sign(&self) -> bool {
        matches!(self.footing, Footing::Restarted | Footing::Settled)
    }

    /// Whether runs commit, but no change can: one is deferred, and the voters that it keeps are no quorum.
    pub fn is_held_up(&self) -> bool {
        let lacks_quorum = |it| lost_quorum(self, it).is_some();
        held_up(&self.status).is_some() && self.pending.as_ref().is_some_and(lacks_quorum)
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
        Ok((now.unwrap_or(next) + runs).max(parent.not_before + self.runs(1)))
    }

    /// Whether the station has left the epoch in which it was read.
    pub fn has_moved_on(&self) -> bool {
        (self.folder.client().status()).is_ok_and(|it| it.epoch != self.status.epoch)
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
            self.status.clock.is_some(),
            "that station lacks the time: give --via another"
        );
        ensure!(
            self.footing != Footing::Apart,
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
        Ok(next.max(self.parent.roster.not_before))
    }

    /// The numbers that pass while the fleet plays so many runs.
    pub fn runs(&self, played: Run) -> Run {
        played * Run::from(self.parent.roster.rest.max(1))
    }
}

/// The footing of a station that plays `roster`. None while it is still ending its last run.
fn footing(
    folder: &Folder,
    status: &Status,
    roster: &Roster,
    catalog: &Catalog,
) -> Option<Footing> {
    let Some(clock) = status.clock.filter(|_| !status.silent) else {
        return Some(Footing::Apart);
    };
    let is_under_way = clock.slot < status.slots_per_run;
    let ended = (clock.run).and_then(|it| it.checked_sub(is_under_way.into()));
    let rest = Run::from(roster.rest.max(1));
    let played = ended.map(|it| it - it % rest);
    let Some(run) = played.filter(|&it| roster.epoch > 0 || it >= roster.not_before) else {
        return Some(match roster.epoch {
            0 => Footing::Settled,
            _ => Footing::Stalled,
        });
    };
    if let Some(last) = status.last_commit {
        let has_named_it = last.begins().is_some_and(|it| it.serial == roster.serial());
        // A shorter rest counts numbers as runs that the fleet has rested in.
        let is_latest = last.run >= run || has_named_it && run < roster.not_before;
        if is_latest {
            return Some(match has_named_it || last.epoch == roster.epoch {
                true => Footing::Settled,
                false => Footing::Stalled,
            });
        }
    }
    let report = folder.client().run(run).ok();
    if status.last_run < Some(run)
        || report
            .as_ref()
            .is_some_and(|it| it.status == RunStatus::Pending)
    {
        return None;
    }
    let heard = report.as_ref().and_then(|it| it.abort.as_ref());
    // A fence commits a run that no rover has entered, and a rover saves that as an abort. Posts would hear it if a
    // change were refused only then.
    let was_idle = heard.is_some_and(|it| {
        matches!(it.reason, Stall::TooFewRovers | Stall::NotSaved)
            && (it.rovers_heard, it.rovers_needed) == (Some(0), 0)
            && it.relays_heard.is_some()
    });
    let heard = heard.and_then(|it| Some((it.rovers_heard?, it.rovers_needed)));
    Some(match report.map(|it| it.status) {
        // The commit is newer than the status.
        Some(RunStatus::Committed)
            if folder.client().status().ok()?.last_commit != status.last_commit =>
        {
            return None;
        }
        Some(RunStatus::Committed) => Footing::Restarted,
        _ if was_idle => Footing::Restarted,
        _ if heard.is_some_and(|(heard, needed)| heard >= needed || 2 * heard > status.rovers)
            || has_most_relays(folder, run, catalog) =>
        {
            Footing::Stalled
        }
        _ => Footing::Apart,
    })
}

/// Whether the station has seen a run commit that came too late for the `change`, and that did not name it.
pub(super) fn has_outlived(status: &Status, change: &Roster) -> bool {
    let last_run = change.as_successor().last_run;
    let is_too_late = |it: &Header| last_run.is_some_and(|last| it.run >= last);
    (status.last_commit.filter(is_too_late)).is_some_and(|it| {
        it.epoch < change.epoch && it.command.is_none_or(|it| it.serial != change.serial())
    })
}

/// A note, if the station's last commit has deferred a change.
pub(super) fn held_up(status: &Status) -> Option<String> {
    let last = status.last_commit.filter(|it| it.epoch == status.epoch)?;
    let way_on = match last.voters.is_fixed {
        true => "say `fleet force`",
        false => "go by hand with `provision --after --without-old-quorum`",
    };
    last.command.filter(|it| it.is_deferred).map(|_| {
        format!(
            "The change under way may have committed unheard, so no other can go first. It begins once more of the voters that it keeps are on. If those are gone for good, {way_on}. That drops the change, and shuts out all that is listed as stolen."
        )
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
    let run = via.status.last_run.filter(|_| !via.may_sign())?;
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
