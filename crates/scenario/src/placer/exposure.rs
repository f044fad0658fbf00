//! How often relays that lose power in mid-run would bare the best-placed posts, on flat ground.

use geo::{Coord, Vector2DOps};
use quiet_mesh_core::Place;
use quiet_mesh_core::fence::{Fence, Index, Step};
use rayon::prelude::*;

use super::terrain::{Terrain, apart_m, within};
use crate::geometry::{coord, place};

/// The brief's rival, and the share of the relays that fail in each run once all have answered.
const POSTS: usize = 50;
const RUNS: f64 = 300.0;
const FAILING: f64 = 0.05;

/// The two kinds of exposure, as indices.
const BARED: usize = 0;
const ALONE: usize = 1;

/// The rule leaves deaf posts no cover to spare. For those that hear each share of a rover's range, so many
/// failures are too few to bare one, and to leave it alone with rovers. Three strike together once in 8,000 runs.
const SHIELDED: [(f64, [usize; 2]); 2] = [(0.9, [1, 3]), (0.8, [1, 2])];

/// A crew's few metres may leave one cell thinner than that. A fence is exposed once it is worth so many.
const THIN_CELLS: f64 = 1.6;

/// The times in 300 runs that an ordinary post may be bared. More would tell two meshes apart in over 55% of seasons.
const MOST_BARED: f64 = 0.1;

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

/// Posts that lost power would show the rovers to too often.
#[derive(Clone, Debug, PartialEq)]
pub struct Leak {
    /// The share of a rover's range at which they hear one.
    pub hearing: f64,
    /// The times in 300 runs that they then would, and the most that is allowed.
    pub times: f64,
    pub limit: f64,
    /// The listeners whose cells are thinnest.
    pub cells: Vec<Place>,
}

impl Terrain {
    /// For posts that hear the share `hearing` of a rover's range.
    pub fn exposure(&self, fence: &Fence, hearing: f64) -> Exposure {
        let mut cells = self.thinnest(fence, hearing);
        let [bared, alone] = [BARED, ALONE].map(|kind| times(&mut cells, kind));
        Exposure { bared, alone }
    }

    /// What the fence's relays give away when some lose power, if that is too much. Rough ground has a
    /// margin of its own, so the paths are the survey's.
    pub fn leak(&self, fence: &Fence) -> Option<Leak> {
        let flat = Fence::new(fence.design, fence.stations.clone());
        let deaf = SHIELDED
            .map(|(hearing, too_few)| (hearing, ALONE, THIN_CELLS * RUNS * chance(too_few[ALONE])));
        let leak = |(hearing, kind, limit): (f64, usize, f64)| {
            let mut cells = self.thinnest(&flat, hearing);
            let times = times(&mut cells, kind);
            let fewest = cells.first()?.failures[kind];
            let thinnest = cells.iter().take_while(|it| it.failures[kind] == fewest);
            (times > limit).then(|| Leak {
                hearing,
                times,
                limit,
                cells: thinnest.map(|it| place(it.listener)).collect(),
            })
        };
        let posts = [(1.0, BARED, MOST_BARED)].into_iter().chain(deaf);
        posts.filter(|_| is_shielded(fence)).find_map(leak)
    }

    /// A guard behind each post that would hear rovers once too few relays lose power.
    pub(super) fn shields(&self, fence: &Fence) -> Vec<Coord> {
        let (mut guards, range_m) = (Vec::new(), fence.design.range_m);
        for (hearing, too_few) in SHIELDED.into_iter().filter(|_| is_shielded(fence)) {
            let cells = self.thinnest(fence, hearing);
            for (it, nth) in cells.iter().flat_map(|it| [(it, BARED), (it, ALONE)]) {
                let post = it.posts[nth];
                let outward = (post - it.listener) / apart_m(post, it.listener).max(1.0);
                let at = self.footing(post + outward * 0.6 * range_m);
                let is_far = |&other: &Coord| apart_m(other, at) > 2.0 * range_m;
                if it.failures[nth] <= too_few[nth] && guards.iter().all(is_far) {
                    guards.push(at);
                }
            }
        }
        guards
    }

    /// A guard beyond each listener whose callers all stand to one side, where one rockfall could take them.
    pub(super) fn backstops(&self, fence: &Fence) -> Vec<Coord> {
        let (mut guards, range_m) = (Vec::new(), fence.design.range_m);
        let at = |it: Index| coord(fence.stations[usize::from(it)].place());
        for open in (0..fence.colours())
            .map(|it| fence.listeners(it))
            .filter(|_| is_shielded(fence))
        {
            for &listener in &open {
                let way = |it| (at(it) - at(listener)).try_normalize();
                let ways =
                    Vec::from_iter(fence.standby(listener, &open).into_iter().filter_map(way));
                let Some(side) = ways
                    .iter()
                    .fold(Coord::zero(), |sum, &it| sum + it)
                    .try_normalize()
                else {
                    continue;
                };
                let guard = at(listener) - side * 1.6 * range_m;
                let is_far = |&other: &Coord| apart_m(other, guard) > 2.0 * range_m;
                let is_one_sided = ways.iter().all(|it| it.dot_product(side) > 0.5);
                if is_one_sided && self.may_stand(guard) && guards.iter().all(is_far) {
                    guards.push(guard);
                }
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

/// The chance that so many given relays fail in one run.
fn chance(failures: usize) -> f64 {
    FAILING.powi(failures as i32)
}

/// Sorts the `cells` by the failures of this `kind`, and gives the thinnest a post each.
fn times(cells: &mut [Thinnest], kind: usize) -> f64 {
    cells.sort_by_key(|it| it.failures[kind]);
    let chances = cells.iter().map(|it| chance(it.failures[kind]));
    RUNS * chances.take(POSTS).sum::<f64>()
}

/// Other designs have no more than three covers somewhere in every cell.
fn is_shielded(fence: &Fence) -> bool {
    fence.design.muffle > 0 && fence.design.k >= 2
}

/// The posts in a cell that are most easily bared, and left with no caller too.
struct Thinnest {
    listener: Coord,
    posts: [Coord; 2],
    /// The fewest that do so.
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
    let (mut failures, mut best) = ([usize::from(u8::MAX); 2], [middle; 2]);
    for offset in offsets.filter(|it| it.magnitude_squared() <= earshot_m * earshot_m) {
        let post = middle + offset;
        let covers = over(&covers, post, failures[1]);
        let calls = over(&calls, post, failures[1] - covers);
        let fewer = [covers.min(failures[0]), covers + calls];
        if fewer != failures && over(&invited, post, 1) > 0 {
            best = [0, 1].map(|it| {
                if fewer[it] < failures[it] {
                    post
                } else {
                    best[it]
                }
            });
            failures = fewer;
        }
    }
    Some(Thinnest {
        listener: middle,
        posts: best,
        failures,
    })
}
