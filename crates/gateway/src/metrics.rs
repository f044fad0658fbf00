//! The fleet's figures, in Prometheus' text format.

use prometheus::{GaugeVec, Opts, Registry, TextEncoder};

use crate::view::{Part, View};

/// A figure that is not known has no sample, since a 0 would be plotted.
pub(crate) fn render(view: &View, open_requests: usize) -> prometheus::Result<String> {
    let (census, fence) = (
        view.season().next_back(),
        view.fence.as_ref().map(|it| &it.upkeep),
    );
    #[rustfmt::skip]
    let gauges = [
        // Prometheus keeps the endings _sum and _count for histograms.
        ("census_sum_samples", "The sum of the last census", census.map(|it| it.sum)),
        ("census_count_rovers", "The count of the last census", census.map(|it| it.count)),
        ("census_season_sum_samples", "Its sum, with the tallies of the rovers that it left out", census.and_then(|it| it.season_sum)),
        ("census_excluded_rovers", "The rovers that it left out", census.map(|it| it.excluded.len() as u64)),
        ("census_run", "The last run that had members", census.map(|it| it.run)),
        ("census_start_time_seconds", "When that run started", census.and_then(|it| Some(it.started_at?.as_second() as u64))),
        ("fence_relays", "The relays of the fence", fence.map(|it| it.relays as u64)),
        ("fence_relays_down", "The relays to mend", fence.map(|it| it.down.len() as u64)),
        ("fence_relays_cut_off", "The relays that may lie behind a break", fence.map(|it| it.cut_off.len() as u64)),
        ("gateway_last_run", "The latest run to have ended at the station", view.status.as_ref().and_then(|it| it.last_run)),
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
    let levels = family(
        "battery_ratio",
        "A relay's last known charge, from 0 to 1",
        &["station"],
    )?;
    for battery in &view.batteries {
        let level = levels.with_label_values(&[battery.station.to_string()]);
        level.set(f64::from(battery.percent) / 100.0);
    }
    TextEncoder.encode_to_string(&registry.gather())
}
