//! What a rover answers for from run to run: what it enters, what it saves before it votes, and when
//! it may trust its own disk.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use crate::algorithms::{Values, contain, places, rearranged, shown};
use crate::book::entry::{Salt, clear};
use crate::book::orders::bid_field;
use crate::book::rows::Stamped;
use crate::book::{Book, Bundle, Entry, Motion, count};
use crate::storage::head::Head;
use crate::storage::inputs::intake::Intake;
use crate::storage::outbox::Outbox;
use crate::storage::saver::{Saved, Saver};
use crate::storage::shelf::{self, Kept};
use crate::storage::store::{encode, load};
use crate::wire::mix::mix;
use crate::{
    Decision, FieldKind, Fleet, MemoryStore, Outcome, Record, Recovery, Run, StationId, Store,
    StoreError, Time,
};

#[derive(Clone)]
pub(crate) struct Account {
    fleet: Arc<Fleet>,
    id: StationId,
    salt: u64,
    pub saver: Saver,
    /// The newest that the rover holds.
    pub book: Arc<Book>,
    /// Its own row in the last book that it saved, from a file that may outlive its store.
    own_entry: Stamped,
    /// Whether its store is known to be gone or old, and it has held no motion since.
    is_behind: bool,
    /// With every change made, and as the disk has it.
    pub outbox: Outbox,
    pub saved_outbox: Outbox,
    /// The last run whose commit is on the disk.
    saved_commit: Option<Run>,
    /// The values of the memo fields. They are hints, and a restart forgets them.
    memos: Values,
    standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Standing {
    /// The rover owns its row, as far as its last commit shows.
    Owner,
    /// It claims its row. The ledger may lack inputs that runs up to `since` have counted.
    Claimant { since: Option<Run> },
}

/// A run that a quorum is known to have voted for.
pub(crate) struct Decided<'a> {
    pub motion: &'a Motion,
    /// None if the algorithm failed.
    pub decision: Option<Decision>,
}

impl Hash for Account {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.saver, &self.book, self.own_entry, self.is_behind).hash(state);
        (&self.outbox, self.saved_commit, self.memos, self.standing).hash(state);
    }
}

impl Account {
    /// A station that `has_run` before cannot tell an old or empty store from a good one.
    pub fn load(
        fleet: Arc<Fleet>,
        id: StationId,
        salt: u64,
        has_run: bool,
        store: &dyn Store,
    ) -> Result<Self, StoreError> {
        let (head, index) = Head::load(&fleet, id, store)?;
        let mut intake = Intake::new(&fleet, index, salt);
        let is_new = !has_run && head.saved_at.is_none();
        intake.sound_from = is_new.then_some(0);
        let outbox: Outbox = load(store, Record::Outbox)?.unwrap_or_default();
        let book = shelf::load_book(&fleet, head.has_book, store)?;
        let own_entry = shelf::load_own_entry(&fleet, store);
        let is_gone = has_run && store.get(Record::Book)?.is_none();
        Ok(Account {
            is_behind: is_gone || own_entry.run > book.run(),
            book: Arc::new(book),
            own_entry,
            saved_outbox: outbox.clone(),
            outbox,
            saved_commit: head.committed,
            memos: Values::default(),
            standing: match is_new {
                true => Standing::Owner,
                false => Standing::Claimant { since: None },
            },
            fleet,
            id,
            salt,
            saver: Saver::new(head, intake),
        })
    }

    pub fn saved_at(&self) -> Option<Time> {
        self.saver.head.saved_at
    }

    pub fn is_recovering(&self) -> bool {
        self.fleet.is_rover(self.id) && self.standing != Standing::Owner
    }

    /// Takes the first reading of the clock. Once runs have started, even a folder that has never
    /// run may be the copy of one that has.
    pub fn lock_time(&mut self, time: Time) {
        self.saver.intake.resume(time.next_run());
        if time.run().is_some() {
            self.doubt(time.run());
        }
    }

    /// Takes up the fleet of the next epoch, whose fields may lie elsewhere.
    pub fn succeed(&mut self, next: Arc<Fleet>, fresh_salt: u64) -> Result<(), StoreError> {
        // Every field is named, so that a new one cannot be overlooked.
        let Account {
            fleet,
            salt,
            saver,
            book,
            own_entry,
            memos,
            id: _,
            outbox: _,
            saved_outbox: _,
            saved_commit: _,
            standing: _,
            is_behind: _,
        } = self;
        saver.adopt(&next)?;
        let places = places(fleet.fields(), next.fields());
        *book = Arc::new(Book::clone(book).adopted(fleet.fields(), &next));
        own_entry.values = rearranged(&own_entry.values, &places);
        *memos = rearranged(memos, &places);
        (*fleet, *salt) = (next, fresh_salt);
        Ok(())
    }

    pub fn doubt(&mut self, since: Option<Run>) {
        self.standing = Standing::Claimant { since };
        self.saver.intake.sound_from = None;
    }

    /// What the rover brings to `run`, once the disk has settled what that is.
    pub fn enter(&mut self, run: Run) -> Option<(Entry, Option<Bundle>)> {
        if !self.saver.is_settled_through(run) {
            return None;
        }
        let fleet = &*self.fleet;
        // This spares a station that restarts in every run a batch for each. On the fence the motion
        // comes so soon that its save would wait, so a sound rover leaves it to that one.
        let is_claimant = matches!(self.standing, Standing::Claimant { .. });
        if self.saver.head.ledger.has_changes() && (is_claimant || fleet.fence().is_none()) {
            self.saver.save_ledger();
        }
        let head = &mut self.saver.head;
        let mut entry = Entry {
            claim: None,
            committed: self.saved_commit.filter(|_| !self.is_behind),
            book: self.book.edition(fleet),
            is_behind: self.is_behind,
            values: Values::default(),
        };
        if let Standing::Claimant { since } = self.standing {
            head.ledger.merge(since, run);
            entry.claim = Some(self.claim(run));
            return Some((entry, None));
        }
        let input = head.ledger.fold(count(head.committed), run);
        entry.values = core::array::from_fn(|field| input[field] | self.memos[field]);
        let bundle = self.saved_outbox.bundle(fleet, self.id, run, &self.book);
        if let Some((field, bundle)) = bid_field(fleet).zip(bundle.as_ref()) {
            entry.values[field] = bundle.bid(fleet, run);
        }
        Some((entry, bundle))
    }

    /// Saves the run's motion. The vote follows the sync.
    pub fn save_motion(&mut self, motion: &Motion) {
        self.keep(Kept::Motion(motion.clone()));
        self.saver.vote_after(motion.run());
    }

    /// Takes the book that a run's motion leaves, whether or not the run is known to be decided.
    /// A relay keeps no inputs on its disk.
    pub fn take_book(&mut self, book: Arc<Book>) {
        if self.fleet.is_rover(self.id) {
            self.keep(Kept::Book(Book::clone(&book)));
        }
        (self.book, self.is_behind) = (book, false);
    }

    pub fn save_outbox(&mut self) {
        self.saver.save_record(encode(Record::Outbox, &self.outbox));
    }

    /// Notes that the last write has ended. Returns what it saved, and whether orders are among that.
    pub fn written(&mut self, synced: bool) -> Option<(Saved, bool)> {
        let mut saved = self.saver.finish(synced)?;
        self.saved_commit = self.saved_commit.max(saved.cargo.commit);
        let records = MemoryStore(core::mem::take(&mut saved.cargo.records));
        let outbox = load(&records, Record::Outbox).ok().flatten();
        let has_orders = outbox.map(|outbox| self.saved_outbox = outbox).is_some();
        Some((saved, has_orders))
    }

    /// Saves the outcome of `run`, and returns it. Call [`take_book`](Self::take_book) first.
    pub fn close(&mut self, run: Run, decided: Option<Decided>, heard_copy: bool) -> Closed {
        let mut outcome = Outcome {
            run,
            end_slot: self.fleet.timing().slots_per_run,
            decision: None,
            counted: None,
            fields: Vec::new(),
            recovering: self.is_recovering(),
            clone_heard: heard_copy
                || decided
                    .as_ref()
                    .is_some_and(|it| self.shows_copy(it.motion)),
            recovery: None,
        };
        if outcome.clone_heard {
            self.doubt(Some(run));
        }
        let outbox = self.outbox.clone();
        let overflows = decided.is_some_and(|decided| !self.commit(decided, &mut outcome));
        if self.standing == Standing::Owner {
            self.saver.head.owned_through = Some(run);
        }
        self.outbox.expire(run);
        if self.outbox != outbox {
            self.save_outbox();
        }
        if outcome.counted.is_some() || outcome.recovery.is_some() {
            outcome.fields = (self.fleet.fields().iter().map(|it| it.name.clone())).collect();
        }
        let clone_heard = outcome.clone_heard;
        self.saver.save_outcome(outcome);
        Closed {
            clone_heard,
            overflows,
        }
    }

    fn claim(&self, run: Run) -> Salt {
        mix(self.salt, run) as Salt
    }

    fn keep(&mut self, kept: Kept) {
        self.saver.head.has_book = true;
        for record in shelf::records(&self.fleet, self.id, &kept) {
            self.saver.save_record(record);
        }
    }

    /// The rover's last counted input, in the book that it holds.
    fn counted(&self) -> Stamped {
        let mut stamped = self.book.row(self.id).stamped;
        clear(&mut stamped.values, self.fleet.fields(), FieldKind::Memo);
        stamped
    }

    /// Whether the row in `motion` is the work of another start than any that came before this one.
    fn shows_copy(&self, motion: &Motion) -> bool {
        let (head, run, counted) = (&self.saver.head, Some(motion.run()), self.counted());
        let own = head.ledger.anchor();
        match self.standing {
            Standing::Owner => {
                self.book.row(self.id).term() > count(head.committed)
                    || counted.run > own.run
                    || counted.run == run && counted.values != own.values
            }
            // An earlier start may have entered the run in which this one began.
            Standing::Claimant { since } if run <= since => {
                counted.run == run && head.shows_copy(counted)
            }
            Standing::Claimant { .. } => {
                let claim = motion.claim(self.id);
                counted.run == run || claim.is_some_and(|it| it != self.claim(motion.run()))
            }
        }
    }

    /// Takes what a decided run says of this rover. Returns false if its recovery does not fit.
    fn commit(&mut self, Decided { motion, decision }: Decided, outcome: &mut Outcome) -> bool {
        let (run, fleet) = (motion.run(), self.fleet.clone());
        // The rows stand even if the algorithm fails, so a recovery still ends. Otherwise one that
        // fails on a run with no members would keep a restarted fleet excluded for good.
        self.saver.head.committed = Some(run);
        self.saver.save_commit(run);
        self.outbox.settle(self.book.dispatches(self.id));
        if let Some(decision) = &decision {
            for (memo, field) in self.memos.iter_mut().zip(fleet.fields()) {
                if field.kind == FieldKind::Memo {
                    let value =
                        || (fleet.algorithm()).memo(&field.name, self.id, run, &decision.result);
                    *memo = contain(value).unwrap_or(0) & field.max();
                }
            }
            let own = self.book.row(self.id).stamped;
            // Where there is a copy, it is not known whose inputs the run counted.
            if own.run == Some(run) && !outcome.clone_heard {
                outcome.counted = Some(shown(fleet.fields(), own.values).collect());
            }
        }
        outcome.decision = decision;
        let counted = self.counted();
        match self.standing {
            Standing::Owner => {
                let ledger = &mut self.saver.head.ledger;
                ledger.still_owns(run);
                ledger.enter_season(self.book.season_from(), counted, fleet.fields());
            }
            Standing::Claimant { since }
                if Some(run) > since && motion.claim(self.id).is_some() =>
            {
                // The rover itself has been a member of no run after `since`.
                outcome.clone_heard = counted.run > since || self.saver.head.shows_copy(counted);
                outcome.recovery = self.recover(since, run, counted);
                return outcome.recovery.is_some();
            }
            Standing::Claimant { .. } => {}
        }
        true
    }

    /// Lays the ledger's changes on the row that `run` has granted to this rover.
    fn recover(&mut self, since: Option<Run>, run: Run, counted: Stamped) -> Option<Recovery> {
        let (fields, season_from) = (self.fleet.fields(), self.book.season_from());
        let mut ledger = self.saver.head.ledger.clone();
        let disk = ledger.anchor();
        let vouched = Some(self.own_entry).filter(|it| it.extends(&counted));
        let vouched = vouched.unwrap_or(counted);
        ledger.rebase(vouched, season_from);
        let restored_through = ledger.anchor().run;
        // Compared where the two meet, since a later reading would hide the difference.
        let [on_disk, restored] = [&self.saver.head.ledger, &ledger]
            .map(|ledger| ledger.totals_through(restored_through.unwrap_or(0)));
        ledger.enter_season(season_from, counted, fields);
        let totals = ledger.totals();
        // Inputs on their way to the disk were checked against the old total.
        let mut limits = fields.iter().zip(totals).zip(self.saver.staged_additions());
        if limits.any(|((field, total), staged)| total + staged > field.stored_max().into()) {
            return None;
        }
        let is_same = (vouched.run, vouched.values) == (disk.run, disk.values);
        let unbroken_from = (!is_same && !disk.extends(&vouched)).then_some(vouched.term);
        self.saver.head.ledger = ledger;
        self.standing = Standing::Owner;
        self.saver.intake.sound_from = Some(run + 1);
        // A sound disk has seen the end of every run but the last that its rover entered.
        if restored_through > Some(count(self.saver.head.owned_through)) {
            self.outbox.doubt(restored_through);
        }
        Some(Recovery {
            since_run: since,
            restored_through,
            disk_through: disk.run.or(self.saver.head.owned_through),
            unbroken_from,
            follows_disk: unbroken_from.is_some_and(|run| run <= disk.term),
            disk_was_old: on_disk != restored,
            input: shown(fields, totals.map(|it| it as u32)).collect(),
        })
    }
}

/// What the operator must be told of a run.
pub(crate) struct Closed {
    pub clone_heard: bool,
    /// Whether the row and the inputs taken since the restart do not fit the field together.
    pub overflows: bool,
}
