use std::sync::Arc;

use anyhow::Result;
use quiet_mesh_core::{Catalog, Class, Fleet, Role, Run, StationId};
use quiet_mesh_scenario::Scenario;
use serde::{Deserialize, Serialize};

/// Who is in a fleet during one epoch, and what it computes. It holds no key and no position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// Names the fleet through all its epochs. Provisioning gives a new fleet one.
    pub fleet_id: Option<String>,
    /// The epoch, from 0.
    pub epoch: u32,
    /// The first run that this epoch plays.
    pub first_run: Run,
    /// The public class.
    pub class: Class,
    /// The names of the algorithms that every run computes.
    pub algorithms: Vec<String>,
    /// The decoys' ids, in ascending order.
    pub decoys: Vec<StationId>,
    /// The ids that no station holds any more, in ascending order.
    pub retired: Vec<StationId>,
    /// The stations' names by id, or none at all.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<Option<String>>,
}

impl Roster {
    /// The first epoch of a fleet with one role for each station of `class`.
    pub fn new(class: Class, roles: &[Role], algorithms: Vec<String>) -> Self {
        let with = |role| (0..).zip(roles).filter(move |&(_, &it)| it == role);
        Roster {
            fleet_id: None,
            epoch: 0,
            first_run: 0,
            class,
            algorithms,
            decoys: with(Role::Decoy).map(|(id, _)| id).collect(),
            retired: with(Role::Retired).map(|(id, _)| id).collect(),
            names: Vec::new(),
        }
    }

    /// The first epoch of a scenario's fleet.
    pub fn of(scenario: &Scenario) -> Self {
        let (class, algorithms) = (scenario.class.clone(), scenario.algorithms.clone());
        let mut roster = Roster::new(class, &scenario.roles(), algorithms);
        if scenario.stations.iter().any(|it| it.name.is_some()) {
            roster.names = scenario.stations.iter().map(|it| it.name.clone()).collect();
        }
        roster
    }

    /// Every id, retired ones included.
    pub fn ids(&self) -> std::ops::Range<StationId> {
        0..self.class.stations as StationId
    }

    /// What `id` is for.
    pub fn role(&self, id: StationId) -> Role {
        if self.retired.binary_search(&id).is_ok() {
            Role::Retired
        } else if self.decoys.binary_search(&id).is_ok() {
            Role::Decoy
        } else {
            Role::Rover
        }
    }

    /// What the operator calls `id`.
    pub fn name(&self, id: StationId) -> Option<&str> {
        self.names.get(usize::from(id))?.as_deref()
    }

    /// The fleet, with its algorithms from `catalog`.
    pub fn fleet(&self, catalog: &Catalog) -> Result<Arc<Fleet>> {
        let roles = self.ids().map(|id| self.role(id)).collect();
        let algorithm = catalog.resolve(&self.algorithms)?;
        Ok(Fleet::new(
            self.class.clone(),
            self.epoch,
            roles,
            algorithm,
        )?)
    }
}
