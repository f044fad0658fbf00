//! The pieces that a station has heard of announcements that it does not have.
//!
//! Pieces are passed on as they come, so that a long announcement crosses many hops at once. One
//! captured station can spoil those for the whole mesh. So the pieces from neighbours that have
//! checked the signature are also gathered apart, and there it can spoil only its own neighbours'.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use super::{Pieces, Serial};

/// The most announcements that are gathered side by side, so that a false one holds up no other.
const MAX_GATHERINGS: usize = 4;

#[derive(Default)]
pub(super) struct Inbox {
    /// The one that was last added to is last.
    first_hand: Vec<Gathering>,
    /// Every piece of the latest announcement that was heard of.
    pub hearsay: Option<Pieces>,
}

struct Gathering {
    pieces: Pieces,
    has_begun: bool,
}

impl Inbox {
    pub fn add_first_hand(&mut self, serial: Serial, len: u16, payload: &[u8], has_begun: bool) {
        let is_meant = |it: &Gathering| (it.pieces.serial, it.pieces.len) == (serial, len);
        let mut pieces = match self.first_hand.iter().position(is_meant) {
            Some(place) => self.first_hand.remove(place).pieces,
            None => Pieces::new(serial, len),
        };
        pieces.add(payload);
        if self.first_hand.len() == MAX_GATHERINGS {
            self.first_hand.remove(0);
        }
        self.first_hand.push(Gathering { pieces, has_begun });
    }

    pub fn add_hearsay(&mut self, serial: Serial, len: u16, payload: &[u8]) {
        self.hearsay.take_if(|it| it.serial < serial);
        let pieces = self.hearsay.get_or_insert_with(|| Pieces::new(serial, len));
        if (pieces.serial, pieces.len) == (serial, len) {
            pieces.add(payload);
        }
    }

    /// Those that beacons have brought.
    pub fn noticed(&self) -> impl Iterator<Item = &Pieces> {
        let noticed = self.first_hand.iter().filter(|it| it.has_begun);
        noticed.map(|it| &it.pieces)
    }

    pub fn forget(&mut self, held: &BTreeSet<Serial>) {
        self.first_hand
            .retain(|it| !held.contains(&it.pieces.serial));
        self.hearsay.take_if(|it| Some(&it.serial) <= held.last());
    }

    /// Enough pieces of an announcement. One of an epoch that has begun waits until the run `is_over`.
    pub fn take(&mut self, is_over: bool) -> Option<Pieces> {
        let is_ready = |it: &Gathering| it.pieces.are_enough() && (is_over || !it.has_begun);
        match self.first_hand.iter().position(is_ready) {
            Some(place) => Some(self.first_hand.remove(place).pieces),
            None => self.hearsay.take_if(|it| it.are_enough()),
        }
    }
}
