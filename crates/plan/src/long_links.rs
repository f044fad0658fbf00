//! The links that a mesh needs and that apertures seldom carry.

use petgraph::unionfind::UnionFind;
use quiet_mesh_core::{Place, Role, ScheduleKind, StationId};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_scenario::geometry::midpoint;
use serde::Serialize;

/// What a mesh on apertures loses if its long links carry nothing.
#[derive(Default, Serialize)]
pub struct LongLinks {
    /// A link is long if it needs more than this share of the range.
    pub bound: f64,
    /// The rovers that only such links join to the largest part.
    pub rovers_beyond: usize,
    /// Every link between two parts that shorter ones do not join, shortest first.
    pub links: Vec<LongLink>,
}

#[derive(Serialize)]
pub struct LongLink {
    pub ends: (StationId, StationId),
    pub middle: Place,
    /// The share of the range that it needs.
    pub share: f64,
}

/// The links between rovers that work both ways, each with the share of the range that it needs.
fn two_way_links(scenario: &Scenario) -> Vec<(StationId, StationId, f64)> {
    let is_rover = |id: StationId| scenario.station(id).role == Role::Rover;
    let mut links = scenario.mesh().working().two_way_links();
    links.retain(|&(a, b, _)| is_rover(a) && is_rover(b));
    links
}

/// The links between rovers that work both ways on the scenario's schedule.
pub(crate) fn reliable_links(scenario: &Scenario) -> Vec<(StationId, StationId)> {
    let any_length = scenario.class.schedule != ScheduleKind::Apertures;
    let links = two_way_links(scenario).into_iter();
    let reliable = links.filter(|it| any_length || it.2 <= scenario.longest_link);
    reliable.map(|it| (it.0, it.1)).collect()
}

impl LongLinks {
    pub(crate) fn of(scenario: &Scenario) -> Self {
        if scenario.has_fence() {
            return LongLinks::default();
        }
        let mut parts = UnionFind::new(scenario.stations.len());
        for (a, b) in reliable_links(scenario) {
            parts.union(a, b);
        }
        let largest = |parts: &UnionFind<StationId>| largest_part(parts, scenario.rovers());
        let place = |id: StationId| scenario.station(id).place;
        let mut links = two_way_links(scenario);
        links.retain(|&(a, b, _)| !parts.equiv(a, b));
        links.sort_by(|a, b| a.2.total_cmp(&b.2));
        let without = largest(&parts);
        let links = links.into_iter().map(|(a, b, share)| {
            parts.union(a, b);
            LongLink {
                ends: (a, b),
                middle: midpoint(place(a), place(b)),
                share,
            }
        });
        LongLinks {
            bound: scenario.longest_link,
            links: links.collect(),
            rovers_beyond: largest(&parts) - without,
        }
    }
}

/// The most of `rovers` that are in one part.
pub(crate) fn largest_part(
    parts: &UnionFind<StationId>,
    rovers: impl IntoIterator<Item = StationId>,
) -> usize {
    let mut sizes = vec![0; parts.len()];
    rovers
        .into_iter()
        .for_each(|id| sizes[usize::from(parts.find(id))] += 1);
    sizes.into_iter().max().unwrap_or(0)
}
