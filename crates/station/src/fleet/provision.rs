use std::fs;
use std::io;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{Keys, Placement, Role, StationId, insecure_secret};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::Roster;
use super::identity::{self, Card, FORMAT};
use crate::Folder;
use crate::folder::{ROSTER_FILE, create_private_file, create_private_folder};

/// In the mark of a station that has never started: its first start draws no randomness.
pub(crate) const SEEDED: &str = "seeded";

/// Where an epoch's keys come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Secret {
    /// The operating system.
    Random,
    /// A seed, so that a stand-in's frames are the simulator's. Whoever knows it has the keys.
    Insecure {
        /// The seed.
        seed: u64,
    },
}

/// Makes a [`Folder::of`] each station that is not retired, in `out`, which must be new or empty.
///
/// The keys follow from `secret`, which is written nowhere. A `placement` needs a secret of its
/// own, since every folder keeps that for the whole epoch. Nothing is synced here: a station syncs
/// its identity when it starts.
pub fn provision(
    out: &Path,
    roster: &Roster,
    placement: Option<&Placement>,
    secret: Secret,
) -> Result<()> {
    roster.class.validate()?;
    let places = placement.map(|placement| placement.places().len());
    ensure!(
        places == roster.class.planned.then_some(roster.class.stations),
        "a planned class needs a place for each station, and any other class none"
    );
    let cannot_make = || format!("cannot make the folder {}", out.display());
    create_private_folder(out).with_context(cannot_make)?;
    ensure!(
        fs::read_dir(out)
            .with_context(cannot_make)?
            .next()
            .is_none(),
        "{} is not empty: provision into a new folder",
        out.display()
    );
    let (secret, mark) = match secret {
        Secret::Random => (random_secret()?, ""),
        Secret::Insecure { seed } => (Zeroizing::new(insecure_secret(seed)), SEEDED),
    };
    let key_id = blake3::Hash::from(blake3::derive_key("quiet-mesh key id", &*secret));
    let key_id = key_id.to_hex()[..16].to_owned();
    let mut record = roster.clone();
    record.fleet_id.get_or_insert_with(|| key_id.clone());
    let places = placement.map_or(Ok(Vec::new()), postcard::to_stdvec)?;
    // A station follows the clock from the deadline before its first run, to take inputs for it.
    let keys = Keys::new(&secret, roster.first_run.saturating_sub(1));
    let unnamed = Roster {
        names: Vec::new(),
        ..record.clone()
    };
    let write = |station: StationId| -> io::Result<()> {
        let keys = match roster.role(station) {
            Role::Rover => keys.clone(),
            Role::Decoy => keys.for_decoy(),
            Role::Retired => return Ok(()),
        };
        let card = Card {
            format: FORMAT,
            station,
            name: roster.name(station).map(str::to_owned),
            key_id: key_id.clone(),
            roster: unnamed.clone(),
        };
        let folder = Folder::of(out, station);
        identity::write(&folder.epoch(roster.epoch), &card, &places, &keys)?;
        if roster.epoch == 0 {
            create_private_file(&folder.never_started(), mark.as_bytes())?;
        }
        Ok(())
    };
    let written = roster.ids().into_par_iter().try_for_each(write);
    let record = serde_json::to_vec_pretty(&record)?;
    written
        .and_then(|()| create_private_file(&out.join(ROSTER_FILE), &record).map(drop))
        .with_context(|| format!("cannot write to {}", out.display()))
}

pub(crate) fn random_secret() -> Result<Zeroizing<[u8; 32]>> {
    let mut secret = Zeroizing::new([0; 32]);
    getrandom::fill(&mut *secret).context("the system gives no randomness")?;
    Ok(secret)
}
