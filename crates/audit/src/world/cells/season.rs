//! What the fixed stations have measured by each run, as they are moved and their powers drift.

use std::f64::consts::TAU;
use std::sync::Arc;

use quiet_mesh_core::Run;
use quiet_mesh_core::fence::timetable::Stage;
use quiet_mesh_core::fence::{Index, LinkEstimates, range_ratio};
use quiet_mesh_scenario::Scenario;
use rand::prelude::*;

use super::fixed::Fixed;
use super::outset::Outset;
use super::{Cells, Lives};
use crate::world::draws;
use crate::world::script::fence_script;

/// The runs in which powers swing up and down once.
const DAY: Run = 144;
/// The runs after the laying, or a move, in which link estimates are taken to change.
const SETTLING: Run = 48;

/// The fence as each run begins. After the last, the first comes again.
pub(crate) struct Season(Vec<Arc<Outset>>);

impl Season {
    /// Each station's power swings by `swing_db` either way in a day, with its peak at an hour of its own.
    pub fn of(cells: &Cells, scenario: &Scenario, swing_db: f64) -> Self {
        let (fence, moves) = (cells.layout.fence(), fence_script(scenario).1);
        let scripted = if moves.is_empty() {
            1
        } else {
            scenario.runs.max(1)
        };
        let length = (if swing_db > 0.0 { DAY } else { 1 }).next_multiple_of(scripted);
        let rng = &mut draws("season", &[scenario.ground_seed]);
        let hours = Vec::from_iter(fence.stations.iter().map(|_| rng.random::<f64>()));
        let laid = (0..fence.stations.len()).map(|it| LinkEstimates::new(fence, it as Index));
        let (mut link_estimates, mut outsets) = (Vec::from_iter(laid), Vec::<Arc<Outset>>::new());
        let lives = Lives::of(cells, &[]);
        for run in 0..length {
            let mut changes = moves.iter().flat_map(|it| [0, it.run]);
            let is_changing =
                swing_db > 0.0 || changes.any(|it| (it..it + SETTLING).contains(&run));
            if let Some(last) = outsets.last().filter(|_| !is_changing) {
                outsets.push(last.clone());
                continue;
            }
            let wave = |hour: f64, run: Run| (TAU * (hour + run as f64 / DAY as f64)).sin();
            let gain = |&hour: &f64| range_ratio(swing_db * (wave(hour, run) - wave(hour, 0)));
            let mesh = scenario.mesh_at(run % scripted);
            for (index, it) in (0..).zip(&mut link_estimates) {
                let error_m = mesh.impairments.position_error_m;
                it.take_fix((fence, index), mesh.fix(cells.id(index), run), error_m);
            }
            let paths = mesh.paths();
            let outset = Outset::new(
                cells,
                link_estimates.clone(),
                &paths,
                hours.iter().map(gain),
            );
            if is_changing {
                let mut fixed =
                    Fixed::new(cells, &outset, run, 0..link_estimates.len() as Index, rng);
                let blocks = cells.timetable.blocks().iter();
                for block in
                    blocks.filter(|it| [Stage::RollCall, Stage::Verdicts].contains(&it.stage))
                {
                    fixed.begin(block);
                    fixed.confer(block, &lives, rng);
                }
                // Each judges its place as the raises begin.
                let mut blocks = cells.timetable.blocks().iter();
                fixed.begin(
                    blocks
                        .find(|it| it.stage == Stage::Raises)
                        .expect("a stage of every run"),
                );
                link_estimates = fixed.link_estimates();
            }
            outsets.push(outset.into());
        }
        Season(outsets)
    }

    pub fn runs(&self) -> Run {
        self.0.len() as Run
    }

    /// Whether every run begins alike.
    pub fn is_steady(&self) -> bool {
        self.0.len() == 1
    }

    pub(in crate::world) fn outset(&self, run: Run) -> &Outset {
        &self.0[run as usize % self.0.len()]
    }
}
