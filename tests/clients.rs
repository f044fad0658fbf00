//! What the client commands tell, where they are cut short or the station cannot say everything.

mod common;

use std::fs::{self, File};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use common::fleet::{await_log, play_through, start_fleet};
use common::process::Process;
use common::{Scratch, json, printed, run};
use quiet_mesh_testing::wait_until;

const PROGRAM: &str = env!("CARGO_BIN_EXE_quiet-mesh");
const PYTHON_CLIENT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/examples/census.py");

/// Runs a line as a user who pastes it would.
fn shell(dir: &Scratch, line: &str) -> Output {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("\"$0\" {line}"), PROGRAM]);
    shell.env("XDG_STATE_HOME", &**dir);
    shell.current_dir(&**dir).output().unwrap()
}

/// The options that `text` last told its reader to add.
fn advice(text: &str) -> &str {
    text[text.rfind("--key ").unwrap()..]
        .lines()
        .next()
        .unwrap()
}

fn stderr(output: &Output) -> &str {
    str::from_utf8(&output.stderr).unwrap()
}

#[test]
fn a_full_stderr_changes_no_exit_code() {
    let dir = &Scratch::new();
    for (line, code) in [
        ("generate basin --stations 20 --out mesh", 0),
        ("provision mesh --out fleet --unfenced", 0),
        (
            "gateway fleet/station-0 --listen 127.0.0.1:0 --state mesh/stations.csv/state",
            2,
        ),
        ("station mesh --channel air", 2),
        ("status fleet/station-0", 2),
    ] {
        let output = shell(dir, &format!("{line} 2>/dev/full"));
        assert_eq!(output.status.code(), Some(code), "{line}");
    }
}

#[test]
fn a_client_that_is_killed_or_cannot_print_has_its_input_counted_once() {
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    play_through(dir, 0);
    for line in [
        "submit fleet/station-1 --add 1",
        "submit fleet/station-1 --add 1 --json",
    ] {
        let output = shell(dir, &format!("{line} >/dev/full 2>&1"));
        assert!(output.status.success());
    }
    let submit = Process::start(dir, "submit fleet/station-0 --add 10 --wait", "10.log");
    let mut python = Command::new("python3");
    python.args([PYTHON_CLIENT, "fleet/station-0", "100"]);
    python.current_dir(&**dir);
    python.stdout(File::create(dir.join("100.log")).unwrap());
    let python = Process(python.spawn().unwrap());
    let logs = ["10.log", "100.log"];
    logs.iter().for_each(|log| await_log(dir, log, "saved"));
    drop((submit, python, processes.remove(0)));
    fs::remove_file(dir.join("fleet/station-0/state/store.redb")).unwrap();
    processes.push(Process::station(dir, 0));
    play_through(dir, 2);
    for (amount, log) in [10, 100].into_iter().zip(logs) {
        let said = dir.read(log);
        assert!(said.lines().next().unwrap().contains("--key "), "{said}");
        assert!(advice(&said).contains("--receipt "), "{said}");
        printed(
            dir,
            &format!("submit fleet/station-0 --add {amount} {}", advice(&said)),
        );
    }
    assert_eq!(play_through(dir, 3)["result"]["sum"], 112);
}

#[test]
fn advice_can_be_added_to_the_command_in_a_shell() {
    let dir = &Scratch::new();
    let _processes = start_fleet(dir);
    play_through(dir, 0);
    let line = "submit fleet/station-0 --add 5 --key '-lot$7 `id` \"é\"'";
    let first = String::from_utf8(shell(dir, line).stdout).unwrap();
    let again = shell(dir, &format!("{line} {} --json", advice(&first)));
    let answer: serde_json::Value = serde_json::from_slice(&again.stdout).unwrap();
    assert_eq!(answer["key"], "-lot$7 `id` \"é\"");
    assert_eq!(play_through(dir, 1)["result"]["sum"], 5);
    let once = "quiet_mesh_inputs_acknowledged_total{station=\"0\"} 1\n";
    dir.says("status fleet/station-0 --metrics", &[once]);
}

#[test]
fn only_what_advice_adds_may_be_given_twice() {
    let dir = &Scratch::new();
    for line in [
        "submit rover --add 5 --add 7",
        "submit rover --field site --set 1 --field priority --set 2",
        "order rover stop --to 2 --to 3",
        "order rover stop --last-run 2 --last-run 3",
    ] {
        dir.refuses(line, "cannot be used multiple times");
    }
    for (command, advice) in [
        ("submit rover --add 5", "--key k --receipt 1"),
        ("order rover stop", "--key k --given 1"),
    ] {
        let twice = format!(" {advice} --wait --timeout 1 --json").repeat(2);
        dir.refuses(&format!("{command}{twice}"), "cannot open the folder");
    }
}

#[test]
fn an_option_is_not_taken_for_a_missing_key() {
    let dir = &Scratch::new();
    for line in [
        "submit rover --add 5 --key --wait",
        "submit rover --add 5 --key --field=site",
        "order rover stop --key --json",
        "order rover stop --key --to=3",
    ] {
        dir.refuses(line, "the key is missing");
    }
    dir.refuses(
        "submit rover --add 5 --key --waits",
        "cannot open the folder",
    );
}

#[test]
fn a_timeout_is_kept_against_a_station_that_is_paused() {
    let dir = &Scratch::new();
    let processes = start_fleet(dir);
    processes[0].pause();
    for line in [
        "submit fleet/station-0 --add 1",
        "order fleet/station-0 go",
        "result fleet/station-0",
    ] {
        let began = Instant::now();
        dir.refuses(&format!("{line} --wait --timeout 1"), "did not answer");
        assert!(began.elapsed() < Duration::from_secs(25));
    }
}

#[test]
fn a_table_marks_a_latest_run_that_may_be_old() {
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    play_through(dir, 0);
    let has_mark = || printed(dir, "result fleet/station-1 --csv").contains(",stale");
    wait_until(|| !has_mark());
    drop(processes.pop());
    wait_until(|| json(dir, "status fleet/station-1")["clock"].is_null());
    assert!(has_mark());
    let export = run(dir, "result fleet/station-1 --all --csv");
    assert!(stderr(&export).contains("later runs may have ended"));
}

#[test]
fn an_export_has_a_pending_row_for_an_outcome_whose_deadline_was_not_noted() {
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    play_through(dir, 1);
    drop(processes.remove(1));
    fs::remove_file(dir.join("fleet/station-1/state/last-run")).unwrap();
    let export = run(dir, "result fleet/station-1 --all --csv");
    assert!(stderr(&export).contains("run 1 is pending"));
    assert!(String::from_utf8_lossy(&export.stdout).contains("\n1,1,pending,"));
    json(dir, "result fleet/station-0 --run 1 --wait");
    let both = json(dir, "result fleet/station-1 fleet/station-0 --all");
    assert_eq!(both[1]["status"], "committed");
}

#[test]
fn an_old_result_reads_the_same_after_rovers_are_retired() {
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    play_through(dir, 0);
    for id in [0, 2, 3] {
        processes[id].0.kill().unwrap();
        processes[id].0.wait().unwrap();
        // With no store it sits a run out.
        std::fs::remove_file(dir.join(format!("fleet/station-{id}/state/store.redb"))).unwrap();
        processes[id] = Process::station(dir, id);
    }
    assert_eq!(play_through(dir, 1)["result"]["count"], 1);
    let before = printed(dir, "result fleet/station-1 --run 1");
    printed(
        dir,
        "provision mesh --out next --after fleet --first-run 3 --retire Di",
    );
    for id in 0..3 {
        printed(dir, &format!("rekey fleet/station-{id} --from next"));
    }
    drop(processes.remove(3));
    play_through(dir, 3);
    assert_eq!(json(dir, "status fleet/station-1")["rovers"], 3);
    assert_eq!(printed(dir, "result fleet/station-1 --run 1"), before);
}

#[test]
fn a_total_that_is_repeated_through_a_lost_log_counts_once() {
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    let submit = |options: &str| json(dir, &format!("submit fleet/station-0 --json {options}"));
    assert_eq!(submit("--total 30")["fate"], "waiting");
    play_through(dir, 0);
    assert_eq!(submit("--total 45")["counted"], 30);
    let mut waiter = Process::start(dir, "submit fleet/station-0 --total 45 --wait", "waiter");
    await_log(dir, "waiter", "saved the total");
    processes.remove(0);
    quiet_mesh_station::Folder::new(dir.join("fleet/station-0"))
        .wipe()
        .unwrap();
    let _station = Process::station(dir, 0);
    wait_until(|| submit("--total 20")["tally"] == 45);
    play_through(dir, 2);
    assert!(waiter.0.wait().unwrap().success());
    let late = submit("--total 20");
    assert!(late["fate"] == "counted" && late["counted"] == 45 && late["run"] == 2);
    dir.says(
        "submit fleet/station-0 --total 20",
        &["keeps its tally of 45"],
    );
    for options in [
        "--total 5 --add 5",
        "--total 5 --key k",
        "--add 5 --season 0",
        "--total -5",
    ] {
        let output = shell(dir, &format!("submit fleet/station-0 {options}"));
        assert_eq!(output.status.code(), Some(2), "{options}");
    }
}
