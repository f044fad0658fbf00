//! A Reed-Solomon code over GF(2^16), with a piece for every number.
//!
//! The bytes are the coefficients of seven polynomials, and a piece has their values at its number. Any
//! pieces that are as long as the bytes give those back. Decoding needs little more memory than the bytes
//! do, and no table of the field, which alone would fill a microcontroller.

use alloc::vec::Vec;
use core::array;

use crate::wire::pieces::PIECE_LEN;

const LANES: usize = PIECE_LEN / 2;

/// What x^16 is in the field: x^12 + x^3 + x + 1.
const CARRY: u16 = 0x100B;

/// The products of one factor with each value of each nibble of another.
struct Factor([[u16; 16]; 4]);

impl Factor {
    fn new(mut shifted: u16) -> Self {
        let mut products = [[0; 16]; 4];
        for nibble in &mut products {
            for bit in [1, 2, 4, 8] {
                (0..bit).for_each(|lower| nibble[bit + lower] = shifted ^ nibble[lower]);
                shifted = (shifted << 1) ^ ((shifted >> 15) * CARRY);
            }
        }
        Factor(products)
    }

    fn times(&self, other: u16) -> u16 {
        let part = |nth: usize| self.0[nth][usize::from(other >> (4 * nth) & 15)];
        part(0) ^ part(1) ^ part(2) ^ part(3)
    }
}

/// Its power of 2^16 - 2.
fn inverse(mut value: u16) -> u16 {
    (1..u16::BITS).fold(1, |product, _| {
        value = Factor::new(value).times(value);
        Factor::new(value).times(product)
    })
}

fn lane(piece: &[u8; PIECE_LEN], nth: usize) -> u16 {
    u16::from_le_bytes([piece[2 * nth], piece[2 * nth + 1]])
}

/// The piece with this `number`, of `bytes` that fill whole pieces.
pub(super) fn evaluate(bytes: &[u8], number: u16) -> [u8; PIECE_LEN] {
    let (x, mut values) = (Factor::new(number), [0; LANES]);
    for coefficients in bytes.as_chunks().0.iter().rev() {
        for (nth, value) in values.iter_mut().enumerate() {
            *value = x.times(*value) ^ lane(coefficients, nth);
        }
    }
    array::from_fn(|at| values[at / 2].to_le_bytes()[at % 2])
}

/// The bytes that have these `pieces`, whose numbers differ, by Newton's method.
pub(super) fn interpolate(pieces: impl Iterator<Item = (u16, [u8; PIECE_LEN])>) -> Vec<u8> {
    // The invariant: `bytes` have every piece so far, and `basis` is zero at exactly their numbers.
    let (mut bytes, mut basis) = (Vec::new(), vec![1]);
    for (number, piece) in pieces {
        let (x, so_far) = (Factor::new(number), evaluate(&bytes, number));
        let height = basis.iter().rfold(0, |sum, it| x.times(sum) ^ it);
        assert!(height != 0, "no number comes twice");
        let scale = Factor::new(inverse(height));
        bytes.resize(basis.len() * PIECE_LEN, 0);
        for nth in 0..LANES {
            let step = Factor::new(scale.times(lane(&piece, nth) ^ lane(&so_far, nth)));
            for (coefficients, &it) in bytes.as_chunks_mut().0.iter_mut().zip(&basis) {
                let sum = lane(coefficients, nth) ^ step.times(it);
                coefficients[2 * nth..][..2].copy_from_slice(&sum.to_le_bytes());
            }
        }
        basis.insert(0, 0);
        (1..basis.len()).for_each(|power| basis[power - 1] ^= x.times(basis[power]));
    }
    bytes
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn every_element_but_zero_has_an_inverse() {
        assert!((1..=u16::MAX).all(|it| Factor::new(it).times(inverse(it)) == 1));
    }

    #[test]
    fn any_pieces_that_are_as_long_as_the_bytes_give_them_back() {
        let rng = &mut StdRng::seed_from_u64(1);
        for count in [1, 2, 3, 48, 586] {
            let bytes = Vec::from_iter((0..count * PIECE_LEN).map(|_| rng.random::<u8>()));
            let drawn = (0..=u16::MAX).choose_multiple(rng, count);
            for numbers in [drawn, (0..count as u16).collect()] {
                let pieces = numbers.iter().map(|&it| (it, evaluate(&bytes, it)));
                assert_eq!(interpolate(pieces), bytes);
            }
        }
    }
}
