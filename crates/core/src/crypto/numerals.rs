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
const HALF_WORDS: usize = ROOM / 2 / 8;

/// Its copies share one expanded key.
#[derive(Clone)]
pub(super) struct SharedAes(Arc<Erased<Aes128Enc>>);

/// A string of bits. Each byte gives its lowest bit first.
pub(super) struct Numerals {
    len: usize,
    bytes: [u8; ROOM],
}

/// Half of one, as a number whose highest bit is the first of the string. Its lowest word comes first.
pub(super) struct Half {
    count: usize,
    words: [u64; HALF_WORDS],
}

/// That number in as few big-endian bytes as hold any such.
pub(super) struct Digits {
    len: usize,
    padded: [[u8; 8]; HALF_WORDS],
}

impl Numerals {
    pub fn from_bytes(given: &[u8]) -> Self {
        let (len, mut bytes) = (given.len(), [0; ROOM]);
        bytes[..len].copy_from_slice(given);
        Numerals { len, bytes }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

/// Half of a string of bytes is made of whole nibbles, whose bits run the other way than a number's.
fn reversed(nibble: u8) -> u8 {
    nibble.reverse_bits() >> 4
}

impl NumeralString for Numerals {
    type Ops = Half;

    fn is_valid(&self, radix: u32) -> bool {
        radix == 2
    }

    fn numeral_count(&self) -> usize {
        8 * self.len
    }

    fn split(&self) -> (Half, Half) {
        let half = |first: usize| {
            let (count, mut words) = (4 * self.len, [0; HALF_WORDS]);
            for (place, nth) in (first..first + self.len).rev().enumerate() {
                let nibble = reversed(self.bytes[nth / 2] >> (nth % 2 * 4));
                words[place / 16] |= u64::from(nibble) << (place % 16 * 4);
            }
            Half { count, words }
        };
        (half(0), half(self.len))
    }

    fn concat(a: Half, b: Half) -> Self {
        let (len, mut bytes) = (a.count / 4, [0; ROOM]);
        for (first, half) in [(0, a), (len, b)] {
            for (place, nth) in (first..first + len).rev().enumerate() {
                let nibble = (half.words[place / 16] >> (place % 16 * 4)) as u8;
                bytes[nth / 2] |= reversed(nibble) << (nth % 2 * 4);
            }
        }
        Numerals { len, bytes }
    }
}

impl Half {
    /// Adds or subtracts a big-endian number, with a `step` that carries, and drops what overflows.
    fn combine(
        mut self,
        other: impl Iterator<Item = u8>,
        step: impl Fn(u64, u64, bool) -> (u64, bool),
    ) -> Self {
        if self.count <= 64 {
            let other = other.fold(0, |word, it| word << 8 | u64::from(it));
            self.words[0] = step(self.words[0], other, false).0 & u64::MAX >> (64 - self.count);
            return self;
        }
        let (mut others, mut carry) = ([0; HALF_WORDS], false);
        for mut byte in other {
            for word in &mut others {
                (*word, byte) = (*word << 8 | u64::from(byte), (*word >> 56) as u8);
            }
        }
        for (nth, (word, other)) in self.words.iter_mut().zip(others).enumerate() {
            let unused = (64 * (nth + 1)).saturating_sub(self.count) as u32;
            (*word, carry) = step(*word, other, carry);
            *word &= u64::MAX.unbounded_shr(unused);
        }
        self
    }
}

impl Operations for Half {
    type Bytes = Digits;

    fn numeral_count(&self) -> usize {
        self.count
    }

    fn to_be_bytes(&self, _radix: u32, len: usize) -> Digits {
        let padded = core::array::from_fn(|nth| self.words[HALF_WORDS - 1 - nth].to_be_bytes());
        Digits { len, padded }
    }

    fn add_mod_exp(self, other: impl Iterator<Item = u8>, _radix: u32, _count: usize) -> Self {
        self.combine(other, u64::carrying_add)
    }

    fn sub_mod_exp(self, other: impl Iterator<Item = u8>, _radix: u32, _count: usize) -> Self {
        self.combine(other, u64::borrowing_sub)
    }
}

impl AsRef<[u8]> for Digits {
    fn as_ref(&self) -> &[u8] {
        &self.padded.as_flattened()[8 * HALF_WORDS - self.len..]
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
            assert_eq!(sealed.bytes(), expected.unwrap().to_bytes_le());
            assert_eq!(quick.decrypt(&tweak, &sealed).unwrap().bytes(), block);
        }
    }
}
