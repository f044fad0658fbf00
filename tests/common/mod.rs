//! Runs the program as a user would, in a folder of the test's own.

#![allow(dead_code, reason = "each test file uses a part")]

pub mod fleet;
pub mod process;
pub mod taps;

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

pub fn run(folder: &Path, line: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quiet-mesh"));
    let mut output = command
        .args(line.split(' '))
        .current_dir(folder)
        .env("XDG_STATE_HOME", folder)
        .output()
        .unwrap();
    // Whether a command has time for a heartbeat depends on the machine.
    let said = String::from_utf8_lossy(&output.stderr);
    let is_heartbeat = |line: &str| {
        let parts = line
            .strip_suffix(" s\n")
            .and_then(|it| it.rsplit_once(", after "));
        let is_complaint = line.starts_with("error") || line.starts_with("warning");
        !is_complaint && parts.is_some_and(|it| it.1.parse::<u32>().is_ok())
    };
    let lines = said.split_inclusive('\n').filter(|it| !is_heartbeat(it));
    output.stderr = String::from_iter(lines).into();
    output
}

#[track_caller]
pub fn printed(folder: &Path, line: &str) -> String {
    let output = run(folder, line);
    assert!(
        output.status.success(),
        "{}{}",
        String::from_utf8_lossy(&output.stderr),
        String::from_utf8_lossy(&output.stdout)
    );
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub fn json(folder: &Path, line: &str) -> Value {
    serde_json::from_str(&printed(folder, &format!("{line} --json"))).unwrap()
}

#[track_caller]
pub fn assert_refused(folder: &Path, line: &str, expected: &str) {
    let output = run(folder, line);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(2) && message.contains(expected),
        "{message}"
    );
}

/// A folder that goes with the test.
pub struct Scratch(tempfile::TempDir);

impl Scratch {
    pub fn new() -> Self {
        Scratch(tempfile::tempdir().unwrap())
    }

    pub fn read(&self, file: &str) -> String {
        std::fs::read_to_string(self.join(file)).unwrap()
    }

    pub fn write(&self, file: &str, text: &str) {
        std::fs::create_dir_all(self.join(file).parent().unwrap()).unwrap();
        std::fs::write(self.join(file), text).unwrap();
    }

    pub fn copy(&self, from: &str, to: &str) {
        let mut cp = Command::new("cp");
        let status = cp.args(["-a", from, to]).current_dir(&**self).status();
        assert!(status.unwrap().success());
    }

    /// The JSON that `line` prints, whether or not it succeeds.
    pub fn answer(&self, line: &str) -> Value {
        serde_json::from_slice(&run(self, line).stdout).unwrap_or_default()
    }

    #[track_caller]
    pub fn refuses(&self, line: &str, words: &str) {
        assert_refused(self, line, words);
    }

    /// Runs `line`, which must print each of `words`.
    #[track_caller]
    pub fn says(&self, line: &str, words: &[&str]) {
        let text = printed(self, line);
        assert!(words.iter().all(|it| text.contains(it)), "{text}");
    }
}

impl std::ops::Deref for Scratch {
    type Target = Path;

    fn deref(&self) -> &Path {
        self.0.path()
    }
}
