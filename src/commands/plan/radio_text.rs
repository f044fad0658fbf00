//! What a report says of radios.

use comfy_table::{Table, presets};
use quiet_mesh_plan::{PlanReport, RunCost, SEASON_DAYS, StationCost};
use quiet_mesh_scenario::RadioProfile;

use super::figures::{duration, figure, name, percent, rate};

pub(super) fn lines(report: &PlanReport) -> Vec<String> {
    let own = &report.schedules[0];
    let (range_m, antenna_m) = (report.range_m, report.antenna_m);
    let recommended = (own.radios.iter()).find(|it| it.name == report.recommended_radio);
    let mut lines = match recommended {
        Some(cost) => {
            let why = match cost.keeps_limits() {
                true => "the least energy of those that fit and keep Europe's limits",
                false => "the least energy of those that fit, none of which keeps Europe's limits",
            };
            let name = cost.name.unwrap_or_default();
            let opening = format!(
                "Recommended: {name}, with a run of {}. It takes {why}.",
                duration(cost.air_seconds)
            );
            radio_lines(&opening, cost, report)
        }
        None => vec![format!(
            "No radio that can be bought fits the period and reaches {range_m} m between antennas {antenna_m} m up (--antenna)."
        )],
    };
    if let Some(name) = own
        .cost
        .name
        .filter(|&it| Some(it) != report.recommended_radio)
    {
        lines.extend(radio_lines(
            &format!("The fleet's radio is {name}."),
            &own.cost,
            report,
        ));
    }
    lines
}

fn radio_lines(opening: &str, cost: &RunCost, report: &PlanReport) -> Vec<String> {
    let relay = cost.relay.map(|it| station_line("relay", it));
    let lines = [
        format!("{opening} {}", reach(cost, report)),
        station_line("rover", cost.rover),
    ];
    lines.into_iter().chain(relay).collect()
}

fn station_line(role: &str, cost: StationCost) -> String {
    let energy = cost.season_watt_hours.map_or(String::new(), |it| {
        format!(": {} Wh in a season of {SEASON_DAYS} days", figure(it))
    });
    let europe = cost.europe.map_or(String::new(), |it| {
        format!(
            " The busiest {} Europe's limits: {} is {}, and may be {}.",
            if it.is_kept { "keeps" } else { "breaks" },
            it.measure,
            percent(it.share),
            percent(it.limit)
        )
    });
    format!(
        "A {role}'s radio transmits for {} of a run and listens for {}{energy}.{europe}",
        duration(cost.transmit_seconds),
        duration(cost.listen_seconds)
    )
}

fn reach(cost: &RunCost, report: &PlanReport) -> String {
    let usable = RadioProfile::of(cost.radio).and_then(|it| Some((it, it.usable?)));
    let Some((reach, (profile, usable))) = cost.reach.zip(usable) else {
        return String::new();
    };
    let attenuators = match reach.attenuator_db {
        0.0 => String::new(),
        db => format!(
            " Its lowest power is too much for the shortest covers, so every antenna needs an attenuator of {db:.1} dB, or else plan for a longer range."
        ),
    };
    format!(
        "Between antennas {} m up it reaches {:.0} m{}, {} {} m takes {:.1} dBm. Its power has steps of {} dB.{attenuators}",
        report.antenna_m,
        reach.reach_m,
        if usable.sensitivity_checked {
            ""
        } else {
            " at an assumed sensitivity"
        },
        if reach.is_enough {
            "and"
        } else {
            "which is too little:"
        },
        report.range_m,
        reach.needed_dbm,
        profile.power_step_db
    )
}

pub(super) fn table(report: &PlanReport) -> Table {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING);
    let headings = ["radio", "rate", "reach"].map(str::to_owned);
    table.set_header(
        headings
            .into_iter()
            .chain(report.schedules.iter().map(name)),
    );
    for (row, cost) in report.schedules[0].radios.iter().enumerate() {
        let radio = [
            cost.name.unwrap_or_default().to_owned(),
            rate(cost.radio.bits_per_s),
            cost.reach
                .map_or(String::new(), |it| format!("{:.0} m", it.reach_m)),
        ];
        let verdicts = report.schedules.iter().map(|it| verdict(&it.radios[row]));
        table.add_row(radio.into_iter().chain(verdicts));
    }
    table
}

fn verdict(cost: &RunCost) -> String {
    if !cost.fits_frame {
        return "no   frame too long".to_owned();
    }
    if !cost.fits_fence {
        return "no   its power is too coarse for this fence".to_owned();
    }
    let watt_hours =
        |role, it: StationCost| Some(format!("{:>7} Wh a {role}", figure(it.season_watt_hours?)));
    let energy = [
        watt_hours("rover", cost.rover),
        cost.relay.and_then(|it| watt_hours("relay", it)),
    ];
    let fits = if cost.fits_period { "yes" } else { "no" };
    format!(
        "{fits:<3} {:>7} {}",
        duration(cost.air_seconds),
        energy.into_iter().flatten().collect::<String>()
    )
}
