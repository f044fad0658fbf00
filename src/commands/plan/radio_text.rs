//! What a report says of radios.

use quiet_mesh_plan::{
    DutyLimit, PlanReport, RadioOption, RunCost, SEASON_DAYS, StationCost, TALLEST_MAST_M,
};
use quiet_mesh_scenario::RadioProfile;

use super::figures::{self, duration, figure};

pub(super) fn lines(report: &PlanReport) -> Vec<String> {
    let mut costs = report.radios.iter().filter_map(|it| it.cost.as_ref());
    let (own, best) = (
        &report.run,
        costs.find(|it| it.name == report.recommended_radio),
    );
    let mut lines = vec![match best {
        Some(cost) => format!(
            "Recommended: {}, with a run of {}. It takes the least energy of those that fit{} Europe's limits.",
            cost.name.unwrap_or_default(),
            duration(cost.air_seconds),
            if cost.keeps_limits() {
                " and keep"
            } else {
                ", none of which keeps"
            }
        ),
        None => format!(
            "No radio that can be bought fits the period and reaches {} m between antennas {} m up (--antenna){}.",
            report.range_m,
            report.antenna_m,
            (report
                .fence
                .iter()
                .find(|it| it.relay_range_m > report.range_m))
            .map_or(String::new(), |it| format!(
                ", and {} m from a mast",
                it.relay_range_m
            ))
        ),
    }];
    if let Some(other) = best.filter(|it| it.name != own.name) {
        lines.extend(radio_lines(other, report));
        lines.push(format!(
            "The fleet's radio is {}.",
            own.name.unwrap_or("another")
        ));
    }
    lines.extend(radio_lines(own, report));
    lines
}

fn radio_lines(cost: &RunCost, report: &PlanReport) -> impl Iterator<Item = String> {
    let rover = match cost.rover {
        Some(it) => station_line("rover", it),
        None => "A rover's use of it is counted in a run, which so large a fleet plays only on its own --radio.".to_owned(),
    };
    let relay = cost.relay.map(|it| station_line("relay", it));
    [reach(cost, report), Some(rover), relay]
        .into_iter()
        .flatten()
}

fn station_line(role: &str, cost: StationCost) -> String {
    let energy = cost.season_watt_hours.map_or(String::new(), |it| {
        format!(": {} Wh in a season of {SEASON_DAYS} days", figure(it))
    });
    let europe = cost.europe.map_or(String::new(), |it| {
        let DutyLimit { measure, unit, value, limit, is_kept } = it;
        let verb = if is_kept { "keeps" } else { "breaks" };
        format!(" The busiest {verb} Europe's limits: its {measure} is {value:.2}{unit}, and may be {limit}{unit}.")
    });
    format!(
        "A {role}'s radio transmits for {} of a run (as {} at full power) and listens for {}{energy}.{europe}",
        duration(cost.transmit_seconds),
        duration(cost.full_power_seconds),
        duration(cost.listen_seconds)
    )
}

fn reach(cost: &RunCost, report: &PlanReport) -> Option<String> {
    let (reach, profile) = (cost.reach?, RadioProfile::of(cost.radio)?);
    let attenuators = match reach.attenuator_db {
        0.0 => String::new(),
        db => format!(
            " Its lowest power is too much for the shortest covers, so every antenna needs an attenuator of {db:.1} dB, or else plan for a longer range."
        ),
    };
    let assumed = (!profile.usable?.sensitivity_checked).then_some(" at an assumed sensitivity");
    let enough = (reach.reach_m < report.range_m).then_some("which is too little:");
    let relays = reach.relays.map_or(String::new(), |it| match it.mast_m {
        Some(mast_m) => format!(" A relay is heard at {} m from a mast of {mast_m:.1} m.", it.range_m),
        None => format!(
            " No relay is heard at {} m: even from a mast of {TALLEST_MAST_M} m it reaches {:.0} m.",
            it.range_m, it.reach_m
        ),
    });
    Some(format!(
        "Between antennas {} m up it reaches {:.0} m{}, {} {} m takes {:.1} dBm. Its power has steps of {} dB.{relays}{attenuators}",
        report.antenna_m,
        reach.reach_m,
        assumed.unwrap_or_default(),
        enough.unwrap_or("and"),
        report.range_m,
        reach.needed_dbm,
        profile.power_step_db
    ))
}

pub(super) fn table(report: &PlanReport) -> String {
    let energy = |it: Option<StationCost>| Some(format!("{} Wh", figure(it?.season_watt_hours?)));
    let row = |option: &RadioOption| {
        let cost = option.cost.as_ref();
        let cell = |of: &dyn Fn(&RunCost) -> Option<String>| cost.and_then(of).unwrap_or_default();
        let obstacle = cost.and_then(|it| match it.reach {
            _ if !it.fits_period => Some("too slow for the period"),
            Some(reach) if !reach.is_enough => Some("too short a reach"),
            _ if !it.keeps_limits() => Some("breaks Europe's limits"),
            None => Some("only for comparison"),
            _ => None,
        });
        [
            option.name.to_owned(),
            cell(&|it| Some(format!("{:.0} m", it.reach?.reach_m))),
            cell(&|it| Some(it.relays.to_string())),
            cell(&|it| Some(duration(it.air_seconds))),
            cell(&|it| energy(it.rover)),
            cell(&|it| energy(it.relay)),
            (option.obstacle.as_deref().or(obstacle).unwrap_or("serves")).to_owned(),
        ]
    };
    let header = [
        "--radio", "reach", "relays", "air", "a rover", "a relay", "",
    ];
    figures::table(header, report.radios.iter().map(row))
}
