//! What stations in one process have in common.

use alloc::sync::Arc;
use core::any::Any;

use super::Fleet;

/// A value that several stations may hold.
pub type Shared = Arc<dyn Any + Send + Sync>;

/// Lets a driver that plays many stations read each motion once, and hold its rows once.
pub trait Commons: Send + Sync {
    /// What `read` makes of `bytes`, now or in an earlier call with the same bytes.
    fn share(&self, bytes: &[u8], read: &dyn Fn() -> Shared) -> Shared;
}

impl Fleet {
    /// The same fleet, whose stations use `commons`. No other fleet may.
    pub fn sharing(&self, commons: Arc<dyn Commons>) -> Arc<Self> {
        let mut fleet = self.clone();
        fleet.commons = Some(commons);
        Arc::new(fleet)
    }

    /// `read` must depend on nothing but the fleet and `bytes`.
    pub(crate) fn shared<T: Any + Clone + Send + Sync>(
        &self,
        bytes: &[u8],
        read: impl Fn() -> T,
    ) -> T {
        let shared = (self.commons.as_ref()).map(|it| it.share(bytes, &|| Arc::new(read())));
        (shared.and_then(|it| it.downcast_ref().cloned())).unwrap_or_else(read)
    }
}
