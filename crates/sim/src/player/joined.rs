//! Who was owed a commit.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::unionfind::UnionFind;
use quiet_mesh_check::{RecordedEvent, joined_to_quorum};
use quiet_mesh_core::{FenceMap, Role, Run, ScheduleKind, Site, StationId};

use super::Player;
use super::backend::Backend;

/// The faults in force at one moment of a run.
pub(super) struct Moment {
    up: Vec<StationId>,
    relays_down: Vec<StationId>,
    cuts: Vec<Vec<StationId>>,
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
    pub(super) fn record_joined(&self, run: Run) {
        let (fleet, site) = (self.fleet(), &self.experiment.setup.site);
        if let Some(map) = fleet.fence() {
            let (stations, up) = self.served(run, map);
            let mut down = Vec::from_iter(map.fence().relays.iter().map(|it| it.id));
            down.extend(map.spares().at_work().map(|it| it.0));
            down.sort_unstable();
            // An operator may run new hardware elsewhere.
            let is_ours =
                |id| (self.conditions.get(usize::from(id))).is_some_and(|it| !it.is_stranger);
            down.retain(|&id| is_ours(id) && self.moments.iter().all(|it| !self.is_up_at(it, id)));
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

    /// The rovers that were up for all of `run`, and that one piece of the fence served together
    /// with a quorum, and that piece: relays that were up and uncut for all of it.
    fn served(&self, run: Run, map: &FenceMap) -> (Vec<StationId>, Vec<StationId>) {
        let (fleet, mesh) = (
            self.fleet(),
            self.experiment.scenario.mesh_at(run).working(),
        );
        let hearers = mesh.hearers();
        let cuts = BTreeSet::from_iter(self.moments.iter().flat_map(|it| &it.cuts));
        let is_uncut = |a, b| cuts.iter().all(|side| has(side, a) == has(side, b));
        let hears = |a: StationId, b| hearers.get(usize::from(a)).is_some_and(|it| has(it, b));
        let are_linked = |a, b| hears(a, b) && hears(b, a) && is_uncut(a, b);
        let stayed_up = |id| self.moments.iter().all(|it| self.is_up_at(it, id));
        let ids = Vec::from_iter(map.fence().relays.iter().map(|relay| relay.id));
        let is_up = Vec::from_iter(ids.iter().map(|&id| stayed_up(id)));
        let mut pieces = UnionFind::new(ids.len());
        for a in (0..ids.len()).filter(|&a| is_up[a]) {
            for &b in map.links(a) {
                if is_up[b] && are_linked(ids[a], ids[b]) {
                    pieces.union(a, b);
                }
            }
        }
        let mut served: BTreeMap<usize, BTreeSet<StationId>> = BTreeMap::new();
        let mut rovers = self.experiment.scenario.rovers();
        rovers.retain(|&id| fleet.is_rover(id));
        for rover in rovers {
            let fix = mesh.fix(rover, run);
            let is_known = |relay: usize| is_up[relay] && is_uncut(rover, ids[relay]);
            let mut relays = map.listeners_for(fix);
            relays.retain(|&it| {
                are_linked(rover, ids[it]) && map.speaking_range(it, fix, is_known).is_some()
            });
            let relays = map.index_of(rover).map_or(relays, |parked| vec![parked]);
            for relay in relays.into_iter().filter(|_| stayed_up(rover)) {
                served.entry(pieces.find(relay)).or_default().insert(rover);
            }
        }
        let most = served.into_iter().max_by_key(|it| it.1.len());
        let most = most.map(|(piece, rovers)| (piece, Vec::from_iter(rovers)));
        let quorum = most.filter(|it| self.is_quorum(&it.1) && !self.air_lost);
        quorum.map_or_else(Default::default, |(piece, rovers)| {
            let relays = (0..ids.len()).filter(|&it| pieces.find(it) == piece);
            let spares = |relay: usize| {
                let spares = map.spares().of(relay).iter().copied();
                let id = ids[relay];
                spares.filter(move |&it| stayed_up(it) && are_linked(it, id))
            };
            let up = BTreeSet::from_iter(relays.flat_map(|it| spares(it).chain([ids[it]])));
            (rovers, Vec::from_iter(up))
        })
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
