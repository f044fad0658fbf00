//! A run on the fence: relays carry the entries to a root, and its motion back, in public phases.
//!
//! One [`Fenced`] serves a relay, a rover, and a parked rover that is both.

mod ages;
pub(crate) mod archive;
mod count;
mod deputy;
mod draft;
mod frames;
mod gather;
#[cfg(test)]
mod guards;
mod hear;
mod items;
mod lessons;
mod library;
mod lookout;
mod naming;
mod phases;
mod roll;
pub(crate) mod seats;
mod silences;
mod speak;
mod spread;
pub(crate) mod understudy;
mod vigil;

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use self::archive::Archive;
use self::count::Count;
use self::deputy::Deputy;
use self::gather::Gather;
use self::lessons::{Lessons, Shelves};
use self::library::{Label, Library};
use self::lookout::Lookout;
use self::naming::Naming;
use self::roll::Roll;
use self::seats::{Request, Seating, Seats, Sign};
use self::silences::Silences;
use self::spread::Spread;
use self::vigil::Vigil;
use crate::book::decision::PackedDecision;
use crate::book::{Book, Bundle, Entry, Motion};
use crate::carrier::{Carrier, Progress};
use crate::crypto::keys::Key;
use crate::crypto::seal::fill;
use crate::fleet::lengths::frames::{PIECE_HEADER_LEN, seat_bits};
use crate::fleet::timetable::Greeting;
use crate::wire::mix::mix;
use crate::{
    Block, CellSlot, Cues, Decision, FenceMap, Field, Fleet, Keys, PhaseKind, Run, RunReport, Seal,
    Slot, Stall, StationId, Timetable,
};

#[derive(Clone)]
pub(super) struct Fenced {
    station: Station,
    library: Library,
    round: Option<Box<Round>>,
    last_report: Option<RunReport>,
    /// What the run of that report told the next.
    shelves: Shelves,
}

/// What stays the same from run to run.
#[derive(Clone)]
struct Station {
    fleet: Arc<Fleet>,
    id: StationId,
    salt: u64,
    /// Its index in the fence, if it stands there.
    relay: Option<usize>,
    news: Option<crate::News>,
}

#[derive(Clone)]
struct Round {
    station: Station,
    run: Run,
    seal: Seal,
    filler_key: Key,
    draws_key: Key,
    /// An earlier start may have entered, endorsed a motion or given seats in this run.
    is_barred: bool,
    /// The block that the station has advanced to.
    block: Block,
    /// The last of its own turns that [`Gather`] or [`Count`] has been told of.
    last_turn: Option<Slot>,
    naming: Naming,
    roll: Roll,
    own: Option<(Entry, Option<Bundle>)>,
    /// What a rover says in contests, from the moment that it has named a root.
    request: Option<Request>,
    /// What it would put in parcels.
    parcel: Option<Label>,
    seats: Seats,
    seating: Seating,
    gather: Gather,
    silences: Silences,
    lookout: Option<Lookout>,
    vigil: Option<Vigil>,
    lessons: Lessons,
    /// What the later roll calls tell the next run.
    next_shelves: Shelves,
    spread: Spread,
    deputy: Option<Deputy>,
    endorsements: Count,
    votes: Count,
    has_voted: bool,
}

/// All that the [`frames`] of one run are read and written with.
#[derive(Clone, Copy)]
struct Codec<'a> {
    stations: usize,
    keys: usize,
    fields: &'a [Field],
    run: Run,
    piece_len: usize,
    seat_bits: u32,
}

impl Station {
    fn map(&self) -> &FenceMap {
        self.fleet.fence().expect("cells need a fence")
    }

    fn timetable(&self) -> &Timetable {
        (self.fleet.timing().timetable.as_ref()).expect("cells have phases")
    }

    fn cell_slot(&self, block: &Block, slot: Slot) -> Option<CellSlot> {
        let offset = (slot - block.first_slot) as usize;
        Some(self.timetable().cell_slot(block, offset)?.1)
    }

    fn greeting(&self, block: &Block, slot: Slot) -> Option<Greeting> {
        (self.timetable()).greeting_at(block, (slot - block.first_slot) as usize)
    }

    fn piece_len(&self) -> usize {
        self.timetable().body_len(PhaseKind::Spread) - PIECE_HEADER_LEN
    }

    /// A parcel is long enough for an announcement, which may be several pieces' worth.
    fn shares_a_parcel(&self) -> usize {
        let body_len = |phase| self.timetable().body_len(phase);
        body_len(PhaseKind::Parcels) / body_len(PhaseKind::Spread)
    }

    fn codec(&self, run: Run) -> Codec<'_> {
        let stations = self.fleet.class().stations;
        Codec {
            stations,
            keys: items::spare_key(&self.fleet, self.map().spares().end()) + 1,
            fields: self.fleet.fields(),
            run,
            piece_len: self.piece_len(),
            seat_bits: seat_bits(self.timetable().seats),
        }
    }
}

impl Fenced {
    pub fn new(fleet: Arc<Fleet>, id: StationId, salt: u64) -> Self {
        let station = Station {
            relay: fleet.fence().and_then(|map| map.index_of(id)),
            fleet,
            id,
            salt,
            news: None,
        };
        Fenced {
            library: Library::new(&station.fleet, station.piece_len()),
            station,
            round: None,
            last_report: None,
            shelves: Shelves::default(),
        }
    }
}

impl Round {
    fn sign(&self) -> Sign {
        (self.station.codec(self.run)).sign(self.station.id, self.station.salt)
    }

    /// What a frame of this phase must be sealed for. A frame about another motion then does not
    /// open, at no cost in air time.
    fn binding(&self, phase: PhaseKind) -> Option<u64> {
        match phase {
            PhaseKind::Gossip | PhaseKind::Silence | PhaseKind::Notice => None,
            _ if self.count_in(phase).is_some() => self.spread.digest(),
            _ => Some(0),
        }
    }

    /// The count that a phase belongs to.
    fn count_in(&self, phase: PhaseKind) -> Option<&Count> {
        match phase {
            PhaseKind::Endorsements | PhaseKind::Canvass | PhaseKind::Certificate => {
                Some(&self.endorsements)
            }
            PhaseKind::Votes | PhaseKind::Count | PhaseKind::Decision => Some(&self.votes),
            _ => None,
        }
    }

    /// Changes that count.
    fn count(&mut self, phase: PhaseKind, change: impl FnOnce(&mut Count)) {
        let count = match phase {
            PhaseKind::Votes | PhaseKind::Count | PhaseKind::Decision => &mut self.votes,
            _ => &mut self.endorsements,
        };
        change(count);
        count.look_for_quorum(&self.station.fleet, self.spread.motion.as_deref());
    }

    /// Two quorums share a rover, so no other motion of the run can be endorsed by one.
    fn motion(&self) -> Option<&Arc<Motion>> {
        let is_unique = self.endorsements.is_carried || self.votes.is_carried;
        self.spread.motion.as_ref().filter(|_| is_unique)
    }

    fn report(&self) -> RunReport {
        let (fleet, motion) = (&self.station.fleet, self.spread.motion.as_ref());
        let heard = RunReport {
            run: self.run,
            stall: match motion {
                Some(_) => (!self.votes.is_carried).then_some(Stall::TooFewVotes),
                None if self.roll.heard.is_empty() => Some(Stall::NoRollCall),
                None => Some(Stall::NoWordFromRoot),
            },
            rovers_heard: motion.map(|_| self.spread.rovers_heard),
            rovers_needed: fleet.quorum(),
            relays_down: motion.map(|it| it.relays_down().to_vec()),
            awaited: Vec::new(),
        };
        self.spread.report.clone().unwrap_or(heard)
    }
}

impl Carrier for Fenced {
    fn start_run(&mut self, keys: &Keys, under_way_at_boot: bool) {
        let (station, run) = (self.station.clone(), keys.run());
        self.library.start_run(run);
        let follows = self
            .last_report
            .as_ref()
            .is_some_and(|it| it.run + 1 == run);
        let shelves = Some(self.shelves).filter(|_| follows).unwrap_or_default();
        let own = station.relay.filter(|_| !under_way_at_boot);
        let count_len = station.timetable().body_len(PhaseKind::Count);
        let count = Count::new(station.fleet.class().stations, count_len);
        self.round = Seal::new(&station.fleet, keys).map(|seal| {
            Box::new(Round {
                run,
                seal,
                filler_key: keys.filler_key(),
                draws_key: keys.draws_key(),
                is_barred: under_way_at_boot,
                block: station.fleet.timing().block(0),
                last_turn: None,
                naming: Naming::new(station.map(), own, self.library.edition, false),
                roll: Roll::default(),
                own: None,
                request: None,
                parcel: None,
                seats: Seats::new(station.timetable(), station.fleet.class().rovers()),
                seating: Seating::default(),
                gather: Gather::new(mix(run, station.id.into()) as usize % station.fleet.rovers()),
                spread: Spread::default(),
                deputy: None,
                silences: Silences::default(),
                lookout: None,
                vigil: None,
                lessons: Lessons::new(shelves),
                next_shelves: Shelves::default(),
                endorsements: count.clone(),
                votes: count,
                has_voted: false,
                station,
            })
        });
    }

    fn end_run(&mut self) {
        if let Some(round) = self.round.take() {
            self.last_report = Some(round.report());
            self.shelves = round.next_shelves;
        }
    }

    fn hold_book(&mut self, book: Arc<Book>) {
        self.library.hold_book(&self.station.fleet, book);
    }

    fn hold_decision(&mut self, run: Run, decision: &Decision) {
        if let Some(packed) = PackedDecision::of(decision) {
            self.library.hold_decision(run, packed);
        }
    }

    fn archive(&mut self) -> Option<&mut Archive> {
        Some(&mut self.library.archive)
    }

    fn take_learned(&mut self) -> Vec<(Run, Decision)> {
        core::mem::take(&mut self.library.learned)
    }

    fn advance(&mut self, slot: Slot) {
        let block = self.station.fleet.timing().block_at(slot);
        if let Some((round, block)) = self.round.as_mut().zip(block) {
            round.advance(block, &mut self.library);
        }
    }

    fn takes_own_entry(&self) -> bool {
        let last_block = self.station.timetable().last_block(PhaseKind::Entries);
        (self.round.as_ref())
            .is_some_and(|it| it.own.is_none() && !it.is_barred && it.block.index <= last_block)
    }

    fn enter(&mut self, entry: Entry, bundle: Option<Bundle>) {
        if let Some(round) = &mut self.round {
            round.own = Some((entry, bundle));
            round.make_request(&mut self.library);
        }
    }

    fn motion(&self) -> Option<&Arc<Motion>> {
        self.round.as_ref()?.motion()
    }

    fn cast_vote(&mut self) {
        if let Some(round) = &mut self.round {
            round.has_voted = true;
            round.count(PhaseKind::Votes, |it| it.add(self.station.id));
        }
    }

    fn is_decided(&self) -> bool {
        self.motion().is_some() && self.round.as_ref().is_some_and(|it| it.votes.is_carried)
    }

    fn has_foreign_own_entry(&self) -> bool {
        (self.round.as_ref()).is_some_and(|it| it.seats.has_heard_clone)
    }

    fn hear(&mut self, slot: Slot, frame: &[u8]) {
        if let Some(round) = &mut self.round {
            round.hear(slot, frame, &mut self.library);
        }
    }

    fn frame(&self, slot: Slot, salt: u64, frame: &mut [u8]) {
        let round = self.round.as_ref().expect("a run is under way");
        if round.speak(slot, &self.library, frame).is_none() {
            fill(
                &round.filler_key,
                [slot, self.station.id.into(), salt],
                frame,
            );
        }
    }

    fn opens(&self, slot: Slot) -> bool {
        (self.round.as_ref()).is_some_and(|it| it.opens(slot, &self.library))
    }

    fn spares(&self, slot: Slot) -> bool {
        (self.round.as_ref()).is_none_or(|it| it.spares(slot, &self.library))
    }

    fn cues(&self) -> Option<Cues> {
        Some(self.round.as_ref()?.cues(&self.library))
    }

    fn ask_for_parcels(&mut self, news: Option<crate::News>) {
        self.station.news = news;
    }

    fn last_report(&self) -> Option<&RunReport> {
        self.last_report.as_ref()
    }

    fn progress(&self) -> Progress {
        self.round
            .as_ref()
            .map_or_else(Progress::default, |round| Progress {
                entries: round
                    .motion()
                    .map_or(0, |it| it.entrants(&self.station.fleet)),
                votes: round.votes.votes.len(),
                voted: round.has_voted,
            })
    }

    fn fingerprint(&self, mut state: &mut dyn Hasher) {
        self.library.fingerprint(state);
        if let Some(it) = &self.round {
            (it.is_barred, it.naming.standing, &it.own, &it.seats.seats).hash(&mut state);
            it.gather.items().for_each(|item| item.hash(&mut state));
            it.spread.fingerprint(state);
            it.deputy.is_some().hash(&mut state);
            (it.has_voted, &it.roll.up).hash(&mut state);
            for count in [&it.endorsements, &it.votes] {
                (&count.votes, count.is_carried).hash(&mut state);
            }
        }
    }
}
