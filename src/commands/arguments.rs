//! Parsers that several commands share.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use quiet_mesh_core::ScheduleKind;
use quiet_mesh_scenario::{Channel, FenceRule, MOST_DEAF_DB, Scenario};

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
    one_of(&["cells", "apertures", "one-speaker", "aloha"])
}

/// Parses a value by the name that it has in a scenario.
pub fn one_of<T: serde::de::DeserializeOwned + Clone + Send + Sync + 'static>(
    names: &'static [&'static str],
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(names).try_map(|name| serde_json::from_value(name.into()))
}

/// The values of `--fence`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FenceChoice {
    /// Listeners along the floor, and guards beside it
    #[value(aliases = ["sides", "floor"])]
    New,
    /// Rovers alone, which posts can find
    None,
}

/// What a fence must withstand, and with how much reach and air.
#[derive(Clone, Copy, Debug, Default, PartialEq, clap::Args)]
pub struct DesignChoices {
    /// With sinr, powers add and the stronger frame is decoded, as on real radios; the shape is then not hidden [default: the scenario's, or collisions]
    #[arg(long, value_parser = one_of::<Channel>(&["collisions", "sinr"]))]
    channel: Option<Channel>,
    /// Whether listeners attenuate what they hear; plain takes more relays, and hides less [default: the scenario's, or muffled]
    #[arg(long, value_parser = one_of::<FenceRule>(&["muffled", "plain"]))]
    rule: Option<FenceRule>,
    /// The relays round a cell that may lose power in mid-run with its rovers still hidden [default: the scenario's, or 3 if muffled]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=3))]
    k: Option<u8>,
    /// Hide from posts that are up to this much deafer than a rover [default: the scenario's, or 3.25, the least if muffled; more on rough ground]
    #[arg(long, value_name = "DB", value_parser = decibels)]
    deaf_posts: Option<f64>,
    /// How far a relay is heard, if its radio and region allow [default: the scenario's, or 7.78 times the range]
    #[arg(long, alias = "relay-range", value_name = "METRES", value_parser = metres)]
    reach: Option<f64>,
    /// The share of relays that may be down with 98% of the floor still served; 0.14 takes a tenth more, and counts 98% with a bad batch [default: the scenario's, or 0.1]
    #[arg(long, value_name = "SHARE", value_parser = share)]
    bears: Option<f64>,
    /// The sets of cells that open in turn; fewer take less air and more relays [default: the scenario's, or about 16 in a long canyon]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(3..=32))]
    colours: Option<u8>,
}

fn decibels(text: &str) -> Result<f64, String> {
    let parsed = text
        .parse()
        .ok()
        .filter(|it| (0.0..=MOST_DEAF_DB).contains(it));
    parsed.ok_or(format!("expected decibels, from 0 to {MOST_DEAF_DB}"))
}

impl DesignChoices {
    pub fn apply(self, scenario: &mut Scenario) {
        scenario.impairments.channel = self.channel.unwrap_or(scenario.impairments.channel);
        if let Some(rule) = self.rule
            && scenario.relays.rule.replace(rule).unwrap_or_default() != rule
        {
            // Those were chosen for the other rule.
            (scenario.relays.k, scenario.relays.deaf_db) = (None, None);
        }
        scenario.allow_for_ground();
        let relays = &mut scenario.relays;
        relays.k = self.k.or(relays.k);
        relays.deaf_db = self.deaf_posts.or(relays.deaf_db);
        relays.relay_range_m = self.reach.or(relays.relay_range_m);
        relays.bears = self.bears.or(relays.bears);
        relays.colours = self.colours.or(relays.colours);
    }
}
