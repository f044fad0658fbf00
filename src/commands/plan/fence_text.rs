//! What a report says of fences.

use quiet_mesh_core::{MAX_SPARES, ScheduleKind};
use quiet_mesh_plan::{CrewWork, Errand, FenceOption, PlanReport, StationCost};
use quiet_mesh_scenario::{FenceDuty, FenceLayout};

use super::figures::{self, MAX_LISTED, duration, figure, list, name, percent};
use crate::commands::terminal::counted;

/// The share of its floor that `sides` should serve with 5% of its relays down.
const STURDY_SHARE: f64 = 0.99;

pub(super) fn lines(report: &PlanReport) -> Vec<String> {
    let Some(fence) = &report.fence else {
        let how = match report.ground {
            Some(_) => "--fence sides lays one.",
            None => "--area lays one on a polygon, and --fence sides along a canyon.",
        };
        return vec![format!(
            "None, so posts can tell where the rovers are. {how}"
        )];
    };
    let parked = match fence.parked_rovers {
        0 => String::new(),
        count => format!(" and {}", counted(count, "parked rover")),
    };
    let mut lines = vec![format!(
        "{}{parked}, of which {} listen and {} are spares, with a range of {} m. Every figure here includes them.",
        counted(fence.relays, "relay"),
        fence.listeners,
        fence.spares,
        fence.relay_range_m
    )];
    if fence.lacking_spares > 0 {
        lines.push(format!(
            "There are fewer than {MAX_SPARES} spares at {}, so posts can hear the rovers near a relay that loses power. --spares {MAX_SPARES} adds them.",
            counted(fence.lacking_spares, "place")
        ));
    }
    lines.push(match fence.served_share {
        None => "There is no ground or area to check it against.".to_owned(),
        Some(_) if fence.unserved.is_empty() => format!(
            "It serves all of the floor, by exact geometry, for fixes up to {} m out.",
            fence.fix_error_m
        ),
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
            100.0 * it.served_share,
            100.0 * it.break_chance
        )
    }));
    let [_, worst] = fence.with_relays_down;
    let is_frail = worst.served_share < STURDY_SHARE * fence.served_share.unwrap_or(1.0);
    let (error_m, is_built) = (fence.survey_error_m, !report.crew.is_planned);
    if is_built && is_frail && error_m > 0.0 && fence.layout == Some(FenceLayout::Sides) {
        lines.push(format!(
            "That is under 99%. A finer survey serves more, and so does a fence that is laid for this one: --fence sides --survey-error {error_m}."
        ));
    } else if !is_built && error_m == 0.0 {
        lines.push(
            "These figures are for an exact survey. Before you build the fence, lay it for a real one: give --fence, and --survey-error if the folder states 0."
                .to_owned(),
        );
    }
    lines.push(format!(
        "The crew walks {} km, puts each relay within {:.0} m of its place, and surveys it there. Rovers are hidden only once --built has that survey, and if no place in it is over {} m out (--survey-error).",
        figure(fence.walk_m / 1e3),
        fence.tolerance_m,
        fence.survey_error_m
    ));
    lines
}

pub(super) fn crew_lines(work: &CrewWork) -> Vec<String> {
    let errand = |it: &Errand| match (it.id, it.duty) {
        (Some(id), _) => format!("{id} to {}", it.to),
        (None, Some(FenceDuty::Guard)) => format!("a guard at {}", it.to),
        (None, _) => format!("a listener at {}", it.to),
    };
    let errands = |verb: &str, all: &[Errand]| {
        let places = match all.len() {
            0 => return None,
            1..=MAX_LISTED => list(all.iter().map(errand)),
            _ if work.is_planned => {
                "--out writes where each goes, in relays.csv and spares.csv".to_owned()
            }
            _ => list(all.iter().map(errand)) + " (--json lists all)",
        };
        Some(format!("{verb} {}: {places}.", counted(all.len(), "relay")))
    };
    let mut lines = Vec::from_iter(errands("Move", &work.moves));
    lines.extend(errands("Add", &work.additions));
    if !work.retired.is_empty() {
        let (count, ids) = (
            counted(work.retired.len(), "relay"),
            list(work.retired.iter()),
        );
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
    let is_spare = |it: &&Errand| it.duty == Some(FenceDuty::Spare);
    let (spares, relays): (Vec<_>, Vec<_>) = work.enrolled.iter().partition(is_spare);
    if !relays.is_empty() {
        let all = relays.iter();
        let all = Vec::from_iter(all.filter_map(|it| Some(format!("{} at {}", it.id?, it.to))));
        lines.push(format!(
            "The survey's new relays get these ids: {}.",
            all.join(", ")
        ));
    }
    if !spares.is_empty() {
        lines.push(format!(
            "Put up {}, which need no survey: --out writes the mast of each, in spares.csv.",
            counted(spares.len(), "spare")
        ));
    }
    lines
}

/// Each fence's price beside what it hides.
pub(super) fn table(report: &PlanReport) -> String {
    let joules = |cost: Option<StationCost>| Some(format!("{} J", figure(cost?.joules?)));
    let row = |option: &FenceOption| {
        let (cost, down) = (&option.cost, option.resilience);
        let down = down.map(|it| [it.served_share, it.break_chance].map(percent).join(", "));
        let hides = match cost.schedule {
            ScheduleKind::Cells if report.shadowing > 0.0 => "only some posts, under shadowing",
            ScheduleKind::Cells => "posts anywhere",
            ScheduleKind::Apertures => "posts on worked floor, in part",
            ScheduleKind::OneSpeaker => "posts that share no rover",
            ScheduleKind::Aloha => "no post",
        };
        [
            name(option.layout),
            name(cost.schedule),
            cost.relays.to_string(),
            duration(cost.air_seconds),
            joules(cost.rover).unwrap_or_default(),
            joules(cost.relay).unwrap_or_default(),
            down.unwrap_or_default(),
            hides.to_owned(),
        ]
    };
    let down = "5% down: served, breaks";
    let header = [
        "--fence",
        "--schedule",
        "relays",
        "air",
        "a rover",
        "a relay",
        down,
        "hides the rovers from",
    ];
    figures::table(header, report.fences.iter().map(row))
}
