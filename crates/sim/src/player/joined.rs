//! Who was owed a commit.

use std::collections::BTreeSet;

use quiet_mesh_check::{RecordedEvent, joined_to_quorum, quorum_of};
use quiet_mesh_core::fence::Fence;
use quiet_mesh_core::{Fleet, Role, Run, ScheduleKind, Site, StationId};

use super::{Backend, Player};
use crate::air::{Piece, Service};

/// The faults in force at one moment of a run.
pub(super) struct Moment {
    up: Vec<StationId>,
    relays_down: Vec<StationId>,
    cuts: Vec<Vec<StationId>>,
}

/// The fixed stations that have the vote. With no fence there are none.
pub fn fixed_voters(fleet: &Fleet) -> BTreeSet<StationId> {
    let link = fleet.link();
    (link.voters().filter(|_| link.electorate().is_fixed)).collect()
}

impl<S: Backend> Player<'_, S> {
    /// Call it when a run starts, and whenever a fault strikes or a station returns.
    pub(super) fn note_moment(&mut self) {
        let (up, mut cuts) = (self.rovers_up(), self.sides());
        cuts.iter_mut().for_each(|side| side.sort_unstable());
        let mut relays_down = self.experiment.scenario.ids_of(Role::Relay);
        relays_down.retain(|&id| !self.conditions[usize::from(id)].is_up());
        self.moments.push(Moment {
            up,
            relays_down,
            cuts,
        });
    }

    /// Records who was owed a commit, and who else would be if long links could be relied on.
    pub(super) fn record_joined(&mut self, run: Run) {
        let epoch = self.epoch(Run::MAX).clone();
        let (fleet, site) = (&epoch.fleet, &self.experiment.setup.site);
        if let Some(fence) = fleet.fence().map(|it| it.fence()) {
            let moved = self.moved(run, fence);
            let Piece {
                rovers: stations,
                relays: up,
            } = self.served(run, fence, &moved);
            let mut down = Vec::from_iter(fence.stations.iter().map(|it| it.id));
            down.sort_unstable();
            // An operator may run new hardware elsewhere.
            let is_ours =
                |id| (self.conditions.get(usize::from(id))).is_some_and(|it| !it.is_stranger);
            let was_down = |id| self.moments.iter().all(|it| !self.is_up_at(it, id));
            down.retain(|&id| is_ours(id) && (was_down(id) || moved.contains(&id)));
            self.history.event(RecordedEvent::Relays { run, up, down });
            return self.history.event(RecordedEvent::Joined { run, stations });
        }
        let site = site
            .as_ref()
            .filter(|_| fleet.class().schedule == ScheduleKind::Apertures);
        let by_any_link = self.joined(run, site, 1.0);
        let stations = match site {
            Some(it) => self.joined(run, site, it.longest_link),
            None => by_any_link.clone(),
        };
        if by_any_link != stations {
            let stations = by_any_link;
            self.history
                .event(RecordedEvent::JoinedByLongLinks { run, stations });
        }
        self.history.event(RecordedEvent::Joined { run, stations })
    }

    /// The rovers that were on the air for all of `run`, and at every moment had a path to a quorum
    /// of such rovers. The path may lead through any rover that was up at that moment, over links
    /// that need at most the `longest` share of the range.
    fn joined(&self, run: Run, site: Option<&Site>, longest: f64) -> Vec<StationId> {
        let fleet = self.fleet();
        let mesh = self.experiment.scenario.mesh_at(run).working();
        let on_air = |id| site.is_none_or(|it| it.is_on_ground(mesh.fix(id, run)));
        let mut links = mesh.two_way_links();
        links.retain(|&(a, b, share)| share <= longest && on_air(a) && on_air(b));

        let mut joined = self.experiment.scenario.rovers();
        for Moment { up, cuts, .. } in &self.moments {
            let up = &Vec::from_iter(up.iter().copied().filter(|&id| fleet.is_rover(id)));
            let uncut = |&(a, b): &_| cuts.iter().all(|side| has(side, a) == has(side, b));
            let part = joined_to_quorum(
                fleet.rovers(),
                up,
                links.iter().map(|it| (it.0, it.1)).filter(uncut),
            );
            joined.retain(|&id| has(&part, id) && on_air(id));
        }
        if self.air_lost || !self.is_quorum(&joined) {
            joined.clear();
        }
        joined
    }

    /// The piece of the fence with a quorum of fixed stations that were up and uncut for all of `run`,
    /// and the rovers that were up for all of it and that it served.
    fn served(&self, run: Run, fence: &Fence, moved: &[StationId]) -> Piece {
        let mesh = self.experiment.scenario.mesh_at(run).working();
        let cuts = BTreeSet::from_iter(self.moments.iter().flat_map(|it| &it.cuts));
        let is_uncut = |a, b| cuts.iter().all(|side| has(side, a) == has(side, b));
        let stayed_up =
            |id| !moved.contains(&id) && self.moments.iter().all(|it| self.is_up_at(it, id));
        let mut rovers = self.experiment.scenario.rovers();
        rovers.retain(|&id| self.fleet().is_rover(id));
        let piece = Service::new(fence, &mesh).best_piece(&rovers, stayed_up, is_uncut);
        let voters = fixed_voters(self.fleet());
        let here = piece.relays.iter().filter(|it| voters.contains(it)).count();
        let is_owed = here >= quorum_of(voters.len()) && self.fleet().plays(run) && !self.air_lost;
        if is_owed { piece } else { Piece::default() }
    }

    /// The fixed stations that the scenario has taken from their surveyed places, as their fixes show.
    /// They must count as down.
    fn moved(&self, run: Run, fence: &Fence) -> Vec<StationId> {
        let scenario = &self.experiment.scenario;
        let mesh = scenario.mesh_at(run);
        let moved = (0..).zip(&fence.stations).filter(|&(index, it)| {
            let laid = scenario.stations.get(usize::from(it.id));
            laid.is_some_and(|laid| !fence.shows_move(index, laid.place, 0.0))
                && fence.shows_move(
                    index,
                    mesh.fix(it.id, run),
                    mesh.impairments.position_error_m,
                )
        });
        moved.map(|it| it.1.id).collect()
    }

    fn is_up_at(&self, moment: &Moment, id: StationId) -> bool {
        match self.fleet().is_rover(id) {
            true => has(&moment.up, id),
            false => usize::from(id) < self.conditions.len() && !has(&moment.relays_down, id),
        }
    }
}

fn has(ids: &[StationId], id: StationId) -> bool {
    ids.binary_search(&id).is_ok()
}
