//! Checks and opens an announcement: its layout, a [`Charter`], an [`Enclosure`], a [`Trailer`] and the operator's
//! signature.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use ed25519_dalek::{Signature, VerifyingKey};
use serde::{Deserialize, Serialize};

use super::ancestors::Ancestors;
use crate::{
    Charter, Keys, PathKeys, Rest, Run, Salts, Secrets, Stated, StationId, TableHistory, Terrain,
    TerrainPatch,
};

/// The version of an announcement's layout, which includes those of a class and a [`Terrain`].
pub const ANNOUNCEMENT_LAYOUT: u8 = 8;

/// What later layouts have added to an announcement. Each field reads as its default from zeros, so an
/// earlier layout is one that ends sooner.
#[derive(Default, Serialize, Deserialize)]
pub struct Trailer {
    /// The epochs that it descends from.
    pub ancestors: Ancestors,
    /// The ids that may have had another name, each with the epoch that gave it the present one.
    pub renamed: BTreeMap<StationId, u32>,
    /// If this is over 1, only the runs whose numbers it divides are played.
    pub rest: u8,
    /// What the operator makes the next epoch from. A station only keeps it.
    pub ledger: Vec<u8>,
    /// Whether it shuts out hardware that was stolen.
    pub is_theft: bool,
    /// What rovers need to open the rows that earlier epochs have sealed.
    pub table_history: TableHistory,
    /// Whether it gives the vote to those who are left, and takes force with no commit.
    pub is_forced: bool,
    /// What its class has [stated](Stated::to_bytes).
    pub timetable: Vec<u8>,
    /// Its class's [`reports`](crate::Class::reports).
    pub reports: usize,
    /// Base camp's public key, if the fleet has reports.
    pub camp: Option<[u8; 32]>,
    /// See [`Successor::last_run`](crate::change::Successor::last_run).
    pub last_run: Option<Run>,
    /// Those of its key tree.
    pub salts: Salts,
    /// When the fleet has rested, as far as the operator could bound that.
    pub rests: Vec<Rest>,
    /// See [`Fleet::with_checked_rows`](crate::Fleet::with_checked_rows).
    pub has_checked_rows: bool,
}

/// An announced epoch's places and keys.
#[derive(Serialize, Deserialize)]
pub struct Enclosure {
    /// Tells its keys from any others.
    pub key_id: String,
    /// That of its terrain.
    pub terrain_id: [u8; 8],
    /// None if every station has that terrain.
    pub terrain_patch: Option<TerrainPatch>,
    /// Its keys, for the stations that stay.
    pub secrets: Secrets,
}

/// What one station needs to check, open and pass on announcements.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recipient {
    /// The operator's public key.
    pub operator: [u8; 32],
    /// The [`Courier`](crate::Courier)'s lasting key.
    pub courier_key: [u8; 32],
    /// The station's part of the key tree.
    pub path: PathKeys,
}

/// All that a station is provisioned with, for one that has no files.
#[allow(missing_docs)]
pub struct Outfit {
    pub id: StationId,
    pub charter: Charter,
    pub terrain: Terrain,
    pub keys: Keys,
    pub recipient: Recipient,
    /// Empty if the epoch went by hand.
    pub announcement: Vec<u8>,
    /// These are as in a [`Trailer`].
    pub rest: u8,
    pub rests: Vec<Rest>,
    pub table_history: TableHistory,
    pub has_checked_rows: bool,
    /// Whether the epoch was only a command when this was made.
    pub is_awaited: bool,
}

impl Charter {
    /// What announcements are [abridged](crate::abridge) by while its epoch is in force, which has this
    /// `announcement` unless it went by hand.
    pub fn common_text(&self, announcement: &[u8], history: &TableHistory) -> Vec<u8> {
        match announcement {
            [] => postcard::to_allocvec(&(self, history)).expect("plain data"),
            _ => announcement.into(),
        }
    }
}

impl Enclosure {
    /// Parses the `signed` part of an announcement.
    pub fn read(signed: &[u8]) -> Option<(Charter, Enclosure, Trailer)> {
        let [5..=ANNOUNCEMENT_LAYOUT, content @ ..] = signed else {
            return None;
        };
        let mut it: (Charter, Enclosure, Trailer) =
            postcard::from_bytes(&[content, &[0; 32]].concat()).ok()?;
        it.0.class.stated = Stated::from_bytes(&it.2.timetable).ok()?;
        it.0.class.reports = it.2.reports;
        it.1.secrets.take_salts(&it.2.salts);
        Some(it)
    }

    /// The announced terrain, if it follows from the `known` one.
    pub fn terrain(&self, known: &Terrain) -> Option<Terrain> {
        let patch = self.terrain_patch.as_ref();
        let terrain = patch.map_or_else(|| known.clone(), |patch| known.patched(patch));
        (terrain.id() == self.terrain_id).then_some(terrain)
    }
}

impl Recipient {
    /// An announcement less its signature, if that is the operator's.
    pub fn verify<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        Self::verify_under(&self.operator, bytes)
    }

    /// The same with only the `operator`'s public key.
    pub fn verify_under<'a>(operator: &[u8; 32], bytes: &'a [u8]) -> Option<&'a [u8]> {
        let (signed, signature) = bytes.split_last_chunk()?;
        let operator = VerifyingKey::from_bytes(operator).ok()?;
        let verdict = operator.verify_strict(signed, &Signature::from_bytes(signature));
        verdict.is_ok().then_some(signed)
    }

    /// The keys and ground secret of `epoch`, unless this station is shut out. It can never open them again.
    pub fn open(
        &mut self,
        epoch: u32,
        enclosure: &Enclosure,
        earlier: &[Keys],
    ) -> Option<(Keys, Option<[u8; 32]>)> {
        let secrets = enclosure.secrets.open(epoch, &mut self.path, earlier);
        self.path.advance_to(epoch + 1);
        secrets
    }
}
