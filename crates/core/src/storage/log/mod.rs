//! A rover's one log of its inputs and its entries.
//!
//! The [`intake`] appends each [`input`] once, if it passes the [`checks`]. The [`keeper`] logs each entry before it is sent, and
//! after each commit the log [`follow`]s the row. A [`fate`] is looked up in the log's [`records`], and
//! failing that in the marks on the client's [`receipt`]. It is never guessed. A running [`total`] needs neither,
//! but must agree with its tally's [`makeup`].
//!
//! 1. The entry of a run is the row's values, with the held inputs that are due after the row's run
//!    and by that one. Those are *pending*. Every other held input is counted.
//! 2. An input that the row has and the log lacks was first sent within the watermark. So the log takes
//!    no unknown key from within it, and keeps no pending input from within it.
//! 3. A start that drops an input never writes the row again under a term or a salt that held it, and one
//!    that takes a resend never under a salt that lacked it. So a receipt's mark stays true.
//! 4. A row that may have an input before the run that a clock has dated it to says that it is early. So
//!    beside any other row, the date of a clock that was not proven is as good as a sure one.

mod carried;
pub(crate) mod change;
mod checks;
pub(crate) mod closed;
pub(crate) mod dropped;
pub(crate) mod fate;
pub(crate) mod follow;
pub(crate) mod forgotten;
pub(crate) mod input;
pub(crate) mod intake;
pub(crate) mod keeper;
pub(crate) mod key;
pub(crate) mod loss;
pub(crate) mod makeup;
pub(crate) mod passed_over;
mod proof;
pub(crate) mod receipt;
pub(crate) mod records;
mod refused;
pub(crate) mod resend;
pub(crate) mod screened;
pub(crate) mod standing;
pub(crate) mod taken;
pub(crate) mod total;

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use self::carried::Carried;
use self::closed::ClosedSeason;
use self::forgotten::{Forgotten, Inherited};
use self::loss::{Listed, Loss};
use self::makeup::{Makeup, Revisions};
use self::records::{Given, Session};
use crate::algorithms::{Values, by_field, places, rearranged};
use crate::snapshot::claim::Salt;
use crate::snapshot::entry::clear;
use crate::snapshot::handovers::Handover;
use crate::snapshot::rows::Name;
use crate::{Field, FieldKind, Fleet, MAX_FIELDS, Run, StoreError, dropped_field};

/// When something happened at a station. Hardware that waits to join is in a later epoch than the
/// hardware in service, whatever the run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// The station's epoch.
    pub epoch: u32,
    /// For a sending, the next run to start.
    pub run: Run,
}

impl Stamp {
    /// Whether a row that was written then could hold an input that was first sent at `since`.
    pub fn covers(self, since: Stamp) -> bool {
        self.join(since) == self
    }

    pub(crate) fn join(self, other: Stamp) -> Stamp {
        Stamp {
            epoch: self.epoch.max(other.epoch),
            run: self.run.max(other.run),
        }
    }

    /// The earlier epoch, with the earlier run.
    pub fn meet(self, other: Stamp) -> Stamp {
        Stamp {
            epoch: self.epoch.min(other.epoch),
            run: self.run.min(other.run),
        }
    }

    fn not_before(self, run: Option<Run>) -> Stamp {
        let run = self.run.max(run.unwrap_or(0));
        Stamp { run, ..self }
    }

    pub(crate) fn of(row: Name) -> Option<Stamp> {
        let epoch = row.epoch;
        row.run.map(|run| Stamp { epoch, run })
    }
}

/// The head of the log, and the second part of [`Record::Log`](crate::Record). Its size does not grow with the inputs.
#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub struct Log {
    /// What its values are of.
    pub fields: Vec<Field>,
    /// The epoch in which the hardware joined that began it.
    pub joined: u32,
    /// Whether it began at its folder's first start, and has followed no row since.
    pub is_new: bool,
    /// The latest row that it knows to be counted.
    pub row: Name,
    /// That row's values, with no tallies once their season is closed.
    #[serde(with = "by_field")]
    pub base: Values,
    /// The last commit after which it followed the row.
    pub followed: Option<Run>,
    /// The season of its values.
    pub season: u32,
    /// The run in which it entered that season, unless it is the first.
    pub season_from: Option<Run>,
    /// The base with every pending input.
    #[serde(with = "by_field")]
    pub totals: Values,
    /// No input is due after this run.
    pub last_due: Run,
    /// The totals without the inputs that are due in that run.
    #[serde(with = "by_field")]
    pub earlier_totals: Values,
    /// The entries since `followed`, oldest first.
    pub stints: Vec<Stint>,
    /// The run of the last of them, if its values are known.
    pub entered: Option<Run>,
    /// Those values.
    #[serde(with = "by_field")]
    pub entry: Values,
    /// The last term in which it owned the row, and its length when that ended.
    pub owned: Option<(Run, u64)>,
    /// The place of the next input.
    pub len: u64,
    /// The keys before this place have expired.
    pub kept_from: u64,
    /// Those before this one are erased.
    pub erased_to: u64,
    /// How many keys it has taken from `kept_from` on, or fewer.
    pub keys: u64,
    /// The counted inputs before this place that have no key are erased.
    pub keyless_from: u64,
    /// The latest session.
    pub session: Session,
    /// Covers each input that a row may have, and whose key the log may lack.
    pub watermark: Option<Stamp>,
    /// The last row that it wrote.
    pub member: Option<Stamp>,
    /// The latest rows that it found and had not written, oldest first.
    pub gaps: Vec<Gap>,
    /// What the snapshots have noted of its row, as far as it has followed that.
    pub handovers: Vec<Handover>,
    /// The row's run at each new season, and on each side of each gap. They name the runs that counted
    /// an input where no outcome does.
    pub last_rows: Vec<Run>,
    /// When each reading was last given, or each tally a total, or may have been.
    #[serde(with = "by_field")]
    pub readings: [Option<Given>; MAX_FIELDS],
    /// How many dropped inputs nobody has settled.
    pub dropped: u64,
    /// The last commit that dropped any.
    pub dropped_in: Option<Run>,
    /// Every void input was due in one of these runs.
    pub void_runs: core::ops::Range<Run>,
    /// The listed ones are all among these places.
    pub dropped_places: core::ops::Range<u64>,
    /// An input that an unproven clock has dated to this run, or to an earlier one, may be in a row before that.
    /// It is the last of all runs once a gap's row has been early.
    pub early_until: Run,
    /// Each tally's [revision](makeup), with every pending input.
    pub revisions: Revisions,
    /// The last season that it has left, if it knows that one's last row.
    pub closed: Option<ClosedSeason>,
    /// No pending total or correction is of a later season than this.
    pub last_pending_season: u32,
    /// The places of the dropped totals that it may still list.
    pub listed_totals: Vec<u64>,
    /// What each tally is made of, with every pending input.
    #[serde(with = "by_field")]
    pub makeups: [Makeup; MAX_FIELDS],
    /// The keys that it lacks and must still guard against.
    pub forgotten: Option<Box<Forgotten>>,
    /// What it has taken over from another copy, since its last gap.
    pub inherited: Option<Box<Inherited>>,
    /// The last run that it entered before it knew of a later season than its own.
    pub entered_in_season: Option<Run>,
    /// Tells its copies from those of any other log.
    pub birth: Birth,
    /// Set from a start that finds a later log gone, until a commit has shown what the row has.
    pub loss: Option<Box<Loss>>,
    /// Set while only gaps whose keys were listed have raised the watermark, since it stood as this says.
    pub listed: Option<Listed>,
    /// What its entries since `followed` are to a later season.
    pub carried: Carried,
    /// The run that was next at its last write before this start, unless it was empty.
    #[serde(skip)]
    pub resumed_from: Option<Run>,
}

/// A number that a log draws as it begins. It is 0 for one from before format 13.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Birth(pub u64);

/// It bears on no entry, vote or result.
impl Hash for Birth {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// How one start signs its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Writer {
    /// As the row's owner in this term.
    Term(Run),
    /// As a claimant with this salt.
    Claim(Salt),
}

/// The entries of one writer in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stint {
    /// Who made them.
    pub writer: Writer,
    /// Their epoch.
    pub epoch: u32,
    /// The run of the first.
    pub first: Run,
    /// The run of the last.
    pub last: Run,
}

/// A row that another log wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gap {
    /// The row.
    pub row: Name,
    /// The last run that is known to have counted this log before.
    pub after: Option<Run>,
    /// An input that was due before this run may have been counted in another season than the row's.
    pub named_from: Run,
    /// Whether a handover says that other hardware wrote it.
    pub is_handover: bool,
}

impl Stint {
    pub(crate) fn wrote(&self, row: Name) -> bool {
        self.has_run(row.run)
            && match self.writer {
                // Any other owner in these runs would have a later term.
                Writer::Term(term) => row.term <= term,
                Writer::Claim(salt) => row.salt.is_of(salt),
            }
    }

    pub(crate) fn has_run(&self, run: Option<Run>) -> bool {
        (Some(self.first)..=Some(self.last)).contains(&run)
    }
}

impl Log {
    /// Whether its totals go on from the row with this name. An earlier row than its own comes back only
    /// if every store is put back, and the log then stays as it is.
    pub(crate) fn has(&self, row: Name) -> bool {
        row.run <= self.row.run || self.stints.iter().any(|it| it.wrote(row))
    }

    pub(crate) fn is_within_watermark(&self, since: Stamp) -> bool {
        self.watermark.is_some_and(|it| it.covers(since))
    }

    /// Whether no row can have an input before run `leap`, to which an unproven clock has dated it, unless
    /// the log has its key.
    pub(crate) fn believes(&self, leap: Run) -> bool {
        self.early_until < leap || self.early_until < Run::MAX && self.kept_from == 0
    }

    pub(crate) fn raise_watermark(&mut self, to: Stamp) {
        self.watermark = Some(self.watermark.map_or(to, |it| it.join(to)));
        self.listed = None;
    }

    /// Sets a total, for an input that is `due` no earlier than any other.
    pub(crate) fn set_total(&mut self, due: Run, field: usize, total: u32) {
        assert!(due >= self.last_due && Some(due) > self.row.run);
        if due > self.last_due {
            (self.last_due, self.earlier_totals) = (due, self.totals);
        }
        self.totals[field] = total;
    }

    pub(crate) fn place_of(&self, field: &str) -> Option<usize> {
        self.fields.iter().position(|it| it.name == field)
    }

    /// The totals, by the places of `fields`.
    pub(crate) fn totals_of(&self, fields: &[Field]) -> Values {
        rearranged(&self.totals, &places(&self.fields, fields))
    }

    /// The same of the base.
    fn base_of(&self, fields: &[Field]) -> Values {
        rearranged(&self.base, &places(&self.fields, fields))
    }

    /// Fails if `fleet` cannot hold its inputs.
    pub(crate) fn check_fields(&self, fleet: &Fleet) -> Result<(), StoreError> {
        refuse(fleet.dropped_field(&self.filled()))
    }

    /// Fails if an input is in a field that `earlier` lacks, whatever that fleet has taken back.
    pub(crate) fn check_return_to(&self, earlier: &Fleet) -> Result<(), StoreError> {
        refuse(dropped_field(&self.filled(), earlier.fields()))
    }

    fn filled(&self) -> Vec<Field> {
        let fields = self.fields.iter().zip(self.totals);
        Vec::from_iter(fields.filter(|it| it.1 != 0).map(|it| it.0.clone()))
    }

    /// Moves each of `fields` to its place. A memo is no input, so it is dropped.
    pub(crate) fn adopt(&mut self, fields: &[Field]) {
        let places = places(&self.fields, fields);
        for values in [
            &mut self.base,
            &mut self.totals,
            &mut self.earlier_totals,
            &mut self.entry,
            &mut self.revisions.0,
        ]
        .into_iter()
        .chain(self.closed.as_mut().map(|it| &mut it.values))
        .chain(self.forgotten.as_mut().map(|it| &mut it.amounts))
        .chain(self.inherited.as_mut().map(|it| &mut it.values))
        {
            *values = rearranged(values, &places);
            clear(values, fields, FieldKind::Memo);
        }
        self.readings = rearranged(&self.readings, &places);
        self.makeups = rearranged(&self.makeups, &places);
        self.fields = fields.to_vec();
    }
}

pub(crate) fn refuse(dropped: Option<&Field>) -> Result<(), StoreError> {
    dropped.map_or(Ok(()), |Field { name, .. }| {
        let whose = format!("an algorithm with other fields, such as `{name}`");
        Err(StoreError::Foreign(whose))
    })
}
