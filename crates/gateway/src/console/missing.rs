//! Why a rover may be missing. A run only says that it was not heard, so each cause is a hint.

use quiet_mesh_client::StationId;

use super::findings::Absence;
use crate::history::Departure;
use crate::view::View;

/// Fewer rovers that leave in one run may do so by chance, and so may under a tenth of the fleet.
const CROWD: usize = 5;

pub(super) fn absence(view: &View, station: StationId, departure: &Departure) -> Absence {
    let Departure { others, rovers, .. } = *departure;
    let last_run = view.summary.timeline.decided.last().map(|it| it.moment.run);
    let upkeep = view.fence.as_ref().map(|it| &it.upkeep);
    let has_hole = upkeep.is_some_and(|it| !it.unserved.is_empty() || !it.cut_off.is_empty());
    let battery = (view.batteries.iter()).find(|it| it.station == station && it.is_low());
    let saw_it_leave = departure.last_counted.is_some();
    let (cause, why) = match () {
        _ if let Some(it) = battery => (
            "battery",
            format!(
                "Its battery may be flat: it had {}% in run {}",
                it.percent, it.run
            ),
        ),
        _ if has_hole && let Some(relay) = departure.relays.first() => (
            "fence",
            format!(
                "It may be on floor that the fence no longer serves: it left as relay {relay} fell silent"
            ),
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
    Absence {
        since: departure.since,
        last_counted: departure.last_counted,
        gap_before: departure.gap_before,
        cause: cause.to_owned(),
        why,
    }
}
