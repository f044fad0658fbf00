//! A rover's part from run to run, whether it is parked or not: what it hands to the fence, and takes.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;

use super::archive::{Archive, Ask};
use super::clerk::{key_of, rovers};
use super::freight::{Freight, Kind, Label};
use crate::algorithms::BID_BITS;
use crate::book::decision::PackedDecision;
use crate::book::{Batch, Book, Bundle, Entry, Veil, hash};
use crate::cells::Timetable;
use crate::wire::blob::OVERHEAD;
use crate::{Decision, Fleet, Keys, Run, StationId, TAG_LEN};

/// The key of results has their ask's first run above so many bits, in which others with that run differ.
const RESULTS_SHIFT: u32 = 24;

/// The grades of urgency that tell newer books from older.
const BOOK_GRADES: u64 = 3;

#[derive(Clone)]
pub(super) struct Member {
    fleet: Arc<Fleet>,
    timetable: Arc<Timetable>,
    id: StationId,
    /// From its first run on.
    pub veil: Option<Veil>,
    pub number: u16,
    pub book: Arc<Book>,
    pub archive: Archive,
    pub learned: Vec<(Run, Decision)>,
    run: Run,
    /// Its entry in that run, and its orders after their bid.
    pub row: Option<Vec<u8>>,
    bundle: Option<(u32, Vec<u8>)>,
    /// Whether the deputies have a newer book. It then needs another rover to hand in that one's state.
    lacks_state: bool,
    /// The decisions that others have asked for, and those that it offers in this run.
    pub asked: Vec<Range<Run>>,
    answered: Vec<Run>,
    /// Those that were delivered after the asks were made.
    delivered: Vec<Run>,
}

impl Member {
    pub fn new(fleet: &Arc<Fleet>, id: StationId) -> Option<Member> {
        Some(Member {
            timetable: fleet.timetable().filter(|_| fleet.is_rover(id))?.clone(),
            fleet: fleet.clone(),
            id,
            veil: None,
            number: 0,
            book: Arc::new(Book::new(fleet)),
            archive: Archive::default(),
            learned: Vec::new(),
            run: 0,
            row: None,
            bundle: None,
            lacks_state: false,
            asked: Vec::new(),
            delivered: Vec::new(),
            answered: Vec::new(),
        })
    }

    pub fn start_run(&mut self, keys: &Keys) -> Option<()> {
        if self.veil.is_none() {
            let alias = self
                .veil
                .insert(Veil::new(&self.fleet, keys)?)
                .alias(self.id);
            self.number = rovers(&self.fleet).position(|it| it == alias)? as u16;
        }
        (self.run, self.row, self.bundle) = (keys.run(), None, None);
        self.archive.epoch_from = self.fleet.link().start.run;
        self.archive.start_run(self.run);
        Some(())
    }

    pub fn hold_book(&mut self, book: Arc<Book>) {
        if book.edition(&self.fleet) >= self.book.edition(&self.fleet) {
            self.book = book;
        }
    }

    pub fn enter(&mut self, entry: &Entry, bundle: Option<&Bundle>) {
        if let Some(veil) = &self.veil {
            let (row, bundle) = veil.seal_entry(self.id, self.run, entry, bundle);
            (self.row, self.bundle) = (Some(row), bundle);
        }
    }

    /// Offers the run's parcels to deputies that hold the book with this key.
    pub fn offer(&mut self, fence_book: u64, freight: &mut Freight) -> Option<()> {
        let (veil, key) = (self.veil.as_ref()?, key_of(self.book.edition(&self.fleet)));
        // A parked rover has no cell whose turns the book could need.
        let is_left_to_others =
            self.fleet.index_of(self.id).is_some() && self.may_leave_book(freight);
        if key > fence_book && !is_left_to_others {
            freight.offer(Kind::Book.label(key), &veil.seal_book(&self.book));
        }
        self.lacks_state = key < fence_book;
        if key >= fence_book.max(1) {
            freight.offer(Kind::State.label(key), &veil.seal_state(&self.book));
        }
        if let Some((bid, bytes)) = &self.bundle {
            let key = u64::from(*bid) << StationId::BITS | u64::from(veil.alias(self.id));
            freight.offer(Kind::Orders.label(key), bytes);
        }
        self.offer_results(freight)
    }

    /// Answers a neighbour in the run of its `ask`, unless others have waited since the last.
    pub fn answer(&mut self, ask: Ask, freight: &mut Freight) {
        if self.answered.is_empty() {
            self.asked = Vec::from([ask.runs(self.run, &self.archive.numbering)]);
            self.offer_results(freight);
        }
    }

    /// Whether it has a parcel that no other rover is known to have, and others can bring the book.
    pub fn may_leave_book(&self, freight: &Freight) -> bool {
        let has_news = freight.lacked().any(|it| it.kind == Kind::Announcement);
        self.timetable.has_many_cells() && (self.bundle.is_some() || has_news)
    }

    /// The latest that the oldest ask is for, as many as a run delivers. One that is longer takes several.
    fn offer_results(&mut self, freight: &mut Freight) -> Option<()> {
        let (veil, haul) = (self.veil.as_ref()?, self.timetable.haul());
        let room = haul.outward * haul.piece_len - OVERHEAD - TAG_LEN - size_of::<u16>();
        let held = |runs: &Range<Run>| {
            let held = runs
                .clone()
                .rev()
                .filter(|&it| self.archive.get(it).is_some());
            held.filter(|it| !self.delivered.contains(it))
        };
        let first = self
            .asked
            .iter()
            .find(|it| held(it).next().is_some())?
            .start;
        let mut batch = Batch::default();
        for run in self.asked.iter().flat_map(held) {
            let packed = self
                .archive
                .get(run)
                .filter(|_| !self.answered.contains(&run));
            match packed.and_then(|it| it.clone().unpack(self.fleet.class().stations)) {
                Some(it) if batch.add(&self.fleet, run, &it, room) => self.answered.push(run),
                Some(_) => break,
                None => {}
            }
        }
        let bytes = veil.seal_results(&batch);
        let rest = (self.answered.len() as u64).min(0xF) << 20 | hash(&bytes) & 0xF_FFFF;
        freight.offer(results_from(first, rest), &bytes);
        Some(())
    }

    /// How much it wants its cell's parcels, if its most urgent has this `label`.
    pub fn urgency(&self, label: Label, freight: &Freight) -> u8 {
        // One that has lost its book must not win a cell from any that brings one.
        let has_waited = freight.has_waited(label) && self.book.run().is_some();
        let load = self.timetable.load();
        // Of the rovers that would bring a book or an announcement, one with orders brings those too.
        let order_bits = u32::from(load.bundle_len > 0);
        let most = (1 << (load.entry_head()[1] - order_bits)) - 1;
        let graded = |grade: u64| grade << order_bits | u64::from(self.bundle.is_some());
        let age = self.run.saturating_sub((label.key as u32).into());
        let wait = label.key >> (StationId::BITS + BID_BITS - u8::BITS);
        (match label.kind {
            Kind::Book if self.timetable.has_many_cells() => 1 + u64::from(age == 0),
            // The newest book is the same from any rover, so one that also has an announcement brings it.
            Kind::Book if age == 0 && freight.lacked().any(|it| it.kind == Kind::Announcement) => {
                graded(most)
            }
            Kind::Book => graded(most - 1 - age.min(BOOK_GRADES - 1)),
            Kind::Announcement => graded(most - BOOK_GRADES - u64::from(!has_waited)),
            _ if self.leaves_parcels_for_state(label.kind, wait) => 0,
            Kind::Orders => (3 + wait).min(graded(most - BOOK_GRADES - 2)),
            // Nearly all who have anything else have the state too.
            Kind::Results => 2,
            Kind::State => 1,
        }) as u8
    }

    /// Its own cell may be the only one that can bring the state that it lacks, and so let it commit. But
    /// orders that a run with its entry has passed over go first, or they might `wait` for ever.
    fn leaves_parcels_for_state(&self, kind: Kind, wait: u64) -> bool {
        let last_counted = self.book.row(self.id).name.run;
        let is_overdue =
            kind == Kind::Orders && last_counted.is_some_and(|it| it + wait > self.run);
        self.needs_state_from_its_cells() && !is_overdue
    }

    pub fn needs_state_from_its_cells(&self) -> bool {
        self.lacks_state && !self.timetable.has_many_cells()
    }

    /// Takes the results that have arrived, and the `asks` that the deputies have repeated.
    pub fn end_run(&mut self, freight: &Freight, asks: &[Ask]) -> Option<()> {
        let own = self.archive.ask().map(Ask::head);
        let repeated = asks.iter().filter(|it| Some(it.head()) == own);
        let repeated = repeated.map(|it| it.stretches(self.run, &self.archive.numbering));
        if let Some(stretches) = repeated.min_by_key(|it| span(it)) {
            let ((start, end), coming) = (span(&stretches), freight.first(Kind::Results));
            // It may have waited behind older ones.
            if coming <= Some(results_from(start, (1 << RESULTS_SHIFT) - 1).key) {
                let is_coming = coming >= Some(results_from(end - 1, 0).key);
                self.archive.note_asked(&stretches, is_coming);
            }
        }
        self.delivered = core::mem::take(&mut self.answered);
        (self.delivered).retain(|_| freight.has_delivered(Kind::Results));
        let asks = asks
            .iter()
            .map(|it| it.stretches(self.run, &self.archive.numbering));
        let mut asks = Vec::from_iter(asks);
        asks.sort_unstable_by_key(|it| (span(it), hash(it)));
        self.asked = asks.concat();
        let veil = self.veil.as_ref()?;
        for batch in freight
            .whole(Kind::Results)
            .filter_map(|it| veil.open_results(&it.1))
        {
            for (run, decision) in batch.decisions(&self.fleet) {
                if self.archive.seeks(run) {
                    self.archive.keep(run, PackedDecision::of(&decision));
                    self.delivered.push(run);
                    self.learned.push((run, decision));
                }
            }
        }
        Some(())
    }
}

/// The start and the end of an ask's [`stretches`](Ask::stretches).
fn span(stretches: &[Range<Run>]) -> (Run, Run) {
    (stretches[stretches.len() - 1].start, stretches[0].end)
}

/// The oldest ask goes first, so that no later one interrupts a long result.
fn results_from(first: Run, rest: u64) -> Label {
    Kind::Results.label(!first << RESULTS_SHIFT | rest)
}
