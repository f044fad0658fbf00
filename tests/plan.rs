//! `generate` and `plan`, as an operator runs them.

mod common;

use std::fs;

use common::{assert_refused, json, printed};
use tempfile::tempdir;

#[test]
fn a_sound_mesh_commits_and_one_without_a_quorum_does_not() {
    let folder = tempdir().unwrap();
    let folder = folder.path();
    printed(folder, "generate basin --stations 60 --out basin");
    let sound = json(folder, "plan basin --runs 4");
    assert_eq!(
        (&sound["down"], &sound["commits"]["committed"]),
        (&3.into(), &4.into())
    );
    assert_eq!(sound["commits"]["member_share"], 1.0);
    assert_eq!(sound["fits_radio"], true);
    let duty = sound["schedules"][0]["duty"]["transmit_share"]
        .as_f64()
        .unwrap();
    assert!((duty - 0.5).abs() < 0.03);

    let halved = json(folder, "plan basin --runs 4 --down 1");
    assert_eq!(halved["commits"]["committed"], 0);
    assert_eq!(halved["splits"]["quorum_share"], 0.0);
    let shattered = json(folder, "plan basin --runs 2 --range 40");
    assert_eq!(shattered["commits"]["committed"], 0);
    assert!(shattered["outside_class"].to_string().contains("min_cut"));
    assert!(
        printed(folder, "plan basin --runs 0 --radio lora").contains("does not fit the period")
    );
}

#[test]
fn a_survey_in_degrees_becomes_a_scenario_that_covers_its_area() {
    let folder = tempdir().unwrap();
    let folder = folder.path();
    let rows = (0..30).map(|at| format!("R{at};46,{:04};7,0\r\n", at * 4));
    fs::write(
        folder.join("fleet.csv"),
        "Name;Latitude;Longitude\r\n".to_owned() + &rows.collect::<String>(),
    )
    .unwrap();
    let polygon = "[[[6.99, 46.0], [7.0, 46.0], [7.0, 46.01], [6.99, 46.01], [6.99, 46.0]]]";
    let area = format!(
        r#"{{"features": [{{"geometry": {{"type": "Polygon", "coordinates": {polygon}}}}}]}}"#
    );
    fs::write(folder.join("area.geojson"), area).unwrap();

    let plan = json(
        folder,
        "plan fleet.csv --range 250 --runs 0 --area area.geojson --out planned",
    );
    assert_eq!(
        (&plan["mesh"]["diameter"], &plan["mesh"]["min_cut"]),
        (&6.into(), &5.into())
    );
    let decoys = plan["area"]["decoys"].as_array().unwrap();
    assert!(!decoys.is_empty() && plan["class"]["stations"] == 30 + decoys.len());
    assert!(
        decoys
            .iter()
            .all(|it| (6.989..7.001).contains(&it["lon"].as_f64().unwrap()))
    );
    let same = json(
        folder,
        "plan fleet.csv --range 250 --runs 0 --rectangle 6.99,46,7,46.01",
    );
    assert_eq!(same["area"], plan["area"]);
    let again = json(folder, "plan planned --runs 0");
    assert_eq!(
        (&again["class"], &again["mesh"]),
        (&plan["class"], &plan["mesh"])
    );
    let map = fs::read_to_string(folder.join("planned/map.svg")).unwrap();
    assert_eq!(map.matches("data-station").count(), 30 + decoys.len());
}

#[test]
fn posts_that_learn_something_are_named() {
    let folder = tempdir().unwrap();
    let folder = folder.path();
    printed(folder, "generate ladder --stations 60 --out line");
    let hidden = json(folder, "plan line --runs 0");
    assert_eq!(
        hidden["exposure"]["overlapping_posts"],
        serde_json::json!([])
    );
    fs::write(
        folder.join("line/posts.csv"),
        "id,x_m,y_m\n1,-240,0\n2,500,0\n3,700,0\n4,1500,0\n5,1500,900",
    )
    .unwrap();
    let expected = serde_json::json!({"posts": 5, "silent_posts": [5], "fragile_posts": [1], "overlapping_posts": [2, 3],
        "defence": {"kind": "unplanned"}, "stray_stations": []});
    assert_eq!(json(folder, "plan line --runs 0")["exposure"], expected);
}

#[test]
fn nothing_of_the_user_s_is_overwritten() {
    let folder = tempdir().unwrap();
    let folder = folder.path();
    printed(folder, "generate canyon --stations 20 --out canyon");
    assert_refused(folder, "generate basin --out canyon", "not empty");
    assert_refused(folder, "plan canyon --out canyon", "not an empty folder");
    assert_refused(
        folder,
        "plan canyon --map canyon/stations.csv",
        "is not a map",
    );
    assert_refused(folder, "plan canyon/stations.csv", "--range is needed");
    for _ in 0..2 {
        printed(folder, "plan canyon --runs 0 --map map.svg");
    }
}

#[test]
fn planned_places_save_battery_and_silence_strays() {
    let folder = tempdir().unwrap();
    let folder = folder.path();
    printed(
        folder,
        "generate canyon --stations 800 --planned 50 --out canyon",
    );
    let plan = json(folder, "plan canyon --runs 0");
    let joules = |nth: usize| plan["schedules"][nth]["cost"]["joules"].as_f64().unwrap();
    assert_eq!(
        (
            &plan["schedules"][0]["planned"],
            &plan["schedules"][1]["planned"]
        ),
        (&true.into(), &false.into())
    );
    assert!(joules(0) < joules(1) / 3.0);
    assert_eq!(plan["exposure"]["defence"]["kind"], "backbone");
    assert!(
        printed(folder, "plan canyon --runs 0 --drift 40")
            .contains("too far from their planned places")
    );
}
