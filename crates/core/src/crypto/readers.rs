//! Who holds each leaf of the key tree, and since when. The [`Fork`]s follow from that alone, so two
//! announcements share all but those above a leaf that has changed hands.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::broadcast::{Fork, LEAVES, Subtree, TreeNode, cover, leaves_under};
use crate::{KeyTree, Leaf, Role, Salts, Square};

/// The operator's record of a key tree. It holds no secret. A station replaces its keys as the forks
/// change, so each epoch's record must follow from that of the last one made, even if that is taken back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readers {
    /// The leaves after these have never been given out.
    leases: Vec<Row>,
    /// The squares that some relay may lack.
    pub grants: Vec<Grant>,
}

/// The hardware at one leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Lease {
    /// What it is while it is let in. `Retired` if this record has never let it in.
    role: Role,
    /// The epoch that gave it the leaf, and the last that shut it out or let it back in.
    given: u32,
    changed: Option<u32>,
    is_in: bool,
}

/// So many leaves in a row with one lease. It is a tuple, since the history repeats it for every epoch.
type Row = (usize, Role, u32, Option<u32>, bool);

/// Whom an epoch gave the key of a square.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// That square.
    pub square: Square,
    /// That epoch.
    pub epoch: u32,
    pub(super) nodes: BTreeSet<TreeNode>,
}

impl Grant {
    /// Whether hardware that has none of these `roles` any more could open it.
    pub fn is_open_to_the_retired(&self, roles: &[Role]) -> bool {
        let mut leaves = self.nodes.iter().copied().flat_map(leaves_under);
        leaves.any(|it| roles.get(it) == Some(&Role::Retired))
    }
}

impl Readers {
    /// Gives the leaves these `roles` from `epoch` on. That is 0 if every station is handed its keys.
    pub fn lease(&mut self, epoch: u32, roles: &[Role]) {
        let before = self.by_leaf();
        assert!(before.len() <= roles.len(), "no leaf is taken back");
        let lease = |(leaf, &role): (usize, &Role)| {
            let is_in = role != Role::Retired;
            let new = Lease {
                role,
                given: epoch,
                changed: None,
                is_in,
            };
            let mut it = *before.get(leaf).unwrap_or(&new);
            if it.is_in != is_in {
                (it.is_in, it.changed) = (is_in, Some(epoch));
            }
            if is_in {
                assert!(
                    [role, Role::Retired].contains(&it.role),
                    "a leaf keeps its role"
                );
                it.role = role;
            }
            it
        };
        let leases = Vec::from_iter(roles.iter().enumerate().map(lease));
        let rows = leases.chunk_by(|a, b| a == b);
        let row = |count, it: Lease| (count, it.role, it.given, it.changed, it.is_in);
        self.leases = rows.map(|it| row(it.len(), it[0])).collect();
    }

    /// Whether a leaf has changed hands since the `earlier` record.
    pub fn differ_from(&self, earlier: &Readers) -> bool {
        self.leases != earlier.leases
    }

    /// Gives `square` to the relays at the leaves that are `lacking` it, and to none but its `holders`.
    pub fn grant(
        &mut self,
        (epoch, salts): (u32, &Salts),
        square: Square,
        lacking: &[Leaf],
        holders: &[Leaf],
    ) {
        let leases = self.by_leaf();
        let nodes_with = |salt| {
            let is_barred = |&leaf: &Leaf| {
                leases[usize::from(leaf)].changed.is_some()
                    || !holders.contains(&leaf)
                    || salts.of_leaf(leaf) != salt
            };
            let readers = lacking.iter().filter(|&&it| salts.of_leaf(it) == salt);
            let barred = (0..leases.len() as Leaf).filter(is_barred);
            cover(&Vec::from_iter(readers.copied()), &Vec::from_iter(barred))
        };
        let salts = BTreeSet::from_iter(lacking.iter().map(|&it| salts.of_leaf(it)));
        let nodes = salts.into_iter().flat_map(nodes_with).collect();
        self.grants.push(Grant {
            square,
            epoch,
            nodes,
        });
    }

    /// The forks of the stations with `role`, in the order in which they are opened.
    pub fn forks(&self, tree: &KeyTree, role: Role) -> Vec<Fork> {
        self.join(tree, role).0
    }

    /// The same, and the subtree of all those stations.
    pub(super) fn join(&self, tree: &KeyTree, role: Role) -> (Vec<Fork>, Option<Subtree>) {
        let mut forks = Vec::new();
        let top = subtree(tree, &self.by_leaf(), (role, 1), &mut forks);
        forks.sort_by_key(|it| it.epoch);
        (forks, top)
    }

    fn by_leaf(&self) -> Vec<Lease> {
        let row = |&(count, role, given, changed, is_in): &Row| {
            core::iter::repeat_n(
                Lease {
                    role,
                    given,
                    changed,
                    is_in,
                },
                count,
            )
        };
        self.leases.iter().flat_map(row).collect()
    }
}

/// A key that all stations with `role` under `node` hold, and that no other hardware has ever held.
fn subtree(
    tree: &KeyTree,
    leases: &[Lease],
    (role, node): (Role, TreeNode),
    forks: &mut Vec<Fork>,
) -> Option<Subtree> {
    let leaves = leaves_under(node);
    let under = leases.get(leaves.start..leaves.end.min(leases.len()))?;
    let reads = |it: &Lease| it.is_in && it.role == role;
    let last = under.iter().rposition(reads)?;
    let [first_salt, last_salt] =
        [0, under.len() - 1].map(|nth| tree.salts.of_leaf((leaves.start + nth) as Leaf));
    let is_untouched = under.iter().all(|it| reads(it) && it.changed.is_none());
    if node >= LEAVES || is_untouched && first_salt == last_salt {
        return Some(tree.subtree(node));
    }
    match [0, 1].map(|side| subtree(tree, leases, (role, 2 * node + side), forks)) {
        [Some(left), Some(right)] => {
            let own = under.iter().filter(|it| it.role == role);
            // Leaves are given in order, so only the first stranger after one of its own splits a subtree.
            let splits = under.windows(2).filter(|it| it[0].role == role);
            let changes = own.map(|it| it.changed.unwrap_or(it.given));
            let epoch = changes.chain(splits.map(|it| it[1].given)).max()?;
            let readers = Vec::from_iter(under[..=last].iter().map(|it| u8::from(reads(it))));
            let readers = *blake3::hash(&readers).as_bytes().first_chunk()?;
            let salt = tree.salts.of_epoch(epoch);
            let (fork, joined) = Fork::new(node, (epoch, salt), readers, [left, right]);
            forks.push(fork);
            Some(joined)
        }
        [left, right] => left.or(right),
    }
}
