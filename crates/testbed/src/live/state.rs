//! What the live page shows.

use std::path::{Path, PathBuf};
use std::time::Duration;

use quiet_mesh_core::{Role, StationId, Time, Timing};
use quiet_mesh_radio::control::Control;
use quiet_mesh_scenario::{Map, Scenario};
use quiet_mesh_sim::Power;
use quiet_mesh_station::Folder;
use serde_json::{Value, json};

use super::apertures::OpenApertures;
use crate::layout::{CHANNEL, FLEET};
use crate::processes::ask_all;
use quiet_mesh_sim::player::{Experiment, Scoreboard};

/// A station that takes longer is shown as not answering.
const ANSWER_WITHIN: Duration = Duration::from_millis(250);

pub(super) struct Watcher {
    board: Scoreboard,
    out: PathBuf,
    timing: Timing,
    roles: Vec<Role>,
    scenario: Scenario,
    apertures: Option<OpenApertures>,
    fixed: Value,
}

impl Watcher {
    pub fn new(experiment: &Experiment, out: &Path, board: Scoreboard) -> Self {
        let (scenario, fleet) = (&experiment.scenario, &experiment.setup.fleet);
        Watcher {
            board,
            out: out.to_owned(),
            timing: *experiment.timing(),
            roles: scenario.roles(),
            scenario: scenario.clone(),
            apertures: OpenApertures::of(&experiment.setup),
            fixed: json!({
                "rovers": fleet.rovers(),
                "quorum": fleet.quorum(),
                "schedule": scenario.class.schedule,
                "air_seconds": experiment.timing().air_seconds(),
                "post_ids": Vec::from_iter(scenario.posts.iter().map(|post| post.id)),
            }),
        }
    }

    /// The mesh as it stands in the latest run to have started.
    pub fn map(&self) -> Map {
        let mut scenario = self.scenario.clone();
        let mesh = scenario.mesh_at(self.board.lock().time.run().unwrap_or(0));
        for (station, place) in scenario.stations.iter_mut().zip(mesh.stations) {
            station.place = place;
        }
        let mut map = Map::of(&scenario);
        map.legend.clear();
        map
    }

    pub fn state(&mut self) -> Value {
        let mut control = Control::connect(&self.out.join(CHANNEL), Duration::ZERO).ok();
        let timing = control.as_mut().and_then(|it| it.status().ok()?.timing);
        self.timing = timing.unwrap_or(self.timing);
        let facts = self.board.lock().clone();
        let (run, slot) = match facts.time {
            Time::BeforeFirstRun => (0, 0),
            Time::At { run, slot } => (run, slot),
        };
        let mut stations = Vec::from_iter(facts.power.iter().zip(&self.roles).map(|state| {
            let state = match state {
                (_, Role::Retired) => "retired",
                (Power::Down, _) => "down",
                (Power::Paused, _) => "paused",
                (Power::Up, Role::Relay) => "relay",
                (Power::Up, Role::Rover) => "up",
            };
            json!({ "state": state })
        }));
        let up = (0..).zip(&stations).filter(|(_, it)| it["state"] == "up");
        let up: Vec<StationId> = up.map(|(id, _)| id).collect();
        let fleet = self.out.join(FLEET);
        let client = |id| Folder::of(&fleet, id).client().with_timeout(ANSWER_WITHIN);
        for (&id, status) in up.iter().zip(ask_all(&up, |&id| client(id).begin_status())) {
            if let Ok(status) = status {
                stations[usize::from(id)]["progress"] = json!(status.progress);
                stations[usize::from(id)]["recovering"] = json!(status.recovering);
            }
        }
        let open = self
            .apertures
            .as_mut()
            .filter(|_| slot < self.timing.slots_per_run);
        let corners = open.map_or_else(Vec::new, |it| {
            it.corners(run, slot / self.timing.block_slots)
        });
        json!({
            "fleet": self.fixed,
            "timing": self.timing,
            "run": run,
            "slot": slot,
            "moves": self.scenario.moves.partition_point(|step| step.run <= run),
            "apertures": Vec::from_iter(self.map().project(&corners).chunks(4)),
            "stations": stations,
            "cuts": facts.cuts,
            "committed": facts.committed,
            "runs": facts.runs,
            "heard": control.and_then(|mut control| control.posts().ok()),
        })
    }
}
