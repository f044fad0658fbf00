//! Why a rover may be missing. A run only says that it was not heard, so each cause is a hint.

use quiet_mesh_client::StationId;
use quiet_mesh_core::Place;

use super::findings::{Absence, Position, Rover};
use super::setting::Setting;
use crate::history::Departure;
use crate::view::View;

/// Fewer rovers that leave in one run may do so by chance, and so may under a tenth of the fleet.
const CROWD: usize = 5;

/// A fix can be wrong by so much.
const FIX_ERROR_M: f64 = 20.0;

/// A stretch that is not served is given by its centre line, and a rover so near that may be on it.
const NEAR_STRETCH_M: f64 = 150.0;

/// The hint for a rover that left as some relays fell `silent`. It names one only if the rover's `fix` is near it.
fn blame_fence(view: &View, silent: &[StationId], fix: Option<Place>) -> Option<String> {
    let upkeep = &view.fence.as_ref().filter(|_| !silent.is_empty())?.upkeep;
    let Some(fix) = fix else {
        return Some(
            "It left as relays fell silent, so it may be on floor that the fence no longer serves"
                .into(),
        );
    };
    let nearest = |is_meant: &dyn Fn(StationId) -> bool| {
        let relays = view.map.fence.iter().filter(|it| is_meant(it.station));
        let relay = relays.min_by(|a, b| a.place.distance(fix).total_cmp(&b.place.distance(fix)));
        relay.map(|it| it.station)
    };
    let is_on = |[a, b]: [Place; 2]| {
        a.distance(fix) + b.distance(fix) <= a.distance(b) + 2.0 * NEAR_STRETCH_M
    };
    let relay = nearest(&|it| silent.contains(&it))?;
    let is_near =
        nearest(&|_| true) == Some(relay) || upkeep.unserved.iter().any(|it| is_on(it.ends));
    is_near.then(|| match upkeep.cut_off.contains(&relay) {
        true => "It may lie behind a break: it left as the relays around it were cut off".into(),
        false => format!("It may be on floor that the fence no longer serves: it left as relay {relay} fell silent"),
    })
}

pub(super) fn absence(
    view: &View,
    setting: &Setting,
    rover: &Rover,
    departure: &Departure,
) -> Absence {
    let fix = rover.position.as_ref().filter(|it| it.kind == "reported");
    let (cause, why) = hint(
        view,
        setting,
        rover,
        departure,
        fix.and_then(Position::place),
    );
    Absence {
        since: departure.since,
        last_counted: departure.last_counted,
        gap_before: departure.gap_before,
        cause,
        why,
        public_hint: hint(view, setting, rover, departure, None),
    }
}

/// A cause, and the same in words, for a rover whose last `fix` may be known.
fn hint(
    view: &View,
    setting: &Setting,
    rover: &Rover,
    departure: &Departure,
    fix: Option<Place>,
) -> (String, String) {
    let Departure { others, rovers, .. } = *departure;
    let last_run = view.summary.timeline.decided.last().map(|it| it.moment.run);
    let upkeep = view.fence.as_ref().map(|it| &it.upkeep);
    let has_hole = upkeep.is_some_and(|it| !it.unserved.is_empty() || !it.cut_off.is_empty());
    let report = rover.report.as_ref();
    let parked = view
        .batteries
        .iter()
        .find(|it| it.station == rover.station && it.is_low());
    let battery = report
        .and_then(|it| it.battery.as_ref())
        .filter(|it| it.is_low);
    let battery =
        (battery.map(|it| (it.percent, it.moment.run))).or(parked.map(|it| (it.percent, it.run)));
    let off_floor_m = fix.and_then(|it| setting.off_floor_m(it));
    let saw_it_leave = departure.last_counted.is_some();
    let (cause, why) = match () {
        _ if report.is_some_and(|it| Some(it.moment.run) >= last_run) => (
            "reporting",
            "It is on, since it has reported. A start or a lost disk can cost it one run: if it misses more, look at its alarms".to_owned(),
        ),
        _ if let Some((percent, run)) = battery => (
            "battery",
            format!("Its battery may be flat: it had {percent}% in run {run}"),
        ),
        _ if off_floor_m.is_some_and(|it| it > FIX_ERROR_M) => (
            "strayed",
            "It may have strayed: it was off the floor when it last reported".to_owned(),
        ),
        _ if has_hole && let Some(why) = blame_fence(view, &departure.relays, fix) => ("fence", why),
        _ if report.is_some_and(|it| !it.alarms.is_empty()) => (
            "alarm",
            "It may be broken: it had an alarm when it last reported".to_owned(),
        ),
        _ if saw_it_leave && others + 1 >= CROWD.max(rovers / 10) => (
            "crowd",
            format!("It left in the same run as {others} others, as at the end of a shift"),
        ),
        _ if saw_it_leave && Some(departure.since.run) == last_run => (
            "one-run",
            "It has missed only this run, as after a restart or lost frames".to_owned(),
        ),
        _ => (
            "unknown",
            "It is off, out of reach or broken: no run can tell which".to_owned(),
        ),
    };
    (cause.to_owned(), why)
}
