//! Why a station makes no use of a frame that its radio has received, and how often that has happened.

use serde::{Deserialize, Serialize};

use super::bits::Malformed;

/// Why a frame was discarded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Discard {
    /// Its slot is not in the block under way.
    OutOfBlock,
    /// It is not as long as its block's frames.
    WrongLength,
    /// It is filler, or was sealed under other keys, or for other acceptors or another proposal.
    Unopened,
    /// It is sound, but rests on something that the station does not follow: a one-way link, another
    /// proposal, or an invitation that the station has missed.
    Unrelated,
    /// It opened, but a field went past its end.
    Truncated,
    /// It opened, but a field had a value that no station gives it.
    OutOfRange,
    /// It opened, but in a block in which this station takes none.
    Unexpected,
}

/// How many frames a station has discarded for each [cause](Discard), since its start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[expect(missing_docs, reason = "the causes have them")]
pub struct Discards {
    pub out_of_block: u64,
    pub wrong_length: u64,
    pub unopened: u64,
    pub unrelated: u64,
    pub truncated: u64,
    pub out_of_range: u64,
    pub unexpected: u64,
}

impl From<Malformed> for Discard {
    fn from(malformed: Malformed) -> Discard {
        match malformed {
            Malformed::Truncated => Discard::Truncated,
            Malformed::OutOfRange => Discard::OutOfRange,
        }
    }
}

impl Discards {
    pub(crate) fn count(&mut self, cause: Discard) {
        *match cause {
            Discard::OutOfBlock => &mut self.out_of_block,
            Discard::WrongLength => &mut self.wrong_length,
            Discard::Unopened => &mut self.unopened,
            Discard::Unrelated => &mut self.unrelated,
            Discard::Truncated => &mut self.truncated,
            Discard::OutOfRange => &mut self.out_of_range,
            Discard::Unexpected => &mut self.unexpected,
        } += 1;
    }

    /// Each count, after the name of its cause.
    pub fn by_cause(&self) -> [(&'static str, u64); 7] {
        [
            ("out_of_block", self.out_of_block),
            ("wrong_length", self.wrong_length),
            ("unopened", self.unopened),
            ("unrelated", self.unrelated),
            ("truncated", self.truncated),
            ("out_of_range", self.out_of_range),
            ("unexpected", self.unexpected),
        ]
    }
}
