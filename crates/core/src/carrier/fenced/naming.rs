//! Who may propose in a run.
//!
//! The live relay nearest the centre becomes the root, and names a few neighbours as its deputies.
//! A rover enters under one such name, so at most one name gathers a quorum of entries, however the
//! fence is cut and however far the relays are from agreeing.

use alloc::vec::Vec;

use crate::FenceMap;
use crate::book::{Edition, count};
use crate::fleet::lengths::frames::COMMITTEE;

/// A root and its deputies. The least name wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Name {
    root_rank: u16,
    /// Which of the root's [`candidates`] are its deputies.
    deputies: u16,
    /// The newest book that any of them holds.
    pub book: Option<Edition>,
}

/// What a relay says of the naming.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub(super) struct Standing {
    pub name: Option<Name>,
    /// From the root, over relays that are up.
    pub hops: u16,
    /// Set in the first period, when each relay that may serve gives its own name, with no deputy.
    pub is_greeting: bool,
}

#[derive(Clone, Default)]
pub(super) struct Naming {
    /// The best that has been heard, or claimed.
    pub standing: Standing,
    /// The station's index and its book, if it may serve on a committee.
    own: Option<(usize, Option<Edition>)>,
    /// The same for the neighbours that have greeted it.
    greeted: Vec<(usize, Option<Edition>)>,
}

impl Name {
    fn alone(map: &FenceMap, (relay, book): (usize, Option<Edition>)) -> Name {
        Name {
            root_rank: map.rank(relay) as u16,
            deputies: 0,
            book,
        }
    }

    /// The name as a number, to which the later frames of its run are bound.
    pub fn binding(self) -> u64 {
        let is_outdated = self.book.is_some_and(|it| !it.is_current);
        let committee = u64::from(self.root_rank) << 48 | u64::from(self.deputies) << 32;
        u64::from(is_outdated) << 63 | committee | count(self.book.map(|it| it.run)) as u32 as u64
    }

    pub fn of_binding(binding: u64) -> Name {
        let (is_current, run) = (binding >> 63 == 0, (binding as u32).checked_sub(1));
        Name {
            root_rank: (binding << 1 >> 49) as u16,
            deputies: (binding >> 32) as u16,
            book: run.map(|run| Edition {
                is_current,
                run: run.into(),
            }),
        }
    }

    /// The root, then its deputies in the order in which they may propose.
    pub fn committee(self, map: &FenceMap) -> Vec<usize> {
        let Some(&root) = map.by_rank().get(usize::from(self.root_rank)) else {
            return Vec::new();
        };
        let deputies = (0..).zip(candidates(map, root));
        let deputies = deputies.filter(|(bit, _)| self.deputies >> bit & 1 == 1);
        let members = [root].into_iter().chain(deputies.map(|it| it.1));
        members.take(COMMITTEE).collect()
    }

    /// The endorsements that make a motion the only one.
    pub fn majority(self) -> u32 {
        self.deputies.count_ones().div_ceil(2) + 1
    }
}

/// The root's neighbours, from the nearest: those hear most of what it hears.
fn candidates(map: &FenceMap, root: usize) -> Vec<usize> {
    let mut links = map.links(root).to_vec();
    let apart_m = |relay| map.place(relay).distance(map.place(root));
    links.sort_by(|&a, &b| apart_m(a).total_cmp(&apart_m(b)));
    links.truncate(u16::BITS as usize);
    links
}

impl Naming {
    /// A relay with neighbours claims nothing until one has greeted it. Otherwise one that is deaf
    /// would be the root of every run.
    pub fn new(map: &FenceMap, own: Option<(usize, Option<Edition>)>) -> Self {
        let lone = own.filter(|it| map.links(it.0).is_empty());
        let standing = Standing {
            name: lone.map(|own| Name::alone(map, own)),
            ..Standing::default()
        };
        Naming {
            standing,
            own,
            greeted: Vec::new(),
        }
    }

    pub fn greeting(&self, map: &FenceMap) -> Standing {
        Standing {
            name: self.own.map(|own| Name::alone(map, own)),
            hops: 0,
            is_greeting: true,
        }
    }

    pub fn hear(&mut self, map: &FenceMap, from: usize, heard: Standing) {
        let Some(name) = heard.name else {
            return;
        };
        if heard.is_greeting {
            self.greeted.push((from, name.book));
            return self.claim(map);
        }
        let (own, hops) = (self.standing, heard.hops.saturating_add(1));
        if own.name.is_none_or(|it| (name, hops) < (it, own.hops)) {
            (self.standing.name, self.standing.hops) = (Some(name), hops);
        }
    }

    /// Names deputies, unless another root has been heard of.
    fn claim(&mut self, map: &FenceMap) {
        let Some(own) = self.own.filter(|_| self.standing.hops == 0) else {
            return;
        };
        let greeted = |relay| self.greeted.iter().find(|it| it.0 == relay);
        let candidates = (0..).zip(candidates(map, own.0));
        let live = candidates.filter_map(|(bit, relay)| Some((bit, greeted(relay)?.1)));
        let mut live = Vec::from_iter(live.take(COMMITTEE - 1));
        // An even committee needs as many endorsements as the next odd one.
        live.truncate(live.len() / 2 * 2);
        let mut name = Name::alone(map, own);
        for (bit, book) in live {
            name.deputies |= 1 << bit;
            name.book = name.book.max(book);
        }
        self.standing.name = Some(name);
    }
}
