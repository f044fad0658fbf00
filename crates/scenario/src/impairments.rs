//! How a radio falls short of the ideal one.

use quiet_mesh_core::fence::{PATH_LOSS_EXPONENT, decibels};
use quiet_mesh_core::{FULL_RANGE, Place, Run, StationId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{StandardNormal, UnitDisc};
use serde::{Deserialize, Serialize};

use crate::Channel;
use crate::shadows::{Shadows, smooth};

/// Shadowing is cut off at this many deviations, so that far pairs need no draw.
const SHADOW_DEVIATIONS: f64 = 4.0;

/// A radio's faults, for stations and posts alike. The default is an ideal radio.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Impairments {
    /// What becomes of transmissions that overlap.
    pub channel: Channel,
    /// Transmit power is rounded down to a step of this many dB.
    pub power_step_db: f64,
    /// A fix is at most this far out: anywhere in that disc, drawn anew for each run.
    pub position_error_m: f64,
    /// The deviation of the logarithm of the range that a path needs.
    pub shadowing: f64,
    /// How that varies from path to path. It never varies in time.
    pub shadows: Shadows,
    /// Posts alone are this many dB deafer than rovers. Below 0 they are keener.
    pub deaf_db: f64,
}

impl Impairments {
    /// How far posts hear, as a share of how far rovers do.
    pub fn hearing(&self) -> f64 {
        quiet_mesh_core::fence::range_ratio(-self.deaf_db)
    }

    /// The longest path that shadowing can open, as a share of the range.
    pub fn horizon(&self) -> f64 {
        (SHADOW_DEVIATIONS * self.shadowing).exp()
    }

    /// The range on flat ground that it takes to span a path, either way. Each of its `ends` has
    /// a radio's number and its place.
    pub fn path_m(&self, ends: [(usize, Place); 2], seed: u64) -> f64 {
        let ([a, b], places) = (ends.map(|it| it.0 as u64), ends.map(|it| it.1));
        let distance_m = places[0].distance(places[1]);
        let shadow = match self.shadows {
            _ if self.shadowing == 0.0 => return distance_m,
            Shadows::Pairs => draws(seed, [0, a.min(b), a.max(b)]).sample(StandardNormal),
            Shadows::Smooth => smooth(places, 0.0, seed),
            Shadows::Places => smooth(places, 0.5, seed),
        };
        distance_m * (self.shadowing * shadow.max(-SHADOW_DEVIATIONS)).exp()
    }

    /// The least range that a radio must be set to, to be heard at the share `needed` of its full
    /// range. Over 1, no transmission is.
    pub fn range_needed(&self, mut needed: f64) -> f64 {
        if self.power_step_db > 0.0 {
            let step = self.power_step_db / (10.0 * PATH_LOSS_EXPONENT);
            needed = 10f64.powf(step * (needed.log10() / step).ceil());
        }
        needed
    }

    /// The share of its full power that a radio sends, when its plan asks for this `range`.
    pub fn power(&self, range: u16) -> f32 {
        if self.power_step_db == 0.0 || range == 0 {
            return Channel::gain(range);
        }
        let steps = decibels(f64::from(range) / f64::from(FULL_RANGE)) / self.power_step_db;
        10_f64.powf(steps.floor() * self.power_step_db / 10.0) as f32
    }

    /// Where a station at `place` believes itself to be in `run`.
    pub fn fix(&self, place: Place, station: StationId, run: Run, seed: u64) -> Place {
        if self.position_error_m == 0.0 {
            return place;
        }
        let mut draws = draws(seed, [1, station.into(), run]);
        let [east, north]: [f64; 2] = draws.sample(UnitDisc);
        Place {
            x_m: place.x_m + self.position_error_m * east,
            y_m: place.y_m + self.position_error_m * north,
        }
    }
}

fn draws(seed: u64, words: [u64; 3]) -> SmallRng {
    let stir = |seed, word: u64| SmallRng::seed_from_u64(seed).random::<u64>() ^ word;
    SmallRng::seed_from_u64(words.into_iter().fold(seed, stir))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deviation(values: impl Iterator<Item = f64>) -> f64 {
        let squares: Vec<f64> = values.map(|it| it * it).collect();
        (squares.iter().sum::<f64>() / squares.len() as f64).sqrt()
    }

    #[test]
    fn each_impairment_has_its_stated_size() {
        let ideal = Impairments::default();
        assert_eq!(ideal.range_needed(0.5), 0.5);

        let stepped = Impairments {
            power_step_db: 1.0,
            ..ideal
        };
        assert_eq!(stepped.range_needed(0.94), 1.0);
        assert!((stepped.range_needed(0.92) - 0.9326).abs() < 1e-4);

        let rough = Impairments {
            shadowing: 0.15,
            position_error_m: 3.0,
            ..ideal
        };
        for shadows in [Shadows::Pairs, Shadows::Smooth, Shadows::Places] {
            let east = |x_m| Place { x_m, y_m: 0.0 };
            let end = |nth: usize| (nth, east(100.0 * nth as f64));
            let path_m = |a, b| Impairments { shadows, ..rough }.path_m([end(a), end(b)], 0);
            assert_eq!(path_m(1, 2), path_m(2, 1));
            let shadows = (0..5_000).map(|nth| (path_m(nth, nth + 1) / 100.0).ln());
            assert!((deviation(shadows) - 0.15).abs() < 0.01);
        }
        let errors = (0..5_000).map(|run| rough.fix(Place::default(), 7, run, 0));
        let worst_m = errors
            .map(|it| it.distance(Place::default()))
            .fold(0.0, f64::max);
        assert!((2.99..=3.0).contains(&worst_m));
    }
}
