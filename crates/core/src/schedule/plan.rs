use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

/// What one radio does in each slot of one block. Slot `i` of the block is bit `i % 64` of word
/// `i / 64`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The slots in which the radio is on the air. Those not in `speak` are covers.
    pub transmit: Vec<u64>,
    /// The slots in which the receiver is on. A slot in neither mask is slept through.
    pub listen: Vec<u64>,
    /// The slots of `transmit` that carry a frame, as ascending offsets into the block.
    pub speak: Vec<u32>,
    /// Empty if every transmission is at full range. Otherwise each slot's range, in parts of
    /// [`FULL_RANGE`](crate::FULL_RANGE), and 0 where the radio does not transmit.
    pub ranges: Vec<u16>,
}

impl Plan {
    /// Makes it a plan of no slots, and keeps its memory.
    pub fn clear(&mut self) {
        self.transmit.clear();
        self.listen.clear();
        self.speak.clear();
        self.ranges.clear();
    }

    pub(super) fn listen_whenever_off(&mut self) {
        self.listen.clear();
        self.listen.extend(self.transmit.iter().map(|on| !on));
    }
}

/// The places of a word's ones, lowest first.
pub(super) fn set_bits(mut word: u64) -> impl Iterator<Item = usize> {
    core::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(bit)
    })
}
