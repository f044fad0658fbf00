//! The note of a fleet's first run, which only its first epoch records. No key depends on it.

use std::path::Path;
use std::{fs, io};

use quiet_mesh_core::{Catalog, Run};

use crate::fleet::epochs;
use crate::folder::{create_private_file, replace_file};
use crate::{Folder, Roster};

const FILE: &str = "first-run";

/// The first run of the fleet of `folder`. One that left its first epoch under an earlier release
/// may not know it.
pub fn first_run_of_fleet(folder: &Folder, catalog: &Catalog) -> Option<Run> {
    known(
        folder.path(),
        epochs::current(folder, catalog)
            .ok()
            .as_ref()
            .map(|it| &it.card.roster),
    )
}

/// By the `roster` in `folder`, or else by the note there.
pub(crate) fn known(folder: &Path, roster: Option<&Roster>) -> Option<Run> {
    let noted = || {
        fs::read_to_string(folder.join(FILE))
            .ok()?
            .strip_suffix('\n')?
            .parse()
            .ok()
    };
    (roster.filter(|it| it.epoch == 0).map(|it| it.not_before)).or_else(noted)
}

/// Notes any `run` in a folder that is new, and is yet to be synced.
pub(crate) fn note_in_new(folder: &Path, run: Option<Run>) -> io::Result<()> {
    let note = |run| create_private_file(&folder.join(FILE), format!("{run}\n").as_bytes());
    run.map(note).transpose().map(drop)
}

/// Notes any `run` in a station's folder, unless that has a note.
pub(crate) fn note(folder: &Path, run: Option<Run>) -> io::Result<()> {
    let note = |run| replace_file(&folder.join(FILE), format!("{run}\n").as_bytes());
    run.filter(|_| known(folder, None).is_none())
        .map_or(Ok(()), note)
}
