//! Every station's inputs as of one committed run after another.

use std::collections::{BTreeMap, HashMap};

use crate::facts::{Decision, Facts, Input};
use crate::standing::Standing;
use crate::{OfferedChange, Run, StationId};

/// The least and the most that a value can be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Span {
    pub least: i128,
    pub most: i128,
}

/// A reading that may never have been set. It is in doubt even if it was set to 0.
const UNSET: Span = Span { least: 0, most: 1 };

/// An input that may or may not count.
pub(crate) struct Doubt<'a> {
    pub input: &'a Input,
    pub from: Run,
    /// Whether it was never answered, so that a run which leaves it out binds no later run.
    pub may_land_late: bool,
    /// What the sums so far have shown.
    pub counted: Option<bool>,
}

impl Doubt<'_> {
    pub fn bears_on(&self, run: Run, decision: &Decision) -> bool {
        self.from <= run && decision.counts(self.input.station)
    }
}

pub(crate) struct Ledger<'a> {
    /// The inputs that are not yet due, by the first run that can count them.
    waiting: BTreeMap<Run, Vec<(&'a Input, Standing)>>,
    /// Each field's values from the inputs that must count. A doubtful reading widens its span.
    owed: HashMap<(StationId, &'a str), Span>,
    /// The additions and corrections in those values, with their first runs.
    totalled: Vec<(&'a Input, Run)>,
    /// The doubtful inputs that are due.
    pub doubts: Vec<Doubt<'a>>,
}

impl<'a> Ledger<'a> {
    pub fn new(facts: &'a Facts, standings: &[Standing]) -> Self {
        let mut waiting: BTreeMap<Run, Vec<_>> = BTreeMap::new();
        for (input, &standing) in facts.inputs.iter().zip(standings) {
            if let Standing::Owed(run) | Standing::AtRisk(run) | Standing::Unanswered(run) =
                standing
            {
                waiting.entry(run).or_default().push((input, standing));
            }
        }
        Ledger {
            waiting,
            owed: HashMap::new(),
            totalled: Vec::new(),
            doubts: Vec::new(),
        }
    }

    /// Takes in the inputs that `run` can count.
    pub fn advance_to(&mut self, run: Run) {
        while let Some(due) = self.waiting.first_entry().filter(|due| *due.key() <= run) {
            let (from, inputs) = due.remove_entry();
            for (input, standing) in inputs {
                self.take(input, standing, from);
            }
        }
    }

    /// Takes off the tallies what the seasons before run `start` counted. `last_told` is the last told run
    /// that had a station as a member, and `last_untold` the last that may have, though nobody told it.
    pub fn close_season(
        &mut self,
        start: Run,
        last_told: impl Fn(StationId) -> Option<Run>,
        last_untold: impl Fn(StationId) -> Option<Run>,
    ) {
        self.advance_to(start.saturating_sub(1));
        let was_counted = |input: &Input, from| Some(from) <= last_told(input.station);
        // An unanswered input that no sum has shown may have landed since.
        self.doubts.retain(|it| {
            let is_settled = !it.may_land_late || it.counted.is_some();
            let is_total = it.input.change.amount().is_some();
            !(is_total && is_settled && was_counted(it.input, it.from))
        });
        for (input, from) in std::mem::take(&mut self.totalled) {
            // A correction goes on only if it corrects inputs that go on too.
            let is_correction = matches!(input.change, OfferedChange::Subtract(_));
            let is_in_doubt = Some(from) <= last_untold(input.station) || is_correction;
            if !was_counted(input, from) && !is_in_doubt {
                self.totalled.push((input, from));
                continue;
            }
            let span = self.owed.entry((input.station, &input.field)).or_default();
            let amount = input.change.amount().unwrap_or_default();
            (span.least, span.most) = (span.least - amount, span.most - amount);
            if !was_counted(input, from) {
                self.take(input, Standing::AtRisk(from), from);
            }
        }
    }

    /// The first run that can count an input that has not been taken in.
    pub fn next_due(&self) -> Option<Run> {
        self.waiting.keys().next().copied()
    }

    fn take(&mut self, input: &'a Input, standing: Standing, from: Run) {
        let field = (input.station, input.field.as_str());
        match (input.change, input.change.amount(), standing) {
            (_, Some(amount), Standing::Owed(_)) => {
                let span = self.owed.entry(field).or_default();
                span.least += amount;
                span.most += amount;
                self.totalled.push((input, from));
            }
            (OfferedChange::Set(value), _, Standing::Owed(_)) => {
                let (least, most) = (value.into(), value.into());
                self.owed.insert(field, Span { least, most });
            }
            (_, None, Standing::Owed(_)) => _ = self.owed.remove(&field),
            (change, None, Standing::AtRisk(_)) => {
                self.owed.entry(field).or_insert(UNSET).may_read(change);
            }
            _ => self.doubts.push(Doubt {
                input,
                from,
                may_land_late: matches!(standing, Standing::Unanswered(_)),
                counted: None,
            }),
        }
    }

    /// A field's value from the inputs that must count.
    pub fn owed(&self, station: StationId, field: &str) -> Span {
        self.owed
            .get(&(station, field))
            .copied()
            .unwrap_or_default()
    }

    /// A field's value at every station that has had an input to it, doubts included.
    pub fn spans(&self, field: &str) -> HashMap<StationId, Span> {
        let owed = self.owed.iter().filter(|((_, name), _)| *name == field);
        let mut spans: HashMap<_, _> = owed.map(|(&(station, _), &span)| (station, span)).collect();
        for doubt in self.doubts.iter().filter(|d| d.input.field == field) {
            let (change, amount) = (doubt.input.change, doubt.input.change.amount());
            let span = spans.entry(doubt.input.station);
            let span = span.or_insert(amount.map_or(UNSET, |_| Span::default()));
            match (amount, doubt.counted) {
                (_, Some(false)) => {}
                (None, _) => span.may_read(change),
                (Some(amount), counted) => {
                    span.least += counted.map_or(amount.min(0), |_| amount);
                    span.most += counted.map_or(amount.max(0), |_| amount);
                }
            }
        }
        spans
    }
}

impl Span {
    /// Allows for a change to a reading that may have been made.
    fn may_read(&mut self, change: OfferedChange) {
        match change {
            OfferedChange::Set(value) => self.widen(value.into()),
            _ => self.cover(UNSET),
        }
    }

    pub fn cover(&mut self, other: Span) {
        self.widen(other.least);
        self.widen(other.most);
    }

    pub fn widen(&mut self, value: i128) {
        self.least = self.least.min(value);
        self.most = self.most.max(value);
    }
}
