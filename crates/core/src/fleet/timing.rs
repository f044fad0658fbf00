use serde::{Deserialize, Serialize};

use crate::{Class, FenceShape, Phase, ScheduleKind, Slot, TAG_LEN, Timetable};

/// Room for a report and the widest entry that an algorithm can have.
const MIN_BODY_LEN: usize = 66;

/// The bytes of a body that are no piece, in a frame of gossip that carries a blob.
const PIECE_OVERHEAD: usize = 30;

/// What a frame of entries spends on all else.
const HEADER_LEN: usize = 24;

/// Entries have half a run, and bridges pass up to 3.7 frames for each that the entries would fill.
const BRIDGE_SLACK: f64 = 7.4;

/// A station that alone joins two crowds passes as much as this many links would.
const SHARED_STATION_LINKS: f64 = 2.4;

const BLOCK_LAPS: u64 = 8;

/// The second vote, as a share of the time that entries and the first take.
const SECOND_VOTE_PERCENT: u64 = 20;

/// A lap on apertures, where the roster's size plays no part.
const APERTURE_LAP_SLOTS: Slot = 128;

/// On apertures, a class's diameter must be at least this many hops for each range of the ground.
pub const HOPS_PER_RANGE: usize = 3;

/// On apertures, the slots that a run allows for each hop of the class's diameter.
const APERTURE_HOP_SLOTS: Slot = 132;

/// On apertures, the slots that a run allows for one frame to get through the narrowest place.
const APERTURE_CUT_SLOTS: Slot = 2_560;

/// On apertures, the shortest run. A link that few apertures serve is as slow in a fleet of any
/// size, and the entries, the proposal, the votes and the decision must each cross it.
const APERTURE_LEAST_LAPS: u64 = 768;

/// The sizes and times of a run. They depend on the [`Class`] alone, so they hide nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// The roster's size.
    pub stations: usize,
    /// The bytes in every frame, its tag included.
    pub frame_len: usize,
    /// A lap: the slots in which a station speaks once on average.
    pub lap_slots: Slot,
    /// The slots that one [`Plan`](crate::Plan) covers: a multiple of 64.
    pub block_slots: Slot,
    /// The last slot at which a station may bring in its own entry.
    pub entry_slot: Slot,
    /// Where stations begin to elect a proposer: the start of a block.
    pub rank_slot: Slot,
    /// Where it proposes its table, and the vote begins: the start of a block.
    pub vote_slot: Slot,
    /// Where its neighbours do so in its place: the start of a block.
    pub deputy_slot: Slot,
    /// The deadline: a whole number of blocks.
    pub slots_per_run: Slot,
    /// Where stations freeze and save what they hold: the start of a block.
    pub guard_slot: Slot,
    /// One slot's length.
    pub slot_ns: u64,
    /// From one run's start to the next: as many of the class's periods as one run needs.
    pub period_ns: u64,
    /// The radio's [turnaround](crate::RadioRate::turnaround_slots).
    pub turnaround_slots: u64,
    /// The phases on cells. There `frame_len`, `block_slots` and `slot_ns` are the largest of any
    /// phase on the air, and the slots that steer gossip are 0.
    pub timetable: Option<Timetable>,
}

impl Timing {
    /// The timing of a valid class.
    pub fn of(class: &Class) -> Self {
        let mut timing = match class.fence {
            Some(fence) if class.schedule == ScheduleKind::Cells => Self::phased(class, &fence),
            _ => Self::gossip(class),
        };
        let run_ns = timing.ns_at(timing.slots_per_run);
        timing.period_ns = run_ns.next_multiple_of(class.period_s * 1_000_000_000);
        timing
    }

    fn phased(class: &Class, fence: &FenceShape) -> Self {
        let timetable = Timetable::of(class, fence);
        let on_air = || timetable.phases.iter().filter(|it| it.frame_len > 0);
        let slots_per_run: Slot = timetable.phases.iter().map(Phase::slots).sum();
        Timing {
            stations: class.stations,
            frame_len: on_air().map(|it| it.frame_len).fold(0, usize::max),
            lap_slots: fence.period as Slot,
            block_slots: on_air().map(|it| it.block_slots).fold(0, Slot::max),
            entry_slot: 0,
            rank_slot: 0,
            vote_slot: 0,
            deputy_slot: 0,
            slots_per_run,
            guard_slot: slots_per_run - 1,
            slot_ns: on_air().map(|it| it.slot_ns).fold(0, u64::max),
            period_ns: 0,
            turnaround_slots: class.radio.turnaround_slots,
            timetable: Some(timetable),
        }
    }

    fn gossip(class: &Class) -> Self {
        let frame_len = body_len(class) + TAG_LEN;
        let lap_slots = match class.schedule {
            ScheduleKind::OneSpeaker | ScheduleKind::Cells => class.stations as u64,
            ScheduleKind::Aloha => (class.min_degree + class.max_degree + 2).div_ceil(2) as u64,
            ScheduleKind::Apertures => APERTURE_LAP_SLOTS,
        };
        let block_slots = (BLOCK_LAPS * lap_slots).next_multiple_of(64);
        let slot_ns = class.radio.slot_ns(frame_len);
        let laps = class
            .laps
            .unwrap_or_else(|| with_orders(class, needed_laps(class)));
        let blocks = (laps * lap_slots).div_ceil(block_slots).max(8);
        let share = |percent: u64| (blocks * percent).div_ceil(100) * block_slots;
        // On apertures the narrowest place is the limit, and only the entries queue there.
        let (rank, vote) = match class.schedule {
            ScheduleKind::Apertures => (42, 72),
            _ => (38, 50),
        };
        // Inputs on their way to the disk hold up an entry, the motion the vote, and the outcome the
        // deadline.
        let save = (class.save_ms * 1_000_000)
            .div_ceil(slot_ns)
            .next_multiple_of(block_slots);
        let entry_slot = save.max(2 * block_slots);
        let at = |percent| entry_slot - 2 * block_slots + share(percent);
        let vote_slot = at(vote);
        let guard_slot = at(100 + SECOND_VOTE_PERCENT) + save - block_slots;
        let slots_per_run = guard_slot + save;
        Timing {
            stations: class.stations,
            frame_len,
            lap_slots,
            block_slots,
            entry_slot,
            rank_slot: at(rank),
            deputy_slot: vote_slot + share(5),
            vote_slot,
            guard_slot,
            slots_per_run,
            slot_ns,
            period_ns: 0,
            turnaround_slots: class.radio.turnaround_slots,
            timetable: None,
        }
    }
}

/// As near to the best length as the radio can send. Under the least, the class is not valid.
fn body_len(class: &Class) -> usize {
    let most = class.radio.max_frame_len.saturating_sub(TAG_LEN);
    (best_body_len(class).min(most)).max(MIN_BODY_LEN + class.stations / 300)
}

/// Small frames make more laps of the same air time, which is what a deep mesh needs. So they are
/// just large enough that the narrowest place is no slower than the depth.
fn best_body_len(class: &Class) -> usize {
    match class.schedule {
        ScheduleKind::Apertures => 3 * ((36 + class.stations / 100) * (class.input_bits + 11) / 50),
        _ => HEADER_LEN + bridge_byte_laps(class).div_ceil(chain_laps(class)) as usize,
    }
}

fn needed_laps(class: &Class) -> u64 {
    let room = (body_len(class) - HEADER_LEN) as u64;
    let laps = chain_laps(class).max(bridge_byte_laps(class) / room);
    match class.schedule {
        ScheduleKind::Aloha => aloha_laps(class, laps) + 64,
        ScheduleKind::OneSpeaker | ScheduleKind::Cells => laps,
        ScheduleKind::Apertures => aperture_laps(class).max(APERTURE_LEAST_LAPS),
    }
}

/// The laps that the deepest meshes of the class need with one speaker. The factors are fitted to
/// the meshes of the `laps` benchmark.
fn chain_laps(class: &Class) -> u64 {
    let stations = class.stations as u64;
    let degree = class.max_degree.min(class.stations) as u64;
    let cut = class.min_cut.min(4) as u64;
    // A chain takes about the same time for each station whatever it is made of, so depth matters
    // only while it keeps the chain short.
    let chain = (stations * 26 / 10).min(degree * class.max_diameter as u64 * 3 / 2);
    // Each link fewer in the cut is felt more where a listener is shared by more neighbours.
    let chain = chain + chain * (4 - cut) * (45 + 2 * degree) / (250 * cut);
    // The last of a crowd to be heard, or the luck of a long chain.
    let stragglers = (19 * degree).max(27 * stations.isqrt());
    // Few links or few stations average out little luck.
    let luck = if cut < 4 || stations < 100 { 184 } else { 64 };
    chain + stragglers + luck
}

/// The laps that a run would need if a frame held one byte of entries. Each link of the narrowest
/// cut passes one frame in as many laps as its listener has neighbours. However many links a
/// cut has, they may all meet in one station.
fn bridge_byte_laps(class: &Class) -> u64 {
    let bytes = class.stations * (class.input_bits + 11) / 8;
    let frame_laps = (class.max_degree.min(class.stations) + 1) as f64
        / (class.min_cut as f64).min(SHARED_STATION_LINKS);
    (bytes as f64 * frame_laps * BRIDGE_SLACK) as u64
}

/// An order must reach the proposer before the vote. It moves more slowly than an entry, and all
/// its frames go through the narrowest place.
fn with_orders(class: &Class, laps: u64) -> u64 {
    let degree = class.max_degree.min(class.stations);
    let (percent, frame_laps) = match class.schedule {
        ScheduleKind::Apertures => (125, APERTURE_CUT_SLOTS / APERTURE_LAP_SLOTS),
        _ => (140, (degree + 1).div_ceil(class.min_cut.min(4)) as u64),
    };
    let piece_len = piece_len(body_len(class) + TAG_LEN);
    match class.order_bytes.div_ceil(piece_len) as u64 {
        0 => laps,
        frames => laps * percent / 100 + frames * frame_laps,
    }
}

/// Time for news to cross the mesh, and for every entry to get through its narrowest place.
fn aperture_laps(class: &Class) -> u64 {
    let hops = class.max_diameter.min(HOPS_PER_RANGE * class.stations) as u64;
    let frames = (class.stations * (class.input_bits + 11) / (8 * body_len(class))) as u64;
    // A few frames more, since one may take several times its share.
    (hops * APERTURE_HOP_SLOTS + (frames + 20) * APERTURE_CUT_SLOTS) / APERTURE_LAP_SLOTS
}

/// What `laps` of one speaker come to under `aloha`, where a listener hears more frames in a lap
/// the more neighbours it has.
fn aloha_laps(class: &Class, laps: u64) -> u64 {
    laps * 8 / (4 + class.max_degree.min(24) as u64)
}

pub(crate) fn piece_len(frame_len: usize) -> usize {
    frame_len - TAG_LEN - PIECE_OVERHEAD
}
