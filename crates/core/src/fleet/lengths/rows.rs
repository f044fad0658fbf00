//! The two sizes of a sealed row.

use serde::{Deserialize, Serialize};

use super::room::MAKEUP_BITS;
use crate::MAX_FIELDS;

/// The bytes by which a rover knows that no relay has altered a full row. They end its **tail**, which follows
/// its values under their seal, and begins with its makeup.
pub(crate) const CHECK_LEN: usize = 2;

/// The tail has the makeup of one tally for so many bits of the values.
pub(crate) const BITS_A_MAKEUP: u32 = 16;

/// How much room a fleet's rows have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RowSize {
    /// With a check of its values, and room for every rover's salt.
    #[default]
    Full,
    /// With no check, and room for half of the salts. It is only for a period that has no time for more.
    Short,
}

impl RowSize {
    /// The bytes in an entry for its lags and its claim, beside its values.
    pub(super) fn open_len(self) -> usize {
        match self {
            RowSize::Full => 12,
            RowSize::Short => 8,
        }
    }

    /// What a proposal sets aside for each rover's salt.
    pub(super) fn salt_len(self) -> usize {
        match self {
            RowSize::Full => 4,
            RowSize::Short => 2,
        }
    }

    /// The bytes that an entry gains where the period has time for them: for another start, or longer lags.
    pub(crate) fn more_open_len(self) -> usize {
        match self {
            RowSize::Full => 3,
            RowSize::Short => 2,
        }
    }

    /// What values of `len` bytes take once they are sealed. The very widest leave no room for a tail.
    pub(crate) fn sealed_len(self, len: usize) -> usize {
        let makeup_bits = (8 * len).div_ceil(BITS_A_MAKEUP as usize) * MAKEUP_BITS as usize;
        let full = len + makeup_bits.div_ceil(8) + CHECK_LEN;
        match self {
            RowSize::Full if full <= 4 * MAX_FIELDS => full,
            _ => len,
        }
    }
}
