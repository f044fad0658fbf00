//! XORs of rows that have one length, and that begin with a **label**. The label of an XOR is the XOR of the labels,
//! so whether one is news shows without its other bytes.

use alloc::vec::Vec;

/// The bits of a label, and so the most independent sums of a generation.
pub(crate) const WIDTH: usize = u64::BITS as usize;
pub(crate) const LABEL_LEN: usize = WIDTH / 8;

/// Of those, so many tell the rows of two copies of one rover apart.
pub(crate) const CHECKS: usize = u8::BITS as usize;

/// Which rovers' rows are summed together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Generations(usize);

/// All that follows from some labels. Each is under its lowest bit.
#[derive(Clone)]
pub(crate) struct Span([u64; WIDTH]);

/// Independent sums of one generation, as they came.
#[derive(Clone, Default)]
pub(crate) struct Sums {
    span: Span,
    rows: Vec<Vec<u8>>,
}

impl Generations {
    pub fn of_rovers(rovers: usize) -> Generations {
        Generations(rovers.div_ceil(WIDTH - CHECKS))
    }

    pub fn count(self) -> usize {
        self.0
    }

    /// The generation of the rover with this `number`, and its place in that.
    pub fn of(self, number: usize) -> (usize, usize) {
        (number % self.0, number / self.0)
    }

    pub fn number(self, generation: usize, place: usize) -> usize {
        place * self.0 + generation
    }
}

impl Default for Span {
    fn default() -> Span {
        Span([0; WIDTH])
    }
}

impl Span {
    pub fn has(&self, label: u64) -> bool {
        self.rest(label) == 0
    }

    /// Returns whether it is news.
    pub fn add(&mut self, label: u64) -> bool {
        let rest = self.rest(label);
        if rest != 0 {
            self.0[rest.trailing_zeros() as usize] = rest;
        }
        rest != 0
    }

    fn rest(&self, mut label: u64) -> u64 {
        while let Some(&known @ 1..) = self.0.get(label.trailing_zeros() as usize) {
            label ^= known;
        }
        label
    }
}

impl Sums {
    /// Keeps the `row` if it is news, and returns whether it is.
    pub fn add(&mut self, row: &[u8]) -> bool {
        let is_news = self.span.add(label_of(row));
        self.rows.extend(is_news.then(|| row.to_vec()));
        is_news
    }

    pub fn rank(&self) -> usize {
        self.rows.len()
    }

    /// A bit for each.
    pub fn all(&self) -> u64 {
        u64::MAX.unbounded_shr((WIDTH - self.rank()) as u32)
    }

    pub fn labels(&self) -> impl Iterator<Item = u64> {
        self.rows.iter().map(|it| label_of(it))
    }

    /// That of the XOR of the `chosen`.
    pub fn label(&self, chosen: u64) -> u64 {
        ones(chosen).fold(0, |label, it| label ^ label_of(&self.rows[it]))
    }

    /// The XOR of the `chosen`.
    pub fn xor(&self, chosen: u64) -> Vec<u8> {
        let mut sum = vec![0; self.rows.first().map_or(0, Vec::len)];
        for row in ones(chosen).map(|it| &self.rows[it]) {
            sum.iter_mut().zip(row).for_each(|(sum, it)| *sum ^= it);
        }
        sum
    }
}

/// It is 0, and so never news, if the `row` is too short to have one.
pub(crate) fn label_of(row: &[u8]) -> u64 {
    row.first_chunk().map_or(0, |it| u64::from_le_bytes(*it))
}

/// The places of the bits that are set, from the lowest.
pub(crate) fn ones(mut bits: u64) -> impl Iterator<Item = usize> {
    core::iter::from_fn(move || {
        let lowest = bits.trailing_zeros() as usize;
        bits &= bits.checked_sub(1)?;
        Some(lowest)
    })
}
