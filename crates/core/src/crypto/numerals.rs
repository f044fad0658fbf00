//! What FF1 works on. Every rover deciphers every row in each run, which is most of a large fleet's computing.
//! The library's own strings go through big integers on the heap, and it copies its cipher in every round.

use alloc::sync::Arc;

use aes::Aes128Enc;
use aes::cipher::consts::U16;
use aes::cipher::{
    BlockCipher, BlockClosure, BlockEncrypt, BlockSizeUser, Key, KeyInit, KeySizeUser,
};
use fpe::ff1::{NumeralString, Operations};

use super::erased::Erased;
use crate::MAX_FIELDS;

const ROOM: usize = 4 * MAX_FIELDS;

/// Its copies share one expanded key.
#[derive(Clone)]
pub(super) struct SharedAes(Arc<Erased<Aes128Enc>>);

/// As a big-endian number, whose highest bit is the first of the string.
#[derive(Clone, Copy)]
pub(super) struct Numerals {
    count: usize,
    number: [u8; ROOM],
}

impl Numerals {
    /// Each byte gives its lowest bit first.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut number = [0; ROOM];
        (number.iter_mut().zip(bytes)).for_each(|(own, it)| *own = it.reverse_bits());
        let count = 8 * bytes.len();
        Numerals { count, number }
    }

    pub fn bytes(&self) -> impl Iterator<Item = u8> {
        self.as_ref().iter().map(|it| it.reverse_bits())
    }

    /// Half of a string of bytes is made of whole nibbles.
    fn from_nibbles(nibbles: usize, nibble: impl Fn(usize) -> u8) -> Self {
        let (count, mut number) = (4 * nibbles, [0; ROOM]);
        for nth in 0..nibbles {
            let byte = &mut number[(nth + nibbles % 2) / 2];
            *byte = *byte << 4 | nibble(nth);
        }
        Numerals { count, number }
    }

    fn nibble(&self, nth: usize) -> u8 {
        let place = nth + self.count / 4 % 2;
        self.number[place / 2] << (place % 2 * 4) >> 4
    }

    /// Adds `sign` times a big-endian number, and drops what overflows.
    fn add(mut self, sign: i16, other: impl Iterator<Item = u8>) -> Self {
        let (mut digits, mut len, mut carry) = ([0; ROOM], 0, 0);
        other.for_each(|it| (digits[len], len) = (it, len + 1));
        let own = self.number[..self.count.div_ceil(8)].iter_mut().rev();
        for (own, &other) in own.zip(digits[..len].iter().rev()) {
            let sum = i16::from(*own) + sign * i16::from(other) + carry;
            (*own, carry) = (sum as u8, sum >> 8);
        }
        self.number[0] &= u8::MAX >> (self.count % 8);
        self
    }
}

impl AsRef<[u8]> for Numerals {
    fn as_ref(&self) -> &[u8] {
        &self.number[..self.count.div_ceil(8)]
    }
}

impl NumeralString for Numerals {
    type Ops = Self;

    fn is_valid(&self, radix: u32) -> bool {
        radix == 2
    }

    fn numeral_count(&self) -> usize {
        self.count
    }

    fn split(&self) -> (Self, Self) {
        let nibbles = self.count / 8;
        let half = |first| Numerals::from_nibbles(nibbles, |nth| self.nibble(first + nth));
        (half(0), half(nibbles))
    }

    fn concat(a: Self, b: Self) -> Self {
        let nibbles = a.count / 4;
        Numerals::from_nibbles(2 * nibbles, |nth| match nth.checked_sub(nibbles) {
            None => a.nibble(nth),
            Some(nth) => b.nibble(nth),
        })
    }
}

impl Operations for Numerals {
    type Bytes = Self;

    fn numeral_count(&self) -> usize {
        self.count
    }

    fn to_be_bytes(&self, _radix: u32, _len: usize) -> Self {
        *self
    }

    fn add_mod_exp(self, other: impl Iterator<Item = u8>, _radix: u32, _count: usize) -> Self {
        self.add(1, other)
    }

    fn sub_mod_exp(self, other: impl Iterator<Item = u8>, _radix: u32, _count: usize) -> Self {
        self.add(-1, other)
    }
}

impl KeySizeUser for SharedAes {
    type KeySize = U16;
}

impl KeyInit for SharedAes {
    fn new(key: &Key<Self>) -> Self {
        SharedAes(Arc::new(Erased::new(Aes128Enc::new(key))))
    }
}

impl BlockSizeUser for SharedAes {
    type BlockSize = U16;
}

impl BlockCipher for SharedAes {}

impl BlockEncrypt for SharedAes {
    fn encrypt_with_backend(&self, work: impl BlockClosure<BlockSize = U16>) {
        self.0.encrypt_with_backend(work);
    }
}

#[cfg(test)]
mod tests {
    use fpe::ff1::{BinaryNumeralString, FF1};

    use super::*;
    use crate::wire::mix::mix;

    #[test]
    fn blocks_of_every_length_are_enciphered_as_the_librarys_own_strings_are() {
        let cipher = FF1::<aes::Aes128>::new(&[7; 16], 2).unwrap();
        let quick = FF1::<SharedAes>::new(&[7; 16], 2).unwrap();
        for draw in 0..1000_u64 {
            let block = Vec::from_iter((0..3 + draw % 62).map(|it| mix(draw, it) as u8));
            let (tweak, own) = (draw.to_le_bytes(), Numerals::from_bytes(&block));
            let sealed = quick.encrypt(&tweak, &own).unwrap();
            let expected = cipher.encrypt(&tweak, &BinaryNumeralString::from_bytes_le(&block));
            assert!(sealed.bytes().eq(expected.unwrap().to_bytes_le()));
            assert!(quick.decrypt(&tweak, &sealed).unwrap().bytes().eq(block));
        }
    }
}
