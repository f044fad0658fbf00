//! The alarm of a fleet whose runs wait, since too many voters have lost what they saved.

use quiet_mesh_core::{RunReport, StationId, Wait};

use crate::daemon::State;

/// The most rovers that it names.
const MOST_NAMED: usize = 16;

/// Says what would end the wait, and what going on without that gives up.
pub(super) fn alarm(state: &State) -> Option<String> {
    let report = state.node.status().last_run?;
    let wait = report.wait.as_ref().filter(|_| report.stall.is_some())?;
    let (voters, way_on) = match state.identity.fleet.fence() {
        Some(_) => ("voters", "only `fleet force` goes on"),
        None => ("rovers", "retire them in a new epoch"),
    };
    let cause = match wait.wanted {
        Some(run) => format!(
            "too many {voters} have lost what they saved. Runs wait for any station that holds run {run}, or a later one"
        ),
        None if wait.unmarked == 0 => {
            "the fence has been taken away, and any rover may hold its last run. Runs wait for every rover".to_owned()
        }
        None => format!(
            "{} {voters} have no record of their last vote. If their folders were moved, stop each and run \
             `quiet-mesh bind --moved`. Otherwise runs wait for a quorum that has such a record, or for every station",
            wait.unmarked
        ),
    };
    let given_up = match wait.newest {
        Some(run) => format!("every run after run {run}"),
        None => "every run that no station then on holds".to_owned(),
    };
    Some(format!(
        "{cause}. Not heard are {}. If those are gone, {way_on}. That gives up {given_up}",
        absent(state, &report, wait)
    ))
}

fn absent(state: &State, report: &RunReport, wait: &Wait) -> String {
    let fleet = &state.identity.fleet;
    let some = |count: usize, kind: &str, ids: &[StationId]| match (count, ids) {
        (0, _) => None,
        (_, []) => Some(format!("{count} of the {kind}")),
        _ => Some(format!("{count} of the {kind}, among them {ids:?}")),
    };
    let rovers = fleet
        .rovers()
        .saturating_sub(report.rovers_heard.unwrap_or(0));
    let parts = match &report.relays_down {
        None => [some(rovers, "rovers", &wait.absent), None],
        Some(down) => {
            // A relay cannot tell one rover from another.
            let ids = fleet.link().ids().filter(|id| !report.heard.contains(id));
            let ids = ids.filter(|_| fleet.is_rover(state.identity.id()));
            [
                some(down.len().max(wait.absent.len()), "relays", &wait.absent),
                some(rovers, "rovers", &Vec::from_iter(ids.take(MOST_NAMED))),
            ]
        }
    };
    Vec::from_iter(parts.into_iter().flatten()).join(", and ")
}
