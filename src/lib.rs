//! The `quiet-mesh` command line, as a library so that a crate with its own [`Algorithm`] gets
//! every command.

use std::process::ExitCode;

use clap::Parser;
pub use quiet_mesh_core::{Algorithm, Catalog, Field, FieldKind, Member};

/// Shared algorithms on a radio mesh that hides its shape and its inputs.
#[derive(Parser)]
#[command(version)]
enum Cli {
    #[command(flatten)]
    Cluster(quiet_mesh_cluster::Command),
    #[command(flatten)]
    Check(quiet_mesh_check::Command),
    #[command(flatten)]
    Audit(quiet_mesh_audit::Command),
    #[command(flatten)]
    Search(quiet_mesh_search::Command),
    #[command(flatten)]
    Plan(quiet_mesh_plan::Command),
    #[command(flatten)]
    Scenario(quiet_mesh_scenario::Command),
    #[command(flatten)]
    Channel(quiet_mesh_channel::Command),
    #[command(flatten)]
    Station(quiet_mesh_station::Command),
}

/// Runs the command line with the algorithms of `catalog`. Exit code 1 is a verdict (a breach or
/// a leak) and 2 is an error.
pub fn main(catalog: Catalog) -> ExitCode {
    run(&catalog).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn run(catalog: &Catalog) -> anyhow::Result<ExitCode> {
    match Cli::parse() {
        Cli::Cluster(command) => command.run(catalog),
        Cli::Check(command) => command.run(None),
        Cli::Audit(command) => command.run(catalog),
        Cli::Search(command) => command.run(),
        Cli::Plan(command) => command.run(catalog),
        Cli::Scenario(command) => command.run(catalog),
        Cli::Channel(command) => command.run(catalog),
        Cli::Station(command) => command.run(catalog),
    }
}
