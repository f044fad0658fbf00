//! Spaces any number of listeners evenly over a floor.
//!
//! Most places need two listeners, and a third adds little. So a row that is a twentieth too sparse here
//! loses far more than it wins by being as much too dense there, and adding or taking away single
//! listeners cannot find an even one.

use std::iter::zip;
use std::ops::Add;

use geo::{BoundingRect, Coord, LineString, Vector2DOps};

use rstar::RTree;
use rstar::primitives::GeomWithData;

use super::terrain::{Terrain, apart_m, within};

/// From one sample of the floor to the next, as a share of an invitation.
const PITCH: f64 = 0.22;
/// The sets of samples that are taken in turn, so that no listener settles into the gaps of one.
const SAMPLE_SETS: usize = 12;
/// An invitation's edge is blurred by this share of it each way, so that samples feel it pass.
const BLUR: f64 = 0.16;
/// A step keeps this much of the last, which carries a row's crowding along it in few steps.
const MOMENTUM: f64 = 0.8;
const TURNS: usize = 100;
/// The longest pull of a listener's edge as a share of the blur, and the share of the way to its floor's middle.
const PULLS: [f64; 2] = [0.4, 0.15];

/// The least length of the mean way from a dead end to the floor round it. On a straight rim it is 2/π.
const ONE_SIDED: f64 = 0.75;

pub(super) struct Spacing<'a> {
    terrain: &'a Terrain,
    invite_m: f64,
    down_share: f64,
    samples: Vec<Vec<Coord>>,
    /// Places of the floor, each with the share of one cell that it takes up.
    needs: Vec<(Coord, f64)>,
    /// Crews camp there, and a row that was only even would give them one listener. So a sparse row has one at each.
    pub(super) dead_ends: Vec<Coord>,
}

impl<'a> Spacing<'a> {
    /// Listeners stand where `terrain` allows, and serve the floor of `servable`.
    pub(super) fn new(
        terrain: &'a Terrain,
        servable: &Terrain,
        invite_m: f64,
        down_share: f64,
    ) -> Self {
        let samples = |turn| servable.inside(PITCH * invite_m, turn);
        let samples = Vec::from_iter((0..SAMPLE_SETS).map(samples));
        let floor = || samples[0].iter().copied();
        let near = within(floor(), floor().enumerate(), invite_m);
        Spacing {
            needs: zip(floor(), near.iter().map(|it| 1.0 / it.len() as f64)).collect(),
            dead_ends: dead_ends(&samples, invite_m),
            terrain,
            invite_m,
            down_share: down_share.max(0.05),
            samples,
        }
    }

    /// About the listeners that would lose this share of the floor, if no cell shrank.
    pub(super) fn count(&self, lost_share: f64) -> usize {
        let down = self.down_share;
        let deep = lost_share.log(down).floor().max(1.0);
        let more = (1.0 - lost_share / down.powf(deep)).max(0.0) / (1.0 - down);
        ((deep + more) * self.cells()).ceil() as usize
    }

    /// The cells that would serve the floor once.
    fn cells(&self) -> f64 {
        self.needs.iter().map(|it| it.1).sum()
    }

    /// A listener is taken to invite as far as the nearest of the earlier `cells` did.
    pub(super) fn places(&self, count: usize, cells: &[(Coord, f64)]) -> Vec<Coord> {
        let cells = cells.iter().map(|it| GeomWithData::new(it.0, it.1));
        let cells = RTree::bulk_load(cells.collect());
        let invite_m = |at: Coord| {
            let nearest = cells.nearest_neighbor(at);
            nearest.map_or(self.invite_m, |it| it.data.max(0.7 * self.invite_m))
        };
        let mut needs = Vec::from_iter(self.needs.iter().map(|it| (it.0, it.1 / invite_m(it.0))));
        let mut places = Vec::new();
        share_out(&mut needs, count, &mut places);
        let nearest = |&end: &Coord| {
            let away_m = |it: &usize| apart_m(places[*it], end);
            let nth = (0..places.len()).min_by(|a, b| away_m(a).total_cmp(&away_m(b)))?;
            Some((nth, self.terrain.footing(end)))
        };
        // A row that serves the floor three deep serves its ends two deep.
        let is_sparse = (count as f64) < 3.0 * self.cells();
        let pinned = Vec::from_iter(
            self.dead_ends
                .iter()
                .filter(|_| is_sparse)
                .filter_map(nearest),
        );
        let invites_m = Vec::from_iter(places.iter().copied().map(invite_m));
        let mut steps = vec![Coord::zero(); places.len()];
        for turn in 0..TURNS {
            let haste = (2.0 * (TURNS - turn) as f64 / TURNS as f64).min(1.0);
            let pulls = self.pulls(&places, &invites_m, &self.samples[turn % SAMPLE_SETS]);
            for ((at, step), pull) in zip(zip(&mut places, &mut steps), pulls) {
                *step = *step * MOMENTUM + pull * haste * haste;
                *at = self.terrain.footing(*at + *step);
            }
            pinned.iter().for_each(|&(nth, at)| places[nth] = at);
        }
        places
    }

    /// Each listener is drawn towards the side on which its edge wins most floor. Listeners in pairs
    /// would win as much, and cover each other less, so it is also drawn to the middle of its own floor.
    fn pulls(&self, places: &[Coord], invites_m: &[f64], floor: &[Coord]) -> Vec<Coord> {
        let (blur_m, down) = (BLUR * self.invite_m, self.down_share);
        let numbered = floor.iter().copied().enumerate();
        let cells = within(
            places.iter().copied(),
            numbered,
            invites_m.iter().copied().fold(0.0, f64::max) + blur_m,
        );
        // The chance that one listener does not serve a place, and how fast that grows with the distance.
        let odds = |past_m: f64| {
            let out = (past_m / blur_m).clamp(-1.0, 1.0);
            let miss = 0.5 + 0.25 * out * (3.0 - out * out);
            (down + (1.0 - down) * miss, 1.0 - out * out)
        };
        let (mut lost, mut nearest_m) = (vec![1.0; floor.len()], vec![f64::MAX; floor.len()]);
        for ((&at, invite_m), cell) in zip(zip(places, invites_m), &cells) {
            for &it in cell {
                let away_m = apart_m(at, floor[it]);
                lost[it] *= odds(away_m - invite_m).0;
                nearest_m[it] = away_m.min(nearest_m[it]);
            }
        }
        let pull = |((&at, invite_m), cell): ((&Coord, &f64), &Vec<usize>)| {
            let (mut edge, mut own) = ((Coord::zero(), 1e-9), (Coord::zero(), 1.0));
            for &it in cell {
                let (way, away_m) = (floor[it] - at, apart_m(at, floor[it]));
                let (fails, slope) = odds(away_m - invite_m);
                let won = lost[it] / fails * slope;
                edge = (edge.0 + way * (won / self.invite_m), edge.1 + won);
                if away_m == nearest_m[it] {
                    own = (own.0 + way, own.1 + 1.0);
                }
            }
            edge.0 * (PULLS[0] * blur_m / edge.1) + own.0 * (PULLS[1] / own.1)
        };
        zip(zip(places, invites_m), &cells).map(pull).collect()
    }
}

/// The middle of each patch that has all the floor near it on one side.
fn dead_ends(samples: &[Vec<Coord>], invite_m: f64) -> Vec<Coord> {
    let (floor, places) = (&samples[0], || samples.iter().flatten().copied());
    let around = within(places(), floor.iter().copied().enumerate(), 2.0 * invite_m);
    let is_one_sided = |(at, around): &(Coord, Vec<usize>)| {
        let ways = around
            .iter()
            .filter_map(|&it| (floor[it] - *at).try_normalize());
        ways.fold(Coord::zero(), Coord::add).magnitude() > ONE_SIDED * around.len() as f64
    };
    let mut left = Vec::from_iter(zip(places(), around).filter(is_one_sided).map(|it| it.0));
    let mut ends = Vec::new();
    while let Some(&first) = left.first() {
        let patch = Vec::from_iter(left.extract_if(.., |it| apart_m(*it, first) < invite_m));
        ends.push(patch.iter().copied().fold(Coord::zero(), Coord::add) / patch.len() as f64);
    }
    ends
}

/// Halves the floor across its longer side, until each part needs one of `count` listeners.
fn share_out(needs: &mut [(Coord, f64)], count: usize, places: &mut Vec<Coord>) {
    let Some(bounds) = LineString::from_iter(needs.iter().map(|it| it.0)).bounding_rect() else {
        return;
    };
    let is_wide = bounds.width() > bounds.height();
    let key = |it: &(Coord, f64)| if is_wide { it.0.x } else { it.0.y };
    needs.sort_by(|a, b| key(a).total_cmp(&key(b)));
    if count == 1 || needs.len() == 1 {
        return places.push(needs[needs.len() / 2].0);
    }
    let mut left = needs.iter().map(|it| it.1).sum::<f64>() * (count / 2) as f64 / count as f64;
    let first = needs.iter().take_while(|it| {
        left -= it.1;
        left > -it.1 / 2.0
    });
    let (first, second) = needs.split_at_mut(first.count().clamp(1, needs.len() - 1));
    share_out(first, count / 2, places);
    share_out(second, count - count / 2, places);
}
