//! Running totals, through every loss that leaves an addition's fate in doubt.

use quiet_mesh_core::{TotalFate, TotalReport};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::*;

impl Fleet {
    fn send_total(&mut self, season: u32, total: u32) -> Result<TotalReport, Refusal> {
        self.offer(Input::new("tally", Change::Total { season, total }))?;
        self.report_total(season, total)
    }

    fn report_total(&self, season: u32, total: u32) -> Result<TotalReport, Refusal> {
        self.0[X].node.inquiry(None).total("tally", season, total)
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
    let mut fleet = Fleet::new();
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
        let (mut fleet, _, original) = Fleet::replaced_after(&total(150));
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
    let mut fleet = Fleet::new();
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
#[should_panic(expected = "the total hides it")]
fn known_issue_a_total_that_is_counted_from_0_keeps_an_addition_of_the_last_season() {
    let mut fleet = Fleet::new();
    fleet.add(5);
    fleet.new_season();
    assert_eq!(fleet.play(3), 5);
    fleet.send_total(1, 7).unwrap();
    assert_eq!(fleet.play(1), 12, "the total hides it");
}

#[test]
fn a_repeat_that_its_season_had_counted_is_not_listed() {
    let mut fleet = Fleet::new();
    fleet.send_total(0, 100).unwrap();
    fleet.new_season();
    assert_eq!((fleet.play(3), fleet.dropped()), (0, vec![]));
    assert_eq!(fleet.report_total(0, 100).unwrap().fate, TotalFate::Counted);
}

#[test]
fn no_image_that_holds_a_total_undoes_its_correction() {
    for (restarts, image_of) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let mut fleet = Fleet::new();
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
    let mut fleet = Fleet::new();
    fleet.send_total(0, 1000).unwrap();
    assert_eq!(fleet.play(1), 1000);
    fleet.add(-900);
    assert_eq!(fleet.send_total(0, 150).unwrap().fate, TotalFate::Waiting);
    assert_eq!(fleet.play(1), 150);
    let report = fleet.report_total(0, 150).unwrap();
    assert_eq!((report.fate, report.counted), (TotalFate::Counted, 150));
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
