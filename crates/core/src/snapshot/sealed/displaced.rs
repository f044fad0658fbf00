//! The rows of a step that later runs have written over.
//!
//! A few travel as pairs of an alias and a block. Many go as one pair under an alias that no rover has, whose bytes
//! are the blocks' length, a bit for each alias, and the blocks.

use alloc::vec::Vec;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::StationId;

const PACKED: StationId = StationId::MAX;

/// What a pair takes beside its block, at the most.
const PAIR_LEN: usize = 3;

type Pairs = Vec<(StationId, Vec<u8>)>;

/// Sealed blocks, in ascending order of alias. Zeros at a block's end mean nothing.
#[derive(Clone, Default)]
pub(in crate::snapshot) struct Displaced(Pairs);

impl Displaced {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, alias: StationId) -> Option<&[u8]> {
        Some(&self.0[self.place(alias).ok()?].1)
    }

    pub fn insert(&mut self, alias: StationId, block: Vec<u8>) {
        if let Err(place) = self.place(alias) {
            self.0.insert(place, (alias, block));
        }
    }

    fn place(&self, alias: StationId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&alias, |it| it.0)
    }

    /// None if the pairs are shorter.
    fn packed(&self) -> Option<Vec<u8>> {
        let (bits_len, len) = (
            usize::from(self.0.last()?.0) / 8 + 1,
            self.0.iter().map(|it| it.1.len()).fold(1, usize::max),
        );
        (bits_len + 4 * PAIR_LEN < (PAIR_LEN - 1) * self.0.len()).then_some(())?;
        let mut bytes = vec![len as u8];
        bytes.extend((bits_len as u16).to_le_bytes());
        let bits = bytes.len();
        bytes.resize(bits + bits_len, 0);
        for (alias, block) in &self.0 {
            bytes[bits + usize::from(alias / 8)] |= 1 << (alias % 8);
            bytes.extend(block);
            bytes.resize(bytes.len() + len - block.len(), 0);
        }
        Some(bytes)
    }

    fn unpack(bytes: &[u8]) -> Option<Displaced> {
        let (&[len @ 1..=u8::MAX, low, high], rest) = bytes.split_first_chunk()? else {
            return None;
        };
        let (bits, blocks) = rest.split_at_checked(u16::from_le_bytes([low, high]).into())?;
        let (mut blocks, mut pairs) = (blocks.chunks_exact(len.into()), Vec::new());
        for alias in (0..8 * bits.len()).filter(|it| bits[it / 8] >> (it % 8) & 1 == 1) {
            pairs.push((alias.try_into().ok()?, blocks.next()?.to_vec()));
        }
        Some(Displaced(pairs))
    }
}

impl Serialize for Displaced {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let packed = self.packed().map(|it| vec![(PACKED, it)]);
        packed.as_ref().unwrap_or(&self.0).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Displaced {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut all = Displaced::default();
        for (alias, bytes) in Pairs::deserialize(deserializer)? {
            match alias {
                PACKED => all = Displaced::unpack(&bytes).ok_or_else(|| Error::custom("rows"))?,
                _ => all.insert(alias, bytes),
            }
        }
        Ok(all)
    }
}

#[test]
fn few_or_many_read_back_and_so_do_pairs_in_any_order() {
    let block = |alias: StationId| vec![1 + alias as u8 % 200; 6 - usize::from(alias % 99 == 1)];
    for (count, most_len) in [(0, 1), (3, 28), (800, 800 * 6 + 212)] {
        let pairs = Pairs::from_iter((0..count).rev().map(|it| (2 * it, block(it))));
        let read: Displaced =
            postcard::from_bytes(&postcard::to_allocvec(&pairs).unwrap()).unwrap();
        let bytes = postcard::to_allocvec(&read).unwrap();
        assert!(bytes.len() <= most_len, "{}", bytes.len());
        let again: Displaced = postcard::from_bytes(&bytes).unwrap();
        for alias in 0..2 * count + 1 {
            let expected = pairs.iter().find(|it| it.0 == alias);
            let words = super::words;
            assert_eq!(again.get(alias).map(words), expected.map(|it| words(&it.1)));
        }
    }
}
