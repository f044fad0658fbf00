use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use core::mem::take;

use crate::algorithms::places;
use crate::storage::head::Head;
use crate::storage::inputs::intake::{Intake, MAX_REQUESTS, Request, Staged};
use crate::storage::inputs::ledger::{Totals, changed};
use crate::storage::store::encode;
use crate::{Ack, Decision, Fleet, Outcome, Record, Refusal, Run, StoreError, Time, Write};

/// The most outcomes that wait for the disk. Of any earlier run the station has no record.
pub(crate) const MAX_UNSAVED_OUTCOMES: usize = 256;

/// Orders a station's writes: one at a time, each with all that is waiting.
#[derive(Clone, Hash)]
pub(crate) struct Saver {
    pub head: Head,
    pub intake: Intake,
    requests: Vec<Request>,
    waiting: Cargo,
    in_flight: Option<(Staged, Cargo)>,
    /// After a failed write the disk may hold an input that was refused.
    failed: bool,
    retry: bool,
}

/// What a write carries besides inputs. Unlike them, it is tried again after a failure.
#[derive(Clone, Default, Hash)]
pub(crate) struct Cargo {
    ledger: bool,
    /// Whether an entry waits for it.
    entry: bool,
    /// The run whose vote waits for the book.
    pub vote: Option<Run>,
    /// The latest run among the outcomes that was decided.
    pub commit: Option<Run>,
    /// The first run whose abort it erases.
    taken_back_from: Option<Run>,
    pub outcomes: VecDeque<Outcome>,
    pub learned: Vec<(Run, Decision)>,
    pub records: BTreeMap<Record, Vec<u8>>,
}

pub(crate) struct Saved {
    pub answers: Vec<(u64, Result<Ack, Refusal>)>,
    pub cargo: Cargo,
}

impl Saver {
    pub fn new(head: Head, intake: Intake) -> Self {
        Saver {
            head,
            intake,
            requests: Vec::new(),
            waiting: Cargo::default(),
            in_flight: None,
            failed: false,
            retry: false,
        }
    }

    /// Takes up the fields of the next epoch, for the inputs on their way to the disk too.
    pub fn adopt(&mut self, next: &Fleet) -> Result<(), StoreError> {
        let places = places(next.fields(), &self.head.fields);
        let staged = self.in_flight.iter_mut().flat_map(|it| &mut it.0.changes);
        let requested = self.requests.iter_mut().map(|it| &mut it.field);
        let moves =
            (staged.map(|it| &mut it.0).chain(requested)).map(|it| Some((places[*it]?, it)));
        let moves: Option<Vec<_>> = moves.collect();
        let moves =
            moves.ok_or_else(|| StoreError::Foreign("a field with an input under way".into()))?;
        self.head.adopt(next)?;
        self.intake.adopt(next);
        moves.into_iter().for_each(|(place, field)| *field = place);
        Ok(())
    }

    /// Has nothing wait for a run after the one that follows `time`, and forgets the outcomes from run
    /// `first` on. Returns the run by which every input is due now.
    pub fn go_back(&mut self, time: Time, first: Run) -> Run {
        // Every field is named, so that a new one cannot keep the wrong time unnoticed.
        let Saver {
            head,
            intake,
            waiting,
            in_flight,
            requests: _,
            failed: _,
            retry: _,
        } = self;
        let due = head.go_back(time);
        (intake.sole_from, intake.sure_run) = (Run::MAX, None);
        waiting.outcomes.retain(|it| it.run < first);
        if let Some((staged, cargo)) = in_flight {
            let number = staged.last_number().filter(|_| staged.first_run > due);
            (head.pulled_back).extend(number.map(|it| (it.session, due)));
            staged.first_run = staged.first_run.min(due);
            cargo.outcomes.retain(|it| it.run < first);
        }
        self.take_back_from(Some(first));
        self.save_ledger();
        due
    }

    /// Has the next write erase the store's aborts from this run on.
    pub fn take_back_from(&mut self, first: Option<Run>) {
        let waiting = &mut self.waiting.taken_back_from;
        *waiting = waiting.iter().copied().chain(first).min();
    }

    pub fn taken_back_from(&self) -> Option<Run> {
        self.cargoes().filter_map(|it| it.taken_back_from).min()
    }

    pub fn request(&mut self, request: Request) -> Result<(), Refusal> {
        if self.requests.len() >= MAX_REQUESTS {
            return Err(Refusal::Busy);
        }
        self.requests.push(request);
        Ok(())
    }

    /// Only a repeat can be acknowledged with no clock.
    pub fn answer_with_no_clock(&self, request: &Request) -> Result<Ack, Refusal> {
        let is_saving = self.in_flight.iter().any(|it| !it.0.changes.is_empty());
        match self.intake.first_answer(request) {
            Some(answer) => answer,
            None if is_saving || !self.requests.is_empty() => Err(Refusal::Busy),
            None => Err(Refusal::NoTimeLock),
        }
    }

    /// Asks for a write, since every write holds the ledger.
    pub fn save_ledger(&mut self) {
        self.waiting.ledger = true;
    }

    /// Asks for a write that holds up the entry.
    pub fn save_entry(&mut self) {
        (self.waiting.ledger, self.waiting.entry) = (true, true);
    }

    /// Whether the vote in `run` still waits for the disk.
    pub fn holds_up_vote(&self, run: Run) -> bool {
        self.cargoes().any(|it| it.vote == Some(run))
    }

    pub fn vote_after(&mut self, run: Run) {
        self.waiting.vote = Some(run);
    }

    pub fn save_commit(&mut self, run: Run) {
        self.waiting.commit = Some(run);
    }

    pub fn save_outcome(&mut self, outcome: Outcome) {
        let outcomes = &mut self.waiting.outcomes;
        if outcomes.len() >= MAX_UNSAVED_OUTCOMES {
            // Fates are read from outcomes, so the oldest goes of those that matter least to them.
            let worth = |it: &Outcome| (it.settles_inputs(), it.clone_heard);
            let least = (0..outcomes.len()).min_by_key(|&it| worth(&outcomes[it]));
            outcomes.remove(least.unwrap_or(0));
        }
        outcomes.push_back(outcome);
    }

    pub fn save_learned(&mut self, run: Run, decision: Decision) {
        if self.waiting.learned.len() < MAX_UNSAVED_OUTCOMES {
            self.waiting.learned.push((run, decision));
        }
    }

    /// Saves however many results one commit has proven. Nobody else need know them.
    pub fn save_proven(&mut self, proven: Vec<(Run, Decision)>) {
        self.waiting.learned.extend(proven);
    }

    /// Saves a record of which only the latest value matters.
    pub fn save_record(&mut self, (record, bytes): (Record, Vec<u8>)) {
        self.waiting.records.insert(record, bytes);
        self.save_ledger();
    }

    /// Lets a failed write be tried once more. A full disk must not keep the station spinning.
    pub fn allow_retry(&mut self) {
        self.retry = true;
    }

    pub fn has_failed(&self) -> bool {
        self.failed
    }

    /// Whether the disk is known to hold every input that `run` counts and no other, the end of
    /// every earlier run, and any entry that has been made.
    pub fn is_settled_through(&self, run: Run) -> bool {
        let open =
            |(staged, _): &(Staged, Cargo)| staged.first_run <= run && !staged.changes.is_empty();
        !self.failed
            && !self.in_flight.as_ref().is_some_and(open)
            && self.cargoes().all(|it| !it.entry && it.outcomes.is_empty())
    }

    /// Whether `totals` fit their fields, and still will with the inputs on their way to the disk,
    /// which were checked against others.
    pub fn has_room_for_staged(&self, mut totals: Totals) -> bool {
        let fields = &self.head.fields;
        let fits = |field: usize, total| (0..=fields[field].stored_max().into()).contains(&total);
        let mut staged = self.in_flight.iter().flat_map(|it| &it.0.changes);
        (0..fields.len()).all(|field| fits(field, totals[field]))
            && staged.all(|&(field, change, ..)| {
                totals[field] = changed(totals[field], Some(change));
                fits(field, totals[field])
            })
    }

    pub fn unsaved(&self) -> impl Iterator<Item = &Outcome> {
        self.cargoes().flat_map(|cargo| &cargo.outcomes)
    }

    pub fn unsaved_decisions(&self) -> impl Iterator<Item = (Run, Decision)> {
        let committed = (self.unsaved()).filter_map(|it| Some((it.run, it.decision.clone()?)));
        committed.chain(self.cargoes().flat_map(|it| it.learned.clone()))
    }

    fn cargoes(&self) -> impl Iterator<Item = &Cargo> {
        let in_flight = self.in_flight.iter().map(|(_, cargo)| cargo);
        in_flight.chain([&self.waiting])
    }

    pub fn start(&mut self, now: Time) -> Option<Write> {
        let waiting = &self.waiting;
        let is_due = match self.failed {
            true => self.retry,
            // A learned result rides with the run's next write, or the motion's would wait for it.
            false => waiting.ledger || !waiting.outcomes.is_empty(),
        };
        if self.in_flight.is_some() || (!is_due && self.requests.is_empty()) {
            return None;
        }
        (self.retry, self.head.saved_at) = (false, Some(now));
        self.head.writes.0 += 1;
        let (mut head, requests) = (self.head.clone(), self.requests.drain(..));
        let (staged, mut write) = (self.intake).stage(requests, now.next_run(), &head);
        head.apply(&staged);
        write.push(encode(Record::Ledger, &head));
        write.push(encode(Record::OwnEntry, &head.own_entry()));
        write.extend((waiting.outcomes.iter()).map(|it| encode(Record::Outcome(it.run), it)));
        write.extend((waiting.learned.iter()).map(|(run, it)| encode(Record::Learned(*run), it)));
        write.extend(waiting.records.clone());
        self.in_flight = Some((staged, take(&mut self.waiting)));
        Some(write)
    }

    pub fn finish(&mut self, synced: bool) -> Option<Saved> {
        let (mut staged, mut cargo) = self.in_flight.take()?;
        self.failed = !synced;
        if synced {
            self.head.apply(&staged);
            self.intake.confirm(&staged);
        } else {
            self.intake.abandon_session();
            for (_, answer) in &mut staged.answers {
                *answer = Err(Refusal::NotSaved);
            }
            let newer = core::mem::replace(&mut self.waiting, take(&mut cargo));
            self.waiting.commit = self.waiting.commit.max(newer.commit);
            self.waiting.entry |= newer.entry;
            self.waiting.vote = self.waiting.vote.max(newer.vote);
            self.waiting.records.extend(newer.records);
            self.take_back_from(newer.taken_back_from);
            for outcome in newer.outcomes {
                self.save_outcome(outcome);
            }
            for (run, decision) in newer.learned {
                self.save_learned(run, decision);
            }
        }
        Some(Saved {
            answers: staged.answers,
            cargo,
        })
    }
}
