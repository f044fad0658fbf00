//! A change that was handed over takes force in its time, or never.

use quiet_mesh_core::{PhaseKind, Timing};

use crate::field::in_the_field;
use crate::fleet::ROVERS;

#[test]
fn a_rover_hands_a_theft_in_again_once_every_relay_has_forgotten_it() {
    let mut fleet = in_the_field();
    let theft = fleet.change("stolen fleet 5");
    let timing = Timing::of(&fleet.scenario().class);
    let mut blocks = (0..).map(|it| timing.block(it));
    let slot = (blocks.find(|it| it.kind == PhaseKind::Delivery))
        .unwrap()
        .end_slot();
    fleet.run(&format!("steer air hold 2 --slot {slot} --wait"));
    let relays = ROVERS..fleet.scenario().stations.len();
    fleet.stations.retain(|id, _| !relays.contains(id));
    fleet.play_through(2);
    relays.clone().for_each(|id| fleet.start_station(id));
    assert!(fleet.status(relays.start)["next_epoch"].is_null());
    fleet.play(3..=5);
    assert_eq!(fleet.status(0)["last_commit"]["epoch"], theft["epoch"]);
}

/// The season is the fleet's once its `--via` is back from so many runs away.
fn season_after_an_absence(runs: u64) -> u64 {
    let mut fleet = in_the_field();
    fleet.change("season fleet");
    fleet.stations.remove(&0);
    fleet.play_through(1 + runs);
    fleet.start_station(0);
    fleet.play(2 + runs..=6 + runs);
    assert_eq!(fleet.result(0, 6 + runs)["count"], ROVERS);
    assert!(!fleet.alarms(0).contains("is late"), "{}", fleet.alarms(0));
    fleet.status(1)["season"].as_u64().unwrap()
}

#[test]
fn a_change_lapses_if_its_rover_is_away_past_its_last_run() {
    assert_eq!([5, 25].map(season_after_an_absence), [1, 0]);
}
