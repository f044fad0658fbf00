//! Two meshes' runs as one table of features.

use std::collections::BTreeMap;
use std::ops::Range;

use nalgebra::DMatrix;
use quiet_mesh_core::StationId;

use crate::features::details::{Axis, FAMILIES};
use crate::features::readings::{EVENTS, LOGARITHMS, MEANINGS, read};
use crate::features::{Failure, Groups, Heard, PARTS};
use crate::learn::{Samples, from_rows};

/// One number that the rival takes from every run.
#[derive(Clone, Debug)]
pub(crate) struct Feature {
    pub meaning: &'static str,
    /// The posts that it is about, by index. None means all of them.
    pub posts: Vec<usize>,
    /// Which model reads it: a cluster's, by a post of it, or past those, a family of details'.
    pub model: usize,
    pub is_logarithm: bool,
    /// Whether it is 1 when something happened, and otherwise 0.
    pub is_event: bool,
}

/// The features of runs like `run`, in order.
pub(crate) fn features(groups: &Groups, run: &Heard) -> Vec<Feature> {
    let mut features = Vec::new();
    for posts in &groups.all {
        let meanings = MEANINGS[posts.len() - 1].iter().enumerate();
        features.extend(meanings.map(|(at, meaning)| Feature {
            meaning,
            posts: posts.clone(),
            model: groups.cluster[posts[0]],
            is_logarithm: LOGARITHMS[posts.len() - 1].contains(&at),
            is_event: EVENTS[posts.len() - 1].contains(&at),
        }));
    }
    for (family, (values, &(axis, meaning))) in run.details.iter().zip(FAMILIES).enumerate() {
        features.extend((0..values.len()).map(|at| Feature {
            meaning,
            posts: match axis {
                Axis::Posts(each) => vec![at / each],
                Axis::Bins(_) | Axis::Positions => Vec::new(),
            },
            model: groups.posts() + family,
            is_logarithm: false,
            is_event: false,
        }));
    }
    features
}

/// A row for each of some runs of mesh A, and then likewise of B.
pub(crate) struct Table<'a> {
    /// A column for each feature.
    pub readings: Samples,
    pub failures: Vec<&'a [Failure]>,
}

impl<'a> Table<'a> {
    pub fn of(groups: &Groups, meshes: [&'a [Heard]; 2], runs: Range<usize>) -> Self {
        let row = |run: &Heard| {
            let mut row = Vec::new();
            (0..groups.all.len()).for_each(|group| read(groups, &run.counts, group, &mut row));
            row.extend(run.details.iter().flatten());
            row
        };
        let runs = || meshes.iter().flat_map(|mesh| &mesh[runs.clone()]);
        Table {
            readings: from_rows(&runs().map(row).collect::<Vec<_>>()),
            failures: runs().map(|run| &run.failures[..]).collect(),
        }
    }

    /// For each relay that fails in range of `posts`, two columns: the share of each run for
    /// which it is down, and whether at the end.
    fn downtime(&self, posts: &[usize]) -> BTreeMap<(StationId, bool), Vec<f64>> {
        let mut columns = BTreeMap::new();
        for (row, failures) in self.failures.iter().enumerate() {
            for it in failures.iter().filter(|it| posts.contains(&it.post)) {
                let share = f64::from(it.parts.count_ones()) / PARTS as f64;
                for (at_end, value) in [(false, share), (true, (it.parts >> (PARTS - 1)).into())] {
                    let column = columns.entry((it.station, at_end));
                    column.or_insert_with(|| vec![0.0; self.failures.len()])[row] = value;
                }
            }
        }
        columns
    }
}

/// Both tables' readings, less what the fence's failures do to them in either mesh, as a line
/// through the first table has it. That takes out most of the noise, and where a failure bares one
/// mesh's rovers, it makes the other's silence count as much.
pub(crate) fn allowing_for_failures(features: &[Feature], tables: [&Table; 2]) -> [Samples; 2] {
    const PENALTY: f64 = 0.3;
    let mut sets = tables.map(|it| it.readings.clone());
    let mut first = 0;
    for group in features.chunk_by(|a, b| a.posts == b.posts) {
        let downtime = tables.map(|it| it.downtime(&group[0].posts));
        if !downtime[0].is_empty() {
            let [seen, new] = [0, 1].map(|set| {
                let mut causes = Samples::zeros(sets[set].nrows(), downtime[0].len());
                for (mut column, key) in causes.column_iter_mut().zip(downtime[0].keys()) {
                    if let Some(values) = downtime[set].get(key) {
                        column.copy_from_slice(values);
                    }
                }
                causes
            });
            let means = seen.row_mean();
            let centred = seen
                .map_with_location(|_, at, it| it - means[at])
                .transpose();
            let ridge = DMatrix::from_diagonal_element(means.len(), means.len(), PENALTY);
            let scatter = (&centred * &seen + ridge).cholesky();
            let pulls = centred * sets[0].columns(first, group.len());
            let effects = scatter.expect("the penalty is positive").solve(&pulls);
            for (set, causes) in sets.iter_mut().zip([seen, new]) {
                set.columns_mut(first, group.len())
                    .gemm(-1.0, &causes, &effects, 1.0);
            }
        }
        first += group.len();
    }
    sets
}
