//! The shape of `--help`, and shell completions.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Command;
use clap_complete::Shell;

/// Every command under its heading, in the order in which a new user needs them.
const GROUPS: [(&str, &str); 6] = [
    (
        "In the field, to set a fleet up",
        "plan audit provision station fleet rekey bind",
    ),
    (
        "In the field, to use it",
        "submit result status order inbox dropped",
    ),
    ("At base camp", "gateway rovers export backup restore"),
    (
        "For testing, with no radio",
        "demo generate simulate cluster fault check search",
    ),
    (
        "For testing stations that you start yourself",
        "channel steer",
    ),
    ("For your shell", "completions"),
];

/// Lists the commands in groups. Clap has headings only for options.
pub(crate) fn arrange(command: Command) -> Command {
    let styles = command.get_styles();
    let (header, literal) = (styles.get_header(), styles.get_literal());
    let mut template = "{about}\n\n{usage-heading} {usage}\n".to_owned();
    for (heading, names) in GROUPS {
        template += &format!("\n{header}{heading}:{header:#}\n");
        for name in names.split(' ') {
            let about = command.find_subcommand(name).and_then(Command::get_about);
            let about = about.expect("each group lists commands that have a summary");
            template += &format!("  {literal}{name:13}{literal:#}{about}\n");
        }
    }
    template += &format!("\n{header}Options:{header:#}\n{{options}}{{after-help}}");
    command.help_template(template)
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
