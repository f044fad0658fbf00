//! A canyon's centre lines.

use std::f64::consts::{FRAC_PI_2, TAU};

use quiet_mesh_core::{Ground, GroundPoint, Place};
use rand::Rng;

use super::CanyonRecipe;
use crate::generate::rng;
use crate::geometry::{rounded, shifted};

const STEP_M: f64 = 50.0;
/// Long bends and short ones: how far each turns the heading in radians, and its wavelength.
const BENDS: [(f64, f64); 2] = [(0.65, 5_500.0), (0.28, 1_700.0)];
/// The same for hairpins.
const HAIRPINS: (f64, f64) = (1.7, 1_200.0);

impl CanyonRecipe {
    /// The ground alone, which does not depend on where the rovers are. The main line runs east
    /// from x = 0, and the branches leave it to the north and south in turn.
    pub fn ground(&self) -> Ground {
        let rng = &mut rng("ground", self.ground_seed);
        let branches = self.branches as f64;
        let branch_m = self.length_m * (0.5 / branches).min(0.1);
        let main_m = self.length_m - branches * branch_m;
        let phases = [(); 2].map(|()| rng.random_range(0.0..TAU));
        let winding = |along_m: f64| {
            let bends = BENDS.iter().zip(phases);
            let turns =
                bends.map(|((turn, wave_m), phase)| turn * (phase + TAU * along_m / wave_m).sin());
            if self.winding { turns.sum() } else { 0.0 }
        };
        let hairpins = |along_m: f64| match self.hairpins {
            true => HAIRPINS.0 * (TAU * along_m / HAIRPINS.1).sin(),
            false => 0.0,
        };
        let heading = |along_m| winding(along_m) + hairpins(along_m);
        let mut lines = vec![self.line(Place::default(), main_m, heading)];
        for branch in 0..self.branches {
            let share = (branch as f64 + rng.random_range(0.7..1.3)) / (branches + 1.0);
            let fork = lines[0][(share * lines[0].len() as f64) as usize].place;
            let side = [FRAC_PI_2, -FRAC_PI_2][branch % 2];
            lines.push(self.line(fork, branch_m, |along_m| side + winding(along_m) / 2.0));
        }
        Ground { lines }
    }

    fn line(&self, mut at: Place, length_m: f64, heading: impl Fn(f64) -> f64) -> Vec<GroundPoint> {
        let straight = !self.winding && !self.hairpins && self.branches == 0;
        let steps = (length_m / if straight { length_m } else { STEP_M }).ceil();
        let step_m = length_m / steps;
        let mut points = Vec::new();
        for step in 0..=steps as usize {
            points.push(GroundPoint {
                place: rounded(at),
                width_m: self.floor_m,
            });
            at = shifted(at, step_m, heading(step as f64 * step_m));
        }
        points
    }
}
