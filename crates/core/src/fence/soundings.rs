//! The paths between fixed stations, as they were measured when the fence was commissioned.
//!
//! On rough ground the survey says little of who hears whom. Soundings are public, so rolls, slots and
//! routes can follow them, and a station with an empty disk starts from them. Hiding does not rest on
//! them: an answer proves its own cover.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Fence, Index, Station, Step};
use crate::StationId;

/// For each station that was sounded, those of higher id that it reaches: by how much the id is
/// higher, ascending, and the lowest step that spans the path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Soundings(pub BTreeMap<StationId, Vec<(StationId, Step)>>);

impl Soundings {
    /// Whether nothing was measured.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Fence {
    /// With the soundings of ground on which it takes the range `path_m` to span a path, either way.
    /// It keeps only what the radios can measure: whole steps, up to their reach.
    #[must_use]
    pub fn sounded(mut self, path_m: impl Fn(&Station, &Station) -> f64) -> Fence {
        let ladder = self.design.ladder();
        let row = |from: &Station| {
            let later = self.stations.iter().filter(|it| it.id > from.id);
            let step = |to: &Station| Some((to.id - from.id, ladder.reaching(path_m(from, to))?));
            let mut row = Vec::from_iter(later.filter_map(step));
            row.sort_unstable();
            (from.id, row)
        };
        self.soundings = Soundings(self.stations.iter().map(row).collect());
        self
    }

    /// The range that it takes to span the path between two stations. That is their distance unless
    /// both were sounded, and no less than it if they were found to be out of reach.
    pub fn path_m(&self, a: Index, b: Index) -> f64 {
        let ids = [a, b].map(|it| self.stations[usize::from(it)].id);
        let (low, high, rows) = (ids[0].min(ids[1]), ids[0].max(ids[1]), &self.soundings.0);
        let apart_m = self.offset(a, b).length();
        let Some(row) = rows
            .get(&low)
            .filter(|_| a != b && rows.contains_key(&high))
        else {
            return apart_m;
        };
        let ladder = self.design.ladder();
        match row.binary_search_by_key(&(high - low), |it| it.0) {
            // Half way to the step below, so that rounding cannot make it another.
            Ok(found) => ladder.range_m(row[found].1) * (1.0 + ladder.ratio(-1)) / 2.0,
            Err(_) => apart_m.max(self.design.reach_m * ladder.ratio(1)),
        }
    }
}
