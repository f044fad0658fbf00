//! Sets up the courier of announcements from a station's identity.

use anyhow::Result;
use quiet_mesh_core::{Courier, Fountain};

use super::Identity;
use super::identity::ANNOUNCEMENT;

/// Marks an epoch that the station was only told the others have.
pub(super) const CAUGHT_UP: &str = "caught-up";

/// Marks an epoch that [is forced](Identity::is_forced).
pub(super) const FORCED: &str = "forced";

impl Identity {
    /// The station's courier during this epoch. An identity of format 1 has none.
    pub fn open_courier(&self, salt: u64) -> Result<Option<Courier>> {
        let (timing, current) = (*self.fleet.timing(), self.fountain()?);
        let open = |key| Courier::new(timing, self.id(), salt, &key, self.serial(), current);
        let mut courier = self.open_recipient()?.map(|it| open(it.courier_key));
        if self.path.join(CAUGHT_UP).exists() {
            courier.iter_mut().for_each(Courier::withhold);
        }
        Ok(courier)
    }

    /// Whether the station was given this epoch with too little time to pass it on.
    pub(super) fn is_forced(&self) -> bool {
        self.path.join(FORCED).exists()
    }

    /// Any announcement of this epoch, ready to be passed on.
    pub fn fountain(&self) -> Result<Option<Fountain>> {
        let bytes = self.read(ANNOUNCEMENT)?;
        Ok(bytes.and_then(|bytes| Fountain::new(self.serial(), &bytes)))
    }
}
