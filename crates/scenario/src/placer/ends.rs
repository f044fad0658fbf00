//! The last listener of a row has all its neighbours on one side, where one rockfall can take them.

use geo::{Coord, Vector2DOps};
use quiet_mesh_core::fence::{Fence, Index, Station};

use super::terrain::{Terrain, apart_m};
use crate::floor::{coord, place};

/// In ranges: how far a rockfall goes from the listener, and how far off its guards stand.
const ROCKFALL: f64 = 2.0;
const OFF: f64 = 2.2;

impl Terrain {
    /// The guards that it takes for those listeners to open their cells then.
    pub(super) fn braces(&self, fence: &Fence) -> Vec<Coord> {
        let ends = (0..fence.stations.len() as Index).filter_map(|it| self.brace(fence, it));
        ends.flatten().collect()
    }

    /// None if `listener` is at no end, or three guards would not do.
    fn brace(&self, fence: &Fence, listener: Index) -> Option<Vec<Coord>> {
        let (own, range_m) = (fence.stations[usize::from(listener)], fence.design.range_m);
        let (at, open) = (coord(own.place()), fence.listeners(own.colour?));
        let is_struck = |it: &Station| {
            it.colour.is_some() && *it != own && apart_m(coord(it.place()), at) < ROCKFALL * range_m
        };
        let ways =
            (fence.stations.iter().filter(|it| is_struck(it))).map(|it| coord(it.place()) - at);
        let inward = ways.clone().reduce(|a, b| a + b)?.try_normalize()?;
        if ways.clone().any(|it| it.dot_product(inward) < 0.0) {
            return None;
        }
        let guards = [inward.left(), inward.right(), -inward];
        let guards = guards.map(|it| self.footing(at + it * OFF * range_m));
        let opens = |&count: &usize| {
            let mut fence = fence.clone();
            let added = guards[..count].iter();
            (fence.stations).extend(added.map(|&it| Station::new(0, place(it), None)));
            let answer = |it: Index| {
                (fence.answer_on_flat_ground(it, listener, &open))
                    .filter(|_| !is_struck(&fence.stations[usize::from(it)]))
            };
            fence.cell(listener, &open, answer).open(u32::MAX).is_ok()
        };
        Some(guards[..(0..=guards.len()).find(opens)?].to_vec())
    }
}
