//! How long the frames and the run of rovers alone are.

use crate::{Class, MAX_FIELDS, ScheduleKind, Slot, TAG_LEN};

/// Room for a report and a few entries of the census.
const MIN_BODY_LEN: usize = 66;

/// What a frame with one entry takes beyond the class's `entry_bits`: 134 bits for the report, the
/// id and an empty sample, and up to 5 for each of the 18 numbers, which state their widths.
const LONE_ENTRY_OVERHEAD_BITS: usize = 134 + WIDTH_BITS * 18;
const WIDTH_BITS: usize = 5;

/// The most that a claim gains in a frame, where its counts have fixed widths.
const CLAIM_OVERHEAD_BITS: usize = 80;

/// The bytes of a body that are no piece, in a frame of gossip that carries a blob.
const PIECE_OVERHEAD: usize = 30;

/// What a frame of entries spends on all else.
const HEADER_LEN: usize = 24;

/// Entries have half a run, and bridges pass up to 3.7 frames for each that the entries would fill.
const BRIDGE_SLACK: f64 = 7.4;

/// A station that alone joins two crowds passes as much as this many links would.
const SHARED_STATION_LINKS: f64 = 2.4;

/// A lap on apertures, where the roster's size plays no part.
pub(crate) const APERTURE_LAP_SLOTS: Slot = 128;

/// On apertures, a class's diameter must be at least this many hops for each range of the ground.
pub const HOPS_PER_RANGE: usize = 3;

/// On apertures, the slots that a run allows for each hop of the class's diameter.
const APERTURE_HOP_SLOTS: Slot = 132;

/// On apertures, the slots that a run allows for one frame to get through the narrowest place.
const APERTURE_CUT_SLOTS: Slot = 2_560;

/// On apertures, the shortest run. A link that few apertures serve is as slow in a fleet of any
/// size, and the entries, the nomination, the votes and the decision must each cross it.
const APERTURE_LEAST_LAPS: u64 = 768;

/// As near to the best length as the radio can send. Under the least, the class is not valid.
pub(crate) fn body_len(class: &Class) -> usize {
    let most = class.radio.max_frame_len.saturating_sub(TAG_LEN);
    let widest_entry = (class.entry_bits + LONE_ENTRY_OVERHEAD_BITS).div_ceil(8);
    let least = widest_entry.max(MIN_BODY_LEN + class.stations / 300);
    best_body_len(class).min(most).max(least)
}

/// The bits of an entry of so many `fields` that fit a frame with any claim. Unless they are many, that is far more than
/// the class's `entry_bits`.
pub(crate) fn claimant_room(frame_len: usize, fields: usize) -> usize {
    let unstated = WIDTH_BITS * (MAX_FIELDS - fields);
    8 * (frame_len - TAG_LEN) + unstated - LONE_ENTRY_OVERHEAD_BITS - CLAIM_OVERHEAD_BITS
}

/// Small frames make more laps of the same air time, which is what a deep mesh needs. So they are
/// just large enough that the narrowest place is no slower than the depth.
fn best_body_len(class: &Class) -> usize {
    match class.schedule {
        ScheduleKind::Apertures => 3 * ((36 + class.stations / 100) * (class.input_bits + 11) / 50),
        _ => HEADER_LEN + bridge_byte_laps(class).div_ceil(chain_laps(class)) as usize,
    }
}

pub(crate) fn needed_laps(class: &Class) -> u64 {
    let room = (body_len(class) - HEADER_LEN) as u64;
    let laps = chain_laps(class).max(bridge_byte_laps(class) / room);
    match class.schedule {
        ScheduleKind::Aloha => aloha_laps(class, laps) + 64,
        ScheduleKind::OneSpeaker | ScheduleKind::Cells => laps,
        ScheduleKind::Apertures => aperture_laps(class).max(APERTURE_LEAST_LAPS),
    }
}

/// Where the election begins, where the votes do, and where they end, in hundredths of `laps`.
pub(crate) fn stage_percents(class: &Class, laps: u64) -> [u64; 3] {
    match class.schedule {
        // Only the entries queue at the narrowest place. The votes of a long run need less of it, but
        // never fewer laps than those of the shortest.
        ScheduleKind::Apertures => [
            42,
            72,
            72 + (48 * APERTURE_LEAST_LAPS).div_ceil(laps).clamp(28, 48),
        ],
        _ => [38, 50, 120],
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
pub(crate) fn with_orders(class: &Class, laps: u64) -> u64 {
    let percent = match class.schedule {
        _ if class.order_bytes == 0 => 100,
        ScheduleKind::Apertures => 125,
        _ => 140,
    };
    laps * percent / 100 + laps_through_the_cut(class, class.order_bytes)
}

/// A rover that has missed a run fetches the state with the proposal, and may be beyond the narrowest
/// place. It can start only once the proposal is proposed.
pub(crate) fn state_laps(class: &Class) -> u64 {
    laps_through_the_cut(class, class.state_bytes)
}

fn laps_through_the_cut(class: &Class, bytes: usize) -> u64 {
    let degree = class.max_degree.min(class.stations);
    let frame_laps = match class.schedule {
        ScheduleKind::Apertures => APERTURE_CUT_SLOTS / APERTURE_LAP_SLOTS,
        _ => (degree + 1).div_ceil(class.min_cut.min(4)) as u64,
    };
    bytes.div_ceil(piece_len(body_len(class) + TAG_LEN)) as u64 * frame_laps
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
