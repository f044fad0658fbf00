//! Orders, an announcement and a new epoch change nothing that a post hears.

use quiet_mesh_core::Timing;

use crate::common::taps::{Recording, dense_posts, difference};
use crate::fleet::{Fleet, ROVERS};

const FIRST_RUN: u64 = 8;
const LAST_RUN: u64 = FIRST_RUN + 1;

/// Plays run 0 with the stations from `first` on, and signs an epoch that retires rover 3.
fn fleet_from(first: usize) -> Fleet {
    let fleet = Fleet::unprovisioned_fence(&["census", "orders"]);
    fleet.change_scenario(|it| it.posts = dense_posts(it));
    let mut fleet = fleet.with_seeded_keys();
    fleet.start_channel("virtual --snaplen 6");
    (first..fleet.scenario().stations.len()).for_each(|id| fleet.start_station(id));
    fleet.play_through(0);
    fleet.sign_seeded(FIRST_RUN, 3);
    fleet
}

fn recordings(fleet: &Fleet) -> Vec<Recording> {
    fleet.play_through(LAST_RUN);
    let (scenario, tap) = (fleet.scenario(), fleet.dir().join("air/tap"));
    (ROVERS..scenario.stations.len()).for_each(|id| fleet.await_epoch(id, 1));
    let timing = Timing::of(&scenario.class);
    let read = |run| Recording::read(&tap.join(format!("run-{run}.csv")), &timing);
    (0..=LAST_RUN).map(read).collect()
}

#[test]
fn a_fence_that_carries_orders_and_an_epoch_sounds_like_one_with_no_rovers() {
    let fleet = fleet_from(0);
    fleet.give([0], "next/announcement");
    for run in 1..=LAST_RUN {
        fleet.run(&format!("order fleet/station-5 go-{run}"));
        fleet.run(&format!(
            "order fleet/station-{} help-{run} --urgent",
            run % 3
        ));
        fleet.play_through(run);
    }
    let result = fleet.result(0, LAST_RUN);
    assert_eq!(result["count"], ROVERS - 1);
    assert!(result["orders"][0].is_object(), "{result}");

    // These relays have nothing to carry, since each is handed the epoch.
    let deserted = fleet_from(ROVERS);
    deserted.give(deserted.stations.keys().copied(), "next/announcement");
    assert_eq!(
        difference(&recordings(&fleet), &recordings(&deserted)),
        None
    );
}

#[test]
fn no_rover_s_retirement_by_its_role_changes_the_class() {
    let fleet = Fleet::unprovisioned_fence(&["census", "sites"]);
    let added = fleet.scenario().stations.len();
    fleet.change_scenario(|it| {
        it.stations.extend_from_within(..2);
        it.class.stations += 2;
    });
    fleet.run("provision mesh --out fleet");
    let mut after = "fleet".to_owned();
    for id in [3, added, added + 1] {
        fleet.change_scenario(|it| it.stations[id].role = quiet_mesh_core::Role::Retired);
        let out = format!("without-{id}");
        fleet.make(&out, &after, id as u64, crate::succession::AIR);
        assert_eq!(fleet.roster(&out).class, fleet.roster("fleet").class);
        after = out;
    }
}
