//! Tries a fence by the rule itself: what it serves, and whether it stays one network.

use geo::{Area, BooleanOps, Coord, MultiPolygon, Polygon, unary_union};
use petgraph::unionfind::UnionFind;
use quiet_mesh_core::Place;
use quiet_mesh_core::fence::{Cell, Fence, Index, Station};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use serde::Serialize;

use super::terrain::{Terrain, apart_m, inverted, offset, within};
use crate::geometry::{coord, place};

/// The roll calls that are drawn for each fence as laid.
const DRAWS: usize = 100;
/// A trial that draws so many failures gives a verdict that is good to about 4% of the loss.
const FAILURES: f64 = 3_500.0;
/// An invitation's disc is taken as the polygon of this many sides that fits in it.
const SIDES: u16 = 96;

/// Stations that are lost together, about a place of the floor that is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Disaster {
    /// Every station in a disc that is so many metres across.
    Rockfall(f64),
    /// Every station that stands on so many metres of floor, or within 50 m of its rim.
    Flood(f64),
}

impl Disaster {
    pub(super) fn radius_m(self) -> f64 {
        let (Self::Rockfall(m) | Self::Flood(m)) = self;
        m / 2.0
    }

    /// Whether it takes the station at `at`, whose nearest place of the floor is `foot`.
    pub(super) fn strikes(self, middle: Coord, at: Coord, foot: Coord) -> bool {
        let is_spared = || matches!(self, Self::Flood(_)) && apart_m(at, foot) > 50.0;
        apart_m(at, middle) <= self.radius_m() && !is_spared()
    }
}

/// What a fence is tried against.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Trial {
    /// The share of the stations that are down, each by chance. It is taken to the nearest 1%.
    pub down_share: f64,
    /// What strikes on top of that.
    pub disaster: Option<Disaster>,
    /// How far from its place a crew may put each station. It is 0 for a fence that stands.
    pub laid_within_m: f64,
    /// The number of times that the fence is laid. Each is tried with 100 roll calls.
    pub layings: usize,
    pub seed: u64,
}

impl Trial {
    /// A fence as it stands, with this share of it down. A short one is laid more often, so that
    /// all verdicts are about as good.
    pub fn of_standing(fence: &Fence, down_share: f64) -> Trial {
        let each = down_share.max(0.05) * (DRAWS * fence.stations.len().max(40)) as f64;
        Trial {
            down_share,
            disaster: None,
            laid_within_m: 0.0,
            layings: (FAILURES / each).ceil() as usize,
            seed: 0,
        }
    }
}

/// How a fence bore a [`Trial`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Verdict {
    /// The mean share of the floor on which a rover is invited.
    pub served_share: f64,
    /// The same, by listeners of the largest network alone.
    pub joined_share: f64,
    /// The chance that some live listener is cut off from another.
    pub break_chance: f64,
}

/// Those of the `open` listeners that can bear on the cell of one of them.
pub(super) fn open_near(fence: &Fence, listener: Index, open: &[Index]) -> Vec<Index> {
    let at = |it: Index| coord(fence.stations[usize::from(it)].place());
    let is_near = |it: &Index| apart_m(at(*it), at(listener)) < 4.0 * fence.design.reach_m;
    open.iter().copied().filter(is_near).collect()
}

/// The fence with each station up to `within_m` from its place.
pub(super) fn as_laid(planned: &Fence, within_m: f64, rng: &mut StdRng) -> Fence {
    let mut fence = planned.clone();
    for it in &mut fence.stations {
        let laid = coord(it.place()) + offset(within_m, rng);
        *it = Station::new(it.id, place(laid), it.colour);
    }
    fence
}

/// Each listener's cell, by its place in the fence.
fn cells(fence: &Fence) -> Vec<(usize, Cell)> {
    let of_colour = |colour| {
        let open = fence.listeners(colour);
        let cell = |&it| {
            (
                usize::from(it),
                fence.cell_on_flat_ground(it, &open_near(fence, it, &open)),
            )
        };
        Vec::from_iter(open.iter().map(cell))
    };
    (0..fence.colours())
        .into_par_iter()
        .flat_map_iter(of_colour)
        .collect()
}

/// The stations on a cell's roll that are `down` are bits.
fn invitation_m(cell: &Cell, down: u32) -> f64 {
    cell.open(!down).map_or(0.0, |it| it.invitation_m)
}

/// Each listener's place, and how far it invites while all stations are up.
pub(crate) fn invitations(fence: &Fence) -> Vec<(Coord, f64)> {
    let at = |listener: usize| coord(fence.stations[listener].place());
    let invitation = |(listener, cell)| (at(listener), invitation_m(&cell, 0));
    cells(fence).into_iter().map(invitation).collect()
}

impl Terrain {
    /// The floor on which no rover is invited while all stations are up, as outlines.
    pub fn unserved(&self, fence: &Fence) -> Unserved {
        let disc = |(middle, radius_m): (Coord, f64)| {
            let corner = |nth| {
                let (y, x) = (std::f64::consts::TAU * f64::from(nth) / f64::from(SIDES)).sin_cos();
                middle + Coord { x, y } * radius_m
            };
            Polygon::new((0..SIDES).map(corner).collect(), Vec::new())
        };
        let served = unary_union(&Vec::from_iter(invitations(fence).into_iter().map(disc)));
        Unserved(self.floor.polygons.difference(&served))
    }

    /// Plays a trial on flat ground.
    pub fn try_fence(&self, fence: &Fence, trial: &Trial) -> Verdict {
        let layings = (0..trial.layings)
            .into_par_iter()
            .map(|nth| self.try_laying(fence, trial, nth));
        let sums = layings.collect::<Vec<_>>();
        let mean =
            |nth: usize| sums.iter().map(|it| it[nth]).sum::<f64>() / (sums.len() * DRAWS) as f64;
        Verdict {
            served_share: mean(0),
            joined_share: mean(1),
            break_chance: mean(2),
        }
    }

    /// The sums of a verdict's figures over one laying's draws.
    fn try_laying(&self, planned: &Fence, trial: &Trial, nth: usize) -> [f64; 3] {
        let rng = &mut StdRng::seed_from_u64(trial.seed << 32 | nth as u64);
        let fence = as_laid(planned, trial.laid_within_m, rng);
        let places = Vec::from_iter(fence.stations.iter().map(|it| coord(it.place())));
        let all = || places.iter().copied();
        let links = within(all(), all().enumerate(), fence.design.reach_m);
        let cells = cells(&fence);
        let floor = self.inside(0.2 * fence.design.range_m, rng.random_range(100..1_000_000));
        let listeners = cells.iter().map(|it| places[it.0]).enumerate();
        let near = within(floor.iter().copied(), listeners, fence.design.range_m);
        let servers = Vec::from_iter(near.iter().zip(&floor).map(|(near, &at)| {
            let server = |&it: &usize| (it, apart_m(places[cells[it].0], at));
            Vec::from_iter(near.iter().map(server))
        }));
        let feet = |disaster| (disaster, Vec::from_iter(all().map(|at| self.foot(at))));
        let disaster = trial.disaster.map(feet);
        let whole_m: Vec<_> = cells.par_iter().map(|it| invitation_m(&it.1, 0)).collect();

        // Each station is down in the same number of draws, which lessens the noise.
        let downs = (trial.down_share * DRAWS as f64).round() as usize;
        let draws = Vec::from_iter(all().map(|_| sample(rng, DRAWS, downs).into_vec()));
        // Most floor is lost because all its listeners are down. That chance is known, so the draws
        // need only show by how much the loss is more.
        let invite = |all: &Vec<(usize, f64)>| {
            let invite = all.iter().filter(|it| it.1 < whole_m[it.0]);
            Vec::from_iter(invite.map(|it| cells[it.0].0))
        };
        let inviters = Vec::from_iter(servers.iter().map(invite));
        let all_down = |it: &Vec<usize>| (downs as f64 / DRAWS as f64).powi(it.len() as i32);
        let expected = inviters.iter().map(all_down).sum::<f64>();
        let mut roll_call = |down: Vec<usize>| {
            let struck = floor.choose(rng).copied().unwrap_or_default();
            let is_spared = |it: usize| match &disaster {
                Some((disaster, feet)) => !disaster.strikes(struck, places[it], feet[it]),
                None => true,
            };
            let mut up = vec![true; places.len()];
            down.into_iter().for_each(|it| up[it] = false);
            let drawn = inviters.iter().filter(|all| all.iter().all(|&it| !up[it]));
            let luck = (expected - drawn.count() as f64) / floor.len() as f64;
            (up.iter_mut().enumerate()).for_each(|(it, up)| *up &= is_spared(it));
            (up, luck)
        };
        let roll_calls = Vec::from_iter(inverted(&draws, DRAWS).into_iter().map(&mut roll_call));
        // Cell by cell, so that each one's geometry is brought into the cache once.
        let reaches = |((listener, cell), &whole_m): (&(usize, Cell), &f64)| {
            let reach_m = |(up, _): &(Vec<bool>, f64)| {
                let roll = cell.roll().iter();
                match roll.rfold(0, |bits, &it| bits << 1 | u32::from(!up[usize::from(it)])) {
                    _ if !up[*listener] => 0.0,
                    0 => whole_m,
                    down => invitation_m(cell, down),
                }
            };
            Vec::from_iter(roll_calls.iter().map(reach_m))
        };
        let reaches_m: Vec<_> = cells.par_iter().zip(&whole_m).map(reaches).collect();
        let mut sums = [0.0; 3];
        for (draw, (up, luck)) in roll_calls.iter().enumerate() {
            let parts = parts(&links, up);
            let mut sizes = vec![0; places.len()];
            let live = cells.iter().filter(|it| up[it.0]);
            live.for_each(|it| sizes[parts[it.0]] += 1);
            let largest = (0..sizes.len()).max_by_key(|&it| sizes[it]);
            let invitation = |(cell, reaches_m): (&(usize, Cell), &Vec<f64>)| {
                (reaches_m[draw], Some(parts[cell.0]) == largest)
            };
            let invitations = Vec::from_iter(cells.iter().zip(&reaches_m).map(invitation));
            let share = |joined: bool| {
                let invites = |&(it, away_m): &(usize, f64)| {
                    away_m < invitations[it].0 && invitations[it].1 >= joined
                };
                servers.iter().filter(|it| it.iter().any(invites)).count() as f64
                    / floor.len() as f64
                    - luck
            };
            let is_broken = sizes.iter().filter(|&&it| it > 0).count() > 1;
            let served = share(false);
            sums[0] += served;
            sums[1] += if is_broken { share(true) } else { served };
            sums[2] += f64::from(is_broken);
        }
        sums
    }
}

/// For each station, one that stands for the network that it is in.
pub(super) fn parts(links: &[Vec<usize>], up: &[bool]) -> Vec<usize> {
    let mut parts = UnionFind::new(up.len());
    for (a, near) in links.iter().enumerate().filter(|it| up[it.0]) {
        for &b in near.iter().filter(|&&b| b < a && up[b]) {
            parts.union(a, b);
        }
    }
    parts.into_labeling()
}

/// Pieces of floor that a fence does not serve.
#[derive(Clone, Debug)]
pub struct Unserved(MultiPolygon);

impl Unserved {
    pub fn area_m2(&self) -> f64 {
        self.0.unsigned_area()
    }

    pub fn outlines(&self) -> impl Iterator<Item = Vec<Place>> {
        (self.0.iter()).map(|it| it.exterior().coords().copied().map(place).collect())
    }
}
