use quiet_mesh_core::FULL_RANGE;
use quiet_mesh_core::fence::{Index, LinkEstimates, Step};
use quiet_mesh_scenario::RadioPath;

use super::Cells;

/// The fence as one run begins. All is by index.
pub(in crate::world) struct Outset {
    pub link_estimates: Vec<LinkEstimates>,
    /// The paths to the fixed stations that hear each at full power.
    pub paths: Vec<Vec<RadioPath>>,
    /// How far each step truly goes, in the units of [`RadioPath::needs`].
    ranges: Vec<Vec<u16>>,
    /// The same for the cover of each colour.
    pub covers: Vec<Vec<u16>>,
}

impl Outset {
    pub fn new(
        cells: &Cells,
        link_estimates: Vec<LinkEstimates>,
        all_paths: &[Vec<RadioPath>],
        gains: impl Iterator<Item = f64>,
    ) -> Self {
        let (layout, design) = (&cells.layout, cells.layout.fence().design);
        let ladder = design.ladder();
        let steps = |gain: f64| {
            let share = |step| gain * ladder.range_m(Step(step)) / design.reach_m;
            let range = |step| (share(step) * f64::from(FULL_RANGE)).ceil() as u16;
            Vec::from_iter((0..=ladder.top().0).map(range))
        };
        let ranges = Vec::from_iter(gains.map(steps));
        let covers = link_estimates
            .iter()
            .zip(&ranges)
            .map(|(link_estimates, ranges)| {
                let steps =
                    (0..cells.colours()).map(|it| link_estimates.cover(layout.open(it), |_| 0));
                Vec::from_iter(steps.map(|it| it.map_or(0, |it| ranges[usize::from(it.0)])))
            });
        let paths = layout.fence().stations.iter().map(|it| {
            let paths = all_paths[usize::from(it.id)].iter().copied();
            Vec::from_iter(paths.filter(|it| cells.index(it.station).is_some()))
        });
        Outset {
            paths: paths.collect(),
            covers: covers.collect(),
            link_estimates,
            ranges,
        }
    }

    pub fn range(&self, station: Index, step: Step) -> u16 {
        self.ranges[usize::from(station)][usize::from(step.0)]
    }
}
