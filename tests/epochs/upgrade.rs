//! Fleets that earlier releases hid in ways that this one does not have.

use quiet_mesh_station::{Folder, outfit_of};
use quiet_mesh_testing::wait_until;

use crate::common::json;
use crate::field::VIA;
use crate::fleet::Fleet;

/// As release 0.1.2 left it after two runs.
#[test]
fn a_planned_fleet_is_silent_until_it_has_a_ground_and_loses_nothing() {
    let mut fleet = Fleet::copied("planned-fleet", "fleet");
    let class = "stations = 3\nmax_diameter = 1\nmin_degree = 2\nmax_degree = 2";
    fleet.dir.write(
        "mesh/scenario.toml",
        &format!("range_m = 250\nruns = 1\n[class]\n{class}"),
    );
    fleet
        .dir
        .write("mesh/stations.csv", "id,x_m,y_m\n0,0,0\n1,30,0\n2,60,0\n");
    fleet.dir.write("mesh/posts.csv", "id,x_m,y_m\n0,10,0\n");
    fleet.start_channel("virtual");
    // The channel takes none until most have told it the time.
    (0..3).for_each(|id| fleet.switch_on(id));
    let status = |id| fleet.shown(&format!("fleet/station-{id}"));
    wait_until(|| (0..3).all(|id| status(id).contains("attached")));
    let sum = |run| fleet.result(0, run)["sum"].take();
    let frames_heard = |run| fleet.tap(run).len();
    assert_eq!([0, 1].map(sum), [21, 321]);
    fleet.run("submit fleet/station-1 --add 4000");
    fleet.run("steer air hold 3 --wait");
    assert_eq!(frames_heard(3), 0);
    assert!(status(0).contains("planned places"), "{}", status(0));

    let line = "provision mesh --out next --after fleet --first-run 5";
    fleet.refuses(line, "--unfenced");
    fleet.dir.write(
        "mesh/ground.csv",
        "line,x_m,y_m,width_m\n0,0,0,50\n0,600,0,50\n",
    );
    fleet.run(&format!("{line} --unfenced"));
    fleet.give(0..3, "next");
    fleet.run("steer air hold 4 --wait");
    fleet.run("steer air hold 7 --wait");
    assert!(frames_heard(7) > 0);
    assert_eq!([0, 1, 7].map(sum), [21, 321, 4321]);
}

/// As release 0.1.3 provisioned it: three rovers and a decoy.
#[test]
fn a_fleet_with_decoys_is_silent_until_it_has_relays() {
    let mut fleet = Fleet::copied("decoy-fleet", "fleet");
    fleet.switch_on(0);
    let status = || fleet.shown("fleet/station-0");
    wait_until(|| status().contains("rests on decoys"));

    fleet.run("plan fleet/mesh --runs 0 --out fenced");
    let line = "provision fenced --out next --after fleet --first-run 5";
    fleet.refuses(&format!("{line} --over-the-air"), "by hand");
    assert!(json(fleet.dir(), line)["relays"].as_u64() > Some(0));
    fleet.run("rekey fleet/station-0 --from next");
    assert!(status().contains("then 11 from run 5"), "{}", status());
}

/// As release 0.1.3 provisioned it: four rovers behind a fence of 20 decoys.
#[test]
fn decoys_become_relays_under_their_ids_and_the_fleet_counts_again() {
    let mut fleet = Fleet::unpacked("decoy-fence-of-0.1.3");
    fleet.run("plan mesh --runs 0 --out fenced");
    fleet.run("plan fenced --runs 0 --built fenced/relays.csv --survey-error 5 --out built");
    fleet.run("provision built --out next --after fleet --first-run 2");
    let next = fleet.roster("next");
    let stations = 0..4 + next.relays.len();
    assert!(next.relays.len() > 10 && next.joined.is_empty());

    fleet.start_channel_of("built", "virtual");
    stations.clone().for_each(|id| fleet.switch_on(id));
    stations.clone().for_each(|id| fleet.await_epoch(id, 0));
    fleet.run("submit fleet/station-1 --add 105");
    fleet.play_through(0);
    assert_eq!(fleet.tap(0), []);
    fleet.give(stations, "next");
    fleet.play_through(1);
    fleet.await_all_in(next.epoch);
    fleet.play(next.not_before..=next.not_before + 3);
    assert_eq!(fleet.result(1, next.not_before + 3)["sum"], 105);
}

/// That release noted nothing of an epoch 1, so the folder is the same whether or not it made one.
#[test]
fn an_epoch_that_0_1_3_may_have_made_gives_up_its_number_and_its_season() {
    let fleet = Fleet::copied("decoy-fleet", "fleet");
    fleet.run("plan fleet/mesh --runs 0 --out fenced");
    let line = "provision fenced --out next --after fleet --first-run 5 --new-season";
    fleet.run(line);
    let next = fleet.roster("next");
    assert!(next.epoch > 1 && next.season > 1, "epoch {}", next.epoch);
}

/// As release 0.3.0 provisioned them.
#[test]
fn a_station_on_a_fence_of_0_3_0_starts_and_says_why_it_is_silent() {
    let mut fleet = Fleet::copied("fenced-rovers-of-0.3.0", "old");
    for folder in ["old/every-15-s", "old/every-60-s"] {
        fleet.switch_on_in(folder, 0, "air");
        wait_until(|| fleet.shown(folder).contains("a fence of the old kind"));
    }
}

/// As release 0.4.0 left it after two runs, with an announcement that no station has been given.
#[test]
fn a_fenced_fleet_of_0_4_0_keeps_its_results_and_refuses_an_epoch_on_the_old_fence() {
    let mut fleet = Fleet::unpacked("fenced-fleet-of-0.4.0");
    fleet.switch_on(0);
    assert_eq!(fleet.result(0, 1)["sum"], 7);
    fleet.refuses("rekey fleet/station-0 --from next", "lay it again");
}

/// `fleet-of-0.14.0.sh` played it through run 16. It has taken back a shorter period and an algorithm, replaced
/// rover 4, doubled its period and erased a draft. Two inputs wait at rovers, and a third in a gateway.
#[test]
fn a_fleet_of_0_14_0_goes_on_with_nothing_lost_and_its_oldest_copy_reports_a_theft() {
    let mut fleet = Fleet::unpacked("fleet-of-0.14.0");
    fleet.start_channel("virtual");
    let all = 0..fleet.scenario().stations.len();
    all.clone().for_each(|id| fleet.switch_on(id));
    all.for_each(|id| fleet.await_epoch(id, 4));
    assert_eq!(fleet.result(0, 16)["sum"], 255);
    let run = fleet.play_until(17..22, |run| fleet.result(0, run)["sum"] == 21_255);

    // Only the latest folder has the leaf of the hardware that joined over the air.
    fleet.refuses(&format!("fleet stolen safe/fleet 4 {VIA}"), "stations [4]");
    let run = fleet.see_through(run + 1, &fleet.change("replace fleet 5"));
    let run = fleet.see_through(run + 1, &fleet.change("stolen safe/fleet 4"));
    for void in ["never-used", "worn-4", "fleet/station-4"] {
        assert!(!fleet.opens(void, "safe/fleet/epoch-7"), "{void}");
    }
    let result = fleet.result(5, run);
    assert_eq!(
        [&result["sum"], &result["season_sum"]],
        [21_255 - 16, 21_255]
    );
    assert_eq!(fleet.roster("safe/fleet/epoch-7").period_s(), 1200);

    // The algorithm that was taken back finds its input.
    fleet.change_scenario(|it| {
        it.class.period_s = 1200;
        it.algorithms.push("max:ore_tally".into());
    });
    let run = fleet.see_through(run + 1, &fleet.change("apply fleet mesh"));
    assert_eq!(fleet.result(0, run)["max:ore_tally"]["value"], 70);
}

/// After run 6, on `sx1262-sf5` with orders and `period_s = 1`, so that it played every 36 s. Rover 3 was stolen from run 3.
#[test]
fn a_fleet_of_0_14_0_whose_run_took_several_periods_keeps_its_numbers() {
    let mut fleet = Fleet::unpacked("slow-fleet-of-0.14.0");
    assert_ne!(fleet.scenario().class.period_ns(), 36_000_000_000);
    fleet.start_channel("virtual");
    let all = (0..fleet.scenario().stations.len()).filter(|&id| id != 3);
    all.clone().for_each(|id| fleet.switch_on(id));
    all.for_each(|id| fleet.await_epoch(id, 1));
    let run = fleet.play_until(7..12, |run| fleet.result(0, run)["sum"] == 247);
    let run = fleet.see_through(run + 1, &fleet.change("stolen fleet 5"));
    assert_eq!(fleet.result(0, run)["sum"], 247 - 32);
    for epoch in ["fleet", "fleet/epoch-1", "fleet/epoch-2"].map(|it| fleet.roster(it)) {
        let start = epoch.start();
        assert_eq!(
            (epoch.period_s(), start.ns_of(1_000)),
            (36, 36_000_000_000_000)
        );
    }
    let folder = Folder::of(&fleet.dir().join("fleet"), 0);
    let (_, played) = outfit_of(&folder, &Default::default()).unwrap();
    assert_eq!(played.timing.period_ns, 36_000_000_000);
}

/// After run 9. Epoch 1 has retired rover 7, and every station holds epoch 2, which retires rover 6 from run 16.
#[test]
fn a_copy_that_lacks_the_last_epochs_of_0_8_0_reports_a_theft() {
    let mut fleet = Fleet::unpacked("fleet-of-0.8.0");
    fleet.erase("right");
    fleet.start_channel("virtual");
    // The channel takes none until most have told it the time.
    (0..8).for_each(|id| fleet.switch_on(id));
    (0..7).for_each(|id| fleet.await_epoch(id, 1));
    assert_eq!(fleet.result(3, 0)["sum"], 255);
    assert!(fleet.alarms(6).contains("cannot join epoch 2"));
    fleet.await_epoch(7, 0);
    fleet.refuses("submit fleet/station-7 --add 1", "retired or replaced");
    fleet.play(10..=18);
    let theft = fleet.change("stolen fleet 5");
    for run in 19..=theft["first_run"].as_u64().unwrap() {
        fleet.play_through(run);
        let result = fleet.result(0, run);
        assert_eq!([&result["follows"], &result["season_sum"]], [run - 1, 255]);
    }
    assert_eq!(fleet.status(0)["last_commit"]["epoch"], theft["epoch"]);
    assert!((5..8).all(|id| !fleet.opens(&format!("fleet/station-{id}"), "fleet/epoch-4")));
}

/// After run 12. Rover 7 and relay 21 have been off since before a move and the theft of rover 3. The
/// theft of rover 4 is on its way, for run 16.
#[test]
fn a_fenced_fleet_of_0_9_0_goes_on_in_mid_chain_and_those_that_were_away_catch_up() {
    let mut fleet = Fleet::unpacked("fenced-fleet-of-0.9.0");
    fleet.start_channel_of("fleet/epoch-3/scenario", "virtual");
    // The folders are copies, which commit only once every rover is there.
    (0..21).for_each(|id| fleet.switch_on(id));
    (0..21)
        .filter(|id| ![3, 7].contains(id))
        .for_each(|id| fleet.await_epoch(id, 2));
    fleet.play(13..=15);
    let run = fleet.play_until(16..60, |run| fleet.result(0, run)["sum"] == 255 - 8 - 16);
    // The first announcement of this release renews every key of the tree.
    let first = fleet.change("replace fleet 30")["first_run"]
        .as_u64()
        .unwrap();
    fleet.play(run + 1..=first);
    let run = fleet.see_through(first + 1, &fleet.change("stolen fleet 8"));
    fleet.switch_on(21);
    fleet.play_until(run + 1..run + 40, |run| {
        let result = fleet.result(0, run);
        result["sum"] == 255 - 8 - 16
            && !result["relays_down"]
                .as_array()
                .unwrap()
                .contains(&21.into())
    });
}

/// Release 0.14.0 planned it for 12 rovers with `--radio sx1262-fsk --period 20`, so a run takes half its period.
#[test]
fn a_change_of_the_roster_keeps_the_timetable_of_an_earlier_release() {
    let fleet = Fleet::unpacked("fenced-fleet-of-0.14.0");
    fleet.make("next", "fleet", 9, "--over-the-air --retire 5");
    let [was, is] = ["fleet", "next"].map(|it| fleet.roster(it));
    assert!(!is.is_out_of_step_with(&was));
}
