//! Every station of a run reads the same motion, whose rows would be most of the memory.

use std::sync::{Arc, Mutex};

use quiet_mesh_core::{Commons, Fleet, Shared};

/// The bytes that were read last, and what they held.
#[derive(Default)]
struct Latest(Mutex<Option<(Vec<u8>, Shared)>>);

impl Commons for Latest {
    fn share(&self, bytes: &[u8], read: &dyn Fn() -> Shared) -> Shared {
        let mut latest = self.0.lock().expect("no reader panics");
        latest.take_if(|it| it.0 != bytes);
        let (_, shared) = latest.get_or_insert_with(|| (bytes.to_vec(), read()));
        shared.clone()
    }
}

pub(super) fn sharing(fleet: &Fleet) -> Arc<Fleet> {
    fleet.sharing(Arc::new(Latest::default()))
}
