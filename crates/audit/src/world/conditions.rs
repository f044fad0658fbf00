use anyhow::{Context, Result, ensure};
use quiet_mesh_core::{ApertureTuning, LINK_BOUNDS, StationId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::Control;

/// What is done to a mesh's runs, and who listens. [`Conditions::help`] has the settings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub(crate) down: f64,
    pub(crate) failing: Failing,
    pub(crate) script: bool,
    pub(crate) drift: f64,
    pub(crate) moving: f64,
    pub(crate) secret: Secret,
    pub(crate) ideal: bool,
    pub(crate) sudden: bool,
    pub(crate) receiver: Receiver,
    pub(crate) reach: f64,
    pub(crate) swing: f64,
    pub(crate) rockfall: usize,
    pub(crate) protocol: bool,
    pub(crate) inputs: Inputs,
    pub(crate) top: Option<StationId>,
    pub(crate) split: bool,
    pub(crate) control: Option<Control>,
    /// The `tuning.` settings, without that prefix.
    #[serde(skip)]
    pub(super) tuning: Vec<String>,
}

/// For how long the stations that fail are down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Failing {
    /// A third of them in each of the other ways.
    Mixed,
    /// From the run's start to its end.
    Whole,
    Parts,
    /// The same stations, in every run.
    ForGood,
    /// From the first slot in which that phase's cells are open, which is when a failure shows most.
    Entries,
    Blobs,
    /// Half for the whole run, so that neighbours borrow their slots, and half as the entries begin.
    WholeOrEntries,
}

/// Whose ground secret a run has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Secret {
    /// The ground's, as in a real fleet.
    Shared,
    /// Its own, which leaves the rival only what the shape gives away.
    Fresh,
    /// Its mesh's, which the rival can recognise whatever the shape.
    Own,
}

/// The posts' receiver. The stations keep their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Receiver {
    /// Gets the frames that a rover would, by the scenario's channel.
    Packet,
    /// Also knows in which slots anything reaches it, and where powers add, how strongly.
    Energy,
    /// Adds powers, whatever the stations' channel.
    Capture,
}

/// What the fresh inputs of a run are like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Inputs {
    Random,
    Zero,
    Huge,
}

impl Conditions {
    /// The settings, for `--help`.
    pub fn help() -> String {
        let [schedule, protocol] = [false, true].map(Control::help);
        format!("\
Conditions, for --with:
  down=PERCENT      The stations that fail in each run [default: 5]
  failing=KIND      They are down for `whole` runs, `parts` of runs, `for-good`, or `mixed` [default]
                    On cells they may all fail as the `entries` or the `blobs` begin, or be `whole-or-entries`
  script=off        Ignore the scenario's own faults, inputs and moves
  drift=METRES      In each run, rovers stand up to this far from their places
  moving=PERCENT    The rovers that drift [default: 100]
  rockfall=COUNT    The rovers nearest the middle post fail half way through each run
  secret=KIND       The ground secret is `shared` [default], `fresh` in each run, or each mesh's `own`
  sudden=off        On cells they crash or pause, and do not lose power, so a relay's radio plays on
  ideal=on          Where the scenario states none, play no power steps and no error in fixes
  receiver=KIND     The posts have a `packet` [default], `energy` or `capture` receiver
  reach=FACTOR      The posts hear this many times as far as the stations do
  swing=DB          On cells, each fixed station's power drifts this far up and down in 144 runs
  tuning.NAME=VALUE Change one number of the aperture schedule
  control=KIND      Plant a leak:{schedule}
These play the protocol, with real frames, and take far longer:
  protocol=on       With nothing else changed
  inputs=KIND       Fresh inputs are `random` [default], `zero` or `huge`
  top=ID            This rover enters more than any other
  split=on          The mesh is cut in three, so every run aborts
  control=KIND      Plant a leak in it:{protocol}")
    }

    /// The defaults, changed by each `KEY=VALUE` in turn.
    pub fn parse(settings: &[impl AsRef<str>]) -> Result<Self> {
        let mut conditions = Conditions::default();
        let mut tuning = Vec::new();
        for setting in settings.iter().map(AsRef::as_ref) {
            let context = || format!("the condition {setting:?}");
            if let Some(setting) = setting.strip_prefix("tuning.") {
                set(&ApertureTuning::for_links(*LINK_BOUNDS.end()), setting)
                    .with_context(context)?;
                tuning.push(setting.to_owned());
            } else {
                conditions = set(&conditions, setting).with_context(context)?;
                conditions.check().with_context(context)?;
            }
        }
        conditions.tuning = tuning;
        Ok(conditions)
    }

    /// Whether the runs need the protocol. The schedule reads nothing of it, so most do not.
    pub fn plays_protocol(&self) -> bool {
        let changes_data = self.inputs != Inputs::Random || self.top.is_some() || self.split;
        self.protocol || changes_data || self.control.is_some_and(Control::needs_protocol)
    }

    /// Whether a `KEY=VALUE` still means something once the mesh has a fence.
    pub fn applies_on_a_fence(setting: &str) -> bool {
        !setting.starts_with("tuning.")
    }

    /// The settings that are not at their defaults, as `--with` takes them.
    pub(crate) fn changes(&self) -> Vec<String> {
        let [all, usual] = [self, &Conditions::default()].map(|it| serde_json::json!(it));
        let fields = all.as_object().into_iter().flatten();
        let setting = |(key, value): (&String, &Value)| match value {
            Value::Bool(on) => format!("{key}={}", if *on { "on" } else { "off" }),
            Value::String(text) => format!("{key}={text}"),
            number => format!("{key}={number}"),
        };
        let tuning = self.tuning.iter().map(|it| format!("tuning.{it}"));
        let changed = fields.filter(|(key, value)| usual[key] != **value);
        changed.map(setting).chain(tuning).collect()
    }

    /// The stations' tuning, with these conditions' changes.
    pub(crate) fn tuning(&self, longest_link: f64) -> Result<ApertureTuning> {
        let mut tuning = ApertureTuning::for_links(longest_link);
        for setting in &self.tuning {
            tuning = set(&tuning, setting)?;
        }
        ensure!(
            (1..=4096).contains(&tuning.packings)
                && tuning.ticket_stages > 0
                && tuning.spacing >= 0.01,
            "a tuning needs 1 to 4,096 packings, at least one ticket stage, and a spacing of 0.01 or more"
        );
        match self.control {
            Some(Control::FixedCover) => tuning.fixed_cover = Some(0.4),
            Some(Control::NoMasks) => tuning = tuning.without_masks(),
            Some(Control::SharedLevel) => tuning.shared_level = true,
            _ => {}
        }
        Ok(tuning)
    }

    fn check(&self) -> Result<()> {
        let within = |value: f64, least: f64, most: f64| {
            let is_within = (least..=most).contains(&value);
            ensure!(is_within, "expected {least} to {most}");
            Ok(())
        };
        within(self.down, 0.0, 100.0)?;
        within(self.moving, 0.0, 100.0)?;
        within(self.drift, 0.0, 100_000.0)?;
        within(self.swing, 0.0, 10.0)?;
        within(self.reach, 0.1, 10.0)
    }
}

impl Default for Conditions {
    fn default() -> Self {
        Conditions {
            down: 5.0,
            failing: Failing::Mixed,
            script: true,
            drift: 0.0,
            moving: 100.0,
            secret: Secret::Shared,
            ideal: false,
            sudden: true,
            receiver: Receiver::Packet,
            reach: 1.0,
            swing: 0.0,
            rockfall: 0,
            protocol: false,
            inputs: Inputs::Random,
            top: None,
            split: false,
            control: None,
            tuning: Vec::new(),
        }
    }
}

/// `fields`, with the one that `KEY=VALUE` names changed.
fn set<T: Serialize + DeserializeOwned>(fields: &T, setting: &str) -> Result<T> {
    let (key, text) = setting.split_once('=').context("expected KEY=VALUE")?;
    let mut fields = serde_json::to_value(fields)?;
    let field = fields.get_mut(key);
    *field.context("unknown key; `quiet-mesh audit --help` lists them")? = match text {
        "on" | "off" => Value::Bool(text == "on"),
        _ => serde_json::from_str(text.trim_end_matches('%')).unwrap_or_else(|_| text.into()),
    };
    Ok(serde_json::from_value(fields)?)
}
