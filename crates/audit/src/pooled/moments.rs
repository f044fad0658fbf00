use crate::features::readings::read;
use crate::features::{Counts, Groups};

/// Every reading of some posts, summed up over runs.
#[derive(Clone, Default)]
pub(super) struct Moments {
    runs: f64,
    readings: Vec<Sums>,
}

#[derive(Clone, Copy)]
struct Sums {
    /// Of the reading, its square and its cube.
    powers: [f64; 3],
    least: f32,
    most: f32,
}

impl Moments {
    /// The numbers in a reading's summary.
    pub const EACH: usize = 5;

    pub fn add(&mut self, groups: &Groups, counts: &Counts) {
        let mut values = Vec::with_capacity(self.readings.len());
        (0..groups.all.len()).for_each(|group| read(groups, counts, group, &mut values));
        let none = Sums {
            powers: [0.0; 3],
            least: f32::MAX,
            most: f32::MIN,
        };
        self.readings.resize(values.len(), none);
        for (sums, value) in self.readings.iter_mut().zip(values) {
            (sums.least, sums.most) = (sums.least.min(value), sums.most.max(value));
            let value = f64::from(value);
            (0..3).for_each(|at| sums.powers[at] += value.powi(at as i32 + 1));
        }
        self.runs += 1.0;
    }

    /// Each reading's mean, deviation and skew, and how far its extremes lie from its mean.
    pub fn summaries(&self) -> Vec<f32> {
        let summary = |sums: &Sums| {
            let [mean, second, third] = sums.powers.map(|it| it / self.runs);
            let variance = (second - mean * mean).max(0.0);
            let skew = (third - 3.0 * mean * variance - mean.powi(3)) / (variance + 1e-6).powf(1.5);
            let [least, most] = [sums.least, sums.most].map(|it| f64::from(it) - mean);
            [mean, variance.sqrt(), skew, least, most].map(|it| it as f32)
        };
        self.readings.iter().flat_map(summary).collect()
    }
}
