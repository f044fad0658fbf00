//! The ratchet at an announced epoch's first run, for a station that a wrong clock has made erase its own.

use std::fs;
use std::path::Path;

use quiet_mesh_core::Ratchet;
use zeroize::Zeroizing;

use super::Roster;
use super::announcement::OperatorKey;
use super::key_file::secret_bytes;

/// Beside the announcement, in the operator's folder. It is secret.
pub(super) const FILE: &str = "ratchet";

pub(super) fn content(
    operator: &OperatorKey,
    roster: &Roster,
    announcement: &[u8],
) -> Zeroizing<Vec<u8>> {
    let mut ratchet = Ratchet::new(&operator.0);
    ratchet.advance_to(roster.run_times().ns_of(roster.not_before));
    secret_bytes(&(blake3::hash(announcement).as_bytes(), ratchet))
}

/// The one that belongs to the `announcement` in `file`, if it lies beside that.
pub fn ratchet_beside(file: &Path, announcement: &[u8]) -> Option<Ratchet> {
    let bytes = Zeroizing::new(fs::read(file.with_file_name(FILE)).ok()?);
    let (digest, ratchet): ([u8; 32], _) = postcard::from_bytes(&bytes).ok()?;
    (blake3::hash(announcement) == digest).then_some(ratchet)
}
