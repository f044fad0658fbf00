//! Numbers a station's inputs, and takes each once.

use alloc::collections::VecDeque;
use alloc::string::String;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use crate::book::count;
use crate::storage::head::Head;
use crate::storage::inputs::index::{Index, Keyed, Session, correction, hash_name};
use crate::storage::inputs::ledger::{Given, changed};
use crate::storage::inputs::notes::Origin;
use crate::storage::store::encode;
use crate::wire::mix::mix;
use crate::{
    Ack, Change, Field, FieldKind, Fleet, Input, InputNumber, Receipt, Record, Refusal, Run, Write,
};

/// The most inputs that wait for the disk.
pub(crate) const MAX_REQUESTS: usize = 1024;

/// The keys that can reach the disk between an input's lookup and its own write.
const RECENT_KEYS: usize = 2 * MAX_REQUESTS;

const DAY_NS: u64 = 86_400 * 1_000_000_000;

/// An input whose key has been looked up in the store. [`Inquiry`](crate::Inquiry) makes it.
#[derive(Clone, Debug)]
pub struct Screened {
    pub(crate) input: Input,
    pub(crate) earlier: Option<Keyed>,
    /// The last input with its key on any store, even if that one is lost.
    pub(crate) latest: Option<Keyed>,
    /// How many keys the disk had taken by then.
    pub(crate) keys_seen: u64,
    /// Whether that one may be lost, and its fate must be known first.
    pub(crate) is_undecided: bool,
    /// If it takes the place of a lost one: the first run and the number that it had at first.
    pub(crate) original: Option<(Run, Option<InputNumber>)>,
    /// The first run that the station is shut out of.
    pub(crate) shut_out_from: Option<Run>,
    /// The first run of a coming epoch that begins a season.
    pub(crate) new_season_from: Option<Run>,
    /// Whether only a clock that is not proven says that its field is there yet.
    pub(crate) is_field_unproven: bool,
}

impl Screened {
    fn resent(&self) -> Option<(Given, Origin)> {
        let ((run, number), key) = (
            self.original?,
            hash_name(self.input.key.as_deref().unwrap_or("")),
        );
        Some((Given::in_run(run), Origin { key, number }))
    }

    /// Has it refused unless it is a repeat, or a run before `run` can count it.
    pub fn shut_out_from(self, run: Option<Run>) -> Self {
        Screened {
            shut_out_from: run,
            ..self
        }
    }

    /// Has it wait unless it is a repeat, if its field `is_unproven`.
    pub fn await_proof(self, is_unproven: impl FnOnce(&str) -> bool) -> Self {
        Screened {
            is_field_unproven: is_unproven(&self.input.field),
            ..self
        }
    }

    /// Has a correction wait, unless a run before `run` can count it.
    pub fn new_season_from(self, run: Option<Run>) -> Self {
        Screened {
            new_season_from: run,
            ..self
        }
    }
}

/// An input that names a field of the right kind.
#[derive(Clone, Debug)]
pub(crate) struct Request {
    ticket: u64,
    pub field: usize,
    /// With the change as ledgers hold it.
    screened: Screened,
}

/// The inputs of one write. They reach the ledger in memory only once they are on the disk.
#[derive(Clone, Debug, Default)]
pub(crate) struct Staged {
    pub first_run: Run,
    pub answers: Vec<(u64, Result<Ack, Refusal>)>,
    pub changes: Vec<(usize, Change, Given, Option<Origin>)>,
    keyed: Vec<Keyed>,
    pub corrections: Vec<InputNumber>,
    /// The session's [`Record::KeySum`] after the write.
    pub key_sum: u64,
    /// As it will be after the write.
    index: Index,
}

#[derive(Clone)]
pub(crate) struct Intake {
    /// As the last write that succeeded left it.
    pub index: Index,
    /// The session of the next write.
    session: u64,
    /// The [`Record::KeySum`] of the index's session.
    key_sum: u64,
    /// This process has had every input with this first run or a later one.
    pub sole_from: Run,
    /// The run after the last recovery, unless the station is recovering.
    pub sound_from: Option<Run>,
    /// The driver has proven that the clock has reached this run.
    pub sure_run: Option<Run>,
    runs_per_day: Run,
    season: u32,
    recent: VecDeque<Keyed>,
}

/// Numbers and keys bear on no entry, vote or outcome.
impl Hash for Intake {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl Hash for Request {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.ticket, self.field, self.screened.input.change).hash(state);
    }
}

impl Hash for Staged {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.first_run.hash(state);
        (self.changes.iter()).for_each(|it| (it.0, it.1, it.2).hash(state));
        self.answers.iter().for_each(|it| it.0.hash(state));
    }
}

impl Request {
    pub fn new(fleet: &Fleet, ticket: u64, mut screened: Screened) -> Result<Self, Refusal> {
        let input = &mut screened.input;
        let filled = || {
            let fields = fleet.fields().iter().enumerate();
            fields.filter(|(_, field)| field.kind != FieldKind::Memo)
        };
        let Some((index, field)) = filled().find(|(_, field)| field.name == input.field) else {
            let known: Vec<String> = filled().map(|(_, it)| format!("`{}`", it.name)).collect();
            return Err(Refusal::UnknownField {
                field: input.field.clone(),
                known: known.join(", "),
            });
        };
        if field.kind != input.change.kind() {
            let is_tally = field.kind == FieldKind::Tally;
            return Err(Refusal::WrongChange {
                field: field.name.clone(),
                takes: if is_tally { "add" } else { "set" },
            });
        }
        if let Change::Set(value) = &mut input.change {
            *value = field.to_stored(*value).ok_or_else(|| overflow(field))?;
        }
        Ok(Request {
            ticket,
            field: index,
            screened,
        })
    }
}

impl Intake {
    pub fn new(fleet: &Fleet, index: Index, salt: u64) -> Self {
        Intake {
            session: mix(salt, index.session.id),
            index,
            key_sum: 0,
            sole_from: Run::MAX,
            sound_from: None,
            sure_run: None,
            runs_per_day: runs_per_day(fleet),
            season: fleet.season(),
            recent: VecDeque::new(),
        }
    }

    /// Takes up the next epoch's period and season.
    pub fn adopt(&mut self, next: &Fleet) {
        (self.runs_per_day, self.season) = (runs_per_day(next), next.season());
    }

    /// Another disk may have taken inputs for runs up to `next_run`, so numbers begin afresh.
    pub fn resume(&mut self, next_run: Run) {
        self.session = mix(self.session, next_run);
        self.sole_from = next_run + 1;
    }

    /// Other hardware may have had inputs counted in the runs up to `last`.
    pub fn share_through(&mut self, last: Option<Run>) {
        self.sole_from = self.sole_from.max(count(last));
    }

    /// A failed write may have landed, so its numbers are never given again.
    pub fn abandon_session(&mut self) {
        self.session = mix(self.session, Run::MAX);
    }

    /// Answers each request as it will be answered if the write that is returned succeeds.
    pub fn stage(
        &mut self,
        requests: impl IntoIterator<Item = Request>,
        first_run: Run,
        head: &Head,
    ) -> (Staged, Write) {
        let (ledger, fields) = (&head.ledger, &head.fields);
        // A wrong clock must not make a day of it. One that has jumped leaves a station recovering.
        let is_proven = self.sound_from.is_some() || first_run <= count(self.sure_run);
        if is_proven && self.index.expire(first_run, self.runs_per_day) {
            // One sum covers a session's keys, so they must expire together.
            self.abandon_session();
        }
        let mut staged = Staged {
            first_run,
            key_sum: match self.index.session.id == self.session {
                true => self.key_sum,
                false => 0,
            },
            index: self.index.clone(),
            ..Staged::default()
        };
        let mut write = Write::from_iter(self.open_session(&mut staged.index.session));
        staged.index.session.sole_runs.end = first_run;
        let mut totals = ledger.totals();
        for request in requests {
            let (field, total) = (&fields[request.field], &mut totals[request.field]);
            let answer = self.repeat(&request.screened, &staged).unwrap_or_else(|| {
                self.check_use(&request, &staged, head)?;
                let after = changed(*total, Some(request.screened.input.change));
                if after < 0 && after < *total {
                    // It fitted once, and its input's client may be away for any time.
                    if request.screened.original.is_some() {
                        return Err(Refusal::AwaitsInput);
                    }
                    let (field, total) = (field.name.clone(), total.unsigned_abs());
                    return Err(Refusal::Underflow { field, total });
                } else if after > field.stored_max().into() {
                    return Err(overflow(field));
                }
                *total = after;
                let number = staged.take(&request, self.sound_from.is_none());
                Ok(Ack::new(
                    Receipt::new(first_run, number, self.sound_from),
                    false,
                ))
            });
            staged.answers.push((request.ticket, answer));
        }
        write.push(encode(Record::Index, &staged.index));
        let file = |keyed: &Keyed| encode(staged.index.record(keyed.key, 0), keyed);
        write.extend(staged.keyed.iter().map(file));
        if !staged.keyed.is_empty() {
            write.push(encode(Record::KeySum(self.session), &staged.key_sum));
        }
        write.extend((staged.corrections.iter()).map(|it| encode(correction(*it), &())));
        (staged, write)
    }

    /// Refuses a new input that no run should count.
    fn check_use(&self, request: &Request, staged: &Staged, head: &Head) -> Result<(), Refusal> {
        let ledger = &head.ledger;
        let (input, shut_out_from) = (&request.screened.input, request.screened.shut_out_from);
        let (season, lost) = (ledger.season(), request.screened.resent());
        let in_ledger = (
            ledger.last_given(request.field),
            ledger.notes.origins[request.field],
        );
        let last = staged.changes.iter().rfind(|it| it.0 == request.field);
        let (last_given, last_origin) = last.map_or(in_ledger, |it| (it.2, it.3));
        let is_season_over = season.number < self.season
            || (request.screened.new_season_from).is_some_and(|run| run <= staged.first_run);
        match input.change {
            _ if shut_out_from.is_some_and(|run| run <= staged.first_run) => Err(Refusal::ShutOut),
            _ if request.screened.is_field_unproven => Err(Refusal::UnprovenField),
            // Neither a disk that may be old nor a season that is over can tell whether it fits.
            Change::Subtract(_) if self.sound_from.is_none() || is_season_over => {
                Err(Refusal::Busy)
            }
            Change::Subtract(_) if lost.is_some_and(|it| Some(it.0.first_run) <= season.from) => {
                Err(Refusal::SeasonClosed)
            }
            Change::Set(_) | Change::Clear => match lost {
                Some(_) if self.sound_from.is_none() => Err(Refusal::Busy),
                Some(own) if !head.may_follow(own, (last_given, last_origin)) => {
                    Err(Refusal::Superseded)
                }
                _ => Ok(()),
            },
            Change::Add(_) | Change::Subtract(_) => Ok(()),
        }
    }

    /// Takes in `staged`, now that it is on the disk.
    pub fn confirm(&mut self, staged: &Staged) {
        (self.index, self.key_sum) = (staged.index.clone(), staged.key_sum);
        let excess = (self.recent.len() + staged.keyed.len()).saturating_sub(RECENT_KEYS);
        self.recent.drain(..excess);
        self.recent.extend(&staged.keyed);
    }

    /// Makes `session` the one that is due. Returns the record of any that this ends.
    fn open_session(&self, session: &mut Session) -> Option<(Record, Vec<u8>)> {
        if session.id == self.session {
            return None;
        }
        let ended = Some(session.clone()).filter(|ended| ended.taken > 0);
        *session = Session {
            id: self.session,
            taken: 0,
            sole_runs: self.sole_from..self.sole_from,
            previous: ended.as_ref().map(|it| it.id).or(session.previous),
        };
        ended.map(|ended| encode(Record::Session(ended.id), &ended))
    }

    /// The answer to an input whose key is on the disk.
    pub fn first_answer(&self, request: &Request) -> Option<Result<Ack, Refusal>> {
        let answer = self.repeat(&request.screened, &Staged::default());
        answer.filter(|it| *it != Err(Refusal::Unsettled))
    }

    /// The answer to an input that was taken before, or may have been.
    fn repeat(&self, screened: &Screened, staged: &Staged) -> Option<Result<Ack, Refusal>> {
        let input = &screened.input;
        let key = hash_name(input.key.as_ref()?);
        let unseen = (self.index.keys - screened.keys_seen) as usize;
        let Some(seen) = self.recent.len().checked_sub(unseen) else {
            return Some(Err(Refusal::Busy));
        };
        let mut newer = self.recent.range(seen..).chain(&staged.keyed);
        let newer = newer.find(|it| it.key == key);
        let first = newer.or(screened.earlier.as_ref());
        let is_other =
            |it: &Keyed| (it.field, it.change) != (hash_name(&input.field), input.change);
        if first.or(screened.latest.as_ref()).is_some_and(is_other) {
            return Some(Err(Refusal::KeyReused));
        }
        match first {
            Some(_) if screened.is_undecided && newer.is_none() => {
                Some(Err(match input.unanswered {
                    Some(_) if input.replaces.is_none() => Refusal::Unsettled,
                    _ => Refusal::Busy,
                }))
            }
            Some(first) => {
                let is_firsthand = first.number.session == self.session;
                let sound_from = self
                    .sound_from
                    .filter(|&run| is_firsthand && run <= first.first_run);
                let receipt = Receipt {
                    is_firsthand,
                    ..Receipt::new(first.first_run, first.number, sound_from)
                };
                Some(Ok(Ack::new(receipt, true)))
            }
            // A lost disk may have taken it, and entered it in a run that has started since. Or its
            // key may have expired.
            None => {
                let known_from = (self.sole_from.min(staged.first_run)).max(self.index.keys_from);
                // A resumed reading says 0, and only its receipt shows its place among the others.
                let may_be_old =
                    input.change.kind() == FieldKind::Reading && self.sound_from.is_none();
                let is_unsettled = |&run: &Run| run < known_from.max(may_be_old.into());
                (input.unanswered.filter(is_unsettled)).map(|_| Err(Refusal::Unsettled))
            }
        }
    }
}

impl Staged {
    /// The number of the last input that it takes.
    pub fn last_number(&self) -> Option<InputNumber> {
        let Session { id, taken, .. } = self.index.session;
        (!self.changes.is_empty()).then(|| InputNumber {
            session: id,
            serial: taken - 1,
        })
    }

    fn take(&mut self, request: &Request, after_restart: bool) -> InputNumber {
        let (input, session) = (&request.screened.input, &mut self.index.session);
        let number = InputNumber {
            session: session.id,
            serial: session.taken,
        };
        session.taken += 1;
        let now = Given {
            first_run: self.first_run,
            after_restart,
        };
        let is_reading = input.change.kind() == FieldKind::Reading;
        let key = hash_name(input.key.as_deref().unwrap_or(""));
        let fresh = (
            now,
            Origin {
                key,
                number: Some(number),
            },
        );
        let (given, origin) = request
            .screened
            .resent()
            .filter(|_| is_reading)
            .unwrap_or(fresh);
        (self.changes).push((
            request.field,
            input.change,
            given,
            is_reading.then_some(origin),
        ));
        if let Change::Subtract(_) = input.change {
            self.corrections.push(number);
        }
        if let Some(key) = input.key.as_deref().map(hash_name) {
            self.index.keys += 1;
            let keyed = Keyed {
                key,
                field: hash_name(&input.field),
                change: input.change,
                first_run: self.first_run,
                number,
            };
            self.key_sum = self.key_sum.wrapping_add(keyed.id());
            self.keyed.push(keyed);
        }
        number
    }
}

fn runs_per_day(fleet: &Fleet) -> Run {
    DAY_NS.div_ceil(fleet.timing().period_ns)
}

fn overflow(field: &Field) -> Refusal {
    Refusal::Overflow {
        field: field.name.clone(),
        max: field.max(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KEYS_KEPT;

    fn sure_of(run: Run) -> Intake {
        Intake {
            index: Index::default(),
            session: 0,
            key_sum: 0,
            sole_from: 0,
            sound_from: None,
            sure_run: Some(run),
            runs_per_day: 144,
            season: 0,
            recent: VecDeque::new(),
        }
    }

    #[test]
    fn no_key_expires_on_a_clock_that_is_not_proven() {
        let keys_from = [3, 900].map(|sure_run| {
            let mut intake = sure_of(sure_run);
            intake.index.keys = KEYS_KEPT;
            intake.stage([], 901, &Head::default()).0.index.keys_from
        });
        assert_eq!(keys_from, [0, 1]);
    }

    /// Otherwise a log that has dropped a session's oldest keys would pass for one that was lost.
    #[test]
    fn no_session_s_key_sum_spans_two_generations_of_keys() {
        let sums = [KEYS_KEPT - 1, KEYS_KEPT].map(|keys| {
            let mut intake = sure_of(900);
            (intake.index.keys, intake.key_sum) = (keys, 7);
            (intake.index.session.id, intake.session) = (1, 1);
            let staged = intake.stage([], 901, &Head::default()).0;
            (staged.index.session.id == 1, staged.key_sum)
        });
        assert_eq!(sums, [(true, 7), (false, 0)]);
    }
}
