//! A change of epoch: new keys for the whole fleet, and perhaps another roster.

use quiet_mesh_core::{Role, StationId};
use quiet_mesh_sim::Power;

use super::World;
use crate::{Drive, next_epoch};

impl<D: Drive> World<D> {
    /// The rovers that the present epoch has retired.
    pub fn retired(&self) -> Vec<StationId> {
        let is_retired =
            |&id: &StationId| self.sim.fleet().roles()[usize::from(id)] == Role::Retired;
        self.stations().filter(is_retired).collect()
    }

    /// Whether every rover has been counted since the last disk was lost. Only then is each tally
    /// safe through a change of roster, whose quorums need not meet the old ones.
    pub fn has_no_disk_at_stake(&self) -> bool {
        let since = self.all_counted_in();
        self.dossiers.iter().all(|it| it.lost_disk_in < Some(since))
    }

    /// In every other epoch the whole fleet crashes at the changeover. In the rest only stations
    /// that are paused or have a bad disk do, and the others go on as daemons do.
    pub(super) fn change_epoch(&mut self, retired: &[StationId]) {
        let (old, reinstated) = (self.sim.fleet().clone(), self.retired());
        let role = |(id, &role): (StationId, &Role)| match role {
            _ if self.relays.contains(&id) || role == Role::Relay => role,
            _ if retired.contains(&id) => Role::Retired,
            _ => Role::Rover,
        };
        let earlier = Vec::from_iter(self.epochs.iter().map(|it| &*it.1));
        let new = next_epoch(&earlier, (0..).zip(old.roles()).map(role).collect());
        let Some(new) = new.filter(|_| self.sim.is_between_runs()) else {
            return;
        };
        let is_due = |id: &StationId| self.sim.power(*id) == Power::Up || reinstated.contains(id);
        let due = Vec::from_iter(self.stations().filter(is_due));
        let mut going_on = Vec::new();
        for station in self.stations() {
            let is_well = !self.dossiers[usize::from(station)].has_bad_disk
                && (self.sim[station].running()).is_some_and(|node| !node.status().disk_failing);
            let stays = new.roles()[usize::from(station)] != Role::Retired;
            if is_well && stays && new.epoch() % 2 == 1 {
                going_on.push(station);
            } else if self.sim.power(station) != Power::Down {
                self.crash(station);
            }
        }

        let (first_run, has_new_roster) = (self.sim.time().next_run(), new.roles() != old.roles());
        self.witness.count("changes of epoch", true);
        self.witness.count("changes of roster", has_new_roster);
        self.roster_from = (self.roster_from).max(has_new_roster.then_some(first_run as i64));
        self.rovers = self.stations().filter(|&id| new.is_rover(id)).collect();
        self.epochs.push((first_run, new.clone()));
        self.sim.begin_epoch(new);
        // With an ended epoch's keys a station would only be off the air.
        for (id, dossier) in (0..).zip(&mut self.dossiers) {
            (dossier.backups.iter_mut()).for_each(|it| it.1 = self.sim[id].keys.clone());
        }
        for station in going_on {
            self.witness.count("changeovers with no restart", true);
            if let Err(error) = self.sim.succeed(station) {
                (self.witness).flaw(station, format!("could not change over: {error}"));
            }
        }
        due.into_iter().for_each(|station| self.start(station));
    }
}
