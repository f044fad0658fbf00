use nalgebra::{DMatrix, DVector};

use super::{Samples, mean};

/// A ridge regression on standardised columns. On two classes it is Fisher's discriminant.
pub(crate) struct Linear {
    intercept: f64,
    weights: DVector<f64>,
}

/// Columns with mean 0 and deviation 1, or all 0, and the inverse of their penalised scatter.
struct Standardised {
    centres: DVector<f64>,
    scales: DVector<f64>,
    values: Samples,
    inverse: DMatrix<f64>,
}

impl Linear {
    pub fn fit(samples: &Samples, targets: &[f64], penalty: f64) -> Self {
        Standardised::of(samples, |_| penalty).fit(targets)
    }

    /// Tells the second half of the rows from the first, where row `i` of each half shares a key.
    /// Each column has its own penalty.
    /// Also gives each row's score from a fit without its key, for a second model to learn from.
    pub fn fit_paired(samples: &Samples, penalty: impl Fn(usize) -> f64) -> (Self, Vec<f64>) {
        let keys = samples.nrows() / 2;
        let standardised = Standardised::of(samples, penalty);
        let model = standardised.fit(&[vec![-1.0; keys], vec![1.0; keys]].concat());
        let values = &standardised.values;
        let halves = [0, keys].map(|first| values.rows(first, keys));
        let own_weights = (halves[1] - halves[0]) * &standardised.inverse;
        let own = halves.map(|half| half.component_mul(&own_weights).column_sum());
        let scores = model.predict(samples).into_iter().zip(own.iter().flatten());
        let held_out = scores.map(|(score, own)| score - own).collect();
        (model, held_out)
    }

    pub fn predict(&self, samples: &Samples) -> Vec<f64> {
        Vec::from((samples * &self.weights).add_scalar(self.intercept).data)
    }
}

impl Standardised {
    fn of(samples: &Samples, penalty: impl Fn(usize) -> f64) -> Self {
        let centres = samples.row_mean_tr();
        let scale = |it: f64| if it > 1e-12 { it.sqrt().recip() } else { 0.0 };
        let scales = samples.row_variance_tr().map(scale);
        let values = samples.map_with_location(|_, at, value| (value - centres[at]) * scales[at]);
        let ridge = DMatrix::from_diagonal(&DVector::from_fn(centres.len(), |at, _| penalty(at)));
        let factor = (values.transpose() * &values + ridge).cholesky();
        Standardised {
            inverse: factor.expect("the penalty is positive").inverse(),
            centres,
            scales,
            values,
        }
    }

    fn fit(&self, targets: &[f64]) -> Linear {
        let pulls = self.values.tr_mul(&DVector::from_column_slice(targets));
        let weights = (&self.inverse * pulls).component_mul(&self.scales);
        Linear {
            intercept: mean(targets) - weights.dot(&self.centres),
            weights,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::learn::paired_z;

    #[test]
    fn held_out_scores_show_a_shift_and_do_not_flatter_noise() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut samples = Samples::from_fn(400, 60, |_, _| rng.random());
        let (model, held_out) = Linear::fit_paired(&samples, |_| 10.0);
        assert!(paired_z(&model.predict(&samples)) > 5.0);
        assert!(paired_z(&held_out).abs() < 3.0);
        samples.view_mut((200, 0), (200, 1)).add_scalar_mut(0.5);
        assert!(paired_z(&Linear::fit_paired(&samples, |_| 10.0).1) > 8.0);
    }
}
