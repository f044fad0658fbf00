//! What a run costs in time and energy.

use anyhow::{Context, Result};
use quiet_mesh_core::{RadioRate, RadioUse, Role, ScheduleKind, StationId, Timing};
use quiet_mesh_radio::modem::{BAUD, least_turnaround};
use quiet_mesh_scenario::placer::{Kit, Part};
use quiet_mesh_scenario::{FenceDuty, PowerDraw, RadioProfile, Scenario, Stop};
use quiet_mesh_sim::player::setup;
use serde::Serialize;

use crate::duty::{Duty, Metered};
use crate::{DutyLimit, PlanQuestions, RadioReach};

/// The season that energy is given for.
pub const SEASON_DAYS: f64 = 90.0;

/// One run of a fleet.
#[derive(Clone, Serialize)]
pub struct RunCost {
    pub name: Option<&'static str>,
    #[serde(flatten)]
    pub radio: RadioRate,
    pub schedule: ScheduleKind,
    pub relays: usize,
    pub slots_per_run: u64,
    pub frame_len: usize,
    pub air_seconds: f64,
    /// Beside that, and played only after a fault such as a flood.
    pub retry_seconds: f64,
    /// From one run's start to the next.
    pub cycle_seconds: f64,
    pub fits_period: bool,
    /// The `turnaround_slots` with which a serial modem keeps its pace, if any will do.
    pub modem_turnaround_slots: Option<u64>,
    pub reach: Option<RadioReach>,
    /// Behind a fence a rover's radio follows what it hears, so this takes a run that was played.
    pub rover: Option<StationCost>,
    pub relay: Option<StationCost>,
    /// What gives the relays their reach, if the radio can be bought.
    pub kit: Option<Kit>,
    pub parts: Vec<Part>,
    #[serde(skip)]
    pub each_relay: Vec<RelayEnergy>,
}

/// What one station of the fence takes, with all up.
#[derive(Clone, Serialize)]
pub struct RelayEnergy {
    pub id: StationId,
    pub fence: FenceDuty,
    pub joules_a_run: Option<f64>,
    pub season_watt_hours: Option<f64>,
}

/// What the radio of a rover or a relay does, as a mean over the fleet.
#[derive(Clone, Copy, Serialize)]
pub struct StationCost {
    pub count: usize,
    pub transmit_seconds: f64,
    pub full_power_seconds: f64,
    pub listen_seconds: f64,
    /// For one run, with every transmission at the radio's current of full power, and any amplifier's draw.
    pub joules: Option<f64>,
    /// For [`SEASON_DAYS`] of runs, and the sleep between them.
    pub season_watt_hours: Option<f64>,
    /// For the busiest station, at the least output that spans the range.
    pub europe: Option<DutyLimit>,
}

/// The window for reports.
#[derive(Clone, Serialize)]
pub struct WindowCost {
    /// One rover's room for records in it.
    pub bytes: usize,
    pub bytes_a_day: f64,
    pub window_seconds: f64,
    /// In one window, as a mean. The run's figures include these.
    pub rover_joules: Option<f64>,
    pub relay_joules: Option<f64>,
}

impl WindowCost {
    pub(crate) fn of(
        run: &RunCost,
        scenario: &Scenario,
        metered: Option<&Metered>,
    ) -> Option<Self> {
        let (Metered { timing, duties }, bytes) = (metered?, scenario.class.reports);
        timing.window()?;
        let power = RadioProfile::of(run.radio).and_then(|it| it.power);
        let joules = |is_fixed: bool, kit| {
            let mut used = RadioUse::default();
            let all = scenario.stations.iter().zip(duties);
            (all.filter(|it| it.0.is_in_fence() == is_fixed)).for_each(|it| used += it.1.in_window);
            Some(joules(used, timing.window_seconds(), power?, kit))
        };
        Some(WindowCost {
            bytes,
            bytes_a_day: bytes as f64 * 86_400.0 / run.cycle_seconds,
            window_seconds: timing.window_seconds(),
            rover_joules: joules(false, None),
            relay_joules: joules(true, run.kit),
        })
    }
}

/// What a radio takes in so many `seconds` of such use.
fn joules(used: RadioUse, seconds: f64, power: PowerDraw, kit: Option<Kit>) -> f64 {
    let [transmit, listen, full_power] =
        [used.transmit, used.listen, used.full_power].map(|it| used.share(it));
    let mean_mw = transmit * power.transmit_mw
        + full_power * kit.map_or(0.0, |it| it.amplifier_mw())
        + listen * power.listen_mw
        + (1.0 - transmit - listen) * power.idle_mw;
    mean_mw * seconds / 1e3
}

impl RunCost {
    /// With a fence, it follows from what was `metered` on the fleet `own`, which may have another radio.
    pub(crate) fn of(
        scenario: &Scenario,
        asked: &PlanQuestions,
        (own, metered): (&Scenario, Option<&Metered>),
    ) -> Result<Self> {
        let (class, fence) = (&scenario.class, scenario.fence());
        let (profile, timing) = (RadioProfile::of(class.radio), Timing::of(class));
        let mut duties = match metered {
            Some(it) => it.on(&timing),
            None => Duty::as_planned(&setup(scenario, asked.algorithm.clone(), asked.seed)?)
                .context("a fence's duties must be metered")?,
        };
        // A slow radio's cells are smaller by a rover's travel, so fewer invite it. It seeks a reservation in only some.
        let [from_m, to_m] = [own, scenario]
            .map(|it| it.design())
            .map(|it| it.range_m * it.hearing(0) - it.travel_m);
        let by = (to_m.max(1.0) / from_m.max(1.0)).sqrt();
        for (station, Duty { radio, .. }) in own.stations.iter().zip(&mut duties) {
            if metered.is_some() && station.is_free_rover() {
                (radio.transmit, radio.full_power) =
                    (radio.transmit.mul_f64(by), radio.full_power.mul_f64(by));
            }
        }
        let kit = fence.as_ref().and(scenario.kit());
        let rovers = (own.stations.iter().zip(&duties)).filter(|(station, duty)| {
            station.is_free_rover() && (fence.is_none() || !duty.radio.planned.is_zero())
        });
        let rovers = Vec::from_iter(rovers.map(|it| it.1));
        let shortest = rovers.iter().filter_map(|it| it.shortest);
        let reach = RadioReach::of_fleet(scenario, shortest.fold(1.0, f64::min));
        let cost = |duties: &[&Duty], kit| {
            (!duties.is_empty()).then(|| StationCost::of(duties, &timing, profile, reach, kit))
        };
        let walk = own.walking_order();
        let relays = Vec::from_iter(walk.iter().map(|it| &duties[usize::from(it.0)]));
        let energy = |(&(id, stop), &duty): (&(StationId, Stop), _)| {
            let (cost, round) = (cost(&[duty], kit)?, |it: f64| (it * 1e3).ceil() / 1e3);
            Some(RelayEnergy {
                id,
                fence: stop.duty(),
                joules_a_run: cost.joules.map(round),
                season_watt_hours: cost.season_watt_hours.map(round),
            })
        };
        Ok(RunCost {
            name: profile.map(|it| it.name),
            radio: class.radio,
            schedule: class.schedule,
            relays: scenario.ids_of(Role::Relay).len(),
            slots_per_run: timing.slots_per_run,
            frame_len: timing.frame_len,
            air_seconds: timing.air_seconds(),
            retry_seconds: timing.retry_seconds(),
            cycle_seconds: timing.period_ns as f64 / 1e9,
            fits_period: timing.deadline_seconds() <= class.period_s as f64,
            modem_turnaround_slots: least_turnaround(&timing, BAUD),
            reach,
            rover: cost(&rovers, None),
            relay: cost(&relays, kit),
            kit,
            parts: kit.zip(fence).map_or(Vec::new(), |it| it.0.parts(&it.1)),
            each_relay: walk.iter().zip(&relays).filter_map(energy).collect(),
        })
    }

    /// Whether rovers and relays both keep Europe's limits.
    pub fn keeps_limits(&self) -> bool {
        (self.stations()).all(|it| it.europe.is_some_and(|it| it.is_kept))
    }

    /// The energy of a season for the whole fleet, if its radio can be bought, reaches the range,
    /// and plays a run within the period.
    pub(crate) fn price(&self) -> Option<f64> {
        self.reach.filter(|it| it.is_enough && self.fits_period)?;
        let watt_hours = |it: StationCost| Some(it.count as f64 * it.season_watt_hours?);
        self.stations().map(watt_hours).sum()
    }

    fn stations(&self) -> impl Iterator<Item = StationCost> {
        self.rover.into_iter().chain(self.relay)
    }
}

impl StationCost {
    fn of(
        duties: &[&Duty],
        timing: &Timing,
        profile: Option<&RadioProfile>,
        reach: Option<RadioReach>,
        kit: Option<Kit>,
    ) -> Self {
        let mut used = RadioUse::default();
        duties.iter().for_each(|it| used += it.radio);
        let (air_seconds, cycle_seconds) =
            (timing.planned_seconds(), timing.period_ns as f64 / 1e9);
        let [transmit_seconds, listen_seconds, full_power_seconds] =
            [used.transmit, used.listen, used.full_power].map(|it| used.share(it) * air_seconds);
        let joules = |power| joules(used, air_seconds, power, kit);
        let season_watt_hours = |power: PowerDraw| {
            let asleep = (cycle_seconds - air_seconds) * power.sleep_mw / 1e3;
            (joules(power) + asleep) / cycle_seconds * 24.0 * SEASON_DAYS
        };
        let europe = |profile: &RadioProfile| {
            let dbm = reach.map_or(f64::MAX, |it| it.needed_dbm + it.attenuator_db);
            let dbm = kit.map_or(dbm.min(profile.output_dbm), |it| it.output_dbm);
            DutyLimit::of(profile.band, dbm, duties, timing)
        };
        let power = profile.and_then(|it| it.power);
        StationCost {
            count: duties.len(),
            transmit_seconds,
            full_power_seconds,
            listen_seconds,
            joules: power.map(joules),
            season_watt_hours: power.map(season_watt_hours),
            europe: profile.map(europe),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quiet_mesh_scenario::generate;

    use super::*;

    #[test]
    fn energy_is_each_state_s_time_by_its_power() {
        let mut duty = Duty::default();
        [duty.radio.transmit, duty.radio.listen, duty.radio.planned] =
            [1, 2, 4].map(Duration::from_secs);
        let timing = Timing::of(&generate::class(100));
        let profile = RadioProfile::of(RadioRate::REFERENCE);
        let cost = StationCost::of(&[&duty], &timing, profile, None, None);
        let (air, joules) = (timing.air_seconds(), cost.joules.unwrap());
        assert!((joules / air - 3.3 * (0.25 * 0.310 + 0.5 * 0.063 + 0.25 * 0.014)).abs() < 1e-9);
        let season = 12_960.0 * (joules + (600.0 - air) * 3.3 * 20e-6) / 3_600.0;
        assert!((cost.season_watt_hours.unwrap() - season).abs() < 1e-6);
    }
}
