//! Every station of a run reads the same motion, whose rows would be most of the memory. And a frame
//! has a dozen hearers, whose opening of it would be a fifth of the time.

use std::any::TypeId;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock};

use quiet_mesh_core::{Commons, Fleet, Shared};

type Reading = (Vec<u8>, Arc<OnceLock<Shared>>);

/// The frames that are remembered, for each station.
const OPENINGS: usize = 8;

struct Latest {
    /// For each kind of value, the bytes that were read last and what they held.
    readings: Mutex<HashMap<TypeId, Reading>>,
    /// By a hash, and the newest takes the place.
    openings: Vec<Mutex<Opening>>,
}

#[derive(Default)]
struct Opening {
    name: [u64; 4],
    /// The frame before, and then after.
    bytes: Vec<u8>,
    has_opened: bool,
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

    fn open(&self, name: [u64; 4], frame: &mut [u8], open: &dyn Fn(&mut [u8]) -> bool) -> bool {
        let hash = name[0] ^ frame.last_chunk().map_or(0, |&tag| u64::from_le_bytes(tag));
        let place = &self.openings[hash as usize & (self.openings.len() - 1)];
        let Ok(mut last) = place.try_lock() else {
            return open(frame);
        };
        let (before, after) = last.bytes.split_at(last.bytes.len() / 2);
        if last.name == name && before == frame {
            frame.copy_from_slice(after);
        } else {
            frame.clone_into(&mut last.bytes);
            (last.name, last.has_opened) = (name, open(frame));
            last.bytes.extend_from_slice(frame);
        }
        last.has_opened
    }
}

pub(super) fn sharing(fleet: &Fleet) -> Arc<Fleet> {
    let places = (OPENINGS * fleet.class().stations).next_power_of_two();
    fleet.sharing(Arc::new(Latest {
        readings: Mutex::default(),
        openings: (0..places).map(|_| Mutex::default()).collect(),
    }))
}

#[test]
fn a_frame_that_has_opened_still_opens_for_no_other_slot_key_or_bytes() {
    use quiet_mesh_core::{Census, Class, Keys, Role, Seal};
    let fleet = Fleet::new(
        Class::new(2, 1, 1, 1),
        0,
        vec![Role::Rover; 2],
        Arc::new(Census),
    );
    let fleet = sharing(&fleet.unwrap());
    let seal = |secret| Seal::new(&fleet, &Keys::new(&[secret; 32], 0)).unwrap();
    let open = |secret, slot, mut it: [u8; 40]| seal(secret).open(slot, &mut it).map(Vec::from);
    let mut frame = [7; 40];
    seal(0).seal(0, &mut frame);
    for other in 1..=u8::MAX {
        let mut changed = frame;
        changed[0] ^= other;
        for (secret, slot, bytes) in [(other, 0, frame), (0, other.into(), frame), (0, 0, changed)]
        {
            assert_eq!([(); 2].map(|()| open(0, 0, frame).unwrap()), [[7; 24]; 2]);
            assert_eq!(open(secret, slot, bytes), None);
        }
    }
}
