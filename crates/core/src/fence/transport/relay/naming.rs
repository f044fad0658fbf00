//! How a run gets its root and its acceptors, and each relay its way to them.

use alloc::vec::Vec;

use super::context::Context;
use crate::fence::Index;
use crate::fence::frames::{ACCEPTORS, Holdings, Name, NamedList, Sign};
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

/// The invariant: a relay that is [bound](State::Bound) keeps its list for the run, and no other enters or locks.
#[derive(Clone, Default)]
pub(super) struct BestList {
    best: Option<AcceptorList>,
    state: State,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) enum State {
    /// In a naming, it takes any better list.
    #[default]
    Open,
    /// Its rovers' rows go to that root, but a retry may name another.
    Named,
    Bound,
}

impl AcceptorList {
    /// What a listener proposes, from the stations that it has `heard`.
    pub fn of_root(
        context: &Context,
        heard: impl Iterator<Item = (Index, Sign)> + Clone,
        is_weak: bool,
        announcement: u16,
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
            lead: 0,
            is_summoned: false,
            holdings: Holdings {
                snapshot: Holdings::UNNAMED,
                announcement,
            },
            has_senior: context.carryover.is_senior(),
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
        let is_near = context.layout.is_near_centre(root);
        let standing = u16::from(listed.is_weak) << 1 | u16::from(!(listed.has_senior && is_near));
        let rank = context.layout.rank(root) | standing << (u16::BITS - 2);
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
        let key = |it: &AcceptorList| {
            let NamedList { lead, distance, .. } = it.listed;
            // Another acceptor takes the lead only from a root that is down.
            (!it.listed.is_summoned, it.name, lead == 0, lead, distance)
        };
        key(self) < key(other)
    }
}

impl BestList {
    /// Takes the relay's own list, or one that it has heard. A relay that is bound takes only a better way to its own.
    pub fn consider(&mut self, met: Option<AcceptorList>) {
        let is_own = |it: &AcceptorList| self.best.as_ref().is_some_and(|own| own.name == it.name);
        let Some(mut met) = met.filter(|it| self.state == State::Open || is_own(it)) else {
            return;
        };
        if let Some(best) = self.best.as_mut().filter(|it| it.name == met.name) {
            let both = [best, &mut met].map(|it| &mut it.listed.holdings.snapshot);
            let oldest = u64::min(*both[0], *both[1]);
            both.into_iter().for_each(|it| *it = oldest);
        }
        if self.best.as_ref().is_none_or(|it| met.is_better_than(it)) {
            self.best = Some(met);
        }
    }

    /// Has the rows come to this acceptor, if its root is `down` and no earlier one has offered.
    pub fn offer_to_lead(&mut self, context: &Context, down: &[Index]) -> Option<()> {
        let mut list = self.best.clone().filter(|it| down.contains(&it.root))?;
        let place = (list.listed.acceptors.iter()).position(|&it| it == context.sign)?;
        (list.listed.lead, list.listed.distance) = (place, 0);
        self.consider(Some(list).filter(|it| it.listed.is_summoned));
        Some(())
    }

    /// Ends a naming. Returns whether it was open.
    pub fn close(&mut self) -> bool {
        let was_open = self.state == State::Open;
        if was_open {
            self.state = State::Named;
        }
        was_open
    }

    /// Begins a retry's naming with its `own` list, unless it is bound.
    pub fn reopen(&mut self, own: Option<AcceptorList>) {
        if self.state == State::Named {
            (self.state, self.best) = (State::Open, own);
        }
    }

    /// Keeps its list for good, if it has one.
    pub fn bind(&mut self) {
        assert!(self.state != State::Open, "the naming comes first");
        if let Some(list) = &mut self.best {
            (self.state, list.listed.is_summoned) = (State::Bound, true);
        }
    }

    /// The one list under which it may enter and lock.
    pub fn bound(&self) -> Option<&AcceptorList> {
        self.best.as_ref().filter(|_| self.state == State::Bound)
    }

    pub fn state(&self) -> State {
        self.state
    }

    /// The best so far, which may yet change.
    pub fn best(&self) -> Option<&AcceptorList> {
        self.best.as_ref()
    }

    /// What the last naming has left it with.
    pub fn outcome(&self) -> Option<&AcceptorList> {
        assert!(self.state != State::Open, "the naming comes first");
        self.best.as_ref()
    }

    /// To the root, by links that were heard, in tens of metres.
    pub fn distance(&self) -> u16 {
        self.best.as_ref().map_or(u16::MAX, |it| it.listed.distance)
    }
}
