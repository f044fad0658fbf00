//! What the console needs of the history. It is worked out once for each change.

use std::collections::BTreeMap;

use anyhow::Result;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use quiet_mesh_client::{Run, StationId, Timestamp};
use serde::{Deserialize, Serialize};

use super::database::History;
use super::known::Known;
use super::moment::Moment;
use super::timeline::{Decided, Period, Timeline};
use crate::loss::LASTS;

#[derive(Default)]
pub(crate) struct Summary {
    pub timeline: Timeline,
    pub days: Vec<Day>,
    /// Of each rover that the last result left out.
    pub departures: BTreeMap<StationId, Departure>,
    pub finds: Option<Finds>,
    pub records: u64,
    /// The rovers of which the history lacks records, if it has found that within a day.
    pub gaps: Vec<StationId>,
}

/// What the fleet found in one day of one season.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Day {
    pub day: Option<Date>,
    pub season: Option<u32>,
    pub found: Option<i64>,
    /// Otherwise runs are missing at its start or end, so that some samples may be another day's.
    pub is_exact: bool,
    /// The season's total at its end.
    pub total: Option<u64>,
}

#[derive(Clone)]
pub(crate) struct Departure {
    /// The first of the results in a row that left the rover out.
    pub since: Moment,
    /// The result before that, if it is sure to have counted the rover, and none lies between.
    pub last_counted: Option<Moment>,
    /// The last run since then that follows results which are not known here.
    pub gap_before: Option<Run>,
    /// How many others left in the same run, and how many rovers that run's roster had.
    pub others: usize,
    pub rovers: usize,
    /// The relays that went unheard in the same run, and still are.
    pub relays: Vec<StationId>,
}

/// Each rover's samples by id, in the last rows.
pub(crate) struct Finds {
    pub moment: Moment,
    pub season: Option<u32>,
    pub tallies: Vec<Option<u32>>,
    pub day: Option<Date>,
    pub of_day: Vec<Option<i64>>,
    pub is_day_exact: bool,
}

impl Summary {
    #[cfg(test)]
    pub fn load(history: &History, zone: &TimeZone) -> Result<Self> {
        let mut known = Known::default();
        known.catch_up(history, history.edition()?)?;
        Self::of(&known, history, zone)
    }

    /// What is `known` must be of this `history`.
    pub fn of(known: &Known, history: &History, zone: &TimeZone) -> Result<Self> {
        let timeline = known.timeline(history, zone)?;
        let days = timeline.spans(Period::Day, [None; 2], false).into_iter();
        let days = days.map(|it| Day {
            day: it.end.day,
            season: it.end.season,
            found: it.found(),
            is_exact: it.is_exact,
            total: it.end.census.map(|it| it.total()),
        });
        let gaps = history.gaps()?.into_iter();
        let gaps = gaps.filter(|it| Timestamp::now().duration_since(it.1).unsigned_abs() < LASTS);
        Ok(Summary {
            gaps: gaps.map(|it| it.0).collect(),
            days: days.collect(),
            departures: departures(&Vec::from_iter(timeline.attendances())),
            finds: finds(history, &timeline)?,
            records: known.records(),
            timeline,
        })
    }
}

fn departures(runs: &[&Decided]) -> BTreeMap<StationId, Departure> {
    let Some(last) = runs.last() else {
        return BTreeMap::new();
    };
    let rovers = |it: &Decided| {
        it.census
            .map(|census| census.count + it.excluded.len() as u64)
    };
    let gap = runs.iter().rfind(|it| !it.is_linked);
    // One pass back through the runs serves all, since a rover may have been gone for a whole season.
    let (mut gone, mut departures) = (last.excluded.to_vec(), BTreeMap::new());
    for (place, &since) in runs.iter().enumerate().rev() {
        let before = place.checked_sub(1).map(|it| runs[it]);
        let left = lacking(&gone, before.map_or(&[], |it| &it.excluded));
        if left.is_empty() {
            continue;
        }
        // A run does not exclude a rover that has yet to be added.
        let before = before.filter(|it| since.is_linked && rovers(it) >= rovers(since));
        let went_too = |relay: &StationId| {
            last.relays_down.contains(relay)
                && before.is_some_and(|it| !it.relays_down.contains(relay))
        };
        let departure = Departure {
            since: since.moment,
            last_counted: before.map(|it| it.moment),
            gap_before: (gap.map(|it| it.moment.run)).filter(|&it| it > since.moment.run),
            others: before.map_or(0, |it| {
                lacking(&since.excluded, &it.excluded)
                    .len()
                    .saturating_sub(1)
            }),
            rovers: rovers(since).unwrap_or(0) as usize,
            relays: since.relays_down.iter().copied().filter(went_too).collect(),
        };
        gone = lacking(&gone, &left);
        departures.extend(left.into_iter().map(|it| (it, departure.clone())));
    }
    departures
}

/// Those of the `ids` that the `others` lack. Both are in order.
fn lacking(ids: &[StationId], others: &[StationId]) -> Vec<StationId> {
    let mut others = others.iter().peekable();
    let mut is_lacking = |id: &StationId| {
        while others.next_if(|it| *it < id).is_some() {}
        others.peek() != Some(&id)
    };
    ids.iter().copied().filter(|it| is_lacking(it)).collect()
}

/// A day on which a season begins has a span of each.
fn finds(history: &History, timeline: &Timeline) -> Result<Option<Finds>> {
    let spans = timeline.spans(Period::Day, [None; 2], true);
    let of = |it: &Decided| history.counted("tally", it.moment.run);
    let Some(end) = spans.last().map(|it| it.end) else {
        return Ok(None);
    };
    let Some(tallies) = of(end)? else {
        return Ok(None);
    };
    let (mut of_day, mut is_day_exact) = (vec![None; tallies.len()], true);
    for span in spans.iter().filter(|it| it.end.day == end.day) {
        let base = span.base.map(of).transpose()?.flatten().unwrap_or_default();
        let grown = of(span.end)?.unwrap_or_default();
        let value = |all: &[Option<u32>], id| all.get(id).copied().flatten().map(u64::from);
        of_day.resize(of_day.len().max(grown.len()), None);
        for (id, found) in of_day.iter_mut().enumerate() {
            let growth = span.growth(value(&base, id), value(&grown, id));
            *found = growth.map(|it| it + found.unwrap_or(0)).or(*found);
        }
        is_day_exact &= span.is_exact;
    }
    Ok(Some(Finds {
        moment: end.moment,
        season: end.season,
        day: end.day,
        of_day,
        is_day_exact,
        tallies,
    }))
}
