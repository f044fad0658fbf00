//! An epoch as it travels over the air: signed by the operator, with keys that only its stations
//! can read.

use anyhow::{Context, Result, bail, ensure};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use quiet_mesh_core::{
    Broadcast, Class, Field, KeyTree, Keys, Leaf, MAX_ANNOUNCEMENT_LEN, PathKeys, Role, Run, Serial,
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::Roster;
use super::taken_back::TakenBack;
use super::terrain::{Terrain, TerrainPatch};

/// The version of an announcement's layout, which includes those of [`Class`] and [`Terrain`].
const LAYOUT: u8 = 4;

/// That of 0.2.0 and 0.3.0, which ends before [`Announcement::taken_back`].
const LAYOUT_OF_0_3: u8 = 2;

/// That of 0.4.0, which ends before [`Announcement::kept_fields`].
const LAYOUT_OF_0_4: u8 = 3;

/// The secret from which the operator's signature and every station's [`Recipient`] follow.
pub(super) struct OperatorKey(pub Zeroizing<[u8; 32]>);

/// What one station needs to check, open and pass on announcements.
#[derive(Serialize, Deserialize)]
pub(super) struct Recipient {
    operator: [u8; 32],
    pub courier_key: [u8; 32],
    path: PathKeys,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Announcement {
    epoch: u32,
    issued_ms: u64,
    pub first_run: Run,
    season: u32,
    shift_ns: i64,
    pub key_id: String,
    class: Class,
    algorithms: Vec<String>,
    /// Each role and epoch of joining, with the number of ids in a row that have them.
    stations: Vec<((Role, u32), usize)>,
    old_quorums: Vec<(u32, usize)>,
    terrain_id: [u8; 8],
    terrain_patch: Option<TerrainPatch>,
    secrets: Broadcast,
    /// None if no epoch ever was.
    taken_back: Option<Vec<TakenBack>>,
    plain_fields: Vec<String>,
    kept_fields: Vec<Field>,
    supersedes_oldest: bool,
    #[serde(skip)]
    had_short_runs: bool,
}

/// The encrypted part of an announcement.
pub(super) struct EpochSecrets {
    pub keys: Keys,
    /// On apertures.
    pub ground_secret: Option<[u8; 32]>,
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

    /// The signed announcement of `roster`'s epoch, with its `secrets`.
    pub fn announce(
        &self,
        roster: &Roster,
        terrain: &Terrain,
        key_id: &str,
        secrets: &EpochSecrets,
    ) -> Result<Vec<u8>> {
        let revoked = roster.revoked_leaves();
        let active = roster.ids().filter(|&id| roster.role(id) != Role::Retired);
        let readers: Vec<_> = active.map(|id| roster.leaf(id)).collect();
        let station = |id| {
            (
                roster.role(id),
                roster.joined.get(&id).copied().unwrap_or(0),
            )
        };
        let stations: Vec<_> = roster.ids().map(station).collect();
        let rows = stations.chunk_by(|a, b| a == b);
        let announcement = Announcement {
            epoch: roster.epoch,
            first_run: roster.first_run,
            key_id: key_id.to_owned(),
            class: roster.class.clone(),
            algorithms: roster.algorithms.clone(),
            stations: rows.map(|row| (row[0], row.len())).collect(),
            issued_ms: roster.issued_ms,
            season: roster.season,
            shift_ns: roster.shift_ns,
            old_quorums: roster.old_quorums.clone(),
            terrain_id: terrain.id(),
            terrain_patch: roster.moved.as_ref().map(|moved| terrain.patch(moved)),
            secrets: (self.tree()).encrypt(
                roster.epoch,
                &readers,
                &revoked,
                &secrets.keys.to_message(secrets.ground_secret.as_ref()),
            ),
            taken_back: roster.has_taken_back.then(|| roster.taken_back.clone()),
            plain_fields: roster.plain_fields.clone(),
            kept_fields: roster.kept_fields.clone(),
            supersedes_oldest: roster.supersedes_oldest,
            had_short_runs: false,
        };
        let mut bytes = postcard::to_extend(&announcement, vec![LAYOUT])?;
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
        Ok(match signed {
            [LAYOUT, content @ ..] => postcard::from_bytes(content)?,
            [LAYOUT_OF_0_4, content @ ..] => postcard::from_bytes(&[content, &[0; 2]].concat())?,
            [LAYOUT_OF_0_3, content @ ..] => {
                let mut released: Announcement =
                    postcard::from_bytes(&[content, &[0; 4]].concat())?;
                super::released_period::keep_alone(&mut released.class);
                released.had_short_runs = true;
                released
            }
            _ => bail!("another release of this program made it"),
        })
    }

    /// Whether its keys have not moved past the announced epoch.
    pub fn reaches(&self, announcement: &Announcement) -> bool {
        self.path.epoch() <= announcement.epoch
    }

    /// The announced secrets, unless this station is shut out. It can never open them again.
    pub fn open(&mut self, announcement: &Announcement) -> Option<EpochSecrets> {
        self.path.advance_to(announcement.epoch);
        let bytes = self.path.decrypt(&announcement.secrets);
        self.path.advance_to(announcement.epoch + 1);
        let (keys, ground_secret) = Keys::from_message(&bytes?)?;
        Some(EpochSecrets {
            keys,
            ground_secret,
        })
    }
}

impl Announcement {
    pub fn serial(&self) -> Serial {
        super::roster::serial(self.epoch, self.issued_ms)
    }

    /// The announced roster of the fleet that has the `earlier` one, less its terrain.
    pub fn roster(&self, earlier: &Roster) -> Roster {
        let stations =
            || (self.stations.iter()).flat_map(|&(it, count)| std::iter::repeat_n(it, count));
        let roles: Vec<_> = stations().map(|(role, _)| role).collect();
        let joined = (0..).zip(stations().map(|(_, joined)| joined));
        let mut roster = Roster::new(self.class.clone(), &roles, self.algorithms.clone());
        roster.fleet_id.clone_from(&earlier.fleet_id);
        roster.lineage.clone_from(&earlier.lineage);
        (roster.epoch, roster.issued_ms) = (self.epoch, self.issued_ms);
        (roster.first_run, roster.shift_ns) = (self.first_run, self.shift_ns);
        (roster.season, roster.old_quorums) = (self.season, self.old_quorums.clone());
        roster.plain_fields.clone_from(&self.plain_fields);
        roster.kept_fields.clone_from(&self.kept_fields);
        roster.supersedes_oldest = self.supersedes_oldest;
        roster.had_short_runs = self.had_short_runs;
        roster.has_taken_back = self.taken_back.is_some();
        roster.taken_back = self.taken_back.clone().unwrap_or_default();
        roster.joined = joined.filter(|&(_, epoch)| epoch > 0).collect();
        roster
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
        let secrets = EpochSecrets {
            keys: Keys::new(&[1; 32], 5).unfenced(),
            ground_secret: Some([2; 32]),
        };
        let bytes = OperatorKey([3; 32].into()).announce(
            &roster,
            &Terrain::of(&roster, None),
            "id",
            &secrets,
        );
        let digest = blake3::hash(&bytes.unwrap()).to_hex();
        assert_eq!((LAYOUT, &digest[..16]), (4, "8b809e132cabd24f"));

        let [relays, parked, period, sweep, colours, roll_len, crossing] = [1, 2, 3, 4, 5, 6, 7];
        let shape = quiet_mesh_core::FenceShape {
            relays,
            parked,
            period,
            sweep,
            crossing,
            colours,
            roll_len,
            spares: 8,
            listener_spares: 9,
        };
        assert_eq!(postcard::to_stdvec(&shape).unwrap(), [1, 2, 3, 4, 5, 6]);
    }
}
