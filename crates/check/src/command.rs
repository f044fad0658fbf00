use std::process::ExitCode;

/// This crate's subcommands of `quiet-mesh`.
#[derive(Debug, clap::Subcommand)]
pub enum Command {}

impl Command {
    /// Runs the subcommand.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {}
    }
}
