//! Two stations started from one copied folder.

use quiet_mesh_core::{Decision, Event, Fate, Input};
use quiet_mesh_search::clique;
use quiet_mesh_sim::{Disk, Host, WriteFault};

use crate::turns::{AT_TEN, COPY, Turns, X, Y};
use crate::{at, frame, play_run, restarted, start};

const ROVERS: usize = 5;

fn is_reported(turns: &Turns) -> bool {
    let up = (0..=COPY).filter(|&it| turns.is_up(it));
    let mut events = up.flat_map(|it| &turns.stations[it].events);
    events.any(|event| matches!(event, Event::CloneHeard(_)))
}

fn is_recovering(turns: &Turns) -> bool {
    turns.stations[X].node.status().recovering
}

fn is_first_counted(turns: &Turns, place: usize) -> bool {
    let Host { node, store, .. } = &turns.stations[place];
    let fate = node.fate(0, Some("first"), store).unwrap();
    matches!(fate, Fate::Counted { .. })
}

/// Plays so many `runs`, which must each commit with X at one of `tallies`, or without X alone.
/// Returns the last one's decision.
#[track_caller]
fn commit(turns: &mut Turns, cut_off: &[usize], runs: usize, tallies: &[u64]) -> Decision {
    let play = |_| {
        let (tally, run) = (turns.play(cut_off), turns.next_run - 1);
        let decision = turns.stations[Y].decision(run).unwrap();
        let (count, sum) = (&decision.result["count"], &decision.result["sum"]);
        match &decision.excluded[..] {
            [] => assert!(*count == ROVERS && tallies.contains(&tally.unwrap())),
            excluded => assert!(excluded == [0] && *sum == 0),
        }
        decision
    };
    Vec::from_iter((0..runs).map(play)).pop().unwrap()
}

/// The copy takes over, finds that X has been counted at 100, and keeps that.
#[track_caller]
fn takes_over_at_a_hundred(mut turns: Turns) {
    turns.take_over();
    commit(&mut turns, &[], 4, &[100]);
    assert!(is_reported(&turns) && !is_recovering(&turns));
}

#[test]
fn copies_of_a_new_folder_are_reported_and_counted_once() {
    let turns = &mut Turns::new(ROVERS, 10).with_a_new_copy(3);
    commit(turns, &[], 4, &[10, 3]);
    // Their salts decide which.
    assert!(is_reported(turns) && is_first_counted(turns, X) != is_first_counted(turns, COPY));

    let turns = &mut Turns::new(ROVERS, 100).with_a_new_copy(100);
    commit(turns, &[], 3, &[100]);
    assert!(!is_first_counted(turns, X) || !is_first_counted(turns, COPY));
    assert!(is_reported(turns));
}

#[test]
fn a_new_folder_that_was_out_of_reach_keeps_what_its_copy_has_had_counted() {
    for own_tally in [0, 150] {
        let mut turns = Turns::new(ROVERS, 100).with_a_new_copy(own_tally);
        commit(&mut turns, &[COPY], 2, &[100]);
        takes_over_at_a_hundred(turns);
    }
}

#[test]
fn copies_of_a_new_folder_that_enter_one_tally_in_one_run_or_in_two_are_told_apart() {
    for more in [0, 5] {
        let mut turns = Turns::new(ROVERS, 0).with_a_new_copy(100);
        commit(&mut turns, &[COPY], 1, &[0]);
        turns.stations[X].submit(0, &Input::add(100));
        turns.stations[COPY].submit(0, &Input::add(more));
        commit(&mut turns, &[COPY], 1, &[100]);
        takes_over_at_a_hundred(turns);
    }
}

#[test]
fn a_new_folder_that_has_seen_its_row_empty_keeps_what_its_copy_has_had_counted_since() {
    let mut turns = Turns::new(ROVERS, 100).with_a_new_copy(0);
    turns.stations.swap(X, COPY);
    // Its entry cannot be saved in run 0, so it only listens.
    turns.stations[X].disk = Disk::new(0, Some(WriteFault::Lost));
    commit(&mut turns, &[COPY], 1, &[]);
    turns.stations[X].disk = Disk::default();
    turns.stations.swap(X, COPY);
    commit(&mut turns, &[COPY], 1, &[100]);
    takes_over_at_a_hundred(turns);
}

#[test]
fn a_new_folder_that_was_off_while_its_copy_ran_does_not_call_its_own_input_counted() {
    for runs_off in [1, 3] {
        let turns = &mut Turns::new(ROVERS, 100).with_a_new_copy(7);
        let receipt = turns.last_receipt(COPY);
        turns.stop(COPY);
        commit(turns, &[], runs_off, &[100]);
        turns.take_over();
        turns.restart(X);
        commit(turns, &[], 4, &[100]);
        let Host { node, store, .. } = &turns.stations[X];
        let tracked = node.inquiry(None).track(receipt, None, store);
        assert!(matches!(tracked.unwrap().fate, Fate::Unknown { .. }));
    }
}

#[test]
fn a_new_folder_that_restarts_before_its_first_snapshot_keeps_its_copys_tally() {
    for own_tally in [0, 7] {
        let turns = &mut Turns::new(ROVERS, 100).with_a_new_copy(own_tally);
        commit(turns, &[COPY], 1, &[100]);
        turns.stop(X);
        turns.play(&[COPY]);
        turns.take_over();
        turns.restart(X);
        (2..5).for_each(|_| _ = turns.play(&[]));
        let decision = turns.stations[Y].decision(4).unwrap();
        assert_eq!(decision.result["season_sum"], 100);
        assert!(decision.excluded.is_empty() && is_reported(turns));
    }
}

#[test]
fn a_new_rover_that_was_counted_and_missed_the_proposal_takes_itself_for_no_copy() {
    for restarts in [false, true] {
        let turns = &mut Turns::new(ROVERS, 100);
        turns.fork();
        commit(turns, &[COPY], 1, &[100]);
        turns.take_over();
        turns.stations[X].submit(0, &Input::add(5));
        if restarts {
            turns.play(&[X]);
            turns.restart(X);
        }
        assert!(commit(turns, &[], 2, &[105]).excluded.is_empty());
        assert!(!is_reported(turns) && !is_recovering(turns));
    }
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
        side[0].decision(1)
    });
    assert!(
        results.contains(&None) || results[0] == results[1],
        "two results"
    );
}

#[test]
fn a_copy_of_a_running_station_is_reported_and_counted_once() {
    let turns = &mut Turns::new(ROVERS, 10);
    commit(turns, &[], 2, &[10]);
    assert!(!is_reported(turns));
    turns.copy(X);
    commit(turns, &[], 4, &[10]);
    assert!(is_reported(turns));
}

#[test]
fn a_station_that_wakes_after_its_copy_was_counted_keeps_the_copys_tally() {
    let timing = clique(ROVERS).fleet.timing().clone();
    let blocks = timing.blocks_per_run();
    for wakes_in in [1, blocks / 2, blocks] {
        let turns = &mut Turns::new(ROVERS, 10);
        commit(turns, &[], 1, &[10]);
        let mut sleeper = turns.stations[X].clone();
        turns.restart(X);
        turns.add(X, 5);
        commit(turns, &[], 2, &[15]);
        for slot in [wakes_in * timing.block_slots, timing.slots_per_run] {
            sleeper.advance(at(2, slot));
        }
        turns.stations[X] = sleeper;
        commit(turns, &[], 2, &[15]);
        assert!(!is_recovering(turns) && turns.has_reported(X), "{wakes_in}");
    }
}

#[test]
fn a_snapshot_of_a_machine_that_is_resumed_two_runs_later_keeps_what_was_counted_since() {
    let turns = &mut Turns::new(ROVERS, 10);
    commit(turns, &[], 1, &[10]);
    turns.fork();
    turns.stop(COPY);
    turns.add(X, 5);
    commit(turns, &[], 1, &[15]);
    turns.stop(X);
    turns.play(&[]);
    turns.take_over();
    commit(turns, &[], 2, &[15]);
    assert!(!is_recovering(turns));
}

#[test]
fn copies_in_the_same_state_send_different_frames() {
    let setup = clique(ROVERS);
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
    turns.copy(AT_TEN);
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

#[test]
fn a_copy_with_no_sound_disk_does_not_take_its_original_out_of_a_bare_quorum() {
    let mut turns = Turns::from_ten();
    (4..6).for_each(|place| turns.stop(place));
    turns.stations[COPY].store = Default::default();
    turns.restart(COPY);
    assert_eq!(turns.play(&[]), Some(10));
}

#[test]
fn two_live_copies_seldom_cost_their_id_a_run_and_each_learns_the_fate_of_its_inputs() {
    let mut turns = Turns::from_ten();
    turns.copy(X);
    (0..4).for_each(|_| _ = turns.play(&[]));
    let taken = [turns.add(X, 1), turns.add(COPY, 2)];
    let excluded = (0..32).filter(|_| turns.play(&[]).is_none()).count();
    assert!(excluded <= 2, "{excluded}");
    for it in taken {
        assert!(!matches!(turns.fate(it), Fate::Waiting { .. }), "{it:?}");
    }
}
