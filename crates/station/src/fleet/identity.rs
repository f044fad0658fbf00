//! One station's identity during one epoch: a folder of a few files.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::reports::ReportKey;
use quiet_mesh_core::{
    Catalog, Fleet, Keys, Recipient, Role, Run, ScheduleKind, Serial, Site, StationId, SyncWords,
    Time, erasing_stack,
};
use quiet_mesh_upgrade::{LostCover, convert_roster};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use zeroize::Zeroizing;

use super::key_file::secret_bytes;
use super::roster::FORMAT;
use super::unsaved::{self, Files};
use super::{KeyFile, Roster};
use crate::folder::{create_private_file, create_private_folder, replace_file, sync};

const CARD: &str = "station.json";
pub(super) const KEYS: &str = "keys";
pub(super) const ANNOUNCEMENT: &str = "announcement";
pub(super) const RECIPIENT: &str = "announcement-keys";
/// Only format 1 had planned places.
const PLACES: &str = "places";
pub(super) const SITE: &str = "site.json";
pub(super) const FENCE: &str = "fence.json";
/// A station makes it when it enters the epoch. Formats 1 to 5 kept a note in it, which is not read.
pub(super) const ENTERED: &str = "used-slots";

/// Says whose a folder is, in case it loses its epochs. A relay has no store to tell.
pub(super) const OWNER: &str = "owner";

/// The cure for a station that has lost its epoch.
pub(crate) const BY_HAND: &str =
    "use `fleet replace`, or give it a new epoch by hand, with `rekey --from EPOCH/station-ID`";

/// The files that only some identities have.
const EXTRAS: [&str; 5] = [ANNOUNCEMENT, RECIPIENT, FENCE, PLACES, SITE];

/// Some of [`EXTRAS`], by name.
pub(super) type Extras<T> = BTreeMap<&'static str, T>;

/// The part of an identity that people can read.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Card {
    pub format: u32,
    pub station: StationId,
    pub name: Option<String>,
    /// Tells this epoch's keys from those of any other provisioning, and gives nothing of them away.
    pub key_id: String,
    pub roster: Roster,
}

impl Card {
    /// The text of [`OWNER`].
    pub fn owner(&self) -> String {
        let fleet = self.roster.fleet_id.as_deref().unwrap_or_default();
        format!("station {} of fleet {fleet}\n", self.station)
    }

    /// The card in an epoch's folder, and its text.
    pub fn load(epoch: &Path, catalog: &Catalog) -> Result<(Self, Vec<u8>)> {
        let path = epoch.join(CARD);
        let text = unsaved::read(&path)
            .with_context(|| unusable(&path))?
            .to_vec();
        let parse = || -> Result<_> {
            let mut card = parse_versioned(&text)?;
            card["roster"] = convert_roster(card["roster"].take(), catalog)?;
            Ok(Card::deserialize(card)?)
        };
        Ok((parse().with_context(|| unusable(&path))?, text))
    }
}

/// An identity whose files have been checked against each other. It holds no key.
pub(crate) struct Identity {
    pub path: PathBuf,
    pub card: Card,
    pub fleet: Arc<Fleet>,
    /// The ground of a fleet on apertures.
    pub site: Option<Site>,
    /// The sync word of its beacon.
    pub beacon_word: Option<u32>,
    /// The operator's public key, and its own epoch's announcement unless that went by hand. With these it reads the
    /// next, whatever has become of the disk.
    pub(super) operator: Option<[u8; 32]>,
    pub announcement: Vec<u8>,
    extras: Vec<&'static str>,
    binding: [u8; 32],
}

#[derive(Deserialize)]
struct Versioned {
    format: u32,
}

impl Identity {
    pub fn load(path: &Path, catalog: &Catalog) -> Result<Self> {
        let damaged = |name| move || unusable(&path.join(name));
        let (mut card, text) = Card::load(path, catalog)?;
        let mut extras = Extras::new();
        for name in EXTRAS {
            let is_needed = match name {
                RECIPIENT => card.format > 1,
                SITE => card.roster.class.schedule == ScheduleKind::Apertures && card.format > 1,
                FENCE => card.roster.class.schedule == ScheduleKind::Cells,
                _ => false,
            };
            match unsaved::read(&path.join(name)) {
                Err(error) if error.kind() == ErrorKind::NotFound && !is_needed => {}
                read => _ = extras.insert(name, read.with_context(damaged(name))?),
            }
        }
        let binding = binding(&text, &extras);
        erasing_stack(|| KeyFile::open(&path.join(KEYS), binding)).with_context(damaged(KEYS))?;
        let site = extras.get(SITE).map(|it| serde_json::from_slice(it));
        if extras.contains_key(PLACES) {
            card.roster
                .lost_cover
                .get_or_insert(LostCover::PlannedPlaces);
        }
        let fence = extras
            .get(FENCE)
            .filter(|_| card.roster.lost_cover.is_none())
            .map(|it| serde_json::from_slice(it));
        card.roster.fence = fence.transpose().with_context(damaged(FENCE))?;
        let fleet = (card.roster.fleet_at(Some(card.station), catalog))
            .with_context(|| format!("this program cannot run the fleet of {}", path.display()))?;
        let mut identity = Identity {
            beacon_word: None,
            operator: None,
            announcement: extras
                .get(ANNOUNCEMENT)
                .map_or(Vec::new(), |it| it.to_vec()),
            path: path.into(),
            fleet,
            site: site.transpose().with_context(damaged(SITE))?,
            extras: extras.into_keys().collect(),
            card,
            binding,
        };
        (identity.beacon_word, identity.operator) = erasing_stack(|| {
            let public = |it: Recipient| (SyncWords::of_beacon(&it.courier_key), it.operator);
            anyhow::Ok(identity.open_recipient()?.map(public).unzip())
        })?;
        Ok(identity)
    }

    /// None for an identity of format 1.
    pub(super) fn open_recipient(&self) -> Result<Option<Recipient>> {
        let recipient = self
            .read(RECIPIENT)?
            .map(|it| erasing_stack(|| postcard::from_bytes(&it)));
        (recipient.transpose()).with_context(|| unusable(&self.path.join(RECIPIENT)))
    }

    /// None for a relay, and in a fleet whose last epoch by hand is from release 0.16.0 or earlier.
    pub fn report_key(&self) -> Result<Option<ReportKey>> {
        let Some(bytes) = self.read(RECIPIENT)? else {
            return Ok(None);
        };
        let rest = erasing_stack(|| postcard::take_from_bytes::<Recipient>(&bytes).map(|it| it.1));
        let rest = rest.with_context(|| unusable(&self.path.join(RECIPIENT)))?;
        Ok(rest.first_chunk().map(|it| ReportKey(Zeroizing::new(*it))))
    }

    /// One of [`EXTRAS`], if this identity has it.
    pub(super) fn read(&self, name: &str) -> Result<Option<Zeroizing<Vec<u8>>>> {
        let path = self.path.join(name);
        let bytes = (self.extras.contains(&name)).then(|| unsaved::read(&path));
        bytes.transpose().with_context(|| unusable(&path))
    }

    pub fn open_keys(&self) -> Result<(KeyFile, Keys)> {
        let path = self.path.join(KEYS);
        erasing_stack(|| KeyFile::open(&path, self.binding)).with_context(|| unusable(&path))
    }

    /// Whether its folder is still there, and holds no other epoch of the same number.
    pub(super) fn is_on_disk(&self) -> io::Result<bool> {
        let is_own = |card: Value| card["key_id"] == self.card.key_id;
        match unsaved::read(&self.path.join(CARD)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            text => Ok(parse_versioned(&text?).is_ok_and(is_own)),
        }
    }

    /// Writes the same identity to the new folder `path`.
    pub fn copy_to(&self, path: &Path) -> io::Result<()> {
        create_private_folder(path)?;
        for name in self.files() {
            let content = Zeroizing::new(fs::read(self.path.join(name))?);
            create_private_file(&path.join(name), &content)?;
        }
        Ok(())
    }

    /// Has every start from now on be in this epoch. A disk that cannot take the mark takes no epoch either.
    pub fn mark_entered(&self) {
        self.mark(ENTERED);
    }

    pub(super) fn mark(&self, name: &str) {
        let mark = self.path.join(name);
        if !unsaved::write(&mark, &[]) {
            drop(create_private_file(&mark, &[]));
        }
    }

    /// Notes that `folder` is this station's, if the disk allows.
    pub fn note_owner(&self, folder: &Path) {
        let (file, owner) = (folder.join(OWNER), self.card.owner());
        if fs::read_to_string(&file).ok().as_ref() != Some(&owner) {
            drop(replace_file(&file, owner.as_bytes()));
        }
    }

    /// Whether the epoch has come over the air, or could have.
    pub fn is_announced(&self) -> bool {
        self.extras.contains(&ANNOUNCEMENT)
    }

    pub fn is_entered(&self) -> bool {
        unsaved::exists(&self.path.join(ENTERED))
    }

    pub fn sync(&self) -> io::Result<()> {
        (self.files()).try_for_each(|name| sync(&self.path.join(name)))?;
        sync(&self.path)
    }

    pub fn id(&self) -> StationId {
        self.card.station
    }

    pub fn role(&self) -> Role {
        self.card.roster.role(self.id())
    }

    pub fn fleet_id(&self) -> &str {
        self.card.roster.fleet_id.as_deref().unwrap_or_default()
    }

    pub fn serial(&self) -> Serial {
        self.card.roster.serial()
    }

    pub fn not_before(&self) -> Run {
        self.card.roster.not_before
    }

    pub fn deadline(&self, run: Run) -> Time {
        let slot = self.fleet.timing().slots_per_run;
        Time::At { run, slot }
    }

    /// When the epoch begins: at the deadline before its first run.
    pub fn begins(&self) -> Time {
        let before = self.not_before().checked_sub(1);
        before.map_or(Time::BeforeFirstRun, |run| self.deadline(run))
    }

    /// The run of this epoch's calendar with which `other` starts.
    pub fn run_at_start_of(&self, other: &Identity) -> Run {
        let run = self.fleet.link().start.run_at(&other.fleet.link().start);
        // A station that has missed a longer period of release 0.14.0 counts more runs than there were.
        run.min(other.not_before())
    }

    /// Whether `other` has begun, once the deadline of `last_run` has passed in this epoch's calendar.
    pub fn has_reached(&self, last_run: Option<Run>, other: &Identity) -> bool {
        last_run >= self.run_at_start_of(other).checked_sub(1)
    }

    /// The latest run whose deadline has passed at `time`.
    pub fn last_run_at(&self, time: Time) -> Option<Run> {
        let run = time.run()?;
        run.checked_sub((time < self.deadline(run)).into())
    }

    /// What the radio shows the channel. Announced epochs share it, since a station on old keys must
    /// be on the air to hear of the new ones.
    pub fn radio_fleet(&self) -> quiet_mesh_radio::PublicFleet {
        let lineage = self.card.roster.lineage.as_ref();
        let lineage = lineage.unwrap_or(&self.card.key_id);
        quiet_mesh_radio::PublicFleet {
            timing: self.fleet.timing().clone(),
            shift_ns: self.card.roster.shift_ns,
            fingerprint: blake3::hash(lineage.as_bytes()).into(),
            id: blake3::hash(self.fleet_id().as_bytes()).into(),
        }
    }

    pub fn files(&self) -> impl Iterator<Item = &'static str> {
        [CARD, KEYS].into_iter().chain(self.extras.clone())
    }
}

/// The content of [`RECIPIENT`], which has the keys that no other station has.
pub(super) fn own_keys(recipient: &Recipient, report_key: Option<ReportKey>) -> Zeroizing<Vec<u8>> {
    let mut bytes = secret_bytes(recipient);
    bytes.extend(report_key.iter().flat_map(|it| it.0.iter()));
    bytes
}

/// Writes an identity to the new folder `path`.
pub(super) fn write(
    path: &Path,
    card: &Card,
    extras: &Extras<&[u8]>,
    keys: &Keys,
) -> io::Result<()> {
    unsaved::write_folder(path, &files(card, extras, keys)?)
}

pub(super) fn files(card: &Card, extras: &Extras<&[u8]>, keys: &Keys) -> io::Result<Files> {
    let card = serde_json::to_vec_pretty(card)?;
    let keys = KeyFile::image(keys, &binding(&card, extras));
    let extras = extras.iter().map(|(&name, it)| (name, it.to_vec().into()));
    let all = extras.chain([(CARD, card.into()), (KEYS, keys)]);
    Ok(all.map(|(name, it)| (name.into(), it)).collect())
}

/// The files that say where a fleet works.
pub(super) fn place_files(roster: &Roster, site: Option<&Site>) -> Result<Extras<Vec<u8>>> {
    let site = site.map(|site| Ok((SITE, serde_json::to_vec(site)?)));
    let fence = (roster.fence.as_ref()).map(|fence| Ok((FENCE, serde_json::to_vec(fence)?)));
    site.into_iter().chain(fence).collect()
}

/// Tells `secret` from any other, and gives nothing of it away.
pub(super) fn id_of(secret: &[u8; 32]) -> String {
    let id = blake3::Hash::from(blake3::derive_key("quiet-mesh key id", secret));
    id.to_hex()[..16].to_owned()
}

/// Parses JSON that has a `format`, and looks at that first.
pub(super) fn parse_versioned(json: &[u8]) -> Result<Value> {
    let value = Value::Object(serde_json::from_slice(json)?);
    let Versioned { format } = Versioned::deserialize(&value)?;
    ensure!(
        (1..=FORMAT).contains(&format),
        "it has format {format}, but this program reads up to format {FORMAT}"
    );
    Ok(value)
}

/// An operator's roster, of any format.
pub(super) fn parse_roster(json: Value) -> Result<Roster> {
    Ok(Roster::deserialize(convert_roster(
        json,
        &Catalog::default(),
    )?)?)
}

fn binding(card: &[u8], extras: &Extras<impl AsRef<[u8]>>) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("quiet-mesh identity");
    hasher.update(card);
    for content in extras.values() {
        hasher.update(content.as_ref());
    }
    hasher.finalize().into()
}

fn unusable(file: &Path) -> String {
    format!(
        "cannot use {} (if the station cannot have it back, erase its folder of that epoch, and {BY_HAND})",
        file.display()
    )
}
