//! What stations in one process have in common.

use alloc::borrow::Cow;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::any::{Any, TypeId};

use super::Fleet;
use crate::basics::IS_SMALL;
use crate::fence::Index;
use crate::fence::timetable::Round;
use crate::{Field, FieldKind, Role, Slot};

/// A value that several stations may hold.
pub type Shared = Arc<dyn Any + Send + Sync>;

/// Lets a driver that plays many stations read each proposal once, hold its rows once, and draw each
/// cell's rounds once.
pub trait Commons: Send + Sync {
    /// What `read` makes of `bytes`, now or in an earlier call with the same `kind` and bytes. `read`
    /// may call this in turn.
    fn share(&self, kind: TypeId, bytes: &[u8], read: &dyn Fn() -> Shared) -> Shared;

    /// What `draw` gives for `slot` in a cell, now or in an earlier call. A cell goes by its listener, that
    /// one's salt, and the digest key of its square.
    fn round(&self, cell: (Index, u64, &[u8; 32]), slot: Slot, draw: &dyn Fn() -> Round) -> Round;
}

/// One slot's frame. A driver that plays all its hearers need open it only once.
pub trait Received {
    /// As it came off the air.
    fn bytes(&self) -> &[u8];

    /// What `open` makes of it, now or in an earlier attempt. A seal's digest key and a binding name one.
    fn body(
        &self,
        _attempt: (&[u8; 32], Option<u64>),
        open: &dyn Fn() -> Option<Vec<u8>>,
    ) -> Option<Cow<'_, [u8]>> {
        open().map(Cow::Owned)
    }

    /// What `read` makes of that body, now or for an earlier hearer. None if the driver keeps nothing.
    fn parsed(&self, _read: &dyn Fn() -> Shared) -> Option<&Shared> {
        None
    }
}

impl Received for &[u8] {
    fn bytes(&self) -> &[u8] {
        self
    }
}

impl Fleet {
    /// The same fleet, whose stations use `commons`. No other fleet may.
    pub fn sharing(&self, commons: Arc<dyn Commons>) -> Arc<Self> {
        let mut fleet = self.clone();
        fleet.commons = Some(commons);
        Arc::new(fleet)
    }

    /// The fleet as a relay's snapshot has it. Its fields are the words of a sealed block, it has no state, and
    /// every alias is a rover.
    pub(crate) fn sealed(&self) -> Arc<Fleet> {
        self.shared(&[], || {
            let bits = 8 * self.sealed_lengths().values as u32;
            let word = |at| Field::new("sealed", FieldKind::Reading, u32::BITS.min(bits - at));
            let mut roles = self.roles.clone();
            self.aliased()
                .for_each(|it| roles[usize::from(it)] = Role::Rover);
            Arc::new(Fleet {
                roles,
                fields: (0..bits).step_by(u32::BITS as usize).map(word).collect(),
                needs: Default::default(),
                commons: None,
                ..self.clone()
            })
        })
    }

    /// `read` must depend on nothing but the fleet and `bytes`.
    pub(crate) fn shared<T: Any + Clone + Send + Sync>(
        &self,
        bytes: &[u8],
        read: impl Fn() -> T,
    ) -> T {
        let share =
            |it: &Arc<dyn Commons>| it.share(TypeId::of::<T>(), bytes, &|| Arc::new(read()));
        let shared = self.commons.as_ref().filter(|_| !IS_SMALL).map(share);
        (shared.and_then(|it| it.downcast_ref().cloned())).unwrap_or_else(read)
    }
}
