//! A column of numbers whose length the reader knows.
//!
//! Either all are listed, or only those that differ from the commonest, with their places. The listed
//! ones have one fixed width, or a usual width that a wider one exceeds at two bits for each.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;

use super::bits::{BitReader, BitWriter, Malformed, number_len, width_of};

const WIDTH_BITS: u32 = 6;

/// The most bytes that a column of `len` numbers takes.
pub(crate) fn max_len(len: usize) -> usize {
    4 * len + 2
}

pub(crate) fn write(bits: &mut BitWriter<'_>, numbers: &[u32]) {
    write_around(bits, numbers, majority(numbers));
}

fn write_around(bits: &mut BitWriter<'_>, numbers: &[u32], common: u32) {
    let others = || (0u64..).zip(numbers).filter(|it| *it.1 != common);
    let count = others().count();
    let low = gap_bits(numbers.len(), count);
    let (dense_len, dense) = Code::best(numbers.iter());
    let (listed_len, sparse) = Code::best(others().map(|it| it.1));
    let head_len = number_len(common.into(), u32::BITS) + number_len(count as u64, u32::BITS);
    let places_len = count * (1 + low as usize) + (numbers.len() >> low);
    let is_sparse = head_len as usize + places_len + listed_len < dense_len;
    let code = if is_sparse { sparse } else { dense };
    bits.put(is_sparse.into(), 1);
    bits.put(code.is_fixed.into(), 1);
    bits.put(code.width.into(), WIDTH_BITS);
    if !is_sparse {
        return numbers.iter().for_each(|&it| code.write(bits, it));
    }
    bits.put_number(common.into(), u32::BITS);
    bits.put_number(count as u64, u32::BITS);
    let mut next = 0;
    for (place, &number) in others() {
        bits.put_rice(place - next, low);
        code.write(bits, number);
        next = place + 1;
    }
}

pub(crate) fn read(bits: &mut BitReader<'_>, len: usize) -> Result<Vec<u32>, Malformed> {
    let (is_sparse, is_fixed) = (bits.take_flag()?, bits.take_flag()?);
    let width = bits.take(WIDTH_BITS)? as u32;
    let code = Code { is_fixed, width };
    if !is_sparse {
        return (0..len).map(|_| code.read(bits)).collect();
    }
    let mut numbers = vec![bits.take_number(u32::BITS)? as u32; len];
    let (count, mut next) = (bits.take_number(u32::BITS)? as usize, 0);
    for _ in 0..count {
        let place = next + bits.take_rice(gap_bits(len, count))? as usize;
        *numbers.get_mut(place).ok_or(Malformed::OutOfRange)? = code.read(bits)?;
        next = place + 1;
    }
    Ok(numbers)
}

/// Writes each number as its rank among the commonest, if that is shorter. Rovers that work in shifts have few
/// different ages, but great ones. It takes one bit more than [`max_len`] at most.
pub(crate) fn write_ranked(bits: &mut BitWriter<'_>, numbers: &[u32]) {
    let mut sorted = numbers.to_vec();
    sorted.sort_unstable();
    let mut counts = Vec::from_iter(
        sorted
            .chunk_by(u32::eq)
            .map(|it| (Reverse(it.len()), it[0])),
    );
    let common = counts.iter().min().map_or(0, |it| it.1);
    // Salts and sealed values gain nothing, and a draft is in a hurry.
    if counts.len() < 2 || 2 * counts.len() > numbers.len() {
        bits.put(0, 1);
        return write_around(bits, numbers, common);
    }
    counts.sort_unstable();
    let ranked = Vec::from_iter(counts.iter().map(|it| it.1));
    let rank_of = BTreeMap::from_iter(ranked.iter().zip(0..));
    let ranks = Vec::from_iter(numbers.iter().map(|it| rank_of[it]));
    let len = |numbers: &[u32], common| {
        let mut bytes = vec![0; max_len(numbers.len())];
        let mut bits = BitWriter::new(&mut bytes);
        write_around(&mut bits, numbers, common);
        8 * max_len(numbers.len()) - bits.room()
    };
    let is_ranked = u16::BITS as usize + len(&ranked, 0) + len(&ranks, 0) < len(numbers, common);
    bits.put(is_ranked.into(), 1);
    if !is_ranked {
        return write_around(bits, numbers, common);
    }
    bits.put(ranked.len() as u64, u16::BITS);
    write_around(bits, &ranked, 0);
    write_around(bits, &ranks, 0);
}

pub(crate) fn read_ranked(bits: &mut BitReader<'_>, len: usize) -> Result<Vec<u32>, Malformed> {
    let ranked =
        bits.take_optional(|bits| bits.take(u16::BITS).and_then(|it| read(bits, it as usize)))?;
    let mut numbers = read(bits, len)?;
    for (number, ranked) in numbers.iter_mut().zip(ranked.iter().cycle()) {
        *number = *ranked.get(*number as usize).ok_or(Malformed::OutOfRange)?;
    }
    Ok(numbers)
}

#[derive(Clone, Copy)]
struct Code {
    is_fixed: bool,
    width: u32,
}

impl Code {
    /// The shortest code for `numbers`, after the bits that it takes.
    fn best<'a>(numbers: impl Iterator<Item = &'a u32>) -> (usize, Code) {
        let mut counts = [0; 33];
        numbers.for_each(|&it| counts[width_of(it.into()) as usize] += 1);
        let widest = counts.iter().rposition(|&count| count > 0).unwrap_or(0) as u32;
        let codes = (0..=widest).map(|width| Code {
            is_fixed: width == widest,
            width,
        });
        let len = |code: Code| {
            let lens = (0..).zip(counts).map(|(width, count): (u32, usize)| {
                let excess = width.saturating_sub(code.width);
                count * (code.width + (2 * excess).max((!code.is_fixed).into())) as usize
            });
            (lens.sum(), code)
        };
        codes.map(len).min_by_key(|it| it.0).expect("one at least")
    }

    fn write(self, bits: &mut BitWriter<'_>, number: u32) {
        match self.is_fixed {
            true => bits.put(number.into(), self.width),
            false => bits.put_usual(number, self.width),
        }
    }

    fn read(self, bits: &mut BitReader<'_>) -> Result<u32, Malformed> {
        match self.is_fixed {
            true if self.width > u32::BITS => Err(Malformed::OutOfRange),
            true => Ok(bits.take(self.width)? as u32),
            false => bits.take_usual(self.width, u32::BITS),
        }
    }
}

/// The low bits of each gap between `count` places out of `len`. The rest is unary, as in Rice's code.
pub(crate) fn gap_bits(len: usize, count: usize) -> u32 {
    width_of((len / count.max(1)) as u64).saturating_sub(1)
}

/// The number that more than half are, if there is one. This is Boyer and Moore's vote.
fn majority(numbers: &[u32]) -> u32 {
    let vote = |(leader, lead): (u32, usize), &number: &u32| match lead {
        0 => (number, 1),
        _ if number == leader => (leader, lead + 1),
        _ => (leader, lead - 1),
    };
    numbers.iter().fold((0, 0), vote).0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::mix::mix;

    #[test]
    fn any_column_reads_back_within_its_bound() {
        for seed in 0..3_000 {
            let number = |draw: u64| match draw % 16 < seed % 17 {
                true => mix(seed, 999) as u32 >> (seed % 32),
                false => (draw >> 32 >> (seed % 7 * 5) >> (draw % (1 + seed % 5))) as u32,
            };
            let numbers = Vec::from_iter((0..seed % 90).map(|index| number(mix(seed, index))));
            let mut bytes = vec![0; max_len(numbers.len())];
            write(&mut BitWriter::new(&mut bytes), &numbers);
            let read = read(&mut BitReader::new(&bytes), numbers.len());
            assert_eq!(read.as_ref(), Ok(&numbers), "seed {seed}");
            bytes.push(0);
            write_ranked(&mut BitWriter::new(&mut bytes), &numbers);
            let read = read_ranked(&mut BitReader::new(&bytes), numbers.len());
            assert_eq!(read, Ok(numbers), "seed {seed}");
        }
    }
}
