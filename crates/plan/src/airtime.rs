//! What a run costs in time and energy, on each radio.

use std::sync::Arc;

use anyhow::Result;
use quiet_mesh_audit::Glance;
use quiet_mesh_core::{Algorithm, Class, Plan, RadioRate, ScheduleKind, Timing, insecure_secret};
use quiet_mesh_scenario::{Band, PowerDraw, RadioProfile, Scenario};
use quiet_mesh_sim::{Setup, air::RadioUse, player::setup};
use serde::Serialize;

use crate::{DutyLimit, RadioReach};

/// The runs whose plans are counted, one block of each.
const SAMPLED_RUNS: u64 = 8;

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

/// The shares of a run's slots in which a radio is on.
#[derive(Clone, Copy, Default, Serialize)]
pub struct RadioDuty {
    pub transmit_share: f64,
    pub listen_share: f64,
    /// The transmit share, with each slot weighted by its share of the full power.
    pub full_power_share: f64,
}

/// One run at one rover, on one radio.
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
    pub transmit_seconds: f64,
    pub full_power_seconds: f64,
    pub listen_seconds: f64,
    /// With every transmission at the current of full power.
    pub joules: Option<f64>,
    pub reach: Option<RadioReach>,
    /// For the busiest rover, at the least output that spans the range.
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
        let uses = uses(scenario, &setup(scenario, algorithm.clone(), 0)?);
        let mut total = RadioUse::default();
        uses.iter().for_each(|&it| total += it);
        let duty = RadioDuty::of(total);
        let busiest = uses.into_iter().max_by_key(|it| it.transmit);
        let busiest = RadioDuty::of(busiest.unwrap_or_default());
        let cost = |radio| {
            let mut cost = RunCost::of(class, radio, duty);
            if let Some(profile) = RadioProfile::of(radio) {
                cost.reach = RadioReach::of(profile, scenario.range_m, antenna_m);
                let dbm = cost
                    .reach
                    .map_or(f64::MAX, |it| it.needed_dbm)
                    .min(profile.output_dbm);
                let run_share = cost.air_seconds / cost.cycle_seconds.min(3_600.0);
                cost.europe = Some(DutyLimit::of(
                    profile.band,
                    dbm,
                    busiest,
                    run_share.min(1.0),
                ));
            }
            cost
        };
        Ok(ScheduleCost {
            schedule: class.schedule,
            slots_per_run: timing.slots_per_run,
            frame_len: timing.frame_len,
            duty,
            busiest,
            bits_per_s_needed: rate_needed(class, &timing),
            cost: cost(class.radio),
            radios: RadioProfile::ALL.iter().map(|it| cost(it.radio)).collect(),
            told_apart: None,
        })
    }

    /// Of the radios that serve, the fastest that Europe allows, or else the fastest.
    pub(crate) fn recommended_radio(&self, period_s: u64) -> Option<&'static str> {
        let serves = |it: &&RunCost| {
            it.fits_frame
                && 2.0 * it.air_seconds <= period_s as f64
                && it.reach.is_some_and(|it| it.is_enough)
        };
        let serving = self.radios.iter().filter(serves);
        serving
            .min_by_key(|it| it.europe.is_none_or(|it| !it.is_kept))?
            .name
    }
}

impl RadioDuty {
    fn of(used: RadioUse) -> Self {
        RadioDuty {
            transmit_share: used.share(used.transmit),
            listen_share: used.share(used.listen),
            full_power_share: used.share(used.full_power),
        }
    }
}

/// What each rover's radio is asked for, in the plans that the core would hand it.
fn uses(scenario: &Scenario, setup: &Setup) -> Vec<RadioUse> {
    let (timing, mut planner) = (setup.fleet.timing(), setup.planner());
    let positions = scenario.positions();
    let rovers = scenario.rovers();
    let mut plans = vec![Plan::default(); positions.len()];
    let mut uses = vec![RadioUse::default(); rovers.len()];
    for run in 0..SAMPLED_RUNS {
        planner.start_run(&insecure_secret(run));
        let block = run * timing.blocks_per_run() / SAMPLED_RUNS;
        planner.plan(block, |id| Some(positions[usize::from(id)]), &mut plans);
        for (used, &id) in uses.iter_mut().zip(&rovers) {
            *used += RadioUse::of(&plans[usize::from(id)], &timing.block(block));
        }
    }
    uses
}

fn rate_needed(class: &Class, timing: &Timing) -> Option<u64> {
    let slot_ns = class.period_s * 1_000_000_000 / timing.slots_per_run;
    let frame_ns = slot_ns
        .checked_sub(class.radio.overhead_us * 1_000)
        .filter(|&it| it > 0)?;
    Some((timing.frame_len as u64 * 8 * 1_000_000_000).div_ceil(frame_ns))
}

impl RunCost {
    fn of(class: &Class, radio: RadioRate, duty: RadioDuty) -> Self {
        let profile = RadioProfile::of(radio);
        let timing = Timing::of(&Class {
            radio,
            ..class.clone()
        });
        let air_seconds = timing.air_seconds();
        let transmit_seconds = duty.transmit_share * air_seconds;
        let listen_seconds = duty.listen_share * air_seconds;
        let idle_seconds = air_seconds - transmit_seconds - listen_seconds;
        let joules = |power: PowerDraw| {
            (transmit_seconds * power.transmit_mw
                + listen_seconds * power.listen_mw
                + idle_seconds * power.idle_mw)
                / 1e3
        };
        RunCost {
            name: profile.map(|it| it.name),
            radio,
            air_seconds,
            cycle_seconds: timing.period_ns as f64 / 1e9,
            fits_period: air_seconds <= class.period_s as f64,
            fits_frame: timing.frame_len <= radio.max_frame_len,
            band: profile.map(|it| it.band),
            transmit_seconds,
            full_power_seconds: duty.full_power_share * air_seconds,
            listen_seconds,
            reach: None,
            europe: None,
            joules: profile.and_then(|it| it.power).map(joules),
        }
    }
}

#[cfg(test)]
mod tests {
    use quiet_mesh_scenario::generate;

    use super::*;

    #[test]
    fn the_rate_needed_is_the_least_that_fits() {
        let class = generate::class(800);
        let needed = rate_needed(&class, &Timing::of(&class)).unwrap();
        let fits = |bits_per_s| {
            RunCost::of(
                &class,
                RadioRate {
                    bits_per_s,
                    ..class.radio
                },
                RadioDuty::default(),
            )
            .fits_period
        };
        assert!(fits(needed) && !fits(needed - 1));
        let hurried = Class {
            period_s: 1,
            ..class
        };
        assert_eq!(rate_needed(&hurried, &Timing::of(&hurried)), None);
    }

    #[test]
    fn joules_are_each_state_s_time_by_its_power() {
        let duty = RadioDuty {
            transmit_share: 0.25,
            listen_share: 0.5,
            full_power_share: 0.1,
        };
        let cost = RunCost::of(&generate::class(100), RadioRate::REFERENCE, duty);
        let watts = 3.3 * (0.25 * 0.310 + 0.5 * 0.063 + 0.25 * 0.014);
        assert!((cost.joules.unwrap() / cost.air_seconds - watts).abs() < 1e-9);
    }
}
