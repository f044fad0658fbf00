use quiet_mesh_core::{Ground, GroundPoint, Place};
use quiet_mesh_scenario::{Floor, Scenario};

/// Where the rival expects a scenario's rovers: on its ground, or failing that on the one that
/// their positions suggest, or in the rectangle that holds them.
pub(crate) struct Terrain {
    pub range_m: f64,
    floor: Floor,
    /// A cross-section every quarter of a range.
    pub sections: Vec<Section>,
}

/// A cross-section of the floor.
#[derive(Clone, Copy)]
pub(crate) struct Section {
    pub centre: Place,
    /// The way ahead, east and north, with a length of 1.
    heading: [f64; 2],
    pub half_width_m: f64,
}

impl Section {
    /// The place that lies so far ahead of the centre, and so far to the left.
    pub fn at(&self, ahead_m: f64, left_m: f64) -> Place {
        let [east, north] = self.heading;
        Place {
            x_m: self.centre.x_m + ahead_m * east - left_m * north,
            y_m: self.centre.y_m + ahead_m * north + left_m * east,
        }
    }

    /// The reverse of [`Self::at`].
    pub fn offsets(&self, place: Place) -> [f64; 2] {
        let [east, north] = self.heading;
        let (x_m, y_m) = (place.x_m - self.centre.x_m, place.y_m - self.centre.y_m);
        [x_m * east + y_m * north, y_m * east - x_m * north]
    }

    fn reversed(self) -> Self {
        Section {
            heading: self.heading.map(|it| -it),
            ..self
        }
    }
}

impl Terrain {
    pub fn of(scenario: &Scenario) -> Self {
        let ground = scenario
            .ground
            .clone()
            .or_else(|| scenario.proposed_ground());
        let mut terrain = Terrain {
            range_m: scenario.range_m,
            floor: Floor::of(&ground.unwrap_or_else(|| rectangle(scenario))),
            sections: Vec::new(),
        };
        let steps = 0..=(4.0 * terrain.length_m() / terrain.range_m) as u32;
        let section = |step| terrain.section(f64::from(step) * terrain.range_m / 4.0);
        terrain.sections = steps.map(section).collect();
        terrain
    }

    pub fn length_m(&self) -> f64 {
        self.floor.length_m()
    }

    /// The cross-section this far along the lines, or the last at that end.
    pub fn section(&self, along_m: f64) -> Section {
        let along_m = along_m.clamp(0.0, self.length_m());
        let [centre, left] = [0.0, 1.0].map(|left_m| self.floor.place(along_m, left_m));
        Section {
            centre,
            heading: [left.y_m - centre.y_m, centre.x_m - left.x_m],
            half_width_m: self.floor.width_m(along_m) / 2.0,
        }
    }

    /// The place this far along, at a share of the way from the centre line to the left rim.
    pub fn place(&self, along_m: f64, left: f64) -> Place {
        let section = self.section(along_m);
        section.at(0.0, left * section.half_width_m)
    }

    /// The cross-section at each end of each line, facing outwards.
    pub fn ends(&self) -> Vec<Section> {
        let ends = |line: &std::ops::Range<f64>| {
            [
                self.section(line.start).reversed(),
                self.section(line.end.next_down()),
            ]
        };
        self.floor.lines().iter().flat_map(ends).collect()
    }

    /// The nearest of [`Self::sections`] to `place`.
    pub fn nearest(&self, place: Place) -> Section {
        let squared = |it: &Section| it.offsets(place).map(|it| it * it).iter().sum::<f64>();
        let sections = self.sections.iter().map(|it| (squared(it), it));
        *sections
            .min_by(|a, b| a.0.total_cmp(&b.0))
            .expect("a floor has a length")
            .1
    }
}

/// The longer axis of the rectangle that holds the stations.
fn rectangle(scenario: &Scenario) -> Ground {
    let places = scenario.positions();
    let [(x_m, east_m), (y_m, north_m)] = [|it: &Place| it.x_m, |it: &Place| it.y_m].map(|axis| {
        let low = places.iter().map(axis).fold(f64::INFINITY, f64::min);
        let high = places.iter().map(axis).fold(low, f64::max);
        (low.midpoint(high), (high - low).max(1.0))
    });
    let half = if east_m >= north_m {
        [east_m / 2.0, 0.0]
    } else {
        [0.0, north_m / 2.0]
    };
    let end = |way: f64| GroundPoint {
        place: Place {
            x_m: x_m + way * half[0],
            y_m: y_m + way * half[1],
        },
        width_m: east_m.min(north_m),
    };
    Ground {
        lines: vec![vec![end(-1.0), end(1.0)]],
    }
}

pub(super) fn shifted(from: Place, distance_m: f64, angle: f64) -> Place {
    let (north, east) = angle.sin_cos();
    Place {
        x_m: from.x_m + distance_m * east,
        y_m: from.y_m + distance_m * north,
    }
}
