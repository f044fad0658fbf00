//! Running totals, through every loss that leaves an addition's fate in doubt.

use quiet_mesh_core::{TotalFate, TotalReport};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::*;

/// A total that goes on from this `revision` of the tally.
pub(crate) fn total_of(season: u32, total: u32, revision: u32) -> Input {
    Input {
        revision,
        ..Input::new("tally", Change::Total { season, total })
    }
}

impl Fleet {
    /// With X counted at 100, by a total.
    fn with_a_total() -> Self {
        let mut fleet = Fleet::unplayed();
        fleet.send_total(0, 100).unwrap();
        assert_eq!(fleet.play(1), 100);
        fleet
    }

    pub(crate) fn offer_total(&mut self, total: &Input) -> Result<TotalReport, Refusal> {
        self.offer(total.clone())?;
        self.report(total)
    }

    fn report(&self, total: &Input) -> Result<TotalReport, Refusal> {
        let Host { node, store, .. } = &self.0[X];
        node.inquiry(None).total(total, store).unwrap()
    }

    fn send_total(&mut self, season: u32, total: u32) -> Result<TotalReport, Refusal> {
        self.offer_total(&total_of(season, total, 0))
    }

    fn report_total(&self, season: u32, total: u32) -> Result<TotalReport, Refusal> {
        self.report(&total_of(season, total, 0))
    }

    /// What the refusal of a total with no revision says: the tally, and its revision.
    fn refuse_total(&mut self, season: u32, total: u32) -> (u32, u32) {
        match self.send_total(season, total) {
            Err(Refusal::TallyChanged { tally, revision }) => (tally, revision),
            answer => panic!("it gets {answer:?}"),
        }
    }
}

fn closed(counted: u32) -> Result<TotalReport, Refusal> {
    Err(Refusal::TotalOfClosedSeason {
        season: 0,
        open_season: 1,
        counted: Some(counted),
    })
}

#[test]
fn a_total_counts_once_however_often_and_late_it_comes() {
    let mut fleet = Fleet::with_a_total();
    for total in [130, 120, 130, 90] {
        assert_eq!(fleet.send_total(0, total).unwrap().tally, 130);
    }
    assert_eq!(fleet.report_total(0, 130).unwrap().fate, TotalFate::Waiting);
    assert_eq!(fleet.play(1), 130);
    fleet.wipe(Lost);
    assert_eq!(fleet.send_total(0, 130).unwrap().fate, TotalFate::Waiting);
    assert_eq!(fleet.play(2), 130);
    let report = fleet.report_total(0, 130).unwrap();
    assert_eq!((report.fate, report.run), (TotalFate::Counted, Some(3)));
}

#[test]
fn replaced_hardware_that_returns_lists_a_greater_total_until_that_comes_again() {
    let total = |total| Input::new("tally", Change::Total { season: 0, total });
    for (at_replacement, listed) in [(120, vec![total(150).change]), (170, vec![])] {
        let mut fleet = Fleet::with_a_total();
        fleet.offer(total(150)).unwrap();
        let original = fleet.swap_hardware();
        fleet.play(2);
        fleet.offer(total(at_replacement)).unwrap();
        fleet.play(1);
        fleet.take_back(&original);
        assert_eq!(
            (fleet.play(3), fleet.dropped()),
            (at_replacement.into(), listed)
        );
        fleet.offer(total(180)).unwrap();
        assert_eq!((fleet.play(1), fleet.dropped()), (180, vec![]));
    }
}

#[test]
fn a_total_that_its_season_missed_is_listed_and_the_next_season_has_none_of_it() {
    let mut fleet = Fleet::with_a_total();
    fleet.cut_off(true);
    for total in [120, 150, 90] {
        fleet.send_total(0, total).unwrap();
    }
    fleet.play(1);
    fleet.new_season();
    assert_eq!(fleet.send_total(0, 160), Err(Refusal::AwaitsSeason(1)));
    assert_eq!(fleet.send_total(2, 1), Err(Refusal::AwaitsSeason(1)));
    assert_eq!(fleet.send_total(1, 7).unwrap().counted, 0);
    fleet.cut_off(false);
    assert_eq!(fleet.play(3), 7);
    assert_eq!(fleet.report_total(0, 150), closed(100));
    assert_eq!(fleet.send_total(0, 50), closed(100));
    let (season, total) = (0, 150);
    assert_eq!(fleet.dropped(), [Change::Total { season, total }]);
}

#[test]
fn a_total_that_is_counted_from_0_hides_no_addition_of_the_last_season() {
    let mut fleet = Fleet::new();
    fleet.add(5);
    fleet.new_season();
    assert_eq!(fleet.send_total(1, 7), Err(Refusal::AwaitsSeason(1)));
    assert_eq!(fleet.play(3), 5);
    let (tally, revision) = fleet.refuse_total(1, 7);
    fleet
        .offer_total(&total_of(1, tally + 7, revision))
        .unwrap();
    assert_eq!(fleet.play(1), 12);
    fleet.new_season();
    fleet.send_total(2, 3).unwrap();
    assert_eq!(fleet.play(1), 3);
}

#[test]
fn a_late_total_undoes_no_correction_though_the_log_is_lost() {
    let mut fleet = Fleet::with_a_total();
    fleet.send_total(0, 1000).unwrap();
    fleet.add(-900);
    assert_eq!(fleet.refuse_total(0, 990).0, 100);
    // Its writer still follows the one that was taken.
    for fate in [TotalFate::Waiting, TotalFate::Counted] {
        assert_eq!(fleet.send_total(0, 1000).unwrap().fate, fate);
        assert_eq!(fleet.play(1), 100);
    }
    fleet.wipe(Lost);
    fleet.send_total(0, 1000).unwrap();
    assert_eq!(fleet.play(2), 100);
    let (tally, revision) = fleet.refuse_total(0, 1000);
    fleet
        .offer_total(&total_of(0, tally + 50, revision))
        .unwrap();
    assert_eq!((fleet.play(1), fleet.dropped()), (150, vec![]));
}

#[test]
fn a_lost_correction_takes_nothing_from_a_total_that_has_overtaken_it() {
    for (total, answer, sum) in [
        (1000, Ok(()), 100),
        (1200, Err(Refusal::Overtaken), 1200),
        (150, Err(Refusal::Overtaken), 1000),
    ] {
        let (mut fleet, correction) = (Fleet::with_a_total(), by(-900).key("k"));
        fleet.send_total(0, 1000).unwrap();
        fleet.play(1);
        let receipt = fleet.offer(correction.clone()).unwrap().receipt;
        fleet.wipe(Lost);
        fleet.play(1);
        fleet.send_total(0, total).unwrap();
        fleet.play(1);
        assert!(fleet.is_lost(&receipt));
        let resent = fleet.offer(again(correction, &receipt)).map(drop);
        assert_eq!((resent, fleet.play(1)), (answer, sum));
    }
}

/// A client dates a correction that waits for its station by that station's last commit.
#[test]
#[should_panic(expected = "no total has come since")]
fn known_issue_a_correction_that_waits_through_the_loss_of_a_log_with_totals_is_taken() {
    for is_lost_in_mid_run in [false, true] {
        let mut fleet = Fleet::with_a_total();
        let mut correction = by(-30);
        correction.date = Some(Receipt::unanswered(fleet.next_run()).into());
        if is_lost_in_mid_run {
            fleet.0.play_to(fleet.0.fleet().timing().vote_slot, &mut ());
            fleet.0.crash(X);
            fleet.play(1);
        }
        fleet.wipe(Lost);
        fleet.play(1);
        let why = ["the control", "no total has come since"][usize::from(is_lost_in_mid_run)];
        assert!(fleet.offer(correction).is_ok(), "{why}");
    }
}

#[test]
fn a_lost_total_refuses_no_correction_of_another_tally() {
    for (field, answer, sum) in [
        ("other_tally", Ok(()), 70),
        ("tally", Err(Refusal::Overtaken), 100),
    ] {
        let mut setup = clique(ROVERS.len());
        let names = ["census", "mean:other_tally"].map(String::from);
        let algorithm = quiet_mesh_core::Catalog::default().resolve(&names).unwrap();
        let (mut class, roles) = (setup.fleet.class().clone(), setup.fleet.roles().to_vec());
        class.fit(&*algorithm);
        setup.fleet = quiet_mesh_core::Fleet::new(class, 0, roles, algorithm).unwrap();
        let mut fleet = Fleet(Sim::new(&setup), None);
        fleet.send_total(0, 100).unwrap();
        fleet.play(1);
        let field = field.into();
        fleet
            .offer(Input {
                field,
                ..total_of(0, 150, 0)
            })
            .unwrap();
        let correction = by(-30).key("k").with_new_key(fleet.0[X].node.resend());
        fleet.wipe(Lost);
        fleet.play(1);
        let resent = fleet.offer(correction).map(drop);
        assert_eq!((resent, fleet.play(1)), (answer, sum));
    }
}

#[test]
fn a_lost_correction_is_not_taken_again_without_the_lost_total_that_it_corrects() {
    for (is_total_back, is_answered) in [(true, true), (false, true), (false, false)] {
        for mut fleet in [Fleet::with_a_total(), Fleet::new()] {
            let correction = by(-30).key("k");
            let send_total = |fleet: &mut Fleet| {
                let revision = fleet.0[X].node.revisions()[0];
                fleet.offer_total(&total_of(0, 150, revision)).unwrap();
            };
            send_total(&mut fleet);
            let unanswered = correction.clone().with_new_key(fleet.0[X].node.resend());
            let receipt = fleet.offer(correction.clone()).unwrap().receipt;
            fleet.wipe(Lost);
            fleet.play(2);
            // An equal total may as well be a later one, which allows for the correction.
            is_total_back.then(|| send_total(&mut fleet));
            let resent = fleet.offer(match is_answered {
                true => again(correction, &receipt),
                false => unanswered,
            });
            let sum = if is_total_back { 150 } else { 100 };
            assert_eq!((resent, fleet.play(1)), (Err(Refusal::Overtaken), sum));
        }
    }
}

#[test]
fn a_correction_that_replaced_hardware_has_dropped_takes_nothing_from_a_later_total() {
    let mut fleet = Fleet::with_a_total();
    fleet.send_total(0, 1000).unwrap();
    fleet.add(-900);
    let original = fleet.swap_hardware();
    fleet.play(2);
    fleet.send_total(0, 1200).unwrap();
    fleet.play(1);
    fleet.take_back(&original);
    assert_eq!(
        (fleet.play(3), fleet.dropped()),
        (1200, vec![Change::Subtract(900)])
    );
    fleet.resend_dropped();
    assert_eq!(fleet.play(1), 1200);
}

#[test]
fn a_season_s_first_total_can_be_corrected_before_its_first_commit() {
    let mut fleet = Fleet::with_a_total();
    fleet.new_season();
    fleet.send_total(1, 1000).unwrap();
    fleet.add(-900);
    assert_eq!(fleet.play(1), 100);
    assert_eq!(fleet.refuse_total(1, 990).0, 100);
}

#[test]
fn a_closed_season_says_what_it_counted_however_many_have_followed() {
    for (seasons, has_missed_commit) in [(1, false), (3, false), (1, true), (3, true)] {
        let mut fleet = Fleet::with_a_total();
        fleet.send_total(0, 120).unwrap();
        has_missed_commit.then(|| fleet.enter_and_crash());
        assert_eq!(fleet.play(1), 120);
        has_missed_commit.then(|| fleet.restart(X));
        fleet.cut_off(true);
        for _ in 0..seasons {
            fleet.new_season();
            fleet.play(1);
        }
        fleet.cut_off(false);
        fleet.play(2);
        let answer = fleet.send_total(0, 125);
        assert!(matches!(
            answer,
            Err(Refusal::TotalOfClosedSeason {
                counted: Some(120),
                ..
            })
        ));
    }
}

#[test]
#[should_panic(expected = "it has no count")]
fn known_issue_a_closed_season_says_what_it_counted_after_a_lost_log() {
    let mut fleet = Fleet::with_a_total();
    fleet.new_season();
    fleet.send_total(1, 20).unwrap();
    assert_eq!(fleet.play(2), 20);
    fleet.new_season();
    fleet.wipe(Lost);
    fleet.play(2);
    let Err(Refusal::TotalOfClosedSeason { counted, .. }) = fleet.send_total(1, 25) else {
        panic!("it is not refused");
    };
    assert_eq!(counted, Some(20), "it has no count");
}

#[test]
fn a_repeat_of_a_total_takes_no_room_in_the_log() {
    let mut fleet = Fleet::with_a_total();
    let records = fleet.0[X].store.0.len();
    for total in [100, 90, 100] {
        fleet.send_total(0, total).unwrap();
    }
    assert_eq!(fleet.0[X].store.0.len(), records);
}

#[test]
fn a_repeat_that_its_season_had_counted_is_not_listed() {
    let mut fleet = Fleet::with_a_total();
    fleet.send_total(0, 100).unwrap();
    fleet.new_season();
    assert_eq!((fleet.play(3), fleet.dropped()), (0, vec![]));
    assert_eq!(fleet.report_total(0, 100).unwrap().fate, TotalFate::Counted);
}

#[test]
fn no_image_that_holds_a_total_undoes_its_correction() {
    for (restarts, image_of) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let mut fleet = Fleet::with_a_total();
        fleet.send_total(0, 4100).unwrap();
        let mut images = vec![fleet.0[X].store.clone()];
        fleet.add(-3960);
        images.push(fleet.0[X].store.clone());
        restarts.then(|| fleet.restart(X));
        assert_eq!(fleet.play(2), 140);
        fleet.put_back(X, &images[image_of], Lost);
        assert_eq!(fleet.play(3), 140);
    }
}

#[test]
fn a_total_that_follows_a_waiting_correction_waits_too() {
    let mut fleet = Fleet::with_a_total();
    fleet.send_total(0, 1000).unwrap();
    assert_eq!(fleet.play(1), 1000);
    fleet.add(-900);
    let total = total_of(0, 150, fleet.refuse_total(0, 150).1);
    assert_eq!(fleet.offer_total(&total).unwrap().fate, TotalFate::Waiting);
    assert_eq!(fleet.play(1), 150);
    let report = fleet.offer_total(&total).unwrap();
    assert_eq!((report.fate, report.counted), (TotalFate::Counted, 150));
}

/// Only the correction would be sent again after a lost log.
#[test]
fn so_does_one_that_the_tally_had_reached_before_that_correction() {
    for (added, count) in [(0, 100), (60, 80)] {
        let mut fleet = Fleet::with_a_total();
        fleet.add(-50);
        fleet.add(added);
        let total = total_of(0, count, fleet.0[X].node.revisions()[0]);
        assert_eq!(fleet.offer_total(&total).unwrap().fate, TotalFate::Waiting);
        fleet.play(1);
        assert_eq!(fleet.offer_total(&total).unwrap().fate, TotalFate::Counted);
    }
}

#[test]
fn a_total_behind_a_void_correction_is_listed_though_its_season_has_counted_more() {
    let mut fleet = Fleet::with_a_total();
    fleet.cut_off(true);
    fleet.add(-50);
    let total = total_of(0, 80, fleet.0[X].node.revisions()[0]);
    fleet.offer_total(&total).unwrap();
    fleet.play(1);
    fleet.new_season();
    fleet.cut_off(false);
    fleet.play(3);
    assert_eq!(fleet.dropped(), [Change::Subtract(50), total.change]);
    assert!(fleet.report(&total).is_err());
}

/// The writer's old messages come again at any time. No run may count more than it has sent in that
/// season, nor less than it was told is counted.
#[test]
fn no_history_of_losses_and_repeats_makes_a_total_count_wrongly() {
    for seed in 0..60 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut fleet = Fleet::unplayed();
        let (mut season, mut count, mut told) = (0, 0, 0);
        let (mut sent, mut images) = (vec![(0, 0)], vec![fleet.0[X].store.clone()]);
        for _ in 0..40 {
            match rng.random_range(0..16) {
                0..4 => {
                    count += rng.random_range(1..50);
                    sent.push((season, count));
                    fleet.send_total(season, count).unwrap();
                }
                4 | 5 => {
                    let (own, total) = sent[rng.random_range(0..sent.len())];
                    assert_eq!(fleet.send_total(own, total).is_ok(), own == season);
                }
                6 => images.push(fleet.0[X].store.clone()),
                7 => {
                    let own_entry = [Kept, Lost][rng.random_range(0..2)];
                    fleet.put_back(X, &images[rng.random_range(0..images.len())], own_entry);
                }
                8 => fleet.wipe(Lost),
                9 => fleet.cut_off(rng.random()),
                10 => fleet.mislead(|fleet| _ = fleet.send_total(season, count)),
                11 if rng.random() => {
                    fleet.new_season();
                    (season, count, told) = (season + 1, 0, 0);
                }
                _ => {
                    let sum = fleet.play(1);
                    told = told.max(fleet.report_total(season, count).unwrap().counted);
                    assert!((told.into()..=count.into()).contains(&sum), "seed {seed}");
                }
            }
        }
        fleet.cut_off(false);
        fleet.send_total(season, count).unwrap();
        assert_eq!(fleet.play(20), u64::from(count), "seed {seed}");
        let fate = fleet.report_total(season, count).unwrap().fate;
        assert_eq!(fate, TotalFate::Counted, "seed {seed}");
    }
}

#[test]
fn the_correction_of_a_void_total_takes_nothing_from_an_addition_that_goes_on() {
    let mut fleet = Fleet::new();
    fleet.cut_off(true);
    fleet.add(950);
    let revision = fleet.0[X].node.revisions()[0];
    fleet.offer_total(&total_of(0, 2050, revision)).unwrap();
    let correction = fleet.add(-900);
    fleet.play(1);
    fleet.new_season();
    fleet.cut_off(false);
    assert_eq!(fleet.play(3), 950);
    assert!(fleet.is_lost(&correction));
}
