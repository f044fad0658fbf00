//! Plays many seeds at once, and sums them up.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::catch_unwind;

use quiet_mesh_check::{MIN_PROGRESS, Progress, Share};
use rayon::prelude::*;
use serde::Serialize;

use crate::{Coverage, Drive, Trial};

const MAX_SHORT_SEEDS: usize = 5;

/// The seeds that broke one thing.
#[derive(Clone, Debug, Serialize)]
pub struct Failure {
    /// How many they are.
    pub seeds: u64,
    /// The lowest of them.
    pub first_seed: u64,
    /// What was wrong in it.
    pub what: String,
}

/// What one design got done in the calm runs.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Calm {
    /// Commits.
    pub commits: Share,
    /// Memberships of rovers that were not recovering.
    pub members: Share,
    /// Relays that results did not call down.
    pub relays: Share,
    /// The first few seeds in which any fell short.
    pub short_seeds: Vec<u64>,
}

/// What a range of seeds came to.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Sweep {
    /// The seeds played.
    pub seeds: u64,
    /// How many of them failed.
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
        let mut shares = self
            .progress
            .values()
            .flat_map(|it| [it.commits, it.members, it.relays]);
        self.failed == 0 && shares.all(|share| share.reaches(MIN_PROGRESS))
    }

    fn of_one<D: Drive>(trial: Trial) -> Self {
        let mut sweep = Sweep {
            seeds: 1,
            ..Sweep::default()
        };
        let wrongs = match catch_unwind(|| trial.play::<D>()) {
            Ok(verdict) => {
                let failures = verdict.failures();
                let Progress {
                    commits,
                    members,
                    relays_heard: relays,
                    ..
                } = verdict.report.progress;
                let is_short = [commits, members, relays]
                    .iter()
                    .any(|it| !it.reaches(MIN_PROGRESS));
                let short_seeds = Vec::from_iter(is_short.then_some(trial.seed));
                let calm = Calm {
                    commits,
                    members,
                    relays,
                    short_seeds,
                };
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
            total.relays += calm.relays;
            total.short_seeds.extend(calm.short_seeds);
            total.short_seeds.truncate(MAX_SHORT_SEEDS);
        }
        self.coverage.merge(&later.coverage);
        self
    }
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, times) in &self.coverage.0 {
            writeln!(f, "{times:>13}  {what}")?;
        }
        for (design, calm) in &self.progress {
            let Calm {
                commits,
                members,
                relays,
                short_seeds,
            } = calm;
            writeln!(
                f,
                "after the faults, {design}: commits {commits}, members {members}"
            )?;
            if relays.owed > 0 {
                writeln!(f, "  relays heard of: {relays}")?;
            }
            if !short_seeds.is_empty() {
                writeln!(f, "  the first seeds that fell short: {short_seeds:?}")?;
            }
        }
        for failure in self.failures.values() {
            let Failure {
                seeds,
                first_seed,
                what,
            } = failure;
            writeln!(f, "{seeds} seeds fail like seed {first_seed}: {what}")?;
        }
        let verdict = if self.passed() { "PASS" } else { "FAIL" };
        write!(
            f,
            "{verdict}: {} of {} seeds failed",
            self.failed, self.seeds
        )
    }
}
