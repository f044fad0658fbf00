//! The census's coordinator: the sitting one while it is fit, else the highest priority.

use std::cmp::Reverse;

use crate::facts::{Decision, Facts};
use crate::ledger::{Ledger, Span};
use crate::{Run, StationId, ToldStatus};

const PRIORITY: &str = "priority";

/// Why `elected` cannot be the coordinator of `run`, whichever way the record's doubts fall.
pub(crate) fn objection(
    facts: &Facts,
    ledger: &Ledger<'_>,
    (run, decision): (Run, &Decision),
    elected: StationId,
) -> Option<String> {
    let priorities = ledger.spans(PRIORITY);
    let priority = |station| priorities.get(&station).copied().unwrap_or_default();
    let members = || (facts.stations.keys().copied()).filter(|&s| decision.counts(s));
    let highest_least = members().map(|s| priority(s).least).max()?;
    let highest_most = members().map(|s| priority(s).most).max()?;
    if 2 * priority(elected).most < highest_least {
        return Some("has under half the highest priority".to_owned());
    }
    let claim = term(facts, elected, run).most;
    let best = (claim, priority(elected).most, Reverse(elected));
    let rival = members()
        .filter(|&s| s != elected && 2 * priority(s).least >= highest_most)
        .find(|&s| (term(facts, s, run).least, priority(s).least, Reverse(s)) > best)?;
    Some(format!("ranks below station {rival}"))
}

/// What `station` can claim in `run`: one more than its latest commit if that named it, else 0.
fn term(facts: &Facts, station: StationId, run: Run) -> Span {
    let own = &facts.stations[&station];
    let claim = |run: Run| match facts.decisions.get(&run) {
        Some(decision) if decision.result["coordinator"] != station => 0,
        _ => i128::from(run) + 1,
    };
    let mut earlier = own.outcomes.range(..run).rev();
    let latest = earlier.find(|(_, status)| **status == ToldStatus::Committed);
    let latest = latest.map(|(&run, _)| run);
    let sure = latest.map_or(0, claim);
    let mut span = Span {
        least: sure,
        most: sure,
    };
    // A station that was troubled may have commits that nobody saw, or have lost one.
    if own.troubles.range(..=run as i64).next().is_some() {
        let unseen = (0..run)
            .rev()
            .filter(|run| own.outcomes.get(run) != Some(&ToldStatus::Aborted));
        span.widen(unseen.map(claim).find(|&claim| claim > 0).unwrap_or(0));
        let since = latest.map_or(-1, |latest| latest as i64);
        if own.troubles.range(since..=run as i64).next().is_some() {
            span.widen(0);
        }
    }
    span
}
