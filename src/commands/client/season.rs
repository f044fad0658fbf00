//! A season's runs, from the records of one station or several.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quiet_mesh_client::{Client, Error, RunHistory, RunReport, RunStatus};
use quiet_mesh_core::{Catalog, Numbering, Run, StationId};
use quiet_mesh_station::{Folder, read_history};

use super::names::Names;
use super::{STALE, warn_of_version};

pub(super) struct Season {
    pub names: Names,
    /// The last run of the folder that they are from.
    named_in: Option<Run>,
    /// For each run, the report that says the most.
    reports: BTreeMap<Run, RunReport>,
    /// The first folder's.
    station: StationId,
    from: Run,
    last_run: Option<Run>,
    numbering: Numbering,
}

impl Season {
    /// Reads at least one folder. Their stations may be running or stopped.
    pub fn read(folders: &[PathBuf], catalog: &Catalog, from: Run) -> Result<Self> {
        let first = history(&folders[0], catalog, from)?;
        let fleet = first.fleet.clone();
        let mut season = Season {
            names: Names(Vec::new()),
            named_in: None,
            reports: BTreeMap::new(),
            station: first.station,
            from,
            last_run: None,
            numbering: Numbering::default(),
        };
        season.merge(first)?;
        for folder in &folders[1..] {
            let history = history(folder, catalog, from)?;
            ensure!(
                history.fleet == fleet,
                "{} is of another fleet",
                folder.display()
            );
            season.merge(history)?;
        }
        season.leave_out_skipped();
        Ok(season)
    }

    /// A station on an old calendar saves aborts under numbers that the fleet skipped. A result shows that
    /// a number was a run's, whoever lists it.
    fn leave_out_skipped(&mut self) {
        for report in self.reports.values().filter(|it| it.decision().is_some()) {
            self.numbering.note_played(report.run);
        }
        (self.reports).retain(|&run, it| it.decision().is_some() || !self.numbering.skips(run));
    }

    /// Leaves out the runs before the first record, which may never have been. Returns where it now begins.
    pub fn begin_at_first_record(&mut self) -> Run {
        let first = self.reports.keys().next().copied();
        self.from = first.unwrap_or(self.last_run.map_or(0, |run| run + 1));
        self.from
    }

    /// The stretches of runs that have ended, and that no folder has a record of.
    pub fn gaps(&self) -> Vec<RangeInclusive<Run>> {
        let starts = [self.from]
            .into_iter()
            .chain(self.reports.keys().map(|run| run + 1));
        let ends = (self.reports.keys().map(|run| run.checked_sub(1))).chain([self.last_run]);
        let gaps = starts
            .zip(ends)
            .filter_map(|(start, end)| Some(start..end? + 1));
        let gaps = gaps.flat_map(|it| self.numbering.stretches(it));
        gaps.map(|it| it.start..=it.end - 1).collect()
    }

    /// The runs whose outcomes a folder has, and cannot show yet.
    pub fn pending(&self) -> impl Iterator<Item = Run> {
        let reports = self.reports.values();
        (reports.filter(|it| it.status == RunStatus::Pending)).map(|it| it.run)
    }

    pub fn records(&self) -> Vec<RunReport> {
        self.reports.values().cloned().collect()
    }

    /// The records, and a report for each gap's runs. A fleet may begin at any run, so those before
    /// the first record are left out if they are more than a station could have missed.
    pub fn every_run(&self) -> Vec<RunReport> {
        let gaps = self.gaps().into_iter();
        let missed = gaps.filter(|gap| gap.end() - gap.start() < quiet_mesh_core::MAX_RUN_JUMP);
        let missing = |run| RunReport::without_outcome(self.station, run, RunStatus::NoRecord);
        let mut reports = self.records();
        reports.extend(missed.flatten().map(missing));
        reports.sort_by_key(|report| report.run);
        reports
    }

    fn merge(&mut self, history: RunHistory) -> Result<()> {
        // A relay is given no names.
        let names = Names(history.roster);
        if (names.are_given(), history.last_run) > (self.names.are_given(), self.named_in)
            || self.names.0.is_empty()
        {
            (self.names, self.named_in) = (names, history.last_run);
        }
        self.last_run = self.last_run.max(history.last_run);
        self.numbering.merge(history.skipped);
        for report in history.runs {
            let known = self
                .reports
                .entry(report.run)
                .or_insert_with(|| report.clone());
            let decisions = known.decision().zip(report.decision());
            ensure!(
                decisions.is_none_or(|(known, new)| known == new),
                "stations {} and {} have different results of run {}",
                known.station,
                report.station,
                report.run
            );
            let started_at = known.started_at.or(report.started_at);
            let worth = |it: &RunReport| {
                (
                    it.result.is_some(),
                    it.learned.is_some(),
                    it.status != RunStatus::Pending,
                )
            };
            if worth(&report) > worth(known) {
                *known = report;
            }
            known.started_at = started_at;
        }
        Ok(())
    }
}

fn history(folder: &Path, catalog: &Catalog, from: Run) -> Result<RunHistory> {
    let (client, name) = (Client::new(folder), folder.display());
    let told = client.status().and_then(|status| {
        if warn_of_version(status).clock.is_none() {
            eprintln!("warning: {name}: {STALE}");
        }
        client.history(from)
    });
    match told {
        Err(error) if error.is_down() => {}
        Err(error @ Error::NoAnswer(_)) => {
            eprintln!("warning: {name}: {error}, so its folder is read")
        }
        told => return told.with_context(|| name.to_string()),
    }
    read_history(&Folder::new(folder), catalog, from)
}
