//! Histories that stall a fleet whose epochs supersede each other, and the waits that are left.

use quiet_mesh_core::chain::TooFewLeft;

use crate::ROUGH;
use crate::fleet::Fleet;
use crate::story::{Bounds, Broken, Broken::*, Story, members};

struct Play(Story, Fleet);

impl Play {
    fn new(epochs: &'static [&'static str], broken: Option<Broken>) -> Self {
        let story = Story::new(Bounds {
            epochs,
            broken,
            ..ROUGH
        });
        let fleet = Fleet::new(&story);
        Play(story, fleet)
    }

    /// Makes the next epoch, and gives it to these machines.
    fn make(&mut self, start: i128, machines: &str) -> Result<(), TooFewLeft> {
        let epoch = self
            .0
            .next_epoch(&self.1.epochs, start, self.1.last_commit())?;
        self.1.add(&self.0, epoch);
        self.give(self.1.epochs.len() - 1, machines);
        Ok(())
    }

    fn give(&mut self, epoch: usize, machines: &str) {
        members(self.0.set(machines)).for_each(|it| self.1.give(&self.0, it, epoch));
    }

    fn switch(&mut self, machines: &str, is_on: bool) {
        members(self.0.set(machines)).for_each(|it| self.1.machines[it].is_on = is_on);
    }

    /// How many rovers commit in each of so many ticks. A beacon is heard after the run.
    fn counts(&mut self, ticks: usize) -> Vec<u32> {
        let Play(story, fleet) = self;
        let count = |_| {
            let committers = fleet.play_calmly(story);
            fleet.hear_beacons(story);
            fleet.tick(story);
            assert_eq!(fleet.breach, None);
            committers.count_ones()
        };
        (0..ticks).map(count).collect()
    }
}

#[test]
fn a_doubling_that_first_commits_while_its_undoing_waits_loses_no_run() {
    let mut at_once = Play::new(&["abcd", "abcdefgh", "abcd"], None);
    at_once.make(1, "abcd").unwrap();
    assert_eq!(
        at_once.make(4, "abcd"),
        Err(TooFewLeft {
            epoch: 1,
            lacking: 1
        })
    );

    let mut play = Play::new(&["abcd", "abcdefgh", "abcde", "abcd"], None);
    play.switch("efgh", false);
    play.make(1, "abcd").unwrap();
    assert_eq!(play.counts(2), [4, 4]);
    play.make(4, "abcdefgh").unwrap();
    play.switch("efgh", true);
    assert_eq!(play.counts(3), [8, 8, 5]);
    play.make(6, "abcde").unwrap();
    assert_eq!(play.counts(3), [5, 4, 4]);
}

#[test]
fn a_rover_that_holds_a_later_epoch_hears_the_one_that_has_begun() {
    let counts = |broken| {
        let mut play = Play::new(&["abcd"; 3], broken);
        play.make(1, "abc").unwrap();
        play.make(5, "d").unwrap();
        play.counts(7)
    };
    assert_eq!(counts(None), [4, 3, 4, 4, 4, 3, 4]);
    assert_eq!(counts(Some(LaterEpochSupersedes)), [4, 3, 3, 3, 3, 3, 4]);
}

#[test]
fn a_round_by_hand_that_outlasts_a_waiting_epoch_costs_no_run() {
    let counts = |broken| {
        let mut play = Play::new(&["abcd"; 3], broken);
        play.make(1, "abcd").unwrap();
        play.make(4, "ab").unwrap();
        let counts = play.counts(2);
        play.give(2, "cd");
        [counts, play.counts(3)].concat()
    };
    assert_eq!(counts(None), [4; 5]);
    assert_eq!(counts(Some(LaterEpochSupersedes)), [4, 0, 0, 0, 4]);
}

#[test]
fn a_rover_that_is_mended_with_an_epoch_begins_it_with_the_rest() {
    let mut play = Play::new(&["abcd"; 3], None);
    play.make(1, "abcd").unwrap();
    play.1.machines[3].held = 1 << 1;
    play.make(4, "abcd").unwrap();
    assert_eq!(play.counts(5), [3, 4, 4, 4, 4]);
}

#[test]
fn a_rover_that_has_missed_four_epochs_is_back_after_one_beacon() {
    let mut play = Play::new(&["abcde", "abcde+", "abcde*", "abcdef", "abcdef+"], None);
    play.switch("e", false);
    for (start, ticks) in [(0, 2), (2, 2), (4, 2), (6, 3)] {
        play.make(start, "abcd").unwrap();
        play.counts(ticks);
    }
    assert_eq!(play.1.machines[4].held, 1);
    play.switch("e", true);
    assert_eq!(play.counts(4), [0, 6, 0, 6]);
}

#[test]
fn a_fleet_that_is_late_for_a_longer_period_waits_for_its_run_numbers_or_for_another_epoch() {
    let late = || {
        let mut play = Play::new(&["abcd", "abcd+", "abcd+"], None);
        play.make(0, "").unwrap();
        assert_eq!(play.counts(4), [4; 4]);
        play.give(1, "abcd");
        play
    };
    assert_eq!(late().counts(5), [0, 0, 0, 0, 4]);
    let mut play = late();
    play.make(4, "abcd").unwrap();
    assert_eq!(play.counts(3), [4, 0, 4]);
}

#[test]
fn a_released_take_back_that_has_too_few_rovers_needs_a_new_era() {
    let mut play = Play::new(&["abcd", "abcdefgh~", "abcd~", "abcd!"], None);
    play.make(9, "").unwrap();
    play.make(1, "abcd").unwrap();
    assert_eq!(play.counts(3), [4, 0, 0]);
    play.make(3, "abcd").unwrap();
    assert_eq!(play.counts(2), [4, 4]);
}
