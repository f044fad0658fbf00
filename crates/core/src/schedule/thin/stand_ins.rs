//! Who speaks in whose turn, where stations are down. Each station works that out from the verdicts
//! that it has heard. If two disagree, a frame collides or is missing, and no more.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::Layout;
use crate::thin::Index;

/// In reaches. So much floor with no live listener is a gap, which only guards can bridge.
const GAP: f64 = 0.55;

/// In reaches. The last listener before a gap takes the turns from so far back, which is nearly a hop.
/// A guard off the floor hears few others.
const EDGE: f64 = 0.65;

/// The stations in whose turns `own` speaks, as waves move inward or outward.
pub(super) fn turns_of(
    layout: &Layout,
    own: Index,
    is_up: &BTreeMap<Index, bool>,
    is_inward: bool,
) -> Vec<Index> {
    let reach_m = layout.fence().design.reach_m;
    let known = |up| (is_up.iter()).filter(move |it| *it.1 == up).map(|it| *it.0);
    let ahead_m =
        |from, to| (layout.depth_m(to) - layout.depth_m(from)) * if is_inward { -1.0 } else { 1.0 };
    let is_ahead = |from, to, reaches: f64| {
        ahead_m(from, to) > 0.0
            && ahead_m(from, to) < reaches * reach_m
            && layout.apart_m(from, to) < reach_m
    };
    let is_edge = |&station: &Index| {
        let listeners = |up| {
            known(up)
                .filter(|&it| layout.colour(it).is_some() && is_ahead(station, it, GAP))
                .count()
        };
        layout.colour(station).is_some() && listeners(true) == 0 && listeners(false) > 2
    };
    let edges = Vec::from_iter(known(true).filter(is_edge));
    let speaker = |station| match edges.iter().find(|&&it| is_ahead(station, it, EDGE)) {
        Some(&edge) => Some(edge),
        None if is_up.get(&station) != Some(&false) => Some(station),
        // The one that best reaches the live listeners on both sides. In a gap that is a guard.
        None => {
            let sides = [1.0, -1.0].map(|side| {
                let beside = known(true)
                    .filter(|&it| layout.colour(it).is_some() && side * ahead_m(station, it) > 0.0);
                beside
                    .min_by_key(|&it| layout.apart_m(station, it) as u64)
                    .unwrap_or(station)
            });
            let near = known(true).filter(|&it| layout.apart_m(station, it) < reach_m);
            near.min_by_key(|&it| {
                sides
                    .map(|side| layout.apart_m(it, side) as u64)
                    .into_iter()
                    .max()
            })
        }
    };
    let others = is_up.keys().copied().filter(|&it| it != own);
    // One that the others take for dead may be heard after all.
    let is_own =
        |&it: &Index| speaker(it) == Some(own) || it == own && is_up.get(&own) == Some(&false);
    others.chain([own]).filter(is_own).collect()
}
