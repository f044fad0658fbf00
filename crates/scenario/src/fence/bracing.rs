//! The guards that keep a fence whole whichever one relay fails.
//!
//! A break costs more than the floor beyond it. Rovers on the near side hear nothing of the guards
//! there, and so must be silent too.

use petgraph::algo::articulation_points::articulation_points;
use petgraph::graph::UnGraph;

use super::failures::parts;
use super::mending::Terrain;
use super::rows::{CROWD, SPACING};
use super::{FenceDuty, Stop};
use crate::outline::{coord, place};

impl Terrain<'_> {
    /// Appends a guard beside each relay that alone joins two parts, where one can stand.
    pub(super) fn brace(&self, stops: &mut Vec<Stop>) {
        loop {
            let links = self.scenario.fence_at(stops).links();
            let graph = UnGraph::<(), (), usize>::from_edges(links.iter().map(|&[a, b]| (a, b)));
            let mut weak = Vec::from_iter(articulation_points(&graph));
            weak.sort_unstable();
            let mut guards = weak
                .iter()
                .filter_map(|it| self.way_round(stops, &links, it.index()));
            let Some(guard) = guards.next() else {
                return;
            };
            stops.push(guard);
        }
    }

    /// The guard with the shortest links that joins two of the parts which hang on `weak`.
    fn way_round(&self, stops: &[Stop], links: &[[usize; 2]], weak: usize) -> Option<Stop> {
        let parts = parts(
            links,
            &Vec::from_iter((0..stops.len()).map(|it| it != weak)),
        );
        let (range_m, link_m) = (self.scenario.range_m, self.scenario.relay_range_m());
        let is_near = |&it: &usize| stops[it].place.distance(stops[weak].place) < 2.0 * link_m;
        let near = Vec::from_iter((0..stops.len()).filter(is_near));
        let pairs = near.iter().flat_map(|&a| near.iter().map(move |&b| [a, b]));
        let crossings = pairs.filter(|&[a, b]| a != weak && b != weak && !parts.equiv(a, b));
        let guards = crossings.filter_map(|ends| {
            let [a, b] = ends.map(|it| stops[it].place);
            let guard = Stop::new(place((coord(a) + coord(b)) / 2.0), FenceDuty::Guard);
            let has_room = |it: &Stop| it.place.distance(guard.place) > CROWD * range_m;
            let can_stand = a.distance(b) < 2.0 * SPACING * link_m
                && !self.keep_out.contains(guard.place)
                && stops.iter().all(has_room);
            can_stand.then_some((a.distance(b), guard))
        });
        guards.min_by(|a, b| a.0.total_cmp(&b.0)).map(|it| it.1)
    }
}
