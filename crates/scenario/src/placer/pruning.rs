//! Takes guards out of a finished draft, where moving their neighbours does as much against deaf posts.
//!
//! The forecast only guesses which cells are thin, so the search ends by adding a guard for each that is.
//! Most of those serve one cell, which a neighbour could serve from a few dozen metres further on.

use std::iter::zip;

use geo::Coord;
use quiet_mesh_core::fence::{Design, Fence, Index, Station};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::draft::Spot;
use super::exposure::{THIN_RISK, risk};
use super::forecast::Forecast;
use super::terrain::{Terrain, apart_m, offset};
use crate::geometry::place;

/// Moves seldom mend more thin cells than this.
const MENDABLE: f64 = 3.5 * THIN_RISK;
/// The moves that are tried for each guard.
const MOVES: usize = 100;

pub(super) struct Pruning<'a> {
    terrain: &'a Terrain,
    design: Design,
    /// Its listeners come first, so that each keeps its place in the fence when a guard goes.
    forecast: Forecast,
    /// The guards that may move or go.
    guards: &'a [usize],
    /// For each listener: the floor that it could invite, and its cell's [`risk`].
    rovers: Vec<Vec<Coord>>,
    risks: Vec<f64>,
    /// The draft's sum of those, which pruning never exceeds.
    allowed_risk: f64,
}

impl<'a> Pruning<'a> {
    pub(super) fn new(
        terrain: &'a Terrain,
        design: Design,
        forecast: Forecast,
        guards: &'a [usize],
    ) -> Self {
        let spots = forecast.spots();
        assert!(spots.is_sorted_by_key(|it| it.colour.is_none()));
        let fence = fence(design, spots);
        let mut rovers = terrain.rovers_near(&fence);
        rovers.truncate(spots.partition_point(|it| it.colour.is_some()));
        let risks = Vec::from_iter(zip(0.., &rovers).map(|(nth, it)| risk(&fence, nth, it)));
        Pruning {
            allowed_risk: risks.iter().sum(),
            terrain,
            design,
            forecast,
            guards,
            rovers,
            risks,
        }
    }

    pub(super) fn standing(&self) -> Vec<Spot> {
        assert!(self.excess(&self.risks) <= 0.0);
        self.forecast.standing()
    }

    /// Takes the guard away, if that and the moves which make up for it cost under `worth_m2` of floor.
    pub(super) fn try_without(&mut self, guard: usize, worth_m2: f64, rng: &mut StdRng) {
        let before = self.forecast.spots().to_vec();
        let (mut risks, at) = (self.risks.clone(), before[guard].at);
        let mut left_m2 = worth_m2 - self.forecast.toggle(guard);
        let is_mendable = self.reckon(self.forecast.spots(), at, &mut risks) < MENDABLE;
        let cells = self.listeners_near(at, self.design.reach_m);
        for _ in (0..MOVES).filter(|_| is_mendable) {
            if left_m2 < 0.0 || self.excess(&risks) <= 0.0 {
                break;
            }
            let cell = cells.choose_weighted(rng, |&it| risks[it].powi(2));
            let Ok(&cell) = cell else { break };
            if let Some((station, spot, lower)) = self.mending(cell, &risks, rng) {
                match self.forecast.change(station, spot, left_m2) {
                    cost_m2 if cost_m2 <= left_m2 => (left_m2, risks) = (left_m2 - cost_m2, lower),
                    _ => self.forecast.undo(),
                }
            }
        }
        if left_m2 >= 0.0 && is_mendable && self.excess(&risks) <= 0.0 {
            self.risks = risks;
            return;
        }
        for (station, spot) in before.into_iter().enumerate() {
            if self.forecast.spots()[station] != spot {
                self.forecast.change(station, spot, f64::INFINITY);
            }
        }
    }

    /// Draws a move of a station that covers the `cell`. It is returned with its risks, if it lowers them.
    fn mending(
        &self,
        cell: usize,
        risks: &[f64],
        rng: &mut StdRng,
    ) -> Option<(usize, Spot, Vec<f64>)> {
        let mut spots = self.forecast.spots().to_vec();
        let (middle, reach_m) = (spots[cell].at, self.design.reach_m);
        let covers = |it: &usize| spots[*it].stands && apart_m(spots[*it].at, middle) < reach_m;
        let guards = Vec::from_iter(self.guards.iter().copied().filter(covers));
        let station = match guards.is_empty() || rng.random() {
            true => *self.listeners_near(middle, reach_m / 2.0).choose(rng)?,
            false => *guards.choose(rng)?,
        };
        let to = spots[station].at + offset(self.forecast.stride_m(station, rng), rng);
        let is_free = self.terrain.may_stand(to) && !self.forecast.is_crowded(station, to);
        if !is_free || !self.forecast.may_move(station, to) {
            return None;
        }
        spots[station].at = to;
        // Most moves do nothing for the cell, which takes a twentieth of the time to see.
        if risk(
            &fence(self.design, &spots),
            cell as Index,
            &self.rovers[cell],
        ) > risks[cell] / 2.0
        {
            return None;
        }
        let mut lower = risks.to_vec();
        (self.reckon(&spots, to, &mut lower) < 0.0).then_some((station, spots[station], lower))
    }

    /// Works out anew the `risks` that a station `at` bears on, and returns their rise. It stops at [`MENDABLE`].
    fn reckon(&self, spots: &[Spot], at: Coord, risks: &mut [f64]) -> f64 {
        let (fence, mut rise) = (fence(self.design, spots), 0.0);
        for cell in self.listeners_near(at, self.design.reach_m + self.design.range_m) {
            let now = risk(&fence, cell as Index, &self.rovers[cell]);
            rise += now - std::mem::replace(&mut risks[cell], now);
            if rise >= MENDABLE {
                break;
            }
        }
        rise
    }

    fn excess(&self, risks: &[f64]) -> f64 {
        risks.iter().sum::<f64>() - self.allowed_risk
    }

    /// The nearest first.
    fn listeners_near(&self, at: Coord, radius_m: f64) -> Vec<usize> {
        let away_m = |it: &usize| apart_m(self.forecast.spots()[*it].at, at);
        let mut near = Vec::from_iter((0..self.risks.len()).filter(|it| away_m(it) < radius_m));
        near.sort_by(|a, b| away_m(a).total_cmp(&away_m(b)));
        near
    }
}

fn fence(design: Design, spots: &[Spot]) -> Fence {
    let station =
        |(id, it): (_, &Spot)| Station::new(id, place(it.at), it.colour.map(|it| it as u8));
    let standing = zip(0.., spots).filter(|it| it.1.stands);
    Fence::new(design, standing.map(station).collect())
}
