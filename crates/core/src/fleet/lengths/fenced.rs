//! How long each phase of a run on the fence is. `docs/air-time.md` has the reasons and the floors.

use super::frames::{
    self, BARE_LEN, COUNT_HEADER_LEN, LOAD_HEADER_BITS, NAMING_LEN, PIECE_HEADER_LEN,
};
use super::room::{MAX_RESULT_LEN, bundle_room};
use crate::fleet::timetable::{PASSES, ROLL_CALL_PERIODS, ROUNDS, ceiling, greeting_slots};
use crate::wire::blob::{GENERATION, MAX_PIECES, OVERHEAD};
use crate::{Class, ContestLaw, FenceShape, LEARNABLE_RUNS, Phase, PhaseKind, TAG_LEN, Timetable};

/// The shortest piece of a blob. An announcement's symbols need as much.
const LEAST_PIECE_LEN: usize = 32;

/// The room for an announcement in a cell's parcels, and in a relay's last turn. One that retires a
/// rover then takes two or three runs to hand over.
const NOTICE_LEN: usize = 208;

/// The bits that say whose an entry is on its way to the root, or which relay is up.
const KEY_BITS: usize = 8;

/// The bits that the entries of one frame share.
const SHAPE_BITS: usize = 64;

/// The runs in which a single cell can hand the book back.
const RUNS_A_BOOK: usize = 3;

/// With 5% of the relays down, one camp in forty has a single cell, and most have three or four. Many
/// camps average out to this, and one with a single cell takes both passes. A fleet that is one
/// camp must do with one in each.
const CELLS_IN_REACH: f64 = 1.8;

/// The periods in a block of the first spread. A rover sleeps from the block after it has the motion.
const SPREAD_BLOCK_PERIODS: usize = 2;

/// How much time the phases have beyond their usual load.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Room {
    /// That which sets a fleet's period. To change it would renumber the runs of some fleets.
    Least,
    /// Time for poor links, for a long result in each run, and for an announcement beside any orders.
    Ample,
}

struct Sizes<'a> {
    room: Room,
    class: &'a Class,
    fence: &'a FenceShape,
    rovers: usize,
    /// The periods that news is expected to take between the centre and the farthest relay.
    crossing: usize,
}

/// A rover gets `entry_ms` to save its entry, and `save_ms` for each later save.
pub(crate) fn timetable(
    class: &Class,
    fence: &FenceShape,
    room: Room,
    [entry_ms, save_ms]: [u64; 2],
) -> Timetable {
    // Twice the crossing allows for a fifth of all frames lost, where relays are down too.
    let crossing = fence.crossing * if room == Room::Ample { 2 } else { 1 };
    let sizes = Sizes {
        room,
        class,
        fence,
        rovers: class.rovers().max(1),
        crossing: crossing.div_ceil(fence.period),
    };
    let (period, colours) = (fence.period, fence.colours);
    // A phase that only floods has no other slack, and the crossing deviates by about its root.
    let slow_crossing = (crossing + crossing.isqrt()).div_ceil(period);
    let silence = |ms: u64| Phase {
        kind: PhaseKind::Silence,
        blocks: 1,
        block_slots: 1,
        frame_len: 0,
        slot_ns: ms * 1_000_000,
    };
    // A rover's next plan waits for the last frame of a roll call or an echo.
    let pause = class.radio.turnaround_slots as usize - 1;
    let roll_call = sizes.phase(
        PhaseKind::RollCall,
        [1, ROLL_CALL_PERIODS * period + pause],
        frames::roll_call_len(fence.roll_len),
    );
    let [parcels, gather, spread] =
        sizes.shortest(PIECE_HEADER_LEN, sizes.least_piece_len(), Sizes::table);
    let [count] = sizes.shortest(COUNT_HEADER_LEN, 1, Sizes::count);
    // A fleet so large that it crowds every cell is not held to a smaller bound of its class.
    let spread_out = sizes.rovers * fence.colours * 2 / fence.relays;
    let crowd = (class.max_degree + 1).max(spread_out).min(sizes.rovers);
    let contests = PASSES * sizes.pass_blocks(crowd);
    // A run may need every vote, so a cell has as many seats as it has time to give.
    let seats = (contests as f64 * sizes.frames_a_block(crowd)) as usize;
    let seats = seats.min(sizes.rovers);
    let poll = |kind| sizes.phase(kind, [1, sizes.poll_slots(seats)], BARE_LEN);
    let phases = [
        silence(entry_ms),
        // The name goes on spreading in the roll call.
        sizes.turns(PhaseKind::Naming, slow_crossing, NAMING_LEN),
        roll_call,
        sizes.phase(
            PhaseKind::Entries,
            [contests, (ROUNDS + 1) * colours + pause],
            frames::entry_len(class.entry_bits, seats),
        ),
        parcels,
        gather,
        spread,
        // A second attempt, under another root, is for the relays that the first has left with no motion.
        sizes.turns(
            PhaseKind::Naming,
            slow_crossing + ROLL_CALL_PERIODS / 2,
            NAMING_LEN,
        ),
        gather,
        Phase {
            blocks: 1,
            block_slots: spread.slots(),
            ..spread
        },
        roll_call,
        poll(PhaseKind::Endorsements),
        Phase {
            kind: PhaseKind::Canvass,
            ..count
        },
        sizes.turns(PhaseKind::Certificate, slow_crossing, BARE_LEN),
        silence(save_ms),
        roll_call,
        poll(PhaseKind::Votes),
        count,
        sizes.turns(PhaseKind::Decision, slow_crossing, BARE_LEN),
        sizes.turns(PhaseKind::Notice, 1, sizes.notice_len()),
        silence(save_ms),
    ];
    Timetable::new(phases, fence, crowd, seats)
}

impl Sizes<'_> {
    fn phase(&self, kind: PhaseKind, [blocks, block_slots]: [usize; 2], body_len: usize) -> Phase {
        Phase {
            kind,
            blocks: blocks as u64,
            block_slots: block_slots as u64,
            frame_len: body_len + TAG_LEN,
            slot_ns: self.class.radio.slot_ns(body_len + TAG_LEN),
        }
    }

    fn turns(&self, kind: PhaseKind, periods: usize, body_len: usize) -> Phase {
        self.phase(kind, [1, periods * self.fence.period], body_len)
    }

    /// The phases for whichever load of a frame makes them shortest. Long frames waste less on
    /// headers, and short ones cross the fence sooner.
    fn shortest<const N: usize>(
        &self,
        header_len: usize,
        least: usize,
        phases: impl Fn(&Self, usize) -> [Phase; N],
    ) -> [Phase; N] {
        let most = (self.class.radio.max_frame_len).saturating_sub(TAG_LEN + header_len);
        let choices = (least..=most.clamp(least, 1_024)).map(|len| phases(self, len));
        let shortest = choices.min_by_key(|phases| phases.iter().map(Phase::ns).sum::<u64>());
        shortest.expect("there is a choice")
    }

    fn notice_len(&self) -> usize {
        NOTICE_LEN.min(self.class.radio.max_frame_len.saturating_sub(TAG_LEN))
    }

    fn least_piece_len(&self) -> usize {
        let longest_motion = 2 * self.class.motion_room() + OVERHEAD;
        let entry_len = self.class.entry_bits.div_ceil(8);
        (longest_motion.div_ceil(MAX_PIECES).max(entry_len)).max(LEAST_PIECE_LEN)
    }

    /// A few relays that are down leave one to carry everything, at a frame a period.
    fn table(&self, piece_len: usize) -> [Phase; 3] {
        let (class, body_len) = (self.class, PIECE_HEADER_LEN + piece_len);
        let pieces = |bytes: usize| (bytes + OVERHEAD).div_ceil(piece_len);
        // Each generation ends with a few sums that are no news to someone.
        let sums = |pieces: usize| pieces + 2 * pieces.div_ceil(GENERATION);
        let pieces_of_any = |bytes, len| if bytes == 0 { 0 } else { pieces(len) };
        let bundle = pieces_of_any(class.order_bytes, bundle_room(class.order_bytes));
        let state = pieces_of_any(class.state_bytes, class.state_bytes);
        let motion = pieces(class.motion_room());
        let mut parcels = bundle.max(motion.div_ceil(RUNS_A_BOOK));
        // Every rover may be beyond that one relay, each with its longest entry.
        let room = 8 * body_len - LOAD_HEADER_BITS as usize - SHAPE_BITS;
        let entries = (self.rovers).div_ceil((room / (class.entry_bits + KEY_BITS)).max(1));
        let relays = ((self.fence.relays + self.fence.spares) * KEY_BITS).div_ceil(room);
        let gather = entries + relays + 2 * bundle + sums(state) + self.crossing;
        // Relays forget one result in each run, so its two gathers should pass on the longest.
        let gather = gather.max(match self.room {
            Room::Least => pieces(MAX_RESULT_LEN).div_ceil(LEARNABLE_RUNS as usize / 2),
            Room::Ample => sums(pieces(MAX_RESULT_LEN)).div_ceil(2),
        });
        let parcel_len = body_len.max(self.notice_len().div_ceil(parcels));
        // Drawn polls have turns left over for an announcement.
        if self.room == Room::Ample && bundle > 0 && self.fence.listener_spares == 0 {
            parcels = parcels.max(bundle + self.notice_len().div_ceil(parcel_len));
        }
        let spread = [
            (sums(motion) + self.crossing).div_ceil(SPREAD_BLOCK_PERIODS) + 1,
            SPREAD_BLOCK_PERIODS * self.fence.period,
        ];
        [
            self.phase(
                PhaseKind::Parcels,
                [1, self.poll_slots(parcels) + greeting_slots(self.fence)],
                parcel_len,
            ),
            self.turns(PhaseKind::Gather, gather, body_len),
            self.phase(PhaseKind::Spread, spread, body_len),
        ]
    }

    fn count(&self, window_len: usize) -> [Phase; 1] {
        let periods = self.rovers.div_ceil(8 * window_len) + 1 + self.crossing;
        [self.turns(PhaseKind::Count, periods, COUNT_HEADER_LEN + window_len)]
    }

    /// The slots in which each cell has so many turns. Drawn turns vary in length, and the last one is
    /// missed in fewer than one poll in 10,000.
    fn poll_slots(&self, turns: usize) -> usize {
        let rounds = match self.fence.listener_spares {
            0 => 2 * turns,
            spares => (2 + spares) * (turns + (16 * turns).isqrt() + 4),
        };
        rounds * self.fence.colours
    }

    fn frames_a_block(&self, crowd: usize) -> f64 {
        let rounds = match self.fence.listener_spares {
            0 => ContestLaw::rounds_a_frame(self.rovers, ceiling(crowd, 0.5)),
            spares => ContestLaw::rounds_a_frame(self.rovers + 1 + spares, 1.0) - 1.0,
        };
        ROUNDS as f64 / rounds
    }

    /// Time for a crowd on one spot, and for the last of it to be unlucky.
    fn pass_blocks(&self, crowd: usize) -> usize {
        // Each spare wins as many contests as the last rover that is left.
        let to_spares = self.fence.listener_spares as f64 * (1.0 + libm::log(crowd as f64));
        let frames = crowd as f64 + 2.0 * libm::sqrt(crowd as f64) + 8.0 + to_spares;
        let cells = CELLS_IN_REACH - (CELLS_IN_REACH - 1.0) * crowd as f64 / self.rovers as f64;
        let blocks = frames / (cells * self.frames_a_block(crowd));
        libm::ceil(blocks) as usize + 1
    }
}
