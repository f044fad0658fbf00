//! The census's sum: the tallies of the members, and nothing else.

use crate::facts::{Decision, Facts, TALLY};
use crate::ledger::{Doubt, Ledger};
use crate::subset::{Explanation, explain};
use crate::{Report, Rule, Run};

/// A judged run, and the part of its sum that doubtful inputs made up.
struct Earlier<'a> {
    run: Run,
    decision: &'a Decision,
    surplus: i128,
}

#[derive(Default)]
pub(crate) struct Sums<'a> {
    earlier: Option<Earlier<'a>>,
    runs_within_bounds: u64,
}

impl<'a> Sums<'a> {
    pub fn judge(
        &mut self,
        facts: &Facts,
        ledger: &mut Ledger<'_>,
        (run, decision): (Run, &'a Decision),
        sum: u64,
        report: &mut Report,
    ) {
        let members = facts.stations.keys().filter(|&&s| decision.counts(s));
        let owed: i128 = members.map(|&s| ledger.owed(s, TALLY).least).sum();
        let surplus = i128::from(sum) - owed;
        let this = Earlier {
            run,
            decision,
            surplus,
        };
        // The step from the last run has few unknowns even when the whole sum has many.
        let step = (self.earlier.take()).map(|earlier| settle(ledger, &this, Some(&earlier)));
        let whole = match step {
            Some(Finding::Short | Finding::Unexplained) => None,
            _ => Some(settle(ledger, &this, None)),
        };
        let (rule, detail) = match whole.or(step) {
            Some(Finding::Short) => (Rule::Counted, "leaves out inputs that it must count"),
            Some(Finding::Unexplained) => (Rule::Exact, "is no sum of its members' inputs"),
            verdict => {
                let bounded = verdict == Some(Finding::WithinBounds);
                self.runs_within_bounds += u64::from(bounded);
                self.earlier = Some(this);
                return;
            }
        };
        let mut detail = format!("the sum {sum} {detail}: they were owed {owed}");
        let doubts = ledger.doubts.iter().filter(|d| d.bears_on(run, decision));
        match doubts.map(|it| amount(it).abs()).sum::<i128>() {
            0 => {}
            more => detail += &format!(", and {more} more was in doubt"),
        }
        report.breach(rule, run, None, &detail);
    }

    /// No step leads from one season's sum to the next.
    pub fn close_season(&mut self) {
        self.earlier = None;
    }

    pub fn finish(self, ledger: &Ledger<'_>, report: &mut Report) {
        let lost = ledger.doubts.iter().filter(|d| d.counted == Some(false));
        let lost = lost.count() as u64;
        report.lost_with_disks += lost;
        if lost > 0 {
            report.notes.push(format!(
                "the record does not show that clients were told of {lost} inputs lost with a disk"
            ));
        }
        if self.runs_within_bounds > 0 {
            report.notes.push(format!(
                "{} sums had too many doubtful inputs to try, and were held to bounds and to the \
                 step from the run before",
                self.runs_within_bounds
            ));
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    Explained,
    WithinBounds,
    Short,
    Unexplained,
}

fn amount(doubt: &Doubt<'_>) -> i128 {
    let amount = doubt.input.change.amount();
    amount.filter(|_| doubt.input.field == TALLY).unwrap_or(0)
}

/// Explains `this` run's surplus, less an `earlier` run's, and settles the doubts that it decides.
fn settle(ledger: &mut Ledger<'_>, this: &Earlier<'_>, earlier: Option<&Earlier<'_>>) -> Finding {
    let mut target = this.surplus - earlier.map_or(0, |earlier| earlier.surplus);
    let mut open = Vec::new();
    let mut terms = Vec::new();
    for doubt in ledger.doubts.iter_mut().filter(|doubt| amount(doubt) != 0) {
        let now = doubt.bears_on(this.run, this.decision);
        let then = earlier.is_some_and(|earlier| doubt.bears_on(earlier.run, earlier.decision));
        let may_have_landed = now && doubt.may_land_late && doubt.counted.is_none();
        let term = match (now, then) {
            (true, false) => amount(doubt),
            (true, true) if may_have_landed => amount(doubt),
            (false, true) => -amount(doubt),
            _ => continue,
        };
        match doubt.counted {
            Some(counted) => target -= term * i128::from(counted),
            None => {
                terms.push(term);
                open.push(doubt);
            }
        }
    }
    match explain(&terms, target) {
        Explanation::Impossible if target < terms.iter().filter(|&&t| t < 0).sum() => {
            Finding::Short
        }
        Explanation::Impossible => Finding::Unexplained,
        Explanation::WithinBounds => Finding::WithinBounds,
        Explanation::Exact(choices) => {
            for (doubt, choice) in open.into_iter().zip(choices) {
                doubt.counted = choice.filter(|&counted| counted || !doubt.may_land_late);
            }
            Finding::Explained
        }
    }
}
