//! One station's identity during one epoch: a folder of three files.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{Catalog, Fleet, Keys, Placement, Run, StationId, Time};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{KeyFile, Roster};
use crate::folder::{create_private_file, create_private_folder, sync};

/// The version of an identity's files.
pub(super) const FORMAT: u32 = 1;

const CARD: &str = "station.json";
const PLACES: &str = "places";
pub(super) const KEYS: &str = "keys";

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

/// An identity whose files have been checked against each other. It holds no key.
pub(crate) struct Identity {
    pub path: PathBuf,
    pub card: Card,
    pub fleet: Arc<Fleet>,
    pub placement: Option<Placement>,
    binding: [u8; 32],
}

#[derive(Deserialize)]
struct Versioned {
    format: u32,
}

impl Identity {
    pub fn load(path: &Path, catalog: &Catalog) -> Result<Self> {
        let damaged = |name| move || unusable(&path.join(name));
        let text = fs::read(path.join(CARD)).with_context(damaged(CARD))?;
        let card: Card = parse_versioned(&text).with_context(damaged(CARD))?;
        let places = (card.roster.class.planned).then(|| fs::read(path.join(PLACES)));
        let places = places.transpose().with_context(damaged(PLACES))?;
        let binding = binding(&text, places.as_deref().unwrap_or_default());
        KeyFile::open(&path.join(KEYS), binding).with_context(damaged(KEYS))?;
        let placement = places.map(|places| postcard::from_bytes(&places));
        Ok(Identity {
            path: path.into(),
            fleet: (card.roster.fleet(catalog)).with_context(|| {
                format!("this program cannot run the fleet of {}", path.display())
            })?,
            placement: placement.transpose().with_context(damaged(PLACES))?,
            card,
            binding,
        })
    }

    pub fn open_keys(&self) -> Result<(KeyFile, Keys)> {
        let path = self.path.join(KEYS);
        KeyFile::open(&path, self.binding).with_context(|| unusable(&path))
    }

    /// Writes the same identity to the new folder `path`, durably.
    pub fn copy_to(&self, path: &Path) -> io::Result<()> {
        create_private_folder(path)?;
        for name in self.files() {
            create_private_file(&path.join(name), &fs::read(self.path.join(name))?)?.sync_all()?;
        }
        sync(path)
    }

    pub fn sync(&self) -> io::Result<()> {
        (self.files()).try_for_each(|name| sync(&self.path.join(name)))?;
        sync(&self.path)
    }

    pub fn id(&self) -> StationId {
        self.card.station
    }

    pub fn fleet_id(&self) -> &str {
        self.card.roster.fleet_id.as_deref().unwrap_or_default()
    }

    pub fn first_run(&self) -> Run {
        self.card.roster.first_run
    }

    pub fn deadline(&self, run: Run) -> Time {
        let slot = self.fleet.timing().slots_per_run;
        Time::At { run, slot }
    }

    /// When the epoch begins: at the deadline before its first run.
    pub fn begins(&self) -> Time {
        let before = self.first_run().checked_sub(1);
        before.map_or(Time::BeforeFirstRun, |run| self.deadline(run))
    }

    /// Whether the epoch has begun once the deadline of `last_run` has passed.
    pub fn has_begun(&self, last_run: Option<Run>) -> bool {
        last_run >= self.begins().run()
    }

    /// The latest run whose deadline has passed at `time`.
    pub fn last_run_at(&self, time: Time) -> Option<Run> {
        let run = time.run()?;
        run.checked_sub((time < self.deadline(run)).into())
    }

    /// What the radio shows the channel. A station with other keys would be out of step on the
    /// air, so the keys' id is part of it.
    pub fn radio_fleet(&self) -> quiet_mesh_radio::Fleet {
        let fingerprint = self.fleet.fingerprint();
        quiet_mesh_radio::Fleet {
            timing: *self.fleet.timing(),
            fingerprint: blake3::keyed_hash(&fingerprint, self.card.key_id.as_bytes()).into(),
        }
    }

    fn files(&self) -> impl Iterator<Item = &'static str> {
        let places = self.placement.is_some().then_some(PLACES);
        [CARD, KEYS].into_iter().chain(places)
    }
}

/// Writes an identity to the new folder `path`. `places` is empty if none are planned.
pub(super) fn write(path: &Path, card: &Card, places: &[u8], keys: &Keys) -> io::Result<()> {
    create_private_folder(path)?;
    let card = serde_json::to_vec_pretty(card)?;
    create_private_file(&path.join(CARD), &card)?;
    if !places.is_empty() {
        create_private_file(&path.join(PLACES), places)?;
    }
    let keys = KeyFile::image(keys, &binding(&card, places));
    create_private_file(&path.join(KEYS), &keys).map(drop)
}

/// Parses JSON that has a `format`, and looks at that first.
pub(super) fn parse_versioned<T: DeserializeOwned>(json: &[u8]) -> Result<T> {
    let Versioned { format } = serde_json::from_slice(json)?;
    ensure!(
        format == FORMAT,
        "it has format {format}, but this program reads format {FORMAT}"
    );
    Ok(serde_json::from_slice(json)?)
}

fn binding(card: &[u8], places: &[u8]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("quiet-mesh identity");
    hasher.update(card).update(places).finalize().into()
}

fn unusable(file: &Path) -> String {
    format!(
        "cannot use {} (restore the `identity` folder from a copy, or from a new epoch)",
        file.display()
    )
}
