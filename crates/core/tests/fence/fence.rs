//! The description of a fence, its ladder and its rolls.

use quiet_mesh_core::Place;
use quiet_mesh_core::fence::{Design, Fence, FenceError, ROLL, Shut, Station, Step};

use super::rows;

#[test]
fn a_ladder_finds_the_steps_on_each_side_of_a_distance() {
    let ladder = Design::reference(2).ladder();
    assert_eq!(
        (ladder.top(), ladder.range_m(ladder.top())),
        (Step(224), 1500.0)
    );
    for distance_m in (31..1500).map(f64::from) {
        let (short, long) = (
            ladder.short_of(distance_m).unwrap(),
            ladder.reaching(distance_m).unwrap(),
        );
        assert_eq!(long.over(short), 1);
        assert!(ladder.range_m(short) < distance_m && distance_m <= ladder.range_m(long));
    }
    for near_m in [-1.0, 0.0, 30.0] {
        assert_eq!(
            (ladder.short_of(near_m), ladder.reaching(near_m)),
            (None, Some(Step(0)))
        );
    }
    for far_m in [1501.0, f64::INFINITY] {
        assert_eq!(
            (ladder.short_of(far_m), ladder.reaching(far_m)),
            (Some(Step(224)), None)
        );
    }
}

#[test]
fn a_cell_opens_wide_with_all_up_and_shuts_without_its_guards_or_callers() {
    let fence = rows(Design::reference(2), 12, 490.0, 0.0);
    let cell = fence.cell_on_flat_ground(14, &fence.listeners(2));
    let opening = cell.open(u32::MAX).unwrap();
    assert!(opening.invitation_m > 210.0, "{opening:?}");
    let callers = |up| Vec::from_iter(cell.open(up).unwrap().callers().iter().map(|it| it.station));
    assert_eq!((callers(!0), callers(!1)), (vec![13, 15], vec![15, 12]));
    assert_eq!(cell.open(!0b1111), Err(Shut::TooFewCallers));
    let listeners = (0..).zip(cell.roll()).filter(|it| *it.1 < 28);
    assert_eq!(
        cell.open(listeners.map(|it| 1 << it.0).sum()),
        Err(Shut::Unclosed)
    );
}

#[test]
fn a_roll_is_bounded_and_has_no_open_listener_and_no_caller_of_another_cell() {
    let fence = rows(Design::reference(2), 6, 200.0, 0.0);
    let roll = fence.roll(14, &fence.listeners(2));
    assert_eq!((roll.len(), &roll[..4]), (ROLL, &[13, 15, 12, 16][..]));
    assert!(
        roll[4..]
            .iter()
            .all(|it| [11, 17].contains(it) || *it >= 28),
        "{roll:?}"
    );
}

#[test]
fn a_fence_is_stored_in_ten_bytes_a_station() {
    let fence = rows(Design::reference(2), 12, 490.0, 300.0);
    let bytes = postcard::to_allocvec(&fence).unwrap();
    assert!(bytes.len() <= 60 + 10 * fence.stations.len());
    assert_eq!(postcard::from_bytes(&bytes), Ok(fence));
}

#[test]
fn a_fence_that_cannot_work_is_refused() {
    let refusal = |change: fn(&mut Fence)| {
        let mut fence = rows(Design::reference(2), 12, 490.0, 0.0);
        change(&mut fence);
        fence.validate().err()
    };
    const NOWHERE: Place = Place {
        x_m: f64::NAN,
        y_m: 0.0,
    };
    assert_eq!(refusal(|_| ()), None);
    assert_eq!(
        refusal(|it| it.stations[1].id = 0),
        Some(FenceError::Twice(0))
    );
    assert_eq!(
        refusal(|it| it.stations[3] = Station::new(3, NOWHERE, None)),
        Some(FenceError::Place(3))
    );
    assert_eq!(
        refusal(|it| it.stations.retain(|it| it.colour.is_none())),
        Some(FenceError::NoListener)
    );
    let said = refusal(|it| it.design.deaf_k = 3).unwrap().to_string();
    assert_eq!(said, "the fence's `deaf_k` is 3, but must be from 0 to 2");
    assert!(refusal(|it| it.design.step_db = f64::NAN).is_some());
}

#[test]
fn the_default_leaves_no_hole_and_a_cell_with_a_hole_needs_callers() {
    let open = |design| {
        let fence = rows(design, 12, 1200.0, 0.0);
        assert_eq!(fence.validate(), Ok(()));
        fence
            .cell_on_flat_ground(14, &fence.listeners(2))
            .open(u32::MAX)
    };
    let opening = open(Design::default()).unwrap();
    assert_eq!((opening.hole_m, opening.callers().len()), (0.0, 2));
    assert!(opening.invitation_m > 180.0, "{opening:?}");
    for (step_db, steps) in [(0.25, (14, 1)), (0.5, (8, 1)), (1.0, (5, 1))] {
        let design = Design::default().with_steps_of(step_db);
        assert_eq!((design.muffle, design.backoff), steps);
        let hearing_well = Design {
            deaf_db: 1.5,
            ..design
        };
        assert_eq!(open(hearing_well).unwrap().hole_m, 0.0);
    }
    let fence = rows(
        Design {
            callers: 1,
            ..Design::reference(2)
        },
        12,
        490.0,
        0.0,
    );
    let cell = fence.cell_on_flat_ground(14, &fence.listeners(2));
    assert_eq!(cell.open(u32::MAX), Err(Shut::TooFewCallers));
}

#[test]
fn the_last_cell_of_a_row_with_no_guards_opens_by_raising_its_covers() {
    let fence = super::relay_scheduler::bare_row();
    let cell = fence.cell_on_flat_ground(0, &fence.listeners(0));
    assert_eq!(cell.open_at(0, 0), Err(Shut::Unclosed));
    let opening = cell.open(u32::MAX).unwrap();
    assert!(opening.invitation_m > 100.0, "{opening:?}");
    assert_eq!(cell.open_at(cell.best_raise(0), 0), Ok(opening));
}

#[test]
fn covers_count_for_more_only_where_most_answers_disagree_with_the_survey() {
    let fence = rows(Design::reference(2), 12, 490.0, 0.0);
    let open = fence.listeners(2);
    let hole_m = |off: fn(u8) -> u8| {
        let cell = fence.cell(14, &open, |station| {
            let mut answer = fence.answer_on_flat_ground(station, 14, &open)?;
            answer.sent_at.0 -= off(station as u8);
            answer.cover.0 -= off(station as u8);
            Some(answer)
        });
        cell.open(u32::MAX).unwrap().hole_m
    };
    let flat_m = hole_m(|_| 0);
    assert!(flat_m > 10.0);
    assert_eq!(hole_m(|it| 20 + it % 2 * 8), flat_m, "radios within 1 dB");
    assert_eq!(
        hole_m(|it| if it % 4 == 0 { 40 } else { 0 }),
        flat_m,
        "a few odd paths"
    );
    assert_eq!(hole_m(|it| it % 5 * 12), 0.0);
}

#[test]
fn no_rover_of_a_cell_reaches_another_open_listener() {
    let mut fence = rows(Design::default(), 12, 490.0, 0.0);
    fence.design.callers = 0;
    let open = |other| fence.cell_on_flat_ground(14, &[14, other]).open(u32::MAX);
    assert_eq!(open(15), Err(Shut::NoRoom));
    assert!(open(16).unwrap().invitation_m + 250.0 < 430.0);
}
