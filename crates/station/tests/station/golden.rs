//! A station's folder as each format wrote it. A change that cannot read one needs a new format.

use std::path::{Path, PathBuf};

use quiet_mesh_client::{Fate, RunStatus, Submission};
use quiet_mesh_core::FORMAT_VERSION;
use quiet_mesh_station::Roster;

use crate::fixture::*;

fn golden(format: u8) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/format-{format}"))
}

const ADVICE: &str = "a format has changed. If no release has written it, write it again with \
                      `cargo test -p quiet-mesh-station -- --ignored write_the_latest_format`";

#[test]
fn a_folder_of_each_format_still_runs() {
    (1..=FORMAT_VERSION).for_each(run_a_folder);
}

/// Format 4 was the first to keep one.
#[test]
fn the_own_entry_of_each_format_outlives_every_store() {
    for format in 4..=FORMAT_VERSION {
        let mut site = site_with(format);
        std::fs::remove_file(site.folder(0).store()).unwrap();
        site.start_air_after(4);
        site.start_stations(0..4);
        site.play_through(7);
        // Formats 4 and 5 lack the input that run 4 may have counted.
        let tally = if format < 6 { 5 } else { 12 };
        assert_eq!(site.census(1, 7), (4, tally), "format {format}");
    }
}

/// A new fleet, whose station 0 has the folder of `format`.
fn site_with(format: u8) -> Site {
    let card = std::fs::read(golden(format).join("identity/epoch-0/station.json")).unwrap();
    let card: serde_json::Value = serde_json::from_slice(&card).unwrap();
    let mut roster = rovers(4);
    // The others must keep the period that the folder's fleet had.
    roster.class = serde_json::from_value::<Roster>(card["roster"].clone())
        .unwrap()
        .class;
    let site = Site::provision(&roster);
    std::fs::remove_dir_all(site.folder(0).path()).unwrap();
    copy_folder(&golden(format), site.folder(0).path());
    site
}

fn run_a_folder(format: u8) {
    let mut site = site_with(format);
    let daemon = site.open(&site.folder(0)).expect(ADVICE);
    site.stations.insert(0, Running::start(daemon));
    let runs = site.client(0).runs(0).expect(ADVICE);
    let statuses: Vec<_> = runs.iter().map(|report| report.status).collect();
    use RunStatus::{Committed, NoRecord};
    assert_eq!(statuses, [Committed, NoRecord, Committed, Committed]);
    assert_eq!(runs[1].learned.as_ref().unwrap().result["sum"], 20);
    assert_eq!(runs[2].recovery.as_ref().unwrap().input["tally"], Some(5));
    assert_eq!(site.census(0, 3), (4, 25));
    assert_eq!(site.fate(0, Some("a")), Fate::Counted { run: 0 });

    // Its keys still open the fleet's frames, and its book gives station 1 its tally back.
    site.start_air_after(3);
    site.await_time();
    site.start_stations(1..4);
    assert!(site.offer(0, 7, Some("b")).unwrap().repeat);
    send_many_keys(&site);
    site.play_through(5);
    assert_eq!(site.census(1, 5), (4, 32));
    for station in 0..4 {
        let alarms = site.status(station).alarms;
        assert!(
            !alarms.iter().any(|it| it.contains("clone")),
            "{format}: {alarms:?}"
        );
    }

    site.start_stations([0]);
    let fate = |first_run, key| site.fate(first_run, Some(key));
    assert_eq!(fate(0, "a"), Fate::Counted { run: 0 });
    assert_eq!(fate(4, "b"), Fate::Counted { run: 5 });
}

/// Sends many inputs at a time, since those share a sync.
fn send_many_keys(site: &Site) {
    const AT_A_TIME: usize = 128;
    for batch in 0..4096 / AT_A_TIME {
        let send = |number| {
            let submission = Submission::add(0).key(format!("{batch} {number}"));
            site.client(0).begin_submit(&submission).unwrap()
        };
        let pending: Vec<_> = (0..AT_A_TIME).map(send).collect();
        pending.into_iter().for_each(|it| _ = it.finish().unwrap());
    }
}

#[test]
#[ignore = "rewrites the golden folder"]
fn write_the_latest_format() {
    let mut site = Site::start(&rovers(4));
    site.add(0, 5, "a");
    site.add(1, 20, "a");
    site.play_through(0);
    site.stop(0);
    site.play_through(1);
    site.start_stations([0]);
    site.play_through(3);
    site.add(0, 7, "b");
    site.stop(0);
    copy_folder(site.folder(0).path(), &golden(FORMAT_VERSION));
}
