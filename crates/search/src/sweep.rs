//! Plays many seeds at once, and sums them up.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::catch_unwind;

use quiet_mesh_check::{MIN_PROGRESS, Share};
use rayon::prelude::*;
use serde::Serialize;

use crate::{Coverage, Drive, Trial};

const MAX_SHORT_SEEDS: usize = 5;

/// The seeds that broke one thing.
#[derive(Clone, Debug, Serialize)]
pub struct Failure {
    pub seeds: u64,
    /// The lowest of them.
    pub first_seed: u64,
    /// What was wrong in it.
    pub what: String,
}

/// What one design got done in the calm runs.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Calm {
    pub commits: Share,
    /// Memberships of rovers that were not recovering.
    pub members: Share,
    /// Those of them after three starts with no commit between.
    pub after_third_starts: Share,
    /// Relays that results did not call down.
    pub relays: Share,
    /// The first few seeds in which any fell short.
    pub short_seeds: Vec<u64>,
}

impl Calm {
    fn suffices(&self) -> bool {
        let shares = [self.commits, self.members, self.relays];
        shares.iter().all(|share| share.reaches(MIN_PROGRESS))
    }
}

/// What a range of seeds came to.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Sweep {
    pub seeds: u64,
    pub failed: u64,
    /// Their failures, by wording less the numbers.
    pub failures: BTreeMap<String, Failure>,
    /// The calm runs after the faults, by design.
    pub progress: BTreeMap<String, Calm>,
    /// What the seeds reached.
    pub coverage: Coverage,
}

impl Sweep {
    /// Plays `trial` with each of `seeds`, and calls `played` after each.
    pub fn of<D: Drive>(trial: Trial, seeds: Range<u64>, played: impl Fn() + Sync) -> Self {
        let play = |seed| {
            let sweep = Sweep::of_one::<D>(Trial { seed, ..trial });
            played();
            sweep
        };
        let sweeps = seeds.into_par_iter().map(play);
        sweeps.reduce(Sweep::default, Sweep::merge)
    }

    /// Whether no seed failed, and the calm runs made progress.
    pub fn passed(&self) -> bool {
        self.failed == 0 && self.progress.values().all(Calm::suffices)
    }

    fn of_one<D: Drive>(trial: Trial) -> Self {
        let mut sweep = Sweep {
            seeds: 1,
            ..Sweep::default()
        };
        let wrongs = match catch_unwind(|| trial.play::<D>()) {
            Ok(verdict) => {
                let failures = verdict.failures();
                let it = verdict.report.progress;
                let mut calm = Calm {
                    commits: it.commits,
                    members: it.members,
                    after_third_starts: it.after_third_starts,
                    relays: it.relays_heard,
                    short_seeds: Vec::new(),
                };
                (calm.short_seeds).extend((!calm.suffices()).then_some(trial.seed));
                sweep.progress.insert(verdict.design, calm);
                sweep.coverage = verdict.coverage;
                failures
            }
            Err(_) => vec!["panicked".to_owned()],
        };
        for what in wrongs {
            let words = what.split('{').next().unwrap_or_default();
            let kind = words.replace(|c: char| c.is_ascii_digit(), "");
            sweep.failed = 1;
            sweep.failures.entry(kind).or_insert(Failure {
                seeds: 1,
                first_seed: trial.seed,
                what,
            });
        }
        sweep
    }

    fn merge(mut self, later: Sweep) -> Sweep {
        self.seeds += later.seeds;
        self.failed += later.failed;
        for (kind, failure) in later.failures {
            let seeds = failure.seeds;
            let earlier = self.failures.entry(kind).and_modify(|it| it.seeds += seeds);
            earlier.or_insert(failure);
        }
        for (design, calm) in later.progress {
            let total = self.progress.entry(design).or_default();
            total.commits += calm.commits;
            total.members += calm.members;
            total.after_third_starts += calm.after_third_starts;
            total.relays += calm.relays;
            total.short_seeds.extend(calm.short_seeds);
            total.short_seeds.truncate(MAX_SHORT_SEEDS);
        }
        for (what, times) in later.coverage {
            *self.coverage.entry(what).or_default() += times;
        }
        self
    }
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, times) in &self.coverage {
            writeln!(f, "{times:>13}  {what}")?;
        }
        for (design, calm) in &self.progress {
            let shares = format!("commits {}, members {}", calm.commits, calm.members);
            writeln!(f, "after the faults, {design}: {shares}")?;
            if !calm.after_third_starts.reaches(MIN_PROGRESS) {
                let share = calm.after_third_starts;
                writeln!(f, "  members after a third start: {share}")?;
            }
            if calm.relays.owed > 0 {
                writeln!(f, "  relays heard of: {}", calm.relays)?;
            }
            if let seeds @ [_, ..] = &calm.short_seeds[..] {
                writeln!(f, "  the first seeds that fell short: {seeds:?}")?;
            }
        }
        for it in self.failures.values() {
            let (seeds, first) = (it.seeds, it.first_seed);
            writeln!(f, "{seeds} seeds fail like seed {first}: {}", it.what)?;
        }
        let (failed, seeds) = (self.failed, self.seeds);
        let verdict = if self.passed() { "PASS" } else { "FAIL" };
        write!(f, "{verdict}: {failed} of {seeds} seeds failed")?;
        if !self.progress.values().all(Calm::suffices) {
            write!(
                f,
                ", and the calm runs made under {MIN_PROGRESS}% of their progress"
            )?;
        }
        Ok(())
    }
}
