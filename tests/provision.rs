//! What `provision` and `rekey` give to whom, and what they refuse.

mod common;

use std::fs;
use std::path::Path;

use common::{assert_refused, json, printed, run};
use serde_json::{Value, json};
use tempfile::TempDir;

const HEADER: &str = "id,x_m,y_m,name,role\n";
/// Each rover's name is another's id.
const ROWS: &str = "0,0,0,1,rover\n1,1,0,2,rover\n2,2,0,3,rover\n3,3,0,4,rover\n4,4,0,,decoy\n";
const NEXT: &str = "provision mesh --out next --after fleet --first-run 5";

fn write_mesh(dir: &Path, rows: &str, settings: &str, class: &str) {
    fs::create_dir_all(dir.join("mesh")).unwrap();
    let stations = rows.lines().count();
    let settings = format!(
        "range_m = 100\nruns = 1\n{settings}\n[class]\nstations = {stations}\nmax_diameter = 1\n\
         min_degree = 3\nmax_degree = 5\n{class}"
    );
    fs::write(dir.join("mesh/scenario.toml"), settings).unwrap();
    fs::write(dir.join("mesh/stations.csv"), [HEADER, rows].concat()).unwrap();
}

fn provisioned() -> TempDir {
    let dir = TempDir::new().unwrap();
    write_mesh(dir.path(), ROWS, "", "");
    printed(dir.path(), "provision mesh --out fleet --unfenced");
    dir
}

fn stations_in(folder: &Path) -> Vec<usize> {
    let has_folder = |id: &usize| folder.join(format!("station-{id}")).exists();
    (0..10).filter(has_folder).collect()
}

#[test]
fn a_number_that_is_both_an_id_and_a_name_retires_nobody_until_it_is_spelled_out() {
    for (station, said, left) in [
        ("id:3", "retired: station 3 (named \"4\")", [0, 1, 2, 4]),
        ("name:3", "retired: station 2 (named \"3\")", [0, 1, 3, 4]),
        ("0", "retired: station 0 (named \"1\")", [1, 2, 3, 4]),
    ] {
        let dir = provisioned();
        let dir = dir.path();
        assert_refused(dir, &format!("{NEXT} --retire 3"), "write id:2 or id:3");
        assert!(!dir.join("next").exists());
        let report = printed(dir, &format!("{NEXT} --retire {station}"));
        assert!(report.contains(said), "{report}");
        assert_eq!(stations_in(&dir.join("next")), left);
    }
}

#[test]
fn an_epoch_that_would_change_what_an_id_or_a_run_number_means_is_refused() {
    let dir = provisioned();
    let dir = dir.path();
    let rover_before_decoy = ROWS.replace("4,4,0,,decoy", "4,4,0,5,rover\n5,5,0,,decoy");
    let renamed = ROWS.replace(",4,rover", ",Eve,rover");
    for (rows, settings, class, words) in [
        (
            &*rover_before_decoy,
            "",
            "",
            "was a decoy and is now a rover",
        ),
        (&renamed, "", "", "--replace id:3"),
        (ROWS, "", "period_s = 60", "keep `period_s` at 600"),
        (ROWS, "", "schedule = \"aloha\"", "--change-schedule"),
        (ROWS, "algorithms = [\"min\"]", "", "drop none"),
    ] {
        write_mesh(dir, rows, settings, class);
        assert_refused(dir, NEXT, words);
    }
    let doubled: String = (5..9).map(|id| format!("{id},{id},0,,rover\n")).collect();
    write_mesh(dir, &[ROWS, &doubled].concat(), "", "");
    assert_refused(dir, &format!("{NEXT} --over-the-air"), "each be a quorum");
    write_mesh(dir, ROWS, "", "");
    assert_refused(
        dir,
        &format!("{NEXT} --over-the-air --retire 0,id:1,id:2"),
        "each be a quorum",
    );
    assert_refused(dir, &format!("{NEXT} --retire 0 --replace 0"), "both");
    assert_refused(dir, &format!("{NEXT} --reinstate 0"), "is not retired");
    assert!(!dir.join("next").exists());
}

#[test]
fn a_fence_is_given_up_only_on_purpose() {
    let dir = TempDir::new().unwrap();
    let dir = dir.path();
    printed(dir, "generate canyon --stations 20 --out open");
    printed(dir, "plan open --fence floor --runs 0 --out mesh");
    printed(dir, "provision mesh --out fleet --unfenced");
    let path = dir.join("mesh/scenario.toml");
    let settings = fs::read_to_string(&path).unwrap();
    fs::write(path, settings.replace("fence = \"floor\"", "")).unwrap();
    assert_refused(dir, NEXT, "less of a fence");
    printed(dir, &format!("{NEXT} --change-schedule"));
}

#[test]
fn every_change_and_the_readers_warnings_are_shown() {
    let dir = provisioned();
    let dir = dir.path();
    let rows = ROWS.replace(",4,rover", ",Eve,rover") + "5,5,0,Fay,rover\n";
    write_mesh(dir, &rows, "algorithms = [\"census\", \"min\"]", "");
    fs::write(dir.join("mesh/posts.csv"), "id,x_m,y_m,height\n0,0,0,2\n").unwrap();
    let output = run(dir, &format!("{NEXT} --retire 0 --replace id:3"));
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    for words in [
        "retired: station 0",
        "added: station 5 (named \"Fay\"), a rover",
        "replaced: station 3 (named \"Eve\")",
        "changed: `stations` was 5 and is 6",
        "changed: algorithm \"min\" is new",
        "height",
    ] {
        assert!(said.contains(words), "{words}: {said}");
    }
}

#[test]
fn an_announcement_opens_for_the_hardware_that_stays_and_for_no_other() {
    let dir = provisioned();
    let dir = dir.path();
    let line = format!("{NEXT} --over-the-air --retire 0 --replace id:1");
    assert_eq!(json(dir, &line)["changes"]["retired"], json!([0]));
    assert_eq!(stations_in(&dir.join("next")), [1]);
    let rekey = |folder: &str, from: &str| format!("rekey {folder} --from {from}/announcement");
    for shut_out in ["fleet/station-0", "fleet/station-1"] {
        assert_refused(dir, &rekey(shut_out, "next"), "retired or replaced");
    }
    printed(dir, "rekey fleet/station-2 --from next");
    printed(dir, &rekey("fleet/station-2", "next"));
    printed(dir, &rekey("fleet/station-4", "next"));
    let keys = |folder: &str, epoch: u32| {
        let file = format!("{folder}/identity/epoch-{epoch}/keys");
        fs::read(dir.join(file)).unwrap()[..66].to_vec()
    };
    let [new, rover, decoy] =
        ["next/station-1", "fleet/station-2", "fleet/station-4"].map(|it| keys(it, 1));
    assert_eq!(rover, new);
    assert_eq!((&decoy[..33], &decoy[33..]), (&rover[..33], &[0; 33][..]));

    // Station 3 skips an epoch, and station 0's id comes back on new hardware.
    let line = "provision mesh --out last --after next --first-run 9 --over-the-air --reinstate 0";
    assert_refused(dir, line, "since epoch 0");
    printed(dir, &format!("{line} --has-committed"));
    for stays in ["next/station-1", "fleet/station-2", "fleet/station-3"] {
        printed(dir, &rekey(stays, "last"));
        assert_eq!(keys(stays, 2), keys("last/station-0", 2));
    }
    for shut_out in ["fleet/station-0", "fleet/station-1"] {
        assert_refused(dir, &rekey(shut_out, "last"), "retired or replaced");
    }
    assert_refused(
        dir,
        &rekey("fleet/station-3", "next"),
        "does not come after",
    );
}

#[test]
fn only_the_fleets_operator_key_makes_an_announcement() {
    let dir = provisioned();
    let dir = dir.path();
    printed(dir, "provision mesh --out rival --unfenced");
    let line = "provision mesh --out forged --after rival --first-run 5 --over-the-air";
    printed(dir, line);
    assert_refused(dir, "rekey fleet/station-0 --from forged", "not signed");

    printed(dir, &format!("{NEXT} --over-the-air"));
    let true_one = fs::read(dir.join("next/announcement")).unwrap();
    for index in (0..true_one.len()).step_by(20) {
        let mut changed = true_one.clone();
        changed[index] ^= 1;
        fs::write(dir.join("changed"), changed).unwrap();
        assert_refused(dir, "rekey fleet/station-0 --from changed", "not signed");
    }
    printed(dir, "rekey fleet/station-0 --from next");

    fs::rename(
        dir.join("rival/operator-key"),
        dir.join("next/operator-key"),
    )
    .unwrap();
    let line = "provision mesh --out last --after next --first-run 9";
    assert_refused(
        dir,
        &format!("{line} --over-the-air"),
        "not the operator key",
    );
    printed(dir, line);
}

#[test]
fn each_fleet_draws_its_own_ground_secret_and_keeps_it_until_a_station_is_shut_out() {
    let dir = TempDir::new().unwrap();
    let dir = dir.path();
    write_mesh(dir, ROWS, "", "schedule = \"apertures\"");
    let ground = |east: u32| format!("line,x_m,y_m,width_m\n0,0,0,50\n0,{east},0,50\n");
    fs::write(dir.join("mesh/ground.csv"), ground(900)).unwrap();
    printed(dir, "provision mesh --out fleet --unfenced");
    printed(dir, "provision mesh --out other --unfenced");
    fs::write(dir.join("mesh/ground.csv"), ground(2000)).unwrap();
    assert_refused(dir, &format!("{NEXT} --over-the-air"), "by hand");
    assert!(printed(dir, NEXT).contains("changed: the ground"));
    let line = "provision mesh --out last --after next --first-run 9 --over-the-air";
    printed(dir, line);
    printed(dir, "rekey next/station-0 --from last");
    let secret = |out: &str, epoch: u32| {
        let file = format!("{out}/station-0/identity/epoch-{epoch}/site.json");
        let site: Value = serde_json::from_slice(&fs::read(dir.join(file)).unwrap()).unwrap();
        site["secret"].as_array().unwrap().clone()
    };
    let keys = |file: &str| fs::read(dir.join(file).join("keys")).unwrap()[1..66].to_vec();
    let first = keys("fleet/station-0/identity/epoch-0");
    assert_ne!(first, keys("other/station-0/identity/epoch-0"));
    assert_ne!(first, keys("next/station-0/identity/epoch-1"));
    assert_ne!(secret("fleet", 0), secret("other", 0));
    assert_eq!(secret("fleet", 0), secret("next", 1));
    assert_eq!(secret("fleet", 0), secret("next", 2));

    let line = "provision mesh --out shut --after last --first-run 12 --over-the-air";
    printed(dir, &format!("{line} --replace id:1"));
    printed(dir, "rekey next/station-0 --from shut");
    let file = dir.join("shut/station-1/identity/epoch-3/site.json");
    let new_hardware: Value = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
    assert_ne!(secret("next", 3), secret("next", 2));
    assert_eq!(json!(secret("next", 3)), new_hardware["secret"]);

    fs::remove_file(dir.join("other/site.json")).unwrap();
    let line = "provision mesh --out lost --after other --first-run 5";
    assert_refused(dir, line, "other/site.json");
}
