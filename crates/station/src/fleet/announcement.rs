//! An epoch as it travels over the air: signed by the operator, with keys that only its stations
//! can read.

use anyhow::{Context, Result, ensure};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use quiet_mesh_core::chain::{Electorate, Tenure};
use quiet_mesh_core::{
    Class, Field, KeyTree, Keys, Leaf, MAX_ANNOUNCEMENT_LEN, PathKeys, Role, Run, Secrets,
};
use quiet_mesh_upgrade::convert_announcement;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::Roster;
use super::terrain::{Terrain, TerrainPatch};

/// The version of an announcement's layout, which includes those of [`Class`] and [`Terrain`].
const LAYOUT: u8 = 5;

/// The secret from which the operator's signature and every station's [`Recipient`] follow.
pub(super) struct OperatorKey(pub Zeroizing<[u8; 32]>);

/// What one station needs to check, open and pass on announcements.
#[derive(Serialize, Deserialize)]
pub(super) struct Recipient {
    operator: [u8; 32],
    pub courier_key: [u8; 32],
    path: PathKeys,
}

pub(super) struct Announcement {
    /// Less its fleet's id, its lineage and its terrain.
    roster: Roster,
    pub key_id: String,
    terrain_id: [u8; 8],
    terrain_patch: Option<TerrainPatch>,
    secrets: Secrets,
}

/// A roster as it travels. The rest of the [`Announcement`] follows it.
#[derive(Serialize, Deserialize)]
struct PackedRoster {
    epoch: u32,
    issued_ms: u64,
    first_run: Run,
    shift_ns: i64,
    offset_ns: i64,
    season: u32,
    floor: Electorate,
    class: Class,
    algorithms: Vec<String>,
    plain_fields: Vec<String>,
    kept_fields: Vec<Field>,
    has_unknown_past: bool,
    /// Each with the number of ids in a row that have it.
    stations: Vec<((Role, Tenure), usize)>,
}

impl OperatorKey {
    /// What the station at `leaf` is given during `epoch`.
    pub fn recipient(&self, leaf: Leaf, epoch: u32) -> Recipient {
        Recipient {
            operator: self.signing_key().verifying_key().to_bytes(),
            courier_key: self.derive("quiet-mesh relay"),
            path: self.tree().path_keys(leaf, epoch + 1),
        }
    }

    /// The signed announcement of `roster`'s epoch, with a rover's `keys`.
    pub fn announce(
        &self,
        roster: &Roster,
        terrain: &Terrain,
        key_id: &str,
        (keys, ground_secret): (&Keys, Option<&[u8; 32]>),
    ) -> Result<Vec<u8>> {
        let secrets = Secrets::new(
            &self.tree(),
            roster.epoch,
            &roster.readers(),
            keys,
            ground_secret,
        );
        let patch = roster.moved.as_ref().map(|moved| terrain.patch(moved));
        let content = (
            PackedRoster::of(roster),
            (key_id, terrain.id(), patch, secrets),
        );
        let mut bytes = postcard::to_extend(&content, vec![LAYOUT])?;
        bytes.extend(self.signing_key().sign(&bytes).to_bytes());
        ensure!(
            bytes.len() <= MAX_ANNOUNCEMENT_LEN,
            "so many stations are retired or moved that the announcement takes {} bytes, and the air carries {MAX_ANNOUNCEMENT_LEN}: carry this epoch by hand",
            bytes.len()
        );
        Ok(bytes)
    }

    fn signing_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.derive("quiet-mesh operator's signature"))
    }

    fn tree(&self) -> KeyTree {
        KeyTree::new(&self.derive("quiet-mesh rovers' tree"))
    }

    fn derive(&self, context: &str) -> [u8; 32] {
        blake3::derive_key(context, &*self.0)
    }
}

impl Recipient {
    /// Reads `bytes`, and nothing of them before the operator's signature is checked.
    pub fn verify(&self, bytes: &[u8]) -> Result<Announcement> {
        let operator = VerifyingKey::from_bytes(&self.operator)?;
        let is_signed = |(signed, signature): &(&[u8], &_)| {
            let signature = Signature::from_bytes(signature);
            operator.verify_strict(signed, &signature).is_ok()
        };
        let (signed, _) = (bytes.split_last_chunk().filter(is_signed)).context(
            "it is damaged, or was not signed with the operator key of this station's epoch",
        )?;
        let (roster, (key_id, terrain_id, terrain_patch, secrets)) = match signed {
            [LAYOUT, content @ ..] => {
                let (roster, cargo) = postcard::from_bytes(content)?;
                (PackedRoster::unpack(roster), cargo)
            }
            _ => {
                let (roster, (key_id, id, patch, keys)) = convert_announcement(signed)?;
                (
                    Roster::deserialize(roster)?,
                    (key_id, id, patch, keys.into()),
                )
            }
        };
        Ok(Announcement {
            roster,
            key_id,
            terrain_id,
            terrain_patch,
            secrets,
        })
    }

    /// Whether its keys have not moved past the announced epoch.
    pub fn reaches(&self, announcement: &Announcement) -> bool {
        self.path.epoch() <= announcement.roster.epoch
    }

    /// The announced keys and ground secret, unless this station is shut out. It can never open them again.
    pub fn open(
        &mut self,
        announcement: &Announcement,
        earlier: &[Keys],
    ) -> Option<(Keys, Option<[u8; 32]>)> {
        self.path.advance_to(announcement.roster.epoch);
        let secrets = announcement.secrets.open(&self.path, earlier);
        self.path.advance_to(announcement.roster.epoch + 1);
        secrets
    }
}

impl PackedRoster {
    fn of(roster: &Roster) -> Self {
        let stations = Vec::from_iter(roster.ids().map(|id| (roster.role(id), roster.tenure(id))));
        let rows = stations.chunk_by(|a, b| a == b);
        PackedRoster {
            epoch: roster.epoch,
            issued_ms: roster.issued_ms,
            first_run: roster.first_run,
            shift_ns: roster.shift_ns,
            offset_ns: roster.offset_ns,
            season: roster.season,
            floor: roster.floor,
            class: roster.class.clone(),
            algorithms: roster.algorithms.clone(),
            plain_fields: roster.plain_fields.clone(),
            kept_fields: roster.kept_fields.clone(),
            has_unknown_past: roster.has_unknown_past,
            stations: rows.map(|row| (row[0].clone(), row.len())).collect(),
        }
    }

    fn unpack(self) -> Roster {
        let stations =
            (self.stations.into_iter()).flat_map(|(it, count)| std::iter::repeat_n(it, count));
        let (roles, tenures): (Vec<_>, Vec<_>) = stations.unzip();
        let joined = (0..).zip(tenures.iter().map(|it| it.since));
        let gaps = (0..).zip(tenures.iter().map(|it| it.gap.clone()));
        Roster {
            epoch: self.epoch,
            issued_ms: self.issued_ms,
            first_run: self.first_run,
            shift_ns: self.shift_ns,
            offset_ns: self.offset_ns,
            season: self.season,
            floor: self.floor,
            plain_fields: self.plain_fields,
            kept_fields: self.kept_fields,
            has_unknown_past: self.has_unknown_past,
            joined: joined.filter(|it| it.1 > 0).collect(),
            gaps: gaps.filter(|it| !it.1.is_empty()).collect(),
            ..Roster::new(self.class, &roles, self.algorithms)
        }
    }
}

impl Announcement {
    /// The announced roster of the fleet that has the `earlier` one, less its terrain.
    pub fn roster(&self, earlier: &Roster) -> Roster {
        Roster {
            fleet_id: earlier.fleet_id.clone(),
            lineage: earlier.lineage.clone(),
            ..self.roster.clone()
        }
    }

    /// The announced terrain, if it follows from the `known` one.
    pub fn terrain(&self, known: &Terrain) -> Option<Terrain> {
        let patch = self.terrain_patch.as_ref();
        let terrain = patch.map_or_else(|| known.clone(), |patch| known.patched(patch));
        (terrain.id() == self.terrain_id).then_some(terrain)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_of_the_bytes_needs_a_new_layout() {
        let roles = [Role::Rover, Role::Retired, Role::Rover, Role::Relay];
        let mut roster = Roster::new(Class::new(4, 3, 1, 2), &roles, vec!["census".into()]);
        (roster.epoch, roster.first_run, roster.class.input_bits) = (5, 6, 7);
        let bytes = OperatorKey([3; 32].into()).announce(
            &roster,
            &Terrain::of(&roster, None),
            "id",
            (&Keys::new(&[1; 32], 5).unfenced(), Some(&[2; 32])),
        );
        let digest = blake3::hash(&bytes.unwrap()).to_hex();
        assert_eq!((LAYOUT, &digest[..16]), (5, "90b02d39ceee3a26"));
    }
}
