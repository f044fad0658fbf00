//! What each committed run takes over from the run that it follows.

use std::collections::{BTreeMap, HashMap};

use serde_json::Value;

use crate::facts::{Decision, Facts, TALLY};
use crate::ledger::{Ledger, Span};
use crate::{
    AlgorithmState, ClockReading, Report, Rule, Run, StationId, disks_tolerated, quorum_of,
};

/// The tally of a rover after a run has been undone.
const ANY_TALLY: Span = Span {
    least: 0,
    most: u32::MAX as i128,
};

/// What a run leaves, as far as the record shows.
#[derive(Clone, Default)]
pub(crate) struct Legacy<'a> {
    /// Each rover's last counted tally. One that is not listed has never been counted.
    tallies: HashMap<StationId, Span>,
    pub states: BTreeMap<&'a str, AlgorithmState>,
}

pub(crate) struct Season<'a> {
    facts: &'a Facts,
    /// The latest run judged, and what it left.
    latest: (Option<Run>, Legacy<'a>),
    sums_within_bounds: u64,
    sums_missing: u64,
}

impl<'a> Season<'a> {
    pub fn new(facts: &'a Facts) -> Self {
        Season {
            facts,
            latest: Default::default(),
            sums_within_bounds: 0,
            sums_missing: 0,
        }
    }

    /// Clears the tallies and the states if a season has begun since the latest run judged. Returns whether so.
    pub fn turn(&mut self, run: Run, ledger: &mut Ledger<'_>) -> bool {
        let (facts, start) = (self.facts, self.facts.season_start(run));
        if start <= self.latest.0.unwrap_or(0) {
            return false;
        }
        let mut last_told = HashMap::new();
        for (&told, decision) in facts.decisions.range(..start) {
            let members = facts.stations.keys().filter(|&&id| decision.counts(id));
            last_told.extend(members.map(|&id| (id, told)));
        }
        let last_untold = |id| facts.last_untold(id, start - 1);
        ledger.close_season(start, |id| last_told.get(&id).copied(), last_untold);
        self.latest.1 = Legacy::default();
        true
    }

    /// Judges which run `run` follows, and returns what that one left. The `ledger` has not passed
    /// the latest run judged.
    pub fn inherit(
        &mut self,
        run: Run,
        ledger: &mut Ledger<'_>,
        report: &mut Report,
    ) -> Legacy<'a> {
        let follows = self.facts.followed(run);
        if let Some(fault) = follows_fault(self.facts, run, follows) {
            report.breach(Rule::Follows, run, None, &fault);
        }
        let (latest, mut legacy) = std::mem::take(&mut self.latest);
        let (algorithms, start) = (self.facts.algorithms(run), self.facts.season_start(run));
        legacy.states.retain(|name, _| algorithms.contains(name));
        match follows {
            _ if follows == latest => return legacy,
            _ if follows < Some(start) => return Legacy::default(),
            // Nobody told these runs, so any rover that was on may have been a member of any of them.
            Some(follows) if Some(follows) > latest && follows < run => {
                let (facts, first) = (self.facts, latest.map_or(0, |it| it + 1).max(start));
                if (facts.stations.keys()).all(|&id| facts.was_off(id, first, follows)) {
                    return legacy;
                }
                let mut next = Some(first);
                while let Some(untold) = next.filter(|&it| it <= follows) {
                    ledger.advance_to(untold);
                    for (station, span) in ledger.spans(TALLY) {
                        if !facts.was_off(station, untold, follows) {
                            legacy.tallies.entry(station).or_default().cover(span);
                        }
                    }
                    next = ledger.next_due();
                }
            }
            _ => {
                legacy.tallies = (self.facts.stations.keys().map(|&id| (id, ANY_TALLY))).collect();
            }
        }
        let unknown = |name| (name, AlgorithmState::Unknown);
        legacy.states = algorithms.into_iter().map(unknown).collect();
        legacy
    }

    /// Holds `season_sum` to the run's own `sum` and the others' tallies in `legacy`.
    pub fn judge_sum(
        &mut self,
        legacy: &Legacy<'_>,
        (run, decision): (Run, &Decision),
        sum: u64,
        report: &mut Report,
    ) {
        let others = || legacy.tallies.iter().filter(|it| !decision.counts(*it.0));
        let least = i128::from(sum) + others().map(|it| it.1.least).sum::<i128>();
        let most = i128::from(sum) + others().map(|it| it.1.most).sum::<i128>();
        let Some(told) = decision.result.get("season_sum") else {
            // A record that counts its events is from after there were such sums.
            match self.facts.summary.event_lines.is_some() {
                true => report.breach(Rule::Season, run, None, "the result has no season's sum"),
                false => self.sums_missing += 1,
            }
            return;
        };
        if (told.as_u64()).is_some_and(|told| (least..=most).contains(&told.into())) {
            self.sums_within_bounds += u64::from(least < most);
            return;
        }
        let mut detail = format!(
            "the season's sum is {told}, but the sum and the last counted tallies of the excluded \
             come to {least}"
        );
        if least < most {
            detail += &format!(", or at most {most}");
        }
        report.breach(Rule::Season, run, None, &detail);
    }

    /// Leaves `legacy` to the next run, with the members' tallies.
    pub fn bequeath(&mut self, run: Run, mut legacy: Legacy<'a>, ledger: &Ledger<'_>) {
        let decision = &self.facts.decisions[&run];
        legacy
            .tallies
            .retain(|&station, _| !decision.counts(station));
        let spans = ledger.spans(TALLY).into_iter();
        (legacy.tallies).extend(spans.filter(|&(station, _)| decision.counts(station)));
        self.latest = (Some(run), legacy);
    }

    pub fn finish(self, report: &mut Report) {
        let notes = [
            (self.sums_missing, "have no season's sum"),
            (
                self.sums_within_bounds,
                "had their season's sum held to bounds only: an excluded rover's last counted \
                 tally is in doubt",
            ),
        ];
        for (count, note) in notes.into_iter().filter(|&(count, _)| count > 0) {
            report.notes.push(format!("{count} results {note}"));
        }
    }
}

/// A run follows an earlier one, and skips none that has committed. If the voters have lost so many disks
/// since that none need hold it, it still skips none that a rover has committed and kept. Only if disks
/// that were put back, perhaps unnoticed, can have hidden the loss must that rover be a member.
fn follows_fault(facts: &Facts, run: Run, follows: Option<Run>) -> Option<String> {
    let decision = &facts.decisions[&run];
    let told = decision.result.get("follows").unwrap_or(&Value::Null);
    if follows >= Some(run) || (follows.is_none() && !told.is_null()) {
        return Some(format!("follows {told}, which is no earlier run"));
    }
    let skipped = follows.map_or(0, |follows| follows + 1)..run;
    let (&undone, _) = facts.decisions.range(skipped.clone()).next_back()?;
    let (voters, lost) = (facts.voters(undone), |so| facts.disks_lost(undone, run, so));
    let spare = disks_tolerated(voters);
    let (is_held, is_noticed) = match facts.fixed_voters(undone) {
        None => (lost(|_| true) <= spare, lost(|it| !it.is_wipe) <= spare),
        // Relays that know of their loss wait for one that has kept its disk, or else for a rover.
        Some(_) => {
            let put_back = lost(|it| !it.is_wipe && !it.kept_log);
            let has_keeper = lost(|it| !it.kept_log) < quorum_of(voters);
            (put_back <= spare && has_keeper, put_back <= spare)
        }
    };
    if is_held {
        return Some(format!("follows {told}, and so undoes run {undone}"));
    }
    let mut keepers = (facts.stations.iter()).filter(|&(&id, _)| is_noticed || decision.counts(id));
    keepers.find_map(|(id, own)| {
        let mut told_runs = own.outcomes.range(skipped.clone()).map(|(&it, _)| it);
        let known = told_runs.rfind(|&it| own.committed(it))?;
        let since = ClockReading::at(known, 0)..ClockReading::at(run, 0);
        let mut losses = own.disk_losses.iter();
        (!losses.any(|loss| since.contains(&loss.struck)))
            .then(|| format!("follows {told}, but station {id} had committed run {known}"))
    })
}
