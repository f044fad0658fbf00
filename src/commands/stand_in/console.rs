//! What the terminal shows during a play.

use std::cell::Cell;
use std::fmt::Display;
use std::io::{self, Write};
use std::time::Instant;

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use quiet_mesh_core::{Slot, Time};
use serde::Serialize;

use quiet_mesh_sim::player::{Experiment, Observer, RunSummary};

use crate::commands::meter::HEARTBEAT;
use crate::commands::terminal::print;

/// Results go to stdout and progress to stderr. With `--json`, stdout holds the JSON alone.
pub(super) struct Console {
    bar: ProgressBar,
    json: bool,
    slots_per_run: Slot,
    last_word: Cell<Instant>,
}

impl Console {
    fn new(slots_per_run: Slot, json: bool) -> Self {
        let style = ProgressStyle::with_template("{msg} {bar:40} {percent}%");
        let bar = ProgressBar::new(slots_per_run)
            .with_style(style.expect("the template is valid"))
            .with_finish(ProgressFinish::AndClear);
        Console {
            bar,
            json,
            slots_per_run,
            last_word: Cell::new(Instant::now()),
        }
    }

    /// The console of `experiment`, which has named its seed and given its warnings.
    pub fn introduce(experiment: &Experiment, json: bool) -> Result<Self> {
        let console = Console::new(experiment.timing().slots_per_run, json);
        console.say(experiment)?;
        for warning in experiment
            .outside_class
            .iter()
            .chain(&experiment.unplayed())
        {
            console.warn(warning);
        }
        Ok(console)
    }

    /// Prints the end of a play.
    pub fn conclude(&self, text: impl Display, json: &impl Serialize) -> Result<()> {
        self.say(text)?;
        match self.json {
            true => self.print(serde_json::to_string_pretty(json)?),
            false => Ok(()),
        }
    }

    /// Prints a result.
    pub fn say(&self, text: impl Display) -> Result<()> {
        if self.json {
            self.note(&text.to_string());
            return Ok(());
        }
        self.print(text)
    }

    /// Prints to stdout. A reader that has gone does not end the play.
    fn print(&self, text: impl Display) -> Result<()> {
        self.last_word.set(Instant::now());
        Ok(self.bar.suspend(|| print(text))?)
    }
}

impl Observer for Console {
    fn tick(&self, time: Time) {
        let Time::At { run, slot } = time else {
            return;
        };
        self.bar.set_position(slot);
        self.bar.set_message(format!("run {run}"));
        if self.bar.is_hidden() && self.last_word.get().elapsed() > HEARTBEAT {
            self.note(&match 100 * slot / self.slots_per_run {
                100 => format!("run {run} is over"),
                percent => format!("run {run} is at {percent}%, slot {slot}"),
            });
        }
    }

    fn run_ended(&self, summary: &RunSummary) -> Result<()> {
        self.say(summary)
    }

    fn live_page(&self, url: &str) -> Result<()> {
        self.say(format_args!("live page: {url}"))
    }

    fn note(&self, text: &str) {
        self.last_word.set(Instant::now());
        let _ = self.bar.suspend(|| writeln!(io::stderr(), "{text}"));
    }

    fn warn(&self, text: &str) {
        self.note(&format!("warning: {text}"));
    }
}
