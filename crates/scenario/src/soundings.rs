//! The paths between relays, as a crew has measured them.

use std::collections::BTreeMap;

use quiet_mesh_core::fence::range_ratio;
use serde::{Deserialize, Serialize};

/// In reaches. The survey's error swamps a shorter path's shadow, and a longer one is often too faint to measure.
const TELLING: std::ops::Range<f64> = 0.05..0.7;

/// For each relay that was sounded, those that hear it, with the dB to spare at full power.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Soundings(BTreeMap<usize, BTreeMap<usize, f64>>);

impl Soundings {
    /// Notes a path's margin. Of several, in either direction, the least counts.
    pub fn add(&mut self, [a, b]: [usize; 2], margin_db: f64) {
        for (from, to) in [(a, b), (b, a)] {
            let row = self.0.entry(from).or_default();
            let least_db = row.entry(to).or_insert(margin_db);
            *least_db = least_db.min(margin_db);
        }
    }

    /// Whether a relay was sounded.
    pub(crate) fn has(&self, id: usize) -> bool {
        self.0.contains_key(&id)
    }

    /// Each path once, with its margin.
    pub(crate) fn paths(&self) -> impl Iterator<Item = ([usize; 2], f64)> {
        let rows = self.0.iter();
        rows.flat_map(|(&a, row)| row.range(a..).map(move |(&b, &it)| ([a, b], it)))
    }

    /// The share of the reach that a path takes, if both ends were sounded. One not listed is too long.
    pub(crate) fn share(&self, [a, b]: [usize; 2]) -> Option<f64> {
        let is_sounded = a != b && self.has(b);
        let row = self.0.get(&a).filter(|_| is_sounded)?;
        Some(row.get(&b).map_or(f64::INFINITY, |it| range_ratio(-it)))
    }

    /// The shadowing that they show, where `apart` is a path's length as a share of the reach.
    pub(crate) fn shadowing(&self, apart: impl Fn([usize; 2]) -> f64) -> f64 {
        let pairs = (self.0.keys()).flat_map(|&a| self.0.range(..a).map(move |(&b, _)| [a, b]));
        let shadow = |ends| {
            let apart = Some(apart(ends)).filter(|it| TELLING.contains(it))?;
            Some((self.share(ends)?.min(1.0) / apart).ln())
        };
        let shadows = Vec::from_iter(pairs.filter_map(shadow));
        let count = shadows.len().max(1) as f64;
        let mean = shadows.iter().sum::<f64>() / count;
        (shadows.iter().map(|it| (it - mean).powi(2)).sum::<f64>() / count).sqrt()
    }

    /// Forgets the paths of a relay that has left its place.
    pub(crate) fn forget(&mut self, id: usize) {
        self.0.values_mut().for_each(|row| _ = row.remove(&id));
        self.0.retain(|&it, row| it != id && !row.is_empty());
    }
}
