//! Finds the relays near a place.

use alloc::vec::Vec;

use super::Fence;
use crate::basics::vector::Vector;

/// Places, sorted into rows from south to north and within a row from west to east.
pub(super) struct Grid {
    pub places: Vec<Vector>,
    row_height_m: f64,
    /// Each place's row, its distance east, and its index.
    sorted: Vec<(i64, f64, usize)>,
}

impl Grid {
    pub fn of(fence: &Fence) -> Grid {
        let mut grid = Grid {
            places: fence.relays.iter().map(|it| it.place.into()).collect(),
            row_height_m: 2.0 * fence.relay_range_m,
            sorted: Vec::new(),
        };
        let places = grid.places.iter().enumerate();
        grid.sorted = places
            .map(|(index, it)| (grid.row(it.1), it.0, index))
            .collect();
        grid.sorted
            .sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        grid
    }

    /// The indices of the places at most `reach_m` from `centre`, ascending.
    pub fn within(&self, centre: Vector, reach_m: f64) -> Vec<usize> {
        let mut found = Vec::new();
        for row in self.row(centre.1 - reach_m)..=self.row(centre.1 + reach_m) {
            let (west, east) = ((row, centre.0 - reach_m), (row, centre.0 + reach_m));
            let first = self.sorted.partition_point(|it| (it.0, it.1) < west);
            let strip = self.sorted[first..]
                .iter()
                .take_while(|it| (it.0, it.1) <= east);
            let indices = strip.map(|it| it.2);
            found.extend(indices.filter(|&it| self.places[it].is_within(reach_m, centre)));
        }
        found.sort_unstable();
        found
    }

    /// The same for the other places round place `index`.
    pub fn around(&self, index: usize, reach_m: f64) -> Vec<usize> {
        let mut found = self.within(self.places[index], reach_m);
        found.retain(|&it| it != index);
        found
    }

    pub fn distance_m(&self, a: usize, b: usize) -> f64 {
        (self.places[a] - self.places[b]).length()
    }

    /// The same as a whole number, which is never 0.
    pub fn millimetres(&self, a: usize, b: usize) -> u64 {
        (self.distance_m(a, b) * 1e3) as u64 + 1
    }

    fn row(&self, y_m: f64) -> i64 {
        libm::floor(y_m / self.row_height_m) as i64
    }
}
