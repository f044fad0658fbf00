//! How a run gets its root and its acceptors, and each relay its way to them.

use alloc::vec::Vec;

use super::Sign;
use crate::fence::Index;
use crate::fence::timetable::widths::{DISTANCE, HEARD, INDEX, KEY, LEN, TAG};
use crate::fence::timetable::{ACCEPTORS, Layout};
use crate::snapshot::hash;
use crate::wire::bits::{BitReader, BitWriter};

/// In reaches. Acceptors stand so far apart if they can, so that one rockfall takes few of them.
const ACCEPTORS_APART: f64 = 0.2;

const FEWEST_ACCEPTORS: usize = 3;

/// Stands for one list of acceptors. It begins with its root's rank, and the least is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(pub u64);

/// The best list that a relay has met.
#[derive(Clone)]
pub(super) struct Naming {
    pub name: Name,
    /// Each is one start of a station, so neither a later start nor a copy can act for it. The root is first.
    pub acceptors: Vec<Sign>,
    /// To the root, by links that were heard, in tens of metres.
    pub distance: u16,
    pub holdings: Holdings,
    /// A root with a bad antenna comes after all others, since its name might not reach everyone in time.
    is_weak: bool,
}

/// What a station or the acceptors hold. Each is 0 for none.
#[derive(Clone, Copy, Default)]
pub(super) struct Holdings {
    /// The key of a snapshot.
    pub snapshot: u64,
    /// The tag of an announcement.
    pub announcement: u16,
}

/// Tells the links that work both ways. A relay takes a name over no other, or its rovers would enter
/// under a root that cannot hear them.
#[derive(Clone, Default, Hash)]
pub(super) struct Hearsay {
    /// A bit for each station in its reach that it has heard.
    pub heard: u64,
    /// A thief takes a name from any frame.
    pub is_credulous: bool,
    /// Itself, and the listeners that have heard it.
    pub hearers: Vec<Index>,
    /// Those that it has heard in the watch, and those that they had.
    pub heard_of: Vec<Index>,
    /// The listeners that it has heard, and whom each had heard.
    pub verdicts: Vec<(Index, Sign, u64)>,
}

impl Hearsay {
    pub fn of(station: Index) -> Hearsay {
        Hearsay {
            hearers: vec![station],
            ..Hearsay::default()
        }
    }

    /// That of `speaker` in what `hearer` has heard. It is 0 if they are out of reach.
    pub fn bit(layout: &Layout, hearer: Index, speaker: Index) -> u64 {
        let place = layout.links(hearer).iter().position(|&it| it == speaker);
        place.map_or(0, |it| 1 << (it % HEARD as usize))
    }

    /// Whether its frames have a way to `other`, which has `heard` those stations.
    pub fn reaches(&self, layout: &Layout, other: Index, heard: u64) -> bool {
        let is_heard = |&it: &Index| it == other || heard & Hearsay::bit(layout, other, it) != 0;
        self.is_credulous || self.hearers.iter().any(is_heard)
    }

    /// Whether it hears a listener that it or its hearers have answered in vain. That one's acceptors would jam its own.
    pub fn is_exposed(&self, layout: &Layout) -> bool {
        self.verdicts.iter().any(|&(other, _, heard)| {
            let is_due = |it: &(Index, u16)| {
                self.hearers.contains(&it.0) && layout.links(other).contains(&it.0)
            };
            layout.roll(other).iter().any(is_due) && !self.reaches(layout, other, heard)
        })
    }
}

impl Holdings {
    pub fn write(self, bits: &mut BitWriter) {
        bits.put(self.snapshot, KEY);
        bits.put(self.announcement.into(), TAG);
    }

    pub fn read(bits: &mut BitReader) -> Holdings {
        let (snapshot, announcement) = (bits.take(KEY), bits.take(TAG) as u16);
        Holdings {
            snapshot,
            announcement,
        }
    }
}

impl Naming {
    /// What a listener proposes, from the stations that it has `heard`.
    pub fn of_root(
        layout: &Layout,
        root: Index,
        own: Sign,
        heard: impl Iterator<Item = (Index, Sign)> + Clone,
        is_weak: bool,
    ) -> Option<Naming> {
        let apart_m = ACCEPTORS_APART * layout.fence().design.reach_m;
        let mut chosen = vec![(root, own)];
        while chosen.len() < ACCEPTORS {
            let cost = |&(index, _): &(Index, Sign)| {
                let is_close = chosen
                    .iter()
                    .any(|it| layout.apart_m(it.0, index) < apart_m);
                (is_close, layout.apart_m(root, index) as u64)
            };
            match heard
                .clone()
                .filter(|it| !chosen.contains(it))
                .min_by_key(cost)
            {
                Some(next) => chosen.push(next),
                None => break,
            }
        }
        // A listener that hears nobody would draw every entry to itself, and lose them.
        let acceptors = Vec::from_iter(chosen.into_iter().map(|it| it.1));
        Naming::new(layout, acceptors, 0, Holdings::default(), is_weak)
            .filter(|it| it.acceptors.len() >= FEWEST_ACCEPTORS)
    }

    fn new(
        layout: &Layout,
        acceptors: Vec<Sign>,
        distance: u16,
        holdings: Holdings,
        is_weak: bool,
    ) -> Option<Naming> {
        let rank = layout.rank(acceptors.first()?.number(layout.shape().stations)?);
        let rank = rank | u16::from(is_weak) << (INDEX - 1);
        Some(Naming {
            name: Name(u64::from(rank) << (u64::BITS - INDEX) | hash(&acceptors) >> INDEX),
            acceptors,
            distance,
            holdings,
            is_weak,
        })
    }

    pub fn write(&self, bits: &mut BitWriter) {
        bits.put(self.distance.into(), DISTANCE);
        self.holdings.write(bits);
        bits.put(self.acceptors.len() as u64, LEN - 1);
        bits.put(self.is_weak.into(), 1);
        self.acceptors.iter().for_each(|it| it.write(bits));
    }

    /// As it stands for a relay that is `apart_m` from the sender.
    pub fn read(layout: &Layout, bits: &mut BitReader, apart_m: f64) -> Option<Naming> {
        let distance = (bits.take(DISTANCE) as u16).saturating_add(1 + (apart_m / 10.0) as u16);
        let (holdings, count) = (
            Holdings::read(bits),
            ACCEPTORS.min(bits.take(LEN - 1) as usize),
        );
        let is_weak = bits.take_flag();
        let acceptors = (0..count).map(|_| Sign::read(bits)).collect();
        Naming::new(layout, acceptors, distance, holdings, is_weak)
    }

    pub fn is_better_than(&self, other: &Naming) -> bool {
        (self.name, self.distance) < (other.name, other.distance)
    }
}
