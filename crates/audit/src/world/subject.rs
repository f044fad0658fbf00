use std::f64::consts::TAU;
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{
    ApertureRules, ApertureTuning, Place, Role, Run, ScheduleKind, Site, Standpoint,
};
use quiet_mesh_scenario::{Fault, Mesh, RadioPath, Scenario};
use rand::prelude::*;

use super::terrain::Section;
use super::{Conditions, Control, Keys, Receiver, Secret, Terrain, derive, draws};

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
    /// The floor beside each station, if there is a ground and rovers drift.
    sections: Vec<Section>,
    /// Each station's standpoint at its own place, where most stay.
    homes: Vec<OnceLock<Option<Standpoint>>>,
    /// For each station, whether it is one of the fence, whose place is public.
    pub(crate) is_fixed: Vec<bool>,
    pub(super) seed: u64,
    /// Sets its faults and moves apart from those of the other subjects with its seed.
    number: u64,
}

/// The state of a mesh in one run.
pub(crate) struct Trial {
    /// It has no posts.
    pub mesh: Mesh,
    /// In shares of the run, from 0 to 1.
    pub faults: Vec<Fault>,
}

impl Subject {
    /// Every key, fault and move follows from `seed` and the subject's `number` among its peers.
    pub fn new(
        mut scenario: Scenario,
        conditions: Conditions,
        seed: u64,
        number: u64,
    ) -> Result<Self> {
        if let Some(top) = conditions.top {
            ensure!(
                scenario.rovers().contains(&top),
                "top={top}: there is no such rover"
            );
        }
        if !conditions.script {
            (scenario.faults, scenario.inputs, scenario.moves) = Default::default();
        }
        if conditions.control == Some(Control::Aloha) {
            scenario.class.schedule = ScheduleKind::Aloha;
        }
        let mut apertures = None;
        if scenario.class.schedule == ScheduleKind::Apertures {
            let site = scenario
                .site()
                .context("apertures need a ground; `quiet-mesh plan` proposes one")?;
            apertures = Some((site.clone(), conditions.tuning()?));
        }
        let mut sections = Vec::new();
        if scenario.ground.is_some() && conditions.drift > 0.0 {
            let terrain = Terrain::of(&scenario);
            sections.extend(scenario.stations.iter().map(|it| terrain.nearest(it.place)));
        }
        let subject = Subject {
            homes: vec![OnceLock::new(); scenario.stations.len()],
            is_fixed: fixed_stations(&scenario),
            scenario,
            conditions,
            apertures,
            sections,
            seed,
            number,
        };
        subject.check()?;
        Ok(subject)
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

    /// As [`ApertureRules::standpoint`], under this subject's rules for any run.
    pub(crate) fn standpoint(
        &self,
        rules: &ApertureRules,
        id: usize,
        fix: Place,
    ) -> Option<Standpoint> {
        let station = &self.scenario.stations[id];
        let find = || rules.standpoint(station.role, fix);
        if fix == station.place {
            *self.homes[id].get_or_init(find)
        } else {
            find()
        }
    }

    /// The seed of a run's keys, and that of the draws which the keys decide slot by slot.
    pub(crate) fn key_seeds(&self, run: Run) -> [u64; 2] {
        let key = if self.conditions.keys == Keys::Captured {
            0
        } else {
            run
        };
        [
            draws("keys", &[self.seed, key]).random(),
            draws("slots", &[self.seed, run]).random(),
        ]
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
        let rng = &mut self.draws("trial", run);
        let mut mesh = self.scenario.mesh_at(self.scripted(run));
        mesh.posts.clear();
        for (id, place) in mesh.stations.iter_mut().enumerate() {
            let drifts =
                self.conditions.drift > 0.0 && self.scenario.stations[id].role == Role::Rover;
            if drifts && rng.random_bool(self.conditions.moving / 100.0) {
                *place = self.drifted(id, *place, rng);
            }
        }
        Trial {
            mesh,
            faults: self.faults(run),
        }
    }

    /// For each of some posts, the paths from the stations of `mesh` that it can hear.
    pub(crate) fn earshots(&self, mesh: &mut Mesh, posts: &[Place]) -> Vec<Vec<RadioPath>> {
        posts.clone_into(&mut mesh.posts);
        mesh.post_paths()
    }

    /// A place within the drift of `from`, and no farther off the floor.
    fn drifted(&self, id: usize, from: Place, rng: &mut SmallRng) -> Place {
        let distance_m = self.conditions.drift * rng.random::<f64>().sqrt();
        let (north, east) = rng.random_range(0.0..TAU).sin_cos();
        let to = Place {
            x_m: from.x_m + distance_m * east,
            y_m: from.y_m + distance_m * north,
        };
        self.sections.get(id).map_or(to, |section| {
            let ([ahead_m, left_m], rim_m) = (section.offsets(to), section.offsets(from)[1].abs());
            let rim_m = rim_m.max(section.half_width_m);
            section.at(ahead_m, left_m.clamp(-rim_m, rim_m))
        })
    }

    /// Refuses conditions that would have no effect.
    fn check(&self) -> Result<()> {
        let (conditions, schedule) = (&self.conditions, self.scenario.class.schedule);
        let is_tuned = conditions.tuning()? != ApertureTuning::default();
        ensure!(
            !is_tuned || schedule == ScheduleKind::Apertures,
            "that tuning or control is for the apertures schedule"
        );
        ensure!(
            !matches!(conditions.control, Some(Control::Mixture | Control::Turns))
                || schedule == ScheduleKind::OneSpeaker,
            "that control is for the one-speaker schedule"
        );
        let usual_posts = conditions.receiver == Receiver::Packet && conditions.reach == 1.0;
        ensure!(
            !conditions.plays_protocol()
                || (usual_posts && !is_tuned && conditions.keys == Keys::Hidden),
            "the protocol is played only with the stations' own tuning, receiver and reach, and hidden keys"
        );
        Ok(())
    }
}

pub(super) fn fixed_stations(scenario: &Scenario) -> Vec<bool> {
    let roles = scenario.roles().into_iter();
    roles
        .map(|it| matches!(it, Role::Decoy | Role::Relay))
        .collect()
}
