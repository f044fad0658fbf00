//! Takes each input once, wherever and whenever it is sent again.

use alloc::string::String;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use super::keeper::Keeper;
use super::key::Key;
use super::receipt::digest_of_number;
use super::records::{Given, KEYS_KEPT, Logged, MOST_INPUTS, Session, State};
use super::{Log, Stamp};
use crate::snapshot::count;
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
    /// The first run of a committed epoch that begins a season.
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
    /// Whether its answer needs no clock.
    pub fn is_repeat(&self) -> bool {
        self.repeat.is_some()
    }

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

    /// Has a correction refused, and a greater total wait, unless a run before `run` can count it.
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

    /// Whether its receipt, if it has one, can be that of its key and of this `change` to its field.
    pub(crate) fn suits_receipt(&self, change: Change) -> bool {
        self.receipt.as_ref().is_none_or(|it| {
            it.suits_body(&self.field, change) && self.key.iter().all(|key| it.suits_key(key))
        })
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
        // If the loss is dated, the watermark tells whether a row may have any sending.
        let follows_loss = is_replaced || input.replaces.and(input.unanswered).is_some();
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
            State::Held | State::Counted { .. } => Ok(Ack::new(self.receipt(known, receipt), true)),
            // Its sender may be dating it by that sending, which need not have been the first.
            State::Dropped { .. } if known.key_since.is_some() && input.key.is_some() => {
                Err(Refusal::Unsettled)
            }
            State::Dropped { is_void, .. } if is_void || follows_loss => return None,
            State::Dropped { .. } if !self.log.is_within_watermark(known.first_sent()) => {
                return None;
            }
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
        let runs_per_day = DAY_NS.div_ceil(self.fleet.timing().period_ns);
        // A wrong clock must not make a day of it. One that has jumped leaves a station claiming.
        let is_proven = self.standing.term().is_some() || next_run <= count(sure_run);
        let day_ago = next_run.saturating_sub(runs_per_day + 1);
        (self.log.forgotten).take_if(|it| is_proven && it.noticed < day_ago);
        let (len, mut answers) = (self.log.len, Vec::new());
        let is_full = |log: &Log| crate::basics::IS_SMALL && log.len - log.kept_from >= MOST_INPUTS;
        for (ticket, screened) in requests {
            let total = match screened.input.change {
                Change::Total { season, total } => {
                    Some((screened.input.field.clone(), (season, total)))
                }
                _ => None,
            };
            let known = match (screened.dropped, &screened.input.key) {
                (Some(place), _) => (self.log.get(place, edit)?)
                    .filter(Logged::is_listed)
                    .map(|it| (place, it)),
                (None, Some(key)) => self.log.find_key(key, edit)?,
                (None, None) => None,
            };
            let revision = screened.input.revision;
            let answer = match known.as_ref().map(|it| &it.1) {
                Some(known)
                    if let Some(repeat) = self.repeat(&screened.input, known, Some(next_run)) =>
                {
                    repeat
                }
                None if screened.dropped.is_some() => Err(Refusal::Unsettled),
                _ if is_full(&self.log) => Err(Refusal::Busy),
                known => self.take_or_refuse(&screened, known, next_run, edit)?,
            };
            if let Some((place, _)) = known.filter(|it| it.1.is_listed() && answer.is_ok()) {
                self.log.settle(place, edit)?;
            }
            if let Some((field, total)) = total.filter(|_| answer.is_ok()) {
                self.log.settle_totals(&field, total, revision, edit)?;
            }
            answers.push((ticket, answer));
        }
        if core::mem::take(&mut self.has_failed) {
            self.log.count_dropped(edit)?;
        }
        if is_proven {
            // Faster than keys arrive, and never so many that a write is slow.
            let most = 2 * (self.log.len - len + u64::from(is_full(&self.log)));
            // A few old keys must not keep a small log full.
            let kept = if is_full(&self.log) { 0 } else { KEYS_KEPT };
            (self.log).expire((day_ago, kept), most, edit)?;
        }
        if let Some(term) = self.standing.granted_term() {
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

    /// Answers an input that the log does not hold, though it may have `dropped` an earlier attempt.
    fn take_or_refuse(
        &mut self,
        screened: &Screened,
        dropped: Option<&Logged>,
        run: Run,
        edit: &mut Edit,
    ) -> Result<Result<Ack, Refusal>, StoreError> {
        let input = &screened.input;
        if let Some(refusal) = self.log.earlier_refusal(input, edit)? {
            return Ok(Err(refusal));
        }
        let season = self.fleet.season();
        let is_of_one_season = match input.change {
            Change::Total { season: own, .. } => own == season,
            change => matches!(change, Change::Subtract(_)),
        };
        let mut ahead = None;
        if season > self.log.season && is_of_one_season {
            ahead = self.log.carried_into(season, run, edit)?.map(|it| it.0);
        }
        let answer = match input.resolve(&self.log.fields) {
            Ok((field, Change::Total { season, total })) => {
                (self.check_total(screened, (field, ahead.as_deref()), (season, total), run)).map(
                    |()| {
                        self.take_total(
                            (field, ahead.as_deref()),
                            input.revision,
                            (season, total),
                            run,
                            edit,
                        )
                    },
                )
            }
            Ok(resolved) => self.take(screened, resolved, (dropped, ahead.as_deref()), run, edit),
            Err(refusal) => Err(refusal),
        };
        Ok(answer.inspect_err(|it| self.log.note_refusal(input, it, edit)))
    }

    /// Appends an addition, a correction or a reading. If a new season has yet to commit, the log is
    /// expected to enter it as `ahead`.
    fn take(
        &mut self,
        screened: &Screened,
        (field, change): (usize, Change),
        (dropped, ahead): (Option<&Logged>, Option<&Log>),
        run: Run,
        edit: &mut Edit,
    ) -> Result<Ack, Refusal> {
        let (input, epoch) = (&screened.input, self.fleet.epoch());
        let now = Stamp { epoch, run };
        let key_since = input.key_since(now);
        let given = dropped.map(|it| it.given).into_iter().chain(input.given());
        let given = given.min_by_key(|it| it.run);
        let repeated = dropped.filter(|it| !it.is_void() && input.replaces.is_none());
        let sinces = input
            .since(now)
            .into_iter()
            .chain(repeated.map(Logged::first_sent));
        let sure_since = sinces.reduce(Stamp::meet);
        let leap = input
            .leap()
            .filter(|&it| repeated.is_none() && self.log.believes(it));
        let since = sure_since.map(|it| it.not_before(leap.min(Some(run))));
        let earliest = sure_since.unwrap_or(now).run.min(self.sure_next_run);
        let number = InputNumber {
            session: self.log.session.id,
            serial: self.log.session.taken,
        };
        let waited_since = input.dated(run).filter(|&it| it < run);
        let mut logged = Logged {
            number,
            key: (input.key.clone().map(Key::Text))
                .or(dropped.map(|it| it.key.clone()))
                .unwrap_or(Key::None),
            field: input.field.clone(),
            change,
            since: since.unwrap_or(now),
            given: given.unwrap_or(Given {
                run: waited_since.unwrap_or(run),
                number: waited_since.is_none().then_some(number),
            }),
            told: run,
            due: run,
            state: State::Held,
            earliest: Some(earliest).filter(|&it| it < since.unwrap_or(now).run),
            season: Some(ahead.unwrap_or(&self.log).season),
            revision: 0,
            key_since: key_since.filter(|_| self.standing.term().is_none()),
        };
        let is_in_doubt = |lost| match since {
            Some(since) => self.log.is_within_watermark(since),
            None => screened.dropped.is_none() && self.has_changed_hands(lost, dropped),
        };
        // Its client was told that it is lost, and now nobody can tell. Someone has to see to that.
        if input.replaces.is_some_and(is_in_doubt) {
            if dropped.is_none() {
                self.log.append_listed(logged, edit);
            }
            return Err(Refusal::Unsettled);
        }
        if let Some(sinces) = since.zip(sure_since) {
            self.check_earlier_sendings(input, sinces, now)?;
        }
        // Hardware of an earlier epoch may still be counted. It would take the lost input's receipt for
        // the only sending, and no row of its epoch would have this log drop the replacement.
        let may_be_spare = self.standing.term().is_none() && self.log.row.epoch < epoch;
        if may_be_spare && input.replaces.is_some() {
            return Err(Refusal::Busy);
        }
        // Another process may go on from that date, and no row of this epoch would cover it.
        if input
            .date
            .as_ref()
            .is_some_and(|it| it.since().epoch > epoch)
        {
            return Err(Refusal::Busy);
        }
        if given.is_none() && input.date.is_none() && self.may_be_overtaken(since, field, change) {
            return Err(Refusal::Unsettled);
        }
        let first_season = dropped.and_then(|it| it.season);
        if matches!(change, Change::Subtract(_))
            && first_season.is_some_and(|it| it < self.log.season)
        {
            return Err(Refusal::SeasonClosed);
        }
        self.check_use(screened, (field, given), ahead, run)?;
        if key_since.is_some_and(|it| self.log.may_have_forgotten(it, field, change)) {
            return Err(Refusal::Undated);
        }
        let is_season_over = self.log.season < self.fleet.season();
        let (total, log) = (self.log.totals[field], &mut self.log);
        let was_unanswered = (input.receipt.as_ref()).is_some_and(|it| it.number.is_none());
        let due = run.max(count(log.row.run));
        match change.apply(total.into(), log.season) {
            // The new season's first commit tells whether the inputs that it corrects have gone on.
            _ if let Some(ahead) = ahead => {
                log.set_total(due, field, total);
                log.last_pending_season = log.last_pending_season.max(ahead.season);
            }
            // It fitted once, and its input's client may be away for any time.
            ..0 if dropped.is_some() || given.is_some() && !was_unanswered => {
                return Err(Refusal::AwaitsInput);
            }
            ..0 => {
                let (field, total) = (input.field.clone(), total.into());
                return Err(Refusal::Underflow { field, total });
            }
            after if after > log.fields[field].stored_max().into() => {
                return Err(match is_season_over {
                    true => Refusal::Busy,
                    false => overflow(&log.fields[field]),
                });
            }
            after => {
                log.set_total(due, field, after as u32);
                log.note_change(field, total, change, number);
            }
        }
        (logged.told, logged.due) = (log.last_due, log.last_due);
        // Numbers order the inputs of one session.
        let last = log.readings[field].and_then(|it| it.number);
        let last =
            last.filter(|it| it.session != number.session && !matches!(change, Change::Add(_)));
        let seen = Vec::from_iter(last.map(digest_of_number));
        if change.kind() == FieldKind::Reading {
            // A reading is held against others by its earliest run, and they against it by its latest.
            let told = input.receipt.as_ref().filter(|it| it.number.is_some());
            let run = told
                .map_or(0, |it| it.first_run.min(run))
                .max(logged.given.run);
            log.readings[field] = Some(Given {
                run,
                ..logged.given
            });
        }
        if logged.earliest.is_some() {
            self.unproven_from.get_or_insert(log.len);
        }
        log.append(&logged, edit);
        let wrong_date = (input.last_leap().max(dropped.map(|it| it.told))).filter(|&it| it > run);
        log.early_until = log.early_until.max(wrong_date.unwrap_or(0));
        self.needs_next_salt |= since.is_some() || input.replaces.or(wrong_date).is_some();
        let mut receipt = Receipt {
            number: Some(number),
            is_firsthand: since.is_none(),
            ..Receipt::default()
        };
        receipt.clues.seen = seen;
        // No run of the old season is left to count it.
        let is_sure = since.is_none() && input.replaces.is_none() && logged.earliest.is_none();
        if is_sure && self.log.season < self.fleet.season() {
            receipt.clues.season = Some(self.fleet.season().into());
        }
        Ok(Ack::new(self.receipt(&logged, receipt), false))
    }

    /// Refuses a `total` that no run of its `season` can count, if `run` is the next, or that would hide an
    /// addition or undo a correction.
    fn check_total(
        &self,
        screened: &Screened,
        (field, ahead): (usize, Option<&Log>),
        (season, total): (u32, u32),
        run: Run,
    ) -> Result<(), Refusal> {
        let (log, open_season) = (&self.log, self.fleet.season().max(self.log.season));
        let has_come = |from: Option<Run>| from.is_some_and(|it| it <= run);
        let revision = screened.input.revision;
        let is_held = log.season == season && total <= log.totals[field];
        if has_come(screened.shut_out_from) {
            Err(Refusal::ShutOut)
        } else if screened.is_field_unproven {
            Err(Refusal::UnprovenField)
        } else if total > log.fields[field].stored_max() {
            Err(overflow(&log.fields[field]))
        } else if season < log.season {
            Err(log.refuse_total(season, field))
        // Only a new season's first commit tells what the old one has counted.
        } else if season != open_season || has_come(screened.new_season_from) && !is_held {
            Err(Refusal::AwaitsSeason(open_season))
        // It also tells which additions have gone on.
        } else if season > log.season {
            let is_empty = revision == 0 && ahead.is_some_and(|it| it.revisions.0[field] == 0);
            is_empty
                .then_some(())
                .ok_or(Refusal::AwaitsSeason(open_season))
        } else if revision == log.revisions.0[field] {
            Ok(())
        } else if self.standing.term().is_none() {
            Err(Refusal::Busy)
        } else {
            Err(log.refuse_revision(field))
        }
    }

    /// Appends a total, unless it is only a repeat.
    fn take_total(
        &mut self,
        (field, ahead): (usize, Option<&Log>),
        revision: u32,
        (season, total): (u32, u32),
        run: Run,
        edit: &mut Edit,
    ) -> Ack {
        let (epoch, log) = (self.fleet.epoch(), &mut self.log);
        let (change, before) = (Change::Total { season, total }, log.totals[field]);
        let held = ahead.map_or(before, |it| it.totals[field]);
        // A lower one is a late repeat, unless it allows for a correction that went with another log.
        if total == held || total < held && log.gaps.is_empty() {
            return Ack::new(Receipt::unanswered(run), true);
        }
        let tally = change.apply(before.into(), log.season) as u32;
        log.set_total(run.max(count(log.row.run)), field, tally);
        log.last_pending_season = log.last_pending_season.max(season);
        let number = InputNumber {
            session: log.session.id,
            serial: log.session.taken,
        };
        let given = Given {
            run,
            number: Some(number),
        };
        log.readings[field] = Some(given);
        if season == log.season {
            log.note_change(field, before, change, number);
        }
        let logged = Logged {
            number,
            key: Key::None,
            field: log.fields[field].name.clone(),
            change,
            since: Stamp { epoch, run },
            given,
            told: log.last_due,
            due: log.last_due,
            state: State::Held,
            earliest: None,
            season: Some(log.season),
            revision,
            key_since: None,
        };
        log.append(&logged, edit);
        Ack::new(self.receipt(&logged, Receipt::default()), false)
    }

    /// Whether other hardware may have written the row after run `lost`. A client that does not date a loss
    /// vouches that no other client has its key, but that hardware's operator may have sent it again.
    fn has_changed_hands(&self, lost: Run, dropped: Option<&Logged>) -> bool {
        let mut gaps = self.log.gaps.iter().filter(|it| it.row.run > Some(lost));
        gaps.any(|gap| {
            gap.is_handover
                || gap.row.epoch < self.fleet.joined(self.id)
                || dropped.is_some_and(|it| it.since.epoch < gap.row.epoch)
        })
    }

    /// Refuses an `input` that was first sent at `since`, if a row may have it, or later hardware may. A
    /// claimant takes nothing that its recovery might drop.
    fn check_earlier_sendings(
        &self,
        input: &Input,
        (since, sure_since): (Stamp, Stamp),
        now: Stamp,
    ) -> Result<(), Refusal> {
        let last_epoch = input.resumed().and_then(|it| it.epoch).max(input.epoch);
        let is_past = sure_since.run < now.run || since.epoch < now.epoch && self.is_newcomer();
        if self.log.is_within_watermark(since) || last_epoch > Some(now.epoch) {
            Err(Refusal::Unsettled)
        } else if is_past && self.standing.term().is_none() {
            // Only a receipt with a number can gather marks meanwhile.
            Err(match input.resumed().and_then(|it| it.number) {
                Some(_) => Refusal::Unsettled,
                None => Refusal::Busy,
            })
        } else {
            Ok(())
        }
    }

    /// Whether a reading or a correction that was first sent at `since` may be out of its place.
    fn may_be_overtaken(&self, since: Option<Stamp>, field: usize, change: Change) -> bool {
        let overtaken_in = match change {
            Change::Add(_) | Change::Total { .. } => None,
            Change::Subtract(_) => {
                (self.log.readings[field].map(|it| it.run)).max(self.log.season_from)
            }
            Change::Set(_) | Change::Clear => self.log.readings[field].map(|it| it.run),
        };
        since.is_some_and(|it| Some(it.run) <= overtaken_in)
    }

    /// Whether a correction was first sent before its rover had committed a run of this season.
    fn is_of_closed_season(&self, input: &Input, given: Option<Given>, run: Run) -> bool {
        let log = &self.log;
        // An old image is sure only of an old run, though a later log has been counted in this season.
        let was_image = log
            .gaps
            .last()
            .is_some_and(|it| it.row.run >= log.season_from);
        let date = (input.date.as_ref()).filter(|_| input.first_date && was_image);
        let leap = (date.and_then(|it| it.leap())).filter(|&it| log.early_until < it && it <= run);
        let first_sent = given.map(|it| it.run).or(leap).or(input.dated(run));
        first_sent.is_some_and(|it| Some(it) <= log.season_from)
            || input.dated_in().is_some_and(|it| it < log.season)
    }

    /// Refuses an input that no run should count.
    fn check_use(
        &self,
        screened: &Screened,
        (field, given): (usize, Option<Given>),
        ahead: Option<&Log>,
        run: Run,
    ) -> Result<(), Refusal> {
        let (log, has_come) = (&self.log, |from: Option<Run>| {
            from.is_some_and(|it| it <= run)
        });
        let is_recovering = self.standing.term().is_none();
        let (input, is_season_over) = (&screened.input, log.season < self.fleet.season());
        let first_sent = given.map(|it| it.run).or(input.dated(run));
        // An old image is sure only of a run before its gap.
        let leap = input.leap().filter(|&it| log.early_until < it && it <= run);
        let is_in_order = |last: Given| match given {
            Some(given) => given.follows(last) || input.has_seen(last),
            None if last.number.is_none() && leap > Some(last.run) => true,
            None => input.date.is_none() || first_sent > Some(last.run) || input.has_seen(last),
        };
        let is_last = log.readings[field].is_none_or(is_in_order);
        let is_from_before = input.dated_in().is_some_and(|it| it < self.fleet.season());
        // Only what goes on into the new season can be corrected now, and not from before that was known.
        let corrects_new_season = |amount| {
            let has_waited = input.dated_in().is_none() && first_sent.is_some_and(|it| it < run);
            !is_from_before && !has_waited && ahead.is_some_and(|it| amount <= it.totals[field])
        };
        match input.change {
            _ if has_come(screened.shut_out_from) => Err(Refusal::ShutOut),
            _ if screened.is_field_unproven => Err(Refusal::UnprovenField),
            Change::Subtract(_) if has_come(screened.new_season_from) => Err(Refusal::SeasonClosed),
            // A log that may be old cannot tell whether it fits. But nothing else ends an overflow.
            Change::Subtract(_) if self.is_overflowing && !is_from_before => Ok(()),
            Change::Subtract(amount) if !corrects_new_season(amount) && is_recovering => {
                Err(Refusal::Busy)
            }
            Change::Subtract(amount) if !corrects_new_season(amount) && is_season_over => {
                Err(Refusal::SeasonClosed)
            }
            Change::Subtract(_)
                if !is_season_over && self.is_of_closed_season(input, given, run) =>
            {
                Err(Refusal::SeasonClosed)
            }
            Change::Subtract(_) if !is_last => Err(Refusal::Overtaken),
            Change::Set(_) | Change::Clear
                if is_recovering && (given.is_some() || first_sent.is_some_and(|it| it < run)) =>
            {
                Err(Refusal::Busy)
            }
            Change::Set(_) | Change::Clear if !is_last => Err(Refusal::Superseded),
            _ => Ok(()),
        }
    }
}

impl Log {
    /// Gives the session's next `input` its place.
    fn append(&mut self, input: &Logged, edit: &mut Edit) {
        edit.set(Record::Input(self.len), input);
        if let Some(hash) = input.key.hash() {
            edit.set(Record::Key(hash), &self.len);
            self.keys += 1;
        }
        (self.len, self.session.taken) = (self.len + 1, self.session.taken + 1);
    }

    /// Lists an `input` that it does not take, as if its last commit had dropped the sending at its since.
    fn append_listed(&mut self, mut input: Logged, edit: &mut Edit) {
        let run = self.followed.max(self.dropped_in).unwrap_or(0);
        (input.told, input.due) = (input.since.run, input.since.run);
        input.state = State::Dropped {
            run,
            is_void: false,
            is_settled: false,
        };
        self.list(self.len, run);
        self.append(&input, edit);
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
            keeper.log.is_within_watermark(Stamp { epoch: 0, run: 1 })
        });
        assert_eq!(is_refused, [false, true]);
    }
}
