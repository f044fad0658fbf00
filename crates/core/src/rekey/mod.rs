//! Carries the announcement of an epoch through the mesh, inside frames that are sent anyway.
//!
//! Until the epoch begins, its announcement goes in the frames that a run can spare, under a key of
//! that run, and so does the roll of the stations that have it. From then on it goes in a few public
//! slots, under a key that outlives epochs, for the stations that were away. A retired rover holds
//! that key, so nothing that a station hears or decides bears on the frames that it seals.

mod fountain;
mod header;
mod inbox;
mod pace;
mod roll;

pub use fountain::{Fountain, MAX_ANNOUNCEMENT_LEN, Pieces, Serial};
pub use pace::{least_runs_to_spread, runs_to_spread};

use core::ops::Range;

use self::fountain::Piece;
use self::header::{Content, HEADER_LEN, Header};
use self::inbox::Inbox;
use self::roll::{Roll, part_contains};
use crate::crypto::keys::Key;
use crate::crypto::seal::{Cipher, fill};
use crate::{Fleet, Keys, PhaseKind, Run, Slot, StationId, TAG_LEN, Timing};

/// Of the frames that go to the next epoch, one in this many carries the roll.
const ROLL_SHARE: u8 = 4;

/// One station's part in carrying announcements. It sees only bytes: its driver checks them.
pub struct Courier {
    timing: Timing,
    id: StationId,
    salt: u64,
    lasting: Cipher,
    of_run: Option<(Run, Cipher)>,
    /// The latest announcement that the station knows of.
    known: Serial,
    /// The latest that a relay was heard to have.
    in_fence: Serial,
    /// Those of an earlier epoch that the fleet is in, and that the station lacks.
    missed: Range<Serial>,
    current: Option<Fountain>,
    /// The same, until the fleet is seen to be in that epoch.
    withheld: Option<Fountain>,
    next: Option<Next>,
    inbox: Inbox,
}

struct Next {
    fountain: Fountain,
    roll: Roll,
    /// Whether a relay was heard to have this station on its roll.
    is_enrolled: bool,
}

/// What a station on a fence has to pass on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum News {
    /// A relay has an announcement for the rovers to hear, or a rover has its answer to one.
    Known,
    /// A rover has an announcement that no relay was heard to have. They may have an earlier one.
    Fresh,
}

/// What a slot can do for an announcement.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    /// It carries the epoch in force, whatever the run needs.
    Public,
    Gossip,
    /// These two go from a relay to everyone in range.
    Gather,
    Spread,
    /// From a rover to its listener.
    Parcel,
}

impl Courier {
    /// The courier of station `id` during the epoch with `serial`, which has a `current`
    /// announcement unless it was carried by hand. `salt` is as in [`Boot`](crate::Boot).
    pub fn new(
        timing: Timing,
        id: StationId,
        salt: u64,
        lasting_key: &[u8; 32],
        serial: Serial,
        current: Option<Fountain>,
    ) -> Self {
        Courier {
            timing,
            id,
            salt,
            lasting: Cipher::new(&Key(*lasting_key)),
            of_run: None,
            known: serial,
            in_fence: serial,
            missed: 0..0,
            current,
            withheld: None,
            next: None,
            inbox: Inbox::default(),
        }
    }

    /// Keeps the current announcement from others until [`Self::release`]. The station was only told
    /// that they have begun its epoch. If they have not, each that heard of it would leave the fleet.
    pub fn withhold(&mut self) {
        self.withheld = self.current.take();
    }

    /// Passes on a withheld announcement from now on, if its epoch `has_the_fleet`.
    pub fn release(&mut self, has_the_fleet: impl FnOnce() -> bool) {
        if let Some(fountain) = self.withheld.take_if(|_| has_the_fleet()) {
            self.current = Some(fountain);
        }
    }

    /// Takes the epoch that follows in the place of any other, and passes on any announcement of it.
    pub fn expect(&mut self, serial: Serial, announcement: Option<Fountain>) {
        if serial != self.known {
            (self.known, self.next) = (serial, None);
            self.inbox.forget_through(serial);
        }
        announcement.into_iter().for_each(|it| self.pass_on(it));
    }

    /// Also gathers an epoch that has begun with one of these `serials`, though a later one is known.
    pub fn look_for(&mut self, serials: Range<Serial>) {
        self.missed = serials;
    }

    /// Passes on the announcement of the expected epoch from now on.
    pub fn pass_on(&mut self, fountain: Fountain) {
        if fountain.serial == self.known {
            self.next.get_or_insert_with(|| Next {
                fountain,
                roll: Roll::new(self.timing.stations),
                is_enrolled: false,
            });
        }
    }

    /// The latest announcement that the station knows of.
    pub fn known(&self) -> Serial {
        self.known
    }

    /// Tells the others that this station has saved the expected epoch.
    pub fn answer_roll(&mut self) {
        self.next.iter_mut().for_each(|it| it.roll.insert(self.id));
    }

    /// Whether station `id` is known to have saved the expected epoch. None unless that is announced.
    pub fn has_answered(&self, id: StationId) -> Option<bool> {
        Some(self.next.as_ref()?.roll.contains(id))
    }

    /// What the station has to pass on. It is for [`Node::ask_for_parcels`](crate::Node::ask_for_parcels).
    pub fn news(&self, fleet: &Fleet) -> Option<News> {
        let next = self.next.as_ref()?;
        if takes_turns(fleet, self.id) {
            Some(News::Known)
        } else if !self.is_in_fence() {
            Some(News::Fresh)
        } else {
            (next.roll.contains(self.id) && !next.is_enrolled).then_some(News::Known)
        }
    }

    fn is_in_fence(&self) -> bool {
        self.in_fence == self.known
    }

    /// Writes to `frame` and returns true, if `slot` of the run that `keys` are at is given to an
    /// announcement. `is_spare` is [`Node::spares`](crate::Node::spares).
    pub fn frame(
        &mut self,
        keys: &Keys,
        slot: Slot,
        is_spare: impl FnOnce() -> bool,
        frame: &mut [u8],
    ) -> bool {
        let Some(lane) = self.lane(slot, frame) else {
            return false;
        };
        let has_news = self.next.is_some() || self.inbox.hearsay.is_some();
        if !(lane == Lane::Public && self.current.is_some() || has_news && is_spare()) {
            return false;
        }
        let position = [slot, self.id.into(), self.salt];
        fill(&keys.courier_draws_key(), position, frame);
        let (body, &mut dice) = frame.split_last_chunk_mut::<TAG_LEN>().expect("a lane");
        let (bytes, payload) = body.split_first_chunk_mut().expect("a lane");
        let Some(header) = self.compose(lane, dice, payload) else {
            return false;
        };
        header.write(bytes);
        let (cipher, nonce) = self.cipher(keys, lane, slot);
        cipher.seal(nonce, frame);
        true
    }

    fn compose(&mut self, lane: Lane, dice: [u8; TAG_LEN], payload: &mut [u8]) -> Option<Header> {
        let [for_run, for_hearsay, for_roll, high, low, ..] = dice;
        let pieces = |fountain: &Fountain, payload: &mut [u8]| {
            fountain.write(payload);
            let (serial, content) = (fountain.serial, Content::Pieces { len: fountain.len });
            Some(Header { serial, content })
        };
        let is_in_fence = self.is_in_fence();
        let roll_around = match (lane, &self.next, &mut self.inbox.hearsay) {
            (Lane::Public, ..) => return pieces(self.current.as_ref()?, payload),
            (Lane::Parcel, ..) => is_in_fence.then_some(self.id),
            // Half of the spare frames stay with the run, for a station that cannot say that it lags.
            (Lane::Gossip | Lane::Spread, ..) if for_run % 2 == 0 => return None,
            (_, next, Some(hearsay)) if next.is_none() || for_hearsay % 2 == 0 => {
                hearsay.pass_on(payload);
                let (serial, content) = (hearsay.serial, Content::Hearsay { len: hearsay.len });
                return Some(Header { serial, content });
            }
            _ => (for_roll % ROLL_SHARE == 0)
                .then(|| u16::from_be_bytes([high, low]) % self.timing.stations as u16),
        };
        let next = self.next.as_ref()?;
        let Some(id) = roll_around else {
            return pieces(&next.fountain, payload);
        };
        let offset = next.roll.write(id, payload);
        let (serial, content) = (self.known, Content::Roll { offset });
        Some(Header { serial, content })
    }

    /// Takes what the radio received in `slot` of the run that `keys` are at.
    pub fn hear(&mut self, keys: &Keys, slot: Slot, frame: &[u8]) {
        let Some(lane) = self.lane(slot, frame) else {
            return;
        };
        let (mut frame, (cipher, nonce)) = (frame.to_vec(), self.cipher(keys, lane, slot));
        let body = cipher.open(nonce, &mut frame);
        let Some((header, payload)) = body.and_then(<[u8]>::split_first_chunk) else {
            return;
        };
        let Some(Header { serial, content }) = Header::read(header) else {
            return;
        };
        let is_from_relay = matches!(lane, Lane::Gather | Lane::Spread);
        if is_from_relay && serial >= self.known && !matches!(content, Content::Hearsay { .. }) {
            self.in_fence = serial;
        }
        let is_missed = lane == Lane::Public && self.missed.contains(&serial);
        let next = self.next.as_mut().filter(|_| serial == self.known);
        match (content, next) {
            (Content::Pieces { len }, _) if serial > self.known || is_missed => {
                (self.inbox).add_first_hand(serial, len, payload, lane == Lane::Public);
            }
            // The lasting key must let a retired rover start nothing that spreads.
            _ if lane == Lane::Public => {}
            (Content::Hearsay { len }, _) if serial > self.known => {
                self.inbox.add_hearsay(serial, len, payload);
            }
            (Content::Roll { offset }, Some(next)) => {
                next.roll.merge(offset, payload);
                next.is_enrolled |= is_from_relay && part_contains(offset, payload, self.id);
            }
            _ => {}
        }
    }

    /// Enough pieces of an announcement, if there are by `slot`. One of an epoch that has begun is
    /// held back until the run's deadline, so that no station changes its schedule in mid-run.
    pub fn take_pieces(&mut self, slot: Slot) -> Option<Pieces> {
        self.inbox.take(slot >= self.timing.slots_per_run)
    }

    fn lane(&self, slot: Slot, frame: &[u8]) -> Option<Lane> {
        let block = self.timing.block_at(slot)?;
        match block.kind {
            _ if frame.len() != block.frame_len || pieces_in(frame.len()) == 0 => None,
            // One slot in four of a run's last eighth, by when most runs are decided.
            PhaseKind::Gossip if slot >= self.timing.slots_per_run / 8 * 7 && slot % 4 == 1 => {
                Some(Lane::Public)
            }
            PhaseKind::Gossip => Some(Lane::Gossip),
            PhaseKind::Gather => Some(Lane::Gather),
            PhaseKind::Spread => Some(Lane::Spread),
            PhaseKind::Notice => Some(Lane::Public),
            PhaseKind::Parcels => Some(Lane::Parcel),
            _ => None,
        }
    }

    /// The cipher of a lane, and the nonce of `slot`.
    fn cipher(&mut self, keys: &Keys, lane: Lane, slot: Slot) -> (&Cipher, u64) {
        if lane == Lane::Public {
            // Two slots share a nonce only after the class has changed, and the cipher then shows
            // no more than whether their frames are equal.
            let first = keys.run().wrapping_mul(self.timing.slots_per_run);
            return (&self.lasting, first.wrapping_add(slot));
        }
        self.of_run.take_if(|it| it.0 != keys.run());
        let of_run = || (keys.run(), Cipher::new(&keys.courier_key()));
        (&self.of_run.get_or_insert_with(of_run).1, slot)
    }
}

fn takes_turns(fleet: &Fleet, id: StationId) -> bool {
    fleet.index_of(id).is_some()
}

/// The pieces that a frame of this length holds.
fn pieces_in(frame_len: usize) -> usize {
    frame_len.saturating_sub(HEADER_LEN + TAG_LEN) / size_of::<Piece>()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::golden::pin;
    use crate::{Class, KeyTree};

    #[test]
    fn the_bytes_of_a_piece_of_a_roll_and_of_a_broadcast_are_pinned() {
        let timing = Timing {
            frame_len: 84,
            block_slots: 100,
            slots_per_run: 800,
            ..Timing::of(&Class::new(30, 1, 2, 3))
        };
        let broadcast = KeyTree::new(&[1; 32]).encrypt(2, &[0, 1, 5], &[4], b"keys");
        let bytes = postcard::to_allocvec(&broadcast).unwrap();
        pin("epoch-keys", &bytes);
        let mut courier = Courier::new(timing, 5, 6, &[3; 32], 2, Fountain::new(2, &bytes));
        courier.expect(3, Fountain::new(3, &bytes));
        courier.answer_roll();
        let keys = Keys::new(&[4; 32], 70);
        for (name, slots) in [("epoch-to-come", 0..40), ("epoch-in-force", 701..702)] {
            let frame = |slot| {
                let mut frame = [0; 84];
                (courier.frame(&keys, slot, || true, &mut frame)).then_some(frame)
            };
            let frames: Vec<_> = slots.filter_map(frame).collect();
            pin(name, frames.as_flattened());
        }
    }
}
