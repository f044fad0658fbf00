//! What a client keeps of an input, so that a station with another disk can tell its fate.

use alloc::collections::BTreeMap;
use alloc::string::{String, ToString};
use core::fmt;
use core::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Run;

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
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Receipt {
    /// The first run that can count the input.
    pub first_run: Run,
    /// None if no answer came. The station may then have taken it in that run or a later one.
    pub number: Option<InputNumber>,
    /// Whether the session that took the input said so. A later one may have found it on an old
    /// disk, left by a write that failed.
    pub(crate) is_firsthand: bool,
    /// Whether the station held the input, by the term that it then began: the one after each
    /// recovery, from the last before it took the input, and the input's own.
    pub(crate) sightings: BTreeMap<Run, bool>,
}

/// Text that no station issued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is no receipt")]
pub struct BadReceipt;

impl Receipt {
    /// The receipt of an input. A station that was not recovering gives the run after its last recovery.
    pub fn new(first_run: Run, number: InputNumber, sound_from: Option<Run>) -> Self {
        Receipt {
            number: Some(number),
            is_firsthand: true,
            sightings: sound_from.map(|run| (run, true)).into_iter().collect(),
            first_run,
        }
    }

    /// Stands for an input that got no answer, and was first sent before `next_run` started.
    pub fn unanswered(next_run: Run) -> Self {
        Receipt {
            first_run: next_run,
            number: None,
            is_firsthand: false,
            sightings: BTreeMap::new(),
        }
    }
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.first_run)?;
        if let Some(InputNumber { session, serial }) = self.number {
            let repeat = if self.is_firsthand { "" } else { "-r" };
            write!(f, "-{session:016x}-{serial}{repeat}")?;
        }
        let mut sightings = self.sightings.iter();
        sightings.try_for_each(|(run, &held)| write!(f, ".{run}{}", if held { 'y' } else { 'n' }))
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
            for sighting in parts {
                let run = sighting.strip_suffix(['y', 'n'])?.parse().ok()?;
                receipt.sightings.insert(run, sighting.ends_with('y'));
            }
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
        ] {
            assert_eq!(text.parse::<Receipt>().unwrap().to_string(), text);
        }
        for text in ["", "+7", "7-ab-3", "7-00000000000000ab", "7.9", "7.9y.9n"] {
            assert_eq!(text.parse::<Receipt>(), Err(BadReceipt), "{text}");
        }
    }
}
