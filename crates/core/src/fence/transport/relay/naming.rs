//! How a run gets its root and its acceptors, and each relay its way to them.

use alloc::vec::Vec;

use super::context::Context;
use crate::fence::Index;
use crate::fence::frames::{ACCEPTORS, Holdings, Name, NamedList, Sign};
use crate::fence::timetable::POOLERS;
use crate::snapshot::hash;

/// In reaches. Acceptors stand so far apart if they can, so that one rockfall takes few of them.
const ACCEPTORS_APART: f64 = 0.2;

const FEWEST_ACCEPTORS: usize = 3;

/// A list that a relay has met, and what follows from it.
#[derive(Clone)]
pub(super) struct AcceptorList {
    pub name: Name,
    pub root: Index,
    pub listed: NamedList,
}

/// The invariant: no list is taken once the naming is closed, and no entry before.
#[derive(Clone, Default)]
pub(super) struct BestList {
    best: Option<AcceptorList>,
    is_closed: bool,
}

impl AcceptorList {
    /// What a listener proposes, from the stations that it has `heard`.
    pub fn of_root(
        context: &Context,
        heard: impl Iterator<Item = (Index, Sign)> + Clone,
        is_weak: bool,
        announcement: u16,
        is_senior: impl Fn(&Sign) -> bool,
    ) -> Option<AcceptorList> {
        let (layout, root) = (&context.layout, context.station);
        let apart_m = ACCEPTORS_APART * layout.fence().design.reach_m;
        let mut chosen = vec![(root, context.sign)];
        while chosen.len() < ACCEPTORS {
            let cost = |&(station, _): &(Index, Sign)| {
                let is_close =
                    |&(other, _): &(Index, Sign)| layout.apart_m(other, station) < apart_m;
                // Any that must stand close to another stand furthest out, so one flood takes under half.
                let from_root_m = layout.apart_m(root, station) as u64;
                match chosen.iter().any(is_close) {
                    true => (true, u64::MAX - from_root_m),
                    false => (false, from_root_m),
                }
            };
            let others = heard.clone().filter(|it| !chosen.contains(it));
            match others.min_by_key(cost) {
                Some(next) => chosen.push(next),
                None => break,
            }
        }
        // A listener that hears nobody would draw every entry to itself, and lose them.
        if chosen.len() < FEWEST_ACCEPTORS {
            return None;
        }
        let acceptors = Vec::from_iter(chosen.into_iter().map(|(_, sign)| sign));
        let listed = NamedList {
            distance: 0,
            holdings: Holdings {
                snapshot: Holdings::UNNAMED,
                announcement,
            },
            // A senior has more merit than any other only if it pools its rows.
            has_senior: acceptors.iter().take(POOLERS).any(is_senior),
            is_weak,
            acceptors,
        };
        AcceptorList::new(context, listed)
    }

    /// That of the relay `from` which it has come, as it stands here.
    pub fn heard(context: &Context, from: Index, mut listed: NamedList) -> Option<AcceptorList> {
        let hop = 1 + (context.layout.hop_m(context.station, from) / 10.0) as u16;
        listed.distance = listed.distance.saturating_add(hop);
        AcceptorList::new(context, listed)
    }

    fn new(context: &Context, mut listed: NamedList) -> Option<AcceptorList> {
        // The list names the oldest snapshot that a likely proposer holds, and holders of a newer one send that.
        let (own, oldest) = (context.carryover, &mut listed.holdings.snapshot);
        if listed.acceptors.contains(&context.sign) && (own.is_senior() || !listed.has_senior) {
            *oldest = own.snapshot.min(*oldest);
        }
        let root = listed
            .acceptors
            .first()?
            .number(context.format().stations)?;
        let rank = context.layout.rank(root) | u16::from(listed.is_weak) << (u16::BITS - 1);
        let name =
            u64::from(rank) << (u64::BITS - u16::BITS) | hash(&listed.acceptors) >> u16::BITS;
        Some(AcceptorList {
            name: Name(name),
            root,
            listed,
        })
    }

    /// The acceptors, from the root outward.
    pub fn stations(&self, context: &Context) -> Vec<Option<Index>> {
        let acceptors = self.listed.acceptors.iter();
        Vec::from_iter(acceptors.map(|it| it.number(context.format().stations)))
    }

    fn is_better_than(&self, other: &AcceptorList) -> bool {
        (self.name, self.listed.distance) < (other.name, other.listed.distance)
    }
}

impl BestList {
    /// Takes the relay's own list, or one that it has heard.
    pub fn consider(&mut self, met: Option<AcceptorList>) {
        assert!(!self.is_closed, "no later frame has a list");
        let Some(mut met) = met else { return };
        if let Some(best) = self.best.as_mut().filter(|it| it.name == met.name) {
            let both = [best, &mut met].map(|it| &mut it.listed.holdings.snapshot);
            let oldest = u64::min(*both[0], *both[1]);
            both.into_iter().for_each(|it| *it = oldest);
        }
        if self.best.as_ref().is_none_or(|it| met.is_better_than(it)) {
            self.best = Some(met);
        }
    }

    /// Returns whether it was open.
    pub fn close(&mut self) -> bool {
        !core::mem::replace(&mut self.is_closed, true)
    }

    /// The best so far, which may yet change.
    pub fn best(&self) -> Option<&AcceptorList> {
        self.best.as_ref()
    }

    /// The one list of its run, if it has met any.
    pub fn outcome(&self) -> Option<&AcceptorList> {
        assert!(self.is_closed, "the naming comes first");
        self.best.as_ref()
    }

    /// To the root, by links that were heard, in tens of metres.
    pub fn distance(&self) -> u16 {
        self.best.as_ref().map_or(u16::MAX, |it| it.listed.distance)
    }
}
