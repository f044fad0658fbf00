//! The rovers' reports and records in the history.
//!
//! Invariant: an assembler is saved in one write with the records that it has finished. So whatever base camp
//! acknowledges is on its disk, and a history of any age asks the rovers for what it lacks.

use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use quiet_mesh_client::{Run, StationId, Timestamp};
use quiet_mesh_core::reports::{Alarms, Answer, Assembler, Condition, Position, Report};
use rusqlite::{Params, Row, params};
use serde::{Deserialize, Serialize};

use super::database::History;

/// A rover's id, the kind of its position, two coordinates, their age, its battery, its alarms and its queue.
/// Ten million of them make a season, so they are not JSON.
const REPORT_BYTES: usize = 20;
const STEPS_A_DEGREE: f64 = 1e7;
const STEPS_A_METRE: f64 = 1e2;

/// A record's `place` is at least so many times the run in which its rover took it.
const PLACES_A_RUN: u64 = 1 << 12;

const RECORD: &str = "SELECT station, id, run, place, key, data FROM records";

/// What a rover has last said of each thing, with the run in which it did.
#[derive(Clone, Copy, Debug, Default)]
pub struct Latest {
    pub run: Run,
    pub alarms: Alarms,
    pub waiting: u16,
    pub battery: Option<(Run, u8)>,
    /// With its age then, in seconds.
    pub position: Option<(Run, Position, u32)>,
}

/// By id.
#[derive(Clone, Default)]
pub struct Reports(Vec<Option<Latest>>);

/// A record's place among its rover's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    /// A hash of its key and its data.
    pub id: String,
    /// The run in which it was whole at this gateway.
    pub run: Run,
    /// It grows with each record, unless a clock has been wrong.
    pub place: u64,
}

pub struct Record {
    pub station: StationId,
    pub mark: Mark,
    pub key: String,
    pub data: Vec<u8>,
}

impl Reports {
    pub fn get(&self, station: StationId) -> Option<&Latest> {
        self.0.get(usize::from(station))?.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = (StationId, &Latest)> {
        (0..)
            .zip(&self.0)
            .filter_map(|(id, it)| Some((id, it.as_ref()?)))
    }

    /// Windows may come in any order.
    fn take(&mut self, run: Run, window: &[u8]) {
        for (station, it) in window.as_chunks().0.iter().map(unpack) {
            self.0
                .resize(self.0.len().max(usize::from(station) + 1), None);
            let last = self.0[usize::from(station)].get_or_insert_default();
            if run >= last.run {
                (last.run, last.alarms, last.waiting) = (run, it.alarms, it.waiting);
            }
            last.battery = last.battery.max(it.battery.map(|it| (run, it)));
            if let Some(position) = it
                .position
                .filter(|_| last.position.is_none_or(|it| it.0 <= run))
            {
                last.position = Some((run, position, it.position_age_s));
            }
        }
    }
}

impl Mark {
    /// Every record with a greater place follows it. So does one that was taken after it had come, whatever its own.
    pub(crate) fn bound(&self) -> u64 {
        self.place
            .min(self.run.saturating_add(2).saturating_mul(PLACES_A_RUN))
    }
}

impl History {
    /// Saves the `reports` that the station `camp` heard in a `run`. Returns their answers, and the rovers that
    /// no longer keep some records which the history lacks.
    pub(crate) fn add_window(
        &self,
        camp: StationId,
        run: Run,
        reports: &[Report],
    ) -> Result<(Vec<Answer>, Vec<StationId>)> {
        let (mut answers, mut gaps) = (Vec::new(), Vec::new());
        self.write(|| {
            for report in reports {
                let (station, sql) = (
                    report.station,
                    "SELECT state FROM assemblers WHERE station = ?",
                );
                let saved: Option<Vec<u8>> = self.first(sql, [station], |it| Ok(it.get(0)?))?;
                // A new one only has the rover send again.
                let assembler = saved.as_ref().and_then(|it| postcard::from_bytes(it).ok());
                let mut assembler: Assembler = assembler.unwrap_or_default();
                let taken = assembler.take(report);
                for it in taken.records {
                    let id = format!("{:032x}", u128::from_be_bytes(it.id()));
                    let values = params![station, id, run, it.place, it.key, it.data];
                    self.execute(
                        "INSERT OR IGNORE INTO records VALUES (?, ?, ?, ?, ?, ?)",
                        values,
                    )?;
                }
                let state = postcard::to_stdvec(&assembler)?;
                if saved.as_ref() != Some(&state) {
                    self.execute(
                        "REPLACE INTO assemblers VALUES (?, ?)",
                        params![station, state],
                    )?;
                }
                answers.push(taken.answer);
                gaps.extend(taken.has_gap.then_some(station));
            }
            let packed = Vec::from_iter(reports.iter().flat_map(pack));
            self.execute(
                "INSERT OR IGNORE INTO windows VALUES (?, ?, ?, ?)",
                params![run, camp, Timestamp::now().as_millisecond(), packed],
            )
            .map(drop)
        })?;
        Ok((answers, gaps))
    }

    /// What each rover last said in these `runs`.
    pub fn reports_in(&self, runs: RangeInclusive<Run>) -> Result<Reports> {
        let sql = "SELECT rowid, run, reports FROM windows WHERE run BETWEEN ? AND ?";
        let mut reports = Reports::default();
        self.fold(sql, [runs.start(), runs.end()], &mut reports)?;
        Ok(reports)
    }

    /// Adds the windows that have come since `cursor`, also by a restore, and moves that on.
    pub(crate) fn update(&self, reports: &mut Reports, cursor: &mut i64) -> Result<()> {
        let sql = "SELECT rowid, run, reports FROM windows WHERE rowid > ?";
        *cursor = self.fold(sql, [*cursor], reports)?.max(*cursor);
        Ok(())
    }

    fn fold(&self, sql: &str, values: impl Params, reports: &mut Reports) -> Result<i64> {
        let mut last = 0;
        self.each(sql, values, |row| {
            reports.take(row.get(1)?, row.get_ref(2)?.as_blob()?);
            last = last.max(row.get(0)?);
            Ok(())
        })?;
        Ok(last)
    }

    /// The runs whose reports it has, in order.
    pub fn windows(&self) -> Result<Vec<Run>> {
        self.all("SELECT DISTINCT run FROM windows ORDER BY run", |it| {
            Ok(it.get(0)?)
        })
    }

    /// None is ever removed.
    pub(crate) fn record_count(&self) -> Result<u64> {
        let sql = "SELECT coalesce(max(rowid), 0) FROM records";
        self.first(sql, [], |it| Ok(it.get(0)?))?
            .context("SQLite gave no count")
    }

    /// Those that came in a `run`, each rover's in order.
    pub fn records_in(&self, run: Run, mut take: impl FnMut(Record) -> Result<()>) -> Result<()> {
        let sql = format!("{RECORD} WHERE run = ? ORDER BY station, place");
        self.each(&sql, [run], |it| take(record(it)?))
    }

    /// The record of a `station` that comes after the `last`, which may be known only to another gateway.
    pub(crate) fn next_record(
        &self,
        station: StationId,
        last: Option<&Mark>,
    ) -> Result<Option<Record>> {
        let first = |rule: &str, values: &[&dyn rusqlite::ToSql]| {
            let sql = format!("{RECORD} WHERE station = ?1 AND {rule} ORDER BY run, place LIMIT 1");
            self.first(&sql, values, record)
        };
        let Some(last) = last else {
            return first("true", params![station]);
        };
        let sql = "SELECT run, place FROM records WHERE station = ? AND id = ?";
        let read = |it: &Row| Ok((it.get::<_, Run>(0)?, it.get::<_, u64>(1)?));
        match self.first(sql, params![station, last.id], read)? {
            Some((run, place)) => first("(run, place) > (?2, ?3)", params![station, run, place]),
            None => first("place > ?2", params![station, last.bound()]),
        }
    }
}

fn record(row: &Row) -> Result<Record> {
    Ok(Record {
        station: row.get(0)?,
        mark: Mark {
            id: row.get(1)?,
            run: row.get(2)?,
            place: row.get(3)?,
        },
        key: row.get(4)?,
        data: row.get(5)?,
    })
}

fn pack(report: &Report) -> Vec<u8> {
    let it = &report.condition;
    let (kind, pair, steps) = match it.position {
        None => (0, [0.0; 2], 0.0),
        Some(Position::Degrees { lat, lon }) => (1, [lat, lon], STEPS_A_DEGREE),
        Some(Position::Metres { x_m, y_m }) => (2, [x_m, y_m], STEPS_A_METRE),
    };
    let [a, b] = pair.map(|it| ((it * steps).round() as i32).to_le_bytes());
    let (id, age) = (
        report.station.to_le_bytes(),
        it.position_age_s.to_le_bytes(),
    );
    let (alarms, waiting) = (
        u16::from(it.alarms.0).to_le_bytes(),
        it.waiting.to_le_bytes(),
    );
    [
        &id[..],
        &[kind],
        &a,
        &b,
        &age,
        &[it.battery.unwrap_or(u8::MAX)],
        &alarms,
        &waiting,
    ]
    .concat()
}

fn unpack(it: &[u8; REPORT_BYTES]) -> (StationId, Condition) {
    let short = |at: usize| u16::from_le_bytes([it[at], it[at + 1]]);
    let long = |at| u32::from(short(at)) | u32::from(short(at + 2)) << 16;
    let [a, b] = [3, 7].map(|at| f64::from(long(at) as i32));
    let position = match it[2] {
        1 => Some(Position::Degrees {
            lat: a / STEPS_A_DEGREE,
            lon: b / STEPS_A_DEGREE,
        }),
        2 => Some(Position::Metres {
            x_m: a / STEPS_A_METRE,
            y_m: b / STEPS_A_METRE,
        }),
        _ => None,
    };
    let condition = Condition {
        position,
        position_age_s: long(11),
        battery: Some(it[15]).filter(|&it| it != u8::MAX),
        alarms: Alarms(it[16]),
        waiting: short(18),
    };
    (short(0), condition)
}

#[test]
fn a_gateway_that_starts_before_its_restore_goes_on_from_the_backup() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let make = |name: &str, with_records: &[StationId]| {
        let history = History::create(&folder.path().join(name))?;
        history.claim("fleet")?;
        history.execute("INSERT INTO assemblers VALUES (1, ?1), (2, ?1)", [name])?;
        for it in with_records {
            history.execute("INSERT INTO records VALUES (?, '', 0, 0, '', '')", [it])?;
        }
        anyhow::Ok(history)
    };
    let new = make("new", &[2])?;
    make("backup", &[1, 2])?.merge_into(&folder.path().join("new"), false)?;
    let sql = "SELECT state FROM assemblers ORDER BY station";
    let states = new.all(sql, |it| Ok(it.get::<_, String>(0)?))?;
    assert_eq!(states, ["backup", "new"]);
    Ok(())
}
