//! Broadcast encryption by the complete subtree method of Naor, Naor and Lotspiech.
//!
//! Every node of a binary tree has a key. A station stands at a leaf, and holds the keys from there
//! to the root. A message's key is encrypted for the largest subtrees that have no revoked leaf.
//!
//! Node keys are hashed forward at each epoch, so a captured station opens no earlier message.

use alloc::boxed::Box;
use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use aes::Aes128;
use aes::cipher::{BlockDecrypt, BlockEncrypt, KeyInit};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::keys::{Key, without_traces};
use super::seal::Cipher;
use crate::TAG_LEN;

/// A place in the tree. Each piece of hardware gets its own, and none is given twice.
pub type Leaf = u16;

const DEPTH: usize = 14;
const NEXT_EPOCH: &[u8] = b"next epoch";

/// The leaves of a tree.
pub const LEAVES: Leaf = 1 << DEPTH;

/// The root is 1, and the children of `n` are `2n` and `2n + 1`.
type TreeNode = u16;

/// Every key of a tree, as the sender holds them.
pub struct KeyTree(Key);

/// One station's keys, from its leaf to the root.
#[derive(Clone, Serialize, Deserialize)]
pub struct PathKeys {
    leaf: Leaf,
    /// The earliest epoch whose message they open.
    epoch: u32,
    keys: Box<[Key; DEPTH + 1]>,
}

/// A message for some leaves of a tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Broadcast {
    /// The body's key, under the key of each subtree of the cover.
    header: Vec<(TreeNode, [u8; 16])>,
    body: Vec<u8>,
}

impl KeyTree {
    /// The tree that follows from `secret`.
    pub fn new(secret: &[u8; 32]) -> Self {
        KeyTree(Key(*secret))
    }

    /// The keys of `leaf`, which is below [`LEAVES`], for the messages of `epoch` and later.
    pub fn path_keys(&self, leaf: Leaf, epoch: u32) -> PathKeys {
        let keys = Box::new(path(leaf).map(|node| self.key(node, epoch)));
        PathKeys { leaf, epoch, keys }
    }

    /// Encrypts the message of `epoch` so that all `readers` can open it, and none of the `revoked`.
    /// Any other leaf may or may not.
    pub fn encrypt(
        &self,
        epoch: u32,
        readers: &[Leaf],
        revoked: &[Leaf],
        message: &[u8],
    ) -> Broadcast {
        // The messages are keys, so a key that follows from one is as fresh as it is.
        let seed = self.0.derive(b"body").derive(message);
        let wrap = |node| {
            let mut block = (*seed.short()).into();
            wrapper(&self.key(node, epoch)).encrypt_block(&mut block);
            (node, block.into())
        };
        let mut body = [message, &[0; TAG_LEN]].concat();
        body_cipher(seed.short()).seal(epoch.into(), &mut body);
        Broadcast {
            header: cover(readers, revoked).into_iter().map(wrap).collect(),
            body,
        }
    }

    fn key(&self, node: TreeNode, epoch: u32) -> Key {
        let mut key = self.0.derive(b"nodes").derive(&node.to_le_bytes());
        key.advance(NEXT_EPOCH, epoch.into());
        key
    }
}

impl PathKeys {
    /// The earliest epoch whose message they open.
    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// Moves forward to `epoch`, unless that is past, and erases what came before.
    pub fn advance_to(&mut self, epoch: u32) {
        let steps = epoch.saturating_sub(self.epoch);
        (self.keys.iter_mut()).for_each(|key| key.advance(NEXT_EPOCH, steps.into()));
        self.epoch += steps;
    }

    /// The message, if it is for this leaf and for the epoch that the keys are at.
    pub fn decrypt(&self, broadcast: &Broadcast) -> Option<Zeroizing<Vec<u8>>> {
        let mut own = path(self.leaf).into_iter().zip(self.keys.iter());
        let (key, wrapped) = own.find_map(|(node, key)| {
            let (_, wrapped) = broadcast.header.iter().find(|it| it.0 == node)?;
            Some((key, *wrapped))
        })?;
        let mut seed = wrapped.into();
        without_traces(|| wrapper(key).decrypt_block(&mut seed));
        let mut body = Zeroizing::new(broadcast.body.clone());
        let len = (body_cipher(&seed.into()).open(self.epoch.into(), &mut body)?).len();
        body.truncate(len);
        Some(body)
    }
}

/// A node's own key only feeds the hash, which moves it forward too.
fn wrapper(node: &Key) -> Aes128 {
    Aes128::new(node.derive(b"wrap").short().into())
}

fn body_cipher(seed: &[u8; 16]) -> Cipher {
    Cipher::new(&Key(blake3::derive_key("quiet-mesh broadcast body", seed)))
}

/// From the root down to `leaf`.
fn path(leaf: Leaf) -> [TreeNode; DEPTH + 1] {
    core::array::from_fn(|level| (LEAVES | leaf) >> (DEPTH - level))
}

/// For each reader, the largest subtree around it that has no revoked leaf.
fn cover(readers: &[Leaf], revoked: &[Leaf]) -> BTreeSet<TreeNode> {
    let known: BTreeSet<_> = revoked.iter().flat_map(|&leaf| path(leaf)).collect();
    let subtree = |&leaf| path(leaf).into_iter().find(|node| !known.contains(node));
    readers.iter().filter_map(subtree).collect()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const MESSAGE: &[u8] = b"the next epoch's keys";

    fn opens(keys: &PathKeys, broadcast: &Broadcast) -> bool {
        keys.decrypt(broadcast).is_some_and(|it| *it == MESSAGE)
    }

    #[test]
    fn every_reader_opens_the_message_and_no_revoked_key_is_used() {
        let (tree, mut rng) = (KeyTree::new(&[1; 32]), StdRng::seed_from_u64(1));
        for (leaves, share) in [(1, 0.0), (2, 0.5), (300, 0.0), (300, 0.05), (300, 0.9)] {
            let all = (0..leaves).chain([LEAVES - 1]);
            let (revoked, readers): (Vec<_>, Vec<_>) = all.partition(|_| rng.random_bool(share));
            let broadcast = tree.encrypt(3, &readers, &revoked, MESSAGE);
            for &leaf in &readers {
                assert!(opens(&tree.path_keys(leaf, 3), &broadcast));
            }
            // So the revoked learn nothing even if they pool their keys.
            let pooled: BTreeSet<_> = revoked.iter().flat_map(|&leaf| path(leaf)).collect();
            assert!(broadcast.header.iter().all(|it| !pooled.contains(&it.0)));
            for &leaf in &revoked {
                assert!(!opens(&tree.path_keys(leaf, 3), &broadcast));
            }
        }
    }

    #[test]
    fn one_revoked_leaf_costs_a_subtree_for_each_level_in_use() {
        let readers: Vec<_> = (1..1024).collect();
        assert_eq!(cover(&readers, &[0]).len(), 10);
        assert_eq!(cover(&readers, &[]).len(), 1);
    }

    #[test]
    fn keys_that_have_moved_on_open_no_earlier_message() {
        let tree = KeyTree::new(&[1; 32]);
        let [second, fifth] = [2, 5].map(|epoch| tree.encrypt(epoch, &[7], &[], MESSAGE));
        let mut keys = tree.path_keys(7, 1);
        keys.advance_to(2);
        assert!(opens(&keys, &second));
        keys.advance_to(5);
        assert!(opens(&keys, &fifth));
        keys.epoch = 2;
        assert!(!opens(&keys, &second));
    }
}
