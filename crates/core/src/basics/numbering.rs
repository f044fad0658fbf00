//! Which numbers were runs. Up to release 0.14.0 a new period skipped some, so in a fleet's past a difference
//! of two numbers counts no runs.

use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Run;

/// Older skips are forgotten, and their numbers then count as runs.
const MOST_SKIPS: usize = if super::IS_SMALL { 4 } else { 64 };

/// So many runs. Only a [`Numbering`] leads from this to a run's number, or back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunCount(pub u64);

/// The numbers that are known to have been given to no run: ascending, apart, and none empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering(Vec<Range<Run>>);

impl Numbering {
    /// Notes that no run had these `numbers`.
    pub fn skip(&mut self, mut numbers: Range<Run>) {
        if numbers.is_empty() {
            return;
        }
        let first = self.0.partition_point(|it| it.end < numbers.start);
        let last = self.0.partition_point(|it| it.start <= numbers.end);
        for met in self.0.drain(first..last) {
            numbers = met.start.min(numbers.start)..met.end.max(numbers.end);
        }
        self.0.insert(first, numbers);
        self.0.drain(..self.0.len().saturating_sub(MOST_SKIPS));
    }

    /// Adds what another station knows.
    pub fn merge(&mut self, other: Numbering) {
        other.0.into_iter().for_each(|it| self.skip(it));
    }

    /// Forgets the skips that reach `run`, from which an epoch has every number.
    pub fn forget_from(&mut self, run: Run) {
        self.0.retain(|it| it.end <= run);
    }

    /// Notes that a run had this `number` after all, and so had those before it in its skip.
    pub fn note_played(&mut self, number: Run) {
        for skip in self.0.iter_mut().filter(|it| it.contains(&number)) {
            skip.start = number + 1;
        }
        self.0.retain(|it| !it.is_empty());
    }

    /// Whether no run had this `number`.
    pub fn skips(&self, number: Run) -> bool {
        self.0.iter().any(|it| it.contains(&number))
    }

    /// The stretches of runs among `numbers`.
    pub fn stretches(&self, numbers: Range<Run>) -> impl DoubleEndedIterator<Item = Range<Run>> {
        let stretch = move |place: usize| {
            let start = place.checked_sub(1).map_or(0, |it| self.0[it].end);
            let end = self.0.get(place).map_or(Run::MAX, |it| it.start);
            start.max(numbers.start)..end.min(numbers.end)
        };
        (0..=self.0.len()).map(stretch).filter(|it| !it.is_empty())
    }

    /// The runs among `numbers`.
    pub fn runs(&self, numbers: Range<Run>) -> impl DoubleEndedIterator<Item = Run> {
        self.stretches(numbers).flatten()
    }

    /// How many those are.
    pub fn count(&self, numbers: Range<Run>) -> RunCount {
        RunCount(self.stretches(numbers).map(|it| it.end - it.start).sum())
    }

    /// The first of the last `count` runs before `run`, or 0 if there are fewer.
    pub fn back(&self, run: Run, RunCount(mut count): RunCount) -> Run {
        for stretch in self.stretches(0..run).rev() {
            if count <= stretch.end - stretch.start {
                return stretch.end - count;
            }
            count -= stretch.end - stretch.start;
        }
        0
    }
}

#[test]
fn it_agrees_with_a_list_of_the_runs() {
    use rand::prelude::*;
    let rng = &mut SmallRng::seed_from_u64(1);
    for _ in 0..300 {
        let (mut numbering, mut runs) = (Numbering::default(), Vec::from_iter(0..60));
        for _ in 0..4 {
            let start = rng.random_range(0..50);
            let skipped = start..start + rng.random_range(0..9);
            runs.retain(|it| !skipped.contains(it));
            numbering.skip(skipped);
        }
        let now = rng.random_range(0..60);
        assert_eq!(numbering.skips(now), !runs.contains(&now));
        runs.retain(|&it| it < now);
        assert_eq!(Vec::from_iter(numbering.runs(0..now)), runs);
        for (count, &run) in (1..).map(RunCount).zip(runs.iter().rev()) {
            assert_eq!(
                (numbering.back(now, count), numbering.count(run..now)),
                (run, count)
            );
        }
    }
}
