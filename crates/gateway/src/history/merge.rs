//! Backups and restores. Each adds one history to another, and says that it is done only of a file that it has checked.
//!
//! A backup is never changed in place: a new file takes its name once that has been read back from the medium.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Write};
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quiet_mesh_client::{Run, RunReport};
use quiet_mesh_private::create_private;
use rusqlite::types::ValueRef;

use super::camp::ZONE;
use super::database::{
    BIRTH, CURSOR, FLEET, History, KEEP_BEST_RUN, KEEP_LONGEST_SEASON, Purpose, companions, uri,
};
use serde::de::DeserializeOwned;

use crate::console::{self, Console};

/// A backup's note of the hash of all its rows. SQLite checks only their structure.
pub(super) const DIGEST: &str = "digest";

/// The note of the last window that a backup on another disk has.
const BACKED_UP: &str = "backed-up";

/// How long a backup waits to leave that note with a gateway that is writing.
const NOTE_PATIENCE: Duration = Duration::from_secs(5);

/// A medium and BLAKE3 are both several times faster with so many bytes at once.
const STRIDE: usize = 1 << 18;

/// What a backup or a restore has done.
pub struct Merged {
    /// How many runs the file that it wrote has.
    pub runs: usize,
    /// What was wrong with its source. It has taken all else.
    pub damage: Option<String>,
    /// What keeps a backup from counting as a second copy of the records.
    pub caveat: Option<String>,
}

/// What is wrong with a file that SQLite finds sound.
struct Flaws {
    /// The rows of the records that are not what their ids say.
    records: Vec<i64>,
    /// Those of the runs and of their rows that do not read as such. They are sought only if it `is_altered`.
    runs: Vec<i64>,
    counted: Vec<i64>,
    is_altered: bool,
}

impl Flaws {
    fn told(&self, name: &Path) -> Option<String> {
        let what = match (self.records.len(), self.is_altered) {
            (0, false) => return None,
            (0, true) => {
                "it is not as `backup` wrote it, so some figure or position in it is wrong"
                    .to_owned()
            }
            (count, _) => format!("{count} of its records are not what their rovers sent"),
        };
        Some(format!("{} is damaged: {what}", name.display()))
    }

    fn rows(&self) -> String {
        listed(&self.records)
    }
}

fn listed(rows: &[i64]) -> String {
    Vec::from_iter(rows.iter().map(i64::to_string)).join(",")
}

impl History {
    /// Adds all that it has to the backup at `path`, which is made if there is none.
    pub fn back_up(&self, path: &Path) -> Result<Merged> {
        self.back_up_on(path, None)
    }

    /// The same where that may be on a `volatile` medium, which is no second copy.
    pub fn back_up_on(&self, path: &Path, volatile: Option<&str>) -> Result<Merged> {
        let path = &path.canonicalize().or_else(|_| std::path::absolute(path))?;
        let (folder, name) = (path.with_file_name(""), path.display());
        let last_window: Option<Run> = self.windows()?.pop();
        let flaws = self.check_as_source(path)?;
        let is_gateway_s =
            *path == folder.join("history.sqlite") && folder.join("gateway.redb").exists();
        let runs = match is_gateway_s {
            true => self.add_to_live(path, &flaws)?,
            false => (self.replace_backup(path, &flaws))
                .with_context(|| format!("{name} stays as it was"))?,
        };
        // A backup tells no rover anything, and a note would not match its digest.
        let is_live = self.note::<String>(DIGEST).is_ok_and(|it| it.is_none());
        let caveat = if let Some(medium) = volatile {
            Some(format!(
                "{name} is on {medium}, so a reboot loses it, and the rovers keep their records"
            ))
        } else if path.metadata()?.dev() == self.path.metadata()?.dev() {
            Some(format!(
                "{name} is on the same file system as the history, so one disk's loss takes both: is the drive mounted?"
            ))
        } else if is_live && flaws.records.is_empty() && last_window > self.backed_up()? {
            let note = || {
                let history = History::open(&self.path)?.impatient(NOTE_PATIENCE)?;
                history.write_aside(|| history.set_note(BACKED_UP, &last_window))
            };
            (note().err()).map(|it| {
                format!("the rovers will not hear of this backup, and keep their records: {it:#}")
            })
        } else {
            None
        };
        let damage = flaws.told(&self.path);
        Ok(Merged {
            runs,
            damage,
            caveat,
        })
    }

    /// Adds all that it has to the gateway's history at `path`, which is made if there is none. New files go to
    /// the owner of the folder `home`.
    pub fn restore(&self, path: &Path, home: &Path) -> Result<Merged> {
        let flaws = self.check_as_source(path)?;
        let [log, index] = companions(path);
        let mut new = vec![path.with_file_name(""), path.to_owned(), log, index];
        new.retain(|it| !it.exists());
        let runs = self.add_to_live(path, &flaws);
        if rustix::process::geteuid().is_root() {
            let owner = home.metadata()?;
            (new.iter().filter(|it| it.exists()))
                .try_for_each(|it| lchown(it, Some(owner.uid()), Some(owner.gid())))?;
        }
        Ok(Merged {
            runs: runs?,
            damage: flaws.told(&self.path),
            caveat: None,
        })
    }

    /// The last run whose reports and records a backup on another disk has.
    pub(crate) fn backed_up(&self) -> Result<Option<Run>> {
        Ok(self.note(BACKED_UP)?.flatten())
    }

    fn check_as_source(&self, target: &Path) -> Result<Flaws> {
        let (flaws, name) = (self.check()?, self.path.display());
        ensure!(self.note::<String>(FLEET)?.is_some(), "{name} is empty");
        ensure!(
            target.canonicalize().ok() != Some(self.path.canonicalize()?),
            "{name} cannot be merged into itself"
        );
        Ok(flaws)
    }

    /// Reads every page and every row.
    fn check(&self) -> Result<Flaws> {
        let found = self.all("PRAGMA main.integrity_check(1)", |it| {
            Ok(it.get::<_, String>(0)?)
        });
        let found = found.unwrap_or_else(|it| vec![it.to_string()]).concat();
        ensure!(found == "ok", "{} is damaged: {found}", self.path.display());
        let is_altered = match self.note::<String>(DIGEST) {
            Ok(None) => false,
            Ok(Some(digest)) => digest != self.digest()?,
            Err(_) => true,
        };
        let records = self.damaged_records()?;
        let mut flaws = Flaws {
            records,
            runs: Vec::new(),
            counted: Vec::new(),
            is_altered,
        };
        if is_altered {
            flaws.runs = self.unreadable::<RunReport>("report FROM runs")?;
            flaws.counted = self.unreadable::<Vec<Option<u32>>>("by_id FROM counted")?;
        }
        Ok(flaws)
    }

    /// The rows in which a `column` of some table is not the JSON of a `T`.
    fn unreadable<T: DeserializeOwned>(&self, column: &str) -> Result<Vec<i64>> {
        let rows = self.all(&format!("SELECT rowid, {column}"), |row| {
            let text = row.get_ref(1)?.as_str();
            let is_sound = text.is_ok_and(|it| serde_json::from_str::<T>(it).is_ok());
            Ok((!is_sound).then_some(row.get(0)?))
        })?;
        Ok(rows.into_iter().flatten().collect())
    }

    fn digest(&self) -> Result<String> {
        let mut hasher = BufWriter::with_capacity(STRIDE, blake3::Hasher::new());
        let sql = "SELECT name FROM main.sqlite_schema WHERE type = 'table' ORDER BY name";
        for table in self.all(sql, |it| Ok(it.get::<_, String>(0)?))? {
            let rule = match &*table {
                "notes" => format!("WHERE name != '{DIGEST}' ORDER BY name"),
                _ => String::new(),
            };
            self.each(
                &format!("SELECT * FROM main.{table:?} NOT INDEXED {rule}"),
                [],
                |row| {
                    for column in 0..row.as_ref().column_count() {
                        let (kind, number, bytes) = match row.get_ref(column)? {
                            ValueRef::Null => (0, 0, &[][..]),
                            ValueRef::Integer(it) => (1, it as u64, &[][..]),
                            ValueRef::Real(it) => (2, it.to_bits(), &[][..]),
                            ValueRef::Text(it) | ValueRef::Blob(it) => (3, it.len() as u64, it),
                        };
                        let parts = [&[kind][..], &number.to_le_bytes(), bytes];
                        parts.iter().try_for_each(|it| hasher.write_all(it))?;
                    }
                    Ok(())
                },
            )?;
        }
        Ok(hasher.into_inner()?.finalize().to_string())
    }

    fn add_to_live(&self, path: &Path, flaws: &Flaws) -> Result<usize> {
        let into = History::create(path)?;
        let own =
            (into.check()).context("move it away first, and a new history takes its place")?;
        self.add_to(&into, flaws, |into| {
            // A sound copy takes the place of a damaged one.
            into.database.execute_batch(&format!(
                "DELETE FROM main.records WHERE rowid IN ({}) AND (station, id) IN
                     (SELECT station, id FROM source.records WHERE rowid NOT IN ({}))",
                own.rows(),
                flaws.rows()
            ))
        })?;
        self.ask_for_damaged(&into, flaws)?;
        into.run_count()
    }

    /// Has the rovers send again the records that a merge has left out for their `flaws`, and any that is still damaged.
    fn ask_for_damaged(&self, into: &History, flaws: &Flaws) -> Result<()> {
        let lacking = format!(
            "SELECT station, min(run) FROM source.records WHERE rowid IN ({}) AND (station, id) NOT IN
                 (SELECT station, id FROM main.records) GROUP BY station",
            flaws.rows()
        );
        let damaged = format!(
            "SELECT station, min(run) FROM main.records WHERE rowid IN ({}) GROUP BY station",
            listed(&into.damaged_records()?)
        );
        for sql in [lacking, damaged].iter().filter(|_| self.version >= 2) {
            for (station, run) in into.all(sql, |it| Ok((it.get(0)?, it.get(1)?)))? {
                into.write(|| into.ask_again(station, run))?;
            }
        }
        Ok(())
    }

    fn replace_backup(&self, path: &Path, flaws: &Flaws) -> Result<usize> {
        let folder = File::open(path.with_file_name(""))?;
        folder.lock()?;
        let draft = path.with_added_extension("new");
        let runs = self.write_draft(path, &draft, flaws);
        let runs = runs.inspect_err(|_| drop(fs::remove_file(&draft)))?;
        fs::rename(&draft, path)?;
        folder.sync_all()?;
        Ok(runs)
    }

    fn write_draft(&self, path: &Path, draft: &Path, flaws: &Flaws) -> Result<usize> {
        let old = path.metadata().ok().filter(|it| it.len() > 0);
        if old.is_some() {
            read_afresh(path)
                .context("keep it, and back up to a new file, best on another drive")?;
            let has_log = companions(path)[0].metadata().is_ok_and(|it| it.len() > 0);
            ensure!(!has_log, "another program is writing to it");
        }
        let mut file = create_private(draft)?;
        // SQLite would take one that an earlier attempt has left for this file's.
        drop(fs::remove_file(format!("{}-journal", draft.display())));
        if let Some(old) = old {
            io::copy(&mut File::open(path)?, &mut file)?;
            drop(lchown(draft, Some(old.uid()), Some(old.gid())));
        }
        drop(file);
        let into = History::connect(draft, Purpose::Backup)?;
        self.add_to(&into, flaws, |_| Ok(()))?;
        if !flaws.records.is_empty() {
            self.ask_for_damaged(&into, flaws)?;
        }
        into.write_aside(|| {
            if self.is_newer_than(&into)? {
                into.remove_note(ZONE)?;
                into.execute(
                    "INSERT INTO main.notes SELECT * FROM source.notes WHERE name = ?",
                    [ZONE],
                )?;
            }
            [BIRTH, CURSOR, BACKED_UP]
                .iter()
                .try_for_each(|it| into.remove_note(it))?;
            into.set_note(DIGEST, &into.digest()?)
        })?;
        drop(into);
        read_afresh(draft).context("the drive does not give back what was written")
    }

    /// Whether its console is of no earlier run than the `other`'s.
    fn is_newer_than(&self, other: &History) -> Result<bool> {
        let run = |it: &History| Some(it.note::<Console>(console::NOTE).ok()??.last_run);
        Ok(run(self) >= run(other))
    }

    /// Adds all but its `flaws` in one write, which begins with `prepare`. Its file is then attached as `source`.
    fn add_to(
        &self,
        into: &History,
        flaws: &Flaws,
        prepare: impl Fn(&History) -> rusqlite::Result<()>,
    ) -> Result<()> {
        let fleet: String = self.note(FLEET)?.unwrap_or_default();
        into.execute("ATTACH ? AS source", [uri(&self.path, Purpose::Reading)])?;
        into.write(|| {
            into.claim(&fleet)?;
            into.database.execute_batch(&format!(
                "INSERT INTO main.runs SELECT * FROM source.runs WHERE json_valid(report) AND rowid NOT IN ({}) {KEEP_BEST_RUN};
                 INSERT INTO main.seasons SELECT * FROM source.seasons WHERE true {KEEP_LONGEST_SEASON};
                 INSERT OR IGNORE INTO main.counted SELECT * FROM source.counted WHERE json_valid(by_id) AND rowid NOT IN ({});",
                listed(&flaws.runs),
                listed(&flaws.counted)
            ))?;
            let copy_note = |name, rule| {
                let sql = format!("INSERT OR {rule} INTO main.notes SELECT * FROM source.notes WHERE name = ?");
                into.execute(&sql, [name])
            };
            if self.zone().is_ok() {
                copy_note(ZONE, "IGNORE")?;
            }
            if self.note::<Console>(console::NOTE).is_ok() {
                let is_newer = self.is_newer_than(into)?;
                copy_note(console::NOTE, if is_newer { "REPLACE" } else { "IGNORE" })?;
            }
            if self.version >= 2 {
                prepare(into)?;
                // An assembler has the points by which the records from before version 3 get their links.
                // A record that was sent again keeps the run in which it first came, and so its turn.
                into.database.execute_batch(&format!(
                    "INSERT OR IGNORE INTO main.windows SELECT * FROM source.windows;
                     REPLACE INTO main.assemblers SELECT * FROM source.assemblers WHERE station NOT IN
                         (SELECT station FROM main.records AS own WHERE (station, id) NOT IN (SELECT station, id FROM source.records));
                     INSERT INTO main.records SELECT * FROM source.records WHERE rowid NOT IN ({})
                         ON CONFLICT DO UPDATE SET run = excluded.run, place = excluded.place WHERE excluded.run < run;",
                    flaws.rows()
                ))?;
            }
            if self.version >= 3 {
                // A claim that names no camp may be of another broker under the same address.
                into.database.execute_batch(
                    "INSERT OR IGNORE INTO main.links SELECT * FROM source.links
                         WHERE (station, id) IN (SELECT station, id FROM main.records);
                     INSERT OR IGNORE INTO main.gaps SELECT * FROM source.gaps;
                     INSERT OR IGNORE INTO main.published SELECT * FROM source.published WHERE broker NOT LIKE 'records/%';",
                )?;
            }
            if self.version == 2 {
                into.link_old_records()?;
            }
            (self.roster()?.iter()).try_for_each(|it| into.add_station(it.0, &it.1))?;
            (self.messages()?.iter()).try_for_each(|it| into.add_message(it))?;
            (self.clearings()?.iter()).try_for_each(|it| into.add_clearing(it.0, *it.1))
        })
    }

    fn run_count(&self) -> Result<usize> {
        let sql = "SELECT count(*) FROM main.runs";
        Ok(self.database.query_row(sql, [], |it| it.get(0))?)
    }
}

/// Checks a backup as its medium has it, and not the cache. Returns how many runs it has.
fn read_afresh(path: &Path) -> Result<usize> {
    let file = File::open(path)?;
    file.sync_all()?;
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    // SQLite would ask the medium for one page at a time, and out of order.
    io::copy(
        &mut BufReader::with_capacity(STRIDE, &file),
        &mut io::sink(),
    )?;
    drop(file);
    let history = History::open(path)?;
    match history.check()?.told(path) {
        Some(damage) => Err(anyhow::Error::msg(damage)),
        None => history.run_count(),
    }
}
