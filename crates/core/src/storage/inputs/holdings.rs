//! Which inputs a ledger holds, by number. Totals cannot tell: two inputs may be equal, or cancel.

use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::{InputNumber, Run};

/// The list is part of every write, so it forgets all but so many sessions.
pub(crate) const MAX_SPANS: usize = 64;

/// The numbers of the inputs in a rover's tally.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// It lists every input with this first run or a later one.
    from: Run,
    spans: Vec<Span>,
    /// The last run to count the rover in each season that has closed, in ascending order.
    closed: Vec<Run>,
}

/// The inputs of one session that have a serial below `taken`, and a first run in `first..end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Span {
    #[serde(with = "postcard::fixint::le")]
    session: u64,
    taken: u64,
    first: Run,
    end: Run,
}

/// Numbers bear on no entry, vote or result.
impl Hash for Holdings {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl Holdings {
    /// Whether the input is held, if the list reaches back to it.
    pub(crate) fn holds(&self, first_run: Run, number: InputNumber) -> Option<bool> {
        let is_in = |span: &Span| {
            (span.first..span.end).contains(&first_run)
                && span.session == number.session
                && number.serial < span.taken
        };
        (first_run >= self.from).then(|| self.spans.iter().any(is_in))
    }

    /// The first run from which on it lists every input, and the end of every season.
    pub(crate) fn listed_from(&self) -> Run {
        self.from
    }

    /// The latest input of each session that may have one held with a first run in `first..=last`, if
    /// the list reaches back that far.
    pub(crate) fn latest_in(&self, first: Run, last: Run) -> Option<Vec<InputNumber>> {
        let spans = (self.spans.iter()).filter(|it| it.end > first && it.first <= last);
        let latest = spans.map(|it| InputNumber {
            session: it.session,
            serial: it.taken - 1,
        });
        (first >= self.from).then(|| latest.collect())
    }

    /// Each listed session that may have an input held with a first run in `first..=last`.
    pub(crate) fn sessions_in(&self, first: Run, last: Run) -> impl Iterator<Item = u64> {
        let spans = (self.spans.iter()).filter(move |it| it.end > first && it.first <= last);
        spans.map(|it| it.session)
    }

    pub(crate) fn has_session(&self, session: u64) -> bool {
        self.spans.iter().any(|it| it.session == session)
    }

    /// Notes that a season has closed, in which `run` was the last to count the rover.
    pub(crate) fn close_through(&mut self, run: Option<Run>) {
        (self.closed).extend(run.filter(|run| self.closed.last() < Some(run)));
    }

    /// The last run to count the held inputs of `first_run`, if their season has closed.
    pub(crate) fn closed_through(&self, first_run: Run) -> Option<Run> {
        self.closed.iter().copied().find(|&run| run >= first_run)
    }

    /// Notes the latest input that its session has taken. No span grows across the run `gap`, whose
    /// inputs are not held.
    pub(crate) fn note(&mut self, first_run: Run, number: InputNumber, gap: Option<Run>) {
        let (session, taken, end) = (number.session, number.serial + 1, first_run + 1);
        let goes_on = |it: &&mut Span| it.session == session && Some(it.end - 1) > gap;
        match self.spans.last_mut().filter(goes_on) {
            Some(span) => (span.taken, span.end) = (taken, end),
            None => self.spans.push(Span {
                session,
                taken,
                first: first_run,
                end,
            }),
        }
        // To forget a span is to forget its runs, so it stays while it shares one with the latest.
        while let Some(excess @ 1..) = self.spans.len().checked_sub(MAX_SPANS)
            && (self.spans[0].end <= self.spans[excess].first || excess > MAX_SPANS)
        {
            self.from = self.from.max(self.spans.remove(0).end);
        }
    }

    /// Has no first run be after `run`. Returns the sessions that had a later one.
    pub(crate) fn go_back(&mut self, run: Run) -> Vec<u64> {
        let later = self.spans.iter_mut().filter(|it| it.end > run + 1);
        let pull = |span: &mut Span| {
            (span.first, span.end) = (span.first.min(run), run + 1);
            span.session
        };
        later.map(pull).collect()
    }

    /// Has no first run be before `run`.
    pub(crate) fn put_off(&mut self, run: Run) {
        for span in &mut self.spans {
            (span.first, span.end) = (span.first.max(run), span.end.max(run + 1));
        }
    }

    /// Says nothing more of the inputs whose first run is before `run`.
    pub(crate) fn forget_before(&mut self, run: Run) {
        self.from = self.from.max(run);
        self.spans.retain(|it| it.end > run);
    }

    /// The inputs of `self` whose first run is before `run`, and those of `later` from it on.
    pub(crate) fn joined(&self, run: Run, later: &Holdings) -> Holdings {
        let before = self.spans.iter().map(|&it| Span {
            end: it.end.min(run),
            ..it
        });
        let after = later.spans.iter().map(|&it| Span {
            first: it.first.max(run),
            ..it
        });
        Holdings {
            from: match later.from <= run {
                true => self.from.min(run),
                false => later.from,
            },
            spans: before.chain(after).filter(|it| it.first < it.end).collect(),
            closed: self.closed.clone(),
        }
    }
}
