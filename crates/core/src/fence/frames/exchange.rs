//! The frame in which relays pass on the rows of the window for reports.

use alloc::vec::Vec;

use super::crossings::Gathered;
use super::format::Format;
use super::frame::Frame;
use crate::wire::bits::{BitReader, BitWriter, Malformed, width_of};
use crate::wire::sums::{Generations, WIDTH};

const COUNT: u32 = 8;
const RANK: u32 = width_of(WIDTH as u64);

/// A relay's frame in the exchange. It has one in every turn, even with no sums.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Exchanged {
    /// A generation of which the sender has been left short.
    pub shortfall: Option<Stock>,
    /// Each XOR of rows, after what it was drawn from.
    pub sums: Vec<(Stock, Vec<u8>)>,
}

/// How many independent sums of a generation the sender holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stock {
    pub generation: usize,
    pub rank: usize,
}

impl Stock {
    fn generation_bits(rovers: usize) -> u32 {
        width_of(Generations::of_rovers(rovers).count() as u64)
    }

    fn emit(self, format: &Format, bits: &mut BitWriter) {
        let width = Stock::generation_bits(format.rovers);
        bits.put(self.generation as u64, width);
        bits.put(self.rank as u64, RANK);
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Stock, Malformed> {
        let generation = bits.take(Stock::generation_bits(format.rovers))? as usize;
        let rank = bits.take(RANK)? as usize;
        let is_sound = generation < Generations::of_rovers(format.rovers).count() && rank <= WIDTH;
        (is_sound.then_some(Stock { generation, rank })).ok_or(Malformed::OutOfRange)
    }
}

impl Exchanged {
    /// The sums that one has room for.
    pub fn room(format: &Format) -> usize {
        let stock = Stock::generation_bits(format.rovers) + RANK;
        // The rows begin at a whole byte.
        let room = Self::bits(format).saturating_sub(1 + stock + COUNT + 7) as usize;
        (room / (stock as usize + 8 * format.longest_row)).min((1 << COUNT) - 1)
    }
}

impl Frame for Exchanged {
    /// The window's reports among neighbours have the same.
    fn bits(format: &Format) -> u32 {
        Gathered::bits(format)
    }

    fn emit(&self, format: &Format, bits: &mut BitWriter) {
        bits.put(self.shortfall.is_some().into(), 1);
        self.shortfall.inspect(|it| it.emit(format, bits));
        bits.put(self.sums.len() as u64, COUNT);
        self.sums.iter().for_each(|it| it.0.emit(format, bits));
        self.sums.iter().for_each(|it| bits.put_bytes(&it.1));
    }

    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let shortfall = bits.take_optional(|it| Stock::parse(format, it))?;
        let stocks = (0..bits.take(COUNT)?).map(|_| Stock::parse(format, bits));
        let stocks = stocks.collect::<Result<Vec<_>, _>>()?;
        let with_sum = |it| Ok((it, bits.take_bytes(format.longest_row)?.to_vec()));
        Ok(Exchanged {
            shortfall,
            sums: stocks.into_iter().map(with_sum).collect::<Result<_, _>>()?,
        })
    }
}
