//! The keys that the log has let expire, as a blocked Bloom filter of 32 KiB.
//!
//! A line has no date, so a repeat of such a key would pass for a new input. The filter misses none,
//! however many it holds. It only comes to take more new keys for old ones, and those are refused.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use quiet_mesh_core::{Input, Record, Store, StoreError};

use crate::store::{FORGOTTEN, Key};
use crate::{FlashStore, Nor};

// These are part of the flash's format.
const BLOCKS: u8 = 64;
const BLOCK_LEN: usize = 512;
const BITS_A_KEY: usize = 7;

/// The blocks that one write changes.
pub(crate) type Blocks = BTreeMap<Key, Vec<u8>>;

/// The block of the key with this `hash`, and the byte and the mask of each of its bits.
fn bits_of(hash: u64) -> (Key, [(usize, u8); BITS_A_KEY]) {
    let [block, draws @ ..] = *blake3::hash(&hash.to_le_bytes()).as_bytes();
    let bits = core::array::from_fn(|nth| {
        let bit = usize::from(u16::from_le_bytes(draws.as_chunks().0[nth]));
        (bit / 8 % BLOCK_LEN, 1 << (bit % 8))
    });
    ((FORGOTTEN, (block % BLOCKS).into()), bits)
}

impl<F: Nor> FlashStore<F> {
    /// Whether the log may once have held the key of `input`, and no longer does.
    pub fn may_have_forgotten(&self, input: &Input) -> Result<bool, StoreError> {
        let Some(hash) = input.key_hash() else {
            return Ok(false);
        };
        let (key, bits) = bits_of(hash);
        let has_all = |block: Vec<u8>| bits.iter().all(|&(at, mask)| block[at] & mask != 0);
        Ok(self.read(key)?.is_some_and(has_all) && self.get(Record::Key(hash))?.is_none())
    }

    /// Adds a key to the `blocks` that are saved with its erasure.
    pub(crate) fn note_forgotten(&self, hash: u64, blocks: &mut Blocks) -> Result<(), StoreError> {
        let (key, bits) = bits_of(hash);
        let saved = self.read(key)?.unwrap_or_else(|| vec![0; BLOCK_LEN]);
        let block = blocks.entry(key).or_insert(saved);
        bits.into_iter().for_each(|(at, mask)| block[at] |= mask);
        Ok(())
    }
}
