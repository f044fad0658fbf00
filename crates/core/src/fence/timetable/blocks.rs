//! The blocks of a run, and their lengths. They follow from the class alone.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{CYCLE, Law, PASSES, beacon};
use crate::fence::ROLL;
use crate::wire::bits::width_of;
use crate::wire::blob::{GENERATION, MAX_PIECES, OVERHEAD, Share};
use crate::{Class, RadioRate, Run, Slot, TAG_LEN, quorum_of};

/// The fixed stations that lock a run's proposal.
pub const ACCEPTORS: usize = 11;

/// The first of them pool their rows, so that they have one draft.
pub(crate) const POOLERS: usize = 5;

/// How often an order, its acknowledgement and an invitation are sent.
const REPEATS: usize = 3;

/// The rounds of a contest between two echoes.
const ROUNDS: usize = 16;

/// The contests between two reports.
const CONTESTS_A_REPORT: usize = 5;

/// A cell has time for a frame from each rover of a crowd, and a few more. Most camps share themselves
/// between two cells or three, but a listener that is down may leave one to its neighbour.
const SPARE_FRAMES: f64 = 4.0;

/// The rovers of a crowd that speak at the ceiling. With fewer the callers take their rounds, and
/// with more the law wastes rounds on collisions.
const SPEAKERS: f64 = 3.0;

/// A crossing has so many slots for each hop of a wave, for each frame of its load, and beyond those.
/// With nothing lost a hop would take one, and a frame 2.4.
const SLOTS_A_HOP: usize = 2;
const SLOTS_A_FRAME: f64 = 4.5;
const SPARE_SLOTS: usize = 24;

/// Rows fall due so slowly that a far one catches up, even if it has waited for a turn. At 2 slots a hop
/// a stolen relay could tell it from a near one.
const DUE_SLOTS_A_HOP: f64 = 3.0;
const DUE_SLOTS_A_FRAME: usize = 3;

/// With a longer turnaround, relays send much again before they can know that a neighbour has sent it.
const QUICK_SLOTS: usize = 12;

/// The root misses about one row in a hundred. The pool has five rounds for so many frames of them.
const FRAMES_A_POOL: usize = 128;

/// From one of a station's turns in the waves to its next.
const SLOTS_A_TURN: usize = 32;

/// An announcement of so many bytes goes from a relay to every station in one run, and from a rover in two.
pub(crate) const ANNOUNCEMENT_LEN: usize = 1_500;

/// The pieces of a short state, such as the receipts of a few orders.
pub(crate) const SHORT_STATE: usize = 3;

/// A cell has time for so many, even if the class has smaller crowds: a cell is no rover's range.
const LEAST_CROWD: usize = 24;

/// The widths of the fields of frames, in bits.
pub(crate) mod widths {
    /// A sender's number, and a hash of its start's salt in the rest.
    pub const SIGN: u32 = 24;
    pub const STEP: u32 = 8;
    /// In a roll call: the steps that a cover may rise, and those by which a path has changed.
    pub const HEADROOM: u32 = 5;
    pub const CHANGE: u32 = 4;
    pub const REPLY: u32 = 2 * STEP + HEADROOM + CHANGE + 3;
    pub const INDEX: u32 = 16;
    pub const WORD: u32 = 64;
    /// In tens of metres.
    pub const DISTANCE: u32 = 16;
    pub const VERDICT: u32 = super::PASSES as u32;
    pub const LEN: u32 = 8;
    pub const COUNT: u32 = 16;
    /// The bits by which each row of a frame says how much longer it is than the shortest.
    pub const EXCESS: u32 = 4;
    pub const PROGRESS: u32 = 13;
    /// A blob's label, and what an answer says of its sender's snapshot.
    pub const KIND: u32 = 3;
    pub const KEY: u32 = 40;
    pub const MARK: u32 = 7;
    /// Which of the stations in its reach a sender has heard.
    pub const HEARD: u32 = 48;
    /// A battery's, or 0 for none.
    pub const LEVEL: u32 = 5;
    /// Stands for an announcement.
    pub const TAG: u32 = 16;

    /// A frame's first row's number, and the width of the code for the others'.
    pub const NUMBER: u32 = 17;
    pub const LOW: u32 = 4;
    pub const LIST_HEAD: u32 = COUNT + LEN + EXCESS + 1 + NUMBER + LOW;

    /// What comes before the rows or the blob of a gather's frame, and before the piece of a spread's.
    pub const ROWS_HEAD: u32 = SIGN + DISTANCE + 1 + LIST_HEAD;
    pub const BLOB_HEAD: u32 = SIGN + DISTANCE + 1 + KIND + KEY + super::Share::HEAD;
    pub const PIECE_HEAD: u32 = SIGN + DISTANCE + 1 + WORD + PROGRESS + super::Share::HEAD;

    pub const ASK: u32 = 24;
    /// The different asks for missed results that one gather carries.
    pub const ASKS: usize = 16;

    /// How many of the `stations` a naming lists as down, and the bits for one of them or for none.
    pub fn down(stations: usize) -> (usize, u32) {
        ((stations / 2).min(24), super::width_of(stations as u64))
    }

    /// For one of so many reservations, for the number after them, or for none.
    pub fn reservation(reservations: usize) -> u32 {
        super::width_of(reservations as u64 + 1)
    }

    /// The rovers that one echo names.
    pub const ECHOED: u32 = 5;
}

/// What a class says of its fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// The fixed stations.
    pub stations: usize,
    /// The colours of its cells.
    pub colours: usize,
    /// The callers of a cell, with its listener.
    pub callers: usize,
    /// The slots of one pass of a roll call.
    pub answer_slots: usize,
    /// The slots in which every listener reaches its callers once.
    #[serde(rename = "order_slots")]
    pub call_slots: usize,
    /// The slots in which every listener reaches its rovers once.
    pub echo_slots: usize,
    /// The same for the stations on its roll.
    pub verdict_slots: usize,
    /// The same for every station.
    #[serde(rename = "muster_slots")]
    pub heartbeat_slots: usize,
    /// The slots in which a wave goes from the centre to the furthest station.
    pub crossing: usize,
    /// The frames that 128 slots of waves carry, with nothing lost.
    pub pace: usize,
}

impl Shape {
    /// The slots before waves move inward. In them each listener twice tells its neighbours its own rows.
    pub(crate) fn first_turns(&self) -> usize {
        2 * self.colours
    }
}

/// What a class says of all else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Load {
    /// The rovers' numbers, retired ones too.
    pub rovers: usize,
    /// The most rovers on one spot that are all to be counted.
    pub crowd: usize,
    /// The bytes of the longest entry, and of the usual one.
    pub longest_row: usize,
    /// The gather has time for every rover's at this length.
    pub usual_row: usize,
    /// The bytes of the proposal that a spread has time for.
    pub proposal_len: usize,
    /// The bytes of one sender's orders, and of the states that rovers hand in.
    pub bundle_len: usize,
    /// The blobs have time for both in every run.
    pub state_len: usize,
    /// Whether every reservation has its own turns in the blobs, and sends in them whatever it has. With no
    /// callers a post hears each rover, so a grant would show who has an order, or that a run was lost.
    pub shares_blobs: bool,
    /// Whether the gather, the spread and the count are each played again, after a watch. A flood that
    /// breaks the first play has a detour in the second. None can part a fence so short that no two of its
    /// stations share a slot of the heartbeat.
    pub crosses_twice: bool,
    /// Whether blobs that seldom meet have time side by side: a state and an announcement, or orders and the snapshot.
    pub is_roomy: bool,
    /// The radio.
    pub radio: RadioRate,
}

impl Load {
    /// That of `class`.
    pub fn of(class: &Class) -> Load {
        let lengths = class.sealed_lengths();
        let (rovers, shape) = (class.rovers().max(1), class.fence.map(|it| it.shape));
        // A fleet so large that it crowds every cell is not held to a smaller bound of its class.
        let spread_out = shape.map_or(0, |it| 3 * rovers / it.stations.max(1));
        Load {
            rovers,
            crowd: class.max_degree.max(spread_out).max(LEAST_CROWD),
            longest_row: lengths.longest_row,
            usual_row: lengths.usual_row,
            proposal_len: lengths.proposal,
            bundle_len: lengths.bundle,
            state_len: lengths.state,
            shares_blobs: shape.is_some_and(|it| it.callers == 1),
            crosses_twice: shape.is_some_and(|it| it.heartbeat_slots < it.stations),
            is_roomy: false,
            radio: class.radio,
        }
    }

    /// The longest proposal that the launch has time for. It gets through where the fence is whole.
    pub fn longest_proposal(&self) -> usize {
        self.proposal_len + (self.proposal_len / 2).max(self.proposal_len.min(ANNOUNCEMENT_LEN))
    }

    /// The widths of an entry's length, of its claim to the blobs, and of its word on the announcement.
    pub(crate) fn entry_head(&self) -> [u32; 3] {
        let urgency = if self.bundle_len > 0 { 8 } else { 3 };
        [width_of(self.longest_row as u64), urgency, 1]
    }
}

/// The lengths of the blocks that carry blobs, for one length of frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Budget {
    pub piece_len: usize,
    /// The pieces that a gather and a delivery have time for.
    pub inward: usize,
    pub outward: usize,
    /// Whether a long state has time beside an announcement, and a rover's own orders beside the snapshot.
    pub has_time_for_state: bool,
    pub has_time_for_orders: bool,
    /// The frames that hold every rover's row.
    frames: usize,
    /// The slots of each block, and those of the gather in which rows go first.
    blobs: usize,
    rows: usize,
    gather: usize,
    pool: usize,
    delivery: usize,
}

/// What a block is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stage {
    /// The whole of a run without a fence.
    Gossip,
    /// Rovers save.
    Silence,
    /// Each fixed station promises its cover to each listener that has it on its roll.
    RollCall,
    /// Each listener says whom it has heard.
    Verdicts,
    /// Each station promises what it has added to its covers, for listeners that are short of them. Each
    /// listener says which acceptors it would name.
    Raises,
    /// The list of the live listener nearest the centre, the root, travels to everyone.
    Naming,
    /// Each listener tells its callers to call.
    #[serde(rename = "orders")]
    CallRequests,
    /// They acknowledge.
    Acknowledgements,
    /// Each listener that has opened invites the rovers.
    Invitations,
    /// Invited rovers offer their entries.
    #[serde(rename = "entries")]
    Contest,
    /// Each listener names those that it has heard, and so gives them reservations.
    Echoes,
    /// Each listener tells its neighbours its new entries, in case it fails.
    Reports,
    /// Admitted rovers hand over what is too long for an entry.
    #[serde(rename = "parcels")]
    Blobs,
    /// Fixed stations find out which of them have failed since the roll call, and tell each other.
    Watch,
    /// The entries travel to the acceptors.
    Gather,
    /// They tell each other which they lack, and hand those over.
    Pool,
    /// The acceptors find which of them has heard best, and so is the **proposer**.
    Offers,
    /// They lock its draft.
    Locks,
    /// Its proposer sends each piece once.
    Launch,
    /// The proposal travels to everyone.
    Spread,
    /// Each fixed station says that its promises still hold.
    #[serde(rename = "muster")]
    Heartbeat,
    /// Each reservation is polled for its vote.
    #[serde(rename = "votes")]
    Poll,
    /// The votes travel to the centre.
    Count,
    /// Word of a quorum travels to everyone.
    Decision,
    /// So do announcements and missed results.
    Delivery,
    /// Fixed stations repeat the current epoch for stations that were away.
    #[serde(rename = "notice")]
    Beacon,
}

impl Stage {
    /// Whether rovers may transmit in it.
    pub fn opens_cells(self) -> bool {
        matches!(self, Stage::Contest | Stage::Blobs | Stage::Poll)
    }

    /// Whether rovers may listen in it.
    pub fn is_for_rovers(self) -> bool {
        use Stage::{Beacon, Decision, Delivery, Echoes, Invitations, Spread};
        matches!(
            self,
            Invitations | Echoes | Spread | Decision | Delivery | Beacon
        )
    }

    pub(crate) fn is_inward(self) -> bool {
        matches!(self, Stage::Reports | Stage::Gather | Stage::Count)
    }
}

/// Slots of one length, whose plans are all made before the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Block {
    /// What it is for.
    pub stage: Stage,
    /// Its place in the run.
    pub index: usize,
    /// How many blocks of its stage come before it.
    pub nth: usize,
    /// The index of the latest roll call or heartbeat, whose promises hold in it.
    pub roll_call: usize,
    /// Its first slot.
    pub first_slot: Slot,
    /// Its slots. A slow radio's pause follows them.
    pub slots: usize,
    /// The bytes of a frame before its tag.
    pub body_len: usize,
    /// How long it takes, with that pause.
    pub ns: u64,
}

/// A run's blocks.
#[derive(Clone, Debug, PartialEq)]
pub struct Timetable {
    shape: Shape,
    load: Load,
    reservations: usize,
    contests: usize,
    budget: Budget,
    /// The frames that all votes fill.
    vote_frames: usize,
    blocks: Vec<Block>,
}

/// The spare turns of a cell with a full crowd. A fleet of a few camps may need every rover of one that
/// has a single cell. Many camps average out, and most of them share themselves between two.
fn margin(crowd: usize, rovers: usize, [least, most]: [f64; 2]) -> f64 {
    let camps = rovers as f64 / crowd as f64;
    SPARE_FRAMES + (7.0 - camps / 2.0).clamp(least, most) * libm::sqrt(crowd as f64)
}

impl Timetable {
    /// None if the radio's frames are too short.
    pub fn new(shape: Shape, load: Load) -> Option<Timetable> {
        use widths::{COUNT, DISTANCE, ECHOED, KEY, LEN, MARK, SIGN, STEP, VERDICT, WORD};
        let crowd = load.crowd.min(load.rovers);
        let mut it = Timetable {
            shape,
            load,
            reservations: crowd,
            contests: 0,
            budget: Budget::default(),
            vote_frames: 0,
            blocks: Vec::new(),
        };
        let frames = crowd.max(LEAST_CROWD);
        let frames = frames as f64 + margin(frames, load.rovers, [0.55, 3.0]);
        let slots_a_frame = it.contest_for(crowd as f64 / 2.0).slots_a_frame();
        it.contests = libm::ceil(frames * slots_a_frame / ROUNDS as f64) as usize;
        // A large fleet has votes to spare.
        let poll = it.poll_slots(crowd as f64 + margin(crowd, load.rovers, [-2.0, 1.5]));
        let name =
            (ACCEPTORS as u32 + 1) * SIGN + LEN + DISTANCE + KEY + widths::TAG + widths::HEARD;
        // One word finds a way round any hop that fails.
        let flood = 3 * shape.crossing / 2 + SLOTS_A_TURN;

        it.silence();
        it.push(
            Stage::RollCall,
            PASSES * shape.answer_slots,
            SIGN + widths::REPLY + MARK + widths::LEVEL,
        );
        it.push(
            Stage::Verdicts,
            shape.verdict_slots,
            SIGN + widths::HEARD + STEP + 3 + ROLL as u32 * VERDICT,
        );
        let (most, width) = widths::down(shape.stations);
        let name = name + most as u32 * width;
        let raises = SIGN + (1 + shape.colours as u32) * STEP;
        (0..2).for_each(|_| it.push(Stage::Raises, shape.heartbeat_slots, raises + name - SIGN));
        // The raises have given it a start.
        it.push(Stage::Naming, flood - SLOTS_A_TURN / 2, name);
        it.open_cells();
        let slots = |it: Budget| it.blobs + it.gather + it.pool + it.delivery;
        let (_, len) = it.shortest(|len| it.budget_with(len).map(slots))?;
        let (budget, rows, reservation) = (
            it.budget_with(len)?,
            8 * len as u32,
            widths::reservation(it.reservations),
        );
        it.budget = budget;
        for nth in 0..it.contests {
            if nth > 0 && nth % CONTESTS_A_REPORT == 0 {
                it.push(Stage::Reports, shape.colours, rows);
            }
            let entry = SIGN + load.entry_head().iter().sum::<u32>() + 8 * load.longest_row as u32;
            it.push(Stage::Contest, ROUNDS * shape.colours, entry);
            it.push(
                Stage::Echoes,
                shape.echo_slots,
                SIGN + widths::ASK + 2 + reservation + ECHOED * (SIGN + reservation),
            );
        }
        it.push(Stage::Blobs, budget.blobs, rows);
        it.watch();
        it.push(Stage::Gather, budget.gather, rows);
        it.cross_again(budget.rows);
        it.push(Stage::Pool, budget.pool, rows);
        it.push(Stage::Offers, 2 * ACCEPTORS, SIGN + COUNT + WORD);
        it.push(Stage::Locks, 2 * ACCEPTORS, SIGN + COUNT + WORD);
        it.spread()?;
        it.silence();
        it.push(Stage::Heartbeat, 2 * shape.heartbeat_slots, raises);
        (0..2).for_each(|_| it.push(Stage::Raises, shape.heartbeat_slots, raises));
        it.open_cells();
        it.push(Stage::Poll, poll, SIGN);
        let (count, votes) = it.shortest(|len| Some(it.inward(it.frames_of_rows(len, 0, 0)?)))?;
        it.vote_frames = it.frames_of_rows(votes, 0, 0)?;
        it.push(Stage::Count, count, 8 * votes as u32);
        it.cross_again(count);
        // One word needs no detour, but only a cycle in which the guard beside a flood has a turn.
        let cycle = CYCLE * usize::from(load.crosses_twice);
        it.push(Stage::Decision, flood + cycle, SIGN);
        it.push(Stage::Delivery, budget.delivery, rows);
        it.end_with(beacon::least(shape, load));
        let fits = |block: &Block| block.body_len + TAG_LEN <= load.radio.max_frame_len;
        (it.blocks.iter().all(fits) && load.longest_row < 1 << LEN).then_some(it)
    }

    /// Gives the beacon what it needs of `spare_ns`.
    pub(crate) fn lengthen_beacon(&mut self, spare_ns: u64) {
        self.blocks.truncate(self.last(Stage::Beacon));
        self.end_with(beacon::fullest(self.shape, self.load, spare_ns));
    }

    fn end_with(&mut self, (slots, len): beacon::Size) {
        self.push(Stage::Beacon, slots, 8 * len as u32);
        self.silence();
    }

    /// In their order.
    pub fn blocks(&self) -> &[Block] {
        &self.blocks
    }

    /// What it was made for.
    pub fn load(&self) -> Load {
        self.load
    }

    /// The reservations of a cell.
    pub fn reservations(&self) -> usize {
        self.reservations
    }

    /// Whether a few of any quorum's cells can be spared from bringing the snapshot.
    pub(crate) fn has_many_cells(&self) -> bool {
        self.load.rovers >= 8 * self.reservations
    }

    /// The contests of a run.
    pub fn contests(&self) -> usize {
        self.contests
    }

    /// The fewest runs in which an announcement of `len` bytes goes from any station to all.
    pub fn runs_to_deliver(&self, len: usize) -> Run {
        len.div_ceil(ANNOUNCEMENT_LEN / 2) as Run
    }

    /// The index of the last block of a `stage`.
    pub(crate) fn last(&self, stage: Stage) -> usize {
        let index = self.blocks.iter().rposition(|it| it.stage == stage);
        index.expect("a stage of every run")
    }

    /// The slots of all blocks of a `stage`.
    pub(crate) fn slots(&self, stage: Stage) -> usize {
        let blocks = self.blocks.iter().filter(|it| it.stage == stage);
        blocks.map(|it| it.slots).sum()
    }

    pub(crate) fn budget(&self) -> Budget {
        self.budget
    }

    /// Whether a cell that has `given` so many reservations by its `nth` echo has time to give second ones:
    /// it could admit the whole fleet, or it is filling at half the pace of a crowd's.
    pub(crate) fn has_room(&self, nth: usize, given: usize) -> bool {
        self.reservations == self.load.rovers
            || 2 * given * self.contests <= self.reservations * nth && 4 * nth < 3 * self.contests
    }

    /// How many rovers' numbers are due by this slot of a block, this `share` of the way out. Each is due
    /// once it has had time to come from the fence's far end, wherever it does come from.
    pub(crate) fn rows_due(&self, stage: Stage, offset: usize, share: f64) -> usize {
        let frames = match stage {
            Stage::Gather => self.budget.frames,
            Stage::Count => self.vote_frames,
            Stage::Pool => return self.load.rovers,
            _ => return 0,
        };
        let hops = self.shape.crossing as f64 * (1.0 - share);
        let start = self.shape.first_turns() + (DUE_SLOTS_A_HOP * hops) as usize;
        let steps = offset
            .checked_sub(start)
            .map_or(0, |it| it / DUE_SLOTS_A_FRAME + 1);
        self.load.rovers * steps.min(frames) / frames
    }

    /// Whether rows have had their time by this slot of the gather, so many `reaches` from the root.
    pub(crate) fn rows_have_passed(&self, offset: usize, reaches: f64) -> bool {
        offset + (SLOTS_A_HOP as f64 * reaches) as usize >= self.budget.rows
    }

    /// The run without its silences.
    pub fn air_ns(&self) -> u64 {
        let blocks = self.blocks.iter().filter(|it| it.stage != Stage::Silence);
        blocks.map(|it| it.ns).sum()
    }

    /// The law of a block in which cells are open. The ceiling rises as a full crowd would dwindle.
    pub fn law(&self, block: &Block) -> Law {
        match block.stage {
            Stage::Contest => {
                let left = 1.0 - (block.nth as f64 + 0.5) / self.contests as f64;
                self.contest_for(left * self.reservations as f64)
            }
            _ => Law::poll(self.shape.callers as u32),
        }
    }

    fn contest_for(&self, crowd: f64) -> Law {
        let ceiling = (SPEAKERS / crowd).min(1.0);
        Law::contest(self.load.rovers as u32, self.shape.callers as u32, ceiling)
    }

    /// The slots in which so many frames cross the fence.
    fn crossing(&self, frames: usize) -> usize {
        // On rough ground waves jam each other, and miss more hops.
        let slots = 2.1 * CYCLE as f64 / self.shape.pace as f64;
        let slots = slots.clamp(SLOTS_A_FRAME, 2.0 * SLOTS_A_FRAME);
        SLOTS_A_HOP * self.shape.crossing + (slots * frames as f64) as usize + self.spare(frames)
    }

    /// The same toward the root. The last row must [fall due](Self::rows_due) there with time to spare.
    fn inward(&self, frames: usize) -> usize {
        let due = DUE_SLOTS_A_HOP as usize * self.shape.crossing + DUE_SLOTS_A_FRAME * frames;
        self.shape.first_turns() + self.crossing(frames).max(due + self.spare(frames))
    }

    /// The slots that a crossing of so many frames has beyond its need.
    fn spare(&self, frames: usize) -> usize {
        let lag = (self.load.radio.turnaround_slots as usize).saturating_sub(QUICK_SLOTS);
        SPARE_SLOTS + lag / 2 * frames
    }

    fn silence(&mut self) {
        self.push(Stage::Silence, 0, 0);
    }

    /// In one block each station says whom it has heard, and in the next who is down.
    fn watch(&mut self) {
        let (slots, head) = (self.shape.heartbeat_slots, widths::SIGN + widths::HEARD);
        let (most, width) = widths::down(self.shape.stations);
        self.push(Stage::Watch, slots, head);
        self.push(Stage::Watch, 2 * slots, head + most as u32 * width);
    }

    /// Plays the last block again for so many `slots`, after a watch.
    fn cross_again(&mut self, slots: usize) {
        let last = self.blocks[self.blocks.len() - 1];
        if self.load.crosses_twice {
            self.watch();
            self.push(last.stage, slots, 8 * last.body_len as u32);
        }
    }

    fn open_cells(&mut self) {
        use widths::{INDEX, KEY, SIGN, STEP, WORD};
        let (shape, others) = (self.shape, self.shape.callers - 1);
        let order = SIGN + WORD + others as u32 * (INDEX + STEP);
        if others > 0 {
            self.push(Stage::CallRequests, REPEATS * shape.call_slots, order);
            self.push(
                Stage::Acknowledgements,
                REPEATS * shape.call_slots * others,
                SIGN,
            );
        }
        self.push(
            Stage::Invitations,
            REPEATS * shape.echo_slots,
            SIGN + 2 * WORD + KEY + widths::TAG,
        );
    }

    /// The slots in which each cell has so many turns on average.
    fn poll_slots(&self, turns: f64) -> usize {
        let rounds = turns * Law::poll(self.shape.callers as u32).slots_a_frame();
        libm::ceil(rounds) as usize * self.shape.colours
    }

    /// The frames of `len` bytes that hold every rover's row, since all may be on one side of the root.
    fn frames_of_rows(&self, len: usize, usual_row: usize, longest_row: usize) -> Option<usize> {
        let (rovers, row_bits) = (self.load.rovers, (8 * usual_row + 3).max(4));
        let room = (8 * len).checked_sub(widths::ROWS_HEAD as usize)?;
        let rows = Some(room / row_bits).filter(|&it| it > 0)?;
        (room >= 8 * longest_row + widths::COUNT as usize + 2).then(|| rovers.div_ceil(rows))
    }

    fn budget_with(&self, len: usize) -> Option<Budget> {
        let (load, shape) = (self.load, self.shape);
        let piece_len = len.checked_sub(widths::BLOB_HEAD.div_ceil(8) as usize + 1)? + 1;
        let pieces = |len: usize| len.min(1) * (len + OVERHEAD).div_ceil(piece_len);
        let snapshot = Some(pieces(load.proposal_len)).filter(|it| 2 * it <= MAX_PIECES)?;
        let (bundle, state) = (pieces(load.bundle_len), pieces(load.state_len));
        let outward = pieces(ANNOUNCEMENT_LEN);
        // Turns come by luck, and frames are lost.
        let turns = |pieces: usize| 1.2 * pieces as f64 + 3.0 * libm::sqrt(pieces as f64);
        // The cells of any quorum bring a whole snapshot.
        let share = (self.reservations as f64 / quorum_of(load.rovers) as f64).min(1.0);
        // A rover has two runs for an announcement. A large fleet has no air for one that a single cell hears.
        let announcing = (0.6 * outward as f64).max(share * turns(outward) / 2.0);
        let senders = if load.shares_blobs {
            self.reservations
        } else {
            1
        };
        let has_time_for_state = load.is_roomy && state > SHORT_STATE;
        // A cell that has time for the longest proposal has that already.
        let has_time_for_orders = load.is_roomy && share < 1.0 && !self.has_many_cells();
        let beside_state = usize::from(has_time_for_state);
        let beside_snapshot = bundle * usize::from(has_time_for_orders);
        let turns = (share * turns(snapshot) + 1.2 * beside_snapshot as f64)
            .max(turns(bundle + state) + announcing * beside_state as f64)
            .max(announcing)
            * senders as f64;
        let of_one_cell = (bundle + state + outward.div_ceil(2) * beside_state)
            .max(outward.div_ceil(2))
            .max((share * snapshot as f64) as usize + beside_snapshot);
        let frames = self.frames_of_rows(len, load.usual_row, load.longest_row.max(8))?
            + shape.stations / len;
        // A snapshot also takes the turns that the rows leave over.
        let inward = (outward.max(2 * bundle + state + outward * beside_state))
            .max(snapshot.saturating_sub(frames / 4) + beside_snapshot);
        // Each wave falls on another station, so a listener has few turns for what it alone holds.
        let handing_on =
            self.crossing(0) + shape.heartbeat_slots.min(SLOTS_A_TURN) * (of_one_cell + 2);
        Some(Budget {
            piece_len,
            inward,
            outward,
            has_time_for_state,
            has_time_for_orders,
            frames,
            blobs: self.poll_slots(turns),
            rows: self.inward(frames),
            gather: self
                .inward(frames + inward)
                .max(shape.first_turns() + handing_on),
            pool: 5 * POOLERS * frames.div_ceil(FRAMES_A_POOL),
            delivery: self.crossing(outward + 2),
        })
    }

    fn spread(&mut self) -> Option<()> {
        let pieces = |proposal_len: usize, len: usize| {
            let piece_len = len.checked_sub(widths::PIECE_HEAD.div_ceil(8) as usize + 1)? + 1;
            Some((proposal_len + OVERHEAD).div_ceil(piece_len)).filter(|&it| it <= MAX_PIECES)
        };
        let launch = |len| pieces(self.load.longest_proposal(), len);
        // Each generation ends with a few sums that are no news to someone, and claims lengthen a proposal.
        let crossing =
            |pieces: usize| self.crossing(pieces + pieces / 8 + 2 * pieces.div_ceil(GENERATION));
        // Past acceptors that have died only three stations may have heard the launch, and a short
        // spread has no slack for that.
        let least = |pieces: usize| self.crossing(0) + SLOTS_A_TURN / 4 * (pieces + 2).min(12);
        let spread =
            |len| pieces(self.load.proposal_len, len).map(|it| crossing(it).max(least(it)));
        let (slots, len) = self.shortest(|len| Some(launch(len)? + spread(len)?))?;
        let launch = launch(len)?;
        self.push(Stage::Launch, launch, 8 * len as u32);
        self.push(Stage::Spread, slots - launch, 8 * len as u32);
        self.cross_again(slots - launch);
        Some(())
    }

    /// The slots and the length of a body that take the least time. Long frames waste less on heads,
    /// and short ones cross the fence sooner.
    fn shortest(&self, slots: impl Fn(usize) -> Option<usize>) -> Option<(usize, usize)> {
        let radio = self.load.radio;
        let lens = 1..=radio.max_frame_len.min(2_048).checked_sub(TAG_LEN)?;
        let choices = lens.filter_map(|len| Some((slots(len)?, len)));
        choices.min_by_key(|&(slots, len)| slots as u64 * radio.slot_ns(len + TAG_LEN))
    }

    fn push(&mut self, stage: Stage, slots: usize, bits: u32) {
        let (radio, index, last) = (self.load.radio, self.blocks.len(), self.blocks.last());
        let with_pause = |slots: usize| slots as Slot + radio.turnaround_slots - 1;
        let body_len = bits.div_ceil(8) as usize;
        self.blocks.push(Block {
            stage,
            index,
            nth: self.blocks.iter().filter(|it| it.stage == stage).count(),
            roll_call: last
                .filter(|_| !matches!(stage, Stage::RollCall | Stage::Heartbeat))
                .map_or(index, |it| it.roll_call),
            first_slot: last.map_or(0, |it| match it.stage {
                Stage::Silence => it.first_slot + 1,
                _ => it.first_slot + with_pause(it.slots),
            }),
            slots,
            body_len,
            ns: with_pause(slots) * radio.slot_ns(body_len + TAG_LEN),
        });
    }
}
