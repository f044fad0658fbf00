use std::process::ExitCode;

use quiet_mesh_core::Catalog;

/// This crate's subcommands of `quiet-mesh`.
#[derive(Debug, clap::Subcommand)]
pub enum Command {}

impl Command {
    /// Runs the subcommand.
    pub fn run(self, _catalog: &Catalog) -> anyhow::Result<ExitCode> {
        match self {}
    }
}
