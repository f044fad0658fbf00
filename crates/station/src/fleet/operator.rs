//! The folder that provisioning fills, less the stations' folders: what the operator keeps.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use quiet_mesh_core::{ScheduleKind, Site, StationId, abridge};
use zeroize::Zeroizing;

use super::Roster;
use super::announcement::OperatorKey;
use super::identity::{ANNOUNCEMENT, FENCE, SITE, id_of, parse_roster, parse_versioned};
use crate::folder::ROSTER_FILE;

pub(super) const OPERATOR_KEY: &str = "operator-key";

/// The operator's record of one epoch, from which the next one is made.
#[derive(Clone)]
pub struct OperatorFolder {
    pub(super) path: PathBuf,
    /// Where its history and operator key are. Only a duplicate's are in another folder.
    pub(super) home: PathBuf,
    /// Whether it was picked from all the fleet's, so that it is no slip if a later one is still there.
    pub(super) is_chosen: bool,
    /// The epochs that a station holds, if the folders lack one. The roster is then that one.
    pub(super) adopted: Vec<Roster>,
    /// The epoch's roster.
    pub roster: Roster,
}

impl OperatorFolder {
    /// The folder in it that has the epoch's scenario.
    pub const SCENARIO: &str = "scenario";

    /// A second copy, since the operator may edit that one for the next epoch. Up to 0.12.0 there was none.
    pub const AS_MADE: &str = ".as-made";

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
            let mut roster = parse_roster(parse_versioned(&fs::read(&file)?)?)?;
            if roster.class.schedule == ScheduleKind::Cells {
                let fence = fs::read(file.with_file_name(FENCE))
                    .context("its fence.json is missing. Every station's identity has a copy")?;
                roster = roster.fenced(serde_json::from_slice(&fence).context(FENCE)?)?;
            }
            Ok(roster)
        };
        Ok(OperatorFolder {
            roster: read().with_context(|| format!("cannot read the roster {}", file.display()))?,
            path: file.with_file_name(""),
            home: Path::new(".").join(file.with_file_name("")),
            is_chosen: false,
            adopted: Vec::new(),
        })
    }

    /// Goes on from one of `all` that a station has `held`, which these folders lack. Its key tree is lost with
    /// its folder, so the next epoch must go by hand.
    pub fn adopt(self, held: &Roster, all: &[Roster]) -> Self {
        let has_its_name = |id| held.renamed.get(&id) == self.roster.renamed.get(&id);
        let name = |id| {
            self.roster
                .name(id)
                .filter(|_| has_its_name(id))
                .map(str::to_owned)
        };
        let own = &self.roster;
        let is_replaced =
            |id: &StationId| own.replaced.contains(id) || held.joined.get(id) > own.joined.get(id);
        // A lost epoch may have replaced any id that it went on to retire.
        let retired = (held.retired.iter()).filter(|id| !own.retired.contains(id));
        let mut replaced_before_retiring = own.replaced_before_retiring.clone();
        replaced_before_retiring.extend(retired.map(|&id| (id, held.epoch)));
        let roster = Roster {
            replaced: held.joined.keys().copied().filter(is_replaced).collect(),
            replaced_before_retiring,
            ..held.clone().named(held.ids().map(name))
        };
        OperatorFolder {
            roster,
            adopted: all.into(),
            is_chosen: true,
            ..self
        }
    }

    /// Whether its roster is a station's.
    pub fn is_adopted(&self) -> bool {
        !self.adopted.is_empty()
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
    pub fn path(&self) -> PathBuf {
        Path::new(".").join(&self.path)
    }

    pub(super) fn key(&self) -> Result<OperatorKey> {
        let file = self.home.join(OPERATOR_KEY);
        // Copying may have opened the folder.
        quiet_mesh_private::close(&self.home)?;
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

impl Roster {
    /// The bytes that the air carries of a `whole` announcement, while this epoch, which has that `folder`, is in force.
    pub fn abridged_len(&self, folder: &Path, whole: &[u8]) -> usize {
        let own = fs::read(folder.join(ANNOUNCEMENT)).unwrap_or_default();
        abridge(whole, &self.charter().common_text(&own)).len()
    }

    /// Whether no epoch by hand lies between the two.
    pub fn has_operator_key_of(&self, other: &Roster) -> bool {
        self.lineage == other.lineage
    }

    /// Reads the `roster.json` that provisioning wrote, at `path` or in the folder `path`.
    pub fn load(path: &Path) -> Result<Self> {
        Ok(OperatorFolder::open(path)?.roster)
    }
}
