//! The census's coordinator, by the manual: a member with at least half the highest priority. The
//! sitting one stays while that holds, unless it restarts or has committed no run that named it since
//! it was elected. Otherwise the highest priority wins, and then the lowest id.

use std::cmp::Reverse;

use crate::facts::{Decision, Facts};
use crate::ledger::Ledger;
use crate::{Run, StationId, ToldStatus};

const PRIORITY: &str = "priority";

/// Whether a rover is the coordinator as a run begins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sits {
    No,
    Perhaps,
    Surely,
}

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
    let rivals = || members().filter(|&s| s != elected);
    let keeps_incumbency =
        |&s: &_| 2 * priority(s).least >= highest_most && sits(facts, s, run) == Sits::Surely;
    if let Some(sitting) = rivals().find(keeps_incumbency) {
        return Some(format!("unseats station {sitting}, which is fit"));
    }
    let best = (priority(elected).most, Reverse(elected));
    let rival = rivals().find(|&s| (priority(s).least, Reverse(s)) > best)?;
    (sits(facts, elected, run) == Sits::No)
        .then(|| format!("does not sit, and ranks below station {rival}"))
}

/// Goes back from `run`, through the runs that follow each other, for as long as they name `station`.
fn sits(facts: &Facts, station: StationId, run: Run) -> Sits {
    let own = &facts.stations[&station];
    let (mut found, mut at_most, mut before) = (Sits::No, Sits::Surely, facts.followed(run));
    while let Some(earlier) = before.filter(|it| (facts.season_start(run)..run).contains(it)) {
        let Some(decision) = facts.decisions.get(&earlier) else {
            // Nobody told that run, so it may have named anyone, and followed the last that was told.
            at_most = Sits::Perhaps;
            if own.outcomes.get(&earlier) != Some(&ToldStatus::Aborted) {
                return Sits::Perhaps;
            }
            before = facts.decisions.range(..earlier).next_back().map(|it| *it.0);
            continue;
        };
        // A run with no members leaves the coordinator in place.
        if decision.result["count"] == 0 {
            before = facts.followed(earlier).filter(|&it| it < earlier);
            continue;
        }
        if decision.result["coordinator"] != station {
            break;
        }
        // A station that was troubled may have a commit that nobody saw, or have forgotten one.
        let is_troubled = own
            .troubles
            .range(earlier as i64..=run as i64)
            .next()
            .is_some();
        match own.outcomes.get(&earlier) {
            Some(ToldStatus::Committed) if !is_troubled => return at_most,
            Some(ToldStatus::Aborted) => {}
            _ => found = Sits::Perhaps,
        }
        before = facts
            .followed(earlier)
            .filter(|&it| it < earlier && found == Sits::No);
    }
    found
}
