//! An announcement as an endless stream of pieces, any few of which give it back.
//!
//! A station on old keys cannot ask for the pieces that it lacks, so none may matter more than
//! another.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use raptorq::{
    EncodingPacket, ObjectTransmissionInformation, PayloadId, SourceBlockDecoder,
    SourceBlockEncoder,
};

use super::polynomial;
use crate::basics::IS_SMALL;
use crate::basics::serial::Serial;
use crate::wire::pieces::{PIECE_LEN, Piece};

/// The longest announcement.
pub const MAX_ANNOUNCEMENT_LEN: usize = u16::MAX as usize;

/// One that is no longer is a [`polynomial`], whose work grows with the square of the length. Any other is
/// in RaptorQ, whose decoder takes 80 times the length in memory, which no microcontroller has.
const LONGEST_POLYNOMIAL: u16 = 8 << 10;

/// With one piece more than the announcement fills, RaptorQ fails once in 10,000 times.
const EXTRA_PIECES: usize = 1;

/// The source of an announcement's pieces.
pub struct Fountain {
    /// That of its epoch.
    pub serial: Serial,
    /// The length of the announcement.
    pub len: u16,
    encoder: Encoder,
}

enum Encoder {
    /// The announcement, padded to whole pieces.
    Polynomial(Vec<u8>),
    RaptorQ(SourceBlockEncoder),
}

/// The pieces of one announcement that have arrived.
pub struct Pieces {
    pub(super) serial: Serial,
    pub(super) len: u16,
    /// Whether the last came in a beacon.
    pub(crate) has_begun: bool,
    /// Each with how often it has been passed on.
    by_number: BTreeMap<u16, (Piece, u32)>,
}

impl Fountain {
    /// None if the announcement is empty or over [`MAX_ANNOUNCEMENT_LEN`].
    pub fn new(serial: Serial, announcement: &[u8]) -> Option<Self> {
        let len = announcement.len().try_into().ok().filter(|&len| len > 0)?;
        let mut padded = announcement.to_vec();
        padded.resize(own_pieces(len) * PIECE_LEN, 0);
        let encoder = match len {
            ..=LONGEST_POLYNOMIAL => Encoder::Polynomial(padded),
            // A microcontroller sends no pieces, and has no room for that code.
            _ if crate::basics::IS_SMALL => Encoder::Polynomial(Vec::new()),
            _ => Encoder::RaptorQ(SourceBlockEncoder::new(0, &code(len), &padded)),
        };
        Some(Fountain {
            serial,
            len,
            encoder,
        })
    }

    /// Whether `payload` is pieces of this announcement.
    pub(super) fn has(&self, payload: &[u8]) -> bool {
        let mut own = payload.to_vec();
        self.write(&mut own);
        payload.len() >= size_of::<Piece>() && own == payload
    }

    /// Fills `payload`, which is random, with the pieces whose numbers it happens to have.
    pub(super) fn write(&self, payload: &mut [u8]) {
        for piece in payload.as_chunks_mut().0 {
            let (number, bytes) = (number(piece), &mut piece[2..]);
            match &self.encoder {
                Encoder::Polynomial(it) => bytes.copy_from_slice(&polynomial::evaluate(it, number)),
                Encoder::RaptorQ(it) => {
                    bytes.copy_from_slice(it.repair_packets(number.into(), 1)[0].data())
                }
            }
        }
    }
}

impl Pieces {
    pub(super) fn new(serial: Serial, len: u16) -> Self {
        Pieces {
            serial,
            len,
            has_begun: false,
            by_number: BTreeMap::new(),
        }
    }

    pub(super) fn add(&mut self, payload: &[u8]) {
        let can_decode = !IS_SMALL || self.len <= LONGEST_POLYNOMIAL;
        if can_decode && !self.are_enough() {
            for piece in payload.as_chunks().0 {
                self.by_number.entry(number(piece)).or_insert((*piece, 0));
            }
        }
    }

    pub(super) fn to_payload(&self) -> Vec<u8> {
        self.by_number.values().flat_map(|it| it.0).collect()
    }

    /// Fills `payload` with the pieces that have been passed on least often.
    pub(super) fn pass_on(&mut self, payload: &mut [u8]) {
        for place in payload.as_chunks_mut().0 {
            let least = self.by_number.values_mut().min_by_key(|it| it.1);
            let (piece, times) = least.expect("a gathering starts with a piece");
            (*place, *times) = (*piece, times.saturating_add(1));
        }
    }

    pub(super) fn are_enough(&self) -> bool {
        self.by_number.len() >= needed_pieces(self.len)
    }

    /// The bytes that were sent. Anybody who holds a station can have sent them, so only their
    /// signature makes them an announcement. This can take longer than a block.
    pub fn decode(self) -> Option<Vec<u8>> {
        if IS_SMALL || self.len <= LONGEST_POLYNOMIAL {
            let pieces = self.by_number.into_iter().take(own_pieces(self.len));
            let bytes =
                polynomial::interpolate(pieces.map(|(number, ([_, _, it @ ..], _))| (number, it)));
            return bytes.get(..self.len.into()).map(Vec::from);
        }
        // Numbers below this name the announcement's own pieces, which are never sent.
        let first = own_pieces(self.len) as u32;
        let packet = |(number, (piece, _)): (u16, (Piece, _))| {
            EncodingPacket::new(
                PayloadId::new(0, first + u32::from(number)),
                piece[2..].into(),
            )
        };
        let packets = self.by_number.into_iter().map(packet);
        let mut decoder = SourceBlockDecoder::new(0, &code(self.len), self.len.into());
        let mut bytes = decoder.decode(packets)?;
        bytes.truncate(self.len.into());
        Some(bytes)
    }
}

pub(super) fn needed_pieces(len: u16) -> usize {
    own_pieces(len) + EXTRA_PIECES
}

fn number(piece: &Piece) -> u16 {
    u16::from_le_bytes([piece[0], piece[1]])
}

fn own_pieces(len: u16) -> usize {
    usize::from(len).div_ceil(PIECE_LEN)
}

fn code(len: u16) -> ObjectTransmissionInformation {
    ObjectTransmissionInformation::new(len.into(), PIECE_LEN as u16, 1, 1, 1)
}
