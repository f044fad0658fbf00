//! The bytes inside a frame of gossip.

mod frame;
#[cfg(test)]
mod golden;
mod header;
mod layout;
mod parity;
mod rows;
mod sample;
mod widths;

pub(super) use self::frame::{FrameReader, FrameWriter};
pub(super) use self::header::{
    CallSign, Header, MAX_RANK, Name, Nomination, Progress, Rank, Report, Stage, hint,
};
pub(super) use self::layout::{Layout, PARITY_COUNT_BITS, PARTS, Parts};
pub(super) use self::parity::{CHECK_BITS, MAX_PARITIES, Parities};
pub(super) use self::rows::{RowCode, RowReader};
pub(super) use self::sample::Sample;
pub(super) use self::widths::{Widths, choose_widths, wide_rows};
