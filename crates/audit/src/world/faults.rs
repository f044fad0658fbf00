//! What fails in a run: a share of all stations at random, and what the scenario scripts.

use quiet_mesh_core::cells::Stage;
use quiet_mesh_core::{Place, Run, StationId};
use quiet_mesh_scenario::{Fault, FaultKind, Mesh, Move, Scenario};
use rand::prelude::*;

use super::conditions::Failing;
use super::{Subject, draws};
use crate::features::PARTS;

impl Subject {
    /// The faults of the audit's `run`, in shares of it and in order of start.
    pub(super) fn faults(&self, run: Run, mesh: &Mesh) -> Vec<Fault> {
        let (mut faults, places) = (self.random_faults(run), &mesh.stations);
        faults.extend(scripted_faults(&self.scenario, self.scripted(run)));
        let (scenario, rockfall) = (&self.scenario, self.conditions.rockfall);
        if self.conditions.split {
            let from = |id: StationId| nearest_rovers(scenario, places[usize::from(id)]);
            let rovers = from(from(0).pop().unwrap_or(0));
            let thirds = rovers.chunks(rovers.len().div_ceil(3).max(1));
            faults.extend(thirds.map(|third| fault([0.0, 1.0], FaultKind::Cut, third.to_vec())));
        }
        if let (Some(post), 1..) = (scenario.posts.get(scenario.posts.len() / 2), rockfall) {
            let mut buried = nearest_rovers(scenario, post.place);
            buried.truncate(rockfall);
            faults.push(fault([0.5, 1.0], FaultKind::Crash, buried));
        }
        faults.sort_by(|a, b| a.at.total_cmp(&b.at));
        faults
    }

    /// The fence's failures are no secret, so subjects with one seed share them. They also share
    /// those that last for good, which would otherwise make a mesh differ from itself.
    fn random_faults(&self, run: Run) -> Vec<Fault> {
        let [whole, parts, for_good] = match self.conditions.failing {
            Failing::Mixed => [1.0 / 3.0; 3],
            Failing::Whole => [1.0, 0.0, 0.0],
            Failing::Parts | Failing::Entries | Failing::Votes => [0.0, 1.0, 0.0],
            Failing::ForGood => [0.0, 0.0, 1.0],
        }
        .map(|share| share * self.conditions.down / 100.0);
        let mut lasting = draws("lasting faults", &[self.seed]);
        let mut rngs = [
            self.draws("faults", run),
            draws("the fence's faults", &[self.seed, run]),
        ];
        let mut faults = Vec::new();
        for (id, station) in (0..).zip(&self.scenario.stations) {
            let rng = &mut rngs[usize::from(station.is_in_fence())];
            let luck = rng.random::<f64>() * (1.0 - for_good);
            let span = if lasting.random_bool(for_good) || luck < whole {
                [0.0, 1.0]
            } else if luck < whole + parts {
                self.random_span(rng)
            } else {
                continue;
            };
            let kind = [FaultKind::Crash, FaultKind::Pause][rng.random_range(0..2)];
            let is_outage = self.conditions.sudden && self.fenced.is_some();
            faults.push(fault(
                span,
                if is_outage { FaultKind::Outage } else { kind },
                vec![id],
            ));
        }
        faults
    }

    fn random_span(&self, rng: &mut SmallRng) -> [f64; 2] {
        if let Some((cells, _)) = &self.fenced {
            // Most of a run's time is silence, in which a failure would test little.
            let at = cells.share_at(match self.conditions.failing {
                Failing::Entries => cells.first_slot(Stage::Contest, 0),
                Failing::Votes => cells.first_slot(Stage::Poll, 0),
                _ => rng.random_range(0..cells.timing.slots_per_run),
            });
            return [at, at + rng.random::<f64>()];
        }
        let at = rng.random_range(0..PARTS);
        [at, rng.random_range(at + 1..=PARTS)].map(|part| part as f64 / PARTS as f64)
    }
}

pub(crate) fn fault([at, until]: [f64; 2], kind: FaultKind, stations: Vec<StationId>) -> Fault {
    Fault {
        at,
        until: (until < 1.0).then_some(until),
        kind,
        stations,
    }
}

/// The scenario's faults that are under way in its `run`, in shares of that run.
pub(crate) fn scripted_faults(scenario: &Scenario, run: Run) -> impl Iterator<Item = Fault> {
    let start = run as f64;
    let under_way = move |it: &&Fault| {
        it.at < start + 1.0 && (it.at >= start || it.until.is_none_or(|end| end > start))
    };
    scenario.faults.iter().filter(under_way).map(move |it| {
        let span = [it.at, it.until.unwrap_or(f64::INFINITY)];
        let span = span.map(|time| (time - start).max(0.0));
        fault(span, it.kind, it.stations.clone())
    })
}

/// Gives two meshes inside one fence the faults and moves of the fence that either has. Posts can
/// hear which relays are down, and that says nothing of the rovers.
pub fn share_fence_faults(a: &mut Scenario, b: &mut Scenario) {
    if !a.has_fence() || a.fence() != b.fence() {
        return;
    }
    let runs = a.runs.max(b.runs);
    let scripts = [&*b, &*a].map(fence_script);
    for (mesh, (faults, moves)) in [a, b].into_iter().zip(scripts) {
        mesh.runs = runs;
        mesh.faults.extend(faults);
        mesh.moves.extend(moves);
        mesh.moves.sort_by_key(|it| it.run);
    }
}

/// A scenario's faults and moves, as far as they touch its fence.
pub(super) fn fence_script(scenario: &Scenario) -> (Vec<Fault>, Vec<Move>) {
    let is_in_fence = |id: &StationId| scenario.stations[usize::from(*id)].is_in_fence();
    let (mut faults, mut moves) = (scenario.faults.clone(), scenario.moves.clone());
    (faults.iter_mut()).for_each(|it| it.stations.retain(is_in_fence));
    faults.retain(|it| !it.stations.is_empty());
    moves.retain(|it| is_in_fence(&it.station));
    (faults, moves)
}

/// The rovers that drive, nearest to `place` first.
pub(crate) fn nearest_rovers(scenario: &Scenario, place: Place) -> Vec<StationId> {
    let distance = |&id: &StationId| scenario.stations[usize::from(id)].place.distance(place);
    let mut rovers = scenario.rovers();
    rovers.retain(|&id| scenario.stations[usize::from(id)].is_free_rover());
    rovers.sort_by(|a, b| distance(a).total_cmp(&distance(b)));
    rovers
}
