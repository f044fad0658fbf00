//! Asks the stations how runs ended and what became of inputs.

use anyhow::Result;
use quiet_mesh_core::{Run, StationId};

use super::{Backend, Player, RunAnswer, RunSummary};

impl<S: Backend> Player<'_, S> {
    pub(super) fn collect(&mut self, run: Run) -> Result<()> {
        if std::mem::take(&mut self.was_any_pending) {
            self.ask(run - 1)?;
        }
        self.ask_those_who_are_back()?;
        let is_pending = |it: &(_, RunAnswer)| matches!(it.1, RunAnswer::Pending);
        let mut answers = self.ask(run)?;
        if answers.iter().any(is_pending) && self.backend.await_stragglers() {
            answers = self.ask(run)?;
        }
        self.was_any_pending =
            (answers.iter()).any(|it| matches!(it.1, RunAnswer::Pending | RunAnswer::Silent(_)));
        self.record_joined(run);
        self.history.flush()?;
        let rovers = self.fleet().rovers();
        let report = RunSummary {
            costs: self.backend.measure_run(),
            ..RunSummary::new(run, rovers, &answers, self.run_started.elapsed())
        };
        self.board.lock().post(&report, &answers);
        self.observer.run_ended(&report)?;
        if report.committed == 0 {
            self.unasked.push((run, self.rovers_of(run, false)));
        }
        self.runs.push(report);
        Ok(())
    }

    /// A rover that was down at a deadline may be the only one to have committed.
    fn ask_those_who_are_back(&mut self) -> Result<()> {
        for (run, mut down) in std::mem::take(&mut self.unasked) {
            let before = down.len();
            down.retain(|&id| !self.conditions[usize::from(id)].is_up());
            if down.len() < before {
                self.ask(run)?;
            }
            if !down.is_empty() && self.runs[run as usize].committed == 0 {
                self.unasked.push((run, down));
            }
        }
        Ok(())
    }

    /// Corrects the summary of a run that has ended, if later answers tell what its first did not.
    fn revise(&mut self, run: Run, answers: &[(StationId, RunAnswer)]) -> Result<()> {
        let Some(summary) = self.runs.get_mut(run as usize) else {
            return Ok(());
        };
        if summary.revise(answers) {
            self.board.lock().post(summary, answers);
            self.observer.run_ended(summary)?;
        }
        Ok(())
    }

    /// Asks every rover that is up for every run, and after its last input. One that has lost a
    /// disk is asked after all its inputs.
    pub(super) fn ask_again(&mut self) -> Result<()> {
        for run in 0..self.runs.len() as Run {
            self.ask(run)?;
        }
        let (mut offers, mut inputs) = (Vec::new(), Vec::new());
        for (station, receipts) in self.history.receipts() {
            let condition = &self.conditions[usize::from(station)];
            let skipped = (receipts.len() - 1) * usize::from(!condition.lost_disk);
            for (offer, receipt) in receipts[skipped..].iter().filter(|_| condition.is_up()) {
                offers.push(*offer);
                inputs.push((station, receipt.clone()));
            }
        }
        let fates = self.backend.fates(&inputs)?;
        self.read_clock()?;
        for (offer, fate) in offers.into_iter().zip(fates) {
            fate.inspect(|fate| self.history.fate(offer, fate));
        }
        Ok(())
    }

    pub(super) fn ask(&mut self, run: Run) -> Result<Vec<(StationId, RunAnswer)>> {
        let (rovers, asked) = (self.rovers_of(run, true), self.now);
        let answers = self.backend.ask(run, &rovers)?;
        self.read_clock()?;
        let mut answers: Vec<_> = rovers.into_iter().zip(answers).collect();
        if run == self.runs.len() as Run {
            self.follow_epoch(run, &answers);
            // What a station says once it is shut out matters only if it claims a commit.
            let rovers = self.rovers_up();
            answers.retain(|(id, told)| {
                rovers.binary_search(id).is_ok()
                    || told.outcome().is_some_and(|it| it.decision.is_some())
            });
        }
        for (station, told) in &answers {
            if let RunAnswer::Silent(why) = told {
                self.observer
                    .warn(&format!("station {station}, asked for run {run}: {why}"));
            }
            self.history.told(*station, run, asked, told);
        }
        self.revise(run, &answers)?;
        Ok(answers)
    }
}
