//! Sets up the courier of announcements from a station's identity.

use anyhow::Result;
use quiet_mesh_core::{Courier, Fountain};

use super::Identity;
use super::identity::ANNOUNCEMENT;

impl Identity {
    /// The station's courier during this epoch. An identity of format 1 has none.
    pub fn open_courier(&self, salt: u64) -> Result<Option<Courier>> {
        let (timing, current) = (*self.fleet.timing(), self.fountain()?);
        let open = |key| Courier::new(timing, self.id(), salt, &key, self.serial(), current);
        Ok(self.open_recipient()?.map(|it| open(it.courier_key)))
    }

    /// Any announcement of this epoch, ready to be passed on.
    pub fn fountain(&self) -> Result<Option<Fountain>> {
        let bytes = self.read(ANNOUNCEMENT)?;
        Ok(bytes.and_then(|bytes| Fountain::new(self.serial(), &bytes)))
    }
}
