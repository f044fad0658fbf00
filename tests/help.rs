//! The top-level help, and shell completions.

mod common;

use common::{Scratch, printed};

#[test]
fn help_lists_every_command_once_and_those_for_the_field_apart() {
    let help = printed(&Scratch::new(), "--help");
    let (field, testing) = help.split_once("For testing").unwrap();
    assert!(field.contains("\n  provision ") && field.contains("\n  submit "));
    assert!(testing.contains(":\n  demo ") && testing.contains("\n  channel "));

    let script = printed(&Scratch::new(), "completions fish");
    let commands: Vec<_> = (script.lines())
        .filter_map(|line| line.split_once("_needs_command\" -f -a \""))
        .filter_map(|(_, rest)| rest.split('"').next())
        .filter(|&command| command != "help")
        .collect();
    assert!(commands.contains(&"gateway"), "{script}");
    for command in commands {
        let listed = help.matches(&format!("\n  {command} ")).count();
        assert_eq!(listed, 1, "{command}");
    }
}

#[test]
fn completions_know_the_commands_and_their_options() {
    for shell in ["bash", "zsh", "fish"] {
        let script = printed(&Scratch::new(), &format!("completions {shell}"));
        assert!(
            script.contains("simulate") && script.contains("snaplen"),
            "{shell}"
        );
    }
}
