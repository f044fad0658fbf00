//! A `fleet` command sends no change but the one that it was asked for.

use std::fs;

use serde_json::json;

use crate::common::run;
use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};
use crate::succession::AIR;

const ELSEWHERE: &str = "line,x_m,y_m,width_m\n0,3000,0,50\n0,3650,0,50\n";

fn on_apertures() -> Fleet {
    let mut fleet = Fleet::provision("apertures");
    fleet.start("virtual");
    fleet
}

impl Fleet {
    fn plan_elsewhere(&self) {
        self.change_scenario(|it| it.stations.iter_mut().for_each(|it| it.place.x_m += 3000.0));
        self.write("mesh/ground.csv", ELSEWHERE);
    }

    fn ground_of(&self, epoch: &str) -> serde_json::Value {
        let site = self.dir.read(&format!("{epoch}/site.json"));
        let ground = serde_json::from_str::<serde_json::Value>(&site).unwrap()["ground"].take();
        assert!(!ground.is_null());
        ground
    }
}

#[test]
fn a_theft_takes_no_edit_of_the_kept_scenario() {
    let fleet = on_apertures();
    fleet.write("fleet/scenario/ground.csv", ELSEWHERE);
    fleet.change("stolen fleet 3");
    assert_eq!(fleet.ground_of("fleet/epoch-1"), fleet.ground_of("fleet"));
}

#[test]
fn no_change_takes_the_edit_of_an_older_folder_s_only_scenario() {
    let fleet = on_apertures();
    fleet.erase("fleet/.as-made");
    fleet.write("fleet/scenario/ground.csv", ELSEWHERE);
    fleet.write("new.csv", "x_m,y_m\n300,5\n");
    fleet.change("add fleet new.csv");
    assert_eq!(fleet.ground_of("fleet/epoch-1"), fleet.ground_of("fleet"));
}

#[test]
fn nor_of_an_older_folder_s_radio_saves_or_fenced_ground() {
    let fleet = in_the_field();
    fleet.erase("fleet/.as-made");
    fleet.erase("fleet/scenario");
    let mut edited = fleet.scenario();
    edited.class.save_ms = 900;
    edited.class.radio.bits_per_s /= 2;
    edited.save(fleet.dir().join("fleet/scenario")).unwrap();
    let shorter = "line,x_m,y_m,width_m\n0,0,0,20\n0,300,0,20\n";
    fleet.write("fleet/scenario/ground.csv", shorter);
    fleet.change("stolen fleet 3");
    let [was, is] = ["fleet", "fleet/epoch-1"].map(|it| fleet.roster(it));
    assert_eq!(
        (is.class.radio, is.class.save_ms),
        (was.class.radio, was.class.save_ms)
    );
    assert!(is.fence == was.fence);
}

#[test]
fn a_theft_takes_no_retirement_that_is_drafted_in_an_older_folder() {
    let fleet = in_the_field();
    fleet.erase("fleet/.as-made");
    fleet.erase("fleet/scenario");
    let mut edited = fleet.scenario();
    edited.stations[5].role = quiet_mesh_core::Role::Retired;
    edited.save(fleet.dir().join("fleet/scenario")).unwrap();
    fleet.write("new.csv", "x_m,y_m\n300,5\n");
    assert_eq!(
        fleet.change("add fleet new.csv --dry-run")["changes"]["retired"],
        json!([])
    );
    let theft = fleet.change("stolen fleet 3");
    assert_eq!(theft["changes"]["retired"], json!([3]));
}

#[test]
fn a_theft_takes_no_ground_of_a_draft() {
    let fleet = on_apertures();
    fleet.plan_elsewhere();
    fleet.make("draft", "fleet", 1, AIR);
    let crew = fleet.change("stolen fleet 3")["crew"].to_string();
    assert!(crew.contains("has none of its changes"), "{crew}");
    assert_eq!(fleet.ground_of("fleet/epoch-2"), fleet.ground_of("fleet"));
}

#[test]
fn an_epoch_from_a_stale_scenario_names_the_relays_that_it_puts_back() {
    let fleet = in_the_field();
    let relays = fleet.scenario().fence().unwrap().stations;
    let mut next_run = 2;
    let mut survey = |count, off_m: f64| {
        let rows = (relays.iter().take(count))
            .map(|it| format!("{},{},{}\n", it.id, it.place().x_m + off_m, it.place().y_m));
        fleet.write(
            "built.csv",
            &format!("id,x_m,y_m\n{}", String::from_iter(rows)),
        );
        let output = run(
            fleet.dir(),
            &format!("fleet move fleet --built built.csv {VIA}"),
        );
        assert!(output.status.success());
        next_run = 1 + fleet.play_until(next_run..40, |_| fleet.status(0)["next_epoch"].is_null());
        String::from_utf8(output.stderr)
            .unwrap()
            .contains("are not listed")
    };
    assert_eq!(
        [survey(2, 0.0), survey(relays.len(), 0.0), survey(1, 5.0)],
        [true, false, false]
    );
    let changes = fleet.make("stale", "fleet/epoch-3", 50, "")["changes"].to_string();
    assert!(
        changes.contains(&format!("relays {} have other places", json!([ROVERS]))),
        "{changes}"
    );
}

#[test]
fn a_fence_keeps_the_travel_that_an_earlier_release_gave_it() {
    let fleet = Fleet::fenced(&["census"]);
    let mut fence = fleet.roster("fleet").fence.unwrap();
    fence.design.travel_m -= 0.125;
    fs::write(
        fleet.dir().join("fleet/fence.json"),
        json!(fence).to_string(),
    )
    .unwrap();
    fleet.make("next", "fleet", 9, &format!("{AIR} --retire 3 --share-air"));
    assert!(fleet.roster("next").fence == Some(fence));
}
