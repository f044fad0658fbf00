//! Inputs and corrections around a new season.

use crate::*;

impl Fleet {
    /// X votes in a run that counts it, and restarts before it hears the decision. Returns that run's sum.
    fn miss_a_commit(&mut self) -> u64 {
        while !self.0[X].node.status().voted {
            self.0.step(&mut ());
        }
        self.0.crash(X);
        let sum = self.play(1);
        self.restart(X);
        sum
    }

    fn is_member(&self) -> bool {
        let outcome = self.0.outcome(WITNESS, self.0.time().run().unwrap());
        let decision = outcome.unwrap().unwrap().decision.unwrap();
        !decision.excluded.contains(&X)
    }
}

#[test]
fn a_rover_is_counted_in_its_first_run_of_a_season_though_it_has_missed_its_last_commit() {
    for (runs_away, has_missed) in [(0, false), (3, false), (0, true), (3, true)] {
        let mut fleet = Fleet::new();
        fleet.add(20);
        assert_eq!(fleet.play(1), 120);
        has_missed.then(|| fleet.miss_a_commit());
        let sample = fleet.add(7);
        fleet.new_season();
        (0..runs_away).for_each(|_| fleet.miss_a_run());
        assert_eq!(fleet.play(1), 7);
        assert!(fleet.is_counted(&sample));
    }
}

/// Until that commit the two are alike to the rover, and no one tally is right for both.
#[test]
fn an_input_that_the_old_season_may_have_counted_costs_a_run_only_if_it_has() {
    for (was_counted, starts) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        let mut fleet = Fleet::new();
        fleet.add(20);
        match was_counted {
            true => assert_eq!(fleet.miss_a_commit(), 120),
            false => fleet.miss_a_run(),
        }
        fleet.add(7);
        fleet.new_season();
        for _ in 0..starts {
            fleet.miss_a_run();
            fleet.restart(X);
        }
        assert_eq!(fleet.play(1), if was_counted { 0 } else { 27 });
        assert_eq!(fleet.is_member(), !was_counted);
        assert_eq!(fleet.play(1), if was_counted { 7 } else { 27 });
    }
}

#[test]
fn a_rover_that_drops_a_total_is_counted_at_once_and_lists_it_whatever_it_then_misses() {
    for (has_missed, more_seasons) in [(false, 0), (true, 0), (true, 1), (true, 2)] {
        let mut fleet = Fleet::unplayed();
        fleet.play(1);
        fleet
            .offer_total(&crate::totals::total_of(0, 150, 0))
            .unwrap();
        fleet.new_season();
        let sum = match has_missed {
            true => fleet.miss_a_commit(),
            false => fleet.play(1),
        };
        assert!(sum == 0 && fleet.is_member());
        for _ in 0..more_seasons {
            fleet.new_season();
            fleet.miss_a_run();
        }
        assert!(fleet.play(1) == 0 && fleet.is_member());
        let (season, total) = (0, 150);
        assert_eq!(fleet.dropped(), [Change::Total { season, total }]);
    }
}

#[test]
fn a_rover_that_holds_a_correction_is_counted_at_once() {
    for (amounts, sum, is_void) in [([-40, 50], 50, true), ([50, -40], 10, false)] {
        let mut fleet = Fleet::new();
        let receipts = amounts.map(|it| fleet.add(it));
        fleet.new_season();
        assert_eq!(fleet.play(1), sum);
        let correction = &receipts[usize::from(!is_void)];
        assert_eq!(fleet.is_lost(correction), is_void);
        assert_eq!(fleet.is_counted(correction), !is_void);
    }
}

/// The rover takes it in the season's first period, and has yet to hear of that season.
#[test]
fn a_correction_that_an_entry_has_left_out_is_not_called_counted_after_a_lost_log() {
    let mut fleet = Fleet::new();
    let mut correction = fleet.add(-40);
    fleet.new_season();
    fleet.miss_a_run();
    fleet.track(&mut correction);
    assert!(fleet.miss_a_commit() == 0 && fleet.is_member());
    fleet.wipe(Lost);
    fleet.play(3);
    assert!(!fleet.is_counted(&correction));
}

#[test]
fn a_correction_is_checked_against_the_new_season_before_its_first_commit_too() {
    let mut fleet = Fleet::new();
    fleet.new_season();
    fleet.add(30);
    assert_eq!(fleet.offer(by(-40)), Err(Refusal::SeasonClosed));
    fleet.add(-10);
    assert_eq!(fleet.play(1), 20);
    let (field, total) = ("tally".into(), 20);
    assert_eq!(
        fleet.offer(by(-40)),
        Err(Refusal::Underflow { field, total })
    );
}

#[test]
fn a_correction_that_its_season_never_counted_takes_nothing_from_the_next() {
    for runs_between in [0, 1] {
        let mut fleet = Fleet::new();
        fleet.cut_off(true);
        let (correction, sample) = (fleet.add(-40), fleet.add(50));
        (0..runs_between).for_each(|_| _ = fleet.play(1));
        fleet.new_season();
        fleet.cut_off(false);
        assert_eq!(fleet.play(3), 50);
        assert!(fleet.is_lost(&correction) && fleet.is_counted(&sample));
        let resent = fleet.offer(again(by(-40), &correction));
        assert_eq!(resent, Err(Refusal::SeasonClosed));
    }
}

#[test]
fn a_disk_that_fails_for_hundreds_of_runs_keeps_the_fates_of_a_closed_season() {
    let (mut fleet, correction) = Fleet::with_a_void_correction();
    while !fleet.0[X].node.status().decided {
        fleet.0.step(&mut ());
    }
    fleet.0[X].disk = Disk::new(0, Some(WriteFault::Lost));
    fleet.play(260);
    fleet.0[X].disk = Disk::default();
    assert_eq!(fleet.play(4), 0);
    assert_eq!(fleet.fate(&correction), Fate::Lost { run: 2 });
}

#[test]
fn a_correction_goes_into_the_next_season_with_the_input_that_it_corrects() {
    let mut fleet = Fleet::new();
    fleet.cut_off(true);
    fleet.add(4005);
    fleet.play(1);
    let correction = fleet.add(-4000);
    fleet.new_season();
    fleet.cut_off(false);
    assert_eq!(fleet.play(3), 5);
    assert!(fleet.is_counted(&correction));
}

#[test]
fn an_input_is_called_counted_in_a_run_of_the_season_that_has_it() {
    let mut fleet = Fleet::new();
    let sample = fleet.add(7);
    fleet.enter_and_crash();
    assert_eq!(fleet.play(1), 107);
    fleet.0.restart(X).unwrap();
    fleet.new_season();
    assert_eq!(fleet.play(3), 0);
    assert_eq!(fleet.fate(&sample), Fate::Counted { run: 1 });
}

#[test]
fn a_rover_that_has_lost_every_file_names_no_run_of_another_season() {
    for seasons in 0..3 {
        let mut fleet = Fleet::new();
        let mut sample = fleet.add(7);
        fleet.play(1);
        for season in 0..seasons {
            fleet.new_season();
            // The last of two seasons has no row of its own yet.
            fleet.cut_off(season == 1);
            fleet.play(2);
        }
        fleet.cut_off(false);
        for own_entry in [Lost, Kept] {
            fleet.wipe(own_entry);
            fleet.play(2);
            match fleet.track(&mut sample) {
                Fate::Counted { run } => assert_eq!(fleet.season_sum(run), 107),
                fate => assert!(seasons > 0 && matches!(fate, Fate::Unknown { .. })),
            }
        }
    }
}

#[test]
fn a_lost_store_leaves_a_void_correction_lost_and_every_other_input_counted() {
    for is_void_first in [true, false] {
        let mut fleet = Fleet::new();
        let earlier = fleet.add(3);
        fleet.play(1);
        fleet.cut_off(true);
        let (correction, sample) = (fleet.add(-40), fleet.add(50));
        fleet.play(1);
        fleet.new_season();
        fleet.cut_off(!is_void_first);
        fleet.play(2);
        fleet.cut_off(false);
        for _ in 0..2 {
            fleet.wipe(Kept);
            assert_eq!(fleet.play(2), 50);
            assert_eq!(fleet.fate(&earlier), Fate::Counted { run: 1 });
            assert!(fleet.is_lost(&correction) && fleet.is_counted(&sample));
        }
    }
}

#[test]
fn a_correction_whose_season_closes_while_its_rover_is_away_is_lost_and_listed() {
    let (mut fleet, correction) = Fleet::with_a_void_correction();
    fleet.play(3);
    assert!(fleet.is_lost(&correction));
    assert_eq!(fleet.dropped(), [Change::Subtract(40)]);
}

#[test]
fn restarts_around_a_new_season_do_not_make_a_sound_disk_old() {
    let mut fleet = Fleet::new();
    fleet.enter_and_crash();
    fleet.play(1);
    fleet.0.restart(X).unwrap();
    fleet.new_season();
    for _ in 0..2 {
        assert!(!fleet.recover().disk_was_old);
        fleet.restart(X);
    }
}

#[test]
fn stores_from_before_a_season_take_nothing_from_it() {
    let mut fleet = Fleet::new();
    let backups = fleet.back_up_all();
    fleet.new_season();
    let sample = fleet.add(30);
    assert_eq!(fleet.play(2), 30);
    fleet.put_back_all(&backups);
    assert_eq!(fleet.play(3), 30);
    assert!(fleet.is_counted(&sample));
}

#[test]
fn stores_from_early_in_a_season_bring_none_of_it_into_the_next() {
    let mut fleet = Fleet::new();
    let backups = fleet.back_up_all();
    fleet.add(50);
    assert_eq!(fleet.play(1), 150);
    fleet.new_season();
    fleet.put_back_all(&backups);
    assert_eq!(fleet.play(3), 0);
}

#[test]
fn a_correction_of_an_input_that_was_counted_unawares_takes_nothing_from_the_next_season() {
    let [mut fleet, mut unaware] = [(); 2].map(|()| Fleet::unplayed());
    for it in [&mut fleet, &mut unaware] {
        it.play(1);
        it.add(100);
    }
    fleet.enter_and_crash();
    assert_eq!(fleet.play(1), 100);
    fleet.restart(X);
    fleet.cut_off(true);
    fleet.new_season();
    fleet.play(2);
    unaware.cut_off(true);
    unaware.play(3);
    let (_, correction) = (unaware.add(40), unaware.add(-30));
    fleet.put_back(X, &unaware.0[X].store, Lost);
    fleet.cut_off(false);
    assert_eq!(fleet.play(3), 40);
    assert!(fleet.is_lost(&correction));
}

#[test]
fn an_input_from_before_its_season_s_first_commit_stays_counted_after_a_lost_log() {
    let mut fleet = Fleet::new();
    fleet.new_season();
    let sample = fleet.add(7);
    let alone = Vec::from_iter(ROVERS.map(|it| vec![it]));
    fleet.0.medium().set_cuts(&alone);
    fleet.0.play_run(&mut ());
    fleet.cut_off(false);
    fleet.play(2);
    fleet.wipe(Lost);
    assert_eq!(
        (fleet.play(2), fleet.fate(&sample)),
        (7, Fate::Counted { run: 3 })
    );
}

/// The stray is an image, so it learns of the season across a gap.
#[test]
fn a_stray_s_correction_that_is_repeated_with_no_date_takes_nothing_from_the_next_season() {
    let (mut fleet, mut stray) = (Fleet::new(), Fleet::new());
    fleet.wipe(Lost);
    fleet.new_season();
    fleet.play(1);
    fleet.add(70);
    assert_eq!(fleet.play(2), 70);
    stray.cut_off(true);
    stray.play(3);
    stray.offer(by(-40).key("k")).unwrap();
    fleet.put_back(X, &stray.0[X].store, Lost);
    assert_eq!(fleet.play(3), 70);
    assert_eq!(fleet.offer(by(-40).key("k")), Err(Refusal::SeasonClosed));
    fleet.resend_dropped();
    assert_eq!(fleet.play(2), 70);
}
