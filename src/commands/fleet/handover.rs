//! Gives a signed change to a station, and records where it has gone.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use quiet_mesh_core::change::Refusal;
use quiet_mesh_private::open_private;
use quiet_mesh_station::{
    Folder, NotSigned, OperatorFolder, OperatorFolders, Roster, hand_announcement, hand_follower,
};

use super::field::Change;
use super::request::Request;
use super::via::Via;

/// In an epoch's folder: a line for each time that a command gave it to a station.
const HANDED: &str = "handed";

/// The last line of that, once no station has the epoch any more.
const RECALLED: &str = "recalled";

/// An announcement's file that no station would take.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {}", .0.display())]
struct Unusable(PathBuf);

/// Gives the station the epoch in the folder `made`.
pub(super) fn hand_over(made: &Path, via: &Via) -> Result<()> {
    let file = made.join(OperatorFolder::ANNOUNCEMENT);
    let bytes = fs::read(&file).with_context(|| Unusable(file.clone()))?;
    note_handed(made, &via.folder)?;
    if via.is_early() {
        let (epoch, abridged) = (via.parent.roster.epoch, via.parent.abridged(&bytes));
        hand_follower(&via.folder, epoch, &abridged)?;
        return Ok(via.folder.client().reload().map(drop)?);
    }
    match hand_announcement(&via.folder, &bytes, via.catalog) {
        Err(error) if error.is::<NotSigned>() => return Err(error.context(Unusable(file))),
        handed => handed?,
    };
    via.folder.client().reload()?;
    via.folder.take_names(made, via.catalog)
}

/// The same for one that an earlier command has made. Returns false if its file is lost or damaged, which must not
/// hold up every later change.
pub(super) fn hand_over_again(made: &Path, via: &Via) -> Result<bool> {
    match hand_over(made, via) {
        Err(error) if error.is::<Unusable>() => {
            eprintln!("warning: that change is not handed over again: {error:#}");
            Ok(false)
        }
        handed => handed.map(|()| true),
    }
}

/// Records that the `station` is about to be given the epoch in the folder `made`.
pub(super) fn note_handed(made: &Path, station: &Folder) -> Result<()> {
    record(made, here_and_now(station).as_deref().unwrap_or("unknown"))
}

fn record(made: &Path, line: &str) -> Result<()> {
    open_private(
        &made.join(HANDED),
        OpenOptions::new().create(true).append(true),
    )
    .and_then(|mut it| (it.write_all(format!("{line}\n").as_bytes())).and_then(|()| it.sync_all()))
    .with_context(|| format!("cannot write to {}", made.display()))
}

/// Whether the record shows that no other station can have the epoch: only this one was given it, and no run has
/// started since.
pub(super) fn has_never_left(made: &OperatorFolder, via: &Via) -> bool {
    let text = fs::read_to_string(made.path().join(HANDED)).unwrap_or_default();
    let mut since_recall = text.lines().rev().take_while(|&it| it != RECALLED);
    let now = here_and_now(&via.folder);
    !text.is_empty() && since_recall.all(|it| Some(it) == now.as_deref())
}

/// Records that the station has just given up the epoch `made` for another, if that was the end of it.
pub(super) fn note_displaced(made: &OperatorFolder, via: &Via) -> Result<()> {
    match has_never_left(made, via) {
        true => record(made.path(), RECALLED),
        false => Ok(()),
    }
}

/// None while a run is under way, or the station lacks the time.
fn here_and_now(station: &Folder) -> Option<String> {
    let status = station.client().status().ok()?;
    let clock = status.clock?;
    let next_run = match clock.run {
        Some(run) => (clock.slot >= status.slots_per_run).then_some(run + 1)?,
        None => 0,
    };
    Some(format!("station {} before run {next_run}", status.station))
}

/// Hands over the last change that these folders have made, if it can still take force and the station lacks
/// it. Another station may have it, and a rival would undo what the operator was told of.
///
/// Returns it if the station holds a rival that goes first.
pub(super) fn finish_last<'a>(
    change: &Change,
    via: &mut Via,
    folders: &'a OperatorFolders,
) -> Result<Option<&'a Roster>> {
    let last = (folders.all().iter()).rfind(|it| Request::of(it.path()).is_some());
    let mut line = last.into_iter().flat_map(|it| folders.line_of(&it.roster));
    // A forced vote needs no commit, so only its own command may hand it over.
    let last = (line.find(|it| it.roster.is_child_of(&via.parent.roster)))
        .filter(|it| !it.roster.is_forced || matches!(change, Change::Force { .. }));
    let Some(last) = last.filter(|it| !via.is_too_late_for(&it.roster) && !via.holds(&it.roster))
    else {
        return Ok(None);
    };
    via.check_stays_in(&last.roster)?;
    let is_handed = match hand_over_again(last.path(), via) {
        Err(error) if error.is::<Refusal>() && via.pending.is_some() => {
            return Ok(Some(&last.roster));
        }
        handed => handed?,
    };
    if is_handed {
        via.pending = Some(last.roster.clone());
    }
    Ok(None)
}
