//! The list of stolen hardware in the operator's folder.
//!
//! A theft is a standing goal. It is listed before anything is signed, every later change shuts out whatever is
//! listed and still in, and `fleet status` fails meanwhile. Each entry is an empty file, so none can be torn.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use quiet_mesh_core::{Role, StationId};
use quiet_mesh_private::{create_private, create_private_file, create_private_folder};
use quiet_mesh_station::{Folder, OperatorFolder, OperatorFolders, Roster};

use super::request::{Request, is_untold};
use super::rounds::open_rounds;
use super::via::Via;

const LIST: &str = "stolen";

/// In the folder of an epoch by hand: where the lists of the earlier key were.
const EARLIER: &str = "earlier-thefts.json";

/// Starts the name of a file that is no entry, and names hardware which was made after its id was listed.
const MADE_SINCE: &str = "made-since-";

/// One piece of stolen hardware. Its file is named `ID` or `ID-JOINED`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Hardware {
    id: StationId,
    /// The epoch that made its folder. None until a station that is with the fleet has shown who has the id.
    joined: Option<u32>,
}

impl Hardware {
    fn parse(name: &str) -> Option<Self> {
        let (id, joined) = match name.split_once('-') {
            Some((id, joined)) => (id, Some(joined.parse().ok()?)),
            None => (name, None),
        };
        let id = id.parse().ok()?;
        Some(Hardware { id, joined })
    }

    fn name(self) -> String {
        match self.joined {
            Some(joined) => format!("{}-{joined}", self.id),
            None => self.id.to_string(),
        }
    }

    /// Whether that epoch gives it keys. A theft's spare is meant only by its own number.
    fn is_in(self, roster: &Roster) -> bool {
        let id = self.id;
        roster.is_active(id)
            && (self.joined).map_or(!roster.has_spare(id), |it| it == roster.joined_in(id))
    }
}

/// The lists of all the operator's folders that lie together.
pub(super) struct Thefts {
    /// The list that new entries go to. A dry run has none, and keeps them in memory.
    home: Option<PathBuf>,
    entries: Vec<(Hardware, PathBuf)>,
    /// No bare id means these.
    made_since: Vec<Hardware>,
}

impl Thefts {
    pub fn read(folders: &OperatorFolders) -> Result<Self> {
        let signed = folders
            .all()
            .iter()
            .filter_map(|it| shut_out_by(it, folders));
        let mut entries = Vec::from_iter(signed.map(|it| (it, PathBuf::new())));
        let mut made_since = Vec::new();
        for list in lists(folders) {
            let files = match fs::read_dir(&list) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                files => files.and_then(Iterator::collect::<Result<Vec<_>, _>>),
            };
            let files = files.with_context(|| format!("cannot read {}", list.display()))?;
            let entry =
                |it: &fs::DirEntry| Some((Hardware::parse(it.file_name().to_str()?)?, it.path()));
            entries.extend(files.iter().filter_map(entry));
            let later = |it: &fs::DirEntry| {
                Hardware::parse(it.file_name().to_str()?.strip_prefix(MADE_SINCE)?)
            };
            made_since.extend(files.iter().filter_map(later));
        }
        let home = Some(folders.named().join(LIST));
        Ok(Thefts {
            home,
            entries,
            made_since,
        })
    }

    /// The same, for a command that writes nothing if it `is_dry`.
    pub fn read_for(is_dry: bool, folders: &OperatorFolders) -> Result<Self> {
        let mut thefts = Self::read(folders)?;
        thefts.home.take_if(|_| is_dry);
        Ok(thefts)
    }

    /// Lists the hardware that the operator has named, and returns its id. `via` is the station, if that is with the
    /// fleet. With none, the operator may say which epoch is `in_force`. Words that name no hardware for sure list nothing.
    pub fn report(
        &mut self,
        (name, joined): (&str, Option<u32>),
        (via, in_force): (Option<&Via>, Option<u32>),
        folders: &OperatorFolders,
    ) -> Result<StationId> {
        let (id, latest) = identify((name, joined), (via, in_force), folders)?;
        ensure!(
            via.is_none_or(|it| it.status.station != id || !Hardware { id, joined }.is_in(latest)),
            "that station is to be shut out: give --via another"
        );
        // With no station, any of the folders' epochs may be the one in force.
        let made = (folders.all().iter().map(|it| &it.roster)).filter(|_| via.is_none());
        let made = made.filter(|it| in_force.is_none() || !it.has_spare(id));
        let holders = (made.chain([latest])).filter(|it| joined.is_none() && it.is_active(id));
        for joined in BTreeSet::from_iter(holders.map(|it| Some(it.joined_in(id)))) {
            self.note(Hardware { id, joined })?;
        }
        self.note(Hardware { id, joined })?;
        Ok(id)
    }

    /// Fails if a bare id was listed with no sight of the fleet, and has other hardware `in_force` than the folders
    /// then knew of. That may have come before the theft, or be its mend.
    pub fn check_is_clear(&self, in_force: &Roster) -> Result<()> {
        for (it, file) in &self.entries {
            let (id, joined) = (it.id, in_force.joined_in(it.id));
            let exact = Hardware {
                id,
                joined: Some(joined),
            };
            ensure!(
                !self.has_keys(*it, in_force) || self.entries.iter().any(|it| it.0 == exact),
                "{} is listed as stolen, but epoch {joined} has given it new hardware, which these folders did not know of. If that is the stolen one, repeat `fleet stolen`. Otherwise erase {}",
                in_force.describe(id),
                file.display()
            );
        }
        Ok(())
    }

    /// Says which hardware each bare id means, by the `prospects`: the epoch in force, and those that can follow it.
    /// The entries then mean the same after any later change.
    pub fn pin(&mut self, prospects: &[Roster]) -> Result<()> {
        let (bare, pinned): (Vec<_>, _) =
            (self.entries.drain(..)).partition(|it| it.0.joined.is_none());
        self.entries = pinned;
        for (it, file) in bare {
            for roster in prospects {
                if self.has_keys(it, roster) {
                    let joined = Some(roster.joined_in(it.id));
                    self.note(Hardware { joined, ..it })?;
                }
            }
            if self.home.is_some() {
                fs::remove_file(&file)
                    .with_context(|| format!("cannot erase {}", file.display()))?;
            }
        }
        Ok(())
    }

    /// Lists what a `theft` shuts out of its `parent`, before another takes its place. Another copy may have signed it.
    pub fn adopt(&mut self, theft: &Roster, parent: &Roster) -> Result<()> {
        let is_out =
            |&id: &StationId| parent.is_active(id) && !theft.has_stayed_since(parent.epoch, id);
        parent.ids().filter(is_out).try_for_each(|id| {
            let joined = Some(parent.joined_in(id));
            self.note(Hardware { id, joined })
        })
    }

    /// The ids whose stolen hardware has keys in that epoch.
    pub fn still_in(&self, roster: &Roster) -> BTreeSet<StationId> {
        let open = self.entries.iter().filter(|it| self.has_keys(it.0, roster));
        open.map(|it| it.0.id).collect()
    }

    /// Notes the hardware that a `new` epoch gives to ids which are listed bare. Only a station could pin those.
    pub fn note_new_hardware(&self, new: &Roster) -> Result<()> {
        let bare = (self.entries.iter().map(|it| it.0)).filter(|it| it.joined.is_none());
        for it in bare.filter(|it| new.new_hardware().contains(&it.id)) {
            let joined = Some(new.epoch);
            self.write(&format!("{MADE_SINCE}{}", Hardware { joined, ..it }.name()))?;
        }
        Ok(())
    }

    fn has_keys(&self, listed: Hardware, roster: &Roster) -> bool {
        let joined = Some(roster.joined_in(listed.id));
        let is_later = self.made_since.contains(&Hardware { joined, ..listed });
        listed.is_in(roster) && (listed.joined.is_some() || !is_later)
    }

    fn note(&mut self, hardware: Hardware) -> Result<()> {
        let entry = (hardware, self.write(&hardware.name())?);
        if !self.entries.contains(&entry) {
            self.entries.push(entry);
        }
        Ok(())
    }

    fn write(&self, name: &str) -> Result<PathBuf> {
        let mut file = PathBuf::new();
        if let Some(list) = &self.home {
            file = list.join(name);
            let write = || {
                create_private_folder(list)?;
                create_private(&file)?.sync_all()?;
                (list.ancestors().take(2)).try_for_each(|it| File::open(it)?.sync_all())
            };
            write().with_context(|| format!("cannot list the theft in {}", list.display()))?;
        }
        Ok(file)
    }
}

/// The lists of these folders, and of those that an epoch by hand among them was made from.
fn lists(folders: &OperatorFolders) -> BTreeSet<PathBuf> {
    let with_earlier = |it: &OperatorFolder| {
        let earlier = fs::read(it.path().join(EARLIER)).unwrap_or_default();
        let earlier: Vec<PathBuf> = serde_json::from_slice(&earlier).unwrap_or_default();
        let is_of_fleet = |list: &PathBuf| {
            let roster = list.parent().and_then(|it| Roster::glance(it).ok());
            roster.is_some_and(|roster| roster.fleet_id == it.roster.fleet_id)
        };
        let lists = earlier
            .into_iter()
            .filter(is_of_fleet)
            .chain([it.path().join(LIST)]);
        Vec::from_iter(lists.map(|it| fs::canonicalize(&it).unwrap_or(it)))
    };
    folders.all().iter().flat_map(with_earlier).collect()
}

/// Has the `new` folder of an epoch by hand read the lists of the `folders` that it is made from. A theft may be
/// listed there while the visits go on.
pub(super) fn pass_lists_on(folders: &OperatorFolders, new: &Path) -> Result<()> {
    let home = fs::canonicalize(folders.named())?.join(LIST);
    let all = lists(folders)
        .into_iter()
        .filter(|it| it.exists())
        .chain([home]);
    let named = BTreeSet::from_iter(all.filter(|it| it.to_str().is_some()));
    create_private_file(&new.join(EARLIER), &serde_json::to_vec(&named)?)?;
    Ok(())
}

/// The hardware that a `theft` was signed for. Up to 0.15.0 nothing else noted it.
fn shut_out_by(theft: &OperatorFolder, folders: &OperatorFolders) -> Option<Hardware> {
    let roster = Some(&theft.roster).filter(|it| it.is_theft)?;
    let id = (Request::of(theft.path())?
        .asked?
        .strip_prefix("stolen ")?
        .parse())
    .ok()?;
    let before = &folders
        .line_of(roster)
        .find(|it| it.roster.epoch < roster.epoch)?
        .roster;
    let has_lost_keys = roster.role(id) == Role::Retired || roster.joined_in(id) == roster.epoch;
    let joined = Some(before.joined_in(id));
    (before.is_active(id) && has_lost_keys).then_some(Hardware { id, joined })
}

/// Whether the last theft of `id` that has taken force came from a command that never ended well.
fn is_after_untold_theft(id: StationId, latest: &Roster, folders: &OperatorFolders) -> bool {
    let is_its = |it: &&OperatorFolder| shut_out_by(it, folders).is_some_and(|it| it.id == id);
    (folders.line_of(latest).find(is_its)).is_some_and(|it| is_untold(it.path()))
}

/// The id that has this `name`, and the latest epoch that is known to be in force.
fn identify<'a>(
    (name, joined): (&str, Option<u32>),
    (via, in_force): (Option<&'a Via>, Option<u32>),
    folders: &'a OperatorFolders,
) -> Result<(StationId, &'a Roster)> {
    let made = folders.all().iter().rev().map(|it| &it.roster);
    let said = made.clone().find(|it| Some(it.epoch) == in_force);
    let latest = (via
        .map(|it| &it.parent.roster)
        .or(said)
        .or(made.clone().next()))
    .context("these folders have no epoch")?;
    // Only the operator's folder of a change under way has its names.
    let later = made.clone().filter(|it| it.is_child_of(latest));
    let later = later.chain(via.and_then(|it| it.pending.as_ref()));
    let id = (latest.find(name))
        .or_else(|error| later.clone().find_map(|it| it.find(name).ok()).ok_or(error))?;
    let (station, present) = (latest.describe(id), latest.joined_in(id));
    let maker = folders
        .line_of(latest)
        .find(|it| it.roster.epoch == present);
    // The ledgers of 0.15.0 name no spares.
    let is_spare = latest.has_spare(id) || maker.is_some_and(|it| it.roster.is_theft);
    let rounds = open_rounds(latest, folders)?;
    let mut known = made.chain(later).chain([latest]);
    let is_named = |it: &Roster| it.is_active(id) && Some(it.joined_in(id)) == joined;
    match joined {
        None if is_spare => {
            let folder = (maker.map(|it| Folder::of(it.path(), id)))
                .filter(|it| it.path().exists())
                .map_or(String::new(), |it| format!(" in {}", it.path().display()));
            bail!(
                "epoch {present} was made for a theft of {station}, and gave that id to a spare{folder}, so nothing has been changed. If the spare is stolen too, say --joined {present}"
            )
        }
        None if latest.is_active(id) && is_after_untold_theft(id, latest, folders) => bail!(
            "an earlier theft of {station} has taken force, and epoch {present} has since given it new hardware, so nothing has been changed. If that is stolen too, say --joined {present}"
        ),
        Some(joined) => ensure!(
            known.any(is_named)
                || rounds.iter().any(|it| is_named(&it.0))
                || latest.role(id) == Role::Retired && joined <= latest.epoch,
            "no epoch {joined} is known to have given {station} new hardware. The present one is from epoch {present}"
        ),
        None => {}
    }
    Ok((id, latest))
}
