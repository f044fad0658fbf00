//! Where decoys must stand so that a post anywhere in an area has a live station in range.

use anyhow::{Result, ensure};
use quiet_mesh_core::{MAX_STATIONS, Place, Role};
use quiet_mesh_scenario::Scenario;
use rayon::prelude::*;
use serde::Serialize;

use crate::AddedDecoy;
use crate::grid::Grid;

/// The decoys that an area needs.
#[derive(Serialize)]
pub struct AreaCover {
    /// The share of the area that the fleet does not cover without them.
    pub bare_share: f64,
    pub decoys: Vec<AddedDecoy>,
}

/// One way to lay decoys out. A sweep suits strips and holes, and a honeycomb open ground.
#[derive(Clone, Copy)]
struct Layout {
    by_columns: bool,
    honeycomb: bool,
}

impl AreaCover {
    /// Adds them to the scenario. A place is covered by one decoy or by `enough_rovers` rovers. With `None`, by no number of
    /// rovers, since they may fail together.
    pub fn add(
        scenario: &mut Scenario,
        corners: &[Place],
        enough_rovers: Option<u16>,
    ) -> Result<Self> {
        let grid = Grid::new(corners, scenario.range_m)?;
        let bare = bare_cells(scenario, &grid, enough_rovers);
        let count = |cells: &[bool]| cells.iter().filter(|&&it| it).count();
        let room = MAX_STATIONS - scenario.stations.len();
        let too_many =
            format!("the area needs more decoys than the {room} that a roster has room for");
        let most_each: usize = grid
            .in_range(grid.middle(grid.rows / 2 * grid.columns + grid.columns / 2))
            .map(|it| it.len())
            .sum();
        ensure!(count(&bare) <= room * most_each, too_many);
        let layouts = [(false, false), (true, false), (false, true), (true, true)];
        let tries = layouts.into_par_iter().map(|(by_columns, honeycomb)| {
            Layout {
                by_columns,
                honeycomb,
            }
            .cover(&grid, &bare)
        });
        let decoys = tries.min_by_key(Vec::len).unwrap_or_default();
        ensure!(decoys.len() <= room, too_many);
        Ok(AreaCover {
            bare_share: count(&bare) as f64 / count(&grid.in_area) as f64,
            decoys: AddedDecoy::add_all(scenario, &decoys),
        })
    }
}

fn bare_cells(scenario: &Scenario, grid: &Grid, enough_rovers: Option<u16>) -> Vec<bool> {
    let enough = enough_rovers.unwrap_or(1);
    let mut wanting: Vec<u16> = grid
        .in_area
        .iter()
        .map(|&it| if it { enough } else { 0 })
        .collect();
    for station in &scenario.stations {
        let worth = match station.role {
            Role::Decoy | Role::Relay => enough,
            Role::Rover if enough_rovers.is_some() => 1,
            Role::Rover | Role::Retired => continue,
        };
        for cell in grid.in_range(station.place).flatten() {
            wanting[cell] = wanting[cell].saturating_sub(worth);
        }
    }
    wanting.into_iter().map(|it| it > 0).collect()
}

impl Layout {
    fn cover(self, grid: &Grid, bare: &[bool]) -> Vec<Place> {
        let mut left = bare.to_vec();
        let mut decoys = if self.honeycomb {
            self.honeycomb(grid)
        } else {
            Vec::new()
        };
        for run in decoys.iter().flat_map(|&decoy| grid.in_range(decoy)) {
            left[run].fill(false);
        }
        for step in 0..left.len() {
            let cell = if self.by_columns {
                step % grid.rows * grid.columns + step / grid.rows
            } else {
                step
            };
            if left[cell] {
                let decoy = best_for(cell, grid, &left);
                grid.in_range(decoy).for_each(|run| left[run].fill(false));
                decoys.push(decoy);
            }
        }
        without_spares(decoys, grid, bare)
    }

    /// The points inside the area of the sparsest lattice that covers a plane.
    fn honeycomb(self, grid: &Grid) -> Vec<Place> {
        let (first, last) = (grid.middle(0), grid.middle(grid.in_area.len() - 1));
        let turned = |a: f64, b: f64| if self.by_columns { (b, a) } else { (a, b) };
        let (length_m, breadth_m) = turned(last.x_m - first.x_m, last.y_m - first.y_m);
        // A whole number of half steps fits the length, so that the edges need few extra decoys.
        let half_steps = (length_m / (0.86 * grid.reach_m)).ceil().max(1.0);
        let lines = ((breadth_m + grid.reach_m / 2.0) / (1.5 * grid.reach_m)).ceil();
        let first_line_m = (breadth_m - (lines - 1.0) * 1.5 * grid.reach_m) / 2.0;
        let mut points = Vec::new();
        for line in 0..lines as usize {
            for half_step in (line % 2..=half_steps as usize).step_by(2) {
                let across_m = first_line_m + line as f64 * 1.5 * grid.reach_m;
                let (x_m, y_m) = turned(half_step as f64 * length_m / half_steps, across_m);
                let point = Place {
                    x_m: first.x_m + x_m,
                    y_m: first.y_m + y_m,
                };
                points.extend(grid.in_area[grid.cell(point)].then_some(point));
            }
        }
        points
    }
}

/// The place in the area that covers `cell` and the most other cells that are `left`.
fn best_for(cell: usize, grid: &Grid, left: &[bool]) -> Place {
    let gain = |&place: &Place| {
        let runs = grid.in_range(place);
        runs.map(|run| left[run].iter().filter(|&&it| it).count())
            .sum::<usize>()
    };
    let near = grid.in_range(grid.middle(cell)).flatten();
    let places = near
        .filter(|&it| grid.in_area[it])
        .map(|it| grid.middle(it));
    let covers_cell = |&place: &Place| grid.in_range(place).any(|run| run.contains(&cell));
    places
        .filter(covers_cell)
        .max_by_key(gain)
        .expect("a cell covers itself")
}

/// Drops each decoy whose bare cells all have another.
fn without_spares(mut decoys: Vec<Place>, grid: &Grid, bare: &[bool]) -> Vec<Place> {
    let cells = |decoy| grid.in_range(decoy).flatten().filter(|&cell| bare[cell]);
    let mut covers = vec![0_u16; bare.len()];
    decoys
        .iter()
        .flat_map(|&decoy| cells(decoy))
        .for_each(|cell| covers[cell] += 1);
    decoys.retain(|&decoy| {
        let needed = cells(decoy).any(|cell| covers[cell] == 1);
        if !needed {
            cells(decoy).for_each(|cell| covers[cell] -= 1);
        }
        needed
    });
    decoys
}

#[cfg(test)]
mod tests {
    use quiet_mesh_scenario::generate;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn corners<const N: usize>(points: [(f64, f64); N]) -> [Place; N] {
        points.map(|(x_m, y_m)| Place { x_m, y_m })
    }

    #[test]
    fn every_point_of_a_triangle_is_covered() {
        let scenario = generate::canyon(80, 1).scenario;
        let rng = &mut StdRng::seed_from_u64(1);
        for enough_rovers in [Some(1), Some(3), None].into_iter().cycle().take(12) {
            let [a, b, c] = corners([(); 3].map(|()| {
                (
                    rng.random_range(-500.0..3_500.0),
                    rng.random_range(-1_500.0..1_500.0),
                )
            }));
            let cover = AreaCover::add(&mut scenario.clone(), &[a, b, c], enough_rovers).unwrap();
            let decoys: Vec<Place> = (cover.decoys.iter())
                .map(|it| Place {
                    x_m: it.x_m,
                    y_m: it.y_m,
                })
                .collect();
            let mut needed_a_decoy = 0;
            for _ in 0..5_000 {
                // Clamping puts many points on the outline, where a grid is most likely to miss.
                let u = rng.random_range(-0.2..1.2_f64).clamp(0.0, 1.0);
                let v = rng.random_range(-0.2..1.2_f64).clamp(0.0, 1.0 - u);
                let mix = |axis: fn(Place) -> f64| {
                    axis(a) + u * (axis(b) - axis(a)) + v * (axis(c) - axis(a))
                };
                let post = Place {
                    x_m: mix(|it| it.x_m),
                    y_m: mix(|it| it.y_m),
                };
                let heard = |places: &[Place]| {
                    places
                        .iter()
                        .filter(|it| it.distance(post) <= scenario.range_m)
                        .count()
                };
                if enough_rovers.is_none_or(|enough| heard(&scenario.positions()) < enough.into()) {
                    assert!(heard(&decoys) > 0, "{post:?} is bare");
                    needed_a_decoy += 1;
                }
            }
            assert!(needed_a_decoy > 0 && cover.bare_share > 0.0);
        }
    }

    #[test]
    fn few_decoys_are_used() {
        let scenario = generate::canyon(800, 1).scenario;
        let count = |area: [Place; 4], rovers| {
            AreaCover::add(&mut scenario.clone(), &area, rovers)
                .unwrap()
                .decoys
                .len()
        };
        let floor = corners([
            (100.0, -50.0),
            (29_900.0, -50.0),
            (29_900.0, 50.0),
            (100.0, 50.0),
        ]);
        assert_eq!(count(floor, Some(3)), 0);
        // No layout covers this strip with under 61, or this square with under 154.
        assert!(count(floor, None) <= 68);
        assert!(
            count(
                corners([(0.0, 1e3), (5e3, 1e3), (5e3, 6e3), (0.0, 6e3)]),
                None
            ) <= 200
        );
        let vast = corners([(0.0, 0.0), (1e5, 0.0), (1e5, 1e5), (0.0, 1e5)]);
        assert!(AreaCover::add(&mut scenario.clone(), &vast, None).is_err());
    }
}
