use alloc::vec::Vec;
use core::array::from_fn;

use serde::{Deserialize, Serialize};

use crate::algorithms::{Values, by_field, rearranged};
use crate::book::count;
use crate::book::entry::clear;
use crate::book::rows::Stamped;
use crate::storage::inputs::holdings::Holdings;
use crate::storage::inputs::notes::Notes;
use crate::{Absence, Change, Field, FieldKind, InputNumber, MAX_FIELDS, Run};

/// A station's own input: an anchor, and the changes that came after it.
///
/// The changes stay apart, each with its first run, so that they can be laid on a later anchor
/// from the mesh with none lost and none counted twice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Ledger<N = Notes> {
    anchor: Stamped,
    /// In ascending order of first run.
    batches: Vec<Batch>,
    season: Season,
    /// The last entry that is known to have counted, with no tallies once their season is closed.
    counted: Stamped,
    /// Those that no run is known to have counted, in ascending order of first run.
    corrections: Vec<Corrections>,
    /// When each reading was last given, or a time after that.
    #[serde(with = "by_field")]
    readings: [Given; MAX_FIELDS],
    /// The run after the last recovery.
    unbroken_from: Run,
    pub holdings: Holdings,
    pub notes: N,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Season {
    pub number: u32,
    /// The run that began it. A ledger has the one in which its rover entered it.
    pub from: Option<Run>,
}

/// The net effect of the inputs that share a first run, or that came in one stretch of recovery.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Batch {
    first_run: Run,
    /// The station was a member of no run from `first_run` to this one.
    claimed_through: Option<Run>,
    #[serde(with = "by_field")]
    changes: [Option<Change>; MAX_FIELDS],
}

/// The corrections that share a first run. They are void if the tally that they correct is gone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Corrections {
    first_run: Run,
    /// The first run of the batch that has them.
    batch: Run,
    #[serde(with = "by_field")]
    dents: [Option<Dent>; MAX_FIELDS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Dent {
    taken: i64,
    /// The least that the tally held after one of them.
    floor: i64,
}

/// When an input was first given. One that is sent again keeps its place among the others.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct Given {
    pub first_run: Run,
    /// It may then have come after a lost input with the same first run.
    pub after_restart: bool,
}

/// Values that may not fit their fields.
pub(crate) type Totals = [i64; MAX_FIELDS];

impl Season {
    /// The season in which `row` was counted. Of an earlier one it only matters that it is over.
    pub fn of(self, row: Stamped) -> Season {
        match row.run < self.from {
            true => Season {
                number: self.number - 1,
                from: None,
            },
            false => self,
        }
    }

    /// A run from which on every input is of this season, if one is known.
    pub fn start(self) -> Option<Run> {
        self.from.or((self.number == 0).then_some(0))
    }
}

impl Given {
    pub fn in_run(first_run: Run) -> Self {
        Given {
            first_run,
            after_restart: false,
        }
    }
}

impl Ledger {
    /// The ledger of an older format, which knew no numbers of the inputs before `next_run`.
    pub fn upgraded(anchor: Stamped, batches: Vec<Batch>, season: Season, next_run: Run) -> Self {
        let mut ledger = Self {
            anchor,
            season,
            unbroken_from: anchor.term,
            ..Ledger::default()
        };
        ledger.counted.run = season.from.and_then(|run| run.checked_sub(1));
        ledger.holdings.forget_before(next_run);
        ledger.notes.may_lack_entry = true;
        for batch in batches {
            for (field, change) in batch.changes.into_iter().enumerate() {
                if let Some(change) = change {
                    let given = Given::in_run(batch.first_run);
                    ledger.push(batch.first_run, field, change, given);
                }
            }
            if let Some(pushed) = ledger.batches.last_mut() {
                pushed.claimed_through = batch.claimed_through;
            }
        }
        ledger
    }

    /// Takes the corrections of an older format from its keyed `inputs`, which are in order, and
    /// begin with the first correction. Inputs with no key only add, so no floor is too low.
    pub fn find_corrections(&mut self, inputs: &[(Run, InputNumber, usize, i64)]) {
        let mut totals = self.totals();
        inputs.iter().for_each(|it| totals[it.2] -= it.3);
        let is_found = |run| inputs.iter().any(|it| it.0 == run && it.3 < 0);
        self.corrections.retain(|it| !is_found(it.first_run));
        for &(first_run, number, field, amount) in inputs {
            totals[field] += amount;
            if amount < 0 {
                let batch = self.batches.iter().rfind(|it| it.first_run <= first_run);
                let batch = batch.map_or(first_run, |it| it.first_run);
                self.dent((first_run, batch), field, -amount, totals[field]);
                self.notes.corrections.note(first_run, number);
            }
        }
    }

    pub fn anchor(&self) -> Stamped {
        self.anchor
    }

    pub fn was_counted(&self) -> bool {
        self.counted.run.is_some()
    }

    pub fn season(&self) -> Season {
        self.season
    }

    pub fn unbroken_from(&self) -> Run {
        self.unbroken_from
    }

    pub fn last_given(&self, field: usize) -> Given {
        self.readings[field]
    }

    /// The input with every change made.
    pub fn totals(&self) -> Totals {
        self.totals_through(Some(Run::MAX))
    }

    /// The input as `run` counts it.
    pub fn totals_through(&self, run: Option<Run>) -> Totals {
        let mut totals = self.anchor.values.map(i64::from);
        for batch in self.batches.iter().filter(|it| Some(it.first_run) <= run) {
            for (total, change) in totals.iter_mut().zip(batch.changes) {
                *total = changed(*total, change);
            }
        }
        totals
    }

    pub fn has_changes(&self) -> bool {
        !self.batches.is_empty()
    }

    /// Adds a change that the caller has checked against [`Self::totals`].
    pub fn push(&mut self, first_run: Run, field: usize, change: Change, given: Given) {
        self.net(first_run, field, change);
        match change {
            Change::Add(_) => {}
            Change::Set(_) | Change::Clear => self.readings[field] = given,
            Change::Subtract(amount) => {
                let floor = self.totals()[field];
                self.dent((first_run, first_run), field, amount.into(), floor);
            }
        }
    }

    /// Notes the number of the latest input that its session has taken.
    pub fn hold(&mut self, first_run: Run, number: InputNumber) {
        (self.holdings).note(first_run, number, self.notes.replaced_through);
    }

    /// Notes a correction, with its first run and its batch's.
    fn dent(&mut self, (first_run, batch): (Run, Run), field: usize, taken: i64, floor: i64) {
        if self.corrections.last().map(|it| it.first_run) != Some(first_run) {
            self.corrections.push(Corrections {
                first_run,
                batch,
                dents: Default::default(),
            });
        }
        let dents = &mut self.corrections.last_mut().expect("just pushed").dents;
        let dent = dents[field].get_or_insert(Dent { taken: 0, floor });
        dent.taken += taken;
        dent.floor = dent.floor.min(floor);
    }

    fn net(&mut self, first_run: Run, field: usize, change: Change) {
        if self.batches.last().map(|batch| batch.first_run) != Some(first_run) {
            self.batches.push(Batch {
                first_run,
                claimed_through: None,
                changes: Default::default(),
            });
        }
        let net = &mut self.batches.last_mut().expect("just pushed").changes[field];
        *net = Some(match net.and_then(Change::amount).zip(change.amount()) {
            Some((earlier, amount)) => Change::by(earlier + amount).expect("both totals fit"),
            None => change,
        });
    }

    /// The earliest first run up to `next_run` that follows every batch before that, and every run
    /// that may have been entered.
    pub fn first_free_run(&self, open_run: Option<Run>, next_run: Run) -> Run {
        let earlier = self.batches.iter().filter(|it| it.first_run <= next_run);
        let earlier = earlier.map(|it| it.claimed_through.unwrap_or(it.first_run));
        (earlier.fold(count(self.anchor.run.max(open_run)), Run::max)).min(next_run)
    }

    /// Has every input that was to wait longer be `due` then. No run from `next_run` on has been
    /// played. Returns the sessions of those inputs.
    pub fn go_back(&mut self, next_run: Run, due: Run) -> Vec<u64> {
        let last = next_run.checked_sub(1);
        self.anchor.run = self.anchor.run.min(last);
        for batch in core::mem::take(&mut self.batches) {
            self.lay(Batch {
                first_run: batch.first_run.min(due),
                claimed_through: batch
                    .claimed_through
                    .min(last)
                    .filter(|_| batch.first_run < next_run),
                ..batch
            });
        }
        for corrections in &mut self.corrections {
            corrections.first_run = corrections.first_run.min(due);
            corrections.batch = corrections.batch.min(due);
        }
        (self.readings.iter_mut()).for_each(|it| it.first_run = it.first_run.min(due));
        self.notes.corrections.go_back(due);
        self.holdings.go_back(due)
    }

    /// Has no input be due before `run`. The rover has never recovered, so none is a correction.
    pub fn put_off(&mut self, run: Run) {
        for batch in core::mem::take(&mut self.batches) {
            self.lay(Batch {
                first_run: batch.first_run.max(run),
                claimed_through: batch.claimed_through.filter(|&it| it >= run),
                ..batch
            });
        }
        (self.readings.iter_mut()).for_each(|it| it.first_run = it.first_run.max(run));
        self.holdings.put_off(run);
    }

    /// Adds a batch that is no earlier than the last.
    fn lay(&mut self, batch: Batch) {
        for (field, change) in batch.changes.into_iter().enumerate() {
            change.inspect(|&change| self.net(batch.first_run, field, change));
        }
        let laid = self.batches.last_mut().expect("no batch is empty");
        laid.claimed_through = batch.claimed_through;
    }

    /// Moves each of the new `fields` to its place. A memo is no input, so it is dropped.
    pub fn rearrange(&mut self, places: &[Option<usize>], fields: &[Field]) {
        for stamped in [&mut self.anchor, &mut self.counted] {
            stamped.values = rearranged(&stamped.values, places);
            clear(&mut stamped.values, fields, FieldKind::Memo);
        }
        for batch in &mut self.batches {
            batch.changes = rearranged(&batch.changes, places);
        }
        (self.batches).retain(|it| it.changes.iter().any(Option::is_some));
        for corrections in &mut self.corrections {
            corrections.dents = rearranged(&corrections.dents, places);
        }
        self.readings = rearranged(&self.readings, places);
        self.notes.origins = rearranged(&self.notes.origins, places);
    }

    /// Notes that the rover has committed `run` as the owner of its row, which a motion that is short
    /// of room may take for the start of its term.
    pub fn still_owns(&mut self, run: Run) {
        self.anchor.term = run + 1;
    }

    /// Notes that the rover has recovered in the run before `run`.
    pub fn owns_from(&mut self, run: Run) {
        (self.unbroken_from, self.notes.may_lack_entry) = (run, false);
    }

    /// The latest term that a row can have which this ledger's owner wrote.
    pub fn term(&self) -> Run {
        self.anchor.term.max(self.unbroken_from)
    }

    /// Anchors the ledger at the start of `run`, with the input that the run counts.
    pub fn fold(&mut self, term: Run, run: Run) {
        let run = Some(run);
        let values = values_of(self.totals_through(run)).expect("each input was checked");
        self.anchor = Stamped { term, run, values };
        self.batches.retain(|batch| Some(batch.first_run) > run);
    }

    /// Drops the inputs that only a run after `last` could have counted.
    pub fn cut_after(&mut self, last: Option<Run>) {
        let last = last.max(self.anchor.run);
        self.batches.retain(|it| Some(it.first_run) <= last);
        self.corrections.retain(|it| Some(it.batch) <= last);
        self.unlist_settled();
        self.holdings = self.holdings.joined(count(last), &Holdings::default());
        for given in &mut self.readings {
            if Some(given.first_run) > last {
                *given = Given::in_run(last.unwrap_or(0));
            }
        }
    }

    /// Whether the anchor is `row`, of `season`, or goes on from it.
    pub fn has_entered(&self, row: Stamped, season: Season) -> bool {
        // A season that is over may be any earlier one.
        let earliest = season.from.map_or(0, |_| season.number);
        let is_in_season = (earliest..=season.number).contains(&self.season.number);
        let is_equal = is_in_season && self.anchor.values == row.values;
        // A season that has ended since has taken the row's tallies off the anchor.
        let is_same = self.anchor.run == row.run && (is_equal || self.counted.run >= row.run);
        is_same || self.anchor.extends(&row)
    }

    /// Whether `row` is what the ledger's owner would have entered in that run, with no write.
    pub fn would_enter(&self, row: Stamped) -> bool {
        self.notes.may_lack_entry
            && row.term <= self.term()
            && values_of(self.totals_through(row.run)) == Some(row.values)
    }

    /// The same with its anchor after its last change, and no earlier than `run`.
    pub fn folded(mut self, run: Option<Run>) -> Option<Ledger> {
        values_of(self.totals())?;
        if let Some(run) = (self.last_run().max(run)).filter(|&it| Some(it) > self.anchor.run) {
            self.fold(self.term(), run);
        }
        Some(self)
    }

    /// None of its inputs has a later first run.
    pub fn last_run(&self) -> Option<Run> {
        let ends = (self.batches.iter()).map(|it| it.claimed_through.max(Some(it.first_run)));
        ends.fold(self.anchor.run, Option::max)
    }

    /// A ledger that knows nothing but `row`, of `season`, which has taken the place of this one's
    /// inputs up to its run.
    pub fn of_row(&self, row: Stamped, season: Season) -> Ledger {
        let (own, at_latest) = (self.totals_through(row.run), row.run.unwrap_or(0));
        let mut ledger = Ledger {
            anchor: row,
            season,
            unbroken_from: row.term,
            readings: from_fn(|field| match own[field] == i64::from(row.values[field]) {
                true => self.readings[field].min(Given::in_run(at_latest)),
                false => Given::in_run(at_latest),
            }),
            ..Ledger::default()
        };
        ledger.holdings.forget_before(count(row.run));
        ledger
    }

    /// Takes `base`, which has no batches, in the place of every input up to its anchor's run. The
    /// later ones are laid on it, and must then be [settled](Self::settle).
    pub fn rebase(&mut self, mut base: Ledger) {
        let (run, own) = (base.anchor.run, self.totals_through(base.anchor.run));
        self.shift_floors(from_fn(|at| i64::from(base.anchor.values[at]) - own[at]));
        // The inputs of an anchor that is displaced go with it.
        let dropped = run.max(self.anchor.run);
        let is_kept = |first_run| Some(first_run) > dropped;
        (base.batches).extend(self.batches.drain(..).filter(|it| is_kept(it.first_run)));
        (base.corrections).extend(self.corrections.drain(..).filter(|it| is_kept(it.batch)));
        for field in 0..MAX_FIELDS {
            if base.batches.iter().any(|it| it.changes[field].is_some()) {
                base.readings[field] = self.readings[field];
                base.notes.origins[field] = self.notes.origins[field];
            }
        }
        let kept = Holdings::default().joined(count(dropped), &self.holdings);
        base.holdings = base.holdings.joined(count(run), &kept);
        (base.notes.corrections).extend(&self.notes.corrections, is_kept);
        *self = base;
    }

    /// Takes `latest`, which other hardware wrote, in the place of every input since the row that this
    /// one `left`. The other may have called those lost. The book is of `season`.
    pub fn give_way(&mut self, left: Stamped, latest: Stamped, season: Season) -> Absence {
        let (first, replaced_through) = (count(left.run), latest.run.unwrap_or(0));
        let reach = replaced_through.max(self.anchor.run.unwrap_or(0));
        let dropped = self.batches.iter().filter(|it| it.first_run <= reach);
        let last = (dropped.filter_map(|it| it.claimed_through)).fold(reach, Run::max);
        let mut base = Self {
            anchor: Stamped {
                run: Some(last),
                ..latest
            },
            season: season.of(latest),
            readings: [Given::in_run(replaced_through); MAX_FIELDS],
            holdings: self.holdings.joined(first, &Holdings::default()),
            ..Ledger::default()
        };
        base.notes.replaced_through = latest.run;
        (base.notes.corrections).extend(&self.notes.corrections, |run| run < first);
        let is_closed = season.of(left) != season;
        base.holdings.close_through(left.run.filter(|_| is_closed));
        let absence = Absence {
            first,
            last,
            term: latest.term,
            has_inputs: self.holdings.latest_in(first, last) != Some(Vec::new()),
        };
        self.rebase(base);
        absence
    }

    /// Takes what `run`, which has committed in `season`, shows: that `row` was the last entry to
    /// count. None if a tally no longer fits, which leaves the ledger unfit for use.
    pub fn settle(
        &mut self,
        (run, season): (Run, Season),
        row: Stamped,
        fields: &[Field],
    ) -> Option<Settled> {
        let is_tally = |at: usize| fields.get(at).is_some_and(|it| it.kind == FieldKind::Tally);
        if row.run > self.counted.run && season.of(row).number >= self.season.number {
            self.counted = Stamped { term: 0, ..row };
            self.corrections.retain(|it| Some(it.batch) > row.run);
        }
        let (mut anchor, mut settled) = (self.anchor.values.map(i64::from), Settled::default());
        if self.season.number < season.number {
            let closed: Totals = from_fn(|at| match is_tally(at) {
                true => core::mem::take(&mut self.counted.values[at]).into(),
                false => 0,
            });
            anchor = from_fn(|at| anchor[at] - closed[at]);
            self.shift_floors(closed.map(|it| -it));
            (self.season.number, self.season.from) = (season.number, Some(run));
            settled.closed_through = self.counted.run;
            self.holdings.close_through(self.counted.run);
        }
        settled.void = self.void_corrections(&mut anchor)?;
        // Older formats kept no note of a correction once it had been entered.
        if anchor.iter().any(|&total| total < 0) {
            settled.doubtful = (count(self.counted.run)..count(self.anchor.run)).collect();
            anchor = anchor.map(|total| total.max(0));
        }
        if !settled.void.is_empty() || !settled.doubtful.is_empty() {
            self.unbroken_from = run + 1;
        }
        let mut unlisted = settled.doubtful.last().copied();
        for &first_run in &settled.void {
            let listed = self.notes.corrections.make_void(first_run);
            unlisted = unlisted.max(listed.is_empty().then_some(first_run));
            settled.void_inputs.extend(listed);
        }
        (self.holdings).forget_before(count(unlisted.max(self.notes.corrections.trim())));
        self.unlist_settled();
        self.anchor.values = values_of(anchor)?;
        let mut totals = anchor;
        for batch in &self.batches {
            totals = from_fn(|at| changed(totals[at], batch.changes[at]));
            values_of(totals)?;
        }
        Some(settled)
    }

    fn unlist_settled(&mut self) {
        let is_open = |run| self.corrections.iter().any(|it| it.first_run == run);
        self.notes.corrections.retain(is_open);
    }

    fn shift_floors(&mut self, by: Totals) {
        for corrections in &mut self.corrections {
            for (dent, by) in corrections.dents.iter_mut().zip(by) {
                dent.iter_mut().for_each(|dent| dent.floor += by);
            }
        }
    }

    /// Gives back the corrections that take more than their tally now has, as they would have been
    /// refused. Returns their first runs.
    fn void_corrections(&mut self, anchor: &mut Totals) -> Option<Vec<Run>> {
        let (mut void, mut given_back) = (Vec::new(), Totals::default());
        for mut corrections in core::mem::take(&mut self.corrections) {
            for (dent, by) in corrections.dents.iter_mut().zip(given_back) {
                dent.iter_mut().for_each(|dent| dent.floor += by);
            }
            if corrections.dents.iter().flatten().all(|it| it.floor >= 0) {
                self.corrections.push(corrections);
                continue;
            }
            void.push(corrections.first_run);
            let mut batch = (self.batches.iter_mut()).find(|it| it.first_run == corrections.batch);
            for (field, dent) in corrections.dents.into_iter().enumerate() {
                let Some(Dent { taken, .. }) = dent else {
                    continue;
                };
                given_back[field] += taken;
                match batch.as_mut().map(|it| &mut it.changes[field]) {
                    Some(net) => *net = Some(Change::by(changed(taken, *net))?),
                    None => anchor[field] += taken,
                }
            }
        }
        Some(void)
    }

    pub fn is_foreign(&self, stamped: Stamped, owned_through: Option<Run>) -> bool {
        let was_claiming =
            |batch: &Batch| (Some(batch.first_run)..=batch.claimed_through).contains(&stamped.run);
        // Its claim was granted in a run that this ledger's owner entered, saw end, and did not commit.
        let ended = self.anchor.run.min(owned_through);
        let forks = (self.anchor.term + 1..=count(ended)).contains(&stamped.term);
        forks || self.batches.iter().any(was_claiming)
    }

    /// Merges the batches of the runs after `since` and up to `run`, in which the station was
    /// recovering. No anchor of its own can fall between them, and a long recovery must not grow
    /// the ledger. They keep the earliest first run, so that a copy's anchor never doubles one.
    /// Nothing joins a batch up to `replaced`, since an own entry may take its place.
    pub fn merge(&mut self, since: Option<Run>, run: Run, replaced: Option<Run>) {
        let next = count(since);
        // A restart within a run that the station claimed in does not end the stretch.
        let goes_on = |batch: &&Batch| batch.claimed_through.is_some_and(|last| last + 1 >= next);
        let mut kept = (self.batches.iter()).filter(|it| Some(it.first_run) > replaced);
        let begun = kept.find(goes_on);
        let first = begun.map_or(next, |batch| batch.first_run.min(next));
        for batch in core::mem::take(&mut self.batches) {
            let is_merged = (first..=run).contains(&batch.first_run);
            let (first_run, claimed_through) = match is_merged {
                true => (first, Some(run)),
                false => (batch.first_run, batch.claimed_through),
            };
            self.lay(Batch {
                first_run,
                claimed_through,
                ..batch
            });
        }
        for corrections in &mut self.corrections {
            if (first..=run).contains(&corrections.batch)
                && Some(corrections.batch) > self.anchor.run
            {
                corrections.batch = first;
            }
        }
    }
}

/// What a commit has done to inputs that it did not count.
#[derive(Default)]
pub(crate) struct Settled {
    /// If it closed a season: the last run of that season to count the rover.
    pub closed_through: Option<Run>,
    /// The first runs of the corrections that it made void.
    pub void: Vec<Run>,
    /// Those corrections, for each first run of which all are known.
    pub void_inputs: Vec<(Run, InputNumber)>,
    /// Those of the inputs that went with a correction which could not be told from them.
    pub doubtful: Vec<Run>,
}

pub(crate) fn changed(total: i64, change: Option<Change>) -> i64 {
    match change {
        Some(Change::Add(amount)) => total + i64::from(amount),
        Some(Change::Subtract(amount)) => total - i64::from(amount),
        Some(Change::Set(value)) => value.into(),
        Some(Change::Clear) => 0,
        None => total,
    }
}

/// None unless a row can hold each of `totals`.
pub(crate) fn values_of(totals: Totals) -> Option<Values> {
    let mut values = Values::default();
    for (value, total) in values.iter_mut().zip(totals) {
        *value = total.try_into().ok()?;
    }
    Some(values)
}
