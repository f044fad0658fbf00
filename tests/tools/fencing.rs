//! The fence that `plan` lays, and the choices that shape it.

use quiet_mesh_core::{Role, ScheduleKind};
use serde_json::{Value, json};

use crate::common::{self, Scratch, json, printed};
use crate::{items, number};

#[test]
fn the_fence_is_the_default_and_does_not_follow_the_rovers() {
    let folder = &Scratch::new();
    let canyon = |options| folder.generate(format!("canyon --stations 60 --winding {options}"));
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

    let unfenced = "plan fenced --schedule apertures";
    folder.refuses(unfenced, "--fence none gives it up");
    let alone = "plan fenced --runs 0 --fence none --out alone";
    folder.says(alone, &["posts can tell"]);
    assert!(!folder.load("alone").has_fence());
    printed(folder, "generate basin --stations 100 --out basin");
    let basin = json(folder, "plan basin --fence new --runs 1 --down 0");
    assert_eq!(basin["commits"]["member_share"], 1.0);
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
    let cliff = polygon("keep-out", [6.9975, 46.003, 7.02, 46.008]);
    let folder = &Scratch::planned(&format!("{area} {cliff} --park R7"));
    let longer = polygon("keep-out", [6.9975, 46.003, 7.02, 46.009]);
    let line = format!("plan fleet.csv --range 250 --runs 0 {area} {longer} --park R7 --out worse");
    folder.refuses(&line, "of the 30 rovers");
    let plan = folder.parse("planned/plan.json");
    assert_eq!(plan["fence"]["parked_rovers"], json!(1));
    assert_eq!(plan["ground"], Value::Null);
    let planned = folder.load("planned");
    assert!(planned.stations[7].is_in_fence() && planned.rovers().len() == 30);
    for (_, stop) in planned.walking_order() {
        let at = planned.locate(stop.place);
        assert!(at.lon.unwrap() < 6.9975 || !(46.003..46.008).contains(&at.lat.unwrap()));
    }
    // No listener can stand near the floor's edge there, so that is left out, and named.
    assert!((0.7..1.0).contains(&number(&plan["fence"]["served_share"])));
    for place in items(&plan["fence"]["unserved"]) {
        assert!((46.002..46.009).contains(&number(&place["lat"])));
    }
}

#[test]
fn the_fence_does_not_show_where_a_parked_rover_stood() {
    let folder = &Scratch::new();
    folder.write("ground.csv", "x_m,y_m,width_m\n0,0,100\n900,0,100");
    let [west, east] = [100, 800].map(|x_m| {
        folder.write(
            "fleet.csv",
            &format!("id,x_m,y_m\n0,{x_m},0\n1,300,0\n2,500,0"),
        );
        folder.plan(format!(
            "fleet.csv --range 250 --ground ground.csv --park 0 --out {x_m}"
        ));
        folder.load(&x_m.to_string()).fence()
    });
    assert!(west == east);
}

#[test]
fn nor_does_the_ground_show_whether_a_rover_stands_at_a_track_s_far_end() {
    let folder = &Scratch::new();
    let bends = String::from_iter((0..11).map(|it| format!("a,{},{}\n", 30 * it, 40 * (it % 2))));
    folder.write(
        "track.csv",
        &format!("line,x_m,y_m\n{bends}b,300,0\nb,2100,0"),
    );
    let [near, far] = [200, 2_000].map(|x_m| {
        folder.write("fleet.csv", &format!("x_m,y_m\n0,0\n100,0\n{x_m},0"));
        let (fleet, track) = (folder.join("fleet.csv"), folder.join("track.csv"));
        let survey = quiet_mesh_scenario::Survey::of_positions(
            &fleet,
            None,
            Some((&track, Some(100.0))),
            250.0,
        );
        survey.unwrap().scenario.ground
    });
    assert_eq!(near, far);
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
    let folder = &Scratch::with(&["canyon --stations 20 --faults 0 --out a"]);
    let settings = folder.read("a/scenario.toml") + "\n[impairments]\nposition_error_m = 900.0\n";
    folder.write("a/scenario.toml", &settings);
    folder.plan("a --out b");
    assert_eq!(folder.load("a").fence(), folder.load("b").fence());
    folder.says("simulate b --runs 1 --seed 1 --out played", &["count 20"]);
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
    folder.write("built.csv", "id,x_m,y_m,lat,lon\n3,0,0,46,7");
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
    // A cliff beside the floor, on a side where the fence has a guard.
    let stations = folder.load("planned").stations;
    let is_east = stations.iter().any(|it| it.place.x_m > 90.0);
    let [near, far] = if is_east { [90, 2000] } else { [-90, -2000] };
    let cliff = format!("x_m,y_m\n{near},-2000\n{far},-2000\n{far},2000\n{near},2000");
    folder.write("cliff.csv", &cliff);
    let built = warnings("--keep-out cliff.csv --built planned/relays.csv");
    assert!(built.contains("stand in a polygon"));
    assert_eq!(warnings("--keep-out cliff.csv"), "");
}

#[test]
fn a_fence_that_is_planned_and_built_with_the_defaults_is_sturdy() {
    let folder = &Scratch::new();
    let canyon = |options| folder.generate(format!("canyon --stations 60 --winding {options}"));
    canyon("--fence none --out bare");
    folder.plan("bare --out planned");
    let built = folder.plan("planned --built planned/relays.csv");
    let down = &built["fence"]["with_relays_down"][1];
    assert!(number(&down["served_share"]) > 0.99, "{down}");
    assert_eq!(built["crew"]["additions"], json!([]));

    // A fence that stands keeps its places and its bound.
    canyon("--out exact");
    folder.plan("exact --out again");
    assert_eq!(folder.load("again").fence(), folder.load("exact").fence());
}

#[test]
fn each_choice_reaches_the_fence_and_gets_its_price() {
    let folder = &Scratch::with(&["canyon --stations 100 --fence none --out mesh"]);
    let fence = |options: &str| folder.plan(format!("mesh {options}"))["fence"].take();
    let usual = fence("--fence sides");
    let dense = fence("--colours 11 --reach 1500 --bears 0.14");
    let [price] = &usual["prices"].as_array().unwrap()[..] else {
        panic!("{usual}");
    };
    assert_eq!(price["choice"], "--colours 11 --reach 1500 --bears 0.14");
    assert!(price["relays"] == dense["relays"] && number(&price["relay_watt_hours"]) > 0.0);
    assert!(
        number(&price["relays"]) > number(&usual["relays"]),
        "{price}"
    );
    for (options, key, value) in [
        ("--rule plain", "muffle", json!(0)),
        ("--deaf-posts 8.5", "deaf_db", json!(8.5)),
        ("--k 0", "k", json!(0)),
        ("--relay-range 800", "reach_m", json!(800.0)),
    ] {
        let chosen = fence(&format!("{options} --out {key}"));
        assert_eq!(json!(folder.load(key).fence().unwrap().design)[key], value);
        let more = number(&chosen["relays"]) - number(&usual["relays"]);
        assert!(more != 0.0 && (more < 0.0) == (key == "k"), "{options}");
        assert_eq!(chosen["prices"][0]["relays"], usual["relays"], "{options}");
    }
    folder.refuses("plan mesh --reach 400", "must reach 500 m");
    let mastless = "plan mesh --radio lr2021 --region europe --mast 0";
    folder.refuses(mastless, "a taller --mast");
}

#[test]
fn a_crew_is_told_what_to_buy_and_where_that_is_legal() {
    let folder = &Scratch::planned("--radio lr2021 --idle-watts 0.5 --days 45 --battery-wh 160");
    let plan = folder.parse("planned/plan.json");
    let relays = &plan["fence"]["relays"];
    let (first, batteries) = (&plan["energy"][0], &plan["batteries"]["stations"]);
    let battery = &batteries[number(&first["id"]) as usize];
    let used_wh = 540.0 + number(&first["season_watt_hours"]) / 2.0;
    assert!((number(&battery["needed_wh"]) - used_wh / 0.8).abs() < 0.002);
    assert_eq!(batteries[0]["lasts_days"], 10.6);
    let lines = |name| folder.read(name).lines().count();
    assert_eq!(
        lines("planned/batteries.csv"),
        lines("planned/stations.csv")
    );
    folder.refuses("plan mesh --days 30", "--idle-watts");
    let parts = folder.read("planned/parts.csv");
    assert!(parts.contains(&format!("{relays},mast of 4.3 m")) && parts.contains("amplifier"));
    let energy = folder.read("planned/energy.csv");
    assert_eq!(energy.lines().count() - 1, *relays);
    let joules = |it: &Value| number(&it["joules_a_run"]);
    let each = Vec::from_iter(items(&plan["energy"]).iter().map(joules));
    let mean = each.iter().sum::<f64>() / each.len() as f64;
    assert!((mean - number(&plan["run"]["relay"]["joules"])).abs() < 0.002);
    let says = |options: &str, words: &str| {
        let text = printed(folder, &format!("plan planned --runs 0 {options}"));
        let text = Vec::from_iter(text.split_whitespace()).join(" ");
        assert!(text.contains(words), "{text}");
    };
    says(
        "--fence new",
        "1945 m from an antenna 4.3 m up that radiates 19.8 dBm (e.i.r.p.), with an amplifier of 14.5 dB, within the limits of the United States but not of Europe",
    );
    says(
        "--region europe",
        "974 m from an antenna 4.3 m up that radiates 9.9 dBm (e.i.r.p.), with an amplifier of 4.6 dB, within the limits of the United States and of Europe",
    );
}

#[test]
fn a_fleet_for_adding_powers_counts_on_processes_and_is_provisioned_only_on_request() {
    let folder = &Scratch::with(&["canyon --stations 40 --out usual"]);
    let learned = ["packet", "software"];
    let plan = "plan usual --channel sinr --shadowing 0.42 --runs 0 --out real";
    folder.says(plan, &learned);
    let settings = folder.read("real/scenario.toml");
    assert!(settings.contains("channel = \"sinr\"") && settings.contains("shadowing = 0.42"));
    let [simulated, played] = ["simulate", "cluster"].map(|it| {
        let line = format!("{it} real --runs 2 --seed 1 --tap csv --out {it}");
        printed(folder, &line);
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
    let next = "provision real --after hidden --first-run 9 --out next";
    folder.refuses(next, "--unfenced");
}

#[test]
fn a_crew_s_soundings_reach_the_fence_and_the_stand_in() {
    let folder = &Scratch::planned("--fence new");
    let mut rough = folder.load("planned");
    rough.impairments.shadowing = 0.15;
    let (truth, mut rows) = (rough.fence().unwrap(), "a,b,margin_db\n".to_owned());
    for (a, b) in (0..truth.stations.len() as u16).flat_map(|a| (0..a).map(move |b| (a, b))) {
        if let db @ 0.0.. =
            quiet_mesh_core::fence::decibels(truth.design.reach_m / truth.path_m(a, b))
        {
            rows += &format!("{},{},{db}\n", a + 30, b + 30);
        }
    }
    folder.write("planned/soundings.csv", &rows);
    let plan = folder.plan("planned --built planned/relays.csv --runs 2 --down 0 --out sounded");
    assert_eq!(plan["commits"]["committed"], 2);
    let sounded = folder.load("sounded");
    assert_eq!(sounded.fence().unwrap().soundings, truth.soundings);
    rough.impairments.shadowing = 0.0;
    assert_ne!(sounded.mesh().paths(), rough.mesh().paths());

    folder.write("planned/soundings.csv", "a,b,margin_db\n3,31,9");
    folder.refuses("plan planned", "two stations of the fence");
}

#[test]
fn the_fence_of_an_area_in_degrees_does_not_follow_the_rovers() {
    let folder = &Scratch::new();
    let area = "lat,lon\n38.5,-109.6\n38.5,-109.585\n38.501,-109.585\n38.501,-109.6\n";
    let settings = "range_m = 250\nruns = 1\n[class]\nstations = 9\nmax_diameter = 9\nmin_degree = 1\nmax_degree = 9\n";
    folder.write("area.csv", area);
    let [west, east] = [("west", -109.6), ("east", -109.59)].map(|(name, from)| {
        let row = |id: i32| format!("{id},38.5005,{:.6}\n", from + 0.0005 * f64::from(id));
        let rovers = format!("id,lat,lon\n{}", String::from_iter((0..9).map(row)));
        folder.write(&format!("{name}/stations.csv"), &rovers);
        folder.write(&format!("{name}/scenario.toml"), settings);
        folder.plan(format!(
            "{name}/stations.csv --range 250 --area area.csv --out {name}-0"
        ));
        folder.plan(format!("{name} --area area.csv --out {name}-1"));
        folder.write(&format!("{name}/areas.csv"), area);
        folder.plan(format!("{name} --out {name}-2"));
        [0, 1, 2]
            .map(|it| folder.load(&format!("{name}-{it}")))
            .map(|it| (it.origin, it.fence()))
    });
    assert!(west == east);
}

#[test]
fn a_fence_that_serves_too_few_of_the_rovers_is_not_written() {
    let folder = &Scratch::new();
    let places = (0..30)
        .map(|it| 50 + 100 * it)
        .chain((0..20).map(|it| 3700 + 15 * it));
    folder.write(
        "rovers.csv",
        &format!(
            "x_m,y_m\n{}",
            String::from_iter(places.map(|it| format!("{it},0\n")))
        ),
    );
    folder.write(
        "ground.csv",
        "line,x_m,y_m,width_m\n0,0,0,100\n0,4000,0,100\n",
    );
    folder.write(
        "marsh.csv",
        "line,x_m,y_m\n0,3450,-500\n0,4500,-500\n0,4500,500\n0,3450,500\n",
    );
    let line = "plan rovers.csv --range 250 --ground ground.csv --keep-out marsh.csv --out planned";
    folder.refuses(line, "20 of the 50 rovers");
    assert!(!folder.join("planned").exists());
}
