//! How far a radio reaches, and whether Europe lets it transmit as much as the fleet does.

use std::f64::consts::PI;

use quiet_mesh_core::Timing;
use quiet_mesh_scenario::{Band, RadioProfile};
use serde::Serialize;

use crate::duty::GroupDuty;

/// EN 300 328 V2.2.2 sets no duty limit under this power, and from there allows bursts this long.
const FREE_DBM: f64 = 10.0;
const BURST_SECONDS: f64 = 0.01;

/// A radio over flat, open ground, with no margin for fading.
#[derive(Clone, Copy, Serialize)]
pub struct RadioReach {
    pub reach_m: f64,
    /// The output that spans the fleet's range, which may be more than the radio has.
    pub needed_dbm: f64,
    /// What every antenna needs in its feed, if the shortest cover would be under the lowest power.
    pub attenuator_db: f64,
    pub is_enough: bool,
}

impl RadioReach {
    /// `shortest_share` is the range of the shortest transmission, as a share of the full range.
    pub(crate) fn of(
        profile: &RadioProfile,
        range_m: f64,
        antenna_m: f64,
        shortest_share: f64,
    ) -> Option<Self> {
        let sensitivity_dbm = profile.usable?.sensitivity_dbm;
        let wavelength_m = match profile.band {
            Band::Mhz868 => 0.345,
            Band::Mhz2400 => 0.123,
        };
        // As in free space, until the ray off the ground begins to cancel the direct one.
        let loss = |far_m: f64| (4.0 * PI * far_m / wavelength_m).max((far_m / antenna_m).powi(2));
        let budget = 10_f64.powf((profile.output_dbm - sensitivity_dbm) / 20.0);
        let reach_m = (budget * wavelength_m / (4.0 * PI)).min(antenna_m * budget.sqrt());
        let needed_dbm = sensitivity_dbm + 20.0 * loss(range_m).log10();
        let quietest_dbm =
            needed_dbm - RadioProfile::backoff_db(shortest_share.max(profile.shortest_share()));
        Some(RadioReach {
            reach_m,
            needed_dbm,
            // A frame passes through the sender's and the receiver's.
            attenuator_db: (profile.lowest_dbm - quietest_dbm).max(0.0) / 2.0,
            is_enough: reach_m >= range_m,
        })
    }
}

/// The strictest of Europe's limits on a radio that does not listen before it talks.
#[derive(Clone, Copy, Serialize)]
pub struct DutyLimit {
    /// What is limited.
    pub measure: &'static str,
    pub share: f64,
    pub limit: f64,
    pub is_kept: bool,
}

impl DutyLimit {
    pub(crate) fn of(band: Band, output_dbm: f64, duty: GroupDuty, timing: &Timing) -> Self {
        let (air_seconds, busiest) = (timing.air_seconds(), duty.busiest);
        let of_an_hour = (air_seconds / (timing.period_ns as f64 / 1e9).min(3_600.0)).min(1.0);
        let of_a_second = air_seconds.min(1.0);
        let watts = 10_f64.powf(output_dbm / 10.0) / 1e3;
        let utilisation = busiest.full_power_share * of_a_second * watts / 0.1;
        let limits: &[_] = match band {
            Band::Mhz868 => &[("duty in an hour", busiest.transmit_share * of_an_hour, 0.01)],
            Band::Mhz2400 if output_dbm < FREE_DBM => &[(
                "duty under 10 dBm",
                busiest.transmit_share * of_a_second,
                1.0,
            )],
            Band::Mhz2400 => &[
                // Every burst must be followed by a gap as long.
                (
                    "duty in a second",
                    busiest.transmit_share * of_a_second,
                    0.5,
                ),
                ("medium utilisation", utilisation, 0.1),
                (
                    "the longest burst, as a share of 10 ms,",
                    duty.burst_seconds / BURST_SECONDS,
                    1.0,
                ),
            ],
        };
        let strictest = limits
            .iter()
            .max_by(|a, b| (a.1 / a.2).total_cmp(&(b.1 / b.2)));
        let &(measure, share, limit) = strictest.expect("each band has a limit");
        DutyLimit {
            measure,
            share,
            limit,
            is_kept: share <= limit,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reach_follows_the_nearer_of_free_space_and_two_rays() {
        let bare = RadioProfile::named("nrf54l15").unwrap();
        let reach = |antenna_m| RadioReach::of(bare, 250.0, antenna_m, 1.0).unwrap();
        // 97 dB are 133 m between antennas at 0.5 m, and 693 m in free space.
        assert_eq!(
            (reach(0.5).reach_m.round(), reach(30.0).reach_m.round()),
            (133.0, 693.0)
        );
        assert_eq!(
            (reach(0.5).needed_dbm.round(), reach(0.5).is_enough),
            (18.0, false)
        );
    }

    #[test]
    fn a_radio_with_range_to_spare_needs_attenuators_for_short_covers() {
        let lora = RadioProfile::named("sx1262-sf5").unwrap();
        let reach = |range_m, shortest| RadioReach::of(lora, range_m, 0.5, shortest).unwrap();
        // 250 m take -3 dBm, and a cover of a quarter of that -23, where the lowest is -9.
        assert_eq!(reach(250.0, 0.25).attenuator_db.round(), 7.0);
        assert_eq!(reach(600.0, 0.25).attenuator_db, 0.0);
    }

    #[test]
    fn each_of_europe_s_limits_can_bind() {
        let timing = Timing::of(&quiet_mesh_scenario::generate::class(100));
        let kept = |band, dbm, transmit_share: f64, burst_seconds| {
            let mut duty = GroupDuty {
                burst_seconds,
                ..GroupDuty::default()
            };
            duty.busiest.transmit_share = transmit_share;
            duty.busiest.full_power_share = transmit_share / 2.0;
            DutyLimit::of(band, dbm, duty, &timing).is_kept
        };
        let (high, low) = (Band::Mhz2400, Band::Mhz868);
        assert!(kept(high, 9.0, 0.9, 1.0) && !kept(high, 10.0, 0.6, 0.001));
        assert!(kept(high, 20.0, 0.19, 0.001) && !kept(high, 20.0, 0.21, 0.001));
        assert!(kept(high, 12.0, 0.1, 0.009) && !kept(high, 12.0, 0.1, 0.011));
        let most = 0.01 * 600.0 / timing.air_seconds();
        assert!(kept(low, 14.0, 0.99 * most, 1.0) && !kept(low, 14.0, 1.01 * most, 1.0));
    }
}
