//! An epoch's keys as an announcement carries them. Each station can open only its own share.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::keys::Key;
use super::readers::Grant;
use crate::{Broadcast, Fork, KeyTree, Keys, PathKeys, Readers, Role, Salts, Square};

/// The encrypted part of an announcement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Secrets {
    rovers: Broadcast,
    /// The keys of the runs, and those of some squares. A relay keeps its other squares from its last epoch.
    relays: Option<(Broadcast, Vec<Broadcast>)>,
    /// The rovers' and the relays', less those that every station was handed.
    forks: [Vec<Fork>; 2],
    /// The epoch for whose keys each square's is encrypted. Any that is left out is this one.
    granted_in: Vec<u32>,
}

impl From<Broadcast> for Secrets {
    fn from(rovers: Broadcast) -> Self {
        let (relays, forks, granted_in) = Default::default();
        Secrets {
            rovers,
            relays,
            forks,
            granted_in,
        }
    }
}

impl Secrets {
    /// Encrypts a rover's `keys`, and the secret of a `ground` with apertures.
    pub fn new(
        tree: &KeyTree,
        epoch: u32,
        readers: &Readers,
        keys: &Keys,
        ground: Option<&[u8; 32]>,
    ) -> Secrets {
        let grant = |it: &Grant| {
            let (key, mut message) = (keys.square_key(it.square)?, Zeroizing::new([0; 64]));
            let message = postcard::to_slice(&(it.square, key), &mut *message).ok()?;
            let subtrees = it.nodes.iter().map(|&node| tree.subtree(node));
            Some((tree.encrypt(it.epoch, subtrees, message), it.epoch))
        };
        let (grants, granted_in) = readers.grants.iter().filter_map(grant).unzip();
        let [rovers, relays] = [Role::Rover, Role::Relay].map(|role| {
            let (mut forks, top) = readers.join(tree, role);
            forks.retain(|it| it.epoch > 0);
            (forks, top)
        });
        let runs = |top| tree.encrypt(epoch, [top], &keys.of_relay(&[]).to_message(None));
        Secrets {
            rovers: tree.encrypt(epoch, rovers.1, &keys.to_message(ground)),
            relays: relays.1.map(|top| (runs(top), grants)),
            forks: [rovers.0, relays.0],
            granted_in,
        }
    }

    /// Gives the forks their `salts`, which travel beside them.
    pub(crate) fn take_salts(&mut self, salts: &Salts) {
        (self.forks.iter_mut().flatten()).for_each(|it| it.salt = salts.of_epoch(it.epoch));
    }

    /// The keys of `epoch` and the ground's secret, if `path` opens them. It then moves on to that epoch.
    /// A relay adds the squares of its `earlier` keys.
    pub fn open(
        &self,
        epoch: u32,
        path: &mut PathKeys,
        earlier: &[Keys],
    ) -> Option<(Keys, Option<[u8; 32]>)> {
        let before = path.clone();
        let open = |forks: &[Fork], epoch, broadcast| {
            let mut path = before.clone();
            path.climb(forks, epoch);
            Some((path.decrypt(broadcast)?, path))
        };
        if let Some((message, climbed)) = open(&self.forks[0], epoch, &self.rovers) {
            *path = climbed;
            return Keys::from_message(&message);
        }
        let (runs, grants) = self.relays.as_ref()?;
        let (message, climbed) = open(&self.forks[1], epoch, runs)?;
        *path = climbed;
        let (mut keys, _) = Keys::from_message(&message)?;
        let square = |(nth, grant)| {
            let (message, _) = open(&[], *self.granted_in.get(nth).unwrap_or(&epoch), grant)?;
            postcard::from_bytes::<(Square, Key)>(&message).ok()
        };
        (grants.iter().enumerate().filter_map(square)).for_each(|it| keys.add_square(it.0, &it.1));
        (earlier.iter().flat_map(Keys::squares)).for_each(|it| keys.add_square(it.0, &it.1));
        Some((keys, None))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fence::{Design, Fence, Station};
    use crate::{Leaf, Place};

    const ROVERS: Leaf = 800;
    const RELAYS: Leaf = 200;
    const STOLEN: Leaf = 917;

    #[test]
    fn a_relay_gets_its_own_squares_and_no_row_key_and_a_stolen_one_nothing() {
        let place = |nth| Place {
            x_m: 150.0 * f64::from(nth),
            y_m: 0.0,
        };
        let stations = (0..RELAYS).map(|nth| Station::new(ROVERS + nth, place(nth), None));
        let fence = Fence::new(Design::default(), stations.collect());
        let relays = (0..RELAYS).map(|nth| (ROVERS + nth, Square::around(&fence, nth)));
        let relays = Vec::from_iter(relays.filter(|it| it.0 != STOLEN));
        let (tree, keys) = (KeyTree::new(&[1; 32]), Keys::new(&[2; 32], 9));
        let mut roles = [
            vec![Role::Rover; ROVERS.into()],
            vec![Role::Relay; RELAYS.into()],
        ]
        .concat();
        let mut readers = Readers::default();
        readers.lease(0, &roles);
        let forks = [Role::Rover, Role::Relay].map(|it| readers.forks(&tree, it));
        roles[usize::from(STOLEN)] = Role::Retired;
        readers.lease(1, &roles);
        for has_moved in [false, true] {
            let mut new = Vec::from_iter(relays.iter().filter(|_| has_moved).map(|it| it.1[0]));
            new.dedup();
            for square in new {
                let holders = relays.iter().filter(|it| it.1.contains(&square));
                let holders = Vec::from_iter(holders.map(|it| it.0));
                readers.grant((1, &Salts::default()), square, &holders, &holders);
            }
            let secrets = Secrets::new(&tree, 2, &readers, &keys, None);
            let open = |leaf, earlier: &[_]| {
                let mut path = tree.path_keys(leaf, &forks[usize::from(leaf >= ROVERS)], 1);
                Some(secrets.open(2, &mut path, earlier)?.0)
            };
            assert_eq!(open(799, &[]), Some(keys.clone()));
            assert_eq!(open(STOLEN, &[]), None);
            for (leaf, squares) in &relays {
                let own = keys.of_relay(squares);
                let opened =
                    open(*leaf, &Vec::from_iter((!has_moved).then(|| own.clone()))).unwrap();
                assert!(opened.row_key(true).is_none() && opened.squares().len() == squares.len());
                assert_eq!(opened.of_relay(squares), own);
            }
            let len = postcard::to_allocvec(&secrets).unwrap().len();
            assert!(len < if has_moved { 6_200 } else { 600 }, "{len} bytes");
        }
    }
}
