//! Sets up the courier of announcements from a station's identities.

use anyhow::Result;
use quiet_mesh_core::{Courier, Fountain};

use super::Identity;
use super::identity::ANNOUNCEMENT;

impl Identity {
    /// The station's courier during this epoch. An identity of format 1 has none.
    pub fn open_courier(&self, salt: u64) -> Result<Option<Courier>> {
        let (timing, epoch) = (*self.fleet.timing(), self.fleet.epoch());
        let current = self.fountain_of(self)?;
        let open = |key| Courier::new(timing, self.id(), salt, &key, epoch, current);
        Ok(self.open_recipient()?.map(|it| open(it.courier_key)))
    }

    /// Any announcement of `epoch`, cut for this epoch's frames.
    pub fn fountain_of(&self, epoch: &Identity) -> Result<Option<Fountain>> {
        let bytes = epoch.read(ANNOUNCEMENT)?;
        Ok(bytes.and_then(|bytes| self.fountain(epoch.fleet.epoch(), &bytes)))
    }

    pub fn fountain(&self, epoch: u32, announcement: &[u8]) -> Option<Fountain> {
        Fountain::new(epoch, announcement, self.fleet.timing().frame_len)
    }
}
