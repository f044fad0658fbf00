//! The relays that join a fence's pieces, and serve what its rows miss.

use std::f64::consts::TAU;

use anyhow::{Context, Result};
use petgraph::unionfind::UnionFind;
use quiet_mesh_core::Place;
use rayon::prelude::*;
use rstar::RTree;
use rstar::primitives::GeomWithData;

use super::outline::{Outline, coord};
use super::rows::{CROWD, SPACING};
use super::service::{serves, unserved};
use super::{FenceDuty, Stop, Unserved};
use crate::Scenario;

/// Each round adds a relay to every gap that is far from the others.
const MAX_ROUNDS: usize = 16;
/// The most places of one gap at which a new relay is judged.
const JUDGED: usize = 200;

/// A scenario's floor, and where no relay may stand.
pub(super) struct Terrain<'a> {
    pub(super) scenario: &'a Scenario,
    pub(super) floor: Outline,
    pub(super) keep_out: Outline,
}

impl Terrain<'_> {
    /// Appends the stops that make a fence whole, and serve as much of the floor as can be.
    pub(super) fn mend(&self, stops: &mut Vec<Stop>) -> Result<()> {
        self.join(stops)?;
        let apart_m = self.scenario.range_m;
        for _ in 0..MAX_ROUNDS {
            let mut left = unserved(&self.scenario.cells_of(stops)?, &self.floor);
            let mut gaps: Vec<Vec<Unserved>> = Vec::new();
            while let Some(first) = left.first().map(|it| it.place) {
                let within = |it: &Unserved, share: f64| it.place.distance(first) < share * apart_m;
                gaps.push(left.extract_if(.., |it| within(it, 1.0)).collect());
                left.retain(|it| !within(it, 2.0));
            }
            let patches: Vec<Stop> = (gaps.par_iter())
                .filter_map(|gap| self.best_patch(stops, gap))
                .collect();
            if patches.is_empty() {
                break;
            }
            stops.extend(patches);
        }
        Ok(())
    }

    /// The new relay that serves most of a gap, if any serves some. A guard wins a tie, since each
    /// listener can cost a colour.
    fn best_patch(&self, stops: &[Stop], gap: &[Unserved]) -> Option<Stop> {
        let scenario = self.scenario;
        let (range_m, middle) = (scenario.range_m, gap[gap.len() / 2].place);
        let mut local = stops.to_vec();
        local.retain(|it| it.place.distance(middle) < 2.0 * (range_m + scenario.relay_range_m()));

        let round = |share: f64, duty| {
            (0..12).map(move |nth| {
                let (north, east) = (TAU * f64::from(nth) / 12.0).sin_cos();
                let at = Place {
                    x_m: middle.x_m + share * range_m * east,
                    y_m: middle.y_m + share * range_m * north,
                };
                Stop::new(at, duty)
            })
        };
        let listeners =
            round(0.3, FenceDuty::Listener).chain([Stop::new(middle, FenceDuty::Listener)]);
        let candidates = listeners.chain(
            [0.4, 0.7]
                .into_iter()
                .flat_map(|it| round(it, FenceDuty::Guard)),
        );
        let is_free = |new: &Stop| {
            !self.keep_out.contains(new.place)
                && (local.iter()).all(|it| it.place.distance(new.place) > CROWD * range_m)
        };
        let served = |new: Stop| {
            let cells = scenario.cells_of(&[&local[..], &[new]].concat()).ok()?;
            let judged = gap.iter().step_by(gap.len().div_ceil(JUDGED));
            let count = judged.filter(|it| serves(&cells, it.place, it.area_m2.sqrt() / 2.0));
            Some((count.count(), new)).filter(|it| it.0 > 0)
        };
        let best = candidates
            .filter(is_free)
            .filter_map(served)
            .max_by_key(|it| it.0);
        best.map(|it| it.1)
    }

    /// Bridges the gaps between a fence's pieces with guards, close enough for any one to fail.
    fn join(&self, stops: &mut Vec<Stop>) -> Result<()> {
        let stride_m = SPACING * self.scenario.relay_range_m() / 2.0;
        loop {
            let parts = self.parts(stops);
            let (ours, others): (Vec<usize>, Vec<usize>) =
                (0..stops.len()).partition(|&it| parts.equiv(0, it));
            let Some(&stranded) = others.first() else {
                return Ok(());
            };
            let ours = index(ours.iter().map(|&it| (it, stops[it].place)));
            let mut crossings: Vec<[Place; 2]> = (others.iter())
                .filter_map(|&it| {
                    let nearest = ours.nearest_neighbor(coord(stops[it].place))?;
                    Some([stops[it].place, stops[nearest.data].place])
                })
                .collect();
            crossings.sort_by(|a, b| a[0].distance(a[1]).total_cmp(&b[0].distance(b[1])));
            let bridge = |[from, to]: [Place; 2]| {
                let strides = (from.distance(to) / stride_m).ceil();
                let guard = |nth: usize| {
                    let at = coord(from) + (coord(to) - coord(from)) * (nth as f64 / strides);
                    Stop::new(super::outline::place(at), FenceDuty::Guard)
                };
                let guards: Vec<Stop> = (1..strides as usize).map(guard).collect();
                let is_clear = guards.iter().all(|it| !self.keep_out.contains(it.place));
                Some(guards).filter(|it| is_clear && !it.is_empty())
            };
            let Place { x_m, y_m } = stops[stranded].place;
            stops.extend(crossings.into_iter().find_map(bridge).with_context(|| {
                format!(
                    "the areas to keep out of cut off the fence round ({x_m:.0}, {y_m:.0}); \
                     leave a way through them, or put the relays on masts with --relay-range"
                )
            })?);
        }
    }

    /// Which stops a chain of links joins.
    fn parts(&self, stops: &[Stop]) -> UnionFind<usize> {
        let fence = self.scenario.fence_of([]);
        let reach_m = fence.relay_range_m - 2.0 * fence.survey_error_m;
        let all = index(stops.iter().map(|it| it.place).enumerate());
        let mut parts = UnionFind::new(stops.len());
        for from in all.iter() {
            for to in all.locate_within_distance(*from.geom(), reach_m * reach_m) {
                parts.union(from.data, to.data);
            }
        }
        parts
    }
}

/// Numbered places, for finding the nearest.
pub(super) fn index(
    places: impl Iterator<Item = (usize, Place)>,
) -> RTree<GeomWithData<geo::Coord, usize>> {
    RTree::bulk_load(
        places
            .map(|(at, it)| GeomWithData::new(coord(it), at))
            .collect(),
    )
}
