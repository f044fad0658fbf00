use alloc::vec::Vec;
use core::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::algorithms::places;
use crate::book::count;
use crate::book::rows::{Row, Stamped};
use crate::storage::inputs::index::Index;
use crate::storage::inputs::intake::Staged;
use crate::storage::inputs::ledger::{Given, Ledger, Season};
use crate::storage::inputs::notes::{Notes, Origin};
use crate::storage::lineage::Lineage;
use crate::storage::older::{
    self, Lineage8, NoLineage, NoNotes, NoPulls, Notes7, Notes8, OlderHead,
};
use crate::storage::own_entry::{Entered, OwnEntry, Writes};
use crate::storage::store::{decode, load, load_bytes, require};
use crate::{
    FORMAT_VERSION, Field, Fleet, Record, Recovery, Run, StationId, Store, StoreError, Time,
    Timing, dropped_field,
};

/// The value of [`Record::Ledger`], which is part of every write.
#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub(crate) struct Head<N = Notes, L = Lineage> {
    pub station: StationId,
    pub fields: Vec<Field>,
    /// The clock at the last write. An earlier reading is a clock that has stepped back.
    pub saved_at: Option<Time>,
    pub ledger: Ledger<N>,
    /// The last run that the station knows to be decided.
    pub committed: Option<Run>,
    /// The last run that it ended as the owner of its row.
    pub owned_through: Option<Run>,
    pub has_book: bool,
    /// The run of the newest book that the station is known to have saved, on whichever store.
    pub newest_book: Option<Run>,
    pub writes: Writes,
    /// While the rover recovers: what it had entered before.
    pub entered: Option<Entered<N>>,
    /// Whether that comes from an own entry which showed that the store was put back or lost.
    pub was_put_back: bool,
    /// Each time that the station has gone back to, after a wrong clock.
    pub went_back: Vec<Time>,
    /// The sessions on a wrong clock, each with the run by which its inputs became due instead.
    pub pulled_back: Vec<(u64, Run)>,
    /// Whether a book showed that a copy of its new folder wrote its row, and it has not recovered since.
    pub is_displaced: bool,
    /// Names the folder in which the rover last held a motion, on whichever store.
    pub home: Option<u64>,
    pub lineage: L,
    /// The clock at the last write of a store that is lost, until this start has read its own.
    #[serde(skip)]
    pub lost_at: Option<Time>,
}

impl Head {
    /// The head and the index in `store`, which must be this station's or empty.
    pub fn load(
        fleet: &Fleet,
        station: StationId,
        store: &dyn Store,
    ) -> Result<(Self, Index), StoreError> {
        let saved = match load_bytes(store, Record::Ledger)? {
            Some((5, bytes)) => Some(decode::<OlderHead>(Record::Ledger, &bytes)?.upgraded(store)?),
            Some((6, bytes)) => Some(older::recast::<Head<NoNotes, NoLineage>, _>(
                Record::Ledger,
                &bytes,
            )?),
            Some((7, bytes)) => Some(older::recast::<Head<Notes7, NoLineage>, _>(
                Record::Ledger,
                &bytes,
            )?),
            Some((8, bytes)) => Some(older::recast::<Head<Notes8, Lineage8>, _>(
                Record::Ledger,
                &bytes,
            )?),
            _ => load::<Head>(store, Record::Ledger)?,
        };
        let (mut head, index) = match saved {
            Some(head) if head.station != station => {
                return Err(StoreError::Foreign(format!("station {}", head.station)));
            }
            Some(head) => (head, require(store, Record::Index)?),
            None => {
                let mut head = Self::default();
                head.lineage.hardware = fleet.joined(station);
                (head, Index::default())
            }
        };
        head.station = station;
        refuse(fleet.dropped_field(&head.fields))?;
        head.adopt(fleet)?;
        Ok((head, index))
    }

    /// Fails if an input is in a field that `earlier` lacks, whatever that fleet has taken back.
    pub fn check_return_to(&self, earlier: &Fleet) -> Result<(), StoreError> {
        refuse(dropped_field(&self.filled(), earlier.fields()))
    }

    fn filled(&self) -> Vec<Field> {
        let fields = self.fields.iter().zip(self.ledger.totals());
        Vec::from_iter(fields.filter(|it| it.1 != 0).map(|it| it.0.clone()))
    }

    /// Takes up the fleet's fields. A station that returns to an earlier epoch may lose some, but no input.
    pub fn adopt(&mut self, fleet: &Fleet) -> Result<(), StoreError> {
        refuse(fleet.dropped_field(&self.filled()))?;
        let fields = fleet.fields();
        let places = places(&self.fields, fields);
        self.ledgers().for_each(|it| it.rearrange(&places, fields));
        self.fields = fields.to_vec();
        Ok(())
    }

    fn ledgers(&mut self) -> impl Iterator<Item = &mut Ledger> {
        let entered = self.entered.iter_mut().map(|it| &mut it.ledger);
        entered.chain([&mut self.ledger])
    }

    /// Returns whether `row` is the first sign that a copy of the rover's new folder has written it.
    pub fn check_birthmark(&mut self, row: Row, is_owner: bool) -> bool {
        let ledger = self.entered.as_ref().map_or(&self.ledger, |it| &it.ledger);
        // After a restart, a later row may be the work of the disk that this one is an image of.
        let is_known = is_owner || row.stamped.run <= ledger.anchor().run;
        let is_foreign = self.lacks_birthmark(row) && (is_known || row.birthmark.is_some());
        is_foreign && !core::mem::replace(&mut self.is_displaced, true)
    }

    /// Whether the rover is new, and `row` was written without its birthmark.
    fn lacks_birthmark(&self, row: Row) -> bool {
        let own = self.lineage.birthmark;
        row.stamped.run.is_some() && own.is_some_and(|it| !row.has_birthmark(it))
    }

    /// Whether either a copy of the rover's new folder has written `row`, or the whole folder was put
    /// back, and nothing shows which. A later term would show a claim.
    pub fn may_be_a_copys(&self, row: Row, recovery: &Recovery) -> bool {
        let is_old = self.was_put_back || self.ledger.notes.may_lack_entry;
        // Up to format 7 a new rover drew no birthmark.
        let is_unmarked =
            self.lineage.birthmark.is_none() && recovery.disk_was_old && !self.ledger.was_counted();
        (self.lacks_birthmark(row) || is_unmarked) && row.stamped.term == 0 && !is_old
    }

    /// The sessions that took inputs for a run beyond a restart after `since`, so on a wrong clock, and
    /// whose store was lost before it could go back that far.
    pub fn stranded_sessions(&self, since: Option<Run>) -> Vec<u64> {
        let is_stranded = |&session: &u64| {
            (self.pulled_back.iter()).all(|it| it.0 != session || it.1 > count(since))
                && !self.ledger.holdings.has_session(session)
        };
        let later = self.lineage.sessions_after(count(since));
        later.filter(is_stranded).collect()
    }

    /// Places the inputs of the `stranded` sessions just after all that `recovery` brought back. That
    /// takes an own entry which accounts for the row, or another store may have had them counted.
    pub fn settle_stranded(&mut self, stranded: &[u64], recovery: &Recovery) {
        let due = count(recovery.restored_through);
        match recovery.vouched {
            Some(_) => (self.pulled_back).extend(stranded.iter().map(|&it| (it, due))),
            None => self.lineage.forget(stranded),
        }
    }

    /// Takes what the own entry in `store` says, if it is later than the rest, whose book is of
    /// `season`. Returns whether it is.
    pub fn catch_up(&mut self, fleet: &Fleet, season: Season, store: &dyn Store) -> bool {
        let entered = match load_bytes(store, Record::OwnEntry) {
            Ok(Some((FORMAT_VERSION, bytes))) => {
                (decode(Record::OwnEntry, &bytes).ok()).and_then(|own| self.news_in(own))
            }
            Ok(Some((format @ 6..=8, bytes))) => {
                let own = match format {
                    6 => older::recast::<OwnEntry<NoNotes, NoPulls, NoLineage>, _>,
                    7 => older::recast::<OwnEntry<Notes7, Vec<(u64, Run)>, NoLineage>, _>,
                    _ => older::recast::<OwnEntry<Notes8, Vec<(u64, Run)>, Lineage8>, _>,
                };
                own(Record::OwnEntry, &bytes)
                    .ok()
                    .and_then(|own| self.news_in(own))
            }
            Ok(Some((format @ (4 | 5), bytes))) => {
                older::news_in((format, &bytes), self, fleet, season)
            }
            // With none, nothing shows that the store has every input of the next run.
            _ if self.writes > Writes(0) => {
                self.stop_entering(self.owned_through);
                None
            }
            _ => None,
        };
        let is_later = entered.is_some();
        if is_later {
            (self.entered, self.was_put_back) = (entered, true);
        }
        is_later
    }

    fn news_in(&mut self, mut own: OwnEntry) -> Option<Entered> {
        let is_later = (own.went_back.len(), own.saved_at, own.writes)
            > (self.went_back.len(), self.saved_at, self.writes);
        if own.station != self.station || !is_later {
            return None;
        }
        // Or an input from the wrong time would be due again, after it has been counted.
        for time in own.went_back.split_off(self.went_back.len()) {
            self.go_back(time);
        }
        own.pulled_back.retain(|it| !self.pulled_back.contains(it));
        self.pulled_back.extend(own.pulled_back);
        (self.lineage).catch_up(own.lineage, &own.entered.ledger.holdings);
        self.lost_at = own.saved_at;
        (self.writes, self.home) = (self.writes.max(own.writes), own.home);
        self.newest_book = self.newest_book.max(own.book);
        let places = places(&own.fields, &self.fields);
        own.entered.ledger.rearrange(&places, &self.fields);
        Some(own.entered)
    }

    /// Whether a release before format 8 may have run since the rover last recovered. The next
    /// write replaces the own entry in `store`, so the ledgers keep what that shows.
    pub fn note_earlier_release(&mut self, store: &dyn Store) -> bool {
        if !OwnEntry::is_recent(store) {
            self.ledgers().for_each(|it| it.notes.may_lack_entry = true);
        }
        self.ledgers().any(|it| it.notes.may_lack_entry)
    }

    /// Takes the run of the keys at a start, unless the last write was on a clock beyond them.
    pub fn note_keys(&mut self, run: Run) {
        if self.saved_at.and_then(Time::run) <= Some(run) {
            self.ledger.notes.keys_run = run;
        }
    }

    /// Forgets that the clock has been past `time`. Returns the run by which every input is due now.
    pub fn go_back(&mut self, time: Time) -> Run {
        let next_run = time.next_run();
        // After any row of an earlier store, but as early as can be, so that any row which a later
        // store has entered takes their place.
        let open_run = (self.entered.as_ref()).map_or(Some(self.open_run()), |it| it.open_run);
        let by_keys = Some(self.ledger.notes.keys_run + 1).filter(|&it| it <= next_run);
        let first_free = |it: &mut Ledger| it.first_free_run(open_run.max(by_keys), next_run);
        let due = self.ledgers().map(first_free).fold(0, Run::max);
        // Every field is named, so that a new one cannot keep the wrong time unnoticed.
        let Head {
            saved_at,
            ledger,
            owned_through,
            entered,
            went_back,
            pulled_back,
            lost_at,
            // It keeps the first runs as they were told.
            lineage: _,
            // No clock moves these, though a motion may.
            station: _,
            fields: _,
            committed: _,
            has_book: _,
            newest_book: _,
            writes: _,
            was_put_back: _,
            is_displaced: _,
            home: _,
        } = self;
        (*saved_at, *lost_at) = (Some(time).min(*saved_at), None);
        *owned_through = time.run().min(*owned_through);
        went_back.push(time);
        (entered.iter_mut()).for_each(|it| drop(it.ledger.go_back(next_run, due)));
        pulled_back.extend(
            ledger
                .go_back(next_run, due)
                .into_iter()
                .map(|it| (it, due)),
        );
        due
    }

    /// Has no input of any start so far be due before `run`.
    pub fn put_off(&mut self, run: Run) {
        self.lineage.put_off(run);
        self.ledger.put_off(run);
    }

    /// Notes a first reading that shows a lost store's clock to have been wrong. A backup of that
    /// store must go back too.
    pub fn note_return(&mut self, time: Time, timing: &Timing) {
        let lost_run = self.lost_at.take().and_then(Time::run);
        if self.newest_book < Some(timing.first_open_run(time)) && time.run() < lost_run {
            self.went_back.push(time);
        }
    }

    /// The first run whose abort a wrong clock may have left in the store, which knew of the first
    /// `saved_returns`. Release 0.5.0 erased none.
    pub fn taken_back_from(&self, timing: &Timing, saved_returns: usize) -> Option<Run> {
        let unsaved = self.went_back[saved_returns..].iter();
        let unreached = self.saved_at.filter(|_| saved_returns > 0);
        let firsts = unsaved.map(|&time| timing.first_open_run(time));
        firsts.chain(unreached.map(Time::next_run)).min()
    }

    pub fn own_entry(&self) -> OwnEntry {
        OwnEntry {
            station: self.station,
            fields: self.fields.clone(),
            saved_at: self.saved_at,
            writes: self.writes,
            went_back: self.went_back.clone(),
            book: self.newest_book,
            home: self.home,
            entered: (self.entered.clone()).unwrap_or_else(|| self.entered_as_owner()),
            pulled_back: self.pulled_back.clone(),
            lineage: self.lineage.clone(),
        }
    }

    /// A rover enters a run only once the end of the one before is on its disk.
    pub fn open_run(&self) -> Run {
        count(self.owned_through)
    }

    fn entered_as_owner(&self) -> Entered {
        let mut entered = Entered {
            ledger: self.ledger.clone(),
            open_run: self.saved_at.map(|_| self.open_run()),
        };
        entered.end_with(entered.open_run);
        entered
    }

    /// Notes that the rover enters no input in any run after `last`, until it has recovered.
    pub fn stop_entering(&mut self, last: Option<Run>) {
        let mut entered = (self.entered.take()).unwrap_or_else(|| self.entered_as_owner());
        entered.end_with(last);
        self.entered = Some(entered);
    }

    /// Notes that the rover has claimed its row in each run after `since`, up to `run`. Other hardware
    /// may have had the id until the epoch that began after `epoch_after`.
    pub fn claim_through(&mut self, since: Option<Run>, run: Run, epoch_after: Option<Run>) {
        let entered = self.entered.as_ref().and_then(|it| it.ledger.last_run());
        (self.ledger).merge(since.max(epoch_after), run, entered.max(epoch_after));
    }

    /// The latest term in which the rover is known to have owned its row, on whichever store.
    pub fn term(&self) -> Run {
        let entered = self.entered.as_ref().map_or(0, |it| it.ledger.term());
        self.ledger.term().max(entered)
    }

    /// Whether the ledger shows that a copy of the station made `stamped`.
    pub fn shows_copy(&self, stamped: Stamped) -> bool {
        self.ledger.is_foreign(stamped, self.owned_through)
    }

    /// Whether a lost reading is sure not to have been given before the `last` of its field.
    pub fn may_follow(&self, (given, own): (Given, Origin), last: (Given, Option<Origin>)) -> bool {
        let (last_given, Some(last)) = last else {
            return given >= last.0;
        };
        let numbers = own
            .number
            .zip(last.number)
            .filter(|_| given.first_run == last_given.first_run);
        let holds = |number| self.ledger.holdings.holds(given.first_run, number) == Some(true);
        // One that has outlived its store came before any that has not.
        let is_earlier = own.key == last.key || last.number.is_some_and(holds);
        let by_number = numbers.and_then(|(own, last)| self.lineage.compare(own, last));
        by_number.map_or(
            given > last_given || given == last_given && is_earlier,
            Ordering::is_ge,
        )
    }

    pub fn apply(&mut self, staged: &Staged) {
        for &(field, change, given, origin) in &staged.changes {
            self.ledger.push(staged.first_run, field, change, given);
            self.ledger.notes.origins[field] = origin;
        }
        for &number in &staged.corrections {
            (self.ledger.notes.corrections).note(staged.first_run, number);
        }
        if let Some(number) = staged.last_number() {
            self.ledger.hold(staged.first_run, number);
            self.lineage.note(staged.first_run, number, staged.key_sum);
        }
    }
}

fn refuse(dropped: Option<&Field>) -> Result<(), StoreError> {
    dropped.map_or(Ok(()), |Field { name, .. }| {
        let whose = format!("an algorithm with other fields, such as `{name}`");
        Err(StoreError::Foreign(whose))
    })
}
