//! Bits, numbers and long messages, as any frame holds them.

pub(crate) mod bits;
pub(crate) mod blob;
pub(crate) mod column;
pub(crate) mod discard;
pub(crate) mod echelon;
pub(crate) mod mix;
pub(crate) mod pieces;
pub(crate) mod sums;

/// The bytes of a frame or a sealed message that are its tag.
pub const TAG_LEN: usize = 16;

/// The same on a fence, in every frame but the beacon's.
pub(crate) const SHORT_TAG_LEN: usize = 8;

/// Part of the frames' key, so that a program never reads a frame of another layout as its own.
pub(crate) const FRAME_LAYOUT: &[u8] = b"frames 26";
