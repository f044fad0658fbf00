use std::sync::atomic::{AtomicU64, Ordering};

use indicatif::{HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};

const SECONDS_PER_LINE: u64 = 20;

/// Counts runs on stderr: as a bar on a terminal, and otherwise as a line now and then.
pub struct Progress {
    bar: ProgressBar,
    lines: AtomicU64,
}

impl Progress {
    pub fn new(runs: usize) -> Self {
        let style = ProgressStyle::with_template("{bar:40} {pos}/{len} runs, {eta} left")
            .expect("the template is valid");
        let bar = ProgressBar::new(runs as u64).with_style(style);
        if bar.is_hidden() && runs > 0 {
            eprintln!("recording {runs} runs");
        }
        Progress {
            bar: bar.with_finish(ProgressFinish::AndClear),
            lines: AtomicU64::new(0),
        }
    }

    pub fn advance(&self) {
        let bar = &self.bar;
        bar.inc(1);
        let due = bar.elapsed().as_secs() / SECONDS_PER_LINE;
        if bar.is_hidden() && self.lines.fetch_max(due, Ordering::Relaxed) < due {
            let (done, runs) = (bar.position(), bar.length().unwrap_or(0));
            eprintln!("{done} of {runs} runs, {} left", HumanDuration(bar.eta()));
        }
    }
}
