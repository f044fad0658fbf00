//! How far a clock is to be believed by its own readings. A key that is erased on a wrong one is gone for good.

use super::time::Run;

/// A clock is proven once it has counted on through this many starts of a run.
pub const RUNS_OF_PROOF: Run = 2;

/// On one reading a station erases only the keys of a run that is known to have started. That costs it
/// nothing, since it is no member of the run in which it starts.
const SURE_STEP: Run = 1;

/// A station that sleeps through runs never sees its clock count on. So many steps in a row, with none
/// back, prove all but the last.
const STEPS_OF_PROOF: u64 = 3;

/// What the readings of a clock that a station has followed prove.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockProof {
    /// The clock is sure to have reached this run, so the keys before it may be erased.
    pub sure_run: Run,
    /// The latest step that was followed with nothing to hold it against.
    pub unproven: Option<ClockStep>,
}

/// A step of a clock over more than one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockStep {
    /// The run that it led to.
    pub run: Run,
    /// The steps before it since the clock was last proven.
    pub earlier: u64,
}

impl ClockProof {
    /// That of a clock which is known to have reached `sure_run`, and has been followed to `latest`.
    pub fn new(sure_run: Run, latest: Option<Run>) -> Self {
        let stepped_to = latest.filter(|&run| run > sure_run + SURE_STEP);
        ClockProof {
            sure_run,
            unproven: stepped_to.map(|run| ClockStep { run, earlier: 0 }),
        }
    }

    /// Goes on with the proof of a `step` of an earlier start, unless that has ended or been broken off.
    pub fn resume(&mut self, step: ClockStep) {
        if let Some(latest) = &mut self.unproven
            && step.run > self.sure_run
            && (step.run..step.run + RUNS_OF_PROOF).contains(&latest.run)
        {
            *latest = step;
        }
    }

    /// Follows the clock from the `latest` run to `run`. It `is_in_pace` if time has passed to match.
    pub fn follow(&mut self, latest: Option<Run>, run: Run, is_in_pace: bool) {
        let counts_on_from = |before: Run| is_in_pace || run <= before + SURE_STEP;
        self.unproven = match self.unproven {
            None if counts_on_from(self.sure_run) => None,
            None => Some(ClockStep { run, earlier: 0 }),
            Some(step) if latest.is_some_and(counts_on_from) => {
                (run < step.run + RUNS_OF_PROOF).then_some(step)
            }
            Some(step) => {
                let earlier = step.earlier + 1;
                if earlier + 1 >= STEPS_OF_PROOF {
                    self.sure_run = self.sure_run.max(latest.unwrap_or(step.run));
                }
                Some(ClockStep { run, earlier })
            }
        };
        if self.unproven.is_none() {
            self.sure_run = self.sure_run.max(run);
        }
    }
}
