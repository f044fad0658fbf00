//! How soon a rover is counted, or tells an outcome, after restarts and on slow or lost disks.

use crate::*;

#[test]
fn a_rover_that_restarts_on_a_sound_disk_is_a_member_of_its_next_whole_run() {
    for (tally, restarts) in [0, 1 << 22, 1 << 31]
        .into_iter()
        .flat_map(|it| [(it, 1), (it, 2)])
    {
        let mut fleet = Fleet::new();
        fleet.add(tally);
        fleet.play(1);
        // Each of these runs counts an entry of a start that is gone by the deadline.
        for _ in 0..restarts {
            fleet.0.step(&mut ());
            fleet.restart(X);
            fleet.miss_a_run();
        }
        fleet.add(5);
        assert_eq!(fleet.play(1), tally as u64 + 105, "{restarts} restarts");
    }
}

#[test]
fn an_input_that_waits_for_the_disk_until_its_station_is_shut_out_is_refused() {
    let mut fleet = Fleet::new();
    let shut_out_from = Some(fleet.next_run() + 1);
    fleet.0[X].disk = Disk::new(2, None);
    for (ticket, key) in [(1, "first"), (2, "behind it"), (3, "first")] {
        fleet.0[X].call(|node, store| {
            let input = node.inquiry(None).screen(by(1).key(key), store).unwrap();
            node.submit_screened(ticket, input.shut_out_from(shut_out_from));
        });
    }
    fleet.play(1);
    let answers = fleet.0.take_events().into_iter().filter_map(|it| match it {
        (X, Event::Answer { answer, .. }) => Some(answer.map(|it| it.repeat)),
        _ => None,
    });
    assert!(answers.eq([Ok(false), Err(Refusal::ShutOut), Ok(true)]));
}

#[test]
fn a_disk_that_stalled_is_not_taken_for_an_old_one() {
    let mut fleet = Fleet::new();
    fleet.0.crash(5);
    let order = fleet.order();
    fleet.play(1);
    fleet.0[X].disk = Disk::new(u32::MAX, None);
    fleet.play(3);
    fleet.0[X].disk = Disk::default();
    fleet.restart(X);
    assert!(!fleet.recover().disk_was_old);
    let fate = fleet.0[X].node.order_fate(order);
    assert!(matches!(fate, Some(OrderFate::Carried(_))), "{fate:?}");
}

/// Plays a run in which X's disk stalls from `slot` on, and says whether X tells an outcome.
fn ends_on_time(fleet: &mut Fleet, slot: Slot) -> bool {
    let run = fleet.0.play_to(slot, &mut ());
    fleet.0[X].disk = Disk::new(u32::MAX, None);
    fleet.play(1);
    fleet.0[X].node.unsaved_abort(run).is_some()
}

#[test]
fn a_rover_whose_proposal_is_not_saved_in_time_aborts_at_the_deadline_and_learns_the_result() {
    let mut fleet = Fleet::new();
    let sample = fleet.add(5);
    let slot = fleet.0.fleet().timing().block_slots;
    assert!(ends_on_time(&mut fleet, slot));
    fleet.0[X].disk = Disk::default();
    assert_eq!(fleet.play(1), 105);
    let Host { node, store, .. } = &fleet.0[X];
    assert_eq!(node.outcome(1, store).unwrap().unwrap().decision, None);
    assert_eq!(node.learned(1, store).unwrap().unwrap().result["sum"], 105);
    assert!(fleet.is_counted(&sample));
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_a_disk_that_stalls_after_the_vote_lets_the_run_end_at_its_deadline() {
    let mut fleet = Fleet::new();
    let timing = fleet.0.fleet().timing().clone();
    assert!(
        ends_on_time(&mut fleet, timing.cutoff_slot - timing.block_slots),
        "late"
    );
}

/// Whether X is a member at once, after it has entered a run and died in it at so many `starts`.
fn is_a_member_after(starts: usize) -> bool {
    let mut fleet = Fleet::new();
    for start in 0..starts {
        fleet.restart(X);
        // Only the first is heard.
        fleet.cut_off(start > 0);
        while fleet.0[WITNESS].node.status().entries < ROVERS.len() - start.min(1) {
            fleet.0.step(&mut ());
        }
        fleet.0.crash(X);
        fleet.play(1);
    }
    fleet.cut_off(false);
    fleet.restart(X);
    let run = fleet.0.play_run(&mut ());
    fleet.0.outcome(X, run).unwrap().unwrap().counted.is_some()
}

#[test]
fn a_third_or_fourth_start_with_no_commit_between_is_a_member_at_once() {
    assert!((1..=3).all(is_a_member_after));
}

#[test]
fn so_is_a_rover_that_takes_a_dated_input_in_each_run_that_it_misses() {
    let mut fleet = Fleet::new();
    fleet.restart(X);
    fleet.play(1);
    for nth in 0..6 {
        let unanswered = Some(fleet.next_run());
        fleet
            .offer(Input {
                unanswered,
                ..by(1).key(nth.to_string())
            })
            .unwrap();
        while nth == 0 && !fleet.0[X].node.status().voted {
            fleet.0.step(&mut ());
        }
        fleet.miss_a_run();
    }
    assert_eq!(fleet.play(1), 106);
}

#[test]
#[should_panic(expected = "it sits the run out")]
fn known_issue_a_fifth_start_is_too() {
    assert!(is_a_member_after(4), "it sits the run out");
}

/// Rover 5 goes away, and all the others but the witness lose their stores, between two runs or
/// `in_mid_run`. Half of them lose their logs too. Then so many runs fail. Returns whether the next commits.
fn goes_on_after_lost_stores(fleet: Fleet, in_mid_run: bool, failed: usize) -> bool {
    after_lost_stores(fleet, [Kept, Lost], in_mid_run, failed).is_some()
}

/// That run's decision, given what becomes of the `logs` of the even and the odd rovers.
fn after_lost_stores(
    mut fleet: Fleet,
    logs: [OwnEntry; 2],
    in_mid_run: bool,
    failed: usize,
) -> Option<quiet_mesh_core::Decision> {
    fleet.0.crash(5);
    fleet.0.medium().set_cuts(&[vec![0, 1]]);
    if in_mid_run {
        fleet.0.step(&mut ());
    }
    (1..5).for_each(|id| fleet.put_back(id, &MemoryStore::default(), logs[id as usize % 2]));
    (0..failed).for_each(|_| _ = fleet.0.play_run(&mut ()));
    fleet.cut_off(false);
    let run = fleet.0.play_run(&mut ());
    fleet.0.outcome(X, run).unwrap().unwrap().decision
}

#[test]
fn rovers_with_no_fence_that_have_lost_most_stores_go_on_though_runs_then_fail() {
    for failed in [0, 1, 2, 63, 64, 300] {
        assert!(
            goes_on_after_lost_stores(Fleet::new(), false, failed),
            "{failed}"
        );
    }
}

fn with_a_run_that_the_witness_missed() -> (Fleet, Run) {
    let mut fleet = Fleet::new();
    fleet.0.medium().set_cuts(&[vec![WITNESS]]);
    let run = fleet.0.play_run(&mut ());
    assert!(fleet.0.outcome(5, run).unwrap().unwrap().decision.is_some());
    (fleet, run)
}

#[test]
fn but_not_past_a_run_that_only_the_absent_rover_holds() {
    for failed in [0, 1, 2] {
        let (fleet, _) = with_a_run_that_the_witness_missed();
        assert_eq!(after_lost_stores(fleet, [Lost; 2], false, failed), None);
    }
}

#[test]
fn they_follow_that_run_if_its_snapshot_lies_beside_a_log() {
    for failed in [0, 1, 2] {
        let (fleet, run) = with_a_run_that_the_witness_missed();
        let decision = after_lost_stores(fleet, [Kept, Lost], false, failed);
        assert_eq!(decision.unwrap().result["follows"], run);
    }
}

#[test]
fn rovers_that_restart_in_the_run_that_fails_go_on_by_their_marks() {
    assert!(goes_on_after_lost_stores(Fleet::new(), true, 1));
}
