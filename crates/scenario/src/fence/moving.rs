//! Changes a fence that is in use.
//!
//! An epoch begins within a few runs, and a crew takes days. So no step gives a relay another place: one
//! only adds relays, and the other only lets some go.

use std::collections::BTreeSet;

use anyhow::Result;
use petgraph::algo::astar;
use petgraph::graph::{NodeIndex, UnGraph};
use petgraph::visit::EdgeRef;
use quiet_mesh_core::fence::{Fence, Station};
use quiet_mesh_core::{Role, StationId};

use super::FenceDuty;
use crate::Scenario;
use crate::geometry::coord;
use crate::placer::{JOINED, STRIDE, within};

/// A fence that falls short may lose so many times as much floor without the relays that it lets go.
const SLACK: f64 = 1.2;

/// The colours of the listeners that are added to a fence.
#[derive(Clone, Copy, Debug)]
pub enum Colours {
    /// Those that it has. A cover stops at each open listener, so near old cells may then need the new relays.
    Shared,
    /// Others, which take more air time.
    Own,
}

impl Scenario {
    /// Adds the relays that the floor needs.
    pub fn grow_fence(&mut self, colours: Colours) -> Result<()> {
        match (self.fence(), colours) {
            (Some(fence), Colours::Shared) => self.put_up(&self.grown(fence)?),
            (Some(fence), Colours::Own) => {
                self.put_up(&self.mended(without_unused_colours(self.grafted(fence, colours)?)))
            }
            (None, _) => self.lay_fence(),
        }
    }

    /// Lets the relays go that neither serve the floor nor join its pieces. A listener that only covers or
    /// joins becomes a guard.
    pub fn free_relays(&mut self) -> Result<()> {
        let Some(fence) = self.fence() else {
            return Ok(());
        };
        let allowed = SLACK * self.shortfall(&fence);
        let reach_m = fence.design.reach_m;
        let choices = [self.range_m, reach_m / 4.0, reach_m / 2.5, reach_m];
        let choices = choices.map(|it| self.pruned(&fence, it));
        let is_as_good = |it: &&Fence| **it == fence || self.shortfall(it) <= allowed.min(0.5);
        // A small floor has a stricter aim than the two that its relays were laid for, and may just miss it.
        let is_good = |it: &&Fence| {
            self.shortfall(it) <= SLACK * (1.0 - self.aim().served_share)
                && self.terrain().leak(it).is_none()
        };
        let kept = (choices.iter().find(is_as_good)).or_else(|| choices.last().filter(is_good));
        let kept = kept.unwrap_or(&fence);
        for &Station { id, .. } in &fence.stations {
            let station = &mut self.stations[usize::from(id)];
            match kept.stations.iter().find(|it| it.id == id) {
                Some(it) => {
                    let duty = it.colour.map_or(FenceDuty::Guard, |_| FenceDuty::Listener);
                    (station.duty, station.colour) = (Some(duty), it.colour);
                }
                None => {
                    station.leave_fence();
                    self.soundings.forget(id.into());
                }
            }
        }
        self.fit_fence()
    }

    /// Retires those of `ids` that stand in the fence, and returns them.
    pub fn retire_from_fence(
        &mut self,
        ids: impl IntoIterator<Item = StationId>,
    ) -> Vec<StationId> {
        let stands = |&id: &StationId| {
            (self.stations.get(usize::from(id))).is_some_and(|it| it.is_in_fence())
        };
        let gone = Vec::from_iter(ids.into_iter().filter(stands));
        for id in gone.iter().copied().map(usize::from) {
            self.stations[id].role = Role::Retired;
            self.stations[id].leave_fence();
            self.soundings.forget(id);
        }
        gone
    }

    /// The share of the floor on which rovers are invited only if the relays `absent` are up.
    pub fn share_lost_without(&self, absent: &[StationId]) -> Result<f64> {
        let layout = self.layout()?;
        let service = layout.as_ref().map(|it| it.service(absent));
        Ok(self.share_of_floor(|at| service.as_ref().is_some_and(|it| it.is_lost(at))))
    }

    /// Whether a listener stands too far from the floor to serve it.
    pub fn has_idle_listener(&self) -> bool {
        let (floor, fence) = (self.floor(), self.fence());
        let mut listeners =
            (fence.iter().flat_map(|it| &it.stations)).filter(|it| it.colour.is_some());
        listeners.any(|it| floor.distance_m(it.place()) > self.range_m)
    }

    /// The listeners by the floor and the guards in reach of it. Other listeners that are `within_m` of
    /// it stay as guards, and so do the stations that join its pieces.
    fn pruned(&self, fence: &Fence, within_m: f64) -> Fence {
        let floor = self.floor();
        let away_m = Vec::from_iter(fence.stations.iter().map(|it| floor.distance_m(it.place())));
        let mut pruned = fence.clone();
        let mut kept = BTreeSet::new();
        for (nth, it) in pruned.stations.iter_mut().enumerate() {
            let most_m = it.colour.map_or(fence.design.reach_m, |_| within_m);
            kept.extend((away_m[nth] <= most_m).then_some(nth));
            it.colour.take_if(|_| away_m[nth] > self.range_m);
        }
        join(&pruned, &mut kept);
        pruned.stations = kept.into_iter().map(|it| pruned.stations[it]).collect();
        without_unused_colours(pruned)
    }
}

/// Each would take air time.
fn without_unused_colours(mut fence: Fence) -> Fence {
    let used = BTreeSet::from_iter(fence.stations.iter().filter_map(|it| it.colour));
    for colour in fence.stations.iter_mut().flat_map(|it| &mut it.colour) {
        *colour = used.range(..*colour).count() as u8;
    }
    fence
}

/// Adds stations to those `kept`, until all listeners are joined as closely as by a new line of guards.
fn join(fence: &Fence, kept: &mut BTreeSet<usize>) {
    let (stations, reach_m) = (&fence.stations, fence.design.reach_m);
    let places = || stations.iter().map(|it| coord(it.place()));
    let mut graph = UnGraph::<(), f64>::new_undirected();
    let nodes = Vec::from_iter(stations.iter().map(|_| graph.add_node(())));
    for (a, near) in within(places(), places().enumerate(), reach_m)
        .into_iter()
        .enumerate()
    {
        for b in near.into_iter().filter(|&b| b < a) {
            graph.add_edge(
                nodes[a],
                nodes[b],
                stations[a].place().distance(stations[b].place()),
            );
        }
    }
    let mut listeners = nodes
        .iter()
        .filter(|it| stations[it.index()].colour.is_some());
    let mut joined = BTreeSet::from_iter(listeners.next().copied());
    for &listener in listeners {
        let cost = |ends: [NodeIndex; 2], hop_m: f64| {
            let stands =
                hop_m <= JOINED * reach_m && ends.iter().all(|it| kept.contains(&it.index()));
            // A way costs least in hops of one stride.
            f64::from(!stands) * (1.0 + (hop_m / (STRIDE * reach_m)).powi(4) / 3.0)
        };
        let way = astar(
            &graph,
            listener,
            |it| joined.contains(&it),
            |it| cost([it.source(), it.target()], *it.weight()),
            |_| 0.0,
        );
        for node in way.into_iter().flat_map(|it| it.1) {
            joined.insert(node);
            kept.insert(node.index());
        }
    }
}
