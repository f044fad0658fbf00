//! A cell sounds the same with any rovers as with none, while one station at its listener's place lives.

use std::iter::zip;

use quiet_mesh_core::{
    CellRule, CellSlot, Draws, Fence, FenceDuty, FenceMap, FenceRelay, PhaseKind, Seat, Spare,
};

use crate::fleet;

const ROVERS: usize = 60;

fn fence_with(spares: usize) -> Fence {
    let mut fence = Fence::straight(500.0, 250.0, 0);
    for relay in fence.relays.repeat(spares) {
        let (id, duty) = (fence.relays.len() as u16, FenceDuty::Spare);
        fence.relays.push(FenceRelay { id, duty, ..relay });
    }
    fence
}

/// For each block of a phase in many runs, and each slot of one cell: a bit for each of the listener
/// and its spares that calls, and how many of `crowd` speak.
fn speakers(spares: usize, kind: PhaseKind, crowd: usize) -> Vec<Vec<(u8, usize)>> {
    let fleet = fleet(fence_with(spares), ROVERS).unwrap();
    let (timing, draws) = (fleet.timing(), Draws::new(&[crowd as u8; 32]));
    let timetable = timing.timetable.unwrap();
    let rule = CellRule::new(timetable, ROVERS);
    let blocks = (0..timing.blocks_per_run()).map(|it| timing.block(it));
    let blocks = Vec::from_iter(blocks.filter(|it| it.kind == kind));
    let played = (0..300).flat_map(|salt| blocks.iter().map(move |it| (salt, it)));
    let play = |(salt, block)| {
        let cell = rule.open(&draws, block, 0, salt);
        let mut callers = Vec::from_iter((0..=spares).map(|nth| cell.caller(nth as u16, nth)));
        let rover = |number| {
            let seat = Seat {
                listener: 0,
                number,
                has_parcels: number == 0,
            };
            cell.rover(10 + number as u16, salt, Some(number), Some(seat))
        };
        let mut rovers = Vec::from_iter((0..crowd).map(rover));
        let slots = timetable.cell_slots(block);
        let slots = slots.filter(|it| it.1 == 0 && it.2 != CellSlot::Echo);
        let speak = |(_, _, slot)| {
            let calls = zip(0.., &mut callers).map(|(nth, it)| u8::from(it(slot)) << nth);
            let speaks = rovers.iter_mut().map(|it| usize::from(it(slot)));
            (calls.sum(), speaks.sum())
        };
        slots.map(speak).collect()
    };
    played.map(play).collect()
}

/// How often two slots in a row give each pair of outcomes, if the callers of `before` live in the
/// first, and those of `after` in the second.
fn outcomes(blocks: &[Vec<(u8, usize)>], [before, after]: [u8; 2]) -> [f64; 4] {
    let is_heard = |(calls, rovers): (u8, usize), alive: u8| {
        usize::from((calls & alive).count_ones() as usize + rovers == 1)
    };
    let mut counts = [0.0; 4];
    for &[first, second] in blocks.iter().flat_map(|it| it.as_chunks().0) {
        counts[2 * is_heard(first, before) + is_heard(second, after)] += 1.0;
    }
    counts
}

#[test]
fn a_hole_sounds_alike_for_any_crowd_whichever_callers_die_and_when_unless_all_do() {
    let differ =
        |a: [f64; 4], b: [f64; 4]| zip(a, b).any(|(a, b)| (a - b).powi(2) > 20.0 * (a + b));
    for spares in [1, 2] {
        for kind in [PhaseKind::Entries, PhaseKind::Parcels, PhaseKind::Votes] {
            let (empty, all) = (speakers(spares, kind, 0), (2 << spares) - 1);
            for crowd in [1, 5, ROVERS] {
                let crowded = speakers(spares, kind, crowd);
                let shows = |alive| differ(outcomes(&empty, alive), outcomes(&crowded, alive));
                for before in 1..=all {
                    for after in (1..=all).filter(|it| it & !before == 0) {
                        assert!(!shows([before, after]), "{kind:?} {crowd} {before} {after}");
                    }
                }
                assert!(shows([all, 0]), "the control: {kind:?} {crowd}");
            }
        }
    }
}

/// Whether a post can tell two samples of its counts of frames apart, by Kolmogorov and Smirnov's
/// test. Luck would do so once in a million.
fn counts_differ(a: &[usize], b: &[usize]) -> bool {
    let below = |all: &[usize], most| all.iter().filter(|&&it| it <= most).count() as f64;
    let gap = |&most| (below(a, most) - below(b, most)).abs() / a.len() as f64;
    a.iter().chain(b).map(gap).fold(0.0, f64::max) > (14.5 / a.len() as f64).sqrt()
}

/// With spares a poll has no fixed number of frames. The seats' rovers speak `until` a slot.
#[test]
fn the_frames_of_many_polls_number_alike_for_any_crowd_even_if_it_loses_power_in_mid_poll() {
    let counts = |polls: &[Vec<(u8, usize)>], until: usize, in_a_seat: usize| {
        let is_heard = |(slot, &(calls, rovers)): (usize, &(u8, usize))| {
            calls.count_ones() as usize + in_a_seat * rovers * usize::from(slot < until) == 1
        };
        let frames = |poll: &Vec<_>| poll.iter().enumerate().filter(|&it| is_heard(it)).count();
        Vec::from_iter(polls.iter().map(frames))
    };
    for spares in [1, 2] {
        let polls = |crowd| speakers(spares, PhaseKind::Endorsements, crowd);
        let empty = counts(&polls(0), 0, 1);
        for crowd in [20, ROVERS] {
            let polls = polls(crowd);
            for until in [1, 2, 3, 50, usize::MAX] {
                let full = counts(&polls, until, 1);
                assert!(!counts_differ(&empty, &full), "{spares} {crowd} {until}");
            }
            let shared = counts(&polls, usize::MAX, 2);
            assert!(counts_differ(&empty, &shared), "the control: shared seats");
        }
    }
}

/// Why that number must vary. The listener hears a rover only in a slot that no caller takes, so a rover
/// that loses power just after it has added a frame, and spoils none to make up for that.
#[test]
fn a_poll_with_a_fixed_number_of_frames_shows_a_rover_that_loses_power_in_it() {
    let frames = |poll: &Vec<(u8, usize)>, until: usize| {
        let speakers =
            zip(0.., poll).map(|(slot, it)| it.0 as usize + it.1 * usize::from(slot < until));
        speakers.filter(|&it| it == 1).count()
    };
    for poll in speakers(0, PhaseKind::Votes, 1) {
        assert_eq!(frames(&poll, 0), frames(&poll, usize::MAX));
        assert_ne!(frames(&poll, 0), frames(&poll, 1));
    }
}

#[test]
#[should_panic(expected = "the rover shows")]
fn known_issue_with_no_spares_a_poll_hides_a_rover_that_loses_power_between_its_slots() {
    let frames = |crowd| {
        let poll = speakers(0, PhaseKind::Votes, crowd).remove(0);
        let speakers =
            zip(0.., poll).map(|(slot, it)| it.0 as usize + it.1 * usize::from(slot < 1));
        speakers.filter(|&it| it == 1).count()
    };
    assert_eq!(frames(1), frames(0), "the rover shows");
}

#[test]
fn every_seat_has_a_slot_to_itself_in_each_poll() {
    for poll in speakers(2, PhaseKind::Votes, 40) {
        assert!(poll.iter().all(|it| it.1 <= 1));
        assert_eq!(poll.iter().filter(|&&it| it == (0, 1)).count(), 40);
    }
}

#[test]
fn spares_change_no_turn_and_one_that_no_relay_needs_is_idle() {
    let mut fence = fence_with(3);
    let relays = fence.relays.len() / 4;
    fence.relays[relays].place.x_m += 0.1;
    let [bare, map] = [fence_with(0), fence].map(|it| FenceMap::new(it, 1).unwrap());
    assert_eq!((bare.fence(), bare.by_rank()), (map.fence(), map.by_rank()));
    let work = |row, relay| map.spares().work_of((row * relays + relay) as u16);
    let of = |relay, nth| Some(Spare { relay, nth });
    assert_eq!([1, 2, 3].map(|it| work(it, 0)), [None, of(0, 1), of(0, 2)]);
    assert_eq!([1, 2, 3].map(|it| work(it, 1)), [of(1, 1), of(1, 2), None]);
    assert_eq!(
        [bare, map].map(|it| it.spares().relays_lacking()),
        [relays, 0]
    );
}
