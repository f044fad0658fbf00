//! What stations told of runs.

use serde_json::Value;

use super::Judge;
use crate::facts::Decision;
use crate::{ClockReading, OutcomeLine, Rule, Run, StationId, ToldStatus};

impl Judge {
    /// A run that is under way has the new length, and one that has been told keeps the old.
    pub(super) fn retime(&mut self, at: ClockReading, slots: u64) {
        let next = at.run.saturating_add(1).max(0) as Run;
        let is_told = |run| (self.facts.stations.values()).any(|it| it.outcomes.contains_key(&run));
        let untold = next.checked_sub(1).filter(|&run| !is_told(run));
        self.ended = next.checked_sub(1).filter(|_| at.slot >= slots);
        let first = untold.filter(|_| self.ended.is_none()).unwrap_or(next);
        self.facts.lengths.insert(first, slots);
        self.changeover = untold;
    }

    pub(super) fn outcome(&mut self, outcome: OutcomeLine) {
        let (station, run, status) = (outcome.station, outcome.run, outcome.status);
        let (end_slot, next_deadline) =
            (outcome.end_slot, self.facts.deadline(run.saturating_add(1)));
        if self.changeover.take_if(|it| *it == run).is_some() && end_slot == next_deadline.slot {
            self.facts.lengths.insert(run, end_slot);
        }
        let deadline = self.facts.deadline(run).slot;
        self.report.outcomes += 1;
        if end_slot != deadline {
            let detail = format!("ended at slot {end_slot}, but the deadline is {deadline}");
            self.breach(Rule::OnTime, run, station, &detail);
        }
        // A retired rover that has missed the news goes on aborting.
        let may_tell = match status {
            ToldStatus::Committed => self.facts.is_rover(station, run),
            ToldStatus::Aborted => self.facts.is_ever_rover(station),
        };
        if !may_tell {
            let detail = "told an outcome, but is no rover";
            return self.breach(Rule::WellFormed, run, station, detail);
        }
        self.note_told(self.clock, station, run);
        let outcomes = &mut self.facts.station(station).outcomes;
        let first = *outcomes.entry(run).or_insert(status);
        if first != status {
            let detail = format!("told {first:?}, and later {status:?}").to_lowercase();
            self.breach(Rule::WriteOnce, run, station, &detail);
        }
        let detail = match (status, outcome.excluded, outcome.result) {
            (ToldStatus::Committed, Some(excluded), Some(result)) => {
                return self.decide(station, run, excluded, result);
            }
            (ToldStatus::Committed, ..) => "committed without a result or a list of the excluded",
            (ToldStatus::Aborted, _, Some(_)) => "aborted with a result",
            (ToldStatus::Aborted, _, None) => return,
        };
        self.breach(Rule::WellFormed, run, station, detail);
    }

    /// A station has told `run` by this reading. That of its own shard can be earlier than the latest of all.
    pub(super) fn note_told(&mut self, at: ClockReading, station: StationId, run: Run) {
        if at <= self.facts.deadline(run.saturating_add(1))
            && let Some(own) = self.facts.stations.get_mut(&station)
        {
            own.overdue.entry(run).and_modify(|is_told| *is_told = true);
        }
    }

    pub(super) fn decide(
        &mut self,
        by: StationId,
        run: Run,
        mut excluded: Vec<u16>,
        result: Value,
    ) {
        excluded.sort_unstable();
        let Some(first) = self.facts.decisions.get(&run) else {
            let distinct = excluded.is_sorted_by(|a, b| a < b);
            if !distinct
                || !excluded
                    .iter()
                    .all(|&rover| self.facts.is_rover(rover, run))
            {
                let detail = "excluded a station twice, or one that is no rover";
                self.breach(Rule::WellFormed, run, by, detail);
            }
            excluded.iter().for_each(|&id| _ = self.facts.station(id));
            let decision = Decision {
                told_by: by,
                excluded,
                result,
                epoch: self.facts.epoch(run).cloned(),
            };
            self.facts.decisions.insert(run, decision);
            return;
        };
        let other = first.told_by;
        let detail = if first.result != result {
            format!("told {result}, but station {other} told {}", first.result)
        } else if first.excluded != excluded {
            format!("told another member set than station {other} did")
        } else {
            return;
        };
        self.breach(Rule::Agreement, run, by, &detail);
    }

    pub(super) fn no_record(&mut self, station: StationId, run: Run) {
        let facts = self.facts.station(station);
        facts
            .unrecorded
            .extend(facts.kept_disk_since(run).then_some(run));
        if !facts.outcomes.contains_key(&run) && facts.was_sound(run as i64..=i64::MAX) {
            facts.denied.insert(run);
        }
        if facts.committed(run) && facts.kept_disk_since(run) {
            let detail = "committed, kept its disk, and later had no record";
            self.breach(Rule::Kept, run, station, detail);
        }
    }

    /// A station called `run` pending at or after its deadline. Once a fault has ended, it has the
    /// next run in which to find the time and save what it could not.
    pub(super) fn pending(&mut self, at: ClockReading, station: StationId, run: Run) {
        if !self.facts.is_rover(station, run) {
            return;
        }
        let own = self.facts.station(station);
        if !own.was_sound((run as i64).max(at.run.saturating_sub(1))..=i64::MAX) {
            // It needs no clock to know that a run before its last is over.
            let is_known = own.committed(run) && own.outcomes.range(run..).nth(1).is_some();
            if is_known && own.open_faults == 0 && own.kept_disk_since(run) {
                let detail = "committed, kept its disk, and later called the run pending";
                self.breach(Rule::Kept, run, station, detail);
            }
        } else if !own.was_sound(run as i64..=run as i64)
            && own.outcomes.range(run..).next().is_none()
        {
            // It has found no clock since that fault, and answers for the runs that it was up for.
        } else if at.run == run as i64 {
            self.note_overdue(station, run);
        } else {
            let detail = format!("still had no outcome in run {}", at.run);
            self.breach(Rule::Ends, run, station, &detail);
        }
    }

    /// Every rover that is up has been asked for `run`. To give no answer is no better than `pending`.
    pub(super) fn close_run(&mut self, run: Run) {
        let stations = self.facts.stations.iter();
        let silent = stations.filter(|&(&id, own)| {
            self.facts.is_rover(id, run) && own.was_sound((run as i64).saturating_sub(1)..=i64::MAX)
        });
        for station in Vec::from_iter(silent.map(|it| *it.0)) {
            self.note_overdue(station, run);
        }
    }

    fn note_overdue(&mut self, station: StationId, run: Run) {
        let own = self.facts.station(station);
        let is_news = !own.outcomes.contains_key(&run) && own.overdue.insert(run, false).is_none();
        self.report.late_outcomes += u64::from(is_news);
    }

    /// Every rover that stayed up has told each run in time, joined or not, and none that was not played.
    pub(super) fn judge_runs_told(&mut self) {
        let (facts, report) = (&self.facts, &mut self.report);
        let played = (facts.summary.runs).max(self.clock.run.saturating_add(1).max(0) as Run);
        for (&station, own) in facts
            .stations
            .iter()
            .filter(|it| facts.is_ever_rover(*it.0))
        {
            let mut breach = |rule, run, detail| report.breach(rule, run, Some(station), detail);
            let around = |run: Run| (run as i64).saturating_sub(1)..=(run as i64).saturating_add(1);
            for (&run, _) in own.outcomes.range(played..) {
                breach(Rule::WellFormed, run, "told a run that was not played");
            }
            for (&run, &is_told) in own.overdue.iter().filter(|it| own.was_sound(around(*it.0))) {
                if !is_told {
                    breach(
                        Rule::Ends,
                        run,
                        "had no outcome at the deadline, and told none by the next",
                    );
                } else if facts.summary.clock_waited() {
                    breach(
                        Rule::Ends,
                        run,
                        "had no outcome at the deadline, though the clock waited for it",
                    );
                }
            }
            for &run in &own.denied {
                let was_joined =
                    (facts.joined.get(&run)).is_some_and(|it| it.binary_search(&station).is_ok());
                if was_joined || own.outcomes.contains_key(&run) {
                    breach(
                        Rule::Ends,
                        run,
                        "stayed up for the run, and then had no record of it",
                    );
                }
            }
            // Progress holds the joined to theirs.
            for (&run, joined) in facts
                .joined
                .iter()
                .filter(|it| facts.is_rover(station, *it.0))
            {
                let is_joined = joined.binary_search(&station).is_ok();
                let could_tell = own.was_sound(around(run)) && own.kept_disk_since(run);
                if !own.outcomes.contains_key(&run) && !is_joined && could_tell {
                    breach(Rule::Ends, run, "stayed up and told no outcome");
                }
            }
        }
    }
}
