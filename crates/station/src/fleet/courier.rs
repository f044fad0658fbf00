//! Sets up the courier of announcements from a station's identity.

use anyhow::Result;
use quiet_mesh_core::{Allowance, Courier, Fountain, RunReport, abridge};

use super::Identity;
use super::identity::ANNOUNCEMENT;

/// Marks an epoch that the station was only told the others have.
pub(super) const CAUGHT_UP: &str = "caught-up";

/// Marks an epoch that the station was handed, until it has heard that another has it.
pub(super) const UNSPREAD: &str = "unspread";

/// The same for an epoch with a longer period, which the station begins in any case.
pub(super) const UNECHOED: &str = "unechoed";

impl Identity {
    /// The station's courier during this epoch. An identity of format 1 has none.
    pub fn open_courier(&self, salt: u64) -> Result<Option<Courier>> {
        let timing = self.fleet.timing().clone();
        let current = Fountain::new(self.serial(), &self.announcement()?);
        let open = |key| Courier::new(timing, self.id(), salt, &key, self.serial(), current);
        let mut courier = self.courier_key()?.map(open);
        // New hardware has its epoch whether or not the fleet was ever given that.
        let is_new = self.card.roster.joined.get(&self.id()) == Some(&self.fleet.epoch());
        if self.is_caught_up() || is_new {
            courier.iter_mut().for_each(Courier::withhold);
        }
        Ok(courier)
    }

    /// The key of its beacons.
    pub fn courier_key(&self) -> Result<Option<[u8; 32]>> {
        Ok(self.open_recipient()?.map(|it| it.courier_key))
    }

    /// Whether the fleet may never get this epoch, which therefore cancels none yet.
    pub(super) fn is_unspread(&self) -> bool {
        self.path.join(UNSPREAD).exists() && !self.is_entered()
    }

    /// Whether the station may be the only one to have this epoch.
    pub(super) fn may_be_held_alone(&self) -> bool {
        self.is_unspread() || self.path.join(UNECHOED).exists()
    }

    /// Whether the air has carried this epoch to every station, or is doing so.
    pub(super) fn is_delivered(&self) -> bool {
        self.files().any(|it| it == ANNOUNCEMENT) && !self.is_unspread() && !self.is_caught_up()
    }

    pub(super) fn is_caught_up(&self) -> bool {
        self.path.join(CAUGHT_UP).exists()
    }

    /// The time that a `whole` announcement needs to spread during this epoch.
    pub(super) fn allowance(&self, whole: &[u8]) -> Result<Allowance> {
        let len = abridge(whole, &self.common_text()?).len();
        Ok(Allowance::of(&self.fleet, len.try_into()?))
    }

    /// Whether a run shows that most rovers or most relays are in this epoch. The others may be needed
    /// for a quorum. A fixed station goes by the relays alone, since posts hear when one catches up.
    pub fn has_most_of_the_fleet(&self, report: &RunReport) -> bool {
        let relays = self.fleet.fence().map_or(0, |it| it.fence().stations.len());
        let has_rovers = (report.rovers_heard).is_some_and(|it| 2 * it > self.fleet.rovers());
        let has_relays = (report.relays_down.as_ref()).is_some_and(|it| 2 * it.len() < relays);
        let is_free = self.fleet.index_of(self.id()).is_none();
        report.run >= self.first_run()
            && (has_relays || is_free && (report.stall.is_none() || has_rovers))
    }

    /// Empty if the epoch went by hand.
    pub fn announcement(&self) -> Result<Vec<u8>> {
        Ok(self.read(ANNOUNCEMENT)?.unwrap_or_default().to_vec())
    }

    /// What announcements are abridged by during this epoch.
    pub fn common_text(&self) -> Result<Vec<u8>> {
        Ok((self.card.roster.charter()).common_text(&self.announcement()?))
    }
}

#[test]
fn a_fixed_station_judges_by_the_relays_alone() {
    use quiet_mesh_core::{Role, Stall};

    let mut scenario = quiet_mesh_scenario::generate::fenced_canyon(3, 200.0, 1);
    scenario.stations[3].role = Role::Rover;
    scenario.fit_fence().unwrap();
    let roster = quiet_mesh_testbed::roster_of(&scenario).unwrap();
    // That crate has its own build of this one.
    let roster = serde_json::from_value(serde_json::json!(roster)).unwrap();
    let dir = tempfile::tempdir().unwrap();
    let roster = crate::Roster {
        fence: scenario.fence(),
        ..roster
    };
    crate::provision(
        dir.path(),
        &roster,
        None,
        crate::Secret::Insecure { seed: 1 },
    )
    .unwrap();
    let judged = |stall, rovers_heard, relays_down| {
        let report = RunReport {
            run: 0,
            stall,
            rovers_heard: Some(rovers_heard),
            rovers_needed: 3,
            relays_down: Some(relays_down),
            awaited: Vec::new(),
            batteries: Vec::new(),
        };
        // A free rover, a parked one and a relay.
        [0, 3, 4].map(|id| {
            let identity =
                super::epochs::current(&crate::Folder::of(dir.path(), id), &Default::default());
            identity.unwrap().has_most_of_the_fleet(&report)
        })
    };
    assert_eq!(
        judged(None, 4, scenario.ids_of(Role::Relay)),
        [true, false, false]
    );
    assert_eq!(judged(Some(Stall::TooFewRovers), 0, Vec::new()), [true; 3]);
}
