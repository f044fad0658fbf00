//! What a client keeps of an input, so that a station with another disk can tell its fate.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::string::{String, ToString};
use alloc::vec::Vec;
use core::fmt;
use core::str::FromStr;

use serde::{Deserialize, Serialize};

use super::key::hash_key;
use super::standing::Standing;
use crate::snapshot::claim::{Salt, next_salt};
use crate::snapshot::rows::{Name, RowSalt};
use crate::wire::mix::mix;
use crate::{Change, Run, Stamp};

/// No term is this late. A client may check a receipt's grammar, so all that follows the number is
/// written as marks are, in ascending order.
const FIRST_PART: u64 = 10_000_000_000;

/// Between the last term and [`FIRST_PART`] lie parts whose first digit says which they are. Their
/// values are below this.
const SPAN: u64 = 1_000_000_000;
const BODY: u64 = 5;
const SEEN: u64 = 6;
const TAKER: u64 = 7;
const SEASON: u64 = 8;

/// Below those lie the lengths of leaps. One that is cut short only dates its input earlier.
const LEAPS: core::ops::Range<u64> = 4_500_000_000..BODY * SPAN;

/// And below those, the seasons that stations were in.
const DATED_IN: core::ops::Range<u64> = 4_400_000_000..LEAPS.start;

/// And then the digests of tallies that were corrected.
const CORRECTED: core::ops::Range<u64> = 4_300_000_000..DATED_IN.start;

/// And the sets of tallies whose totals were waiting. No term is this late either.
const TOTALLED: core::ops::Range<u64> = CORRECTED.start - (1 << TALLY_BITS)..CORRECTED.start;
const TALLY_BITS: u64 = 22;

/// A receipt has at most twice so many marks of each kind, and so fits a request.
const MARKS_KEPT: usize = 16;

/// Names one input for good. No other has it, whatever becomes of the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InputNumber {
    /// Drawn afresh by each start of the station, like a producer's epoch in Kafka.
    pub session: u64,
    /// How many inputs the session took before this one.
    pub serial: u64,
}

/// An input's number, and what the station has said of it since. Its text begins
/// `RUN-SESSION-SERIAL`, or with `RUN` alone for an input whose answer never came.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Receipt {
    /// The first run that can count the input.
    pub first_run: Run,
    /// None if no answer came. The station may then have taken it in that run or a later one.
    pub number: Option<InputNumber>,
    /// Whether it answers the input's only sending.
    pub(crate) is_firsthand: bool,
    /// The epoch of the last sending.
    pub(crate) epoch: Option<u32>,
    /// The first sending, unless that epoch and the first run say it.
    pub(crate) since: Option<Stamp>,
    /// The run that was next at the last sending, if that is after the first run or no answer came.
    pub(crate) last_run: Option<Run>,
    /// The hash of its key.
    pub(crate) key: Option<u64>,
    /// Boxed, since requests hold receipts.
    pub(crate) clues: Box<Clues>,
    /// By salt, whether a start held the input.
    pub(crate) claims: BTreeMap<Salt, bool>,
    /// By term, whether the row's owner held the input.
    pub(crate) marks: BTreeMap<Run, bool>,
}

/// What else a receipt says of its input.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Clues {
    /// The digest of its field and its change.
    pub body: Option<u64>,
    /// The digests of readings and totals that came before it, which its run may not show, in ascending order.
    pub seen: Vec<u64>,
    /// With a number: a season whose first commit came after the first sending, and before any run had counted the input.
    pub season: Option<u64>,
    /// With a number: the digest of the tally that it [corrected](super::records::Logged::corrected).
    /// In a date: the [name](name_of_total) of a total that no run had counted.
    pub corrected: Option<u64>,
    /// In a date with that name: the [bits](bit_of_tally) of the tallies that had such a total. Earlier releases gave none.
    pub totalled: Option<u64>,
    /// The season that its station was in, which the run does not show if that had missed an epoch.
    /// Dates and corrections have it.
    pub dated_in: Option<u32>,
    /// How many runs after its since a clock that was not proven has dated the first sending, or 0.
    leap: Run,
    /// The term that it [was new to](Receipt::was_new_to), once a claimant's mark hides that.
    taker: Option<Run>,
}

/// Text that no station issued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is no receipt")]
pub struct BadReceipt;

impl Receipt {
    /// Stands for an input that got no answer, and was first sent before `next_run` started.
    pub fn unanswered(next_run: Run) -> Self {
        Receipt {
            first_run: next_run,
            ..Receipt::default()
        }
    }

    /// The same, with the epoch that the station was in.
    pub fn sent(since: Stamp) -> Self {
        Receipt {
            epoch: Some(since.epoch),
            ..Receipt::unanswered(since.run)
        }
    }

    /// When the input was first sent.
    pub fn since(&self) -> Stamp {
        let (epoch, run) = (self.epoch.unwrap_or(0), self.first_run);
        self.since.unwrap_or(Stamp { epoch, run })
    }

    /// The season that its station was in, if it is a date or a correction's.
    pub fn season(&self) -> Option<u32> {
        self.clues.dated_in
    }

    /// The run that the clock had as the next at the first sending, if it was not proven.
    pub fn leap(&self) -> Option<Run> {
        (self.clues.leap > 0).then(|| self.since().run.saturating_add(self.clues.leap))
    }

    /// For one with no number: its input has waited for a station from `run` until it was first sent.
    pub fn after_wait(mut self, run: Run) -> Self {
        if run < self.since().run {
            (self.since, self.first_run) = (Some(self.since()), run);
        }
        self
    }

    /// Takes the run of [`Self::after_wait`] out again.
    pub fn take_wait(&mut self) -> Option<Run> {
        let sent = self.since().run;
        (self.number.is_none() && self.first_run < sent)
            .then(|| core::mem::replace(&mut self.first_run, sent))
    }

    /// Leaves only the sure run, since an earlier sending may have come before the clock's.
    pub fn forget_leap(&mut self) {
        self.clues.leap = 0;
    }

    /// Notes that the input is sent again `now`, or may have been since the receipt was saved. A
    /// station that lacked it may then hold it.
    pub fn sent_again(&mut self, now: Stamp) {
        let (since, leap, last) = (self.since(), self.leap(), self.last().join(now));
        (self.epoch, self.last_run) = (Some(last.epoch), Some(last.run));
        self.set_since(since, leap);
        self.is_firsthand = false;
        self.forget_lacking();
    }

    /// Whether it can be that of an input with `key`.
    pub fn suits_key(&self, key: &str) -> bool {
        self.key.is_none_or(|it| it == hash_key(key))
    }

    /// Whether it can be that of this `change` to `field`, with a reading as rows hold it.
    pub(crate) fn suits_body(&self, field: &str, change: Change) -> bool {
        (self.clues.body).is_none_or(|it| it == digest_of_body(field, change))
    }

    pub(crate) fn forget_marks(&mut self) {
        self.marks.clear();
        self.claims.clear();
        self.clues.taker = None;
    }

    /// Keeps it short however often its station starts. Beside the first that held the input, the latest terms
    /// stay, and the salts that are `recent`, latest first. A mark that goes can cost an `unknown`.
    pub(crate) fn forget_old_marks(&mut self, recent: impl Iterator<Item = Salt>) {
        if self.claims.len() > 2 * MARKS_KEPT {
            let holder = self.claims.iter().find(|it| *it.1).map(|it| *it.0);
            let kept = Vec::from_iter(recent.take(MARKS_KEPT).chain(holder));
            self.claims.retain(|salt, _| kept.contains(salt));
        }
        if let Some(&latest_old) = self.marks.keys().nth_back(2 * MARKS_KEPT) {
            let holder = self.marks.iter().find(|it| *it.1).map(|it| *it.0);
            self.marks
                .retain(|&term, _| term > latest_old || Some(term) == holder);
        }
    }

    pub(crate) fn forget_lacking(&mut self) {
        self.marks.retain(|_, &mut holds| holds);
        self.claims.retain(|_, &mut holds| holds);
    }

    /// Dates the first sending, and gives the run that an unproven clock had as the next then.
    pub fn set_since(&mut self, since: Stamp, leap: Option<Run>) {
        let runs = leap.unwrap_or(0).saturating_sub(since.run);
        self.clues.leap = runs.min(LEAPS.end - LEAPS.start - 1);
        self.since = None;
        self.since = Some(since).filter(|&it| it != self.since());
    }

    /// When the input was last sent.
    pub(crate) fn last(&self) -> Stamp {
        Stamp {
            epoch: self.epoch.unwrap_or(0),
            run: self.first_run.max(self.last_run.unwrap_or(0)),
        }
    }

    /// Whether it shows that the entry with this `name` held the input.
    pub(crate) fn is_in(&self, name: Name) -> bool {
        let wrote = |salt| name.salt.is_of(salt) || name.salt.is_of(next_salt(salt));
        let is_held = self.marks.get(&name.term) == Some(&true)
            || (self.claims.iter()).any(|(&salt, &holds)| holds && wrote(salt));
        is_held && name.run >= Some(self.first_run)
    }

    /// Whether it shows that the entry with this `name` lacked the input.
    pub(crate) fn is_not_in(&self, name: Name) -> bool {
        self.marks.get(&name.term) == Some(&false)
            || self.was_new_to(name.term) && name.run < Some(self.first_run)
            || (self.claims.iter()).any(|(&salt, &holds)| !holds && name.salt == RowSalt::of(salt))
    }

    /// Whether it shows that no row of `term` had the input before its first run. An owner takes only what
    /// no row has up to its own, but any later mark may be for an earlier sending.
    pub(crate) fn was_new_to(&self, term: Run) -> bool {
        self.first_holder() == Some(term)
    }

    /// The term whose mark came first. That is not known if a claimant may have held the input before,
    /// or if a wrong clock has cleared the marks and the since.
    fn first_holder(&self) -> Option<Run> {
        let is_unclaimed = !self.claims.values().any(|&holds| holds);
        let first = self.marks.iter().find(|it| *it.1 && is_unclaimed);
        let term = self.clues.taker.or(first.map(|it| *it.0));
        term.filter(|_| self.number.is_some() && self.since().run > 0)
    }

    /// Notes that the start with this `standing` holds the input. A term says so through any change of salt.
    pub(crate) fn mark_held(&mut self, standing: Standing) {
        match standing.granted_term() {
            Some(term) => self.marks.insert(term, true),
            None => {
                self.clues.taker = self.first_holder().filter(|&it| it < SPAN);
                self.claims.insert(standing.salt(), true)
            }
        };
    }

    /// Its marks, and each other part as a mark from [`FIRST_PART`] on, whose last digit says which part it is.
    fn parts(&self) -> BTreeMap<u64, bool> {
        let (since, key) = (self.since, self.key);
        let values = [
            self.epoch.map(u64::from),
            since.map(|it| it.epoch.into()),
            since.map(|it| it.run),
            self.last_run,
            key.map(|it| it >> u32::BITS),
            key.map(|it| (it as u32).into()),
        ];
        let values = (0..)
            .zip(values)
            .filter_map(|(kind, it)| Some((kind, it?, true)));
        let claims = (self.claims.iter()).map(|(&salt, &holds)| (6, salt.into(), holds));
        let numbered = |(kind, value, holds): (u64, u64, _)| {
            (FIRST_PART + 10 * value.min(u32::MAX.into()) + kind, holds)
        };
        let low = (self.clues.body.iter().map(|it| (BODY, it)))
            .chain(self.clues.seen.iter().map(|it| (SEEN, it)))
            .chain(self.clues.taker.iter().map(|it| (TAKER, it)))
            .chain(self.clues.season.iter().map(|it| (SEASON, it)));
        let low = low.map(|(kind, &value)| (kind * SPAN + value, true));
        let leap = (self.clues.leap > 0).then_some((LEAPS.start + self.clues.leap, true));
        let dated_in = (self.clues.dated_in).map(|it| (DATED_IN.start + u64::from(it), true));
        let parts = values.chain(claims).map(numbered).chain(low).chain(leap);
        let corrected = (self.clues.corrected).map(|it| (CORRECTED.start + it, true));
        let totalled = (self.clues.totalled).map(|it| (TOTALLED.start + it, true));
        (parts.chain(dated_in).chain(corrected).chain(totalled))
            .chain(self.marks.clone())
            .collect()
    }

    fn read_part(&mut self, part: &str) -> Option<()> {
        let number: u64 = part.strip_suffix(['y', 'n'])?.parse().ok()?;
        let holds = part.ends_with('y');
        let Some(part) = number.checked_sub(FIRST_PART) else {
            match (number / SPAN, number % SPAN) {
                (BODY, digest) => self.clues.body = Some(digest),
                (SEEN, digest) => self.clues.seen.push(digest),
                (SEASON, season) => self.clues.season = Some(season),
                (TAKER, term) => self.clues.taker = Some(term),
                _ if CORRECTED.contains(&number) => {
                    self.clues.corrected = Some(number - CORRECTED.start)
                }
                _ if TOTALLED.contains(&number) => {
                    self.clues.totalled = Some(number - TOTALLED.start)
                }
                _ if DATED_IN.contains(&number) => {
                    self.clues.dated_in = Some((number - DATED_IN.start) as u32)
                }
                _ if LEAPS.contains(&number) => self.clues.leap = number - LEAPS.start,
                _ => drop(self.marks.insert(number, holds)),
            }
            return Some(());
        };
        let value = u32::try_from(part / 10).ok()?;
        match part % 10 {
            0 => self.epoch = Some(value),
            1 => self.since.get_or_insert_default().epoch = value,
            2 => self.since.get_or_insert_default().run = value.into(),
            3 => self.last_run = Some(value.into()),
            4 => *self.key.get_or_insert(0) |= u64::from(value) << u32::BITS,
            5 => *self.key.get_or_insert(0) |= u64::from(value),
            _ => drop(self.claims.insert(value, holds)),
        }
        Some(())
    }
}

pub(crate) fn digest_of_body(field: &str, change: Change) -> u64 {
    let (kind, value) = match change {
        Change::Add(amount) => (0, amount),
        Change::Set(value) => (1, value),
        Change::Subtract(amount) => (2, amount),
        Change::Clear => (3, 0),
        Change::Total { total, .. } => (4, total),
    };
    mix(hash_key(field), kind << u32::BITS | u64::from(value)) % SPAN
}

pub(crate) fn digest_of_tally(tally: u32) -> u64 {
    u64::from(tally) % (CORRECTED.end - CORRECTED.start)
}

/// It goes by the name, since an epoch may move the field. Two that share one only doubt each other's totals.
pub(crate) fn bit_of_tally(field: &str) -> u64 {
    1 << (hash_key(field) % TALLY_BITS)
}

pub(crate) fn name_of_total(number: InputNumber) -> u64 {
    digest_of_number(number) % (CORRECTED.end - CORRECTED.start)
}

pub(crate) fn digest_of_number(number: InputNumber) -> u64 {
    mix(number.session, number.serial) % SPAN
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.first_run)?;
        if let Some(InputNumber { session, serial }) = self.number {
            let repeat = if self.is_firsthand { "" } else { "-r" };
            write!(f, "-{session:016x}-{serial}{repeat}")?;
        }
        let mut parts = self.parts().into_iter();
        parts
            .try_for_each(|(number, holds)| write!(f, ".{number}{}", if holds { 'y' } else { 'n' }))
    }
}

impl FromStr for Receipt {
    type Err = BadReceipt;

    fn from_str(text: &str) -> Result<Self, BadReceipt> {
        let read = || {
            let mut parts = text.split('.');
            let mut head = parts.next()?.split('-');
            let mut receipt = Receipt::unanswered(head.next()?.parse().ok()?);
            if let Some(session) = head.next() {
                receipt.number = Some(InputNumber {
                    session: u64::from_str_radix(session, 16).ok()?,
                    serial: head.next()?.parse().ok()?,
                });
                receipt.is_firsthand = head.next().is_none();
            }
            parts.try_for_each(|part| receipt.read_part(part))?;
            Some(receipt)
        };
        (read().filter(|receipt| receipt.to_string() == text)).ok_or(BadReceipt)
    }
}

impl From<Receipt> for String {
    fn from(receipt: Receipt) -> Self {
        receipt.to_string()
    }
}

impl TryFrom<String> for Receipt {
    type Error = BadReceipt;

    fn try_from(text: String) -> Result<Self, BadReceipt> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_text_that_a_station_writes_is_a_receipt() {
        for text in [
            "7",
            "7.9n",
            "7.4500000012y.10000000000y",
            "7-00000000000000ab-3",
            "7-00000000000000ab-3.9y.5000000123y.7000000009y",
            "7.6000000004y.6000000123y.10000000000y",
            "7-00000000000000ab-3-r.9y.12n",
            "7-00000000000000ab-3.9y.10000000011y.10000000020y.10000000034y.10000000045y.10000000052y.10000000093y.10000000316n",
        ] {
            assert_eq!(text.parse::<Receipt>().unwrap().to_string(), text);
        }
        for text in [
            "",
            "+7",
            "7-ab-3",
            "7-00000000000000ab",
            "7.9",
            "7.9y.9n",
            "7.e",
            "7.é",
            "7.52949672966y",
            "7.10000000007y",
            "7.5000000123n",
            "7.6000000123y.6000000004y",
            "7.10000000020n",
        ] {
            assert_eq!(text.parse::<Receipt>(), Err(BadReceipt), "{text}");
        }
    }
}
