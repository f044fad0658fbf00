//! A change of epoch: new keys for the whole fleet, and perhaps another roster.

use quiet_mesh_core::{OldRoster, Role, StationId};
use quiet_mesh_sim::Power;

use super::World;
use crate::{Drive, refit};

impl<D: Drive> World<D> {
    /// The rovers that the present epoch has retired.
    pub fn retired(&self) -> Vec<StationId> {
        let roles = (0..).zip(self.sim.fleet().roles());
        let retired = roles.filter(|(_, role)| **role == Role::Retired);
        retired.map(|(id, _)| id).collect()
    }

    /// Whether every rover has been counted since the last disk was lost. Only then is each tally
    /// safe through a change of roster, whose quorums need not meet the old ones.
    pub fn has_no_disk_at_stake(&self) -> bool {
        let since = self.all_counted_in();
        self.dossiers.iter().all(|it| it.lost_disk_in < Some(since))
    }

    /// Whether the fleet runs orders and a state beside the census.
    pub fn has_orders(&self) -> bool {
        self.sim.fleet().class().order_bytes > 0
    }

    /// In every other epoch the whole fleet crashes at the changeover. In the rest only stations
    /// that are paused or have a bad disk do, and the others go on as daemons do.
    pub(super) fn change_epoch(&mut self, retired: &[StationId]) {
        let old = self.sim.fleet().clone();
        let relays = self.relays();
        let role = |(id, &role): (StationId, &Role)| match role {
            _ if role == Role::Relay || relays.contains(&id) => role,
            _ if retired.contains(&id) => Role::Retired,
            _ => Role::Rover,
        };
        let roles: Vec<Role> = (0..).zip(old.roles()).map(role).collect();
        let new = refit(&old, old.epoch() + 1, roles, self.has_orders());
        let (Some(new), true) = (new, self.is_between_runs()) else {
            return;
        };
        self.rosters.push(OldRoster {
            epoch: old.epoch(),
            quorum: old.quorum(),
            voters: self.rovers.clone(),
        });
        let mut rosters = self.rosters.clone();
        (rosters.iter_mut()).for_each(|it| it.voters.retain(|&id| new.is_rover(id)));
        let new = new.following(rosters, 0);
        let stations = 0..old.roles().len() as StationId;
        let is_due = |&id: &StationId| {
            self.sim.power(id) == Power::Up || old.roles()[usize::from(id)] == Role::Retired
        };
        let due: Vec<StationId> = stations.clone().filter(is_due).collect();
        let mut going_on = Vec::new();
        for station in stations.clone() {
            let is_well = self.sim.power(station) == Power::Up
                && !self.dossiers[usize::from(station)].has_bad_disk
                && (self.sim.node(station)).is_some_and(|node| !node.status().disk_failing);
            if is_well
                && (new.is_rover(station) || relays.contains(&station))
                && new.epoch() % 2 == 1
            {
                going_on.extend(self.sim.node(station).map(|node| (station, node.clone())));
            } else if self.sim.power(station) != Power::Down {
                self.crash(station);
            }
        }

        let first_run = self.sim.time().next_run();
        self.coverage.add("changes of epoch", 1);
        if new.roles() != old.roles() {
            self.coverage.add("changes of roster", 1);
            self.roster_from = Some(first_run as i64);
        }
        self.rovers = stations.filter(|&id| new.is_rover(id)).collect();
        self.sim.begin_epoch(new);
        self.witness.retire(first_run, self.retired());
        // With an ended epoch's keys a station would only be off the air.
        for (id, dossier) in (0..).zip(&mut self.dossiers) {
            for (_, keys) in &mut dossier.backups {
                *keys = self.sim.keys_mut(id).clone();
            }
        }
        for (station, previous) in going_on {
            self.coverage.add("changeovers with no restart", 1);
            if let Err(error) = self.sim.succeed(station, &previous) {
                (self.witness).fault(station, format!("could not change over: {error}"));
            }
        }
        for station in due {
            self.start(station);
        }
    }
}
