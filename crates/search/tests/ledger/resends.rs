//! Every sending after the first carries what the first one knew.

use quiet_mesh_client::{Delivery, Submission};

use crate::*;

fn delivery(input: Input) -> Delivery {
    Delivery::new(Submission::from(&input.key("k"))).vouched_for()
}

impl Fleet {
    /// What the client library sends next.
    fn prepare(&self, delivery: &mut Delivery) -> Input {
        let (epoch, run) = (self.0.fleet().epoch(), self.next_run());
        delivery.sending(Stamp { epoch, run });
        delivery.date(self.0[X].node.resend());
        delivery.submission().try_into().unwrap()
    }

    fn send(&mut self, delivery: &mut Delivery) -> Result<(), Refusal> {
        let input = self.prepare(delivery);
        self.offer(input).map(|ack| delivery.acknowledged(ack))
    }

    fn hear_of_loss(&self, delivery: &mut Delivery) {
        delivery.tracked(self.ask(delivery.receipt().unwrap(), Some("k")));
        assert!(matches!(delivery.fate(), Some(Fate::Lost { .. })));
    }
}

#[test]
fn a_correction_that_got_busy_is_taken_later_only_in_its_season() {
    for (is_new_season, answer, sum) in [
        (false, Ok(()), 164),
        (true, Err(Refusal::SeasonClosed), 100),
    ] {
        let (mut fleet, mut correction) = (Fleet::new(), delivery(by(-36)));
        fleet.restart(X);
        assert_eq!(fleet.send(&mut correction), Err(Refusal::Busy));
        is_new_season.then(|| fleet.new_season());
        fleet.add(100);
        fleet.play(2);
        assert_eq!(fleet.send(&mut correction), answer);
        assert_eq!(fleet.play(1), sum);
    }
}

#[test]
fn a_correction_is_taken_before_a_season_s_first_commit_only_if_inputs_that_go_on_cover_it() {
    let mut fleet = Fleet::new();
    fleet.new_season();
    fleet.miss_a_run();
    let mut late = delivery(by(-36));
    assert_eq!(fleet.send(&mut late), Err(Refusal::SeasonClosed));
    fleet.add(40);
    fleet.offer(by(-36).key("covered")).unwrap();
    let second = fleet.offer(by(-36).key("second"));
    assert_eq!(second, Err(Refusal::SeasonClosed));
    assert_eq!(fleet.play(1), 4);
    assert_eq!(fleet.send(&mut late), Err(Refusal::SeasonClosed));
    assert_eq!(fleet.play(1), 4);
}

#[test]
fn an_unanswered_reading_goes_over_earlier_ones_of_its_run_and_over_no_later_one() {
    for (is_overtaken, answer) in [(false, Ok(())), (true, Err(Refusal::Superseded))] {
        let (mut fleet, mut reading) = (Fleet::new(), delivery(priority(20)));
        fleet.offer(priority(10)).unwrap();
        fleet.prepare(&mut reading);
        reading.unanswered(fleet.next_run());
        fleet.restart(X);
        is_overtaken.then(|| fleet.offer(priority(30)).unwrap());
        assert_eq!(fleet.send(&mut reading), answer);
    }
}

#[test]
fn two_lost_readings_of_one_run_keep_their_order_across_a_restart() {
    for order in [[0, 1], [1, 0]] {
        let mut fleet = Fleet::new();
        let readings = [10, 20].map(|value| {
            fleet.restart(X);
            let reading = priority(value).key(value.to_string());
            again(reading.clone(), &fleet.offer(reading).unwrap().receipt)
        });
        fleet.wipe(Lost);
        fleet.play(2);
        let are_taken = order.map(|it| fleet.offer(readings[it].clone()).is_ok());
        assert_eq!(are_taken, [true, order[1] == 1]);
    }
}

#[test]
fn two_lost_readings_keep_their_order_though_only_one_was_asked_after_on_a_proven_clock() {
    for order in [[0, 1], [1, 0]] {
        let mut fleet = Fleet::new();
        fleet.0.crash(X);
        fleet.play(5);
        fleet.restart(X);
        let readings = [10, 20].map(|it| priority(it).key(it.to_string()));
        let mut receipts = readings.clone().map(|it| fleet.offer(it).unwrap().receipt);
        fleet.0[X].node.prove_clock(5);
        fleet.track(&mut receipts[0]);
        fleet.wipe(Lost);
        fleet.play(2);
        let are_taken = order.map(|it| {
            fleet
                .offer(again(readings[it].clone(), &receipts[it]))
                .is_ok()
        });
        assert_eq!(are_taken, [true, order[1] == 1]);
    }
}

#[test]
fn of_two_clients_that_hear_lost_the_late_one_is_listed_and_not_counted() {
    let (mut fleet, mut prompt) = (Fleet::new(), delivery(by(500)));
    fleet.send(&mut prompt).unwrap();
    fleet.wipe(Lost);
    fleet.play(2);
    let (mut late, mut later) = (prompt.clone(), prompt.clone());
    fleet.hear_of_loss(&mut prompt);
    fleet.hear_of_loss(&mut late);
    fleet.send(&mut prompt).unwrap();
    assert_eq!(fleet.play(2), 600);
    fleet.hear_of_loss(&mut later);
    for mut client in [later, late] {
        fleet.wipe(Lost);
        fleet.play(2);
        assert_eq!(fleet.send(&mut client), Err(Refusal::Unsettled));
        assert_eq!(
            (fleet.play(1), fleet.dropped()),
            (600, vec![Change::Add(500)])
        );
    }
}

#[test]
fn a_resend_with_no_date_is_taken_after_a_second_lost_log() {
    let (mut fleet, input) = (Fleet::new(), by(500).key("k"));
    let receipt = fleet.offer(input.clone()).unwrap().receipt;
    for is_first in [true, false] {
        fleet.wipe(Lost);
        fleet.play(2);
        assert_eq!(fleet.is_lost(&receipt), is_first);
    }
    fleet.offer(again(input, &receipt)).unwrap();
    assert_eq!(fleet.play(1), 600);
}

#[test]
fn a_receipt_from_a_wrong_clock_is_not_lost_once_the_true_time_has_passed_it() {
    let mut fleet = Fleet::new();
    let (receipt, resend) = fleet.mislead_to(6, |it| (it.add(5), it.0[X].node.resend().unwrap()));
    assert_eq!(fleet.play(2), 105);
    fleet.wipe(Lost);
    fleet.play(8);
    assert!(!fleet.is_lost(&receipt));
    let unanswered = Input {
        unanswered: Some(resend.unanswered),
        ..by(5).key("k")
    };
    assert_eq!(fleet.offer(unanswered), Err(Refusal::Unsettled));
}

#[test]
fn a_receipt_stands_for_no_other_key_field_or_amount_at_a_log_that_never_had_it() {
    let mut fleet = Fleet::new();
    let receipt = fleet.offer(by(500).key("k")).unwrap().receipt;
    fleet.play(1);
    fleet.swap_hardware();
    fleet.play(2);
    for (input, refusal) in [
        (by(7).key("k"), Refusal::OtherReceipt),
        (by(500).key("next"), Refusal::OtherReceipt),
        (priority(5).key("k"), Refusal::OtherReceipt),
        (by(500).key("k"), Refusal::Unsettled),
    ] {
        let mut resumed = Delivery::resume(Submission::from(&input), receipt.clone());
        assert_eq!(fleet.send(&mut resumed), Err(refusal));
    }
}

#[test]
fn another_amount_under_its_key_does_not_make_a_lost_input_counted() {
    let mut fleet = Fleet::new();
    let receipt = fleet.offer(by(500).key("k")).unwrap().receipt;
    fleet.swap_hardware();
    fleet.offer(by(7).key("k")).unwrap();
    assert_eq!(fleet.play(2), 107);
    assert!(fleet.is_lost(&receipt));
}

/// A mark says that the lost log lacked the input, which was true until the other client came.
#[test]
fn clients_that_share_no_notes_count_one_key_once_through_two_lost_logs() {
    for is_resent in [false, true] {
        let (mut fleet, mut late) = (Fleet::new(), delivery(by(500)));
        fleet.send(&mut late).unwrap();
        fleet.wipe(Lost);
        fleet.play(1);
        late.tracked(fleet.ask(late.receipt().unwrap(), None));
        fleet.play(2);
        if is_resent {
            let mut prompt = late.clone();
            fleet.hear_of_loss(&mut prompt);
            fleet.send(&mut prompt).unwrap();
        }
        fleet.play(2);
        fleet.wipe(Lost);
        let told = (fleet.play(2), fleet.is_lost(late.receipt().unwrap()));
        assert_eq!(told, if is_resent { (600, false) } else { (100, true) });
        let mut resumed = Delivery::resume(late.submission().clone(), late.resume_with().unwrap());
        late.tracked(fleet.ask(late.receipt().unwrap(), Some("k")));
        _ = fleet.send(if is_resent { &mut resumed } else { &mut late });
        assert_eq!(fleet.play(1), 600);
    }
}

#[test]
fn a_resend_costs_no_run_and_no_earlier_receipt_its_proof() {
    let mut fleet = Fleet::new();
    let earlier = fleet.add(5);
    for sum in 106..110 {
        let unanswered = Some(fleet.next_run());
        (fleet.offer(Input {
            unanswered,
            ..by(1).key(sum.to_string())
        }))
        .unwrap();
        fleet.0.step(&mut ());
        assert!(!fleet.0[X].node.status().recovering);
        assert_eq!(fleet.play(1), sum);
    }
    fleet.wipe(Lost);
    fleet.play(2);
    assert!(fleet.is_counted(&earlier));
}

/// The sending on the wrong clock never arrives, so no log goes back with it.
#[test]
fn a_resend_that_counts_before_its_wrong_date_is_not_taken_again_after_that() {
    let (mut fleet, mut prompt) = (Fleet::new(), delivery(by(500)));
    Fleet::new().mislead_to(6, |it| it.prepare(&mut prompt));
    prompt.unanswered(7);
    let mut late = prompt.clone();
    fleet.send(&mut prompt).unwrap();
    fleet.play(2);
    fleet.wipe(Lost);
    fleet.play(6);
    assert_eq!(
        (fleet.send(&mut late), fleet.play(1)),
        (Err(Refusal::Unsettled), 600)
    );
}

#[test]
fn a_rover_that_starts_in_a_new_season_takes_a_correction_of_what_it_has_added_since() {
    let (taken, refused) = (
        [Ok(()), Ok(())],
        [Err(Refusal::Busy), Err(Refusal::SeasonClosed)],
    );
    for (amount, answers, sum) in [(30, taken, 10), (60, refused, 40)] {
        let (mut fleet, mut correction) = (Fleet::new(), delivery(by(-amount)));
        fleet.new_season();
        fleet.restart(X);
        fleet.add(40);
        for answer in answers {
            assert_eq!((fleet.send(&mut correction), fleet.play(2)), (answer, sum));
        }
    }
}

#[test]
fn inputs_from_a_wrong_clock_are_taken_again_once_after_a_lost_log() {
    let mut fleet = Fleet::new();
    let inputs = [by(500).key("a"), by(7).key("b")];
    let (receipts, image) = Fleet::new().mislead_to(11, |it| {
        let receipts = inputs.clone().map(|input| it.offer(input).unwrap().receipt);
        (receipts, it.0[X].store.clone())
    });
    fleet.play(2);
    fleet.wipe(Lost);
    fleet.play(2);
    for (input, receipt) in inputs.iter().zip(receipts) {
        let mut resumed = Delivery::resume(input.into(), receipt);
        assert_eq!(fleet.send(&mut resumed), Ok(()));
    }
    assert_eq!(fleet.play(2), 607);
    fleet.0.crash(X);
    fleet.play(7);
    fleet.put_back(X, &image, Lost);
    assert_eq!(fleet.play(3), 607);
}

#[test]
fn a_resend_across_a_season_stays_counted_through_a_restart_and_a_lost_log() {
    let (mut fleet, mut client) = (Fleet::new(), delivery(by(500)));
    fleet.prepare(&mut client);
    client.unanswered(fleet.next_run());
    fleet.play(1);
    fleet.new_season();
    fleet.play(2);
    fleet.send(&mut client).unwrap();
    fleet.restart(X);
    let mut receipt = client.receipt().unwrap().clone();
    fleet.track(&mut receipt);
    fleet.play(2);
    fleet.wipe(Lost);
    assert_eq!(
        (fleet.play(2), fleet.fate(&receipt)),
        (500, Fate::Counted { run: 5 })
    );
}

#[test]
fn an_input_that_the_old_season_may_have_counted_covers_no_correction() {
    let (mut fleet, mut correction) = (Fleet::new(), delivery(by(-30)));
    fleet.add(50);
    fleet.0.step(&mut ());
    fleet.cut_off(true);
    assert_eq!(fleet.play(1), 150);
    assert_eq!(fleet.0.outcome(X, 1).unwrap().unwrap().decision, None);
    fleet.new_season();
    fleet.play(1);
    fleet.send(&mut correction).unwrap();
    fleet.add(40);
    fleet.cut_off(false);
    assert_eq!(
        (fleet.play(2), fleet.dropped()),
        (40, vec![Change::Subtract(30)])
    );
    fleet.hear_of_loss(&mut correction);
    assert_eq!(fleet.send(&mut correction), Err(Refusal::SeasonClosed));
}

#[test]
fn a_correction_from_a_rover_that_missed_a_season_is_not_taken_in_that() {
    for is_acknowledged in [false, true] {
        let (mut fleet, mut unaware) = (Fleet::new(), Fleet::new());
        let mut correction = delivery(by(-30));
        unaware.cut_off(true);
        unaware.play(3);
        match is_acknowledged {
            true => unaware.send(&mut correction).unwrap(),
            false => drop(unaware.prepare(&mut correction)),
        }
        fleet.cut_off(true);
        fleet.new_season();
        fleet.play(3);
        fleet.swap_hardware();
        fleet.cut_off(false);
        fleet.add(40);
        fleet.play(3);
        let kept = correction.resume_with().unwrap();
        let mut resumed = Delivery::resume((&by(-30).key("k")).into(), kept);
        assert_eq!(fleet.send(&mut resumed), Err(Refusal::SeasonClosed));
    }
}

#[test]
fn a_new_correction_at_an_old_image_is_dated_by_its_clock() {
    for is_new_season in [false, true] {
        let (mut fleet, mut correction) = (Fleet::new(), delivery(by(-2)));
        is_new_season.then(|| fleet.new_season());
        let (image, keys) = (fleet.0[X].store.clone(), fleet.0[X].keys.clone());
        fleet.add(9);
        let sum = fleet.play(6);
        fleet.0.crash(X);
        fleet.0[X].keys = keys;
        fleet.put_back(X, &image, Lost);
        assert_eq!(fleet.send(&mut correction), Err(Refusal::Busy));
        fleet.play(2);
        let kept = correction.resume_with().unwrap();
        let mut resumed = Delivery::resume((&by(-2).key("k")).into(), kept);
        assert_eq!(fleet.send(&mut resumed), Ok(()));
        assert_eq!(fleet.play(1), sum - 2);
    }
}

#[test]
fn an_input_that_was_only_entered_out_of_reach_covers_a_correction() {
    let (mut fleet, mut correction) = (Fleet::new(), delivery(by(-30)));
    fleet.cut_off(true);
    fleet.add(50);
    fleet.play(2);
    fleet.new_season();
    fleet.play(1);
    fleet.send(&mut correction).unwrap();
    fleet.cut_off(false);
    fleet.play(2);
    let kept = correction.resume_with().unwrap().to_string();
    let mut resumed = Delivery::resume((&by(-30).key("k")).into(), kept.parse().unwrap());
    assert_eq!((fleet.send(&mut resumed), fleet.play(1)), (Ok(()), 20));
}
