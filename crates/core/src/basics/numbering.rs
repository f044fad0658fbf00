//! Which numbers were runs. A fleet that rests plays only some, and up to release 0.14.0 a new period skipped
//! some. So a difference of two numbers counts no runs.
//!
//! A number is called a rest only if no epoch can have played it. A change of the period begins with a commit, at a
//! run that nobody knows in advance. So the operator signs [bounds](Numbering::bound_change) on it, and a
//! station that was there [narrows them](Numbering::enter_epoch).

use alloc::vec::Vec;
use core::ops::{Range, RangeInclusive};

use num_integer::gcd;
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rest {
    /// That number.
    pub from: Run,
    /// It is 1 once the fleet rests no more.
    pub every: Run,
}

impl Numbering {
    /// That of a fleet with these `rests`.
    pub fn resting(rests: &[Rest]) -> Self {
        let (skips, rests) = (Vec::new(), rests.into());
        Numbering { skips, rests }
    }

    /// Notes a `rest`, in the place of all that it knew of the numbers from there on.
    fn rest(&mut self, rest: Rest) {
        self.rests.retain(|it| it.from < rest.from);
        if self.every_at(rest.from) != rest.every {
            self.rests.push(rest);
            self.rests
                .drain(..self.rests.len().saturating_sub(MOST_SKIPS));
        }
    }

    /// Notes that a fleet which plays one number in `old` will play one in `new`, from one of those that it
    /// `may_begin` with. Among those, a number is a run if it is one at either pace.
    pub fn bound_change(&mut self, (old, new): (Run, Run), may_begin: RangeInclusive<Run>) {
        let (earliest, latest) = may_begin.into_inner();
        for (from, every) in [(earliest, gcd(old, new)), (latest.max(earliest), new)] {
            self.rest(Rest { from, every });
        }
    }

    /// Goes on in an epoch that is in force `now`. What it knew of the numbers from `known_until` on gives way
    /// to the bounds that the epoch has `signed`.
    pub fn enter_epoch(&mut self, known_until: Run, signed: &Numbering, now: Rest) {
        let from = known_until.min(now.from);
        let every = signed.every_at(from);
        let later = signed.rests.iter().filter(|it| it.from > from).copied();
        let rests = [Rest { from, every }].into_iter().chain(later).chain([now]);
        rests.for_each(|it| self.rest(it));
    }

    fn every_at(&self, number: Run) -> Run {
        let rest = self.rests.iter().rfind(|it| it.from <= number);
        rest.map_or(1, |it| it.every)
    }

    /// The last run up to this `number`.
    pub fn last_up_to(&self, number: Run) -> Run {
        self.back(number + 1, RunCount(1))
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

    /// Adds what another station knows. Of two lists of rests, the one that has heard of the later change is right.
    pub fn merge(&mut self, other: Numbering) {
        other.skips.into_iter().for_each(|it| self.skip(it));
        if other.rests.last().map(|it| it.from) > self.rests.last().map(|it| it.from) {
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
        !number.is_multiple_of(self.every_at(number))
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

#[test]
fn no_station_takes_a_run_for_a_rest_and_one_that_was_there_knows_each_rest() {
    use rand::prelude::*;
    let rng = &mut SmallRng::seed_from_u64(2);
    let mut missed_changes = 0;
    for _ in 0..300 {
        let (mut signed, mut witness, mut visitor) = <(Numbering, Numbering, Numbering)>::default();
        let (mut runs, mut began, mut old, mut visited_until) = (Vec::new(), 0, 1, 0);
        for _ in 0..5 {
            let (earliest, every) = (
                began + rng.random_range(1..40),
                *[1, 1, 2, 3, 8].choose(rng).unwrap(),
            );
            let from = earliest + rng.random_range(0..=9);
            runs.extend((began..from).filter(|it| it % old == 0));
            signed.bound_change((old, every), earliest..=earliest + 9);
            witness.enter_epoch(from, &signed, Rest { from, every });
            assert_eq!(Vec::from_iter(witness.runs(0..from)), runs);
            if rng.random() {
                visitor.enter_epoch(visited_until, &signed, Rest { from, every });
                assert!(runs.iter().all(|&it| !visitor.rests_in(it)));
                visited_until = from;
            } else {
                missed_changes += usize::from(every != old);
            }
            assert!(runs.iter().all(|&it| !signed.rests_in(it)));
            assert_eq!(signed.every_at(earliest + 9), every);
            (began, old) = (from, every);
        }
    }
    assert!(missed_changes > 100);
}
