//! A change of epoch: new keys for the whole fleet, and perhaps another roster.

use std::sync::Arc;

use quiet_mesh_check::{RecordedEpoch, RecordedEvent};
use quiet_mesh_core::{Fleet, Role, Run, StationId};
use quiet_mesh_sim::Power;
use quiet_mesh_sim::player::fixed_voters;

use super::{Heir, World};
use crate::Drive;
use crate::chain::Holder;
use crate::meshes::next_epoch;

impl<D: Drive> World<D> {
    /// The rovers that the present epoch has retired.
    pub fn retired(&self) -> Vec<StationId> {
        let is_retired =
            |&id: &StationId| self.sim.fleet().roles()[usize::from(id)] == Role::Retired;
        self.stations().filter(is_retired).collect()
    }

    /// The first run of each epoch that has changed this `aspect` of the fleet.
    pub(super) fn changes<T: PartialEq>(&self, aspect: impl Fn(&Fleet) -> T) -> Vec<Run> {
        let alike = self.epochs.chunk_by(|a, b| aspect(&a.1) == aspect(&b.1));
        alike.skip(1).map(|it| it[0].0).collect()
    }

    /// Whether every rover has been counted since the last disk was lost. Only then is each tally
    /// safe through a change of roster, whose quorums need not meet the old ones.
    pub fn has_no_disk_at_stake(&self) -> bool {
        let since = self.all_counted_in();
        self.dossiers.iter().all(|it| it.lost_disk_in < Some(since))
    }

    /// Adds an epoch to the chain, with these `roles` and the machines in service, or a `new` one for that
    /// id. It must have a rover.
    pub(super) fn draft_epoch(
        &mut self,
        roles: Vec<Role>,
        season: u32,
        new: Option<StationId>,
    ) -> Arc<Fleet> {
        let made = Vec::from_iter(self.chain.iter().map(|it| &**it));
        let fleet = next_epoch(&made, roles, |change| {
            change.season = season;
            for ((id, holder), dossier) in (0..).zip(&mut change.rovers).zip(&self.dossiers) {
                let had_it =
                    |it: &&&Fleet| it.is_rover(id) && it.joined(id) == dossier.machine.joined;
                let first_in = made.iter().find(had_it).filter(|_| new != Some(id));
                *holder =
                    holder.map(|_| first_in.map_or(Holder::New, |it| Holder::AsIn(it.epoch())));
            }
        });
        self.chain.extend(fleet.clone());
        fleet.expect("it has a rover")
    }

    /// Whether each roster that may have the vote keeps a quorum without the rovers that are `gone`, as
    /// `provision` demands.
    pub(super) fn can_spare_votes_of(&self, gone: &[StationId]) -> bool {
        if self.does_fence_vote() {
            return true;
        }
        let nodes = self.stations().filter_map(|it| self.sim.node(it));
        let latest = nodes.filter_map(|it| it.last_commit()).max();
        let voters = latest.map_or(0, |it| it.joining.unwrap_or(it.voters).epoch);
        let played = self.epochs.iter().map(|it| &it.1);
        let mut rosters = played.filter(|it| it.epoch() >= voters);
        let left = self.stations().filter(|id| !gone.contains(id));
        let (now, left) = (self.sim.fleet().link(), Vec::from_iter(left));
        rosters.all(|it| now.margin(it.link().electorate(), left.iter().copied()) >= 0)
    }

    /// In every other epoch the whole fleet crashes at the changeover. In the rest only stations
    /// that are paused or have a bad disk do, and the others go on as daemons do.
    pub(super) fn change_epoch(
        &mut self,
        retired: &[StationId],
        is_season: bool,
        heir: Option<Heir>,
    ) {
        let heir = self.marked.zip(heir);
        // Letting a rover in again undoes its first retirement only, since a membership has one gap.
        let has_gap = |&id: &StationId| {
            let membership = self.sim.fleet().link().rovers.get(usize::from(id));
            matches!(membership, Some(it) if !it.gap.is_empty())
        };
        let is_for_good = heir.is_some() || retired.iter().any(has_gap);
        let has_spare = self.chain.len() as u32 > self.sim.fleet().epoch() + 1;
        let replaced = self.marked.filter(|_| has_spare || heir.is_some());
        let gone = Vec::from_iter(retired.iter().copied().chain(replaced));
        if !self.sim.is_between_runs()
            || heir.is_some_and(|it| retired.contains(&it.0))
            || is_for_good && !self.can_spare_votes_of(&gone)
        {
            return;
        }
        let (old, reinstated) = (self.sim.fleet().clone(), self.retired());
        let role = |(id, &role): (StationId, &Role)| match role {
            _ if self.relays.contains(&id) || role == Role::Relay => role,
            _ if retired.contains(&id) => Role::Retired,
            _ => Role::Rover,
        };
        let roles = Vec::from_iter((0..).zip(old.roles()).map(role));
        if !roles.contains(&Role::Rover) {
            return;
        }
        if let Some((id, heir)) = heir {
            self.hand_over(id, heir, self.chain.len() as u32);
        }
        let season = old.season() + u32::from(is_season);
        let new = self.draft_epoch(roles, season, None);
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
        self.rovers = self.stations().filter(|&id| new.is_rover(id)).collect();
        self.epochs.push((first_run, new.clone()));
        if is_season {
            self.witness.count("new seasons", true);
            self.witness.season_from = first_run;
        }
        self.witness.event(RecordedEvent::Epoch(RecordedEpoch {
            run: first_run,
            rovers: self.rovers.iter().copied().collect(),
            voters: fixed_voters(&new),
            season,
            ..RecordedEpoch::default()
        }));
        self.sim.begin_epoch(new);
        if let Some((id, Heir::New)) = heir {
            self.sim[id] = self.new_host(&self.sim.fleet().clone(), id);
            self.sim.tell_time(id);
        }
        // With an ended epoch's keys a station would only be off the air.
        for (id, dossier) in (0..).zip(&mut self.dossiers) {
            (dossier.backups.iter_mut()).for_each(|it| it.keys = self.sim[id].keys.clone());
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
