//! The blocks of a run, in their order. They follow from the class alone.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;

use super::beacon;
use super::contests::{Contest, Contests};
use super::law::Law;
use super::load::Load;
use super::shape::Shape;
use super::sizing::{Budget, DUE_SLOTS_A_FRAME, SLOTS_A_HOP, Sizing, SpreadSize};
use super::stage::{Block, Stage};
use super::waves::CYCLE;
use crate::fence::ROLL;
use crate::fence::frames::{self, ACCEPTORS, Format, Frame, PASSES, RowList};
use crate::{Run, Slot};

/// How often a call request, its acknowledgement and an invitation are sent.
const REPEATS: usize = 3;

/// The blocks of raises. A cell on a flood's shore needs word from every cover that it has left, and with two
/// blocks lost frames often shut it.
const RAISES: usize = 3;

/// The different entries of voters that all have time to cross. Most runs have two or three.
const VOTER_ENTRIES: usize = 4;

/// The contests between two reports. They count back from the last, since a rover whose listener dies
/// early contends again.
const CONTESTS_A_REPORT: usize = 7;

/// The rounds of a retry's naming, offers and locks. One link may be all that passes a flood, and a word then needs
/// two rounds for the way there and back. With a tenth of all frames lost, twice as many fail once in 250.
const RETRY_ROUNDS: usize = 4;

/// A run's blocks.
#[derive(Clone, Debug, PartialEq)]
pub struct Timetable {
    sizing: Sizing,
    format: Format,
    contests: Contests,
    budget: Budget,
    least_pace: usize,
    blocks: Vec<Block>,
    window: Option<Arc<Timetable>>,
}

/// At which so many `frames` cross in their `slots`. It is a third more, since frames are lost.
fn least_pace(frames: usize, slots: usize) -> usize {
    (2 * CYCLE * frames).div_ceil(slots) * 4 / 3
}

impl Timetable {
    /// With the quickest frames and the least beacon. None if the radio's frames are too short.
    pub fn new(shape: Shape, load: Load) -> Option<Timetable> {
        Self::with_frames(shape, load, Sizing::new(shape, load).body_lens()?)
    }

    /// The same with these [`Self::body_lens`].
    pub(crate) fn with_frames(shape: Shape, load: Load, lens: [usize; 2]) -> Option<Timetable> {
        let sizing = Sizing::new(shape, load);
        let (budget, spread) = (sizing.budget_with(lens[0])?, sizing.spread_with(lens[1])?);
        let contests = Contests::new(shape, load, sizing.reservations);
        let mut it = Timetable {
            sizing,
            format: Format {
                stations: shape.stations,
                rovers: load.rovers,
                colours: shape.colours,
                callers: shape.callers,
                reservations: sizing.reservations,
                polled: contests.polled(),
                roll: ROLL,
                longest_row: load.longest_row,
                has_orders: load.bundle_len > 0,
                has_long_state: budget.has_time_for_state,
                blob_piece_len: budget.piece_len,
                text_piece_len: spread.piece_len,
            },
            contests,
            budget,
            least_pace: least_pace(spread.pieces, spread.slots[1]),
            blocks: Vec::new(),
            window: None,
        };
        it.begin_with(beacon::least(shape, load));
        it.name_acceptors();
        it.take_entries();
        match load.crosses_twice {
            _ if load.is_window => it.exchange()?,
            true => it.propose_with_retry(spread),
            false => it.propose_once(spread),
        }
        it.silence();
        if load.crosses_twice && !load.is_window {
            // The retry and the save have left a flood much time.
            it.watch();
            it.retry(|it| it.tell_absences(RETRY_ROUNDS));
        }
        it.push::<frames::Count>(Stage::Count, sizing.tally_slots(it.format.pages()));
        it.push::<frames::Decision>(Stage::Decision, sizing.decision_slots());
        it.push::<frames::Delivery>(Stage::Delivery, budget.delivery);
        it.silence();
        let fits = |block: &Block| block.frame_len() <= load.radio.max_frame_len;
        let rows_fit = load.is_window || load.longest_row <= RowList::LONGEST_ROW;
        (it.blocks.iter().all(fits) && rows_fit).then_some(it)
    }

    fn name_acceptors(&mut self) {
        let shape = self.sizing.shape;
        self.push::<frames::RollAnswer>(Stage::RollCall, PASSES * shape.answer_slots);
        self.push::<frames::Verdict>(Stage::Verdicts, shape.verdict_slots);
        // The naming needs only two of them for its start.
        self.push::<frames::Raise>(Stage::Raises, shape.heartbeat_slots);
        for _ in 1..RAISES {
            self.push::<frames::RaiseAndNaming>(Stage::Raises, shape.heartbeat_slots);
        }
        self.push::<frames::Naming>(Stage::Naming, self.sizing.naming_slots());
    }

    fn take_entries(&mut self) {
        let (shape, contests) = (self.sizing.shape, self.contests);
        self.open_cells();
        for nth in 0..contests.count() {
            // None comes just before the last contest, whose invitation must last through the blobs.
            if nth > 3 && (contests.count() - nth) % CONTESTS_A_REPORT == 2 {
                self.push::<frames::Gathered>(Stage::Reports, shape.colours);
            }
            let slots = contests.rounds(nth) * shape.colours;
            match contests.kind(nth) == Contest::Knocks {
                true => self.push::<frames::Knock>(Stage::Contest, slots),
                false => self.push::<frames::Entry>(Stage::Contest, slots),
            }
            // An echo that gives out turns is sent twice, since a rover that misses it wastes them.
            let gives_turns = match nth + 1 < contests.count() {
                true => contests.kind(nth + 1) == Contest::Poll,
                false => !self.load().is_window,
            };
            let rounds = 1 + usize::from(gives_turns);
            self.push::<frames::Echo>(Stage::Echoes, rounds * shape.echo_slots);
        }
        self.push::<frames::CellBlob>(Stage::Blobs, self.budget.blobs);
    }

    /// A quick attempt goes straight through, so that a flood finds nothing left half done for long. The retry is a
    /// whole second attempt, which may have acceptors of its own.
    fn propose_with_retry(&mut self, spread: SpreadSize) {
        let (sizing, budget) = (self.sizing, self.budget);
        let bitmaps = self.voters_bitmaps();
        self.push::<frames::Gathered>(Stage::Gather, budget.gather[0]);
        self.watch();
        self.push::<frames::RetryRequest>(Stage::RetryRequests, sizing.flood());
        self.push::<frames::Summons>(Stage::Summons, sizing.flood());
        self.push::<frames::VoterEntries>(Stage::VoterEntries, sizing.quick_tally_slots(bitmaps));
        self.choose_proposal(spread.pieces);
        self.push::<frames::Piece>(Stage::Spread, spread.slots[0]);
        self.watch();
        // Each station that lacks the text asks for itself, so no request need go far.
        self.push::<frames::RetryRequest>(Stage::RetryRequests, CYCLE / 2);
        self.retry(|it| it.second_attempt(spread));
    }

    /// A detour has so few speakers that one more death can end it. So each crossing is played in legs, and each leg
    /// follows a watch of its own.
    fn second_attempt(&mut self, spread: SpreadSize) {
        let (sizing, budget) = (self.sizing, self.budget);
        let (rounds, more_legs) = (
            RETRY_ROUNDS * sizing.shape.heartbeat_slots,
            usize::from(self.load().has_long_retry),
        );
        // The naming tells who is down too, and its detours need that from the start.
        self.tell_absences(2);
        self.push::<frames::Naming>(Stage::Naming, RETRY_ROUNDS * sizing.lap());
        let entries = sizing.tally_slots(self.voters_bitmaps());
        self.push::<frames::VoterEntries>(Stage::VoterEntries, entries);
        self.push::<frames::Gathered>(Stage::Gather, budget.gather[1]);
        for _ in 0..more_legs {
            self.watch();
            self.tell_absences(2);
            self.push::<frames::Naming>(Stage::Naming, 2 * sizing.lap());
            self.push::<frames::VoterEntries>(Stage::VoterEntries, entries);
            self.push::<frames::Gathered>(Stage::Gather, budget.gather[1]);
        }
        self.watch();
        self.tell_absences(RETRY_ROUNDS);
        self.push::<frames::Gathered>(Stage::Pool, budget.pool);
        self.push::<frames::Offer>(Stage::Offers, rounds);
        // As in the first attempt, so that the draft outlives its proposer.
        if self.load().has_long_retry {
            self.push::<frames::Piece>(Stage::Launch, spread.pieces);
            self.push::<frames::Offer>(Stage::Offers, rounds);
        }
        self.push::<frames::Locked>(Stage::Locks, rounds);
        self.push::<frames::Piece>(Stage::Launch, spread.pieces);
        self.push::<frames::Piece>(Stage::Spread, spread.slots[1]);
        for _ in 0..1 + more_legs {
            self.watch();
            self.tell_absences(RETRY_ROUNDS);
            self.push::<frames::Piece>(Stage::Spread, spread.slots[1]);
        }
    }

    /// With no time for a retry, the one attempt must do for any fault.
    fn propose_once(&mut self, spread: SpreadSize) {
        let entries = self.sizing.tally_slots(self.voters_bitmaps());
        self.watch();
        self.tell_absences(2);
        self.push::<frames::VoterEntries>(Stage::VoterEntries, entries);
        self.push::<frames::Gathered>(Stage::Gather, self.budget.gather[1]);
        self.choose_proposal(spread.pieces);
        self.push::<frames::Piece>(Stage::Launch, spread.pieces);
        self.push::<frames::Piece>(Stage::Spread, spread.slots[1]);
    }

    /// None if a frame has no room for a row. Any fault may keep rows from anyone, so requests go in and then out.
    fn exchange(&mut self) -> Option<()> {
        let rows = Some(frames::Exchanged::room(&self.format)).filter(|&it| it > 0)?;
        let (sizing, frames) = (self.sizing, self.frames_of_window());
        let [quick, full] = sizing.exchange_slots(frames, rows);
        self.least_pace = least_pace(frames, full);
        if !self.load().crosses_twice {
            self.watch();
            self.tell_absences(2);
            self.push::<frames::Exchanged>(Stage::Exchange, full);
            return Some(());
        }
        self.push::<frames::Exchanged>(Stage::Exchange, quick);
        self.watch();
        (0..2)
            .for_each(|_| self.push::<frames::RetryRequest>(Stage::RetryRequests, sizing.flood()));
        self.retry(|it| {
            it.tell_absences(RETRY_ROUNDS);
            it.push::<frames::Rousing>(Stage::Rousing, sizing.shape.heartbeat_slots);
            it.push::<frames::Exchanged>(Stage::Exchange, full);
        });
        Some(())
    }

    fn voters_bitmaps(&self) -> usize {
        VOTER_ENTRIES * self.format.pages()
    }

    /// A proposer that dies before the second offers is replaced in them. One that dies later has launched once.
    fn choose_proposal(&mut self, pieces: usize) {
        let shape = self.sizing.shape;
        let round = match self.has_slot_for_each_acceptor() {
            true => shape.heartbeat_slots,
            false => ACCEPTORS,
        };
        self.push::<frames::Gathered>(Stage::Pool, self.budget.pool);
        self.push::<frames::Offer>(Stage::Offers, 2 * round);
        self.push::<frames::Piece>(Stage::Launch, pieces);
        self.push::<frames::Offer>(Stage::Offers, 2 * round);
        self.push::<frames::Locked>(Stage::Locks, 2 * round);
    }

    fn open_cells(&mut self) {
        let shape = self.sizing.shape;
        let (others, slots) = (shape.callers - 1, REPEATS * shape.call_slots);
        if others > 0 {
            self.push::<frames::CallRequests>(Stage::CallRequests, slots);
            self.push::<frames::Acknowledgement>(Stage::Acknowledgements, slots * others);
        }
        self.push::<frames::Invitation>(Stage::Invitations, REPEATS * shape.echo_slots);
    }

    /// One round shows a flood.
    fn watch(&mut self) {
        self.push::<frames::Heard>(Stage::Watch, self.sizing.shape.heartbeat_slots);
    }

    /// Only after a second round has each station that is up a witness, so that none is taken for down.
    fn tell_absences(&mut self, rounds: usize) {
        self.watch();
        self.push::<frames::Down>(Stage::Absences, rounds * self.sizing.shape.heartbeat_slots);
    }

    /// Pushes blocks that are played only on request.
    fn retry(&mut self, push: impl FnOnce(&mut Self)) {
        let first = self.blocks.len();
        push(self);
        (self.blocks[first..].iter_mut()).for_each(|it| it.is_retry = true);
    }

    /// A station that was away changes over in the second silence, and so takes part in this run.
    fn begin_with(&mut self, size: beacon::Size) {
        self.silence();
        self.push_block(Stage::Beacon, size.slots, size.body_len);
        self.silence();
    }

    fn silence(&mut self) {
        self.push_block(Stage::Silence, 0, 0);
    }

    fn push<F: Frame>(&mut self, stage: Stage, slots: usize) {
        self.push_block(stage, slots, F::body_len(&self.format));
    }

    fn push_block(&mut self, stage: Stage, slots: usize, body_len: usize) {
        if !self.load().is_window || stage.is_in_window() || self.blocks.is_empty() {
            self.append(stage, slots, body_len);
        }
    }

    fn append(&mut self, stage: Stage, slots: usize, body_len: usize) {
        let (radio, index, last) = (self.load().radio, self.blocks.len(), self.blocks.last());
        let with_pause = |slots: usize| slots as Slot + radio.turnaround_slots - 1;
        self.blocks.push(Block {
            stage,
            index,
            nth: self.blocks.iter().filter(|it| it.stage == stage).count(),
            first_slot: last.map_or(0, |it| match it.stage == Stage::Silence {
                true => it.first_slot + 1,
                false => it.first_slot + with_pause(it.slots),
            }),
            slots,
            body_len,
            ns: with_pause(slots) * radio.slot_ns(stage.frame_len(body_len)),
            is_retry: false,
        });
    }

    /// The bodies that carry blobs, and the proposal.
    pub(crate) fn body_lens(&self) -> [usize; 2] {
        [Stage::Blobs, Stage::Spread].map(|it| self.blocks[self.last(it)].body_len)
    }

    /// The slots and the body of a beacon that has what it needs of `spare_ns`.
    pub(crate) fn fullest_beacon(&self, spare_ns: u64) -> (usize, usize) {
        let size = beacon::fullest(self.sizing.shape, self.load(), spare_ns);
        (size.slots, size.body_len)
    }

    /// The longest announcement that one beacon takes across the fence, from station to station.
    pub fn carried_by_beacon(&self) -> usize {
        let &Block {
            slots, body_len, ..
        } = self.first(Stage::Beacon);
        beacon::carried_across(self.sizing.shape, beacon::Size { slots, body_len })
    }

    /// None if no beacon has that size.
    pub(crate) fn with_beacon(mut self, slots: usize, body_len: usize) -> Option<Self> {
        let size = beacon::Size { slots, body_len };
        let blocks = core::mem::take(&mut self.blocks);
        beacon::is_sound(self.sizing.shape, self.load(), size).then(|| self.begin_with(size))?;
        for it in &blocks[self.blocks.len()..] {
            self.push_block(it.stage, it.slots, it.body_len);
            self.blocks[it.index].is_retry = it.is_retry;
        }
        Some(self)
    }

    /// Puts any `window` in the place of the last silence, which then ends that.
    pub(crate) fn with_window(mut self, window: Option<Timetable>) -> Self {
        if let (Some(mut window), Some(last)) = (window, self.blocks.last()) {
            window.append(Stage::Silence, 0, 0);
            (window.blocks.iter_mut()).for_each(|it| it.first_slot += last.first_slot - 1);
            self.window = Some(window.into());
        }
        self
    }

    /// That of the window for reports, whose blocks have their own indices. Its first is a silence of no time.
    pub fn window(&self) -> Option<&Arc<Timetable>> {
        self.window.as_ref()
    }

    /// Its blocks and the window's, as they are played.
    pub(crate) fn with_window_blocks(&self) -> impl Iterator<Item = &Block> {
        let own = self.blocks.len() - usize::from(self.window.is_some());
        (self.blocks[..own].iter()).chain(self.window.iter().flat_map(|it| &it.blocks[1..]))
    }

    /// The block that `slot` is in.
    pub(crate) fn block_at(&self, slot: Slot) -> Block {
        self.blocks[self.blocks.partition_point(|it| it.first_slot <= slot) - 1]
    }

    pub(crate) fn format(&self) -> &Format {
        &self.format
    }

    /// In their order.
    pub fn blocks(&self) -> &[Block] {
        &self.blocks
    }

    pub(super) fn shape(&self) -> Shape {
        self.sizing.shape
    }

    /// What it was made for.
    pub fn load(&self) -> Load {
        self.sizing.load
    }

    /// The reservations of a cell.
    pub fn reservations(&self) -> usize {
        self.sizing.reservations
    }

    /// The [pace](Shape::pace) below which the proposal would not cross in its time.
    pub(crate) fn least_pace(&self) -> usize {
        self.least_pace
    }

    /// Those of so many `slots` of waves that go to a round in which each station has its own. It takes
    /// the cycle that one word has to spare for a flood.
    pub(crate) fn middle_round(&self, block: &Block, slots: usize) -> Range<usize> {
        let round = self.sizing.shape.heartbeat_slots;
        let has_cycle =
            self.load().crosses_twice && (block.stage != Stage::VoterEntries || block.is_retry);
        let round = round * usize::from(has_cycle && round <= CYCLE);
        (slots - round) / 2..(slots + round) / 2
    }

    /// The contests of a run.
    pub fn contests(&self) -> usize {
        self.contests.count()
    }

    /// The fewest runs in which an announcement of `len` bytes goes from any station to all.
    pub fn runs_to_deliver(&self, len: usize) -> Run {
        len.div_ceil(self.budget.announced) as Run
    }

    /// The first block of a `stage`.
    pub(crate) fn first(&self, stage: Stage) -> &Block {
        let block = self.blocks.iter().find(|it| it.stage == stage);
        block.expect("a stage of every run")
    }

    /// The index of the last block of a `stage`.
    pub(crate) fn last(&self, stage: Stage) -> usize {
        let index = self.blocks.iter().rposition(|it| it.stage == stage);
        index.expect("a stage of every run")
    }

    /// Whether `block` comes after the last spread. None does in the window.
    pub(crate) fn follows_spread(&self, block: &Block) -> bool {
        !self.load().is_window && block.index > self.last(Stage::Spread)
    }

    /// Whether `block` is the first round of a watch. The second is the one before the absences.
    pub(crate) fn begins_watch(&self, block: &Block) -> bool {
        block.stage == Stage::Watch && self.blocks[block.index + 1].stage != Stage::Absences
    }

    /// The slots of a round in which each station has its own, and of the waves that then take its word to everyone.
    pub(crate) fn lap(&self) -> usize {
        self.sizing.lap()
    }

    /// The index of the last naming in which a station may take another list. Later ones only mend the ways.
    pub(crate) fn last_naming(&self) -> usize {
        let namings = self.blocks.iter().filter(|it| it.stage == Stage::Naming);
        namings.take(2).last().expect("every run has one").index
    }

    /// Whether each acceptor speaks in its slot of the watch, and not in that of its place on the list. A short fence
    /// has no retry to merge two lists that meet, which would jam each other in their places.
    pub(crate) fn has_slot_for_each_acceptor(&self) -> bool {
        self.sizing.shape.is_short() && !self.load().lists_share_slots
    }

    /// Whether `block` is a launch that comes before the locks.
    pub(crate) fn launches_draft(&self, block: &Block) -> bool {
        block.stage == Stage::Launch && self.blocks[block.index + 1].stage == Stage::Offers
    }

    /// Whether `block` is of the first of two attempts.
    pub(crate) fn is_quick(&self, block: &Block) -> bool {
        self.load().crosses_twice && !block.is_retry
    }

    /// Whether the quick gather or exchange takes the waves that go through the centre.
    pub(crate) fn goes_through(&self) -> bool {
        self.load().is_window || self.budget.goes_through
    }

    /// The pieces that every proposal is padded to.
    pub(crate) fn text_pieces(&self) -> usize {
        self.first(Stage::Launch).slots
    }

    pub(crate) fn budget(&self) -> Budget {
        self.budget
    }

    /// Whether a cell that has `given` so many reservations by its `nth` echo has time to give second ones:
    /// it could admit the whole fleet, or it is filling at half the pace of a crowd's.
    pub(crate) fn has_room(&self, nth: usize, given: usize) -> bool {
        self.sizing.reservations == self.sizing.load.rovers
            || 2 * given * self.contests() <= self.sizing.reservations * nth
                && 4 * nth < 3 * self.contests()
    }

    /// How many rovers' numbers are due by this slot of the gather, this `share` of the way out. Each is due
    /// once it has had time to come from the fence's far end, wherever it does come from.
    pub(crate) fn rows_due(&self, offset: usize, share: f64) -> usize {
        let frames = self.budget.frames;
        let hops = self.sizing.due_hops(self.budget.goes_through) as f64 * (1.0 - share);
        let start = self.sizing.shape.first_turns() + hops as usize;
        let steps = offset
            .checked_sub(start)
            .map_or(0, |it| it / DUE_SLOTS_A_FRAME + 1);
        self.sizing.load.rovers * steps.min(frames) / frames
    }

    /// Whether rows have had their time by this slot of a `block` of the gather, so many `reaches` from the root.
    pub(crate) fn rows_have_passed(&self, block: &Block, offset: usize, reaches: f64) -> bool {
        let rows = self.budget.rows[usize::from(!self.is_quick(block))];
        offset + (SLOTS_A_HOP as f64 * reaches) as usize >= rows
    }

    /// The run without its silences, and with its retries.
    pub fn air_ns(&self) -> u64 {
        let blocks = self.blocks.iter().filter(|it| it.stage != Stage::Silence);
        blocks.map(|it| it.ns).sum()
    }

    /// Which kind of contest `block` is, if any.
    pub fn contest(&self, block: &Block) -> Option<Contest> {
        (block.stage == Stage::Contest).then(|| self.contests.kind(block.nth))
    }

    /// Whether a poll follows this `block` of echoes.
    pub(crate) fn calls_poll(&self, block: &Block) -> bool {
        block.nth + 1 < self.contests() && self.contests.kind(block.nth + 1) == Contest::Poll
    }

    /// Whether `block` is the [hail](Contest::Hail).
    pub fn is_hail(&self, block: &Block) -> bool {
        self.contest(block) == Some(Contest::Hail)
    }

    /// The law of a block in which cells are open.
    pub fn law(&self, block: &Block) -> Law {
        match block.stage == Stage::Contest {
            true => self.contests.law(block.nth),
            false => Law::poll(self.sizing.shape.callers as u32),
        }
    }
}
