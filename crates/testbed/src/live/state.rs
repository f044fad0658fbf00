//! What the live page shows.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use hyper::body::Bytes;
use quiet_mesh_client::{Client, FenceReport, Status};
use quiet_mesh_core::{Fleet, Place, Run, StationId, Time, Timing, Upkeep};
use quiet_mesh_radio::control::{Control, Steered};
use quiet_mesh_scenario::{Map, Scenario};
use quiet_mesh_sim::Power;
use quiet_mesh_sim::player::{Experiment, Scoreboard, Scores};
use quiet_mesh_station::Folder;
use serde::Serialize;
use serde_json::{Value, json};

use super::apertures::OpenApertures;
use super::unserved;
use crate::layout::{CHANNEL, FLEET};
use crate::processes::ask_all;

/// A station that takes longer is shown as not answering.
const ANSWER_WITHIN: Duration = Duration::from_millis(250);

/// One moment, as server-sent events.
#[derive(Clone, Default)]
pub(super) struct View {
    pub map: Bytes,
    pub state: Bytes,
    pub is_last: bool,
}

/// The relays that a run did not hear. No run can tell why, but the launcher knows which are running now.
#[derive(Serialize)]
struct Unheard {
    /// Those that are paused are among these. The one to mend first comes first.
    not_running: Vec<StationId>,
    running: Vec<StationId>,
}

impl Unheard {
    fn of(upkeep: &Upkeep, power: &[Power]) -> Self {
        let down = upkeep.down.iter().map(|it| it.station);
        let (running, not_running) = (down.chain(upkeep.cut_off.iter().copied()))
            .partition(|&id| power.get(usize::from(id)) == Some(&Power::Up));
        Unheard {
            not_running,
            running,
        }
    }
}

pub(super) struct Watcher {
    board: Scoreboard,
    out: PathBuf,
    timing: Timing,
    scenario: Scenario,
    apertures: Option<OpenApertures>,
    /// What the last run told of the fence, and the corners of the floor that is not served.
    report: Option<(FenceReport, Vec<Place>)>,
    /// The run in which each station was last seen to have voted.
    voted: Vec<Option<Run>>,
    /// The maps of this run and of the last, each after so many moves, and their event.
    drawn: Option<([usize; 2], [Map; 2], Bytes)>,
    /// The stations that were moved by hand, and are not where the scenario has them.
    by_hand: Vec<(StationId, Place)>,
    /// The epoch of that event.
    epoch: u32,
}

impl Watcher {
    pub fn new(experiment: &Experiment, out: &Path, board: Scoreboard) -> Self {
        let (scenario, fleet) = (&experiment.scenario, &experiment.setup.fleet);
        Watcher {
            board,
            out: out.to_owned(),
            timing: experiment.timing().clone(),
            scenario: scenario.clone(),
            apertures: OpenApertures::of(&experiment.setup),
            report: None,
            voted: vec![None; scenario.stations.len()],
            drawn: None,
            by_hand: Vec::new(),
            epoch: fleet.epoch(),
        }
    }

    fn describe(&self, fleet: &Fleet) -> Value {
        let scenario = &self.scenario;
        json!({
            "rovers": fleet.rovers(),
            "quorum": fleet.quorum(),
            "voters": fleet.link().voters().count(),
            "schedule": fleet.class().schedule,
            "has_fence": fleet.fence().is_some(),
            "roles": fleet.roles()[..scenario.stations.len()],
            "names": Vec::from_iter(scenario.stations.iter().map(|it| &it.name)),
            "post_ids": Vec::from_iter(scenario.posts.iter().map(|post| post.id)),
        })
    }

    pub fn view(&mut self, is_last: bool) -> View {
        let mut control = Control::connect(&self.out.join(CHANNEL), Duration::ZERO).ok();
        let timing = control.as_mut().and_then(|it| it.status().ok()?.timing);
        let timing = timing.unwrap_or(self.timing.clone());
        self.timing = timing.clone();
        let scores = self.board.lock().clone();
        let (run, slot) = match (scores.time, scores.runs.front()) {
            // The end may have cut short a run that began with moves.
            (_, Some(last)) if is_last => (last.run, timing.slots_per_run),
            (Time::BeforeFirstRun, _) => (0, 0),
            (Time::At { run, slot }, _) => (run, slot.min(timing.slots_per_run)),
        };
        let mut up = self.scenario.rovers();
        up.retain(|&id| scores.fleet.is_rover(id));
        up.retain(|&id| scores.power[usize::from(id)] == Power::Up && !is_last);
        let mut stations = Vec::from_iter(scores.power.iter().map(|power| match power {
            Power::Up => json!({}),
            Power::Down => json!({ "power": "down" }),
            Power::Paused => json!({ "power": "paused" }),
        }));
        for (&id, status) in up
            .iter()
            .zip(ask_all(&up, |&id| self.client(id).begin_status()))
        {
            if let Ok(status) = status {
                stations[usize::from(id)] = self.progress(id, &status);
            }
        }
        self.follow_fence(&scores, &up);
        let open = self.apertures.as_mut().zip(timing.block_at(slot));
        let corners = open.map_or_else(Vec::new, |(it, block)| it.corners(run, block.index));
        let steered = control.as_mut().and_then(|it| it.steered().ok());
        steered.iter().for_each(|it| self.follow_moves(it));
        let heard = control.and_then(|mut control| control.posts().ok());
        let block = heard
            .as_ref()
            .and_then(|it| timing.block_at(it.recent.first()?.0));

        let runs = [run, scores.runs.front().map_or(run, |last| last.run)];
        let moves = runs.map(|run| self.scenario.moves.partition_point(|step| step.run <= run));
        let epoch = std::mem::replace(&mut self.epoch, scores.fleet.epoch());
        let drawn = (self.drawn.take()).filter(|it| it.0 == moves && epoch == self.epoch);
        let drawn = drawn.unwrap_or_else(|| {
            let maps = runs.map(|run| self.map(run));
            let svgs = [
                Some(maps[0].svg()),
                (moves[0] != moves[1]).then(|| maps[1].svg()),
            ];
            (
                moves,
                maps,
                event(
                    "map",
                    &json!({ "svgs": svgs, "fleet": self.describe(&scores.fleet) }),
                ),
            )
        });
        let (_, maps, map_event) = self.drawn.insert(drawn);
        let (report, unserved) = self
            .report
            .as_ref()
            .map_or((None, &[][..]), |it| (Some(&it.0), &it.1));
        let areas = maps.each_ref().map(|map| {
            let tiles = |corners| json!(Vec::from_iter(map.project(corners).chunks(4)));
            json!({ "aperture": tiles(&corners), "unserved": tiles(unserved) })
        });
        let state = json!({
            "ended": is_last,
            "run": run,
            "slot": slot,
            "ns": timing.ns_at(slot),
            "phases": Vec::from_iter(timing.phases()),
            "air_seconds": timing.air_seconds(),
            "areas": areas,
            "fence": report,
            "unheard": report.map(|it| Unheard::of(&it.upkeep, &scores.power)),
            "stations": stations,
            "cuts": steered.map_or(scores.cuts, |it| it.cuts),
            "committed": scores.committed,
            "runs": scores.runs,
            "heard": heard,
            "heard_block": block.map(|it| [it.first_slot, it.slots]),
        });
        View {
            map: map_event.clone(),
            state: event("state", &state),
            is_last,
        }
    }

    fn client(&self, id: StationId) -> Client {
        Folder::of(&self.out.join(FLEET), id)
            .client()
            .with_timeout(ANSWER_WITHIN)
    }

    /// A station forgets how far it got once it has closed the run, some time before the deadline.
    fn progress(&mut self, id: StationId, status: &Status) -> Value {
        let (voted, run) = (
            &mut self.voted[usize::from(id)],
            status.clock.and_then(|it| it.run),
        );
        if status.progress.voted {
            *voted = run;
        }
        json!({
            "progress": status.progress,
            "recovering": status.recovering,
            "has_voted": run.is_some() && *voted == run,
            "has_closed": status.clock.is_some_and(|it| it.slot >= self.timing.cutoff_slot),
        })
    }

    /// Takes the relays that are down from the last result, or after an abort from a rover. What an
    /// earlier run told is dropped.
    fn follow_fence(&mut self, scores: &Scores, up: &[StationId]) {
        let Some((fence, last)) = scores.fleet.fence().zip(scores.runs.front()) else {
            return;
        };
        if self.report.as_ref().is_some_and(|it| it.0.run >= last.run) {
            return;
        }
        let down = last.result.as_ref().and_then(|it| it.get("relays_down"));
        let report = match down.and_then(|it| serde_json::from_value::<Vec<_>>(it.clone()).ok()) {
            Some(down) => Some(FenceReport {
                run: last.run,
                origin: None,
                upkeep: fence.upkeep(&down),
            }),
            None => (up.iter().step_by(up.len() / 8 + 1))
                .filter_map(|&id| self.client(id).fence().ok()?)
                .max_by_key(|it| (it.run, std::cmp::Reverse(it.upkeep.cut_off.len()))),
        };
        self.report = report.filter(|it| it.run >= last.run).map(|report| {
            let corners = unserved::corners(&self.scenario, fence, &report.upkeep);
            (report, corners)
        });
    }

    fn follow_moves(&mut self, steered: &Steered) {
        let scripted = self.scenario.moves.iter();
        let bits = |id, place: Place| (id, place.x_m.to_bits(), place.y_m.to_bits());
        let scripted = HashSet::<_>::from_iter(scripted.map(|it| bits(it.station, it.place)));
        let places = steered.places.iter().map(|(&id, &place)| (id, place));
        let by_hand = Vec::from_iter(places.filter(|it| !scripted.contains(&bits(it.0, it.1))));
        if by_hand != self.by_hand {
            (self.by_hand, self.drawn) = (by_hand, None);
        }
    }

    fn map(&self, run: Run) -> Map {
        let mut scenario = self.scenario.clone();
        let mesh = scenario.mesh_at(run);
        for (station, place) in scenario.stations.iter_mut().zip(mesh.stations) {
            station.place = place;
        }
        for &(id, place) in &self.by_hand {
            if let Some(station) = scenario.stations.get_mut(usize::from(id)) {
                station.place = place;
            }
        }
        let mut map = Map::of(&scenario);
        map.legend.clear();
        map
    }
}

fn event(name: &str, data: &Value) -> Bytes {
    format!("event: {name}\ndata: {data}\n\n").into()
}
