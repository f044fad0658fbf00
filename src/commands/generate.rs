//! `generate`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, bail, ensure};
use clap::{ValueEnum, value_parser};
use quiet_mesh_core::{MAX_STATIONS, Place, Role, Run};
use quiet_mesh_plan::covering_class;
use quiet_mesh_scenario::generate::{self, Canyon, CanyonRecipe, Joint, PostLayout};
use quiet_mesh_scenario::{Measures, Scenario};

use crate::commands::arguments::{DesignChoices, FenceChoice, metres, share};
use crate::commands::meter::metered;
use crate::commands::terminal::{counted, print};

/// The most rows that one generated file may need, which keeps it small enough to read back.
const MAX_ROWS: u64 = 8_000_000;

/// The options of `generate`.
#[derive(Debug, clap::Args)]
pub struct Generate {
    /// The mesh's shape
    shape: Shape,
    /// A new or empty folder to write to
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// How many rovers
    #[arg(long, value_name = "N", default_value_t = 800, value_parser = value_parser!(u16).range(1..=MAX_STATIONS as i64))]
    stations: u16,
    /// How many runs
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(Run).range(1..=1_000_000))]
    runs: Run,
    /// The same seed and options give the same files
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// The most listening posts; fewer are placed if the mesh has no room
    #[arg(long, value_name = "N", default_value_t = 50, value_parser = value_parser!(u16).range(..=10_000))]
    posts: u16,
    /// How the posts are laid out
    #[arg(long, value_name = "LAYOUT", default_value = "spaced")]
    post_layout: PostLayout,
    /// The distance within a pair, along a chain, or from a cluster's centre [default: 100, 300, 200]
    #[arg(long, value_name = "METRES", value_parser = metres)]
    post_gap: Option<f64>,
    /// The share of rovers and of relays that crash or pause in each run but the first
    #[arg(long, value_name = "SHARE", default_value_t = 0.05, value_parser = share)]
    faults: f64,
    /// The share of rovers that move before each run but the first
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = share)]
    moves: f64,
    /// How far a rover drives, and how far it gets from where it started [default: anywhere on the floor with a fence, else 25]
    #[arg(long, value_name = "METRES", value_parser = metres)]
    move_reach: Option<f64>,
    /// Drive only where the links that apertures can rely on keep the mesh together
    #[arg(long)]
    reliable_links: bool,
    /// The stations in each clique of a chain [default: 8]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(2..=500))]
    clique: Option<u16>,
    /// The links between cliques, or 0 to join them through one shared station [default: 1]
    #[arg(long, value_name = "N")]
    bridges: Option<u16>,
    /// Print the mesh's measures as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    canyon: CanyonOptions,
}

#[derive(Debug, Default, PartialEq, clap::Args)]
#[command(next_help_heading = "Canyon")]
struct CanyonOptions {
    /// The source of the ground, its secret and its posts, which --seed does not change [default: 0]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(..=i64::MAX as u64))]
    ground_seed: Option<u64>,
    /// The length of floor, branches included [default: 37.5 for each station]
    #[arg(long, value_name = "METRES", value_parser = metres)]
    length: Option<f64>,
    /// The floor's width, up to 400 [default: 100]
    #[arg(long, value_name = "METRES", value_parser = metres)]
    floor: Option<f64>,
    /// Bend the centre lines
    #[arg(long)]
    winding: bool,
    /// Double the main line back on itself, all along
    #[arg(long)]
    hairpins: bool,
    /// Side branches [default: 0]
    #[arg(long, value_name = "N")]
    branches: Option<u8>,
    /// Work only the floor between these shares of its length
    #[arg(long, value_names = ["FROM", "TO"], num_args = 2, value_parser = share, action = clap::ArgAction::Set)]
    stretch: Vec<f64>,
    /// An even mesh of about this degree; the stations left over are retired
    #[arg(long, value_name = "N")]
    degree: Option<u16>,
    /// Let rock block links until the mesh is about this deep
    #[arg(long, value_name = "HOPS")]
    depth: Option<u16>,
    /// Add a pass that one rover holds
    #[arg(long)]
    pass: bool,
    /// Let a camp spread this far off the floor, up to 500
    #[arg(long, value_name = "METRES", value_parser = metres)]
    camp_spread: Option<f64>,
    /// Put the rovers anywhere on the floor, this many on each spot
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..), conflicts_with_all = ["stretch", "degree", "depth", "pass", "camp_spread"])]
    camps: Option<u16>,
    /// The fence of relays [default: new]
    #[arg(long)]
    fence: Option<FenceChoice>,
    #[command(flatten)]
    design: DesignChoices,
    /// Write no ground.csv and no fence, so that the schedule is one-speaker
    #[arg(long)]
    no_ground: bool,
}

impl CanyonOptions {
    fn generate(&self, stations: usize, seed: u64) -> Result<Canyon> {
        let plain = CanyonRecipe::new(stations);
        let recipe = CanyonRecipe {
            ground_seed: self.ground_seed.unwrap_or_default(),
            length_m: self.length.unwrap_or(plain.length_m),
            floor_m: self.floor.unwrap_or(plain.floor_m),
            winding: self.winding,
            hairpins: self.hairpins,
            branches: self.branches.unwrap_or_default().into(),
            stations,
            stretch: match self.stretch[..] {
                [from, to] => from..to,
                _ => plain.stretch,
            },
            degree: self.degree.map(usize::from),
            depth: self.depth.map(usize::from),
            pass: self.pass,
            camp_spread_m: self.camp_spread.unwrap_or_default(),
        };
        let mut canyon = recipe.generate(seed)?;
        let scenario = &mut canyon.scenario;
        if let Some(camp) = self.camps {
            generate::scatter(scenario, camp.into(), seed);
            canyon.chokepoints.clear();
        }
        self.design.apply(scenario);
        scenario.check_settings()?;
        if self.no_ground {
            ensure!(
                self.fence != Some(FenceChoice::New),
                "a fence needs a ground"
            );
            scenario.set_ground(None);
        } else if self.fence != Some(FenceChoice::None) {
            scenario.lay_fence()?;
            scenario.class = covering_class(scenario);
            let camp = self.camps.map_or(0, usize::from);
            scenario.class.max_degree = scenario.class.max_degree.max(camp.min(stations));
        }
        Ok(canyon)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Shape {
    /// Long and thin, with sparse chokepoints and dense camps
    Canyon,
    /// The deepest mesh of degree 5
    Ladder,
    /// Shallow and dense
    Basin,
    /// A chain of cliques
    Cliques,
}

impl Generate {
    pub fn run(self) -> Result<ExitCode> {
        let (scenario, chokepoints) = metered("Generating", |_| self.scenario())?;
        scenario.save(&self.out)?;
        for warning in scenario.class_warnings() {
            eprintln!("warning: {warning}");
        }
        let mesh = Measures::of(&scenario);
        let (posts, relays) = (scenario.posts.len(), scenario.ids_of(Role::Relay).len());
        if self.json {
            let chokepoints_m: Vec<f64> = chokepoints.iter().map(|it| it.x_m).collect();
            let report = serde_json::json!({
                "mesh": mesh, "relays": relays, "posts": posts, "chokepoints": chokepoints, "chokepoints_m": chokepoints_m
            });
            print(format!("{report:#}"))?;
            return Ok(ExitCode::SUCCESS);
        }
        let (out, posts) = (self.out.display(), counted(posts, "post"));
        let fence = match relays {
            0 => String::new(),
            _ => format!("{}; ", counted(relays, "relay")),
        };
        print(format!("Wrote {out}: {mesh}; {fence}{posts}"))?;
        if !chokepoints.is_empty() {
            let places = chokepoints.iter().map(|&it| scenario.locate(it));
            let places = Vec::from_iter(places.map(|it| it.to_string())).join(", ");
            print(format!("Chokepoints at {places}"))?;
        }
        Ok(ExitCode::SUCCESS)
    }

    /// The scenario, and its chokepoints if it is a canyon.
    fn scenario(&self) -> Result<(Scenario, Vec<Place>)> {
        let rows = u64::from(self.stations) * self.runs;
        ensure!(
            rows <= MAX_ROWS,
            "--stations times --runs is {rows}, and the limit is {MAX_ROWS}"
        );
        let (layout, gap_m) = (self.post_layout, self.post_gap);
        if gap_m.is_some() && matches!(layout, PostLayout::Spaced | PostLayout::Random) {
            bail!("--post-gap: only pairs, clusters and a chain of posts have a gap");
        }
        let (mut scenario, chokepoints) = self.mesh()?;
        let seed = self.seed;
        scenario.runs = self.runs;
        let posts_seed = (scenario.ground.as_ref()).map_or(seed, |_| scenario.ground_seed);
        scenario.posts = generate::posts(&scenario, layout, gap_m, self.posts.into(), posts_seed);
        scenario.inputs = generate::inputs(&scenario, seed);
        scenario.faults = generate::faults(&scenario, self.faults, 1..self.runs, seed);
        let fenced = scenario.has_fence();
        let moves = match self.reliable_links && !fenced {
            true => generate::reliable_moves,
            false => generate::moves,
        };
        let usual_m = if fenced { f64::INFINITY } else { 25.0 };
        scenario.moves = moves(
            &scenario,
            self.moves,
            self.move_reach.unwrap_or(usual_m),
            seed,
        );
        Ok((scenario, chokepoints))
    }

    fn mesh(&self) -> Result<(Scenario, Vec<Place>)> {
        let (stations, seed) = (usize::from(self.stations), self.seed);
        ensure!(
            self.shape == Shape::Cliques || self.clique.or(self.bridges).is_none(),
            "--clique and --bridges go with the shape `cliques`"
        );
        ensure!(
            self.shape == Shape::Canyon || self.canyon == CanyonOptions::default(),
            "the options under \"Canyon\" in --help go with the shape `canyon`"
        );
        let scenario = match self.shape {
            Shape::Canyon => {
                let canyon = self.canyon.generate(stations, seed)?;
                return Ok((canyon.scenario, canyon.chokepoints));
            }
            Shape::Ladder => generate::ladder(stations, seed),
            Shape::Basin => generate::basin(stations, seed),
            Shape::Cliques => {
                let (size, bridges) = (self.clique.unwrap_or(8), self.bridges.unwrap_or(1));
                ensure!(
                    bridges <= size,
                    "--bridges is {bridges}, but a clique has {size} stations"
                );
                let joint = if bridges == 0 {
                    Joint::SharedStation
                } else {
                    Joint::Links(bridges.into())
                };
                generate::cliques(stations, size.into(), joint, seed)
            }
        };
        Ok((scenario, Vec::new()))
    }
}
