//! What every frame has in common.

use super::format::Format;
use super::sign::Sign;
use crate::fence::Index;
use crate::wire::bits::{BitReader, BitWriter, Malformed};

/// The fields that follow the sender's sign.
pub(crate) trait Frame: Sized {
    /// The most that [`emit`](Self::emit) writes. All frames of a block are padded to one length.
    fn bits(format: &Format) -> u32;

    fn emit(&self, format: &Format, bits: &mut BitWriter);

    /// It must not panic, whatever the bits.
    fn parse(format: &Format, bits: &mut BitReader) -> Result<Self, Malformed>;

    /// The bytes of a frame before its tag.
    fn body_len(format: &Format) -> usize {
        (Sign::BITS + Self::bits(format)).div_ceil(8) as usize
    }
}

/// A body that is yet to be written.
pub(crate) struct Outgoing<'a> {
    pub format: &'a Format,
    pub sign: Sign,
    pub body: &'a mut [u8],
}

/// A body that has opened, and of which only the sign has been read.
pub(crate) struct Incoming<'a> {
    format: &'a Format,
    pub sign: Sign,
    bits: BitReader<'a>,
}

impl Outgoing<'_> {
    /// None if the frame does not fit, which is a bug. A release then sends filler and stays on the air.
    pub fn emit<F: Frame>(self, frame: &F) -> Option<()> {
        let mut bits = BitWriter::new(self.body);
        self.sign.emit(&mut bits);
        frame.emit(self.format, &mut bits);
        let fits = bits.finish().is_ok();
        debug_assert!(fits, "a frame has outgrown its `bits`");
        fits.then_some(())
    }
}

impl<'a> Incoming<'a> {
    pub fn new(format: &'a Format, body: &'a [u8]) -> Result<Self, Malformed> {
        let mut bits = BitReader::new(body);
        let sign = Sign::parse(&mut bits)?;
        Ok(Incoming { format, sign, bits })
    }

    /// The sender, in a block in which fixed stations speak.
    pub fn station(&self) -> Result<Index, Malformed> {
        (self.sign.number(self.format.stations)).ok_or(Malformed::OutOfRange)
    }

    /// The sender, in a block in which rovers speak.
    pub fn rover(&self) -> Result<u16, Malformed> {
        (self.sign.number(self.format.rovers)).ok_or(Malformed::OutOfRange)
    }

    pub fn parse<F: Frame>(mut self) -> Result<F, Malformed> {
        F::parse(self.format, &mut self.bits)
    }

    /// The same from a listener with so many stations on its `roll`.
    pub fn parse_with_roll<F: Frame>(mut self, roll: usize) -> Result<F, Malformed> {
        F::parse(
            &Format {
                roll,
                ..*self.format
            },
            &mut self.bits,
        )
    }
}

/// Declares a frame that says all by being sent.
macro_rules! frame_without_fields {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) struct $name;

        impl Frame for $name {
            fn bits(_: &Format) -> u32 {
                0
            }

            fn emit(&self, _: &Format, _: &mut BitWriter) {}

            fn parse(_: &Format, _: &mut BitReader) -> Result<Self, Malformed> {
                Ok($name)
            }
        }
    };
}
pub(super) use frame_without_fields;

/// Writes 0 for none, and otherwise one more than the number.
pub(super) fn emit_optional(number: Option<usize>, width: u32, bits: &mut BitWriter) {
    bits.put(number.map_or(0, |it| it as u64 + 1), width);
}

/// Reads that back. The number must be `below` a bound.
pub(super) fn parse_optional(
    below: usize,
    width: u32,
    bits: &mut BitReader,
) -> Result<Option<usize>, Malformed> {
    match (bits.take(width)? as usize).checked_sub(1) {
        Some(number) if number >= below => Err(Malformed::OutOfRange),
        number => Ok(number),
    }
}
