//! Whom a fence owes a run. It goes by the rule and the true paths, and asks no station.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::unionfind::UnionFind;
use quiet_mesh_core::fence::{Cell, Fence, Index};
use quiet_mesh_core::{FULL_RANGE, StationId};
use quiet_mesh_scenario::{Mesh, RadioPath};

/// A fence on a mesh.
pub struct Service<'a> {
    fence: &'a Fence,
    mesh: &'a Mesh,
    paths: Vec<Vec<RadioPath>>,
}

/// Fixed stations that are joined, and the rovers that they serve. Both ascend.
#[derive(Default)]
pub struct Piece {
    /// Those that a listener should invite and hear, and those that are parked.
    pub rovers: Vec<StationId>,
    /// Parked rovers too.
    pub relays: Vec<StationId>,
}

impl<'a> Service<'a> {
    /// The service of `fence`, whose stations are among those of `mesh`.
    pub fn new(fence: &'a Fence, mesh: &'a Mesh) -> Self {
        let paths = mesh.paths();
        Service { fence, mesh, paths }
    }

    /// The piece with most fixed stations, of those that are up and that no cut parts, and those of `rovers` that it serves.
    pub fn best_piece(
        &self,
        rovers: &[StationId],
        is_up: impl Fn(StationId) -> bool,
        is_uncut: impl Fn(StationId, StationId) -> bool,
    ) -> Piece {
        let ids = Vec::from_iter(self.fence.stations.iter().map(|it| it.id));
        let relays = BTreeSet::from_iter(
            ids.iter()
                .copied()
                .filter(|&it| usize::from(it) < self.paths.len() && is_up(it)),
        );
        let rovers = BTreeSet::from_iter(rovers.iter().copied().filter(|&it| is_up(it)));
        let linked =
            |a: StationId, among: &BTreeSet<StationId>| {
                let near = self.paths[usize::from(a)].iter().map(|it| it.station);
                Vec::from_iter(near.filter(|&b| {
                    among.contains(&b) && is_uncut(a, b) && self.path_m(b, a).is_finite()
                }))
            };
        let mut pieces = UnionFind::new(self.paths.len());
        for &a in &relays {
            linked(a, &relays)
                .into_iter()
                .for_each(|b| _ = pieces.union(a, b));
        }
        let design = self.fence.design;
        let mut served: BTreeMap<StationId, BTreeSet<StationId>> = BTreeMap::new();
        let live = || {
            (0..)
                .zip(&self.fence.stations)
                .filter(|it| relays.contains(&it.1.id))
        };
        let cell = |index, id| self.cell(index, &linked(id, &relays));
        let pleas =
            Vec::from_iter(live().filter_map(|(nth, it)| Some((it, cell(nth, it.id)?.plea(0)?))));
        for (index, station) in live() {
            let id = station.id;
            // A plea shrinks the cells that follow it. It may fail, so nothing is owed for it.
            let pleas = (pleas.iter())
                .filter(|it| it.0.colour == station.colour && self.path_m(it.0.id, id).is_finite());
            let opening = cell(index, id).and_then(|cell| {
                let own = cell.open(u32::MAX).ok()?;
                let raise = pleas.map(|it| it.1.max(own.raise)).max();
                raise.map_or(Some(own), |it| cell.open_at(it, 0).ok())
            });
            let is_invited = |&it: &StationId| {
                opening.is_some_and(|open| {
                    self.path_m(id, it) <= open.invitation_m
                        && self.path_m(it, id) <= design.range_m * design.hearing(open.raise)
                }) && !relays.contains(&it)
            };
            let rover_schedulers = linked(id, &rovers).into_iter().filter(is_invited);
            (served.entry(pieces.find(id)).or_default())
                .extend(rover_schedulers.chain(rovers.get(&id).copied()));
        }
        let piece = |(piece, rovers)| Piece {
            rovers: Vec::from_iter(rovers),
            relays: Vec::from_iter((relays.iter().copied()).filter(|&it| pieces.find(it) == piece)),
        };
        let all = served.into_iter().map(piece);
        all.max_by_key(|it| it.relays.len()).unwrap_or_default()
    }

    /// A listener's cell, if the stations that are `answering` have all measured rightly.
    fn cell(&self, listener: Index, answering: &[StationId]) -> Option<Cell> {
        let station = |it: Index| self.fence.stations[usize::from(it)];
        let (design, open) = (
            self.fence.design,
            self.fence.listeners(station(listener).colour?),
        );
        let ladder = design.ladder();
        let answer = |from: Index| {
            let from = Some(station(from).id).filter(|it| answering.contains(it))?;
            let path_m = |to: Index| self.path_m(from, station(to).id);
            let clear = |&to: &Index| ladder.short_of(path_m(to));
            let others = open.iter().filter(|&&it| it != listener).map(clear);
            design.answer(ladder.reaching(path_m(listener))?, clear(&listener), others)
        };
        Some(self.fence.cell(listener, &open, answer))
    }

    /// The range that it takes, which is infinite if the sender has none so long.
    fn path_m(&self, from: StationId, to: StationId) -> f64 {
        let paths = &self.paths[usize::from(from)];
        let found = paths.binary_search_by_key(&to, |it| it.station);
        let share = found.map_or(f64::INFINITY, |it| {
            f64::from(paths[it].needs) / f64::from(FULL_RANGE)
        });
        share * self.mesh.full_range_m(from.into())
    }
}
