//! Every station of a run reads the same motion, whose rows would be most of the memory.

use std::any::TypeId;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock};

use quiet_mesh_core::{Commons, Fleet, Shared};

type Reading = (Vec<u8>, Arc<OnceLock<Shared>>);

/// For each kind of value, the bytes that were read last and what they held.
#[derive(Default)]
struct Latest(Mutex<HashMap<TypeId, Reading>>);

impl Commons for Latest {
    fn share(&self, kind: TypeId, bytes: &[u8], read: &dyn Fn() -> Shared) -> Shared {
        let mut all = self.0.lock().expect("nothing panics under it");
        let latest = all.entry(kind).or_default();
        if latest.0 != bytes {
            *latest = (bytes.to_vec(), Arc::default());
        }
        let shared = latest.1.clone();
        drop(all);
        shared.get_or_init(read).clone()
    }
}

pub(super) fn sharing(fleet: &Fleet) -> Arc<Fleet> {
    fleet.sharing(Arc::new(Latest::default()))
}
