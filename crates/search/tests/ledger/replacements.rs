//! X's id goes to other hardware, and that epoch is taken back.

use quiet_mesh_core::{Fate, MemoryStore, Receipt, Record, Time};
use quiet_mesh_search::{clique, refit};
use quiet_mesh_sim::Sim;

use crate::{Fleet, Kept, Lost, Old, ROVERS, X, again, by, priority};

impl Fleet {
    /// Starts new hardware with X's id, and returns the earlier one's disk.
    fn swap_hardware(&mut self) -> MemoryStore {
        let original = self.0[X].store.clone();
        self.replace(true);
        self.wipe(Lost);
        original
    }

    fn take_back(&mut self, original: &MemoryStore) {
        self.0.crash(X);
        self.replace(false);
        self.put_back(X, original, Old);
    }

    /// X's reading in the last run, as the row holds it.
    fn counted_priority(&self) -> u32 {
        let outcome = self.0.outcome(X, self.next_run() - 1).unwrap().unwrap();
        let at = outcome.fields.iter().position(|it| it == "priority");
        outcome.counted.unwrap()[at.unwrap()]
    }
}

#[test]
fn an_input_that_the_replacement_has_called_lost_does_not_come_back() {
    for restarts in [false, true] {
        let (mut fleet, input) = (Fleet::new(), by(500).key("k"));
        let mut receipt = fleet.offer(input.clone()).unwrap().receipt;
        let original = fleet.swap_hardware();
        fleet.play(2);
        fleet.track(&mut receipt);
        if restarts {
            fleet.restart(X);
            fleet.track(&mut receipt);
            fleet.play(1);
        }
        fleet.play(1);
        assert!(matches!(fleet.track(&mut receipt), Fate::Lost { .. }));
        fleet.offer(again(input, &receipt)).unwrap();
        assert_eq!(fleet.play(1), 600);
        fleet.take_back(&original);
        assert_eq!(fleet.play(3), 600);
    }
}

#[test]
fn the_replacement_calls_no_input_lost_that_can_still_come_back() {
    let mut fleet = Fleet::new();
    let mut receipt = fleet.add(500);
    let original = fleet.swap_hardware();
    fleet.play(2);
    assert!(matches!(fleet.track(&mut receipt), Fate::Waiting { .. }));
    fleet.take_back(&original);
    assert_eq!(fleet.play(3), 600);
    assert!(fleet.is_counted(&receipt));
}

#[test]
fn the_replacement_s_own_lost_input_gives_up_none_of_the_earlier_hardware_s() {
    let mut fleet = Fleet::new();
    fleet.add(500);
    let original = fleet.swap_hardware();
    fleet.play(2);
    fleet.0.step(&mut ());
    let own = fleet.add(3);
    fleet.wipe(Kept);
    fleet.play(3);
    assert!(fleet.is_lost(&own));
    fleet.play(2);
    fleet.take_back(&original);
    assert_eq!(fleet.play(3), 600);
}

#[test]
fn a_store_that_both_machines_have_run_on_counts_once() {
    for (is_late, is_wiped) in [(false, false), (true, false), (false, true)] {
        let mut fleet = Fleet::new();
        fleet.add(500);
        let original = fleet.swap_hardware();
        let mut store = original.clone();
        store.0.remove(&Record::OwnEntry);
        if is_late {
            fleet.cut_off(true);
            fleet.play(1);
            fleet.cut_off(false);
        }
        fleet.put_back(X, &store, if is_late { Kept } else { Lost });
        if is_wiped {
            fleet.play(1);
            fleet.wipe(Kept);
        }
        assert_eq!(fleet.play(3), 600);
        fleet.take_back(&original);
        assert_eq!(fleet.play(3), 600);
    }
}

#[test]
fn hardware_that_is_back_on_its_replacement_s_store_counts_that_once() {
    let mut fleet = Fleet::new();
    fleet.swap_hardware();
    fleet.play(2);
    fleet.add(3);
    let store = fleet.0[X].store.clone();
    assert_eq!(fleet.play(1), 103);
    fleet.take_back(&store);
    assert_eq!(fleet.play(3), 103);
}

#[test]
fn hardware_that_is_back_has_the_later_of_two_readings() {
    for (before, after, latest) in [(Some(6), None, 9), (None, Some(5), 5), (None, None, 9)] {
        let mut fleet = Fleet::new();
        fleet.offer(priority(5)).unwrap();
        fleet.play(1);
        before.inspect(|&it| drop(fleet.offer(priority(it)).unwrap()));
        let original = fleet.swap_hardware();
        fleet.play(1);
        fleet.offer(priority(9)).unwrap();
        fleet.play(2);
        fleet.take_back(&original);
        after.inspect(|&it| drop(fleet.offer(priority(it)).unwrap()));
        fleet.play(3);
        assert_eq!(fleet.counted_priority(), latest);
    }
}

#[test]
fn hardware_that_is_back_with_no_store_tells_its_own_inputs_from_the_other_s() {
    let mut fleet = Fleet::new();
    let own = fleet.add(500);
    let original = fleet.swap_hardware();
    fleet.play(2);
    let other = fleet.offer(by(3).key("k")).unwrap().receipt;
    assert_eq!(fleet.play(1), 103);
    fleet.take_back(&original);
    fleet.wipe(Kept);
    assert_eq!(fleet.play(3), 603);
    let (unanswered, host) = (Receipt::unanswered(other.first_run), &fleet.0[X]);
    let tracked = (host.node.inquiry(None)).track(unanswered, Some("k"), &host.store);
    assert!(matches!(tracked.unwrap().fate, Fate::Unknown { .. }));
    assert!(fleet.is_counted(&own));
}

#[test]
fn hardware_that_no_run_had_counted_is_back_with_its_inputs() {
    let mut setup = clique(ROVERS.len());
    setup.fleet = refit(&setup.fleet, 0, setup.fleet.roles().to_vec(), true).unwrap();
    let mut fleet = Fleet(Sim::new(&setup), None);
    fleet.cut_off(true);
    let receipt = fleet.add(500);
    assert_eq!(fleet.play(2), 0);
    fleet.cut_off(false);
    let original = fleet.swap_hardware();
    fleet.add(3);
    assert_eq!(fleet.play(3), 3);
    fleet.take_back(&original);
    assert_eq!(fleet.play(3), 503);
    assert!(fleet.is_counted(&receipt));
}

#[test]
#[should_panic(expected = "the older reading is back")]
fn known_issue_of_two_readings_during_a_replacement_the_later_stays() {
    let mut fleet = Fleet::new();
    let mut earlier = fleet.0[X].clone();
    fleet.swap_hardware();
    let run = fleet.0.play_run(&mut ());
    // The earlier hardware is still up, and knows nothing of the epoch.
    let slot = fleet.0.fleet().timing().slots_per_run;
    earlier.advance(Time::At { run, slot });
    assert!(earlier.submit(0, &priority(6)));
    fleet.play(2);
    fleet.offer(priority(9)).unwrap();
    fleet.play(2);
    assert_eq!(fleet.counted_priority(), 9);
    fleet.take_back(&earlier.store);
    fleet.play(3);
    assert_eq!(fleet.counted_priority(), 9, "the older reading is back");
}

#[test]
#[should_panic(expected = "the older reading is back")]
fn known_issue_a_replacement_s_reading_stays_though_it_equals_the_row_s() {
    let mut fleet = Fleet::new();
    fleet.offer(priority(5)).unwrap();
    fleet.play(1);
    fleet.offer(priority(6)).unwrap();
    let original = fleet.swap_hardware();
    fleet.play(2);
    fleet.offer(priority(5)).unwrap();
    fleet.play(2);
    assert_eq!(fleet.counted_priority(), 5);
    fleet.take_back(&original);
    fleet.play(3);
    assert_eq!(fleet.counted_priority(), 5, "the older reading is back");
}

#[test]
#[should_panic(expected = "its fate is Unknown")]
fn known_issue_a_store_that_is_lost_after_the_return_leaves_earlier_inputs_counted() {
    let mut fleet = Fleet::new();
    let receipt = fleet.add(500);
    let original = fleet.swap_hardware();
    fleet.play(3);
    fleet.take_back(&original);
    assert_eq!(fleet.play(3), 600);
    assert!(fleet.is_counted(&receipt));
    fleet.wipe(Kept);
    assert_eq!(fleet.play(3), 600);
    let fate = fleet.fate(&receipt);
    assert!(matches!(fate, Fate::Counted { .. }), "its fate is {fate:?}");
}

/// The sum once X has been replaced twice, so many runs apart, and each is taken back in turn.
fn sum_after_two_replacements(runs_between: usize) -> u64 {
    let mut fleet = Fleet::new();
    fleet.add(500);
    let first = fleet.swap_hardware();
    let joined = fleet.1;
    (0..runs_between).for_each(|_| _ = fleet.play(1));
    let second = fleet.swap_hardware();
    fleet.play(3);
    fleet.0.crash(X);
    fleet.1 = joined;
    fleet.new_epoch(0);
    fleet.put_back(X, &second, Old);
    assert_eq!(fleet.play(3), 100);
    fleet.take_back(&first);
    fleet.play(3)
}

#[test]
fn hardware_is_back_with_its_inputs_after_two_replacements() {
    assert_eq!(sum_after_two_replacements(1), 600);
}

#[test]
#[should_panic(expected = "the first machine's input is dropped")]
fn known_issue_two_replacements_with_no_run_between_keep_a_row_each() {
    let sum = sum_after_two_replacements(0);
    assert_eq!(sum, 600, "the first machine's input is dropped");
}
