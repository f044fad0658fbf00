//! Stations that lack an epoch which others have.

use crate::fleet::Fleet;
use crate::succession::AIR;

#[test]
fn an_announcement_enters_the_mesh_at_no_rover_that_is_silent() {
    let fleet = Fleet::counted_fence();
    fleet.run("steer air cut 3");
    fleet.play(1..=2);
    fleet.make("first", "fleet", 2000, AIR);
    fleet.refuses("rekey fleet/station-3 --from first", "is silent");
    fleet.run("steer air heal");
    fleet.play(3..=4);
    fleet.give([3], "first");
    fleet.play_until(5..35, |_| fleet.status(0)["next_epoch"]["epoch"] == 1);
}

#[test]
fn new_hardware_passes_on_no_epoch_that_the_fleet_was_never_given() {
    let mut fleet = Fleet::huddled();
    fleet.make("first", "fleet", 2, "--over-the-air --replace 7");
    fleet.field_hardware(7, "first");
    fleet.start_station(7);
    fleet.play(1..=20);
    assert_eq!(fleet.status(7)["epoch"], 1);
    (0..7).for_each(|id| assert_eq!(fleet.status(id)["epoch"], 0));
}

/// Each epoch puts the runs at another time, and the last has frames of another length.
#[test]
fn stations_that_were_away_for_several_changes_of_the_timing_catch_up_over_the_air() {
    for is_fenced in [false, true] {
        let mut fleet = match is_fenced {
            true => Fleet::unprovisioned_fence(&["census"]),
            false => Fleet::unprovisioned_huddle(),
        };
        fleet.change_scenario(|it| it.class.period_s = 600);
        fleet.run("provision mesh --out fleet --unfenced");
        fleet.count_each();
        let away = [3, fleet.stations.len() - 1];
        fleet.run("submit fleet/station-3 --add 1000");
        fleet.stations.retain(|id, _| !away.contains(id));
        let retire = format!("{AIR} --retire {}", away[1] - 1);
        let names = ["fleet", "first", "second", "third"];
        for (epoch, save_ms, options) in [(1, 300, AIR), (2, 700, &retire), (3, 500, AIR)] {
            fleet.change_scenario(|it| {
                it.class.save_ms = save_ms;
                it.algorithms.extend((epoch == 3).then(|| "max".into()));
            });
            let (first_run, options) =
                (8 * epoch as u64, format!("{options} --via fleet/station-0"));
            fleet.make(names[epoch], names[epoch - 1], first_run, &options);
            fleet.give([0], names[epoch]);
            fleet.play(first_run - 7..=first_run - 1);
            fleet
                .stations
                .retain(|&id, _| epoch < 2 || id != away[1] - 1);
            fleet.await_all_in(epoch as u32);
            fleet.play_through(first_run);
        }
        away.iter().for_each(|&id| fleet.switch_on(id));
        fleet.play_until(25..65, |run| {
            away.iter().all(|&id| fleet.status(id)["epoch"] == 3)
                && fleet.result(0, run)["season_sum"] == 1255
        });
    }
}

#[test]
fn with_no_fence_an_epoch_that_spreads_late_costs_no_run() {
    let fleet = Fleet::huddled();
    fleet.run("steer air cut 0");
    fleet.announce(5, "");
    fleet.play(1..=5);
    fleet.run("steer air heal");
    fleet.play_until(6..12, |run| {
        assert_eq!(fleet.result(1, run)["follows"], run - 1, "run {run}");
        fleet.status(1)["last_commit"]["epoch"] == 1
    });
}

#[test]
fn a_station_that_has_missed_a_change_catches_up_as_it_is_given_a_later_one_by_hand() {
    let mut fleet = crate::field::in_the_field();
    fleet.stations.remove(&3);
    let run = fleet.see_through(2, &fleet.change("season fleet"));
    fleet.make("later", "fleet/epoch-1", 2000, "--via fleet/station-0");
    fleet.give([3], "later/station-3");
    fleet.switch_on(3);
    fleet.await_epoch(3, 1);
    fleet.run("submit fleet/station-3 --add 7");
    fleet.play_through(run + 1);
    assert_eq!(fleet.result(0, run + 1)["sum"], 7);
}

#[test]
fn an_operator_key_that_was_replaced_signs_no_epoch_in_the_place_of_a_missed_one() {
    let mut fleet = Fleet::huddled();
    fleet.back_up("loot/fleet");
    fleet.make("first", "fleet", 3, AIR);
    fleet.make("second", "first", 2000, "");
    fleet.stations.remove(&3);
    fleet.give([3], "second");
    fleet.make("loot/forged", "loot/fleet", 3, AIR);
    let line = "rekey fleet/station-3 --from loot/forged --catch-up";
    fleet.refuses(line, "was not signed");
    // A station that has had no new key cannot tell.
    fleet.give([4], "loot/forged --catch-up");
}
