//! How often relays that lose power in mid-run would bare the best-placed posts, on flat ground.

use std::iter::zip;

use geo::{Coord, Vector2DOps};
use quiet_mesh_core::Place;
use quiet_mesh_core::fence::{Design, Fence, Index, Step};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rayon::prelude::*;

use super::TOLERANCE;
use super::terrain::{Terrain, apart_m, within};
use super::trial::{as_laid, open_near};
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
pub(super) const SHIELDED: [(f64, [usize; 2]); 2] = [(0.9, [1, 3]), (0.8, [1, 2])];

/// A crew's few metres may leave one cell thinner than that. A fence is exposed once it is worth so many.
const THIN_CELLS: f64 = 1.6;

/// The times that the ends of a fence are laid on trial. A flaw that one crew in eight would meet is then found nine times in ten.
const LAYINGS: usize = 16;

/// The times in 300 runs that an ordinary post may be bared. More would tell two meshes apart in over 55% of seasons.
const MOST_BARED: f64 = 0.1;

/// In rovers' ranges: from one post that is tried to the next, and from one rover.
const PITCH: f64 = 0.05;
/// The posts that are tried on each side of a listener.
const SIDE: i32 = (2.0 / PITCH) as i32;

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
        let mut cells = cells(fence, &self.rovers_near(fence), hearing);
        let [bared, alone] = [BARED, ALONE].map(|kind| times(&mut cells, kind));
        Exposure { bared, alone }
    }

    /// What the fence's relays give away when some lose power, if that is too much. Rough ground has a
    /// margin of its own, so the paths are the survey's.
    pub fn leak(&self, fence: &Fence) -> Option<Leak> {
        let flat = Fence::new(fence.design, fence.stations.clone());
        let rovers = self.rovers_near(&flat);
        let deaf = SHIELDED
            .map(|(hearing, too_few)| (hearing, ALONE, THIN_CELLS * RUNS * chance(too_few[ALONE])));
        let leak = |(hearing, kind, limit): (f64, usize, f64)| {
            let mut cells = cells(&flat, &rovers, hearing);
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
        posts.filter(|_| is_shielded(&fence.design)).find_map(leak)
    }

    /// A guard behind each post that would hear rovers once too few relays lose power.
    ///
    /// Beyond the `ends` of a row all covers come from one side, so one that is a step shorter bares a post. There the
    /// fence is also tried as a crew might lay it.
    pub(super) fn shields(&self, fence: &Fence, ends: &[Coord]) -> Vec<Coord> {
        let (range_m, mut rovers) = (fence.design.range_m, self.rovers_near(fence));
        let guards = self.shields_for(fence, &rovers);
        if !guards.is_empty() {
            return guards;
        }
        for (station, rovers) in zip(&fence.stations, &mut rovers) {
            let is_far = |&end: &Coord| apart_m(end, coord(station.place())) > 2.0 * range_m;
            if ends.iter().all(is_far) {
                rovers.clear();
            }
        }
        let rng = &mut StdRng::seed_from_u64(0);
        let layings = (0..LAYINGS).map(|_| as_laid(fence, TOLERANCE * range_m, rng));
        let mut guards = layings.map(|it| self.shields_for(&it, &rovers));
        guards.find(|it| !it.is_empty()).unwrap_or_default()
    }

    fn shields_for(&self, fence: &Fence, rovers: &[Vec<Coord>]) -> Vec<Coord> {
        let (mut guards, range_m) = (Vec::new(), fence.design.range_m);
        for (hearing, too_few) in SHIELDED.into_iter().filter(|_| is_shielded(&fence.design)) {
            let cells = cells(fence, rovers, hearing);
            for (it, nth) in cells.iter().flat_map(|it| [(it, BARED), (it, ALONE)]) {
                let post = it.posts[nth];
                // A guard on the listener's own spot would cover nothing.
                let outward = match apart_m(post, it.listener) {
                    ..1.0 => Coord::from([0.0, 1.0]),
                    apart_m => (post - it.listener) / apart_m,
                };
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
            .filter(|_| is_shielded(&fence.design))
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

    /// The places of the floor that are tried within a rover's range of each station.
    fn rovers_near(&self, fence: &Fence) -> Vec<Vec<Coord>> {
        let rovers = self.inside(PITCH * fence.design.range_m, 0);
        let places = fence.stations.iter().map(|it| coord(it.place()));
        let numbered = rovers.iter().copied().enumerate();
        let near = within(places, numbered, fence.design.range_m);
        let places = |near: Vec<usize>| Vec::from_iter(near.into_iter().map(|it| rovers[it]));
        near.into_iter().map(places).collect()
    }
}

/// The thinnest posts of each cell that has `rovers`.
fn cells(fence: &Fence, rovers: &[Vec<Coord>], hearing: f64) -> Vec<Thinnest> {
    let cell = |(nth, rovers): (usize, &Vec<_>)| thinnest(fence, nth as Index, rovers, hearing);
    let manned = rovers.par_iter().enumerate().filter(|it| !it.1.is_empty());
    manned.filter_map(cell).collect()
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
pub(super) fn is_shielded(design: &Design) -> bool {
    design.muffle > 0 && design.k >= 2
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
    let open = open_near(fence, listener, &open);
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
    let may_cover = |&it: &Index| apart_m(at(it), middle) < fence.design.reach_m + 2.0 * range_m;
    let near = (0..fence.stations.len() as Index).filter(may_cover);
    let covers = Vec::from_iter(near.filter_map(cover));
    let mut calls = vec![sound(listener, opening.call)];
    calls.extend(callers.iter().map(|it| sound(it.station, it.call)));
    let invited = (rovers.iter()).filter(|&&it| apart_m(it, middle) <= opening.invitation_m);
    let invited = Vec::from_iter(invited.map(|&it| (it, hearing * range_m)));

    let (mut failures, mut best) = ([usize::from(u8::MAX); 2], [middle; 2]);
    let pitch_m = PITCH * range_m;
    for row in -SIDE..=SIDE {
        let west = middle + Coord::from([-SIDE, row].map(f64::from)) * pitch_m;
        let invited = over(&invited, west, pitch_m);
        if invited == [0; _] {
            continue;
        }
        let [covers, calls] = [&covers, &calls].map(|it| over(it, west, pitch_m));
        for nth in (0..invited.len()).filter(|&it| invited[it] > 0) {
            for (kind, heard) in [(BARED, covers[nth]), (ALONE, covers[nth] + calls[nth])] {
                if (heard as usize) < failures[kind] {
                    failures[kind] = heard as usize;
                    best[kind] = west + Coord::from([nth as f64 * pitch_m, 0.0]);
                }
            }
        }
    }
    Some(Thinnest {
        listener: middle,
        posts: best,
        failures,
    })
}

/// How many of the `sounds` reach each post of a row, which runs from `west`.
fn over(sounds: &[(Coord, f64)], west: Coord, pitch_m: f64) -> [i32; 2 * SIDE as usize + 2] {
    let mut steps = [0; _];
    let last = steps.len() - 1;
    for &(at, radius_m) in sounds {
        if let squared @ 0.0.. = radius_m * radius_m - (at.y - west.y).powi(2) {
            let past = |x: f64| (((at.x + x - west.x) / pitch_m + 1.0) as u32 as usize).min(last);
            steps[past(-squared.sqrt())] += 1;
            steps[past(squared.sqrt())] -= 1;
        }
    }
    (1..=last).for_each(|it| steps[it] += steps[it - 1]);
    steps
}
