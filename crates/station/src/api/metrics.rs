use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use quiet_mesh_client::{RadioState, Status};

use super::journal::Journal;
use crate::daemon::Counts;

pub(super) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The station's health. Metrics travel far, so none shows an input, a result or a neighbour.
pub(super) fn render(status: &Status, journal: &Journal, counts: Counts) -> String {
    let station = ("station".into(), status.station.to_string().into());
    let mut registry = Registry::with_prefix_and_labels("quiet_mesh", [station].into_iter());
    let attached = status.radio == RadioState::Attached;
    #[rustfmt::skip]
    let gauges = [
        ("radio_attached", "Whether the radio is on the air", attached.into()),
        ("in_step", "Whether the station follows the clock", status.clock.is_some().into()),
        ("recovering", "Whether runs exclude the station until it has caught up", status.recovering.into()),
        ("disk_failing", "Whether the last write failed", status.disk_failing.into()),
        ("alarms", "How many alarms the status shows", status.alarms.len() as i64),
        ("epoch", "The roster epoch", status.epoch.into()),
        ("last_run", "The latest run to have ended, or -1", status.last_run.map_or(-1, |run| run as i64)),
    ];
    #[rustfmt::skip]
    let counters = [
        ("runs_committed", "Runs that committed here", journal.committed),
        ("runs_excluded", "Runs that committed with this station excluded", journal.excluded),
        ("runs_aborted", "Runs that aborted here", journal.aborted),
        ("runs_learned", "Results learned after their run", journal.learned),
        ("inputs_acknowledged", "Inputs synced to the disk", journal.acknowledged),
        ("inputs_refused", "Inputs refused", journal.refused),
        ("writes", "Writes to the store", counts.writes),
        ("writes_failed", "Writes to the store that failed", counts.failed_writes),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::<i64>::new(value));
    }
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("a string takes any text");
    text
}
