//! The top-level help, and shell completions.

use std::process::Command;

fn stdout(args: &[&str]) -> String {
    let program = env!("CARGO_BIN_EXE_quiet-mesh");
    let output = Command::new(program).args(args).output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn help_starts_with_the_demo() {
    assert!(stdout(&["--help"]).contains("Commands:\n  demo "));
}

#[test]
fn completions_know_the_commands_and_their_options() {
    for shell in ["bash", "zsh", "fish"] {
        let script = stdout(&["completions", shell]);
        assert!(
            script.contains("simulate") && script.contains("snaplen"),
            "{shell}"
        );
    }
}
