//! The relays that join a fence's pieces, and serve what its rows miss.

use std::cmp::Reverse;
use std::f64::consts::TAU;

use anyhow::{Context, Result};
use geo::Coord;
use quiet_mesh_core::{FenceCells, Place};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rayon::prelude::*;
use rstar::RTree;
use rstar::primitives::GeomWithData;

use super::failures::{parts, served_share};
use super::rows::{CROWD, SPACING};
use super::service::{needed_at, serves, unserved};
use super::{FenceDuty, FenceLayout, Stop, Unserved};
use crate::Scenario;
use crate::outline::{Outline, coord, place};

/// Each round adds a relay to every gap that is far from the others.
const MAX_ROUNDS: usize = 16;
/// The most places of one gap at which a new relay is judged.
const JUDGED: usize = 100;
/// A sturdy fence keeps this share of its floor with as many relays down as its layout bears.
pub(super) const STURDY: f64 = 0.993;
/// The places at which that is measured.
const TRIED: usize = 100_000;
/// The floor that may hang on one relay of a sturdy fence, in square ranges.
const FRAIL: f64 = 0.06;
/// The places drawn from a square range of floor to find what hangs on each relay.
const DRAWS: f64 = 400.0;

/// Floor that one new relay might serve.
struct Gap {
    places: Vec<Unserved>,
    /// The relay whose failure opens it, unless it is open with all up.
    without: Option<Place>,
}

impl Gap {
    /// The place in it that is nearest its centre.
    fn middle(&self) -> Place {
        let all = self.places.iter().map(|it| it.place);
        let sum = all.clone().fold(Coord::zero(), |sum, it| sum + coord(it));
        let centre = place(sum / self.places.len() as f64);
        let nearest = all.min_by(|a, b| a.distance(centre).total_cmp(&b.distance(centre)));
        nearest.expect("a gap has a place")
    }
}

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
        self.patch(stops, |cells| {
            let mut left = unserved(cells, &self.floor);
            let mut gaps = Vec::new();
            while let Some(first) = left.first().map(|it| it.place) {
                let is_near = |it: &mut Unserved| it.place.distance(first) < self.scenario.range_m;
                let places = left.extract_if(.., is_near).collect();
                gaps.push(Gap {
                    places,
                    without: None,
                });
            }
            gaps
        })
    }

    /// Appends stops where much floor hangs on one relay, as it does in tight bends, but only until
    /// the fence is sturdy: its most crowded spot sets the colours and the period for all of it.
    pub(super) fn reinforce(&self, stops: &mut Vec<Stop>) -> Result<()> {
        let area_m2 = self.scenario.range_m.powi(2) / DRAWS;
        let count = (self.floor.area_m2() / area_m2) as usize;
        let drawn = self.floor.draw(count, &mut StdRng::seed_from_u64(0));
        self.patch(stops, |cells| {
            if self.sturdiness(cells, FenceLayout::Sides) >= STURDY {
                return Vec::new();
            }
            let needs = |&place: &Place| {
                let needed = needed_at(cells, place).into_iter();
                needed.map(move |relay| (relay, Unserved { place, area_m2 }))
            };
            let mut hanging: Vec<_> = drawn.par_iter().flat_map_iter(needs).collect();
            hanging.sort_by_key(|it| it.0);
            let gap = |all: &[(usize, Unserved)]| Gap {
                places: all.iter().map(|it| it.1).collect(),
                without: Some(cells.place(all[0].0)),
            };
            let by_relay = hanging.chunk_by(|a, b| a.0 == b.0);
            let mut gaps: Vec<Gap> = by_relay
                .filter(|it| it.len() as f64 > FRAIL * DRAWS)
                .map(gap)
                .collect();
            gaps.sort_by_key(|it| Reverse(it.places.len()));
            gaps
        })
    }

    /// The share of the served floor that is left with as many relays down as the layout bears.
    pub(super) fn sturdiness(&self, cells: &FenceCells, layout: FenceLayout) -> f64 {
        let down_share = match layout {
            FenceLayout::Sides => 0.05,
            FenceLayout::Floor => 0.02,
        };
        let tried = self.floor.draw(TRIED, &mut StdRng::seed_from_u64(1));
        let served = |down_share| served_share(cells, &tried, down_share);
        1.0 - (served(0.0) - served(down_share)) / served(0.0).max(f64::MIN_POSITIVE)
    }

    /// Adds the best relay for each gap, until no gap is left that one helps.
    fn patch(&self, stops: &mut Vec<Stop>, gaps: impl Fn(&FenceCells) -> Vec<Gap>) -> Result<()> {
        for _ in 0..MAX_ROUNDS {
            let gaps = gaps(&self.scenario.cells_of(stops)?);
            let best = gaps
                .par_iter()
                .filter_map(|gap| self.best_patch(stops, gap));
            let before = stops.len();
            for new in best.collect::<Vec<_>>() {
                // One that is close to another of this round may not be needed any more.
                let is_far = |it: &Stop| it.place.distance(new.place) > 1.5 * self.scenario.range_m;
                if stops[before..].iter().all(is_far) {
                    stops.push(new);
                }
            }
            if stops.len() == before {
                break;
            }
        }
        Ok(())
    }

    /// The new relay that serves most of a gap, if any serves some. A listener in its middle wins
    /// a tie, since the colours here need not be those of the whole fence.
    fn best_patch(&self, stops: &[Stop], gap: &Gap) -> Option<Stop> {
        let scenario = self.scenario;
        let (range_m, middle) = (scenario.range_m, gap.middle());
        let mut local = stops.to_vec();
        local.retain(|it| it.place.distance(middle) < 2.0 * (range_m + scenario.relay_range_m()));
        let down = local.iter().position(|it| Some(it.place) == gap.without);

        let round = |(share, duty): (f64, _)| {
            (0..12).map(move |nth| {
                let (north, east) = (TAU * f64::from(nth) / 12.0).sin_cos();
                let offset = Coord::from([east, north]) * (share * range_m);
                Stop::new(place(coord(middle) + offset), duty)
            })
        };
        let (guard, listener) = (FenceDuty::Guard, FenceDuty::Listener);
        let rings = [
            (0.7, guard),
            (0.4, guard),
            (0.3, listener),
            (0.15, listener),
        ];
        let candidates = (rings.into_iter().flat_map(round)).chain([Stop::new(middle, listener)]);
        let is_free = |new: &Stop| {
            let is_linked =
                |it: &&Stop| it.place.distance(new.place) < SPACING * scenario.relay_range_m();
            !self.keep_out.contains(new.place)
                && local.iter().filter(is_linked).count() >= local.len().min(3)
                && (local.iter()).all(|it| it.place.distance(new.place) > CROWD * range_m)
        };
        let served = |new: Stop| {
            let cells = scenario.cells_of(&[&local[..], &[new]].concat()).ok()?;
            let judged = gap.places.iter().step_by(gap.places.len().div_ceil(JUDGED));
            let count = judged.filter(|it| {
                serves(&cells, it.place, it.area_m2.sqrt() / 2.0, |it| {
                    Some(it) != down
                })
            });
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
            let parts = parts(
                &self.scenario.fence_at(stops).links(),
                &vec![true; stops.len()],
            );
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
                    Stop::new(place(at), FenceDuty::Guard)
                };
                let guards: Vec<Stop> = (1..strides as usize).map(guard).collect();
                let is_clear = guards.iter().all(|it| !self.keep_out.contains(it.place));
                Some(guards).filter(|it| is_clear && !it.is_empty())
            };
            let there = self.scenario.locate(stops[stranded].place);
            stops.extend(crossings.into_iter().find_map(bridge).with_context(|| {
                format!(
                    "the areas to keep out of cut off the fence round {there}; \
                     leave a way through them, or put the relays on masts with --relay-range"
                )
            })?);
        }
    }
}

/// Numbered places, for finding the nearest.
pub(super) fn index(
    places: impl Iterator<Item = (usize, Place)>,
) -> RTree<GeomWithData<Coord, usize>> {
    RTree::bulk_load(
        places
            .map(|(at, it)| GeomWithData::new(coord(it), at))
            .collect(),
    )
}
