//! The decisions that a rover keeps for those who missed them, and those that it has missed.
//!
//! A rover asks with its entry. Listeners echo that to its neighbours, who answer at once, and the acceptors
//! repeat the asks to the fleet. In the next run each holder offers the oldest of them as one blob. Relays keep none.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::ops::Range;

use crate::fence::frames::Ask;
use crate::snapshot::decision::PackedDecision;
use crate::wire::mix::mix;
use crate::{KEPT_RUNS, LEARNABLE_RUNS, Numbering, Run, RunCount};

/// An ask that so many runs leave unanswered gives way to any other, and is then made half as often.
/// Mostly its runs have aborted everywhere.
const PATIENCE: u8 = 4;

/// But it is made at least once in 2 to this power of runs.
const MOST_DOUBLINGS: u8 = 4;

#[derive(Clone, Default)]
pub(super) struct Archive {
    /// None is one that the rover has, but that is too long to pass on.
    decisions: BTreeMap<Run, Option<PackedDecision>>,
    /// Each with the runs in which it was asked for in vain.
    sought: BTreeMap<Run, u8>,
    /// The first of which its store has a record, or that its id has missed.
    first_run: Option<Run>,
    /// The first of the epoch.
    pub epoch_from: Run,
    now: Option<Run>,
    pub numbering: Numbering,
    /// The runs that it has begun, up to 255.
    runs: u8,
    /// The run in which its ask last had a turn, and whether that was for a [backlog](Self::backlog).
    last_turn: Option<(Run, bool)>,
}

impl Ask {
    /// Only a skip makes an age this great. What it has beyond is a count of runs, for those who know of that.
    const FAR: Run = 1 << (u16::BITS - 1);

    fn age_of(first: Run, now: Run, numbering: &Numbering) -> Option<u16> {
        let age = match now - first {
            near @ ..Self::FAR => near,
            _ => Self::FAR + numbering.count(first..now).0,
        };
        age.try_into().ok()
    }

    pub fn runs(self, now: Run, numbering: &Numbering) -> Range<Run> {
        let first = match Run::from(self.age).checked_sub(Self::FAR) {
            Some(count) => numbering.back(now, RunCount(count)),
            None => now.saturating_sub(self.age.into()),
        };
        first..first + Run::from(self.count)
    }

    /// Those and the earlier ones, from the latest stretch back.
    pub fn stretches(self, now: Run, numbering: &Numbering) -> Vec<Range<Run>> {
        let mut stretches = Vec::from([self.runs(now, numbering)]);
        let earlier = (0..Self::EARLIER_BITS).zip((0..stretches[0].start).rev());
        for (_, run) in earlier.filter(|(bit, _)| self.earlier >> bit & 1 == 1) {
            match stretches.last_mut().filter(|it| it.start == run + 1) {
                Some(it) => it.start = run,
                None => stretches.push(run..run + 1),
            }
        }
        stretches
    }
}

impl Archive {
    pub fn start_run(&mut self, now: Run) {
        self.runs = self.runs.saturating_add(1);
        self.seek(now);
        while self.decisions.range(..now).count() > KEPT_RUNS as usize {
            self.decisions.pop_first();
        }
    }

    /// A skip that is proven late brings earlier runs back within reach.
    pub fn hold_numbering(&mut self, numbering: &Numbering) {
        self.numbering = numbering.clone();
        self.sought.retain(|&run, _| !numbering.skips(run));
        self.now.take().inspect(|&now| self.seek(now));
    }

    /// Seeks from `run` on, unless it already seeks earlier ones.
    pub fn seek_from(&mut self, run: Run) {
        if self.first_run.is_none_or(|it| run < it) {
            self.first_run = Some(run);
            self.now.take().inspect(|&now| self.seek(now));
        }
    }

    /// A new or wiped rover seeks only those that it is owed at its start, and any later.
    fn seek(&mut self, now: Run) {
        let [owed, oldest] =
            [LEARNABLE_RUNS, KEPT_RUNS].map(|it| self.numbering.back(now, RunCount(it)));
        let given = self.first_run.map_or(owed, |it| it.min(owed));
        let first = self.now.replace(now).unwrap_or(given).max(oldest);
        for run in self.numbering.runs(first..now) {
            (self.sought).extend((!self.decisions.contains_key(&run)).then_some((run, 0)));
        }
        self.sought = self.sought.split_off(&oldest);
    }

    pub fn get(&self, run: Run) -> Option<&PackedDecision> {
        self.decisions.get(&run)?.as_ref()
    }

    pub fn has(&self, run: Run) -> bool {
        self.decisions.contains_key(&run)
    }

    pub fn seeks(&self, run: Run) -> bool {
        self.sought.contains_key(&run)
    }

    /// A decision that is too long to pass on is None.
    pub fn keep(&mut self, run: Run, decision: Option<PackedDecision>) {
        self.sought.remove(&run);
        self.decisions.insert(run, decision);
    }

    /// The latest stretch of the runs that it has asked for least.
    pub fn ask(&self) -> Option<Ask> {
        let level = |run| self.sought.get(&run).map(|it| it / PATIENCE);
        let least_asked = || (self.sought.keys().copied().rev()).min_by_key(|&it| level(it));
        let last = (self.backlog().or_else(|| self.end_in_turn())).or_else(least_asked)?;
        // The stretch that gave way to a backlog goes with the next, or each visit would leave one behind.
        let joins = |run: Run| self.last_turn == Some((run, true)) && level(run - 1) == level(last);
        let first = (0..=last)
            .rev()
            .take_while(|&it| level(it) == level(last) || joins(it))
            .last()?;
        // One that is too long for an ask may be of skipped numbers, as the results after them would show.
        let is_split = last - first >= u8::MAX.into() && self.epoch_from <= last;
        let first = first.max(if is_split { self.epoch_from } else { 0 });
        let earlier = self
            .sought
            .range(first.saturating_sub(Ask::EARLIER_BITS.into())..first);
        let ask = Ask {
            earlier: earlier.map(|(run, _)| 1 << (first - 1 - run)).sum(),
            age: Ask::age_of(first, self.now?, &self.numbering)?,
            count: (last + 1 - first).try_into().unwrap_or(u8::MAX),
        };
        // A long result needs several runs in a row.
        let spell = self.now? / Run::from(PATIENCE);
        (spell.is_multiple_of(1 << level(last)?.min(MOST_DOUBLINGS))).then_some(ask)
    }

    /// A start has forgotten its last turn. If the last run that it `was_in` was a visit of one run, it has left the
    /// run before that unlearned only if the turn went to a backlog.
    pub fn recall_turn(&mut self, was_in: impl Fn(&PackedDecision) -> bool) -> Option<()> {
        (self.runs == 1).then_some(())?;
        let (&last, decision) = self.decisions.last_key_value()?;
        let before = last.checked_sub(1)?;
        let is_visit = was_in(decision.as_ref()?) && !self.get(before).is_some_and(was_in);
        self.last_turn = is_visit.then(|| (last, self.seeks(before)));
        Some(())
    }

    /// The latest run that it still sought when it last went out of reach. A rover that comes for single
    /// runs has a fresh stretch each time, so this goes first at every other return.
    fn backlog(&self) -> Option<Run> {
        let (left_at, was_backlog) = self.last_turn?;
        (!was_backlog && left_at + 1 < self.now?).then_some(())?;
        let older = self.sought.range(..left_at).rev();
        let mut older = older.filter_map(|(&run, &in_vain)| (in_vain < PATIENCE).then_some(run));
        if self.runs > 1 {
            return older.next();
        }
        // A start does not know which it has asked for in vain.
        let mut ends = older.filter(|it| !self.seeks(it + 1));
        let lot = mix(self.now?, 0).checked_rem(ends.clone().count() as u64)?;
        ends.nth(lot as usize)
    }

    /// A restart or a new epoch clears what it has asked for, and may come before its patience ends. So
    /// until then its stretches take turns by the run's number, unless the latest is fresh.
    fn end_in_turn(&self) -> Option<Run> {
        let (now, latest) = (self.now?, *self.sought.keys().next_back()?);
        (self.runs <= PATIENCE && latest + Run::from(PATIENCE) < now).then_some(())?;
        let may_split = self.sought.len() > u8::MAX.into();
        let is_end = |it: &Run| !self.seeks(it + 1) || may_split && it + 1 == self.epoch_from;
        let mut ends = self.sought.keys().copied().filter(is_end);
        let count = ends.clone().count() as Run;
        // The order shifts with each round, so that no regular sleep misses one stretch for good.
        ends.nth(((now + now / count) % count) as usize)
    }

    /// Notes that these `stretches` were asked for, and whether one of their runs `is_coming`. That keeps
    /// the first in demand, and with it the same ask.
    pub fn note_asked(&mut self, stretches: &[Range<Run>], is_coming: bool) {
        self.last_turn = self.now.map(|now| (now, self.backlog().is_some()));
        for runs in stretches
            .iter()
            .take(if is_coming { 1 } else { usize::MAX })
        {
            for (_, in_vain) in self.sought.range_mut(runs.clone()) {
                *in_vain = in_vain.saturating_add(1) * u8::from(!is_coming);
            }
        }
    }
}
