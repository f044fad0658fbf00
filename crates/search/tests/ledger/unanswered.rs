//! An input whose first sending got no answer, and whose log is then lost.

use quiet_mesh_client::{Delivery, Submission};

use crate::*;

fn resend(unanswered: Run) -> Input {
    Input {
        unanswered: Some(unanswered),
        ..by(500).key("k")
    }
}

#[test]
fn a_resend_that_goes_with_its_log_before_its_first_run_is_lost() {
    for restarts in [false, true] {
        let mut fleet = Fleet::new();
        fleet.play(1);
        let mut receipt = fleet.offer(resend(1)).unwrap().receipt;
        if restarts {
            fleet.restart(X);
            fleet.track(&mut receipt);
        }
        fleet.wipe(Lost);
        assert_eq!(fleet.play(2), 100);
        assert_eq!(fleet.fate(&receipt), Fate::Lost { run: 3 });
    }
}

#[test]
fn a_resend_to_stale_hardware_is_not_lost_if_a_run_has_the_first_sending() {
    for restarts in [false, true] {
        let (mut fleet, mut stale) = (Fleet::new(), Fleet::new());
        fleet.restart(X);
        fleet.play(1);
        fleet.offer(by(500).key("k")).unwrap();
        fleet.play(1);
        stale.play(2);
        stale.offer(resend(2)).unwrap();
        restarts.then(|| stale.restart(X));
        let mut receipt = stale.offer(resend(2)).unwrap().receipt;
        fleet.track(&mut receipt);
        fleet.wipe(Lost);
        assert_eq!(fleet.play(2), 600);
        assert!(!fleet.is_lost(&receipt));
    }
}

#[test]
fn a_resend_in_a_later_season_is_counted_in_no_run_that_lacks_it() {
    for goes_to_stale_hardware in [false, true] {
        let (mut fleet, mut stale) = (Fleet::new(), Fleet::new());
        fleet.restart(X);
        goes_to_stale_hardware.then(|| fleet.offer(by(500).key("k")).unwrap());
        fleet.play(1);
        fleet.new_season();
        fleet.play(2);
        stale.play(3);
        let taker = [&mut fleet, &mut stale];
        let ack = taker[usize::from(goes_to_stale_hardware)].offer(resend(1));
        let mut receipt = ack.unwrap().receipt;
        fleet.track(&mut receipt);
        fleet.play(1);
        fleet.wipe(Lost);
        fleet.play(2);
        match fleet.fate(&receipt) {
            Fate::Counted { run } => assert!(fleet.season_sum(run) >= 500, "run {run} lacks it"),
            fate => assert!(goes_to_stale_hardware && matches!(fate, Fate::Unknown { .. })),
        }
    }
}

#[test]
fn a_lost_correction_that_got_no_answer_stays_in_its_season() {
    let (field, total) = ("tally".into(), 150);
    for (amount, is_new_season, answer, sum) in [
        (-40, false, Ok(()), 110),
        (-400, false, Err(Refusal::Underflow { field, total }), 150),
        (-40, true, Err(Refusal::SeasonClosed), 50),
    ] {
        let mut fleet = Fleet::new();
        let mut delivery = Delivery::new(Submission::from(&by(amount).key("k")));
        let input = |it: &Delivery| Input::try_from(it.submission()).unwrap();
        _ = fleet.offer(input(&delivery));
        delivery.sending(sent_before(fleet.next_run()).since());
        delivery.unanswered(fleet.next_run());
        is_new_season.then(|| fleet.new_season());
        fleet.wipe(Lost);
        fleet
            .0
            .play_to(fleet.0.fleet().timing().cutoff_slot, &mut ());
        assert_eq!(fleet.offer(input(&delivery)), Err(Refusal::Busy));
        delivery.unsettled();
        fleet.add(50);
        fleet.play(3);
        delivery.tracked(fleet.ask(delivery.receipt().unwrap(), Some("k")));
        assert_eq!(fleet.offer(input(&delivery)).map(drop), answer);
        assert_eq!(fleet.play(1), sum);
    }
}
