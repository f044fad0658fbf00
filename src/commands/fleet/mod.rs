//! The commands that make a fleet's keys and carry them to its stations.

mod apart;
mod changes;
mod draft;
mod edit;
mod errands;
mod field;
mod forcing;
mod ground;
mod handover;
mod hiding;
mod issue;
mod kept;
mod outcome;
mod overtaken;
mod places;
mod prospects;
mod provision;
mod rekey;
mod repeats;
mod request;
mod rounds;
mod service;
mod status;
mod step;
mod thefts;
mod via;
mod waiting;
mod warnings;

use std::process::ExitCode;

use anyhow::Result;
use quiet_mesh_core::Catalog;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Make a fleet's keys and its stations' folders, or its next epoch
    Provision(provision::Provision),
    /// Change a running fleet
    #[command(subcommand)]
    Fleet(field::Change),
    /// Install a new epoch in a station's folder
    Rekey(rekey::Rekey),
}

impl Command {
    pub fn run(self, catalog: &Catalog) -> Result<ExitCode> {
        match self {
            Command::Provision(command) => command.run(catalog),
            Command::Fleet(field::Change::Status { fleet }) => {
                return status::show(&fleet, catalog);
            }
            Command::Fleet(change) => issue::carry_out(change, catalog),
            Command::Rekey(command) => command.run(catalog),
        }
        .map(|()| ExitCode::SUCCESS)
    }
}
