//! How often relays that lose power in mid-run would bare the best-placed posts, on flat ground.

use geo::{Coord, Vector2DOps};
use quiet_mesh_core::fence::{Fence, Index, Step};
use rayon::prelude::*;

use super::terrain::{Terrain, apart_m, within};
use crate::geometry::coord;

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
        let mut cells = self.thinnest(fence, hearing);
        let [bared, alone] = [0, 1].map(|nth| {
            cells.sort_by_key(|it| it.failures[nth]);
            let chances = cells.iter().map(|it| FAILING.powi(it.failures[nth] as i32));
            RUNS * chances.take(POSTS).sum::<f64>()
        });
        Exposure { bared, alone }
    }

    /// Whether lost power would let posts tell two meshes apart in over 55% of seasons.
    pub(crate) fn is_exposed(&self, fence: &Fence) -> bool {
        is_shielded(fence) && self.exposure(fence, 1.0).bared > 0.1
    }

    /// A guard behind each post that three failures would bare, which they do once in 8,000 runs.
    pub(super) fn shields(&self, fence: &Fence) -> Vec<Coord> {
        let (mut guards, range_m) = (Vec::new(), fence.design.range_m);
        if !is_shielded(fence) {
            return guards;
        }
        for it in self.thinnest(fence, 1.0) {
            let outward = (it.post - it.listener) / apart_m(it.post, it.listener).max(1.0);
            let at = self.footing(it.post + outward * 0.6 * range_m);
            let is_far = |&other: &Coord| apart_m(other, at) > 2.0 * range_m;
            if it.failures[0] <= 3 && guards.iter().all(is_far) {
                guards.push(at);
            }
        }
        guards
    }

    fn thinnest(&self, fence: &Fence, hearing: f64) -> Vec<Thinnest> {
        let rovers = self.inside(PITCH * fence.design.range_m, 0);
        let places = fence.stations.iter().map(|it| coord(it.place()));
        let numbered = rovers.iter().copied().enumerate();
        let near = within(places, numbered, fence.design.range_m);
        let cell = |(nth, near): (usize, Vec<usize>)| {
            let rovers = Vec::from_iter(near.into_iter().map(|it| rovers[it]));
            thinnest(fence, nth as Index, &rovers, hearing)
        };
        near.into_par_iter().enumerate().filter_map(cell).collect()
    }
}

/// Other designs have no more than three covers somewhere in every cell.
fn is_shielded(fence: &Fence) -> bool {
    fence.design.muffle > 0 && fence.design.k >= 2
}

/// The post that is most easily bared in a cell.
struct Thinnest {
    listener: Coord,
    post: Coord,
    /// The fewest that bare it, and that leave some post with no caller too.
    failures: [usize; 2],
}

fn thinnest(fence: &Fence, listener: Index, rovers: &[Coord], hearing: f64) -> Option<Thinnest> {
    let (range_m, ladder) = (fence.design.range_m, fence.design.ladder());
    let at = |it: Index| coord(fence.stations[usize::from(it)].place());
    let open = fence.listeners(fence.stations[usize::from(listener)].colour?);
    let opening = fence.cell_on_flat_ground(listener, &open).open(!0).ok()?;
    let (middle, callers) = (at(listener), opening.callers());
    let sound = |it, step| (at(it), hearing * ladder.range_m(step));
    let cover = |it: Index| {
        let clear = open.iter().map(|&to| {
            let raise = opening.raise * u8::from(to == listener);
            let short = ladder.short_of(fence.path_m(it, to))?;
            Some(Step(short.0.saturating_add(raise)))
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

    let over = |sounds: &[(Coord, f64)], post: Coord, most| {
        let heard = sounds
            .iter()
            .filter(|it| (it.0 - post).magnitude_squared() <= it.1 * it.1);
        heard.take(most).count()
    };
    let side = (2.0 / PITCH) as i32;
    let steps = || (-side..=side).map(|it| f64::from(it) * PITCH * range_m);
    let offsets = steps().flat_map(|x| steps().map(move |y| Coord { x, y }));
    let earshot_m = opening.invitation_m + hearing * range_m;
    let (mut failures, mut best) = ([usize::from(u8::MAX); 2], middle);
    for offset in offsets.filter(|it| it.magnitude_squared() <= earshot_m * earshot_m) {
        let post = middle + offset;
        let covers = over(&covers, post, failures[1]);
        let calls = over(&calls, post, failures[1] - covers);
        let fewer = [covers.min(failures[0]), covers + calls];
        if fewer != failures && over(&invited, post, 1) > 0 {
            best = if covers < failures[0] { post } else { best };
            failures = fewer;
        }
    }
    Some(Thinnest {
        listener: middle,
        post: best,
        failures,
    })
}
