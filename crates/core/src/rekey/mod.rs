//! Carries the announcement of an epoch through the mesh, inside frames that are sent anyway.
//!
//! Until the epoch begins, its announcement goes in the frames that a run can spare, under a key of
//! that run. From then on it goes in a few public slots, under a key that outlives epochs, for the
//! stations that were away. A retired rover holds that key, so nothing that a station hears or
//! decides bears on the frames that it seals.

mod fountain;

use alloc::vec::Vec;

pub use fountain::{Fountain, MAX_ANNOUNCEMENT_LEN, Pieces};

use self::fountain::Label;
use crate::crypto::keys::Key;
use crate::crypto::seal::{Cipher, fill};
use crate::{Keys, Run, Slot, StationId, TAG_LEN, Timing};

/// The most announcements that are gathered side by side, so that a false one holds up no other.
const MAX_GATHERINGS: usize = 4;

/// One station's part in carrying announcements. It sees only bytes: its driver checks them.
pub struct Courier {
    timing: Timing,
    sender: [u64; 2],
    lasting: Cipher,
    of_run: Option<(Run, Cipher)>,
    /// The latest epoch that the station knows of.
    known: u32,
    current: Option<Fountain>,
    next: Option<Fountain>,
    /// The one that was last added to is last.
    gatherings: Vec<Gathering>,
}

struct Gathering {
    pieces: Pieces,
    has_begun: bool,
}

impl Courier {
    /// The courier of station `id` during `epoch`, which has a `current` announcement unless it was
    /// carried by hand. `salt` is as in [`Boot`](crate::Boot).
    pub fn new(
        timing: Timing,
        id: StationId,
        salt: u64,
        lasting_key: &[u8; 32],
        epoch: u32,
        current: Option<Fountain>,
    ) -> Self {
        Courier {
            timing,
            sender: [id.into(), salt],
            lasting: Cipher::new(&Key(*lasting_key)),
            of_run: None,
            known: epoch,
            current,
            next: None,
            gatherings: Vec::new(),
        }
    }

    /// Takes the epoch that follows, and passes on any announcement of it.
    pub fn expect(&mut self, epoch: u32, announcement: Option<Fountain>) {
        (self.known, self.next) = (epoch, announcement);
        self.gatherings.retain(|it| it.pieces.label.epoch > epoch);
    }

    /// Writes a piece to `frame` and returns true, if `slot` of the run that `keys` are at is given
    /// to one. `is_spare` is [`Node::spares`](crate::Node::spares).
    pub fn frame(
        &mut self,
        keys: &Keys,
        slot: Slot,
        is_spare: impl FnOnce() -> bool,
        frame: &mut [u8],
    ) -> bool {
        self.follow(keys);
        let (fountain, cipher, nonce) = match (self.is_public(slot), &self.of_run) {
            (true, _) => (&self.current, &self.lasting, self.nonce(keys, slot)),
            (false, Some((_, cipher))) if self.next.is_some() && is_spare() => {
                (&self.next, cipher, slot)
            }
            (false, _) => return false,
        };
        let Some(fountain) = fountain else {
            return false;
        };
        let [id, salt] = self.sender;
        fill(&keys.filler_key().derive(b"piece"), [slot, id, salt], frame);
        // Half of the spare frames stay with the run.
        if !self.is_public(slot) && frame[frame.len() - 1] & 1 == 0 {
            return false;
        }
        fountain.write(&mut frame[..self.timing.frame_len - TAG_LEN]);
        cipher.seal(nonce, frame);
        true
    }

    /// Takes what the radio received in `slot` of the run that `keys` are at.
    pub fn hear(&mut self, keys: &Keys, slot: Slot, frame: &[u8]) {
        self.follow(keys);
        let has_begun = self.is_public(slot);
        let (cipher, nonce) = match (has_begun, &self.of_run) {
            _ if frame.len() != self.timing.frame_len => return,
            (true, _) => (&self.lasting, self.nonce(keys, slot)),
            (false, Some((_, cipher))) if self.next.is_none() => (cipher, slot),
            (false, _) => return,
        };
        if let Some(body) = cipher.open(nonce, &mut frame.to_vec())
            && let Some(label) = Label::read(body).filter(|it| it.epoch > self.known)
        {
            let place = self
                .gatherings
                .iter()
                .position(|it| it.pieces.label == label);
            let mut pieces = match place {
                Some(place) => self.gatherings.remove(place).pieces,
                None => Pieces::new(label, body.len()),
            };
            pieces.add(body);
            if self.gatherings.len() == MAX_GATHERINGS {
                self.gatherings.remove(0);
            }
            self.gatherings.push(Gathering { pieces, has_begun });
        }
    }

    /// Enough pieces of an announcement, if there are by `slot`. One of an epoch that has begun is
    /// held back until the run's deadline, so that no station changes its schedule in mid-run.
    pub fn take_pieces(&mut self, slot: Slot) -> Option<Pieces> {
        let is_over = slot >= self.timing.slots_per_run;
        let is_ready = |it: &Gathering| it.pieces.are_enough() && (is_over || !it.has_begun);
        let place = self.gatherings.iter().position(is_ready)?;
        Some(self.gatherings.remove(place).pieces)
    }

    /// One slot in four of a run's last eighth, by when most runs are decided.
    fn is_public(&self, slot: Slot) -> bool {
        slot >= self.timing.slots_per_run / 8 * 7 && slot % 4 == 1
    }

    /// Two slots share one only after the class has changed, and the cipher then shows no more than
    /// whether their frames are equal.
    fn nonce(&self, keys: &Keys, slot: Slot) -> u64 {
        (keys.run().wrapping_mul(self.timing.slots_per_run)).wrapping_add(slot)
    }

    fn follow(&mut self, keys: &Keys) {
        if self.of_run.as_ref().is_none_or(|it| it.0 != keys.run()) {
            self.of_run = Some((keys.run(), Cipher::new(&keys.courier_key())));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::golden::pin;
    use crate::{Class, KeyTree};

    #[test]
    fn the_bytes_of_a_piece_and_of_a_broadcast_are_pinned() {
        let timing = Timing {
            frame_len: 84,
            slots_per_run: 800,
            ..Timing::of(&Class::new(3, 1, 2, 3))
        };
        let broadcast = KeyTree::new(&[1; 32]).encrypt(2, &[0, 1, 5], &[4], b"keys");
        let bytes = postcard::to_allocvec(&broadcast).unwrap();
        pin("broadcast", &bytes);
        let mut courier = Courier::new(timing, 5, 6, &[3; 32], 2, Fountain::new(2, &bytes, 84));
        courier.expect(3, Fountain::new(3, &bytes, 84));
        let keys = Keys::new(&[4; 32], 70);
        for (name, mut slots) in [("piece-of-next", 0..700), ("piece-of-current", 701..702)] {
            let mut frame = [0; 84];
            assert!(slots.any(|slot| courier.frame(&keys, slot, || true, &mut frame)));
            pin(name, &frame);
        }
    }
}
