//! The floor in squares, for shading parts of it.

use std::collections::BTreeSet;

use quiet_mesh_core::Place;

use crate::Scenario;
use crate::geometry::place;

impl Scenario {
    /// The middles of the squares of a grid that lie on the floor within range of the fence. With
    /// no floor, the rovers' places.
    pub fn floor_tiles(&self, side_m: f64) -> Vec<Place> {
        if !self.has_floor() {
            let rovers = self.stations.iter().filter(|it| it.is_free_rover());
            return rovers.map(|it| it.place).collect();
        }
        let near = |at_m: f64| {
            let [from, to] = [-self.range_m, self.range_m].map(|it| ((at_m + it) / side_m) as i64);
            from - 1..=to + 1
        };
        let mut squares = BTreeSet::new();
        for station in self.stations.iter().filter(|it| it.is_in_fence()) {
            let Place { x_m, y_m } = station.place;
            squares.extend(near(x_m).flat_map(|x| near(y_m).map(move |y| (x, y))));
        }
        let middle = |(x, y)| place([x as f64 * side_m, y as f64 * side_m]);
        let floor = self.floor();
        let middles = squares.into_iter().map(middle);
        middles.filter(|&it| floor.contains(it)).collect()
    }
}
