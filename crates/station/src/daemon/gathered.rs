use std::fs;
use std::path::PathBuf;

use quiet_mesh_core::Courier;

use super::Shared;
use crate::folder::replace_file;

/// A note of the pieces that beacons have brought, so that a station which sleeps between runs need not
/// begin again. They are no secret, and one that is lost only costs time.
pub(super) struct Gathered {
    path: PathBuf,
    bytes: Vec<u8>,
}

impl Gathered {
    pub fn open(path: PathBuf) -> Self {
        let bytes = fs::read(&path).unwrap_or_default();
        Gathered { path, bytes }
    }

    pub fn give_to(&self, courier: &mut Option<Courier>) {
        courier.iter_mut().for_each(|it| it.resume(&self.bytes));
    }

    pub fn update(&mut self, shared: &Shared) {
        let gathered = shared
            .lock()
            .changes
            .courier
            .as_ref()
            .map(Courier::gathered);
        if let Some(bytes) = gathered.filter(|it| *it != self.bytes) {
            drop(replace_file(&self.path, &bytes));
            self.bytes = bytes;
        }
    }
}
