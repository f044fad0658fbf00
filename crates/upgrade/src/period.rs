//! Keeps the run numbers of a fleet that an earlier release provisioned.
//!
//! A run's number follows from the clock and the time between runs. Up to 0.14.0 that was not stated: it was
//! as many of the class's periods as one run needed, so it must be worked out as it was then.

use quiet_mesh_core::{Class, ScheduleKind, Stated, Timing};

use crate::released_run;

/// States what the `class` of a stored roster or of an announcement does not. One that is invalid stays so.
pub fn state_timetable(class: &mut Class) {
    if class.stated.is_some_and(|it| it.choices.is_some()) || class.validate().is_err() {
        return;
    }
    // With no fence a run is still as long as it was then.
    let released = released_run::period_s(class).filter(|_| class.schedule == ScheduleKind::Cells);
    class.stated = class.stated.or(released.map(Stated::period));
    class.state();
}

/// For a release before 0.2.0. Has runs start as often as they did, and shortens them if they no longer fit.
pub(super) fn keep(class: &mut Class) {
    if class.validate().is_err() {
        return;
    }
    class.period_s =
        (released_run_ns(class).div_ceil(1_000_000_000)).next_multiple_of(class.period_s);
    shorten(class);
}

/// The same for rovers alone in 0.2.0 and 0.3.0, whose runs had no room for a state or a wide entry.
pub(super) fn keep_alone(class: &mut Class) {
    if class.schedule == ScheduleKind::Cells || class.validate().is_err() {
        return;
    }
    let (state_bytes, entry_bits) = (0, 0);
    let released = Timing::of(&Class {
        state_bytes,
        entry_bits,
        ..class.clone()
    });
    if released.period_ns != Timing::of(class).period_ns {
        class.period_s = released.period_ns / 1_000_000_000;
        shorten(class);
    }
}

/// For a fence of the old kind, whose stations are silent and only count runs. Their run is the
/// shortest that a class can have, whatever the roster's size, and always fits one period.
pub(super) fn keep_in_silence(class: &mut Class) {
    (class.schedule, class.laps, class.save_ms) = (ScheduleKind::Aloha, Some(64), 1);
    (class.min_degree, class.max_degree, class.min_cut) = (1, 1, 1);
    // Nothing is sent, so a slot need not hold a frame.
    while class.validate().is_ok() && !fits(class) {
        class.radio.bits_per_s = (2 * class.radio.bits_per_s).min(1_000_000_000);
        class.radio.overhead_us /= 2;
    }
}

fn fits(class: &Class) -> bool {
    Timing::of(class).deadline_seconds() <= class.period_s as f64
}

/// Cuts the run of rovers alone down to one period.
pub(super) fn shorten(class: &mut Class) {
    while !fits(class) {
        let timing = Timing::of(class);
        match class
            .laps
            .unwrap_or(timing.slots_per_run / timing.lap_slots)
        {
            ..=64 if class.save_ms == 1 => return,
            ..=64 => class.save_ms /= 2,
            laps => class.laps = Some((laps * 49 / 50).max(64)),
        }
    }
}

/// The length of a run in 0.1.3. This never changes.
fn released_run_ns(class: &Class) -> u64 {
    let [
        stations,
        diameter,
        min_degree,
        max_degree,
        cut,
        entry_bits,
        order_bytes,
    ] = [
        class.stations,
        class.max_diameter,
        class.min_degree,
        class.max_degree,
        class.min_cut.min(4),
        class.input_bits + 11,
        class.order_bytes,
    ]
    .map(|it| it as u64);
    let (degree, entries) = (
        max_degree.min(stations),
        (36 + stations / 100) * entry_bits / 50,
    );
    let chain = (stations * 194 / 100).min(degree * diameter * 11 / 10);
    let chain = chain + chain * (4 - cut) * (45 + 2 * degree) / (250 * cut);
    let mut laps = chain.max(stations * degree / cut / 16 + chain / 2);
    laps +=
        (14 * degree).max(20 * stations.isqrt()) + 64 + 120 * u64::from(cut < 4 || stations < 100);
    let least_len = 66 + stations / 300;
    let mut body_len = least_len.max(24 + entries * (3 * cut + 4) / (4 * cut));
    let (mut lap_slots, mut with_orders) = (stations, (140, (degree + 1).div_ceil(cut)));
    match class.schedule {
        ScheduleKind::Aloha => {
            laps = laps * 8 / (4 + max_degree.min(24)) + 64;
            lap_slots = (min_degree + max_degree + 2).div_ceil(2);
        }
        ScheduleKind::Apertures => {
            (body_len, lap_slots, with_orders) = (least_len.max(3 * entries), 128, (125, 8));
            let frames = stations * entry_bits / (8 * body_len) + 20;
            laps = ((diameter.min(3 * stations) * 132 + frames * 1_024) / 128).max(768);
        }
        _ => {}
    }
    if order_bytes > 0 {
        laps = laps * with_orders.0 / 100 + order_bytes.div_ceil(body_len - 28) * with_orders.1;
    }
    let block_slots = (8 * lap_slots).next_multiple_of(64);
    let blocks = (class.laps.unwrap_or(laps) * lap_slots)
        .div_ceil(block_slots)
        .max(8);
    let (cutoff_slot, slot_ns) = (
        (blocks - 1) * block_slots,
        class.radio.slot_ns(body_len as usize + 16),
    );
    let saving_slots = 1_000_000_000_u64.div_ceil(slot_ns).min(cutoff_slot / 4);
    (cutoff_slot + saving_slots.next_multiple_of(block_slots)) * slot_ns
}

#[cfg(test)]
mod tests {
    use quiet_mesh_core::RowSize;
    use serde::Deserialize;
    use serde_json::{Value, json};

    use super::*;

    fn converted(class: Value) -> Class {
        let stored = json!({ "floor": {}, "class": class });
        let roster = crate::convert_roster(stored, &Default::default()).unwrap();
        crate::stored_class::deserialize(&roster["class"]).unwrap()
    }

    /// Each line is `[.run.cycle_seconds, .class]` of that release's `plan --json`.
    fn released() -> impl Iterator<Item = (u64, Value)> {
        let lines = include_str!("../tests/periods-of-0.14.0").lines();
        lines.map(|it| serde_json::from_str(it).unwrap())
    }

    #[test]
    fn a_roster_of_0_14_0_gets_the_period_that_it_had() {
        let mut would_change = 0;
        for (period_s, stored) in released() {
            let class = converted(stored.clone());
            assert_eq!(class.period_ns(), period_s * 1_000_000_000, "{stored}");
            would_change +=
                usize::from(Class::deserialize(stored).unwrap().period_ns() != class.period_ns());
        }
        assert!(would_change > 10, "{would_change}");
    }

    #[test]
    fn the_choices_of_another_revision_are_made_again_for_the_same_period() {
        let mut stored = released().next().unwrap().1;
        stored["timetable"] = json!({ "period_s": 77, "choices": { "revision": 0, "gone": [] } });
        let from_roster = converted(stored);
        let mut announced = Class {
            stated: Stated::from_bytes(&[77, 1, 0, 255]).unwrap(),
            ..from_roster.clone()
        };
        state_timetable(&mut announced);
        assert_eq!(announced, from_roster);
        assert!(matches!(
            announced.stated,
            Some(Stated {
                period_s: 77,
                choices: Some(_)
            })
        ));
    }

    /// Each line is the `class` of a roster that 0.15.0 wrote, after its `travel_m`. Most have the shortest period
    /// that it would take.
    #[test]
    fn every_fence_of_0_15_0_keeps_its_period_and_its_rovers_their_covers() {
        let mut sizes = Vec::new();
        for line in include_str!("../tests/classes-of-0.15.0").lines() {
            let (travel_m, stored): (f64, Value) = serde_json::from_str(line).unwrap();
            let class = converted(stored.clone());
            class
                .validate()
                .unwrap_or_else(|it| panic!("{it}: {stored}"));
            let stated = class.stated.unwrap();
            assert_eq!(stored["timetable"]["period_s"], stated.period_s);
            let most_s = travel_m / quiet_mesh_core::ROVER_SPEED_M_S + 0.1;
            assert!(Timing::of(&class).invited_seconds() <= most_s, "{stored}");
            sizes.push(class.choices().fence.unwrap().row_size);
        }
        assert!(sizes.contains(&RowSize::Full) && sizes.contains(&RowSize::Short));
    }

    /// The released fences, and long ones with 10,000 rovers, on slow radios too and in their shortest periods.
    #[test]
    fn every_fence_of_0_14_0_fits_its_period() {
        let mut classes = Vec::from_iter(released().map(|it| Class::deserialize(it.1).unwrap()));
        classes.retain(|it| it.fence.is_some());
        classes.sort_by_key(|it| it.stations);
        classes.dedup_by_key(|it| it.stations);
        for (relays, crossing, pace) in [(279, 13, 40), (1_372, 57, 33), (1_450, 30, 19)] {
            let mut class = classes[classes.len() - 1].clone();
            let shape = &mut class.fence.as_mut().unwrap().shape;
            (class.stations, shape.stations) = (10_000 + relays, relays);
            (shape.crossing, shape.pace) = (crossing, pace);
            classes.push(class);
        }
        let radios = [
            (6_000_000, 60, 2_304),
            (250_000, 350, 125),
            (62_500, 3_400, 255),
        ];
        for (class, radio) in classes
            .iter()
            .flat_map(|it| radios.map(|radio| (it, radio)))
        {
            for load in [(39, 0, 0), (55, 512, 1_500)] {
                let mut it = class.clone();
                (
                    it.radio.bits_per_s,
                    it.radio.overhead_us,
                    it.radio.max_frame_len,
                ) = radio;
                (it.input_bits, it.order_bytes, it.state_bytes) = load;
                (it.period_s, it.save_ms) = (1, 20);
                state_timetable(&mut it);
                it.validate()
                    .unwrap_or_else(|error| panic!("{error}: {it:?}"));
            }
        }
    }

    #[test]
    fn room_for_a_state_renumbers_no_runs_of_0_3_0() {
        let class = Class {
            period_s: 1,
            ..Class::new(100, 20, 5, 40)
        };
        let every_ns = Timing::of(&class).period_ns;
        let class = Class {
            state_bytes: 30_000,
            ..class
        };
        let read = |stored: &Value| {
            let roster = crate::convert_roster(stored.clone(), &Default::default());
            Class::deserialize(&roster.unwrap()["class"]).unwrap()
        };
        let mut stored = json!({ "format": 3, "class": class });
        stored["class"]["full_room"] = true.into();
        assert_eq!(read(&stored), class);
        assert!(Timing::of(&class).period_ns > every_ns);
        stored["class"].as_object_mut().unwrap().remove("full_room");
        assert_eq!(Timing::of(&read(&stored)).period_ns, every_ns);
    }

    #[test]
    fn an_old_fence_keeps_its_period_on_any_radio_and_at_any_size() {
        let radios = [
            (6_000_000, 60),
            (250_000, 700),
            (62_500, 3_400),
            (100, 1_000_000),
        ];
        for (bits_per_s, overhead_us) in radios {
            for (stations, period_s) in [(42, 1), (42, 600), (90, 30), (2_800, 600), (20_000, 2)] {
                let mut class = Class::new(stations, 400, 5, 40);
                (class.radio.bits_per_s, class.radio.overhead_us) = (bits_per_s, overhead_us);
                (class.schedule, class.period_s) = (ScheduleKind::Cells, period_s);
                class.radio.max_frame_len = 255;
                let stored = json!({ "format": 3, "class": class });
                let roster = crate::convert_roster(stored, &Default::default()).unwrap();
                let class = Class::deserialize(&roster["class"]).unwrap();
                class.validate().unwrap();
                assert_eq!(Timing::of(&class).period_ns, period_s * 1_000_000_000);
            }
        }
    }

    #[test]
    #[should_panic(expected = "the run is cut")]
    fn known_issue_a_released_fleet_s_run_is_as_long_as_its_class_needs() {
        let mut class = Class {
            schedule: ScheduleKind::OneSpeaker,
            ..Class::new(800, 400, 5, 40)
        };
        let needed = Timing::of(&class).slots_per_run;
        keep(&mut class);
        assert!(Timing::of(&class).slots_per_run >= needed, "the run is cut");
    }

    /// The lengths are those that 0.1.3 printed.
    #[test]
    fn a_released_fleet_s_runs_start_as_often_as_they_did() {
        for (schedule, min_cut, period_s, run_s, every_s) in [
            (ScheduleKind::OneSpeaker, 4, 600, 299, 600),
            (ScheduleKind::OneSpeaker, 2, 600, 459, 600),
            (ScheduleKind::OneSpeaker, 1, 600, 810, 1_200),
            (ScheduleKind::Apertures, 4, 30, 29, 30),
            (ScheduleKind::Apertures, 4, 7, 29, 35),
            (ScheduleKind::Aloha, 4, 1, 3, 4),
        ] {
            let mut class = Class {
                schedule,
                min_cut,
                period_s,
                ..Class::new(800, 400, 5, 40)
            };
            assert!((released_run_ns(&class) as f64 / 1e9 - run_s as f64).abs() < 1.0);
            assert!(Timing::of(&class).period_ns > every_s * 1_000_000_000);
            keep(&mut class);
            let timing = Timing::of(&class);
            assert_eq!(timing.period_ns, every_s * 1_000_000_000);
            assert!(timing.deadline_seconds() > 0.9 * every_s as f64);
        }
    }
}
