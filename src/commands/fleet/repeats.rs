//! How a `fleet` command tells that its change has been made already.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use quiet_mesh_core::{NotOneStation, Role, StationId};
use quiet_mesh_station::{Folder, OperatorFolder, OperatorFolders, Roster};

use super::edit::Edit;
use super::field::Change;
use super::request::{Request, is_untold, with_content};
use super::via::{Via, has_every_result, unseen_since};

/// Has the change name ids, and a theft its hardware, so that it means the same once other changes have passed.
/// Returns false if it names what only the change under way brings.
pub(super) fn pin(change: &mut Change, via: &Via, folders: &OperatorFolders) -> Result<bool> {
    let (last, pending) = (&via.parent.roster, via.pending.as_ref());
    let is_pending = |it: &&OperatorFolder| Some(it.roster.serial()) == pending.map(Roster::serial);
    let own = folders.all().iter().rfind(is_pending);
    let names = match change {
        Change::Stolen { id, .. } | Change::Replace { id, .. } | Change::Rename { id, .. } => {
            std::slice::from_mut(id)
        }
        Change::Retire { ids, .. } => ids,
        _ => return Ok(true),
    };
    for name in names {
        let found = last.find(name);
        let is_unknown =
            |it: &anyhow::Error| matches!(it.downcast_ref(), Some(NotOneStation::Unknown(_)));
        let later = own.map(|it| &it.roster).or(pending);
        if found.as_ref().is_err_and(is_unknown) && later.is_some_and(|it| it.find(name).is_ok()) {
            return Ok(false);
        }
        *name = format!("id:{}", found?);
    }
    let words = asked(change, last)?;
    if let Change::Stolen { id, joined, .. } = change {
        let id = last.find(id)?;
        // The theft that is under way may be this one. Any other change may have brought what is stolen.
        let is_this = own
            .and_then(|it| Request::of(it.path()))
            .is_some_and(|it| it.asked == words);
        let latest = pending.filter(|it| !is_this && it.role(id) != Role::Retired);
        let joined = *joined.get_or_insert(latest.unwrap_or(last).joined_in(id));
        if joined > last.joined_in(id) && last.role(id) != Role::Retired || joined > last.epoch {
            ensure!(
                pending.is_some_and(|it| it.joined_in(id) == joined),
                "no epoch {joined} in force or under way has given {} new hardware. A folder of an epoch that never took force opens nothing",
                last.describe(id)
            );
            return Ok(false);
        }
    }
    Ok(true)
}

/// Tells this change from any other.
pub(super) fn asked(change: &Change, roster: &Roster) -> Result<Option<String>> {
    Ok(match change {
        Change::Status { .. } => None,
        Change::Force { .. } => Some("force".into()),
        Change::Season { .. } => Some("season".into()),
        Change::Add { positions, .. } => with_content("add", positions),
        Change::Apply { new, .. } => with_content("apply", new),
        Change::Move { to, .. } => to.asked(),
        Change::Voters { ids, .. } => Some(format!("voters {}", ids.join(","))),
        Change::Replace { id, .. } => Some(format!("replace {}", roster.find(id)?)),
        Change::Stolen { id, .. } => Some(format!("stolen {}", roster.find(id)?)),
        Change::Rename { id, name, .. } => Some(format!("rename {} {name}", roster.find(id)?)),
        Change::Retire { ids, .. } => Some(format!("retire {}", ids.join(","))),
    })
}

/// The latest epoch that was made for the same words.
pub(super) fn earlier<'a>(
    change: &Change,
    via: &Via,
    folders: &'a OperatorFolders,
) -> Result<Option<&'a OperatorFolder>> {
    let asked = asked(change, &via.parent.roster)?;
    let is_same = |it: &&OperatorFolder| Request::of(it.path()).is_some_and(|it| it.asked == asked);
    Ok(folders
        .all()
        .iter()
        .rfind(is_same)
        .filter(|_| asked.is_some()))
}

/// Whether the change is the theft of a rover that another theft, which is `pending`, retires.
pub(super) fn has_theft(pending: &Roster, change: &Change) -> Result<bool> {
    Ok(match change {
        Change::Stolen { id, .. } if pending.is_theft => {
            pending.role(pending.find(id)?) == Role::Retired
        }
        _ => false,
    })
}

/// Whether the epoch in force has the change. It descends from any that was `made` for the same words.
pub(super) fn is_done(
    change: &Change,
    made: Option<&OperatorFolder>,
    via: &Via,
    folders: &OperatorFolders,
) -> Result<bool> {
    let last = &via.parent.roster;
    let is_retired = |id: &String| last.find(id).is_ok_and(|it| last.role(it) == Role::Retired);
    Ok(match (change, made) {
        (Change::Stolen { id, joined, .. }, _) => {
            is_retired(id) || *joined < Some(last.joined_in(last.find(id)?))
        }
        (Change::Retire { ids, .. }, _) => ids.iter().all(is_retired),
        (Change::Rename { id, name, .. }, _) => last.name(last.find(id)?) == Some(name),
        (Change::Voters { ids, .. }, _) if last.fence.is_some() && !ids.is_empty() => {
            let chosen = ids.iter().map(|it| last.find(it));
            chosen
                .collect::<Result<BTreeSet<_>>>()?
                .into_iter()
                .eq(last.link().voters())
        }
        (Change::Voters { .. }, _) => last.fence.is_some() && last.non_voters().is_empty(),
        (Change::Status { .. }, _) | (_, None) => false,
        (Change::Season { .. }, Some(made)) => {
            is_untold(made.path()) && made.roster.season == last.season
        }
        (Change::Force { .. }, Some(made)) => {
            made.roster.serial() == last.serial() && via.has_committed()
        }
        (Change::Apply { .. }, Some(made)) => made.roster.serial() == last.serial(),
        // A move that has been told is repeated in order to free the old ground's relays.
        (Change::Move { .. }, Some(made)) => {
            is_untold(made.path()) && OperatorFolder::open(made.path())?.roster.fence == last.fence
                || Edit::of(change, via, folders)?.is_empty()
        }
        // In doubt, no rover is added twice, and hardware is shut out again.
        (Change::Add { .. }, Some(made)) => is_untold(made.path()) || has_unused_folders(made, via),
        (Change::Replace { .. }, Some(made)) => {
            let (client, from) = (via.folder.client(), made.roster.first_run);
            has_unused_folders(made, via)
                && made.roster.has_operator_key_of(last)
                && has_every_result(&client, via, from)
        }
    })
}

/// Whether the folders that `epoch` made for new hardware are all still there, and no copy of one is seen to
/// have been in a run. Once new hardware has left, the same words ask for more.
fn has_unused_folders(epoch: &OperatorFolder, via: &Via) -> bool {
    let (made, new) = (&epoch.roster, epoch.roster.new_hardware());
    let is_unused = |&id: &StationId| {
        let folder = Folder::of(epoch.path(), id);
        via.parent.roster.joined_in(id) == made.epoch
            && folder.path().exists()
            && !folder.has_started()
    };
    let unseen = || unseen_since(&via.folder.client(), made.first_run, new.clone());
    new.iter().all(is_unused)
        && (via.status.last_run < Some(made.first_run) || unseen().as_ref() == Some(&new))
}
