//! What a relay sends toward the root.
//!
//! Each turn goes to whatever has been sent least, by the relay itself, by its peers and by those
//! nearer the root. Nothing is left to another relay for good, since that one may fail.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use super::frames::{Codec, Item, Load};
use super::library::{Label, Library};
use crate::book::Entry;
use crate::wire::blob::GENERATION;
use crate::wire::mix::mix;

/// How much it adds to a thing's score that it was sent by a peer, by the relay itself, and by a
/// nearer relay, which has then surely got it.
const BY_PEER: u32 = 1;
const BY_SELF: u32 = 2;
const BY_NEARER: u32 = 4;

/// At this score a thing is not sent again.
const ENOUGH: u32 = 10;

/// From this score on, an announcement may have the turn.
const SAFE: u32 = 4;

/// No run carries the orders of more senders.
const MOST_BUNDLES: usize = 4;

#[derive(Clone, Default)]
pub(super) struct Gather {
    /// Orders items of one score differently at each relay, so that peers share the work.
    lot: u64,
    items: BTreeMap<usize, (Option<Entry>, u32)>,
    /// By score, then lot, then key.
    queue: BTreeSet<(u32, u16, usize)>,
    /// The blobs that it passes on, each with the sum of its shares' scores.
    cargo: BTreeMap<Label, u32>,
}

/// How a frame from a relay that is `nearer` by so many hops counts.
fn weight(nearer: i8) -> u32 {
    match nearer {
        ..0 => 0,
        0 => BY_PEER,
        1.. => BY_NEARER,
    }
}

impl Gather {
    pub fn new(lot: u64) -> Self {
        Gather {
            lot,
            ..Gather::default()
        }
    }

    pub fn items(&self) -> impl Iterator<Item = Item> {
        self.items.iter().map(|(&key, &(entry, _))| (key, entry))
    }

    pub fn cargo(&self) -> impl Iterator<Item = Label> {
        self.cargo.keys().copied()
    }

    /// Takes an item from a cell, or from the relay itself.
    pub fn add(&mut self, item: Item) {
        self.score(item, 0, true);
    }

    /// A relay that may propose `keeps_all`. Any other leaves out what is already nearer the root.
    pub fn hear(&mut self, items: &[Item], nearer: i8, keeps_all: bool) {
        for &item in items {
            self.score(item, weight(nearer), keeps_all || nearer <= 0);
        }
    }

    /// Takes on a blob that the library has some of.
    pub fn carry(&mut self, label: Label) {
        self.cargo.entry(label).or_default();
        let is_orders = |it: &Label| matches!(it, Label::Orders { .. });
        if self.cargo().filter(is_orders).count() > MOST_BUNDLES {
            let lowest_bid = self.cargo().find(is_orders).expect("there are some");
            self.cargo.remove(&lowest_bid);
        }
    }

    pub fn hear_share(&mut self, label: Label, nearer: i8) {
        // A decision is for the rovers in the sender's own range.
        let travels = !matches!(label, Label::Decision(_));
        if let Some(score) = self.cargo.get_mut(&label).filter(|_| travels) {
            *score += weight(nearer);
        }
    }

    /// What goes in the next turn. `draw` picks the sum of a blob's pieces.
    pub fn load(&self, codec: &Codec, library: &Library, draw: u64) -> Load {
        let share = self.next_cargo(library).and_then(|label| {
            let blob = library.get(label)?;
            let generations = blob.pieces().div_ceil(GENERATION);
            let first = (self.cargo[&label] / BY_SELF) as usize + self.lot as u16 as usize;
            let mut shares =
                (first..first + generations).map(|it| blob.share(it % generations, draw));
            Some(Load::Share(label, shares.find_map(|it| it)?))
        });
        share.unwrap_or_else(|| {
            let due = self.queue.iter().take_while(|it| it.0 < ENOUGH);
            Load::Items(codec.fitting(due.map(|&(_, _, key)| (key, self.items[&key].0))))
        })
    }

    /// Notes that the relay has had a turn, in which it sent its [`load`](Self::load).
    pub fn take_turn(&mut self, codec: &Codec, library: &Library) {
        match self.load(codec, library, 0) {
            Load::Share(label, _) => *self.cargo.entry(label).or_default() += BY_SELF,
            Load::Items(items) => items
                .into_iter()
                .for_each(|it| self.score(it, BY_SELF, false)),
        }
    }

    pub fn spares(&self, library: &Library) -> bool {
        let mut scores = (self.cargo_scores(library).map(|it| it.0)).chain(self.least_item());
        scores.all(|score| score >= SAFE)
    }

    fn least_item(&self) -> Option<u32> {
        self.queue.first().map(|it| it.0)
    }

    /// A blob's score is that of its average piece. A decision waits for every item's first sending.
    fn cargo_scores(&self, library: &Library) -> impl Iterator<Item = (u32, Label)> {
        self.cargo.iter().filter_map(|(&label, sum)| {
            let score = sum.checked_div(library.get(label)?.rank() as u32)?;
            let wait = matches!(label, Label::Decision(_)).then_some(BY_SELF);
            Some((score + wait.unwrap_or(0), label))
        })
    }

    fn next_cargo(&self, library: &Library) -> Option<Label> {
        let (score, label) = self.cargo_scores(library).min()?;
        (score <= self.least_item().unwrap_or(ENOUGH) && score < ENOUGH).then_some(label)
    }

    fn score(&mut self, (key, entry): Item, added: u32, may_be_new: bool) {
        // That a relay is down is short, and goes first.
        let lot = entry.map_or(0, |_| mix(self.lot, key as u64) as u16);
        let score = match self.items.get_mut(&key) {
            Some((held, score)) => {
                *held = entry.max(*held);
                if added == 0 || *score >= ENOUGH {
                    return;
                }
                self.queue.remove(&(*score, lot, key));
                *score += added;
                *score
            }
            None if may_be_new => self.items.entry(key).or_insert((entry, added)).1,
            None => return,
        };
        if score < ENOUGH {
            self.queue.insert((score, lot, key));
        }
    }
}

/// The entries among `items`, in ascending order of rover.
pub(super) fn entries(items: impl Iterator<Item = Item>) -> Vec<(crate::StationId, Entry)> {
    (items.filter_map(|(key, entry)| Some((key as crate::StationId, entry?)))).collect()
}
