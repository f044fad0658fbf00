//! Every station of a run reads the same proposal, whose rows would be most of the memory. Every station
//! of a cell draws the same rounds.

use std::any::TypeId;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock};

use quiet_mesh_core::fence::Index;
use quiet_mesh_core::fence::timetable::Round;
use quiet_mesh_core::{Commons, Fleet, Shared, Slot};

type Reading = (Vec<u8>, Arc<OnceLock<Shared>>);

/// A cell's salt and key, and its rounds so far. It has one in each cycle of the colours.
type Cell = ((u64, [u8; 32]), Vec<Option<(Slot, Round)>>);

struct Latest {
    /// For each kind of value, the bytes that were read last and what they held.
    readings: Mutex<HashMap<TypeId, Reading>>,
    /// By listener.
    cells: Vec<Mutex<Cell>>,
    colours: usize,
}

impl Commons for Latest {
    fn share(&self, kind: TypeId, bytes: &[u8], read: &dyn Fn() -> Shared) -> Shared {
        let mut all = self.readings.lock().expect("nothing panics under it");
        let latest = all.entry(kind).or_default();
        if latest.0 != bytes {
            *latest = (bytes.to_vec(), Arc::default());
        }
        let shared = latest.1.clone();
        drop(all);
        shared.get_or_init(read).clone()
    }

    fn round(
        &self,
        (listener, salt, key): (Index, u64, &[u8; 32]),
        slot: Slot,
        draw: &dyn Fn() -> Round,
    ) -> Round {
        let mut cell = self.cells[usize::from(listener)]
            .lock()
            .expect("nothing panics under it");
        if cell.0 != (salt, *key) {
            *cell = ((salt, *key), Vec::new());
        }
        let (rounds, cycle) = (&mut cell.1, slot as usize / self.colours);
        rounds.resize(rounds.len().max(cycle + 1), None);
        rounds[cycle].take_if(|it| it.0 != slot);
        rounds[cycle].get_or_insert_with(|| (slot, draw())).1
    }
}

pub(super) fn sharing(fleet: &Fleet) -> Arc<Fleet> {
    let shape = fleet.class().fence.map(|it| it.shape);
    let (stations, colours) = shape.map_or((0, 1), |it| (it.stations, it.colours));
    fleet.sharing(Arc::new(Latest {
        readings: Mutex::default(),
        cells: (0..stations).map(|_| Mutex::default()).collect(),
        colours,
    }))
}
