//! Holds each committed result to its members' inputs.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::facts::{CENSUS, Decision, Facts};
use crate::ledger::Ledger;
use crate::season::Season;
use crate::standing::standings;
use crate::sums::Sums;
use crate::{AlgorithmState, Functions, Inputs, Report, Rule, Run, StationId, coordinator};

#[derive(Deserialize)]
struct Census {
    coordinator: Option<StationId>,
    count: u32,
    sum: u64,
}

pub(crate) fn judge(facts: &Facts, functions: Option<&dyn Functions>, report: &mut Report) {
    let mut ledger = Ledger::new(facts, &standings(facts, report));
    let mut sums = Sums::default();
    let mut inferred_rovers = None;
    let fields: BTreeSet<&str> = facts.inputs.iter().map(|i| i.field.as_str()).collect();
    let mut unevaluated: BTreeMap<&str, u64> = BTreeMap::new();
    let mut season = Season::new(facts);
    for (&run, decision) in &facts.decisions {
        if season.turn(run, &mut ledger) {
            sums.close_season();
        }
        let mut legacy = season.inherit(run, &mut ledger, report);
        ledger.advance_to(run);
        let is_empty = facts.rovers(run) == Some(decision.excluded.len());
        for name in facts.algorithms(run) {
            let result = match name {
                CENSUS => &decision.result,
                _ => &decision.result[name],
            };
            if name != CENSUS {
                let kept = legacy.states.entry(name).or_default();
                // A run with no members steps no state.
                let mut unkept = is_empty.then(|| kept.clone());
                let state = unkept.as_mut().unwrap_or(kept);
                let inputs = || sure_inputs(facts, &ledger, &fields, decision);
                let expected = functions.and_then(|it| it.evaluate(name, &inputs()?, state));
                match expected {
                    None => {
                        *state = AlgorithmState::Unknown;
                        *unevaluated.entry(name).or_default() += 1;
                    }
                    Some(expected) if expected == *result => {}
                    Some(expected) => {
                        let detail = format!("{name:?} gave {result}, but should give {expected}");
                        report.breach(Rule::Exact, run, None, &detail);
                    }
                }
            } else if let Ok(census) = Census::deserialize(result) {
                let faults = [
                    count_fault(facts, (run, decision), &census, &mut inferred_rovers),
                    coordinator_fault(facts, &ledger, (run, decision), &census),
                ];
                for detail in faults.into_iter().flatten() {
                    report.breach(Rule::Exact, run, None, &detail);
                }
                sums.judge(facts, &mut ledger, (run, decision), census.sum, report);
                season.judge_sum(&legacy, (run, decision), census.sum, report);
            } else {
                report.breach(Rule::Exact, run, None, &format!("{result} is no census"));
            }
        }
        season.bequeath(run, legacy, &ledger);
    }
    sums.finish(&ledger, report);
    season.finish(report);
    for (name, runs) in unevaluated {
        report.notes.push(format!(
            "{runs} results of {name:?} were checked for agreement only: its function, its state \
             or a member's input is not known"
        ));
    }
}

/// The members' inputs, unless one is in doubt.
fn sure_inputs<'a>(
    facts: &Facts,
    ledger: &Ledger<'_>,
    fields: &BTreeSet<&'a str>,
    decision: &'a Decision,
) -> Option<Vec<(StationId, Inputs<'a>)>> {
    let plain_fields = decision.epoch.as_ref()?.plain_fields.iter();
    let untouched = Inputs::from_iter(plain_fields.map(|it| (it.as_str(), 0)));
    let members = facts.stations.keys().filter(|&&s| decision.counts(s));
    let mut members: Vec<_> = members
        .map(|&station| (station, untouched.clone()))
        .collect();
    for &field in fields {
        let spans = ledger.spans(field);
        for (station, inputs) in &mut members {
            if let Some(span) = spans.get(station) {
                let sure = (span.least == span.most).then_some(span.least)?;
                inputs.insert(field, sure.try_into().ok()?);
            }
        }
    }
    Some(members)
}

/// Without a roster in the summary, the first commit sets the number of rovers.
fn count_fault(
    facts: &Facts,
    (run, decision): (Run, &Decision),
    census: &Census,
    inferred: &mut Option<usize>,
) -> Option<String> {
    let (count, excluded) = (census.count as usize, decision.excluded.len());
    let inferred = *inferred.get_or_insert((count + excluded).max(facts.stations.len()));
    let rovers = facts.rovers(run).unwrap_or(inferred);
    (count + excluded != rovers)
        .then(|| format!("counted {count} members, but excluded {excluded} of {rovers} rovers"))
}

fn coordinator_fault(
    facts: &Facts,
    ledger: &Ledger<'_>,
    (run, decision): (Run, &Decision),
    census: &Census,
) -> Option<String> {
    let Some(elected) = census.coordinator else {
        return (census.count > 0).then(|| "has members but no coordinator".to_owned());
    };
    let all_named = facts.stations.len() >= census.count as usize + decision.excluded.len();
    let stranger = all_named && !facts.stations.contains_key(&elected);
    let objection = if stranger || !facts.is_rover(elected, run) || !decision.counts(elected) {
        "is no member".to_owned()
    } else if facts.joined.is_empty() || !facts.stations.contains_key(&elected) {
        // Priorities and faults are in the events, so a bare history allows any member.
        return None;
    } else {
        coordinator::objection(facts, ledger, (run, decision), elected)?
    };
    Some(format!("the coordinator, station {elected}, {objection}"))
}
