use std::f64::consts::TAU;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use quiet_mesh_core::fence::decibels;
use quiet_mesh_core::fence::timetable::Layout;
use quiet_mesh_core::{ApertureTuning, Place, Run, ScheduleKind, Site};
use quiet_mesh_scenario::geometry::shifted;
use quiet_mesh_scenario::{Channel, Mesh, RadioPath, RadioProfile, Scenario};
use rand::prelude::*;

use super::cells::{Cells, Season};
use super::conditions::Failing;
use super::terrain::Section;
use super::{Conditions, Control, Receiver, Secret, Terrain, derive, draws};

/// A rover with no fence sets its power by its fix. These are the usual errors of both.
const POWER_STEP_DB: f64 = 1.0;
const FIX_ERROR_RANGES: f64 = 0.02;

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
    /// On cells, the fence with its slots, and what its stations measure.
    pub(crate) fenced: Option<(Arc<Cells>, Arc<Season>)>,
    pub(super) seed: u64,
    /// Sets its faults and moves apart from those of the other subjects with its seed.
    number: u64,
}

impl Subject {
    /// Every key, fault and move follows from `seed` and the subject's `number` among its peers.
    pub fn new(
        mut scenario: Scenario,
        conditions: Conditions,
        seed: u64,
        number: u64,
    ) -> Result<Self> {
        scenario.impairments.deaf_db -= decibels(conditions.reach);
        let layout = scenario.layout()?;
        let subject = Subject {
            terrain: Terrain::of(&scenario).into(),
            apertures: None,
            sections: Vec::new(),
            fenced: None,
            scenario,
            conditions,
            seed,
            number,
        };
        subject.prepared(layout, None)
    }

    /// Another mesh inside the same fence, under the same conditions and seed.
    pub(crate) fn peer(&self, scenario: Scenario, number: u64) -> Result<Self> {
        let mut peer = self.clone();
        let (cells, season) = peer.fenced.take().unzip();
        let season = season.filter(|it| it.is_steady() || scenario.runs == self.scenario.runs);
        (peer.scenario, peer.number) = (scenario, number);
        peer.prepared(cells.map(|it| it.layout.clone()), season)
    }

    /// Applies the conditions to the scenario, and works out all that follows from the two.
    fn prepared(mut self, fence: Option<Arc<Layout>>, season: Option<Arc<Season>>) -> Result<Self> {
        let (scenario, conditions) = (&mut self.scenario, &self.conditions);
        let stranger = conditions.top.filter(|it| !scenario.rovers().contains(it));
        ensure!(stranger.is_none(), "`top`: there is no such rover");
        if !conditions.script {
            (scenario.faults, scenario.inputs, scenario.moves) = Default::default();
        }
        if conditions.control == Some(Control::Aloha) {
            scenario.class.schedule = ScheduleKind::Aloha;
        }
        if scenario.class.schedule == ScheduleKind::Apertures {
            let site = scenario.site();
            let site = site.context("apertures need a ground; `quiet-mesh plan` proposes one")?;
            self.apertures = Some((site.clone(), conditions.tuning(site.longest_link)?));
        }
        match fence.filter(|_| scenario.class.schedule == ScheduleKind::Cells) {
            Some(layout) => {
                let cells = Cells::new(layout, scenario)?;
                let measured = || Season::of(&cells, scenario, conditions.swing).into();
                let season = season.unwrap_or_else(measured);
                self.fenced = Some((cells.into(), season));
            }
            None if !conditions.ideal => impair(scenario),
            None => {}
        }
        if scenario.ground.is_some() && conditions.drift > 0.0 {
            let places = scenario.positions().into_iter();
            self.sections = places.map(|it| self.terrain.nearest(it)).collect();
        }
        self.check()?;
        Ok(self)
    }

    pub(crate) fn cells(&self) -> &Cells {
        &self.fenced.as_ref().expect("the mesh is on cells").0
    }

    /// Whether they do at the posts.
    pub(crate) fn powers_add(&self) -> bool {
        self.scenario.impairments.channel == Channel::Sinr
            || self.conditions.receiver == Receiver::Capture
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

    /// The same mesh, with rovers that do not drift.
    pub(super) fn standing_still(&self) -> Self {
        let mut subject = self.clone();
        subject.conditions.drift = 0.0;
        subject
    }

    /// What is done to its runs, in words.
    pub(crate) fn describe(&self) -> String {
        let radio = self.scenario.impairments;
        let mut words = format!("{}% of all stations fail, ", self.conditions.down);
        if self.fenced.is_none() {
            let (step_db, error_m) = (radio.power_step_db, radio.position_error_m);
            words += &format!("power has steps of {step_db} dB, fixes are up to {error_m} m out, ");
        }
        if radio.channel == Channel::Sinr {
            words += "powers add, ";
        }
        words += &format!("and shadowing is {}", radio.shadowing);
        let changes = self.conditions.changes();
        if !changes.is_empty() {
            words += &format!(", with {}", changes.join(" "));
        }
        words
    }

    /// The receivers that its posts have, and those that its runs say nothing of.
    pub(crate) fn receivers(&self) -> String {
        let percent = 100.0 * self.scenario.impairments.hearing();
        let (kind, others) = match (self.conditions.receiver, self.powers_add()) {
            (Receiver::Energy, true) => ("software radios, which measure power", ""),
            (Receiver::Energy, false) => (
                "receivers that detect energy but not its strength",
                " Real ones measure that too.",
            ),
            (_, true) => (
                "packet radios that decode the strongest frame",
                " It says nothing of those that measure power (--with receiver=energy).",
            ),
            (_, false) => (
                "packet radios that decode only a lone transmitter and take a collision for silence",
                " No known radio is so simple: real ones decode the stronger of two frames (--with \
                 receiver=capture), and can detect energy (receiver=energy).",
            ),
        };
        format!("This holds against {kind}, and hear {percent:.0}% as far as a rover.{others}")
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
            let mut mesh = subject.mesh(0);
            // Those between relays set their steps of power, and who takes whose turns.
            let from_each = mesh.paths().into_iter().zip(&scenario.stations);
            let mut paths =
                Vec::from_iter(from_each.filter(|it| it.1.is_in_fence()).map(|it| it.0));
            paths.extend(subject.earshots(&mut mesh, &posts));
            for paths in &mut paths {
                paths.retain(|path| scenario.stations[usize::from(path.station)].is_in_fence());
            }
            let conditions = (it.down, it.failing, it.sudden, it.receiver, it.swing);
            let channel = (scenario.impairments.shadowing, scenario.impairments.channel);
            (scenario.fence(), paths, channel, conditions)
        };
        turns(self) == turns(other)
    }

    pub(super) fn mesh(&self, run: Run) -> Mesh {
        let rng = &mut self.draws("trial", run);
        let mut mesh = self.scenario.mesh_at(self.scripted(run));
        mesh.posts.clear();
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
        let is_at_a_phase = matches!(
            conditions.failing,
            Failing::Entries | Failing::Blobs | Failing::WholeOrEntries
        );
        let suits = control.is_none_or(|it| it.suits(schedule))
            && (conditions.tuning.is_empty() || schedule == ScheduleKind::Apertures)
            && (conditions.sudden && !is_at_a_phase && conditions.swing == 0.0
                || schedule == ScheduleKind::Cells);
        ensure!(suits, "that condition has no effect on `{schedule}`");
        let is_in_plans = control.is_none_or(Control::suits_protocol);
        let usual_posts = conditions.receiver == Receiver::Packet;
        let usual_stations = conditions.tuning.is_empty() && conditions.swing == 0.0;
        ensure!(
            !conditions.plays_protocol() || (usual_posts && usual_stations && is_in_plans),
            "the protocol is played only with the stations' own tuning, rule and receiver, and with steady powers"
        );
        Ok(())
    }
}

/// Where a scenario states no power step or error, gives it those that its radio is planned with.
fn impair(scenario: &mut Scenario) {
    let radio = RadioProfile::of(scenario.class.radio);
    let stated = &mut scenario.impairments;
    if stated.power_step_db == 0.0 {
        stated.power_step_db = radio.map_or(POWER_STEP_DB, |it| it.power_step_db);
    }
    if stated.position_error_m == 0.0 {
        stated.position_error_m = FIX_ERROR_RANGES * scenario.range_m;
    }
}
