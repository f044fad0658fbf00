//! Audits of many generated canyons.

use std::path::PathBuf;

use anyhow::Result;
use quiet_mesh_audit::{Arena, Conditions, Deployment, Listing, Pooling, Population};
use quiet_mesh_core::{Catalog, ScheduleKind, advised_cover_backoff};
use quiet_mesh_scenario::generate::CanyonRecipe;
use quiet_mesh_scenario::{Impairments, Scenario, Shadows};

use super::output::{recording, report};
use super::{Playing, Runs, count};
use crate::commands::arguments::{DesignChoices, FenceChoice, metres, schedule_parser, share};
use crate::commands::terminal::open_as_it_stands;

/// The generated grounds that the meshes stand on, each in turn.
const GROUNDS: u64 = 10;

/// Unless `--with` says otherwise, a fifth of the rovers move up to 50 m before each run.
const MOVES: [&str; 2] = ["moving=20", "drift=50"];

#[derive(Debug, clap::Args)]
struct Canyons {
    /// Take the ground, class, fence and radio from this scenario, and not from the options below
    #[arg(long, value_name = "SCENARIO")]
    on: Option<PathBuf>,
    /// The rovers in each winding canyon
    #[arg(long, value_name = "N", default_value_t = 800, value_parser = count(16).range(16..=10_000))]
    stations: usize,
    /// The floor's width
    #[arg(long, value_name = "METRES", default_value_t = 100.0, value_parser = metres)]
    floor: f64,
    /// The side branches
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = count(0).range(0..=5))]
    branches: usize,
    /// Fold the canyon into hairpins
    #[arg(long)]
    hairpins: bool,
    /// Who transmits when, with no fence [default: apertures]
    #[arg(long, value_parser = schedule_parser(), conflicts_with = "fence")]
    schedule: Option<ScheduleKind>,
    /// The fence of relays [default: new, or none with --schedule]
    #[arg(long)]
    fence: Option<FenceChoice>,
    #[command(flatten)]
    design: DesignChoices,
    /// Transmit power is rounded down to steps of this size [default: the radio's]
    #[arg(long, value_name = "DB", value_parser = metres)]
    power_step: Option<f64>,
    /// With no fence, a fix is at most this far out [default: 5]
    #[arg(long, value_name = "METRES", value_parser = metres)]
    position_error: Option<f64>,
    /// The deviation of the logarithm of each path's range, such as 0.15
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    shadowing: f64,
    /// How that varies: by `pairs` of radios, `smooth` in space, or by `places` too
    #[arg(long, value_name = "KIND", default_value = "pairs", value_parser = shadows)]
    shadows: Shadows,
    /// With no fence, what every cover's range is multiplied by [default: what `plan` advises]
    #[arg(long, value_name = "SHARE", value_parser = share)]
    backoff: Option<f64>,
    /// What the meshes are like
    #[arg(long, value_name = "KIND", default_value = "canyons")]
    population: Population,
    /// Where the posts stand. Only pairs of meshes have `searched` places
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    #[arg(default_value = "random")]
    posts: Vec<Deployment>,
    /// The distance within a pair, along a chain, or from a cluster's centre
    #[arg(long, value_name = "METRES", value_parser = metres)]
    post_gap: Option<f64>,
    #[command(flatten)]
    playing: Playing,
}

#[derive(Debug, clap::Args)]
pub struct Pairs {
    /// The pairs of meshes
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = count(1))]
    pairs: usize,
    #[command(flatten)]
    runs: Runs,
    #[command(flatten)]
    canyons: Canyons,
}

#[derive(Debug, clap::Args)]
pub struct Pooled {
    /// The runs to pool
    #[arg(long, value_name = "LIST", value_delimiter = ',', default_value = "300", value_parser = count(1))]
    runs: Vec<usize>,
    /// The meshes to score, after learning from as many others
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = count(1))]
    meshes: usize,
    /// How many times the posts are laid out on each mesh
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = count(1))]
    repeats: usize,
    #[command(flatten)]
    canyons: Canyons,
}

fn shadows(name: &str) -> serde_json::Result<Shadows> {
    serde_json::from_value(name.into())
}

impl Pairs {
    pub(super) fn run(self, catalog: &Catalog) -> Result<bool> {
        let templates = self.canyons.templates(self.pairs, catalog)?;
        let runs = self.runs.counts(false);
        let arena = self.canyons.arena(&templates)?;
        let played = recording(catalog, |it| arena.tournament(self.pairs, runs, it))?;
        let listing = Listing::of_deployments(&played.scores);
        report(&played.scores, &listing, self.canyons.playing.json)?;
        Ok(played.verdict.keeps_promise())
    }
}

impl Pooled {
    pub(super) fn run(mut self, catalog: &Catalog) -> Result<bool> {
        self.runs.sort_unstable();
        let pooling = Pooling {
            meshes: self.meshes,
            repeats: self.repeats,
            runs: &self.runs,
        };
        let templates = self.canyons.templates(pooling.grounds(), catalog)?;
        let arena = self.canyons.arena(&templates)?;
        let scores = recording(catalog, |recorder| pooling.play(&arena, recorder))?;
        let listing = Listing::of_pools(&scores);
        report(&scores, &listing, self.canyons.playing.json)?;
        let guesses = scores.iter().flat_map(|it| [it.chokepoint, it.crash]);
        Ok(!guesses.flatten().any(|it| it.is_learned()))
    }
}

impl Canyons {
    fn templates(&self, most: usize, catalog: &Catalog) -> Result<Vec<Scenario>> {
        if let Some(path) = &self.on {
            return Ok(vec![open_as_it_stands(path, catalog)?]);
        }
        let template = |ground: u64| {
            let ground_seed = self.playing.seed.wrapping_mul(GROUNDS).wrapping_add(ground);
            let recipe = CanyonRecipe {
                ground_seed,
                floor_m: self.floor,
                winding: true,
                branches: self.branches,
                hairpins: self.hairpins,
                ..CanyonRecipe::new(self.stations)
            };
            let mut scenario = recipe.generate(ground_seed)?.scenario;
            scenario.class.schedule = self.schedule.unwrap_or(ScheduleKind::Apertures);
            let advised = advised_cover_backoff(self.shadowing);
            scenario.cover_backoff = self.backoff.unwrap_or(advised);
            scenario.impairments = Impairments {
                power_step_db: self.power_step.unwrap_or(0.0),
                position_error_m: self.position_error.unwrap_or(0.0),
                shadowing: self.shadowing,
                shadows: self.shadows,
                ..Impairments::default()
            };
            if self.fence != Some(FenceChoice::None) && self.schedule.is_none() {
                self.design.apply(&mut scenario);
                scenario.lay_fence()?;
            }
            Ok(scenario)
        };
        (0..GROUNDS).take(most).map(template).collect()
    }

    fn arena<'a>(&self, templates: &'a [Scenario]) -> Result<Arena<'a>> {
        let settings = [&MOVES.map(String::from), &self.playing.with[..]].concat();
        Ok(Arena {
            population: self.population,
            gap_m: self.post_gap,
            conditions: Conditions::parse(&settings)?,
            ..Arena::new(templates, &self.posts, self.playing.seed)
        })
    }
}
