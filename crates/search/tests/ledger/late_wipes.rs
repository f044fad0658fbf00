//! Stores that are lost after a run's outcome is saved, and before any client can be told of it.

use super::*;

impl Fleet {
    fn wipe_before_the_deadline(&mut self, own_entry: OwnEntry) {
        let (run, slot) = (self.next_run(), self.0.fleet().timing().cutoff_slot);
        while self.0.time() <= (Time::At { run, slot }) {
            self.0.step(&mut ());
        }
        assert!(!self.0.is_between_runs());
        self.wipe(own_entry);
        self.0.play_run(&mut ());
    }
}

/// The fate of a lost input whose client asks after every run, through two more lost stores.
fn fate_after_a_recovery_that_was_never_told(own_entry: OwnEntry) -> Fate {
    let mut fleet = Fleet::new();
    let mut receipt = fleet.add(7);
    fleet.wipe(Lost);
    fleet.recover();
    for own_entry in [Lost, own_entry] {
        assert!(matches!(fleet.track(&mut receipt), Fate::Waiting { .. }));
        fleet.wipe_before_the_deadline(own_entry);
    }
    for _ in 0..2 {
        fleet.track(&mut receipt);
        assert_eq!(fleet.play(1), 100);
    }
    fleet.track(&mut receipt)
}

#[test]
fn the_row_tells_of_a_lost_input_after_a_recovery_that_was_never_told() {
    for own_entry in [Lost, Kept] {
        let fate = fate_after_a_recovery_that_was_never_told(own_entry);
        assert!(matches!(fate, Fate::Lost { .. }), "{fate:?}");
    }
}
