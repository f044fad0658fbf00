//! The random number that tells one start of a rover from another.
//!
//! Releases up to 0.15.0 drew 16 bits. Clients keep receipts with such salts for good, so they stay valid
//! beside today's: no salt that is drawn now is that small.

use serde::{Deserialize, Serialize};

use crate::fleet::lengths::room::SALT_BITS;

/// It has [`SALT_BITS`].
pub(crate) type Salt = u32;

/// The salts below this are those of earlier releases.
const FIRST_WIDE: Salt = 1 << u16::BITS;
const WIDE_SALTS: u64 = (1 << SALT_BITS) - FIRST_WIDE as u64;

/// The salt that a `random` number stands for.
pub(crate) fn draw_salt(random: u64) -> Salt {
    FIRST_WIDE + (random % WIDE_SALTS) as Salt
}

/// The salt that a start goes on with once its row may have more than receipts say: after a gap, or a resend.
/// It still holds all that it held under `salt`.
pub(crate) fn next_salt(salt: Salt) -> Salt {
    match salt.checked_sub(FIRST_WIDE) {
        Some(place) => draw_salt(u64::from(place) + 1),
        None => (salt + 0x9e37) % FIRST_WIDE,
    }
}

/// A 1 and then the bits of a claim's salt. It is 0 if the row has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowSalt(pub u32);

impl RowSalt {
    pub(crate) fn of(salt: Salt) -> Self {
        match salt {
            ..FIRST_WIDE => RowSalt(FIRST_WIDE | salt),
            _ => RowSalt(1 << SALT_BITS | salt),
        }
    }

    pub(crate) fn is_none(self) -> bool {
        self.0 == 0
    }

    /// Whether an earlier release has written its row.
    pub(crate) fn is_narrow(self) -> bool {
        (1..1 << SALT_BITS).contains(&self.0)
    }

    /// An earlier release may have kept only the top bits of its salt.
    pub(crate) fn is_of(self, salt: Salt) -> bool {
        let most_cut = if salt < FIRST_WIDE { u16::BITS } else { 0 };
        (0..=most_cut).any(|cut| RowSalt::of(salt).0 >> cut == self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::mix::mix;

    #[test]
    fn a_row_tells_every_bit_of_a_salt() {
        for salt in (0..200).map(|seed| draw_salt(mix(seed, 0))) {
            let row = RowSalt::of(salt);
            assert!(row.is_of(salt) && !row.is_of(next_salt(salt)));
            assert!((0..SALT_BITS).all(|bit| !row.is_of(salt ^ 1 << bit)));
        }
    }

    /// The numbers are those that 0.15.0 stored.
    #[test]
    fn a_salt_of_an_earlier_release_names_the_rows_that_it_did() {
        assert_eq!(RowSalt::of(0xabcd), RowSalt(0x1_abcd));
        assert!(RowSalt(0x1ab).is_of(0xabcd) && !RowSalt(0x1ac).is_of(0xabcd));
        assert_eq!(next_salt(0xabcd), 0x4a04);
    }

    #[test]
    fn no_new_salt_passes_for_one_of_an_earlier_release() {
        for salt in [0, WIDE_SALTS - 1, WIDE_SALTS, u64::MAX].map(draw_salt) {
            for salt in [salt, next_salt(salt)] {
                assert!((FIRST_WIDE..1 << SALT_BITS).contains(&salt));
                assert!(!RowSalt::of(salt).is_of(salt >> 15));
                assert!(!RowSalt::of(salt >> 15).is_of(salt));
            }
        }
    }
}
