//! Saved results of stations that run and cannot answer, and backups of base camp's history.

mod common;

use std::fs;

use common::fleet::{play_through, start_fleet};
use common::{Scratch, json, run};

#[test]
fn a_station_that_has_no_socket_or_is_paused_gives_what_it_has_saved() {
    let dir = &Scratch::new();
    let processes = start_fleet(dir);
    let result = play_through(dir, 0)["result"].take();
    play_through(dir, 1);
    // As on a read-only disk, the socket's name leads to no listener.
    dir.write("dead", "");
    fs::rename(dir.join("dead"), dir.join("fleet/station-2/api.sock")).unwrap();
    assert_eq!(
        json(dir, "result fleet/station-2 --run 0")["result"],
        result
    );
    assert_eq!(json(dir, "result fleet/station-2")["stale"], true);

    processes[0].pause();
    let export = run(dir, "result fleet/station-0 fleet/station-1 --all --csv");
    assert_eq!(String::from_utf8(export.stdout).unwrap().lines().count(), 3);
    assert!(
        String::from_utf8(export.stderr)
            .unwrap()
            .contains("fleet/station-0")
    );
}

#[test]
fn a_wrong_path_to_a_backup_is_explained() {
    let dir = &Scratch::new();
    dir.write("camp/api.lock", "");
    dir.write("usb/notes", "");
    dir.refuses("backup camp usb", "such as usb/camp.sqlite");
    dir.refuses("restore camp usb", "no backup at usb");
    dir.refuses("restore camp usb/typo", "no backup at usb/typo");
}
