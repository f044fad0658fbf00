use std::io;
use std::path::Path;

use quiet_mesh_core::{Keys, StationId};
use serde::{Deserialize, Serialize};

use super::{Roster, key_file};
use crate::folder::{create_private_file, create_private_folder};

/// The version of an identity's files.
pub(crate) const FORMAT: u32 = 1;

const CARD: &str = "station.json";
const PLACES: &str = "places";
const KEYS: &str = "keys";

/// The part of one epoch's identity that people can read.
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

/// Writes one epoch's identity to the new folder `path`. `places` is empty if none are planned.
pub(crate) fn write(path: &Path, card: &Card, places: &[u8], keys: &Keys) -> io::Result<()> {
    create_private_folder(path)?;
    let card = serde_json::to_vec_pretty(card)?;
    create_private_file(&path.join(CARD), &card)?;
    if !places.is_empty() {
        create_private_file(&path.join(PLACES), places)?;
    }
    let keys = key_file::image(keys, &binding(&card, places));
    create_private_file(&path.join(KEYS), &keys).map(drop)
}

fn binding(card: &[u8], places: &[u8]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("quiet-mesh identity");
    hasher.update(card).update(places).finalize().into()
}
