//! Duplicates of announced epochs' folders, with no operator key and no station's folder.
//!
//! An epoch is taken back by erasing its folder, but the fleet plays it until the take-back begins. A
//! theft in between must go on from it.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};

use super::super::identity::{ANNOUNCEMENT, FENCE, SITE};
use super::super::turn::UNFINISHED;
use super::History;
use crate::folder::{create_private_file, create_private_folder};
use crate::{NewEpoch, OperatorFolder, Roster, first_run, sync_tree};

/// In the oldest writable folder of the same operator key, which outlasts every take-back over the air.
const DUPLICATES: &str = "duplicates";

/// It has another name than in the original, so that no duplicate is taken for an operator's folder.
const ROSTER: &str = "roster";

fn name_of(epoch: &Roster) -> String {
    format!("{}-{}", epoch.epoch, epoch.issued_ms)
}

impl History {
    /// From the oldest.
    fn folders_with_key_of(&self, epoch: &Roster) -> Vec<&PathBuf> {
        let has_key = |it: &(_, _)| self.records[&it.0].roster.has_operator_key_of(epoch);
        (self.folders().into_iter().filter(has_key).map(|it| it.1)).collect()
    }

    /// The duplicate of `epoch`, unless a release that kept none made it.
    pub(super) fn duplicate_of(&self, epoch: &Roster) -> Result<Option<OperatorFolder>> {
        let folders = self.folders_with_key_of(epoch);
        let file = |it: &&PathBuf| it.join(DUPLICATES).join(name_of(epoch)).join(ROSTER);
        let found = folders.iter().map(file).find(|it| it.exists());
        let open = |(file, home): (PathBuf, &&PathBuf)| {
            Ok(OperatorFolder {
                home: home.into(),
                ..OperatorFolder::open(&file)?
            })
        };
        found.zip(folders.last()).map(open).transpose()
    }
}

impl OperatorFolder {
    /// Keeps a duplicate of the `new` epoch, which follows this one, and erases those that the fleet has left.
    pub fn duplicate(&self, new: &NewEpoch) -> Result<()> {
        let history = History::around(self)?;
        let folders = history.folders_with_key_of(&new.roster).into_iter();
        let is_made = |it: &PathBuf| create_private_folder(&it.join(name_of(&new.roster))).is_ok();
        let Some(all) = folders.map(|it| it.join(DUPLICATES)).find(is_made) else {
            return Ok(());
        };
        let write = || {
            let (from, to) = (new.path(), all.join(name_of(&new.roster)));
            let names = [Self::SCENARIO, Self::AS_MADE, ANNOUNCEMENT, FENCE, SITE].into_iter();
            for name in names.filter(|it| from.join(it).exists()) {
                copy(&from.join(name), &to.join(name))?;
            }
            first_run::note_in_new(&to, first_run::known(from, None))?;
            copy(&from.join(UNFINISHED), &to.join(ROSTER))?;
            let is_left = |it: &&Roster| it.epoch < new.roster.reached || !history.was_finished(it);
            let left = history.rosters().filter(is_left);
            (left
                .map(|it| all.join(name_of(it)))
                .filter(|it| it.exists()))
            .try_for_each(fs::remove_dir_all)?;
            sync_tree(&all)
        };
        write().with_context(|| format!("cannot write to {}", all.display()))
    }
}

fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if from.is_file() {
        return create_private_file(to, &fs::read(from)?).map(drop);
    }
    create_private_folder(to)?;
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        copy(&from.join(&name), &to.join(&name))?;
    }
    Ok(())
}
