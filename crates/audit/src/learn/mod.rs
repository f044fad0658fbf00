//! The learners and statistics, each over a library.

mod linear;
mod stats;
mod trees;

pub(crate) use linear::Linear;
pub use stats::Score;
pub(crate) use stats::{
    chance_interval, correlation, halves, mean, median, paired_z, variance, z_threshold,
};
pub(crate) use trees::{TreeShape, Trees};

/// A row for each example and a column for each feature.
pub(crate) type Samples = nalgebra::DMatrix<f64>;

/// The table of `rows`, which must be equally long.
pub(crate) fn from_rows(rows: &[impl AsRef<[f32]>]) -> Samples {
    let width = rows.first().map_or(0, |row| row.as_ref().len());
    Samples::from_fn(rows.len(), width, |row, at| rows[row].as_ref()[at].into())
}

/// The table of `columns`, of which there is at least one.
pub(crate) fn from_columns(columns: &[impl AsRef<[f64]>]) -> Samples {
    let values = columns.iter().flat_map(|it| it.as_ref().iter().copied());
    Samples::from_iterator(columns[0].as_ref().len(), columns.len(), values)
}

/// One feature's value in every example.
pub(crate) fn column(samples: &Samples, index: usize) -> &[f64] {
    &samples.as_slice()[index * samples.nrows()..][..samples.nrows()]
}
