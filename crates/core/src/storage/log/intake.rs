//! Takes each input once, wherever and whenever it is sent again.

use alloc::vec::Vec;

use super::input::overflow;
use super::keeper::Keeper;
use super::key::Key;
use super::receipt::digest_of_number;
use super::records::{Given, KEYS_KEPT, Logged, MOST_INPUTS, Session, State};
use super::{Log, Stamp};
use crate::snapshot::count;
use crate::storage::store::Edit;
use crate::{
    Ack, Change, FieldKind, Input, InputNumber, Receipt, Record, Refusal, Run, Screened, StoreError,
};

const DAY_NS: u64 = 86_400 * 1_000_000_000;

/// Each with its request's ticket.
pub(crate) type Answers = Vec<(u64, Result<Ack, Refusal>)>;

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
            State::Dropped { .. } if self.may_have_had_key(known) && input.key.is_some() => {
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
        let (input, epoch) = (&screened.input, self.fleet.epoch());
        if let Some(refusal) = (self.log).earlier_refusal(input, Stamp { epoch, run }, edit)? {
            return Ok(Err(refusal));
        }
        let season = self.fleet.season();
        let is_of_one_season = match input.change {
            Change::Total { season: own, .. } => own == season,
            change => matches!(change, Change::Subtract(_)),
        };
        let mut ahead = None;
        if season > self.log.season && is_of_one_season {
            ahead = self.log.carried_into(season, run, edit)?.map(|it| it.log);
        }
        let is_last_total = matches!(input.change, Change::Total { season: own, .. } if own == season)
            && self.log.as_last_total(input, edit)?.is_some();
        let answer = match input.resolve(&self.log.fields) {
            Ok(_) if is_last_total => Ok(Ack::new(Receipt::unanswered(run), true)),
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
            Ok(resolved) => {
                let hash = input.key_hash().filter(|_| !crate::basics::IS_SMALL);
                let lost = hash.map_or(Ok(None), |it| Log::lost_since(it, edit))?;
                self.take(
                    screened,
                    resolved,
                    (dropped, lost, ahead.as_deref()),
                    run,
                    edit,
                )
            }
            Err(refusal) => Err(refusal),
        };
        Ok(answer.inspect_err(|it| self.log.note_refusal(input, it, edit)))
    }

    /// Appends an addition, a correction or a reading. If a new season has yet to commit, the log is
    /// expected to enter it as `ahead`. Another log may have had its key from run `lost` on.
    fn take(
        &mut self,
        screened: &Screened,
        (field, change): (usize, Change),
        (dropped, lost, ahead): (Option<&Logged>, Option<Run>, Option<&Log>),
        run: Run,
        edit: &mut Edit,
    ) -> Result<Ack, Refusal> {
        let (input, epoch) = (&screened.input, self.fleet.epoch());
        let now = Stamp { epoch, run };
        // Its client may know nothing of that sending, whatever date it gives, unless it has asked for its fate.
        let lost = lost.filter(|_| input.replaces.is_none() && input.given().is_none());
        // A reading that is dated as early is held against the later ones.
        let own_run = input.since(now).map(|it| it.run).or(input.dated(run));
        let lost =
            lost.filter(|&it| change.amount().is_some() || own_run.is_none_or(|own| own > it));
        let key_since = match lost.is_some() && input.since(now).is_none() {
            true => Some(Stamp::default()),
            false => input.key_since(now),
        };
        let given = dropped.map(|it| it.given).into_iter().chain(input.given());
        // A correction is as old as the list says, if its own date is later.
        let is_correction = matches!(change, Change::Subtract(_));
        let listed_run =
            lost.filter(|&it| is_correction && input.dated(run).is_none_or(|own| own > it));
        let given = given.chain(listed_run.map(|run| Given { run, number: None }));
        let given = given.min_by_key(|it| it.run);
        let repeated = dropped.filter(|it| !it.is_void() && input.replaces.is_none());
        let sinces = input
            .since(now)
            .into_iter()
            .chain(repeated.map(Logged::first_sent));
        let listed = lost.map(|run| Stamp { epoch: 0, run });
        let mut sure_since = (sinces.reduce(Stamp::meet)).map(|it| it.meet(listed.unwrap_or(it)));
        // A correction needs its date for more than that.
        let is_unheard_of = dropped.is_none() && lost.is_none() && given.is_none();
        if is_unheard_of && input.replaces.is_none() && matches!(change, Change::Add(_)) {
            sure_since = sure_since.map(|it| self.log.since_by_list(it));
        }
        let leap = input
            .leap()
            .filter(|&it| repeated.is_none() && lost.is_none() && self.log.believes(it));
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
            corrected: Some(self.log.totals[field]).filter(|_| {
                let last_total = self.log.readings[field].map(|it| it.run);
                matches!(change, Change::Subtract(_))
                    && last_total > self.log.row.run
                    && ahead.is_none()
            }),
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
        let is_closed = matches!(change, Change::Subtract(_))
            && first_season.is_some_and(|it| it < self.log.season);
        // To a log that is empty or old, a season may only seem new. It judges no correction before it has recovered.
        let new_season = ahead.filter(|_| self.log.loss.is_none());
        let usable = match is_closed {
            true => Err(Refusal::SeasonClosed),
            false => self.check_use(screened, (field, given), (dropped, new_season), run),
        };
        // A correction that a row may have must not be told that it comes too late.
        let is_verdict = matches!(
            usable,
            Ok(()) | Err(Refusal::SeasonClosed | Refusal::Overtaken)
        );
        if let Some(since) = key_since.filter(|_| is_verdict) {
            self.check_undated((since, lost), field, change)?;
        }
        usable?;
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
            let latest = told.map(|it| it.first_run).max(input.last_leap());
            let run = latest.map_or(0, |it| it.min(run)).max(logged.given.run);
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
}

impl Log {
    /// Gives the session's next `input` its place.
    pub(super) fn append(&mut self, input: &Logged, edit: &mut Edit) {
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
