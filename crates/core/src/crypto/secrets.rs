//! An epoch's keys as an announcement carries them. Each station can open only its own share.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::keys::Key;
use crate::{Broadcast, KeyTree, Keys, Leaf, PathKeys, Square};

/// The encrypted part of an announcement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Secrets {
    rovers: Broadcast,
    /// The keys of the runs, and those of some squares. A relay keeps its other squares from its last epoch.
    relays: Option<(Broadcast, Vec<Broadcast>)>,
}

/// Whom an announcement is for.
#[derive(Default)]
pub struct Readers {
    /// The rovers' leaves.
    pub rovers: Vec<Leaf>,
    /// The relays', each with the squares of its stretch.
    pub relays: Vec<(Leaf, Vec<Square>)>,
    /// Those that were given to any other hardware.
    pub revoked: Vec<Leaf>,
    /// The squares that some relay may lack.
    pub new_squares: Vec<Square>,
}

impl From<Broadcast> for Secrets {
    fn from(rovers: Broadcast) -> Self {
        let relays = None;
        Secrets { rovers, relays }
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
        let relays = |is_wanted: &dyn Fn(&[Square]) -> bool| {
            Vec::from_iter(
                readers
                    .relays
                    .iter()
                    .filter(|it| is_wanted(&it.1))
                    .map(|it| it.0),
            )
        };
        let encrypt = |leaves: &[Leaf], barred: &[Leaf], message: &[u8]| {
            tree.encrypt(epoch, leaves, &[&readers.revoked, barred].concat(), message)
        };
        let grant = |square: &Square| {
            let [holders, others] =
                [true, false].map(|has| relays(&|it| it.contains(square) == has));
            let mut message = Zeroizing::new([0; 64]);
            let message = postcard::to_slice(&(square, keys.square_key(*square)?), &mut *message);
            Some(encrypt(&holders, &others, message.ok()?))
        };
        let all = relays(&|_| true);
        Secrets {
            rovers: encrypt(&readers.rovers, &all, &keys.to_message(ground)),
            relays: (!all.is_empty()).then(|| {
                let runs = encrypt(&all, &[], &keys.of_relay(&[]).to_message(None));
                (runs, readers.new_squares.iter().filter_map(grant).collect())
            }),
        }
    }

    /// The keys and the ground's secret that `path` opens. A relay adds the squares of its `earlier` keys.
    pub fn open(&self, path: &PathKeys, earlier: &[Keys]) -> Option<(Keys, Option<[u8; 32]>)> {
        if let Some(message) = path.decrypt(&self.rovers) {
            return Keys::from_message(&message);
        }
        let (runs, grants) = self.relays.as_ref()?;
        let (mut keys, _) = Keys::from_message(&path.decrypt(runs)?)?;
        let open = |it| postcard::from_bytes::<(Square, Key)>(&path.decrypt(it)?).ok();
        (grants.iter().filter_map(open)).for_each(|it| keys.add_square(it.0, &it.1));
        (earlier.iter().flat_map(Keys::squares)).for_each(|it| keys.add_square(it.0, &it.1));
        Some((keys, None))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Place;
    use crate::fence::{Design, Fence, Station};

    const ROVERS: Leaf = 800;
    const RELAYS: Leaf = 200;
    const STOLEN: Leaf = 917;

    fn readers() -> Readers {
        let place = |nth| Place {
            x_m: 150.0 * f64::from(nth),
            y_m: 0.0,
        };
        let stations = (0..RELAYS).map(|nth| Station::new(ROVERS + nth, place(nth), None));
        let fence = Fence::new(Design::default(), stations.collect());
        let relays = (0..RELAYS).map(|nth| (ROVERS + nth, Square::around(&fence, nth)));
        Readers {
            rovers: (0..ROVERS).collect(),
            relays: relays.filter(|it| it.0 != STOLEN).collect(),
            revoked: vec![STOLEN],
            new_squares: Vec::new(),
        }
    }

    #[test]
    fn a_relay_gets_its_own_squares_and_no_row_key_and_a_stolen_one_nothing() {
        let (tree, keys, mut readers) = (KeyTree::new(&[1; 32]), Keys::new(&[2; 32], 9), readers());
        for has_moved in [false, true] {
            if has_moved {
                readers.new_squares = readers.relays.iter().map(|it| it.1[0]).collect();
                readers.new_squares.dedup();
            }
            let secrets = Secrets::new(&tree, 1, &readers, &keys, None);
            let open =
                |leaf, earlier: &[_]| Some(secrets.open(&tree.path_keys(leaf, 1), earlier)?.0);
            assert_eq!(open(799, &[]), Some(keys.clone()));
            assert_eq!(open(STOLEN, &[]), None);
            for (leaf, squares) in &readers.relays {
                let own = keys.of_relay(squares);
                let opened =
                    open(*leaf, &Vec::from_iter((!has_moved).then(|| own.clone()))).unwrap();
                assert!(opened.row_key().is_none() && opened.squares().len() == squares.len());
                assert_eq!(opened.of_relay(squares), own);
            }
            let len = postcard::to_allocvec(&secrets).unwrap().len();
            println!("{len} bytes");
            assert!(len < if has_moved { 6_000 } else { 500 });
        }
    }
}
