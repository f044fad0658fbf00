//! The squares of the map, each of which has a key for the frames that show who is in it.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::fence::{Fence, Index};

/// In reaches. Narrower squares would shorten a stretch little, and each is a key to try on a frame.
const WIDTH: f64 = 0.5;

/// Keys go by place, so a relay needs no new one when a neighbour is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Square([i32; 2]);

impl Square {
    /// The one that `station` stands in.
    pub fn of(fence: &Fence, station: Index) -> Square {
        let place = fence.stations[usize::from(station)].place();
        // Rounding keeps a canyon that lies along an axis in one row of squares.
        Square(
            [place.x_m, place.y_m]
                .map(|it| libm::round(it / (WIDTH * fence.design.reach_m)) as i32),
        )
    }

    /// The **stretch** of `station`: the squares of the stations that it may hear. The nearest come first.
    pub fn around(fence: &Fence, station: Index) -> Vec<Square> {
        let paths_m = (0..fence.stations.len() as Index).map(|it| (fence.path_m(station, it), it));
        let mut near = Vec::from_iter(paths_m.filter(|it| it.0 <= fence.design.reach_m));
        near.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut squares = Vec::new();
        for square in near.into_iter().map(|it| Square::of(fence, it.1)) {
            if !squares.contains(&square) {
                squares.push(square);
            }
        }
        squares
    }

    pub(super) fn name(self) -> [[u8; 4]; 2] {
        self.0.map(i32::to_le_bytes)
    }
}
