//! The widths of a frame's parts, which follow from the roster and the algorithm.

use core::ops::Range;

use super::{MAX_PARITIES, Widths};
use crate::Field;
use crate::carrier::gossip::table::row::{COLUMNS, FIRST_VALUE};
use crate::wire::bits::{number_len, width_of};

const MARK_BITS: u32 = 32;
pub(crate) const PARITY_COUNT_BITS: u32 = width_of(MAX_PARITIES as u64);

/// A large set of stations is sent in parts, as many of which as fit go in one frame.
pub(crate) const PARTS: usize = 32;

/// Which parts of a set a frame has, a bit for each.
pub(crate) type Parts = u32;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    pub(super) stations: usize,
    pub(super) id_bits: u32,
    pub(super) sample_len_bits: u32,
    pub(super) columns: usize,
    column_bits: Widths,
}

impl Layout {
    pub fn new(stations: usize, fields: &[Field]) -> Self {
        let mut column_bits = [MARK_BITS; COLUMNS];
        for (bits, field) in column_bits[FIRST_VALUE..].iter_mut().zip(fields) {
            *bits = field.bits;
        }
        Layout {
            stations,
            id_bits: width_of(stations as u64),
            sample_len_bits: width_of(stations.div_ceil(8) as u64),
            columns: FIRST_VALUE + fields.len(),
            column_bits,
        }
    }

    pub(super) fn column_bits(&self) -> &[u32] {
        &self.column_bits[..self.columns]
    }

    /// The low bits of each gap between ids that are written out, when `count` ids are listed.
    /// The rest of a gap is unary, as in Rice's code.
    pub(super) fn gap_bits(&self, count: usize) -> u32 {
        crate::wire::column::gap_bits(self.stations, count)
    }

    /// The most bits that a list of `count` ids takes.
    #[inline]
    pub fn ids_len(&self, count: usize) -> usize {
        let gap_bits = self.gap_bits(count);
        self.id_bits as usize + count * (1 + gap_bits as usize) + (self.stations >> gap_bits)
    }

    pub fn widths_len(&self, widths: &Widths) -> usize {
        let columns = widths.iter().zip(self.column_bits());
        columns
            .map(|(&width, &bits)| number_len(width.into(), width_of(bits.into())) as usize)
            .sum()
    }

    /// The bits of a sample besides its bytes and parities.
    pub fn sample_overhead(&self) -> usize {
        (self.sample_len_bits + PARITY_COUNT_BITS) as usize
    }

    /// The stations in each of a set's parts.
    fn part_len(&self) -> usize {
        64 * self.stations.div_ceil(64 * PARTS)
    }

    /// The parts that a set has.
    pub fn parts(&self) -> usize {
        self.stations.div_ceil(self.part_len())
    }

    /// The stations in `part` of a set.
    pub fn ids_of(&self, part: usize) -> Range<usize> {
        let start = |part: usize| self.stations.min(part * self.part_len());
        start(part)..start(part + 1)
    }

    /// The place and the bits of each byte of a set in `parts`.
    pub(super) fn bytes_of(self, parts: Parts) -> impl Iterator<Item = (usize, u32)> {
        let parts = (0..self.parts()).filter(move |part| parts >> part & 1 == 1);
        let firsts = parts.flat_map(move |part| self.ids_of(part).step_by(8));
        firsts.map(move |first| (first / 8, (self.stations - first).min(8) as u32))
    }
}
