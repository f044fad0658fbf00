//! A rover's request for results that it has missed.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::wire::bits::{BitReader, BitWriter, Malformed, number_len, width_of};

/// So many runs in a row, of which the first has a number that is `age` below that of the one under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ask {
    pub age: u16,
    pub count: u8,
    /// It is also for these, with a bit for each run from that first one back. Otherwise each run that has
    /// aborted everywhere would hold up all before it.
    pub earlier: u64,
}

impl Ask {
    /// With the rest, they fill the eight bytes that any gather has for a row.
    pub const EARLIER_BITS: u32 = 40;

    /// It takes what an entry leaves of its frame, and waits if that is too little for its stretch.
    pub(super) fn emit(self, bits: &mut BitWriter) {
        let (age, count) = (self.age.into(), self.count.into());
        if (number_len(age, u16::BITS) + number_len(count, u8::BITS)) as usize <= bits.room() {
            bits.put_number(age, u16::BITS);
            bits.put_number(count, u8::BITS);
            bits.put(self.earlier, Self::EARLIER_BITS.min(bits.room() as u32));
        }
    }

    /// Without one, the rest of the frame is zeros: too few to be read, or a count of none.
    pub(super) fn parse(bits: &mut BitReader) -> Result<Option<Ask>, Malformed> {
        if bits.remaining() < 2 {
            return Ok(None);
        }
        let ask = Ask {
            age: bits.take_number(u16::BITS)? as u16,
            count: bits.take_number(u8::BITS)? as u8,
            earlier: bits.take(Self::EARLIER_BITS.min(bits.remaining() as u32))?,
        };
        Ok((ask.count > 0).then_some(ask))
    }

    /// Its stretch alone, for which an echo has room. The oldest is the greatest.
    pub fn head(self) -> [u8; 3] {
        let [high, low] = self.age.to_be_bytes();
        [high, low, self.count]
    }

    /// As a row of the gather.
    pub fn to_bytes(self) -> Vec<u8> {
        let len = width_of(self.earlier).div_ceil(8) as usize;
        [&self.head(), &self.earlier.to_le_bytes()[..len]].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Ask> {
        let (&[high, low, count], rest) = bytes.split_first_chunk()?;
        let width = Self::EARLIER_BITS.min(8 * rest.len() as u32);
        Some(Ask {
            age: u16::from_be_bytes([high, low]),
            count,
            earlier: BitReader::new(rest).take(width).ok()?,
        })
    }
}
