//! The shape of `--help`, and shell completions.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Command;
use clap_complete::Shell;

/// The commands in the order in which a new user needs them. Any other follows.
const MAIN_COMMANDS: [&str; 20] = [
    "demo",
    "generate",
    "plan",
    "simulate",
    "cluster",
    "fault",
    "check",
    "audit",
    "provision",
    "fleet",
    "rekey",
    "channel",
    "steer",
    "station",
    "submit",
    "result",
    "status",
    "order",
    "inbox",
    "gateway",
];

/// Lists the main commands first.
pub(crate) fn arrange(command: Command) -> Command {
    command.mut_subcommands(|subcommand| {
        let place = MAIN_COMMANDS
            .iter()
            .position(|&name| name == subcommand.get_name());
        subcommand.display_order(place.unwrap_or(MAIN_COMMANDS.len()))
    })
}

/// Prints the completions of this program, which has another name if it is a user's own.
pub(crate) fn completions(shell: Shell, mut command: Command) -> anyhow::Result<ExitCode> {
    let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    let name = program.file_name().and_then(|name| name.to_str());
    let mut script = Vec::new();
    clap_complete::generate(
        shell,
        &mut command,
        name.unwrap_or("quiet-mesh"),
        &mut script,
    );
    std::io::stdout().write_all(&script)?;
    Ok(ExitCode::SUCCESS)
}
