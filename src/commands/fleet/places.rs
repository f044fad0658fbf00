//! Refuses a change that gives relays places where they cannot be standing.

use anyhow::{Result, bail, ensure};
use quiet_mesh_core::fence::Fence;
use quiet_mesh_core::{Place, StationId};
use quiet_mesh_station::{OperatorFolder, OperatorFolders, Roster};

use super::changes::moved_relays;
use super::request::Request;
use super::via::Via;

fn place_of(id: StationId, fence: Option<&Fence>) -> Option<Place> {
    let found = fence?.stations.iter().find(|it| it.id == id);
    found.map(|it| it.place())
}

/// A relay falls silent if its fix shows that it is not at its place. So one that is on the air, and that `next`
/// puts well away from there, may fall silent. The fleet must be able to mend that by another change.
pub(super) fn check_fence_outlives_survey(next: &Roster, via: &Via) -> Result<()> {
    let (Some(standing), Some((heard, unheard))) = (&via.parent.roster.fence, via.fixed_stations())
    else {
        return Ok(());
    };
    // Its fix is within the survey's bound of its present place, which is itself rounded.
    let is_contradicted = |&(index, id): &(_, StationId)| {
        let error_m = standing.design.survey_m + 1.0;
        heard.contains(&id)
            && place_of(id, next.fence.as_ref())
                .is_some_and(|it| standing.shows_move(index, it, error_m))
    };
    let ids = (0..).zip(standing.stations.iter().map(|it| it.id));
    let doubted = Vec::from_iter(ids.filter(is_contradicted).map(|it| it.1));
    let link = via.parent.roster.link();
    let silent = [&doubted[..], &unheard].concat();
    let left = link.voters().filter(|id| !silent.contains(id));
    ensure!(
        doubted.is_empty()
            || link.margin(link.electorate(), left) >= 0 && !standing.is_parted_without(&doubted),
        "relays {doubted:?} are on the air at their present places, and this puts them elsewhere. If it is wrong they fall silent, and the fleet stops. Check its datum and units. If it is right, give a few relays at a time, and see that they stay on the air"
    );
    Ok(())
}

/// A scenario that was copied before a survey would put relays back where that found them not to be.
pub(super) fn check_keeps_surveys(
    next: &Roster,
    via: &Via,
    folders: &OperatorFolders,
) -> Result<()> {
    let last = &via.parent.roster;
    let moved = moved_relays(last, next);
    let is_survey = |it: &&OperatorFolder| {
        let asked = Request::of(it.path()).and_then(|it| it.asked);
        !moved.is_empty() && asked.is_some_and(|it| it.starts_with("move "))
    };
    for survey in folders.line_of(last).filter(is_survey) {
        let is_before = |it: &&OperatorFolder| it.roster.epoch < survey.roster.epoch;
        let Some(before) = folders.line_of(&survey.roster).find(is_before) else {
            continue;
        };
        let [was, found] = [before, survey].map(|it| Roster::load(it.path()));
        let [was, found] = [was?.fence, found?.fence];
        let is_undone = |&&id: &&StationId| {
            let wanted = place_of(id, next.fence.as_ref());
            wanted == place_of(id, was.as_ref()) && wanted != place_of(id, found.as_ref())
        };
        let undone = Vec::from_iter(moved.iter().filter(is_undone));
        if !undone.is_empty() {
            bail!(
                "this scenario is older than the survey of epoch {}, and would put relays {undone:?} back where they were not found. Edit a copy of the latest epoch's `scenario`. If they have been moved back, survey them for `fleet move --built`",
                survey.roster.epoch
            );
        }
    }
    Ok(())
}
