//! An epoch names those that it descends from. Two rivals may have one number, so a name has more than that.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::basics::serial::{Serial, number_of};

/// An epoch names no more than this.
const MOST: usize = 16;

/// The number of each, and the low bits of when it was made. The parent is last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ancestors(Vec<(u32, [u8; 3])>);

fn name(serial: Serial) -> (u32, [u8; 3]) {
    let [a, b, c, ..] = serial.to_le_bytes();
    (number_of(serial), [a, b, c])
}

impl Ancestors {
    /// Those of a child of `parent`, which has these.
    #[must_use]
    pub fn and(&self, parent: Serial) -> Self {
        let kept = &self.0[self.0.len().saturating_sub(MOST - 1)..];
        Ancestors([kept, &[name(parent)]].concat())
    }

    /// Whether none is named, as by a first epoch, and by any of release 0.10.0 or before.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `parent` is the last, or may be.
    pub(crate) fn end_in(&self, parent: Serial) -> bool {
        self.0.last().is_none_or(|it| *it == name(parent))
    }

    pub(crate) fn have(&self, epoch: Serial) -> bool {
        self.0.contains(&name(epoch))
    }

    /// Whether they reach back to the number of `epoch`, and lack it.
    pub fn leave_out(&self, epoch: Serial) -> bool {
        self.0.first().is_some_and(|it| it.0 <= number_of(epoch)) && !self.have(epoch)
    }
}
