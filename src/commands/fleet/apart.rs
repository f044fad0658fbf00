//! `fleet stolen` on a computer that reaches no station, so that the operator key need never be on one.

use anyhow::{Context, Result, bail};
use quiet_mesh_core::{Catalog, StationId};
use quiet_mesh_station::{
    NewEpoch, OperatorFolder, OperatorFolders, RosterChanges, Secret, random_secret,
};
use serde_json::json;

use super::changes::EpochDifference;
use super::field::Target;
use super::kept::{Kept, keep_spots};
use super::outcome::{Outcome, Stage};
use super::request::{self, Request};
use super::rounds::open_rounds;
use super::thefts::Thefts;
use crate::commands::terminal::print;

/// Signs the listed thefts, which include that of `id`. They follow the epoch that the operator says is `in_force`, or
/// else the last of these `folders`.
pub(super) fn sign_theft(
    (id, in_force): (StationId, Option<u32>),
    target: &Target,
    folders: &mut OperatorFolders,
    catalog: &Catalog,
) -> Result<()> {
    let _turn = folders.take_turn()?;
    let is_meant = |it: &&OperatorFolder| in_force.is_none_or(|epoch| it.roster.epoch == epoch);
    let last = (folders.all().iter().rfind(is_meant))
        .context("these folders lack the epoch in force: use a copy that has it, or give --via")?;
    let last = OperatorFolder::open(last.path())?;
    if let Some((round, note)) = open_rounds(&last.roster, folders)?.pop() {
        bail!(
            "epoch {} goes by hand, as {} shows: use its folder, or give --via",
            round.epoch,
            note.display()
        );
    }
    let thefts = Thefts::read(folders)?;
    let stolen = thefts.still_in(&last.roster);
    let has_them_all = |it: &&OperatorFolder| {
        let it = &it.roster;
        it.is_theft && it.is_child_of(&last.roster) && thefts.still_in(it).is_empty()
    };
    let outcome = match folders.all().iter().rfind(has_them_all) {
        _ if !stolen.contains(&id) => {
            (in_force
                .is_none()
                .then(|| check_cannot_lapse(id, &last, folders)))
            .transpose()?;
            Outcome::repeat(&last, Stage::Signed)
        }
        Some(signed) => Outcome::repeat(signed, Stage::Signed),
        None => sign(id, Vec::from_iter(stolen), &last, folders, catalog)?,
    };
    let (epoch, out) = (outcome.roster.epoch, outcome.folder.as_deref());
    let out = out.expect("it is in one of these folders");
    let spares = Vec::from_iter(outcome.new_folders().map(|it| it.1.path().to_owned()));
    let mut crew = vec![format!(
        "Take {} to a running station that is not stolen, and run `quiet-mesh rekey FOLDER --from announcement` there. Its `quiet-mesh status` shows when it has committed a run in epoch {epoch}. If it refuses the file, repeat this with --after and the epoch that it is in.",
        out.join(OperatorFolder::ANNOUNCEMENT).display()
    )];
    crew.extend((spares.iter()).map(|it| format!("Move {} to new hardware.", it.display())));
    match target.json {
        true => print(json!({
            "epoch": epoch, "first_run": outcome.roster.not_before, "stage": outcome.stage, "repeat": outcome.is_repeat,
            "out": out.to_string_lossy(), "changes": outcome.request.changes, "crew": crew,
            "folders": Vec::from_iter(spares.iter().map(|it| it.to_string_lossy())),
        })),
        false => {
            let stage = format!("Epoch {epoch} is signed. It is not known to be in force.");
            print(
                [outcome.request.lines.clone(), vec![stage], crew]
                    .concat()
                    .join("\n"),
            )
        }
    }?;
    Ok(request::note_told(out)?)
}

/// Fails if only the `last` epoch shuts `id` out, and that is no theft. It may have lapsed.
fn check_cannot_lapse(
    id: StationId,
    last: &OperatorFolder,
    folders: &OperatorFolders,
) -> Result<()> {
    let (roster, thefts) = (&last.roster, Thefts::read(folders)?);
    let parent = folders
        .line_of(roster)
        .find(|it| it.roster.epoch < roster.epoch);
    let keeps_thief = |it: &&OperatorFolder| thefts.still_in(&it.roster).contains(&id);
    if let Some(parent) = parent.filter(keeps_thief)
        && !roster.is_theft
        && last.announcement().is_some()
    {
        bail!(
            "only epoch {} shuts station {id} out, and that may have lapsed. If the stations are still in epoch {1}, say --after {1}",
            roster.epoch,
            parent.roster.epoch
        );
    }
    Ok(())
}

fn sign(
    id: StationId,
    stolen: Vec<StationId>,
    last: &OperatorFolder,
    folders: &OperatorFolders,
    catalog: &Catalog,
) -> Result<Outcome> {
    let parent = folders.parent_in(last)?;
    let changes = RosterChanges {
        stolen,
        ..Default::default()
    };
    // With no sight of the clock, it is due at once. It still begins only with the run that commits it.
    let mut wanted = parent.roster.clone();
    wanted.not_before += u64::from(wanted.rest.max(1));
    let mut roster = parent.followed_by(wanted, &changes, catalog)?;
    roster.is_theft = true;
    let mut site = parent.site.clone();
    if let Some(site) = &mut site {
        site.secret = *random_secret()?;
    }
    let difference = EpochDifference::between(&parent.roster, &roster)?;
    let request = Request {
        asked: Some(format!("stolen {id}")),
        changes: serde_json::to_value(&difference)?,
        lines: difference.lines(&parent.roster, &roster),
        ..Default::default()
    };
    let out = folders.named().join(format!("epoch-{}", roster.epoch));
    let after = (&parent, &changes);
    let new = NewEpoch::over_the_air(&out, after, &roster, site.as_ref(), Secret::Random)?;
    if let Some(kept) = Kept::of(&parent, folders, None, catalog)? {
        keep_spots(&kept.survey.scenario, &new)?;
    }
    request.write_to(&out)?;
    new.sync()?;
    new.finish()?;
    Ok(Outcome::new(roster, Some(out), request, Stage::Signed))
}
