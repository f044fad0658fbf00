//! The options that `cluster` and `simulate` share.

use std::path::PathBuf;

use anyhow::Result;
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use quiet_mesh_core::{Catalog, Run, ScheduleKind};
use quiet_mesh_radio::control::{Clock, LateFrames};
use quiet_mesh_sim::air::{TapFormat, TapOptions};

use quiet_mesh_sim::player::Experiment;

use crate::commands::arguments::schedule_parser;
use crate::commands::terminal::open_scenario;

/// What to play, and where to record it.
#[derive(Debug, clap::Args)]
pub struct PlayOptions {
    /// The scenario's folder
    pub(super) scenario: PathBuf,
    /// The folder for the history, the summary and the tap. It must hold no earlier result
    #[arg(long, value_name = "DIR")]
    pub(super) out: PathBuf,
    /// How many runs to play [default: the scenario's]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(Run).range(1..))]
    pub(super) runs: Option<Run>,
    /// The source of the keys and of link loss [default: a new one, which is printed]
    #[arg(long, value_name = "N")]
    pub(super) seed: Option<u64>,
    /// Who transmits when. `aloha` is fast, and shows the mesh's shape [default: the scenario's]
    #[arg(long, value_parser = schedule_parser())]
    pub(super) schedule: Option<ScheduleKind>,
    #[command(flatten)]
    pub(super) tap: TapArgs,
    /// Print the summary as JSON, and all else on stderr
    #[arg(long)]
    pub(super) json: bool,
}

impl PlayOptions {
    /// Reads the scenario, as the options change it.
    pub(super) fn open(&self, catalog: &Catalog) -> Result<Experiment> {
        let (mut scenario, algorithm) = open_scenario(&self.scenario, catalog)?;
        scenario.runs = self.runs.unwrap_or(scenario.runs);
        scenario.class.schedule = self.schedule.unwrap_or(scenario.class.schedule);
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        Ok(Experiment {
            catalog: catalog.clone(),
            ..Experiment::new(scenario, algorithm, seed)?
        })
    }
}

/// The `--tap` and `--snaplen` options.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(super) struct TapArgs {
    /// Record what the posts hear, in a file for each run
    #[arg(long, value_parser = tap_parser(), default_value = "none")]
    tap: TapFormat,
    /// Keep only the first BYTES of each frame in the tap [default: the whole frame]
    #[arg(long, value_name = "BYTES")]
    snaplen: Option<u32>,
}

impl From<TapArgs> for TapOptions {
    fn from(TapArgs { tap, snaplen }: TapArgs) -> Self {
        TapOptions { tap, snaplen }
    }
}

fn tap_parser() -> impl TypedValueParser<Value = TapFormat> {
    PossibleValuesParser::new([
        PossibleValue::new("none"),
        PossibleValue::new("csv")
            .help("A row slot,post,len,frame for each frame that a post heard"),
        PossibleValue::new("pcapng").help("A capture with one interface for each post"),
    ])
    .try_map(|name| serde_json::from_value(name.into()))
}

/// The `--late-frames` option.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub(super) struct Lateness {
    /// What the real clock does with a frame that misses the radio's turnaround [default: drop, but
    /// wait across a network, or if that is under 0.5 ms]
    #[arg(long, value_parser = PossibleValuesParser::new(["drop", "wait"])
        .try_map(|name| serde_json::from_value::<LateFrames>(name.into())))]
    pub late_frames: Option<LateFrames>,
}

pub(super) fn clock_parser() -> impl TypedValueParser<Value = Clock> {
    PossibleValuesParser::new([
        PossibleValue::new("virtual").help("As fast as the stations go"),
        PossibleValue::new("real").help("At the radio's own pace"),
    ])
    .try_map(|name| serde_json::from_value(name.into()))
}
