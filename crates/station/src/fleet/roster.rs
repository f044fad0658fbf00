use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{Catalog, Class, Fleet, Role, Run, StationId};
use quiet_mesh_scenario::Scenario;
use serde::{Deserialize, Serialize};

use super::identity::{FORMAT, parse_versioned};
use crate::folder::ROSTER_FILE;

/// Who is in a fleet during one epoch, and what it computes. It holds no key and no position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roster {
    /// The version of this layout, and of the files beside it in a station's folder.
    pub(crate) format: u32,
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
            format: FORMAT,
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

    /// Reads the `roster.json` that provisioning wrote, at `path` or in the folder `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let file = Self::file(path);
        let read = || parse_versioned(&fs::read(&file)?);
        read().with_context(|| format!("cannot read the roster {}", file.display()))
    }

    pub(crate) fn file(path: &Path) -> PathBuf {
        match path.is_dir() {
            true => path.join(ROSTER_FILE),
            false => path.into(),
        }
    }

    /// Makes this roster the epoch after `last`. Ids keep their meaning, since tallies are kept by
    /// id: a roster only grows, and a retired station stays so until it is reinstated.
    pub fn after(
        mut self,
        last: &Roster,
        retire: &[StationId],
        reinstate: &[StationId],
    ) -> Result<Self> {
        let (epoch, had, has) = (last.epoch, last.class.stations, self.class.stations);
        ensure!(
            has >= had,
            "the scenario has {has} stations, but epoch {epoch} had {had}: keep every row, and retire those that are gone"
        );
        ensure!(
            self.first_run > last.first_run,
            "the first run must come after run {}, with which epoch {epoch} began",
            last.first_run
        );
        ensure!(
            self.algorithms == last.algorithms,
            "epoch {epoch} ran {:?}, and other algorithms need a new fleet",
            last.algorithms
        );
        for id in last.ids() {
            let Some(name) = last.name(id).filter(|&name| self.name(id) != Some(name)) else {
                continue;
            };
            let moved = self
                .ids()
                .find(|&new| new != id && self.name(new) == Some(name));
            if let Some(new) = moved {
                anyhow::bail!(
                    "{name:?} was station {id} and is now station {new}: keep the rows in their order, and add new ones last"
                );
            }
        }
        for id in reinstate {
            ensure!(last.retired.contains(id), "station {id} is not retired");
        }
        let kept = last.retired.iter().filter(|id| !reinstate.contains(id));
        self.retired.extend(kept.chain(retire));
        self.retired.sort_unstable();
        self.retired.dedup();
        self.decoys
            .retain(|id| self.retired.binary_search(id).is_err());
        self.fleet_id.clone_from(&last.fleet_id);
        self.epoch = epoch.checked_add(1).context("no epoch is left")?;
        Ok(self)
    }

    /// The id of the station that has this name, or else this id.
    pub fn find(&self, station: &str) -> Result<StationId> {
        let named = self.ids().find(|&id| self.name(id) == Some(station));
        let numbered = station.parse().ok().filter(|id| self.ids().contains(id));
        (named.or(numbered)).with_context(|| format!("the roster has no station {station:?}"))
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
