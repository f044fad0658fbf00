//! What makes a command one transaction on the operator's folders: it has them to itself, and an epoch
//! counts only once its folder is whole.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use super::operator::OperatorFolder;
use super::roster::Roster;
use crate::folder::{ROSTER_FILE, create_private_file, create_private_folder, sync};
use crate::{Folder, sync_tree};

/// The roster of a folder that is not whole. It is the folder's first file, and gets its name last.
const UNFINISHED: &str = "roster.unfinished";

/// How long a command waits for another.
const PATIENCE: Duration = Duration::from_secs(60);

/// No other command makes an epoch in these folders while this is held.
pub struct Turn(Vec<File>);

/// An epoch whose folder does not count yet. No station takes it, and the next command erases it.
pub struct NewEpoch {
    path: PathBuf,
    /// Its roster.
    pub roster: Roster,
    _turn: Turn,
}

/// Closing is not enough: a child that another thread is starting has a copy of the handle.
impl Drop for Turn {
    fn drop(&mut self) {
        self.0.iter().for_each(|it| drop(it.unlock()));
    }
}

impl Turn {
    /// All take the `folders` in the same order, so no two wait for each other.
    pub(super) fn in_folders<'a>(folders: impl IntoIterator<Item = &'a Path>) -> Result<Self> {
        let (mut turn, until) = (Turn(Vec::new()), Instant::now() + PATIENCE);
        for folder in folders {
            let handle = File::open(folder)?;
            loop {
                match handle.try_lock() {
                    Err(TryLockError::WouldBlock) if Instant::now() < until => {
                        sleep(Duration::from_millis(20));
                    }
                    Err(TryLockError::WouldBlock) => bail!(
                        "another command is changing {}, so this one has changed nothing: repeat it once that has ended",
                        folder.display()
                    ),
                    locked => break locked?,
                }
            }
            turn.0.push(handle);
        }
        Ok(turn)
    }
}

/// Erases `place`, if it is an epoch of that fleet which was never finished. It must be this command's turn.
pub(super) fn erase_unfinished(place: &Path, fleet_id: Option<&String>) -> Result<()> {
    let text = fs::read(place.join(UNFINISHED)).unwrap_or_default();
    let roster: serde_json::Value = serde_json::from_slice(&text).unwrap_or_default();
    if fleet_id.is_some_and(|id| roster["fleet_id"] == **id) {
        clear(place).with_context(|| format!("cannot erase {}", place.display()))?;
        // It may be a mount.
        drop(fs::remove_dir(place));
    }
    Ok(())
}

impl OperatorFolder {
    /// Fails if `path` is, or is in, a folder whose making was interrupted.
    pub fn check_is_finished(path: &Path) -> Result<()> {
        let path = fs::canonicalize(path).unwrap_or_default();
        match (path.ancestors().take(2)).find(|it| it.join(UNFINISHED).exists()) {
            Some(folder) => bail!(
                "{} is not finished: repeat the command that makes it",
                folder.display()
            ),
            None => Ok(()),
        }
    }
}

impl NewEpoch {
    /// Takes the folder `out`, which must be new, empty or unfinished.
    pub(super) fn begin(out: &Path, roster: Roster) -> Result<Self> {
        let name = out.display();
        let cannot_make = || format!("cannot make the folder {name}");
        ensure!(
            !OperatorFolder::is_at(out),
            "{name} is not empty: it has a whole epoch already. To make another, provision into a new folder"
        );
        create_private_folder(out).with_context(cannot_make)?;
        let turn = Turn::in_folders([out])?;
        if out.join(UNFINISHED).exists() {
            clear(out).with_context(cannot_make)?;
        }
        let first_entry = fs::read_dir(out).with_context(cannot_make)?.next();
        ensure!(
            first_entry.is_none(),
            "{name} is not empty: provision into a new folder"
        );
        quiet_mesh_private::close(out)?;
        let text = serde_json::to_vec_pretty(&roster)?;
        (create_private_file(&out.join(UNFINISHED), &text).and_then(|it| it.sync_all()))
            .and_then(|()| sync(out))
            .with_context(|| format!("cannot write to {name}"))?;
        Ok(NewEpoch {
            path: out.into(),
            roster,
            _turn: turn,
        })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Puts all of it on the disk, so that [`Self::finish`] takes no time.
    pub fn sync(&self) -> Result<()> {
        sync_tree(&self.path).context("cannot sync the new folders")
    }

    /// Makes it count.
    pub fn finish(self) -> Result<()> {
        let [from, to] = [UNFINISHED, ROSTER_FILE].map(|it| self.path.join(it));
        (fs::rename(from, to).and_then(|()| sync(&self.path)))
            .with_context(|| format!("cannot write to {}", self.path.display()))
    }
}

/// Empties an unfinished folder. Its mark goes last, so that this too can be interrupted.
fn clear(folder: &Path) -> Result<()> {
    let entries: Vec<_> = fs::read_dir(folder)?.collect::<io::Result<_>>()?;
    if let Some(used) = (entries.iter()).find(|it| Folder::new(it.path()).has_started()) {
        bail!(
            "it is not finished, but a station has run in {}: move that away",
            used.path().display()
        );
    }
    for entry in entries.iter().filter(|it| it.file_name() != UNFINISHED) {
        match entry.file_type()?.is_dir() {
            true => fs::remove_dir_all(entry.path())?,
            false => fs::remove_file(entry.path())?,
        }
    }
    sync(folder)?;
    Ok(fs::remove_file(folder.join(UNFINISHED))?)
}
