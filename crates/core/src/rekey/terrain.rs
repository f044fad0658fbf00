//! Where a fleet works, and how a change of that fits into an announcement.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::fence::{Fence, Station, Step};
use crate::fleet::hash;
use crate::{Origin, Site, StationId};

/// All that a station is told about places. It holds no secret.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Terrain {
    /// For fixes in degrees.
    pub origin: Option<Origin>,
    /// On apertures.
    pub site: Option<Site>,
    /// On cells.
    pub fence: Option<Fence>,
}

/// A terrain less the relays that stand where they stood.
#[derive(Serialize, Deserialize)]
pub struct TerrainPatch {
    terrain: Terrain,
    removed: Vec<StationId>,
}

/// A station's place in the fence, and its soundings.
type Post = (Option<Station>, Option<Vec<(StationId, Step)>>);

impl Terrain {
    /// Tells it from any other.
    pub fn id(&self) -> [u8; 8] {
        hash(self).as_chunks().0[0]
    }

    /// The ids that have come into the fence since `earlier`, moved in it, or left it.
    pub fn moved_since(&self, earlier: &Terrain) -> impl Iterator<Item = StationId> {
        let (is, was) = (self.relays(), earlier.relays());
        let ids: BTreeSet<_> = is.keys().chain(was.keys()).copied().collect();
        // The reach sets the width of a square, so with another every relay needs new keys.
        let [reach_m, earlier_m] =
            [self, earlier].map(|it| Some(it.fence.as_ref()?.design.reach_m));
        ids.into_iter()
            .filter(move |id| reach_m != earlier_m || is.get(id) != was.get(id))
    }

    /// What turns any terrain into this one, if their relays differ only in the `moved`.
    pub fn patch(&self, moved: &BTreeSet<StationId>) -> TerrainPatch {
        let mut relays = self.relays();
        relays.retain(|id, _| moved.contains(id));
        let removed = moved.iter().filter(|id| !relays.contains_key(id));
        TerrainPatch {
            removed: removed.copied().collect(),
            terrain: self.with(relays),
        }
    }

    /// The terrain that `patch` leads to.
    pub fn patched(&self, patch: &TerrainPatch) -> Terrain {
        let mut relays = self.relays();
        relays.retain(|id, _| patch.removed.binary_search(id).is_err());
        relays.extend(patch.terrain.relays());
        patch.terrain.with(relays)
    }

    fn relays(&self) -> BTreeMap<StationId, Post> {
        let mut relays = BTreeMap::<_, Post>::new();
        if let Some(fence) = &self.fence {
            for &station in &fence.stations {
                relays.entry(station.id).or_default().0 = Some(station);
            }
            for (&id, paths) in &fence.soundings.0 {
                relays.entry(id).or_default().1 = Some(paths.clone());
            }
        }
        relays
    }

    fn with(&self, relays: BTreeMap<StationId, Post>) -> Terrain {
        let mut terrain = self.clone();
        if let Some(fence) = &mut terrain.fence {
            fence.stations = relays.values().filter_map(|it| it.0).collect();
            fence.soundings.0 = relays
                .into_iter()
                .filter_map(|(id, it)| Some((id, it.1?)))
                .collect();
        }
        terrain
    }
}
