//! The frames that carry a load along the fence. The timetable chooses their lengths.

use super::blob_share::BlobShare;
use super::format::{DISTANCE, Format, WORD};
use super::frame::{Frame, emit_optional, frame_without_fields, parse_optional};
use super::naming::Name;
use super::rows::{RowList, RowNumbers};
use super::sign::Sign;
use crate::wire::bits::{BitReader, BitWriter, Malformed};
use crate::wire::blob::Share;

/// A distance, and a bit that says whether a blob follows it, or rows.
const HEAD: u32 = DISTANCE + 1;

const PROGRESS: u32 = 13;

/// The bits for rows in a [`Gathered`] of `body_len` bytes.
pub(crate) fn row_room(body_len: usize) -> Option<usize> {
    (8 * body_len).checked_sub((Sign::BITS + HEAD + RowList::HEAD) as usize)
}

/// The whole bytes that a body has after its sign and a `head`, if any.
fn bytes_after(head: u32, body_len: usize) -> Option<usize> {
    (body_len.checked_sub((Sign::BITS + head).div_ceil(8) as usize)).filter(|&it| it > 0)
}

fn emit_head(distance: u16, has_blob: bool, bits: &mut BitWriter) {
    bits.put(distance.into(), DISTANCE);
    bits.put(has_blob.into(), 1);
}

/// A relay's frame in the reports, the gather and the pool.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Gathered {
    /// How near the root it brings its cargo.
    pub distance: u16,
    pub cargo: Cargo,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Cargo {
    Rows(RowList),
    Blob(BlobShare),
}

impl Gathered {
    /// The bytes of a blob's piece in a body of `body_len`.
    pub fn piece_len(body_len: usize) -> Option<usize> {
        bytes_after(HEAD + BlobShare::HEAD, body_len)
    }
}

impl Frame for Gathered {
    fn bits(format: &Format) -> u32 {
        (HEAD + BlobShare::HEAD).next_multiple_of(8) + 8 * format.blob_piece_len as u32
    }

    fn emit(&self, format: &Format, bits: &mut BitWriter) {
        emit_head(self.distance, matches!(self.cargo, Cargo::Blob(_)), bits);
        match &self.cargo {
            Cargo::Rows(rows) => rows.emit(RowNumbers::of(format), bits),
            Cargo::Blob(blob) => blob.emit(bits),
        }
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        Ok(Gathered {
            distance: bits.take(DISTANCE)? as u16,
            cargo: match bits.take_flag()? {
                false => Cargo::Rows(RowList::parse(RowNumbers::of(format), bits)?),
                true => Cargo::Blob(BlobShare::parse(format, bits)?),
            },
        })
    }
}

/// An acceptor's frame in those rounds of the pool in which it asks. It shares their block with [`Gathered`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Lacked {
    /// They have no bytes.
    pub rows: RowList,
}

impl Lacked {
    /// The bits for its rows.
    pub fn row_room(format: &Format) -> usize {
        Lacked::bits(format).saturating_sub(RowList::HEAD) as usize
    }
}

impl Frame for Lacked {
    fn bits(format: &Format) -> u32 {
        Gathered::bits(format)
    }

    fn emit(&self, format: &Format, bits: &mut BitWriter) {
        self.rows.emit(RowNumbers::of(format), bits);
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let rows = RowList::parse(RowNumbers::of(format), bits)?;
        Ok(Lacked { rows })
    }
}

/// Names a proposal, or a report of why there is none. It has no order, since rovers bear on its kind and its digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TextId {
    /// The [tag](Name::tag) of the acceptors that have locked it.
    pub list: u8,
    pub is_proposal: bool,
    pub digest: u64,
}

/// A relay's frame in the launch and the spread.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Piece {
    /// The sender's, from the root.
    pub distance: u16,
    pub text: TextId,
    /// How much of the text the sender holds.
    pub progress: usize,
    pub share: Share,
}

impl Piece {
    const HEAD: u32 = DISTANCE + Name::TAG_BITS + 1 + WORD + PROGRESS + Share::HEAD;

    /// The bytes of the text's piece in a body of `body_len`.
    pub fn piece_len(body_len: usize) -> Option<usize> {
        bytes_after(Piece::HEAD, body_len)
    }
}

impl Frame for Piece {
    fn bits(format: &Format) -> u32 {
        Piece::HEAD.next_multiple_of(8) + 8 * format.text_piece_len as u32
    }

    fn emit(&self, _: &Format, bits: &mut BitWriter) {
        bits.put(self.distance.into(), DISTANCE);
        bits.put(self.text.list.into(), Name::TAG_BITS);
        bits.put(self.text.is_proposal.into(), 1);
        bits.put(self.text.digest, WORD);
        bits.put(self.progress as u64, PROGRESS);
        self.share.write(bits);
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        Ok(Piece {
            distance: bits.take(DISTANCE)? as u16,
            text: TextId {
                list: bits.take(Name::TAG_BITS)? as u8,
                is_proposal: bits.take_flag()?,
                digest: bits.take(WORD)?,
            },
            progress: bits.take(PROGRESS)? as usize,
            share: Share::read(bits, format.text_piece_len)?,
        })
    }
}

/// A relay's frame in the retry requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RetryRequest {
    /// Whether the sender has seen a fault, or has heard of one.
    pub asks: bool,
    /// The [tag](Name::tag) of the acceptors whose text it had in the last run, or else a neighbour had.
    pub last_list: Option<u8>,
    /// The same for its acceptors in this run, if it has any.
    pub list: Option<u8>,
}

impl Frame for RetryRequest {
    fn bits(_: &Format) -> u32 {
        1 + 2 * (1 + Name::TAG_BITS)
    }

    fn emit(&self, _: &Format, bits: &mut BitWriter) {
        bits.put(self.asks.into(), 1);
        for list in [self.last_list, self.list] {
            emit_optional(list.map(usize::from), 1 + Name::TAG_BITS, bits);
        }
    }

    fn parse(_: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let asks = bits.take_flag()?;
        let mut tag = || parse_optional(1 << Name::TAG_BITS, 1 + Name::TAG_BITS, bits);
        let [last_list, list] = [tag()?, tag()?].map(|it| it.map(|it| it as u8));
        Ok(RetryRequest {
            asks,
            last_list,
            list,
        })
    }
}

frame_without_fields! {
    /// Says that the root of the list that it is sealed for has called for the voters' entries.
    Summons
}

frame_without_fields! {
    /// Says that a quorum has voted for the proposal that it is sealed for.
    Decision
}

frame_without_fields! {
    /// Tells rovers that the window's retry follows.
    Rousing
}

/// A relay's frame in the delivery.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Delivery {
    /// The sender's, from the root.
    pub distance: u16,
    pub blob: BlobShare,
}

impl Frame for Delivery {
    fn bits(format: &Format) -> u32 {
        Gathered::bits(format)
    }

    fn emit(&self, _: &Format, bits: &mut BitWriter) {
        emit_head(self.distance, true, bits);
        self.blob.emit(bits);
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        match Gathered::parse(format, bits)? {
            Gathered {
                distance,
                cargo: Cargo::Blob(blob),
            } => Ok(Delivery { distance, blob }),
            Gathered { .. } => Err(Malformed::OutOfRange),
        }
    }
}
