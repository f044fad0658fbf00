//! How many slots each phase needs, and how long its frames should be.

use super::law::Law;
use super::load::{ANNOUNCEMENT_LEN, Load};
use super::pool::POOL_SLOTS;
use super::shape::Shape;
use super::waves::{BEST_PACE, CYCLE};
use crate::fence::frames::{Gathered, Piece, RowList, row_room};
use crate::wire::SHORT_TAG_LEN;
use crate::wire::blob::{GENERATION, MAX_PIECES, OVERHEAD};
use crate::{RowSize, quorum_of};

/// A crossing has so many slots for each hop of a wave, for each frame of its load, and beyond those.
/// With nothing lost a hop would take one, and a frame 2.4.
pub(super) const SLOTS_A_HOP: usize = 2;
const SLOTS_A_FRAME: f64 = 4.5;
const SPARE_SLOTS: usize = 24;

/// In a quick play a frame has so many slots more than at the waves' pace, since a tenth of all are lost. Inward,
/// rows are not coded, and both sides share the root's ear.
const OUTWARD: f64 = 0.65;
const INWARD: f64 = 1.7;
const QUICK_SPARE_SLOTS: usize = 13;

/// The waves that go through the centre give each side of the root a full share of its ear, so a frame costs only so
/// many slots more for lost frames and their repeats. But on one side rows go against them, which takes more a hop.
const THROUGH: f64 = 0.75;
const AGAINST_THE_WAVES: usize = 2;

/// With no more frames of rows than this, a gather's time is set by its blobs, which hops hold up more than pace does.
const FEW_FRAMES: usize = CYCLE / 4;

/// A gather of up to so many frames keeps the time that the other waves would need. That holds the longer rows of a
/// first run, even if all stand on one side of the root.
const SHORT_GATHER: usize = 2 * CYCLE;

/// A detour gives a fifth of all slots to the guard that bridges a flood, and a frame in five that it sends or is
/// sent is lost. So a frame of the exchange's full play has so many slots more than those of any crossing.
const PAST_A_FLOOD: f64 = 2.0;

/// In the exchange, a generation falls due so many slots later with each hop, inward and outward. Against the waves a
/// hop takes four. At twice that, far rows catch up with near ones, so a stolen relay cannot tell them by their time.
pub(super) const FRONT_SLOTS_A_HOP: [usize; 2] = [8, 3];

/// Rows fall due so slowly that a far one catches up, even if it has waited for a turn. At 2 slots a hop
/// a stolen relay could tell it from a near one.
const DUE_SLOTS_A_HOP: usize = 3;
pub(super) const DUE_SLOTS_A_FRAME: usize = 3;

/// With a longer turnaround, relays send much again before they can know that a neighbour has sent it.
const QUICK_SLOTS: usize = 12;

/// The root misses a few rows in a hundred. The pool has one set of turns for so many frames of them.
const FRAMES_A_POOL: usize = 64;

/// From one of a station's turns in the waves to its next.
const SLOTS_A_TURN: usize = 32;

/// A text of up to so many bytes has time to pass where few stations carry it, however short its pieces are.
const SHORT_TEXT_LEN: usize = 1_500;

/// So many urgent orders from one camp pass in two runs, if each has so many bytes with its seal.
const URGENT_ORDERS: usize = 20;
const URGENT_LEN: usize = 130;

/// Enough for what travels of a theft, even as a fleet's first change.
const THEFT_LEN: usize = 950;

/// A state that takes two runs, or by ill luck three, leaves the rows of four waiting in the proposal. That has room
/// for one row of each rover, and so for these if a crowd is no more than one in so many.
const CAMPS_THAT_SHARE_A_STATE: usize = 5;

/// The pieces of a short state, such as the receipts of a few orders.
pub(crate) const SHORT_STATE: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Sizing {
    pub shape: Shape,
    pub load: Load,
    /// Those of a cell.
    pub reservations: usize,
}

/// The lengths of the blocks that carry blobs, for one length of frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Budget {
    pub piece_len: usize,
    /// The pieces that a gather and a delivery have time for.
    pub inward: usize,
    pub outward: usize,
    /// The bytes of an announcement that go from a rover to every station in one run.
    pub announced: usize,
    /// The pieces that a relay's copy of the snapshot is padded to.
    pub replica: usize,
    /// Whether a long state has time beside an announcement.
    pub has_time_for_state: bool,
    /// While no more rovers than this are on, a state may take several runs to arrive.
    pub few_rovers: usize,
    /// The frames that hold every rover's row.
    pub(super) frames: usize,
    /// Whether their quick play takes the waves that go through the centre.
    pub(super) goes_through: bool,
    /// The slots of each block, and those of the gather in which rows go first.
    pub(super) blobs: usize,
    /// Two are for the quick play and the full one.
    pub(super) rows: [usize; 2],
    /// Those of its full play in which a relay's snapshot is repeated near the root, and in which it may go at all.
    pub fetch: [usize; 2],
    pub(super) gather: [usize; 2],
    pub(super) pool: usize,
    pub(super) delivery: usize,
}

#[derive(Clone, Copy)]
pub(super) struct SpreadSize {
    pub piece_len: usize,
    /// Those of every proposal, and so the slots of a launch.
    pub pieces: usize,
    /// Of the quick play, and of the full one.
    pub slots: [usize; 2],
}

impl Sizing {
    pub fn new(shape: Shape, load: Load) -> Sizing {
        Sizing {
            shape,
            load,
            reservations: load.crowd.min(load.rovers),
        }
    }

    /// The raises have given it a start.
    pub fn naming_slots(&self) -> usize {
        self.flood() - SLOTS_A_TURN / 2
    }

    /// One word needs no detour, but only a round in which the guard beside a flood has a turn.
    pub fn decision_slots(&self) -> usize {
        self.flood() + self.shape.heartbeat_slots.min(CYCLE) * usize::from(self.load.crosses_twice)
    }

    /// Each station has a slot of its own, and then so many `bitmaps` cross the fence as one word does.
    pub fn tally_slots(&self, bitmaps: usize) -> usize {
        self.quick_tally_slots(bitmaps) + self.decision_slots() - self.flood()
    }

    /// The same with no time to pass a flood.
    pub fn quick_tally_slots(&self, bitmaps: usize) -> usize {
        let more = SLOTS_A_FRAME * (bitmaps - 1) as f64;
        self.shape.heartbeat_slots + self.flood() + more as usize
    }

    /// The quickest bodies for blobs, and for the proposal.
    pub fn body_lens(&self) -> Option<[usize; 2]> {
        let play = usize::from(!self.load.crosses_twice);
        let blobs = |it: Budget| it.blobs + it.gather[play] + it.pool + it.delivery;
        let spread = |it: SpreadSize| (1 + play) * it.pieces + it.slots[play];
        Some([
            self.quickest(|len| self.budget_with(len).map(blobs))?,
            self.quickest(|len| self.spread_with(len).map(spread))?,
        ])
    }

    /// The slots in which one word finds a way round any hop that fails.
    pub fn flood(&self) -> usize {
        3 * self.shape.crossing / 2 + SLOTS_A_TURN
    }

    pub fn lap(&self) -> usize {
        self.shape.heartbeat_slots + self.flood()
    }

    /// The slots in which so many frames cross the fence.
    fn crossing(&self, frames: usize) -> usize {
        // On rough ground waves jam each other, and miss more hops.
        let slots = 2.1 * CYCLE as f64 / self.shape.pace as f64;
        let slots = slots.clamp(SLOTS_A_FRAME, 2.0 * SLOTS_A_FRAME);
        SLOTS_A_HOP * self.shape.crossing
            + (slots * frames as f64) as usize
            + self.lag(frames)
            + SPARE_SLOTS
    }

    /// The same with no fault but lost frames and a few stations down, which cost each frame so many slots `more`.
    fn quick_crossing(&self, frames: usize, more: f64) -> usize {
        let slots = 2.0 * CYCLE as f64 / self.shape.pace.min(BEST_PACE) as f64 + more;
        // With a turnaround of over two slots, a speaker often has not yet heard what its neighbours have passed on.
        let slots = slots * (1.0 + 0.2 * (self.load.radio.turnaround_slots.clamp(2, 5) - 2) as f64);
        let slots = (slots.min(2.0 * SLOTS_A_FRAME) * frames as f64) as usize;
        SLOTS_A_HOP * self.shape.crossing + slots + self.lag(frames) + QUICK_SPARE_SLOTS
    }

    /// Those of both plays toward the root, the quick one first. The last row must fall due there with time to spare.
    fn inward(&self, frames: usize, goes_through: bool) -> [usize; 2] {
        let due = self.due_hops(goes_through) + DUE_SLOTS_A_FRAME * frames + self.lag(frames);
        let quick = match goes_through && frames > SHORT_GATHER {
            true => self.quick_crossing(frames, THROUGH) + AGAINST_THE_WAVES * self.shape.crossing,
            false => self.quick_crossing(frames, INWARD),
        };
        let quick = quick.max(due + QUICK_SPARE_SLOTS);
        // A retry keeps to the waves that detours are laid for.
        let least = quick.max(self.quick_crossing(frames, INWARD));
        let full = self.crossing(frames).max(due + SPARE_SLOTS).max(least);
        [quick, full].map(|it| self.shape.first_turns() + it)
    }

    /// The slots by which a row falls due later at the root than at the fence's far end.
    pub fn due_hops(&self, goes_through: bool) -> usize {
        let slots =
            DUE_SLOTS_A_HOP.max((SLOTS_A_HOP + AGAINST_THE_WAVES) * usize::from(goes_through));
        slots * self.shape.crossing
    }

    /// The slots that so many frames lose to a slow turnaround.
    fn lag(&self, frames: usize) -> usize {
        (self.load.radio.turnaround_slots as usize).saturating_sub(QUICK_SLOTS) / 2 * frames
    }

    /// The slots in which each cell has so many turns on average.
    fn poll_slots(&self, turns: f64) -> usize {
        let rounds = turns * Law::poll(self.shape.callers as u32).slots_a_frame();
        libm::ceil(rounds) as usize * self.shape.colours
    }

    /// The frames of `len` bytes that hold every rover's row, since all may be on one side of the root.
    fn frames_of_rows(&self, len: usize) -> Option<usize> {
        let least_room = RowList::least_room(self.load.longest_row.max(8));
        let room = row_room(len).filter(|&it| it >= least_room)?;
        let rows = Some(room / RowList::usual_bits(self.load.usual_row)).filter(|&it| it > 0)?;
        Some(self.load.rovers.div_ceil(rows))
    }

    pub fn budget_with(&self, len: usize) -> Option<Budget> {
        let (load, shape) = (self.load, self.shape);
        let piece_len = Gathered::piece_len(len)?;
        let pieces = |len: usize| len.min(1) * (len + OVERHEAD).div_ceil(piece_len);
        let replica = Some(pieces(load.longest_proposal())).filter(|it| 2 * it <= MAX_PIECES)?;
        let (bundle, state) = (pieces(load.bundle_len), pieces(load.state_len));
        let outward = pieces(ANNOUNCEMENT_LEN);
        // Turns come by luck, and frames are lost.
        let turns = |pieces: usize| 1.2 * pieces as f64 + 3.0 * libm::sqrt(pieces as f64);
        // The share of half the fleet that one cell may have.
        let share = (self.reservations as f64 / quorum_of(load.rovers) as f64).min(1.0);
        // A rover has two runs for an announcement. A large fleet has no air for one that a single cell hears.
        let announced = match load.has_time_for_thefts {
            true => THEFT_LEN,
            false => ANNOUNCEMENT_LEN / 2,
        };
        let announcing = 1.2 * (outward * announced) as f64 / ANNOUNCEMENT_LEN as f64;
        let announcing = announcing.max(share * turns(outward) / 2.0);
        let senders = if load.shares_blobs {
            self.reservations
        } else {
            1
        };
        let has_time_for_state = load.is_roomy && state > SHORT_STATE;
        let beside_state = usize::from(has_time_for_state);
        let urgent = usize::from(load.has_time_for_urgent)
            * URGENT_ORDERS.min(load.rovers)
            * pieces(URGENT_LEN);
        // Every rover holds the state, and sums from different cells add up. So the two cells that most places have
        // bring it in one run, and one cell in two.
        let shares_state =
            has_time_for_state && load.rovers >= CAMPS_THAT_SHARE_A_STATE * self.reservations;
        let (turns, of_one_cell) = match shares_state {
            true => (
                (turns(bundle) + 1.2 * state as f64 / 2.0).max(2.0 * announcing),
                bundle + state.div_ceil(2),
            ),
            false => (
                (turns(bundle + state) + announcing * beside_state as f64).max(announcing),
                bundle + state + outward.div_ceil(2) * beside_state,
            ),
        };
        let turns = (turns * senders as f64).max(0.8 * urgent as f64);
        let of_one_cell = of_one_cell.max(outward.div_ceil(2));
        let crowd = self.frames_of_rows(len)? * self.reservations / load.rovers;
        let of_one_cell = of_one_cell.max(crowd * usize::from(load.row_size == RowSize::Full));
        let frames = self.frames_of_rows(len)? + shape.stations / len;
        let gain = (INWARD - THROUGH) * frames as f64;
        let goes_through = load.crosses_twice
            && frames > FEW_FRAMES
            && gain > (AGAINST_THE_WAVES * shape.crossing) as f64;
        let inward = outward.max(2 * bundle + state + outward * beside_state);
        // A snapshot that the acceptors lack goes first, also in the quick play. The rows have what follows.
        let fetch = self.inward(replica, false)[1];
        let is_full = load.row_size == RowSize::Full;
        let has_time = !load.fetch_displaces_rows && (is_full || !load.crosses_twice);
        let after_fetch = self.crossing(frames) * usize::from(has_time);
        // Each wave falls on another station, so a listener has few turns for what it alone holds.
        let handing_on = |turns: usize| {
            shape.first_turns() + self.crossing(0) + shape.heartbeat_slots.min(SLOTS_A_TURN) * turns
        };
        let [quick, full] = self.inward(frames + inward.max(2 * urgent), goes_through);
        let gather = [
            quick.max(handing_on(of_one_cell - 1)),
            full.max(fetch + after_fetch)
                .max(handing_on(of_one_cell + 2)),
        ];
        Some(Budget {
            piece_len,
            inward,
            outward,
            announced,
            replica,
            has_time_for_state,
            few_rovers: load.rovers / CAMPS_THAT_SHARE_A_STATE * usize::from(shares_state),
            frames,
            goes_through,
            blobs: self.poll_slots(turns),
            rows: self.inward(frames, goes_through),
            gather,
            fetch: [fetch, gather[1] - after_fetch],
            pool: POOL_SLOTS * frames.div_ceil(FRAMES_A_POOL),
            delivery: match load.crosses_twice {
                true => self.quick_crossing(outward + 2, OUTWARD),
                false => self.crossing(outward + 2),
            },
        })
    }

    /// Those of both plays of an exchange of so many `frames`, the quick one first.
    pub fn exchange_slots(&self, frames: usize, rows_a_frame: usize) -> [usize; 2] {
        let fronts = FRONT_SLOTS_A_HOP.iter().sum::<usize>() * self.shape.crossing;
        let turns = self.reservations.div_ceil(rows_a_frame) + 2;
        let handing_on = self.shape.heartbeat_slots.min(SLOTS_A_TURN) * turns + SPARE_SLOTS;
        let quick = self.quick_crossing(frames, OUTWARD).max(handing_on);
        let full = self.crossing(frames) + (PAST_A_FLOOD * frames as f64) as usize;
        // A retry follows a fault, which may have left a crowd's listener fewer turns.
        let least = quick + quick / 2 * usize::from(self.load.crosses_twice);
        [fronts + quick, fronts + full.max(least)]
    }

    pub fn spread_with(&self, len: usize) -> Option<SpreadSize> {
        let piece_len = Piece::piece_len(len)?;
        let pieces = (self.load.longest_text(self.shape.stations) + OVERHEAD).div_ceil(piece_len);
        // Each generation ends with a few sums that are no news to someone.
        let frames = pieces + 2 * pieces.div_ceil(GENERATION);
        let quick = self.quick_crossing(frames, OUTWARD);
        // Past acceptors that have died only three stations may have heard the launch, and a short
        // spread has no slack for that.
        let few = (SHORT_TEXT_LEN / piece_len).max(12);
        let least = self.crossing(0) + SLOTS_A_TURN / 4 * (pieces + 2).min(few);
        (pieces <= MAX_PIECES).then_some(SpreadSize {
            piece_len,
            pieces,
            slots: [quick, self.crossing(frames).max(least).max(quick)],
        })
    }

    /// The length of a body whose `slots` take the least time. Long frames waste less on heads, and short
    /// ones cross the fence sooner.
    fn quickest(&self, slots: impl Fn(usize) -> Option<usize>) -> Option<usize> {
        let radio = self.load.radio;
        let lens = 1..=radio.max_frame_len.min(2_048).checked_sub(SHORT_TAG_LEN)?;
        let timed = |len| Some((slots(len)? as u64 * radio.slot_ns(len + SHORT_TAG_LEN), len));
        lens.filter_map(timed).min().map(|(_, len)| len)
    }
}
