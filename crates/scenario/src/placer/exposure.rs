//! How often relays that lose power in mid-run would bare the best-placed posts, on flat ground.

use geo::Coord;
use quiet_mesh_core::fence::{Fence, Index, Step};
use rayon::prelude::*;

use super::terrain::{Terrain, apart_m};
use crate::outline::coord;

/// The brief's rival, and the share of the relays that fail in each run once all have answered.
const POSTS: usize = 50;
const RUNS: f64 = 300.0;
const FAILING: f64 = 0.05;

/// In rovers' ranges: from one post that is tried to the next, and from one rover.
const PITCH: f64 = 0.05;

/// The times in 300 runs that one of 50 posts can hear a rover on the floor, if 5% of the relays lose
/// power in each at the worst moment. Each post has the best place in a cell of its own.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Exposure {
    /// No cover is left over it. It then tells if a second post there hears other speakers.
    pub bared: f64,
    /// No caller is left either, so it tells by itself.
    pub alone: f64,
}

impl Terrain {
    /// For posts that hear the share `hearing` of a rover's range.
    pub fn exposure(&self, fence: &Fence, hearing: f64) -> Exposure {
        let rovers = self.inside(PITCH * fence.design.range_m, 0);
        let cells = (0..fence.stations.len() as Index).into_par_iter();
        let cells = cells.filter_map(|it| fewest_failures(fence, it, &rovers, hearing));
        let mut cells: Vec<_> = cells.collect();
        let [bared, alone] = [0, 1].map(|nth| {
            cells.sort_unstable_by_key(|it| it[nth]);
            let chances = cells.iter().map(|it| FAILING.powi(it[nth] as i32));
            RUNS * chances.take(POSTS).sum::<f64>()
        });
        Exposure { bared, alone }
    }
}

/// The fewest that bare some post in the cell of `listener`, and that leave one with no caller too.
fn fewest_failures(
    fence: &Fence,
    listener: Index,
    rovers: &[Coord],
    hearing: f64,
) -> Option<[usize; 2]> {
    let (range_m, ladder) = (fence.design.range_m, fence.design.ladder());
    let at = |it: Index| coord(fence.stations[usize::from(it)].place());
    let open = fence.listeners(fence.stations[usize::from(listener)].colour?);
    let opening = fence.cell_on_flat_ground(listener, &open).open(!0).ok()?;
    let (middle, callers) = (at(listener), opening.callers());
    let sound = |it, step| (at(it), hearing * ladder.range_m(step));
    let cover = |it: Index| {
        let clear = open.iter().map(|&to| {
            let raise = opening.raise * u8::from(to == listener);
            Some(Step(
                ladder
                    .short_of(fence.path_m(it, to))?
                    .0
                    .saturating_add(raise),
            ))
        });
        let cover = sound(it, fence.design.cover(clear)?);
        let is_near = apart_m(cover.0, middle) < cover.1 + 2.0 * range_m;
        (is_near && callers.iter().all(|caller| caller.station != it)).then_some(cover)
    };
    let covers = Vec::from_iter((0..fence.stations.len() as Index).filter_map(cover));
    let mut calls = vec![sound(listener, opening.call)];
    calls.extend(callers.iter().map(|it| sound(it.station, it.call)));
    let invited = (rovers.iter()).filter(|&&it| apart_m(it, middle) <= opening.invitation_m);
    let invited = Vec::from_iter(invited.map(|&it| (it, hearing * range_m)));

    let over = |sounds: &[(Coord, f64)], post| {
        (sounds.iter().filter(|it| apart_m(it.0, post) <= it.1)).count()
    };
    let side = (2.0 / PITCH) as i32;
    let steps = || (-side..=side).map(|it| f64::from(it) * PITCH * range_m);
    let mut fewest = [usize::from(u8::MAX); 2];
    for post in steps().flat_map(|x| steps().map(move |y| middle + Coord { x, y })) {
        let covers = over(&covers, post);
        let fewer = [
            covers.min(fewest[0]),
            (covers + over(&calls, post)).min(fewest[1]),
        ];
        if fewer != fewest && over(&invited, post) > 0 {
            fewest = fewer;
        }
    }
    Some(fewest)
}
