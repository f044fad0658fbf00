//! Orders a station's writes: one at a time, each with all that is waiting.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};
use core::mem::{replace, take};

use crate::basics::IS_SMALL;
use crate::snapshot::count;
use crate::snapshot::decision::PackedDecision;
use crate::storage::lineage::{Head, Lineage};
use crate::storage::log::intake::Answers;
use crate::storage::log::keeper::{Ended, Keeper, Step};
use crate::storage::log::loss::Trace;
use crate::storage::snapshot_record::{self, Unwritten};
use crate::storage::store::{Edit, encode};
use crate::{
    Decision, KEPT_RUNS, Outcome, Record, Refusal, Run, Screened, Store, StoreError, Time, Write,
};

/// The most outcomes that wait for the disk. Of any earlier run the station has no record.
pub(crate) const MAX_UNSAVED_OUTCOMES: usize = 256;

/// A carrier asks for no result twice, so all that can be learned wait for the disk. A microcontroller
/// has no room for that, and asks for the older ones after its next start.
const MAX_UNSAVED_LEARNED: usize = if IS_SMALL {
    MAX_UNSAVED_OUTCOMES
} else {
    KEPT_RUNS as usize
};

/// The most inputs that wait for the disk.
const MAX_REQUESTS: usize = 1024;

#[derive(Clone)]
pub(crate) struct Saver {
    /// These two are as the last write that succeeded left them.
    pub keeper: Keeper,
    pub head: Head,
    /// This is as the next write will have it.
    pub lineage: Lineage,
    /// The driver has proven that the clock has reached this run.
    pub sure_run: Option<Run>,
    waiting: Cargo,
    in_flight: Option<Cargo>,
    retry: bool,
}

/// What a write carries. All but the inputs is tried again after a failure.
#[derive(Clone, Default, Hash)]
pub(crate) struct Cargo {
    is_due: bool,
    requests: Vec<(u64, Screened)>,
    steps: Vec<Step>,
    /// The run whose vote waits for the snapshot.
    pub vote: Option<Run>,
    /// The first run whose abort it erases.
    taken_back_from: Option<Run>,
    pub learned: Vec<(Run, Decision)>,
    /// The runs whose decisions it reads back.
    recalls: Vec<Run>,
    pub records: BTreeMap<Record, Vec<u8>>,
    snapshot: Option<Arc<Unwritten>>,
}

/// A write that has yet to be worked out. That reads the store, so a driver may do it away from its node.
pub struct Save {
    keeper: Keeper,
    head: Head,
    lineage: Lineage,
    cargo: Cargo,
    /// The next run to start, and the last that is proven to have.
    runs: (Run, Option<Run>),
}

/// A write, and what the node becomes once that is [saved](crate::Node::saved).
pub struct Prepared {
    pub(crate) write: Result<Write, StoreError>,
    pub(crate) after: After,
    taken_back_from: Option<Run>,
    run: Option<Run>,
}

#[derive(Clone)]
pub(crate) struct After {
    keeper: Keeper,
    head: Head,
    pub answers: Answers,
    pub ended: Ended,
    pub recalled: Vec<(Run, PackedDecision)>,
    may_vote: bool,
}

pub(crate) struct Saved {
    pub answers: Answers,
    pub ended: Ended,
    pub recalled: Vec<(Run, PackedDecision)>,
    pub cargo: Cargo,
}

impl Hash for Saver {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.keeper, self.head.committed, &self.lineage).hash(state);
        (
            &self.waiting,
            &self.in_flight,
            self.keeper.has_failed,
            self.retry,
        )
            .hash(state);
    }
}

impl Save {
    /// Works out the write from `store`, which must have every earlier one.
    pub fn prepare(self, store: &dyn Store) -> Prepared {
        let mut after = After {
            keeper: self.keeper,
            head: self.head,
            answers: Vec::new(),
            ended: Ended::default(),
            recalled: Vec::new(),
            may_vote: true,
        };
        let (cargo, mut edit) = (self.cargo, Edit::of(store));
        // Others can pass on what a failing store does not give.
        let recall = |&run: &Run| {
            Some((
                run,
                PackedDecision::of(&Decision::known(run, store).ok()??)?,
            ))
        };
        after.recalled = cargo.recalls.iter().filter_map(recall).collect();
        let write = || {
            for step in cargo.steps {
                if let Step::End(_, Some(sight)) = &step {
                    after.head.committed = Some(sight.run);
                }
                after.keeper.take_step(step, &mut edit, &mut after.ended)?;
            }
            after.answers = (after.keeper).take_inputs(cargo.requests, self.runs, &mut edit)?;
            after.head.has_snapshot |= cargo.snapshot.is_some();
            after.head.version = self.lineage.version();
            let outcomes = after.ended.outcomes.iter();
            let mut write =
                Write::from_iter(outcomes.map(|it| encode(Record::Outcome(it.run), it)));
            write.extend((cargo.learned.iter()).map(|(run, it)| encode(Record::Learned(*run), it)));
            write.extend(
                cargo
                    .snapshot
                    .iter()
                    .flat_map(|it| snapshot_record::records(it)),
            );
            write.extend(cargo.records.into_iter().chain(edit.changes));
            write.push(encode(Record::Head, &after.head));
            write.push(encode(Record::Log, &(&self.lineage, &after.keeper.log)));
            Ok(write)
        };
        Prepared {
            write: write(),
            after,
            taken_back_from: cargo.taken_back_from,
            run: self.lineage.saved_at.and_then(Time::run),
        }
    }
}

impl Prepared {
    /// What to [put](Store::put), unless the store could not be read.
    pub fn write(&self) -> Result<&Write, &StoreError> {
        self.write.as_ref()
    }

    /// Says that the mark in it could not be [kept apart](crate::Node::recall_mark). The station then casts no vote.
    pub fn miss_mark(&mut self) {
        self.after.may_vote = false;
    }

    /// What a rover's driver keeps outside the log, once this is synced and before it tells the node so.
    pub fn trace(&self) -> Option<Trace> {
        let keeper = &self.after.keeper;
        (keeper.fleet.is_rover(keeper.id)).then(|| keeper.log.trace(self.run))
    }

    /// The outcomes in it.
    pub fn outcomes(&self) -> &[Outcome] {
        &self.after.ended.outcomes
    }

    /// The driver must erase the store's aborts from this run on, ahead of those outcomes.
    pub fn taken_back_from(&self) -> Option<Run> {
        self.taken_back_from
    }
}

impl Saver {
    pub fn new(keeper: Keeper, head: Head, lineage: Lineage) -> Self {
        Saver {
            keeper,
            head,
            lineage,
            sure_run: None,
            waiting: Cargo::default(),
            in_flight: None,
            retry: false,
        }
    }

    /// Has nothing wait for a run after the one that follows `time`, and forgets the outcomes from run
    /// `first` on. Returns the earliest run that can truly have been next when the clock went wrong.
    pub fn go_back(&mut self, time: Time, first: Run) -> Run {
        let earliest = self.lineage.go_back(time);
        self.sure_run = None;
        for cargo in self.in_flight.iter_mut().chain([&mut self.waiting]) {
            cargo.steps.retain(|step| match step {
                Step::End(outcome, _) => outcome.run < first,
                step => !matches!(step, Step::Enter(_)),
            });
        }
        self.take_back_from(Some(first));
        self.step(Step::GoBack(time, earliest));
        earliest
    }

    /// Has the next write erase the store's aborts from this run on.
    pub fn take_back_from(&mut self, first: Option<Run>) {
        let waiting = &mut self.waiting.taken_back_from;
        *waiting = waiting.iter().copied().chain(first).min();
    }

    pub fn taken_back_from(&self) -> Option<Run> {
        self.cargoes().filter_map(|it| it.taken_back_from).min()
    }

    pub fn request(&mut self, ticket: u64, input: Screened) -> Result<(), Refusal> {
        if self.waiting.requests.len() >= MAX_REQUESTS {
            return Err(Refusal::Busy);
        }
        self.waiting.requests.push((ticket, input));
        Ok(())
    }

    /// The inputs on their way to the disk.
    pub fn requests(&self) -> impl Iterator<Item = &Screened> {
        self.cargoes().flat_map(|it| &it.requests).map(|it| &it.1)
    }

    /// Queues `step`. It asks for a write unless nothing waits for it.
    pub fn step(&mut self, step: Step) {
        let steps = &mut self.waiting.steps;
        match step {
            Step::Enter(_) => steps.retain(|it| !matches!(it, Step::Enter(_))),
            Step::DoubtUntil(_) => steps.retain(|it| !matches!(it, Step::DoubtUntil(_))),
            Step::End(..) => {
                // A commit matters more than an abort, and one that counts the rover most.
                let worth = |at: &usize| match &steps[*at] {
                    Step::End(_, sight) => {
                        Some(sight.as_ref().map(|it| it.row.name.run == Some(it.run)))
                    }
                    _ => None,
                };
                let ends = (0..steps.len()).filter(|it| worth(it).is_some());
                if ends.clone().count() >= MAX_UNSAVED_OUTCOMES {
                    ends.min_by_key(worth).map(|least| steps.remove(least));
                }
            }
            _ => {}
        }
        self.waiting.is_due |=
            !matches!(step, Step::Wake { .. } | Step::Adopt(..) | Step::Recall(_));
        self.waiting.steps.push(step);
    }

    pub fn steps(&self) -> impl Iterator<Item = &Step> {
        self.cargoes().flat_map(|cargo| &cargo.steps)
    }

    /// Whether a step that is not saved yet makes a claimant of the rover.
    pub fn is_stale(&self) -> bool {
        self.steps().any(|step| match step {
            Step::Wake { is_first, .. } => !is_first,
            Step::End(outcome, _) => outcome.clone_heard,
            step => matches!(step, Step::GoBack(..)),
        })
    }

    /// Whatever the clock says, no earlier run than this can be the next. An owner has followed its clock
    /// with no jump since a commit.
    pub fn sure_next_run(&self) -> Run {
        match self.keeper.standing.term().is_some() && !self.is_stale() {
            true => Run::MAX,
            false => self.lineage.proven_next_run().max(count(self.sure_run)),
        }
    }

    /// The keeper, with what is now known of the clock.
    pub fn keeper(&self) -> Keeper {
        Keeper {
            sure_next_run: self.sure_next_run(),
            ..self.keeper.clone()
        }
    }

    /// Whether the vote in `run` still waits for the disk.
    pub fn holds_up_vote(&self, run: Run) -> bool {
        self.cargoes().any(|it| it.vote == Some(run))
    }

    /// Whether a [saved](Self::save_record) change of `record` still waits for the disk.
    pub fn holds_up(&self, record: Record) -> bool {
        self.cargoes().any(|it| it.records.contains_key(&record))
    }

    /// The run whose vote waits for the write in flight, which from now on it does not.
    pub fn release_vote(&mut self) -> Option<Run> {
        self.in_flight.as_mut()?.vote.take()
    }

    pub fn vote_after(&mut self, run: Run) {
        self.waiting.vote = Some(run);
    }

    pub fn save_learned(&mut self, run: Run, decision: Decision) {
        let learned = &mut self.waiting.learned;
        learned.push((run, decision));
        if learned.len() > MAX_UNSAVED_LEARNED {
            let oldest = (0..learned.len()).min_by_key(|&at| learned[at].0);
            oldest.map(|at| learned.remove(at));
        }
    }

    /// Has the next write read back the decisions of these `runs`.
    pub fn recall(&mut self, runs: Vec<Run>) {
        self.waiting.recalls = runs;
    }

    /// Saves however many results one commit has proven. Nobody else need know them.
    pub fn save_proven(&mut self, proven: Vec<(Run, Decision)>) {
        self.waiting.learned.extend(proven);
    }

    /// Saves a record of which only the latest value matters.
    pub fn save_record(&mut self, (record, bytes): (Record, Vec<u8>)) {
        self.waiting.records.insert(record, bytes);
        self.waiting.is_due = true;
    }

    pub fn save_snapshot(&mut self, snapshot: Unwritten) {
        self.waiting.snapshot = Some(snapshot.into());
        self.waiting.is_due = true;
    }

    /// Saves a record with whichever write comes next.
    pub fn save_record_later(&mut self, (record, bytes): (Record, Vec<u8>)) {
        self.waiting.records.insert(record, bytes);
    }

    /// Lets a failed write be tried once more. A full disk must not keep the station spinning.
    pub fn allow_retry(&mut self) {
        self.retry = true;
    }

    pub fn has_failed(&self) -> bool {
        self.keeper.has_failed
    }

    pub fn unsaved(&self) -> impl Iterator<Item = &Outcome> {
        self.steps().filter_map(|step| match step {
            Step::End(outcome, _) => Some(&**outcome),
            _ => None,
        })
    }

    pub fn unsaved_decisions(&self) -> impl Iterator<Item = (Run, Decision)> {
        let committed = (self.unsaved()).filter_map(|it| Some((it.run, it.decision.clone()?)));
        committed.chain(self.cargoes().flat_map(|it| it.learned.clone()))
    }

    fn cargoes(&self) -> impl Iterator<Item = &Cargo> {
        self.in_flight.iter().chain([&self.waiting])
    }

    pub fn start(&mut self, now: Time) -> Option<Save> {
        // A learned result rides with the run's next write, or the proposal's would wait for it.
        let is_due = if self.keeper.has_failed {
            self.retry
        } else {
            self.waiting.is_due
        };
        if self.in_flight.is_some() || (!is_due && self.waiting.requests.is_empty()) {
            return None;
        }
        (self.retry, self.lineage.saved_at) = (false, Some(now));
        self.lineage.writes += 1;
        let sure = self.sure_next_run().min(now.next_run());
        self.lineage.sure_next_run = self.lineage.sure_next_run.max(sure);
        Some(Save {
            keeper: self.keeper(),
            head: self.head,
            lineage: self.lineage.clone(),
            cargo: self.in_flight.insert(take(&mut self.waiting)).clone(),
            runs: (now.next_run(), self.sure_run),
        })
    }

    /// Ends the write in flight, and takes what comes `after` it if it was synced.
    pub fn finish(&mut self, after: Option<After>) -> Option<Saved> {
        let mut cargo = self.in_flight.take()?;
        self.keeper.has_failed = after.is_none();
        if let Some(After {
            keeper,
            head,
            answers,
            mut ended,
            recalled,
            may_vote,
        }) = after
        {
            cargo.vote.take_if(|_| !may_vote);
            (self.keeper, self.head) = (keeper, head);
            let taken_back_from = self.taken_back_from().unwrap_or(Run::MAX);
            ended.outcomes.retain(|it| it.run < taken_back_from);
            return Some(Saved {
                answers,
                ended,
                recalled,
                cargo,
            });
        }
        // The write may have landed, so its numbers are never given again.
        self.keeper.end_session(Run::MAX);
        let refused = take(&mut cargo.requests).into_iter();
        let newer = replace(&mut self.waiting, cargo);
        self.waiting.requests = newer.requests;
        self.waiting.vote = self.waiting.vote.max(newer.vote);
        self.waiting.records.extend(newer.records);
        self.waiting.snapshot = newer.snapshot.or(self.waiting.snapshot.take());
        self.take_back_from(newer.taken_back_from);
        newer.steps.into_iter().for_each(|it| self.step(it));
        (newer.learned.into_iter()).for_each(|(run, it)| self.save_learned(run, it));
        Some(Saved {
            answers: refused.map(|it| (it.0, Err(Refusal::NotSaved))).collect(),
            ended: Ended::default(),
            recalled: Vec::new(),
            cargo: Cargo::default(),
        })
    }
}
