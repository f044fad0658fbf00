//! A `fleet` command sends no change but the one that it was asked for.

use std::fs;
use std::time::Duration;

use serde_json::json;

use crate::common::run;
use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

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

    // An earlier release kept only that copy.
    fleet.erase("fleet/epoch-1/.as-made");
    fleet.write("fleet/epoch-1/scenario/ground.csv", ELSEWHERE);
    fleet.refuses(&format!("fleet stolen fleet 4 {VIA}"), "has been edited");
    let out = fleet.change("stolen fleet 4 --scenario mesh")["out"].take();
    assert_eq!(
        fleet.ground_of(out.as_str().unwrap()),
        fleet.ground_of("fleet")
    );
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
fn one_given_scenario_does_not_stand_for_a_waiting_epoch_of_another_ground() {
    let fleet = on_apertures();
    fleet.copy("mesh", "first");
    fleet.plan_elsewhere();
    fleet.announce(500, "");
    for epoch in ["fleet", "next"] {
        fleet.erase(&format!("{epoch}/.as-made"));
        fleet.erase(&format!("{epoch}/scenario"));
    }
    let crew = fleet.change("stolen fleet 3 --scenario first")["crew"].to_string();
    assert!(crew.contains("--scenario is another epoch's"), "{crew}");
}

#[test]
fn a_theft_takes_no_retirement_that_is_drafted_in_an_older_folder() {
    let fleet = in_the_field();
    fleet.erase("fleet/.as-made");
    fleet.erase("fleet/scenario");
    let mut edited = fleet.scenario();
    edited.stations[5].role = quiet_mesh_core::Role::Retired;
    edited.save(fleet.dir().join("fleet/scenario")).unwrap();
    fleet.refuses(&format!("fleet stolen fleet 3 {VIA}"), "has been edited");
    let theft = fleet.change("stolen fleet 3 --scenario mesh");
    assert_eq!(theft["changes"]["retired"], json!([3]));
}

#[test]
fn a_later_date_alone_is_no_edit() {
    let fleet = in_the_field();
    fleet.erase("fleet/.as-made");
    let made = fleet.dir().join("fleet/roster.json").metadata().unwrap();
    let copied = made.modified().unwrap() + Duration::from_secs(3600);
    let ground = fs::File::open(fleet.dir().join("fleet/scenario/ground.csv"));
    ground.unwrap().set_modified(copied).unwrap();
    fleet.change("stolen fleet 3");
}

#[test]
fn a_theft_takes_no_ground_of_a_draft() {
    let fleet = on_apertures();
    fleet.plan_elsewhere();
    fleet.make("draft", "fleet", 1, AIR);
    fleet.refuses(&format!("fleet stolen fleet 3 {VIA}"), "the draft");
    fleet.erase("draft");
    fleet.change("stolen fleet 3");
    assert_eq!(fleet.ground_of("fleet/epoch-2"), fleet.ground_of("fleet"));
}

#[test]
fn nor_does_its_advice_bring_a_ground_forward() {
    let fleet = on_apertures();
    fleet.plan_elsewhere();
    fleet.make("hand", "fleet", 500, "");
    fleet.refuses(
        &format!("fleet stolen fleet 3 {VIA}"),
        "fleet/.as-made --after",
    );
    let brings_ground = |scenario| {
        let line = format!("provision {scenario} --after hand --out sooner --first-run 9 {AIR}");
        let told = fleet.run(&line);
        fleet.erase("sooner");
        told.contains("brought forward from run 500: changed: the ground")
    };
    assert_eq!(["mesh", "fleet/.as-made"].map(brings_ground), [true, false]);
}

#[test]
fn that_advice_keeps_the_rows_that_the_waiting_epoch_adds() {
    let fleet = on_apertures();
    fleet.change_scenario(|it| {
        it.stations.extend_from_within(..1);
        it.class.stations += 1;
    });
    fleet.plan_elsewhere();
    fleet.make("hand", "fleet", 500, "");
    let scenario = "hand/scenario-on-old-ground";
    fleet.refuses(&format!("fleet stolen fleet 3 {VIA}"), scenario);
    let after = "--after hand --out sooner --first-run 9 --retire 3";
    fleet.run(&format!("provision {scenario} {after} {AIR}"));
    assert_eq!(fleet.ground_of("sooner"), fleet.ground_of("fleet"));
}

#[test]
fn an_epoch_from_a_stale_scenario_names_the_relays_that_it_puts_back() {
    let fleet = in_the_field();
    let relays = fleet.scenario().fence().unwrap().stations;
    let survey = |count, off_m: f64| {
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
