//! Where a fleet works, and how a change of that fits into an announcement.

use std::collections::{BTreeMap, BTreeSet};

use quiet_mesh_core::{Fence, FenceRelay, Origin, Site, StationId};
use serde::{Deserialize, Serialize};

use super::Roster;

/// All that a station is told about places. It holds no secret.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Terrain {
    pub origin: Option<Origin>,
    pub site: Option<Site>,
    pub fence: Option<Fence>,
}

/// A terrain less the relays that stand where they stood.
#[derive(Serialize, Deserialize)]
pub(super) struct TerrainPatch {
    terrain: Terrain,
    removed: Vec<StationId>,
}

impl Terrain {
    pub fn of(roster: &Roster, site: Option<&Site>) -> Self {
        let secret = [0; 32];
        Terrain {
            origin: roster.origin,
            site: site.cloned().map(|site| Site { secret, ..site }),
            fence: roster.fence.clone(),
        }
    }

    pub fn id(&self) -> [u8; 8] {
        let bytes = postcard::to_stdvec(self).expect("plain data");
        blake3::hash(&bytes).as_bytes().as_chunks().0[0]
    }

    /// The ids that have come into the fence since `earlier`, moved in it, or left it.
    pub fn moved_since(&self, earlier: &Terrain) -> impl Iterator<Item = StationId> {
        let (is, was) = (self.relays(), earlier.relays());
        let ids: BTreeSet<_> = is.keys().chain(was.keys()).copied().collect();
        ids.into_iter().filter(move |id| is.get(id) != was.get(id))
    }

    /// What turns any terrain into this one, if their relays differ only in the `moved`.
    pub fn patch(&self, moved: &BTreeSet<StationId>) -> TerrainPatch {
        let (mut terrain, relays) = (self.clone(), self.relays());
        if let Some(fence) = &mut terrain.fence {
            fence.relays.retain(|relay| moved.contains(&relay.id));
        }
        let removed = moved.iter().filter(|id| !relays.contains_key(id));
        TerrainPatch {
            terrain,
            removed: removed.copied().collect(),
        }
    }

    pub fn patched(&self, patch: &TerrainPatch) -> Terrain {
        let (mut terrain, mut relays) = (patch.terrain.clone(), self.relays());
        relays.retain(|id, _| patch.removed.binary_search(id).is_err());
        relays.extend(terrain.relays());
        if let Some(fence) = &mut terrain.fence {
            fence.relays = relays.into_values().collect();
        }
        terrain
    }

    fn relays(&self) -> BTreeMap<StationId, FenceRelay> {
        let relays = self.fence.iter().flat_map(|fence| &fence.relays);
        relays.map(|&relay| (relay.id, relay)).collect()
    }
}
