//! What every station of a long fence works out for itself. Two builds that differ in any of it jam each other.

use alloc::vec::Vec;

use super::detour::detour;
use crate::crypto::golden::pin;
use crate::fence::timetable::{Layout, Load, Timetable};
use crate::fence::{Design, Fence, Index, Station};
use crate::wire::mix::mix;
use crate::{Class, Place, RadioRate};

const LISTENERS: Index = 210;

/// 30 km of winding floor, with a guard beside every third listener.
fn long_fence() -> Fence {
    let place = |nth: Index, aside_m: f64| {
        let x_m = 140.0 * f64::from(nth) + (mix(1, nth.into()) % 50) as f64;
        let y_m = 900.0 * libm::sin(x_m / 1_700.0) + aside_m + (mix(2, nth.into()) % 60) as f64;
        Place { x_m, y_m }
    };
    let listeners = (0..LISTENERS).map(|nth| (place(nth, 0.0), Some((nth % 11) as u8)));
    let guards =
        (0..LISTENERS / 3).map(|nth| (place(3 * nth, [330.0, -330.0][usize::from(nth % 2)]), None));
    let stations = (800..).zip(listeners.chain(guards));
    Fence::new(
        Design::default(),
        stations
            .map(|(id, (place, colour))| Station::new(id, place, colour))
            .collect(),
    )
}

fn pin_hash(name: &str, value: &impl serde::Serialize) {
    pin(
        name,
        &blake3::hash(&postcard::to_allocvec(value).unwrap()).as_bytes()[..16],
    );
}

fn pin_layout(name: &str, layout: &Layout) {
    let stations = || 0..layout.shape().stations as Index;
    let slots = |it| {
        (
            layout.roll(it),
            layout.heartbeat_slot(it),
            layout.verdict_slot(it),
            layout.call_slot(it),
            layout.echo_slot(it),
        )
    };
    // These must never change, since rovers go by the counts that their class has stored.
    pin_hash(
        &format!("{name}-slots"),
        &Vec::from_iter(stations().map(slots)),
    );
    let waves = Vec::from_iter(stations().map(|it| (layout.turns(it), layout.rank(it))));
    pin_hash(&format!("{name}-waves"), &(waves, layout.shape()));
    let through = Vec::from_iter(stations().map(|it| layout.through_turns(it)));
    pin_hash(&format!("{name}-through-waves"), &through);
    // A flood far out, and one beside the root.
    let detours = [40..52, 104..116].map(|flood| {
        let down = Vec::from_iter(flood);
        let turns =
            |pace| Vec::from_iter(stations().map(|it| detour(layout, it, Some(102), &down, pace)));
        assert!(turns(usize::MAX).iter().flatten().count() > 20);
        [5, 10, 20, 40, usize::MAX].map(turns)
    });
    pin_hash(&format!("{name}-detours"), &detours);
}

#[test]
fn the_layout_of_a_long_fence() {
    pin_layout("long-fence", &Layout::new(long_fence(), 1));
}

#[test]
fn the_layout_of_a_long_fence_on_rough_ground_with_a_slow_radio() {
    let sounded = long_fence().sounded(|a, b| {
        let roughness = 0.7 + (mix(a.id.into(), b.id.into()) % 80) as f64 / 100.0;
        roughness * a.place().distance(b.place())
    });
    pin_layout("rough-fence", &Layout::new(sounded, 3));
}

/// If these have changed since the last release, `Choices::REVISION` must too.
#[test]
fn the_timetables_of_a_long_fence() {
    let shape = Layout::new(long_fence(), 1).shape();
    let census = Load {
        is_window: false,
        crosses_twice: true,
        ..Load::of(&Class::new(800, 400, 5, 40))
    };
    let radio = RadioRate {
        turnaround_slots: 20,
        max_frame_len: 255,
        ..census.radio
    };
    let with_orders = Load {
        bundle_len: 300,
        state_len: 900,
        is_roomy: true,
        radio,
        ..census
    };
    let blocks = [census, with_orders].map(|load| {
        let timetable = Timetable::new(shape, load).unwrap();
        Vec::from_iter(
            timetable
                .blocks()
                .iter()
                .map(|it| (it.stage, it.slots, it.body_len)),
        )
    });
    pin_hash("long-fence-timetables", &blocks);
}
