//! Which runs must count an input, and which may: the exact reading of promise 3.

use crate::facts::{Answer, Facts, Input};
use crate::{ClockReading, OfferedChange, Report, Rule, Run, ToldFate};

/// What the committed runs that have an input's station as a member do with the input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// All count it from this run on, and none before.
    Owed(Run),
    /// Its disk was lost and no client asked: all count it from this run on, or none does.
    AtRisk(Run),
    /// It was never answered: any from this run on may be the first to count it.
    Unanswered(Run),
    /// None counts it.
    Void,
}

/// Each input's standing, in the order of `facts.inputs`.
pub(crate) fn standings(facts: &Facts, report: &mut Report) -> Vec<Standing> {
    let inputs = facts.inputs.iter();
    inputs.map(|input| standing(facts, input, report)).collect()
}

fn standing(facts: &Facts, input: &Input, report: &mut Report) -> Standing {
    let (first_run, position) = match input.answer {
        Answer::Refused => return Standing::Void,
        Answer::Unanswered => {
            // A station that wakes from a pause may not yet know that a run has started.
            let (run, is_over) = (input.offered_at.run, facts.is_over(input.offered_at));
            return Standing::Unanswered(run.saturating_add(is_over.into()).max(0) as Run);
        }
        Answer::Acknowledged {
            first_run,
            position,
        } => (first_run, position),
    };
    let station = input.station;
    let own = &facts.stations[&station];
    let losses = &own.disk_losses;
    // The run before `first_run` may have been under way.
    let is_taken_by_image = losses.iter().any(|loss| {
        let mut since = (loss.struck.run + 1) as Run..first_run.saturating_sub(1);
        let has_recovered = |run| own.committed(run) && !own.troubles.contains(&(run as i64));
        loss.is_image && loss.back_at <= position && !since.any(has_recovered)
    });
    if is_taken_by_image && matches!(input.fate, None | Some((_, ToldFate::Unknown))) {
        return Standing::AtRisk(first_run);
    }
    let first_loss = losses
        .iter()
        .find(|loss| position < loss.back_at && !loss.kept_log);
    if first_loss.is_none() && input.fate.is_none() {
        return Standing::Owed(first_run);
    }
    // The run under way when the disk went may still commit with the entry that it already has.
    let counted_in = facts.next_membership(station, first_run);
    let at_risk =
        first_loss.is_some_and(|loss| counted_in.is_none_or(|run| run as i64 > loss.struck.run));
    let mut misreported = |detail: &str| {
        report.breach(Rule::Reported, first_run, Some(station), detail);
        Standing::Owed(first_run)
    };
    let had_its_disk = |told| first_loss.is_none_or(|loss| told < loss.struck);
    if input.first_unknown.is_some_and(had_its_disk) {
        return misreported("could not tell an input's fate, though it kept its log");
    }
    // The answer may be a run older than its reading, and a fault starts a recovery, which a commit ends.
    let was_long_counted = |told: ClockReading| {
        let since = facts.decisions.range(first_run..);
        let mut before = since.take_while(|it| (*it.0 as i64) < told.run.saturating_sub(1));
        before.any(|(&run, it)| {
            it.counts(station) && own.committed(run) && own.was_sound(run as i64..=told.run)
        })
    };
    if !at_risk && input.last_waiting.is_some_and(was_long_counted) {
        return misreported("called an input waiting after it had committed a run that counted it");
    }
    let season_closed = |told: ClockReading| {
        let next = counted_in.unwrap_or(told.run.max(0) as Run);
        // One whose first run begins a season was taken in the season before.
        facts.season_start(next) >= first_run.max(1)
    };
    // A run can count though nobody told it. Later sums of its season must then have the input.
    let is_hidden = |told: ClockReading| {
        told.run >= 0 && facts.last_untold(station, told.run as Run) >= Some(first_run)
    };
    let is_correction = matches!(input.change, OfferedChange::Subtract(_));
    match input.fate {
        Some((told, ToldFate::Lost)) if is_correction && season_closed(told) => Standing::Void,
        Some((_, ToldFate::Lost)) if at_risk => {
            report.lost_with_disks += 1;
            Standing::Void
        }
        Some((_, ToldFate::Lost)) if first_loss.is_none() => {
            misreported("lost an acknowledged input, though it kept its log")
        }
        Some((_, ToldFate::Lost)) => {
            misreported("called an input lost that a committed run counted")
        }
        Some((told, ToldFate::Counted))
            if counted_in.is_none_or(|run| run as i64 > told.run) && !is_hidden(told) =>
        {
            misreported("called an input counted before any committed run had counted it")
        }
        Some((_, ToldFate::Counted)) => Standing::Owed(first_run),
        // A station that has been a member since its last loss knows what it lost, and must say.
        // One that restarted in that run cannot tell which of its entries was counted.
        Some((told, ToldFate::Waiting)) if at_risk => {
            let last_loss = losses.last().map_or(-1, |loss| loss.struck.run);
            let since = facts.decisions.range(last_loss.saturating_add(2) as Run..);
            let rejoined = since
                .take_while(|&(&run, _)| (run as i64) < told.run)
                .filter(|&(&run, _)| !own.interrupted.contains(&(run as i64)))
                .any(|(&run, decision)| decision.counts(station) && own.committed(run));
            if rejoined {
                Standing::Owed(first_run)
            } else {
                Standing::AtRisk(first_run)
            }
        }
        None | Some((_, ToldFate::Unknown)) if at_risk => Standing::AtRisk(first_run),
        _ => Standing::Owed(first_run),
    }
}
