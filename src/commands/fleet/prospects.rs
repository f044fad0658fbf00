//! Which of the operator's epochs can still take force, and what becomes of those that cannot.

use std::fs;

use anyhow::Result;
use quiet_mesh_station::{Folder, OperatorFolder, OperatorFolders, Roster};

use super::request::Request;
use super::rounds::open_rounds;
use super::via::Via;

/// The epoch in force, and every known one that can still follow it, whether or not the station holds that.
pub(super) fn prospects(via: &Via, folders: &OperatorFolders) -> Result<Vec<Roster>> {
    let last = &via.parent.roster;
    let made = (folders.all().iter().map(|it| &it.roster))
        .filter(|it| it.epoch > last.epoch && it.follows(last) && !via.is_too_late_for(it));
    let rounds = open_rounds(last, folders)?.into_iter().map(|it| it.0);
    let known = [last].into_iter().chain(&via.pending).chain(made);
    Ok(known.cloned().chain(rounds).collect())
}

/// The earlier epochs in which runs may still commit, if no commit has ruled that out. The station's own may have
/// begun by the clock, with its hardware, or by a commit that most voters have not heard.
pub(super) fn may_still_be_played(via: &Via, folders: &OperatorFolders) -> Vec<Roster> {
    let (own, last) = (&via.parent.roster, via.status.last_commit);
    let names_own = last.and_then(|it| it.begins()).map(|it| it.serial) == Some(own.serial());
    // Only a theft is never deferred.
    if (names_own && own.is_theft) || (!names_own && via.may_sign()) {
        return Vec::new();
    }
    let earlier =
        (folders.line_of(own).map(|it| it.roster.clone())).filter(|it| it.epoch < own.epoch);
    match last {
        Some(last) => earlier.filter(|it| it.epoch >= last.epoch).collect(),
        None => earlier.take(1).collect(),
    }
}

/// Erases the stations' folders of any rival that was made for the same words as the epoch `in_force`.
pub(super) fn void_twins(in_force: &Roster, asked: &str, folders: &OperatorFolders) -> Result<()> {
    for twin in folders.all() {
        let is_twin = Request::of(twin.path()).is_some_and(|it| it.asked.as_deref() == Some(asked));
        let has_folders = (twin.roster.new_hardware().into_iter())
            .any(|id| Folder::of(twin.path(), id).path().exists());
        if is_twin
            && has_folders
            && !in_force.follows(&twin.roster)
            && !twin.roster.follows(in_force)
        {
            void_folders(twin)?.inspect(|note| eprintln!("{note}"));
        }
    }
    Ok(())
}

/// Erases the stations' folders of an epoch that has `lost`, and says so if it had any.
pub(super) fn void_folders(lost: &OperatorFolder) -> Result<Option<String>> {
    let new = lost.roster.new_hardware();
    for folder in new.iter().map(|&id| Folder::of(lost.path(), id)) {
        if folder.path().exists() && !folder.has_started() {
            fs::remove_dir_all(folder.path())?;
        }
    }
    Ok((!new.is_empty()).then(|| {
        format!(
            "Epoch {} never took force, so the folders that it made are void. Erase any that have gone to hardware, and use these.",
            lost.roster.epoch
        )
    }))
}
