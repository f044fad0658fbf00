//! Changes of the fleet over the air, under storms of faults.

use quiet_mesh_core::MemoryStore;
use quiet_mesh_search::{Sweep, Trial};

fn trial(cells: bool) -> Trial {
    let command = <Trial as clap::Args>::augment_args(clap::Command::new("trial"));
    let trial: Trial =
        clap::FromArgMatches::from_arg_matches(&command.get_matches_from(["trial"])).unwrap();
    Trial {
        changes: true,
        cells,
        ..trial
    }
}

#[test]
fn a_fence_keeps_to_one_line_of_epochs_and_meets_again_after_every_storm() {
    // Few seeds end with a calm change into a rest. Of these, 28 and 33 show a rest in the wrong runs.
    let sweep = Sweep::of::<MemoryStore>(trial(true), 0..36, || ());
    assert!(sweep.passed(), "{sweep}");
    for what in [
        "changes that began late",
        "changes that met a rival",
        "kills at a write",
        "beacons that a search found",
        "lost stores of rovers",
        "lost stores of relays",
        "forced changes",
        "disks put back",
    ] {
        assert!(sweep.coverage.contains_key(what), "no {what}");
    }
}

#[test]
fn a_seed_plays_the_same_twice() {
    let trial = Trial {
        seed: 3,
        trace: true,
        ..trial(true)
    };
    let [first, second] = [(); 2].map(|()| trial.play::<MemoryStore>().trace);
    assert!(first.len() > 20 && first == second);
}

#[test]
fn so_does_a_fleet_with_no_fence() {
    let sweep = Sweep::of::<MemoryStore>(trial(false), 0..60, || ());
    assert!(sweep.passed(), "{sweep}");
    assert!(sweep.coverage.contains_key("changes that met a rival"));
}
