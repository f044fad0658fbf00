//! Carries the announcement of an epoch through the mesh, inside frames that are sent anyway.
//!
//! Until the epoch begins, its announcement goes [abridged](abridge()) in the frames that a run can spare, under a key of
//! that run, and so does the roll of the stations that have it. A fence's carrier takes it as a blob
//! instead. From then on it goes in a few public slots, under a key that outlives epochs, for the
//! stations that were away. A retired rover holds that key, so nothing that a station hears or decides
//! bears on the frames that it seals. There is one exception: a fence that has the next epoch puts that
//! in the last beacon before it, or a station would catch up with each epoch only as it ends.

mod abridge;
pub(crate) mod announcement;
mod fountain;
mod header;
mod inbox;
mod pace;
mod polynomial;
mod roll;
pub(crate) mod terrain;

pub use abridge::{abridge, unabridge};
pub use fountain::{Fountain, MAX_ANNOUNCEMENT_LEN, Pieces, Serial};

use alloc::boxed::Box;
use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use self::header::{Content, Header};
use self::inbox::Inbox;
use self::roll::Roll;
use crate::crypto::keys::Key;
use crate::crypto::seal::{Cipher, fill};
use crate::fence::timetable::ANNOUNCEMENT_LEN;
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
    /// That of an epoch by hand which waits. An announcement may bring it forward.
    awaited: Option<Box<Cipher>>,
    of_run: Option<(Run, Cipher)>,
    /// That of the epoch in force.
    serial: Serial,
    /// Those of the later epochs that the station holds.
    held: BTreeSet<Serial>,
    /// Those that it has had, and would never play.
    declined: BTreeSet<Serial>,
    current: Option<Fountain>,
    /// The same, until the fleet is seen to be in that epoch.
    withheld: Option<Fountain>,
    successor: Option<Successor>,
    /// From the one that starts first.
    waiting: Vec<Next>,
    /// The place among those of the one that this run spreads.
    turn: usize,
    run: Option<Run>,
    inbox: Inbox,
}

struct Next {
    fountain: Fountain,
    roll: Roll,
    /// The runs for which it has yet to have the air to itself.
    runs_owed: Run,
    /// Whether a relay has been heard to deliver it, or another station to have it or be in its epoch.
    is_spread: bool,
}

/// The epoch that the station will play next.
struct Successor {
    whole: Fountain,
    first_run: Run,
    /// Whether this run's beacon carries it.
    is_due: bool,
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
            awaited: None,
            of_run: None,
            serial,
            held: BTreeSet::new(),
            declined: BTreeSet::new(),
            current,
            withheld: None,
            successor: None,
            waiting: Vec::new(),
            turn: 0,
            run: None,
            inbox: Inbox::default(),
        }
    }

    /// Keeps the current announcement from others until [`Self::release`], or until it hears a relay pass that on.
    /// The station was only told that they have begun its epoch. If they have not, each that heard of it would leave the fleet.
    pub fn withhold(&mut self) {
        self.withheld = self.current.take();
    }

    /// Passes on a withheld announcement from now on, if its epoch `has_the_fleet`.
    pub fn release(&mut self, has_the_fleet: impl FnOnce() -> bool) {
        if let Some(fountain) = self.withheld.take_if(|_| has_the_fleet()) {
            self.current = Some(fountain);
        }
    }

    /// Says which later epochs the station holds. It gathers every other, and passes no other on.
    pub fn expect(&mut self, held: impl IntoIterator<Item = Serial>) {
        self.held = held.into_iter().collect();
        self.waiting
            .retain(|it| self.held.contains(&it.fountain.serial));
        self.inbox.forget(&self.held);
        self.choose_turn();
    }

    /// Also listens for beacons under the `lasting_key` of an epoch by hand that waits.
    pub fn await_beacons(&mut self, lasting_key: Option<&[u8; 32]>) {
        self.awaited = lasting_key.map(|it| Box::new(Cipher::new(&Key(*it))));
    }

    /// Gives a fixed station the whole announcement of the epoch that it will play next, and its first run.
    pub fn hold_successor(&mut self, next: Option<(Fountain, Run)>) {
        self.successor = next.map(|(whole, first_run)| Successor {
            whole,
            first_run,
            is_due: false,
        });
    }

    /// Has the last beacon before that epoch carry it, if the [root has it](crate::Node::root_holds). All
    /// relays then do. Any sooner, those that had it would show where it entered the fence.
    pub fn choose_beacon(&mut self, root_holds: impl FnOnce(Serial, &[u8]) -> bool) {
        if let Some(next) = &mut self.successor {
            let mut short = self.waiting.iter().map(|it| &it.fountain);
            next.is_due = self.run.is_some_and(|run| run + 1 == next.first_run)
                && (short.find(|it| it.serial == next.whole.serial))
                    .is_some_and(|it| root_holds(it.serial, &it.bytes));
        }
    }

    fn beacon(&self) -> Option<&Fountain> {
        let next = self.successor.as_ref().filter(|it| it.is_due);
        next.map(|it| &it.whole).or(self.current.as_ref())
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

    /// Gathers no more of an epoch that the station would never play.
    pub fn decline(&mut self, serial: Serial) {
        self.declined.insert(serial);
    }

    /// Passes on a waiting epoch's announcement from now on. Each has the air to itself for the `runs`
    /// that it takes to spread, from the earliest, and after that they take turns.
    pub fn pass_on(&mut self, fountain: Fountain, runs: Run) {
        self.held.insert(fountain.serial);
        self.inbox.forget(&self.held);
        match self.place_of(fountain.serial) {
            // It may be abridged by another one now.
            Ok(place) => self.waiting[place].fountain = fountain,
            Err(place) => {
                let next = Next {
                    fountain,
                    roll: Roll::new(self.timing.stations),
                    runs_owed: runs + 1,
                    is_spread: false,
                };
                self.waiting.insert(place, next);
                self.choose_turn();
            }
        }
    }

    /// Follows the clock to `run`.
    pub fn advance_to(&mut self, run: Run) {
        if self.run.replace(run).is_some_and(|it| it != run) {
            if let Some(last) = self.waiting.get_mut(self.turn) {
                last.runs_owed = last.runs_owed.saturating_sub(1);
            }
            self.choose_turn();
        }
    }

    fn choose_turn(&mut self) {
        let owed = self.waiting.iter().position(|it| it.runs_owed > 0);
        self.turn = owed.unwrap_or(self.run.unwrap_or(0) as usize % self.waiting.len().max(1));
    }

    fn place_of(&self, serial: Serial) -> Result<usize, usize> {
        self.waiting
            .binary_search_by_key(&serial, |it| it.fountain.serial)
    }

    /// The announcement whose turn it is, for [`Node::announce`](crate::Node::announce). A short one that has not
    /// spread goes with it, in the time that it leaves.
    pub fn blobs(&self) -> Vec<(Serial, &[u8])> {
        let turn = self.waiting.get(self.turn);
        let mut others = (self.waiting.iter().enumerate()).filter(|it| it.0 != self.turn);
        let next = (others.find_map(|(_, it)| (!it.is_spread).then_some(it)))
            .filter(|it| it.fountain.bytes.len() <= ANNOUNCEMENT_LEN);
        let both = turn.into_iter().chain(next).map(|it| &it.fountain);
        both.map(|it| (it.serial, &it.bytes[..])).collect()
    }

    /// Notes each announcement that [`was_delivered`](crate::Node::was_delivered).
    pub fn note_deliveries(&mut self, was_delivered: impl Fn(Serial, &[u8]) -> bool) {
        for it in self.waiting.iter_mut().filter(|it| !it.is_spread) {
            it.is_spread = was_delivered(it.fountain.serial, &it.fountain.bytes);
        }
    }

    /// Adds each announcement's [`holders`](crate::Node::holders) to its roll.
    pub fn enrol(&mut self, holders: impl Fn(&[u8]) -> Vec<StationId>) {
        for next in &mut self.waiting {
            (holders(&next.fountain.bytes).into_iter()).for_each(|id| next.roll.insert(id));
        }
    }

    /// Whether the station has had that announcement.
    pub fn knows(&self, serial: Serial) -> bool {
        serial <= self.serial || self.held.contains(&serial) || self.declined.contains(&serial)
    }

    /// Whether the fleet has been heard to have this waiting epoch.
    pub fn is_spread(&self, serial: Serial) -> bool {
        (self.place_of(serial)).is_ok_and(|it| self.waiting[it].is_spread)
    }

    /// The latest epoch that the station holds.
    pub fn latest(&self) -> Serial {
        self.held
            .last()
            .map_or(self.serial, |&it| it.max(self.serial))
    }

    /// Tells the others that this station has saved that epoch.
    pub fn answer_roll(&mut self, serial: Serial) {
        if let Ok(place) = self.place_of(serial) {
            self.waiting[place].roll.insert(self.id);
        }
    }

    /// Whether station `id` is known to have saved that epoch. None unless this one passes it on.
    pub fn has_answered(&self, serial: Serial, id: StationId) -> Option<bool> {
        Some(self.waiting[self.place_of(serial).ok()?].roll.contains(id))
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
        let has_news = !self.waiting.is_empty() || self.inbox.hearsay.is_some();
        if !(lane == Lane::Public && self.beacon().is_some() || has_news && is_spare()) {
            return false;
        }
        let position = [slot, self.id.into(), self.salt];
        fill(&keys.courier_draws_key(), position, frame);
        let (body, &mut random_stream) = frame.split_last_chunk_mut::<TAG_LEN>().expect("a lane");
        let (bytes, payload) = body.split_first_chunk_mut().expect("a lane");
        let Some(header) = self.compose(lane, random_stream, payload) else {
            return false;
        };
        header.write(bytes);
        let (cipher, nonce) = self.cipher(keys, lane, slot);
        cipher.seal(nonce, frame);
        true
    }

    fn compose(
        &mut self,
        lane: Lane,
        random_stream: [u8; TAG_LEN],
        payload: &mut [u8],
    ) -> Option<Header> {
        let [for_run, for_hearsay, for_roll, high, low, ..] = random_stream;
        let pieces = |fountain: &Fountain, payload: &mut [u8]| {
            fountain.write(payload);
            let (serial, content) = (fountain.serial, Content::Pieces { len: fountain.len });
            Some(Header { serial, content })
        };
        if lane == Lane::Public {
            return pieces(self.beacon()?, payload);
        }
        let roll_around = match (self.waiting.get(self.turn), &mut self.inbox.hearsay) {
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
        let next = self.waiting.get(self.turn)?;
        let Some(id) = roll_around else {
            return pieces(&next.fountain, payload);
        };
        let offset = next.roll.write(id, payload);
        let (serial, content) = (next.fountain.serial, Content::Roll { offset });
        Some(Header { serial, content })
    }

    /// Takes what the radio received in `slot` of the run that `keys` are at.
    pub fn hear(&mut self, keys: &Keys, slot: Slot, frame: &[u8]) {
        match self.lane(slot, frame) {
            Some(Lane::Public) => _ = self.overhear(frame),
            Some(Lane::Gossip) => _ = self.hear_gossip(keys, slot, frame),
            None => {}
        }
    }

    /// Takes a frame that was received at any time. Returns whether it is the beacon of an epoch that the
    /// station lacks. The lasting key must let a retired rover start nothing that spreads, so this makes
    /// no hearsay.
    pub fn overhear(&mut self, frame: &[u8]) -> bool {
        let Some((
            Header {
                serial,
                content: Content::Pieces { len },
            },
            payload,
        )) = open(&self.lasting, BEACON_NONCE, frame)
            .or_else(|| open(self.awaited.as_ref()?, BEACON_NONCE, frame))
        else {
            return false;
        };
        // On a fence only relays send beacons, so no rover bears on this. The pieces must be the operator's.
        let is_on_fence = self.timing.timetable.is_some();
        let is_passed_on =
            |it: &mut Fountain| is_on_fence && it.serial == serial && it.has(&payload);
        self.current = (self.withheld.take_if(is_passed_on)).or(self.current.take());
        if let Ok(place) = self.place_of(serial) {
            self.waiting[place].is_spread = true;
        } else if !self.knows(serial) {
            self.inbox.add_first_hand(serial, len, &payload, true);
        }
        !self.knows(serial)
    }

    fn hear_gossip(&mut self, keys: &Keys, slot: Slot, frame: &[u8]) -> Option<()> {
        let (cipher, nonce) = self.cipher(keys, Lane::Gossip, slot);
        let (Header { serial, content }, payload) = open(cipher, nonce, frame)?;
        match content {
            Content::Roll { offset } => {
                let place = self.place_of(serial).ok()?;
                self.waiting[place].roll.merge(offset, &payload);
                self.waiting[place].is_spread = true;
            }
            Content::Pieces { .. } if let Ok(place) = self.place_of(serial) => {
                self.waiting[place].is_spread = true;
            }
            _ if self.knows(serial) => {}
            Content::Pieces { len } | Content::Hearsay { len } => {
                if matches!(content, Content::Pieces { .. }) {
                    self.inbox.add_first_hand(serial, len, &payload, false);
                }
                if serial > self.latest() {
                    self.inbox.add_hearsay(serial, len, &payload);
                }
            }
        }
        Some(())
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
            ..Timing::of(&Class::new(30, 1, 2, 3))
        };
        let (tree, mut readers) = (KeyTree::new(&[1; 32]), Readers::default());
        readers.lease(2, &[Role::Rover, Role::Retired, Role::Rover]);
        let secrets = Secrets::new(&tree, 2, &readers, &Keys::new(&[2; 32], 9), None);
        let bytes = postcard::to_allocvec(&secrets).unwrap();
        pin("epoch-keys", &bytes);
        let mut courier = Courier::new(timing, 5, 6, &[3; 32], 2, Fountain::new(2, &bytes));
        courier.pass_on(Fountain::new(3, &bytes).unwrap(), 1);
        courier.answer_roll(3);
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
