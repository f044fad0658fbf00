//! Judges a history once it is over.

use std::collections::BTreeMap;

use quiet_mesh_check::{MIN_PROGRESS, Report};
use quiet_mesh_core::{Decision, Fate, Fleet};

use super::clients::Client;
use crate::{Coverage, Drive, World, keeps_state};

pub(crate) const WRONG_STATE: &str = "started from another state than it follows";

/// What a history came to.
#[derive(Debug)]
pub struct TrialReport {
    /// The designs that the fleet's class chose, in words.
    pub design: String,
    /// The judge's report on what the clients were told.
    pub report: Report,
    /// What else was wrong: on the air, at a store, or with the timing of an answer.
    pub faults: Vec<String>,
    /// What was wrong with the marks.
    pub marks: Vec<String>,
    /// What the history reached.
    pub coverage: Coverage,
    /// Every step, if [`World::keep_trace`] was called.
    pub trace: Vec<String>,
}

impl TrialReport {
    /// Every breach and fault, in words.
    pub fn failures(&self) -> Vec<String> {
        let breaches = self.report.breaches.iter();
        let breaches = breaches.map(|it| format!("promise {} ({:?}), {it}", it.promise, it.rule));
        let others = self.faults.iter().chain(&self.marks);
        breaches.chain(others.cloned()).collect()
    }
}

impl<D: Drive> World<D> {
    /// Ends a scripted history, which must have broken nothing.
    #[track_caller]
    pub fn assert_sound(self) {
        assert_eq!(self.finish().failures(), [""; 0]);
    }

    /// Asks every station about every run and input once more, and judges the history.
    pub fn finish(mut self) -> TrialReport {
        (self.rovers.clone().into_iter()).for_each(|station| self.ask_every_run(station));
        self.ask_fates(true);
        let is_unknown = |it: &&Client| matches!(it.fate, Some(Fate::Unknown { .. }));
        let unknown = self.clients.iter().filter(is_unknown).count() as u64;
        let split = self.committed.intersection(&self.aborted).count() as u64;
        let followed = (self.decisions.values()).filter_map(|it| it.result["follows"].as_u64());
        let adopted = followed.filter(|run| !self.committed.contains(run)).count() as u64;
        let seasons = self.changes(Fleet::season);
        let marks = self.judge_marks(&seasons);
        let undone = self.undone_run();
        let mut witness = self.witness;
        witness.faults.extend(undone);
        let (mut season, mut results) = (0, BTreeMap::new());
        for (run, Decision { mut result, .. }) in self.decisions {
            // A season's first run starts from no state.
            let first = *seasons.iter().rfind(|&&it| it <= run).unwrap_or(&0);
            if std::mem::replace(&mut season, first) != first {
                results.clear();
            }
            if result["follows"].as_u64() < Some(first) {
                result["follows"].take();
            }
            if !keeps_state(&results, &result) {
                witness.faults.push(format!("run {run} {WRONG_STATE}"));
            }
            results.insert(run, result);
        }
        // Progress is a share over many trials, so one trial's verdict on it is no failure.
        let judge = witness.take_judge().expect("it has one");
        let report = judge.finish(None, MIN_PROGRESS);
        witness.count("runs that some committed and some aborted", split);
        witness.count(
            "runs that were followed though nobody committed them",
            adopted,
        );
        witness.count("inputs whose fate was told as unknown", unknown);
        witness.count("frames", self.ether.frames);
        witness.count("runs", self.sim.time().next_run());
        witness.count("runs committed", report.committed_runs);
        witness.count("inputs acknowledged", report.acks);
        witness.count("inputs lost with a disk", report.lost_with_disks);
        TrialReport {
            design: self.sim.fleet().class().schedule.to_string(),
            report,
            faults: [witness.faults, self.ether.faults].concat(),
            marks,
            coverage: witness.coverage,
            trace: witness.trace.unwrap_or_default(),
        }
    }
}
