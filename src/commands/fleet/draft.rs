//! A change on the epoch in force, from its draft to its signature.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{Allowance, Role, Run, StationId};
use quiet_mesh_station::{
    NewEpoch, OperatorFolders, Roster, Secret, random_secret, trial_announcement,
};

use super::changes::EpochDifference;
use super::edit::Edit;
use super::field::Change;
use super::handover::hand_over;
use super::hiding::check_hiding;
use super::kept::{keep, keep_spots};
use super::outcome::{Outcome, Stage};
use super::places::{check_fence_outlives_survey, check_keeps_surveys};
use super::repeats::asked;
use super::request::Request;
use super::service::{LostService, less_the_retired};
use super::via::{Footing, Via, lost_quorum, no_quorum};

/// It is for the earliest run. Nothing of it is written yet.
pub(super) struct Draft {
    pub edit: Edit,
    pub roster: Roster,
    /// The runs that it needs to spread.
    runs: Run,
}

impl Draft {
    /// It also shuts out the `stolen`. If one change cannot take them all, it takes as many as it can.
    pub fn of(
        change: &Change,
        stolen: &BTreeSet<StationId>,
        via: &Via,
        folders: &OperatorFolders,
    ) -> Result<Self> {
        let with = |ids: &BTreeSet<_>| Self::shutting_out(ids, change, via, folders);
        let error = match with(stolen) {
            Err(error) if !stolen.is_empty() => error,
            draft => return draft,
        };
        if stolen.contains(&via.status.station) {
            return Err(error);
        }
        let mut taken = BTreeSet::new();
        if let Change::Stolen { id, .. } = change {
            taken.insert(via.parent.roster.find(id)?);
        }
        let mut draft = with(&taken)?;
        for &id in stolen {
            if let Ok(more) = with(&(&taken | &[id].into())) {
                taken.insert(id);
                draft = more;
            }
        }
        draft.edit.warnings.push(format!(
            "stolen stations {:?} stay in for now, so repeat `fleet stolen` for them: {error:#}",
            Vec::from_iter(stolen - &taken)
        ));
        Ok(draft)
    }

    fn shutting_out(
        stolen: &BTreeSet<StationId>,
        change: &Change,
        via: &Via,
        folders: &OperatorFolders,
    ) -> Result<Self> {
        let (mut edit, parent) = (Edit::of(change, via, folders)?, &via.parent);
        edit.changes.stolen.extend(stolen);
        if let (Change::Force { .. }, Some(voters)) = (change, &mut edit.changes.voters) {
            voters.retain(|id| !stolen.contains(id));
        }
        let mut roster = edit.roster(via.next_run()? + 1, via)?;
        roster.is_theft = matches!(change, Change::Stolen { .. });
        roster.schedule(roster.not_before, 0, &parent.roster);
        via.check_stays_in(&roster)?;
        check_fence_outlives_survey(&roster, via)?;
        if matches!(change, Change::Apply { .. }) {
            check_keeps_surveys(&roster, via, folders)?;
        }
        let whole = trial_announcement(parent, &roster, edit.site.as_ref(), &edit.changes)?;
        let fleet = parent.roster.fleet(via.catalog)?;
        let runs = Allowance::of(&fleet, parent.abridged(&whole).len() as u16).runs;
        roster.schedule(via.first_run(runs)?, runs, &parent.roster);
        Ok(Draft { edit, roster, runs })
    }

    /// A fence that cannot commit may be waiting for rovers. A change that posts can notice would then begin when
    /// those came, and show it. They notice nothing of a rover's theft, which must not wait for a better time.
    pub fn check_shows_no_rover(&self, via: &Via) -> Result<()> {
        let (last, next) = (&via.parent.roster, &self.roster);
        let is_fixed = |id: &StationId| {
            last.role(*id) == Role::Relay || last.link().voters().any(|it| it == *id)
        };
        let is_unnoticed = next.is_theft && !self.edit.changes.stolen.iter().any(is_fixed);
        ensure!(
            via.footing != Footing::Stalled
                || last.fence.is_none()
                || next.is_forced
                || is_unnoticed,
            "that station's last run did not commit in epoch {}, so nothing has been signed: a change that waited for a recovery would show posts when rovers are on. Repeat this once runs commit. If most relays are destroyed, say `fleet force`",
            last.epoch
        );
        Ok(())
    }

    /// Writes the epoch and hands it over, unless this is a dry run.
    pub fn sign(self, change: &Change, via: &Via) -> Result<Outcome> {
        let (
            Draft {
                edit,
                mut roster,
                runs,
            },
            parent,
        ) = (self, &via.parent);
        let request = describe(change, &edit, &roster, via)?;
        if change.target().dry_run {
            return Ok(Outcome::new(roster, None, request, Stage::Tried));
        }
        // A run may have started meanwhile.
        roster.schedule(via.first_run(runs)?, runs, &parent.roster);
        let mut site = edit.site.clone();
        if let Some(site) = site
            .as_mut()
            .filter(|_| roster.shuts_out_hardware_of(&parent.roster))
        {
            site.secret = *random_secret()?;
        }
        let out = change
            .target()
            .fleet
            .join(format!("epoch-{}", roster.epoch));
        let after = (parent, &edit.changes);
        let new = NewEpoch::over_the_air(&out, after, &roster, site.as_ref(), Secret::Random)?;
        if let Some(kept) = &edit.after {
            let scenario = &kept.survey.scenario;
            keep_spots(scenario, &new)?;
            if !kept.is_stale {
                keep(scenario, &kept.unsurveyed, &new)?;
            }
            if !kept.is_stale && roster.fence != parent.roster.fence {
                less_the_retired(scenario, &roster).save_for_crew(&out)?;
            }
        }
        request.write_to(&out)?;
        new.sync()?;
        new.finish()?;
        hand_over(&out, via).context(
            "the change is signed, but may not have reached the fleet: repeat the command, --via this station or another",
        )?;
        Ok(Outcome::new(roster, Some(out), request, Stage::UnderWay))
    }
}

/// Checks what `roster` does to the fleet, prints the warnings, and returns what else there is to tell.
fn describe(change: &Change, edit: &Edit, roster: &Roster, via: &Via) -> Result<Request> {
    let last = &via.parent.roster;
    let lost = |roster| lost_quorum(via, roster);
    let loss = lost(roster);
    if let (Change::Replace { .. } | Change::Retire { .. }, Some(loss)) = (change, &loss) {
        ensure!(
            lost(last).as_ref() == Some(loss),
            "without that hardware, {loss}. Bring those on the air first. If it is stolen, say `fleet stolen`"
        );
    }
    let mut warnings = edit.warnings.clone();
    warnings.extend(
        loss.or_else(|| no_quorum(via))
            .filter(|_| !roster.is_forced),
    );
    let mut difference = EpochDifference::between(last, roster)?;
    if edit.site != via.parent.site || roster.fence != last.fence {
        difference.note_new_ground();
    }
    let mut request = Request {
        asked: asked(change, last)?,
        command: serde_json::to_value(change).unwrap_or_default(),
        changes: serde_json::to_value(&difference)?,
        lines: difference.lines(last, roster),
        crew: edit.crew.clone(),
        ..Default::default()
    };
    if let Some(kept) = &edit.after {
        let scenario = &kept.survey.scenario;
        let is_fixed = |id: &StationId| scenario.station(*id).is_in_fence();
        let place = |id| (id, scenario.locate(scenario.station(id).place).to_string());
        request.places = (roster
            .new_hardware()
            .into_iter()
            .filter(is_fixed)
            .map(place))
        .collect();
        // A theft must go through, and a survey only says where the relays stand.
        let may_refuse = match change {
            Change::Apply { new, unfenced, .. } => (!unfenced).then_some(&**new),
            _ => None,
        };
        if !kept.is_stale {
            warnings.extend(check_hiding(scenario, roster, Some(last), may_refuse)?);
            warnings.extend(less_the_retired(scenario, roster).class_warnings());
        }
        if let Some(was) = &edit.before {
            let unserved = LostService::between((was, last), (scenario, roster));
            request.lines.extend(unserved.lines(was, roster));
            request.unserved = serde_json::to_value(unserved)?;
        }
    }
    if edit.before.is_none() && roster.fence != last.fence {
        warnings.push("these folders lack the fleet's present floor, so nothing shows who loses service. --scenario gives it".into());
    }
    warnings.iter().for_each(|it| eprintln!("warning: {it}"));
    Ok(request)
}
