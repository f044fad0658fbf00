//! The history's runs in order, each with its time, its day and its season.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jiff::civil::Date;
use jiff::tz::TimeZone;
use quiet_mesh_client::{AbortReport, Run, RunReport, StationId, Timestamp};
use serde::{Deserialize, Serialize};

use super::dating::misdated;
use super::moment::Moment;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Census {
    pub count: u64,
    /// That of the rovers which were counted. It is withheld where it would show the samples of the others.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sum: Option<u64>,
    pub season_sum: Option<u64>,
}

impl Census {
    /// Early releases gave no `season_sum`.
    pub fn total(self) -> u64 {
        self.season_sum.or(self.sum).unwrap_or(0)
    }
}

/// A run that has a result.
#[derive(Clone, Debug)]
pub struct Decided {
    pub moment: Moment,
    pub day: Option<Date>,
    /// It is not known if the gateway has had no rows from around the season's start or its end.
    pub season: Option<u32>,
    pub census: Option<Census>,
    pub excluded: Arc<[StationId]>,
    pub has_rows: bool,
    pub(crate) relays_down: Arc<[StationId]>,
    follows: Option<Run>,
    /// Whether every result between it and the last run with members is known.
    pub(crate) is_linked: bool,
    /// Whether its season only follows from the last rows, which are of an earlier run.
    is_season_presumed: bool,
}

impl Decided {
    pub(super) fn of(report: &RunReport) -> Option<Self> {
        let (excluded, result) = report.decision()?;
        Some(Decided {
            moment: Moment::of(report),
            day: None,
            season: None,
            census: Census::deserialize(result)
                .ok()
                .filter(|it| it.sum.is_some()),
            excluded: excluded.into(),
            has_rows: false,
            relays_down: Vec::deserialize(&result["relays_down"])
                .unwrap_or_default()
                .into(),
            follows: (result.get("follows")).map_or(report.run.checked_sub(1), |it| it.as_u64()),
            is_linked: false,
            is_season_presumed: false,
        })
    }

    /// A run with none has a sum of 0, which says nothing of the tallies.
    pub(crate) fn has_members(&self) -> bool {
        self.census.is_none_or(|it| it.count > 0)
    }
}

/// What totals are taken over. None goes on into a new season, which starts every tally afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Period {
    Run,
    Day,
    Season,
}

/// One period's runs with members. What was found in it is the growth of the tallies from `base` to `end`.
pub struct Span<'a> {
    pub runs: Vec<&'a Decided>,
    /// The last earlier run of the season whose figures are known. With none, tallies grow from 0.
    pub base: Option<&'a Decided>,
    pub end: &'a Decided,
    /// Otherwise figures are missing at an edge, so that some samples may be another period's.
    pub is_exact: bool,
}

impl Span<'_> {
    /// A run of no known season may follow a new start of the tallies.
    pub fn growth(&self, base: Option<u64>, end: Option<u64>) -> Option<i64> {
        self.end.season?;
        Some(end? as i64 - base.unwrap_or(0) as i64)
    }

    /// What the whole fleet found. Corrections can make it negative.
    pub fn found(&self) -> Option<i64> {
        let total = |it: &Decided| it.census.map(Census::total);
        self.growth(self.base.and_then(total), total(self.end))
    }
}

/// A run with no result here, and why it aborted if the station said.
pub(crate) type Undecided = (Moment, Option<Arc<AbortReport>>);

#[derive(Default)]
pub struct Timeline {
    pub(crate) decided: Vec<Decided>,
    pub(crate) undecided: Vec<Undecided>,
    seasons: Vec<(u32, Run, Run)>,
    untimed_windows: BTreeMap<Run, Timestamp>,
    /// The runs whose times a wrong clock has given.
    misdated: BTreeSet<Run>,
    /// The first run after the last rows whose total has fallen, as at the start of a season.
    unknown_from: Option<Run>,
}

impl Timeline {
    /// Gives each of the `decided` runs its time, its day and its season, which follow from the other runs.
    pub(super) fn of(
        (decided, undecided): (Vec<Decided>, Vec<Undecided>),
        untimed_windows: BTreeMap<Run, Timestamp>,
        seasons: Vec<(u32, Run, Run)>,
        zone: &TimeZone,
    ) -> Self {
        let mut timeline = Timeline {
            decided,
            undecided,
            untimed_windows,
            ..Timeline::default()
        };
        timeline.drop_wrong_times(zone);
        let last_rows = seasons.last().map(|it| it.2);
        let totals = timeline.decided.iter().filter(|it| it.has_members());
        let totals =
            Vec::from_iter(totals.filter_map(|it| Some((it.moment.run, it.census?.total()))));
        let fall = totals
            .windows(2)
            .find(|it| Some(it[1].0) > last_rows && it[1].1 < it[0].1);
        timeline.unknown_from = fall.map(|it| it[1].0);
        let timed = (timeline.decided.iter()).filter_map(|it| Some((it.moment.run, it.moment.at?)));
        let (timed, mut before, mut is_linked) = (Vec::from_iter(timed), None, true);
        for it in &mut timeline.decided {
            let run = it.moment.run;
            if it.moment.at.is_none() {
                it.moment.at = estimate(&timed, run);
                it.moment.is_estimated = it.moment.at.is_some();
            }
            it.day = it.moment.at.map(|at| zone.to_datetime(at).date());
            it.season = season_of(&seasons, timeline.unknown_from, run);
            it.is_season_presumed = Some(run) > last_rows;
            it.is_linked = is_linked && it.follows <= before;
            (before, is_linked) = (Some(run), it.has_members() || it.is_linked);
        }
        Timeline {
            seasons,
            ..timeline
        }
    }

    fn drop_wrong_times(&mut self, zone: &TimeZone) {
        let decided = self.decided.iter_mut().map(|it| &mut it.moment);
        let moments = decided.chain(self.undecided.iter_mut().map(|it| &mut it.0));
        let mut timed = Vec::from_iter(moments.filter(|it| it.at.is_some()));
        timed.sort_by_key(|it| it.run);
        let days = timed
            .iter()
            .flat_map(|it| it.at)
            .map(|at| zone.to_datetime(at).date());
        for place in misdated(&Vec::from_iter(days)) {
            timed[place].at = None;
            self.misdated.insert(timed[place].run);
        }
    }

    /// Whether the clock that dated the last result was behind that of earlier runs.
    pub(crate) fn is_clock_behind(&self) -> bool {
        (self.decided.last()).is_some_and(|it| self.misdated.contains(&it.moment.run))
    }

    /// How many runs have a time that is not believed.
    pub fn misdated(&self) -> usize {
        self.misdated.len()
    }

    /// The runs that base camp's rover has a report of, in no order.
    pub fn runs(&self) -> impl Iterator<Item = Run> {
        let decided = self.decided.iter().map(|it| it.moment.run);
        decided.chain(
            self.undecided
                .iter()
                .filter(|it| it.1.is_some())
                .map(|it| it.0.run),
        )
    }

    pub fn season(&self, run: Run) -> Option<u32> {
        season_of(&self.seasons, self.unknown_from, run)
    }

    /// The results that say who is missing. Up to 0.14.0, a season's first left out every rover.
    pub(crate) fn attendances(&self) -> impl DoubleEndedIterator<Item = &Decided> {
        let season_before = |place: usize| {
            place
                .checked_sub(1)
                .map_or(Some(0), |it| self.decided[it].season)
        };
        let all = self.decided.iter().enumerate();
        all.filter(move |(place, it)| season_before(*place) == it.season || it.has_members())
            .map(|it| it.1)
    }

    pub fn moment(&self, run: Run) -> Moment {
        let decided = (self.decided.binary_search_by_key(&run, |it| it.moment.run))
            .map(|place| self.decided[place].moment);
        let undecided = (self.undecided.binary_search_by_key(&run, |it| it.0.run))
            .map(|place| self.undecided[place].0);
        let known = decided.or(undecided).ok().filter(|it| it.at.is_some());
        let at = self.untimed_windows.get(&run).copied();
        let is_estimated = at.is_some();
        known.unwrap_or(Moment {
            run,
            at,
            is_estimated,
        })
    }

    /// The periods from the day `since` to the day `until`. With `needs_rows`, only a run whose rows are known
    /// has figures, and a period with none is left out: what it found goes to the next.
    pub fn spans(
        &self,
        period: Period,
        [since, until]: [Option<Date>; 2],
        needs_rows: bool,
    ) -> Vec<Span<'_>> {
        let is_chosen = |it: &Decided| {
            it.day >= since && until.is_none_or(|until| it.day.is_some_and(|day| day <= until))
        };
        let key = |it: &Decided| {
            let run = (period == Period::Run).then_some(it.moment.run);
            let day = it.day.filter(|_| period == Period::Day);
            (it.season, is_chosen(it), day, run)
        };
        let all = Vec::from_iter(self.decided.iter().filter(|it| it.has_members()));
        let has_figures = |it: &&Decided| it.has_rows || !needs_rows;
        let (mut spans, mut base, mut from) = (Vec::new(), None::<&Decided>, 0);
        for runs in all.chunk_by(|a, b| key(a) == key(b)) {
            let (first, last) = (runs[0], runs[runs.len() - 1]);
            let before = all[..from].last().filter(|it| it.season == first.season);
            from += runs.len();
            base = base.filter(|it| it.season == first.season);
            let is_whole = period == Period::Season && since.is_none() && before.is_none();
            let starts_well = before.is_none_or(has_figures) && (first.is_linked || is_whole);
            let ends_well = has_figures(&last)
                && (period == Period::Run || all.get(from).is_none_or(|it| it.is_linked));
            // A run with no true time may be of the day before or the day after.
            let around = &all[from.saturating_sub(runs.len() + 1)..all.len().min(from + 1)];
            let is_dated = period != Period::Day && [since, until] == [None; 2]
                || around
                    .iter()
                    .all(|it| !self.misdated.contains(&it.moment.run));
            let Some(end) = runs.iter().copied().rfind(has_figures) else {
                continue;
            };
            spans.extend(is_chosen(first).then(|| Span {
                runs: runs.to_vec(),
                base,
                end,
                is_exact: starts_well
                    && ends_well
                    && is_dated
                    && first.season.is_some()
                    && !end.is_season_presumed,
            }));
            base = Some(end);
        }
        spans
    }
}

/// Runs are evenly spaced. One after the last that is `timed` started no earlier than that.
fn estimate(timed: &[(Run, Timestamp)], run: Run) -> Option<Timestamp> {
    let (earlier, later) = timed.split_at(timed.partition_point(|it| it.0 < run));
    let &(first, from) = earlier.last()?;
    let Some(&(last, to)) = later.first() else {
        return Some(from);
    };
    let share = (run - first) as f64 / (last - first) as f64;
    from.checked_add(to.duration_since(from).mul_f64(share))
        .ok()
}

/// A run after the last that is known of a season is of that season, unless a whole one may have gone unseen.
fn season_of(seasons: &[(u32, Run, Run)], unknown_from: Option<Run>, run: Run) -> Option<u32> {
    unknown_from.is_none_or(|it| run < it).then_some(())?;
    let (begun, later) = seasons.split_at(seasons.partition_point(|it| it.1 <= run));
    let (season, is_known) = begun.last().map_or((0, false), |it| (it.0, run <= it.2));
    (is_known || later.first().is_none_or(|it| it.0 == season + 1)).then_some(season)
}
