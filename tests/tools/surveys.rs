//! The survey of a fence as built, as a crew brings it back.

use std::iter::zip;
use std::os::unix::fs::MetadataExt;

use quiet_mesh_core::{Place, Role};
use serde_json::json;

use crate::common::{Scratch, json, printed};
use crate::{items, number};

const BUILT: &str = "plan planned --runs 0 --built built.csv";

impl Scratch {
    /// Saves the crew's survey, and returns the command that takes it.
    fn survey(&self, sheet: impl AsRef<str>) -> &'static str {
        self.write("built.csv", sheet.as_ref());
        BUILT
    }

    /// Saves a survey in which relays stand so far north of their planned places.
    fn survey_astray(&self, relays: &[(usize, f64)]) {
        let (places, mut sheet) = (self.load("planned").positions(), "id,x_m,y_m\n".to_owned());
        for &(id, north_m) in relays {
            sheet += &format!("{id},{},{}\n", places[id].x_m, places[id].y_m + north_m);
        }
        self.survey(sheet);
    }

    /// The listener nearest the middle of the planned floor, which the fence cannot spare.
    fn middle_listener(&self) -> usize {
        let stations = self.load("planned").stations;
        let listeners = (0..stations.len()).filter(|&it| stations[it].colour.is_some());
        (listeners.min_by_key(|&it| stations[it].place.y_m.abs() as u64)).unwrap()
    }
}

#[test]
fn a_crew_gets_its_walk_and_brings_back_a_survey() {
    let folder = &Scratch::planned("--fence sides");
    let plan = folder.parse("planned/plan.json");
    for file in folder.join("planned").read_dir().unwrap() {
        assert_eq!(file.unwrap().metadata().unwrap().mode() & 0o077, 0);
    }
    let planned = folder.load("planned");
    assert_eq!(plan["class"]["stations"], planned.stations.len());
    for format in ["csv", "gpx", "geojson"] {
        let command =
            format!("plan planned --runs 0 --built planned/relays.{format} --out {format}");
        folder.says(&command, &["No relay has to be moved or added"]);
        let mut pairs = zip(folder.load(format).positions(), planned.positions());
        assert!(pairs.all(|(built, meant)| built.distance(meant) < 0.01));
    }

    // One relay is 3 m out, which is within the tolerance, and another 400 m along its row.
    let far = folder.middle_listener();
    folder.survey_astray(&[(30, 3.0), (far, 400.0)]);
    let built = folder.plan("planned --built built.csv --out built");
    let [back] = items(&built["crew"]["moves"]) else {
        panic!("one relay to move: {}", built["crew"]);
    };
    assert_eq!(back["id"], far);
    assert_eq!(back["to"]["y_m"], planned.stations[far].place.y_m);
    assert!((46.0..46.012).contains(&number(&back["to"]["lat"])));
    let [meant, stands] = ["planned", "built"].map(|it| folder.load(it).stations[far].place);
    // Stations must be told where it really stands.
    assert!((meant.distance(stands) - 400.0).abs() < 0.01);

    folder.survey("id,x_m,y_m\n3,0,0");
    folder.refuses("plan planned --built built.csv", "is not in the fence");
}

#[test]
fn the_next_survey_is_held_to_where_a_relay_was_sent() {
    let folder = &Scratch::planned("--fence sides");
    let far = folder.middle_listener();
    let moves = |from: &str, north_m: f64, out: &str| {
        folder.survey_astray(&[(far, north_m)]);
        folder.plan(format!("{from} --built built.csv --out {out}"))["crew"]["moves"].take()
    };
    let back = moves("planned", 400.0, "astray");
    assert_eq!(back[0]["id"], far);
    assert_eq!(moves("astray", 0.0, "mended"), json!([]));
    assert_eq!(moves("astray", 400.0, "left"), back);
}

#[test]
fn an_errand_outlasts_a_plan_between_two_surveys() {
    let folder = &Scratch::planned("--fence sides");
    let far = folder.middle_listener();
    folder.survey_astray(&[(far, 400.0)]);
    folder.plan("planned --built built.csv --out astray");
    folder.plan("astray --period 300 --out again");
    folder.plan("again --out later");
    for plan in ["again", "later"] {
        let crew = &folder.plan(format!("{plan} --built built.csv"))["crew"];
        assert_eq!(crew["moves"][0]["id"], far, "the errand is forgotten");
    }
    folder.plan("again --fence sides --out afresh");
    assert!(!folder.read("afresh/plan.json").contains("earlier_moves"));
}

#[test]
fn a_missing_relay_is_asked_for_and_taken() {
    let folder = &Scratch::planned("--fence floor");
    let mut scenario = folder.load("planned");
    let middle = Place::default();
    for relay in scenario.stations.iter_mut().filter(|it| it.is_in_fence()) {
        if relay.place.distance(middle) < 240.0 && relay.place.x_m.abs() < 50.0 {
            relay.role = Role::Retired;
        }
    }
    scenario.save(folder.join("gappy")).unwrap();
    folder.survey("id,x_m,y_m,fence\n");
    let gappy = folder.plan("gappy --built built.csv");
    assert!(number(&gappy["fence"]["served_share"]) < 0.95);

    let mut sheet = folder.read("built.csv");
    for it in items(&gappy["crew"]["additions"]) {
        let (to, duty) = (&it["to"], &it["duty"]);
        sheet += &format!("new,{},{},{duty}\n", to["x_m"], to["y_m"]);
    }
    folder.survey(sheet);
    let mended = folder.plan("gappy --built built.csv");
    assert_eq!(mended["fence"]["served_share"], 1.0);
    assert_eq!(mended["crew"]["additions"], json!([]));
}

/// The crew's sheet with one cell of its tenth relay moved on by `by`, and that relay's id.
fn sheet_with(folder: &Scratch, heading: &str, by: f64) -> usize {
    let moved = |row, old: f64| (if row == 10 { old + by } else { old }).to_string();
    folder.edit(["planned/relays.csv", "built.csv"], heading, moved);
    planned_degrees(folder)[9].0.into()
}

/// Each relay's id, latitude and longitude as planned.
fn planned_degrees(folder: &Scratch) -> Vec<(u16, f64, f64)> {
    let planned = folder.load("planned");
    let stops = planned.walking_order().into_iter();
    let located = stops.map(|(id, stop)| (id, planned.locate(stop.place)));
    Vec::from_iter(located.map(|(id, at)| (id, at.lat.unwrap(), at.lon.unwrap())))
}

#[test]
fn a_survey_s_correction_is_never_dropped_for_a_stale_column() {
    let folder = &Scratch::planned("--fence sides");
    sheet_with(folder, "x_m", 2.0);
    folder.refuses(
        BUILT,
        "line 11, `lat`: this position and that in `x_m`, `y_m` disagree by 2.0 m",
    );

    let id = sheet_with(folder, "lat", 0.00003);
    printed(folder, &format!("{BUILT} --out built"));
    let [meant, stands] = ["planned", "built"].map(|it| folder.load(it).stations[id].place);
    assert_eq!((10.0 * (stands.y_m - meant.y_m)).round(), 33.0);

    for property in ["x_m", "lat"] {
        let mut layer = folder.parse("planned/relays.geojson");
        let cell = &mut layer["features"][3]["properties"][property];
        *cell = json!(cell.as_f64().unwrap() + if property == "lat" { 0.001 } else { 9.0 });
        folder.write("built.geojson", &layer.to_string());
        folder.refuses("plan planned --runs 0 --built built.geojson", "disagree");
    }
    folder.survey("id,name,x_m,y_m\n40,41,0,0");
    folder.refuses(BUILT, "are different relays");
    folder.survey("id,x_m,y_m\n40,544000,4150000");
    folder.refuses(BUILT, "from the whole fleet");
}

#[test]
fn a_survey_whose_last_digit_is_beyond_its_bound_is_refused() {
    let folder = &Scratch::planned("--fence sides");
    let relays = planned_degrees(folder);
    let save = |north: usize, east: usize| {
        let row = |(id, lat, lon): &(u16, f64, f64)| format!("{id},{lat:.north$},{lon:.east$}\n");
        let rows = String::from_iter(relays.iter().map(row));
        folder.survey(format!("id,lat,lon\n{rows}"))
    };
    save(7, 4);
    folder.refuses(&format!("{BUILT} --survey-error 1"), "so few decimals");
    folder.refuses(save(4, 4), "so few decimals");
    save(5, 5);
    folder.refuses(&format!("{BUILT} --survey-error 0.5"), "so few decimals");
    printed(folder, BUILT);
}

#[test]
fn more_digits_do_not_mend_a_survey_that_was_rounded() {
    let folder = &Scratch::planned("--fence sides");
    let relays = planned_degrees(folder);
    let save = |step: f64, decimals: usize, count: usize| {
        let round = |degrees: f64| (degrees / step).round() * step;
        let row = |&(id, lat, lon): &(u16, f64, f64)| {
            format!("{id},{:.decimals$},{:.decimals$}\n", round(lat), round(lon))
        };
        let rows = String::from_iter(relays.iter().take(count).map(row));
        folder.survey(format!("id,lat,lon\n{rows}"))
    };
    let (second, all) = (1.0 / 3600.0, relays.len());
    for (step, decimals, count) in [(1e-4, 5, all), (1e-4, 15, 2), (second, 6, all)] {
        folder.refuses(save(step, decimals, count), "so few decimals");
    }
    for (step, decimals, count) in [(1e-5, 7, all), (1e-7, 7, 1), (second / 10.0, 7, all)] {
        printed(folder, save(step, decimals, count));
    }
}

#[test]
fn one_rounded_row_is_found_among_fine_ones() {
    let folder = &Scratch::planned("--fence sides");
    let relays = planned_degrees(folder);
    let ((id, lat, lon), others) = relays.split_first().unwrap();
    let row = |(id, lat, lon): &(u16, f64, f64)| format!("{id},{lat:.7},{lon:.7}\n");
    let fine = String::from_iter(others.iter().map(row));
    let padded = format!("{lat:.4}000,{lon:.4}000");
    let save = |others, typed| folder.survey(format!("id,lat,lon\n{others}{id},{typed}"));
    for typed in [format!("{lat:.3},{lon:.3}"), padded.clone()] {
        folder.refuses(save(&fine, typed), "so few decimals");
    }
    // Among rows with five decimals, those zeros are luck.
    let round = |degrees: f64| (degrees * 1e5).round() / 1e5;
    let fair = others.iter().map(|it| (it.0, round(it.1), round(it.2)));
    let fair = String::from_iter(fair.map(|it| row(&it)));
    printed(folder, save(&fair, padded));
}

#[test]
fn a_fix_that_its_receiver_doubted_is_no_survey() {
    let folder = &Scratch::planned("--fence sides");
    let (id, lat, lon) = planned_degrees(folder)[0];
    for (tag, poor, good) in [
        ("fix", "none", "3d"),
        ("fix", "2d", "dgps"),
        ("sat", "3", "9"),
        ("hdop", "14.5", "1.2"),
        ("accuracy", "12", "2.5"),
    ] {
        for value in [poor, good] {
            let element = match tag {
                "accuracy" => format!("<extensions><{tag}>{value}</{tag}></extensions>"),
                _ => format!("<{tag}>{value}</{tag}>"),
            };
            let point = format!(r#"<wpt lat="{lat}" lon="{lon}"><name>{id}</name>{element}</wpt>"#);
            folder.write("built.gpx", &format!("<gpx>{point}</gpx>"));
            folder.survey(format!("id,lat,lon,{tag}\n{id},{lat},{lon},{value}"));
            for file in ["built.gpx", "built.csv"] {
                let built = format!("plan planned --runs 0 --built {file}");
                match value == poor {
                    true => folder.refuses(&built, "survey this relay again"),
                    false => drop(printed(folder, &built)),
                }
            }
        }
    }
}

#[test]
fn a_receiver_s_doubt_is_read_under_its_own_headings_and_units() {
    let folder = &Scratch::planned("--fence sides");
    let (id, lat, lon) = planned_degrees(folder)[0];
    let notes = [
        ("Lateral RMS", "18.4", "0.014"),
        ("ESRIGNSS_H_RMS", "34", "1.2"),
        ("Horz_Prec", "31", "0.8"),
        ("osmand_accuracy", "48", "3"),
        ("Accuracy", "±45m", "±12 ft"),
        ("Accuracy", "9 m", "90 cm"),
        ("accuracy", "45 m (95%)", "1.2 m (95%)"),
        ("accuracy", "CEP95: 45 m", "CEP95: 120 cm at 95 %"),
        ("accuracy", "3-45 m", "2-12 ft"),
        ("accuracy", "4.5E+01", "9.5e-01"),
        ("hAcc (mm)", "30000", "1200"),
        ("Satellites in Use", "2", "12"),
        ("Max_PDOP", "22", "6"),
        ("GPS Fix Type", "2D/DGPS", "3D/DGPS"),
        ("Solution status", "Dead reckoning", "FIX"),
        ("Fix quality", "6", "4"),
        ("Error (m)", "45", "2"),
        ("H. Acc", "45", "2"),
        ("Position uncertainty", "0.2 km", "3 metres"),
        ("accuracy (cm)", "45 metres", "45"),
        ("accuracy", "poor", "good"),
        ("accuracy", "error45", "R95 2"),
        ("sdn(m)", "12.5", "0.01"),
        ("Std Dev", "19", "0.4"),
        ("2DRMS", "30", "3"),
        ("CEP", "30", "2"),
        ("GDOP", "25", "2.5"),
        ("numSV", "3", "14"),
        ("Quality", "No fix", "RTK fixed"),
        ("fix", "GPS 2D", "GPS 3D"),
        ("fix", "no GPS signal", "autonomous"),
        ("Solution", "DR", "3D+DR"),
        ("Fix type", "Network", "Network RTK"),
        ("GPS status", "V", "A"),
        ("GPS mode", "1", "3"),
        ("Quality", "6", "4"),
        ("provider", "network", "gps"),
        ("Vertical Accuracy (m)", "", "40"),
        ("Fix time", "", "0"),
    ];
    let save = |headings: &str, cells: &str| {
        folder.survey(format!("id,lat,lon,{headings}\n{id},{lat},{lon},{cells}"))
    };
    for (heading, poor, _) in notes.into_iter().filter(|it| !it.1.is_empty()) {
        folder.refuses(save(heading, poor), "survey this relay again");
    }
    let [headings, good] = [notes.map(|it| it.0), notes.map(|it| it.2)].map(|it| it.join(","));
    printed(folder, save(&headings, &good));
}

#[test]
fn the_crew_s_waypoints_come_back_through_a_map_program() {
    let folder = &Scratch::planned("--fence sides");
    let row = |(id, lat, lon)| {
        format!(
            "{lon},{lat},1204.5,2027/01/08 10:00,{id},6,\"Stop 1: a listener, within 5 m\",,Flag,,3d,8,0.9\n"
        )
    };
    let rows = String::from_iter(planned_degrees(folder).into_iter().map(row));
    // As GDAL heads its coordinates, and as a shapefile cuts `tolerance_m` short.
    let header = "X,Y,ele,time,name,tolerance_,desc,src,sym,type,fix,sat,hdop";
    folder.survey(format!("{header}\n{rows}"));
    folder.says(BUILT, &["No relay has to be moved"]);
}

#[test]
fn degrees_that_a_spreadsheet_has_rounded_move_no_relay() {
    let folder = &Scratch::planned("--fence sides");
    let planned = folder.load("planned").stations;
    for (east_m, full_rows) in [(0.0, 0), (2.0, 0), (0.0, 1)] {
        let id = sheet_with(folder, "x_m", east_m);
        let rounded = |row, degrees: f64| match row > full_rows {
            true => format!("{degrees:.4}"),
            false => degrees.to_string(),
        };
        folder.edit(["built.csv"; 2], "lat", rounded);
        folder.edit(["built.csv"; 2], "lon", rounded);
        let out = format!("built-{east_m}-{full_rows}");
        folder.plan(format!("planned --built built.csv --out {out}"));
        let built = folder.load(&out).stations;
        for (other, (meant, stands)) in planned.iter().zip(built).enumerate() {
            let moved_m = if other == id { east_m } else { 0.0 };
            let off_m = meant.place.distance(stands.place);
            assert!((off_m - moved_m).abs() < 0.01, "{other}");
        }
    }
}

#[test]
fn a_fence_that_is_built_in_pieces_still_gets_its_errands() {
    let folder = &Scratch::planned("--fence sides");
    let id = sheet_with(folder, "lon", 0.05);
    let report = json(folder, BUILT);
    assert_eq!(report["crew"]["moves"][0]["id"], id);
    assert_eq!(report["fence"]["served_share"], 0.0);
    folder.refuses(&format!("{BUILT} --out fleet"), "nothing is written");
    assert!(!folder.join("fleet").exists());
}

#[test]
fn only_what_is_called_new_joins_the_fence_and_only_once() {
    let folder = &Scratch::planned("--fence sides");
    let next_id = folder.parse("planned/plan.json")["class"]["stations"].clone();
    for landmark in ["Newt Spring", "New Camp"] {
        folder.survey(format!("name,x_m,y_m\n{landmark},0,9"));
        folder.refuses("plan planned --built built.csv", "is not in the fence");
    }
    folder.survey("name,x_m,y_m\nNEW 01,0,9");
    let report = folder.plan("planned --built built.csv --out built");
    assert_eq!(report["crew"]["enrolled"][0]["id"], next_id);
    let taken = format!("relay {next_id} stands here already");
    folder.refuses("plan built --built built.csv", &taken);
}

#[test]
fn a_survey_is_taken_to_be_as_rough_as_a_fix_unless_its_error_is_stated() {
    let folder = &Scratch::planned("--fence sides");
    let error_m = |from: &str, options: &str, out: &str| {
        let built = format!("--built planned/relays.gpx --out {out} {options}");
        folder.plan(format!("{from} {built}"));
        folder.load(out).design().survey_m
    };
    assert_eq!(error_m("planned", "", "rough"), 5.0);
    assert_eq!(error_m("planned", "--survey-error 0", "exact"), 0.0);
    assert_eq!(error_m("exact", "", "again"), 0.0);
}

#[test]
fn a_receiver_s_own_ids_are_not_taken_for_the_relays() {
    let folder = &Scratch::planned("");
    let planned = folder.load("planned");
    let relays = planned.ids_of(Role::Relay);
    let sheet = |headings: &str, cells: &dyn Fn(usize) -> String, count: usize| {
        let rows = relays.iter().take(count).enumerate().map(|(nth, &id)| {
            let Place { x_m, y_m } = planned.station(id).place;
            format!("{id},{},{y_m},{}\n", x_m + 1.0, cells(nth))
        });
        format!("Name,x_m,y_m,{headings}\n{}", String::from_iter(rows))
    };
    // The source of the corrections has the number of the last relay.
    let (all, source) = (relays.len(), relays[relays.len() - 1]);
    let sheets = [
        sheet("Correction Age,Station ID", &|_| "3,133".into(), all),
        sheet("Correction Age,Station ID", &|_| format!("3,{source}"), 1),
        sheet("Station", &|it| ["", "0", "7"][it % 3].into(), all),
        sheet("Rover ID", &|_| source.to_string(), all),
        sheet("ID", &|it| (it + 1).to_string(), all),
    ];
    for (nth, sheet) in sheets.iter().enumerate() {
        printed(folder, &format!("{} --out {nth}", folder.survey(sheet)));
        let [built, meant] =
            [&folder.load(&nth.to_string()), &planned].map(|it| it.station(relays[0]).place);
        assert!((built.x_m - meant.x_m - 1.0).abs() < 0.01, "{sheet}");
    }
    let nameless = sheets[0].replace("Name", "notes");
    folder.refuses(folder.survey(nameless), "the column `id` is missing");
    let unknown = "Station ID,x_m,y_m\n900,0,0\n";
    folder.refuses(folder.survey(unknown), "\"Station ID\" as `id`");
}

#[test]
fn nor_for_the_rovers_unless_nothing_else_tells_a_track_s_rows_apart() {
    let folder = &Scratch::new();
    let rows = String::from_iter((0..6).map(|it| format!("R{it},133,{},0\n", 50 * it)));
    let line = "plan rovers.csv --range 250 --fence none --runs 0 --out planned";
    folder.write("rovers.csv", &format!("notes,Station ID,x_m,y_m\n{rows}"));
    folder.refuses(line, "is a duplicate");
    folder.write("rovers.csv", &format!("Name,Station ID,x_m,y_m\n{rows}"));
    printed(folder, line);
    assert_eq!(
        folder.load("planned").station(5).name.as_deref(),
        Some("R5")
    );
}
