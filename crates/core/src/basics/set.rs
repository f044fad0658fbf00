use core::ops::{BitAndAssign, BitOrAssign, SubAssign};

use fixedbitset::{Block, FixedBitSet};

use crate::StationId;

const BLOCK_BYTES: usize = size_of::<Block>();

/// A set of the stations of one roster: a [`FixedBitSet`] of ids, with the bytes that frames carry.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct StationSet(pub FixedBitSet);

impl StationSet {
    pub fn new(stations: usize) -> Self {
        StationSet(FixedBitSet::with_capacity(stations))
    }

    /// An empty set for the same roster.
    pub fn emptied(&self) -> Self {
        Self::new(self.0.len())
    }

    pub fn complement(&self) -> Self {
        let mut others = self.clone();
        others.0.toggle_range(..);
        others
    }

    /// The members that `other` has too.
    pub fn and(&self, other: &Self) -> Self {
        let mut both = self.clone();
        both &= other;
        both
    }

    /// The members that `other` lacks.
    pub fn without(&self, other: &Self) -> Self {
        let mut rest = self.clone();
        rest -= other;
        rest
    }

    #[inline]
    pub fn contains(&self, id: StationId) -> bool {
        self.0.contains(id.into())
    }

    #[inline]
    pub fn insert(&mut self, id: StationId) {
        self.0.insert(id.into());
    }

    #[inline]
    pub fn remove(&mut self, id: StationId) {
        self.0.remove(id.into());
    }

    pub fn len(&self) -> usize {
        self.0.count_ones(..)
    }

    pub fn iter(&self) -> impl Iterator<Item = StationId> {
        self.0.ones().map(|id| id as StationId)
    }

    /// Every member once, from a point that `draw` picks.
    pub fn iter_from(&self, draw: u64) -> impl Iterator<Item = StationId> {
        let start = (draw % self.0.len() as u64) as StationId;
        let upper = self.iter().skip_while(move |&id| id < start);
        upper.chain(self.iter().take_while(move |&id| id < start))
    }

    /// Eight stations from `8 * place` on, a bit for each.
    #[inline]
    pub fn byte(&self, place: usize) -> u8 {
        self.0.as_slice()[place / BLOCK_BYTES].to_le_bytes()[place % BLOCK_BYTES]
    }

    /// Adds those of them that are on the roster.
    #[inline]
    pub fn add_byte(&mut self, place: usize, byte: u8) {
        let byte = Block::from(byte) & ((1 << (self.0.len() - 8 * place).min(8)) - 1);
        self.0.as_mut_slice()[place / BLOCK_BYTES] |= byte << (8 * (place % BLOCK_BYTES));
    }

    pub fn in_byte(&self, place: usize) -> impl Iterator<Item = StationId> + use<> {
        let byte = self.byte(place);
        let bits = (0..8).filter(move |bit| byte >> bit & 1 == 1);
        bits.map(move |bit| (8 * place + bit) as StationId)
    }
}

impl BitOrAssign<&StationSet> for StationSet {
    fn bitor_assign(&mut self, other: &StationSet) {
        self.0.union_with(&other.0);
    }
}

impl BitAndAssign<&StationSet> for StationSet {
    fn bitand_assign(&mut self, other: &StationSet) {
        self.0.intersect_with(&other.0);
    }
}

impl SubAssign<&StationSet> for StationSet {
    fn sub_assign(&mut self, other: &StationSet) {
        self.0.difference_with(&other.0);
    }
}
