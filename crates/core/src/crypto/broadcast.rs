//! Broadcast encryption by a logical key hierarchy, whose whole state is public.
//!
//! Every node of a binary tree has a key. A station stands at a leaf, and holds the keys from there
//! to the root. Above a leaf that is revoked, each node with readers on both sides is a [`Fork`], and gets
//! a new key from its two branches. Any station can work up through the current forks, whichever it has missed.
//!
//! Node keys are hashed forward at each epoch, so a captured station opens no earlier message.

use alloc::boxed::Box;
use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use core::ops::Range;

use aes::Aes128;
use aes::cipher::{BlockDecrypt, BlockEncrypt, KeyInit};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::keys::Key;
use super::salts::{Leaf, Salt, Salts};
use super::seal::Cipher;
use super::stack::without_traces;
use crate::TAG_LEN;

const DEPTH: usize = 14;
const NEXT_EPOCH: &[u8] = b"next epoch";

/// The leaves of a tree.
pub const LEAVES: Leaf = 1 << DEPTH;

/// The root is 1, and the children of `n` are `2n` and `2n + 1`.
pub(super) type TreeNode = u16;

/// Every key of a tree, as the sender holds them.
pub struct KeyTree {
    secret: Key,
    pub(super) salts: Salts,
}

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

/// A node, and its key in an epoch.
pub(super) struct Subtree {
    node: TreeNode,
    epoch: u32,
    key: Key,
}

/// The new key of the node where two branches meet. The left one derives it, and the right one decrypts it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fork {
    /// The last in which a leaf under it changed hands.
    pub(super) epoch: u32,
    branches: [TreeNode; 2],
    /// Follows from who is under it. It alone keeps rivals apart in an epoch with no salt.
    readers: [u8; 2],
    wrapped: [u8; 16],
    /// Its epoch's. An announcement has each only once.
    #[serde(skip)]
    pub(super) salt: Option<Salt>,
}

impl Subtree {
    fn key_in(&self, epoch: u32) -> Key {
        let mut key = self.key.clone();
        key.advance(NEXT_EPOCH, epoch.strict_sub(self.epoch).into());
        key
    }
}

impl Fork {
    /// Joins two `branches` at `node`.
    pub(super) fn new(
        node: TreeNode,
        (epoch, salt): (u32, Option<Salt>),
        readers: [u8; 2],
        [left, right]: [Subtree; 2],
    ) -> (Fork, Subtree) {
        let mut fork = Fork {
            epoch,
            branches: [left.node, right.node],
            readers,
            salt,
            wrapped: [0; 16],
        };
        let seed = fork.seed(&left.key_in(epoch));
        fork.wrapped = wrap(&right.key_in(epoch), seed.short());
        let key = fork_key(seed.short());
        (fork, Subtree { node, epoch, key })
    }

    fn seed(&self, left: &Key) -> Key {
        salted(left.derive(b"fork").derive(&self.readers), self.salt)
    }
}

impl KeyTree {
    /// The tree that follows from `secret`.
    pub fn new(secret: &[u8; 32]) -> Self {
        KeyTree {
            secret: Key(*secret),
            salts: Salts::default(),
        }
    }

    /// The same tree, as the epoch with these `salts` has it.
    #[must_use]
    pub fn salted(self, salts: &Salts) -> Self {
        KeyTree {
            salts: salts.clone(),
            ..self
        }
    }

    /// The keys of `leaf`, which is below [`LEAVES`] and under these `forks`, for the messages of `epoch` and later.
    pub fn path_keys(&self, leaf: Leaf, forks: &[Fork], epoch: u32) -> PathKeys {
        let mut it = PathKeys {
            leaf,
            epoch: 0,
            keys: Box::new(path(leaf).map(|node| self.key(node, self.salts.of_leaf(leaf)))),
        };
        it.climb(forks, epoch);
        it
    }

    /// Encrypts the message of `epoch` for those who hold the key of one of the `subtrees`.
    pub(super) fn encrypt(
        &self,
        epoch: u32,
        subtrees: impl IntoIterator<Item = Subtree>,
        message: &[u8],
    ) -> Broadcast {
        // The messages are keys, so a key that follows from one is as fresh as it is.
        let seed = self.secret.derive(b"body").derive(message);
        let entry = |it: Subtree| (it.node, wrap(&it.key_in(epoch), seed.short()));
        let mut body = [message, &[0; TAG_LEN]].concat();
        body_cipher(seed.short()).seal(epoch.into(), &mut body);
        Broadcast {
            header: subtrees.into_iter().map(entry).collect(),
            body,
        }
    }

    /// `node` with the key that it has until it is a fork. Only the leaves with the salt of its first hold that.
    pub(super) fn subtree(&self, node: TreeNode) -> Subtree {
        let salt = self.salts.of_leaf(leaves_under(node).start as Leaf);
        let (epoch, key) = (0, self.key(node, salt));
        Subtree { node, epoch, key }
    }

    fn key(&self, node: TreeNode, salt: Option<Salt>) -> Key {
        // The salt goes in first, so that whoever holds a node's plain key cannot work out a salted one.
        salted(self.secret.derive(b"nodes"), salt).derive(&node.to_le_bytes())
    }
}

fn salted(key: Key, salt: Option<Salt>) -> Key {
    match salt {
        Some(salt) => key.derive(b"salt").derive(&salt),
        None => key,
    }
}

impl PathKeys {
    /// Moves forward to `epoch`, unless that is past, and erases what came before.
    pub fn advance_to(&mut self, epoch: u32) {
        let steps = epoch.saturating_sub(self.epoch);
        (self.keys.iter_mut()).for_each(|key| key.advance(NEXT_EPOCH, steps.into()));
        self.epoch += steps;
    }

    /// Takes the key of each of the `forks` above it that it has not passed, and goes on to `epoch`.
    pub(super) fn climb(&mut self, forks: &[Fork], epoch: u32) {
        let own = path(self.leaf);
        for fork in forks {
            let side = fork.branches.iter().position(|it| own.contains(it));
            let Some(side) = side.filter(|_| (self.epoch..=epoch).contains(&fork.epoch)) else {
                continue;
            };
            self.advance_to(fork.epoch);
            let (branch, other) = (fork.branches[side], fork.branches[1 - side]);
            let below = &self.keys[branch.ilog2() as usize];
            let key = match side {
                0 => fork_key(fork.seed(below).short()),
                _ => fork_key(&unwrap(below, &fork.wrapped)),
            };
            let node = (1..=DEPTH)
                .map(|up| other >> up)
                .find(|it| own.contains(it));
            self.keys[node.map_or(0, u16::ilog2) as usize] = key;
        }
        self.advance_to(epoch);
    }

    /// The message, if it is for this leaf and for the epoch that the keys are at.
    pub(super) fn decrypt(&self, broadcast: &Broadcast) -> Option<Zeroizing<Vec<u8>>> {
        let mut own = path(self.leaf).into_iter().zip(self.keys.iter());
        let seed = own.find_map(|(node, key)| {
            let (_, wrapped) = broadcast.header.iter().find(|it| it.0 == node)?;
            Some(unwrap(key, wrapped))
        })?;
        let mut body = Zeroizing::new(broadcast.body.clone());
        let len = (body_cipher(&seed).open(self.epoch.into(), &mut body)?).len();
        body.truncate(len);
        Some(body)
    }
}

/// A node's own key only feeds the hash, which moves it forward too.
fn wrapper(node: &Key) -> Aes128 {
    Aes128::new(node.derive(b"wrap").short().into())
}

fn wrap(node: &Key, seed: &[u8; 16]) -> [u8; 16] {
    let mut block = (*seed).into();
    wrapper(node).encrypt_block(&mut block);
    block.into()
}

fn unwrap(node: &Key, wrapped: &[u8; 16]) -> Zeroizing<[u8; 16]> {
    let mut seed = Zeroizing::new(*wrapped);
    without_traces(|| wrapper(node).decrypt_block((&mut *seed).into()));
    seed
}

fn fork_key(seed: &[u8; 16]) -> Key {
    without_traces(|| Key(blake3::derive_key("quiet-mesh fork", seed)))
}

fn body_cipher(seed: &[u8; 16]) -> Cipher {
    Cipher::new(&Key(blake3::derive_key("quiet-mesh broadcast body", seed)))
}

/// From the root down to `leaf`.
fn path(leaf: Leaf) -> [TreeNode; DEPTH + 1] {
    core::array::from_fn(|level| (LEAVES | leaf) >> (DEPTH - level))
}

pub(super) fn leaves_under(node: TreeNode) -> Range<usize> {
    let height = DEPTH - node.ilog2() as usize;
    let first = usize::from((node << height) - LEAVES);
    first..first + (1 << height)
}

/// For each reader, the largest subtree around it that has no other leaf which is `barred`.
pub(super) fn cover(readers: &[Leaf], barred: &[Leaf]) -> BTreeSet<TreeNode> {
    let known: BTreeSet<_> = barred.iter().flat_map(|&leaf| path(leaf)).collect();
    let is_free = |node: &TreeNode| *node >= LEAVES || !known.contains(node);
    let subtree = |&leaf| path(leaf).into_iter().find(is_free);
    readers.iter().filter_map(subtree).collect()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::{Readers, Role};

    const MESSAGE: &[u8] = b"the next epoch's keys";
    const EPOCHS: u32 = 12;

    /// Whether `top` follows from the pooled keys of `thieves`, and from all `forks` that were ever sent.
    /// They try each key on each fork, whichever node it came from, and are told which results are `real` keys.
    fn gives_away(
        top: &Subtree,
        thieves: &[&PathKeys],
        forks: &[Fork],
        real: &BTreeSet<[u8; 32]>,
    ) -> bool {
        let mut pool = BTreeSet::new();
        for epoch in 1..=EPOCHS + 1 {
            pool = BTreeSet::from_iter(pool.iter().map(|&it| Key(it).derive(NEXT_EPOCH).0));
            let stolen = thieves.iter().filter(|it| it.epoch == epoch);
            pool.extend(stolen.flat_map(|it| it.keys.iter().map(|it| it.0)));
            for fork in forks.iter().filter(|it| it.epoch == epoch) {
                let both = |it: &Key| [*fork.seed(it).short(), *unwrap(it, &fork.wrapped)];
                let seeds = pool.iter().flat_map(|&it| both(&Key(it)));
                let found = Vec::from_iter(seeds.map(|it| fork_key(&it).0));
                pool.extend(found.into_iter().filter(|it| real.contains(it)));
            }
        }
        pool.contains(&top.key_in(EPOCHS + 1).0)
    }

    /// Two copies of the operator's folder of release 0.15.0 gave one leaf twice, with no salt.
    #[test]
    #[should_panic(expected = "the loser reads it")]
    fn known_issue_a_void_folder_of_an_earlier_release_opens_nothing() {
        let tree = KeyTree::new(&[1; 32]);
        let [winner, loser] = [(); 2].map(|()| tree.path_keys(5, &[], 1));
        let broadcast = tree.encrypt(1, [tree.subtree(LEAVES | 5)], MESSAGE);
        assert!(winner.decrypt(&broadcast).is_some());
        assert!(loser.decrypt(&broadcast).is_none(), "the loser reads it");
    }

    #[test]
    fn readers_follow_whatever_they_miss_and_all_the_others_together_learn_no_key() {
        for seed in 0..12 {
            let (tree, mut rng) = (
                KeyTree::new(&[seed; 32]),
                StdRng::seed_from_u64(seed.into()),
            );
            let (mut readers, mut sent, mut real) =
                (Readers::default(), Vec::new(), BTreeSet::new());
            // Each piece of hardware, with every state that its keys have had.
            let (mut roles, mut hardware) = (Vec::new(), Vec::<(Role, Vec<PathKeys>)>::new());
            for epoch in 0..=EPOCHS {
                for (role, (own, _)) in roles.iter_mut().zip(&hardware) {
                    if rng.random_bool(0.08) {
                        *role = if role == own { Role::Retired } else { *own };
                    }
                }
                for role in [Role::Rover, Role::Relay] {
                    roles.extend(vec![
                        role;
                        rng.random_range(0..if epoch == 0 { 20 } else { 2 })
                    ]);
                }
                readers.lease(epoch, &roles);
                for (leaf, &role) in (0..).zip(&roles).skip(hardware.len()) {
                    let keys = tree.path_keys(leaf, &readers.forks(&tree, role), epoch + 1);
                    hardware.push((role, vec![keys]));
                }
                for role in [Role::Rover, Role::Relay] {
                    let (mut forks, Some(top)) = readers.join(&tree, role) else {
                        continue;
                    };
                    for leaf in (0..).zip(&roles).filter(|it| *it.1 == role) {
                        real.extend(
                            tree.path_keys(leaf.0, &forks, epoch)
                                .keys
                                .iter()
                                .map(|it| it.0),
                        );
                    }
                    forks.retain(|it| it.epoch > 0);
                    sent.extend(forks.iter().filter(|it| it.epoch == epoch).cloned());
                    let keys_of = |are_in| {
                        let some = hardware
                            .iter()
                            .zip(&roles)
                            .filter(|it| (*it.1 == role) == are_in);
                        Vec::from_iter(some.flat_map(|it| &it.0.1))
                    };
                    assert!(!gives_away(&top, &keys_of(false), &sent, &real));
                    assert!(gives_away(&top, &keys_of(true)[..1], &sent, &real));

                    let broadcast = tree.encrypt(epoch, [top], MESSAGE);
                    for ((_, states), _) in
                        hardware.iter_mut().zip(&roles).filter(|it| *it.1 == role)
                    {
                        let mut keys = states.last().unwrap().clone();
                        if keys.epoch <= epoch {
                            keys.climb(&forks, epoch);
                            assert_eq!(*keys.decrypt(&broadcast).unwrap(), MESSAGE);
                        }
                        keys.advance_to(epoch + 1);
                        states.extend(rng.random_bool(0.4).then(|| keys.clone()));
                        // Keys that have moved on open no earlier message.
                        keys.epoch = epoch;
                        keys.climb(&forks, epoch);
                        assert_eq!(keys.decrypt(&broadcast), None);
                    }
                }
            }
        }
    }
}
