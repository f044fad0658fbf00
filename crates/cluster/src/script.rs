//! What happens when.

use std::collections::BTreeSet;

use quiet_mesh_core::{Run, Time, Timing};
use quiet_mesh_scenario::{Fault, FaultKind};

/// The reading of the clock at which something due `at` runs from the start happens: the start of
/// the block that holds it. A whole number is the moment before that run's first slot, and
/// anything later is after that run's first block.
pub fn time_of(at: f64, timing: &Timing) -> Time {
    let run = at as Run;
    if at.fract() == 0.0 {
        return before(run, timing);
    }
    let blocks = timing.blocks_per_run();
    let block = ((at.fract() * blocks as f64) as u64).clamp(1, blocks - 1);
    let slot = block * timing.block_slots;
    Time::At { run, slot }
}

/// The reading of the clock just before `run` starts.
fn before(run: Run, timing: &Timing) -> Time {
    let slot = timing.slots_per_run;
    let previous = run.checked_sub(1);
    previous.map_or(Time::BeforeFirstRun, |run| Time::At { run, slot })
}

/// One thing for the player to do. Those due at one time are done in this order. A number is an
/// index into [`Script::faults`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cue {
    /// Ask for the outcome of a run that has just ended.
    Collect(Run),
    BackUp(usize),
    Heal(usize),
    /// Make the moves and offer the inputs of a run that is about to start.
    Prepare(Run),
    Strike(usize),
    /// End a fault that is shorter than a block.
    HealAtOnce(usize),
    /// Ask for the outcome of a run in its last block, when there must be none.
    AskEarly(Run),
}

/// The cues still to come.
pub(crate) struct Script {
    timing: Timing,
    pub faults: Vec<Fault>,
    cues: BTreeSet<(Time, Cue)>,
}

impl Script {
    pub fn new(timing: Timing, faults: &[Fault]) -> Self {
        let mut script = Script {
            timing,
            faults: Vec::new(),
            cues: BTreeSet::from([(Time::BeforeFirstRun, Cue::Prepare(0))]),
        };
        for fault in faults {
            script.add_fault(fault.clone());
        }
        script
    }

    /// Adds the cues from the start of `run` to the start of the next.
    pub fn add_run(&mut self, run: Run) {
        let slot = self.timing.slots_per_run - self.timing.block_slots;
        let deadline = before(run + 1, &self.timing);
        self.cues.extend([
            (Time::At { run, slot }, Cue::AskEarly(run)),
            (deadline, Cue::Collect(run)),
            (deadline, Cue::Prepare(run + 1)),
        ]);
    }

    /// A rollback brings back the store from before the inputs of the run before the fault's.
    fn add_fault(&mut self, fault: Fault) {
        let (index, start) = (self.faults.len(), time_of(fault.at, &self.timing));
        if fault.kind == FaultKind::Rollback {
            let run = (fault.at as Run).saturating_sub(1);
            self.cues
                .insert((before(run, &self.timing), Cue::BackUp(index)));
        }
        self.cues.insert((start, Cue::Strike(index)));
        if let Some(end) = fault.until.map(|until| time_of(until, &self.timing)) {
            self.cues.insert(match end > start {
                true => (end, Cue::Heal(index)),
                false => (start, Cue::HealAtOnce(index)),
            });
        }
        self.faults.push(fault);
    }

    /// When the next cue is due.
    pub fn next_time(&self) -> Time {
        self.cues.first().expect("a run is always prepared").0
    }

    /// Where the clock must next stand. Without `mid_run`, that is only between runs.
    pub fn next_hold(&self, mid_run: bool) -> Time {
        let mut cues = self.cues.iter();
        let hold = cues.find(|(_, cue)| mid_run || matches!(cue, Cue::Prepare(_)));
        hold.expect("a run is always prepared").0
    }

    /// Takes the next cue, if it is due by `time`.
    pub fn take(&mut self, time: Time) -> Option<Cue> {
        let due = self.next_time() <= time;
        due.then(|| self.cues.pop_first())?.map(|(_, cue)| cue)
    }
}
