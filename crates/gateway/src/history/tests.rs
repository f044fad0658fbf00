use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use jiff::tz::TimeZone;
use quiet_mesh_client::{RunReport, Timestamp};
use quiet_mesh_core::reports::{self, Link};
use serde_json::{Value, from_value, json};

use super::{Backlog, History, Known, NO_RUN, Period, Summary, Timeline};
use crate::console::Console;

const BROKER: &str = "broker";

struct Disk(tempfile::TempDir);

impl Disk {
    fn new() -> Self {
        Disk(tempfile::tempdir().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn history(&self, name: &str) -> Result<History> {
        let history = History::create(&self.path(name))?;
        history.claim("fleet")?;
        Ok(history)
    }

    /// Changes the first byte of each `text` in a file.
    fn flip(&self, name: &str, text: &str) -> Result<()> {
        let mut bytes = fs::read(self.path(name))?;
        let places = bytes.windows(text.len()).enumerate();
        let places = Vec::from_iter(places.filter(|it| it.1 == text.as_bytes()).map(|it| it.0));
        assert!(!places.is_empty());
        places.into_iter().for_each(|at| bytes[at] ^= 1);
        Ok(fs::write(self.path(name), bytes)?)
    }
}

impl History {
    /// Rover 1's record at a `point` of its chain.
    fn put(&self, key: &str, place: u64, [after, point]: [u64; 2]) -> Result<()> {
        let (key, data) = (key.to_owned(), format!("granite {key}").into_bytes());
        let record = reports::Record { key, data, place };
        self.write(|| self.add_record(1, point, &record, Link { after, point }))
    }

    /// Publishes all that it would, and tells the `listeners` only of the last, as a broker that retains it does.
    fn publish(&self, listeners: &[&History]) -> Result<String> {
        let (mut keys, mut backlog, mut last) = (String::new(), Backlog::default(), None);
        while let Some(record) = self.unpublished(BROKER, &mut backlog, |_| true, 1)?.pop() {
            self.add_claim(BROKER, last.insert(self.claim_for(BROKER, &record)?))?;
            keys += &record.key;
        }
        for claim in last.iter() {
            listeners
                .iter()
                .try_for_each(|it| it.add_claim(BROKER, claim))?;
        }
        Ok(keys)
    }

    fn commit(&self, run: u64, at: &str, total: u64, orders: Value) -> Result<()> {
        let result = json!({"count": 1, "sum": total, "orders": orders});
        let report = json!({"station": 0, "run": run, "status": "committed", "started_at": at, "excluded": [], "result": result});
        self.write(|| self.add_report(&from_value(report)?))
    }

    fn rows(&self, run: u64) -> Result<()> {
        let rows =
            json!({"run": run, "season": 0, "rows": [{"station": 1, "counted": {"tally": 1}}]});
        self.add_rows(&from_value(rows)?)
    }

    fn days(&self) -> Result<Vec<(Option<i64>, bool)>> {
        let timeline = Timeline::load(self, &TimeZone::UTC)?;
        let spans = timeline.spans(Period::Day, [None; 2], false);
        Ok(Vec::from_iter(
            spans.iter().map(|it| (it.found(), it.is_exact)),
        ))
    }
}

const NOON: &str = "2027-01-10T12:00:00Z";

fn help(given: u64) -> Value {
    json!({"id": "01", "from": 3, "to": null, "text": "help", "given": given, "urgent": true})
}

#[test]
fn a_record_is_passed_over_only_on_a_proof_that_the_broker_has_had_it() -> Result<()> {
    let disk = Disk::new();
    let [first, second] = [disk.history("first")?, disk.history("second")?];
    for history in [&first, &second] {
        history.put("a", 10, [0, 1])?;
        history.put("b", 11, [1, 2])?;
    }
    assert_eq!(first.publish(&[&second])?, "ab");
    // Only the first gateway gets `c`. The rover then loses its disk, and its clock is behind.
    first.put("c", 12, [2, 3])?;
    second.put("d", 5, [0, 4])?;
    second.put("e", 20, [4, 5])?;
    assert_eq!(second.publish(&[&first])?, "de");
    first.put("d", 5, [0, 4])?;
    first.put("e", 20, [4, 5])?;
    assert_eq!(first.publish(&[])?, "c");
    Ok(())
}

#[test]
fn a_gateway_that_catches_up_waits_for_the_proof_only_while_it_can_come() -> Result<()> {
    let disk = Disk::new();
    let [first, late, unlucky] = [
        disk.history("first")?,
        disk.history("late")?,
        disk.history("unlucky")?,
    ];
    first.put("a", 10, [0, 1])?;
    first.put("b", 11, [1, 2])?;
    first.publish(&[&late, &unlucky])?;
    for history in [&late, &unlucky] {
        history.execute(
            "INSERT INTO windows VALUES (1, 0, 0, unhex('01' || hex(zeroblob(19))))",
            [],
        )?;
        history.put("a", 10, [0, 1])?;
        assert_eq!(history.publish(&[])?, "");
    }
    late.put("b", 11, [1, 2])?;
    unlucky.execute("INSERT INTO idle VALUES (1)", [])?;
    assert_eq!([late.publish(&[])?, unlucky.publish(&[])?], ["", "a"]);
    Ok(())
}

#[test]
fn a_backup_into_a_file_with_one_wrong_bit_fails_and_leaves_that_as_it_is() -> Result<()> {
    for text in ["granite a", "7777"] {
        let disk = Disk::new();
        let (history, backup) = (disk.history("history")?, disk.path("backup"));
        history.put("a", 1, [0, 1])?;
        history.put("b", 2, [1, 2])?;
        history.commit(0, NOON, 7777, json!([]))?;
        history.back_up(&backup)?;
        assert!(history.back_up(&backup)?.damage.is_none());
        disk.flip("backup", text)?;
        let before = fs::read(&backup)?;
        let error = history.back_up(&backup).err().expect("it is damaged");
        assert!(format!("{error:#}").contains("is damaged") && fs::read(&backup)? == before);
        let restored = History::open(&backup)?.restore(&disk.path("new"), disk.0.path())?;
        assert!(restored.damage.is_some() && restored.runs == 1);
        let new = disk.history("new")?;
        assert!(new.damaged_records()?.is_empty());
        // With a later record's link, it would tell the rover that it has all.
        assert_eq!(new.link(1, 2)?.is_some(), text == "7777");
    }
    Ok(())
}

#[test]
fn a_damaged_record_is_not_published_and_a_restore_mends_it() -> Result<()> {
    let disk = Disk::new();
    disk.history("history")?.put("a", 1, [0, 1])?;
    disk.history("history")?.back_up(&disk.path("backup"))?;
    disk.flip("history", "granite a")?;
    assert_eq!(disk.history("history")?.publish(&[])?, "");
    History::open(&disk.path("backup"))?.restore(&disk.path("history"), disk.0.path())?;
    assert_eq!(disk.history("history")?.publish(&[])?, "a");
    Ok(())
}

#[test]
fn a_row_that_a_wrong_bit_has_made_unreadable_costs_a_restore_only_that_row() -> Result<()> {
    for text in [
        "order\":",
        "role\":",
        "status\":",
        "null,1]",
        "-01-10\"",
        "UTC",
    ] {
        let disk = Disk::new();
        let history = disk.history("history")?;
        history.put("a", 1, [0, 1])?;
        history.commit(0, NOON, 7, json!([help(0)]))?;
        history.rows(0)?;
        history.add_station(0, &from_value(json!({"station": 1, "role": "rover"}))?)?;
        history.set_zone(&TimeZone::UTC)?;
        history.set_note("console", &json!({"last_run": 0, "today": "2027-01-10"}))?;
        history.back_up(&disk.path("backup"))?;
        disk.flip("backup", text)?;
        let backup = History::open(&disk.path("backup"))?;
        assert!(
            backup
                .restore(&disk.path("new"), disk.0.path())?
                .damage
                .is_some()
        );
        let new = disk.history("new")?;
        assert_eq!(new.record_counts(0)?, [(1, 1)], "{text}");
        new.zone()?;
        new.note::<Console>("console")?;
        new.counted("tally", 0)?;
        // A sound copy then mends it.
        history.restore(&disk.path("new"), disk.0.path())?;
        assert_eq!(
            (new.days()?, new.messages()?.len()),
            (history.days()?, 1),
            "{text}"
        );
    }
    Ok(())
}

#[test]
fn a_backup_that_leaves_a_damaged_record_out_asks_for_it_again() -> Result<()> {
    let disk = Disk::new();
    for (key, point) in [("a", 1), ("b", 2), ("c", 3)] {
        disk.history("history")?
            .put(key, point, [point - 1, point])?;
    }
    disk.flip("history", "granite b")?;
    let backup = disk.history("history")?.back_up(&disk.path("backup"))?;
    assert!(backup.damage.is_some());
    History::open(&disk.path("backup"))?.restore(&disk.path("new"), disk.0.path())?;
    let new = disk.history("new")?;
    // With a later record's link, it would tell the rover that it has all.
    let links = [1, 2, 3].map(|it| new.link(1, it).unwrap().is_some());
    assert_eq!(links, [true, false, false]);
    Ok(())
}

#[test]
fn a_merge_hides_no_message_clearing_rover_or_zone() -> Result<()> {
    let disk = Disk::new();
    let [first, stale] = [disk.history("first")?, disk.history("stale")?];
    let aborted = json!({"station": 0, "run": 1, "status": "aborted", "received": [help(1)]});
    first.add_report(&from_value::<RunReport>(aborted)?)?;
    first.commit(2, NOON, 0, json!([help(2)]))?;
    first.add_clearing(&first.messages()?[1].id, Timestamp::now())?;
    first.add_station(
        1,
        &from_value(json!({"station": 9, "role": "rover", "name": "Zed"}))?,
    )?;
    first.set_zone(&TimeZone::posix("BASE-14")?)?;
    first.set_note("console", &json!({"last_run": 2}))?;
    stale.commit(1, NOON, 0, json!([]))?;
    stale.add_station(
        0,
        &from_value(json!({"station": 9, "role": "rover", "name": "Old"}))?,
    )?;
    stale.set_zone(&TimeZone::UTC)?;
    stale.set_note("console", &json!({"last_run": 1}))?;
    let backup = disk.path("backup");
    [first, stale]
        .iter()
        .try_for_each(|it| it.back_up(&backup).map(drop))?;
    let console = Console::saved(&backup, Timestamp::now())?;
    assert_eq!(
        Vec::from_iter(console.urgent.iter().map(|it| it.given.run)),
        [1]
    );
    assert_eq!(
        console.zone.unwrap().to_offset(NOON.parse()?),
        jiff::tz::offset(14)
    );
    assert_eq!(
        History::open(&backup)?.roster()?[0].1.name.as_deref(),
        Some("Zed")
    );
    Ok(())
}

#[test]
fn a_reader_and_a_writer_that_have_stopped_hold_up_neither() -> Result<()> {
    let disk = Disk::new();
    let writer = disk
        .history("history")?
        .impatient(std::time::Duration::ZERO)?;
    let reader = History::open(&disk.path("history"))?;
    reader
        .database
        .execute_batch("BEGIN; SELECT * FROM notes")?;
    writer.put("a", 1, [0, 1])?;
    writer.database.execute_batch("BEGIN EXCLUSIVE")?;
    assert_eq!(
        History::glance(&disk.path("history"))?.record_counts(0)?,
        [(1, 1)]
    );
    Ok(())
}

#[test]
fn no_day_is_exact_that_a_wrong_clock_or_an_unseen_season_may_have_changed() -> Result<()> {
    let disk = Disk::new();
    let (stale, full) = (disk.history("stale")?, disk.history("full")?);
    for (run, at) in (0..).zip([NOON, "2026-12-11T12:00:00Z", NOON]) {
        stale.commit(run, at, 5 * run + 3, json!([]))?;
        stale.rows(run)?;
    }
    assert_eq!(stale.days()?, [(Some(13), false)]);
    full.commit(0, NOON, 100, json!([]))?;
    full.rows(0)?;
    assert_eq!(full.days()?, [(Some(100), true)]);
    full.commit(1, NOON, 107, json!([]))?;
    assert_eq!(full.days()?, [(Some(107), false)]);
    full.commit(2, NOON, 7, json!([]))?;
    assert_eq!(full.days()?, [(Some(107), false), (None, false)]);
    Ok(())
}

#[test]
#[should_panic(expected = "the step is believed")]
fn known_issue_no_day_is_exact_after_a_clock_has_stepped_ahead_for_good() {
    let disk = Disk::new();
    let history = disk.history("ahead").unwrap();
    for (run, at) in (0..).zip([NOON, "2031-01-01T12:00:00Z", "2031-01-01T12:10:00Z"]) {
        history.commit(run, at, 5 * run + 3, json!([])).unwrap();
        history.rows(run).unwrap();
    }
    let (_, is_exact) = *history.days().unwrap().last().unwrap();
    assert!(!is_exact, "the step is believed");
}

#[test]
fn a_gateway_that_starts_before_its_restore_goes_on_from_the_backup() -> Result<()> {
    let disk = Disk::new();
    for (name, with_records) in [("new", &[2][..]), ("backup", &[1, 2])] {
        let history = disk.history(name)?;
        history.execute("INSERT INTO assemblers VALUES (1, ?1), (2, ?1)", [name])?;
        for &station in with_records {
            let record = reports::Record {
                key: name.into(),
                data: vec![],
                place: 0,
            };
            history.add_record(station, 0, &record, Link { after: 0, point: 1 })?;
        }
    }
    disk.history("backup")?
        .restore(&disk.path("new"), disk.0.path())?;
    let sql = "SELECT state FROM assemblers ORDER BY station";
    let states = disk
        .history("new")?
        .all(sql, |it| Ok(it.get::<_, String>(0)?))?;
    assert_eq!(states, ["backup", "new"]);
    Ok(())
}

#[test]
fn a_gap_in_a_rover_s_records_ends_with_the_restore_that_fills_it() -> Result<()> {
    let disk = Disk::new();
    let (new, old) = (disk.history("new")?, disk.history("old")?);
    new.add_gap(1, 1)?;
    old.put("a", 1, [0, 1])?;
    assert_eq!(new.gaps()?.len(), 1);
    old.restore(&disk.path("new"), disk.0.path())?;
    assert!(new.gaps()?.is_empty());
    Ok(())
}

#[test]
fn no_backup_on_the_history_s_own_disk_lets_rovers_forget() -> Result<()> {
    let disk = Disk::new();
    let history = disk.history("history")?;
    history.add_window(0, 7, &[])?;
    assert!(history.back_up(&disk.path("backup"))?.caveat.is_some());
    History::open(&disk.path("backup"))?.restore(&disk.path("history"), disk.0.path())?;
    assert_eq!(history.backed_up()?, None);
    let other = tempfile::tempdir_in(quiet_mesh_private::MEMORY)?;
    let is_elsewhere = history
        .back_up(&other.path().join("backup"))?
        .caveat
        .is_none();
    assert_eq!(history.backed_up()?, is_elsewhere.then_some(7));
    // A backup of a backup leaves its source as it was.
    let before = fs::read(disk.path("backup"))?;
    History::open(&disk.path("backup"))?.back_up(&other.path().join("second"))?;
    assert!(fs::read(disk.path("backup"))? == before);
    Ok(())
}

#[test]
fn a_reader_reads_only_the_runs_that_have_changed_and_knows_what_a_new_one_would() -> Result<()> {
    let disk = Disk::new();
    let (history, other) = (disk.history("history")?, disk.history("other")?);
    let add = |run: u64, status: &str| {
        let result = (status == "committed").then(|| json!({"count": 1, "sum": run}));
        let excluded = result.as_ref().map(|_| [run % 3]);
        let report = json!({"station": 0, "run": run, "status": status, "started_at": NOON, "excluded": excluded, "result": result});
        history.write_from(|| {
            history.add_report(&from_value(report)?)?;
            history.rows(run).map(|()| run)
        })
    };
    let mut known = Known::default();
    let mut look = || {
        let history = disk.history("history")?;
        let from = known.catch_up(&history, history.edition()?)?;
        let kept = Summary::of(&known, &history, &TimeZone::UTC)?;
        let [kept, new] = [kept, Summary::load(&history, &TimeZone::UTC)?].map(|it| {
            let (runs, window) = (&it.timeline, it.timeline.moment(20));
            format!("{:?}", (&runs.decided, &runs.undecided, window, it.records))
        });
        assert_eq!(kept, new);
        anyhow::Ok(from)
    };
    for run in 1..10 {
        add(run, if run == 4 { "aborted" } else { "committed" })?;
    }
    assert_eq!(look()?, 0);
    fs::copy(disk.path("history"), disk.path("copy"))?;
    add(10, "committed")?;
    assert_eq!(look()?, 10);
    // An old run turns out to have committed, and a window comes before its run's report.
    add(4, "committed")?;
    history.add_window(0, 20, &[])?;
    assert_eq!(look()?, 4);
    add(20, "committed")?;
    assert_eq!(look()?, 20);
    history.write_from(|| Ok(NO_RUN))?;
    assert_eq!(look()?, NO_RUN);

    other.commit(15, NOON, 15, json!([]))?;
    other.put("a", 1, [0, 1])?;
    other.restore(&disk.path("history"), disk.0.path())?;
    add(21, "committed")?;
    assert_eq!(look()?, 0);
    for run in 22..122 {
        add(run, "committed")?;
    }
    assert_eq!(look()?, 0, "it has missed more writes than the trail has");
    drop(history);
    fs::copy(disk.path("copy"), disk.path("history"))?;
    assert_eq!(look()?, 0, "the file has been put back");
    Ok(())
}
