//! A rover's own input, as formats 5 to 9 kept it: its last entry, and the later changes of each run.

use anyhow::Result;
use quiet_mesh_core::{Change, Field, FieldKind, Run};
use serde::Deserialize;

use crate::records::Value;

/// A session, which is one start of the station, and how many inputs that took before this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct Number {
    pub session: u64,
    pub serial: u64,
}

/// An entry, or a row. It holds the inputs whose first run is at most `run`.
#[derive(Clone, Debug, Default, Deserialize)]
pub(crate) struct Stamped {
    pub term: Run,
    pub run: Option<Run>,
    /// Less any zeros at the end.
    pub values: Vec<u32>,
}

/// The net effect on each field of the inputs that share a first run, or a stretch of recovery.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Batch {
    pub first_run: Run,
    pub claimed_through: Option<Run>,
    pub changes: Vec<Option<Change>>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub(crate) struct Season {
    pub number: u32,
    pub from: Option<Run>,
}

/// The numbers of the inputs in a tally.
#[derive(Clone, Debug, Default, Deserialize)]
pub(crate) struct Holdings {
    /// It lists every input with this first run or a later one.
    pub from: Run,
    pub spans: Vec<Span>,
    /// The last run to count the rover in each season that has closed.
    pub closed: Vec<Run>,
}

/// The inputs of one session that have a serial below `taken`, and a first run in `first..end`.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Span {
    #[serde(with = "postcard::fixint::le")]
    pub session: u64,
    pub taken: u64,
    pub first: Run,
    pub end: Run,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Ledger {
    pub anchor: Stamped,
    pub batches: Vec<Batch>,
    pub season: Season,
    /// The last entry that is known to have counted, with no tallies once their season is closed.
    pub counted: Stamped,
    /// The first run with which each reading was last given.
    pub readings: Vec<(Run, bool)>,
    /// The run after the last recovery.
    pub unbroken_from: Run,
    /// Up to format 6 a rover entered a run before it saved that entry.
    pub may_lack_entry: bool,
    pub holdings: Holdings,
    pub void: Vec<(Run, Number)>,
}

impl Stamped {
    /// Whether this is `other` with later inputs, and not the work of an owner that it displaced.
    pub fn extends(&self, other: &Stamped) -> bool {
        self.run > other.run && self.term >= other.term
    }
}

impl Holdings {
    /// Whether the input is held, if the list reaches back to it.
    pub fn holds(&self, first_run: Run, number: Number) -> Option<bool> {
        let is_in = |span: &Span| {
            (span.first..span.end).contains(&first_run)
                && span.session == number.session
                && number.serial < span.taken
        };
        (first_run >= self.from).then(|| self.spans.iter().any(is_in))
    }

    /// The last run to count the held inputs of `first_run`, if their season has closed.
    pub fn closed_through(&self, first_run: Run) -> Option<Run> {
        self.closed.iter().copied().find(|&run| run >= first_run)
    }
}

impl Ledger {
    /// That of format 6 or later.
    pub fn read(value: &mut Value) -> Result<Self> {
        type Dents = Vec<(Run, Run, Vec<Option<(i64, i64)>>)>;
        type Open = Vec<(Run, Option<Number>)>;
        type Origins = Vec<Option<([u8; 16], Option<Number>)>>;
        let (anchor, batches, season, mut counted, _): (_, _, _, Stamped, Dents) = value.part()?;
        let (readings, unbroken_from, holdings) = value.part()?;
        if value.format == 7 {
            let _first_entries: Vec<Stamped> = value.part()?;
        }
        let (may_lack_entry, _, void, _, _keys_run): (bool, Open, _, Origins, Run) =
            value.since(7)?;
        let _replaced_through: Option<Run> = value.since(9)?;
        let may_lack_entry = may_lack_entry || value.format == 6;
        // An upgrade from format 5 made that up.
        if may_lack_entry && counted.values.is_empty() {
            counted.run = None;
        }
        Ok(Ledger {
            may_lack_entry,
            anchor,
            batches,
            season,
            counted,
            readings,
            unbroken_from,
            holdings,
            void,
        })
    }

    /// That of format 5, which knew no numbers.
    pub fn unnumbered(anchor: Stamped, batches: Vec<Batch>, season: Season) -> Self {
        let mut ledger = Ledger {
            unbroken_from: anchor.term,
            may_lack_entry: true,
            anchor,
            batches,
            season,
            ..Ledger::default()
        };
        ledger.holdings.from = Run::MAX;
        ledger
    }

    /// The input as `run` counts it.
    pub fn totals_through(&self, run: Option<Run>, fields: usize) -> Vec<i64> {
        let mut totals = Vec::from_iter(self.anchor.values.iter().map(|&it| i64::from(it)));
        totals.resize(fields, 0);
        for batch in self.batches.iter().filter(|it| Some(it.first_run) <= run) {
            for (total, change) in totals.iter_mut().zip(&batch.changes) {
                // Only format 5 let a correction outlast its tally, and then stopped at zero.
                *total = change.map_or(*total, |it| changed(*total, it).max(0));
            }
        }
        totals
    }

    /// The latest term that a row can have which its owner wrote.
    pub fn term(&self) -> Run {
        self.anchor.term.max(self.unbroken_from)
    }

    /// None of its inputs has a later first run.
    pub fn last_run(&self) -> Option<Run> {
        let ends = (self.batches.iter()).map(|it| it.claimed_through.max(Some(it.first_run)));
        ends.fold(self.anchor.run, Option::max)
    }

    /// Moves the value of each field to its place among others. A memo is no input, so it is dropped.
    pub fn rearrange(&mut self, from: &[Field], to: &[Field]) {
        let place = |field: &Field| {
            from.iter()
                .position(|it| it == field && it.kind != FieldKind::Memo)
        };
        let places = &Vec::from_iter(to.iter().map(place));
        fn moved<T: Copy + Default>(old: &mut Vec<T>, places: &[Option<usize>]) {
            let item = |place: &Option<usize>| old.get((*place)?).copied();
            *old = places
                .iter()
                .map(|it| item(it).unwrap_or_default())
                .collect();
        }
        moved(&mut self.anchor.values, places);
        moved(&mut self.counted.values, places);
        moved(&mut self.readings, places);
        (self.batches.iter_mut()).for_each(|it| moved(&mut it.changes, places));
    }
}

pub(crate) fn changed(total: i64, change: Change) -> i64 {
    match change {
        Change::Set(value) => value.into(),
        change => change.amount().map_or(0, |it| total + it),
    }
}
