//! Describes each post, or each post in each window, to a learner that is the same for all of them.

use crate::features::{Axis, Family, Layout, Row, WINDOWS, pair_index};

/// What a question is asked of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cells {
    Posts,
    /// Post by post, and window by window within each.
    PostWindows,
}

impl Cells {
    /// The (post, window) of the cell at `index`.
    pub fn locate(self, index: usize) -> (usize, usize) {
        match self {
            Cells::Posts => (index, 0),
            Cells::PostWindows => (index / WINDOWS, index % WINDOWS),
        }
    }

    /// A row for each cell of one pool. No row says which cell it is, so that the learner can use
    /// only what was heard.
    pub fn describe(self, layout: &Layout, pool: &Row) -> Vec<Vec<f64>> {
        let along = |axis: Axis| {
            let families = Family::all().filter(move |family| family.axis() == axis);
            families.map(|family| &pool[layout.columns(family)])
        };
        let frames = &pool[layout.columns(Family::PostFrames)];
        let post_row = |post: usize| {
            let mut row = Vec::new();
            for values in along(Axis::Post) {
                row.extend([values[post] as f64, excess(values, post)]);
            }
            for values in along(Axis::Pair) {
                let others = (0..layout.posts).filter(|&other| other != post);
                let pairs = others.map(|other| values[pair_index(post, other)] as f64);
                row.extend([pairs.clone().sum::<f64>(), pairs.fold(0.0, f64::max)]);
            }
            row
        };
        let window_row = |cell: usize| {
            let (post, window) = self.locate(cell);
            let own = post * WINDOWS..(post + 1) * WINDOWS;
            let mut row = vec![excess(frames, post)];
            for values in along(Axis::PostWindow) {
                let column: Vec<u64> = values
                    .iter()
                    .copied()
                    .skip(window)
                    .step_by(WINDOWS)
                    .collect();
                let in_post = excess(&values[own.clone()], window);
                row.extend([in_post, in_post.abs(), excess(&column, post)]);
            }
            row
        };
        match self {
            Cells::Posts => (0..layout.posts).map(post_row).collect(),
            Cells::PostWindows => (0..layout.posts * WINDOWS).map(window_row).collect(),
        }
    }
}

/// By what share one value exceeds the mean of them all.
fn excess(values: &[u64], index: usize) -> f64 {
    let mean = values.iter().sum::<u64>() as f64 / values.len() as f64;
    (values[index] as f64 - mean) / mean.max(1.0)
}
