//! All that the widths of fields depend on.

use crate::wire::bits::width_of;

/// The fixed stations that lock a run's proposal.
pub const ACCEPTORS: usize = 11;

/// The passes of a roll call.
pub(crate) const PASSES: usize = 3;

/// The widths of the fields that several frames have. A step of power.
pub(super) const STEP: u32 = 8;
/// One half of a colour's slots, or none.
pub(super) const HALF: u32 = 8;
/// A salt, a name or a digest.
pub(super) const WORD: u32 = 64;
/// From the root, in tens of metres.
pub(super) const DISTANCE: u32 = 16;
/// A blob's key.
pub(super) const KEY: u32 = 40;
/// A bit for each station in the sender's reach.
pub(super) const HEARD: u32 = 48;

/// What a sender and its hearers must agree on beforehand. The timetable states it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Format {
    /// The fixed stations.
    pub stations: usize,
    pub rovers: usize,
    pub colours: usize,
    /// The callers of a cell, with its listener.
    pub callers: usize,
    /// The reservations of a cell.
    pub reservations: usize,
    /// The rovers that an echo names for a poll.
    pub polled: usize,
    /// The stations on the roll of a verdict's sender. In the timetable's format it is the most.
    pub roll: usize,
    /// In bytes.
    pub longest_row: usize,
    pub has_orders: bool,
    /// Whether the blobs have time for an algorithm's state beside an announcement.
    pub has_long_state: bool,
    /// The bytes of a piece of a blob, and of a piece of the proposal.
    pub blob_piece_len: usize,
    pub text_piece_len: usize,
}

impl Format {
    /// The width of a rover's claim to its cell's blobs.
    pub fn urgency_bits(&self) -> u32 {
        if self.has_orders { 8 } else { 3 }
    }

    /// The longest [cycle](super::Echo::granted) of turns in the blobs.
    pub fn grants(&self) -> usize {
        match self.has_orders {
            true => 24,
            false => 1 + usize::from(self.has_long_state),
        }
    }

    /// The width of one of the reservations, the number after them, or none.
    pub(super) fn reservation_bits(&self) -> u32 {
        width_of(self.reservations as u64 + 1)
    }
}
