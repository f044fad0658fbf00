//! Carries the announcement of an epoch through the mesh, inside frames that are sent anyway.
//!
//! Until the epoch begins, its announcement goes [abridged](abridge()) in the frames that a run can spare, under a key of
//! that run, and so does the roll of the stations that have it. A fence's carrier takes it as a blob
//! instead. From then on it goes in a few public slots, under a key that outlives epochs, for the
//! stations that were away. A retired rover holds that key, so nothing that a station hears or decides
//! bears on the frames that it seals, but for a later epoch's beacon, which a fixed station [passes on](onward).

mod abridge;
pub(crate) mod ancestors;
pub(crate) mod announcement;
mod fountain;
mod header;
mod inbox;
mod onward;
mod pace;
mod polynomial;
mod roll;
pub(crate) mod terrain;

pub use crate::basics::serial::{MAX_EPOCH, Serial, serial_of};
pub use abridge::{abridge, unabridge};
pub use fountain::{Fountain, MAX_ANNOUNCEMENT_LEN, Pieces};

use alloc::vec::Vec;

use self::header::{Content, Header};
use self::inbox::Inbox;
use self::onward::Onward;
use self::roll::Roll;
use crate::basics::IS_SMALL;
use crate::crypto::keys::Key;
use crate::crypto::seal::{Cipher, fill};
use crate::wire::pieces::pieces_in;
use crate::{Keys, PhaseKind, Run, Slot, StationId, TAG_LEN, Timing};

/// Of the frames that go to the next epoch, one in this many carries the roll.
const ROLL_SHARE: u8 = 4;

/// A station that has missed an epoch may not know the run or the slot. The cipher resists a repeated
/// nonce: it shows only whether two frames are equal, and each has at least 56 random bits.
const BEACON_NONCE: u64 = 0;

/// One station's part in carrying announcements. It sees only bytes: its driver checks them.
pub struct Courier {
    timing: Timing,
    id: StationId,
    salt: u64,
    lasting: Cipher,
    of_run: Option<(Run, Cipher)>,
    /// That of the epoch in force.
    serial: Serial,
    current: Option<Fountain>,
    /// The same, until the fleet is seen to be in that epoch.
    withheld: Option<Fountain>,
    next: Option<Next>,
    inbox: Inbox,
    has_heard_own_beacon: bool,
    /// Whether it passes a later epoch's beacon on. A fixed station does unless it knows that none has begun.
    pub passes_beacons_on: bool,
    /// Of the latest epoch, in the last beacon that had a later one.
    onward: Option<Onward>,
}

/// The announcement that the station passes on.
struct Next {
    fountain: Fountain,
    roll: Roll,
    /// Whether a beacon has carried it since that was last asked.
    is_sighted: bool,
}

/// What a slot can do for an announcement.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    /// It carries the epoch in force, whatever the run needs.
    Public,
    Gossip,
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
            serial,
            current,
            withheld: None,
            next: None,
            inbox: Inbox::default(),
            has_heard_own_beacon: false,
            passes_beacons_on: false,
            onward: None,
        }
    }

    /// Keeps the current announcement from others until [`Self::release`], or until it hears a relay pass that on.
    /// The station was only told that they have begun its epoch. If they have not, each that heard of it would leave the fleet.
    pub fn withhold(&mut self) {
        self.withheld = self.current.take();
    }

    pub(crate) fn withholds(&self) -> bool {
        self.withheld.is_some()
    }

    pub(crate) fn has_heard_own_beacon(&self) -> bool {
        self.has_heard_own_beacon
    }

    /// The length of the announcement that it has passed on in the beacon of `run`.
    pub(crate) fn passed_on_in(&self, run: Run) -> Option<usize> {
        let onward = self.onward.as_ref().filter(|it| it.run == run)?;
        self.passes_beacons_on.then_some(onward.len.into())
    }

    /// Passes on a withheld announcement from now on.
    pub fn release(&mut self) {
        self.current = self.withheld.take().or(self.current.take());
    }

    /// The pieces that beacons have brought so far, for [`Self::resume`]. It is empty if there are none.
    pub fn gathered(&self) -> Vec<u8> {
        let packed = |it: &Pieces| postcard::to_allocvec(&(it.serial, it.len, it.to_payload()));
        let all = self.inbox.noticed().map(packed);
        all.flat_map(|it| it.expect("plain data")).collect()
    }

    /// Goes on from what an earlier start, or the courier of an earlier epoch, has `gathered`.
    pub fn resume(&mut self, mut gathered: &[u8]) {
        while let Ok(((serial, len @ 1.., payload), rest)) = postcard::take_from_bytes(gathered) {
            if !self.knows(serial) {
                self.inbox.add_first_hand(serial, len, payload, true);
            }
            gathered = rest;
        }
    }

    /// The same from the courier of the epoch before, whose beacons may have brought a later one too.
    pub(crate) fn succeed(&mut self, earlier: Courier) {
        self.inbox.succeed(earlier.inbox, self.serial);
    }

    /// Passes on the `next` epoch's announcement from now on, and no other.
    pub fn pass_on(&mut self, next: Option<Fountain>) {
        let serial = next.as_ref().map(|it| it.serial);
        if serial != self.next_serial() {
            serial.inspect(|&it| self.inbox.forget(it));
            self.next = next.map(|fountain| Next {
                fountain,
                roll: Roll::new(self.timing.stations),
                is_sighted: false,
            });
        }
    }

    /// Adds its [`holders`](crate::Node::holders) to its roll.
    pub(crate) fn enrol(&mut self, holders: Vec<StationId>) {
        if let Some(next) = &mut self.next {
            holders.into_iter().for_each(|id| next.roll.insert(id));
        }
    }

    fn next_serial(&self) -> Option<Serial> {
        self.next.as_ref().map(|it| it.fountain.serial)
    }

    /// Whether a beacon has carried it since the last call.
    pub(crate) fn take_sighting(&mut self) -> bool {
        (self.next.as_mut()).is_some_and(|it| core::mem::take(&mut it.is_sighted))
    }

    /// Tells the others that this station has saved it.
    pub fn answer_roll(&mut self) {
        self.next.iter_mut().for_each(|it| it.roll.insert(self.id));
    }

    /// Whether station `id` is known to have saved it. None unless this one passes one on.
    pub fn has_answered(&self, id: StationId) -> Option<bool> {
        Some(self.next.as_ref()?.roll.contains(id))
    }

    fn next_with(&mut self, serial: Serial) -> Option<&mut Next> {
        self.next.as_mut().filter(|it| it.fountain.serial == serial)
    }

    fn knows(&self, serial: Serial) -> bool {
        serial <= self.serial || self.next_serial() == Some(serial)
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
        if lane == Lane::Gossip && !(has_news && is_spare()) {
            return false;
        }
        let position = [slot, self.id.into(), self.salt];
        fill(&keys.courier_draws_key(), position, frame);
        let (body, &mut random_stream) = frame.split_last_chunk_mut::<TAG_LEN>().expect("a lane");
        let (bytes, payload) = body.split_first_chunk_mut().expect("a lane");
        let header = match lane {
            Lane::Public => self.compose_beacon(keys.run(), payload),
            Lane::Gossip => self.compose_gossip(random_stream, payload),
        };
        let Some(header) = header else {
            return false;
        };
        header.write(bytes);
        let (cipher, nonce) = self.cipher(keys, lane, slot);
        cipher.seal(nonce, frame);
        true
    }

    fn compose_beacon(&mut self, run: Run, payload: &mut [u8]) -> Option<Header> {
        let passes_on = !IS_SMALL && self.passed_on_in(run).is_some();
        let Some(onward) = self.onward.as_mut().filter(|_| passes_on) else {
            return Some(pieces(self.current.as_ref()?, payload));
        };
        onward.write(payload)?;
        let (serial, content) = (onward.serial, Content::Hearsay { len: onward.len });
        Some(Header { serial, content })
    }

    fn compose_gossip(
        &mut self,
        random_stream: [u8; TAG_LEN],
        payload: &mut [u8],
    ) -> Option<Header> {
        let [for_run, for_hearsay, for_roll, high, low, ..] = random_stream;
        let roll_around = match (self.next.as_ref(), &mut self.inbox.hearsay) {
            // Half of the spare frames stay with the run, for a station that cannot say that it lags.
            _ if for_run % 2 == 0 => return None,
            (next, Some(hearsay)) if next.is_none() || for_hearsay % 2 == 0 => {
                hearsay.pass_on(payload);
                let (serial, content) = (hearsay.serial, Content::Hearsay { len: hearsay.len });
                return Some(Header { serial, content });
            }
            _ => (for_roll % ROLL_SHARE == 0)
                .then(|| u16::from_be_bytes([high, low]) % self.timing.stations as u16),
        };
        let next = self.next.as_ref()?;
        let Some(id) = roll_around else {
            return Some(pieces(&next.fountain, payload));
        };
        let offset = next.roll.write(id, payload);
        let (serial, content) = (next.fountain.serial, Content::Roll { offset });
        Some(Header { serial, content })
    }

    /// Takes what the radio received in `slot` of the run that `keys` are at.
    pub fn hear(&mut self, keys: &Keys, slot: Slot, frame: &[u8]) {
        match self.lane(slot, frame) {
            Some(Lane::Public) => _ = self.hear_beacon(Some(keys.run()), frame),
            Some(Lane::Gossip) => _ = self.hear_gossip(keys, slot, frame),
            None => {}
        }
    }

    /// Takes a frame that was received at any time. Returns whether it is the beacon of a later
    /// epoch.
    pub fn overhear(&mut self, frame: &[u8]) -> bool {
        (self.hear_beacon(None, frame)).is_some_and(|serial| serial > self.serial)
    }

    /// Takes a frame of the beacon of its own `run`, or else of any. Returns the serial of its epoch.
    fn hear_beacon(&mut self, run: Option<Run>, frame: &[u8]) -> Option<Serial> {
        let (Header { serial, content }, payload) = open(&self.lasting, BEACON_NONCE, frame)?;
        let is_on_fence = self.timing.timetable.is_some();
        let (len, is_first_hand) = match content {
            Content::Pieces { len } => (len, true),
            // A microcontroller has no room to gather the two kinds apart.
            Content::Hearsay { len } if is_on_fence => (len, IS_SMALL),
            Content::Hearsay { .. } | Content::Roll { .. } => return None,
        };
        if let Some(run) = run.filter(|_| !IS_SMALL && is_on_fence && serial > self.serial) {
            self.take_hearsay(run, (serial, len), &payload);
        }
        // On a fence only relays send beacons, so no rover bears on this. The pieces must be the operator's.
        let is_passed_on =
            |it: &mut Fountain| is_on_fence && it.serial == serial && it.has(&payload);
        self.current = (self.withheld.take_if(is_passed_on)).or(self.current.take());
        self.has_heard_own_beacon |= serial == self.serial;
        if let Some(next) = self.next_with(serial) {
            next.is_sighted = true;
        } else if is_first_hand && !self.knows(serial) {
            self.inbox.add_first_hand(serial, len, &payload, true);
        }
        Some(serial)
    }

    /// Each run begins afresh with the latest epoch that it brings, so a false one outlasts no beacon.
    fn take_hearsay(&mut self, run: Run, (serial, len): (Serial, u16), payload: &[u8]) {
        (self.onward).take_if(|it| it.run != run || it.serial < serial);
        let onward = (self.onward).get_or_insert_with(|| Onward::new(run, serial, len));
        if (onward.serial, onward.len) != (serial, len) {
            return;
        }
        if self.passes_beacons_on {
            onward.hear(payload);
        }
        if !self.knows(serial) {
            self.inbox.add_beacons_hearsay(serial, len, payload);
        }
    }

    fn hear_gossip(&mut self, keys: &Keys, slot: Slot, frame: &[u8]) -> Option<()> {
        let (cipher, nonce) = self.cipher(keys, Lane::Gossip, slot);
        let (Header { serial, content }, payload) = open(cipher, nonce, frame)?;
        match content {
            Content::Roll { offset } => self.next_with(serial)?.roll.merge(offset, &payload),
            _ if self.knows(serial) => {}
            Content::Pieces { len } | Content::Hearsay { len } => {
                if matches!(content, Content::Pieces { .. }) {
                    self.inbox.add_first_hand(serial, len, &payload, false);
                }
                if Some(serial) > self.next_serial() {
                    self.inbox.add_hearsay(serial, len, &payload);
                }
            }
        }
        Some(())
    }

    /// Whether beacons have brought enough pieces of a later epoch, which are yet to be taken.
    pub(crate) fn has_begun_epoch(&self) -> bool {
        self.inbox.has_begun_epoch()
    }

    /// Enough pieces of an announcement, if there are. One of an epoch that has begun is
    /// held back until the run `is_over`, so that no station changes its schedule in mid-run.
    pub fn take_pieces(&mut self, is_over: bool) -> Option<Pieces> {
        self.inbox.take(is_over)
    }

    fn lane(&self, slot: Slot, frame: &[u8]) -> Option<Lane> {
        let block = self.timing.block_at(slot)?;
        match block.kind {
            _ if frame.len() != block.frame_len || pieces_in(frame.len()) == 0 => None,
            _ if self.timing.is_beacon(slot) => Some(Lane::Public),
            PhaseKind::Gossip => Some(Lane::Gossip),
            _ => None,
        }
    }

    /// The cipher of a lane, and the nonce of `slot`.
    fn cipher(&mut self, keys: &Keys, lane: Lane, slot: Slot) -> (&Cipher, u64) {
        if lane == Lane::Public {
            return (&self.lasting, BEACON_NONCE);
        }
        self.of_run.take_if(|it| it.0 != keys.run());
        let of_run = || (keys.run(), Cipher::new(&keys.courier_key()));
        (&self.of_run.get_or_insert_with(of_run).1, slot)
    }
}

fn pieces(fountain: &Fountain, payload: &mut [u8]) -> Header {
    fountain.write(payload);
    let (serial, content) = (fountain.serial, Content::Pieces { len: fountain.len });
    Header { serial, content }
}

fn open(cipher: &Cipher, nonce: u64, frame: &[u8]) -> Option<(Header, Vec<u8>)> {
    let mut frame = frame.to_vec();
    let (header, payload) = cipher.open(nonce, &mut frame)?.split_first_chunk()?;
    Some((Header::read(header)?, payload.into()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::golden::pin;
    use crate::{Class, KeyTree, Readers, Role, Secrets};

    #[test]
    fn the_bytes_of_a_piece_of_a_roll_and_of_a_broadcast_are_pinned() {
        let timing = Timing {
            frame_len: 84,
            block_slots: 100,
            slots_per_run: 800,
            entry_slot: 0,
            ..Timing::of(&Class::new(30, 1, 2, 3))
        };
        let (tree, mut readers) = (KeyTree::new(&[1; 32]), Readers::default());
        readers.lease(2, &[Role::Rover, Role::Retired, Role::Rover]);
        let secrets = Secrets::new(&tree, 2, &readers, &Keys::new(&[2; 32], 9), None);
        let bytes = postcard::to_allocvec(&secrets).unwrap();
        pin("epoch-keys", &bytes);
        let mut courier = Courier::new(timing, 5, 6, &[3; 32], 2, Fountain::new(2, &bytes));
        courier.pass_on(Fountain::new(3, &bytes));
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
