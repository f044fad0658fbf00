//! Which relay drafts a motion in one attempt.
//!
//! The live relay nearest the centre becomes the root, if it hears well. Right answers do not rest
//! on there being only one.

use alloc::vec::Vec;

use crate::book::{Edition, count};
use crate::{FenceMap, MAX_STATIONS, Slot};

/// A relay that has heard no nearer one for so many periods is stranded. One frame may be lost.
const STRANDED_PERIODS: Slot = 2;

/// It stays so until it has heard one in each of so many periods.
const WARY_PERIODS: Slot = 4;

/// A root. The least name wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Name {
    /// Set by a relay that hears few of its neighbours, or that has had its attempt.
    is_last_resort: bool,
    pub root_rank: u16,
    /// The newest book that it holds.
    pub book: Option<Edition>,
}

/// What a relay says of the naming.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub(super) struct Standing {
    pub name: Option<Name>,
    /// From the root, over relays that are up.
    pub hops: u16,
    /// Set in the first period, when each relay only lets itself be heard.
    pub is_greeting: bool,
}

#[derive(Clone, Default)]
pub(super) struct Naming {
    /// The best that has been heard, or claimed.
    pub standing: Standing,
    /// The station's index and its best name, if it may be the root.
    own: Option<(usize, Name)>,
    /// The neighbours that have greeted it.
    greeted: Vec<usize>,
    /// When a relay nearer the root was last heard to gather.
    nearer_heard: Slot,
    /// Until when the relay stays stranded although it hears one again.
    wary_until: Slot,
}

impl Name {
    pub fn to_bits(self) -> u64 {
        let is_current = self.book.is_some_and(|it| it.is_current);
        let flags = u64::from(self.is_last_resort) << 1 | u64::from(is_current);
        let books = count(self.book.map(|it| it.run)) as u32;
        flags << 48 | u64::from(self.root_rank) << 32 | u64::from(books)
    }

    pub fn of_bits(bits: u64) -> Name {
        let edition = |run: u32| Edition {
            is_current: bits >> 48 & 1 == 1,
            run: run.into(),
        };
        Name {
            is_last_resort: bits >> 49 != 0,
            root_rank: (bits >> 32) as u16,
            book: (bits as u32).checked_sub(1).map(edition),
        }
    }
}

impl Standing {
    pub const GREETING: Standing = Standing {
        name: None,
        hops: 0,
        is_greeting: true,
    };

    /// That of a relay whose way to its root is lost. No root has this rank.
    pub const STRANDED: Standing = Standing {
        name: Some(Name {
            is_last_resort: true,
            root_rank: MAX_STATIONS as u16,
            book: None,
        }),
        hops: 0,
        is_greeting: false,
    };

    pub fn is_root(&self) -> bool {
        self.name.is_some() && self.hops == 0
    }
}

impl Naming {
    /// A relay with neighbours claims nothing until one has greeted it. Otherwise one that is deaf
    /// would be the root of every run.
    pub fn new(
        map: &FenceMap,
        relay: Option<usize>,
        book: Option<Edition>,
        was_root: bool,
    ) -> Self {
        let name = |relay| Name {
            is_last_resort: was_root,
            root_rank: map.rank(relay) as u16,
            book,
        };
        let own = relay.map(|relay| (relay, name(relay)));
        let lone = own.filter(|it| map.links(it.0).is_empty());
        let standing = Standing {
            name: lone.map(|it| it.1),
            ..Standing::default()
        };
        Naming {
            standing,
            own,
            greeted: Vec::new(),
            nearer_heard: 0,
            wary_until: 0,
        }
    }

    pub fn hear(&mut self, map: &FenceMap, from: usize, heard: Standing) {
        if heard.is_greeting {
            self.greeted.push(from);
            return self.claim(map);
        }
        let (own, hops) = (self.standing, heard.hops.saturating_add(1));
        if let Some(name) = heard.name
            && own.name.is_none_or(|it| (name, hops) < (it, own.hops))
        {
            (self.standing.name, self.standing.hops) = (Some(name), hops);
        }
    }

    /// Notes a frame of the gather that began at `start`, from a relay that is nearer the root.
    pub fn hear_nearer(&mut self, start: Slot, slot: Slot, period: Slot) {
        let silence = slot.saturating_sub(self.nearer_heard.max(start));
        let most = if slot < self.wary_until {
            1
        } else {
            STRANDED_PERIODS
        };
        if silence > most * period {
            self.wary_until = self.wary_until.max(slot + WARY_PERIODS * period);
        }
        self.nearer_heard = slot;
    }

    /// Has nobody count on this relay to pass entries on.
    pub fn stay_stranded(&mut self) {
        self.wary_until = Slot::MAX;
    }

    /// Hops date from the naming. If the nearer relays have failed since, or are seldom heard, the way
    /// round them begins with a further one, which takes only what it does not think is nearer the root.
    pub fn standing_in_gather(&self, start: Slot, slot: Slot, period: Slot) -> Standing {
        let silence = slot.saturating_sub(self.nearer_heard.max(start));
        let is_stranded = silence >= STRANDED_PERIODS * period || slot < self.wary_until;
        match is_stranded && !self.standing.is_root() {
            true => Standing::STRANDED,
            false => self.standing,
        }
    }

    pub fn root(&self, map: &FenceMap) -> Option<usize> {
        let rank = usize::from(self.standing.name?.root_rank);
        map.by_rank().get(rank).copied()
    }

    /// How many of the root's other neighbours have greeted this `relay`, and are nearer the centre.
    pub fn seniors(&self, map: &FenceMap, relay: usize) -> usize {
        let neighbours = self.root(map).into_iter().flat_map(|it| map.links(it));
        (neighbours.filter(|&&it| map.rank(it) < map.rank(relay) && self.greeted.contains(&it)))
            .count()
    }

    /// Names itself, unless another root has been heard of.
    fn claim(&mut self, map: &FenceMap) {
        if let Some((relay, mut name)) = self.own.filter(|_| self.standing.hops == 0) {
            let links = map.links(relay);
            let heard = links.iter().filter(|it| self.greeted.contains(it)).count();
            name.is_last_resort |= 2 * heard <= links.len();
            self.standing.name = Some(name);
        }
    }
}
