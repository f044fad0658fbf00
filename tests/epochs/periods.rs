//! Epochs that change the period, or take such a change back.

use quiet_mesh_core::{PhaseKind, Timing};

use crate::fleet::Fleet;
use crate::history::AIR;

impl Fleet {
    fn start_ns(&self, epoch: &str, run: u64) -> i64 {
        let roster = self.roster(epoch);
        roster.shift_ns + (run * Timing::of(&roster.class).period_ns) as i64
    }
}

#[test]
fn time_goes_on_with_no_leap_when_a_change_of_the_period_is_taken_back() {
    for (period_s, has_begun) in [(300, true), (1200, true), (300, false)] {
        let fleet = Fleet::huddled();
        fleet.change_scenario(|it| it.class.period_s = period_s);
        fleet.make("wrong", "fleet", 8, AIR);
        fleet.give([0], "wrong");
        fleet.play(1..=if has_begun { 7 } else { 1 });
        fleet.await_epoch(0, has_begun.into());
        let due_ns = fleet.start_ns(if has_begun { "wrong" } else { "fleet" }, 20);
        fleet.erase("wrong");
        fleet.change_scenario(|it| it.class.period_s = 600);
        let mut options = [AIR, "--over-the-air --taken-back-has-begun 1"];
        options.rotate_left((!has_begun).into());
        fleet.make("leaping", "fleet", 20, options[0]);
        fleet.refuses(
            "rekey fleet/station-0 --from leaping",
            "--taken-back-has-begun",
        );
        fleet.erase("leaping");
        fleet.make("right", "fleet", 20, options[1]);
        assert_eq!(fleet.start_ns("right", 20), due_ns);
        fleet.give([0], "right");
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
fn a_take_back_that_was_refused_is_made_again_with_a_later_first_run() {
    let (fleet, due_ns) = in_an_erased_period(1200, 21);
    fleet.make("leaping", "fleet", 20, AIR);
    let cure = "--taken-back-has-begun 1";
    fleet.refuses("rekey fleet/station-0 --from leaping", cure);
    fleet.erase("leaping");
    fleet.refuses(
        "provision mesh --out right --after fleet --first-run 21 --taken-back-has-begun 0",
        "takes back no epoch 0",
    );
    fleet.make("right", "fleet", 21, &format!("{AIR} {cure}"));
    assert_eq!(fleet.start_ns("right", 21), due_ns);
    fleet.give([0], "right");
}

#[test]
fn a_take_back_is_refused_if_it_would_start_before_the_deadline_of_the_run_before() {
    // Each run of epoch 1 puts it 1 s further behind, so run 608 would start 1 s into run 607.
    let (fleet, _) = in_an_erased_period(601, 0);
    fleet.make("inside", "fleet", 608, AIR);
    fleet.refuses("rekey fleet/station-0 --from inside", "600 s too early");
    fleet.erase("inside");
    fleet.make("between", "fleet", 308, AIR);
    fleet.give([0], "between");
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
