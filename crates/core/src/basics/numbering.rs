//! Which numbers were runs. A fleet that rests plays only some, and up to release 0.14.0 a new period skipped
//! some. So a difference of two numbers counts no runs.

use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Run;

/// Older skips are forgotten, and their numbers then count as runs.
const MOST_SKIPS: usize = if super::IS_SMALL { 4 } else { 64 };

/// So many runs. Only a [`Numbering`] leads from this to a run's number, or back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunCount(pub u64);

/// The numbers that are known to have been given to no run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Numbering {
    /// Ascending, apart, and none empty.
    skips: Vec<Range<Run>>,
    /// Ascending. They are stored and sent apart, since earlier releases know only the skips.
    #[serde(skip)]
    pub rests: Vec<Rest>,
}

/// From one number until the next rest begins, only those were runs that `every` divides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rest {
    /// That number.
    pub from: Run,
    /// It is 1 once the fleet rests no more.
    pub every: Run,
}

impl Numbering {
    /// Notes a `rest`, unless that is the one in force. Returns whether it has.
    pub fn rest(&mut self, rest: Rest) -> bool {
        let is_news = self.rests.last().map_or(1, |it| it.every) != rest.every;
        if is_news {
            self.rests.retain(|it| it.from < rest.from);
            self.rests.push(rest);
            self.rests
                .drain(..self.rests.len().saturating_sub(MOST_SKIPS));
        }
        is_news
    }

    /// Notes that no run had these `numbers`.
    pub fn skip(&mut self, mut numbers: Range<Run>) {
        if numbers.is_empty() {
            return;
        }
        let first = self.skips.partition_point(|it| it.end < numbers.start);
        let last = self.skips.partition_point(|it| it.start <= numbers.end);
        for met in self.skips.drain(first..last) {
            numbers = met.start.min(numbers.start)..met.end.max(numbers.end);
        }
        self.skips.insert(first, numbers);
        self.skips
            .drain(..self.skips.len().saturating_sub(MOST_SKIPS));
    }

    /// Adds what another station knows.
    pub fn merge(&mut self, other: Numbering) {
        other.skips.into_iter().for_each(|it| self.skip(it));
        if other.rests.len() > self.rests.len() {
            self.rests = other.rests;
        }
    }

    /// Forgets the skips that reach `run`, from which an epoch has every number.
    pub fn forget_from(&mut self, run: Run) {
        self.skips.retain(|it| it.end <= run);
    }

    /// Notes that a run had this `number` after all, and so had those before it in its skip.
    pub fn note_played(&mut self, number: Run) {
        for skip in self.skips.iter_mut().filter(|it| it.contains(&number)) {
            skip.start = number + 1;
        }
        self.skips.retain(|it| !it.is_empty());
    }

    /// Whether the fleet rested through this `number`.
    pub fn rests_in(&self, number: Run) -> bool {
        let rest = self.rests.iter().rfind(|it| it.from <= number);
        rest.is_some_and(|it| !number.is_multiple_of(it.every))
    }

    /// Whether no run had this `number`.
    pub fn skips(&self, number: Run) -> bool {
        self.skips.iter().any(|it| it.contains(&number)) || self.rests_in(number)
    }

    /// The stretches of runs among `numbers`.
    pub fn stretches(&self, numbers: Range<Run>) -> impl DoubleEndedIterator<Item = Range<Run>> {
        let stretch = move |place: usize| {
            let start = place.checked_sub(1).map_or(0, |it| self.skips[it].end);
            let end = self.skips.get(place).map_or(Run::MAX, |it| it.start);
            start.max(numbers.start)..end.min(numbers.end)
        };
        let played = move |(within, place): (Range<Run>, usize)| {
            let rest = place.checked_sub(1).map(|it| self.rests[it]);
            let (from, every) = rest.map_or((0, 1), |it| (it.from, it.every.max(1)));
            let end = self.rests.get(place).map_or(Run::MAX, |it| it.from);
            let (start, end) = (from.max(within.start), end.min(within.end));
            let parts = if every == 1 {
                0..1
            } else {
                start.div_ceil(every)..end.div_ceil(every)
            };
            parts.map(move |it| {
                if every == 1 {
                    start..end
                } else {
                    it * every..it * every + 1
                }
            })
        };
        let by_rest =
            move |it: Range<Run>| (0..=self.rests.len()).map(move |place| (it.clone(), place));
        let all = (0..=self.skips.len())
            .map(stretch)
            .flat_map(by_rest)
            .flat_map(played);
        all.filter(|it| !it.is_empty())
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
        let (from, every) = (rng.random_range(0..40), rng.random_range(1..4));
        runs.retain(|it| !(from..from + 15).contains(it) || it % every == 0);
        numbering.rest(Rest { from, every });
        numbering.rest(Rest {
            from: from + 15,
            every: 1,
        });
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
