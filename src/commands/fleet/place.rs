//! Where a change goes among the epochs that wait, and when it is refused there.

use std::fs;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use quiet_mesh_core::Role;
use quiet_mesh_scenario::Survey;
use quiet_mesh_station::{OperatorFolder, Roster};

use super::field::Change;
use super::issue::{Edit, Via};
use super::kept::{self, have_one_ground};
use super::repeat::Earlier;
use super::via::lost_quorum;

/// Where a change goes among the epochs that the fleet is to play.
pub(super) struct Place<'a> {
    pub edit: Edit<'a>,
    pub start_ns: i128,
    /// The waiting epochs that a theft cancels, and makes again.
    pub overtaken: Vec<&'a OperatorFolder>,
}

impl Change {
    pub(super) fn place<'a>(
        &self,
        via: &'a Via,
        planned: &[&'a OperatorFolder],
        earlier: Option<&Earlier>,
    ) -> Result<Place<'a>> {
        let after = |last: &'a OperatorFolder| {
            let edit = self.edit(last, via, earlier.is_some_and(|it| it.is_in(last)))?;
            let later = planned
                .iter()
                .filter(|it| it.roster.epoch > last.roster.epoch);
            anyhow::Ok(Place {
                start_ns: via.earliest_ns(&edit, &[], 0)?,
                edit,
                overtaken: later.copied().collect(),
            })
        };
        let mut place = after(via.latest());
        let Change::Stolen { id, .. } = self else {
            return place;
        };
        // A theft overtakes any epoch that would hold it up, and brings no other change forward.
        let mut is_held_up = true;
        if let Ok(place) = &mut place {
            let due_ns = via.latest().roster.start().ns;
            (is_held_up, place.start_ns) = (due_ns > place.start_ns, due_ns.max(place.start_ns));
        }
        let waits = |it: &&[&OperatorFolder]| {
            it[1].roster.epoch > via.status.epoch
                && !via.seen.has_missed(&it[1].roster)
                && it[0].roster.find(id).is_ok()
        };
        for pair in planned.windows(2).rev().take_while(waits) {
            let [own_ns, due_ns] = [0, 1].map(|it| pair[it].roster.start().ns);
            let is_sooner = |other: &Place| match &place {
                Err(_) => other.start_ns <= due_ns,
                Ok(_) if earlier.is_some_and(|it| it.is_in(pair[1])) => other.start_ns < due_ns,
                Ok(place) => other.start_ns < place.start_ns && other.start_ns <= due_ns,
            };
            match after(pair[0]) {
                Ok(mut other) if is_sooner(&other) => {
                    (is_held_up, other.start_ns) =
                        (own_ns > other.start_ns, own_ns.max(other.start_ns));
                    place = Ok(other);
                }
                Err(error) if is_held_up => place = Err(error),
                _ => {}
            }
        }
        place
    }

    /// Fails if an epoch in that `place` would not reach the fleet, or would do more than was asked.
    pub(super) fn check(
        &self,
        via: &Via,
        planned: &[&OperatorFolder],
        place: &mut Place,
        is_repeat: bool,
    ) -> Result<()> {
        let (last, latest) = (place.edit.last, via.latest());
        let waiting = planned
            .iter()
            .find(|it| it.roster.start().ns > place.start_ns);
        if let Some(waiting) = waiting.filter(|_| !matches!(self, Change::Stolen { .. })) {
            bail!(
                "epoch {} waits for run {}: try again once it has begun, or add to it with `provision --after`",
                waiting.roster.epoch,
                waiting.roster.first_run
            );
        }
        // Any station may have had its visit, whether or not this one has.
        let keep = match latest.roster.season == last.roster.season {
            true => "",
            false => " --keep-season",
        };
        ensure!(
            last.roster.has_operator_key_of(&latest.roster),
            "an epoch that goes by hand still waits, and the stations that have it take no earlier operator key. Once all have it, bring it forward without that station: `provision {} --after {} --over-the-air{keep} --retire`, with a --first-run of {}, and repeat this command, so that the theft is on record. If no station has it yet, erase its folder and repeat this command",
            scenario_to_advise(last, latest, via)?.display(),
            latest.path().display(),
            via.run_at(place.start_ns)
        );
        ensure!(
            last.roster.epoch >= via.status.epoch,
            "the folder of epoch {}, which is in force, is gone, and its take-back still waits. Put that folder back. Or bring the take-back forward without that station: `provision --after {} --over-the-air{keep} --retire`, with a --first-run of {}. Then repeat this command",
            via.status.epoch,
            latest.path().display(),
            via.run_at(place.start_ns)
        );
        let mut overtaken = place.overtaken.iter().map(|it| &it.roster);
        if let Some(Roster { epoch, .. }) = overtaken.find(|it| !via.stays_in(it)) {
            bail!(
                "that station is shut out in epoch {epoch}, so it cannot pass that on again: give --via another"
            );
        }
        let is_unmet = |it: &&OperatorFolder| {
            it.announcement().is_none() && it.roster.epoch > via.status.epoch
        };
        ensure!(
            !planned.iter().any(is_unmet)
                && via
                    .seen
                    .held
                    .iter()
                    .any(|it| it.has_operator_key_of(&last.roster)),
            "an epoch goes by hand, and that station has not begun it: finish that round first. If no station has it yet, erase its folder"
        );
        // One that `provision` has taken back over the air is the operator's choice.
        let erased = via.erased_rounds(&last.roster)?;
        for erased @ Roster { epoch, .. } in
            erased.iter().filter(|it| it.epoch > latest.roster.epoch)
        {
            ensure!(
                !latest.was_handed_out(erased)?,
                "epoch {epoch} is erased, but stations have been given it by hand, and take no earlier operator key. Take it back by hand, with this change: `provision --after {}`. If only a few have it, --over-the-air does, and leaves those out",
                latest.path().display()
            );
            place.edit.warnings.push(format!(
                "epoch {epoch} was to go by hand, and is erased. Any station that was given it refuses this change, and needs another epoch by hand"
            ));
        }
        if let Change::Replace { .. } = self {
            let lost = |roster| lost_quorum(&via.folder, &via.status, roster);
            let trial = via.trial(&place.edit)?;
            if let Some(loss) = lost(&trial).filter(|it| lost(&last.roster).as_ref() != Some(it)) {
                bail!(
                    "without that rover, {loss}. Bring those on the air first. If its hardware is stolen, say `fleet stolen`"
                );
            }
        }
        // An epoch that the station lacks may be on its way, so its changes stay. But a season cannot be undone.
        let season = last.roster.season;
        let is_held = |it: &Roster| it.season == season;
        let is_due = is_repeat || !via.seen.has_missed(&last.roster);
        ensure!(
            season < via.seen.in_force().season
                || via.seen.held.iter().any(is_held)
                || is_due && via.was_given_out(last)?,
            "this would start a new season, as {} does, which that station has not got. To go on without it, erase that folder. To start it, make an epoch --after it, and `rekey` that first",
            last.path().display()
        );
        // Nor can a ground on which no rover stands, since the fleet then takes no change.
        let held = via.folder_of(via.last_held(last.roster.epoch));
        ensure!(
            !has_other_ground(held.unwrap_or(last), last)? || via.was_given_out(last)?,
            "this would change the ground, as the draft {} does, which no station is known to have. To go on without it, erase that folder. To change the ground, make an epoch --after it, and `rekey` that first",
            last.path().display()
        );
        Ok(())
    }
}

/// A scenario that can follow the `waiting` epoch while the rovers are still on the ground of the `last`.
fn scenario_to_advise(
    last: &OperatorFolder,
    waiting: &OperatorFolder,
    via: &Via,
) -> Result<PathBuf> {
    if !has_other_ground(last, waiting)? {
        return Ok(kept::path(waiting));
    }
    let read = |it| Survey::of_fleet(&kept::path(it), via.catalog).map(|it| it.scenario);
    let (mut scenario, later) = (read(last)?, read(waiting)?);
    let rows = scenario.stations.len();
    if later.stations.len() == rows && later.algorithms == scenario.algorithms {
        return Ok(kept::path(last));
    }
    // No row or algorithm can be dropped. The added relays are for the other ground.
    for mut row in later.stations.into_iter().skip(rows) {
        if row.is_in_fence() {
            (row.role, row.duty, row.colour) = (Role::Retired, None, None);
        }
        scenario.stations.push(row);
    }
    scenario.algorithms = later.algorithms;
    scenario.fit_fence()?;
    let out = waiting.path().join("scenario-on-old-ground");
    drop(fs::remove_dir_all(&out));
    scenario.save(&out)?;
    Ok(out)
}

/// Whether two epochs serve different floors.
fn has_other_ground(one: &OperatorFolder, other: &OperatorFolder) -> Result<bool> {
    let floor = |it| Some(Survey::to_plan(&kept::path(it), None).ok()?.scenario.ground);
    let are_apart = || floor(one).zip(floor(other)).is_some_and(|it| it.0 != it.1);
    Ok(
        !have_one_ground(one.site()?.as_ref(), other.site()?.as_ref())
            || one.roster.fence != other.roster.fence && are_apart(),
    )
}
