//! What a run costs in time and energy, on each radio.

use quiet_mesh_core::{Class, FleetPlanner, Plan, Radio, ScheduleKind, Timing, insecure_secret};
use quiet_mesh_scenario::{Power, RadioProfile, Scenario};
use serde::Serialize;

/// The blocks, spread over a run, whose plans are counted.
const SAMPLED_BLOCKS: u64 = 8;

/// One way to run the fleet.
#[derive(Serialize)]
pub(crate) struct Schedule {
    pub(crate) schedule: ScheduleKind,
    pub(crate) planned: bool,
    pub(crate) slots_per_run: u64,
    pub(crate) frame_len: usize,
    /// The mean over the rovers.
    pub(crate) duty: Duty,
    /// The rover that transmits the most.
    pub(crate) busiest: Duty,
    /// The least rate that fits the period at the class's overhead a slot, if any does.
    pub(crate) bits_per_s_needed: Option<u64>,
    /// The cost on the class's own radio.
    pub(crate) cost: Cost,
    pub(crate) radios: Vec<Cost>,
}

/// The shares of a run's slots in which a radio is on.
#[derive(Clone, Copy, Default, Serialize)]
pub(crate) struct Duty {
    pub(crate) transmit_share: f64,
    pub(crate) listen_share: f64,
}

/// One run at one rover, on one radio.
#[derive(Serialize)]
pub(crate) struct Cost {
    pub(crate) name: Option<&'static str>,
    #[serde(flatten)]
    pub(crate) radio: Radio,
    pub(crate) air_seconds: f64,
    /// From one run's start to the next.
    pub(crate) cycle_seconds: f64,
    pub(crate) fits_period: bool,
    pub(crate) fits_frame: bool,
    pub(crate) transmit_seconds: f64,
    pub(crate) listen_seconds: f64,
    pub(crate) joules: Option<f64>,
}

impl Schedule {
    /// The scenario's own schedule, and then the others that its fleet could have.
    pub(crate) fn choices(scenario: &Scenario) -> Vec<Schedule> {
        let own = (scenario.class.schedule, scenario.class.planned);
        let usual = [
            (ScheduleKind::OneSpeaker, false),
            (ScheduleKind::OneSpeaker, true),
            (ScheduleKind::Aloha, false),
        ];
        let others = usual.into_iter().filter(|&choice| choice != own);
        let measure = |(schedule, planned): (ScheduleKind, bool)| {
            let mut variant = scenario.clone();
            variant.class.schedule = schedule;
            let places = variant
                .places
                .take()
                .unwrap_or_else(|| scenario.positions());
            variant.set_places(planned.then_some(places));
            Schedule::of(&variant)
        };
        [own].into_iter().chain(others).map(measure).collect()
    }

    fn of(scenario: &Scenario) -> Self {
        let class = &scenario.class;
        let timing = Timing::of(class);
        let duties = duties(scenario, &timing);
        let mean =
            |share: fn(&Duty) -> f64| duties.iter().map(share).sum::<f64>() / duties.len() as f64;
        let duty = Duty {
            transmit_share: mean(|it| it.transmit_share),
            listen_share: mean(|it| it.listen_share),
        };
        let busiest = duties
            .iter()
            .max_by(|a, b| a.transmit_share.total_cmp(&b.transmit_share));
        Schedule {
            schedule: class.schedule,
            planned: class.planned,
            slots_per_run: timing.slots_per_run,
            frame_len: timing.frame_len,
            duty,
            busiest: busiest.copied().unwrap_or_default(),
            bits_per_s_needed: rate_needed(class, &timing),
            cost: Cost::of(class, class.radio, duty),
            radios: RadioProfile::ALL
                .iter()
                .map(|it| Cost::of(class, it.radio, duty))
                .collect(),
        }
    }
}

/// Each rover's duty, counted in the plans that the core would hand its radio.
fn duties(scenario: &Scenario, timing: &Timing) -> Vec<Duty> {
    let secret = insecure_secret(0);
    let mut planner = FleetPlanner::new(&scenario.class, scenario.placement(&secret).as_ref());
    planner.start_run(&secret);
    let positions = scenario.positions();
    let rovers = scenario.rovers();
    let mut plans = vec![Plan::default(); positions.len()];
    let mut duties = vec![Duty::default(); rovers.len()];
    let sampled_slots = (SAMPLED_BLOCKS * timing.block_slots) as f64;
    let share = |mask: &[u64]| {
        f64::from(mask.iter().map(|word| word.count_ones()).sum::<u32>()) / sampled_slots
    };
    for sample in 0..SAMPLED_BLOCKS {
        let block = sample * timing.blocks_per_run() / SAMPLED_BLOCKS;
        planner.plan(block, |id| Some(positions[usize::from(id)]), &mut plans);
        for (duty, &id) in duties.iter_mut().zip(&rovers) {
            duty.transmit_share += share(&plans[usize::from(id)].transmit);
            duty.listen_share += share(&plans[usize::from(id)].listen);
        }
    }
    duties
}

fn rate_needed(class: &Class, timing: &Timing) -> Option<u64> {
    let slot_ns = class.period_s * 1_000_000_000 / timing.slots_per_run;
    let frame_ns = slot_ns
        .checked_sub(class.radio.overhead_us * 1_000)
        .filter(|&it| it > 0)?;
    Some((timing.frame_len as u64 * 8 * 1_000_000_000).div_ceil(frame_ns))
}

impl Cost {
    fn of(class: &Class, radio: Radio, duty: Duty) -> Self {
        let profile = RadioProfile::of(radio);
        let timing = Timing::of(&Class {
            radio,
            ..class.clone()
        });
        let air_seconds = timing.air_seconds();
        let transmit_seconds = duty.transmit_share * air_seconds;
        let listen_seconds = duty.listen_share * air_seconds;
        let idle_seconds = air_seconds - transmit_seconds - listen_seconds;
        let joules = |power: Power| {
            (transmit_seconds * power.transmit_mw
                + listen_seconds * power.listen_mw
                + idle_seconds * power.idle_mw)
                / 1e3
        };
        Cost {
            name: profile.map(|it| it.name),
            radio,
            air_seconds,
            cycle_seconds: timing.period_ns as f64 / 1e9,
            fits_period: air_seconds <= class.period_s as f64,
            fits_frame: profile.is_none_or(|it| timing.frame_len <= it.max_frame_len),
            transmit_seconds,
            listen_seconds,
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
            Cost::of(
                &class,
                Radio {
                    bits_per_s,
                    ..class.radio
                },
                Duty::default(),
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
        let duty = Duty {
            transmit_share: 0.25,
            listen_share: 0.5,
        };
        let cost = Cost::of(&generate::class(100), Radio::REFERENCE, duty);
        let watts = 3.3 * (0.25 * 0.310 + 0.5 * 0.063 + 0.25 * 0.014);
        assert!((cost.joules.unwrap() / cost.air_seconds - watts).abs() < 1e-9);
    }
}
