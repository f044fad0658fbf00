//! The fleet's figures, in Prometheus' text format.

use prometheus::{GaugeVec, Opts, Registry, TextEncoder};

use crate::console::{Console, Position, Rover};
use crate::view::{Part, View};

/// A figure that is not known has no sample, since a 0 would be plotted.
pub(crate) fn render(
    console: &Console,
    view: &View,
    open_requests: usize,
) -> prometheus::Result<String> {
    let (census, fence) = (
        console.census.as_ref(),
        view.fence.as_ref().map(|it| &it.upkeep),
    );
    let runs = view.summary.timeline.decided.iter();
    let excluded = census.and_then(|census| runs.rev().find(|it| it.moment == census.moment));
    let (attendance, is_current) = (console.attendance.as_ref(), console.doubt.is_none());
    #[rustfmt::skip]
    let gauges = [
        // Prometheus keeps the endings _sum and _count for histograms.
        ("census_sum_samples", "The sum of the last census", census.and_then(|it| it.found.sum)),
        ("census_count_rovers", "The count of the last census", census.map(|it| it.found.count)),
        ("census_season_sum_samples", "Its sum, with the tallies of the rovers that it left out", census.and_then(|it| it.found.season_sum)),
        ("census_excluded_rovers", "The rovers that it left out", excluded.map(|it| it.excluded.len() as u64)),
        ("census_run", "The last run that had members", census.map(|it| it.moment.run)),
        ("census_start_time_seconds", "When that run started", census.and_then(|it| Some(it.moment.at?.as_second() as u64))),
        ("fence_relays", "The relays of the fence", fence.map(|it| it.relays as u64)),
        ("fence_relays_down", "The relays to mend", fence.map(|it| it.down.len() as u64)),
        ("fence_relays_cut_off", "The relays that may lie behind a break", fence.map(|it| it.cut_off.len() as u64)),
        ("fence_relays_to_visit", "The relays that are down or low on battery", fence.map(|_| view.visits().len() as u64)),
        ("fleet_missing_rovers", "The rovers that the last result left out", attendance.map(|it| it.found.missing as u64)),
        ("fleet_change_under_way", "Whether a change of the fleet waits to take force", console.station.map(|_| console.change.is_some().into())),
        ("fleet_reporting_rovers", "The rovers whose reports came in the last window", console.reports.as_ref().map(|it| it.found.rovers as u64)),
        ("fleet_records", "The records that the history has", console.reports.as_ref().map(|it| it.found.records)),
        ("gateway_urgent_messages", "The urgent messages that nobody has cleared", Some(console.urgent.len() as u64)),
        ("gateway_current", "Whether the station is known to have seen no run end since the last result", Some(is_current.into())),
        ("gateway_last_run", "The latest run to have ended at the station", view.status.as_ref().and_then(|it| it.last_played())),
        ("gateway_alarms", "The alarms of the station and the gateway", Some(view.alarms().len() as u64)),
        ("gateway_station_up", "Whether the station answers", view.is_up(Part::Station).map(u64::from)),
        ("gateway_broker_up", "Whether the broker is connected", view.is_up(Part::Broker).map(u64::from)),
        ("gateway_open_requests", "The inputs and orders whose last answer is not yet published", Some(open_requests as u64)),
    ];
    let registry = Registry::new();
    let family = |name: &str, help: &str, labels: &[&str]| {
        let family = GaugeVec::new(Opts::new(name, help).namespace("quiet_mesh"), labels)?;
        registry.register(Box::new(family.clone())).map(|()| family)
    };
    for (name, help, value) in gauges {
        if let Some(value) = value {
            family(name, help, &[])?
                .with_label_values::<&str>(&[])
                .set(value as f64);
        }
    }
    let today = family(
        "today_samples",
        "What the fleet has found in base camp's day",
        &[],
    )?;
    (console.found_today()).inspect(|&it| today.with_label_values::<&str>(&[]).set(it as f64));
    let of_station = |name: &str, help: &str| family(name, help, &["station"]);
    let levels = of_station("battery_ratio", "A relay's last known charge, from 0 to 1")?;
    for battery in &view.batteries {
        let level = levels.with_label_values(&[battery.station.to_string()]);
        level.set(f64::from(battery.percent) / 100.0);
    }
    let help =
        "When the first run that left a missing rover out started, or NaN if that is not known";
    let absences = family(
        "rover_missing_since_seconds",
        help,
        &["station", "name", "cause"],
    )?;
    let alarms = family(
        "rover_alarm",
        "An alarm in a rover's last report",
        &["station", "alarm"],
    )?;
    for rover in &console.rovers {
        let (id, name) = (
            rover.station.to_string(),
            rover.name.as_deref().unwrap_or_default(),
        );
        if let Some(it) = &rover.absence {
            let since = it.since.at.map_or(f64::NAN, |it| it.as_second() as f64);
            absences
                .with_label_values(&[&id, name, &it.cause])
                .set(since);
        }
        for alarm in rover.report.iter().flat_map(|it| &it.alarms) {
            alarms.with_label_values(&[&id, alarm]).set(1.0);
        }
    }
    for (name, help, value) in OF_ROVERS {
        let gauge = of_station(name, help)?;
        for rover in &console.rovers {
            value(rover).inspect(|&it| {
                gauge
                    .with_label_values(&[rover.station.to_string()])
                    .set(it)
            });
        }
    }
    TextEncoder.encode_to_string(&registry.gather())
}

type Figure = fn(&Rover) -> Option<f64>;

#[rustfmt::skip]
const OF_ROVERS: [(&str, &str, Figure); 10] = [
    ("rover_season_samples", "A rover's counted tally", |it| Some(it.tally?.into())),
    ("rover_today_samples", "What a rover has found in base camp's day", |it| Some(it.today? as f64)),
    ("rover_report_time_seconds", "When the run of a rover's last report started", |it| Some(it.report.as_ref()?.moment.at?.as_second() as f64)),
    ("rover_battery_ratio", "A rover's last reported charge, from 0 to 1", |it| Some(f64::from(it.report.as_ref()?.battery.as_ref()?.percent) / 100.0)),
    ("rover_waiting_records", "The records that it had yet to deliver", |it| Some(it.report.as_ref()?.waiting?.into())),
    ("rover_position_time_seconds", "When it had its last reported position", |it| Some(fix(it)?.at?.as_second() as f64)),
    ("rover_latitude_degrees", "That position's latitude", |it| fix(it)?.lat),
    ("rover_longitude_degrees", "Its longitude", |it| fix(it)?.lon),
    ("rover_x_meters", "The same east of the scenario's origin", |it| fix(it)?.x_m),
    ("rover_y_meters", "And north of it", |it| fix(it)?.y_m),
];

fn fix(rover: &Rover) -> Option<&Position> {
    rover.position.as_ref().filter(|it| it.kind == "reported")
}
