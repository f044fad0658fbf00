//! Takes each input once, wherever and whenever it is sent again.

use alloc::string::String;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use super::Stamp;
use super::follow::changed;
use super::keeper::{Keeper, Standing};
use super::records::{Given, KEYS_KEPT, Key, Logged, MOST_INPUTS, Session, State};
use crate::book::count;
use crate::storage::store::Edit;
use crate::{
    Ack, Change, Field, FieldKind, Input, InputNumber, Receipt, Record, Refusal, Run, StoreError,
};

const DAY_NS: u64 = 86_400 * 1_000_000_000;

/// Each with its request's ticket.
pub(crate) type Answers = Vec<(u64, Result<Ack, Refusal>)>;

/// An input whose key has been looked up in the store. [`Inquiry`](crate::Inquiry) makes it.
#[derive(Clone, Debug)]
pub struct Screened {
    pub(crate) input: Input,
    /// The answer, if it is a repeat. That needs no clock and no write.
    pub(crate) repeat: Option<Result<Ack, Refusal>>,
    /// The place of the dropped input that it sends again, whatever key that has.
    pub(crate) dropped: Option<u64>,
    /// The first run that the station is shut out of.
    pub(crate) shut_out_from: Option<Run>,
    /// The first run of a coming epoch that begins a season.
    pub(crate) new_season_from: Option<Run>,
    /// Whether only a clock that is not proven says that its field is there yet.
    pub(crate) is_field_unproven: bool,
}

impl Hash for Screened {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.input.field, self.input.change).hash(state);
    }
}

impl Screened {
    pub(crate) fn new(input: Input) -> Self {
        Screened {
            input,
            repeat: None,
            dropped: None,
            shut_out_from: None,
            new_season_from: None,
            is_field_unproven: false,
        }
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

impl Input {
    /// The place of its field, and its change as rows hold it.
    pub(crate) fn resolve(&self, fields: &[Field]) -> Result<(usize, Change), Refusal> {
        let filled = || (fields.iter().enumerate()).filter(|it| it.1.kind != FieldKind::Memo);
        let Some((place, field)) = filled().find(|(_, field)| field.name == self.field) else {
            let known: Vec<String> = filled().map(|(_, it)| format!("`{}`", it.name)).collect();
            return Err(Refusal::UnknownField {
                field: self.field.clone(),
                known: known.join(", "),
            });
        };
        match self.change {
            change if field.kind != change.kind() => Err(Refusal::WrongChange {
                field: field.name.clone(),
                takes: if field.kind == FieldKind::Tally {
                    "add"
                } else {
                    "set"
                },
            }),
            Change::Set(value) => match field.to_stored(value) {
                Some(stored) => Ok((place, Change::Set(stored))),
                None => Err(overflow(field)),
            },
            change => Ok((place, change)),
        }
    }

    /// When it was first sent, if that was before `now`. A run that is still ahead came from a wrong
    /// clock, and could have been any.
    fn since(&self, now: Stamp) -> Option<Stamp> {
        self.key.as_ref()?;
        let resumed = self.receipt.as_ref().filter(|_| self.replaces.is_none());
        let epoch = self.epoch.unwrap_or(0);
        let unanswered = self.unanswered.map(|run| Stamp { epoch, run });
        let since = resumed.map(Receipt::since).or(unanswered)?;
        Some(if since.run > now.run {
            Stamp::default()
        } else {
            since
        })
    }

    /// When it was first acknowledged, if its client says that it was.
    fn given(&self) -> Option<Given> {
        let receipt = self.receipt.as_ref().filter(|it| it.number.is_some());
        let runs = receipt
            .map(|it| it.since().run)
            .into_iter()
            .chain(self.replaces);
        let number = receipt.and_then(|it| it.number);
        runs.min().map(|run| Given { run, number })
    }
}

impl Keeper {
    /// The answer to `input`, if the log has the `known` one under its key and that is not replaced.
    pub fn repeat(
        &self,
        input: &Input,
        known: &Logged,
        next_run: Option<Run>,
    ) -> Option<Result<Ack, Refusal>> {
        let change = input.resolve(&self.log.fields).map(|it| it.1);
        let is_replaced = Some(known.told.min(known.due)) <= input.replaces;
        // A client that began after this one was taken may have sent its own elsewhere until now.
        let later = input.unanswered.filter(|&it| it > known.due);
        let receipt = Receipt {
            last_run: later.map(|it| next_run.unwrap_or(it)),
            ..Receipt::default()
        };
        Some(match known.state {
            _ if known.field != input.field || change != Ok(known.change) => {
                Err(Refusal::KeyReused)
            }
            // This log may be a backup from before the loss. Its next commit tells.
            State::Held if is_replaced && Some(known.due) > self.log.row.run => Err(Refusal::Busy),
            State::Held => Ok(Ack::new(self.receipt(known, receipt), true)),
            State::Dropped { is_void, .. } if is_void || is_replaced => return None,
            State::Dropped { .. } => Err(Refusal::Unsettled),
        })
    }

    /// Answers each request as it will be answered if the `edit` is saved. The driver has proven that
    /// the clock has reached `sure_run`.
    pub fn take_inputs(
        &mut self,
        requests: Vec<(u64, Screened)>,
        (next_run, sure_run): (Run, Option<Run>),
        edit: &mut Edit,
    ) -> Result<Answers, StoreError> {
        self.open_session(edit);
        self.log.session.sole_runs.end = next_run;
        let (len, mut answers) = (self.log.len, Vec::new());
        let is_full =
            |log: &super::Log| crate::basics::IS_SMALL && log.len - log.kept_from >= MOST_INPUTS;
        for (ticket, screened) in requests {
            let known = match (screened.dropped, &screened.input.key) {
                (Some(place), _) => (self.log.get(place, edit)?)
                    .filter(Logged::is_listed)
                    .map(|it| (place, it)),
                (None, Some(key)) => self.log.find_key(key, edit)?,
                (None, None) => None,
            };
            let answer = match known.as_ref().map(|it| &it.1) {
                Some(known)
                    if let Some(repeat) = self.repeat(&screened.input, known, Some(next_run)) =>
                {
                    repeat
                }
                None if screened.dropped.is_some() => Err(Refusal::Unsettled),
                _ if is_full(&self.log) => Err(Refusal::Busy),
                known => self.take(screened, known, next_run, edit),
            };
            if let Some((place, _)) = known.filter(|it| it.1.is_listed() && answer.is_ok()) {
                self.log.settle(place, edit)?;
            }
            answers.push((ticket, answer));
        }
        if core::mem::take(&mut self.has_failed) {
            self.log.count_dropped(edit)?;
        }
        // A wrong clock must not make a day of it. One that has jumped leaves a station claiming.
        if self.standing.term().is_some() || next_run <= count(sure_run) {
            let runs_per_day = DAY_NS.div_ceil(self.fleet.timing().period_ns);
            let before = next_run.saturating_sub(runs_per_day + 1);
            // Faster than keys arrive, and never so many that a write is slow.
            let most = 2 * (self.log.len - len + u64::from(is_full(&self.log)));
            (self.log).expire((before, KEYS_KEPT), most, edit)?;
        }
        if let Standing::Owner(term) = self.standing {
            self.log.owned = Some((term, self.log.len));
        }
        Ok(answers)
    }

    fn open_session(&mut self, edit: &mut Edit) {
        let ended = &self.log.session;
        if ended.id == self.session {
            return;
        }
        if ended.taken > 0 {
            edit.set(Record::Session(ended.id), ended);
        }
        self.log.session = Session {
            id: self.session,
            first: self.log.len,
            taken: 0,
            sole_runs: self.sole_from..self.sole_from,
            previous: (ended.taken > 0).then_some(ended.id).or(ended.previous),
        };
    }

    /// Appends an input that the log does not hold, though it may have `dropped` an earlier attempt.
    fn take(
        &mut self,
        screened: Screened,
        dropped: Option<&Logged>,
        run: Run,
        edit: &mut Edit,
    ) -> Result<Ack, Refusal> {
        let (input, epoch) = (&screened.input, self.fleet.epoch());
        let (field, change) = input.resolve(&self.log.fields)?;
        let (now, given) = (
            Stamp { epoch, run },
            dropped.map(|it| it.given).into_iter().chain(input.given()),
        );
        let (since, given) = (input.since(now), given.min_by_key(|it| it.run));
        if since.is_some_and(|since| self.is_unsettled(since, now, (field, change, given))) {
            return Err(Refusal::Unsettled);
        }
        // Hardware of an earlier epoch may still be counted. It would take the lost input's receipt for
        // the only sending, and no row of its epoch would have this log drop the replacement.
        let may_be_spare = self.standing.term().is_none() && self.log.row.epoch < epoch;
        if may_be_spare && input.replaces.is_some() {
            return Err(Refusal::Busy);
        }
        if let Some(lost) = input.replaces.filter(|_| dropped.is_none()) {
            self.check_replacement(lost)?;
        }
        self.check_use(&screened, (field, given), run)?;
        let (total, log) = (self.log.totals[field], &mut self.log);
        let was_unanswered = (input.receipt.as_ref()).is_some_and(|it| it.number.is_none());
        match changed(total, change) {
            // It fitted once, and its input's client may be away for any time.
            ..0 if dropped.is_some() || given.is_some() && !was_unanswered => {
                return Err(Refusal::AwaitsInput);
            }
            ..0 => {
                let (field, total) = (input.field.clone(), total.into());
                return Err(Refusal::Underflow { field, total });
            }
            after if after > log.fields[field].stored_max().into() => {
                return Err(overflow(&log.fields[field]));
            }
            after => log.set_total(run.max(count(log.row.run)), field, after as u32),
        }
        let number = InputNumber {
            session: log.session.id,
            serial: log.session.taken,
        };
        let logged = Logged {
            number,
            key: (screened.input.key.map(Key::Text))
                .or(dropped.map(|it| it.key.clone()))
                .unwrap_or(Key::None),
            field: screened.input.field,
            change,
            since: since.unwrap_or(now),
            given: given.unwrap_or(Given {
                run,
                number: Some(number),
            }),
            told: log.last_due,
            due: log.last_due,
            state: State::Held,
        };
        if change.kind() == FieldKind::Reading {
            log.readings[field] = Some(logged.given);
        }
        edit.set(Record::Input(log.len), &logged);
        if let Some(hash) = logged.key.hash() {
            edit.set(Record::Key(hash), &log.len);
            log.keys += 1;
        }
        (log.len, log.session.taken) = (log.len + 1, log.session.taken + 1);
        let receipt = Receipt {
            number: Some(number),
            is_firsthand: since.is_none(),
            ..Receipt::default()
        };
        Ok(Ack::new(self.receipt(&logged, receipt), false))
    }

    /// Whether a row may have an input that was first sent at `since`, or later hardware may. A claimant
    /// takes nothing that its recovery might drop. Nor is a reading or a correction taken that may be
    /// out of its place, until its client has asked.
    fn is_unsettled(
        &self,
        since: Stamp,
        now: Stamp,
        (field, change, given): (usize, Change, Option<Given>),
    ) -> bool {
        let is_past = since.run < now.run || since.epoch < now.epoch && self.is_newcomer();
        let overtaken_in = match change {
            Change::Add(_) => None,
            Change::Subtract(_) => self.log.season_from,
            Change::Set(_) | Change::Clear => self.log.readings[field].map(|it| it.run),
        };
        self.log.is_within_horizon(since)
            || since.epoch > now.epoch
            || is_past && self.standing.term().is_none()
            || given.is_none() && Some(since.run) <= overtaken_in
    }

    /// Refuses to replace an input of run `lost` that replaced hardware may have come back with since, and
    /// sent again. Only that hardware's log would know.
    fn check_replacement(&self, lost: Run) -> Result<(), Refusal> {
        let mut handovers = self.log.handovers.iter();
        let Some(first) = handovers.find(|it| it.left.run < Some(lost) && Some(lost) <= it.until)
        else {
            return Ok(());
        };
        // Nobody came back while the row passed from one new machine to the next.
        let until = handovers.fold(first.until, |until, it| match it.left.run == until {
            true => it.until,
            false => until,
        });
        match self.log.gaps.last() {
            _ if self.standing.term().is_none() => Err(Refusal::Busy),
            Some(gap) if gap.row.run > until => Err(Refusal::ChangedHands),
            _ => Ok(()),
        }
    }

    /// Refuses an input that no run should count.
    fn check_use(
        &self,
        screened: &Screened,
        (field, given): (usize, Option<Given>),
        run: Run,
    ) -> Result<(), Refusal> {
        let (log, has_come) = (&self.log, |from: Option<Run>| {
            from.is_some_and(|it| it <= run)
        });
        let is_recovering = self.standing.term().is_none();
        let is_season_over = log.season < self.fleet.season() || has_come(screened.new_season_from);
        match (screened.input.change, given) {
            _ if has_come(screened.shut_out_from) => Err(Refusal::ShutOut),
            _ if screened.is_field_unproven => Err(Refusal::UnprovenField),
            // Neither a log that may be old nor a season that is over can tell whether it fits.
            (Change::Subtract(_), _) if is_recovering || is_season_over => Err(Refusal::Busy),
            (Change::Subtract(_), Some(given)) if Some(given.run) <= log.season_from => {
                Err(Refusal::SeasonClosed)
            }
            (Change::Set(_) | Change::Clear, Some(_)) if is_recovering => Err(Refusal::Busy),
            (Change::Set(_) | Change::Clear, Some(given))
                if log.readings[field].is_some_and(|last| !given.follows(last)) =>
            {
                Err(Refusal::Superseded)
            }
            _ => Ok(()),
        }
    }
}

fn overflow(field: &Field) -> Refusal {
    Refusal::Overflow {
        field: field.name.clone(),
        max: field.max(),
    }
}

#[cfg(test)]
mod tests {
    use alloc::sync::Arc;

    use super::*;
    use crate::storage::log::Log;
    use crate::{Census, Class, Fleet, MemoryStore, Role};

    #[test]
    fn no_key_expires_on_a_clock_that_is_not_proven() {
        let roles = vec![Role::Rover; 3];
        let fleet = Fleet::new(Class::new(3, 1, 2, 2), 0, roles, Arc::new(Census)).unwrap();
        let is_refused = [3, 900].map(|sure_run| {
            let mut log = Log::default();
            log.adopt(fleet.fields());
            let mut keeper = Keeper::new(fleet.clone(), 0, log, 1, false);
            let store = MemoryStore::default();
            let mut edit = Edit::of(&store);
            let mut offer = |keeper: &mut Keeper, key: &str, next_run| {
                let requests = vec![(0, Screened::new(Input::add(1).key(key)))];
                (keeper.take_inputs(requests, (next_run, Some(sure_run)), &mut edit)).unwrap();
            };
            offer(&mut keeper, "first", 1);
            (keeper.log.row.run, keeper.log.len, keeper.log.keys) = (Some(1), KEYS_KEPT, KEYS_KEPT);
            offer(&mut keeper, "later", 901);
            keeper.log.is_within_horizon(Stamp { epoch: 0, run: 1 })
        });
        assert_eq!(is_refused, [false, true]);
    }
}
