//! A station's current keys, as two checksummed copies that are overwritten one after the other.
//!
//! A power cut tears at most one copy. Unlike a rename, this leaves no old key in a freed block,
//! and works on a full disk.

use quiet_mesh_core::Keys;
use zeroize::Zeroizing;

/// Each copy has a disk page to itself.
const COPY_LEN: usize = 4096;
const CONTENT_LEN: usize = 128;

/// The whole file for `keys`. They open only beside the identity whose digest is `binding`.
pub(crate) fn image(keys: &Keys, binding: &[u8; 32]) -> Zeroizing<Vec<u8>> {
    let mut image = Zeroizing::new(vec![0; 2 * COPY_LEN]);
    let (content, rest) = image.split_at_mut(CONTENT_LEN);
    postcard::to_slice(keys, content).expect("two keys and a run");
    rest[..blake3::OUT_LEN].copy_from_slice(blake3::keyed_hash(binding, content).as_bytes());
    image.copy_within(..COPY_LEN, COPY_LEN);
    image
}
