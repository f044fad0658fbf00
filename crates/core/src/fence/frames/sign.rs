//! Who has sent a frame.

use crate::wire::bits::{BitReader, BitWriter, Malformed, width_of};
use crate::wire::mix::mix;

/// Starts every frame: the sender's number, and in the bits that are left a hash of its start's salt.
/// The slot is the nonce, so without it two senders in one slot could be seen to say the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize)]
pub struct Sign(u32);

impl Sign {
    pub(super) const BITS: u32 = 24;

    /// That of one start of the station with this `number`, of so many.
    pub fn new(number: u16, count: usize, salt: u64) -> Sign {
        let salt = (mix(salt, 0) as u32) << width_of(count as u64);
        Sign((salt | u32::from(number)) % (1 << Self::BITS))
    }

    /// None unless it is one of so many.
    pub(crate) fn number(self, count: usize) -> Option<u16> {
        let number = self.0 % (1 << width_of(count as u64));
        ((number as usize) < count).then_some(number as u16)
    }

    pub(super) fn emit(self, bits: &mut BitWriter) {
        bits.put(self.0.into(), Self::BITS);
    }

    pub(super) fn parse(bits: &mut BitReader) -> Result<Sign, Malformed> {
        Ok(Sign(bits.take(Self::BITS)? as u32))
    }
}
