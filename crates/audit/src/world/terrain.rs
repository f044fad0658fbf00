use quiet_mesh_core::{Ground, GroundPoint, Place};
use quiet_mesh_scenario::geometry::{Coord, Vector2DOps, bounds, coord, place};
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
    /// The way ahead, with a length of 1.
    heading: Coord,
    pub half_width_m: f64,
}

impl Section {
    /// The place that lies so far ahead of the centre, and so far to the left.
    pub fn at(&self, ahead_m: f64, left_m: f64) -> Place {
        place(coord(self.centre) + self.heading * ahead_m + self.heading.left() * left_m)
    }

    /// The reverse of [`Self::at`].
    pub fn offsets(&self, place: Place) -> [f64; 2] {
        let way = coord(place) - coord(self.centre);
        [self.heading, self.heading.left()].map(|it| way.dot_product(it))
    }
}

impl Terrain {
    pub fn of(scenario: &Scenario) -> Self {
        let proposed = || scenario.proposed_ground();
        let ground = scenario.ground.clone().or_else(proposed);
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
            heading: (coord(left) - coord(centre)).right(),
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
            let mut start = self.section(line.start);
            start.heading = -start.heading;
            [start, self.section(line.end.next_down())]
        };
        self.floor.lines().iter().flat_map(ends).collect()
    }

    /// The nearest of [`Self::sections`] to `place`.
    pub fn nearest(&self, place: Place) -> Section {
        let squared = |it: &Section| it.offsets(place).map(|it| it * it).iter().sum::<f64>();
        let sections = self.sections.iter().map(|it| (squared(it), it));
        let nearest = sections.min_by(|a, b| a.0.total_cmp(&b.0));
        *nearest.expect("a floor has a length").1
    }
}

/// The longer axis of the rectangle that holds the stations.
fn rectangle(scenario: &Scenario) -> Ground {
    let bounds = bounds(scenario.positions());
    let [east_m, north_m] = [bounds.width(), bounds.height()].map(|it| it.max(1.0));
    let (axis, width_m) = match east_m >= north_m {
        true => (Coord::from([east_m, 0.0]), north_m),
        false => (Coord::from([0.0, north_m]), east_m),
    };
    let ends = [-0.5, 0.5].map(|way| place(bounds.center() + axis * way));
    let lines = vec![ends.map(|place| GroundPoint { place, width_m }).into()];
    Ground { lines }
}
