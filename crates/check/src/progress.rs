//! Progress: a mesh that always aborts keeps every promise and is no use.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::facts::{Answer, Facts, Input, StationFacts};
use crate::quorum::{Debt, debts};
use crate::{
    LongLinkShares, OfferedChange, Progress, Report, Rule, Run, Share, StationId, ToldStatus,
    Verdict, disks_tolerated,
};

type Joined = BTreeMap<Run, Vec<StationId>>;

pub(crate) fn judge(facts: &Facts, min_percent: f64, report: &mut Report) {
    report.progress = if facts.joined.is_empty() {
        without_faults_known(facts, min_percent, report)
    } else {
        of_joined_stations(facts, min_percent, report)
    };
    let summary = &facts.summary;
    if is_all_outside_class(facts) {
        (report.progress.verdict, report.progress.is_outside_class) = (Verdict::Untested, true);
    }
    let runs = (summary.runs_outside_class.as_ref()).map_or(summary.runs, |it| it.len() as u64);
    if !summary.outside_class.is_empty() && runs > 0 {
        let bounds = summary.outside_class.join("; ");
        let note =
            format!("progress is not owed outside the class, in {runs} of the runs: {bounds}");
        report.notes.push(note);
    }
    judge_relays(facts, min_percent, &mut report.progress);
    let lost = facts.disks_lost(0, facts.summary.runs, |_| true);
    let tolerated = disks_tolerated(facts.voters(0));
    if lost > tolerated && !report.breaches.is_empty() {
        report.notes.push(format!(
            "{lost} voters lost a disk; the promises allow for {tolerated} at a time"
        ));
    }
    if facts.summary.open_to_clients && !report.breaches.is_empty() {
        let note = "the fleet was kept running, and the history lacks other clients' inputs: \
                    if there were any, the results cannot match it";
        report.notes.push(note.to_owned());
    }
}

/// The shares are then given for all the runs, and owed for none.
fn is_all_outside_class(facts: &Facts) -> bool {
    let summary = &facts.summary;
    let runs = summary.runs_outside_class.as_ref();
    !summary.outside_class.is_empty() && runs.is_none_or(|it| it.len() as u64 >= summary.runs)
}

/// `relays_down` rests on roll calls, which can be lost, so it is held to a share. No class excuses it.
fn judge_relays(facts: &Facts, min_percent: f64, progress: &mut Progress) {
    for (run, [up, down]) in &facts.relays {
        let Some(decision) = facts.decisions.get(run) else {
            continue;
        };
        let named = BTreeSet::<StationId>::deserialize(&decision.result["relays_down"]);
        let is_named = |id| named.as_ref().ok().map(|it| it.contains(id));
        (down.iter()).for_each(|id| progress.relays_named.count(is_named(id) == Some(true)));
        (up.iter()).for_each(|id| progress.relays_heard.count(is_named(id) == Some(false)));
    }
    if !progress.relays_named.reaches(min_percent) || !progress.relays_heard.reaches(min_percent) {
        progress.verdict = Verdict::Broken;
    }
}

fn without_faults_known(facts: &Facts, min_percent: f64, report: &mut Report) -> Progress {
    let mut progress = Progress::default();
    for (&station, own) in &facts.stations {
        for (run, &status) in &own.outcomes {
            progress.commits.count(status == ToldStatus::Committed);
            if let Some(decision) = facts.decisions.get(run) {
                progress.members.count(decision.counts(station));
            }
        }
    }
    let is_owed = progress.commits.owed > 0 && min_percent > 0.0;
    progress.verdict = Verdict::of(is_owed && progress.commits.done == 0, is_owed);
    let note =
        "the record does not say who stayed up and joined, so progress is one commit or more";
    report.notes.push(note.to_owned());
    progress
}

fn of_joined_stations(facts: &Facts, min_percent: f64, report: &mut Report) -> Progress {
    let mut by_any_link = facts.joined.clone();
    by_any_link.extend(facts.joined_by_long_links.clone());
    for (&run, joined) in &by_any_link {
        for (station, own) in owed(facts, run, joined) {
            if !own.outcomes.contains_key(&run) {
                let detail = "stayed up and told no outcome";
                report.breach(Rule::Ends, run, Some(station), detail);
            }
        }
    }
    let mut progress = shares(facts, &facts.joined, min_percent);
    if !facts.joined_by_long_links.is_empty() {
        let all = shares(facts, &by_any_link, min_percent);
        let (commits, members) = (all.commits, all.members);
        progress.with_long_links = Some(LongLinkShares { commits, members });
    }
    if progress.commits.owed == 0 {
        let note = "no rover stayed up and joined to a quorum for a whole run; a link that loses \
                    over half its frames, or works one way, joins nobody";
        report.notes.push(note.to_owned());
    }
    progress
}

fn owed<'a>(
    facts: &'a Facts,
    run: Run,
    joined: &'a [StationId],
) -> impl Iterator<Item = (StationId, &'a StationFacts)> {
    let known = (joined.iter()).filter_map(|&id| Some((id, facts.stations.get(&id)?)));
    // A fault at the deadline can take a station before its client has asked.
    let around = run as i64..=(run as i64).saturating_add(1);
    known.filter(move |(_, own)| {
        own.outcomes.contains_key(&run) || own.troubles.range(around.clone()).next().is_none()
    })
}

fn shares(facts: &Facts, by_run: &Joined, min_percent: f64) -> Progress {
    let mut progress = Progress::default();
    let is_counted = |run| is_all_outside_class(facts) || !facts.summary.is_outside_class(run);
    for (run, debt) in debts(facts, by_run) {
        if !is_counted(run) || debt == Debt::Nothing {
            continue;
        }
        let (mut commits, mut members) = (Share::default(), Share::default());
        let decision = facts.decisions.get(&run);
        for (station, own) in owed(facts, run, &by_run[&run]) {
            commits.count(own.committed(run));
            if debt == Debt::CommitAndPlace && !may_be_recovering(facts, by_run, station, run) {
                let is_member = decision.is_some_and(|decision| decision.counts(station));
                members.count(is_member);
                if own.starts_since_commit(run) >= 3 {
                    progress.after_third_starts.count(is_member);
                }
            }
        }
        if !commits.reaches(min_percent) || !members.reaches(min_percent) {
            progress.short_runs.push(run);
        }
        progress.commits += commits;
        progress.members += members;
    }
    let is_short = !progress.commits.reaches(min_percent) || !progress.members.reaches(min_percent);
    progress.verdict = Verdict::of(is_short, progress.commits.owed > 0 && min_percent > 0.0);
    progress
}

/// A rover that has lost a disk sits out until it has stayed joined for a whole run and committed it. A new season
/// asks as much of one that cannot tell which season an input is of. A restart on a sound disk excuses nothing.
fn may_be_recovering(facts: &Facts, joined: &Joined, station: StationId, run: Run) -> bool {
    let own = &facts.stations[&station];
    let old_season = facts.season_start(run).checked_sub(1);
    let old_season = old_season.filter(|&it| has_input_of_either_season(facts, station, it, run));
    let old_season = old_season.map(|it| it as i64);
    let restart = own.new_disks.range(..=run as i64).next_back().copied();
    let Some(restart) = restart.max(old_season) else {
        return false;
    };
    let first_whole_run = (restart.saturating_add(1).max(0) as Run).min(run);
    let mut since = joined.range(first_whole_run..run);
    !since.any(|(&run, joined)| joined.binary_search(&station).is_ok() && own.committed(run))
}

/// Whether a rover comes out of the season that ends with run `last` with an input that it has not seen counted, and
/// of which only a commit can tell whether it goes on. It has then missed the commit of a run that may have counted
/// the input, or the input is a correction that follows an addition which it took out of touch. Only what it has
/// taken in time for `run` counts.
fn has_input_of_either_season(facts: &Facts, station: StationId, last: Run, run: Run) -> bool {
    let own = &facts.stations[&station];
    let counting = || (facts.decisions.range(..=last)).filter(|it| it.1.counts(station));
    let seen_counted = counting().map(|it| *it.0).rfind(|&it| own.committed(it));
    if seen_counted == Some(last) {
        return false;
    }
    let committed = (0..=last).rfind(|&it| own.committed(it));
    let counted = (counting().map(|it| *it.0).next_back()).max(facts.last_untold(station, last));
    // One with no answer may have landed at any time since.
    let runs = |it: &Input| match it.answer {
        Answer::Acknowledged { first_run, .. } => Some((first_run, first_run)),
        Answer::Unanswered => Some((it.offered_at.run.max(0) as Run, Run::MAX)),
        Answer::Refused => None,
    };
    let inputs = (facts.inputs.iter()).filter(|it| it.station == station);
    let mut pending = (inputs.filter(|it| it.change.amount().is_some()))
        .filter_map(|it| Some((it.change, runs(it)?)))
        .filter(|(_, (earliest, latest))| *earliest <= run && Some(*latest) > seen_counted);
    let has_missed_count = |earliest| counted > committed && Some(earliest) <= counted;
    let mut has_late_addition = false;
    pending.any(|(change, (earliest, latest))| {
        let is_correction = matches!(change, OfferedChange::Subtract(_));
        has_late_addition |= !is_correction && latest > committed.map_or(0, |it| it + 1);
        has_missed_count(earliest) || is_correction && has_late_addition
    })
}
