//! Draws the console from what the station last said, and from the history.

use std::collections::BTreeMap;

use quiet_mesh_client::{AbortReport, LOW_BATTERY, Run, StationId, Timestamp};
use quiet_mesh_core::{Origin, Place, Role};

use super::findings::{
    Alarm, Attendance, Change, Charge, Console, Doubt, Fence, Finding, Heard, Message, Position,
    Relay, Report, Rover, SILENT_AFTER_S, Tallies, Window,
};
use super::missing::absence;
use super::setting::Setting;
use crate::inbox::Received;
use crate::view::{Part, View};

/// How a station's alarm goes on to name a command for what the console shows.
const POINTER: &str = ": `quiet-mesh status` says which";

struct Present<'a> {
    view: &'a View,
    setting: &'a Setting,
    origin: Option<Origin>,
    /// The last run to have ended, unless the station may not know.
    last_run: Option<Run>,
}

/// All but the orders.
pub(crate) fn draw(view: &mut View, setting: &Setting, now: Timestamp) -> Console {
    let (alarms, view) = (view.dated_alarms(now), &*view);
    let (status, summary) = (view.status.as_ref(), &view.summary);
    let (blindness, last) = (blindness(view, now), summary.timeline.decided.last());
    let last_run = view.last_run(now).max(last.map(|it| it.moment.run));
    let present = Present {
        view,
        setting,
        origin: view.map.origin.or(setting.origin),
        last_run: last_run.filter(|_| blindness.is_none()),
    };
    let today = setting.zone.to_datetime(now).date();
    let season = (status.map(|it| it.season)).max(view.rows.as_ref().and_then(|it| it.season));
    let census = (summary.timeline.decided.iter().rfind(|it| it.has_members()))
        .filter(|it| season.is_none() || it.season >= season);
    // Runs with no members change no tally.
    let unchanged_until = |run| match census.is_some_and(|it| it.moment.run == run) {
        true => last
            .filter(|it| it.is_linked)
            .map_or(run, |it| it.moment.run),
        false => run,
    };
    let finds = (summary.finds.as_ref()).filter(|it| season.is_none() || it.season >= season);
    let mut rovers = present.rovers();
    for (rover, finds) in rovers.iter_mut().zip(finds.iter().cycle()) {
        let id = usize::from(rover.station);
        rover.tally = finds.tallies.get(id).copied().flatten();
        rover.today =
            (finds.of_day.get(id).copied().flatten()).filter(|_| finds.day == Some(today));
    }
    let count = |it| {
        rovers
            .iter()
            .filter(|rover| rover.is_counted == Some(it))
            .count()
    };
    let (counted, missing) = (count(true), count(false));
    let is_silent = blindness.as_ref().is_some_and(|it| it.cause == "silent");
    let alarm = |(text, since): (String, Timestamp)| Alarm {
        since,
        is_current: !is_silent || status.is_none_or(|it| !it.alarms.contains(&text)),
        text: text.split(POINTER).next().unwrap_or_default().to_owned(),
    };
    Console {
        station: status.map(|it| it.station),
        last_run,
        time_zone: setting.zone.iana_name().map(str::to_owned),
        zone: None,
        today,
        origin: present.origin,
        urgent: view.inbox.urgent().map(|it| present.message(it)).collect(),
        reports: present.window(),
        doubt: blindness.or_else(|| present.lack_of_results()),
        alarms: alarms.into_iter().map(alarm).collect(),
        change: (status.and_then(|it| it.next_epoch.as_ref())).map(|it| Change {
            epoch: it.epoch,
            lacking: it.lacking.clone(),
        }),
        census: census.and_then(|it| {
            Some(present.find(it.moment.run, unchanged_until(it.moment.run), it.census?))
        }),
        days: summary.days.clone(),
        attendance: summary.timeline.attendances().next_back().map(|it| {
            present.find(
                it.moment.run,
                it.moment.run,
                Attendance { counted, missing },
            )
        }),
        heard: present.heard(),
        tallies: finds.map(|it| {
            let (run, is_today_exact) = (it.moment.run, it.is_day_exact);
            present.find(run, unchanged_until(run), Tallies { is_today_exact })
        }),
        rovers,
        retired: Vec::from_iter(
            view.roster
                .iter()
                .filter(|it| it.role == Role::Retired)
                .cloned(),
        ),
        fence: present.fence(),
        relays: present.relays(),
        has_orders: status.is_some_and(|it| it.algorithm.contains("orders")),
        orders: Vec::new(),
        messages: view
            .inbox
            .latest
            .iter()
            .map(|it| present.message(it))
            .collect(),
    }
}

/// Why the station may not know of the latest runs.
fn blindness(view: &View, now: Timestamp) -> Option<Doubt> {
    // A time that lies ahead is from before a step of this machine's clock.
    let is_recent = |at: Timestamp| (now.as_second() - at.as_second()).abs() <= SILENT_AFTER_S;
    let answers =
        view.answered_at.is_some_and(is_recent) && view.is_up(Part::Station) == Some(true);
    let (cause, trouble, since) = match view.status.as_ref().filter(|_| answers) {
        None => ("silent", "does not answer", view.answered_at),
        Some(it) if it.clock.is_none() || view.is_run_overdue => ("no-clock", "has no clock", None),
        Some(_) => return None,
    };
    let text = format!("Base camp's station {trouble}, so what has happened since is not known");
    Some(Doubt::new(cause, text, since))
}

impl Present<'_> {
    /// What a `run` has `found`, which is known to hold until a run that may be later.
    fn find<T>(&self, run: Run, holds_until: Run, found: T) -> Finding<T> {
        Finding {
            moment: self.view.summary.timeline.moment(run),
            is_current: self.last_run.is_some_and(|last| last <= holds_until),
            found,
        }
    }

    /// Those since the last result, newest first.
    fn aborts(&self) -> impl Iterator<Item = (Run, &AbortReport)> {
        let timeline = &self.view.summary.timeline;
        let last = timeline.decided.last().map(|it| it.moment.run);
        (timeline.undecided.iter().rev())
            .take_while(move |it| Some(it.0.run) > last)
            .filter(|it| self.last_run.is_none_or(|last| it.0.run <= last))
            .filter_map(|it| Some((it.0.run, it.1.as_deref()?)))
    }

    fn heard(&self) -> Option<Finding<Heard>> {
        let (run, abort) = self.aborts().find(|it| !it.1.heard.is_empty())?;
        let rovers = abort.heard.clone();
        Some(self.find(run, run, Heard { rovers }))
    }

    fn lack_of_results(&self) -> Option<Doubt> {
        let (timeline, last_run) = (&self.view.summary.timeline, self.last_run?);
        let last = timeline.decided.last().map(|it| it.moment);
        let mut text = format!("Run {last_run} has no result here");
        if let Some((run, abort)) = self.aborts().next() {
            let (reason, needed) = (serde_json::json!(abort.reason), abort.relays_needed);
            text += &format!(
                ". Run {run} aborted with `{}`",
                reason.as_str().unwrap_or_default()
            );
            if let Some(heard) = abort.relays_heard.filter(|&it| it < needed) {
                text += &format!(": {heard} relays entered here, and a run needs {needed}");
            }
        }
        let doubt = Doubt::new("no-result", text, last.and_then(|it| it.at));
        last.is_none_or(|it| it.run != last_run).then_some(doubt)
    }

    fn position(&self, kind: &str, at: Option<Timestamp>, place: Place) -> Position {
        Position::new(kind, at, place, self.origin)
    }

    fn charge(&self, (run, percent): (Run, u8)) -> Charge {
        let (is_low, moment) = (
            percent < LOW_BATTERY,
            self.view.summary.timeline.moment(run),
        );
        Charge {
            percent,
            is_low,
            moment,
        }
    }

    /// A window can follow its run's end.
    fn window(&self) -> Option<Finding<Window>> {
        let runs = || self.view.reports.iter().map(|it| it.1.run);
        let (run, records) = (runs().max()?, self.view.summary.records);
        let rovers = runs().filter(|&it| it == run).count();
        Some(self.find(run, run + 1, Window { rovers, records }))
    }

    /// All but their samples.
    fn rovers(&self) -> Vec<Rover> {
        let (view, setting) = (self.view, self.setting);
        let (departures, last) = (
            &view.summary.departures,
            view.summary.timeline.attendances().next_back(),
        );
        let roster = Vec::from_iter(view.roster.iter().filter(|it| it.role == Role::Rover));
        // A run neither counts nor excludes a rover that has been added since, and has no row for it.
        let rows = (view.rows.as_ref()).filter(|it| Some(it.run) == last.map(|it| it.moment.run));
        let has_row =
            |id| rows.is_none_or(|it| it.rows.binary_search_by_key(&id, |it| it.station).is_ok());
        let parked = BTreeMap::from_iter(view.map.fence.iter().map(|it| (it.station, it.place)));
        let position = |id: StationId| match parked.get(&id) {
            Some(&place) => Some(self.position("fence", None, place)),
            None => (view
                .reports
                .get(id)
                .and_then(|it| Position::reported(it, &view.summary.timeline, self.origin)))
            .or_else(|| {
                Some(self.position("planned", setting.planned_at, *setting.starts.get(&id)?))
            }),
        };
        let mut rovers = Vec::from_iter(roster.iter().map(|entry| {
            let (station, departure) = (entry.station, departures.get(&entry.station));
            let mut rover = Rover {
                station,
                name: entry.name.clone(),
                is_counted: (last.filter(|_| departure.is_some() || has_row(station)))
                    .map(|_| departure.is_none()),
                absence: None,
                report: view.reports.get(station).map(|it| Report {
                    moment: view.summary.timeline.moment(it.run),
                    battery: it.battery.map(|it| self.charge(it)),
                    alarms: it.alarms.names().map(str::to_owned).collect(),
                    waiting: Some(it.waiting),
                }),
                position: position(station),
                tally: None,
                today: None,
            };
            rover.absence = departure.map(|it| absence(view, setting, &rover, it));
            rover
        }));
        rovers.sort_by_key(|it| it.absence.as_ref().map_or(Run::MAX, |it| it.since.run));
        rovers
    }

    fn fence(&self) -> Option<Finding<Fence>> {
        let report = self.view.fence.as_ref()?;
        let (upkeep, place) = (&report.upkeep, |it| self.position("fence", None, it));
        let fence = Fence {
            relays: upkeep.relays,
            heard: upkeep.relays - upkeep.down.len() - upkeep.cut_off.len(),
            unserved: upkeep
                .unserved
                .iter()
                .map(|it| it.ends.map(place))
                .collect(),
        };
        Some(self.find(report.run, report.run, fence))
    }

    fn relays(&self) -> Vec<Relay> {
        let (view, visits) = (self.view, self.view.visits());
        let rank = |id| visits.iter().position(|it| it.station == id);
        let mut relays = Vec::from_iter(view.map.fence.iter().map(|fixed| {
            let station = fixed.station;
            let state = match view.fence.as_ref().map(|it| &it.upkeep) {
                None => "unknown",
                Some(it) if it.down.iter().any(|it| it.station == station) => "down",
                Some(it) if it.cut_off.contains(&station) => "cut-off",
                Some(_) => "heard",
            };
            let battery = view.batteries.iter().find(|it| it.station == station);
            Relay {
                station,
                name: view.name(station),
                position: self.position("fence", None, fixed.place),
                state: state.to_owned(),
                battery: battery.map(|it| self.charge((it.run, it.percent))),
                visit: rank(station).map(|it| visits[it].why.clone()),
            }
        }));
        relays.sort_by_cached_key(|it| (rank(it.station).unwrap_or(usize::MAX), it.station));
        relays
    }

    fn message(&self, message: &Received) -> Message {
        let Received { id, order, heard } = message;
        let given = (self.view.summary.timeline).moment(order.given.unwrap_or(heard.run));
        let given = if given.at.is_some() { given } else { *heard };
        Message::new(message, self.view.inbox.cleared.get(id).copied(), given)
    }
}
