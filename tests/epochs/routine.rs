//! `fleet status`, `retire`, `rename`, `season` and `apply`, and every command's dry run.

use serde_json::json;

use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};

impl Fleet {
    fn says(&self, line: &str, words: &str) {
        let said = self.run(&format!("fleet {line} {VIA}"));
        assert!(said.contains(words), "{said}");
    }
}

#[test]
fn a_dry_run_tells_the_change_and_leaves_no_trace() {
    let fleet = in_the_field();
    fleet.write("new.csv", "x_m,y_m\n300,5\n");
    let place = fleet.scenario().stations[ROVERS].place;
    fleet.write(
        "built.csv",
        &format!("id,x_m,y_m\n{ROVERS},{},{}\n", place.x_m + 40.0, place.y_m),
    );
    fleet.change_scenario(|it| it.algorithms.push("max".into()));
    let files = || fleet.dir().join("fleet").read_dir().unwrap().count();
    let before = files();
    for (line, words) in [
        ("stolen fleet 3", "retired: station 3"),
        ("replace fleet 3", "replaced: station 3"),
        ("retire fleet 3 4", "retired: station 4"),
        ("rename fleet 3 Ada", "is now station 3 (named \"Ada\")"),
        ("add fleet new.csv", "added: station"),
        ("season fleet", "season 1 begins"),
        ("move fleet --built built.csv", "have other places"),
        ("apply fleet mesh", "algorithm \"max\" is new"),
        ("status fleet", "No change is under way"),
    ] {
        fleet.says(&format!("{line} --dry-run"), words);
    }
    assert!(files() == before && fleet.status(0)["next_epoch"].is_null());
}

#[test]
fn status_follows_a_retirement_until_it_is_in_force() {
    let mut fleet = in_the_field();
    let change = fleet.change("retire fleet 3,4");
    assert_eq!(change["stage"], "under-way");
    let status = fleet.change("status fleet");
    assert_eq!(
        json!([status["epoch"], status["under_way"]["changes"]["retired"]]),
        json!([0, [3, 4]])
    );
    let elsewhere = fleet.run("fleet status fleet --via fleet/station-7");
    assert!(elsewhere.contains("lacks epoch 1"), "{elsewhere}");
    let run = fleet.see_through(2, &change);
    assert_eq!(fleet.result(0, run)["season_sum"], 255);
    fleet.says("status fleet", "epoch 1, season 0: 6 rovers");
    assert_eq!(fleet.change("retire fleet 4")["stage"], "in-force");
}

#[test]
fn a_renamed_rover_keeps_its_hardware_and_its_old_name_means_nobody() {
    let mut fleet = in_the_field();
    let name_at = |fleet: &Fleet, id| json!(fleet.client(id).roster().unwrap()[3].name);
    let run = fleet.see_through(2, &fleet.change("rename fleet 3 Ada"));
    fleet.give([1, 3], "fleet/epoch-1");
    fleet.refuses(&format!("fleet rename fleet 4 Ada {VIA}"), "already");
    let run = fleet.see_through(run + 1, &fleet.change("rename fleet Ada Eve"));
    assert_eq!(
        [0, 1].map(|id| name_at(&fleet, id)),
        [json!("Eve"), json!(null)]
    );
    fleet.give([3], "fleet/epoch-2");
    assert_eq!(fleet.status(3)["name"], "Eve");
    assert_eq!(fleet.result(3, run)["sum"], 255);
    assert_eq!(
        fleet.change("stolen fleet Eve")["changes"]["retired"],
        json!([3])
    );
}

#[test]
fn closing_a_season_names_the_rovers_whose_inputs_go_to_the_next() {
    let mut fleet = in_the_field();
    fleet.says("season fleet --dry-run", "counted every rover");
    fleet.run("steer air cut 6");
    fleet.run("submit fleet/station-6 --add 1000");
    fleet.play(2..=3);
    fleet.says(
        "season fleet --dry-run",
        "not counted: station 6, since run 1",
    );
    let change = fleet.change("season fleet");
    assert_eq!(
        change["uncounted"],
        json!([{"station": 6, "name": null, "last_counted": 1}])
    );
    assert_eq!(fleet.change("season fleet")["repeat"], true);
    fleet.stations.remove(&6);
    let run = fleet.see_through(4, &change);
    // The season's first run has no members, and shows nobody to be missing.
    assert_eq!(
        fleet.change("status fleet")["uncounted"],
        change["uncounted"]
    );
    let said = crate::common::run(
        fleet.dir(),
        &format!("fleet replace fleet 3 --dry-run {VIA}"),
    );
    assert!(said.status.success() && !String::from_utf8_lossy(&said.stderr).contains("abort"));
    fleet.run("steer air heal");
    fleet.switch_on(6);
    fleet.play_until(run + 1..run + 20, |run| {
        fleet.result(0, run)["season_sum"] == 1000
    });
    assert_eq!(fleet.change("season fleet")["repeat"], false);
}

#[test]
fn a_scenario_is_applied_once_and_undoes_no_theft() {
    let mut fleet = in_the_field();
    let run = fleet.see_through(2, &fleet.change("stolen fleet 3"));
    fleet.change_scenario(|it| it.algorithms.push("max:tally".into()));
    let run = fleet.see_through(run + 1, &fleet.change("apply fleet mesh"));
    let result = fleet.result(0, run);
    assert_eq!(
        [&result["sum"], &result["max:tally"]["value"]],
        [255 - 8, 128]
    );
    assert_eq!(fleet.change("apply fleet mesh")["repeat"], true);
}

#[test]
fn a_multiple_of_the_period_is_a_rest_and_any_other_is_refused() {
    let fleet = in_the_field();
    for period_s in [60, 900, 600 * 33] {
        fleet.change_scenario(|it| it.class.period_s = period_s);
        fleet.refuses(&format!("fleet apply fleet mesh {VIA}"), "600 s for life");
    }
    fleet.change_scenario(|it| it.class.period_s = 1800);
    fleet.says("apply fleet mesh", "is played every 1800 s");
    fleet.play(2..=6);
    fleet.write("new.csv", "x_m,y_m\n300,5\n");
    fleet.change("add fleet new.csv");
    for epoch in ["fleet/epoch-1", "fleet/epoch-2"].map(|it| fleet.roster(it)) {
        assert_eq!((epoch.period_s(), epoch.rest), (600, 3));
    }
}

#[test]
fn a_move_names_the_rovers_and_the_floor_that_it_leaves() {
    let mut fleet = Fleet::unprovisioned_fence(&["census"]);
    // A quorum must still be served afterwards.
    fleet.change_scenario(|it| (it.class.period_s, it.stations[3].place.x_m) = (600, 400.0));
    fleet.run("provision mesh --out fleet");
    fleet.count_each();
    fleet.play_through(1);
    fleet.write("east.csv", "x_m,y_m\n650,0\n700,0\n");
    let line = "move fleet --ground east.csv";
    let first = fleet.change(&format!("{line} --dry-run"));
    assert_eq!(first["unserved"], json!({"rovers": [], "floor_m2": 0.0}));
    let run = fleet.see_committed(2, line);
    fleet.play_through(run + 1);
    fleet.says(&format!("{line} --dry-run"), "loses service: station 0");
    let second = fleet.change(line);
    assert!(
        second["unserved"]["floor_m2"].as_f64() > Some(5_000.0),
        "{second}"
    );
    fleet.play(run + 2..=run + 6);
    let report = fleet.client(7).run(run + 6).unwrap();
    assert_eq!(json!(report.excluded), second["unserved"]["rovers"]);
}
