//! Images of a disk on other machines. A file with a serial stands for each machine.

mod common;

use std::process::Command;

use common::fleet::{play_through, start_fleet_as};
use common::process::{Process, test_build};
use common::{Scratch, json};
use quiet_mesh_testing::wait_until;

/// The program on the machine whose serial is in the file `serial`.
fn on_machine() -> Command {
    let mut program = test_build();
    program.env("QUIET_MESH_SERIAL_FILE", "serial");
    program
}

fn run(dir: &Scratch, line: &str) -> (Option<i32>, String) {
    let mut program = on_machine();
    let output = program
        .args(line.split(' '))
        .current_dir(&**dir)
        .output()
        .unwrap();
    (
        output.status.code(),
        String::from_utf8(output.stderr).unwrap(),
    )
}

/// The folders stay as they are, with their times and inodes, as they do in an image.
#[test]
fn an_image_on_another_machine_votes_only_once_it_is_bound_there_and_has_caught_up() {
    let dir = &Scratch::new();
    dir.write("serial", "first");
    let mut processes = start_fleet_as(on_machine, dir, "");
    json(dir, "submit fleet/station-0 --total 5");
    play_through(dir, 0);
    let (bind, start) = (
        "bind fleet/station-0",
        "station fleet/station-0 --channel air",
    );
    assert!(run(dir, bind).1.contains("already running"));
    drop(processes.remove(3));
    drop(processes.remove(0));

    // The control: on its own machine it makes up the quorum.
    let original = Process::station_as(on_machine(), dir, 0);
    assert_eq!(play_through(dir, 1)["status"], "committed");
    drop(original);

    dir.write("serial", "second");
    let (code, message) = run(dir, start);
    assert!(
        code == Some(2) && message.contains("quiet-mesh bind"),
        "{message}"
    );
    // An operator's shell need not have the station's variable.
    common::printed(dir, bind);
    let moved = Process::station_as(on_machine(), dir, 0);
    assert_eq!(play_through(dir, 2)["abort"]["reason"], "too-few-disks");
    let _fourth = Process::station(dir, 3);
    assert_eq!(play_through(dir, 4)["result"]["sum"], 5);
    drop(moved);

    for (file, text, words) in [
        ("serial", "first", "another machine"),
        ("fleet/station-0/identity/machine", "{", "quiet-mesh bind"),
        ("serial", "\n", "no serial"),
    ] {
        dir.write(file, text);
        assert!(run(dir, start).1.contains(words), "{words}");
    }
}

#[test]
fn a_copied_folder_keeps_its_vote_only_if_the_operator_says_that_it_was_moved() {
    let dir = &Scratch::new();
    let mut processes = start_fleet_as(test_build, dir, "");
    play_through(dir, 0);
    drop(processes.remove(3));
    drop(processes.remove(0));
    let mut runs = 1..;
    let mut commits_after = |options: &str| {
        let said = common::printed(dir, format!("bind fleet/station-0 {options}").trim_end());
        let _station = Process::station(dir, 0);
        let has_committed = play_through(dir, runs.next().unwrap())["status"] == "committed";
        assert_eq!(said.contains("keeps its vote"), has_committed, "{said}");
        has_committed
    };
    assert!(!commits_after(""), "it may be a backup, put back in place");
    assert!(commits_after("--moved"));
    std::fs::rename(dir.join("fleet/station-0"), dir.join("original")).unwrap();
    dir.copy("original", "fleet/station-0");
    let answers = ["", "", "--moved", "", "--restored", "--moved"].map(commits_after);
    assert_eq!(answers, [false, false, true, false, false, false]);
}

/// It is as the station left it, which shows nothing of votes from a copy.
#[test]
fn a_folder_that_was_left_behind_has_no_vote_after_a_bind_with_no_answer() {
    let dir = &Scratch::new();
    let mut processes = start_fleet_as(test_build, dir, "");
    play_through(dir, 0);
    drop(processes.remove(3));
    processes.remove(0).stop();
    let said = common::printed(dir, "bind fleet/station-0");
    assert!(!said.contains("keeps its vote"), "{said}");
    let _station = Process::station(dir, 0);
    assert_eq!(play_through(dir, 1)["status"], "aborted");
}

#[test]
fn a_voter_that_loses_power_at_any_sync_of_its_first_start_has_a_mark() {
    let dir = &Scratch::new();
    common::printed(dir, "generate canyon --stations 4 --length 100 --out mesh");
    common::printed(dir, "provision mesh --out fleet");
    let voting = || dir.answer("status relay --json")["voting"].take();
    let survives = |nth: &u32| {
        drop(std::fs::remove_dir_all(dir.join("relay")));
        dir.copy("fleet/station-4", "relay");
        let line = "station relay --channel air";
        let mut strace = Command::new("strace");
        // The station is the child, so that it ends with this test.
        strace.args([
            "-D",
            "-etrace=fsync",
            &format!("-einject=fsync:signal=KILL:when={nth}"),
        ]);
        strace.arg(test_build().get_program());
        let mut first = Process::start_as(strace, dir, line, "log");
        wait_until(|| first.0.try_wait().unwrap().is_some() || !voting().is_null());
        let has_survived = first.0.try_wait().unwrap().is_none();
        drop(first);
        let _second = Process::start(dir, line, "log");
        wait_until(|| !voting().is_null());
        assert_eq!(voting(), "votes", "killed at sync {nth}");
        has_survived
    };
    assert!((1..).find(survives) > Some(4));
}

#[test]
fn after_a_boot_a_machine_with_no_serial_votes_only_once_it_has_caught_up() {
    let dir = &Scratch::new();
    let mut processes = start_fleet_as(test_build, dir, "");
    play_through(dir, 0);
    drop(processes.remove(3));
    drop(processes.remove(0));
    let binding = r#"{"machine": {"serials": {}, "boot": "earlier"}, "move_id": 0}"#;
    dir.write("fleet/station-0/identity/machine", binding);
    let _rebooted = Process::station(dir, 0);
    assert_eq!(play_through(dir, 1)["abort"]["reason"], "too-few-disks");
    let fourth = Process::station(dir, 3);
    play_through(dir, 3);
    drop(fourth);
    assert_eq!(play_through(dir, 4)["status"], "committed");
}

#[test]
fn a_folder_that_could_not_be_bound_at_its_start_is_bound_before_its_next_vote() {
    let dir = &Scratch::new();
    let mut processes = start_fleet_as(test_build, dir, "");
    drop(processes.remove(0));
    let (file, draft) = ("identity/machine", "identity/machine.new");
    let [file, draft] = [file, draft].map(|it| dir.join("fleet/station-0").join(it));
    std::fs::remove_file(&file).unwrap();
    std::fs::create_dir(&draft).unwrap();
    let _station = Process::station(dir, 0);
    assert!(!file.exists());
    std::fs::remove_dir(&draft).unwrap();
    play_through(dir, 0);
    assert!(file.exists());
}
