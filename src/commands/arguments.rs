//! Parsers that several commands share.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use quiet_mesh_core::{MAX_SPARES, ScheduleKind};
use quiet_mesh_scenario::{FenceLayout, Scenario};

/// Parses a share from 0 to 1.
pub fn share(text: &str) -> Result<f64, &'static str> {
    let parsed = text.parse().ok().filter(|it| (0.0..=1.0).contains(it));
    parsed.ok_or("expected a share from 0 to 1, such as 0.05")
}

/// Parses a distance in metres.
pub fn metres(text: &str) -> Result<f64, &'static str> {
    let parsed = text.parse().ok().filter(|it| (0.0..=1e6).contains(it));
    parsed.ok_or("expected metres, from 0 to 1000000")
}

/// Parses a schedule's name.
pub fn schedule_parser() -> impl TypedValueParser<Value = ScheduleKind> {
    PossibleValuesParser::new(["cells", "apertures", "one-speaker", "aloha"])
        .try_map(|name| serde_json::from_value(name.into()))
}

/// The values of `--fence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FenceChoice {
    /// Listeners along both rims
    Sides,
    /// Listeners down the middle: fewer relays, of which fewer may fail
    Floor,
    /// Rovers alone, which posts can find
    None,
}

impl FenceChoice {
    pub fn layout(self) -> Option<FenceLayout> {
        match self {
            FenceChoice::Sides => Some(FenceLayout::Sides),
            FenceChoice::Floor => Some(FenceLayout::Floor),
            FenceChoice::None => None,
        }
    }
}

/// The spares of a fence that is laid.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::Args)]
pub struct SpareChoice {
    /// The spares at each relay's place. With fewer than 2, a relay that loses power shows the rovers near it [default: the scenario's, or 2]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=MAX_SPARES as i64))]
    spares: Option<u8>,
}

impl SpareChoice {
    pub fn apply(self, scenario: &mut Scenario) {
        scenario.relays.spares = self.spares.map(usize::from).or(scenario.relays.spares);
    }
}
