//! Where in the period a new timetable goes.

use quiet_mesh_core::{Calendar, PhaseKind, Timing};

use crate::fleet::Fleet;

impl Fleet {
    fn calendar(&self, epoch: &str) -> Calendar {
        let roster = self.roster(epoch);
        Calendar::new(&Timing::of(&roster.class), roster.shift_ns)
    }

    /// Gives it a radio on which 2 s hold the air time of two runs and not of three, and 4 s two whole runs.
    fn slow_down(&self, period_s: u64) {
        let is_too_short = |run: Calendar| {
            let second = run.interleaved_with(&[run]).expect("it holds two");
            run.interleaved_with(&[run, second]).is_some()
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

#[test]
fn a_fence_whose_periods_hold_no_two_runs_transmits_in_the_old_epoch_s_silences() {
    let fleet = Fleet::unprovisioned_fence(&["census"]);
    fleet.change_scenario(|it| it.class.period_s = 4);
    fleet.run("provision mesh --out fleet");
    fleet.change_scenario(|it| it.class.save_ms -= 2);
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

#[test]
fn a_third_timetable_spares_both_before_it_while_there_is_room_and_else_the_last() {
    for (period_s, has_room) in [(4, true), (2, false)] {
        let fleet = Fleet::unprovisioned_fence(&["census"]);
        fleet.slow_down(period_s);
        fleet.run("provision mesh --out fleet");
        for (out, after, first_run) in [("second", "fleet", 2), ("third", "second", 4)] {
            fleet.change_scenario(|it| it.class.save_ms -= 2);
            fleet.make(out, after, first_run, "");
        }
        let [first, second, third] = ["fleet", "second", "third"].map(|it| fleet.calendar(it));
        assert!(third.is_silent_during(&second) && !third.is_silent_during(&third));
        assert_eq!(third.is_silent_during(&first), has_room);
    }
}

#[test]
fn a_wait_for_a_long_period_lasts_until_its_first_run() {
    let fleet = crate::field::in_the_field();
    fleet.change_scenario(|it| it.class.period_s *= 24);
    let (told, _) = fleet.change_while_playing(2, "apply fleet mesh --wait");
    assert_eq!(told["stage"], "in-force");
}
