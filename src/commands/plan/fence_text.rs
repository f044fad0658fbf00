//! What a report says of fences.

use quiet_mesh_core::ScheduleKind;
use quiet_mesh_plan::{CrewWork, Errand, FenceOption, PlanReport, StationCost};
use quiet_mesh_scenario::{Channel, FenceDuty};

use super::figures::{self, MAX_LISTED, duration, figure, list, name, percent};
use crate::commands::terminal::counted;

/// What gpsd states for each unit of HDOP, if the receiver has no corrections and states no error itself.
const GPSD_ERROR_M: f64 = 19.0;

pub(super) fn lines(report: &PlanReport) -> Vec<String> {
    let Some(fence) = &report.fence else {
        let how = match report.ground {
            Some(_) => "--fence new lays one.",
            None => "--area lays one on a polygon, and --fence new round the rovers.",
        };
        return vec![format!(
            "None, so posts can tell where the rovers are. {how}"
        )];
    };
    let parked = match fence.parked_rovers {
        0 => String::new(),
        count => format!(" and {}", counted(count, "parked rover")),
    };
    let (rule, survey) = match fence.design.powers_add {
        true => ("with no covers".to_owned(), String::new()),
        false => (
            format!("by the {} rule", name(fence.rule)),
            format!(
                " Rovers are hidden only once --built has that survey, and if no place in it is over {} m out (--survey-error).",
                fence.survey_error_m
            ),
        ),
    };
    let mut lines = vec![format!(
        "{}{parked}, of which {} listen, {rule}. Each must be heard at {:.0} m.",
        counted(fence.relays, "relay"),
        fence.listeners,
        fence.relay_range_m
    )];
    lines.push(match fence.served_share {
        None => "There is no ground or area to check it against.".to_owned(),
        Some(_) if fence.unserved.is_empty() => {
            "It serves all of the floor, by exact geometry on flat ground. A rover needs no fix."
                .to_owned()
        }
        Some(share) => format!(
            "It serves {} of the floor. A rover stays silent near: {}.",
            percent(share),
            list(fence.unserved.iter())
        ),
    });
    lines.extend(fence.with_relays_down.iter().map(|it| {
        format!(
            "With {:.0}% of relays down, it serves {:.2}% of the floor, and breaks in {:.2}% of draws.",
            100.0 * it.down_share,
            100.0 * it.verdict.served_share,
            100.0 * it.verdict.break_chance
        )
    }));
    if report.shadowing > 0.0 && !fence.is_sounded {
        lines.push("The paths between these relays are the stand-in's guesses. Before you provision real ones, measure each path and put the margins in the folder's soundings.csv.".to_owned());
    }
    if !fence.design.powers_add {
        let [good, poor] = [1.0, 3.0].map(|hdop| fence.survey_error_m + GPSD_ERROR_M * hdop);
        lines.push(format!(
            "By gpsd's estimate of its error, a relay's own fix shows only a move of over {good:.0} m at an HDOP of 1, and {poor:.0} m at 3. Survey any relay that may have been disturbed."
        ));
    }
    lines.extend(fence.prices.iter().map(|it| {
        let energy =
            (it.relay_watt_hours).map(|wh| format!(", and about {} Wh a relay", figure(wh)));
        format!(
            "With {}, a new fence would take {}, {} of air{}.",
            it.choice,
            counted(it.relays, "relay"),
            duration(it.air_seconds),
            energy.unwrap_or_default()
        )
    }));
    lines.push(match report.crew.unsurveyed.is_empty() {
        true => format!("Every relay has been surveyed. No surveyed place may be over {} m out (--survey-error).", fence.survey_error_m),
        false => format!(
            "The crew walks {} km, puts each relay within {:.0} m of its place, and surveys it there.{survey}",
            figure(fence.walk_m / 1e3),
            fence.tolerance_m,
        ),
    });
    lines
}

pub(crate) fn crew_lines(work: &CrewWork) -> Vec<String> {
    let errand = |it: &Errand| match (it.id, it.duty) {
        (Some(id), _) => format!("{id} to {}", it.to),
        (None, Some(FenceDuty::Guard)) => format!("a guard at {}", it.to),
        (None, _) => format!("a listener at {}", it.to),
    };
    let errands = |verb: &str, all: &[Errand]| {
        let places = match all.len() {
            0 => return None,
            1..=MAX_LISTED => list(all.iter().map(errand)),
            _ if work.is_planned => "--out writes where each goes, in relays.csv".to_owned(),
            _ => list(all.iter().map(errand)) + " (--json lists all)",
        };
        Some(format!("{verb} {}: {places}.", counted(all.len(), "relay")))
    };
    let mut lines = Vec::from_iter(errands("Move", &work.moves));
    lines.extend(errands("Add", &work.additions));
    if !work.retired.is_empty() {
        let count = counted(work.retired.len(), "relay");
        let ids = list(work.retired.iter());
        lines.push(format!("Retire {count}: {ids}."));
    }
    if !work.is_planned {
        lines.push(match lines.is_empty() {
            true => "No relay has to be moved or added.".to_owned(),
            false => {
                "Then give --built the new survey, with each added relay called `new`.".to_owned()
            }
        });
    }
    if !work.is_planned && !work.unsurveyed.is_empty() {
        let count = counted(work.unsurveyed.len(), "relay");
        let ids = list(work.unsurveyed.iter());
        lines.push(format!("Survey {count} that no survey has listed: {ids}."));
    }
    if !work.enrolled.is_empty() {
        let all = work.enrolled.iter();
        let all = Vec::from_iter(all.filter_map(|it| Some(format!("{} at {}", it.id?, it.to))));
        lines.push(format!(
            "The survey's new relays get these ids: {}.",
            all.join(", ")
        ));
    }
    lines
}

/// Each fence's price beside what it hides.
pub(super) fn table(report: &PlanReport) -> String {
    let joules = |cost: Option<StationCost>| Some(format!("{} J", figure(cost?.joules?)));
    let row = |option: &FenceOption| {
        let cost = &option.cost;
        let hides = match cost.schedule {
            _ if report.channel == Channel::Sinr => "no post",
            ScheduleKind::Cells if report.fence.iter().any(|it| it.flaw.is_some()) => "most posts",
            ScheduleKind::Cells => "ideal posts anywhere",
            ScheduleKind::Apertures => "posts on worked floor, in part",
            ScheduleKind::OneSpeaker => "posts that share no rover",
            ScheduleKind::Aloha => "no post",
        };
        [
            if cost.relay.is_some() { "new" } else { "none" }.to_owned(),
            name(cost.schedule),
            cost.relays.to_string(),
            duration(cost.air_seconds),
            joules(cost.rover).unwrap_or_default(),
            joules(cost.relay).unwrap_or_default(),
            hides.to_owned(),
        ]
    };
    let header = [
        "--fence",
        "--schedule",
        "relays",
        "air",
        "a rover",
        "a relay",
        "hides the rovers from",
    ];
    figures::table(header, report.fences.iter().map(row))
}
