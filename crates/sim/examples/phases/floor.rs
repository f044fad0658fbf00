//! The least time that each phase could take, with no failure, no loss and no header but the tag.

use quiet_mesh_core::{Class, PhaseKind, TAG_LEN, Timing};

/// A frame can follow another along a line of relays this many slots behind.
const SPACING: f64 = 3.0;

/// The share of a cell's slots in which one of a crowd is heard alone, by the best law that hides it.
const CONTEST_SUCCESS: f64 = 0.18;

pub fn print(class: &Class) {
    let fence = class.fence.expect("the scenario has a fence");
    println!("{fence:?}\nphase      slots  frame       ms  floor ms");
    let (mut air_ms, mut floor_ms) = (0.0, 0.0);
    for phase in Timing::of(class)
        .phases()
        .filter(|it| it.kind != PhaseKind::Silence)
    {
        let (ms, floor) = (phase.ns() as f64 / 1e6, floor_ns(class, phase.kind) / 1e6);
        let (kind, slots) = (format!("{:?}", phase.kind), phase.slots());
        println!(
            "{kind:<9} {slots:>6} {:>6} {ms:>8.1} {floor:>9.1}",
            phase.frame_len
        );
        (air_ms, floor_ms) = (air_ms + ms, floor_ms + floor);
    }
    println!("{:<23} {air_ms:>8.1} {floor_ms:>9.1}", "air");
}

fn floor_ns(class: &Class, phase: PhaseKind) -> f64 {
    let fence = class.fence.expect("the scenario has a fence");
    let (rovers, sweep) = (class.stations - fence.relays, fence.sweep as f64);
    let slot_ns = |len: usize| class.radio.slot_ns(TAG_LEN + len) as f64;
    let pipeline = |bytes: usize| {
        let time = |len| (sweep + SPACING * (bytes.div_ceil(len) - 1) as f64) * slot_ns(len);
        (1..=class.radio.max_frame_len - TAG_LEN)
            .map(time)
            .fold(f64::MAX, f64::min)
    };
    let (crowd, table_len) = (
        class.max_degree.min(rovers) as f64,
        rovers * class.input_bits / 8,
    );
    match phase {
        PhaseKind::Naming | PhaseKind::Decision => pipeline(1),
        PhaseKind::RollCall => 2.0 * fence.period as f64 * slot_ns(fence.roll_len / 8),
        PhaseKind::Entries => crowd / CONTEST_SUCCESS * slot_ns(class.input_bits / 8 + 2),
        // All the rovers may be on one side of the root.
        PhaseKind::Gather | PhaseKind::Spread => pipeline(table_len),
        PhaseKind::Votes => 2.0 * crowd * slot_ns(0),
        PhaseKind::Count => pipeline(rovers.div_ceil(8)),
        _ => 0.0,
    }
}
