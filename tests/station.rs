//! A fleet set up and run by hand, as real processes.

mod common;

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::process::Command;

use common::fleet::{CHANNEL, await_log, play_through, start_fleet, start_fleet_with};
use common::process::{Process, test_build};
use common::{Scratch, json, printed, run};
use quiet_mesh_client::{Submission, Timestamp};
use quiet_mesh_core::Role;
use quiet_mesh_core::fence::Station;
use quiet_mesh_scenario::Scenario;
use quiet_mesh_station::{Folder, Roster};
use quiet_mesh_testing::{eventually, wait_until};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::json;

#[test]
fn an_operator_provisions_runs_kills_exports_and_rekeys() {
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    dir.refuses("station fleet/station-0 --channel air", "already running");
    dir.refuses("status fleet", "holds a whole fleet");
    dir.refuses(
        "submit fleet/station-0 --set 1 --field tally",
        "takes `add`",
    );
    dir.says("status fleet/station-0", &["\"Ada\"", "not set"]);
    assert_eq!(
        run(dir, "result fleet/station-0 --run 0").status.code(),
        Some(1)
    );
    assert_eq!(json(dir, "submit fleet/station-0 --add 5")["first_run"], 0);
    assert_eq!(play_through(dir, 0)["result"]["sum"], 5);

    // A client that waits outlives its station's death, and is told of the exclusion.
    let mut waiting = Process::start(dir, "submit fleet/station-0 --add 70001 --wait", "wait.log");
    await_log(dir, "wait.log", "run 1 is the first");
    drop(processes.remove(0));
    assert!(dir.join("fleet/station-0/api.sock").exists());
    dir.refuses("status fleet/station-0", "no station is running");
    // With no store it sits a run out.
    fs::remove_file(dir.join("fleet/station-0/state/store.redb")).unwrap();
    processes.insert(0, Process::station(dir, 0));
    play_through(dir, 1);
    await_log(dir, "wait.log", "run 1 excluded the station");
    play_through(dir, 2);
    assert!(waiting.0.wait().unwrap().success());
    await_log(dir, "wait.log", "run 2 counted it");
    await_log(dir, "0.log", "run 2 committed");
    assert!(!dir.read("0.log").contains("7000"));

    let table = printed(dir, "result fleet/station-0 --all --csv");
    let mut rows = table.lines().map(|row| row.split(',').collect::<Vec<_>>());
    let header = rows.next().unwrap();
    let sum = header.iter().position(|&it| it == "sum").unwrap();
    let rows: Vec<_> = rows.map(|row| (row[1], row[5], row[sum])).collect();
    assert_eq!(rows, [("0", "", "5"), ("1", "0", "0"), ("2", "", "70006")]);
    assert_eq!(
        json(dir, "result fleet/station-0 --all")[2]["counted"]["tally"],
        70006
    );

    kill_process(Pid::from_child(&processes[3].0), Signal::TERM).unwrap();
    assert!(processes[3].0.wait().unwrap().success());
    assert!(!dir.join("fleet/station-3/api.sock").exists());
    let log = std::fs::read_to_string(dir.join("3.log")).unwrap();
    assert!(log.contains("stopping on SIGTERM"), "{log}");
    printed(
        dir,
        "provision mesh --out next --after fleet --first-run 3 --retire Di",
    );
    dir.refuses("rekey fleet/station-3 --from next", "retired");
    for id in 0..3 {
        printed(dir, &format!("rekey fleet/station-{id} --from next"));
    }
    for id in 0..3 {
        let status = || json(dir, &format!("status fleet/station-{id}"));
        wait_until(|| status()["epoch"] == 1 && !status()["clock"].is_null());
    }
    let report = play_through(dir, 4);
    assert_eq!(report["excluded"], json!([]));
    assert_eq!(report["result"]["count"], 3);
    assert_eq!(report["result"]["sum"], 70006);
}

#[test]
fn a_station_that_wakes_from_a_pause_gives_no_old_run_as_the_latest() {
    let dir = &Scratch::new();
    let processes = start_fleet(dir);
    play_through(dir, 0);
    processes[0].pause();
    play_through(dir, 3);
    let mut stream = UnixStream::connect(dir.join("fleet/station-0/api.sock")).unwrap();
    write!(stream, "GET /v1/runs/latest HTTP/1.1\r\n\r\n").unwrap();
    processes[0].resume();
    let answer = std::io::read_to_string(stream).unwrap();
    assert!(answer.contains(r#""run":3,"#), "{answer}");
}

#[test]
fn submit_and_the_python_client_send_again_what_a_wipe_lost() {
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    let counted = json(dir, "submit fleet/station-0 --add 1");
    play_through(dir, 0);
    let lost = json(dir, "submit fleet/station-0 --add 10");
    let waiting = Process::start(dir, "submit fleet/station-0 --add 100 --wait", "wait.log");
    let mut python = Command::new("python3");
    python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/examples/census.py"));
    python.args(["fleet/station-0", "1000"]).current_dir(&**dir);
    python.stdout(fs::File::create(dir.join("python.log")).unwrap());
    let python = Process(python.spawn().unwrap());
    let await_both = |words| ["wait.log", "python.log"].map(|log| await_log(dir, log, words));
    await_both("run 1 is the first");

    drop(processes.remove(0));
    Folder::new(dir.join("fleet/station-0")).wipe().unwrap();
    processes.insert(0, Process::station(dir, 0));
    play_through(dir, 2);
    for (amount, earlier, first_run) in [(1, counted, 0), (10, lost, 3)] {
        let [key, receipt] = ["key", "receipt"].map(|name| earlier[name].as_str().unwrap());
        let line = format!("submit fleet/station-0 --add {amount} --key {key} --receipt {receipt}");
        assert_eq!(json(dir, &line)["first_run"], first_run);
    }
    wait_until(|| json(dir, "status fleet/station-0")["input"][0]["value"] == 1111);
    assert_eq!(play_through(dir, 3)["result"]["sum"], 1111);
    await_both("run 3 counted it");
    for mut client in [waiting, python] {
        assert!(client.0.wait().unwrap().success());
    }
    await_log(dir, "0.log", "wiped or rolled back");
}

#[test]
fn an_export_has_no_row_for_a_run_before_the_fleet_s_first() {
    let dir = &Scratch::new();
    let mut processes = start_fleet_with(dir, "--first-run 5");
    play_through(dir, 6);
    for _running_and_then_stopped in 0..2 {
        let output = run(dir, "result fleet/station-1 --all --csv");
        let table = String::from_utf8(output.stdout).unwrap();
        let runs = table.lines().map(|row| row.split(',').nth(1).unwrap());
        assert_eq!(Vec::from_iter(runs), ["run", "5", "6"]);
        assert_eq!(String::from_utf8(output.stderr).unwrap(), "");
        processes.clear();
    }
}

#[test]
fn an_export_after_a_later_epoch_begins_at_the_fleet_s_first_run() {
    let dir = &Scratch::new();
    let mut processes = start_fleet_with(dir, "--first-run 5");
    drop(processes.remove(0));
    play_through(dir, 5);
    // As in the folders of an earlier release.
    let forget = |folder| fs::remove_file(dir.join(folder).join("first-run")).unwrap();
    ["fleet", "fleet/station-0"].into_iter().for_each(forget);
    processes.push(Process::station(dir, 0));
    assert_eq!(dir.read("fleet/station-0/first-run"), "5\n");
    forget("fleet/station-0");
    let provision = "provision mesh --out next --after fleet --first-run 8 --unfenced";
    printed(dir, provision);
    for id in 0..4 {
        printed(dir, &format!("rekey fleet/station-{id} --from next"));
    }
    play_through(dir, 10);
    let export = |id| {
        let output = run(dir, &format!("result fleet/station-{id} --all --csv"));
        let table = String::from_utf8(output.stdout).unwrap();
        let first = table.lines().nth(1).unwrap().split(',').nth(1).unwrap();
        (first.to_owned(), String::from_utf8(output.stderr).unwrap())
    };
    assert_eq!(export(1), ("5".into(), "".into()));
    assert_eq!(export(0).0, "5");
    assert_eq!(dir.read("fleet/station-0/first-run"), "5\n");
    forget("fleet/station-1");
    let (first, warning) = export(1);
    assert!(first == "5" && warning.contains("before 5"), "{warning}");
}

#[test]
fn an_export_marks_the_runs_that_it_lacks_and_fills_them_from_a_stopped_station() {
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    play_through(dir, 1);
    drop(processes.remove(0));
    play_through(dir, 45);
    // Its neighbours would pass on the results that it missed.
    printed(dir, "steer air cut 0");
    processes.push(Process::station(dir, 0));
    play_through(dir, 48);
    let export = |folders| {
        let output = run(dir, &format!("result {folders} --all --csv"));
        let rows = csv::Reader::from_reader(&output.stdout[..]).into_deserialize();
        let rows: Vec<BTreeMap<String, String>> = rows.map(Result::unwrap).collect();
        assert_eq!(rows.len(), 49);
        (rows, String::from_utf8(output.stderr).unwrap())
    };
    let (rows, warnings) = export("fleet/station-0");
    assert_eq!([&rows[2]["status"], &rows[2]["sum"]], ["no-record", ""]);
    assert!(warnings.contains("no record of runs 2 to"), "{warnings}");

    drop(processes.remove(0));
    let (rows, warnings) = export("fleet/station-0 fleet/station-1");
    assert!(warnings.is_empty() && rows.iter().all(|it| it["status"] == "committed"));
    assert_eq!(
        [&rows[2]["station"], &rows[2]["excluded_names"]],
        ["1", "Ada"]
    );
    assert!(["Bo", "Cy", "Di"].contains(&&*rows[2]["coordinator_name"]));
    assert!(rows.is_sorted_by_key(|it| it["started_at"].parse::<Timestamp>().unwrap()));

    printed(dir, "provision mesh --out other --unfenced");
    dir.refuses(
        "result fleet/station-0 other/station-1 --all",
        "another fleet",
    );
}

/// A fenced fleet's channel and stations, and its middle listener, its last one and a guard.
fn start_fence(dir: &Scratch) -> (Process, BTreeMap<u16, Process>, [Station; 3]) {
    printed(
        dir,
        "generate canyon --stations 16 --length 800 --faults 0 --out mesh",
    );
    printed(dir, "provision mesh --out fleet");
    let channel = Process::start(dir, CHANNEL, "air.log");
    let roster = Roster::load(&dir.join("fleet")).unwrap();
    let stations = roster
        .ids()
        .map(|id| (id, Process::station(dir, id.into())));
    let mut fence = Scenario::load(dir.join("mesh"))
        .unwrap()
        .fence()
        .unwrap()
        .stations;
    fence.sort_by_key(|it| (it.place().x_m - 400.0).abs() as u32);
    let (listeners, guards): (Vec<_>, Vec<_>) =
        fence.into_iter().partition(|it| it.colour.is_some());
    (
        channel,
        stations.collect(),
        [listeners[0], *listeners.last().unwrap(), guards[0]],
    )
}

#[test]
fn a_station_names_what_keeps_it_out_of_the_cells_until_that_is_mended() {
    let dir = &Scratch::new();
    let (_channel, mut stations, [moved, listener, _]) = start_fence(dir);
    let status = |id| format!("status fleet/station-{id}");
    let alarms =
        || json!([3, listener.id, moved.id].map(|id| json(dir, &status(id))["alarms"].take()));
    let move_by = |by_m: f64| {
        let (x_m, y_m) = (moved.place().x_m + by_m, moved.place().y_m);
        printed(dir, &format!("steer air move -- {} {x_m} {y_m}", moved.id));
    };
    // A relay's gauges close in its first runs.
    play_through(dir, 3);
    assert_eq!(alarms(), json!([[], [], []]));

    printed(dir, &format!("steer air cut 3 {}", listener.id));
    move_by(60.0);
    play_through(dir, 18);
    dir.says(&status(3), &["no listener of the fence has invited it"]);
    dir.says(
        &status(listener.id),
        &["hears no other relay", "keeps its cell shut"],
    );
    // What it has measured outlives it.
    stations.remove(&moved.id);
    stations.insert(moved.id, Process::station(dir, moved.id.into()));
    dir.says(&status(moved.id), &["it has moved"]);

    printed(dir, "steer air heal");
    move_by(0.0);
    assert_eq!(play_through(dir, 38)["result"]["count"], 16);
    assert_eq!(alarms(), json!([[], [], []]));
}

#[test]
fn a_station_names_the_relay_to_mend_and_says_why_runs_abort() {
    let dir = &Scratch::new();
    let (_channel, mut stations, [.., Station { id: relay, .. }]) = start_fence(dir);
    assert_eq!(play_through(dir, 0)["result"]["relays_down"], json!([]));
    assert_eq!(json(dir, "status fleet/station-1")["alarms"], json!([]));

    stations.remove(&relay);
    assert_eq!(
        play_through(dir, 2)["result"]["relays_down"],
        json!([relay])
    );
    let mend = format!("mend     first relay {relay} at");
    dir.says("status fleet/station-1", &[&mend, "relays are down"]);

    // Six rovers are left, and the western half of the relays.
    let west = Scenario::load(dir.join("mesh"))
        .unwrap()
        .west_to_east(Role::Relay);
    stations.retain(|id, _| *id < 6 || west[..west.len() / 2].contains(id));
    let abort = &play_through(dir, 5)["abort"];
    let heard = abort["heard"].as_array().unwrap();
    let told = [
        &abort["reason"],
        &abort["rovers_heard"],
        &abort["fence_heard"]["relays"],
    ];
    assert_eq!(
        json!(told),
        json!(["too-few-relays", heard.len(), stations.len() - 6])
    );
    assert_eq!(heard.len(), 3);
    assert_eq!(abort["relays_heard"], stations.len() - 6);
    dir.says("result fleet/station-0 --run 5", &["no result, but"]);
    dir.says(
        "status fleet/station-1",
        &["every run since run 3 has aborted"],
    );
}

#[test]
fn over_1000_runs_memory_stays_flat_and_the_disk_grows_by_outcomes_and_keys() {
    memory_stays_flat_and_the_disk_grows_by_outcomes_and_keys(1000, || uncached(test_build()));
}

/// Most of a station's memory is its code, so only the build that users get can be held to a size.
#[test]
#[ignore = "run by .ci/steps/memory"]
fn a_station_of_the_release_build_fits_in_16_mib() {
    let release = || uncached(Command::new(std::env::var_os("QUIET_MESH").unwrap()));
    let peak_kib = memory_stays_flat_and_the_disk_grows_by_outcomes_and_keys(1000, release);
    // Half a MiB is left for the caches.
    assert!(peak_kib <= (16 << 10) - 512);
}

#[test]
#[ignore = "takes minutes"]
fn over_5000_runs_memory_stays_flat_and_the_disk_grows_by_outcomes_and_keys() {
    memory_stays_flat_and_the_disk_grows_by_outcomes_and_keys(5000, || uncached(test_build()));
}

/// glibc's caches of freed blocks are bounded, but fill slowly and at random, and would hide a leak.
/// So do its arenas, since on a virtual clock two threads take turns at the store, and its spare stacks.
fn uncached(mut program: Command) -> Command {
    let tunables =
        "glibc.malloc.tcache_count=0:glibc.malloc.arena_max=1:glibc.pthread.stack_cache_size=0";
    program.env("GLIBC_TUNABLES", tunables);
    program
}

/// Returns the peak, in KiB.
fn memory_stays_flat_and_the_disk_grows_by_outcomes_and_keys(
    runs: u64,
    program: fn() -> Command,
) -> u64 {
    let dir = &Scratch::new();
    let processes = common::fleet::start_fleet_as(program, dir, "");
    let folder = Folder::new(dir.join("fleet/station-0"));
    let mut marks = Vec::new();
    // The keys in memory stop growing at 2,048, and the results at 768. So memory is judged 300 runs later than the disk.
    for last in (49..runs + 300).step_by(50) {
        for input in 0..250 {
            let submission = Submission::add(1).key(format!("{last}-{input}"));
            folder.client().submit(&submission).unwrap();
        }
        assert_eq!(play_through(dir, last)["result"]["sum"], 5 * (last + 1));
        let ([private, stacks], peak) =
            (processes[0].private_memory(), processes[0].memory("VmHWM"));
        let disk = folder.store().metadata().unwrap().blocks() / 2;
        println!(
            "run {last}: {private} KiB private, {stacks} in stacks, {peak} KiB at most, {disk} KiB on the disk"
        );
        assert!(stacks <= 512);
        marks.push((private, peak, disk, stacks));
    }
    let after = |runs: u64| marks[runs as usize / 50 - 1];
    let (half, end) = (after(runs / 2 + 300), after(runs + 300));
    assert!(end.0 <= half.0 + 32 * runs / 1000);
    // Load decides whether the stack of a thread that has ended is still there. It takes 52 KiB.
    let late_stacks = marks.iter().rev().take(3).map(|it| it.3).min();
    assert!(late_stacks <= Some(half.3 + 64));
    // With the room that is left in their pages, a run's records take 630 bytes, and a key 120.
    assert!(after(runs).2 - after(runs / 2).2 <= runs / 2 * (630 + 5 * 120) * 5 / 4 / 1024);
    end.1
}

#[test]
fn a_log_that_nobody_reads_holds_up_nothing() {
    let dir = &Scratch::new();
    let mut processes = start_fleet(dir);
    drop(processes.remove(0));
    let (mut log, _unread) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[0; 512]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_quiet-mesh"));
    command.args(["station", "fleet/station-0", "--channel", "air"]);
    command.current_dir(&**dir).stderr(OwnedFd::from(log));
    let mut station = Process(command.spawn().unwrap());
    wait_until(|| run(dir, "submit fleet/station-0 --add 5").status.success());

    // More lines than the station keeps.
    play_through(dir, 300);
    assert_eq!(
        json(dir, "result fleet/station-0 --run 300")["result"]["sum"],
        5
    );
    kill_process(Pid::from_child(&station.0), Signal::TERM).unwrap();
    assert!(eventually(|| station.0.try_wait().unwrap()).success());
}

#[test]
fn on_a_virtual_clock_a_station_keeps_two_threads() {
    let dir = &Scratch::new();
    let processes = start_fleet(dir);
    printed(dir, "submit fleet/station-1 --add 5");
    assert_eq!(play_through(dir, 1)["result"]["sum"], 5);
    let tasks = format!("/proc/{}/task", processes[1].0.id());
    eventually(|| (std::fs::read_dir(&tasks).unwrap().count() == 2).then_some(()));
}

#[test]
fn a_station_that_is_given_no_more_threads_plays_on() {
    let dir = &Scratch::new();
    let processes = start_fleet(dir);
    printed(dir, "submit fleet/station-1 --add 5");
    // No limit on threads binds root, so this leaves no room for another's stack of 2 MiB.
    let current = Some((processes[1].memory("VmSize") + 1536) * 1024);
    let (pid, maximum) = (Pid::from_child(&processes[1].0), None);
    prlimit(Some(pid), Resource::As, Rlimit { current, maximum }).unwrap();
    assert_eq!(play_through(dir, 1)["result"]["sum"], 5);
}
