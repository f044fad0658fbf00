//! Keys that come with no date, and refusals that must stay final.

use crate::*;

fn sample() -> Input {
    by(5).key("k")
}

#[test]
fn an_undated_key_counts_once_whenever_it_comes_to_a_log_that_has_lost_it() {
    for (runs, is_image) in [(0, false), (2, false), (0, true), (2, true)] {
        let mut fleet = Fleet::new();
        let image = is_image.then(|| fleet.0[X].store.clone());
        fleet.offer_as_it_is(sample()).unwrap();
        assert_eq!(fleet.play(1), 105);
        fleet.put_back(X, &image.unwrap_or_default(), Lost);
        (0..runs).for_each(|_| _ = fleet.play(1));
        let answer = fleet.offer_as_it_is(sample());
        assert_eq!(fleet.play(3), 105);
        match answer {
            // An image of the whole disk cannot tell yet that it has lost anything.
            Ok(ack) => assert!(runs == 0 && is_image && fleet.is_in_doubt(&ack.receipt)),
            Err(refusal) if runs == 0 => assert_eq!(refusal, Refusal::AwaitsRow),
            Err(refusal) => assert_eq!(refusal, Refusal::Undated),
        }
        fleet.offer(by(7).key("new")).unwrap();
        assert_eq!(fleet.play(1), 112);
    }
}

#[test]
#[should_panic(expected = "it was dropped")]
fn known_issue_an_image_of_a_whole_disk_counts_a_new_key_that_it_acknowledges() {
    let mut fleet = Fleet::new();
    let image = fleet.0[X].store.clone();
    fleet.offer_as_it_is(sample()).unwrap();
    fleet.play(1);
    fleet.put_back(X, &image, Lost);
    let is_taken = fleet.offer_as_it_is(by(1).key("new")).is_ok();
    assert_eq!(fleet.play(3), 105 + u64::from(is_taken), "it was dropped");
}

#[test]
fn a_repeat_that_came_before_the_loss_was_noticed_does_not_go_on_into_a_new_season() {
    let mut fleet = Fleet::new();
    let image = fleet.0[X].store.clone();
    fleet.offer_as_it_is(sample()).unwrap();
    fleet.play(1);
    fleet.put_back(X, &image, Lost);
    fleet.offer_as_it_is(sample()).unwrap();
    fleet.new_season();
    assert_eq!(fleet.play(3), 0);
}

/// An empty log takes any later season for a new one, in which an addition of its own covers a correction.
#[test]
fn a_log_that_knows_of_its_loss_acknowledges_no_correction_that_it_may_have_to_drop() {
    let mut fleet = Fleet::new();
    fleet.new_season();
    fleet.add(50);
    fleet.add(-10);
    assert_eq!(fleet.play(2), 40);
    fleet.wipe(Lost);
    fleet.add(30);
    let correction = by(-5).key("fix");
    for input in [
        correction.clone(),
        correction.clone().with_new_key(fleet.0[X].node.resend()),
    ] {
        assert_eq!(fleet.offer_as_it_is(input), Err(Refusal::Busy));
    }
    assert_eq!(fleet.play(2), 70);
    fleet.offer(correction).unwrap();
    assert_eq!(fleet.play(1), 65);
}

#[test]
fn a_date_from_before_the_loss_does_not_pass_for_that_of_a_new_key() {
    let mut fleet = Fleet::new();
    let dated = sample().with_new_key(fleet.0[X].node.resend());
    fleet.offer_as_it_is(dated.clone()).unwrap();
    fleet.play(1);
    fleet.wipe(Lost);
    fleet.play(2);
    assert_eq!(fleet.offer_as_it_is(dated), Err(Refusal::Undated));
}

#[test]
fn an_undated_key_is_taken_if_the_row_is_too_small_to_have_it() {
    for (correction, answer) in [(0, Ok(())), (-500, Err(Refusal::Undated))] {
        let mut fleet = Fleet::new();
        let image = fleet.0[X].store.clone();
        fleet.add(4 - correction);
        fleet.add(correction);
        assert_eq!(fleet.play(1), 104);
        fleet.put_back(X, &image, Lost);
        fleet.play(2);
        assert_eq!(fleet.offer_as_it_is(sample()).map(drop), answer);
    }
}

/// X has `sample` counted and loses its whole disk. It is then one or two runs from taking undated keys again.
fn as_its_doubt_ends(is_new_season: bool) -> Fleet {
    let mut fleet = Fleet::new();
    fleet.offer_as_it_is(sample()).unwrap();
    fleet.play(1);
    fleet.wipe(Lost);
    fleet.play(2);
    let day = 86_400_000_000_000_u64.div_ceil(fleet.0.fleet().timing().period_ns);
    match is_new_season {
        true => fleet.new_season(),
        false => _ = fleet.play(day as usize - 1),
    }
    fleet
}

#[test]
fn undated_keys_are_taken_again_after_a_day_or_in_a_new_season_but_none_that_was_refused() {
    for is_new_season in [false, true] {
        let mut fleet = as_its_doubt_ends(is_new_season);
        let doubted = by(3).key("doubted");
        for input in [sample(), doubted.clone()] {
            assert_eq!(fleet.offer_as_it_is(input), Err(Refusal::Undated));
        }
        let sum = fleet.play(2);
        assert_eq!(fleet.offer_as_it_is(sample()), Err(Refusal::Undated));
        fleet.offer_as_it_is(by(5).key("new")).unwrap();
        let vouched = doubted.with_new_key(fleet.0[X].node.resend());
        fleet.offer_as_it_is(vouched).unwrap();
        assert_eq!(fleet.play(1), sum + 8);
    }
}

#[test]
#[should_panic(expected = "it counts twice")]
fn known_issue_an_undated_key_that_comes_only_a_day_after_a_lost_disk_counts_once() {
    let mut fleet = as_its_doubt_ends(false);
    fleet.play(2);
    _ = fleet.offer_as_it_is(sample());
    assert_eq!(fleet.play(1), 105, "it counts twice");
}

#[test]
fn a_refused_correction_stays_refused_though_the_tally_grows_and_the_store_is_lost() {
    let (mut fleet, correction) = (Fleet::new(), by(-500).key("k"));
    let refusal = fleet.offer(correction.clone()).unwrap_err();
    fleet.add(1000);
    fleet.wipe(Kept);
    assert_eq!(fleet.play(2), 1100);
    assert_eq!(fleet.offer(correction), Err(refusal));
    fleet.offer(by(-50).key("k")).unwrap();
    assert_eq!(fleet.play(1), 1050);
}

#[test]
fn a_copy_of_a_counted_correction_is_not_told_to_be_made_again() {
    let mut fleet = Fleet::unplayed();
    fleet
        .offer_total(&crate::totals::total_of(0, 100, 0))
        .unwrap();
    fleet.play(1);
    let mut correction = by(-30).key("k");
    correction.date = fleet.0[X].node.resend().unwrap().date.map(Box::new);
    fleet.offer_as_it_is(correction.clone()).unwrap();
    assert_eq!(fleet.play(1), 70);
    fleet.wipe(Lost);
    fleet.play(2);
    assert_eq!(fleet.offer_as_it_is(correction), Err(Refusal::Undated));
}
