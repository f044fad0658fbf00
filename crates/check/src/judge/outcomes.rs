//! What stations told of runs.

use serde_json::Value;

use super::Judge;
use crate::facts::Decision;
use crate::{ClockReading, OutcomeLine, Rule, Run, StationId, ToldStatus};

impl Judge {
    pub(super) fn outcome(&mut self, outcome: OutcomeLine) {
        let (station, run, status) = (outcome.station, outcome.run, outcome.status);
        let (end_slot, deadline) = (outcome.end_slot, self.facts.summary.slots_per_run);
        self.report.outcomes += 1;
        if end_slot != deadline {
            let detail = format!("ended at slot {end_slot}, but the deadline is {deadline}");
            self.breach(Rule::OnTime, run, station, &detail);
        }
        if !self.facts.is_rover(station) {
            let detail = "told an outcome, but is no rover";
            return self.breach(Rule::WellFormed, run, station, detail);
        }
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
            if !distinct || !excluded.iter().all(|&rover| self.facts.is_rover(rover)) {
                let detail = "excluded a station twice, or one that is no rover";
                self.breach(Rule::WellFormed, run, by, detail);
            }
            excluded.iter().for_each(|&id| _ = self.facts.station(id));
            let decision = Decision {
                told_by: by,
                excluded,
                result,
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
        let mut losses = facts.disk_losses.iter();
        if facts.committed(run) && !losses.any(|loss| loss.struck >= ClockReading::at(run, 0)) {
            let detail = "committed, kept its disk, and later had no record";
            self.breach(Rule::Kept, run, station, detail);
        }
    }
}
