//! The pieces that a station has heard of announcements that it does not have.
//!
//! Pieces are passed on as they come, so that a long announcement crosses many hops at once. One
//! captured station can spoil those for the whole mesh. So the pieces from neighbours that have
//! checked the signature are also gathered apart, and there it can spoil only its own neighbours'.

use alloc::vec::Vec;

use super::{Pieces, Serial};

/// The most announcements that are gathered side by side, so that a false one holds up no other.
const MAX_GATHERINGS: usize = 4;

#[derive(Default)]
pub(super) struct Inbox {
    /// The one that was last added to is last.
    first_hand: Vec<Pieces>,
    /// Every piece of the latest announcement that was heard of.
    pub hearsay: Option<Pieces>,
}

impl Inbox {
    pub fn add_first_hand(&mut self, serial: Serial, len: u16, payload: &[u8], has_begun: bool) {
        let is_meant = |it: &Pieces| (it.serial, it.len) == (serial, len);
        let mut pieces = match self.first_hand.iter().position(is_meant) {
            Some(place) => self.first_hand.remove(place),
            None => Pieces::new(serial, len),
        };
        pieces.add(payload);
        if self.first_hand.len() == MAX_GATHERINGS {
            self.first_hand.remove(0);
        }
        pieces.has_begun = has_begun;
        self.first_hand.push(pieces);
    }

    pub fn add_hearsay(&mut self, serial: Serial, len: u16, payload: &[u8]) {
        self.hearsay.take_if(|it| it.serial < serial);
        let pieces = self.hearsay.get_or_insert_with(|| Pieces::new(serial, len));
        if (pieces.serial, pieces.len) == (serial, len) {
            pieces.add(payload);
        }
    }

    /// The same from a beacon, in the place of any other announcement's.
    pub fn add_beacons_hearsay(&mut self, serial: Serial, len: u16, payload: &[u8]) {
        (self.hearsay).take_if(|it| (it.serial, it.len) != (serial, len));
        let pieces = self.hearsay.get_or_insert_with(|| Pieces::new(serial, len));
        pieces.has_begun = true;
        pieces.add(payload);
    }

    /// Those that beacons have brought.
    pub fn noticed(&self) -> impl Iterator<Item = &Pieces> {
        self.first_hand.iter().filter(|it| it.has_begun)
    }

    /// Takes the place of that of the epoch before `own`.
    pub fn succeed(&mut self, earlier: Inbox, own: Serial) {
        let later = earlier
            .first_hand
            .into_iter()
            .filter(|it| it.has_begun && it.serial > own);
        for pieces in later {
            self.first_hand.retain(|it| it.serial != pieces.serial);
            self.first_hand.push(pieces);
        }
        self.first_hand.truncate(MAX_GATHERINGS);
    }

    pub fn forget(&mut self, held: Serial) {
        self.first_hand.retain(|it| it.serial != held);
        self.hearsay.take_if(|it| it.serial <= held);
    }

    /// Whether beacons have brought enough pieces of one.
    pub fn has_begun_epoch(&self) -> bool {
        (self.first_hand.iter().chain(&self.hearsay)).any(|it| it.has_begun && it.are_enough())
    }

    /// Enough pieces of an announcement. One of an epoch that has begun waits until the run `is_over`.
    pub fn take(&mut self, is_over: bool) -> Option<Pieces> {
        let is_ready = |it: &Pieces| it.are_enough() && (is_over || !it.has_begun);
        // A relay that has missed a change still sends the epoch before.
        let ready = self
            .first_hand
            .iter()
            .enumerate()
            .filter(|it| is_ready(it.1));
        let latest = (ready.max_by_key(|it| it.1.serial)).map(|(place, it)| (place, it.serial));
        let is_later = |it: &Pieces| latest.is_none_or(|own| it.has_begun && own.1 < it.serial);
        let hearsay = self.hearsay.take_if(|it| is_ready(it) && is_later(it));
        hearsay.or_else(|| Some(self.first_hand.remove(latest?.0)))
    }
}
