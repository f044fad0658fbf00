//! An announcement as an endless stream of pieces, any few of which give it back (RaptorQ).
//!
//! A station on old keys cannot ask for the pieces that it lacks, so none may matter more than
//! another.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use raptorq::{
    EncodingPacket, ObjectTransmissionInformation, PayloadId, SourceBlockDecoder,
    SourceBlockEncoder,
};

/// The longest announcement.
pub const MAX_ANNOUNCEMENT_LEN: usize = u16::MAX as usize;

/// Pieces are small, so that frames of any length are filled with whole ones.
pub(super) const PIECE_LEN: usize = 8;

/// With one piece more than the announcement fills, decoding fails once in 10,000 times.
const EXTRA_PIECES: usize = 1;

/// Orders a fleet's announcements. A later one has a higher serial, and supersedes.
pub type Serial = u64;

/// The source of an announcement's pieces.
pub struct Fountain {
    pub(super) serial: Serial,
    pub(super) len: u16,
    encoder: SourceBlockEncoder,
}

/// The pieces of one announcement that have arrived.
pub struct Pieces {
    pub(super) serial: Serial,
    pub(super) len: u16,
    by_number: BTreeMap<u32, [u8; PIECE_LEN]>,
}

impl Fountain {
    /// None if the announcement is empty or over [`MAX_ANNOUNCEMENT_LEN`].
    pub fn new(serial: Serial, announcement: &[u8]) -> Option<Self> {
        let len = announcement.len().try_into().ok().filter(|&len| len > 0)?;
        let mut padded = announcement.to_vec();
        padded.resize(own_pieces(len) * PIECE_LEN, 0);
        let encoder = SourceBlockEncoder::new(0, &code(len), &padded);
        Some(Fountain {
            serial,
            len,
            encoder,
        })
    }

    /// Fills `payload` with the pieces from number `first` on.
    pub(super) fn write(&self, first: u32, payload: &mut [u8]) {
        let pieces = payload.as_chunks_mut::<PIECE_LEN>().0;
        let packets = self.encoder.repair_packets(first, pieces.len() as u32);
        for (piece, packet) in pieces.iter_mut().zip(packets) {
            piece.copy_from_slice(packet.data());
        }
    }
}

impl Pieces {
    pub(super) fn new(serial: Serial, len: u16) -> Self {
        Pieces {
            serial,
            len,
            by_number: BTreeMap::new(),
        }
    }

    pub(super) fn add(&mut self, first: u32, payload: &[u8]) {
        if !self.are_enough() {
            let pieces = payload.as_chunks().0.iter().copied();
            self.by_number.extend((first..).zip(pieces));
        }
    }

    pub(super) fn are_enough(&self) -> bool {
        self.by_number.len() >= needed_pieces(self.len)
    }

    /// The bytes that were sent. Anybody who holds a station can have sent them, so only their
    /// signature makes them an announcement. This can take longer than a block.
    pub fn decode(self) -> Option<Vec<u8>> {
        // Numbers below this name the announcement's own pieces, which are never sent.
        let first = own_pieces(self.len) as u32;
        let packets = (self.by_number.into_iter())
            .map(|(number, it)| EncodingPacket::new(PayloadId::new(0, first + number), it.into()));
        let mut decoder = SourceBlockDecoder::new(0, &code(self.len), self.len.into());
        let mut bytes = decoder.decode(packets)?;
        bytes.truncate(self.len.into());
        Some(bytes)
    }
}

pub(super) fn needed_pieces(len: u16) -> usize {
    own_pieces(len) + EXTRA_PIECES
}

fn own_pieces(len: u16) -> usize {
    usize::from(len).div_ceil(PIECE_LEN)
}

fn code(len: u16) -> ObjectTransmissionInformation {
    ObjectTransmissionInformation::new(len.into(), PIECE_LEN as u16, 1, 1, 1)
}
