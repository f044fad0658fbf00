//! The folder that provisioning fills, less the stations' folders: what the operator keeps.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use quiet_mesh_core::{Calendar, ScheduleKind, Site, Timing};
use serde_json::{Value, json};
use zeroize::Zeroizing;

use super::Roster;
use super::announcement::OperatorKey;
use super::identity::{ANNOUNCEMENT, FENCE, SITE, id_of, parse_versioned};
use crate::folder::ROSTER_FILE;

pub(super) const OPERATOR_KEY: &str = "operator-key";

/// Names the folder of the epoch that was last announced after this one.
const SUCCESSOR: &str = "successor";

/// The calendars of all the epochs that were made after this one. They outlast those taken back.
const SUCCESSORS_AIR: &str = "successors-air";

/// The operator's record of one epoch, from which the next one is made.
pub struct OperatorFolder {
    path: PathBuf,
    /// The epoch's roster.
    pub roster: Roster,
}

impl OperatorFolder {
    /// Whether `path` is such a folder.
    pub fn is_at(path: &Path) -> bool {
        path.join(ROSTER_FILE).exists()
    }

    /// Opens the folder at `path`, or the one that holds the roster's file at `path`.
    pub fn open(path: &Path) -> Result<Self> {
        let file = match path.is_dir() {
            true => path.join(ROSTER_FILE),
            false => path.into(),
        };
        let read = || -> Result<_> {
            let json = fs::read(&file)?;
            let had_planned_places =
                serde_json::from_slice::<Value>(&json)?["class"]["planned"] == true;
            let mut roster: Roster = parse_versioned(&json)?;
            roster.had_planned_places = had_planned_places;
            if roster.class.schedule == ScheduleKind::Cells {
                let fence = fs::read(file.with_file_name(FENCE))
                    .context("its fence.json is missing. Every station's identity has a copy")?;
                // An earlier release may have given the same fence other turns.
                roster = roster.fenced(serde_json::from_slice(&fence).context(FENCE)?)?;
            }
            let later = fs::read(file.with_file_name(SUCCESSORS_AIR)).unwrap_or_default();
            let later = serde_json::Deserializer::from_slice(&later).into_iter::<Calendar>();
            roster.spent_air.extend(later.flatten());
            Ok(roster)
        };
        Ok(OperatorFolder {
            roster: read().with_context(|| format!("cannot read the roster {}", file.display()))?,
            path: file.with_file_name(""),
        })
    }

    /// The site of a fleet on apertures.
    pub fn site(&self) -> Result<Option<Site>> {
        let file = self.path.join(SITE);
        let read = || -> Result<_> { Ok(serde_json::from_slice(&fs::read(&file)?)?) };
        let site = (self.roster.class.schedule == ScheduleKind::Apertures).then(read);
        site.transpose().with_context(|| {
            format!(
                "cannot read {}, which has the ground secret. Every station's identity has a copy",
                file.display()
            )
        })
    }

    /// The announcement's file, unless the epoch is carried by hand.
    pub fn announcement(&self) -> Option<PathBuf> {
        Some(self.path.join(ANNOUNCEMENT)).filter(|file| file.exists())
    }

    /// Two announcements after the same epoch share a number, and the later undoes the other's changes.
    pub(super) fn check_is_latest(&self) -> Result<()> {
        let path = fs::read(self.path.join(SUCCESSOR)).map(OsString::from_vec);
        let successor = path.ok().and_then(|it| Self::open(Path::new(&it)).ok());
        let follows = |it: &Self| {
            it.roster.lineage == self.roster.lineage && it.roster.epoch > self.roster.epoch
        };
        if let Some(Self { path, roster }) = successor.filter(follows) {
            anyhow::bail!(
                "epoch {} follows this one already, so say --after {1}: the new epoch supersedes it if it has not begun. To undo its changes as well, erase {1} first",
                roster.epoch,
                path.display()
            );
        }
        Ok(())
    }

    pub(super) fn note_successor(&self, out: &Path) -> Result<()> {
        let out = fs::canonicalize(out)?.into_os_string().into_vec();
        // The note only guards against a slip, so a folder that is kept read-only does without.
        drop(fs::write(self.path.join(SUCCESSOR), out));
        Ok(())
    }

    /// Has any other epoch that is made after this one keep clear of the runs of `next` too.
    pub fn note_air(&self, next: &Roster) {
        let calendar = json!(Calendar::new(&Timing::of(&next.class), next.shift_ns));
        let file = (File::options().create(true).append(true)).open(self.path.join(SUCCESSORS_AIR));
        // As above, a folder that is kept read-only does without.
        drop(file.and_then(|mut file| writeln!(file, "{calendar}")));
    }

    pub(super) fn key(&self) -> Result<OperatorKey> {
        let file = self.path.join(OPERATOR_KEY);
        let read = || -> Result<_> {
            let bytes = Zeroizing::new(fs::read(&file)?);
            let key = bytes[..].try_into().context("it is not 32 bytes long")?;
            Ok(OperatorKey(Zeroizing::new(key)))
        };
        let key = read().with_context(|| {
            format!(
                "cannot read {}, without which an epoch must be carried by hand",
                file.display()
            )
        })?;
        anyhow::ensure!(
            self.roster.operator_key_id == Some(id_of(&key.0)),
            "{} is not the operator key of the roster beside it",
            file.display()
        );
        Ok(key)
    }
}
