//! The audit of a stolen relay.

use std::path::PathBuf;

use anyhow::Result;
use quiet_mesh_audit::Thefts;
use quiet_mesh_core::{Catalog, StationId};

use super::count;
use super::output::report;
use crate::commands::meter::metered;
use crate::commands::terminal::{open_as_it_stands, print};

#[derive(Debug, clap::Args)]
pub struct Thief {
    /// The folder of a scenario with a fence
    scenario: PathBuf,
    /// The relay to steal [default: the one at the centre, which hears the most]
    #[arg(long, value_name = "ID")]
    relay: Option<StationId>,
    /// The thefts to play, half to train on and half to score
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = count(4))]
    thefts: usize,
    /// The seed that every fleet's keys, places and tallies derive from
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

impl Thief {
    pub(super) fn run(self, catalog: &Catalog) -> Result<bool> {
        let scenario = open_as_it_stands(&self.scenario, catalog)?;
        let thefts = metered("Playing thefts", |_| {
            Thefts::of(&scenario, self.relay, self.thefts, self.seed, catalog)
        })?;
        let (listing, conclusion) = thefts.explain();
        report(&thefts, &listing, self.json)?;
        if !self.json {
            print(conclusion)?;
        }
        Ok(thefts.is_blind())
    }
}
