//! How a courier's frame holds the pieces of an announcement.

use super::TAG_LEN;

/// What comes before them.
pub(crate) const HEADER_LEN: usize = 16;

/// Pieces are small, so that frames of any length are filled with whole ones.
pub(crate) const PIECE_LEN: usize = 14;

/// A piece as it is sent: its number, and then its bytes.
pub(crate) type Piece = [u8; 2 + PIECE_LEN];

/// The pieces that a frame of this length holds.
pub(crate) fn pieces_in(frame_len: usize) -> usize {
    frame_len.saturating_sub(HEADER_LEN + TAG_LEN) / size_of::<Piece>()
}

/// The bytes of an announcement that it brings.
pub(crate) fn announced_in(frame_len: usize) -> usize {
    pieces_in(frame_len) * PIECE_LEN
}
