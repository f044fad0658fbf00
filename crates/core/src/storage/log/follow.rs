//! All of recovery: after a commit, the log either has its row or it has a gap.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::cmp::Ordering;
use core::ops::Range;

use super::closed::ClosedSeason;
use super::key::Key;
use super::records::{Given, Logged, State};
use super::{Gap, Log, Stamp};
use crate::algorithms::Values;
use crate::snapshot::claim::Salt;
use crate::snapshot::count;
use crate::snapshot::entry::clear;
use crate::snapshot::handovers::Handover;
use crate::snapshot::rows::Row;
use crate::storage::store::Edit;
use crate::{Change, Field, FieldKind, MAX_FIELDS, Record, Run, Store, StoreError};

/// The log keeps so many gaps, handovers, and sixteen times as many last rows. Losing one costs an `unknown`.
const MOST_GAPS: usize = 64;

/// What a committed run says of one rover.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Sight {
    pub run: Run,
    pub row: Row,
    /// Whether the row says what its tallies are made of. A short one does not, nor one of an earlier release.
    pub has_makeup: bool,
    /// No run that it builds on had members after this one.
    pub after: Option<Run>,
    /// The salt of a claim that the run grants and does not count.
    pub claim: Option<Salt>,
    pub season: u32,
    pub season_from: Option<Run>,
    pub handovers: Vec<Handover>,
}

/// What following a row has done.
#[derive(Default)]
pub(crate) struct Followed {
    pub gap: Option<Gap>,
    pub dropped: u64,
    pub void: u64,
}

/// A log as it would go on into a later season.
pub(super) struct Trial {
    pub log: Box<Log>,
    /// Whether it has dropped totals or corrections of a season that is over.
    pub has_dropped: bool,
    /// Whether any input to a tally goes on.
    pub has_pending_tally: bool,
    /// Whether the season's first commit will find the same, whichever run that season began with.
    pub is_sure: bool,
}

/// What becomes of a pending input.
enum Verdict {
    Counted,
    Kept,
    Dropped {
        is_void: bool,
    },
    /// Of these, only the greatest is listed.
    DroppedTotal,
}

impl Sight {
    /// The row's values, as this season has them.
    pub(super) fn base(&self, log: &Log) -> Values {
        let mut values = self.row.values;
        clear(&mut values, &log.fields, FieldKind::Memo);
        if self.row.name.run < self.season_from {
            clear(&mut values, &log.fields, FieldKind::Tally);
        }
        values
    }

    /// The run from which on an input that the row has was counted in the row's own season.
    fn named_from(&self) -> Run {
        match self.row.name.run < self.season_from {
            true if self.season > 1 => self.row.name.run.unwrap_or(0),
            true => 0,
            false => self.season_from.unwrap_or(0),
        }
    }
}

impl Log {
    /// Whether its gaps alone have raised the watermark.
    pub(super) fn has_lost_no_key(&self) -> bool {
        let by_gaps = self.gaps.last().and_then(|it| it.row.run) == self.watermark.map(|it| it.run);
        by_gaps && self.kept_from == 0 && self.gaps.len() < MOST_GAPS
    }

    /// Whether it has the row in `sight`. Two copies of one process's memory sign alike, so the values
    /// are compared where they are known.
    pub(crate) fn has_row(&self, sight: &Sight) -> bool {
        let (name, mut values) = (sight.row.name, sight.row.values);
        clear(&mut values, &self.fields, FieldKind::Memo);
        let is_last = name.run.is_some() && name.run == self.entered;
        self.has(name) && (!is_last || values == self.entry)
    }

    /// Goes on from the row in `sight`. None if the row and the pending inputs do not fit a field
    /// together, which leaves the log and the `edit` unfit for use.
    pub(crate) fn follow(
        &mut self,
        sight: &Sight,
        edit: &mut Edit,
    ) -> Result<Option<Followed>, StoreError> {
        let (name, mut followed) = (sight.row.name, Followed::default());
        let is_own = self.has_row(sight);
        // If an entry for a later season has written the row, the log's season ended with its own row.
        let entered_for = match self.carried.season_of(name.run) {
            _ if name.run >= sight.season_from => Some((sight.season, sight.season_from)),
            since_over => since_over.map(|(season, from)| (season, Some(from))),
        };
        let closing = (entered_for.filter(|it| is_own && it.0 > self.season))
            .map(|(season, from)| self.own_sight(sight.run, season, from));
        for sight in closing.iter().chain([sight]) {
            if !self.take_row(sight, is_own, &mut followed, edit)? {
                return Ok(None);
            }
            if closing.is_some() {
                self.entered_in_season = name.run;
            }
        }
        self.carried.arrive_in(self.season);
        for mut handover in sight.handovers.iter().copied() {
            handover.until = handover.until.or(name.run);
            self.handovers.retain(|it| it.epoch != handover.epoch);
            self.handovers.push(handover);
        }
        self.last_rows.dedup();
        keep_last(&mut self.handovers, MOST_GAPS);
        keep_last(&mut self.gaps, MOST_GAPS);
        keep_last(&mut self.last_rows, 16 * MOST_GAPS);
        // No later snapshot builds on an entry that this one has passed over.
        self.stints.retain(|it| it.last > sight.run);
        self.entered.take_if(|run| *run <= sight.run);
        (self.followed, self.loss) = (Some(sight.run), None);
        self.is_new &= name.run.is_none();
        Ok(Some(followed))
    }

    /// What the commit of `run` would say in `season`, if the row is still the log's own.
    fn own_sight(&self, run: Run, season: u32, season_from: Option<Run>) -> Sight {
        let row = Row {
            name: self.row,
            values: self.base,
            ..Row::default()
        };
        Sight {
            run,
            row,
            has_makeup: true,
            after: self.row.run,
            claim: None,
            season,
            season_from,
            handovers: Vec::new(),
        }
    }

    /// Its values in `run`.
    pub(super) fn values_in(&self, run: Run) -> Values {
        match self.last_due > run {
            true => self.earlier_totals,
            false => self.totals,
        }
    }

    /// The log as `run` would find it in a later `season` than its own, if its row is the last of that. None
    /// if the pending inputs would not fit.
    pub(super) fn carried_into(
        &self,
        season: u32,
        run: Run,
        edit: &Edit,
    ) -> Result<Option<Trial>, StoreError> {
        let (mut log, mut trial) = (Box::new(self.clone()), Edit::of(edit));
        let sight = self.own_sight(run.saturating_sub(1), season, Some(run));
        let mut followed = Followed::default();
        if !log.take_row(&sight, true, &mut followed, &mut trial)? {
            return Ok(None);
        }
        let (mut is_sure, mut has_late_addition) = (true, false);
        for place in self.first_pending(edit)?..self.len {
            let Some(input) = self.get(place, edit)?.filter(|it| it.state == State::Held) else {
                continue;
            };
            match input.change {
                Change::Add(_) => has_late_addition |= input.given.run > count(self.followed),
                // Receipts may say that this start holds it.
                _ if input.own_season() >= Some(season) => {
                    is_sure &= !log.get(place, &trial)?.is_some_and(|it| it.is_dropped())
                }
                // An addition covers it only if the new season had not begun by then.
                Change::Subtract(_) => is_sure &= !has_late_addition,
                Change::Total { .. } | Change::Set(_) | Change::Clear => {}
            }
        }
        Ok(Some(Trial {
            has_dropped: followed.dropped > 0,
            has_pending_tally: log.has_pending_tally(&trial)?,
            log,
            is_sure,
        }))
    }

    /// Whether an input to a tally is pending.
    pub(super) fn has_pending_tally(&self, store: &dyn Store) -> Result<bool, StoreError> {
        self.has_pending(store, |it| it.change.kind() == FieldKind::Tally)
    }

    /// Whether a pending input `is_meant`.
    pub(super) fn has_pending(
        &self,
        store: &dyn Store,
        is_meant: impl Fn(&Logged) -> bool,
    ) -> Result<bool, StoreError> {
        if Some(self.last_due) <= self.row.run {
            return Ok(false);
        }
        for place in self.first_pending(store)?..self.len {
            let is_pending = |it: &Logged| it.state == State::Held && Some(it.due) > self.row.run;
            if (self.get(place, store)?).is_some_and(|it| is_pending(&it) && is_meant(&it)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether it has entered such an input before `run`, and has seen no commit since.
    pub(super) fn is_in_doubt_before(&self, run: Run) -> bool {
        let earlier = self.stints.iter().rfind(|it| it.first < run);
        earlier.map(|it| it.last.min(run - 1)) > self.carried.unchanged_through
    }

    /// Returns whether the row and the pending inputs fit their fields.
    fn take_row(
        &mut self,
        sight: &Sight,
        is_own: bool,
        followed: &mut Followed,
        edit: &mut Edit,
    ) -> Result<bool, StoreError> {
        let (name, is_new_season) = (sight.row.name, sight.season > self.season);
        let old_tallies = self.base;
        let may_pass_input = self.last_pending_season > sight.season && name.run > self.row.run;
        let needs_replay = !is_own || is_new_season || may_pass_input;
        let first = needs_replay.then(|| self.first_pending(edit)).transpose()?;
        let (run, values) = match name.run > self.row.run {
            true => (name.run, sight.row.values),
            false => (self.row.run, self.base),
        };
        if let Some(first) = first.filter(|_| is_own) {
            self.trim_sums(first, (run, values), edit)?;
        }
        if is_new_season {
            let is_of_season = sight.season == self.season + 1
                || is_own && run <= self.row.run.max(self.entered_in_season);
            let last_row = match run < sight.season_from && is_of_season {
                true => Some((run, values)),
                // An entry for a later season counts only if the log has the last row of its own.
                false => is_own.then_some((self.row.run, self.base)),
            };
            let season = self.season;
            self.closed = last_row.map(|(run, values)| ClosedSeason {
                season,
                run,
                values,
            });
            self.forgotten = None;
        }
        if !is_own || is_new_season {
            let makeup = match is_own || name.run < sight.season_from {
                true => 0,
                false if sight.has_makeup => sight.row.makeup,
                false => self.traced_makeup_word(name, sight.season),
            };
            self.take_makeups(name, makeup);
        }
        if !is_own {
            followed.gap = Some(self.open_gap(sight));
        } else if name.run > self.row.run {
            self.member = Stamp::of(name);
        }
        if name.run > self.row.run {
            (self.row, self.base) = (name, sight.base(self));
        }
        if is_new_season {
            if self.row.run < sight.season_from {
                clear(&mut self.base, &self.fields, FieldKind::Tally);
            }
            self.season = sight.season;
            self.season_from = Some(sight.run).filter(|_| is_own).or(sight.season_from);
        }
        let Some(first) = first else {
            return Ok(true);
        };
        self.last_rows.extend(self.row.run);
        let closed = (sight.season_from.filter(|_| is_new_season)).zip(Some(old_tallies));
        self.replay(first, (sight.run, followed.gap, closed), followed, edit)
    }

    /// An input with no key may stand for those of several entries, of which the log's own row, with this
    /// run and these values, has some. Only what the totals have beyond the row is pending.
    fn trim_sums(
        &self,
        first: u64,
        (run, values): (Option<Run>, Values),
        edit: &mut Edit,
    ) -> Result<(), StoreError> {
        let mut excess: [i64; MAX_FIELDS] =
            core::array::from_fn(|at| i64::from(values[at]) - i64::from(self.totals[at]));
        let is_pending = |it: &Logged| it.state == State::Held && Some(it.due) > run;
        for is_trimming in [false, true] {
            for place in first..self.len {
                let input = self.get(place, edit)?.filter(is_pending);
                let field = input.as_ref().and_then(|it| self.place_of(&it.field));
                let Some((mut input, field)) = input.zip(field) else {
                    continue;
                };
                if !is_trimming {
                    excess[field] += input.change.amount().unwrap_or(0);
                } else if let (Key::None, Change::Add(amount)) = (&input.key, &mut input.change)
                    && excess[field] > 0
                {
                    let counted = excess[field].min((*amount).into());
                    (*amount, excess[field]) = (*amount - counted as u32, excess[field] - counted);
                    edit.set(Record::Input(place), &input);
                }
            }
        }
        Ok(())
    }

    fn open_gap(&mut self, sight: &Sight) -> Gap {
        let (row, handovers) = (sight.row.name, sight.handovers.iter());
        let lefts = handovers
            .filter(|it| it.epoch > self.joined)
            .map(|it| it.left);
        let left =
            (lefts.filter(|&it| it.run >= self.row.run && self.has(it))).max_by_key(|it| it.run);
        let gap = Gap {
            row,
            after: left.map_or(self.row.run, |it| it.run),
            named_from: sight.named_from(),
            is_handover: left.is_some(),
        };
        let stamp = Stamp::of(row).expect("every log has the unwritten row");
        let listed = (self.listed_with(row)).or(self.listed_if_none_is_added(sight));
        self.raise_watermark(stamp);
        self.listed = listed;
        self.forget_keys(sight, stamp);
        if sight.row.is_early {
            self.early_until = Run::MAX;
        }
        self.last_rows.extend(gap.after);
        self.gaps.push(gap);
        let values = sight.base(self);
        for (field, &value) in values.iter().enumerate().take(self.fields.len()) {
            let has_total = self.makeups[field].has_total(value);
            if self.fields[field].kind != FieldKind::Tally || has_total {
                self.may_have_been_set(field, stamp.run);
            }
        }
        gap
    }

    /// Notes that `field` may have had a reading or a total as late as `run`, which the log does not hold.
    fn may_have_been_set(&mut self, field: usize, run: Run) {
        let last = &mut self.readings[field];
        *last = (last.filter(|it| it.run > run)).or(Some(Given { run, number: None }));
    }

    /// What a `gap`, or else the log's own row, does to the pending input at `place`.
    fn judge(&self, gap: Option<Gap>, (place, input): (u64, &Logged)) -> Verdict {
        let Some(gap) = gap else {
            return match Some(input.due) <= self.row.run {
                true => Verdict::Counted,
                false => Verdict::Kept,
            };
        };
        let is_resent_reading =
            input.change.kind() == FieldKind::Reading && input.given.number != Some(input.number);
        if Some(input.due) <= gap.after || self.was_owners(gap, (place, input)) {
            Verdict::Counted
        } else if self.is_within_watermark(input.since) || input.key_since.is_some() {
            Verdict::Dropped { is_void: false }
        } else if is_resent_reading && Some(input.given.run) <= gap.row.run {
            Verdict::Dropped { is_void: true }
        } else {
            Verdict::Kept
        }
    }

    /// The same for a total of `season`. A log that `is_new_to_season` has entered none of that season's.
    fn judge_total(
        &self,
        season: u32,
        is_new_to_season: bool,
        gap: Option<Gap>,
        input: (u64, &Logged),
    ) -> Verdict {
        match (season.cmp(&self.season), self.judge(gap, input)) {
            (Ordering::Less, Verdict::Counted) => Verdict::Counted,
            (Ordering::Equal, Verdict::Counted)
                if !is_new_to_season || gap.is_some_and(|it| self.was_owners(it, input)) =>
            {
                Verdict::Counted
            }
            // The row may have had it, and a correction since.
            (Ordering::Equal, Verdict::Dropped { .. }) => Verdict::DroppedTotal,
            // The second was taken in an epoch that the station has left again.
            (Ordering::Less, _) | (Ordering::Greater, Verdict::Counted) => Verdict::DroppedTotal,
            _ => Verdict::Kept,
        }
    }

    /// Whether this log is a backup of the one that wrote the row of `gap`, with the input at `place`.
    pub(super) fn was_owners(&self, gap: Gap, (place, input): (u64, &Logged)) -> bool {
        (self.owned).is_some_and(|(term, len)| term == gap.row.term && place < len)
            && (Some(gap.named_from)..=gap.row.run).contains(&Some(input.due))
    }

    /// Lists the input at `place`, which the commit of `run` has dropped.
    pub(super) fn list(&mut self, place: u64, run: Run) {
        widen(&mut self.dropped_places, place);
        (self.dropped, self.dropped_in) = (self.dropped + 1, Some(run));
    }

    /// Lays the inputs from place `first` on the base afresh, as the commit of `run` has it. A correction
    /// that is no longer covered is void, and so is one that may be meant for a season that was `closed` in this
    /// run with these tallies, unless inputs that go on from that season cover it. Returns whether the rest fit.
    fn replay(
        &mut self,
        first: u64,
        (run, gap, mut closed): (Run, Option<Gap>, Option<(Run, Values)>),
        followed: &mut Followed,
        edit: &mut Edit,
    ) -> Result<bool, StoreError> {
        (self.last_due, self.last_pending_season) = (0, 0);
        // The makeups then begin afresh with the base, and each input that is kept adds to them.
        let has_new_base = gap.is_some() || closed.is_some();
        let (mut totals_to_drop, mut lacks_total) = (Vec::new(), [false; MAX_FIELDS]);
        let (mut lacks_old_total, mut corrections) = ([false; MAX_FIELDS], [0; MAX_FIELDS]);
        let (mut carried, mut dropped) = ([0; MAX_FIELDS], Vec::new());
        // A correction may bring a total back within its field, so only those that entries will have must fit.
        let (mut totals, mut earlier_totals) = (self.base.map(i64::from), self.base.map(i64::from));
        for place in first..self.len {
            let Some(mut input) = self.get(place, edit)?.filter(|it| it.state == State::Held)
            else {
                continue;
            };
            // Only an early row can have an input before its date, whatever this log's own clock has done.
            if gap.is_some() && self.early_until == Run::MAX {
                input.since.run = input.earliest.take().unwrap_or(input.since.run);
            }
            let (field, change) = (self.place_of(&input.field), input.change);
            let is_forgotten =
                |since| field.is_some_and(|it| self.may_have_forgotten(since, it, change));
            (input.key_since).take_if(|&mut since| gap.is_some() && !is_forgotten(since));
            let mut verdict = match input.change {
                Change::Total { season, .. } => {
                    self.judge_total(season, closed.is_some(), gap, (place, &input))
                }
                _ => self.judge(gap, (place, &input)),
            };
            let is_ahead = input.own_season() > Some(self.season);
            match (&verdict, input.change, field) {
                (Verdict::Kept, Change::Total { season, .. }, Some(field))
                    if has_new_base
                        && season == self.season
                        && input.revision != self.revisions.0[field] =>
                {
                    verdict = Verdict::DroppedTotal;
                }
                // It may correct that total.
                (Verdict::Kept, Change::Subtract(_), Some(field)) if lacks_total[field] => {
                    verdict = Verdict::Dropped { is_void: true };
                    self.may_have_been_set(field, input.due);
                }
                // Or one that its season has not counted, and not the additions that go on.
                (Verdict::Kept, Change::Subtract(_), Some(field))
                    if lacks_old_total[field] && input.own_season() < Some(self.season) =>
                {
                    verdict = Verdict::Dropped { is_void: true };
                }
                // It was taken in an epoch that the station has left again.
                (Verdict::Counted, Change::Subtract(_), _) if is_ahead => {
                    verdict = Verdict::Dropped { is_void: true };
                }
                _ => {}
            }
            if let (Verdict::DroppedTotal, Change::Total { season, total }) =
                (&verdict, input.change)
            {
                if let Some(field) = field {
                    lacks_total[field] |= season == self.season && i64::from(total) > totals[field];
                    lacks_old_total[field] |= season < self.season;
                }
                totals_to_drop.push((place, input, field.map_or(0, |it| corrections[it])));
                continue;
            }
            if let (Verdict::Kept, Some(field)) = (&verdict, field) {
                self.last_pending_season = self
                    .last_pending_season
                    .max(input.own_season().unwrap_or(0));
                let total = match is_ahead {
                    true => totals[field],
                    false => input.change.apply(totals[field], self.season),
                };
                let is_correction = matches!(input.change, Change::Subtract(_));
                // A log that takes a correction after that has not heard of the new season.
                let is_carried = closed.is_some_and(|(run, tallies)| {
                    input.given.run <= run || is_correction && tallies[field] > 0
                }) && input.own_season() < Some(self.season);
                let amount = input.change.amount().filter(|_| is_carried).unwrap_or(0);
                // One that came just before the season's first commit takes only from inputs that have gone on.
                let is_early = closed.is_some() && input.own_season() == Some(self.season);
                let least = if is_early { self.base[field].into() } else { 0 };
                if total < least || carried[field] + amount < 0 {
                    verdict = Verdict::Dropped { is_void: true };
                } else {
                    carried[field] += amount;
                    input.due = input.due.max(count(self.row.run)).max(self.last_due);
                    if input.due > self.last_due {
                        (self.last_due, earlier_totals) = (input.due, totals);
                    }
                    if has_new_base && !is_ahead {
                        self.note_change(field, totals[field] as u32, input.change, input.number);
                    }
                    totals[field] = total;
                }
            }
            // The rover may have missed the commit that put it into the closed season's tally.
            if let Some(((_, tallies), field)) = closed.as_mut().zip(field)
                && let Change::Add(amount) = input.change
                && !matches!(verdict, Verdict::Kept)
            {
                tallies[field] = tallies[field].saturating_add(amount);
            }
            if let Verdict::Dropped { is_void } = verdict {
                input.state = State::Dropped {
                    run,
                    is_void,
                    is_settled: false,
                };
                followed.dropped += 1;
                followed.void += u64::from(is_void);
                dropped.push(place);
                if let (Change::Subtract(_), Some(field)) = (input.change, field) {
                    corrections[field] += 1;
                }
                if is_void {
                    widen(&mut self.void_runs, input.due);
                }
            }
            // Even one that is unchanged, since a write that failed may have changed it.
            edit.set(Record::Input(place), &input);
        }
        dropped.into_iter().for_each(|place| self.list(place, run));
        followed.dropped += self.drop_totals(totals_to_drop, run, edit);
        if self.last_due <= run + 1 {
            earlier_totals = totals;
        }
        [self.totals, self.earlier_totals] =
            [totals, earlier_totals].map(|all| all.map(|it| it as u32));
        let fits = |(at, field): (usize, &Field)| {
            totals[at].max(earlier_totals[at]) <= field.stored_max().into()
        };
        Ok(self.fields.iter().enumerate().all(fits))
    }

    /// Dates no pending input after `sure_run`. The clock that took it was wrong, and a later state
    /// of this log may have gone back and had it counted, under a release that marked no row as early.
    pub(crate) fn doubt_times_after(
        &self,
        sure_run: Run,
        edit: &mut Edit,
    ) -> Result<(), StoreError> {
        for place in self.first_pending(edit)?..self.len {
            let is_unproven = |it: &Logged| {
                it.state == State::Held && it.since.run > sure_run && it.earliest.is_none()
            };
            if let Some(mut input) = self.get(place, edit)?.filter(is_unproven) {
                input.since.run = sure_run;
                edit.set(Record::Input(place), &input);
            }
        }
        Ok(())
    }

    /// The clock was right that has dated the inputs from place `first` on.
    pub(crate) fn prove_times_from(&self, first: u64, edit: &mut Edit) -> Result<(), StoreError> {
        for place in first..self.len {
            let is_dated_here = |it: &Logged| it.earliest.is_some() && it.since.run == it.told;
            if let Some(mut input) = self.get(place, edit)?.filter(is_dated_here) {
                input.earliest = None;
                edit.set(Record::Input(place), &input);
            }
        }
        Ok(())
    }

    /// Has no input wait beyond `next_run`, after a wrong clock. Any of them may truly have been sent as
    /// early as `earliest`, and counted since if this log is a backup.
    pub(crate) fn go_back(
        &mut self,
        next_run: Run,
        earliest: Stamp,
        edit: &mut Edit,
    ) -> Result<(), StoreError> {
        self.stints.retain(|it| it.first < next_run);
        if let Some(last) = self.stints.last_mut().filter(|it| it.last >= next_run) {
            last.last = next_run - 1;
        }
        self.entered = None;
        self.carried.go_back(next_run);
        let sole_runs = &mut self.session.sole_runs;
        self.early_until = self.early_until.max(sole_runs.end).max(self.last_due);
        sole_runs.end = sole_runs.end.min(earliest.run);
        (self.readings.iter_mut().flatten()).for_each(|it| it.run = it.run.min(next_run));
        let first = self.first_pending(edit)?;
        self.trim_sums(first, (self.row.run, self.base), edit)?;
        for place in first..self.len {
            if let Some(mut input) = self.get(place, edit)?.filter(|it| it.state == State::Held) {
                input.due = input.due.min(next_run.max(count(self.row.run)));
                input.given.run = input.given.run.min(next_run);
                input.since.run = earliest
                    .run
                    .min(input.earliest.take().unwrap_or(input.since.run));
                input.since.epoch = input.since.epoch.min(earliest.epoch);
                edit.set(Record::Input(place), &input);
            }
        }
        let replayed = self.replay(
            first,
            (next_run, None, None),
            &mut Followed::default(),
            edit,
        );
        replayed.map(|fits| assert!(fits, "they fitted in this order"))
    }
}

fn widen(range: &mut Range<u64>, to: u64) {
    *range = match range.is_empty() {
        true => to..to + 1,
        false => range.start.min(to)..range.end.max(to + 1),
    };
}

fn keep_last<T>(items: &mut Vec<T>, most: usize) {
    items.drain(..items.len().saturating_sub(most));
}
