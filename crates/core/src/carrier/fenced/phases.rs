//! What a station does as each block begins.

use super::Round;
use super::ages::Ages;
use super::deputy::{Deputy, PATIENCE_PERIODS};
use super::draft::draft;
use super::gather::Gather;
use super::lessons::Lesson;
use super::library::{Label, Library};
use super::lookout::Lookout;
use super::naming::Naming;
use super::roll::Roll;
use super::seats::{Request, Want};
use super::spread::{Spread, Text};
use super::vigil::Vigil;
use crate::fleet::timetable::ROLL_CALL_PERIODS;
use crate::{Block, Cues, News, PhaseKind, Run, Slot};

/// The last echoes say who has the parcels. One alone might be lost.
const GRANTING_ECHOES: u64 = 2;

/// The further parcels that an announcement needs, to enter the fence as fast as `rekey` allows for.
const URGENT_PARCELS: usize = 4;

/// The cells that a rover can mostly use.
const CELLS_OF_A_CAMP: usize = 3;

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
        let is_second_attempt = timetable.is_second_attempt(block.index);
        if is_second_attempt && !timetable.is_second_attempt(before.index) {
            let own = self.station.relay.filter(|_| !self.is_barred);
            let was_root = self.naming.standing.is_root();
            self.naming = Naming::new(self.station.map(), own, library.edition, was_root);
            (self.gather, self.lookout) = (self.gather.anew(), None);
        }
        if self.spread.motion.is_some() {
            self.gather = Gather::default();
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
            PhaseKind::Spread if before.kind == PhaseKind::Gather => {
                let handed_over = self.station.fleet.timing().heard_by(before.end_slot());
                self.propose(is_second_attempt, handed_over, library);
            }
            PhaseKind::Endorsements if self.answers(block.kind) => {
                let id = self.station.id;
                self.count(block.kind, |it| it.add(id));
            }
            _ => {}
        }
    }

    /// The first name goes on spreading in the roll call that follows it.
    pub(super) fn is_naming(&self) -> bool {
        let first_roll_call = self.station.timetable().last_block(PhaseKind::Naming) + 1;
        self.block.index <= first_roll_call || self.block.kind == PhaseKind::Naming
    }

    /// Whether the station may still turn to another motion. Once it counts for one, it must not.
    pub(super) fn is_spreading(&self) -> bool {
        self.block.index < self.station.timetable().last_block(PhaseKind::Endorsements)
    }

    /// Whether it carries entries. A relay that has a motion leaves the second attempt to the others.
    pub(super) fn gathers(&self) -> bool {
        self.station.relay.is_some() && self.spread.motion.is_none()
    }

    /// The missed decision that has the relay's next turn.
    pub(super) fn lesson(&self, library: &Library) -> Option<Lesson> {
        let lesson = self.lessons.next(self.run, library);
        lesson.filter(|_| self.gather.spares(library))
    }

    /// The decisions that the station lacks and a listener in range has.
    pub(super) fn missed(&self, library: &Library) -> Ages {
        self.lessons.shelves.offered(&library.archive.sought)
    }

    /// The page of decisions that a roll call tells in `slot`, after the run whose ages it goes by.
    /// A station may lose the same frames in every run, so all but the first period vary by run.
    pub(super) fn page_at(&self, block: &Block, slot: Slot) -> (Run, usize) {
        let timetable = self.station.timetable();
        let earlier = [PhaseKind::Entries, PhaseKind::Endorsements].into_iter();
        let nth = (earlier.filter(|&it| timetable.last_block(it) < block.index)).count();
        let period = (slot - block.first_slot) / timetable.period as Slot;
        let page = (period + self.run * period.min(1)) as usize % ROLL_CALL_PERIODS;
        (
            self.run + Run::from(nth > 0),
            nth * ROLL_CALL_PERIODS + page,
        )
    }

    pub(super) fn make_request(&mut self, library: &mut Library) {
        let (Some((entry, bundle)), Some(name)) = (&self.own, self.naming.standing.name) else {
            return;
        };
        if self.request.is_some() || self.is_naming() {
            return;
        }
        let (fleet, id) = (&self.station.fleet, self.station.id);
        let has_notice = self.station.news.is_some();
        let is_urgent =
            self.station.news == Some(News::Fresh) || has_notice && !self.roll.has_notice;
        let orders = bundle.as_ref().map(|bundle| {
            let bid = bundle.bid(fleet, self.run);
            let label = Label::Orders { bid, from: id };
            library.hold(label, bundle);
            label
        });
        // An announcement's first run is fixed, so orders that leave it no room wait until the fence
        // has it, and then take turns.
        let room = self.station.timetable().parcels_beside_notice();
        let must_wait = |label: &Label| {
            let takes_parcels = has_notice && self.station.relay.is_none();
            let once = self.parcels_of(*label, library);
            takes_parcels
                && match is_urgent {
                    true => 2 * once + URGENT_PARCELS > room,
                    false => once > room && self.run % 2 == 1,
                }
        };
        let want = if library.edition > name.book {
            self.parcel = library.offer_book(fleet);
            Some(Want::Urgent)
        } else if orders.is_some() || has_notice {
            self.parcel = orders.filter(|it| !must_wait(it));
            Some(if is_urgent {
                Want::Urgent
            } else {
                Want::Orders
            })
        } else {
            self.parcel = self.hand_back(0, 0, library).map(|it| it.0);
            self.parcel.map(|_| Want::Idle)
        };
        let request = Request {
            entry: *entry,
            want,
            missed: self.missed(library).ask(),
        };
        self.request = Some(request);
        if self.station.relay.is_some() {
            self.gather.add((id.into(), Some(request.entry)));
            let parcel = self.parcel.filter(|it| !matches!(it, Label::Decision(_)));
            parcel.inspect(|&it| self.gather.carry(it));
        }
    }

    /// The decision for the `nth` share of a rover's parcels, of those that no listener in range has, and
    /// how many shares of it come before. Cells of neighbouring colours begin with different ones.
    pub(super) fn hand_back(
        &self,
        nth: usize,
        colour: usize,
        library: &Library,
    ) -> Option<(Label, usize)> {
        let wanted = self.lessons.shelves.wanted(&library.archive.held);
        let shares = || {
            let labels = || wanted.runs(self.run).map(Label::Decision);
            let first = (colour + self.run as usize) % CELLS_OF_A_CAMP;
            let labels = labels().skip(first).chain(labels().take(first));
            labels.flat_map(|label| (0..library.rows_of(label)).map(move |before| (label, before)))
        };
        shares().nth(nth.checked_rem(shares().take(nth + 1).count())?)
    }

    pub(super) fn fits_in_parcels(&self, label: Label, library: &Library) -> bool {
        self.parcels_of(label, library) <= self.station.timetable().parcels_beside_notice()
    }

    /// The parcels in which each piece of a blob goes once.
    pub(super) fn parcels_of(&self, label: Label, library: &Library) -> usize {
        library
            .rows_of(label)
            .div_ceil(self.station.shares_a_parcel())
    }

    fn start_gathering(&mut self, library: &mut Library) {
        let Some(name) = self.naming.standing.name.filter(|_| self.gathers()) else {
            return;
        };
        let neighbours = self.station.relay.map(|it| self.station.map().links(it));
        if neighbours.is_some_and(|it| self.roll.hears_badly(it)) {
            self.naming.stay_stranded();
        }
        let fleet = &self.station.fleet;
        // One that slept through the roll call did not answer it either.
        for &relay in self.roll.up.iter().filter(|_| !self.roll.heard.is_empty()) {
            self.gather.add((fleet.class().stations + relay, None));
        }
        let (map, block) = (self.station.map(), self.block);
        let watches = !self.station.timetable().is_second_attempt(block.index);
        self.lookout = (self.station.relay.filter(|_| watches))
            .map(|relay| Lookout::new(map, relay, |it| self.roll.is_up(it), block.first_slot));
        self.vigil = (self.station.relay.filter(|_| self.may_draft())).and_then(|relay| {
            let up = map.links(relay).iter().filter(|&&it| self.roll.is_up(it));
            Vigil::new(block.first_slot, map.shape().period, up.count())
        });
        if library.edition > name.book {
            library.offer_book(fleet);
        }
        library.partial_books().for_each(|it| self.gather.carry(it));
    }

    fn propose(&mut self, is_second_attempt: bool, handed_over: Slot, library: &Library) {
        // A motion that one spread cannot carry is left to finish, since another would be as long.
        let shape = self.station.map().shape();
        let turns = self.station.timetable().turns_in(PhaseKind::Spread);
        let is_long = |spread: &Spread| spread.pieces() + shape.sweep / shape.period > turns;
        let drafts = self.may_draft() && self.gathers() && !is_long(&self.spread);
        let was_deaf = (self.vigil.take()).is_some_and(|it| it.was_deaf(handed_over));
        let leaves_it_to_deputies = was_deaf && is_second_attempt;
        let Some(relay) = (self.station.relay).filter(|_| drafts && !leaves_it_to_deputies) else {
            return;
        };
        let (fleet, piece_len) = (&self.station.fleet, self.station.piece_len());
        let text = draft(fleet, self.run, relay, &self.gather, library);
        if self.naming.standing.is_root() {
            (self.spread).propose(fleet, &text, is_second_attempt.into(), piece_len);
            let has_gap = self.gather.has(self.station.codec(self.run).gap_key());
            if (has_gap || was_deaf) && !is_second_attempt && !is_long(&self.spread) {
                self.spread = Spread::default();
            }
        } else if let (Text::Motion(..), Some(root)) = (&text, self.naming.root(self.station.map()))
        {
            let seniors = self.naming.seniors(self.station.map(), relay);
            let periods = self.silences.patience(root, PATIENCE_PERIODS);
            let deputy = Deputy::new(text, seniors, periods, shape.period, self.block.first_slot);
            self.deputy = Some(deputy);
        }
    }

    /// Whether it is the root of this attempt, or a [`Deputy`].
    pub(super) fn may_draft(&self) -> bool {
        let standing = self.naming.standing;
        let is_second_attempt = self.station.timetable().is_second_attempt(self.block.index);
        standing.name.is_some() && standing.hops <= is_second_attempt.into()
    }

    /// A deputy proposes its draft once the spread has been still for too long by `slot`.
    pub(super) fn take_over_by(&mut self, slot: Slot) {
        if self.is_spreading()
            && let Some(deputy) = self.deputy.take_if(|it| it.is_due(slot))
        {
            let (fleet, attempt) = (&self.station.fleet, self.spread.next_attempt());
            (self.spread).propose(fleet, &deputy.draft, attempt, self.station.piece_len());
        }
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
                PhaseKind::Gather => match self.lesson(library) {
                    Some(lesson) => self.lessons.note_sent(&lesson),
                    None => (self.gather).take_turn(&self.station.codec(self.run), library),
                },
                kind @ (PhaseKind::Canvass | PhaseKind::Count) => {
                    let period = since as usize / timetable.period;
                    self.count(kind, |it| it.take_turn(period));
                }
                _ => {}
            }
        }
    }

    /// Whether a rover speaks when its seat is polled in this phase.
    pub(super) fn answers(&self, phase: PhaseKind) -> bool {
        match phase {
            // Only the start that entered the run may endorse, and it never holds a second motion.
            PhaseKind::Endorsements => self.own.is_some() && self.spread.motion.is_some(),
            PhaseKind::Votes => self.has_voted,
            _ => false,
        }
    }

    pub(super) fn cues(&self, library: &Library) -> Cues {
        let seeks_one = |block| self.seats.seeks_one(self.station.timetable(), block);
        let wants_parcels = self.request.is_some_and(|it| it.want.is_some());
        let has_seats = match self.block.kind {
            PhaseKind::Entries => true,
            PhaseKind::Parcels => wants_parcels,
            poll => self.answers(poll),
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
            PhaseKind::Gather => awaits_notice || !self.missed(library).is_empty(),
            PhaseKind::Spread => awaits_notice || self.spread.motion.is_none(),
            PhaseKind::Certificate => !self.endorsements.is_carried,
            PhaseKind::Decision => !self.votes.is_carried,
            // No roll call opens for a station that has missed an epoch.
            PhaseKind::Notice => self.roll.heard.is_empty(),
            _ => false,
        }
    }
}
