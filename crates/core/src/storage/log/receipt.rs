//! What a client keeps of an input, so that a station with another disk can tell its fate.

use alloc::collections::BTreeMap;
use alloc::string::{String, ToString};
use core::fmt;
use core::str::FromStr;

use serde::{Deserialize, Serialize};

use super::Writer;
use crate::book::claim::Salt;
use crate::book::rows::{Name, RowSalt};
use crate::{Run, Stamp};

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
    /// By salt, whether a claimant held the input.
    pub(crate) claims: BTreeMap<Salt, bool>,
    /// By term, whether the row's owner held the input.
    pub(crate) marks: BTreeMap<Run, bool>,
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

    /// Notes that the input is sent again `now`, or may have been since the receipt was saved. A
    /// station that lacked it may then hold it.
    pub fn sent_again(&mut self, now: Stamp) {
        let (since, last) = (self.since(), self.last().join(now));
        (self.epoch, self.last_run) = (Some(last.epoch), Some(last.run));
        self.set_since(since);
        self.is_firsthand = false;
        self.marks.retain(|_, &mut holds| holds);
        self.claims.retain(|_, &mut holds| holds);
    }

    pub(crate) fn set_since(&mut self, since: Stamp) {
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
        let is_held = self.marks.get(&name.term) == Some(&true)
            || (self.claims.iter()).any(|(&salt, &holds)| holds && name.salt.is_of(salt));
        is_held && name.run >= Some(self.first_run)
    }

    /// Whether it shows that the entry with this `name` lacked the input.
    pub(crate) fn is_not_in(&self, name: Name) -> bool {
        self.marks.get(&name.term) == Some(&false)
            || (self.claims.iter()).any(|(&salt, &holds)| !holds && name.salt == RowSalt::of(salt))
    }

    pub(crate) fn mark(&mut self, writer: Writer, holds: bool) {
        match writer {
            Writer::Term(term) => self.marks.insert(term, holds),
            Writer::Claim(salt) => self.claims.insert(salt, holds),
        };
    }

    fn read_part(&mut self, part: &str) -> Option<()> {
        match part.split_at_checked(1)? {
            ("e", epoch) => self.epoch = epoch.parse().ok(),
            ("l", run) => self.last_run = run.parse().ok(),
            ("k", key) => self.key = u64::from_str_radix(key, 16).ok(),
            (kind @ ("c" | "d"), salt) => {
                self.claims
                    .insert(Salt::from_str_radix(salt, 16).ok()?, kind == "c");
            }
            ("s", since) => {
                let (epoch, run) = since.split_once('_')?;
                let (epoch, run) = (epoch.parse().ok()?, run.parse().ok()?);
                self.since = Some(Stamp { epoch, run });
            }
            _ => {
                let term = part.strip_suffix(['y', 'n'])?.parse().ok()?;
                self.marks.insert(term, part.ends_with('y'));
            }
        }
        Some(())
    }
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.first_run)?;
        if let Some(InputNumber { session, serial }) = self.number {
            let repeat = if self.is_firsthand { "" } else { "-r" };
            write!(f, "-{session:016x}-{serial}{repeat}")?;
        }
        self.epoch.iter().try_for_each(|it| write!(f, ".e{it}"))?;
        (self.since.iter()).try_for_each(|it| write!(f, ".s{}_{}", it.epoch, it.run))?;
        (self.last_run.iter()).try_for_each(|it| write!(f, ".l{it}"))?;
        self.key.iter().try_for_each(|it| write!(f, ".k{it:x}"))?;
        for (salt, &holds) in &self.claims {
            write!(f, ".{}{salt:x}", if holds { 'c' } else { 'd' })?;
        }
        let mut marks = self.marks.iter();
        marks.try_for_each(|(term, &holds)| write!(f, ".{term}{}", if holds { 'y' } else { 'n' }))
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
            "7-00000000000000ab-3",
            "7-00000000000000ab-3-r.9y.12n",
            "7-00000000000000ab-3.e2.s1_5.l9.kbeef.c1f.da00.9y",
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
            "7.c10000",
        ] {
            assert_eq!(text.parse::<Receipt>(), Err(BadReceipt), "{text}");
        }
    }
}
