use anyhow::Result;
use forust_ml::objective::ObjectiveType;
use forust_ml::{GradientBooster, Matrix};

use super::{Samples, column, mean};

/// How many trees to grow, and how.
#[derive(Clone, Copy)]
pub(crate) struct TreeShape {
    pub trees: usize,
    pub depth: usize,
    pub learning_rate: f32,
    /// Rows for a regression, and at most a quarter of that for a classifier.
    pub min_leaf_weight: f32,
}

/// Gradient-boosted trees.
pub(crate) struct Trees {
    /// None when no column varied in training.
    booster: Option<GradientBooster>,
    columns: Vec<usize>,
    constant: f64,
}

impl Trees {
    /// Predicts the log-odds of a target of 1 against one of 0.
    pub fn classify(samples: &Samples, targets: &[f64], shape: TreeShape) -> Result<Self> {
        Self::fit(samples, targets, shape, ObjectiveType::LogLoss, 0.0)
    }

    pub fn regress(samples: &Samples, targets: &[f64], shape: TreeShape) -> Result<Self> {
        let usual = mean(targets);
        Self::fit(samples, targets, shape, ObjectiveType::SquaredLoss, usual)
    }

    pub fn predict(&self, samples: &Samples) -> Vec<f64> {
        match &self.booster {
            Some(booster) if !samples.is_empty() => {
                booster.predict(&matrix(&samples.select_columns(&self.columns)), true)
            }
            _ => vec![self.constant; samples.nrows()],
        }
    }

    fn fit(
        samples: &Samples,
        targets: &[f64],
        shape: TreeShape,
        objective: ObjectiveType,
        constant: f64,
    ) -> Result<Self> {
        let varies = |values: &[f64]| values.iter().any(|&value| value != values[0]);
        let columns: Vec<usize> = (0..samples.ncols())
            .filter(|&at| varies(targets) && varies(column(samples, at)))
            .collect();
        let mut booster = (!columns.is_empty()).then(|| {
            GradientBooster::default()
                .set_objective_type(objective)
                .set_iterations(shape.trees)
                .set_max_depth(shape.depth)
                .set_learning_rate(shape.learning_rate)
                .set_min_leaf_weight(shape.min_leaf_weight)
                .set_nbins(48)
                // The callers fit many models at once.
                .set_parallel(false)
        });
        if let Some(booster) = &mut booster {
            booster.fit_unweighted(&matrix(&samples.select_columns(&columns)), targets, None)?;
        }
        Ok(Trees {
            booster,
            columns,
            constant,
        })
    }
}

fn matrix(samples: &Samples) -> Matrix<'_, f64> {
    Matrix::new(samples.as_slice(), samples.nrows(), samples.ncols())
}
