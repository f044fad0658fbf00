//! Holds the orders in results, and what their senders are told, to what was sent.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::facts::{Facts, SentOrder, StationFacts};
use crate::quorum::voters;
use crate::{ClockReading, Report, Rule, Run, StationId, ToldOrder};

/// An order as a result shows it.
#[derive(Deserialize)]
struct Carried {
    from: StationId,
    to: Option<StationId>,
    text: String,
}

pub(crate) fn judge(facts: &Facts, report: &mut Report) {
    // Other clients may have sent the orders of a record that has none.
    if facts.orders.is_empty() {
        return;
    }
    let mut carriers: BTreeMap<_, Vec<Run>> = BTreeMap::new();
    for (&run, decision) in &facts.decisions {
        for it in Vec::<Carried>::deserialize(&decision.result["orders"]).unwrap_or_default() {
            let key = (it.from, it.text);
            let fault = match facts.orders.get(&key).filter(|sent| sent.to == it.to) {
                None => Some("was never sent"),
                Some(_) if !decision.counts(it.from) => Some("is from a rover that is no member"),
                Some(sent) if sent.last_run.is_some_and(|last| last < run) => {
                    Some("is past its last run")
                }
                Some(_) => None,
            };
            if let Some(fault) = fault {
                let detail = format!("the order {:?} {fault}", key.1);
                report.breach(Rule::Orders, run, Some(it.from), &detail);
            }
            carriers.entry(key).or_default().push(run);
        }
    }
    for (key @ (from, text), sent) in &facts.orders {
        let carriers = carriers.get(key).map_or(&[][..], Vec::as_slice);
        for &(at, told) in &sent.told {
            if let Some(fault) = untruth(facts, (*from, sent), carriers, (at, told)) {
                let detail = format!("called the order {text:?} {told:?}, but {fault}");
                report.breach(Rule::Orders, at.run.max(0) as Run, Some(*from), &detail);
            }
        }
    }
}

fn untruth(
    facts: &Facts,
    (from, sent): (StationId, &SentOrder),
    carriers: &[Run],
    (at, told): (ClockReading, ToldOrder),
) -> Option<&'static str> {
    let sender = &facts.stations[&from];
    let kept_disk = sender.disk_losses.is_empty();
    let was_lost = sender.disk_losses.iter().any(|it| it.struck <= at);
    // A disk that missed whole runs of writes looks like an old one after a restart.
    let looks_old = sender.had_bad_disk && sender.restarts.range(..=at.run).next().is_some();
    let lacks = |run| facts.decisions.contains_key(&run) && !carriers.contains(&run);
    let has_learned = |id: &StationId, run: Run| {
        let learned = facts.stations.get(id).and_then(|it| it.learned.get(&run));
        learned.is_some_and(|&it| it <= at)
    };
    let missed = |id: &StationId, run| {
        facts.stations.get(id).is_some_and(|it| it.missed(run)) && !has_learned(id, run)
    };
    match told {
        // A run can spread an urgent order that its result has no room for.
        ToldOrder::Delivered { run, .. }
            if lacks(run)
                && sent.is_urgent
                && sent.to.is_some()
                && sent.received.is_some_and(|it| it <= run)
                && run as i64 <= at.run =>
        {
            None
        }
        ToldOrder::Carried { run } | ToldOrder::Delivered { run, .. } if lacks(run) => {
            Some("that run's result lacks it")
        }
        ToldOrder::Delivered { run, .. }
            if sent.to.is_some_and(|to| missed(&to, run))
                && sent.received.is_none_or(|it| it as i64 > at.run) =>
        {
            Some("its addressee lacks that run's result")
        }
        ToldOrder::Delivered { run, unconfirmed } if sent.to.is_none() => {
            let (&last, next) = facts.decisions.range(run + 1..).next()?;
            // The count is of the roster of the run that made it. With late receipts that is any up to the answer
            // which was decided, or which a decided one has built on.
            let may_have_made = |&it: &Run| {
                let next = facts.decisions.range(it..).next();
                next.is_some_and(|(&next, _)| next == it || facts.followed(next) >= Some(it))
            };
            let is_false_in = |later: Run| {
                let stayed = |&&id: &&StationId| next.counts(id) && facts.is_rover(id, later);
                let lacks_it = |&id: &&StationId| {
                    let mut earlier = carriers.iter().filter(|&&it| it <= run);
                    earlier.all(|&it| {
                        missed(id, it) || !facts.is_rover(*id, it) && !has_learned(id, it)
                    })
                };
                facts
                    .stations
                    .keys()
                    .filter(stayed)
                    .filter(lacks_it)
                    .count()
                    > unconfirmed.into()
                    || 2 * facts.rovers_known(later).saturating_sub(unconfirmed.into())
                        <= voters(facts, later).min(facts.rovers_known(later))
            };
            let is_false = (run + 1..=last.max(at.run.max(0) as Run))
                .filter(may_have_made)
                .all(is_false_in);
            is_false.then_some("too many rovers lack it")
        }
        ToldOrder::Expired if sent.last_run.is_none_or(|last| last as i64 > at.run) => {
            Some("its last run had not passed")
        }
        ToldOrder::Withdrawing if !kept_disk => None,
        ToldOrder::Withdrawing | ToldOrder::Withdrawn
            if carriers.iter().any(|&run| run as i64 > at.run) =>
        {
            Some("a later run carried it")
        }
        ToldOrder::Unknown if !was_lost && !looks_old => {
            let was_away = |last| may_have_missed_receipts(facts, sender, last, at);
            (!sent.last_run.is_some_and(was_away)).then_some("its disk was sound")
        }
        _ => None,
    }
}

/// The snapshot has room for only so many receipts. So a sender can miss one if it was away after a run that
/// carried orders, and came back too late to offer its own again.
fn may_have_missed_receipts(
    facts: &Facts,
    sender: &StationFacts,
    last_run: Run,
    at: ClockReading,
) -> bool {
    let commits = sender.outcomes.keys().filter(|&&it| sender.committed(it));
    let mut left = 0;
    commits.take_while(|&&it| it as i64 <= at.run).any(|&back| {
        let away = std::mem::replace(&mut left, back)..back;
        let mut runs = facts.decisions.range(away).filter(|it| it.0 + 1 < back);
        back >= last_run && runs.any(|it| it.1.result["orders"].get(0).is_some())
    })
}
