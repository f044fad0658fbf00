//! A station's folder as each format wrote it. A change that cannot read one needs a new format.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use quiet_mesh_client::{Delivery, Fate, Receipt, RunStatus, Submission};
use quiet_mesh_core::FORMAT_VERSION;
use quiet_mesh_station::Roster;

use crate::epochs::announce_season;
use crate::fixture::*;

fn golden(format: u8) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/format-{format}"))
}

/// The latest has a folder only from its release on.
fn formats() -> impl Iterator<Item = u8> {
    (1..=FORMAT_VERSION).filter(|&it| it < FORMAT_VERSION || golden(it).exists())
}

const ADVICE: &str = "a format has changed. If no release has written it, write it again with \
                      `cargo test -p quiet-mesh-station -- --ignored write_the_latest_format`";

#[test]
fn a_folder_of_each_format_still_runs() {
    formats().for_each(run_a_folder);
}

/// Format 4 was the first to keep one.
#[test]
fn the_own_entry_of_each_format_outlives_every_store() {
    for format in formats().filter(|&it| it >= 4) {
        let mut site = site_with(format);
        fs::remove_file(site.folder(0).store()).unwrap();
        site.start_air_after(4);
        site.start_stations(0..4);
        site.play_through(7);
        // Formats 4 and 5 lack the input that run 4 may have counted.
        let tally = match format {
            ..6 => 5,
            6..11 => 12,
            // It has the snapshot too, with station 1's row.
            _ => 32,
        };
        assert_eq!(site.census(1, 7), (4, tally), "format {format}");
    }
}

/// A new fleet, whose station 0 has the folder of `format`.
fn site_with(format: u8) -> Site {
    let card = fs::read(golden(format).join("identity/epoch-0/station.json")).unwrap();
    let card: serde_json::Value = serde_json::from_slice(&card).unwrap();
    let mut roster = rovers(4);
    // The others must keep the period that the folder's fleet had.
    let old = quiet_mesh_upgrade::convert_roster(card["roster"].clone(), &Default::default());
    roster.class = serde_json::from_value::<Roster>(old.unwrap())
        .unwrap()
        .class;
    let site = Site::provision(&roster);
    fs::remove_dir_all(site.folder(0).path()).unwrap();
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

    // Its keys still open the fleet's frames, and its snapshot gives station 1 its tally back.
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
    fs::remove_file(site.file(0, "identity/machine")).unwrap();
    copy_folder(site.folder(0).path(), &golden(FORMAT_VERSION));
}

/// What a client of an earlier release holds, and what that release went on to say of it.
#[derive(serde::Deserialize)]
struct Sent {
    rover: u16,
    add: i64,
    key: Option<String>,
    receipt: Receipt,
    fate: String,
}

/// Seven rovers after run 13, in a season from run 7, which also gave rover 3 new hardware. Rover 2
/// lost an input with its store, and rover 4 a correction with the season. Rover 5 has been out of
/// reach since run 11 counted it, and does not know of that. Rover 1's store is gone.
fn fleet_of_format_9() -> (Site, Vec<Sent>) {
    fleet_of_format(9)
}

fn fleet_of_format(format: u8) -> (Site, Vec<Sent>) {
    let mut site = Site::provision(&rovers(7));
    fs::remove_dir_all(site.path("fleet")).unwrap();
    let archive = golden(format).with_file_name(format!("format-{format}-fleet.tar.gz"));
    let mut tar = Command::new("tar");
    tar.arg("-xzf").arg(archive).current_dir(site.path(""));
    assert!(tar.status().unwrap().success());
    site.roster = Roster::load(&site.path("fleet")).unwrap();
    let sent = serde_json::from_slice(&fs::read(site.path("inputs.json")).unwrap());
    (site, sent.unwrap())
}

#[test]
fn receipts_of_format_9_get_the_answers_that_its_release_gave_even_with_the_new_stores_lost() {
    let (mut site, sent) = fleet_of_format_9();
    site.start_air_after(13);
    site.start_stations(0..7);
    let check = |site: &Site| {
        for it in &sent {
            let client = site.client(it.rover);
            for key in [it.key.as_deref(), None] {
                let fate = client
                    .track(&it.receipt, key, 0, Duration::ZERO)
                    .unwrap()
                    .fate;
                let is_of_other_hardware = it.rover == 3 && it.receipt.first_run < 7;
                match fate {
                    Fate::Counted { run } if it.fate == "counted" => {
                        let is_of_old_season = it.receipt.first_run < 5;
                        assert!(run >= it.receipt.first_run && (run < 7) == is_of_old_season);
                    }
                    Fate::Lost { .. } if it.fate == "lost" => {}
                    Fate::Unknown { .. } if is_of_other_hardware && key.is_none() => {}
                    _ => panic!("{} of rover {} is {fate:?}", it.add, it.rover),
                }
            }
        }
    };
    site.play_through(15);
    assert_eq!(site.census(0, 15), (7, 7338));
    check(&site);
    for id in [0, 2, 5] {
        site.lose_store(id);
    }
    site.play_through(17);
    check(&site);

    for it in sent.iter().filter(|it| it.key.is_some() && it.rover != 3) {
        let submission = Submission {
            add: Some(it.add),
            key: it.key.clone(),
            ..Submission::default()
        };
        match (site.client(it.rover).submit(&submission), &*it.fate) {
            (answer, "lost") if it.add < 0 => assert_eq!(problem(answer), "superseded"),
            (answer, fate) => assert_eq!(answer.unwrap().repeat, fate == "counted"),
        }
    }
    site.play_through(18);
    assert_eq!(site.census(0, 18), (7, 7338 + 11));
    assert!((0..7).all(|id| site.status(id).dropped == 0));
}

#[test]
fn a_conversion_that_is_cut_short_at_any_step_loses_nothing() {
    let (mut site, _) = fleet_of_format_9();
    let names = [
        "identity/taken-keys",
        "identity/own-entry",
        "state/store.redb",
    ];
    // The store takes its new file first, then the log, and then the keys go.
    for (id, steps_left) in [(0, 1), (1, 2), (4, 3), (5, 2)] {
        let before = names.map(|name| fs::read(site.file(id, name)).ok());
        site.start_stations([id]);
        site.stop(id);
        assert!(!site.file(id, names[0]).exists());
        for (name, bytes) in names.iter().zip(before).take(steps_left) {
            fs::write(site.file(id, name), bytes.unwrap()).unwrap();
            fs::write(site.file(id, name).with_extension("new"), "half a draft").unwrap();
        }
    }
    site.start_air_after(13);
    site.start_stations(0..7);
    site.play_through(15);
    assert_eq!(site.census(0, 15), (7, 7338));
}

#[test]
fn keys_of_format_9_that_alone_are_left_still_count_once() {
    let (mut site, _) = fleet_of_format_9();
    fs::remove_file(site.file(1, "identity/own-entry")).unwrap();
    site.start_air_after(13);
    site.start_stations(0..7);
    site.play_through(15);
    let mut again = Delivery::new(Submission::add(1000).key("new season"));
    for run in 16..=19 {
        (0..4).for_each(|_| site.client(1).advance(&mut again, Duration::ZERO).unwrap());
        site.play_through(run);
    }
    assert_eq!(site.census(0, 19), (7, 7338));
    assert!(matches!(again.fate(), Some(Fate::Unknown { .. })));
}

/// Rover 5's inputs with no key are one sum, of which run 11 counted 23.
#[test]
fn a_season_that_begins_with_the_upgrade_gets_only_the_inputs_that_no_run_counted() {
    let (mut site, _) = fleet_of_format_9();
    announce_season(&site, site.roster.clone(), 14);
    site.start_air_after(13);
    site.start_stations(0..7);
    site.play_through(17);
    assert_eq!(
        site.report(5, 17).counted.unwrap()["tally"],
        Some(31 + 37 + 41 + 61)
    );
}

/// Release 0.14.0 left six rovers after run 9, in a season from run 4. Rover 4 lists a void correction,
/// rover 5 is out of reach with an input, and rover 0 has an input that waits. Rover 0 has also given
/// the orders "delivered", "waiting" and "withdrawn". That release went on to count 4,377.
#[test]
fn a_fleet_of_format_11_goes_on_as_its_release_did_even_with_stores_lost() {
    for lost in [&[][..], &[0, 4, 5]] {
        let (mut site, sent) = fleet_of_format(11);
        (lost.iter()).for_each(|&id| fs::remove_file(site.folder(id).store()).unwrap());
        site.start_air_after(9);
        site.start_stations(0..6);
        site.play_through(12);
        assert_eq!(site.census(1, 12), (6, 4377));
        assert_eq!(site.census(1, 0), (6, 200));
        let result = |run| site.report(1, run).result.unwrap();
        assert_eq!(result(12)["coordinator"], 2);
        assert_eq!(result(7)["orders"][0]["text"], "delivered");
        assert!((10..=12).all(|run| !result(run)["orders"].to_string().contains("withdrawn")));
        assert_eq!(site.client(4).dropped().unwrap()[0].add, Some(-40));
        for it in &sent {
            let (client, key) = (site.client(it.rover), it.key.as_deref());
            let tracked = client.track(&it.receipt, key, 0, Duration::ZERO).unwrap();
            assert_eq!(serde_json::json!(tracked)["fate"], it.fate, "{key:?}");
            if let Ok(amount) = it.add.try_into() {
                assert!(site.offer(it.rover, amount, key).unwrap().repeat);
            }
        }
    }
}
