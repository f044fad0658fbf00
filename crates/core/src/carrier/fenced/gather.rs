//! What a relay sends toward the root.
//!
//! Each turn goes to whatever has been sent least, by the relay itself, by its peers and by those
//! nearer the root. Nothing is left to another relay for good, since that one may fail.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use super::Codec;
use super::frames::Load;
use super::items::Item;
use super::library::{Label, Library};
use crate::book::Entry;
use crate::wire::mix::mix;

/// How much it adds to a thing's score that it was sent by a peer, by the relay itself, and by a
/// nearer relay, which has then surely got it.
const BY_PEER: u32 = 1;
const BY_SELF: u32 = 2;
const BY_NEARER: u32 = 4;

/// At this score a row is not sent again. Nor is an item, once a nearer relay has been heard to send it.
const ENOUGH: u32 = 10;

/// An item that no nearer relay takes up is sent at least so often.
pub(super) const LEAST_SENDS: usize = (ENOUGH / BY_SELF) as usize;

/// From this score on, an announcement or a missed result may have the turn.
const SAFE: u32 = 4;

/// No run carries the orders of more senders.
const MOST_BUNDLES: usize = 4;

#[derive(Clone, Default)]
pub(super) struct Gather {
    /// Items of one score go in order of their keys, which keeps those short. Each relay starts
    /// somewhere else, so that peers share the work.
    first_key: usize,
    items: BTreeMap<usize, Held>,
    /// By score, then in the relay's order.
    queue: BTreeSet<(u32, (bool, bool), usize)>,
    /// The blobs that it passes on, with the scores of their rows.
    cargo: BTreeMap<Label, BTreeMap<usize, u32>>,
}

#[derive(Clone, Default)]
struct Held {
    entry: Option<Entry>,
    score: u32,
    is_nearer_the_root: bool,
}

impl Held {
    /// A poor link may have lost every frame so far, and a repeat takes only room that is left over.
    fn is_due(&self) -> bool {
        self.score < ENOUGH || !self.is_nearer_the_root
    }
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
    pub fn new(first_key: usize) -> Self {
        Gather {
            first_key,
            ..Gather::default()
        }
    }

    pub fn items(&self) -> impl Iterator<Item = Item> {
        self.items.iter().map(|(&key, held)| (key, held.entry))
    }

    pub fn has(&self, key: usize) -> bool {
        self.items.contains_key(&key)
    }

    /// The same items and blobs, for another root, to which nothing has been sent.
    pub fn anew(&self) -> Self {
        let mut gather = Gather::new(self.first_key);
        self.items().for_each(|it| gather.add(it));
        self.cargo().for_each(|it| gather.carry(it));
        gather
    }

    pub fn cargo(&self) -> impl Iterator<Item = Label> {
        self.cargo.keys().copied()
    }

    /// Takes an item from a cell, or from the relay itself.
    pub fn add(&mut self, item: Item) {
        self.score(item, 0, true);
    }

    /// A relay that may draft `keeps_all`. Any other leaves out what is already nearer the root.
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

    /// Notes that a neighbour has sent this row of a blob.
    pub fn hear_row(&mut self, label: Label, row: usize, nearer: i8) {
        if let Some(scores) = self.cargo.get_mut(&label) {
            *scores.entry(row).or_default() += weight(nearer);
        }
    }

    /// What goes in the next turn.
    pub fn load(&self, codec: &Codec, library: &Library) -> Load {
        let share = |(label, row)| Some(Load::Share(label, library.get(label)?.row(row)?));
        self.next_row(library).and_then(share).unwrap_or_else(|| {
            let due = self
                .queue
                .iter()
                .map(|&(_, _, key)| (key, self.items[&key].entry));
            Load::Items(codec.fitting(due))
        })
    }

    /// Notes that the relay has had a turn, in which it sent its [`load`](Self::load).
    pub fn take_turn(&mut self, codec: &Codec, library: &Library) {
        match self.load(codec, library) {
            Load::Share(label, share) => {
                *self
                    .cargo
                    .entry(label)
                    .or_default()
                    .entry(share.row())
                    .or_default() += BY_SELF;
            }
            Load::Items(items) => (items.into_iter()).for_each(|it| self.score(it, BY_SELF, false)),
        }
    }

    pub fn spares(&self, library: &Library) -> bool {
        let mut scores = self.rows(library).map(|it| it.0).chain(self.least_item());
        scores.all(|score| score >= SAFE)
    }

    fn least_item(&self) -> Option<u32> {
        self.queue.first().map(|it| it.0)
    }

    /// Every row that it carries, after its score. A run has room for the best bundle, and perhaps no other.
    fn rows(&self, library: &Library) -> impl Iterator<Item = (u32, Label, usize)> {
        self.cargo.iter().flat_map(|(&label, scores)| {
            let is_better = |it: &Label| matches!(label, Label::Orders { .. }) && *it > label;
            let wait = BY_PEER * self.cargo().filter(is_better).count() as u32;
            let rows = library.rows(label);
            rows.map(move |row| (wait + scores.get(&row).unwrap_or(&0), label, row))
        })
    }

    /// Of one score, entries go first: orders can wait for another run.
    fn next_row(&self, library: &Library) -> Option<(Label, usize)> {
        let order = |&(score, label, row): &(u32, Label, usize)| {
            (score, label, mix(self.first_key as u64, row as u64))
        };
        let (score, label, row) = self.rows(library).min_by_key(order)?;
        (score < ENOUGH && self.least_item().is_none_or(|it| score < it)).then_some((label, row))
    }

    fn score(&mut self, (key, entry): Item, added: u32, may_be_new: bool) {
        // That a relay is up is short, and goes first.
        let lot = (entry.is_some(), key < self.first_key);
        let held = match self.items.get_mut(&key) {
            Some(held) => {
                held.entry = entry.max(held.entry);
                if added == 0 || !held.is_due() {
                    return;
                }
                self.queue.remove(&(held.score, lot, key));
                held
            }
            None if may_be_new => self.items.entry(key).or_insert(Held {
                entry,
                ..Held::default()
            }),
            None => return,
        };
        held.score += added;
        held.is_nearer_the_root |= added == BY_NEARER;
        if held.is_due() {
            self.queue.insert((held.score, lot, key));
        }
    }
}

/// The entries among `items`, in ascending order of rover.
pub(super) fn entries(items: impl Iterator<Item = Item>) -> Vec<(crate::StationId, Entry)> {
    (items.filter_map(|(key, entry)| Some((key as crate::StationId, entry?)))).collect()
}
