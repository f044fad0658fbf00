//! Every run's report and rows, and the rovers' reports and records, in one SQLite file.
//!
//! Invariant: a write only adds to what is known, save that a station can take back an abort. So any write can be
//! repeated, and to back up or to restore is to merge one history into another.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quiet_mesh_client::{Rows, Run, RunReport, RunStatus, Timestamp};
use quiet_mesh_private::{create_private_folder, open_private};
use rusqlite::{Connection, OpenFlags, Params, Row, params};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Tells a history from any other SQLite file.
const APPLICATION: i64 = 0x514d_4853;
const VERSION: i64 = 2;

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

const KEEP_BEST_RUN: &str = "ON CONFLICT DO UPDATE SET
    report = iif(excluded.rank > rank, excluded.report, report),
    started_ms = coalesce(excluded.started_ms, started_ms),
    rank = max(rank, excluded.rank)
    WHERE excluded.rank > rank OR (started_ms IS NULL AND excluded.started_ms IS NOT NULL)";
const KEEP_LONGEST_SEASON: &str =
    "ON CONFLICT DO UPDATE SET last_run = max(last_run, excluded.last_run)";

const FLEET: &str = "fleet";

/// How long a backup or a restore may hold up another user of the file.
const PATIENCE: Duration = Duration::from_secs(60);

/// A gateway's history, or a backup of one. Several processes can have it open.
pub struct History {
    database: Connection,
    path: PathBuf,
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
        Self::connect(path, false).with_context(|| format!("cannot open {name}"))
    }

    /// Opens one, or makes one that only its owner can read.
    pub fn create(path: &Path) -> Result<Self> {
        let create = || {
            let path = std::path::absolute(path)?;
            create_private_folder(path.parent().unwrap_or(&path))?;
            if !path.exists() {
                open_private(&path, File::options().append(true).create(true))?;
            }
            let history = Self::connect(&path, true)?;
            quiet_mesh_private::close(&path)?;
            anyhow::Ok(history)
        };
        create().with_context(|| format!("cannot open {}", path.display()))
    }

    fn connect(path: &Path, may_be_new: bool) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let database = Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        database.busy_timeout(PATIENCE)?;
        // With no write-ahead log the history is one file, and this also syncs the removal of its journal.
        database.pragma_update(None, "synchronous", "EXTRA")?;
        let history = History { database, path };
        if may_be_new && history.pragma("schema_version")? == 0 {
            history.database.execute_batch(&format!(
                "BEGIN IMMEDIATE; PRAGMA application_id = {APPLICATION}; PRAGMA user_version = 1; {SCHEMA} COMMIT;"
            ))?;
        }
        let (application, version) = (
            history.pragma("application_id")?,
            history.pragma("user_version")?,
        );
        ensure!(application == APPLICATION, "it is no gateway's history");
        ensure!(version <= VERSION, "a later release wrote it");
        if version < VERSION {
            // A backup that is only read stays as it is.
            history.database.execute_batch(&match may_be_new {
                true => format!(
                    "BEGIN IMMEDIATE; PRAGMA user_version = {VERSION}; {REPORTS_SCHEMA} COMMIT;"
                ),
                false => REPORTS_SCHEMA.replace("TABLE", "TEMP TABLE"),
            })?;
        }
        Ok(history)
    }

    fn pragma(&self, name: &str) -> Result<i64> {
        Ok(self
            .database
            .pragma_query_value(None, name, |it| it.get(0))?)
    }

    /// Changes whenever another process has written.
    pub(crate) fn edition(&self) -> Result<i64> {
        self.pragma("data_version")
    }

    /// Makes all the changes of `work` or none.
    pub(crate) fn write(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let behaviour = rusqlite::TransactionBehavior::Immediate;
        let transaction = rusqlite::Transaction::new_unchecked(&self.database, behaviour)?;
        work()?;
        Ok(transaction.commit()?)
    }

    pub(super) fn execute(&self, sql: &str, values: impl Params) -> Result<usize> {
        Ok(self.database.prepare_cached(sql)?.execute(values)?)
    }

    pub(super) fn all<T>(&self, sql: &str, read: impl Fn(&Row) -> Result<T>) -> Result<Vec<T>> {
        let mut query = self.database.prepare(sql)?;
        query.query_and_then([], read)?.collect()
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
        self.all("SELECT DISTINCT field FROM counted", |it| Ok(it.get(0)?))
    }

    /// The runs whose rows it has, in order.
    pub(super) fn runs_with_rows(&self) -> Result<Vec<Run>> {
        let sql = "SELECT DISTINCT run FROM counted ORDER BY run";
        self.all(sql, |it| Ok(it.get(0)?))
    }

    /// Each season's number, first run, and last known run, in order.
    pub(super) fn seasons(&self) -> Result<Vec<(u32, Run, Run)>> {
        let read = |it: &Row| Ok((it.get(0)?, it.get(1)?, it.get(2)?));
        self.all("SELECT * FROM seasons ORDER BY season", read)
    }

    /// When each window was saved whose run has no time here, as before that run has ended.
    pub(super) fn untimed_windows(&self) -> Result<BTreeMap<Run, Timestamp>> {
        let sql = "SELECT run, saved_ms FROM windows WHERE run IN
            (SELECT run FROM windows EXCEPT SELECT run FROM runs WHERE started_ms NOT NULL)";
        let read = |it: &Row| Ok((it.get(0)?, Timestamp::from_millisecond(it.get(1)?)?));
        Ok(self.all(sql, read)?.into_iter().collect())
    }

    /// What `keep` makes of each run's best report, in order.
    pub(super) fn reports<T>(&self, keep: impl Fn(RunReport) -> T) -> Result<Vec<T>> {
        self.all("SELECT report, started_ms FROM runs ORDER BY run", |row| {
            let mut report: RunReport = serde_json::from_str(row.get_ref(0)?.as_str()?)?;
            let started_ms: Option<i64> = row.get(1)?;
            report.started_at = started_ms.map(Timestamp::from_millisecond).transpose()?;
            Ok(keep(report))
        })
    }

    /// Adds all that it has to the history at `path`, which is made if there is none. Returns how many runs that then has.
    ///
    /// Only a backup takes its notes, since a gateway's own are newer than any that are restored.
    pub fn merge_into(&self, path: &Path, is_backup: bool) -> Result<usize> {
        let name = self.path.display();
        let check = self.all("PRAGMA quick_check(1)", |it| Ok(it.get::<_, String>(0)?));
        let check = check.unwrap_or_else(|it| vec![it.to_string()]).concat();
        ensure!(check == "ok", "{name} is damaged: {check}");
        let fleet: String = (self.note(FLEET)?).with_context(|| format!("{name} is empty"))?;
        ensure!(
            path.canonicalize().ok() != Some(self.path.canonicalize()?),
            "{name} cannot be merged into itself"
        );
        let into = History::create(path)?;
        let source = self.path.to_str().context("its path is not UTF-8")?;
        into.execute("ATTACH ? AS source", [source])?;
        let on_conflict = if is_backup { "REPLACE" } else { "IGNORE" };
        // An immediate transaction would lock the source too.
        let transaction = into.database.unchecked_transaction()?;
        into.execute("DELETE FROM main.notes WHERE false", [])?;
        into.claim(&fleet)?;
        transaction.execute_batch(&format!(
            "INSERT INTO main.runs SELECT * FROM source.runs WHERE true {KEEP_BEST_RUN};
             INSERT INTO main.seasons SELECT * FROM source.seasons WHERE true {KEEP_LONGEST_SEASON};
             INSERT OR IGNORE INTO main.counted SELECT * FROM source.counted;
             INSERT OR {on_conflict} INTO main.notes SELECT * FROM source.notes;"
        ))?;
        if self.pragma("user_version")? == VERSION {
            // An assembler that has finished no record would have its rover send again all that the source has.
            // A record that was sent again keeps the run in which it first came, and so its turn.
            transaction.execute_batch(&format!(
                "INSERT OR IGNORE INTO main.windows SELECT * FROM source.windows;
                 REPLACE INTO main.assemblers SELECT * FROM source.assemblers
                     WHERE {is_backup} OR station NOT IN (SELECT station FROM main.records);
                 INSERT INTO main.records SELECT * FROM source.records WHERE true
                     ON CONFLICT DO UPDATE SET run = excluded.run, place = excluded.place WHERE excluded.run < run;"
            ))?;
        }
        transaction.commit()?;
        let sql = "SELECT count(*) FROM main.runs";
        Ok(into.database.query_row(sql, [], |it| it.get(0))?)
    }
}
