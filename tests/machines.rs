//! Images of a disk on other machines. A file with a serial stands for each machine.

mod common;

use std::process::Command;

use common::fleet::{play_through, start_fleet_as};
use common::process::{Process, test_build};
use common::{Scratch, json};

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

    // The control: on its own machine it makes up the quorum, and `bind` changes nothing.
    assert_eq!(run(dir, bind).0, Some(0));
    let original = Process::station_as(on_machine(), dir, 0);
    assert_eq!(play_through(dir, 1)["status"], "committed");
    drop(original);

    dir.write("serial", "second");
    let (code, message) = run(dir, start);
    assert!(
        code == Some(2) && message.contains("quiet-mesh bind"),
        "{message}"
    );
    assert_eq!(run(dir, bind).0, Some(0));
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
