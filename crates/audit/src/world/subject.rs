use std::f64::consts::TAU;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use quiet_mesh_core::{ApertureTuning, Fence, FenceMap, Place, Run, ScheduleKind, Site};
use quiet_mesh_scenario::{Fault, Mesh, RadioPath, RadioProfile, Scenario};
use rand::prelude::*;

use super::cells::{Cells, shifted};
use super::conditions::Failing;
use super::terrain::Section;
use super::{Conditions, Control, Receiver, Secret, Terrain, derive, draws};

/// One mesh under some conditions: a source of runs.
///
/// Subjects with one seed play each run under the same key, which takes the masks out of what the
/// rival trains on. It is still scored on one run at a time, under keys that it has not met.
#[derive(Clone)]
pub struct Subject {
    pub(crate) scenario: Scenario,
    pub(crate) conditions: Conditions,
    /// The site and the tuning of a fleet on apertures.
    apertures: Option<(Site, ApertureTuning)>,
    pub(crate) terrain: Arc<Terrain>,
    /// The floor beside each station, if there is a ground and rovers drift.
    sections: Vec<Section>,
    /// The fence and its slots, on cells.
    pub(crate) cells: Option<Arc<Cells>>,
    pub(super) seed: u64,
    /// Sets its faults and moves apart from those of the other subjects with its seed.
    number: u64,
}

/// The state of a mesh in one run.
pub(crate) struct Trial {
    /// It has no posts, and its ranges are those at which posts hear.
    pub mesh: Mesh,
    /// In shares of the run, from 0 to 1.
    pub faults: Vec<Fault>,
}

impl Subject {
    /// Every key, fault and move follows from `seed` and the subject's `number` among its peers.
    pub fn new(scenario: Scenario, conditions: Conditions, seed: u64, number: u64) -> Result<Self> {
        let (map, terrain) = (scenario.fence_map()?, Terrain::of(&scenario).into());
        Self::inside(map, terrain, scenario, conditions, [seed, number])
    }

    /// Another mesh inside the same fence, under the same conditions and seed.
    pub(crate) fn peer(&self, scenario: Scenario, number: u64) -> Result<Self> {
        let map = self.cells.as_ref().map(|it| it.map.clone());
        let (terrain, conditions) = (self.terrain.clone(), self.conditions.clone());
        Self::inside(map, terrain, scenario, conditions, [self.seed, number])
    }

    fn inside(
        map: Option<Arc<FenceMap>>,
        terrain: Arc<Terrain>,
        mut scenario: Scenario,
        conditions: Conditions,
        [seed, number]: [u64; 2],
    ) -> Result<Self> {
        let stranger = conditions.top.filter(|it| !scenario.rovers().contains(it));
        ensure!(stranger.is_none(), "`top`: there is no such rover");
        if !conditions.script {
            (scenario.faults, scenario.inputs, scenario.moves) = Default::default();
        }
        if conditions.control == Some(Control::Aloha) {
            scenario.class.schedule = ScheduleKind::Aloha;
        }
        let mut apertures = None;
        if scenario.class.schedule == ScheduleKind::Apertures {
            let site = scenario.site();
            let site = site.context("apertures need a ground; `quiet-mesh plan` proposes one")?;
            apertures = Some((site.clone(), conditions.tuning(site.longest_link)?));
        }
        let fence = map.as_ref().map(|it| it.fence());
        impair(&mut scenario, &conditions, fence);
        let map = map.filter(|_| scenario.class.schedule == ScheduleKind::Cells);
        let most_rovers = match conditions.control {
            Some(Control::FewLevels) => 40,
            _ => usize::MAX,
        };
        let cells = map.map(|map| Arc::new(Cells::new(map, &scenario, most_rovers)));
        let mut sections = Vec::new();
        if scenario.ground.is_some() && conditions.drift > 0.0 {
            sections.extend(scenario.stations.iter().map(|it| terrain.nearest(it.place)));
        }
        let subject = Subject {
            cells,
            scenario,
            conditions,
            apertures,
            terrain,
            sections,
            seed,
            number,
        };
        subject.check()?;
        Ok(subject)
    }

    pub(super) fn cells(&self) -> &Cells {
        self.cells.as_ref().expect("the mesh is on cells")
    }

    /// The same mesh with another kind of secret.
    pub(crate) fn with_secret(&self, secret: Secret) -> Self {
        let mut subject = self.clone();
        subject.conditions.secret = secret;
        subject
    }

    /// The site and tuning in a run, on apertures.
    pub(crate) fn apertures(&self, run: Run) -> Option<(Site, ApertureTuning)> {
        let (mut site, tuning) = self.apertures.clone()?;
        site.secret = match self.conditions.secret {
            Secret::Shared => derive("ground secret", &[self.seed]),
            Secret::Fresh => derive("a run's ground secret", &[self.seed, run]),
            Secret::Own => derive("a mesh's ground secret", &[self.seed, self.number]),
        };
        Some((site, tuning))
    }

    /// The same mesh standing still, in runs that are never scored.
    pub(super) fn rehearsing(&self) -> Self {
        let mut subject = self.clone();
        (subject.conditions.drift, subject.seed) = (0.0, !self.seed);
        subject.scenario.moves.clear();
        subject
    }

    /// What is done to its runs, in words.
    pub(crate) fn describe(&self) -> String {
        let radio = self.scenario.impairments;
        let mut words = format!(
            "{}% of all stations fail, power has steps of {} dB, fixes are up to {} m out, and shadowing is {}",
            self.conditions.down, radio.power_step_db, radio.position_error_m, radio.shadowing,
        );
        let changes = self.conditions.changes();
        if !changes.is_empty() {
            words += &format!(", with {}", changes.join(" "));
        }
        words
    }

    /// The seed of a run's keys, and that of the draws which the keys decide slot by slot.
    pub(crate) fn key_seeds(&self, run: Run) -> [u64; 2] {
        ["keys", "slots"].map(|it| draws(it, &[self.seed, run]).random())
    }

    /// This subject's own draws for a run.
    pub(crate) fn draws(&self, purpose: &str, run: Run) -> SmallRng {
        draws(purpose, &[self.seed, self.number, run])
    }

    /// The scenario's own run that the audit's `run` replays: each in turn.
    pub(crate) fn scripted(&self, run: Run) -> Run {
        run % self.scenario.runs.max(1)
    }

    /// A scripted run, with fresh faults and moves on top.
    pub(crate) fn trial(&self, run: Run) -> Trial {
        let mesh = self.mesh(run);
        Trial {
            faults: self.faults(run, &mesh, run),
            mesh,
        }
    }

    /// The same, to be played as a new fleet's run 0. Its fixes are drawn afresh, unless the seed
    /// that they come from also lays the terrain.
    pub(crate) fn first_trial(&self, run: Run) -> Trial {
        let mut mesh = self.mesh(run);
        if mesh.impairments.shadowing == 0.0 {
            mesh.seed = mesh.seed.wrapping_add(run);
        }
        Trial {
            faults: self.faults(run, &mesh, 0),
            mesh,
        }
    }

    /// Whether a station comes into the range of any of these posts.
    pub(crate) fn is_in_earshot(&self, posts: &[Place]) -> bool {
        let runs = self.scenario.moves.iter().map(|it| it.run).dedup();
        [0].into_iter().chain(runs).any(|run| {
            let earshots = self.earshots(&mut self.mesh(run), posts);
            earshots.iter().any(|it| !it.is_empty())
        })
    }

    /// Whether each mesh's own posts would hear the relays' turns alike.
    pub(crate) fn has_turns_of(&self, other: &Subject) -> bool {
        let turns = |subject: &Subject| {
            let (scenario, it) = (&subject.scenario, &subject.conditions);
            let posts = Vec::from_iter(scenario.posts.iter().map(|post| post.place));
            let mut paths = subject.earshots(&mut subject.mesh(0), &posts);
            for paths in &mut paths {
                paths.retain(|path| scenario.stations[usize::from(path.station)].is_in_fence());
            }
            // A relay is silent on a fix that is beyond the fence's bound.
            let fix_error_m = (scenario.impairments.position_error_m).max(scenario.fix_error_m());
            let conditions = (it.down, it.failing, it.sudden, it.receiver);
            let radio = (fix_error_m, scenario.impairments.shadowing);
            (scenario.fence(), paths, radio, conditions)
        };
        turns(self) == turns(other)
    }

    fn mesh(&self, run: Run) -> Mesh {
        let rng = &mut self.draws("trial", run);
        let mut mesh = self.scenario.mesh_at(self.scripted(run));
        mesh.posts.clear();
        let ranges_m = mesh.ranges_m.iter_mut().chain([&mut mesh.range_m]);
        ranges_m.for_each(|range_m| *range_m *= self.conditions.reach);
        for (id, place) in mesh.stations.iter_mut().enumerate() {
            let drifts = self.conditions.drift > 0.0 && self.scenario.stations[id].is_free_rover();
            if drifts && rng.random_bool(self.conditions.moving / 100.0) {
                *place = self.drifted(id, *place, rng);
            }
        }
        mesh
    }

    /// For each of some posts, the paths from the stations of `mesh` that it can hear.
    pub(crate) fn earshots(&self, mesh: &mut Mesh, posts: &[Place]) -> Vec<Vec<RadioPath>> {
        posts.clone_into(&mut mesh.posts);
        mesh.post_paths()
    }

    /// A place within the drift of `from`, and no farther off the floor.
    fn drifted(&self, id: usize, from: Place, rng: &mut SmallRng) -> Place {
        let distance_m = self.conditions.drift * rng.random::<f64>().sqrt();
        let to = shifted(from, distance_m, rng.random_range(0.0..TAU));
        self.sections.get(id).map_or(to, |section| {
            let ([ahead_m, left_m], rim_m) = (section.offsets(to), section.offsets(from)[1].abs());
            let rim_m = rim_m.max(section.half_width_m);
            section.at(ahead_m, left_m.clamp(-rim_m, rim_m))
        })
    }

    /// Refuses conditions that would have no effect.
    fn check(&self) -> Result<()> {
        let (conditions, schedule) = (&self.conditions, self.scenario.class.schedule);
        let control = conditions.control;
        let is_at_a_phase = matches!(conditions.failing, Failing::Entries | Failing::Votes);
        let suits = control.is_none_or(|it| it.suits(schedule))
            && (conditions.tuning.is_empty() || schedule == ScheduleKind::Apertures)
            && (conditions.sudden && !is_at_a_phase || schedule == ScheduleKind::Cells);
        ensure!(suits, "that condition has no effect on `{schedule}`");
        let is_in_plans =
            |it: Control| matches!(it, Control::Aloha | Control::TooQuiet) || it.needs_protocol();
        let usual_posts = conditions.receiver == Receiver::Packet && conditions.reach == 1.0;
        let usual_stations = conditions.tuning.is_empty();
        ensure!(
            !conditions.plays_protocol()
                || (usual_posts && usual_stations && control.is_none_or(is_in_plans)),
            "the protocol is played only with the stations' own tuning, gate, radio, receiver and reach"
        );
        Ok(())
    }
}

/// Where a scenario states no power step or error, gives it those that its radio is planned with.
fn impair(scenario: &mut Scenario, conditions: &Conditions, fence: Option<&Fence>) {
    let usual = Fence::empty(scenario.range_m);
    let radio = RadioProfile::of(scenario.class.radio);
    let step_db = radio.map_or(usual.power_step_db, |it| it.power_step_db);
    let error_m = fence.unwrap_or(&usual).fix_error_m;
    let stated = &mut scenario.impairments;
    for (stated, planned) in [
        (&mut stated.power_step_db, step_db),
        (&mut stated.position_error_m, error_m),
    ] {
        if *stated == 0.0 && !conditions.ideal {
            *stated = planned;
        }
    }
    if conditions.control == Some(Control::WideFixes) {
        stated.position_error_m = 3.0 * error_m;
    }
}
