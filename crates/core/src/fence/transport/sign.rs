//! Who has sent a frame.

use crate::fence::timetable::widths::SIGN;
use crate::wire::bits::{BitReader, BitWriter, width_of};
use crate::wire::mix::mix;

/// Starts every frame: the sender's number, and in the bits that are left a hash of its start's salt.
/// The slot is the nonce, so without it two senders in one slot could be seen to say the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize)]
pub struct Sign(u32);

impl Sign {
    /// That of one start of the station with this `number`, of so many.
    pub fn new(number: u16, count: usize, salt: u64) -> Sign {
        let salt = (mix(salt, 0) as u32) << width_of(count as u64);
        Sign((salt | u32::from(number)) % (1 << SIGN))
    }

    /// None unless it is one of so many.
    pub(super) fn number(self, count: usize) -> Option<u16> {
        let number = self.0 % (1 << width_of(count as u64));
        ((number as usize) < count).then_some(number as u16)
    }

    pub(super) fn write(self, bits: &mut BitWriter) {
        bits.put(self.0.into(), SIGN);
    }

    pub(super) fn read(bits: &mut BitReader) -> Sign {
        Sign(bits.take(SIGN) as u32)
    }
}
