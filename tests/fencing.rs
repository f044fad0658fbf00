//! A fence from the first plan to the survey as built, as an operator and a crew handle it.

mod common;

use std::iter::zip;
use std::os::unix::fs::MetadataExt;

use common::{Scratch, json, printed};
use quiet_mesh_core::{Place, Role, ScheduleKind};
use quiet_mesh_scenario::Scenario;
use serde_json::{Value, json};

const BUILT: &str = "plan planned --runs 0 --built built.csv";

/// What an operator and a crew do in their folder.
impl Scratch {
    /// Thirty rovers in degrees, along a kilometre of meridian, planned into `planned`.
    fn planned(options: &str) -> Self {
        let (folder, mut sheet) = (Scratch::new(), "Name;Latitude;Longitude\r\n".to_owned());
        sheet.extend((0..30).map(|at| format!("R{at};46,{:04};7,0\r\n", at * 4)));
        folder.write("fleet.csv", &sheet);
        folder.plan(format!("fleet.csv --range 250 --out planned {options}"));
        folder
    }

    /// The report of a plan that plays no run.
    #[track_caller]
    fn plan(&self, line: impl AsRef<str>) -> Value {
        json(self, &format!("plan --runs 0 {}", line.as_ref().trim()))
    }

    fn generate(&self, options: impl AsRef<str>) {
        printed(self, &format!("generate canyon {}", options.as_ref()));
    }

    fn parse(&self, file: &str) -> Value {
        serde_json::from_str(&self.read(file)).unwrap()
    }

    fn load(&self, name: &str) -> Scenario {
        Scenario::load(self.join(name)).unwrap()
    }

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
fn the_fence_is_the_default_and_does_not_follow_the_rovers() {
    let folder = &Scratch::new();
    let canyon = |options| folder.generate(format!("--stations 60 --winding {options}"));
    canyon("--moves 1 --fence none --out bare");
    canyon("--moves 1 --camps 40 --seed 1 --fence none --out camped");
    folder.plan("camped --refit --out camps");
    let plan = json(folder, "plan bare --runs 4 --refit --out fenced");
    assert_eq!(plan["fence"]["served_share"], 1.0);
    assert_eq!(plan["commits"]["committed"], json!(4));
    let relays = |nth: usize| plan["fences"][nth]["relays"].as_u64().unwrap();
    assert!(relays(0) == plan["fence"]["relays"] && relays(0) > 0 && relays(1) == 0);

    let [fenced, camps] = ["fenced", "camps"].map(|it| folder.load(it));
    assert_eq!(fenced.class.schedule, ScheduleKind::Cells);
    assert_eq!(fenced.fence(), camps.fence());
    assert_eq!(fenced.class, camps.class);
    assert!(camps.strays().is_empty() && !camps.moves.is_empty());

    // `generate` lays the fence that `plan` does.
    canyon("--moves 1 --camps 40 --seed 1 --out drawn");
    let drawn = folder.load("drawn");
    assert_eq!(fenced.fence(), drawn.fence());
    assert_eq!(fenced.class, drawn.class);
    assert!(drawn.strays().is_empty() && !drawn.moves.is_empty());
    for name in ["ground", "posts", "inputs", "faults", "moves"] {
        let [old, new] = ["bare", "fenced"].map(|it| folder.read(&format!("{it}/{name}.csv")));
        assert_eq!(old, new);
    }

    folder.refuses(
        "plan fenced --schedule apertures",
        "--fence none gives it up",
    );
    folder.says(
        "plan fenced --runs 0 --fence none --out alone",
        &["posts can tell"],
    );
    assert!(!folder.load("alone").has_fence());
    printed(folder, "generate basin --stations 100 --out basin");
    let basin = json(folder, "plan basin --fence new --runs 1 --down 0");
    assert_eq!(basin["commits"]["member_share"], 1.0);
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
    let [back] = &built["crew"]["moves"].as_array().unwrap()[..] else {
        panic!("one relay to move: {}", built["crew"]);
    };
    assert_eq!(back["id"], far);
    assert_eq!(back["to"]["y_m"], planned.stations[far].place.y_m);
    assert!((46.0..46.012).contains(&back["to"]["lat"].as_f64().unwrap()));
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
    assert!(gappy["fence"]["served_share"].as_f64().unwrap() < 0.95);

    let mut sheet = folder.read("built.csv");
    for it in gappy["crew"]["additions"].as_array().unwrap() {
        let (to, duty) = (&it["to"], &it["duty"]);
        sheet += &format!("new,{},{},{duty}\n", to["x_m"], to["y_m"]);
    }
    folder.survey(sheet);
    let mended = folder.plan("gappy --built built.csv");
    assert_eq!(mended["fence"]["served_share"], 1.0);
    assert_eq!(mended["crew"]["additions"], json!([]));
}

#[test]
fn a_polygon_is_fenced_round_what_cannot_be_reached_and_a_rover_parks() {
    let layers = Scratch::new();
    let polygon = |option: &str, [w, s, e, n]: [f64; 4]| {
        let ring = [[w, s], [e, s], [e, n], [w, n], [w, s]];
        let shape = json!({"type": "Polygon", "coordinates": [ring]});
        layers.write(&format!("{option}.geojson"), &shape.to_string());
        format!("--{option} {}/{option}.geojson", layers.display())
    };
    let area = polygon("area", [6.995, 45.999, 7.001, 46.012]);
    let cliff = polygon("keep-out", [6.9975, 46.003, 7.02, 46.009]);
    let folder = &Scratch::planned(&format!("{area} {cliff} --park R7"));
    let plan = folder.parse("planned/plan.json");
    assert_eq!(plan["fence"]["parked_rovers"], json!(1));
    assert_eq!(plan["ground"], Value::Null);
    let planned = folder.load("planned");
    assert!(planned.stations[7].is_in_fence() && planned.rovers().len() == 30);
    for (_, stop) in planned.walking_order() {
        let at = planned.locate(stop.place);
        assert!(at.lon.unwrap() < 6.9975 || !(46.003..46.009).contains(&at.lat.unwrap()));
    }
    // No listener can stand near the floor's edge there, so that is left out, and named.
    assert!((0.7..1.0).contains(&plan["fence"]["served_share"].as_f64().unwrap()));
    for place in plan["fence"]["unserved"].as_array().unwrap() {
        assert!((46.002..46.01).contains(&place["lat"].as_f64().unwrap()));
    }
}

#[test]
fn decoys_are_refused_until_they_are_laid_as_relays() {
    let folder = &Scratch::new();
    let write = |name: &str, text: &str| folder.write(&format!("old/{name}"), text);
    let class =
        "stations = 3\nmax_diameter = 2\nmin_degree = 1\nmax_degree = 4\nschedule = \"apertures\"";
    let settings = format!("range_m = 250\nruns = 1\nfence = \"floor\"\n[class]\n{class}");
    write("scenario.toml", &settings);
    let stations = "id,x_m,y_m,role\n0,0,0,rover\n1,90,0,rover\n2,50,0,decoy";
    write("stations.csv", stations);
    write("ground.csv", "x_m,y_m,width_m\n0,0,100\n500,0,100");
    folder.refuses("simulate old --out played", "quiet-mesh plan old --out NEW");
    let plan = folder.plan("old --out new");
    assert_eq!(plan["crew"]["moves"][0]["id"], 2);
    assert_eq!(folder.load("new").stations[2].role, Role::Relay);
}

#[test]
fn a_rover_needs_no_fix() {
    let folder = &Scratch::new();
    folder.generate("--stations 20 --faults 0 --out a");
    let settings = folder.read("a/scenario.toml") + "\n[impairments]\nposition_error_m = 900.0\n";
    folder.write("a/scenario.toml", &settings);
    folder.plan("a --fix-error 12 --out b");
    assert_eq!(folder.load("a").fence(), folder.load("b").fence());
    folder.says("simulate b --runs 1 --seed 1 --out played", &["count 20"]);
}

/// The crew's sheet with one cell of its tenth relay moved on by `by`, and that relay's id.
fn sheet_with(folder: &Scratch, heading: &str, by: f64) -> usize {
    let sheet = folder.read("planned/relays.csv");
    let cells = |line: &str| Vec::from_iter(line.split(',').map(str::to_owned));
    let mut rows = Vec::from_iter(sheet.lines().map(cells));
    let at = rows[0].iter().position(|it| it == heading).unwrap();
    rows[10][at] = (rows[10][at].parse::<f64>().unwrap() + by).to_string();
    folder.survey(Vec::from_iter(rows.iter().map(|it| it.join(","))).join("\n"));
    rows[10][1].parse().unwrap()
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

/// Each relay's id, latitude and longitude as planned.
fn planned_degrees(folder: &Scratch) -> Vec<(u16, f64, f64)> {
    let planned = folder.load("planned");
    let stops = planned.walking_order().into_iter();
    let located = stops.map(|(id, stop)| (id, planned.locate(stop.place)));
    Vec::from_iter(located.map(|(id, at)| (id, at.lat.unwrap(), at.lon.unwrap())))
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
        ("hAcc (mm)", "30000", "1200"),
        ("Satellites in Use", "2", "12"),
        ("Max_PDOP", "22", "6"),
        ("GPS Fix Type", "2D/DGPS", "3D/DGPS"),
        ("Solution status", "Dead reckoning", "FIX"),
        ("Fix quality", "6", "4"),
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
        let mut sheet = String::new();
        for (nth, line) in folder.read("built.csv").lines().enumerate() {
            let mut cells = Vec::from_iter(line.split(',').map(str::to_owned));
            for cell in cells.iter_mut().rev().take(2).filter(|_| nth > full_rows) {
                *cell = format!("{:.4}", cell.parse::<f64>().unwrap());
            }
            sheet += &(cells.join(",") + "\n");
        }
        folder.survey(sheet);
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
    folder.refuses(
        "plan built --built built.csv",
        &format!("relay {next_id} stands here already"),
    );
}

#[test]
fn a_number_that_is_one_rover_s_id_and_another_s_name_parks_neither() {
    let folder = &Scratch::new();
    folder.write("fleet.csv", "name,x_m,y_m\n2,0,0\n7,150,0\n1,300,0");
    folder.write("ground.csv", "x_m,y_m,width_m\n0,0,100\n400,0,100");
    let park = |rest| format!("plan fleet.csv --range 250 --ground ground.csv --park {rest}");
    folder.refuses(&park("2"), "could be station 0 or station 2");
    folder.refuses(&park("7 --fence none"), "--fence none has none");
    printed(folder, &park("name:2 --runs 0 --out planned"));
    assert!(folder.load("planned").stations[0].is_in_fence());
    folder.survey("id,x_m,y_m,lat,lon\n3,0,0,46,7");
    folder.refuses("plan planned --built built.csv", "degrees cannot be placed");
}

#[test]
fn planning_a_folder_again_keeps_its_polygons_and_its_antennas() {
    let folder = &Scratch::planned("--fence sides --radio lr2021 --antenna 0.6");
    let square = |name: &str, [x, y]: [i32; 2]| {
        let (east, north) = (x + 90, y + 90);
        let corners = format!("x_m,y_m\n{x},{y}\n{east},{y}\n{east},{north}\n{x},{north}");
        folder.write(name, &corners);
    };
    square("camp.csv", [20, 0]);
    square("cliff.csv", [-200, 0]);
    let polygons = "--runs 0 --area camp.csv --keep-out cliff.csv";
    printed(folder, &format!("plan planned {polygons} --out first"));
    square("camp.csv", [20, 300]);
    printed(folder, &format!("plan first {polygons} --out second"));
    folder.plan("second --built second/relays.gpx --out built");
    let built = folder.load("built");
    assert_eq!((built.areas.len(), built.keep_out.len()), (2, 1));
    assert_eq!(built.antenna_m, Some(0.6));
    assert_eq!(built.relays.power_span_db, Some(22.0));

    let span_db = |options: &str, out: &str| {
        folder.plan(format!("built {options} --out {out}"));
        folder.load(out).relays.power_span_db
    };
    assert_eq!(span_db("--antenna 3", "high"), Some(6.0));
    // As 0.3.0 wrote it.
    let file = "built/scenario.toml";
    folder.write(file, &folder.read(file).replace("antenna_m = 0.6\n", ""));
    assert_eq!(span_db("--period 900", "old"), Some(22.0));
    assert_eq!(folder.load("old").antenna_m, Some(0.6));
}

#[test]
fn what_a_plan_cannot_keep_is_named() {
    let folder = &Scratch::planned("--fence sides");
    let warnings = |options: &str| {
        let output = common::run(folder, &format!("plan planned --runs 0 {options}"));
        String::from_utf8(output.stderr).unwrap()
    };
    folder.write("planned/moves.csv", "run,station,x_m,y_m\n1,7,0,0");
    assert!(warnings("--park R7").contains("loses 1 move"));
    folder.write("cliff.csv", "x_m,y_m\n90,-900\n2000,-900\n2000,900\n90,900");
    let built = warnings("--keep-out cliff.csv --built planned/relays.csv");
    assert!(built.contains("stand in a polygon"));
    assert_eq!(warnings("--keep-out cliff.csv"), "");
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
fn a_fence_that_is_planned_and_built_with_the_defaults_is_sturdy() {
    let folder = &Scratch::new();
    let canyon = |options| folder.generate(format!("--stations 60 --winding {options}"));
    canyon("--fence none --out bare");
    folder.plan("bare --out planned");
    let built = folder.plan("planned --built planned/relays.csv");
    let down = &built["fence"]["with_relays_down"][1];
    assert!(down["served_share"].as_f64().unwrap() > 0.99, "{down}");
    assert_eq!(built["crew"]["additions"], json!([]));

    // A fence that stands keeps its places and its bound.
    canyon("--out exact");
    folder.plan("exact --out again");
    assert_eq!(folder.load("again").fence(), folder.load("exact").fence());
}

#[test]
fn each_choice_reaches_the_fence_and_gets_its_price() {
    let folder = &Scratch::new();
    folder.generate("--stations 100 --fence none --out mesh");
    let fence = |options: &str| folder.plan(format!("mesh {options}"))["fence"].take();
    let usual = fence("--fence sides");
    assert_eq!(usual["prices"], json!([]));
    for (options, key, value) in [
        ("--rule plain", "muffle", json!(0)),
        ("--deaf-posts 5.5", "deaf_db", json!(5.5)),
        ("--spares 3", "k", json!(3)),
        ("--relay-range 800", "reach_m", json!(800.0)),
    ] {
        let chosen = fence(&format!("{options} --out {key}"));
        assert_eq!(json!(folder.load(key).fence().unwrap().design)[key], value);
        assert!(
            chosen["relays"].as_u64() > usual["relays"].as_u64(),
            "{options}"
        );
        assert_eq!(chosen["prices"][0]["relays"], usual["relays"], "{options}");
    }
    folder.refuses("plan mesh --reach 400", "must reach 500 m");
    folder.refuses(
        "plan mesh --radio lr2021 --region europe --mast 0",
        "a taller --mast",
    );
}

#[test]
fn a_crew_is_told_what_to_buy_and_where_that_is_legal() {
    let folder = &Scratch::planned("--radio lr2021");
    let plan = folder.parse("planned/plan.json");
    let relays = &plan["fence"]["relays"];
    let parts = folder.read("planned/parts.csv");
    assert!(parts.contains(&format!("{relays},mast of 4.3 m")) && parts.contains("amplifier"));
    assert_eq!(
        folder.read("planned/energy.csv").lines().count() - 1,
        *relays
    );
    let joules = |it: &Value| it["joules_a_run"].as_f64().unwrap();
    let each = Vec::from_iter(plan["energy"].as_array().unwrap().iter().map(joules));
    let mean = each.iter().sum::<f64>() / each.len() as f64;
    assert!((mean - plan["run"]["relay"]["joules"].as_f64().unwrap()).abs() < 0.002);
    let says = |options: &str, words: &str| {
        let text = printed(folder, &format!("plan planned --runs 0 {options}"));
        let text = Vec::from_iter(text.split_whitespace()).join(" ");
        assert!(text.contains(words), "{text}");
    };
    says(
        "--fence new",
        "1500 m from an antenna 4.3 m up at 16.1 dBm, of which an amplifier gives 4.1 dB. That is legal in the United States but not in Europe",
    );
    says(
        "--region europe",
        "974 m from an antenna 4.3 m up at 9.9 dBm, with no amplifier. That is legal in the United States and in Europe",
    );
}

#[test]
fn under_shadowing_no_fence_is_said_to_hide_from_all_posts() {
    let folder = &Scratch::planned("--fence sides");
    let hides = |options| {
        printed(folder, &format!("plan planned --runs 0 {options}")).contains("posts anywhere")
    };
    assert!(hides("--shadowing 0") && !hides("--shadowing 0.15"));
}

#[test]
fn a_fleet_for_adding_powers_counts_on_processes_and_is_provisioned_only_on_request() {
    let folder = &Scratch::new();
    folder.generate("--stations 40 --out usual");
    let learned = ["packet", "software"];
    let plan = "plan usual --channel sinr --shadowing 0.42 --runs 0 --out real";
    folder.says(plan, &learned);
    let settings = folder.read("real/scenario.toml");
    assert!(settings.contains("channel = \"sinr\"") && settings.contains("shadowing = 0.42"));
    let [simulated, played] = ["simulate", "cluster"].map(|it| {
        printed(
            folder,
            &format!("{it} real --runs 2 --seed 1 --tap csv --out {it}"),
        );
        printed(folder, &format!("check {it}"));
        let history = folder.read(&format!("{it}/history.jsonl"));
        assert!(history.contains("\"count\":40"));
        folder.read(&format!("{it}/tap/run-1.csv")).lines().count()
    });
    assert!(simulated > 1_000 && played > 1_000);
    let audit = common::run(folder, "audit real --json --out verdict");
    let report: Value = serde_json::from_slice(&audit.stdout).unwrap();
    assert!(audit.status.code() == Some(1) && report["cause"] == "powers-add");
    assert_eq!(report["software_radio"]["verdict"], "leak");
    folder.refuses("provision real --out fleet", "--unfenced");
    printed(folder, "provision real --unfenced --out fleet");
    printed(folder, "provision usual --out hidden");
    folder.refuses(
        "provision real --after hidden --first-run 9 --out next",
        "--unfenced",
    );
}

#[test]
fn a_crew_s_soundings_reach_the_fence_and_the_stand_in() {
    let folder = &Scratch::planned("--fence new");
    let mut rough = folder.load("planned");
    rough.impairments.shadowing = 0.15;
    let (truth, mut rows) = (rough.fence().unwrap(), "a,b,margin_db\n".to_owned());
    for (a, b) in (0..truth.stations.len() as u16).flat_map(|a| (0..a).map(move |b| (a, b))) {
        if let db @ 0.0.. = quiet_mesh_core::fence::decibels(1_500.0 / truth.path_m(a, b)) {
            rows += &format!("{},{},{db}\n", a + 30, b + 30);
        }
    }
    folder.write("planned/soundings.csv", &rows);
    let plan = json(
        folder,
        "plan planned --built planned/relays.csv --runs 2 --down 0 --out sounded",
    );
    assert_eq!(plan["commits"]["committed"], 2);
    let sounded = folder.load("sounded");
    assert_eq!(sounded.fence().unwrap().soundings, truth.soundings);
    rough.impairments.shadowing = 0.0;
    assert_ne!(sounded.mesh().paths(), rough.mesh().paths());

    folder.write("planned/soundings.csv", "a,b,margin_db\n3,31,9");
    folder.refuses("plan planned", "two stations of the fence");
}
