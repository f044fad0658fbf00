//! Chooses a station's carrier.

use alloc::boxed::Box;
use alloc::sync::Arc;

use crate::carrier::Carrier;
use crate::carrier::gossip::Gossiper;
use crate::fence::transport::Fenced;
use crate::{Fleet, Role, StationId};

/// The carrier of station `id`. None for one that only sends filler.
pub(super) fn carrier_of(fleet: &Arc<Fleet>, id: StationId, salt: u64) -> Option<Box<dyn Carrier>> {
    match (fleet.roles().get(usize::from(id))?, fleet.fence()) {
        (Role::Rover, None) if !crate::basics::IS_SMALL => {
            Some(Box::new(Gossiper::new(fleet.clone(), id)))
        }
        (_, Some(_)) => Some(Box::new(Fenced::new(fleet, id, salt)?)),
        _ => None,
    }
}
