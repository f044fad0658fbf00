//! What a station does as each block begins.

use super::Round;
use super::draft::draft;
use super::library::{Label, Library, Recent};
use super::roll::Roll;
use super::seats::{Request, Want};
use crate::wire::mix::mix;
use crate::{Block, Cues, PhaseKind, Run, Slot};

/// The last echoes say who has the parcels. One alone might be lost.
const GRANTING_ECHOES: u64 = 2;

impl Round {
    /// A station that was paused may skip any blocks.
    pub(super) fn advance(&mut self, block: Block, library: &mut Library) {
        if block.index <= self.block.index {
            return;
        }
        let before = core::mem::replace(&mut self.block, block);
        let timetable = self.station.timetable();
        if before.kind == PhaseKind::Entries {
            (self.seating).echoed(timetable);
        }
        match block.kind {
            PhaseKind::RollCall => self.roll = Roll::new(block.index, self.station.relay),
            PhaseKind::Entries => {
                if block.index + GRANTING_ECHOES > timetable.last_block(block.kind) {
                    self.seating.grant_parcels(timetable);
                }
                self.make_request(library);
            }
            PhaseKind::Gather => self.start_gathering(library),
            PhaseKind::Spread => {
                if before.kind == PhaseKind::Gather {
                    self.join_committee(library);
                }
                (self.spread).propose(&self.station.fleet, block.in_phase as usize);
            }
            _ => {}
        }
    }

    /// Whether the name may still change. From the entries on it must not.
    pub(super) fn is_naming(&self) -> bool {
        let first_roll_call = self.station.timetable().last_block(PhaseKind::Naming) + 1;
        self.block.index <= first_roll_call
    }

    /// The station's place in the committee of its name.
    pub(super) fn place_in_committee(&self) -> Option<usize> {
        let standing = Some(self.naming.standing).filter(|it| it.hops <= 2 && !self.is_barred)?;
        let committee = standing.name?.committee(self.station.map());
        (committee.iter()).position(|&it| Some(it) == self.station.relay)
    }

    /// The decisions that the station lacks and a listener in range has.
    pub(super) fn missed(&self, library: &Library) -> Recent {
        self.roll.held & !library.recent(self.run)
    }

    pub(super) fn make_request(&mut self, library: &mut Library) {
        let (Some((entry, bundle)), Some(name)) = (&self.own, self.naming.standing.name) else {
            return;
        };
        if self.request.is_some() || self.is_naming() {
            return;
        }
        let (fleet, id) = (&self.station.fleet, self.station.id);
        let lacked = self.roll.lacked & library.recent(self.run);
        // An announcement's first run is fixed, so orders wait until the fence has it, and then take turns.
        let is_announcing = self.station.has_notice && (!self.roll.has_notice || self.run % 2 == 1);
        let want = if library.edition > name.book {
            self.parcel = library.offer_book(fleet);
            Some(Want::Urgent)
        } else if let Some(bundle) = bundle.as_ref().filter(|_| !is_announcing) {
            let bid = bundle.bid(fleet, self.run);
            library.hold(*self.parcel.insert(Label::Orders { bid, from: id }), bundle);
            Some(Want::Orders)
        } else if self.station.has_notice {
            Some(if self.roll.has_notice {
                Want::Orders
            } else {
                Want::Urgent
            })
        } else if lacked != 0 {
            let first = mix(self.run, id.into()) as u32 % Recent::BITS;
            let age = (first + lacked.rotate_right(first).trailing_zeros()) % Recent::BITS;
            self.parcel = Some(Label::Decision(self.run - 1 - Run::from(age)));
            Some(Want::Idle)
        } else {
            None
        };
        let request = Request {
            entry: *entry,
            want,
            missed: (Recent::BITS - self.missed(library).leading_zeros()).into(),
        };
        self.request = Some(request);
        if self.station.relay.is_some() {
            self.gather.add((id.into(), Some(request.entry)));
            self.parcel.inspect(|&it| self.gather.carry(it));
        }
    }

    fn start_gathering(&mut self, library: &mut Library) {
        let (Some(relay), Some(name)) = (self.station.relay, self.naming.standing.name) else {
            return;
        };
        let (fleet, links) = (&self.station.fleet, self.station.map().links(relay));
        // One that slept through the roll call would take all its neighbours to be down.
        for &link in links.iter().filter(|_| !self.roll.heard.is_empty()) {
            if !self.roll.is_up(link) {
                self.gather.add((fleet.class().stations + link, None));
            }
        }
        if library.edition > name.book {
            library.offer_book(fleet);
        }
        library.partial_books().for_each(|it| self.gather.carry(it));
    }

    fn join_committee(&mut self, library: &Library) {
        if let Some((place, relay)) = self.place_in_committee().zip(self.station.relay) {
            let text = draft(&self.station.fleet, self.run, relay, &self.gather, library);
            self.spread.join(place, &text, self.station.piece_len());
        }
        self.gather = Default::default();
    }

    pub(super) fn count_votes(&mut self) {
        let (fleet, votes) = (&self.station.fleet, &self.count.votes);
        self.is_decided |= votes.len() >= fleet.quorum()
            && (self.spread.motion.as_ref()).is_some_and(|it| it.is_quorum(fleet, votes));
    }

    /// Accounts for the relay's last turn, if that frame could not have followed from `heard`.
    /// Building a frame changes nothing, so this is where the relay learns what it has sent.
    pub(super) fn take_turns_before(&mut self, heard: Slot, library: &Library) {
        let (block, timetable) = (&self.block, self.station.timetable());
        let turnaround = self.station.fleet.timing().turnaround_slots;
        let turn = self.station.relay.zip(timetable.turn_at(block, 0));
        let Some(turn) = turn.map(|(relay, it)| self.station.map().turn(relay, it.0)) else {
            return;
        };
        let Some(since) = (heard + turnaround - 1).checked_sub(block.first_slot + turn as Slot)
        else {
            return;
        };
        let latest = heard + turnaround - 1 - since % timetable.period as Slot;
        if self.last_turn.replace(latest) < Some(latest) {
            match block.kind {
                PhaseKind::Gather => {
                    (self.gather).take_turn(&self.station.codec(self.run), library)
                }
                PhaseKind::Count => self.count.take_turn(since as usize / timetable.period),
                _ => {}
            }
        }
    }

    pub(super) fn cues(&self, library: &Library) -> Cues {
        let seeks_one = |block| self.seats.seeks_one(self.station.timetable(), block);
        let wants_parcels = self.request.is_some_and(|it| it.want.is_some());
        let has_seats = match self.block.kind {
            PhaseKind::Entries => true,
            PhaseKind::Parcels => wants_parcels,
            PhaseKind::Votes => self.has_voted,
            _ => false,
        };
        let mut cues = Cues {
            block: self.block.index,
            salt: self.station.salt,
            contends: self.block.kind == PhaseKind::Entries
                && self.request.is_some()
                && seeks_one(self.block.index),
            listens: self.listens(self.block.kind, library),
            ..Cues::default()
        };
        if self.block.kind == PhaseKind::Entries && !seeks_one(self.block.index) {
            // To hear more never makes it seek a seat sooner.
            let rest = self.block.index + 1..=self.station.timetable().last_block(self.block.kind);
            cues.repeats = rest.take_while(|&it| !seeks_one(it)).count() as u32;
        }
        if has_seats {
            cues.seats.clone_from(&self.seats.seats);
        }
        if self.block.kind.opens_cells() && self.block.pledged_at == self.roll.block {
            (cues.up, cues.heard) = (self.roll.up.clone(), self.roll.heard.clone());
        }
        cues
    }

    /// Whether a rover needs what relays say in their turns.
    pub(super) fn listens(&self, phase: PhaseKind, library: &Library) -> bool {
        let awaits_notice = self.roll.has_notice;
        match phase {
            PhaseKind::RollCall => true,
            PhaseKind::Gather => awaits_notice || self.missed(library) != 0,
            PhaseKind::Spread => awaits_notice || self.motion().is_none(),
            PhaseKind::Decision => !self.is_decided,
            // No roll call opens for a station that has missed an epoch.
            PhaseKind::Notice => self.roll.heard.is_empty(),
            _ => false,
        }
    }
}
