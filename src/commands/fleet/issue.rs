//! How a `fleet` command times its epochs, writes them and hands them to a running station.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, ensure};
use quiet_mesh_client::Status;
use quiet_mesh_core::chain::{Chain, Epoch};
use quiet_mesh_core::{Allowance, Catalog, NotOneStation, Run, Site};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_station::{
    Folder, NewEpoch, OperatorFolder, Roster, RosterChanges, Secret, Sighting, WITH_OLD_FOLDERS,
    check_time_to_spread, fleet_of, hand_announcement, install_announcement, random_secret,
    trial_announcement,
};
use quiet_mesh_testbed::roster_of;

use super::changes::EpochDifference;
use super::provision::keep;
use super::request::Request;
use super::via::{next_run_of, sight};

/// A change as it applies to one epoch.
pub(super) struct Edit<'a> {
    pub last: &'a OperatorFolder,
    pub scenario: Scenario,
    /// The relays that no survey has listed at their places.
    pub unsurveyed: Vec<quiet_mesh_core::StationId>,
    pub site: Option<Site>,
    pub changes: RosterChanges,
    pub crew: Vec<String>,
    pub warnings: Vec<String>,
}

/// The running station that a change is handed to, and the operator's folders.
pub(super) struct Via<'a> {
    pub folder: Folder,
    pub status: Status,
    pub seen: Sighting,
    /// The fleet's first folder, which gets each new one.
    pub home: &'a OperatorFolder,
    /// From the oldest.
    pub all: Vec<OperatorFolder>,
    pub catalog: &'a Catalog,
}

impl<'a> Via<'a> {
    /// Fails unless the station in `folder` can pass a change on to the fleet of `home`.
    pub fn open(folder: &Path, home: &'a OperatorFolder, catalog: &'a Catalog) -> Result<Self> {
        let folder = Folder::new(folder);
        let (status, seen) = sight(&folder, home, catalog)?;
        ensure!(
            home.lacks(&seen.held)?.is_none(),
            "that station has an epoch that these folders do not know of: {WITH_OLD_FOLDERS}"
        );
        let all = home.all(&seen.held)?;
        ensure!(
            !status.silent && (seen.is_with_fleet || status.last_run.is_none()),
            "that station is silent or cut off, so the change would not reach the fleet: give --via one that took part in the last run"
        );
        Ok(Via {
            folder,
            status,
            seen,
            home,
            all,
            catalog,
        })
    }

    pub fn latest(&self) -> &OperatorFolder {
        self.all.last().unwrap_or(self.home)
    }

    /// The latest epoch that has this `station`, from the one in force on. A take-back may drop its row.
    pub fn latest_with(&self, station: &str) -> &OperatorFolder {
        let has_it = |it: &&OperatorFolder| {
            let is_unknown = |it: Error| matches!(it.downcast(), Ok(NotOneStation::Unknown(_)));
            it.roster.epoch >= self.status.epoch && !it.roster.find(station).is_err_and(is_unknown)
        };
        self.all.iter().rfind(has_it).unwrap_or(self.latest())
    }

    /// The latest epoch up to that `number` that the station holds.
    pub fn last_held(&self, number: u32) -> &Roster {
        let earlier = self.seen.held.iter().filter(|it| it.epoch <= number);
        (earlier.max_by_key(|it| it.epoch)).unwrap_or(self.seen.in_force())
    }

    pub fn folder_of(&self, epoch: &Roster) -> Option<&OperatorFolder> {
        self.all.iter().find(|it| it.roster.epoch == epoch.epoch)
    }

    /// Whether this station is on `roster`.
    pub fn stays_in(&self, roster: &Roster) -> bool {
        let Status { epoch, station, .. } = self.status;
        roster.ids().contains(&station) && roster.has_stayed_since(epoch, station)
    }

    /// Whether the operator has given `epoch` to the fleet, so that it is no draft.
    pub fn was_given_out(&self, epoch: &OperatorFolder) -> Result<bool> {
        Ok(self.seen.holds(&epoch.roster)
            || Request::of(&epoch.path()).is_some()
            || epoch.was_handed_out(&epoch.roster)?)
    }

    /// The erased epochs by hand that may wait at other stations, which then refuse the key of `epoch`.
    pub fn erased_rounds(&self, epoch: &Roster) -> Result<Vec<Roster>> {
        let mut all = self.all[0].successors()?;
        all.retain(|it| {
            it.epoch > self.status.epoch
                && !it.has_operator_key_of(epoch)
                && !self.seen.has_missed(it)
                && !self
                    .all
                    .iter()
                    .any(|kept| kept.roster.epoch >= it.epoch && kept.announcement().is_none())
        });
        Ok(all)
    }

    /// The number that the station has for the period which starts at `ns`.
    pub fn run_at(&self, ns: i128) -> Run {
        self.seen.in_force().start().next_run(ns)
    }

    fn roster(&self, edit: &Edit, start_ns: i128) -> Result<Roster> {
        let changes = RosterChanges {
            start_ns: Some(start_ns),
            ..edit.changes.clone()
        };
        (edit.last).followed_by(roster_of(&edit.scenario)?, &changes, self.catalog)
    }

    /// The roster of `edit`, at no particular time.
    pub fn trial(&self, edit: &Edit) -> Result<Roster> {
        let starts = [&edit.last.roster, self.seen.in_force()].map(Roster::start);
        let last = std::cmp::max_by_key(starts[0], starts[1], |it| it.ns);
        self.roster(edit, last.ns_of(last.run + 1))
    }

    /// When `edit` can have spread from here, with so many runs of `slack`, behind the `new` epochs.
    pub fn earliest_ns(&self, edit: &Edit, new: &[NewEpoch], slack: Run) -> Result<i128> {
        let trial = self.trial(edit)?;
        ensure!(
            self.stays_in(&trial),
            "that station is to be shut out: give --via another"
        );
        let trial = trial_announcement(edit.last, &trial, edit.site.as_ref(), &edit.changes)?;
        let (fleet, _) = fleet_of(&self.folder, self.catalog)?;
        let needs = |during: &Epoch| {
            let kept = self.all.iter().map(|it| (&it.roster, it.path()));
            let mut known = kept.chain(new.iter().map(|it| (&it.roster, it.path().into())));
            let known = known.find(|it| it.0.epoch == during.number);
            let len = known.map_or(trial.len(), |(it, folder)| it.abridged_len(&folder, &trial));
            let mut needs = Allowance::of(&fleet, len as u16);
            (needs.runs, needs.alone) = (needs.runs + slack, needs.alone + slack);
            needs
        };
        let (_, now) = sight(&self.folder, self.home, self.catalog)?;
        let next_run_ns =
            (now.next_run_ns).context("that station lacks the time: give --via another")?;
        let made = (self.all.iter().map(|it| &it.roster)).chain(new.iter().map(|it| &it.roster));
        let to_come = made.filter(|it| it.epoch > now.in_force().epoch && !now.has_missed(it));
        let links = [now.in_force()].into_iter().chain(to_come);
        Ok(Chain::new(links.map(Roster::link).collect()).earliest_start_ns(next_run_ns, needs))
    }

    /// Where a `fleet` command puts an `epoch`.
    pub fn path_for(&self, epoch: &Roster) -> PathBuf {
        self.home.path().join(format!("epoch-{}", epoch.epoch))
    }

    /// Writes the epoch of `edit`, which does not count yet.
    pub fn write(&self, edit: &Edit, start_ns: i128) -> Result<NewEpoch> {
        let (roster, mut site) = (self.roster(edit, start_ns)?, edit.site.clone());
        let mut difference = EpochDifference::between(&edit.last.roster, &roster)?;
        difference.take_back(&edit.last.successors()?, &roster);
        if let Some(site) = site.as_mut().filter(|_| difference.shuts_out_hardware()) {
            site.secret = *random_secret()?;
        }
        let out = self.path_for(&roster);
        let after = (edit.last, &edit.changes);
        let new = NewEpoch::over_the_air(&out, after, &roster, site.as_ref(), Secret::Random)?;
        if roster.fence != edit.last.roster.fence {
            edit.scenario.save_for_crew(&out)?;
        }
        keep(&edit.scenario, &edit.unsurveyed, &new)?;
        edit.last.duplicate(&new).map(|()| new)
    }

    pub fn check_is_in_time(&self, announcement: &[u8]) -> Result<()> {
        let next_run = next_run_of(&self.folder);
        check_time_to_spread(&self.folder, announcement, next_run, self.catalog)
    }

    /// Gives the station these `epochs`, the first last. So one that has the first has them all, and has
    /// cancelled no epoch whose changes it still lacks.
    pub fn hand_over(&self, epochs: &[&OperatorFolder]) -> Result<()> {
        let (via, catalog) = (&self.folder, self.catalog);
        let waiting = epochs
            .iter()
            .filter(|it| it.roster.epoch > self.status.epoch);
        let hand_over = || {
            for epoch in waiting.clone().rev() {
                hand_announcement(via, &announcement(epoch)?, catalog)?;
            }
            via.client().reload()?;
            (waiting.clone()).try_for_each(|it| via.take_names(&it.path(), catalog))
        };
        hand_over().context(
            "the epoch is made, but may not have reached the fleet: repeat the command, --via this station or another",
        )?;
        // New hardware that has not left yet need not wait to hear it.
        for epoch in waiting {
            let bytes = announcement(epoch)?;
            for home in (self.all.iter()).filter(|it| it.roster.epoch > self.status.epoch) {
                let came_with_it = |it: &(_, &u32)| *it.1 == home.roster.epoch;
                for (&id, _) in epoch.roster.joined.iter().filter(came_with_it) {
                    drop(install_announcement(
                        &Folder::of(&home.path(), id),
                        &bytes,
                        catalog,
                    ));
                }
            }
        }
        Ok(())
    }
}

pub(super) fn announcement(epoch: &OperatorFolder) -> Result<Vec<u8>> {
    let file = epoch.announcement().context("its announcement is gone")?;
    Ok(fs::read(file)?)
}
