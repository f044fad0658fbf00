//! Sets up the courier of announcements from a station's identity.

use anyhow::Result;
use quiet_mesh_core::{Courier, Fountain, Run, RunReport, least_runs_to_spread};

use super::Identity;
use super::identity::ANNOUNCEMENT;

/// Marks an epoch that the station was only told the others have.
pub(super) const CAUGHT_UP: &str = "caught-up";

impl Identity {
    /// The station's courier during this epoch. An identity of format 1 has none.
    pub fn open_courier(&self, salt: u64) -> Result<Option<Courier>> {
        let (timing, current) = (self.fleet.timing().clone(), self.fountain()?);
        let open = |key| Courier::new(timing, self.id(), salt, &key, self.serial(), current);
        let mut courier = self.open_recipient()?.map(|it| open(it.courier_key));
        // New hardware has its epoch whether or not the fleet was ever given that.
        let is_new = self.card.roster.joined.get(&self.id()) == Some(&self.fleet.epoch());
        if self.is_caught_up() || is_new {
            courier.iter_mut().for_each(Courier::withhold);
        }
        Ok(courier)
    }

    pub(super) fn is_caught_up(&self) -> bool {
        self.path.join(CAUGHT_UP).exists()
    }

    /// The latest run in which this station can start to pass on an announcement of `len` bytes, for
    /// every other to have it by `first_run`.
    pub(super) fn last_run_to_spread(&self, len: u16, first_run: Run) -> Option<Run> {
        first_run.checked_sub(least_runs_to_spread(&self.fleet, len))
    }

    /// Whether a run shows that most rovers or most relays are in this epoch. The others may be needed
    /// for a quorum.
    pub fn has_most_of_the_fleet(&self, report: &RunReport) -> bool {
        let relays = self.fleet.fence().map_or(0, |it| it.fence().stations.len());
        let has_rovers = (report.rovers_heard).is_some_and(|it| 2 * it > self.fleet.rovers());
        let has_relays = (report.relays_down.as_ref()).is_some_and(|it| 2 * it.len() < relays);
        report.run >= self.first_run() && (report.stall.is_none() || has_rovers || has_relays)
    }

    /// Any announcement of this epoch, ready to be passed on.
    pub fn fountain(&self) -> Result<Option<Fountain>> {
        let bytes = self.read(ANNOUNCEMENT)?;
        Ok(bytes.and_then(|bytes| Fountain::new(self.serial(), &bytes)))
    }
}
