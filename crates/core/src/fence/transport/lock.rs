//! How the acceptors choose the run's one proposal.
//!
//! 1. A rover enters under one name in a run, and a proposal needs a quorum of entries under its
//!    drafter's name. Two quorums share a rover, so only one list of acceptors can draft one.
//! 2. An acceptor locks one draft, and a proposal is sent once most of the list has locked it.
//! 3. An acceptor is one start of a station. So one that has forgotten its lock is no acceptor.

use crate::fence::timetable::widths::{COUNT, WORD};
use crate::wire::bits::{BitReader, BitWriter};

/// An acceptor's draft. The greatest is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Offer {
    /// How well its proposer has heard the gather. No two acceptors' are equal, and no rover changes it.
    pub merit: u16,
    /// Its hash.
    pub digest: u64,
}

/// One acceptor's part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lock {
    place: u8,
    acceptors: u8,
    best: Option<Offer>,
    /// The digest that it has locked, and a bit for each acceptor that is known to have locked that.
    locked: Option<(u64, u16)>,
}

impl Lock {
    /// For the acceptor at this `place` in a list of so many.
    pub fn new(place: usize, acceptors: usize) -> Lock {
        assert!(place < acceptors && acceptors <= u16::BITS as usize);
        Lock {
            place: place as u8,
            acceptors: acceptors as u8,
            best: None,
            locked: None,
        }
    }

    /// Takes its own draft, or one that another acceptor knows of.
    pub fn offer(&mut self, offer: Offer) {
        self.best = self.best.max(Some(offer));
    }

    /// What it says in the offers.
    pub fn best(&self) -> Option<Offer> {
        self.best
    }

    /// Locks the best draft that it knows of, unless it has locked one.
    pub fn lock(&mut self) {
        self.locked = (self.locked).or(self.best.map(|it| (it.digest, 1 << self.place)));
    }

    /// What it says in the locks.
    pub fn locked(&self) -> Option<(u64, u16)> {
        self.locked
    }

    /// Takes what another acceptor says in the locks. One that has missed every offer joins in.
    pub fn hear_locked(&mut self, (digest, lockers): (u64, u16)) {
        let own = self.locked.get_or_insert((digest, 1 << self.place));
        if own.0 == digest {
            own.1 |= lockers;
        }
    }

    /// The digest of the run's proposal, once it is known.
    pub fn chosen(&self) -> Option<u64> {
        let (digest, lockers) = self.locked?;
        (2 * lockers.count_ones() > self.acceptors.into()).then_some(digest)
    }

    pub(super) fn write_offer(&self, bits: &mut BitWriter) -> Option<()> {
        let best = self.best?;
        bits.put(best.merit.into(), COUNT);
        bits.put(best.digest, WORD);
        Some(())
    }

    pub(super) fn read_offer(&mut self, bits: &mut BitReader) {
        let (merit, digest) = (bits.take(COUNT) as u16, bits.take(WORD));
        self.offer(Offer { merit, digest });
    }

    pub(super) fn write_locked(&self, bits: &mut BitWriter) -> Option<()> {
        let (digest, lockers) = self.locked?;
        bits.put(digest, WORD);
        bits.put(lockers.into(), COUNT);
        Some(())
    }

    pub(super) fn read_locked(&mut self, bits: &mut BitReader) {
        self.hear_locked((bits.take(WORD), bits.take(COUNT) as u16));
    }
}
