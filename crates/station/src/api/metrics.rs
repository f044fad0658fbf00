use prometheus::{Gauge, IntCounter, IntCounterVec, IntGauge, Opts, Registry, TextEncoder};
use quiet_mesh_client::{RadioState, Status, Voting};

use super::journal::Journal;
use crate::daemon::State;

/// Prometheus' own text format. The textfile collector reads no OpenMetrics.
pub(super) const CONTENT_TYPE: &str = prometheus::TEXT_FORMAT;

/// The station's health. Metrics travel far, so none shows an input, a result or a neighbour.
pub(super) fn render(status: &Status, journal: &Journal, state: &State) -> String {
    let counts = state.counts;
    let attached = status.radio == RadioState::Attached;
    #[rustfmt::skip]
    let gauges = [
        ("radio_attached", "Whether the radio is on the air", attached.into()),
        ("in_step", "Whether the station follows the clock", status.clock.is_some().into()),
        ("recovering", "Whether no run has granted the claim of this start yet", status.recovering.into()),
        ("voting", "Whether a fixed station counts toward a quorum", (status.voting == Some(Voting::Votes)).into()),
        ("behind", "Whether a fixed station has yet to catch up before it votes", (status.voting == Some(Voting::Behind)).into()),
        ("disk_failing", "Whether the last write failed", status.disk_failing.into()),
        ("alarms", "How many alarms the status shows", status.alarms.len() as i64),
        ("relays_down", "The relays that the last word of the fence left out", state.fence.as_ref().map_or(0, |it| it.unheard.len() as i64)),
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
        ("protocol_stalls", "Times that the radio sent filler because the protocol was busy", counts.stalls),
    ];
    let (registry, station) = (Registry::new(), status.station.to_string());
    let named = |name: &str, help: &str| {
        (Opts::new(name, help).namespace("quiet_mesh")).const_label("station", &station)
    };
    let encode = || {
        for (name, help, value) in gauges {
            let gauge = IntGauge::with_opts(named(name, help))?;
            gauge.set(value);
            registry.register(Box::new(gauge))?;
        }
        let help = "The longest that a write to the store has taken";
        let slowest = Gauge::with_opts(named("slowest_save_seconds", help))?;
        slowest.set(state.saves.slowest.as_secs_f64());
        registry.register(Box::new(slowest))?;
        for (name, help, value) in counters {
            let counter = IntCounter::with_opts(named(&format!("{name}_total"), help))?;
            counter.inc_by(value);
            registry.register(Box::new(counter))?;
        }
        let help = "Frames that were received and made no use of";
        let discarded = IntCounterVec::new(named("frames_discarded_total", help), &["cause"])?;
        for (cause, count) in status.discarded_frames.by_cause() {
            discarded.with_label_values(&[cause]).inc_by(count);
        }
        registry.register(Box::new(discarded))?;
        TextEncoder.encode_to_string(&registry.gather())
    };
    encode().expect("valid and distinct names")
}
