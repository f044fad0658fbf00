//! `quiet-mesh cluster`.

use std::num::NonZeroUsize;
use std::sync::atomic::AtomicBool;

use anyhow::{Result, ensure};
use quiet_mesh_core::{Catalog, Run};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_testbed::ClusterSettings;
use quiet_mesh_testbed::layout::{CHANNEL, FLEET, LOGS};

use super::console::Console;
use super::options::{Lateness, PlayOptions, clock_parser};
use super::out;
use crate::commands::arguments::share;

/// The pace of a cluster that is kept running, so that a person can follow it.
const LEISURELY_S: f64 = 10.0;

/// What to play on real processes, and how.
#[derive(Debug, clap::Args)]
pub struct ClusterOptions {
    #[command(flatten)]
    play: PlayOptions,
    /// Go on until Ctrl-C, for clients of your own. The history does not hold their inputs
    #[arg(long, conflicts_with = "runs")]
    keep_running: bool,
    #[command(flatten)]
    processes: ProcessOptions,
}

/// The options that only real processes have.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub(super) struct ProcessOptions {
    /// What paces the runs
    #[arg(long, value_parser = clock_parser(), default_value = "virtual")]
    pub clock: Clock,
    #[command(flatten)]
    lateness: Lateness,
    /// Stretch each run of the virtual clock to this long [default: 10 with --keep-running]
    #[arg(long, value_name = "SECONDS", value_parser = positive)]
    pub pace: Option<f64>,
    /// Keep the processes on this many cores [default: 16 on the virtual clock, else all]
    #[arg(long, value_name = "N")]
    pub cores: Option<NonZeroUsize>,
    /// Serve a live page on this loopback port, or on any free one
    #[arg(long, value_name = "PORT", num_args = 0..=1, require_equals = true, default_missing_value = "0")]
    pub live: Option<u16>,
    /// Have clients add this many heavy-tailed inputs a second to the fleet, at all times
    #[arg(long, value_name = "PER_SECOND", value_parser = positive, help_heading = "Stress")]
    pub load: Option<f64>,
    /// Kill or stop this share of the rovers and of the relays in each run, such as 0.05, while the clock runs
    #[arg(long, value_name = "SHARE", value_parser = share, help_heading = "Stress")]
    pub chaos: Option<f64>,
    /// Kill and restart the channel during every Nth run
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(Run).range(1..), help_heading = "Stress")]
    pub kill_channel: Option<Run>,
}

pub(super) fn positive(text: &str) -> Result<f64> {
    let number = text.parse()?;
    ensure!(
        (1e-3..=1e6).contains(&number),
        "must be from 0.001 to 1000000"
    );
    Ok(number)
}

impl ClusterOptions {
    pub(super) fn run(self, catalog: &Catalog, stop: &AtomicBool) -> Result<()> {
        let PlayOptions {
            scenario,
            out,
            tap,
            json,
            ..
        } = &self.play;
        let mut experiment = self.play.open(catalog)?;
        let mut settings = ClusterSettings::from(self.processes);
        settings.check(&experiment)?;
        if self.keep_running {
            experiment.scenario.runs = Run::MAX;
            if settings.clock == Clock::Virtual {
                settings.pace.get_or_insert(LEISURELY_S);
            }
        }
        out::claim(out, &[FLEET, CHANNEL, LOGS])?;
        let console = Console::introduce(&experiment, *json)?;
        let report = settings.play(&experiment, scenario, out, (*tap).into(), &console, stop)?;
        console.conclude(&report, &report.summary)?;
        report.ensure_no_failure()?;
        ensure!(
            self.keep_running || report.summary.runs == experiment.scenario.runs,
            "interrupted"
        );
        Ok(())
    }
}

impl From<ProcessOptions> for ClusterSettings {
    fn from(options: ProcessOptions) -> Self {
        ClusterSettings {
            clock: options.clock,
            late_frames: options.lateness.late_frames,
            pace: options.pace,
            cores: options.cores,
            live: options.live,
            load: options.load,
            chaos: options.chaos,
            kill_channel: options.kill_channel,
        }
    }
}
