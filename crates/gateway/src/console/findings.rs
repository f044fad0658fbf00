//! The console's findings. They hold times and no ages, so they change only with the fleet.
//!
//! Invariant: nothing that a run found leaves here without that run, and without saying whether it is current.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use jiff::SignedDuration;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use quiet_mesh_client::{RosterEntry, Run, StationId, Timestamp};
use quiet_mesh_core::{Origin, Place, reports};
use quiet_mesh_scenario::Located;
use serde::{Deserialize, Serialize};

use crate::history::{Census, Day, History, Latest, Moment, Timeline};
use crate::inbox::Received;

/// Its name among the history's notes. That is a cache: a merge keeps the later of two.
pub(crate) const NOTE: &str = "console";

/// The gateway asks its station every second, and looks at the console twice as often.
pub(super) const SILENT_AFTER_S: i64 = 5;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Console {
    /// The rover at base camp.
    pub station: Option<StationId>,
    pub last_run: Option<Run>,
    /// The zone of its days, if that has a name.
    pub time_zone: Option<String>,
    /// The same whether or not it has, in one that was [saved](Self::saved).
    #[serde(skip)]
    pub zone: Option<TimeZone>,
    pub today: Date,
    /// What the places in metres are measured from.
    pub origin: Option<Origin>,
    /// The urgent messages that nobody has cleared, the newest first.
    pub urgent: Vec<Message>,
    /// Why the findings are not current.
    pub doubt: Option<Doubt>,
    pub alarms: Vec<Alarm>,
    pub change: Option<Change>,
    /// The last of this season that had members.
    pub census: Option<Finding<Census>>,
    pub days: Vec<Day>,
    /// The run that each rover's `absence` is as of.
    pub attendance: Option<Finding<Attendance>>,
    /// Who was on this part of the fence in the last run that said so, if no result has come since.
    pub heard: Option<Finding<Heard>>,
    /// The run that each rover's `tally` and `today` are as of.
    pub tallies: Option<Finding<Tallies>>,
    /// The last window of reports that was opened here.
    pub reports: Option<Finding<Window>>,
    /// Those that have been missing longest come first.
    pub rovers: Vec<Rover>,
    /// The stations that have left the fleet. The history may have their samples.
    pub retired: Vec<RosterEntry>,
    /// The run that each relay's `state` is as of.
    pub fence: Option<Finding<Fence>>,
    /// Those to visit come first, the most urgent first.
    pub relays: Vec<Relay>,
    /// Whether the fleet carries orders.
    pub has_orders: bool,
    /// The last that were sent from the console, and the last that have come for base camp. The newest is first.
    pub orders: Vec<Order>,
    pub messages: Vec<Message>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finding<T> {
    #[serde(flatten)]
    pub moment: Moment,
    /// Whether the station is known to have seen no later run end.
    pub is_current: bool,
    #[serde(flatten)]
    pub found: T,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    /// `no-gateway`, `silent`, `no-clock` or `no-result`.
    pub cause: String,
    pub text: String,
    pub since: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alarm {
    pub text: String,
    /// When this start of the gateway first saw it.
    pub since: Timestamp,
    /// Otherwise it is from a station that has since fallen silent.
    pub is_current: bool,
}

/// A change of the fleet that the station holds, and that is not yet in force.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub epoch: u32,
    /// The stations that are not known to have it, if it goes over the air.
    pub lacking: Option<Vec<StationId>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attendance {
    pub counted: usize,
    pub missing: usize,
}

/// This is no result: it says nothing of the other rovers, and counts no input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heard {
    pub rovers: Vec<StationId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tallies {
    /// Otherwise rows are missing from around midnight, so that `today` may have earlier samples.
    pub is_today_exact: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// How many rovers reported in it, and how many records the history has in all.
    pub rovers: usize,
    pub records: u64,
}

/// A rover's last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    #[serde(flatten)]
    pub moment: Moment,
    pub battery: Option<Charge>,
    pub alarms: Vec<String>,
    /// The records that the rover had yet to deliver.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub waiting: Option<u16>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rover {
    pub station: StationId,
    pub name: Option<String>,
    /// None if no run that is known here has had it on its roster.
    pub is_counted: Option<bool>,
    pub absence: Option<Absence>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub report: Option<Report>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<Position>,
    /// Its samples of this season, and of today.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tally: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub today: Option<i64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Absence {
    pub since: Moment,
    /// If that is not known, it may have left before `since`.
    pub last_counted: Option<Moment>,
    /// Results between `since` and this run are not known here, and may have counted it.
    pub gap_before: Option<Run>,
    /// What the runs hint at, and the same in words. None of it is sure.
    pub cause: String,
    pub why: String,
    /// The same for a reader who may not know where the rover was.
    #[serde(skip)]
    pub(super) public_hint: (String, String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// `reported`, `fence` for a place in the fence that is in force, or `planned` for where the scenario starts a rover.
    pub kind: String,
    /// When the rover had that fix, or the scenario's file was written. A place in the fence holds until a change.
    pub at: Option<Timestamp>,
    /// A position has both kinds of coordinates only if the fleet was planned in degrees.
    pub x_m: Option<f64>,
    pub y_m: Option<f64>,
    pub lat: Option<f64>,
    pub lon: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fence {
    pub relays: usize,
    pub heard: usize,
    /// The ends of each stretch of floor on which no rover is invited.
    pub unserved: Vec<[Position; 2]>,
}

/// A relay, or a rover that is parked in a relay's place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relay {
    pub station: StationId,
    pub name: Option<String>,
    pub position: Position,
    /// `heard`, `down`, `cut-off` if it is unheard and may only lie behind a break, or `unknown`.
    pub state: String,
    pub battery: Option<Charge>,
    /// Why it needs the crew.
    pub visit: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Charge {
    pub percent: u8,
    pub is_low: bool,
    #[serde(flatten)]
    pub moment: Moment,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub key: String,
    pub sent_at: Timestamp,
    pub to: Option<StationId>,
    pub text: String,
    #[serde(default)]
    pub urgent: bool,
    /// As at the topic `fate`.
    pub fate: String,
    /// The run that carried it.
    pub carried: Option<Moment>,
    /// Why it was refused, or how many rovers have not confirmed it.
    pub detail: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    /// What clears it.
    #[serde(default)]
    pub id: String,
    pub from: StationId,
    pub to: Option<StationId>,
    #[serde(default)]
    pub urgent: bool,
    pub cleared_at: Option<Timestamp>,
    pub text: String,
    /// The first run that could have carried it.
    pub given: Moment,
}

/// The file beside a `history` that has its gateway's console. Its time says when that was last found right.
///
/// A gateway that hangs in a write keeps the history locked, and that is when this is most needed.
pub(crate) fn latest_beside(history: &Path) -> PathBuf {
    history.with_added_extension("console")
}

impl Position {
    pub(super) fn new(
        kind: &str,
        at: Option<Timestamp>,
        place: Place,
        origin: Option<Origin>,
    ) -> Self {
        let Located { lat, lon, .. } = Located::new(place, origin);
        Position::rounded(kind, at, Some(place), lat.zip(lon))
    }

    /// The `latest` that a rover has reported.
    pub fn reported(latest: &Latest, timeline: &Timeline, origin: Option<Origin>) -> Option<Self> {
        let (run, position, age_s) = latest.position?;
        let age = SignedDuration::from_secs(age_s.into());
        let at = timeline
            .moment(run)
            .at
            .and_then(|it| it.checked_sub(age).ok());
        Some(match position {
            reports::Position::Metres { x_m, y_m } => {
                Position::new("reported", at, Place { x_m, y_m }, origin)
            }
            reports::Position::Degrees { lat, lon } => {
                let place = origin.and_then(|it| it.place(lat, lon).ok());
                Position::rounded("reported", at, place, Some((lat, lon)))
            }
        })
    }

    /// A centimetre is finer than any survey.
    fn rounded(
        kind: &str,
        at: Option<Timestamp>,
        place: Option<Place>,
        degrees: Option<(f64, f64)>,
    ) -> Self {
        let round = |(a, b): (f64, f64), steps: f64| {
            ((a * steps).round() / steps, (b * steps).round() / steps)
        };
        let (x_m, y_m) = place.map(|it| round((it.x_m, it.y_m), 1e2)).unzip();
        let (kind, (lat, lon)) = (kind.to_owned(), degrees.map(|it| round(it, 1e7)).unzip());
        Position {
            kind,
            at,
            x_m,
            y_m,
            lat,
            lon,
        }
    }

    pub(super) fn place(&self) -> Option<Place> {
        (self.x_m.zip(self.y_m)).map(|(x_m, y_m)| Place { x_m, y_m })
    }
}

impl Message {
    pub(super) fn new(
        Received { id, order, .. }: &Received,
        cleared_at: Option<Timestamp>,
        given: Moment,
    ) -> Self {
        Message {
            id: id.clone(),
            from: order.from,
            to: order.to,
            urgent: order.urgent,
            cleared_at,
            text: order.text.clone(),
            given,
        }
    }
}

impl Doubt {
    pub(super) fn new(cause: &str, text: impl Into<String>, since: Option<Timestamp>) -> Self {
        let (cause, text) = (cause.to_owned(), text.into());
        Doubt { cause, text, since }
    }
}

impl Console {
    /// The last that a gateway saved beside its `history`, or in it. None of it is current unless that gateway is at work `now`.
    pub fn saved(history: &Path, now: Timestamp) -> Result<Self> {
        let latest = || {
            let file = latest_beside(history);
            let beat = Timestamp::try_from(file.metadata()?.modified()?)?;
            anyhow::Ok((serde_json::from_slice(&fs::read(file)?)?, Some(beat)))
        };
        let noted = || {
            let console = History::open(history)?.note::<Console>(NOTE)?;
            anyhow::Ok((
                console.context("the gateway has yet to hear from its station")?,
                None,
            ))
        };
        let (mut console, beat): (Console, _) = latest().or_else(|_| noted())?;
        let is_kept_up =
            beat.is_some_and(|it| (now.as_second() - it.as_second()).abs() <= SILENT_AFTER_S);
        // A history that is damaged or locked must not hide what is beside it.
        if let Ok(history) = History::glance(history) {
            if !is_kept_up {
                _ = console.catch_up(&history);
            }
            console.zone = history.zone().ok().flatten();
        }
        if !is_kept_up {
            let text = "No gateway keeps this history up, so what has happened since is not known";
            console.doubt = Some(Doubt::new("no-gateway", text, beat));
            let flags = [
                console.census.as_mut().map(|it| &mut it.is_current),
                console.attendance.as_mut().map(|it| &mut it.is_current),
                console.heard.as_mut().map(|it| &mut it.is_current),
                console.tallies.as_mut().map(|it| &mut it.is_current),
                console.reports.as_mut().map(|it| &mut it.is_current),
                console.fence.as_mut().map(|it| &mut it.is_current),
            ];
            let alarms = console.alarms.iter_mut().map(|it| &mut it.is_current);
            (flags.into_iter().flatten().chain(alarms)).for_each(|it| *it = false);
        }
        Ok(console)
    }

    /// Takes what a restore or a backup has added to the `history` since a gateway drew it.
    fn catch_up(&mut self, history: &History) -> Result<()> {
        let noted = history.note::<Console>(NOTE)?;
        let (shown, camp) = (self.urgent.clone(), self.station);
        noted
            .filter(|it| it.last_run > self.last_run)
            .into_iter()
            .for_each(|it| *self = it);
        if history.has_clearings() {
            let (cleared, mut seen) = (history.clearings()?, HashSet::new());
            let saved = history
                .messages()?
                .into_iter()
                .rev()
                .filter(|it| it.order.urgent && !it.is_from_console_of(camp, &cleared));
            let saved = saved.map(|it| Message::new(&it, None, it.heard));
            self.urgent = shown.into_iter().chain(saved).collect();
            (self.urgent).retain(|it| !cleared.contains_key(&it.id) && seen.insert(it.id.clone()));
        }
        Ok(())
    }

    /// Leaves out what the mesh hides best: each rover's samples and records, and where it is.
    pub(crate) fn without_secrets(mut self) -> Self {
        self.tallies = None;
        // The two sums differ by the samples of the rovers that are missing, and those are named.
        if let Some(Finding { found, .. }) = &mut self.census {
            found
                .sum
                .take_if(|sum| found.season_sum.is_some_and(|it| it != *sum));
        }
        for rover in &mut self.rovers {
            (rover.tally, rover.today) = (None, None);
            rover.report.iter_mut().for_each(|it| it.waiting = None);
            if let Some(it) = &mut rover.absence {
                (it.cause, it.why) = it.public_hint.clone();
            }
            rover.position.take_if(|it| it.kind != "fence");
        }
        self
    }

    /// What the fleet has found today, if any census is of today.
    pub(crate) fn found_today(&self) -> Option<i64> {
        let today = self.days.iter().filter(|it| it.day == Some(self.today));
        today.filter_map(|it| it.found).reduce(|a, b| a + b)
    }
}
