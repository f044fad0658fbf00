//! An epoch as it travels over the air: signed by the operator, with keys that only its stations
//! can read.

use anyhow::{Result, ensure};
use ed25519_dalek::{Signer, SigningKey};
use quiet_mesh_core::reports::{CampKey, ReportKey};
use quiet_mesh_core::{
    ANNOUNCEMENT_LAYOUT as LAYOUT, Charter, Class, Enclosure, Fork, KeyTree, Keys,
    MAX_ANNOUNCEMENT_LEN, Recipient, Secrets, Stated, StationId, Terrain, Trailer,
};
use quiet_mesh_upgrade::{convert_announcement, state_timetable};
use serde::Deserialize;
use zeroize::Zeroizing;

use super::Roster;
use super::ledger::Ledger;

/// The secret from which the operator's signature and every station's [`Recipient`] follow.
pub(super) struct OperatorKey(pub Zeroizing<[u8; 32]>);

pub(super) struct Announcement {
    /// Less its fleet's id, its lineage and its terrain.
    roster: Roster,
    pub enclosure: Enclosure,
}

/// The error of an announcement whose signature does not hold.
#[derive(Debug, thiserror::Error)]
#[error("it is damaged, or was not signed with the operator key of this station's epoch")]
pub struct NotSigned;

impl OperatorKey {
    /// What station `id` of `roster` is given, which is under these `forks`.
    pub fn recipient(&self, roster: &Roster, id: StationId, forks: &[Fork]) -> Recipient {
        Recipient {
            operator: self.signing_key().verifying_key().to_bytes(),
            courier_key: self.derive("quiet-mesh relay"),
            path: (self.tree(roster)).path_keys(roster.leaf(id), forks, roster.epoch + 1),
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
        let readers = roster.readers();
        let secrets = Secrets::new(
            &self.tree(roster),
            roster.epoch,
            &readers,
            keys,
            ground_secret,
        );
        let enclosure = Enclosure {
            key_id: key_id.into(),
            terrain_id: terrain.id(),
            terrain_patch: roster
                .ledger
                .moved
                .as_ref()
                .map(|moved| terrain.patch(moved)),
            secrets,
        };
        let content = (roster.charter(), enclosure, roster.trailer());
        let mut bytes = postcard::to_extend(&content, vec![LAYOUT])?;
        bytes.extend(self.signing_key().sign(&bytes).to_bytes());
        ensure!(
            bytes.len() <= MAX_ANNOUNCEMENT_LEN,
            "so many stations are retired or moved that the announcement takes {} bytes, and the air carries {MAX_ANNOUNCEMENT_LEN}: carry this epoch by hand",
            bytes.len()
        );
        Ok(bytes)
    }

    /// Base camp's secret. So it lasts until an epoch is carried by hand.
    pub fn camp_key(&self) -> Zeroizing<[u8; 32]> {
        self.derive("quiet-mesh base camp's key").into()
    }

    /// That of station `id`, if it is a rover of a fleet that has them. Reports may come only with a later change.
    pub fn report_key(&self, roster: &Roster, id: StationId) -> Option<ReportKey> {
        let has_one = roster.has_report_keys && roster.role(id) == quiet_mesh_core::Role::Rover;
        Some(
            CampKey::from_bytes(&*self.camp_key())
                .filter(|_| has_one)?
                .key_of(id),
        )
    }

    /// What the rovers of a fleet with this `class` seal their reports to.
    pub fn camp_for(&self, class: &Class) -> Option<[u8; 32]> {
        let key = CampKey::from_bytes(&*self.camp_key()).filter(|_| class.reports > 0);
        key.map(|it| it.public())
    }

    fn signing_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.derive("quiet-mesh operator's signature"))
    }

    pub fn tree(&self, roster: &Roster) -> KeyTree {
        KeyTree::new(&self.derive("quiet-mesh rovers' tree")).salted(&roster.salts)
    }

    fn derive(&self, context: &str) -> [u8; 32] {
        blake3::derive_key(context, &*self.0)
    }
}

impl Roster {
    pub(super) fn charter(&self) -> Charter {
        let stations = Vec::from_iter(self.ids().map(|id| (self.role(id), self.membership(id))));
        let rows = stations.chunk_by(|a, b| a == b);
        Charter {
            epoch: self.epoch,
            issued_ms: self.issued_ms,
            not_before: self.not_before,
            shift_ns: self.shift_ns,
            offset_ns: self.offset_ns,
            season: self.season,
            floor: self.floor,
            class: self.class.clone(),
            algorithms: self.algorithms.clone(),
            plain_fields: self.plain_fields.clone(),
            kept_fields: self.kept_fields.clone(),
            has_unknown_past: self.has_unknown_past,
            stations: rows.map(|row| (row[0].clone(), row.len())).collect(),
            fixed: self.fixed_memberships(),
        }
    }

    pub(super) fn trailer(&self) -> Trailer {
        Trailer {
            ancestors: self.ancestors.clone(),
            renamed: self.renamed.clone(),
            rest: self.rest,
            ledger: self.ledger.to_bytes(),
            is_theft: self.is_theft,
            table_history: self.table_history.clone(),
            has_checked_rows: self.has_checked_rows,
            timetable: Stated::to_bytes(self.class.stated),
            is_forced: self.is_forced,
            reports: self.class.reports,
            camp: self.camp,
            last_run: self.last_run,
            salts: self.salts.clone(),
            rests: self.rests.clone(),
        }
    }

    fn of_charter(it: Charter, trailer: Trailer) -> Roster {
        let (roles, memberships): (Vec<_>, Vec<_>) = it.ids().cloned().unzip();
        let joined = (0..).zip(memberships.iter().map(|it| it.since));
        let gaps = (0..).zip(memberships.iter().map(|it| it.gap));
        Roster {
            epoch: it.epoch,
            issued_ms: it.issued_ms,
            not_before: it.not_before,
            shift_ns: it.shift_ns,
            offset_ns: it.offset_ns,
            season: it.season,
            floor: it.floor,
            plain_fields: it.plain_fields,
            kept_fields: it.kept_fields,
            has_unknown_past: it.has_unknown_past,
            ancestors: trailer.ancestors,
            renamed: trailer.renamed,
            rest: trailer.rest,
            ledger: Ledger::from_bytes(&trailer.ledger),
            is_theft: trailer.is_theft,
            table_history: trailer.table_history,
            has_checked_rows: trailer.has_checked_rows,
            is_forced: trailer.is_forced,
            camp: trailer.camp,
            last_run: trailer.last_run,
            salts: trailer.salts,
            rests: trailer.rests,
            joined: joined.filter(|it| it.1 > 0).collect(),
            gaps: gaps.filter(|it| !it.1.is_empty()).collect(),
            ..Roster::new(it.class, &roles, it.algorithms)
        }
    }
}

impl Announcement {
    /// Reads `bytes`, and nothing of them before the operator's signature is checked.
    pub fn read(bytes: &[u8], operator: &[u8; 32]) -> Result<Self> {
        let signed = Recipient::verify_under(operator, bytes).ok_or(NotSigned)?;
        if let Some((mut charter, enclosure, trailer)) = Enclosure::read(signed) {
            state_timetable(&mut charter.class);
            let roster = Roster::of_charter(charter, trailer);
            return Ok(Announcement { roster, enclosure });
        }
        let (roster, (key_id, terrain_id, terrain_patch, keys)) = convert_announcement(signed)?;
        Ok(Announcement {
            roster: Roster::deserialize(roster)?,
            enclosure: Enclosure {
                key_id,
                terrain_id,
                terrain_patch,
                secrets: keys.into(),
            },
        })
    }

    /// The announced roster of the fleet that has the `earlier` one, less its terrain.
    pub fn roster(&self, earlier: &Roster) -> Roster {
        Roster {
            fleet_id: earlier.fleet_id.clone(),
            lineage: earlier.lineage.clone(),
            has_ratchet: earlier.has_ratchet,
            has_report_keys: earlier.has_report_keys,
            ..self.roster.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use quiet_mesh_core::Role;

    use super::*;

    #[test]
    fn a_change_of_the_bytes_needs_a_new_layout() {
        let roles = [Role::Rover, Role::Retired, Role::Rover, Role::Relay];
        let mut roster = Roster::new(Class::new(4, 3, 1, 2), &roles, vec!["census".into()]);
        (roster.epoch, roster.not_before, roster.class.input_bits) = (5, 6, 7);
        let bytes = OperatorKey([3; 32].into()).announce(
            &roster,
            &roster.terrain(None),
            "id",
            (&Keys::new(&[1; 32], 5).unfenced(), Some(&[2; 32])),
        );
        let digest = blake3::hash(&bytes.unwrap()).to_hex();
        assert_eq!((LAYOUT, &digest[..16]), (8, "d035bcfdba1086d1"));
    }
}
