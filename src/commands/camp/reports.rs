//! The lines of `export --by report` and `--by record`.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use quiet_mesh_client::{Run, StationId};
use quiet_mesh_core::Origin;
use quiet_mesh_gateway::console::Position;
use quiet_mesh_gateway::history::{History, Latest, Period, Timeline};

use super::formats::{Cell, Format, Table, label, maybe, place, time, whole};

const HEAD: &str = "season day run time station name";
pub(super) const REPORT: [&str; 2] = [HEAD, "battery alarms records_waiting"];
pub(super) const RECORD: [&str; 2] = [HEAD, "key id bytes data"];

/// What an export is of.
pub(super) struct Choice<'a> {
    pub history: &'a History,
    pub timeline: Timeline,
    pub zone: &'a TimeZone,
    pub origin: Option<Origin>,
    pub period: Period,
    pub days: [Option<Date>; 2],
    pub season: Option<u32>,
    /// The rovers that are asked for. With none, all are, whether or not the roster has them.
    pub rovers: BTreeSet<StationId>,
    pub names: BTreeMap<StationId, Option<String>>,
}

/// A run that has reports.
struct Window {
    run: Run,
    season: Option<u32>,
    day: Option<Date>,
    /// Its day and its time.
    texts: [Option<String>; 2],
}

impl Choice<'_> {
    /// A rover with its name, if it is asked for.
    pub fn rover(&self, id: StationId) -> Option<(StationId, Option<&str>)> {
        let name = self.names.get(&id).and_then(Option::as_deref);
        (self.rovers.is_empty() || self.rovers.contains(&id)).then_some((id, name))
    }

    /// Where a rover last said that it was, and when.
    pub fn position(&self, latest: Option<&Latest>) -> (Option<Position>, Option<String>) {
        let position = latest.and_then(|it| Position::reported(it, &self.timeline, self.origin));
        let at = position.as_ref().and_then(|it| time(it.at, self.zone));
        (position, at)
    }

    /// Those of these `runs` that are asked for.
    fn windows(&self, runs: Vec<Run>) -> Vec<Window> {
        let window = |run| {
            let at = self.timeline.moment(run).at;
            let day = at.map(|it| self.zone.to_datetime(it).date());
            let texts = [day.map(|it| it.to_string()), time(at, self.zone)];
            Window {
                run,
                season: self.timeline.season(run),
                day,
                texts,
            }
        };
        let [since, until] = self.days;
        let is_chosen = |it: &Window| {
            it.day >= since
                && (until.is_none() || it.day <= until)
                && (self.season.is_none() || it.season == self.season)
        };
        runs.into_iter().map(window).filter(is_chosen).collect()
    }

    fn warn_of_gaps(&self, heard: &[Run]) {
        let is_lacking = |it: &Run| {
            heard.first().is_some_and(|first| first < it) && heard.binary_search(it).is_err()
        };
        // The last run's window may be on its way.
        let last = self.timeline.runs().max();
        let mut lacking = Vec::from_iter(
            self.timeline
                .runs()
                .filter(|it| is_lacking(it) && Some(*it) != last),
        );
        lacking.sort_unstable();
        if let lacking @ [first, ..] = &self.windows(lacking)[..] {
            let (count, first, last) = (lacking.len(), first.run, lacking[lacking.len() - 1].run);
            eprintln!(
                "warning: the history has no reports of {count} runs, from run {first} to run {last}"
            );
        }
    }

    /// Each rover's last report of each period. In GPX they make a track for each rover.
    pub fn reports(&self, table: &mut Table) -> Result<()> {
        let key = |it: &Window| {
            let run = (self.period == Period::Run).then_some(it.run);
            (
                it.season,
                it.day.filter(|_| self.period == Period::Day),
                run,
            )
        };
        let mut tracks = BTreeMap::<_, Vec<_>>::new();
        let heard = self.history.windows()?;
        self.warn_of_gaps(&heard);
        for windows in self.windows(heard).chunk_by(|a, b| key(a) == key(b)) {
            let reports =
                (self.history).reports_in(windows[0].run..=windows[windows.len() - 1].run)?;
            for ((id, name), it) in reports
                .iter()
                .filter_map(|(id, it)| Some((self.rover(id)?, it)))
            {
                if table.format == Format::Gpx {
                    let position = Position::reported(it, &self.timeline, self.origin);
                    tracks
                        .entry(id)
                        .or_default()
                        .push(position.and_then(|it| Some((it.lat?, it.lon?, it.at))));
                    continue;
                }
                let window = &windows[windows.partition_point(|window| window.run < it.run)];
                let ((position, at), alarms) = (
                    self.position(Some(it)),
                    Vec::from_iter(it.alarms.names()).join(" "),
                );
                let said = [
                    maybe(it.battery.map(|it| it.1)),
                    Cell::Word(Some(&alarms)),
                    whole(it.waiting),
                ];
                let line = [
                    &window.head(id, name)[..],
                    &said,
                    &place(position.as_ref(), at.as_deref()),
                ];
                table.add("", position.as_ref(), &line.concat())?;
            }
        }
        (tracks.iter()).try_for_each(|(&id, it)| {
            table.add_track(&label(id, self.rover(id).and_then(|it| it.1)), it)
        })
    }

    /// A record has the time of the run that brought its end, and the position of its rover's report just before it
    /// was filed, or else just after. If neither came, it has none.
    pub fn records(&self, table: &mut Table) -> Result<()> {
        let gaps = self.history.gaps()?.into_iter().map(|it| it.0);
        if let gaps @ [_, ..] = &Vec::from_iter(gaps.filter(|&it| self.rover(it).is_some()))[..] {
            eprintln!(
                "warning: the history lacks earlier records of the rovers {gaps:?}, which another history had saved"
            );
        }
        for window in self.windows(self.history.runs_with_records()?) {
            let mut windows = BTreeMap::new();
            for it in self.history.records_in(window.run)? {
                let Some((_, name)) = self.rover(it.station) else {
                    continue;
                };
                if !it.is_sound() {
                    table.damaged += 1;
                    continue;
                }
                let mut report = None;
                for run in it.filed_after().into_iter().flat_map(|it| [it, it + 1]) {
                    if report.is_none() {
                        let reports = match windows.entry(run) {
                            Entry::Occupied(it) => it.into_mut(),
                            Entry::Vacant(it) => it.insert(self.history.reports_in(run..=run)?),
                        };
                        report = reports
                            .get(it.station)
                            .copied()
                            .filter(|it| it.position.is_some());
                    }
                }
                let ((position, at), data) = (
                    self.position(report.as_ref()),
                    BASE64_STANDARD.encode(&it.data),
                );
                let said = [
                    Cell::Text(Some(&it.key)),
                    Cell::Word(Some(&it.mark.id)),
                    whole(it.data.len()),
                    Cell::Text(Some(&data)),
                ];
                let line = [
                    &window.head(it.station, name)[..],
                    &said,
                    &place(position.as_ref(), at.as_deref()),
                ];
                table.add(&it.key, position.as_ref(), &line.concat())?;
            }
        }
        Ok(())
    }
}

impl Window {
    fn head<'a>(&'a self, id: StationId, name: Option<&'a str>) -> [Cell<'a>; 6] {
        let [day, time] = self.texts.each_ref().map(|it| Cell::Word(it.as_deref()));
        [
            maybe(self.season),
            day,
            whole(self.run),
            time,
            whole(id),
            Cell::Text(name),
        ]
    }
}
