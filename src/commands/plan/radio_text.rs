//! What a report says of radios.

use quiet_mesh_core::{Role, Timing};
use quiet_mesh_plan::{
    Batteries, DutyLimit, PlanReport, RadioOption, RunCost, SEASON_DAYS, StationCost, USABLE_SHARE,
};
use quiet_mesh_radio::modem::{BAUD, shortfall};
use quiet_mesh_scenario::RadioProfile;
use quiet_mesh_scenario::placer::Region;

use super::figures::{self, duration, figure};

const NO_RADIO_HIDES: &str = "No known packet radio hides the shape. Covers need receivers that take \
    a collision for silence, and on real ones powers add. For those, --channel sinr lays a fence that \
    counts the rovers and does not hide them.";

const NEEDS_A_PORT: &str =
    "It is too fast for a serial modem, so the station needs a port to the radio's own processor.";

pub(super) fn lines(report: &PlanReport) -> Vec<String> {
    let own = &report.run;
    let name = own.name.unwrap_or("one of its own");
    let mut lines = vec![format!("The fleet's radio is {name}.")];
    lines.extend(reach(own, report));
    lines.push(match own.rover {
        Some(it) => station_line("rover", it),
        None => "A rover's use of it is counted only if --runs is 1 or more.".to_owned(),
    });
    lines.extend(own.relay.map(|it| station_line("relay", it)));
    lines
}

/// The radio to choose, and where it is legal.
pub(super) fn advice(report: &PlanReport) -> String {
    let cost_on = |name| {
        let mut costs = report.radios.iter().filter_map(|it| it.cost.as_ref());
        costs.find(|it| it.name == name)
    };
    let Some(cost) = cost_on(report.recommended_radio) else {
        return format!(
            "No radio that can be bought fits the period and reaches {} m between antennas {} m up (--antenna), and as far as is asked of a relay.",
            report.range_m, report.antenna_m
        );
    };
    let legal = match (cost.keeps_limits(), report.region, &report.fence) {
        (true, ..) => "It keeps Europe's limits.",
        (_, Some(Region::UnitedStates), _) => "It keeps the limits of the United States.",
        (_, None, Some(_)) => {
            "It keeps the limits of the United States. For Europe's, plan with --region europe."
        }
        _ => "It keeps the limits of the United States, and none of them keeps Europe's.",
    };
    let (name, air) = (cost.name.unwrap_or_default(), duration(cost.air_seconds));
    let modem = match cost_on(report.recommended_modem_radio) {
        Some(it) if it.name == cost.name => format!("It suits a serial modem{}.", turnaround(it)),
        Some(it) => format!(
            "{NEEDS_A_PORT} For `station --modem`, take --radio {}{}.",
            it.name.unwrap_or_default(),
            turnaround(it)
        ),
        None => NEEDS_A_PORT.to_owned(),
    };
    format!(
        "Recommended: --radio {name}, with a run of {air}. It takes the least energy of those that fit. {legal} {modem}"
    )
}

fn turnaround(cost: &RunCost) -> String {
    let own = cost.radio.turnaround_slots;
    let more = cost.modem_turnaround_slots.filter(|&it| it > own);
    more.map_or(String::new(), |it| {
        format!(", with `turnaround_slots = {it}` in `class.radio`")
    })
}

/// What gives the relays their reach, where that is legal, and what to buy.
pub(super) fn part_lines(report: &PlanReport) -> Vec<String> {
    let (run, Some(_)) = (&report.run, &report.fence) else {
        return Vec::new();
    };
    let Some(kit) = run.kit else {
        let why = match run.reach {
            Some(_) => "On this radio a rover cannot span the range, or may not in this region",
            None => "This radio is only a yardstick, and cannot be bought for a fence",
        };
        let advice = report.recommended_radio.filter(|&it| Some(it) != run.name);
        let advice = advice.map(|it| format!(" Plan with --radio {it} before you lay it."));
        let advice = advice.unwrap_or_default();
        return vec![format!("{why}, so there is no list.{advice}")];
    };
    let amplifier = match kit.amplifier_db {
        0.0 => "with no amplifier".to_owned(),
        db => format!("with an amplifier of {db:.1} dB"),
    };
    let europe = match (run.keeps_limits(), report.region) {
        (true, _) => "and of Europe",
        (false, None) if kit.output_dbm > Region::Europe.most_dbm(kit.radio.band) => {
            "but not of Europe, where --region europe lays a fence for less power"
        }
        (false, _) => "but not of Europe",
    };
    let mut lines = vec![format!(
        "A relay reaches {:.0} m from an antenna {:.1} m up that radiates {:.1} dBm (e.i.r.p.), {amplifier}, within the limits of the United States {europe}. That allows for {:.1} dB of loss, cables aside, and a radio {} dB under its stated power. The fence takes:",
        kit.design.reach_m,
        kit.mast_m,
        kit.output_dbm,
        kit.send_loss_db,
        RadioProfile::TOLERANCE_DB
    )];
    let parts = run.parts.iter();
    lines.extend(parts.map(|it| format!("{:>5} × {}", it.count, it.name)));
    lines.push(NO_RADIO_HIDES.into());
    lines.push(match shortfall(&Timing::of(&report.class), BAUD) {
        None => "A serial modem can keep this class's pace (`station --modem`).".to_owned(),
        Some(why) => format!(
            "A serial modem cannot keep this class's pace, so the station needs a port to the radio's own processor. `station --modem` refuses it, since {why}."
        ),
    });
    lines
}

pub(super) fn energy_lines(report: &PlanReport) -> Vec<String> {
    let all = report.energy.iter();
    let mut each = Vec::from_iter(all.filter_map(|it| Some((it.season_watt_hours?, it.id))));
    each.sort_by(|a, b| a.0.total_cmp(&b.0));
    let radios = each.first().zip(each.last()).map(|(least, most)| {
        format!(
            "In {SEASON_DAYS} days a relay's radio takes from {} Wh to the {} Wh of relay {}. --out writes each one's in energy.csv.",
            figure(least.0),
            figure(most.0),
            most.1
        )
    });
    let advice = "A station's computer and clock need more than its radio. Give their draw as --idle-watts to size the batteries.";
    let batteries = (report.batteries.as_ref()).map_or(advice.to_owned(), battery_line);
    radios.into_iter().chain([batteries]).collect()
}

fn battery_line(Batteries { asked, stations }: &Batteries) -> String {
    let need = |(role, who)| {
        let all = stations.iter().filter(|it| it.role == role);
        let most = all.max_by(|a, b| a.used_wh.total_cmp(&b.used_wh))?;
        let lasts = (asked.battery_wh.zip(most.lasts_days))
            .map(|(size, days)| format!(" One of {size} Wh lasts it {days} days."));
        Some(format!(
            " {who} uses {} Wh, and needs a battery of {} Wh.{}",
            figure(most.used_wh),
            figure(most.needed_wh),
            lasts.unwrap_or_default()
        ))
    };
    let roles = [(Role::Rover, "A rover"), (Role::Relay, "The busiest relay")];
    match String::from_iter(roles.into_iter().filter_map(need)) {
        needs if needs.is_empty() => {
            "This radio's draw is not known, so no battery is sized.".into()
        }
        needs => format!(
            "Batteries for {} days at an idle draw of {} W, with {:.0}% of each used:{needs} --out writes each station's in batteries.csv.",
            asked.days,
            asked.idle_watts,
            100.0 * USABLE_SHARE
        ),
    }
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
            " Its lowest power is too much for a rover's shortest transmission, so every rover's antenna needs an attenuator of {db:.1} dB, or else plan for a longer range."
        ),
    };
    let uneven = if profile.has_even_steps {
        ""
    } else {
        " on paper, which are uneven"
    };
    let assumed = (!profile.usable?.sensitivity_checked).then_some(" at an assumed sensitivity");
    let enough = (reach.reach_m < report.range_m).then_some("which is too little:");
    Some(format!(
        "Between antennas {} m up a weak one reaches {:.0} m{}, {} {} m takes {:.1} dBm. Its power has steps of {} dB{uneven}.{attenuators}",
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
