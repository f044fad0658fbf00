//! What the gateway knows of the fleet: the source of the console and of the topics of state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use quiet_mesh_client::{
    Battery, FenceReport, FleetMap, NextRun, RosterEntry, Rows, Run, RunReport, RunStatus,
    StationId, Status, Timestamp,
};
use quiet_mesh_core::{Place, Role};
use serde::Serialize;
use serde_json::json;

use crate::history::{Reports, Summary};
use crate::inbox::{Inbox, Received};
use crate::loss::{LOSSES, Losses};
use crate::senders::{SENDERS, Senders};
use crate::store::Store;
use crate::{Gateway, HUNG, archive};

/// The name in the store of what the station last said of the fleet.
const LAST_WORD: &str = "view";
const MAP: &str = "map";

/// The most reports that one write adds to the archive.
const BATCH: usize = 1024;

/// A station sees a run start well within this time.
const OVERDUE_S: i64 = 5;

/// A run's report is in the history well within this time of its end.
const RECORDING_S: i64 = 2;

/// A history that is failing gets the rows of so many runs once it is mended.
const UNRECORDED_RUNS: usize = 144;

/// A clock that is so far off makes a fresh position look old, or an old one fresh.
const WRONG_CLOCK_S: i64 = 300;

/// An alarm names so many.
const NAMED_ROVERS: usize = 12;

/// What can fail by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    Station,
    Broker,
    Topics,
    Delivery,
    History,
    Reports,
}

#[derive(Default)]
pub(crate) struct View {
    /// Grows with each change that the broker should hear of.
    pub edition: u64,
    pub status: Option<Status>,
    /// When the station last gave its status, by this machine's clock.
    pub answered_at: Option<Timestamp>,
    /// Whether it then still waited for a run that should have started, as when its radio hangs.
    pub is_run_overdue: bool,
    pub roster: Vec<RosterEntry>,
    pub fence: Option<FenceReport>,
    pub batteries: Vec<Battery>,
    pub rows: Option<Rows>,
    pub map: FleetMap,
    /// Those that the history has yet to get, oldest first. A station keeps only its last.
    pub unrecorded_rows: Vec<Rows>,
    pub summary: Summary,
    pub reports: Reports,
    /// Grows whenever those two are read from the history.
    pub history_edition: u64,
    pub inbox: Inbox,
    /// Whether `--camp-key` has been the fleet's.
    pub has_opened_reports: bool,
    /// The station's last run before its present one, and when that gave way, if the gateway saw it do so.
    run_before: Option<(Option<Run>, Timestamp)>,
    /// The runs that have aborted since the last with a result.
    aborted: BTreeSet<Run>,
    alarms_since: BTreeMap<String, Timestamp>,
    pub losses: Losses,
    pub senders: Senders,
    /// Each part that has been tried, with what is wrong with it.
    parts: BTreeMap<Part, Option<String>>,
}

/// A relay that needs the crew.
#[derive(Serialize)]
pub(crate) struct Visit {
    pub station: StationId,
    name: Option<String>,
    place: Place,
    pub why: String,
    battery: Option<u8>,
    /// The run that carried that level.
    battery_run: Option<Run>,
}

impl View {
    pub fn load(store: &Store) -> Result<Self> {
        let mut view = View::default();
        (view.roster, view.rows, view.fence, view.batteries) =
            store.get(LAST_WORD)?.unwrap_or_default();
        view.losses = store.get(LOSSES)?.unwrap_or_default();
        view.senders = store.get(SENDERS)?.unwrap_or_default();
        view.inbox = Inbox::load(store)?;
        view.map = store.get(MAP)?.unwrap_or_default();
        view.unrecorded_rows.extend(view.rows.clone());
        for from in (0..archive::end(store)?.0).step_by(BATCH) {
            let reports = archive::read(store, from, BATCH)?;
            reports.iter().for_each(|it| view.note(it));
        }
        view.inbox.convert_clearings(store)?;
        Ok(view)
    }

    /// Notes how a part stands, and logs a change.
    pub fn report(&mut self, part: Part, trouble: Option<String>) {
        let (good, bad) = match part {
            Part::Station => ("the station answers", "the station is out of reach"),
            Part::Broker => ("the broker is connected", "the broker is out of reach"),
            Part::Topics => ("the broker drops no topic", "the broker drops topics"),
            Part::Delivery => (
                "no input or order is held up",
                "inputs or orders are held up",
            ),
            Part::Reports => (
                "reports are opened",
                "reports are not saved, so records wait on their rovers",
            ),
            Part::History => (
                "the history is kept",
                "the history is not kept. If history.sqlite is damaged, move it away and `restore` a backup",
            ),
        };
        let trouble = trouble.map(|it| format!("{bad}: {it}"));
        if self.parts.get(&part) != Some(&trouble) {
            match &trouble {
                Some(trouble) => log::warn!("{trouble}"),
                None => log::info!("{good}"),
            }
            self.parts.insert(part, trouble);
            self.edition += 1;
        }
    }

    pub fn note_answer(&mut self, status: &Status, now: Timestamp) {
        let due = status.next_run.and_then(NextRun::own_start);
        self.answered_at = Some(now);
        self.is_run_overdue = (status.time.zip(due))
            .is_some_and(|(time, due)| time.as_second() - due.as_second() > OVERDUE_S);
    }

    /// None for a part that is not in use.
    pub fn is_up(&self, part: Part) -> Option<bool> {
        self.parts.get(&part).map(Option::is_none)
    }

    pub fn alarms(&self) -> Vec<String> {
        self.inbox.alarms().chain(self.troubles()).collect()
    }

    /// The gateway's own alarms, and those that the station last gave.
    fn troubles(&self) -> Vec<String> {
        let of_station = self.status.iter().flat_map(|it| &it.alarms);
        let lasting = self.parts.values().flatten().chain(of_station).cloned();
        let clock = self.summary.timeline.is_clock_behind().then(|| {
            "the clock of base camp's computer is behind the date of earlier runs, so today's samples have no true day: set it".to_owned()
        });
        let off_gps = self.status.as_ref().is_some_and(is_off_gps).then(|| {
            "the clock of base camp's computer is far from GPS time. Runs have their true days, but `today` and every age are wrong: set it".to_owned()
        });
        let reported = |name| {
            self.reports
                .iter()
                .filter(move |it| it.1.alarms.names().any(|it| it == name))
        };
        let backup = reported("needs-backup").next().map(|_| {
            "rovers will soon forget records that only this history has: run `quiet-mesh backup` to another disk".to_owned()
        });
        let gaps = &self.summary.gaps;
        let gaps = (!gaps.is_empty()).then(|| {
            let (count, named) = (gaps.len(), &gaps[..gaps.len().min(NAMED_ROVERS)]);
            format!("the history lacks records of {count} of the rovers, among them {named:?}, which another history had saved: `restore` a backup of that")
        });
        (lasting
            .chain(gaps)
            .chain(off_gps.or(clock))
            .chain(backup)
            .chain(self.losses.alarms())
            .chain(self.senders.alarms()))
        .collect()
    }

    /// The same, each with the first time that it was asked for here.
    pub fn dated_alarms(&mut self, now: Timestamp) -> Vec<(String, Timestamp)> {
        let since = |text: &String| self.alarms_since.get(text).copied().unwrap_or(now);
        let dated = Vec::from_iter(self.troubles().iter().map(|it| (it.clone(), since(it))));
        self.alarms_since = dated.iter().cloned().collect();
        dated
    }

    fn note(&mut self, report: &RunReport) {
        self.edition += u64::from(self.inbox.camp.replace(report.station) != Some(report.station));
        self.edition += u64::from(self.inbox.add(Received::all_in(report), []));
        match report.status {
            _ if report.decision().is_some() => self.aborted.retain(|&it| it > report.run),
            RunStatus::Aborted => _ = self.aborted.insert(report.run),
            _ => _ = self.aborted.remove(&report.run),
        }
    }

    /// The last run to have ended at the station, unless that was so lately that its report is on its way.
    pub fn last_run(&self, now: Timestamp) -> Option<Run> {
        let is_fresh =
            |at: Timestamp| (0..=RECORDING_S).contains(&(now.as_second() - at.as_second()));
        match self.run_before.filter(|it| is_fresh(it.1)) {
            Some((run, _)) => run,
            None => self.status.as_ref()?.last_played(),
        }
    }

    /// A station whose store was put back has older ones.
    fn take_rows(&mut self, rows: Rows) {
        if self
            .rows
            .as_ref()
            .is_none_or(|it| it.run <= rows.run && *it != rows)
        {
            let excess = (self.unrecorded_rows.len() + 1).saturating_sub(UNRECORDED_RUNS);
            self.unrecorded_rows.drain(..excess);
            self.unrecorded_rows.push(rows.clone());
            self.rows = Some(rows);
        }
    }

    /// The relays that are down, in the order to mend them, and then those that soon will be.
    pub fn visits(&self) -> Vec<Visit> {
        let visit = |station, place, why| {
            let battery = self.batteries.iter().find(|it| it.station == station);
            Visit {
                station,
                name: self.name(station),
                place,
                why,
                battery: battery.map(|it| it.percent),
                battery_run: battery.map(|it| it.run),
            }
        };
        let down = self.fence.as_ref().map_or(&[][..], |it| &it.upkeep.down);
        let to_mend = down.iter().map(|it| {
            let why = match (it.rejoins, it.serves_floor) {
                (0, false) => "down".to_owned(),
                (0, true) => "down, and floor is unserved".to_owned(),
                (count, _) => format!("down, with up to {count} relays behind it"),
            };
            visit(it.station, it.place, why)
        });
        let low = (self.batteries.iter())
            .filter(|it| it.is_low() && down.iter().all(|down| down.station != it.station));
        let to_charge = low.map(|it| visit(it.station, it.place, "low battery".into()));
        to_mend.chain(to_charge).collect()
    }

    pub fn is_retired(&self, station: StationId) -> bool {
        (self.roster.get(usize::from(station))).is_some_and(|it| it.role == Role::Retired)
    }

    pub fn name(&self, station: StationId) -> Option<String> {
        self.roster.get(usize::from(station))?.name.clone()
    }

    /// A station that has restarted knows no level yet, so those that it told of relays stay. Only it
    /// knows whether a rover is still parked.
    fn take_batteries(&mut self, fresh: Vec<Battery>) {
        let is_relay =
            |id| (self.roster.get(usize::from(id))).is_some_and(|it| it.role == Role::Relay);
        let numbering = self
            .status
            .as_ref()
            .map(Status::numbering)
            .unwrap_or_default();
        let has_no_gauge = |it: &Battery| {
            self.fence.as_ref().is_some_and(|fence| {
                Battery::was_due_again_in(it.run, fence.run, &numbering)
                    && fence
                        .upkeep
                        .down
                        .iter()
                        .all(|down| down.station != it.station)
                    && !fence.upkeep.cut_off.contains(&it.station)
            })
        };
        let kept =
            (self.batteries.drain(..)).filter(|it| is_relay(it.station) && !has_no_gauge(it));
        let latest = BTreeMap::from_iter(kept.chain(fresh).map(|it| (it.station, it)));
        self.batteries = latest.into_values().collect();
        self.batteries.sort_by_key(|it| it.percent);
    }
}

fn is_off_gps(status: &Status) -> bool {
    status
        .clock_error_s
        .is_some_and(|it| it.abs() > WRONG_CLOCK_S)
}

/// Keeps the view and the archive up to date, until the station fails.
pub(crate) fn watch(gateway: &Gateway) -> Result<()> {
    let (station, store) = (&gateway.station.clone().with_timeout(HUNG), &gateway.store);
    let (mut events, mut has_news) = (station.run_events(&archive::end(store)?.1)?, true);
    loop {
        let status = gateway.status()?;
        gateway.view().note_answer(&status, Timestamp::now());
        // A station that goes back from a wrong clock takes back the aborts that it told by that.
        if status.clock.is_some() {
            let next = status.last_run.map_or(0, |it| it + 1);
            let ahead = Vec::from_iter(gateway.view().aborted.range(next..).copied());
            for run in ahead {
                let report = station.run(run)?;
                if report.status == RunStatus::Pending {
                    gateway.view().note(&report);
                    archive::append(store, &[report], events.cursor())?;
                }
            }
        }
        let gist = |it: &Status| {
            let epochs = (it.epoch, it.next_epoch.clone());
            (
                it.last_run,
                epochs,
                (it.clock.is_some(), is_off_gps(it)),
                it.alarms.clone(),
            )
        };
        if has_news || gateway.view().status.as_ref().map(gist) != Some(gist(&status)) {
            let (roster, rows) = (station.roster()?, station.rows()?);
            let (fence, batteries) = (station.fence()?, station.batteries()?);
            let (map, mut view) = (station.map()?, gateway.view());
            let before = view.status.as_ref().map(Status::last_played);
            if before != Some(status.last_played()) {
                let was_watching = view.is_up(Part::Station) == Some(true);
                view.run_before = before
                    .filter(|_| was_watching)
                    .map(|it| (it, Timestamp::now()));
            }
            (view.status, view.roster, view.map) = (Some(status), roster, map);
            rows.into_iter().for_each(|it| view.take_rows(it));
            // A station whose store was put back has an older one.
            view.fence = view
                .fence
                .take()
                .into_iter()
                .chain(fence)
                .max_by_key(|it| it.run);
            view.take_batteries(batteries);
            view.report(Part::Station, None);
            view.edition += 1;
            let last_word = json!([view.roster, view.rows, view.fence, view.batteries]);
            let changes = [(LAST_WORD.into(), last_word), (MAP.into(), json!(view.map))];
            drop(view);
            store.change(changes)?;
        }
        let mut view = gateway.view();
        let now = Timestamp::now();
        view.edition += u64::from(view.losses.expire(now) | view.senders.expire(now));
        drop(view);
        let (mut reports, mut wait) = (Vec::new(), Duration::from_secs(1));
        while reports.len() < BATCH
            && let Some(report) = events.next(wait)?
        {
            reports.push(report);
            wait = Duration::from_millis(5);
        }
        has_news = !reports.is_empty();
        if has_news {
            // Rows show their run's season, so the history gets them no later than its report.
            let rows = station.rows();
            (rows.into_iter().flatten()).for_each(|it| gateway.view().take_rows(it));
            archive::append(store, &reports, events.cursor())?;
            reports.iter().for_each(|it| gateway.view().note(it));
        }
    }
}

#[cfg(test)]
mod battery_tests {
    use super::*;

    /// A view whose station 0 has this role, and has told a level of 10% in run 0.
    fn with_low(role: Role) -> View {
        let (station, name, place) = (0, None, Place::default());
        let mut view = View {
            roster: vec![RosterEntry {
                station,
                name,
                role,
            }],
            ..View::default()
        };
        view.take_batteries(vec![Battery {
            station,
            place,
            percent: 10,
            run: 0,
        }]);
        view
    }

    #[test]
    fn a_parked_rover_with_a_low_battery_is_to_be_visited() {
        assert_eq!(with_low(Role::Rover).visits()[0].battery, Some(10));
    }

    #[test]
    fn a_spare_with_no_gauge_needs_no_visit_after_two_turns() {
        let mut view = with_low(Role::Relay);
        let visits = [8, 16].map(|run| {
            let fence = json!({
                "run": run, "relays": 1, "down": [], "cut_off": [], "unserved": [], "weak": []
            });
            view.fence = serde_json::from_value(fence).unwrap();
            view.take_batteries(Vec::new());
            view.visits().len()
        });
        assert_eq!(visits, [1, 0]);
    }
}
