//! The least time that each phase could take, with no loss and no header but the tag.

use quiet_mesh_core::{Class, ContestLaw, PhaseKind, TAG_LEN, Timing};

/// What failures have left of the fence, at its worst place.
struct Worst {
    /// The slots from one frame of the table to the next.
    spacing: f64,
    /// The slots from one of a camp's rounds to the next.
    stride: f64,
}

pub fn print(class: &Class) {
    let fence = class.fence.expect("the scenario has a fence");
    // A frame can follow another along a line of relays three slots behind.
    let whole = Worst {
        spacing: 3.0,
        stride: 1.0,
    };
    let one_left = Worst {
        spacing: fence.period as f64,
        stride: fence.colours as f64,
    };
    println!(
        "{fence:?}\nphase         slots  frame       ms  floor ms  with one relay and one cell left"
    );
    let (timing, mut air) = (Timing::of(class), [0.0; 3]);
    let row = |name: String, [ms, floor, narrow]: [f64; 3]| {
        println!("{name:<26} {ms:>8.1} {floor:>9.1} {narrow:>9.1}");
    };
    for phase in timing.phases().filter(|it| it.kind != PhaseKind::Silence) {
        let [floor, narrow] = [&whole, &one_left].map(|it| floor_ns(class, phase.kind, it));
        let times = [phase.ns() as f64, floor, narrow].map(|ns| ns / 1e6);
        let (kind, slots) = (format!("{:?}", phase.kind), phase.slots());
        row(
            format!("{kind:<12} {slots:>6} {:>6}", phase.frame_len),
            times,
        );
        (air.iter_mut().zip(times)).for_each(|(total, ms)| *total += ms);
    }
    row("air".into(), air);
}

fn floor_ns(class: &Class, phase: PhaseKind, worst: &Worst) -> f64 {
    let fence = class.fence.expect("the scenario has a fence");
    let (rovers, sweep) = (class.stations - fence.relays, fence.sweep as f64);
    let slot_ns = |len: usize| class.radio.slot_ns(TAG_LEN + len) as f64;
    let pipeline = |bytes: usize| {
        let time = |len| (sweep + worst.spacing * (bytes.div_ceil(len) - 1) as f64) * slot_ns(len);
        (1..=class.radio.max_frame_len - TAG_LEN)
            .map(time)
            .fold(f64::MAX, f64::min)
    };
    let crowd = class.max_degree.min(rovers) as f64;
    // The lowest ceiling that leaves the listener few of a crowd's frames.
    let rounds = crowd * ContestLaw::rounds_a_frame(rovers, (3.0 / crowd).min(1.0));
    match phase {
        PhaseKind::Naming | PhaseKind::Certificate | PhaseKind::Decision => pipeline(1),
        PhaseKind::RollCall => 2.0 * fence.period as f64 * slot_ns(fence.roll_len / 8),
        PhaseKind::Entries => worst.stride * rounds * slot_ns(class.input_bits / 8 + 2),
        // All the rovers may be on one side of the root.
        PhaseKind::Gather | PhaseKind::Spread => pipeline(rovers * class.input_bits / 8),
        PhaseKind::Endorsements | PhaseKind::Votes => 2.0 * crowd * slot_ns(0),
        PhaseKind::Canvass | PhaseKind::Count => pipeline(rovers.div_ceil(8)),
        _ => 0.0,
    }
}
