//! What a report says of radios.

use comfy_table::{Table, presets};
use quiet_mesh_plan::{DutyLimit, PlanReport, RunCost};
use quiet_mesh_scenario::{Band, RadioProfile};

use super::figures::{duration, figure, name, percent, rate};

pub(super) fn lines(report: &PlanReport) -> Vec<String> {
    let own = &report.schedules[0];
    let (range_m, antenna_m) = (report.range_m, report.antenna_m);
    let recommended = own
        .radios
        .iter()
        .find(|it| it.name == report.recommended_radio);
    let mut lines = vec![match recommended {
        Some(cost) => format!(
            "Recommended: {}, with a run of {}. {}",
            cost.name.unwrap_or_default(),
            duration(cost.air_seconds),
            reach(cost, report)
        ),
        None => format!(
            "No radio that can be bought leaves half the period to spare and reaches {range_m} m between antennas {antenna_m} m up (--antenna)."
        ),
    }];
    if own.cost.reach.is_some() && own.cost.name != report.recommended_radio {
        lines.push(format!(
            "The fleet's radio is {}. {}",
            own.cost.name.unwrap_or_default(),
            reach(&own.cost, report)
        ));
    }
    for (band, label) in [(Band::Mhz2400, "2.4 GHz"), (Band::Mhz868, "868 MHz")] {
        let chosen = [
            own.cost.reach.and(Some(&own.cost)),
            recommended,
            Some(&own.cost),
        ];
        let cost = chosen
            .into_iter()
            .flatten()
            .chain(&own.radios)
            .find(|it| it.band == Some(band));
        if let Some((radio, europe)) = cost.and_then(|it| it.name.zip(it.europe)) {
            let DutyLimit {
                measure,
                share,
                limit,
                is_kept,
            } = europe;
            let verdict = if is_kept { "keeps" } else { "breaks" };
            lines.push(format!(
                "At {label}, {radio} {verdict} Europe's limit: {measure} is {}, and may be {}.",
                percent(share),
                percent(limit)
            ));
        }
    }
    lines
}

fn reach(cost: &RunCost, report: &PlanReport) -> String {
    let usable = RadioProfile::of(cost.radio).and_then(|it| Some((it, it.usable?)));
    let Some((reach, (profile, usable))) = cost.reach.zip(usable) else {
        return String::new();
    };
    format!(
        "Between antennas {} m up it reaches {:.0} m{}, {} {} m takes {:.1} dBm. Its power has steps of {} dB.",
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
    let joules = cost
        .joules
        .map_or(String::new(), |it| format!("{:>5} J", figure(it)));
    let fits = if cost.fits_period { "yes" } else { "no" };
    format!("{fits:<3} {:>7} {joules}", duration(cost.air_seconds))
}
