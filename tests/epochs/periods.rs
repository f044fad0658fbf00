//! Epochs that change the period, or take such a change back.

use quiet_mesh_core::{Calendar, PhaseKind, Timing};
use quiet_mesh_testing::wait_until;

use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

impl Fleet {
    fn calendar(&self, epoch: &str) -> Calendar {
        let roster = self.roster(epoch);
        Calendar::new(&Timing::of(&roster.class), roster.shift_ns)
    }

    /// Gives it a radio on which 2 s hold the air time of two runs and not of three, and 4 s two whole runs.
    /// The second of those two runs ends after the period does.
    fn slow_down(&self, period_s: u64) {
        let is_too_short = |run: Calendar| {
            let second = run.interleaved_with(&[run]).expect("it holds two");
            run.interleaved_with(&[run, second]).is_some() || run.in_turn_with(&second) == run
        };
        self.change_scenario(|it| {
            (it.class.period_s, it.class.save_ms) = (2, 200);
            while is_too_short(Calendar::new(&Timing::of(&it.class), 0)) {
                it.class.radio.overhead_us += 10;
            }
            it.class.period_s = period_s;
        });
    }

    fn start_ns(&self, epoch: &str, run: u64) -> i64 {
        let roster = self.roster(epoch);
        roster.shift_ns + (run * Timing::of(&roster.class).period_ns) as i64
    }
}

/// The operator need not know whether the fleet was given the change.
#[test]
fn time_goes_on_with_no_leap_when_a_change_of_the_period_is_taken_back() {
    for (period_s, is_given, last_run, first_run) in [
        (300, true, 10, 11),
        (1200, true, 10, 17),
        (300, false, 7, 11),
        (1200, false, 16, 17),
    ] {
        let fleet = Fleet::huddled();
        fleet.change_scenario(|it| it.class.period_s = period_s);
        fleet.make("wrong", "fleet", 5, AIR);
        fleet.give(is_given.then_some(0), "wrong");
        let due_ns = fleet.start_ns(if is_given { "wrong" } else { "fleet" }, last_run + 1);
        fleet.erase("wrong");
        fleet.change_scenario(|it| it.class.period_s = 600);
        assert_eq!(
            fleet.make("right", "fleet", 11, AIR)["first_run"],
            first_run
        );
        assert_eq!(fleet.start_ns("right", first_run), due_ns);
        fleet.give([0], "right");
        for run in 1..=last_run {
            (0..ROVERS).for_each(|id| fleet.await_epoch(id, (is_given && run >= 5).into()));
            fleet.play_through(run);
            assert_eq!(fleet.result(0, run)["sum"], 255, "run {run}");
        }
        wait_until(|| {
            (0..ROVERS)
                .all(|id| fleet.status(id)["epoch"] == 2 && fleet.status(id)["radio"] == "attached")
        });
        fleet.play_through(first_run);
        assert_eq!(fleet.result(0, first_run)["follows"], last_run);
    }
}

/// Epoch 1 has begun with run 8 and `period_s`, and is erased. Returns when it would play `run`.
fn in_an_erased_period(period_s: u64, run: u64) -> (Fleet, i64) {
    let fleet = Fleet::huddled();
    fleet.change_scenario(|it| it.class.period_s = period_s);
    fleet.make("wrong", "fleet", 8, AIR);
    fleet.give([0], "wrong");
    fleet.play(1..=7);
    fleet.await_epoch(0, 1);
    let due_ns = fleet.start_ns("wrong", run);
    fleet.erase("wrong");
    fleet.change_scenario(|it| it.class.period_s = 600);
    (fleet, due_ns)
}

#[test]
fn a_take_back_that_knows_the_epoch_in_force_skips_no_number() {
    let (fleet, due_ns) = in_an_erased_period(1200, 21);
    (0..ROVERS).for_each(|id| fleet.await_epoch(id, 1));
    fleet.play_through(8);
    fleet.refuses(
        "provision mesh --out right --after fleet --first-run 21 --taken-back-has-begun 0",
        "takes back no epoch 0",
    );
    fleet.make("right", "fleet", 21, "--over-the-air --via fleet/station-0");
    assert_eq!(fleet.start_ns("right", 21), due_ns);
    fleet.give([0], "right");
}

#[test]
fn no_take_back_starts_before_the_deadline_of_the_run_before() {
    // Each run of epoch 1 puts it 1 s further behind, so run 608 would start 1 s into run 607.
    let (fleet, due_ns) = in_an_erased_period(601, 608);
    let first_run = fleet.make("right", "fleet", 608, AIR)["first_run"].as_u64();
    assert_eq!(fleet.start_ns("right", first_run.unwrap()), due_ns);
    fleet.give([0], "right");
}

#[test]
fn a_fence_whose_periods_hold_no_two_runs_transmits_in_the_old_epoch_s_silences() {
    let fleet = Fleet::unprovisioned_fence(&["census"]);
    fleet.change_scenario(|it| it.class.period_s = 8);
    fleet.run("provision mesh --out fleet");
    fleet.change_scenario(|it| it.class.period_s = 4);
    fleet.make("next", "fleet", 3, "");
    let air = |epoch: &str| {
        let (timing, mut air) = (Timing::of(&fleet.roster(epoch).class), Vec::new());
        assert!(timing.deadline_seconds() > 2.0);
        for run in 0..12 {
            let mut now_ns = fleet.start_ns(epoch, run);
            for phase in timing.phases() {
                let span = now_ns..now_ns + phase.ns() as i64;
                now_ns = span.end;
                air.extend((phase.kind != PhaseKind::Silence).then_some(span));
            }
        }
        air
    };
    let old = air("fleet");
    for new in air("next") {
        assert!(
            old.iter()
                .all(|it| it.end <= new.start || new.end <= it.start)
        );
    }
}

/// Station 0 is in epoch 1, which has the same period as epoch 0 and is erased. Returns when its run 19
/// ends.
fn in_an_erased_part_of(period_s: u64) -> (Fleet, i64) {
    let mut fleet = Fleet::unprovisioned_fence(&["census"]);
    fleet.slow_down(period_s);
    fleet.run("provision mesh --out fleet");
    fleet.change_scenario(|it| it.class.save_ms = 198);
    fleet.make("wrong", "fleet", 1, "");
    fleet.give([0, 1], "wrong");
    fleet.start_channel("virtual");
    fleet.start_station(0);
    fleet.play_through(0);
    fleet.await_epoch(0, 1);
    let timing = Timing::of(&fleet.roster("wrong").class);
    let end_ns = fleet.start_ns("wrong", 19) + timing.ns_at(timing.slots_per_run) as i64;
    fleet.erase("wrong");
    fleet.change_scenario(|it| it.class.save_ms = 200);
    (fleet, end_ns)
}

#[test]
fn a_take_back_whose_period_holds_two_runs_keeps_clear_of_the_run_before() {
    let (fleet, end_ns) = in_an_erased_part_of(4);
    fleet.make("right", "fleet", 20, "");
    fleet.give([0], "right");
    assert!(end_ns <= fleet.start_ns("right", 20));
    assert_eq!(fleet.start_ns("right", 20), fleet.start_ns("fleet", 20));
}

#[test]
fn a_take_back_with_the_same_period_keeps_clear_of_the_run_before() {
    for options in ["", "--taken-back-has-begun 1"] {
        let (fleet, end_ns) = in_an_erased_part_of(2);
        fleet.make("right", "fleet", 20, options);
        assert!(end_ns <= fleet.start_ns("right", 20));
        // So it is as clear of epoch 1's frames as epoch 0 was.
        assert_eq!(fleet.start_ns("right", 20), fleet.start_ns("fleet", 21));
        // Station 1 holds epoch 1, and has not begun it.
        fleet.give([0, 1], "right");
    }
}

/// Every station was given an epoch that doubles the period from run 4, and station 3 was stopped after
/// run `stopped_after`. The others have played `last_run`. Its take-back says that it has begun.
fn before_a_take_back(stopped_after: u64, last_run: u64) -> Fleet {
    let mut fleet = Fleet::huddled();
    fleet.change_scenario(|it| it.class.period_s = 1200);
    fleet.make("wrong", "fleet", 4, "");
    fleet.give(0..ROVERS, "wrong");
    for run in 0..=last_run {
        fleet.play_through(run);
        fleet.await_all_in((run >= 3).into());
        if run == stopped_after {
            fleet.stations.remove(&3);
        }
    }
    fleet.erase("wrong");
    fleet.change_scenario(|it| it.class.period_s = 600);
    fleet.make("right", "fleet", 20, "--taken-back-has-begun 1");
    fleet
}

#[test]
fn a_station_that_was_stopped_in_an_epoch_or_before_it_accepts_its_take_back() {
    for stopped_after in [5, 0] {
        let mut fleet = before_a_take_back(stopped_after, 5);
        fleet.give(0..ROVERS, "right");
        fleet.play(6..=19);
        fleet.await_epoch(0, 2);
        fleet.start_station(3);
        fleet.await_epoch(3, 2);
        fleet.play_until(20..30, |run| fleet.result(0, run)["count"] == ROVERS);
    }
}

#[test]
fn no_station_enters_an_epoch_for_being_falsely_told_that_it_has_begun() {
    let mut fleet = before_a_take_back(0, 1);
    fleet.give(0..ROVERS, "right");
    fleet.start_station(3);
    fleet.play_through(2);
    assert_eq!(fleet.result(3, 2)["count"], ROVERS);
    assert_eq!(fleet.status(3)["next_epoch"]["epoch"], 1);
}

#[test]
fn a_station_that_lacks_the_epoch_in_force_does_not_judge_its_take_back_by_an_earlier_one() {
    take_back_an_epoch_that_retired_a_rover(false);
}

#[test]
fn nor_does_a_stopped_station_that_lacks_the_epoch_in_force() {
    take_back_an_epoch_that_retired_a_rover(true);
}

fn take_back_an_epoch_that_retired_a_rover(is_stopped: bool) {
    let mut fleet = Fleet::huddled();
    fleet.make("first", "fleet", 2, "");
    fleet.give(0..ROVERS, "first");
    fleet.play(1..=2);
    fleet.erase("first");
    fleet.change_scenario(|it| it.class.period_s = 300);
    fleet.make("second", "fleet", 4, "--retire 7");
    fleet.give(0..7, "second");
    if is_stopped {
        fleet.stations.remove(&7);
    }
    fleet.play(3..=3);
    (0..7).for_each(|id| fleet.await_epoch(id, 2));
    fleet.play(4..=5);
    fleet.erase("second");
    fleet.change_scenario(|it| it.class.period_s = 600);
    fleet.make("right", "fleet", 20, "--taken-back-has-begun 2");
    fleet.give(0..ROVERS, "right");
}

#[test]
fn a_stopped_station_that_lacks_a_change_of_the_period_enters_no_epoch_that_is_taken_back() {
    let mut fleet = Fleet::huddled();
    fleet.stations.remove(&3);
    fleet.change_scenario(|it| it.class.period_s = 1200);
    fleet.make("first", "fleet", 6, AIR);
    fleet.make("wrong", "first", 16, "--has-committed --over-the-air");
    fleet.give([3], "wrong --catch-up");
    fleet.erase("wrong");
    fleet.make("right", "first", 200, "--has-committed");
    fleet.give([3], "right");
    fleet.give([3], "first --catch-up");
}

/// Epoch 1 has a timing of its own, and the scenario a third.
fn with_a_waiting_epoch(period_s: u64) -> Fleet {
    let fleet = Fleet::unprovisioned_fence(&["census"]);
    fleet.slow_down(period_s);
    fleet.run("provision mesh --out fleet");
    fleet.change_scenario(|it| it.class.save_ms = 198);
    fleet.make("wrong", "fleet", 1, "");
    fleet.change_scenario(|it| it.class.save_ms = 196);
    fleet
}

/// The same with epoch 1 erased. Returns its calendar too.
fn with_a_third_timing(period_s: u64) -> (Fleet, Calendar) {
    let fleet = with_a_waiting_epoch(period_s);
    let erased = fleet.calendar("wrong");
    fleet.erase("wrong");
    (fleet, erased)
}

#[test]
fn a_take_back_transmits_with_neither_epoch_where_the_period_holds_only_two_whole_runs() {
    for options in ["--taken-back-has-begun 1", ""] {
        let (fleet, erased) = with_a_third_timing(4);
        fleet.make("right", "fleet", 20, options);
        let [first, right] = ["fleet", "right"].map(|it| fleet.calendar(it));
        assert_eq!(right.clear_of(&[first, erased]), None);
        assert!(right.is_silent_during(&first) && right.is_silent_during(&erased));
        assert!(!right.is_silent_during(&right));
    }
}

#[test]
fn a_take_back_that_finds_no_room_needs_leave_to_share_air_and_then_spares_the_epoch_in_force() {
    let (fleet, erased) = with_a_third_timing(2);
    let line = "provision mesh --out right --after fleet --first-run 20";
    fleet.refuses(line, "--share-air");
    fleet.refuses(&format!("{line} --taken-back-has-begun 1"), "--share-air");
    fleet.make("right", "fleet", 20, "--taken-back-has-begun 1 --share-air");
    assert!(fleet.calendar("right").is_silent_during(&erased));
}

#[test]
fn a_take_back_that_has_room_follows_the_runs_of_the_epoch_in_force() {
    let (fleet, erased) = with_a_third_timing(600);
    fleet.make("right", "fleet", 20, "--taken-back-has-begun 1");
    let wait_ns = fleet.calendar("right").shift_ns - erased.shift_ns;
    assert!((0..2_000_000_000).contains(&wait_ns), "{wait_ns}");
}

#[test]
fn an_epoch_that_supersedes_a_waiting_one_keeps_clear_of_the_one_in_force() {
    let fleet = with_a_waiting_epoch(4);
    fleet.make("right", "wrong", 1, "");
    let [first, waiting, right] = ["fleet", "wrong", "right"].map(|it| fleet.calendar(it));
    assert_eq!(right.clear_of(&[first, waiting]), None);
    assert!(right.is_silent_during(&first) && right.is_silent_during(&waiting));
}

#[test]
fn an_epoch_that_finds_no_room_beside_one_that_may_be_in_force_is_refused() {
    let fleet = with_a_waiting_epoch(2);
    let line = "provision mesh --out right --after wrong --first-run 20";
    fleet.refuses(line, "--via");
    fleet.make("right", "wrong", 20, "--has-committed");
}
