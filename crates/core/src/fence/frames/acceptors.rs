//! The frames in which the acceptors choose one draft.

use super::format::{ACCEPTORS, Format, WORD};
use super::frame::Frame;
use crate::wire::bits::{BitReader, BitWriter, Malformed};

/// An acceptor's frame in the offers: the best draft that it knows of. The greatest is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Offer {
    /// How well its proposer has heard the gather. No two acceptors' are equal, and no rover changes it.
    pub merit: u16,
    /// Its hash.
    pub digest: u64,
    /// A bit for each acceptor that is known to have heard of it in this block.
    pub backers: u16,
}

impl Frame for Offer {
    fn bits(_: &Format) -> u32 {
        u16::BITS + WORD + ACCEPTORS as u32
    }

    fn emit(&self, _: &Format, bits: &mut BitWriter) {
        bits.put(self.merit.into(), u16::BITS);
        bits.put(self.digest, WORD);
        bits.put(self.backers.into(), ACCEPTORS as u32);
    }

    fn parse(_: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        Ok(Offer {
            merit: bits.take(u16::BITS)? as u16,
            digest: bits.take(WORD)?,
            backers: bits.take(ACCEPTORS as u32)? as u16,
        })
    }
}

/// Its frame in the locks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Locked {
    /// That of the draft that it has locked.
    pub digest: u64,
    /// A bit for each acceptor that is known to have locked that.
    pub lockers: u16,
}

impl Frame for Locked {
    fn bits(_: &Format) -> u32 {
        WORD + u16::BITS
    }

    fn emit(&self, _: &Format, bits: &mut BitWriter) {
        bits.put(self.digest, WORD);
        bits.put(self.lockers.into(), u16::BITS);
    }

    fn parse(_: &Format, bits: &mut BitReader) -> Result<Self, Malformed> {
        let (digest, lockers) = (bits.take(WORD)?, bits.take(u16::BITS)? as u16);
        if lockers >> ACCEPTORS != 0 {
            return Err(Malformed::OutOfRange);
        }
        Ok(Locked { digest, lockers })
    }
}
