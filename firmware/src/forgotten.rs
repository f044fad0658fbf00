//! The keys that the log has let expire, as a blocked Bloom filter of 32 KiB.
//!
//! A line has no date, so a repeat of such a key would pass for a new input. The filter misses none,
//! however many it holds. It only comes to take more new keys for old ones, and those are refused.

use alloc::vec::Vec;

// These are part of the flash's format.
const BLOCKS: u8 = 64;
const BLOCK_LEN: usize = 512;
const BITS_A_KEY: usize = 7;

/// Where a key is in the filter.
pub(crate) struct Place {
    pub block: u8,
    /// The byte and the mask of each of its bits.
    bits: [(usize, u8); BITS_A_KEY],
}

impl Place {
    pub fn of(key_hash: u64) -> Place {
        let [block, draws @ ..] = *blake3::hash(&key_hash.to_le_bytes()).as_bytes();
        let bits = core::array::from_fn(|nth| {
            let bit = usize::from(u16::from_le_bytes(draws.as_chunks().0[nth]));
            (bit / 8 % BLOCK_LEN, 1 << (bit % 8))
        });
        let block = block % BLOCKS;
        Place { block, bits }
    }

    pub fn is_set(&self, block: &[u8]) -> bool {
        self.bits.iter().all(|&(at, mask)| block[at] & mask != 0)
    }

    /// A block that was never saved is empty.
    pub fn set(&self, block: &mut Vec<u8>) {
        block.resize(BLOCK_LEN, 0);
        self.bits.iter().for_each(|&(at, mask)| block[at] |= mask);
    }
}
