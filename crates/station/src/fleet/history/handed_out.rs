//! The note that an epoch has reached a station, which tells it from a draft.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Result;

use super::{History, Note};
use crate::folder::create_private_file;
use crate::{OperatorFolder, Roster};

/// In a station's folder of an epoch by hand: the path of the operator's folder that it was made after.
const MADE_AFTER: &str = "made-after";

impl OperatorFolder {
    /// Lets a station's new `folder` find this one, wherever on this computer it is taken.
    pub(in crate::fleet) fn leave_path_in(&self, folder: &Path) -> io::Result<()> {
        let path = fs::canonicalize(&self.home)?;
        create_private_file(&folder.join(MADE_AFTER), path.as_os_str().as_bytes()).map(drop)
    }

    /// Records that a station has taken `epoch` from that `source`, if the operator's folders are in reach.
    pub fn note_handed_out(epoch: &Roster, source: &Path) -> Result<()> {
        let named =
            fs::read(source.join(MADE_AFTER)).map(|it| PathBuf::from(OsString::from_vec(it)));
        let places = [fs::canonicalize(source)?.with_file_name("")]
            .into_iter()
            .chain(named);
        for folder in places.filter_map(|it| Self::open(&it).ok()) {
            let mut history = History::around(&folder)?;
            if history.records.contains_key(&epoch.rank())
                && history.notes.insert(Note::HandedOut(epoch.rank()))
            {
                history.save(&folder, u32::MAX)?;
            }
        }
        Ok(())
    }

    /// Whether that is on record for `epoch`.
    pub fn was_handed_out(&self, epoch: &Roster) -> Result<bool> {
        let notes = History::around(self)?.notes;
        Ok(notes.contains(&Note::HandedOut(epoch.rank())))
    }
}
