//! The relays that a survey has asked to have moved back.
//!
//! An epoch has each relay where it stands, so the next survey would otherwise be held to that.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use quiet_mesh_core::{Place, StationId};
use quiet_mesh_plan::CrewWork;
use quiet_mesh_private::create_private;
use quiet_mesh_scenario::{Scenario, Station};
use serde::{Deserialize, Serialize};

/// A place that is saved and read again is no further out.
const SAME_M: f64 = 0.1;

/// It holds for as long as an epoch has the relay where it was `found`.
#[derive(Serialize, Deserialize)]
struct Errand {
    id: StationId,
    found: Place,
    meant: Place,
}

pub(super) struct Errands {
    file: PathBuf,
    all: Vec<Errand>,
}

impl Errands {
    /// Those of the fleet whose first folder is `home`.
    pub fn open(home: &Path) -> Result<Self> {
        let file = home.join("errands.json");
        let all = match fs::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            text => text.and_then(|it| Ok(serde_json::from_slice(&it)?)),
        };
        let all = all.with_context(|| format!("cannot read {}", file.display()))?;
        Ok(Errands { file, all })
    }

    /// The `stations` where they should stand.
    pub fn done(&self, stations: &[Station]) -> Vec<Station> {
        let done = |(id, station): (StationId, &Station)| {
            let is_open = |it: &&Errand| it.id == id && it.found.distance(station.place) < SAME_M;
            let place = self
                .all
                .iter()
                .rfind(is_open)
                .map_or(station.place, |it| it.meant);
            Station {
                place,
                ..station.clone()
            }
        };
        (0..).zip(stations).map(done).collect()
    }

    /// Adds the moves of the `work` that mends the fence as `built`.
    pub fn add(mut self, work: &CrewWork, built: &Scenario) -> Result<()> {
        if work.moves.is_empty() {
            return Ok(());
        }
        self.all.extend(work.moves.iter().filter_map(|it| {
            let (id, meant) = (it.id?, it.to.place);
            Some(Errand {
                id,
                found: built.station(id).place,
                meant,
            })
        }));
        let new = self.file.with_extension("new");
        let save = || {
            let mut file = create_private(&new)?;
            file.write_all(&serde_json::to_vec(&self.all)?)?;
            file.sync_all()?;
            fs::rename(&new, &self.file)
        };
        save().with_context(|| format!("cannot write {}", self.file.display()))
    }
}
