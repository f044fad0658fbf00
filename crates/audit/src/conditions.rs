//! The `--with KEY=VALUE` options: what is done to a scenario's runs, and who listens.

use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;
use quiet_mesh_core::StationId;

use crate::play::{Control, Receiver};

/// The keys, for `--help`.
pub const HELP: &str = "\
Conditions, for --with, --with-a and --with-b:
  down=PERCENT    Fresh rovers that crash or pause in each run [default: 5]
  script=off      Ignore the scenario's own faults, inputs and moves
  drift=METRES    Each run, every rover stands up to this far from its place
  inputs=KIND     Fresh inputs are `random` [default], `zero` or `huge`
  top=ID          This rover enters more than any other
  split=on        The mesh is cut in three, so every run aborts
  rockfall=COUNT  The rovers nearest the middle post fail half way through each run
  plan=on         Every station is provisioned with its position as its planned place
  secret=fresh    The secret of the planned places is new in each run, not `fixed` [default]
  receiver=KIND   The posts have a `packet` [default], `energy`, `capture` or `fading` receiver
  control=KIND    Plant a leak: `aloha`, `mixture`, `turns`, `late`, `bias`, `quiet`,
                  `clear-byte` or `reacts`";

/// What the fresh inputs of a run are like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Inputs {
    Random,
    Zero,
    Huge,
}

/// How long the secret of a fleet's planned places lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Secret {
    /// As in a real fleet. Posts that share stations can learn the secret's own fingerprint.
    Fixed,
    /// Leaves the rival only what the shape gives away.
    Fresh,
}

/// See [`HELP`].
#[derive(Clone, Debug, PartialEq)]
pub struct Conditions {
    pub down_percent: f64,
    pub script: bool,
    pub drift_m: f64,
    pub inputs: Inputs,
    pub top: Option<StationId>,
    pub split: bool,
    pub rockfall: usize,
    pub plan: bool,
    pub secret: Secret,
    pub receiver: Receiver,
    pub control: Option<Control>,
}

impl Conditions {
    /// The defaults, changed by each setting in turn.
    pub fn parse(settings: &[String]) -> Result<Self> {
        let mut conditions = Conditions {
            down_percent: 5.0,
            script: true,
            drift_m: 0.0,
            inputs: Inputs::Random,
            top: None,
            split: false,
            rockfall: 0,
            plan: false,
            secret: Secret::Fixed,
            receiver: Receiver::Packet,
            control: None,
        };
        for setting in settings {
            (conditions.set(setting)).with_context(|| format!("the condition {setting:?}"))?;
        }
        Ok(conditions)
    }

    fn set(&mut self, setting: &str) -> Result<()> {
        let (key, value) = setting.split_once('=').context("expected KEY=VALUE")?;
        match key {
            "down" => self.down_percent = up_to(100.0, value.trim_end_matches('%'))?,
            "script" => self.script = switch(value)?,
            "drift" => self.drift_m = up_to(100_000.0, value)?,
            "inputs" => self.inputs = choice(value)?,
            "top" => self.top = Some(value.parse()?),
            "split" => self.split = switch(value)?,
            "rockfall" => self.rockfall = value.parse()?,
            "plan" => self.plan = switch(value)?,
            "secret" => self.secret = choice(value)?,
            "receiver" => self.receiver = choice(value)?,
            "control" => self.control = Some(choice(value)?),
            _ => bail!("unknown key; `quiet-mesh audit --help` lists them"),
        }
        Ok(())
    }
}

fn up_to(most: f64, value: &str) -> Result<f64> {
    let number = f64::from_str(value)?;
    ensure!((0.0..=most).contains(&number), "expected 0 to {most}");
    Ok(number)
}

fn switch(value: &str) -> Result<bool> {
    ensure!(["on", "off"].contains(&value), "expected on or off");
    Ok(value == "on")
}

fn choice<T: ValueEnum>(value: &str) -> Result<T> {
    T::from_str(value, true).map_err(|_| {
        let names = T::value_variants().iter().filter_map(T::to_possible_value);
        let names: Vec<String> = names.map(|name| name.get_name().to_owned()).collect();
        anyhow!("expected one of {}", names.join(", "))
    })
}
