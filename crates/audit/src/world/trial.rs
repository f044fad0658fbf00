//! What fails in a run: a share of all stations at random, and what the scenario scripts.

use quiet_mesh_core::fence::timetable::Stage;
use quiet_mesh_core::{Run, StationId};
use quiet_mesh_scenario::FaultKind::{Crash, Cut, Outage, Pause};
use quiet_mesh_scenario::{Fault, Mesh};
use rand::prelude::*;

use super::conditions::Failing;
use super::script::nearest_rovers;
use super::{Subject, draws};
use crate::features::PARTS;

/// The state of a mesh in one run.
pub(crate) struct Trial {
    /// It has no posts.
    pub mesh: Mesh,
    /// In shares of the run, from 0 to 1.
    pub faults: Vec<Fault>,
}

impl Subject {
    /// A scripted run, with fresh faults and moves on top.
    pub(crate) fn trial(&self, run: Run) -> Trial {
        let mesh = self.mesh(run);
        Trial {
            faults: self.faults(run, &mesh),
            mesh,
        }
    }

    /// The faults of the audit's `run`, in shares of it and in order of start.
    fn faults(&self, run: Run, mesh: &Mesh) -> Vec<Fault> {
        let (mut faults, places) = (self.random_faults(run), &mesh.stations);
        let script = self.scenario.faults.iter();
        faults.extend(script.filter_map(|it| it.during(self.scripted(run))));
        let (scenario, rockfall) = (&self.scenario, self.conditions.rockfall);
        if self.conditions.split {
            let from = |id: StationId| nearest_rovers(scenario, places[usize::from(id)]);
            let rovers = from(from(0).pop().unwrap_or(0));
            let thirds = rovers.chunks(rovers.len().div_ceil(3).max(1));
            faults.extend(thirds.map(|third| Fault::in_run([0.0, 1.0], Cut, third.to_vec())));
        }
        if let (Some(post), 1..) = (scenario.posts.get(scenario.posts.len() / 2), rockfall) {
            let mut buried = nearest_rovers(scenario, post.place);
            buried.truncate(rockfall);
            faults.push(Fault::in_run([0.5, 1.0], Crash, buried));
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
            Failing::Parts | Failing::Entries | Failing::Blobs => [0.0, 1.0, 0.0],
            Failing::WholeOrEntries => [0.5, 0.5, 0.0],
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
            let kind = [Crash, Pause][rng.random_range(0..2)];
            let is_outage = self.conditions.sudden && self.fenced.is_some();
            let kind = if is_outage { Outage } else { kind };
            faults.push(Fault::in_run(span, kind, vec![id]));
        }
        faults
    }

    fn random_span(&self, rng: &mut SmallRng) -> [f64; 2] {
        if let Some((cells, _)) = &self.fenced {
            // Most of a run's time is silence, in which a failure would test little.
            let at = cells.share_at(match self.conditions.failing {
                Failing::Entries | Failing::WholeOrEntries => cells.first_slot(Stage::Contest, 0),
                Failing::Blobs => cells.first_slot(Stage::Blobs, 0),
                _ => rng.random_range(0..cells.timing.slots_per_run),
            });
            return [at, at + rng.random::<f64>()];
        }
        let at = rng.random_range(0..PARTS);
        [at, rng.random_range(at + 1..=PARTS)].map(|part| part as f64 / PARTS as f64)
    }
}
