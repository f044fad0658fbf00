use std::time::Duration;

use indicatif::{HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};

/// Counts runs on stderr: as a bar on a terminal, and otherwise as a line for each tenth.
pub struct Progress(ProgressBar);

impl Progress {
    pub fn new(runs: usize) -> Self {
        let style = ProgressStyle::with_template("{bar:40} {pos}/{len} runs, {eta} left")
            .expect("the template is valid");
        let bar = ProgressBar::new(runs as u64).with_style(style);
        if bar.is_hidden() && runs > 0 {
            eprintln!("recording {runs} runs");
        }
        Progress(bar.with_finish(ProgressFinish::AndClear))
    }

    pub fn advance(&self) {
        let bar = &self.0;
        bar.inc(1);
        let (done, runs) = (bar.position(), bar.length().unwrap_or(0));
        if bar.is_hidden()
            && done.is_multiple_of(runs.div_ceil(10))
            && bar.elapsed() > Duration::from_secs(5)
        {
            eprintln!("{done} of {runs} runs, {} left", HumanDuration(bar.eta()));
        }
    }
}
