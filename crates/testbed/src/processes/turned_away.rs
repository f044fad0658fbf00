//! Tells when it is no use waiting for stations that the channel refuses.

use std::collections::BTreeMap;

use quiet_mesh_core::StationId;
use quiet_mesh_radio::control::RefusedAttach;

/// The first try may have come before the others that would have let it in.
const TRIES: u32 = 2;

/// The stations that were awaited at the last look.
#[derive(Default)]
pub(super) struct TurnedAway(BTreeMap<StationId, Refused>);

struct Refused {
    /// As the channel counts, which includes earlier starts.
    times: u64,
    /// Since the last change in who is awaited.
    tries: u32,
}

impl TurnedAway {
    /// Takes a look. Whether all who are `awaited` have been refused again since anyone last arrived.
    pub fn is_final(&mut self, awaited: &[StationId], refusals: &[RefusedAttach]) -> bool {
        let is_same =
            awaited.len() == self.0.len() && awaited.iter().all(|id| self.0.contains_key(id));
        let look = |&id: &StationId| {
            let own = refusals.iter().filter(|it| it.station == Some(id));
            let times = own.map(|it| it.times).sum();
            let last = self.0.get(&id).filter(|_| is_same);
            let tries = last.map_or(0, |it| it.tries + u32::from(times > it.times));
            (id, Refused { times, tries })
        };
        self.0 = awaited.iter().map(look).collect();
        !awaited.is_empty() && self.0.values().all(|it| it.tries >= TRIES)
    }
}
