//! The verdict.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::{Run, StationId};

/// How many breaches of one rule a report spells out.
const SHOWN_PER_RULE: u64 = 5;

/// With less than this percentage of all commits owed, a pass says how little.
const MOSTLY_OWED: u64 = 80;

/// One testable part of a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Rule {
    /// No outcome is told before the deadline, and none is stamped with another slot.
    OnTime,
    /// A station that stays up has an outcome once the deadline has passed.
    Ends,
    /// A commit has a member set and a result, and an abort has neither.
    WellFormed,
    /// All who commit or learn a run tell the same member set and result.
    Agreement,
    /// A station never changes an outcome.
    WriteOnce,
    /// A station that keeps its disk keeps its commits.
    Kept,
    /// A result is the function of its members' inputs.
    Exact,
    /// No committed run is undone: a run follows the newest, or a later one that a quorum may hold.
    Follows,
    /// The season's sum adds the last counted tallies of the excluded, and nothing else.
    Season,
    /// A member's acknowledged inputs are counted, from the next run to start.
    Counted,
    /// What a client is told of an input's fate is true.
    Reported,
    /// A result holds only orders that were sent, and what a sender is told of one is true.
    Orders,
}

impl Rule {
    /// The promise that the rule belongs to.
    pub fn promise(self) -> u8 {
        match self {
            Rule::OnTime | Rule::Ends | Rule::WellFormed => 1,
            Rule::Agreement | Rule::WriteOnce | Rule::Kept => 2,
            Rule::Exact | Rule::Follows | Rule::Season => 2,
            Rule::Counted | Rule::Reported | Rule::Orders => 3,
        }
    }
}

/// A place where the record breaks a promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Breach {
    /// From 1 to 3.
    pub promise: u8,
    pub rule: Rule,
    pub run: Run,
    /// The station, when it is one station's doing.
    pub station: Option<StationId>,
    pub detail: String,
}

/// Of the chances to do something, how many were taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Share {
    pub done: u64,
    pub owed: u64,
}

impl Share {
    /// Counts one chance.
    pub fn count(&mut self, done: bool) {
        self.done += u64::from(done);
        self.owed += 1;
    }

    /// Whether at least `percent` of the chances were taken.
    pub fn reaches(self, percent: f64) -> bool {
        self.done as f64 * 100.0 >= self.owed as f64 * percent
    }
}

impl std::ops::AddAssign for Share {
    fn add_assign(&mut self, other: Share) {
        self.done += other.done;
        self.owed += other.owed;
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of {}", self.done, self.owed)?;
        match (self.done * 10_000).checked_div(self.owed) {
            Some(share) => write!(f, " ({}.{:02}%)", share / 100, share % 100),
            None => Ok(()),
        }
    }
}

/// What a record shows of a claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verdict {
    /// The record put it to the test, and it held.
    Held,
    /// It did not hold.
    Broken,
    /// The record did not put it to the test.
    #[default]
    Untested,
}

impl Verdict {
    pub(crate) fn of(is_broken: bool, is_tested: bool) -> Self {
        match (is_broken, is_tested) {
            (true, _) => Verdict::Broken,
            (false, true) => Verdict::Held,
            (false, false) => Verdict::Untested,
        }
    }
}

/// Whether the mesh got its work done.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Progress {
    /// Whether the shares are high enough. Untested if nothing was owed.
    pub verdict: Verdict,
    /// Whether the mesh breaks its class in every run, so that the shares are reported and not owed.
    pub is_outside_class: bool,
    /// Commits by the stations that stayed up and joined to a quorum.
    pub commits: Share,
    /// Memberships of those of them that were not recovering from a lost disk.
    pub members: Share,
    /// Those of the memberships that follow three starts with no commit between. They are owed like any other.
    pub after_third_starts: Share,
    /// The relays that were down for a whole committed run, and that its result names.
    pub relays_named: Share,
    /// The relays that were up and joined for a whole committed run, and that it does not name.
    pub relays_heard: Share,
    /// The runs in which commits or members fell short.
    pub short_runs: Vec<Run>,
    /// The shares if links too long to rely on were owed too, where the mesh depended on any.
    pub with_long_links: Option<LongLinkShares>,
}

/// The two shares of [`Progress`], over links of any length.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LongLinkShares {
    pub commits: Share,
    pub members: Share,
}

/// What [`Judge`](crate::Judge) found.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    /// Whether the verdict is [`Verdict::Held`].
    pub passed: bool,
    /// Broken on any breach, too little progress, or a record that is empty or not whole. Otherwise
    /// untested unless some run committed with members.
    pub verdict: Verdict,
    /// The verdict on each of the three promises.
    pub promises: [Verdict; 3],
    /// The runs played.
    pub runs: u64,
    pub rovers: u64,
    /// The runs that some station committed.
    pub committed_runs: u64,
    /// The outcome lines read.
    pub outcomes: u64,
    /// The outcomes that a station with no fault did not yet have at the deadline.
    pub late_outcomes: u64,
    /// The acknowledged inputs.
    pub acks: u64,
    /// The acknowledged inputs that went with a disk before any committed run counted them.
    pub lost_with_disks: u64,
    /// The number of breaches of each broken rule.
    pub breach_counts: BTreeMap<Rule, u64>,
    /// The first few breaches of each rule.
    pub breaches: Vec<Breach>,
    pub progress: Progress,
    /// What the record left open, or did outside the promises' assumptions.
    pub notes: Vec<String>,
}

impl Report {
    pub(crate) fn breaches_of(&self, promise: u8) -> u64 {
        let counts = self.breach_counts.iter();
        let broken = counts.filter(|(rule, _)| rule.promise() == promise);
        broken.map(|(_, count)| count).sum()
    }

    pub(crate) fn breach(&mut self, rule: Rule, run: Run, by: Option<StationId>, detail: &str) {
        let count = self.breach_counts.entry(rule).or_default();
        *count += 1;
        if *count <= SHOWN_PER_RULE {
            self.breaches.push(Breach {
                promise: rule.promise(),
                rule,
                run,
                station: by,
                detail: detail.to_owned(),
            });
        }
    }
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "run {}", self.run)?;
        if let Some(station) = self.station {
            write!(f, ", station {station}")?;
        }
        write!(f, ": {}", self.detail)
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match self.verdict {
            Verdict::Held => "held",
            Verdict::Broken => "TOO LOW",
            Verdict::Untested => "not owed",
        };
        let shares = |commits, members| format!("commits {commits}, members {members}");
        let owed = shares(self.commits, self.members);
        writeln!(f, "progress: {verdict}; {owed}")?;
        if !self.after_third_starts.reaches(100.0) {
            let share = self.after_third_starts;
            writeln!(f, "  members after a third start with no commit: {share}")?;
        }
        let (down, up, short) = (self.relays_named, self.relays_heard, &self.short_runs);
        if down.owed + up.owed > 0 {
            writeln!(f, "  relays told truly: down {down}, up {up}")?;
        }
        if let Some(it) = &self.with_long_links {
            let by_any_link = shares(it.commits, it.members);
            writeln!(f, "  with links too long to rely on: {by_any_link}")?;
        }
        if !short.is_empty() {
            let (count, first) = (short.len(), &short[..short.len().min(10)]);
            writeln!(f, "  runs that fell short: {count}, beginning {first:?}")?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{} runs, {} committed; {} outcomes; {} acknowledged inputs, {} lost with a disk",
            self.runs, self.committed_runs, self.outcomes, self.acks, self.lost_with_disks
        )?;
        let titles = ["ends at its deadline", "exact and kept", "no input dropped"];
        for ((promise, title), verdict) in (1..).zip(titles).zip(self.promises) {
            write!(f, "promise {promise} ({title}): ")?;
            match verdict {
                Verdict::Held => writeln!(f, "held")?,
                Verdict::Broken => writeln!(f, "BROKEN, breaches: {}", self.breaches_of(promise))?,
                Verdict::Untested => writeln!(f, "not tested")?,
            }
            for breach in self.breaches.iter().filter(|b| b.promise == promise) {
                writeln!(f, "  {breach}")?;
            }
        }
        write!(f, "{}", self.progress)?;
        for note in &self.notes {
            writeln!(f, "note: {note}")?;
        }
        let aborted = self.runs.saturating_sub(self.committed_runs);
        let owed = self.progress.commits.owed * u64::from(!self.progress.is_outside_class);
        let owed = (100 * owed).checked_div(self.runs.saturating_mul(self.rovers));
        let late = match self.late_outcomes {
            0 => String::new(),
            count => format!("; {count} outcomes came after their deadlines"),
        };
        match (self.verdict, owed.unwrap_or(100)) {
            (Verdict::Held, MOSTLY_OWED..) if aborted == 0 && late.is_empty() => {
                f.write_str("PASS")
            }
            (Verdict::Held, owed) => write!(
                f,
                "PASS, but {aborted} of {} runs aborted everywhere, and {owed}% of the rovers' \
                 commits were owed{late}",
                self.runs
            ),
            (Verdict::Broken, _) => f.write_str("FAIL"),
            (Verdict::Untested, _) => {
                f.write_str("INCONCLUSIVE: no breach, but no run committed a result to test")
            }
        }
    }
}
