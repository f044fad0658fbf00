//! How the acceptors choose the run's one proposal.
//!
//! 1. A voter enters under one name in a run, and a proposal needs a quorum of entries under its
//!    drafter's name. Two quorums share a voter, so only one list of acceptors can draft one.
//! 2. An acceptor locks one draft, and a text is sent once most of the list has locked it.
//! 3. An acceptor is one start of a station. So one that has forgotten its lock is no acceptor.

use core::cmp::Ordering;

use crate::fence::frames::{Locked, Offer};

/// One acceptor's part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lock {
    /// Its bit among the lockers, or 0 if it only passes word on.
    own: u16,
    acceptors: u8,
    best: Option<Offer>,
    /// Its digest never changes.
    locked: Option<Locked>,
}

impl Lock {
    /// For the acceptor at this `place` in a list of so many.
    pub fn new(place: usize, acceptors: usize) -> Lock {
        assert!(place < acceptors);
        Lock {
            own: 1 << place,
            ..Lock::of_forwarder(acceptors)
        }
    }

    /// For a station that is not on the list. It repeats offers and locks, and adds none.
    pub fn of_forwarder(acceptors: usize) -> Lock {
        assert!(acceptors <= u16::BITS as usize);
        Lock {
            own: 0,
            acceptors: acceptors as u8,
            best: None,
            locked: None,
        }
    }

    /// Begins a block of offers. One that was heard in the last may have died since. But a draft that is locked
    /// already beats any other, or the list would be split.
    pub fn forget_offers(&mut self) {
        self.best = (self.locked).map(|it| Offer {
            merit: u16::MAX,
            digest: it.digest,
            backers: self.own,
        });
    }

    /// Takes its own draft, or one that another acceptor knows of.
    pub fn offer(&mut self, offer: Offer) {
        let best = self.best.get_or_insert(offer);
        match (offer.merit, offer.digest).cmp(&(best.merit, best.digest)) {
            Ordering::Greater => *best = offer,
            Ordering::Equal => best.backers |= offer.backers,
            Ordering::Less => {}
        }
        best.backers |= self.own;
    }

    /// Whether two thirds of the list have heard of the best draft. Otherwise a flood may have parted them.
    pub fn is_backed(&self) -> bool {
        let least = self.acceptors - self.acceptors / 3;
        (self.best).is_some_and(|it| it.backers.count_ones() >= least.into())
    }

    /// Whether most of the list have heard of the best draft.
    pub fn may_be_chosen(&self) -> bool {
        (self.best).is_some_and(|it| 2 * it.backers.count_ones() > self.acceptors.into())
    }

    /// What it says in the offers.
    pub fn best(&self) -> Option<Offer> {
        self.best
    }

    /// Locks the best draft that it knows of, unless it has locked one.
    pub fn lock(&mut self) {
        self.locked = (self.locked).or(self.best.map(|it| self.alone_on(it.digest)));
    }

    /// What it says in the locks.
    pub fn locked(&self) -> Option<Locked> {
        self.locked
    }

    /// Takes what another acceptor says in the locks. One that has missed every offer joins in.
    pub fn hear_locked(&mut self, other: Locked) {
        let own = self.locked.get_or_insert(self.alone_on(other.digest));
        if own.digest == other.digest {
            own.lockers |= other.lockers;
        }
    }

    /// The digest of the run's proposal, once it is known.
    pub fn chosen(&self) -> Option<u64> {
        let Locked { digest, lockers } = self.locked?;
        (2 * lockers.count_ones() > self.acceptors.into()).then_some(digest)
    }

    fn alone_on(&self, digest: u64) -> Locked {
        let lockers = self.own;
        Locked { digest, lockers }
    }
}
