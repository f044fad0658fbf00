//! `quiet-mesh fleet`, on a fence.

use std::fs;

use serde_json::{Value, json};

use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

const VIA: &str = "--via fleet/station-0";

/// It has counted `1 << id` for each rover, and played run 1.
fn in_the_field() -> Fleet {
    let mut fleet = Fleet::unprovisioned_fence(&["census"]);
    fleet.change_scenario(|it| it.class.period_s = 600);
    fleet.run("provision mesh --out fleet");
    fleet.count_each();
    fleet.play_through(1);
    fleet
}

impl Fleet {
    fn change(&self, line: &str) -> Value {
        crate::common::json(self.dir(), &format!("fleet {line} {VIA}"))
    }

    /// Plays from `next_run` through the first run of a `change`, and sees that every run commits.
    fn see_through(&mut self, next_run: u64, change: &Value) -> u64 {
        let first_run = change["first_run"].as_u64().unwrap();
        assert!(first_run < next_run + 3, "{change}");
        for run in next_run..=first_run {
            if run == first_run {
                self.field_new_hardware(change);
            }
            self.play_through(run);
            assert_eq!(self.result(0, run)["follows"], run - 1, "{change}");
        }
        assert_eq!(self.status(0)["last_commit"]["epoch"], change["epoch"]);
        first_run
    }

    fn field_new_hardware(&mut self, change: &Value) {
        for folder in change["folders"].as_array().unwrap() {
            let folder = folder.as_str().unwrap();
            let id = folder.rsplit('-').next().unwrap().parse().unwrap();
            if self.stations.remove(&id).is_some() {
                self.erase(&format!("fleet/station-{id}"));
            }
            self.rename(folder, &format!("fleet/station-{id}"));
            self.switch_on(id);
        }
        let retired = self.roster(change["out"].as_str().unwrap()).retired;
        for &id in self
            .stations
            .keys()
            .filter(|&&id| !retired.contains(&(id as u16)))
        {
            self.await_epoch(id, change["epoch"].as_u64().unwrap() as u32);
        }
    }

    fn restart_channel_for(&mut self, change: &Value) {
        self.erase("mesh");
        let scenario = self
            .dir()
            .join(change["out"].as_str().unwrap())
            .join("scenario");
        crate::fleet::copy_folder(&scenario, &self.dir().join("mesh"));
        self.start_channel("virtual --patience 2");
        for &id in self.stations.keys() {
            quiet_mesh_testing::wait_until(|| {
                let air = crate::common::run(self.dir(), "steer air status --json").stdout;
                let air: Value = serde_json::from_slice(&air).unwrap_or_default();
                air["absent"]
                    .as_array()
                    .is_some_and(|it| !it.contains(&json!(id)))
            });
        }
    }
}

#[test]
fn a_theft_and_a_replacement_are_in_force_within_three_runs_and_lose_none() {
    let mut fleet = in_the_field();
    fleet.refuses(&format!("fleet stolen fleet 0 {VIA}"), "--via another");
    let run = fleet.see_through(2, &fleet.change("stolen fleet 3"));
    assert_eq!(fleet.result(0, run)["sum"], 255 - 8);
    assert!(fleet.result(3, run).is_null());

    let run = fleet.see_through(run + 1, &fleet.change(&format!("stolen fleet {ROVERS}")));
    assert_eq!(fleet.result(0, run)["relays_down"], json!([]));
    let run = fleet.see_through(run + 1, &fleet.change("replace fleet 3"));
    let run = fleet.see_through(run + 1, &fleet.change("replace fleet 5"));
    fleet.play_through(run + 2);
    assert_eq!(fleet.result(5, run + 2)["sum"], 255);
}

#[test]
fn rovers_are_added_and_the_ground_grows_with_no_run_lost() {
    let mut fleet = in_the_field();
    let (dir, new) = (fleet.dir().to_owned(), fleet.stations.len());
    fs::write(dir.join("new.csv"), "name,x_m,y_m\nAda,300,5\nBo,1300,0\n").unwrap();
    let change = fleet.change("add fleet new.csv");
    fleet.refuses(&format!("fleet add fleet new.csv {VIA}"), "already");
    fleet.restart_channel_for(&change);
    let run = fleet.see_through(2, &change);
    fleet.run(&format!("submit fleet/station-{} --add 1000", new + 1));
    fleet.play_through(run + 2);
    assert_eq!(fleet.result(new, run + 2)["count"], ROVERS + 1);

    fs::write(dir.join("ground.csv"), "x_m,y_m\n0,0\n700,0\n1400,0\n").unwrap();
    let change = fleet.change("move fleet --ground ground.csv");
    fleet.restart_channel_for(&change);
    let run = fleet.see_through(run + 3, &change);
    fleet.play_through(run + 2);
    assert_eq!(fleet.result(0, run + 2)["sum"], 1255);

    let relay = fleet.scenario().stations[new + 2].place;
    let survey = format!(
        "id,x_m,y_m\n{},{},{}\n",
        new + 2,
        relay.x_m + 2.0,
        relay.y_m
    );
    fs::write(dir.join("built.csv"), survey).unwrap();
    let run = fleet.see_through(run + 3, &fleet.change("move fleet --built built.csv"));
    assert_eq!(fleet.result(0, run)["sum"], 1255);
}

#[test]
fn a_theft_does_not_bring_a_planned_season_forward() {
    let mut fleet = in_the_field();
    fleet.make("season", "fleet", 12, &format!("{AIR} --new-season"));
    fleet.give([0], "season");
    fleet.refuses(&format!("fleet replace fleet 3 {VIA}"), "waits for run 12");
    let change = fleet.change("stolen fleet 3");
    assert!(change["crew"].to_string().contains("epoch-3"), "{change}");
    fleet.give([0], "fleet/epoch-3");
    let run = fleet.see_through(2, &change);
    fleet.play(run + 1..=13);
    assert_eq!(fleet.result(0, 11)["sum"], 255 - 8);
    let result = fleet.result(0, 13);
    assert_eq!([&result["count"], &result["season_sum"]], [ROVERS - 1, 0]);
}

#[test]
fn two_changes_between_two_runs_take_effect_together() {
    let mut fleet = in_the_field();
    let mut replacement = fleet.change("replace fleet 5");
    let mut theft = fleet.change("stolen fleet 3");
    theft["folders"] = replacement["folders"].take();
    let run = fleet.see_through(2, &theft);
    fleet.play_through(run + 2);
    assert_eq!(fleet.result(5, run + 2)["sum"], 255 - 8);
}
