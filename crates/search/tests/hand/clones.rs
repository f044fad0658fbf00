//! Two stations started from one copied folder.

use quiet_mesh_core::{Event, Fate, Input};
use quiet_mesh_search::clique;
use quiet_mesh_sim::{Disk, Host, Setup, WriteFault};

use crate::turns::{COPY, Turns, X, Y};
use crate::{at, frame, play_run, restarted, start};

const ROVERS: u16 = 5;

/// Only station 0 has a tally.
fn fleet(tally: u32) -> (Setup, Vec<Host>) {
    let setup = clique(ROVERS.into());
    let station = |id| start(&setup, id, 1, if id == 0 { tally } else { 0 });
    let stations = (0..ROVERS).map(station).collect();
    (setup, stations)
}

fn is_reported(stations: &[Host]) -> bool {
    let mut events = stations.iter().flat_map(|station| &station.events);
    events.any(|event| matches!(event, Event::CloneHeard(_)))
}

/// Plays `runs`, and checks that each commit counts station 0 once at most, at one of `tallies`.
fn play(setup: &Setup, stations: &mut [Host], runs: std::ops::Range<u64>, tallies: &[u64]) {
    for run in runs {
        play_run(setup, stations, run);
        let decision = stations[1].outcome(run).unwrap().unwrap().decision.unwrap();
        let (count, sum) = (&decision.result["count"], &decision.result["sum"]);
        match &decision.excluded[..] {
            [] => assert!(*count == ROVERS && tallies.iter().any(|&tally| *sum == tally)),
            excluded => assert!(excluded == [0] && *sum == 0),
        }
    }
}

#[test]
fn copies_of_a_new_folder_are_reported_and_counted_once() {
    let (setup, mut stations) = fleet(10);
    stations.push(start(&setup, 0, 2, 3));
    play(&setup, &mut stations, 0..4, &[10, 3]);
    assert!(is_reported(&stations));
    let Host { node, store, .. } = stations.last().unwrap();
    let fate = node.fate(0, Some("first"), store).unwrap();
    assert!(!matches!(fate, Fate::Counted { .. }), "none counted the 3");
}

#[test]
fn a_new_folder_that_was_out_of_reach_keeps_what_its_copy_has_had_counted() {
    for own_tally in [0, 150] {
        let (setup, mut stations) = fleet(100);
        let mut original = [start(&setup, 0, 2, own_tally)];
        for run in 0..2 {
            play(&setup, &mut stations, run..run + 1, &[100]);
            play_run(&setup, &mut original, run);
        }
        [stations[0]] = original;
        play(&setup, &mut stations, 2..6, &[100]);
        assert!(is_reported(&stations) && !stations[0].node.status().recovering);
    }
}

/// The original takes 100 before run 0, out of reach, and `more` before run 1, which counts its copy's 100.
fn count_a_copy_at_the_originals_first_tally(more: u32) {
    let (setup, mut stations) = fleet(0);
    let mut original = [start(&setup, 0, 2, 100)];
    play(&setup, &mut stations, 0..1, &[0]);
    play_run(&setup, &mut original, 0);
    stations[0].submit(0, &Input::add(100));
    original[0].submit(0, &Input::add(more));
    play(&setup, &mut stations, 1..2, &[100]);
    play_run(&setup, &mut original, 1);
    [stations[0]] = original;
    play(&setup, &mut stations, 2..6, &[100]);
    assert!(is_reported(&stations), "no clone is reported");
    assert!(!stations[0].node.status().recovering);
}

#[test]
fn a_new_folder_that_once_entered_the_same_tally_keeps_what_its_copy_has_had_counted() {
    count_a_copy_at_the_originals_first_tally(5);
}

#[test]
fn copies_of_a_new_folder_that_enter_one_tally_in_one_run_are_told_apart() {
    count_a_copy_at_the_originals_first_tally(0);
}

fn first_fate(station: &Host) -> Fate {
    (station.node.fate(0, Some("first"), &station.store)).unwrap()
}

#[test]
fn of_two_new_copies_with_equal_inputs_that_both_hear_the_commit_at_most_one_is_counted() {
    let (setup, mut stations) = fleet(100);
    stations.push(start(&setup, 0, 2, 100));
    play(&setup, &mut stations, 0..3, &[100]);
    let is_counted = |&at: &usize| matches!(first_fate(&stations[at]), Fate::Counted { .. });
    assert!([0, 5].into_iter().filter(is_counted).count() <= 1);
    assert!(is_reported(&stations));
}

#[test]
fn a_new_folder_that_has_seen_its_row_empty_keeps_what_its_copy_has_had_counted_since() {
    let (setup, mut stations) = fleet(100);
    let mut copy = [stations[0].clone()];
    stations[0] = start(&setup, 0, 2, 0);
    // Its entry cannot be saved in run 0, so it only listens.
    stations[0].disk = Disk::new(0, Some(WriteFault::Lost));
    play(&setup, &mut stations, 0..1, &[]);
    stations[0].disk = Disk::default();
    play_run(&setup, &mut copy, 0);
    std::mem::swap(&mut stations[0], &mut copy[0]);
    play(&setup, &mut stations, 1..2, &[100]);
    play_run(&setup, &mut copy, 1);
    [stations[0]] = copy;
    play(&setup, &mut stations, 2..6, &[100]);
    assert!(is_reported(&stations) && !stations[0].node.status().recovering);
}

#[test]
fn a_new_folder_that_was_off_while_its_copy_ran_does_not_call_its_own_input_counted() {
    for runs_off in [1, 3] {
        let (setup, mut stations) = fleet(100);
        let original = start(&setup, 0, 2, 7);
        let receipt = original.events.iter().find_map(|it| match it {
            Event::Answer { answer, .. } => Some(answer.clone().unwrap().receipt),
            _ => None,
        });
        play(&setup, &mut stations, 0..runs_off, &[100]);
        stations[0] = restarted(&setup, &original, 3);
        stations[0].advance(at(runs_off - 1, setup.fleet.timing().slots_per_run));
        play(&setup, &mut stations, runs_off..runs_off + 4, &[100]);
        let Host { node, store, .. } = &stations[0];
        let tracked = node.inquiry(None).track(receipt.unwrap(), None, store);
        assert!(matches!(tracked.unwrap().fate, Fate::Unknown { .. }));
    }
}

#[test]
fn a_new_folder_that_restarts_before_its_first_book_keeps_its_copys_tally() {
    [0, 7].into_iter().for_each(restart_before_the_first_book);
}

fn restart_before_the_first_book(own_tally: u32) {
    let (setup, mut stations) = fleet(100);
    let mut original = [start(&setup, 0, 2, own_tally)];
    play(&setup, &mut stations, 0..1, &[100]);
    play_run(&setup, &mut stations[1..], 1);
    (0..2).for_each(|run| play_run(&setup, &mut original, run));
    stations[0] = restarted(&setup, &original[0], 3);
    stations[0].advance(at(1, setup.fleet.timing().slots_per_run));
    (2..5).for_each(|run| play_run(&setup, &mut stations, run));
    let decision = stations[1].outcome(4).unwrap().unwrap().decision.unwrap();
    assert_eq!(
        decision.result["season_sum"], 100,
        "the copy's tally is gone"
    );
    assert!(decision.excluded.is_empty() && is_reported(&stations));
}

#[test]
fn a_new_rover_that_was_counted_and_restarts_before_its_first_book_takes_itself_for_no_copy() {
    let (setup, mut stations) = fleet(100);
    let mut alone = [stations[0].clone()];
    play(&setup, &mut stations, 0..1, &[100]);
    play_run(&setup, &mut stations[1..], 1);
    play_run(&setup, &mut alone, 0);
    alone[0].submit(0, &Input::add(5));
    play_run(&setup, &mut alone, 1);
    stations[0] = restarted(&setup, &alone[0], 3);
    stations[0].advance(at(1, setup.fleet.timing().slots_per_run));
    play(&setup, &mut stations, 2..4, &[105]);
    assert!(!is_reported(&stations) && !stations[0].node.status().recovering);
}

#[test]
#[should_panic(expected = "two results")]
fn known_issue_images_of_whole_disks_on_both_sides_of_a_cut_give_one_result() {
    let setup = clique(8);
    let mut near = Vec::from_iter((0..8).map(|id| start(&setup, id, 1, id.into())));
    play_run(&setup, &mut near, 0);
    let mut far = Vec::from_iter(near.drain(3..6));
    far.extend(near[3..].iter().map(|it| restarted(&setup, it, 2)));
    let results = [near, far].map(|mut side| {
        for station in &mut side {
            station.advance(at(0, setup.fleet.timing().slots_per_run));
        }
        play_run(&setup, &mut side, 1);
        side[0].outcome(1).unwrap().unwrap().decision
    });
    assert!(
        results.contains(&None) || results[0] == results[1],
        "two results"
    );
}

#[test]
fn a_new_rover_that_was_counted_and_missed_the_motion_takes_itself_for_no_copy() {
    let (setup, mut stations) = fleet(100);
    let mut alone = [stations[0].clone()];
    play(&setup, &mut stations, 0..1, &[100]);
    play_run(&setup, &mut alone, 0);
    [stations[0]] = alone;
    stations[0].submit(0, &Input::add(5));
    play(&setup, &mut stations, 1..3, &[105]);
    let decision = stations[1].outcome(2).unwrap().unwrap().decision.unwrap();
    assert!(decision.excluded.is_empty() && !is_reported(&stations));
}

#[test]
fn a_copy_of_a_running_station_is_reported_and_counted_once() {
    let (setup, mut stations) = fleet(10);
    play(&setup, &mut stations, 0..2, &[10]);
    assert!(!is_reported(&stations));
    let mut copy = restarted(&setup, &stations[0], 2);
    let slot = setup.fleet.timing().slots_per_run;
    copy.advance(at(1, slot));
    stations.push(copy);
    play(&setup, &mut stations, 2..6, &[10]);
    assert!(is_reported(&stations));
}

#[test]
fn a_station_that_wakes_after_its_copy_was_counted_keeps_the_copys_tally() {
    let blocks = fleet(0).0.fleet.timing().blocks_per_run();
    for wakes_in in [1, blocks / 2, blocks] {
        let (setup, mut stations) = fleet(10);
        let timing = setup.fleet.timing();
        play(&setup, &mut stations, 0..1, &[10]);
        let mut copy = restarted(&setup, &stations[0], 2);
        let slot = timing.slots_per_run;
        copy.advance(at(0, slot));
        copy.submit(0, &Input::add(5));
        let mut sleeper = std::mem::replace(&mut stations[0], copy);
        play(&setup, &mut stations, 1..3, &[15]);

        for slot in [wakes_in * timing.block_slots, slot] {
            sleeper.advance(at(2, slot));
        }
        stations[0] = sleeper;
        play(&setup, &mut stations, 3..5, &[15]);
        assert!(!stations[0].node.status().recovering);
    }
}

#[test]
fn a_snapshot_of_a_machine_that_is_resumed_two_runs_later_keeps_what_was_counted_since() {
    let (setup, mut stations) = fleet(10);
    play(&setup, &mut stations, 0..1, &[10]);
    let snapshot = stations[0].clone();
    stations[0].submit(0, &Input::add(5));
    play(&setup, &mut stations, 1..2, &[15]);
    play_run(&setup, &mut stations[1..], 2);
    stations[0] = snapshot;
    play(&setup, &mut stations, 3..5, &[15]);
    assert!(!stations[0].node.status().recovering);
}

#[test]
fn copies_in_the_same_state_send_different_frames() {
    let (setup, _) = fleet(0);
    let sent = |salt| {
        let mut station = start(&setup, 0, salt, 10);
        station.advance(at(0, 0));
        frame(&setup, &station, 0)
    };
    assert_eq!(sent(1), sent(1));
    assert_ne!(sent(1), sent(2));
}

/// X has been counted at 10. While `cut_off` stay away, a copy recovers and is counted at 15.
fn count_a_copy(turns: &mut Turns, cut_off: &[usize]) {
    turns.copy(X);
    turns.add(COPY, 5);
    assert_eq!([(); 2].map(|()| turns.play(cut_off)), [Some(15); 2]);
    turns.stop(COPY);
}

/// X has been counted at 10. While it is cut off, a copy takes 5 more and recovers.
fn with_a_recovered_copy() -> Turns {
    let mut turns = Turns::from_ten();
    turns.copy(X);
    turns.add(COPY, 5);
    turns.play(&[X]);
    turns
}

/// X is reported as it recovers, and is then counted with its copy's tally.
#[track_caller]
fn recovers_at_fifteen(turns: &mut Turns) {
    assert_eq!(turns.play(&[]), None);
    assert!(turns.has_reported(X));
    assert_eq!(turns.play(&[]), Some(15));
}

#[test]
fn a_station_that_was_cut_off_keeps_its_copys_tally_though_a_minority_saved_later_entries() {
    // With the runs that then abort everywhere, and those that the cut lasts after them.
    let cases = [(&[X][..], 0, 0), (&[X, Y], 0, 2), (&[X, Y], 5000, 1)];
    for (cut_off, idle_runs, later_runs) in cases {
        let mut turns = Turns::from_ten();
        count_a_copy(&mut turns, cut_off);
        turns.abort_runs(idle_runs);
        (0..later_runs).for_each(|_| _ = turns.play(cut_off));
        assert!(!turns.has_reported(X));
        assert_eq!(turns.play(&[]), None);
        assert!(turns.has_reported(X));
        recovers_at_fifteen(&mut turns);
    }
}

#[test]
fn inputs_taken_during_the_cut_give_way_to_the_copys_and_are_not_called_counted() {
    let mut turns = Turns::from_ten();
    let early = turns.add(X, 100);
    turns.play(&[X]);
    turns.copy_as_of_ten();
    turns.add(COPY, 5);
    turns.play(&[X]);
    let meanwhile = turns.add(X, 200);
    assert_eq!(turns.play(&[X]), Some(15));
    turns.stop(COPY);
    let late = turns.add(X, 400);
    assert_eq!(turns.play(&[]), None);
    assert_eq!(turns.play(&[]), None);
    turns.restart(X);
    let afterwards = turns.add(X, 1);
    assert_eq!(turns.play(&[]), Some(416));
    for input in [early, meanwhile] {
        assert!(matches!(turns.fate(input), Fate::Unknown { .. }));
    }
    for input in [late, afterwards] {
        assert!(matches!(turns.fate(input), Fate::Counted { .. }));
    }
}

#[test]
fn a_station_that_restarts_before_it_returns_reports_its_copy_and_keeps_its_tally() {
    for cut_off in [&[X][..], &[X, Y]] {
        let mut turns = Turns::from_ten();
        turns.copy(X);
        turns.add(COPY, 5);
        let dropped = turns.add(X, 100);
        assert_eq!([(); 2].map(|()| turns.play(cut_off)), [Some(15); 2]);
        turns.stop(COPY);
        turns.play(cut_off);
        turns.restart(X);
        recovers_at_fifteen(&mut turns);
        assert!(matches!(turns.fate(dropped), Fate::Unknown { .. }));
    }
}

#[test]
fn a_restarted_station_reports_a_copy_whose_term_follows_a_run_that_it_aborted() {
    let mut turns = with_a_recovered_copy();
    assert_eq!(turns.play(&[X]), Some(15));
    turns.stop(X);
    assert_eq!(turns.play(&[]), Some(15));
    turns.stop(COPY);
    turns.restart(X);
    recovers_at_fifteen(&mut turns);
}

#[test]
fn a_disk_from_during_or_after_any_run_is_not_taken_for_a_copy() {
    for (later_runs, idle_runs) in [(0, 0), (1, 0), (2, 0), (3, 0), (1, 60_000)] {
        for (cut_off, is_mid_run) in [(&[][..], true), (&[], false), (&[X], true), (&[X], false)] {
            let mut turns = Turns::from_ten();
            turns.back_up_after_entering(X);
            turns.play(cut_off);
            if !is_mid_run {
                turns.back_up(X);
            }
            for _ in 0..later_runs {
                assert_eq!(turns.play(&[]), Some(10));
            }
            turns.stop(X);
            turns.abort_runs(idle_runs);
            turns.roll_back(X);
            turns.play(&[]);
            assert_eq!(turns.play(&[]), Some(10));
            assert!(!turns.has_reported(X));
        }
    }
}

#[test]
fn a_station_that_restarts_into_its_copys_run_does_not_call_its_own_input_counted() {
    let mut turns = with_a_recovered_copy();
    let dropped = turns.add(X, 100);
    turns.restart_after_entering(X);
    assert_eq!(turns.play(&[]), Some(15));
    assert!(turns.has_reported(X));
    assert!(matches!(turns.fate(dropped), Fate::Waiting { .. }));
}

#[test]
fn a_station_that_stops_as_its_copy_recovers_does_not_call_its_own_input_counted() {
    let mut turns = with_a_recovered_copy();
    let dropped = turns.add(X, 100);
    turns.stop(X);
    assert_eq!(turns.play(&[]), Some(15));
    turns.stop(COPY);
    turns.restart(X);
    assert_eq!(turns.play(&[]), None);
    assert_eq!(turns.play(&[]), Some(15));
    assert!(matches!(turns.fate(dropped), Fate::Unknown { .. }));
}

#[test]
fn an_input_that_a_recovering_station_shares_with_its_copy_is_counted_once() {
    for restarts_again in [false, true] {
        let mut turns = Turns::from_ten();
        turns.restart(X);
        turns.add(X, 5);
        turns.copy(X);
        turns.play(&[X]);
        assert_eq!(turns.play(&[X]), Some(15));
        turns.stop(COPY);
        turns.play(&[X]);
        if restarts_again {
            turns.restart(X);
        }
        recovers_at_fifteen(&mut turns);
    }
}

#[test]
fn a_station_that_was_recovering_throughout_reports_its_copy() {
    let mut turns = Turns::from_ten();
    turns.restart(X);
    count_a_copy(&mut turns, &[X]);
    recovers_at_fifteen(&mut turns);
}

#[test]
fn copies_that_alternate_twice_each_build_on_the_others_tally() {
    let mut turns = Turns::from_ten();
    turns.copy(X);
    turns.play(&[X]);
    let mut tally = 10;
    for (heard, cut_off) in [(COPY, X), (X, COPY), (COPY, X), (X, COPY)] {
        turns.play(&[cut_off]);
        turns.play(&[cut_off]);
        turns.add(heard, 5);
        tally += 5;
        assert_eq!(turns.play(&[cut_off]), Some(tally));
    }
    assert!(turns.has_reported(X) && turns.has_reported(COPY));
}

#[test]
fn of_copies_that_claim_in_one_run_only_one_gets_the_row() {
    for unheard in [&[][..], &[X]] {
        let mut turns = Turns::from_ten();
        turns.restart(X);
        turns.copy(X);
        turns.add(COPY, 5);
        assert_eq!(turns.play(unheard), Some(15));
        // Where the two hear of each other, both are reported at once, and must claim again.
        assert_eq!(turns.has_reported(X), unheard.is_empty());
        turns.play(&[X]);
        assert_eq!(turns.play(&[X]), Some(15));
        turns.stop(COPY);
        recovers_at_fifteen(&mut turns);
    }
}

#[test]
fn a_station_with_no_copy_is_a_member_of_the_first_run_that_hears_it() {
    for (cut_off, runs) in [(&[X][..], 1), (&[X], 40), (&[X, Y], 1), (&[X, Y], 40)] {
        let mut turns = Turns::from_ten();
        for _ in 0..runs {
            turns.add(X, 1);
            assert_eq!(turns.play(cut_off), None);
        }
        assert_eq!(turns.play(&[]), Some(10 + runs));
        assert!(!turns.has_reported(X));
    }
}

#[test]
fn a_fleet_that_has_aborted_for_a_year_sees_no_copy() {
    let mut turns = Turns::from_ten();
    turns.abort_runs(60_000);
    turns.add(X, 1);
    turns.play(&[X, Y]);
    turns.add(X, 2);
    assert_eq!(turns.play(&[]), Some(13));
    assert!(!turns.has_reported(X));
    turns.restart(X);
    assert_eq!(turns.play(&[]), Some(13));
    assert!(!turns.has_reported(X));
}
