//! The rovers' reports in the history, and how their records come in.
//!
//! Invariant: an assembler is saved in one write with the records that it has finished. So whatever base camp
//! acknowledges is on its disk, and a history of any age asks the rovers for what it lacks.

use std::ops::RangeInclusive;

use anyhow::Result;
use quiet_mesh_client::{Run, StationId, Timestamp};
use quiet_mesh_core::reports::{Alarms, Answer, Assembler, Condition, Position, Report};
use rusqlite::{Params, params};

use super::database::History;

/// A rover's id, the kind of its position, two coordinates, their age, its battery, its alarms and its queue.
/// Ten million of them make a season, so they are not JSON.
const REPORT_BYTES: usize = 20;
const STEPS_A_DEGREE: f64 = 1e7;
const STEPS_A_METRE: f64 = 1e2;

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

impl History {
    /// Saves the `reports` that the station `camp` heard in a `run`. Returns their answers.
    pub(crate) fn add_window(
        &self,
        camp: StationId,
        run: Run,
        reports: &[Report],
    ) -> Result<Vec<Answer>> {
        let mut answers = Vec::new();
        self.write_from(|| {
            for report in reports {
                let (station, sql) = (
                    report.station,
                    "SELECT state FROM assemblers WHERE station = ?",
                );
                let saved: Option<Vec<u8>> = self.first(sql, [station], |it| Ok(it.get(0)?))?;
                // A new one only has the rover send again.
                let assembler = saved.as_ref().and_then(|it| postcard::from_bytes(it).ok());
                let mut assembler: Assembler = assembler.unwrap_or_default();
                let has = |point| self.link(station, point).is_ok_and(|it| it.is_some());
                let taken = assembler.take_beside(report, has);
                for (record, &link) in taken.records.iter().zip(&taken.links) {
                    self.add_record(station, run, record, link)?;
                }
                let sql = match taken.is_idle {
                    true => "INSERT OR IGNORE INTO idle VALUES (?)",
                    false => "DELETE FROM idle WHERE station = ?",
                };
                self.execute(sql, [station])?;
                let state = postcard::to_stdvec(&assembler)?;
                if saved.as_ref() != Some(&state) {
                    self.execute(
                        "REPLACE INTO assemblers VALUES (?, ?)",
                        params![station, state],
                    )?;
                }
                answers.push(taken.answer);
                if let Some(first) = taken.links.first().filter(|_| taken.has_gap) {
                    self.add_gap(station, first.after)?;
                }
            }
            let packed = Vec::from_iter(reports.iter().flat_map(pack));
            self.execute(
                "INSERT OR IGNORE INTO windows VALUES (?, ?, ?, ?)",
                params![run, camp, Timestamp::now().as_millisecond(), packed],
            )
            .map(|_| run)
        })?;
        Ok(answers)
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

    /// Whether it has the reports that the station `camp` heard in a `run`.
    pub(crate) fn has_window(&self, camp: StationId, run: Run) -> Result<bool> {
        let sql = "SELECT 1 FROM windows WHERE run = ? AND camp = ?";
        Ok(self.first(sql, params![run, camp], |_| Ok(()))?.is_some())
    }

    /// Whether any of the last `count` windows has a report of this `station`.
    pub(super) fn has_reported_in_last(&self, station: StationId, count: u32) -> Result<bool> {
        let sql = "SELECT rowid, run, reports FROM windows ORDER BY run DESC LIMIT ?";
        let mut reports = Reports::default();
        self.fold(sql, [count], &mut reports)?;
        Ok(reports.get(station).is_some())
    }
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
