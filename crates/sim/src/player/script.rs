//! What happens when.

use std::collections::BTreeMap;

use quiet_mesh_core::{Run, Slot, Time, Timing};
use quiet_mesh_scenario::Fault;

const PREPARED: &str = "each run adds the cue that prepares the next";

/// The reading of the clock at which something due `at` runs from the start happens: the start of
/// the block that holds it. A whole number is the moment before that run's first slot, and
/// anything later is after that run's first block.
pub fn time_of(at: f64, timing: &Timing) -> Time {
    let run = at as Run;
    if at.fract() == 0.0 {
        return before(run, timing);
    }
    let block = timing.block_at(slot_of(at.fract(), timing));
    let index = block.map_or(timing.blocks_per_run() - 1, |block| block.index);
    let slot = timing.block(index.max(1)).first_slot;
    Time::At { run, slot }
}

/// The slot under way at this share of the time from a run's start to its deadline.
fn slot_of(share: f64, timing: &Timing) -> Slot {
    // The share of a slot's first moment may come out a hair too small.
    timing.slot_at((share * timing.ns_at(timing.slots_per_run) as f64).round() as u64)
}

/// The reverse of [`slot_of`].
fn share_of(slot: Slot, timing: &Timing) -> f64 {
    timing.ns_at(slot) as f64 / timing.ns_at(timing.slots_per_run) as f64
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
pub enum Cue {
    /// Ask for the outcome of a run that has just ended.
    Collect(Run),
    BackUp(usize),
    Heal(usize),
    /// Make the moves and offer the inputs of a run that is about to start.
    Prepare(Run),
    Strike(usize),
    /// End a fault that is shorter than a block.
    HealAtOnce(usize),
    RestartChannel,
    /// Ask for the outcome of a run in its last block, when there must be none.
    AskEarly(Run),
}

/// What the clock does while a cue is followed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pacing {
    Held,
    Running,
}

/// The cues still to come.
pub struct Script {
    timing: Timing,
    pub faults: Vec<Fault>,
    cues: BTreeMap<(Time, Cue), Pacing>,
}

impl Script {
    pub fn new(timing: Timing, faults: &[Fault]) -> Self {
        let mut script = Script {
            timing,
            faults: Vec::new(),
            cues: BTreeMap::from([((Time::BeforeFirstRun, Cue::Prepare(0)), Pacing::Held)]),
        };
        for fault in faults {
            script.add_fault(fault.clone());
        }
        script
    }

    /// Adds the cues from the start of `run` to the start of the next.
    pub fn add_run(&mut self, run: Run) {
        let slot = (self.timing.block(self.timing.blocks_per_run() - 1)).first_slot;
        let deadline = before(run + 1, &self.timing);
        self.add(Time::At { run, slot }, Cue::AskEarly(run));
        self.add(deadline, Cue::Collect(run));
        self.add(deadline, Cue::Prepare(run + 1));
    }

    /// A rollback brings back the store from before the inputs of the run before the fault's.
    fn add_fault(&mut self, fault: Fault) {
        let (index, start) = (self.faults.len(), time_of(fault.at, &self.timing));
        if fault.kind.is_rollback() {
            let run = (fault.at as Run).saturating_sub(1);
            self.add(before(run, &self.timing), Cue::BackUp(index));
        }
        self.add(start, Cue::Strike(index));
        match fault.until.map(|until| time_of(until, &self.timing)) {
            Some(end) if end > start => self.add(end, Cue::Heal(index)),
            Some(_) => self.add(start, Cue::HealAtOnce(index)),
            None => {}
        }
        self.faults.push(fault);
    }

    /// Adds a fault that the clock does not wait for, and returns its index.
    pub fn add_surprise(&mut self, fault: Fault) -> usize {
        let index = self.faults.len();
        let start = self.add_running(fault.at, Cue::Strike(index));
        match fault.until {
            Some(until) if self.moment(until) > start => self.add_running(until, Cue::Heal(index)),
            Some(_) => self.add_running(fault.at, Cue::HealAtOnce(index)),
            None => start,
        };
        self.faults.push(fault);
        index
    }

    /// Adds a cue that the clock does not wait for, `at` runs from the start. Returns its time.
    pub fn add_running(&mut self, at: f64, cue: Cue) -> Time {
        let time = self.moment(at);
        self.cues.insert((time, cue), Pacing::Running);
        time
    }

    /// Drops the cue that starts a fault, which the caller strikes itself.
    pub fn drop_strike(&mut self, fault: usize) {
        self.cues.retain(|&(_, cue), _| cue != Cue::Strike(fault));
    }

    /// Drops what is left of a fault. Returns whether it has struck and not yet ended.
    pub fn call_off(&mut self, fault: usize) -> bool {
        let (mut strikes, mut heals) = (false, false);
        self.cues.retain(|&(_, cue), _| {
            let strike = cue == Cue::Strike(fault);
            let heal = cue == Cue::Heal(fault) || cue == Cue::HealAtOnce(fault);
            (strikes, heals) = (strikes || strike, heals || heal);
            !strike && !heal
        });
        !strikes && (heals || self.faults[fault].until.is_none())
    }

    /// Moves the cues to the same shares of a run of `timing`. Returns whether that is a new one.
    pub fn retime(&mut self, timing: &Timing) -> bool {
        let old = std::mem::replace(&mut self.timing, timing.clone());
        if old == *timing {
            return false;
        }
        let moved = |time| match time {
            Time::BeforeFirstRun => time,
            Time::At { run, slot } => {
                let block = timing.block_at(slot_of(share_of(slot, &old), timing));
                let slot = block.map_or(timing.slots_per_run, |block| block.first_slot);
                Time::At { run, slot }
            }
        };
        let cues = self.cues.iter();
        self.cues = cues
            .map(|(&(time, cue), &pacing)| ((moved(time), cue), pacing))
            .collect();
        true
    }

    pub fn timing(&self) -> &Timing {
        &self.timing
    }

    /// How many runs `time` is from the start.
    pub fn runs_until(&self, time: Time) -> f64 {
        match time {
            Time::BeforeFirstRun => 0.0,
            Time::At { run, slot } => run as f64 + share_of(slot, &self.timing),
        }
    }

    /// When the next cue is due.
    pub fn next_time(&self) -> Time {
        let ((time, _), _) = self.cues.first_key_value().expect(PREPARED);
        *time
    }

    /// Where the clock must next stand. Without `mid_run`, that is only between runs.
    pub fn next_hold(&self, mid_run: bool) -> Time {
        let hold = self.cues.iter().find(|&(&(_, cue), &pacing)| {
            mid_run && pacing == Pacing::Held || matches!(cue, Cue::Prepare(_))
        });
        let ((time, _), _) = hold.expect(PREPARED);
        *time
    }

    /// Takes the next cue, if it is due by `time`.
    pub fn take(&mut self, time: Time) -> Option<Cue> {
        let next = self.cues.first_entry().filter(|it| it.key().0 <= time)?;
        Some(next.remove_entry().0.1)
    }

    fn add(&mut self, time: Time, cue: Cue) {
        self.cues.insert((time, cue), Pacing::Held);
    }

    /// As [`time_of`], to the slot.
    fn moment(&self, at: f64) -> Time {
        let run = at as Run;
        match slot_of(at.fract(), &self.timing) {
            0 => before(run, &self.timing),
            slot => Time::At { run, slot },
        }
    }
}

#[test]
fn a_deadline_stays_a_deadline_when_an_epoch_lengthens_the_run() {
    let [short, long] = [20, 90].map(|it| Timing::of(&quiet_mesh_core::Class::new(it, it, 2, 8)));
    let mut script = Script::new(short.clone(), &[]);
    script.take(Time::BeforeFirstRun);
    script.add_run(0);
    assert!(!script.retime(&short) && script.retime(&long));
    assert!(script.next_time() < before(1, &long));
    assert_eq!(script.next_hold(false), before(1, &long));
}
