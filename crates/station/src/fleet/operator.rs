//! The folder that provisioning fills, less the stations' folders: what the operator keeps.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{ScheduleKind, Site};
use zeroize::Zeroizing;

use super::announcement::OperatorKey;
use super::identity::{ANNOUNCEMENT, FENCE, SITE, id_of, parse_roster, parse_versioned};
use super::roster::Roster;
use crate::folder::ROSTER_FILE;

pub(super) const OPERATOR_KEY: &str = "operator-key";
pub(super) const CAMP_KEY: &str = "camp-key";

/// The operator's folder of one epoch.
#[derive(Clone)]
pub struct OperatorFolder {
    path: PathBuf,
    /// The epoch's roster. It has its fence only if the folder was [opened](Self::open).
    pub roster: Roster,
}

impl OperatorFolder {
    /// The folder in it that has the epoch's scenario.
    pub const SCENARIO: &str = "scenario";

    /// A second copy, since the operator may edit that one for the next epoch. Up to 0.12.0 there was none.
    pub const AS_MADE: &str = ".as-made";

    /// The file in it that has the announcement.
    pub const ANNOUNCEMENT: &str = ANNOUNCEMENT;

    /// Whether `path` is such a folder.
    pub fn is_at(path: &Path) -> bool {
        path.join(ROSTER_FILE).exists()
    }

    /// Opens the folder at `path`, or the one that holds the roster's file at `path`.
    pub fn open(path: &Path) -> Result<Self> {
        let mut folder = Self::glance(path)?;
        if folder.roster.class.schedule == ScheduleKind::Cells {
            let read = || {
                let fence = fs::read(folder.path.join(FENCE))
                    .context("its fence.json is missing. Every station's identity has a copy")?;
                (folder.roster).fenced(serde_json::from_slice(&fence).context(FENCE)?)
            };
            folder.roster =
                read().with_context(|| format!("cannot read the roster in {}", path.display()))?;
        }
        Ok(folder)
    }

    /// The roster's file, which is `path` or is in it.
    pub fn roster_file(path: &Path) -> PathBuf {
        match path.is_dir() {
            true => path.join(ROSTER_FILE),
            false => path.into(),
        }
    }

    /// Opens it less the fence, which is slow to lay out.
    pub(super) fn glance(path: &Path) -> Result<Self> {
        let file = Self::roster_file(path);
        let read = || parse_roster(parse_versioned(&fs::read(&file)?)?);
        Ok(OperatorFolder {
            roster: read().with_context(|| format!("cannot read the roster {}", file.display()))?,
            path: (file.parent().filter(|it| *it != Path::new("")))
                .map_or(".".into(), PathBuf::from),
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

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub(super) fn key(&self) -> Result<OperatorKey> {
        let file = self.path.join(OPERATOR_KEY);
        // Copying may have opened the folder.
        quiet_mesh_private::close(&self.path)?;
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
        ensure!(
            self.roster.operator_key_id == Some(id_of(&key.0)),
            "{} is not the operator key of the roster beside it",
            file.display()
        );
        Ok(key)
    }
}

impl Roster {
    /// Whether no epoch by hand lies between the two.
    pub fn has_operator_key_of(&self, other: &Roster) -> bool {
        self.lineage == other.lineage
    }

    /// Reads a roster's file at `path`, less the fence.
    pub fn glance(path: &Path) -> Result<Self> {
        Ok(OperatorFolder::glance(path)?.roster)
    }

    /// Reads the `roster.json` that provisioning wrote, at `path` or in the folder `path`.
    pub fn load(path: &Path) -> Result<Self> {
        Ok(OperatorFolder::open(path)?.roster)
    }
}
