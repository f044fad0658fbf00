//! How a `fleet` command tells that its change has been made already.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use quiet_mesh_core::{NotOneStation, Role, StationId};
use quiet_mesh_station::{Folder, OperatorFolder, OperatorFolders, Roster};

use super::changes::EpochDifference;
use super::edit::Edit;
use super::field::Change;
use super::request::{Request, is_untold, note_told, with_content};
use super::via::{Footing, Via};

/// Has the change name ids, so that it means the same once other changes have passed. Returns false if it names
/// what only the change under way brings.
pub(super) fn name_by_ids(
    change: &mut Change,
    via: &Via,
    folders: &OperatorFolders,
) -> Result<bool> {
    let names = match change {
        Change::Stolen { id, .. } | Change::Replace { id, .. } | Change::Rename { id, .. } => {
            std::slice::from_mut(id)
        }
        Change::Retire { ids, .. } => ids,
        _ => return Ok(true),
    };
    let is_unknown =
        |it: &anyhow::Error| matches!(it.downcast_ref(), Some(NotOneStation::Unknown(_)));
    for name in names {
        let found = via.parent.roster.find(name);
        if found.as_ref().is_err_and(is_unknown)
            && pending_with_names(via, folders).is_some_and(|it| it.find(name).is_ok())
        {
            return Ok(false);
        }
        *name = format!("id:{}", found?);
    }
    Ok(true)
}

/// Only the operator's folder of a change has its names.
fn pending_with_names<'a>(via: &'a Via, folders: &'a OperatorFolders) -> Option<&'a Roster> {
    let own = folders.all().iter().rfind(|it| via.holds(&it.roster));
    own.map(|it| &it.roster).or(via.pending.as_ref())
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

/// The epochs that were made for the same words, from the latest.
fn for_same_words<'a>(
    change: &Change,
    via: &Via,
    folders: &'a OperatorFolders,
) -> Result<impl Iterator<Item = &'a OperatorFolder> + use<'a>> {
    let asked = asked(change, &via.parent.roster)?;
    let is_same = move |it: &&OperatorFolder| {
        asked.is_some() && Request::of(it.path()).is_some_and(|it| it.asked == asked)
    };
    Ok(folders.all().iter().rev().filter(is_same))
}

/// The latest epoch that was made for the same words.
pub(super) fn earlier<'a>(
    change: &Change,
    via: &Via,
    folders: &'a OperatorFolders,
) -> Result<Option<&'a OperatorFolder>> {
    Ok(for_same_words(change, via, folders)?.next())
}

/// The latest of those that has taken force.
pub(super) fn in_force<'a>(
    change: &Change,
    via: &Via,
    folders: &'a OperatorFolders,
) -> Result<Option<&'a OperatorFolder>> {
    Ok(for_same_words(change, via, folders)?.find(|it| via.parent.roster.follows(&it.roster)))
}

/// Whether the fleet has the change, which is no theft, and keeps it once any pending one has begun. The epoch in
/// force descends from any that was `made` for the same words.
///
/// It fails if the words name no goal, and may be a repeat as well as a new request.
pub(super) fn is_done(
    change: &Change,
    made: Option<&OperatorFolder>,
    via: &Via,
    folders: &OperatorFolders,
) -> Result<bool> {
    let last = &via.parent.roster;
    if let Some(has_goal) = meets_goal(change, last)? {
        let keeps_it = |it| meets_goal(change, it).is_ok_and(|it| it == Some(true));
        let pending = match change {
            Change::Rename { .. } => pending_with_names(via, folders),
            _ => via.pending.as_ref(),
        };
        return Ok(has_goal && pending.is_none_or(keeps_it));
    }
    let Some(made) = made else {
        return Ok(false);
    };
    if matches!(change, Change::Force { .. }) {
        return Ok(made.roster.serial() == last.serial() && via.footing == Footing::Settled);
    }
    let is_alone = via.pending.is_none();
    match change {
        Change::Apply { .. } => {
            return Ok(is_alone
                && (made.roster.serial() == last.serial()
                    || alters_nothing(change, via, folders)?));
        }
        Change::Move { .. } if is_alone && Edit::of(change, via, folders)?.is_empty() => {
            return Ok(true);
        }
        _ => {}
    }
    check_is_no_repeat(change, made, last).map(|()| false)
}

/// None if the words name no goal that a roster shows.
fn meets_goal(change: &Change, roster: &Roster) -> Result<Option<bool>> {
    let is_retired =
        |id: &String| (roster.find(id)).is_ok_and(|it| roster.role(it) == Role::Retired);
    let is_fenced = roster.fence.is_some();
    Ok(Some(match change {
        Change::Retire { ids, .. } => ids.iter().all(is_retired),
        Change::Rename { id, name, .. } => roster.name(roster.find(id)?) == Some(name),
        Change::Voters { ids, .. } if ids.is_empty() => is_fenced && roster.non_voters().is_empty(),
        Change::Voters { ids, .. } => {
            let chosen: Result<BTreeSet<_>> = ids.iter().map(|it| roster.find(it)).collect();
            is_fenced && chosen?.into_iter().eq(roster.link().voters())
        }
        _ => return Ok(None),
    }))
}

fn alters_nothing(change: &Change, via: &Via, folders: &OperatorFolders) -> Result<bool> {
    let (edit, last) = (Edit::of(change, via, folders)?, &via.parent.roster);
    let next = edit.roster(via.next_run()? + 1, via)?;
    let lines = EpochDifference::between(last, &next)?.lines(last, &next);
    Ok(lines.is_empty() && (&edit.site, &next.fence) == (&via.parent.site, &last.fence))
}

/// `season`, `add`, `replace` and `move` ask for one more each time. Nothing shows whether the operator knows of the
/// one that was `made` last, if its command never ended well, or if its folders have not left.
fn check_is_no_repeat(change: &Change, made: &OperatorFolder, last: &Roster) -> Result<()> {
    let epoch = made.roster.epoch;
    let is_unused = |id: &StationId| {
        let folder = Folder::of(made.path(), *id);
        last.joined_in(*id) == epoch && folder.path().exists() && !folder.has_started()
    };
    let unused = Vec::from_iter(made.roster.new_hardware().into_iter().filter(is_unused));
    let has_left_folders = matches!(change, Change::Add { .. } | Change::Replace { .. })
        && !unused.is_empty()
        && made.roster.has_operator_key_of(last);
    if !has_left_folders && !is_untold(made.path()) {
        return Ok(());
    }
    if !change.target().dry_run {
        note_told(made.path())?;
    }
    let path = made.path().display();
    let way_on = match has_left_folders {
        true => format!(
            "Its folders for stations {unused:?} are still in {path}. Move them to their hardware, or erase them, before you ask for more"
        ),
        false => format!(
            "Its command did not end well, or {path} was copied meanwhile. If you mean another, repeat this"
        ),
    };
    bail!(
        "epoch {epoch} was made for the same words, and has taken force, so nothing has been changed. {way_on}"
    )
}
