//! `quiet-mesh demo`.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, ensure};
use quiet_mesh_check::check_folder;
use quiet_mesh_core::{Catalog, Run};
use quiet_mesh_scenario::Scenario;
use quiet_mesh_scenario::generate::{self, CanyonRecipe, PostLayout};
use quiet_mesh_sim::air::TapOptions;
use rayon::prelude::*;
use serde_json::json;

use super::cluster::ProcessOptions;
use super::console::Console;
use super::{base_camp, out};
use crate::commands::arguments::{DesignChoices, FenceChoice};
use quiet_mesh_sim::player::Experiment;
use quiet_mesh_testbed::ClusterSettings;
use quiet_mesh_testbed::layout::{CHANNEL, FLEET, LOGS};

const SCENARIO: &str = "scenario";
const POSTS: usize = 50;
const STRUCK_SHARE: f64 = 0.05;

/// How far rovers with no fence drive between runs, since they must stay in reach of each other.
const DRIVE_M: f64 = 300.0;

/// Linux's folder in memory, and the room that a station's folder takes there, with plenty to spare.
const MEMORY: &str = "/dev/shm";
const STATION_BYTES: u64 = 4 << 20;

/// The demo's canyon.
#[derive(Debug, clap::Args)]
pub struct DemoOptions {
    /// Open base camp's console on a small fleet, with a run every 5 s, for an hour or until Ctrl-C
    #[arg(long, conflicts_with = "json")]
    console: bool,
    /// How many rovers the canyon has. Its fence adds about one relay for every four. --console has 30
    #[arg(long, value_name = "N", default_value_t = 800, default_value_if("console", "true", "30"), value_parser = clap::value_parser!(u16).range(20..=10_000))]
    stations: u16,
    /// The fence round it
    #[arg(long, default_value = "new")]
    fence: FenceChoice,
    #[command(flatten)]
    design: DesignChoices,
    /// How many censuses to run
    #[arg(long, value_name = "N", default_value_t = 3, default_value_if("console", "true", "720"), value_parser = clap::value_parser!(Run).range(1..=1_000))]
    runs: Run,
    /// The source of the canyon, its inputs, its faults and its keys
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Keep the scenario, the history and the stations' folders here [default: keep nothing]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Print the summary and the check as JSON, and all else on stderr
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    processes: ProcessOptions,
}

impl DemoOptions {
    pub(super) fn run(self, catalog: &Catalog, stop: &AtomicBool) -> Result<ExitCode> {
        let (mut scenario, mut settings) = (self.canyon()?, ClusterSettings::from(self.processes));
        if self.console {
            base_camp::stage(&mut scenario, &mut settings);
        }
        let algorithm = scenario.algorithm(catalog)?;
        let experiment = Experiment::new(scenario, algorithm, self.seed)?;
        settings.check(&experiment)?;
        let scratch;
        let out = match &self.out {
            Some(out) => out,
            None => {
                scratch = scratch_folder(experiment.timing().stations)?;
                scratch.path()
            }
        };
        out::claim(out, &[SCENARIO, FLEET, CHANNEL, LOGS])?;
        let saved = out.join(SCENARIO);
        experiment.scenario.save(&saved)?;

        let console = Console::introduce(&experiment, self.json)?;
        let tap = TapOptions::default();
        if self.console {
            let play = || settings.play(&experiment, &saved, out, tap, &console, stop);
            base_camp::serve_during(&experiment.scenario, &saved, out, play)?
                .ensure_no_failure()?;
            return Ok(ExitCode::SUCCESS);
        }
        let (drive, struck) = match self.fence {
            FenceChoice::None => (format!("up to {DRIVE_M} m"), "them"),
            _ => ("anywhere".to_owned(), "them and of the relays"),
        };
        console.say(format!(
            "the rovers drive {drive} between runs, and in each run {}% of {struck} are killed or \
             stopped; a killed rover is excluded until it has caught up",
            100.0 * STRUCK_SHARE
        ))?;
        let report = settings.play(&experiment, &saved, out, tap, &console, stop)?;
        report.ensure_no_failure()?;
        ensure!(report.summary.runs == self.runs, "interrupted");
        let verdict = check_folder(out, None)?;
        console.conclude(
            format!("{report}\n\nThe clients' history, as `check` judges it:\n{verdict}"),
            &json!({"summary": report.summary, "check": verdict}),
        )?;
        if self.out.is_none() {
            // One at a time, the stations' folders take as long to remove as a run to play.
            let folders = fs::read_dir(out.join(FLEET))?.flatten().par_bridge();
            folders.for_each(|folder| drop(fs::remove_dir_all(folder.path())));
        }
        Ok(ExitCode::from(u8::from(!verdict.passed)))
    }

    fn canyon(&self) -> Result<Scenario> {
        let recipe = CanyonRecipe {
            winding: true,
            ground_seed: self.seed,
            ..CanyonRecipe::new(self.stations.into())
        };
        let mut scenario = recipe.generate(self.seed)?.scenario;
        self.design.apply(&mut scenario);
        if self.fence == FenceChoice::New {
            scenario.lay_fence()?;
        }
        scenario.runs = self.runs;
        scenario.posts = generate::posts(&scenario, PostLayout::Random, None, POSTS, self.seed);
        scenario.inputs = generate::inputs(&scenario, self.seed);
        scenario.faults = generate::faults(&scenario, STRUCK_SHARE, 0..self.runs, self.seed);
        scenario.moves = match self.fence {
            FenceChoice::None => generate::reliable_moves(&scenario, 1.0, DRIVE_M, self.seed),
            _ => generate::moves(&scenario, 1.0, f64::INFINITY, self.seed),
        };
        Ok(scenario)
    }
}

/// A folder for what is not kept. In the field each station has a disk to itself, and here all would queue for one.
/// No fault cuts the machine's power, so memory serves as well, unless it is short or the user has named a place.
fn scratch_folder(stations: usize) -> Result<tempfile::TempDir> {
    let room = rustix::fs::statvfs(MEMORY).map_or(0, |it| it.f_bavail * it.f_frsize);
    let fits = room >= stations as u64 * STATION_BYTES && std::env::var_os("TMPDIR").is_none();
    let in_memory = fits.then(|| tempfile::tempdir_in(MEMORY).ok()).flatten();
    (in_memory.map_or_else(tempfile::tempdir, Ok)).context("making a temporary folder")
}
