use std::f64::consts::TAU;
use std::ops::Range;

use quiet_mesh_core::{Place, Role};
use quiet_mesh_scenario::geometry::shifted;
use quiet_mesh_scenario::{Scenario, Station};
use rand::prelude::*;

use super::Subject;
use super::script::fence_script;

/// Densities are set for cells of this many ranges.
const CELL: f64 = 0.04;

/// A kind of mesh that the audit lays out on a scenario's ground, inside that scenario's fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Population {
    /// The scenario's rovers over all the ground. Every 40 ranges have one chokepoint, about as
    /// sparse as the class allows, and one camp.
    Canyons,
    /// Evenly at degree 6 and at degree 30 by turns, however many rovers that takes.
    Degrees,
    /// Canyons that each work their own three quarters of the ground.
    Stretches,
    /// Sparse over none to three quarters of the ground, so that their depths differ.
    Depths,
    /// In camps of 40, each on one spot.
    Camps,
    /// All in three camps.
    Depots,
    /// Stretches whose rovers stray up to 0.8 ranges off the floor, and as far beyond its ends.
    Strays,
}

impl Population {
    /// The mesh numbered `index`, with the class, ground, fence and radio of `like`, and its chokepoints.
    pub(crate) fn mesh(
        self,
        like: &Subject,
        index: usize,
        rng: &mut SmallRng,
    ) -> (Scenario, Vec<Place>) {
        let (template, terrain) = (&like.scenario, &like.terrain);
        let cell_m = CELL * terrain.range_m;
        let cells = ((terrain.length_m() / cell_m) as usize).max(1);
        let class = &template.class;
        // A rover has those within a range either way as neighbours.
        let per_cell = |degree: f64| degree * CELL / 2.0;
        let even = |degree| (per_cell(degree) * cells as f64) as usize;
        let mut ids: Vec<usize> = template.rovers().into_iter().map(usize::from).collect();
        ids.retain(|&id| template.stations[id].is_free_rover());
        let mut scenario = template.clone();
        let rovers = match self {
            Self::Degrees => {
                ids.extend((template.stations.len()..).take(even(30.0).saturating_sub(ids.len())));
                even([6.0, 30.0][index % 2])
            }
            _ => ids.len(),
        };
        let mean = rovers as f64 / cells as f64;
        let sparse = per_cell(class.min_degree as f64 + 2.0).min(0.75 * mean);
        let dense = per_cell(0.75 * class.max_degree as f64).clamp(mean, 2.3 * mean);
        let mut densities: Vec<Option<f64>> = vec![None; cells];
        let mut chokepoints = Vec::new();
        match self {
            Self::Degrees | Self::Camps | Self::Depots => {}
            Self::Depths => {
                let share = rng.random_range(0.0..0.75);
                let stretches = densities.chunks_mut((4.0 / CELL) as usize);
                stretches.for_each(|it| it.fill(rng.random_bool(share).then_some(sparse)));
            }
            Self::Canyons | Self::Stretches | Self::Strays => {
                if self != Self::Canyons {
                    let start = rng.random_range(0..=cells / 4);
                    densities[..start].fill(Some(0.0));
                    densities[start + cells - cells / 4..].fill(Some(0.0));
                }
                for _ in 0..(cells as f64 * CELL / 40.0).round().max(1.0) as usize {
                    let middle = claim(&mut densities, sparse, 2.8..4.8, rng);
                    chokepoints.extend(middle.map(|cell| terrain.place(cell as f64 * cell_m, 0.0)));
                    claim(&mut densities, dense, 2.8..6.0, rng);
                }
            }
        }
        let camp = match self {
            Self::Camps => 40,
            Self::Depots => rovers.div_ceil(3),
            _ => 1,
        };
        let stops = spread(&densities, rovers.div_ceil(camp), rng).into_iter();
        let spot = |along: f64| terrain.place(along * cell_m, rng.random_range(-1.0..1.0));
        let mut spots: Vec<Place> = stops.map(spot).collect();
        for spot in spots.iter_mut().filter(|_| self == Self::Strays) {
            let off_m = 0.8 * terrain.range_m * rng.random::<f64>().sqrt();
            *spot = shifted(*spot, off_m, rng.random_range(0.0..TAU));
        }
        let spare = Station::new(terrain.place(0.0, 0.0), Role::Retired);
        let roster = (ids.last()).map_or(0, |id| id + 1).max(class.stations);
        scenario.stations.resize(roster, spare.clone());
        scenario.class.stations = roster;
        for (rank, id) in ids.into_iter().enumerate() {
            let station = &mut scenario.stations[id];
            *station = spare.clone();
            if let Some(&spot) = spots.get(rank / camp) {
                station.place = spot;
                station.role = Role::Rover;
            }
        }
        (scenario.links, scenario.inputs) = Default::default();
        (scenario.faults, scenario.moves) = fence_script(template);
        (scenario, chokepoints)
    }
}

/// Gives a density to a free stretch of some `ranges`, clear of the others and of the ends, and
/// returns its middle. A short ground has shorter ones, and may have no room.
fn claim(
    densities: &mut [Option<f64>],
    density: f64,
    ranges: Range<f64>,
    rng: &mut SmallRng,
) -> Option<usize> {
    let cells_per_range = (densities.len() as f64 / 32.0).min(1.0 / CELL);
    let [length, clear] = [rng.random_range(ranges), 2.0].map(|it| (it * cells_per_range) as usize);
    let starts = (0..100).map(|_| rng.random_range(clear..=densities.len() - length - clear));
    let free = |&start: &usize| {
        densities[start - clear..start + length + clear]
            .iter()
            .all(Option::is_none)
    };
    let start = starts.into_iter().find(free)?;
    densities[start..start + length].fill(Some(density));
    Some(start + length / 2)
}

/// How many cells along each rover stands: one anywhere in each equal share of the density. The
/// cells with no density of their own share the rovers that are left.
fn spread(densities: &[Option<f64>], rovers: usize, rng: &mut SmallRng) -> Vec<f64> {
    let free = densities.iter().filter(|it| it.is_none()).count() as f64;
    let left = rovers as f64 - densities.iter().flatten().sum::<f64>();
    let plain = left.max(0.0) / free.max(1.0);
    let mut totals = vec![0.0];
    for density in densities {
        totals.push(totals[totals.len() - 1] + density.unwrap_or(plain));
    }
    let stop = |rank: usize| {
        let total = (rank as f64 + rng.random::<f64>()) / rovers as f64 * totals[densities.len()];
        let cell = (totals.partition_point(|&it| it <= total) - 1).min(densities.len() - 1);
        cell as f64 + (total - totals[cell]) / (totals[cell + 1] - totals[cell]).max(f64::EPSILON)
    };
    (0..rovers).map(stop).collect()
}
