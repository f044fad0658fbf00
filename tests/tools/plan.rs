//! `generate` and `plan`, as an operator runs them.

use serde_json::{Value, json};

use crate::common::{self, Scratch, json};
use crate::{items, number};

#[test]
fn a_sound_mesh_commits_and_one_without_a_quorum_does_not() {
    let folder = &Scratch::with(&["basin --stations 60 --out basin"]);
    let sound = folder.plan("basin --runs 4");
    assert_eq!(sound["down"], 3);
    assert_eq!(sound["commits"]["committed"], 4);
    assert_eq!(sound["commits"]["member_share"], 1.0);
    assert_eq!(sound["fits_radio"], true);
    let seconds = |key: &str| sound.pointer(key).unwrap().as_f64().unwrap();
    let duty = seconds("/run/rover/transmit_seconds") / seconds("/air_seconds");
    assert!((duty - 0.5).abs() < 0.03);

    let halved = folder.plan("basin --runs 4 --down 1");
    assert_eq!(halved["commits"]["committed"], 0);
    assert_eq!(halved["splits"]["quorum_share"], 0.0);
    let shattered = folder.plan("basin --runs 2 --range 40");
    assert_eq!(shattered["commits"]["committed"], 0);
    assert!(shattered["outside_class"].to_string().contains("min_cut"));
    let slow = "plan basin --runs 0 --radio lora";
    folder.says(slow, &["does not fit the period"]);
}

#[test]
fn posts_that_learn_something_are_named() {
    let folder = &Scratch::with(&["ladder --stations 60 --out line"]);
    let hidden = folder.plan("line");
    assert_eq!(hidden["exposure"]["overlapping_posts"], json!([]));
    let posts = "id,x_m,y_m\n1,-240,0\n2,500,0\n3,700,0\n4,1500,0\n5,1500,900";
    folder.write("line/posts.csv", posts);
    let expected = json!({"posts": 5, "silent_posts": [5], "fragile_posts": [1], "overlapping_posts": [2, 3],
        "counting_posts": [], "beside_posts": [],  "stray_stations": []});
    assert_eq!(folder.plan("line")["exposure"], expected);
    let alerts = |schedule| {
        folder.plan(format!("line --schedule {schedule} --map map.svg"));
        let map = folder.read("map.svg");
        map.lines()
            .filter(|it| it.contains("data-post") && it.contains("#d55e00"))
            .count()
    };
    assert_eq!((alerts("one-speaker"), alerts("aloha")), (4, 5));
}

#[test]
fn nothing_of_the_user_s_is_overwritten() {
    let folder = &Scratch::with(&["canyon --stations 20 --out canyon"]);
    folder.refuses("generate basin --out canyon", "not empty");
    folder.refuses("plan canyon --out canyon", "not an empty folder");
    folder.refuses("plan canyon --map canyon/stations.csv", "is not a map");
    folder.refuses("plan canyon/stations.csv", "--range is needed");
    for _ in 0..2 {
        folder.plan("canyon --map map.svg");
    }
}

#[test]
fn the_scenario_s_own_moves_and_faults_are_played() {
    let folder = &Scratch::with(&["basin --stations 20 --runs 2 --faults 0 --out basin"]);
    let committed = || folder.plan("basin --runs 4")["commits"]["committed"].clone();
    assert_eq!(committed(), 4);
    let scattered = (0..20).map(|id| format!("1,{id},{},0\n", id * 1_000));
    let moves = "run,station,x_m,y_m\n".to_owned() + &scattered.collect::<String>();
    folder.write("basin/moves.csv", &moves);
    assert_eq!(committed(), 2);
    let faults = "at,until,kind,stations\n0,,crash,0 1 2 3 4 5 6 7 8 9";
    folder.write("basin/faults.csv", faults);
    assert_eq!(committed(), 0);
}

#[test]
fn positions_alone_lead_to_a_ground_for_rovers_alone() {
    let folder = &Scratch::with(&["canyon --stations 100 --winding --fence none --out canyon"]);
    let on = |rest| folder.plan(format!("canyon/stations.csv --range 250 --schedule {rest}"));
    let plan = on("apertures --shadowing 0.15 --out planned");
    assert_eq!(plan["ground"]["proposed"], true);
    assert_eq!(plan["fence"], Value::Null);
    let speaker = on("one-speaker");
    assert_eq!(plan["fences"][2]["air_seconds"], speaker["air_seconds"]);
    let again = folder.plan("planned --fence none");
    assert_eq!(again["class"]["schedule"], "apertures");
    assert_eq!(again["ground"]["length_m"], plan["ground"]["length_m"]);
    assert!(number(&again["ground"]["cover_backoff"]) < 0.9);
    let map = folder.read("planned/map.svg");
    assert!(map.contains("class=\"floor\""));

    let rough = folder.plan("canyon --shadowing 0.15 --fence none");
    assert_eq!(rough["class"]["schedule"], "one-speaker");
    assert_eq!(rough["obstacle_to_apertures"], "shadowing is over 0.05");

    // Fifty posts on so short a ground see through the close cuts that long links need.
    let text = "longest_link = 0.7\n".to_owned() + &folder.read("canyon/scenario.toml");
    folder.write("canyon/scenario.toml", &text);
    let compared = folder.plan("canyon --runs 1 --schedule apertures");
    let told_apart = |nth: usize| compared["fences"][nth]["told_apart"]["random"].as_f64();
    assert!(told_apart(1).unwrap() < told_apart(2).unwrap());
    assert_eq!(compared["recommended_schedule"], "apertures");
}

#[test]
fn a_link_that_apertures_cannot_carry_is_marked() {
    let folder = &Scratch::new();
    let plan = |gap_m: u32| {
        let x_m = |id: u32| id * 50 + (gap_m - 50) * u32::from(id >= 25);
        let rows = String::from_iter((0..39).map(|id| format!("{id},{},0\n", x_m(id))));
        // The same last rover, so that both get the same ground.
        folder.write("line.csv", &format!("id,x_m,y_m\n39,2140,0\n{rows}"));
        folder.plan("line.csv --range 250 --schedule apertures --map map.svg")
    };
    let [near, far] = [150, 240].map(plan);
    let none = json!({"bound": 0.9, "rovers_beyond": 0, "links": []});
    assert_eq!(near["long_links"], none);
    assert_eq!(far["long_links"]["rovers_beyond"], 15);
    assert_eq!(far["long_links"]["links"][0]["ends"], json!([24, 25]));
    assert_eq!(near["class"], far["class"]);
    assert_eq!(far["splits"]["whole_share"], 0.0);
    let map = folder.read("map.svg");
    assert!(map.contains("link too long") && map.contains("narrowest cut\n"));
}

#[test]
fn relays_take_no_room_for_state() {
    let room = |fence: &str| {
        let folder = Scratch::with(&[&format!("canyon --stations 20 --fence {fence} --out c")]);
        let plan = folder.plan("c --algorithms census,sites");
        plan["class"]["state_bytes"].as_u64().unwrap()
    };
    let alone = room("none");
    assert!(alone > 0);
    assert_eq!(room("sides"), alone);
}

#[test]
fn an_algorithm_keeps_the_commas_between_its_numbers() {
    let folder = &Scratch::with(&["basin --stations 20 --out basin"]);
    let names = ["census", "quantiles:50,90:depth", "histogram:10,20,50"];
    let options = format!("--runs 0 --algorithms {} --out planned", names.join(","));
    folder.plan(format!("basin {options}"));
    let planned = quiet_mesh_scenario::Scenario::load(folder.join("planned")).unwrap();
    assert_eq!(planned.algorithms, names);
}

/// Plans a canyon, and holds each radio's row to what `simulate` makes of a fleet planned for it.
fn assert_radios_as_simulated(canyon: &str, radios: &[&str]) {
    let folder = &Scratch::with(&[&format!("canyon {canyon} --out canyon")]);
    let options = match canyon.contains("--fence none") {
        true => "--runs 0 --fence none",
        false => "--runs 0",
    };
    let plan = folder.plan(format!("canyon {options}"));
    for radio in radios {
        let mut rows = items(&plan["radios"]).iter();
        let row = &rows.find(|it| it["name"] == *radio).unwrap()["cost"];
        let own = format!("plan canyon {options} --radio {radio} --out {radio}");
        let own = &json(folder, &own)["run"];
        for key in ["relays", "slots_per_run", "reach", "kit", "parts"] {
            assert_eq!(own[key], row[key], "{radio}");
        }
        let line = format!("simulate {radio} --seed 1 --out {radio}/out");
        let played = json(folder, &line);
        assert_eq!(row["air_seconds"], played["air_seconds"], "{radio}");
        let pairs =
            [row, own].map(|it| [(&it["rover"], &played), (&it["relay"], &played["relays"])]);
        for (told, real) in pairs.concat() {
            for key in ["transmit_seconds", "listen_seconds"] {
                let [told, real] = [told, real].map(|it| it[key].as_f64().unwrap_or_default());
                assert!(
                    (told - real).abs() <= 0.1 * real,
                    "{radio}, {key}: {told} for {real}"
                );
            }
        }
    }
}

#[test]
fn each_radio_s_figures_are_those_of_a_fleet_on_that_radio() {
    // A rover listens for longer after a run with faults, so the first runs are no sample of a season.
    let season = "--stations 200 --winding --runs 20";
    assert_radios_as_simulated(season, &["lr2021", "sx1262-sf5"]);
    assert_radios_as_simulated("--stations 40 --fence none --runs 1", &["lr2021"]);
}

#[test]
fn a_rover_s_energy_allows_for_faults_that_the_scenario_does_not_list() {
    let folder = &Scratch::with(&[
        "canyon --stations 100 --faults 0 --out calm",
        "canyon --stations 100 --runs 20 --out season",
    ]);
    let told = &folder.plan("calm --runs 0")["run"]["rover"];
    let real = &json(folder, "simulate season --seed 1 --out played");
    let [told, real] = [told, real].map(|it| it["listen_seconds"].as_f64().unwrap());
    assert!((told - real).abs() <= 0.1 * real, "{told} for {real}");
}

#[test]
fn the_recommended_radio_is_the_cheapest_that_reaches_and_keeps_the_limits() {
    let folder = &Scratch::with(&["canyon --stations 60 --out canyon"]);
    let plan = |antenna_m| folder.plan(format!("canyon --region europe --antenna {antenna_m}"));
    let plans = [2.0, 0.5, 0.22].map(plan);
    let sent = |role: &str| number(&plans[1]["run"][role]["transmit_seconds"]);
    assert!(0.0 < sent("rover") && sent("rover") < sent("relay") / 4.0);
    let chosen = &folder.plan("canyon --region europe --radio lr2021")["run"];
    assert_eq!(chosen["reach"]["attenuator_db"], 0.0);
    assert_eq!(chosen["relay"]["europe"]["is_kept"], true);
    assert_eq!(plans[0]["recommended_modem_radio"], "sx1262-fsk");
    let names = plans.map(|it| it["recommended_radio"].clone());
    assert_eq!(names, ["nrf54l15", "lr2021", "sx1262-sf5"]);
}

#[test]
fn no_command_takes_a_class_whose_frames_its_radio_cannot_send() {
    let folder = &Scratch::with(&["canyon --stations 20 --out c"]);
    let text = folder.read("c/scenario.toml");
    let set = |most: usize, algorithms: &str| {
        let radio = format!("{{ bits_per_s = 250000, overhead_us = 350, max_frame_len = {most} }}");
        let text = text.replace("\"reference\"", &radio);
        folder.write("c/scenario.toml", &text.replace("\"census\"", algorithms));
    };
    // A larger fence would need longer frames, and so does a wider entry.
    set(86, "'census'");
    folder.says("simulate c --runs 1 --out fits", &["count 20"]);
    folder.write("far.csv", "x_m,y_m\n0,0\n9000,0\n9000,50");
    folder.refuses("plan c --area far.csv --fence new", "at most 86 bytes");
    let wide = String::from_iter(('a'..='m').map(|it| format!("'mean:{it}_tally', "))) + "'census'";
    for (most, algorithms) in [(40, "'census'"), (86, &wide)] {
        set(most, algorithms);
        for command in ["plan", "simulate", "cluster", "audit", "provision"] {
            let line = format!("{command} c --out refused");
            folder.refuses(&line, &format!("at most {most} bytes"));
        }
    }
}

#[test]
fn a_radio_that_falls_short_of_the_range_does_not_fit() {
    let folder = &Scratch::with(&["canyon --stations 20 --out canyon"]);
    let fits = |antenna_m| {
        let line = format!("canyon --radio nrf54l15 --antenna {antenna_m} --out at-{antenna_m}");
        folder.plan(line)["fits_radio"].take()
    };
    assert_eq!([0.5, 2.0].map(fits), [false, true]);
    let is_warned = |antenna_m| {
        let line = format!("provision at-{antenna_m} --out fleet-{antenna_m}");
        let output = common::run(folder, &line);
        assert!(output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("reaches 101 m")
    };
    assert_eq!([0.5, 2.0].map(is_warned), [true, false]);
}

#[test]
fn plan_writes_no_folder_that_it_would_refuse() {
    let folder = &Scratch::with(&["canyon --stations 20 --reach 700 --out canyon"]);
    let wide = "plan canyon --runs 0 --fence none --range 800 --out wide";
    folder.refuses(wide, "`relay_range_m` must be from 800");
    let rough = "plan canyon --runs 0 --survey-error 30 --out rough";
    folder.refuses(rough, "`survey_error_m` must be from 0 to 25");
}

#[test]
fn where_powers_add_no_schedule_is_audited() {
    let folder = &Scratch::with(&["canyon --stations 40 --no-ground --out bare"]);
    let is_audited = |channel| {
        let plan = folder.plan(format!("bare --runs 1 --channel {channel}"));
        (items(&plan["fences"]).iter()).any(|it| !it["told_apart"].is_null())
    };
    assert_eq!(["collisions", "sinr"].map(is_audited), [true, false]);
}

#[test]
fn a_parts_list_says_what_it_cannot_hide_and_whether_a_modem_keeps_up() {
    let folder = &Scratch::planned("--radio sx1262-sf5");
    let said = || {
        let text = crate::printed(folder, "plan planned --runs 0");
        Vec::from_iter(text.split_whitespace()).join(" ")
    };
    let quick = said();
    assert!(quick.contains("No known packet radio hides the shape"));
    assert!(quick.contains("A serial modem cannot keep"), "{quick}");
    let advice = quick.split("`turnaround_slots = ").nth(1).unwrap();
    let mut patient = folder.load("planned");
    patient.class.radio.turnaround_slots = advice.split('`').next().unwrap().parse().unwrap();
    patient.fit_fence().unwrap();
    std::fs::remove_dir_all(folder.join("planned")).unwrap();
    patient.save(folder.join("planned")).unwrap();
    assert!(said().contains("A serial modem can keep"));
}
