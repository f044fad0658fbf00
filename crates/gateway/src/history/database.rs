//! Every run's report and rows, the roster, the messages, and the rovers' reports and records, in one SQLite file.
//!
//! Invariant: a write only adds to what is known, save that a station can take back an abort. So any write can be
//! repeated, and to back up or to restore is to merge one history into another.
//!
//! A gateway's history has a write-ahead log, so that no reader holds up a writer, nor the reverse. Each write
//! is then moved into the file itself, unless a reader is in the way.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quiet_mesh_client::{Rows, Run, RunReport, RunStatus, Timestamp};
use quiet_mesh_private::{create_private_folder, open_private};
use rusqlite::{Connection, OpenFlags, Params, Row, params};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::inbox::Received;

/// Tells a history from any other SQLite file.
const APPLICATION: i64 = 0x514d_4853;
pub(super) const VERSION: i64 = 3;

/// A run's `rank` is 0 with no record, 1 if it aborted, 2 if it was learned and 3 if it committed. `by_id` is a JSON
/// list. A season's `last_run` is the last that is known to be in it.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS notes (name TEXT PRIMARY KEY, json TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS runs (run INTEGER PRIMARY KEY, rank INTEGER NOT NULL, started_ms INTEGER, report TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS counted (field TEXT NOT NULL, run INTEGER NOT NULL, by_id TEXT NOT NULL, UNIQUE (field, run));
    CREATE TABLE IF NOT EXISTS seasons (season INTEGER PRIMARY KEY, first_run INTEGER NOT NULL, last_run INTEGER NOT NULL);";

/// Version 2 adds these. A window has the reports that one `camp` heard, and a record's `run` is that of its window.
const REPORTS_SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS windows (run INTEGER NOT NULL, camp INTEGER NOT NULL, saved_ms INTEGER NOT NULL, reports BLOB NOT NULL,
        UNIQUE (run, camp));
    CREATE TABLE IF NOT EXISTS assemblers (station INTEGER PRIMARY KEY, state BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS records (station INTEGER NOT NULL, id TEXT NOT NULL, run INTEGER NOT NULL, place INTEGER NOT NULL,
        key TEXT NOT NULL, data BLOB NOT NULL, UNIQUE (station, id));
    CREATE INDEX IF NOT EXISTS records_of_rover ON records (station, run, place);
    CREATE INDEX IF NOT EXISTS records_of_run ON records (run);";

/// Version 3 adds these. A message's `heard` is the first run that brought it, and a station's `epoch` the last that
/// listed it. [`super::records`] explains the rest.
const CAMP_SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS roster (station INTEGER PRIMARY KEY, epoch INTEGER NOT NULL, entry TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS messages (id TEXT NOT NULL UNIQUE, heard INTEGER NOT NULL, message TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS clearings (id TEXT PRIMARY KEY, cleared_ms INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS links (station INTEGER NOT NULL, point INTEGER NOT NULL, after INTEGER NOT NULL, id TEXT NOT NULL,
        PRIMARY KEY (station, point)) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS links_of_record ON links (station, id);
    CREATE TABLE IF NOT EXISTS published (broker TEXT NOT NULL, station INTEGER NOT NULL, id TEXT NOT NULL, place INTEGER NOT NULL,
        point INTEGER, depth INTEGER NOT NULL, PRIMARY KEY (broker, station, id)) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS published_in_order ON published (broker, station, place);
    CREATE TABLE IF NOT EXISTS gaps (station INTEGER NOT NULL, point INTEGER NOT NULL, found_ms INTEGER NOT NULL, UNIQUE (station, point));
    CREATE TABLE IF NOT EXISTS idle (station INTEGER PRIMARY KEY);";

pub(super) const KEEP_BEST_RUN: &str = "ON CONFLICT DO UPDATE SET
    report = iif(excluded.rank > rank, excluded.report, report),
    started_ms = coalesce(excluded.started_ms, started_ms),
    rank = max(rank, excluded.rank)
    WHERE excluded.rank > rank OR (started_ms IS NULL AND excluded.started_ms IS NOT NULL)";
pub(super) const KEEP_LONGEST_SEASON: &str =
    "ON CONFLICT DO UPDATE SET last_run = max(last_run, excluded.last_run)";

pub(super) const FLEET: &str = "fleet";

/// The note of how far it has its gateway's archive.
pub(crate) const CURSOR: &str = "cursor";

/// A random note, which is drawn when a gateway takes a file for its history.
pub(super) const BIRTH: &str = "birth";

/// How long one writer waits for another.
const PATIENCE: Duration = Duration::from_secs(20);

const FLAGS: OpenFlags = OpenFlags::SQLITE_OPEN_READ_WRITE.union(OpenFlags::SQLITE_OPEN_URI);

/// What a file is opened for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    /// One of an earlier version stays as it is.
    Reading,
    Recording,
    /// A backup is one file, which any medium can hold.
    Backup,
}

/// A gateway's history, or a backup of one. Several processes can have it open.
pub struct History {
    pub(super) database: Connection,
    pub(super) path: PathBuf,
    /// That of the file. Tables that it lacks are in memory.
    pub(super) version: i64,
    patience: Duration,
}

impl History {
    /// The file that a `path` names: a rover's folder, a gateway's `--state`, or the file itself.
    pub fn locate(path: &Path) -> PathBuf {
        let is_rover_s = ["identity", "api.lock", "gateway"].map(|it| path.join(it).exists());
        match path.join("gateway.redb").exists() || !is_rover_s.contains(&true) {
            true if path.is_dir() => path.join("history.sqlite"),
            true => path.to_owned(),
            false => path.join("gateway/history.sqlite"),
        }
    }

    pub fn open(path: &Path) -> Result<Self> {
        let name = path.display();
        ensure!(
            path.is_file(),
            "there is no history at {name}: a gateway makes one as it starts"
        );
        Self::connect(path, Purpose::Reading).with_context(|| format!("cannot open {name}"))
    }

    /// The same, for a reader that does without if the file is locked.
    pub(crate) fn glance(path: &Path) -> Result<Self> {
        let probe =
            Connection::open_with_flags(uri(&std::path::absolute(path)?, Purpose::Reading), FLAGS)?;
        probe.busy_timeout(Duration::from_millis(200))?;
        probe.query_row("PRAGMA schema_version", [], |_| Ok(()))?;
        Self::open(path)
    }

    /// Opens one, or makes one that only its owner can read.
    pub fn create(path: &Path) -> Result<Self> {
        let create = || {
            let path = std::path::absolute(path)?;
            let folder = path.parent().unwrap_or(&path);
            create_private_folder(folder)?;
            let is_new = || !path.metadata().is_ok_and(|it| it.len() > 0);
            let turn = is_new().then(|| File::open(folder)).transpose()?;
            turn.iter().try_for_each(File::lock)?;
            if is_new() {
                // They are of a file that was moved away, and that a gateway may still have open.
                (companions(&path).iter()).for_each(|it| drop(fs::remove_file(it)));
                open_private(&path, File::options().append(true).create(true))?;
            }
            quiet_mesh_private::close(&path)?;
            let history = Self::connect(&path, Purpose::Recording)?;
            if history.note::<String>(BIRTH)?.is_none() {
                history.write(|| history.adopt())?;
            }
            anyhow::Ok(history)
        };
        create().with_context(|| format!("cannot open {}", path.display()))
    }

    /// The file is new, or a backup that was put in the history's place.
    fn adopt(&self) -> Result<()> {
        self.remove_note(super::merge::DIGEST)?;
        self.set_note(BIRTH, &uuid::Uuid::new_v4().to_string())
    }

    pub(super) fn connect(path: &Path, purpose: Purpose) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let mut history = History {
            database: Connection::open_with_flags(uri(&path, purpose), FLAGS)?,
            path,
            version: 0,
            patience: PATIENCE,
        };
        let database = &history.database;
        database.busy_timeout(PATIENCE)?;
        database.pragma_update(None, "synchronous", "EXTRA")?;
        if purpose != Purpose::Reading && history.pragma("schema_version")? == 0 {
            database.execute_batch(&format!(
                "BEGIN IMMEDIATE; PRAGMA application_id = {APPLICATION}; PRAGMA user_version = 1; {SCHEMA} COMMIT;"
            ))?;
        }
        let application = history.pragma("application_id")?;
        history.version = history.pragma("user_version")?;
        ensure!(application == APPLICATION, "it is no gateway's history");
        ensure!(history.version <= VERSION, "a later release wrote it");
        match purpose {
            Purpose::Reading => {}
            Purpose::Recording => database.pragma_update(None, "journal_mode", "WAL")?,
            Purpose::Backup => database.pragma_update(None, "journal_mode", "DELETE")?,
        }
        if history.version < VERSION {
            let lacking =
                [REPORTS_SCHEMA, CAMP_SCHEMA][usize::from(history.version > 1)..].concat();
            if purpose == Purpose::Reading {
                database.execute_batch(&lacking.replace("TABLE", "TEMP TABLE"))?;
                history.fill_camp_tables()?;
            } else {
                history.write(|| {
                    database
                        .execute_batch(&format!("PRAGMA user_version = {VERSION}; {lacking}"))?;
                    // The archive may have messages that came in an abort, which a merge has replaced.
                    history.remove_note(CURSOR)?;
                    history.link_old_records()?;
                    history.fill_camp_tables()
                })?;
                history.version = VERSION;
            }
        }
        Ok(history)
    }

    /// For a writer that would rather fail, and try again, than wait.
    pub(crate) fn impatient(mut self, patience: Duration) -> Result<Self> {
        ensure!(self.version == VERSION, "it has yet to be upgraded");
        self.database.busy_timeout(patience)?;
        self.patience = patience;
        Ok(self)
    }

    fn pragma(&self, name: &str) -> Result<i64> {
        Ok(self
            .database
            .pragma_query_value(None, name, |it| it.get(0))?)
    }

    /// While this stays, so do the rows' numbers.
    pub(crate) fn birth(&self) -> Result<Option<String>> {
        self.note(BIRTH)
    }

    /// [`Self::write`] for changes that tell nothing new of the fleet.
    pub(crate) fn write_aside(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let begin = || {
            let transaction = self.database.unchecked_transaction()?;
            // An immediate transaction would lock an attached file too.
            transaction.execute("DELETE FROM main.notes WHERE false", [])?;
            rusqlite::Result::Ok(transaction)
        };
        let transaction = begin().map_err(|error: rusqlite::Error| match error.sqlite_error_code() {
            Some(rusqlite::ErrorCode::DatabaseBusy) => anyhow::anyhow!(
                "{} is locked: a gateway or a `restore` hangs in a write, so resume it or end it",
                self.path.display()
            ),
            _ => error.into(),
        })?;
        work()?;
        transaction.commit()?;
        self.database.busy_timeout(Duration::ZERO)?;
        // The write is safe in the log, and the next tries again.
        _ = (self.database).query_row("PRAGMA main.wal_checkpoint(TRUNCATE)", [], |_| Ok(()));
        Ok(self.database.busy_timeout(self.patience)?)
    }

    pub(super) fn execute(&self, sql: &str, values: impl Params) -> Result<usize> {
        Ok(self.database.prepare_cached(sql)?.execute(values)?)
    }

    pub(super) fn all<T>(&self, sql: &str, read: impl Fn(&Row) -> Result<T>) -> Result<Vec<T>> {
        let mut query = self.database.prepare(sql)?;
        query.query_and_then([], read)?.collect()
    }

    /// The same, less the rows that are too damaged to `read`.
    pub(super) fn readable<T>(
        &self,
        sql: &str,
        read: impl Fn(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        let rows = self.all(sql, |it| Ok(read(it).ok()))?;
        Ok(rows.into_iter().flatten().collect())
    }

    pub(super) fn each(
        &self,
        sql: &str,
        values: impl Params,
        take: impl FnMut(&Row) -> Result<()>,
    ) -> Result<()> {
        let mut query = self.database.prepare_cached(sql)?;
        query.query_and_then(values, take)?.collect()
    }

    pub(super) fn first<T>(
        &self,
        sql: &str,
        values: impl Params,
        read: impl Fn(&Row) -> Result<T>,
    ) -> Result<Option<T>> {
        let mut query = self.database.prepare_cached(sql)?;
        query.query_and_then(values, read)?.next().transpose()
    }

    fn json<T: DeserializeOwned>(&self, sql: &str, values: impl Params) -> Result<Option<T>> {
        self.first(sql, values, |it| {
            Ok(serde_json::from_str(it.get_ref(0)?.as_str()?)?)
        })
    }

    pub(crate) fn note<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        self.json("SELECT json FROM notes WHERE name = ?", [name])
    }

    pub(crate) fn set_note(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let values = [name, &serde_json::to_string(value)?];
        (self.execute("REPLACE INTO notes VALUES (?, ?)", values)).map(drop)
    }

    pub(super) fn remove_note(&self, name: &str) -> Result<()> {
        (self.execute("DELETE FROM notes WHERE name = ?", [name])).map(drop)
    }

    /// Ties it to one `fleet`, whose runs and ids no other's may be mixed with.
    pub(crate) fn claim(&self, fleet: &str) -> Result<()> {
        let Some(own) = self.note::<String>(FLEET)? else {
            return self.set_note(FLEET, &fleet);
        };
        let name = self.path.display();
        ensure!(own == fleet, "{name} is of fleet {own}, and not of {fleet}");
        Ok(())
    }

    pub(crate) fn add_report(&self, report: &RunReport) -> Result<()> {
        Received::all_in(report).try_for_each(|it| self.add_message(&it))?;
        let rank = match report.status {
            RunStatus::Committed => 3,
            _ if report.learned.is_some() => 2,
            RunStatus::Aborted => 1,
            RunStatus::NoRecord => 0,
            RunStatus::Pending => {
                let sql = "DELETE FROM runs WHERE run = ? AND rank < 2";
                return self.execute(sql, [report.run]).map(drop);
            }
        };
        let started_ms = report.started_at.map(Timestamp::as_millisecond);
        let values = params![report.run, rank, started_ms, serde_json::to_string(report)?];
        let sql = format!("INSERT INTO runs VALUES (?, ?, ?, ?) {KEEP_BEST_RUN}");
        self.execute(&sql, values).map(drop)
    }

    pub(crate) fn add_rows(&self, rows: &Rows) -> Result<()> {
        let len = rows.rows.last().map_or(0, |it| usize::from(it.station) + 1);
        for field in rows.rows.iter().take(1).flat_map(|it| it.counted.keys()) {
            let mut by_id = vec![None; len];
            for row in &rows.rows {
                by_id[usize::from(row.station)] = row.counted.get(field).copied().flatten();
            }
            let values = params![field, rows.run, serde_json::to_string(&by_id)?];
            self.execute("INSERT OR IGNORE INTO counted VALUES (?, ?, ?)", values)?;
        }
        // Up to 0.14.0 rows did not number their season.
        if let Some(season) = rows.season.or(rows.season_from.is_none().then_some(0)) {
            let sql = format!("INSERT INTO seasons VALUES (?, ?, ?) {KEEP_LONGEST_SEASON}");
            let first_run = rows.season_from.unwrap_or(0);
            self.execute(&sql, params![season, first_run, rows.run])?;
        }
        Ok(())
    }

    /// Each rover's value of a `field` by id, as a `run` left it, if the gateway has had that run's rows.
    pub fn counted(&self, field: &str, run: Run) -> Result<Option<Vec<Option<u32>>>> {
        let sql = "SELECT by_id FROM counted WHERE field = ? AND run = ?";
        self.json(sql, params![field, run])
    }

    /// The fields that any rows have.
    pub fn fields(&self) -> Result<Vec<String>> {
        // `DISTINCT` would read the whole index.
        let sql = "WITH RECURSIVE fields (name) AS (SELECT min(field) FROM counted
            UNION ALL SELECT (SELECT min(field) FROM counted WHERE field > name) FROM fields WHERE name NOT NULL)
            SELECT name FROM fields WHERE name NOT NULL";
        self.all(sql, |it| Ok(it.get(0)?))
    }

    /// The runs `from` this one on whose rows it has.
    pub(super) fn runs_with_rows(&self, from: Run) -> Result<BTreeSet<Run>> {
        let mut runs = BTreeSet::new();
        for field in self.fields()? {
            let sql = "SELECT run FROM counted WHERE field = ? AND run >= ?";
            self.each(sql, params![field, from], |it| {
                Ok(_ = runs.insert(it.get(0)?))
            })?;
        }
        Ok(runs)
    }

    /// Each season's number, first run, and last known run, in order.
    pub(super) fn seasons(&self) -> Result<Vec<(u32, Run, Run)>> {
        let read = |it: &Row| Ok((it.get(0)?, it.get(1)?, it.get(2)?));
        self.all("SELECT * FROM seasons ORDER BY season", read)
    }

    /// When each window `from` this run on was saved whose run has no time here, as before that run has ended.
    pub(super) fn untimed_windows(&self, from: Run) -> Result<BTreeMap<Run, Timestamp>> {
        let sql = &format!(
            "SELECT run, saved_ms FROM windows WHERE run IN (SELECT run FROM windows WHERE run >= {from}
                EXCEPT SELECT run FROM runs WHERE run >= {from} AND started_ms NOT NULL)"
        );
        let read = |it: &Row| Ok((it.get(0)?, Timestamp::from_millisecond(it.get(1)?)?));
        Ok(self.all(sql, read)?.into_iter().collect())
    }

    /// What `keep` makes of each run's best report, in order `from` this run on. A run whose report is damaged is not known.
    pub(super) fn reports<T>(&self, from: Run, keep: impl Fn(RunReport) -> T) -> Result<Vec<T>> {
        let read = |row: &Row| {
            let mut report: RunReport = serde_json::from_str(row.get_ref(0)?.as_str()?)?;
            let started_ms: Option<i64> = row.get(1)?;
            report.started_at = started_ms.map(Timestamp::from_millisecond).transpose()?;
            anyhow::Ok(keep(report))
        };
        let sql = &format!("SELECT report, started_ms FROM runs WHERE run >= {from} ORDER BY run");
        self.readable(sql, read)
    }
}

/// The write-ahead log of the file at `path`, and that log's index.
pub(super) fn companions(path: &Path) -> [PathBuf; 2] {
    ["-wal", "-shm"].map(|ending| {
        let mut name = path.as_os_str().to_owned();
        name.push(ending);
        name.into()
    })
}

/// SQLite cannot make a log's index in a folder that is read-only. With no log, the file is whole.
pub(super) fn uri(path: &Path, purpose: Purpose) -> String {
    let folder = path.parent().unwrap_or(path);
    let is_frozen = purpose == Purpose::Reading
        && rustix::fs::access(folder, rustix::fs::Access::WRITE_OK).is_err()
        && companions(path).iter().all(|it| !it.exists());
    let bytes = path.as_os_str().as_encoded_bytes().iter();
    let name = String::from_iter(bytes.map(|it| format!("%{it:02x}")));
    format!("file:{name}?immutable={}", u8::from(is_frozen))
}
