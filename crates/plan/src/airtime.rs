//! What a run costs in time and energy, on each radio.

use std::sync::Arc;

use anyhow::Result;
use quiet_mesh_audit::Glance;
use quiet_mesh_core::{Algorithm, Class, RadioRate, ScheduleKind, Timing};
use quiet_mesh_scenario::{Band, PowerDraw, RadioProfile, Scenario};
use rayon::prelude::*;
use serde::Serialize;

use crate::duty::{Duties, GroupDuty};
use crate::{DutyLimit, RadioDuty, RadioReach};

/// The season that energy is given for.
pub const SEASON_DAYS: f64 = 90.0;

/// One way to run the fleet.
#[derive(Serialize)]
pub struct ScheduleCost {
    pub schedule: ScheduleKind,
    pub slots_per_run: u64,
    pub frame_len: usize,
    /// The mean over the rovers.
    pub duty: RadioDuty,
    /// The rover that transmits the most.
    pub busiest: RadioDuty,
    /// The least rate that fits the period at the class's overhead a slot, if any does.
    pub bits_per_s_needed: Option<u64>,
    /// The cost on the class's own radio.
    pub cost: RunCost,
    pub radios: Vec<RunCost>,
    /// How well posts tell this mesh from others, by a rough audit, if runs are played.
    pub told_apart: Option<Glance>,
}

/// One run on one radio.
#[derive(Serialize)]
pub struct RunCost {
    pub name: Option<&'static str>,
    #[serde(flatten)]
    pub radio: RadioRate,
    pub band: Option<Band>,
    pub air_seconds: f64,
    /// From one run's start to the next.
    pub cycle_seconds: f64,
    pub fits_period: bool,
    pub fits_frame: bool,
    /// Whether its steps and its lowest power let the fence serve the rovers that it does now.
    pub fits_fence: bool,
    pub reach: Option<RadioReach>,
    #[serde(flatten)]
    pub rover: StationCost,
    pub relay: Option<StationCost>,
}

/// What the radio of a rover or a relay does, as a mean over the fleet.
#[derive(Clone, Copy, Default, Serialize)]
pub struct StationCost {
    pub transmit_seconds: f64,
    pub full_power_seconds: f64,
    pub listen_seconds: f64,
    /// For one run, with every transmission at the current of full power.
    pub joules: Option<f64>,
    /// For [`SEASON_DAYS`] of runs, and the sleep between them.
    pub season_watt_hours: Option<f64>,
    /// For the busiest station, at the least output that spans the range.
    pub europe: Option<DutyLimit>,
}

impl ScheduleCost {
    pub(crate) fn of(
        scenario: &Scenario,
        algorithm: &Arc<dyn Algorithm>,
        antenna_m: f64,
    ) -> Result<Self> {
        let class = &scenario.class;
        let timing = Timing::of(class);
        let duties = Duties::of(scenario, algorithm)?;
        let rovers = duties.of_group(false, &timing).unwrap_or_default();
        let strays = scenario.strays().len();
        let on_radio = |profile: &RadioProfile| {
            let mut other = scenario.clone();
            other.class.radio = profile.radio;
            // Turns and covers follow the radio's turnaround and its steps of power.
            let fits_fence =
                !other.has_fence() || other.fit_fence().is_ok() && other.strays().len() <= strays;
            RunCost {
                fits_fence,
                ..RunCost::with(&other, &duties, antenna_m)
            }
        };
        Ok(ScheduleCost {
            schedule: class.schedule,
            slots_per_run: timing.slots_per_run,
            frame_len: timing.frame_len,
            duty: rovers.mean,
            busiest: rovers.busiest,
            bits_per_s_needed: rate_needed(class),
            cost: RunCost::with(scenario, &duties, antenna_m),
            radios: RadioProfile::ALL.par_iter().map(on_radio).collect(),
            told_apart: None,
        })
    }

    /// Of the radios that serve, the one that costs the least energy among those that keep Europe's
    /// limits, or among all if none does. Rovers and relays must share it.
    pub(crate) fn recommended_radio(&self) -> Option<&'static str> {
        let cost = |it: &RunCost| {
            let watt_hours: Option<f64> = it.stations().map(|it| it.season_watt_hours).sum();
            Some(((!it.keeps_limits(), watt_hours?), it.name?))
        };
        let serving = self.radios.iter().filter(|it| it.serves()).filter_map(cost);
        let cheapest = serving.reduce(|best, it| if it.0 < best.0 { it } else { best });
        cheapest.map(|it| it.1)
    }
}

/// The least rate at which a run ends within the period.
fn rate_needed(class: &Class) -> Option<u64> {
    let fits = |bits_per_s| {
        let mut class = class.clone();
        class.radio.bits_per_s = bits_per_s;
        Timing::of(&class).deadline_seconds() <= class.period_s as f64
    };
    let (mut slow, mut fast) = (99, Some(10_000_000_000).filter(|&it| fits(it))?);
    while slow + 1 < fast {
        let middle = u64::midpoint(slow, fast);
        *(if fits(middle) { &mut fast } else { &mut slow }) = middle;
    }
    Some(fast)
}

impl RunCost {
    /// The cost on the scenario's own radio.
    pub(crate) fn of(
        scenario: &Scenario,
        algorithm: &Arc<dyn Algorithm>,
        antenna_m: f64,
    ) -> Result<Self> {
        let duties = Duties::of(scenario, algorithm)?;
        Ok(Self::with(scenario, &duties, antenna_m))
    }

    /// Whether the radio can be bought, reaches the range, and plays a run within the period.
    pub fn serves(&self) -> bool {
        let fits = self.fits_frame && self.fits_fence && self.fits_period;
        fits && self.reach.is_some_and(|it| it.is_enough)
    }

    /// Whether rovers and relays both keep Europe's limits.
    pub fn keeps_limits(&self) -> bool {
        self.stations()
            .all(|it| it.europe.is_some_and(|it| it.is_kept))
    }

    fn stations(&self) -> impl Iterator<Item = StationCost> {
        std::iter::once(self.rover).chain(self.relay)
    }

    fn with(scenario: &Scenario, duties: &Duties, antenna_m: f64) -> Self {
        let class = &scenario.class;
        let (profile, timing) = (RadioProfile::of(class.radio), Timing::of(class));
        let reach = |it| RadioReach::of(it, scenario.range_m, antenna_m, duties.shortest_share());
        let reach = profile.and_then(reach);
        let station = |in_fence| {
            let duty = duties.of_group(in_fence, &timing)?;
            Some(StationCost::of(duty, &timing, profile, reach))
        };
        RunCost {
            name: profile.map(|it| it.name),
            radio: class.radio,
            band: profile.map(|it| it.band),
            air_seconds: timing.air_seconds(),
            cycle_seconds: timing.period_ns as f64 / 1e9,
            fits_period: timing.deadline_seconds() <= class.period_s as f64,
            fits_frame: timing.frame_len <= class.radio.max_frame_len,
            fits_fence: true,
            reach,
            rover: station(false).unwrap_or_default(),
            relay: station(true),
        }
    }
}

impl StationCost {
    fn of(
        duty: GroupDuty,
        timing: &Timing,
        profile: Option<&RadioProfile>,
        reach: Option<RadioReach>,
    ) -> Self {
        let (air_seconds, cycle_seconds) = (timing.air_seconds(), timing.period_ns as f64 / 1e9);
        let transmit_seconds = duty.mean.transmit_share * air_seconds;
        let listen_seconds = duty.mean.listen_share * air_seconds;
        let idle_seconds = air_seconds - transmit_seconds - listen_seconds;
        let joules = |power: PowerDraw| {
            (transmit_seconds * power.transmit_mw
                + listen_seconds * power.listen_mw
                + idle_seconds * power.idle_mw)
                / 1e3
        };
        let season_watt_hours = |power: PowerDraw| {
            let asleep = (cycle_seconds - air_seconds) * power.sleep_mw / 1e3;
            (joules(power) + asleep) / cycle_seconds * 24.0 * SEASON_DAYS
        };
        let europe = |profile: &RadioProfile| {
            let dbm = reach.map_or(f64::MAX, |it| it.needed_dbm + it.attenuator_db);
            DutyLimit::of(profile.band, dbm.min(profile.output_dbm), duty, timing)
        };
        let power = profile.and_then(|it| it.power);
        StationCost {
            transmit_seconds,
            full_power_seconds: duty.mean.full_power_share * air_seconds,
            listen_seconds,
            joules: power.map(joules),
            season_watt_hours: power.map(season_watt_hours),
            europe: profile.map(europe),
        }
    }
}

#[cfg(test)]
mod tests {
    use quiet_mesh_core::Census;
    use quiet_mesh_scenario::FenceLayout;
    use quiet_mesh_scenario::generate::{self, CanyonRecipe};

    use super::*;

    #[test]
    fn the_rate_needed_is_the_least_that_fits() {
        let mut class = generate::class(800);
        let needed = rate_needed(&class).unwrap();
        let seconds = [needed - 1, needed].map(|bits_per_s| {
            class.radio.bits_per_s = bits_per_s;
            Timing::of(&class).deadline_seconds()
        });
        assert!(seconds[0] > 600.0 && seconds[1] <= 600.0);
        class.period_s = 1;
        assert_eq!(rate_needed(&class), None);
    }

    #[test]
    fn energy_is_each_state_s_time_by_its_power() {
        let mut duty = GroupDuty::default();
        (duty.mean.transmit_share, duty.mean.listen_share) = (0.25, 0.5);
        let timing = Timing::of(&generate::class(100));
        let cost = StationCost::of(duty, &timing, RadioProfile::of(RadioRate::REFERENCE), None);
        let (air, joules) = (timing.air_seconds(), cost.joules.unwrap());
        assert!((joules / air - 3.3 * (0.25 * 0.310 + 0.5 * 0.063 + 0.25 * 0.014)).abs() < 1e-9);
        let season = 12_960.0 * (joules + (600.0 - air) * 3.3 * 20e-6) / 3_600.0;
        assert!((cost.season_watt_hours.unwrap() - season).abs() < 1e-6);
    }

    #[test]
    fn the_recommended_radio_is_the_cheapest_that_reaches_and_keeps_the_limits() {
        let mut scenario = CanyonRecipe::new(60).generate(1).unwrap().scenario;
        scenario.lay_fence(FenceLayout::Sides).unwrap();
        let census: Arc<dyn Algorithm> = Arc::new(Census);
        let costs = |antenna_m| ScheduleCost::of(&scenario, &census, antenna_m).unwrap();
        let [high, usual, low] = [2.0, 0.5, 0.2].map(costs);
        let (rover, relay) = (usual.cost.rover, usual.cost.relay.unwrap());
        assert!(
            0.0 < rover.transmit_seconds && rover.transmit_seconds < relay.transmit_seconds / 4.0
        );
        assert!(rover.season_watt_hours < relay.season_watt_hours);
        let names = [high, usual, low].map(|it| it.recommended_radio().unwrap());
        assert_eq!(names, ["nrf54l15", "lr2021", "sx1262-sf5"]);
    }
}
