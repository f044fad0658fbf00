//! What `provision` and `rekey` give to whom, and what they refuse.

mod common;

use std::fs;
use std::path::Path;

use common::{Scratch, json, printed, run};
use quiet_mesh_core::chain::Electorate;
use quiet_mesh_core::{Catalog, Timing};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_station::{
    OperatorFolder, OperatorFolders, Roster, RosterChanges, trial_announcement,
};
use rand::prelude::*;
use serde_json::{Value, json};

const HEADER: &str = "id,x_m,y_m,name,role\n";
/// Each rover's name is another's id.
const ROWS: &str = "0,0,0,1,rover\n1,1,0,2,rover\n2,2,0,3,rover\n3,3,0,4,rover\n4,4,0,,rover\n\
    5,5,0,,rover\n6,6,0,,rover\n";
const NEXT: &str = "provision mesh --out next --after fleet --first-run 5";

fn write_mesh(dir: &Scratch, rows: &str, settings: &str, class: &str) {
    let stations = rows.lines().count();
    let settings = format!(
        "range_m = 100\nruns = 1\n{settings}\n[class]\nstations = {stations}\nmax_diameter = 1\n\
         min_degree = 3\nmax_degree = 12\n{class}"
    );
    dir.write("mesh/scenario.toml", &settings);
    dir.write("mesh/stations.csv", &[HEADER, rows].concat());
}

fn provisioned() -> Scratch {
    let dir = Scratch::new();
    write_mesh(&dir, ROWS, "", "");
    printed(&dir, "provision mesh --out fleet --unfenced");
    dir
}

fn roster(dir: &Scratch, out: &str) -> Roster {
    Roster::load(&dir.join(out)).unwrap()
}

fn stations_in(folder: &Path) -> Vec<usize> {
    let has_folder = |id: &usize| folder.join(format!("station-{id}")).exists();
    (0..10).filter(has_folder).collect()
}

#[test]
fn a_number_that_is_both_an_id_and_a_name_retires_nobody_until_it_is_spelled_out() {
    for (station, id) in [("id:3", 3), ("name:3", 2), ("0", 0)] {
        let dir = &provisioned();
        dir.refuses(&format!("{NEXT} --retire 3"), "write id:2 or id:3");
        assert!(!dir.join("next").exists());
        let said = format!("retired: station {id} (named \"{}\")", id + 1);
        dir.says(&format!("{NEXT} --retire {station}"), &[&said]);
        let left = Vec::from_iter((0..7).filter(|&it| it != id));
        assert_eq!(stations_in(&dir.join("next")), left);
    }
}

#[test]
fn an_epoch_that_would_change_what_an_id_means_is_refused() {
    let dir = &provisioned();
    let renamed = ROWS.replace(",4,rover", ",Eve,rover");
    for (rows, settings, class, words) in [
        (&*renamed, "", "", "--replace id:3"),
        (ROWS, "", "schedule = \"aloha\"", "--change-schedule"),
        (ROWS, "algorithms = [\"min\"]", "", "drop none"),
    ] {
        write_mesh(dir, rows, settings, class);
        dir.refuses(NEXT, words);
    }
    write_mesh(dir, ROWS, "", "");
    dir.refuses(&format!("{NEXT} --retire 0 --replace 0"), "both");
    dir.refuses(&format!("{NEXT} --reinstate 0"), "is not retired");
    assert!(!dir.join("next").exists());
}

#[test]
fn an_epoch_that_leaves_no_quorum_of_the_old_roster_goes_by_hand_and_says_what_it_may_undo() {
    let dir = &provisioned();
    let line = format!("{NEXT} --retire 0,id:1 --replace id:2");
    for way in ["", " --over-the-air"] {
        dir.refuses(&format!("{line}{way}"), "so keep 1 more of them");
    }
    let line = format!("{line} --without-old-quorum");
    assert!(!run(dir, &format!("{line} --over-the-air")).status.success());
    assert!(printed(dir, &line).contains("is undone"));
    let fleet = roster(dir, "next").fleet(&Catalog::default());
    assert_eq!(fleet.unwrap().link().floor.epoch, 1);
}

#[test]
fn only_hardware_that_had_a_vote_counts_towards_an_old_quorum() {
    let dir = &provisioned();
    let added: String = (7..12).map(|id| format!("{id},{id},0,,rover\n")).collect();
    write_mesh(dir, &[ROWS, &added].concat(), "", "");
    printed(dir, &format!("{NEXT} --over-the-air --replace 0"));
    let line = "provision mesh --out last --after next --first-run 9 --over-the-air";
    printed(dir, &format!("{line} --retire id:2"));
    let fleet = roster(dir, "last").fleet(&Catalog::default());
    let link = fleet.unwrap().link().clone();
    let voters = |epoch| {
        let has_vote = |&id: &u16| {
            link.margin(
                Electorate {
                    crates_age: 0,
                    epoch,
                    is_fixed: false,
                    quorum: 1,
                },
                [id].into_iter(),
            ) == 0
        };
        Vec::from_iter(link.ids().filter(has_vote))
    };
    assert_eq!((link.floor.epoch, link.floor.quorum), (0, 5));
    assert_eq!(voters(0), [1, 3, 4, 5, 6]);
    assert_eq!(voters(1), [0, 1, 3, 4, 5, 6, 7, 8, 9, 10, 11]);
}

#[test]
fn a_fence_is_done_without_only_on_purpose() {
    let dir = &Scratch::new();
    write_mesh(dir, ROWS, "", "");
    dir.refuses("provision mesh --out fleet", "posts can tell");
    assert!(!dir.join("fleet").exists());
    fs::remove_dir_all(dir.join("mesh")).unwrap();
    printed(
        dir,
        "generate canyon --stations 20 --fence floor --out mesh",
    );
    let relays = json(dir, "provision mesh --out fleet")["relays"].take();
    assert!(relays.as_u64() > Some(0));
    let rows = dir.read("mesh/stations.csv");
    let rows = rows
        .replace("relay", "retired")
        .replace("listener", "")
        .replace("guard", "");
    dir.write("mesh/stations.csv", &rows);
    let settings = dir.read("mesh/scenario.toml");
    let settings = settings.replace("\"cells\"", "\"apertures\"");
    dir.write("mesh/scenario.toml", &settings);
    dir.refuses(&format!("{NEXT} --change-schedule"), "--unfenced");
    dir.refuses(&format!("{NEXT} --unfenced"), "`fleet apply --unfenced`");
    printed(dir, &format!("{NEXT} --unfenced --without-old-quorum"));
}

#[test]
fn runs_on_another_fence_never_overlap_those_of_a_station_that_missed_it() {
    let dir = &Scratch::new();
    printed(dir, "generate canyon --stations 40 --out mesh");
    printed(dir, "provision mesh --out fleet");
    let air = |out: &str| {
        let roster = roster(dir, out);
        let (timing, shift_ns) = (Timing::of(&roster.class), roster.shift_ns);
        shift_ns..shift_ns + timing.ns_at(timing.slots_per_run) as i64
    };
    let line = "provision mesh --after";
    printed(
        dir,
        &format!("{line} fleet --first-run 9 --out same --retire 0"),
    );
    assert_eq!(air("same"), air("fleet"));
    let retire_a_relay = |last: &str, first_run: u64, out: &str| {
        let retires = |relay: &u16| {
            let line =
                format!("{line} {last} --first-run {first_run} --out {out} --retire {relay}");
            !roster(dir, last).retired.contains(relay) && run(dir, &line).status.success()
        };
        (40..50).find(retires).unwrap();
        assert_eq!(air(out).end, air(last).start);
    };
    retire_a_relay("same", 10, "second");
    retire_a_relay("second", 11, "third");

    let mut scenario = Scenario::load(dir.join("mesh")).unwrap();
    (scenario.class.period_s, scenario.class.save_ms) = (1, 1);
    scenario.class.radio.overhead_us *= 10;
    scenario.save(dir.join("quick")).unwrap();
    printed(dir, "provision quick --out crowded");
    scenario.class.save_ms = 2;
    scenario.save(dir.join("quicker")).unwrap();
    let line = "provision quicker --first-run 9 --after crowded --out shared";
    dir.refuses(line, "has no room");
    printed(dir, &format!("{line} --share-air"));
}

#[test]
fn a_cluster_that_was_planned_in_degrees_keeps_its_ground() {
    let dir = &Scratch::new();
    let row = |id| format!("{id},40.1,{}\n", -109.5 + 0.0005 * f64::from(id));
    let rows: String = (0..4).map(row).collect();
    dir.write("survey.csv", &format!("id,lat,lon\n{rows}"));
    printed(dir, "plan survey.csv --range 250 --fence none --out mesh");
    printed(dir, "cluster mesh --runs 1 --out played");
    let line = "provision mesh --out next --after played/fleet --first-run 9 --over-the-air";
    assert_eq!(json(dir, line)["changes"]["settings"], json!([]));
}

#[test]
fn every_change_and_the_readers_warnings_are_shown() {
    let dir = &provisioned();
    let rows = ROWS.replace(",4,rover", ",Eve,rover") + "7,7,0,Fay,rover\n";
    write_mesh(dir, &rows, "algorithms = [\"census\", \"min\"]", "");
    dir.write("mesh/posts.csv", "id,x_m,y_m,height\n0,0,0,2\n");
    let output = run(dir, &format!("{NEXT} --retire 0 --replace id:3"));
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    for words in [
        "retired: station 0",
        "added: station 7 (named \"Fay\"), a rover",
        "replaced: station 3 (named \"Eve\")",
        "changed: `stations` was 7 and is 8",
        "changed: algorithm \"min\" is new",
        "height",
    ] {
        assert!(said.contains(words), "{words}: {said}");
    }
}

#[test]
fn an_announcement_opens_for_the_hardware_that_stays_and_for_no_other() {
    let dir = &provisioned();
    let line = format!("{NEXT} --over-the-air --retire 0 --replace id:1");
    assert_eq!(json(dir, &line)["changes"]["retired"], json!([0]));
    assert_eq!(stations_in(&dir.join("next")), [1]);
    let rekey = |folder: &str, from: &str| format!("rekey {folder} --from {from}/announcement");
    for shut_out in ["fleet/station-0", "fleet/station-1"] {
        dir.refuses(&rekey(shut_out, "next"), "retired or replaced");
    }
    printed(dir, "rekey fleet/station-2 --from next");
    printed(dir, &rekey("fleet/station-2", "next"));
    printed(dir, &rekey("fleet/station-4", "next"));
    let keys = |folder: &str, epoch: u32| {
        let file = format!("{folder}/identity/epoch-{epoch}/keys");
        fs::read(dir.join(file)).unwrap()[..66].to_vec()
    };
    let [new, rover, other] =
        ["next/station-1", "fleet/station-2", "fleet/station-4"].map(|it| keys(it, 1));
    assert_eq!(rover, new);
    assert_eq!(other, new);

    // Station 3 skips an epoch, and station 0's id comes back on new hardware.
    let line = "provision mesh --out last --after next --first-run 9 --over-the-air --reinstate 0";
    printed(dir, line);
    let catch_up = |folder| format!("{} --catch-up", rekey(folder, "last"));
    for stays in ["next/station-1", "fleet/station-2", "fleet/station-3"] {
        printed(dir, &catch_up(stays));
        assert_eq!(keys(stays, 2), keys("last/station-0", 2));
    }
    for shut_out in ["fleet/station-0", "fleet/station-1"] {
        dir.refuses(&catch_up(shut_out), "retired or replaced");
    }
}

#[test]
fn only_the_fleets_operator_key_makes_an_announcement() {
    let dir = &provisioned();
    printed(dir, "provision mesh --out rival --unfenced");
    let line = "provision mesh --out forged --after rival --first-run 5 --over-the-air";
    printed(dir, line);
    dir.refuses("rekey fleet/station-0 --from forged", "not signed");

    printed(dir, &format!("{NEXT} --over-the-air"));
    let true_one = fs::read(dir.join("next/announcement")).unwrap();
    for index in (0..true_one.len()).step_by(20) {
        let mut changed = true_one.clone();
        changed[index] ^= 1;
        fs::write(dir.join("changed"), changed).unwrap();
        dir.refuses("rekey fleet/station-0 --from changed", "not signed");
    }
    printed(dir, "rekey fleet/station-0 --from next");

    let [rivals, own] = ["rival", "next"].map(|it| dir.join(it).join("operator-key"));
    fs::rename(rivals, own).unwrap();
    fs::remove_file(dir.join("fleet/operator-key")).unwrap();
    let line = "provision mesh --out last --after next --first-run 9";
    dir.refuses(&format!("{line} --over-the-air"), "not the operator key");
    printed(dir, line);
}

#[test]
fn each_fleet_draws_its_own_ground_secret_and_keeps_it_until_a_station_is_shut_out() {
    let dir = &Scratch::new();
    write_mesh(dir, ROWS, "", "schedule = \"apertures\"");
    let ground = |east: u32| format!("line,x_m,y_m,width_m\n0,0,0,50\n0,{east},0,50\n");
    dir.write("mesh/ground.csv", &ground(900));
    printed(dir, "provision mesh --out fleet --unfenced");
    printed(dir, "provision mesh --out other --unfenced");
    dir.write("mesh/ground.csv", &ground(2000));
    assert!(printed(dir, &format!("{NEXT} --over-the-air")).contains("changed: the ground"));
    let line = "provision mesh --out last --after next --first-run 9 --over-the-air";
    printed(dir, line);
    // The later announcement brings the new ground too.
    printed(dir, "rekey fleet/station-0 --from last --catch-up");
    let site = dir.read("fleet/station-0/identity/epoch-2/site.json");
    assert_eq!(site, dir.read("next/site.json"));
    let secret = |out: &str, epoch: u32| {
        let file = format!("{out}/station-0/identity/epoch-{epoch}/site.json");
        let site: Value = serde_json::from_slice(&fs::read(dir.join(file)).unwrap()).unwrap();
        site["secret"].as_array().unwrap().clone()
    };
    let keys = |file: &str| fs::read(dir.join(file).join("keys")).unwrap()[1..66].to_vec();
    let first = keys("fleet/station-0/identity/epoch-0");
    assert_ne!(first, keys("other/station-0/identity/epoch-0"));
    assert_ne!(first, keys("fleet/station-0/identity/epoch-2"));
    assert_ne!(secret("fleet", 0), secret("other", 0));
    assert_eq!(secret("fleet", 0), secret("fleet", 2));

    let line = "provision mesh --out shut --after last --first-run 12 --over-the-air";
    printed(dir, &format!("{line} --replace id:1"));
    printed(dir, "rekey fleet/station-0 --from shut --catch-up");
    let file = dir.join("shut/station-1/identity/epoch-3/site.json");
    let new_hardware: Value = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
    assert_ne!(secret("fleet", 3), secret("fleet", 0));
    assert_eq!(json!(secret("fleet", 3)), new_hardware["secret"]);

    fs::remove_file(dir.join("other/site.json")).unwrap();
    let line = "provision mesh --out lost --after other --first-run 5";
    dir.refuses(line, "other/site.json");
}

#[test]
fn a_radio_that_cannot_be_bought_and_a_fence_that_was_never_surveyed_are_named() {
    let dir = &Scratch::new();
    write_mesh(dir, ROWS, "", "");
    dir.write(
        "mesh/ground.csv",
        "line,x_m,y_m,width_m\n0,0,0,20\n0,200,0,20\n",
    );
    let warns = |scenario: &str, out: &str| {
        let output = run(dir, &format!("provision {scenario} --out {out}"));
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{said}");
        ["`reference`", "--built"].map(|it| said.contains(it))
    };
    printed(dir, "plan mesh --fence sides --out usual");
    assert_eq!(warns("usual", "a"), [true, true]);
    assert_eq!(warns("usual", "b --after a --first-run 9"), [false, false]);
    printed(dir, "plan mesh --fence sides --radio lr2021 --out real");
    assert_eq!(warns("real", "c"), [false, true]);
    printed(dir, "plan real --built real/relays.csv --out surveyed");
    assert_eq!(warns("surveyed", "d"), [false, false]);

    // A survey in two days, of which the first leaves out one relay.
    let sheet = dir.read("real/relays.csv");
    let (most, last) = sheet.trim_end().rsplit_once('\n').unwrap();
    let heading = sheet.lines().next().unwrap();
    dir.write("most.csv", most);
    dir.write("last.csv", &format!("{heading}\n{last}"));
    let said = printed(dir, "plan real --built most.csv --out begun");
    let id = last.split(',').nth(1).unwrap();
    assert!(said.contains(&format!("has listed: {id}.")), "{said}");
    let said = printed(dir, "plan begun --built last.csv --out ended");
    assert!(said.contains("Every relay has been surveyed"), "{said}");
    assert_eq!(warns("begun", "e"), [false, true]);
    assert_eq!(warns("ended", "f"), [false, false]);
}

#[test]
fn a_run_that_outgrows_the_period_is_refused() {
    let dir = &provisioned();
    write_mesh(dir, ROWS, "", "save_ms = 60000\nlaps = 1000000");
    dir.refuses(NEXT, "keeps its period of 600 s");
}

/// A fence delivers so many bytes in one run, and a theft that has more takes a fourth.
const BYTES_A_RUN: usize = 750;

#[test]
fn a_theft_among_800_travels_in_one_run_after_a_hundred_others() {
    let (dir, catalog) = (&Scratch::new(), Catalog::default());
    printed(dir, "generate canyon --stations 800 --faults 0 --out mesh");
    printed(dir, "provision mesh --out 0");
    let mut rovers = Vec::from_iter(0..800);
    rovers.shuffle(&mut StdRng::seed_from_u64(1));
    let gone = Vec::from_iter(rovers[..100].iter().map(u16::to_string)).join(",");
    printed(
        dir,
        &format!("provision mesh --after 0 --out 1 --first-run 9 --over-the-air --retire {gone}"),
    );
    let last = OperatorFolder::open(&dir.join("1")).unwrap();
    let parent = OperatorFolders::around(last.path())
        .unwrap()
        .parent_in(&last)
        .unwrap();
    for id in [rovers[100], rovers[103], 940] {
        let (mut changes, mut next) = (RosterChanges::default(), parent.roster.clone());
        [&mut changes.retire, &mut changes.replace][usize::from(id >= 800)].push(id);
        next.not_before += 1;
        let next = parent.followed_by(next, &changes, &catalog).unwrap();
        let whole = trial_announcement(&parent, &next, None, &changes).unwrap();
        let travels = parent.abridged(&whole).len();
        assert!(
            travels <= BYTES_A_RUN && whole.len() > 5 * BYTES_A_RUN,
            "{travels} bytes"
        );
    }
}
