//! The widths of the fields in a frame on the fence, and the lengths that they add up to.

use crate::wire::bits::width_of;
use crate::wire::blob::{GENERATION, MAX_PIECES};
use crate::{LEARNABLE_RUNS, MAX_STATIONS};

pub(crate) const SIGN_BITS: u32 = 24;
pub(crate) const ID_BITS: u32 = width_of(MAX_STATIONS as u64);
pub(crate) const PIECE_BITS: u32 = width_of(MAX_PIECES as u64 - 1);
pub(crate) const GENERATION_BITS: u32 = width_of((MAX_PIECES / GENERATION - 1) as u64);
pub(crate) const ATTEMPT_BITS: u32 = 4;

/// Neighbours' distances from the root differ by little, so the low bits tell who is nearer.
pub(crate) const NEARNESS_BITS: u32 = 4;

/// The bits before the items in a frame of the gather: the sender, its root, and what kind of load it is.
pub(crate) const LOAD_HEADER_BITS: u32 = SIGN_BITS + ID_BITS + NEARNESS_BITS + 1;

const GAP_BITS: u32 = GENERATION_BITS + GENERATION as u32;
const SHARE_BITS: u32 = PIECE_BITS + GAP_BITS;
const STANDING_BITS: u32 = SIGN_BITS + u64::BITS + ID_BITS + 2;

/// The bytes of a frame that has nothing but its sender.
pub(crate) const BARE_LEN: usize = bytes(SIGN_BITS);
pub(crate) const NAMING_LEN: usize = bytes(STANDING_BITS);

/// The bytes before a piece of a blob, in any frame that has one.
pub(crate) const PIECE_HEADER_LEN: usize =
    bytes(SIGN_BITS + u64::BITS + 1 + ATTEMPT_BITS + GAP_BITS + SHARE_BITS);

/// The bytes before the votes in a frame of the count.
pub(crate) const COUNT_HEADER_LEN: usize = bytes(SIGN_BITS + u16::BITS);

const fn bytes(bits: u32) -> usize {
    bits.div_ceil(8) as usize
}

pub(crate) fn roll_call_len(reported: usize) -> usize {
    bytes(STANDING_BITS + u64::BITS + LEARNABLE_RUNS as u32 + 1 + reported as u32)
}

/// An echo gives no seat, one of the `seats`, or the number of those who came too late for one.
pub(crate) fn seat_bits(seats: usize) -> u32 {
    width_of(seats as u64 + 1)
}

/// A frame of the entries' phase holds an entry, or an echo of at least three rovers.
pub(crate) fn entry_len(entry_bits: usize, seats: usize) -> usize {
    let echo = seat_bits(seats) + 3 * (SIGN_BITS + seat_bits(seats));
    bytes(SIGN_BITS + echo.max(2 + LEARNABLE_RUNS as u32 + entry_bits as u32))
}

/// The rovers that one echo names.
pub(crate) fn echo_room(body_len: usize, seats: usize) -> usize {
    8 * body_len / (SIGN_BITS + seat_bits(seats)) as usize - 1
}
