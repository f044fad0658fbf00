//! Fields of any width, packed from the lowest bit of a frame up.

use alloc::vec::Vec;

/// The widest field that one call moves: a word less the bits that may precede it in a byte.
const WIDEST: u32 = 56;

pub(crate) const fn width_of(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

fn mask(bits: u32) -> u64 {
    (1 << bits) - 1
}

/// Why some bits are not what a reader was told to expect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Malformed {
    /// A field goes past the end.
    Truncated,
    /// A field has a value that no writer gives it.
    OutOfRange,
}

/// More was written than there was room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Overflow;

/// Writes to zeroed bytes. They mean nothing until [`finish`](Self::finish) has said that all fitted.
pub(crate) struct BitWriter<'a> {
    bytes: &'a mut [u8],
    position: usize,
}

impl<'a> BitWriter<'a> {
    pub fn new(bytes: &'a mut [u8]) -> Self {
        bytes.fill(0);
        BitWriter { bytes, position: 0 }
    }

    pub fn room(&self) -> usize {
        (8 * self.bytes.len()).saturating_sub(self.position)
    }

    /// The bytes that it has filled.
    pub fn finish(self) -> Result<usize, Overflow> {
        let len = self.position.div_ceil(8);
        (len <= self.bytes.len()).then_some(len).ok_or(Overflow)
    }

    #[inline]
    pub fn put(&mut self, value: u64, bits: u32) {
        if bits > WIDEST {
            self.put_narrow(value, 32);
            self.put_narrow(value >> 32, bits - 32);
        } else {
            self.put_narrow(value, bits);
        }
    }

    #[inline]
    fn put_narrow(&mut self, value: u64, bits: u32) {
        let shifted = (value & mask(bits)) << (self.position % 8);
        let rest = self.bytes.get_mut(self.position / 8..).unwrap_or_default();
        match rest.first_chunk_mut() {
            Some(word) => *word = (u64::from(word[0]) | shifted).to_le_bytes(),
            None => rest
                .iter_mut()
                .zip(shifted.to_le_bytes())
                .for_each(|(byte, new)| *byte |= new),
        }
        self.position += bits as usize;
    }

    /// Writes `bytes` from the next whole byte on.
    pub fn put_bytes(&mut self, bytes: &[u8]) {
        let start = self.position.div_ceil(8);
        if let Some(place) = self.bytes.get_mut(start..start + bytes.len()) {
            place.copy_from_slice(bytes);
        }
        self.position = 8 * (start + bytes.len());
    }

    /// Writes `value` zeros and a one.
    #[inline]
    pub fn put_unary(&mut self, value: u64) {
        self.position += value as usize;
        self.put_narrow(1, 1);
    }

    /// Writes the `low` bits of `value` after the rest in unary, as in Rice's code.
    #[inline]
    pub fn put_rice(&mut self, value: u64, low: u32) {
        self.put_unary(value >> low);
        self.put_narrow(value, low);
    }

    /// Writes by how many bits `value` is wider than `usual`, in unary, and then the value.
    #[inline]
    pub fn put_usual(&mut self, value: u32, usual: u32) {
        let excess = width_of(value.into()).saturating_sub(usual);
        self.put_unary(excess.into());
        // The top bit of a wider value goes without saying.
        self.put_narrow(value.into(), usual + excess.saturating_sub(1));
    }

    /// Writes a number of at most `bits` bits in [`number_len`] bits: small ones are short.
    #[inline]
    pub fn put_number(&mut self, value: u64, bits: u32) {
        let Some(rest) = width_of(value).checked_sub(1) else {
            return self.put(0, 1);
        };
        self.put(u64::from(rest) << 1 | 1, 1 + length_bits(bits));
        self.put(value, rest);
    }
}

fn length_bits(bits: u32) -> u32 {
    width_of(u64::from(bits) - 1)
}

#[inline]
pub(crate) fn number_len(value: u64, bits: u32) -> u32 {
    match value {
        0 => 1,
        _ => length_bits(bits) + width_of(value),
    }
}

/// Reading past the end is an error.
pub(crate) struct BitReader<'a> {
    bytes: &'a [u8],
    /// It never passes the end.
    position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        BitReader { bytes, position: 0 }
    }

    /// The bits that are left.
    pub fn remaining(&self) -> usize {
        8 * self.bytes.len() - self.position
    }

    #[inline]
    pub fn take(&mut self, bits: u32) -> Result<u64, Malformed> {
        if bits > WIDEST {
            Ok(self.take_narrow(32)? | self.take_narrow(bits - 32)? << 32)
        } else {
            self.take_narrow(bits)
        }
    }

    #[inline]
    fn take_narrow(&mut self, bits: u32) -> Result<u64, Malformed> {
        let value = self.peek() & mask(bits);
        self.skip(bits as usize)?;
        Ok(value)
    }

    /// At least the next [`WIDEST`] bits, or all that are left.
    #[inline]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.position / 8..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(&word) => u64::from_le_bytes(word),
            None => rest
                .iter()
                .rfold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.position % 8)
    }

    #[inline]
    fn skip(&mut self, bits: usize) -> Result<(), Malformed> {
        if bits > self.remaining() {
            return Err(Malformed::Truncated);
        }
        self.position += bits;
        Ok(())
    }

    /// Appends `len` bytes to `out`, from the next bit on.
    #[inline]
    pub fn take_unaligned(&mut self, len: usize, out: &mut Vec<u8>) -> Result<(), Malformed> {
        let end = out.len() + len;
        while out.len() < end {
            let step = (end - out.len()).min(WIDEST as usize / 8);
            out.extend(self.take_narrow(8 * step as u32)?.to_le_bytes());
            out.truncate(out.len() - (8 - step));
        }
        Ok(())
    }

    /// Reads `len` bytes from the next whole byte on.
    pub fn take_bytes(&mut self, len: usize) -> Result<&'a [u8], Malformed> {
        let start = self.position.div_ceil(8);
        self.skip(8 * (start + len) - self.position)?;
        Ok(&self.bytes[start..start + len])
    }

    #[inline]
    pub fn take_unary(&mut self) -> Result<u64, Malformed> {
        let start = self.position;
        loop {
            let zeros = self.peek().trailing_zeros();
            if zeros < WIDEST {
                // A one was there, so this is within the bytes.
                self.position += zeros as usize + 1;
                return Ok((self.position - start - 1) as u64);
            }
            self.skip(WIDEST as usize)?;
        }
    }

    #[inline]
    pub fn take_rice(&mut self, low: u32) -> Result<u64, Malformed> {
        Ok(self.take_unary()? << low | self.take_narrow(low)?)
    }

    /// The value may be at `most` so many bits wide.
    #[inline]
    pub fn take_usual(&mut self, usual: u32, most: u32) -> Result<u32, Malformed> {
        let excess = self.take_unary()? as u32;
        let width = usual + excess;
        if width > most {
            return Err(Malformed::OutOfRange);
        }
        Ok(match excess {
            0 => self.take_narrow(width)?,
            _ => 1 << (width - 1) | self.take_narrow(width - 1)?,
        } as u32)
    }

    #[inline]
    pub fn take_flag(&mut self) -> Result<bool, Malformed> {
        Ok(self.take(1)? == 1)
    }

    #[inline]
    pub fn take_number(&mut self, bits: u32) -> Result<u64, Malformed> {
        if !self.take_flag()? {
            return Ok(0);
        }
        let rest = self.take(length_bits(bits))? as u32;
        Ok((1 << rest | self.take(rest)?) & (u64::MAX >> (64 - bits)))
    }

    /// What `read` gives, if the next bit says that it is there.
    pub fn take_optional<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, Malformed>,
    ) -> Result<Option<T>, Malformed> {
        self.take_flag()?.then(|| read(self)).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::mix::mix;

    #[test]
    fn what_is_written_is_read_back_at_every_offset() {
        for draw in 0..5_000 {
            let (lead, bits) = ((draw % 17) as u32, 1 + (draw % 64) as u32);
            let value = mix(1, draw) >> (64 - bits) >> (mix(2, draw) % u64::from(bits));
            let len = lead + bits + number_len(value, bits) + draw as u32 % 130 + 1;
            let mut bytes = vec![0xFF; len.div_ceil(8) as usize];
            let mut writer = BitWriter::new(&mut bytes);
            writer.put(u64::MAX, lead);
            writer.put(value, bits);
            writer.put_number(value, bits);
            writer.put_unary(draw % 130);
            assert_eq!(writer.position, len as usize);
            assert_eq!(writer.finish(), Ok(len.div_ceil(8) as usize));

            let mut reader = BitReader::new(&bytes);
            reader.take(lead).unwrap();
            let read = [
                reader.take(bits),
                reader.take_number(bits),
                reader.take_unary(),
            ];
            assert_eq!(read, [value, value, draw % 130].map(Ok));
        }
    }

    #[test]
    fn every_read_past_the_end_is_an_error() {
        type Read = fn(&mut BitReader) -> Result<(), Malformed>;
        let reads: [Read; 9] = [
            |it| it.take(10).map(drop),
            |it| it.take(64).map(drop),
            |it| it.take_bytes(2).map(drop),
            |it| it.take_unaligned(2, &mut Vec::new()),
            |it| it.take_rice(9).map(drop),
            |it| it.take_usual(9, 32).map(drop),
            |it| it.take_number(32).map(drop),
            |it| it.take_optional(|it| it.take(9)).map(drop),
            |it| it.take(9).and_then(|_| it.take_flag()).map(drop),
        ];
        for (nth, read) in reads.into_iter().enumerate() {
            let after_7_bits = |bytes| {
                let mut reader = BitReader::new(bytes);
                reader.take(7).and_then(|_| read(&mut reader))
            };
            assert_eq!(after_7_bits(&[0xFF; 2]), Err(Malformed::Truncated), "{nth}");
            assert_eq!(after_7_bits(&[0xFF; 9]), Ok(()), "{nth}");
        }
        let endless = BitReader::new(&[0; 20]).take_unary();
        assert_eq!(endless, Err(Malformed::Truncated));
    }

    #[test]
    fn every_write_past_the_end_is_an_error() {
        let writes: [fn(&mut BitWriter); 4] = [
            |it| it.put(0, 17),
            |it| it.put_bytes(&[0; 3]),
            |it| it.put_unary(16),
            |it| it.put_number(1 << 12, 32),
        ];
        for write in writes {
            let finished = [2, 3].map(|len| {
                let mut bytes = vec![0; len];
                let mut writer = BitWriter::new(&mut bytes);
                write(&mut writer);
                writer.finish()
            });
            assert_eq!(finished, [Err(Overflow), Ok(3)]);
        }
    }
}
