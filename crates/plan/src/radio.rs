//! How far a radio reaches, and whether Europe lets it transmit as much as the fleet does.

use quiet_mesh_core::Timing;
use quiet_mesh_core::fence::decibels;
use quiet_mesh_scenario::placer::Region;
use quiet_mesh_scenario::{Band, RadioProfile, Scenario, USUAL_ANTENNA_M};
use serde::Serialize;

use crate::duty::{Duty, LEGAL_BURST_NS};

/// EN 300 328 V2.2.2 sets no duty limit under this power.
const FREE_DBM: f64 = 10.0;
const HOUR_S: f64 = 3_600.0;

/// A radio over flat, open ground, with no margin for fading.
#[derive(Clone, Copy, Serialize)]
pub struct RadioReach {
    /// That of the weakest radio of its kind.
    pub reach_m: f64,
    /// The output that spans the fleet's range, which may be more than the radio has.
    pub needed_dbm: f64,
    /// What every antenna needs in its feed, if the shortest cover would be under the lowest power.
    pub attenuator_db: f64,
    /// Whether rovers span the range, and relays a reach that was asked for.
    pub is_enough: bool,
}

impl RadioReach {
    /// The reach of a fleet's radio, if that is known. `shortest_share` is the range of the
    /// shortest transmission, as a share of the full range.
    pub fn of_fleet(scenario: &Scenario, shortest_share: f64) -> Option<Self> {
        let profile = RadioProfile::of(scenario.class.radio)?;
        let (range_m, antenna_m) = (scenario.range_m, antenna_m(scenario));
        let mut reach = Self::of(profile, range_m, antenna_m, shortest_share)?;
        let asked_m = (scenario.relays.relay_range_m).filter(|_| scenario.has_fence());
        reach.is_enough &= asked_m.is_none_or(|it| scenario.relay_range_m() >= it);
        Some(reach)
    }

    fn of(
        profile: &RadioProfile,
        range_m: f64,
        antenna_m: f64,
        shortest_share: f64,
    ) -> Option<Self> {
        let sensitivity_dbm = profile.usable?.sensitivity_dbm;
        let (band, budget_db) = (profile.band, profile.sure_dbm() - sensitivity_dbm);
        let reach_m = band.reach_m(budget_db, [antenna_m; 2]);
        let needed_dbm = sensitivity_dbm + band.loss_db(range_m, [antenna_m; 2]);
        let quietest_dbm = needed_dbm + decibels(shortest_share.max(profile.shortest_share()));
        Some(RadioReach {
            reach_m,
            needed_dbm,
            // A frame passes through the sender's and the receiver's.
            attenuator_db: (profile.lowest_dbm - quietest_dbm).max(0.0) / 2.0,
            is_enough: needed_dbm <= profile.sure_dbm() + 1e-9,
        })
    }
}

pub(crate) fn antenna_m(scenario: &Scenario) -> f64 {
    scenario.antenna_m.unwrap_or(USUAL_ANTENNA_M)
}

/// The span of power that a fence may count on, if the radio has range to spare and so reaches the
/// range below its greatest output. The relays' attenuators give the rest.
pub fn power_span_db(scenario: &Scenario) -> Option<f64> {
    let profile = RadioProfile::of(scenario.class.radio)?;
    let needed_dbm = RadioReach::of_fleet(scenario, 1.0)?.needed_dbm;
    let span_db = (needed_dbm - profile.lowest_dbm).floor();
    (needed_dbm < profile.output_dbm && span_db >= 0.0).then_some(span_db)
}

/// The strictest of Europe's limits on a radio that does not listen before it talks.
#[derive(Clone, Copy, Serialize)]
pub struct DutyLimit {
    /// What is limited.
    pub measure: &'static str,
    pub unit: &'static str,
    pub value: f64,
    pub limit: f64,
    pub is_kept: bool,
}

impl DutyLimit {
    pub(crate) fn of(band: Band, output_dbm: f64, duties: &[&Duty], timing: &Timing) -> Self {
        let most = |of: fn(&Duty) -> f64| duties.iter().map(|it| of(it)).fold(0.0, f64::max);
        let [sent, planned] = [
            most(|it| it.radio.transmit.as_secs_f64()),
            most(|it| it.radio.planned.as_secs_f64()),
        ];
        let seconds = sent / planned.max(1e-9) * timing.planned_seconds();
        let runs = (HOUR_S * 1e9 / timing.period_ns as f64).ceil();
        let duty = (runs * seconds / HOUR_S).min(1.0);
        // In percent, it is the mean power in milliwatts.
        let utilisation = most(|it| it.busiest_second_ns) / 1e9 * 10_f64.powf(output_dbm / 10.0);
        let burst_ms = most(|it| it.longest_burst_ns as f64) / 1e6;
        let most_dbm = Region::Europe.most_dbm(band);
        let (most_duty, most_ms) = (Region::Europe.most_duty(band), LEGAL_BURST_NS as f64 / 1e6);
        let (measure, unit, value, limit) = match band {
            Band::Mhz868 if output_dbm > most_dbm => ("output", " dBm", output_dbm, most_dbm),
            Band::Mhz868 => ("duty in an hour", "%", 100.0 * duty, 100.0 * most_duty),
            Band::Mhz2400 if output_dbm < FREE_DBM => ("output", " dBm", output_dbm, FREE_DBM),
            _ if utilisation > burst_ms => ("medium utilisation", "%", utilisation, 10.0),
            _ => ("longest burst", " ms", burst_ms, most_ms),
        };
        DutyLimit {
            measure,
            unit,
            value,
            limit,
            is_kept: value <= limit,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reach_follows_the_nearer_of_free_space_and_the_law() {
        let bare = RadioProfile::named("nrf54l15").unwrap();
        let reach = |antenna_m| RadioReach::of(bare, 250.0, antenna_m, 1.0).unwrap();
        // A weak one has 95 dB, which are 101 m between antennas at 0.5 m, and 550 m in free space.
        assert_eq!(reach(0.5).reach_m.round(), 101.0);
        assert_eq!(reach(30.0).reach_m.round(), 550.0);
        assert!(reach(0.5).needed_dbm.round() == 18.0 && !reach(0.5).is_enough);
    }

    #[test]
    fn a_radio_with_range_to_spare_needs_attenuators_for_short_covers() {
        let lora = RadioProfile::named("sx1262-sf5").unwrap();
        let reach = |range_m, shortest| RadioReach::of(lora, range_m, 0.5, shortest).unwrap();
        // 250 m take -3 dBm, and a cover of a quarter of that -23, where the lowest is -9.
        assert_eq!(reach(250.0, 0.25).attenuator_db.round(), 7.0);
        assert_eq!(reach(700.0, 0.25).attenuator_db, 0.0);
    }

    #[test]
    fn an_hour_s_duty_has_every_run_that_can_start_in_it() {
        let mut class = quiet_mesh_scenario::generate::class(100);
        let mut duty = Duty::default();
        duty.radio.planned = std::time::Duration::from_secs(1);
        duty.radio.transmit = duty.radio.planned;
        for (period_s, runs) in [(600, 6.0), (1_500, 3.0), (3_000, 2.0), (7_200, 1.0)] {
            class.period_s = period_s;
            let timing = Timing::of(&class);
            let percent = DutyLimit::of(Band::Mhz868, 14.0, &[&duty], &timing).value;
            let told = percent * 36.0 / timing.planned_seconds();
            assert!((told - runs).abs() < 1e-6, "{told} runs of {period_s} s");
        }
    }

    #[test]
    fn each_of_europe_s_limits_can_bind() {
        let timing = Timing::of(&quiet_mesh_scenario::generate::class(100));
        let kept = |band, dbm, transmit_share: f64, burst_ms: u64| {
            let mut duty = Duty::default();
            duty.radio.planned = std::time::Duration::from_secs(1);
            duty.radio.transmit = duty.radio.planned.mul_f64(transmit_share);
            duty.busiest_second_ns = 1e9 * transmit_share / 2.0;
            duty.longest_burst_ns = burst_ms * 1_000_000;
            DutyLimit::of(band, dbm, &[&Duty::default(), &duty], &timing).is_kept
        };
        let (high, low) = (Band::Mhz2400, Band::Mhz868);
        assert!(kept(high, 9.0, 0.9, 1_000) && !kept(high, 10.0, 0.9, 1_000));
        assert!(kept(high, 20.0, 0.19, 1) && !kept(high, 20.0, 0.21, 1));
        assert!(kept(high, 12.0, 0.1, 9) && !kept(high, 12.0, 0.1, 11));
        let most = 0.01 * 600.0 / timing.planned_seconds();
        assert!(kept(low, 14.0, 0.99 * most, 1_000) && !kept(low, 14.0, 1.01 * most, 1_000));
    }
}
