//! What a rover answers for from run to run: what it enters, what it saves before it votes, and when
//! it may trust its own disk.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use crate::algorithms::{Values, places, rearranged, shown};
use crate::book::entry::{HEIRS_CLAIM, Salt, birthmark, clear};
use crate::book::orders::bid_field;
use crate::book::rows::Stamped;
use crate::book::{Book, Bundle, Caveat, Entry, Motion, count};
use crate::storage::head::Head;
use crate::storage::inputs::intake::Intake;
use crate::storage::inputs::ledger::{Ledger, values_of};
use crate::storage::outbox::Outbox;
use crate::storage::recovery::recovered;
use crate::storage::saver::{Saved, Saver};
use crate::storage::shelf::{self, Kept};
use crate::storage::store::{encode, load};
use crate::wire::mix::mix;
use crate::{
    Decision, FieldKind, Fleet, MemoryStore, Order, OrderRefusal, Outcome, Record, Run, StationId,
    Store, StoreError, Time,
};

#[derive(Clone)]
pub(crate) struct Account {
    fleet: Arc<Fleet>,
    id: StationId,
    salt: u64,
    pub saver: Saver,
    /// The newest that the rover holds.
    pub book: Arc<Book>,
    /// What its entries say of its store, until it holds a motion.
    caveat: Option<Caveat>,
    /// Its folder's name, until it holds a motion there.
    new_home: Option<u64>,
    /// The last run before the latest epoch that it has taken up since its start.
    epoch_after: Option<Run>,
    /// With every change made, and as the disk has it.
    pub outbox: Outbox,
    pub saved_outbox: Outbox,
    /// The last run whose commit is on the disk.
    saved_commit: Option<Run>,
    /// The values of the memo fields. They are hints, and a restart forgets them.
    memos: Values,
    /// Its last commit, if it was a member and no order was carried.
    idle_run: Option<Run>,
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
    /// What the rover is to enter in the memo fields after that decision.
    pub memos: Values,
}

impl Hash for Account {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.saver, &self.book, self.caveat).hash(state);
        (&self.outbox, self.saved_commit, self.memos, self.standing).hash(state);
        (&self.saved_outbox, self.idle_run, self.epoch_after).hash(state);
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
        let (mut head, index) = Head::load(&fleet, id, store)?;
        let book = shelf::load_book(&fleet, head.has_book, store)?;
        let saved_returns = head.went_back.len();
        let is_put_back = head.catch_up(&fleet, shelf::season(&book), store);
        let mut intake = Intake::new(&fleet, index, salt);
        let is_new = !has_run && head.saved_at.is_none() && !is_put_back;
        intake.sound_from = is_new.then_some(0);
        let mut outbox = Outbox::load(store)?;
        for time in &head.went_back[saved_returns..] {
            outbox.go_back(time.next_run(), 0, &mut head.lineage);
        }
        let taken_back_from = head.taken_back_from(fleet.timing(), saved_returns);
        let is_gone = has_run && store.get(Record::Book)?.is_none();
        let mut account = Account {
            epoch_after: None,
            caveat: (is_gone || head.newest_book > book.run()).then_some(Caveat::Behind),
            new_home: None,
            book: Arc::new(book),
            saved_outbox: outbox.clone(),
            outbox,
            saved_commit: head.committed,
            memos: Values::default(),
            idle_run: None,
            standing: match is_new {
                true => Standing::Owner,
                false => Standing::Claimant { since: None },
            },
            fleet,
            id,
            salt,
            saver: Saver::new(head, intake),
        };
        account.saver.take_back_from(taken_back_from);
        // A later store may have withdrawn any of them.
        if is_put_back {
            account.outbox.doubt(Some(Run::MAX));
            account.save_outbox();
        }
        Ok(account)
    }

    /// The input with every acknowledged change.
    pub fn input(&self) -> Values {
        let ledger = &self.saver.head.ledger;
        // Only an older format can have left a correction that does not fit, until the recovery.
        values_of(ledger.totals()).unwrap_or(ledger.anchor().values)
    }

    pub fn move_into(&mut self, home: u64) {
        self.new_home = Some(home);
        if self.saver.head.home.is_some_and(|it| it != home) {
            self.caveat = Some(Caveat::Copied);
        }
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
        self.saver.head.note_return(time, self.fleet.timing());
        self.saver.intake.resume(time.next_run());
        if time.run().is_some() || self.standing != Standing::Owner {
            self.doubt(time.run());
        } else {
            self.saver.head.lineage.birthmark = Some(birthmark(mix(self.salt, self.id.into())));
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
            memos,
            id: _,
            outbox: _,
            saved_outbox: _,
            saved_commit: _,
            standing: _,
            idle_run: _,
            caveat: _,
            new_home: _,
            epoch_after,
        } = self;
        saver.adopt(&next)?;
        *epoch_after = saver.head.saved_at.and_then(Time::run);
        // Two runs are enough for other hardware to be counted, in an epoch that this one takes back.
        if *epoch_after > Some(count(saver.head.committed)) {
            saver.intake.share_through(*epoch_after);
        }
        let places = places(fleet.fields(), next.fields());
        *book = Arc::new(Book::clone(book).adopted(fleet.fields(), &next));
        *memos = rearranged(memos, &places);
        (*fleet, *salt) = (next, fresh_salt);
        Ok(())
    }

    /// Forgets that the clock has been past `time`.
    pub fn go_back(&mut self, time: Time) {
        // Every field is named, so that a new one cannot keep the wrong time unnoticed.
        let Account {
            fleet,
            saver,
            outbox,
            epoch_after,
            // The next write, and the next reading, renew these.
            saved_outbox: _,
            standing: _,
            // No clock moves these, though a motion may.
            id: _,
            salt: _,
            book: _,
            caveat: _,
            new_home: _,
            saved_commit: _,
            memos: _,
            idle_run: _,
        } = self;
        *epoch_after = time.run().min(*epoch_after);
        let due = saver.go_back(time, fleet.timing().first_open_run(time));
        outbox.go_back(time.next_run(), due, &mut saver.head.lineage);
        self.save_outbox();
    }

    pub fn doubt(&mut self, since: Option<Run>) {
        self.standing = Standing::Claimant { since };
        self.saver.intake.sound_from = None;
        self.saver.head.stop_entering(since);
    }

    /// What the rover brings to `run`, once the disk has settled what that is.
    pub fn enter(&mut self, run: Run) -> Option<(Entry, Option<Bundle>)> {
        if !self.saver.is_settled_through(run) {
            return None;
        }
        let (fleet, head) = (&*self.fleet, &mut self.saver.head);
        let mut entry = Entry {
            claim: None,
            committed: self.saved_commit.filter(|_| self.caveat.is_none()),
            book: self.book.edition(fleet),
            caveat: self.caveat,
            values: Values::default(),
            birthmark: None,
        };
        if let Standing::Claimant { since } = self.standing {
            head.claim_through(since, run, self.epoch_after);
            // This spares a station that restarts in every run a batch for each.
            if head.ledger.has_changes() {
                self.saver.save_ledger();
            }
            entry.claim = Some(self.claim(run));
            return Some((entry, None));
        }
        // The entry is saved first. A disk that lacks it is then old, whatever its inputs add up to.
        if head.ledger.anchor().run != Some(run) {
            head.ledger.fold(count(head.committed), run);
            self.saver.save_entry();
            return None;
        }
        let input = head.ledger.anchor().values;
        entry.values = core::array::from_fn(|field| input[field] | self.memos[field]);
        entry.birthmark = head.lineage.birthmark;
        let mut bundle = (self.saved_outbox).bundle(&self.outbox, fleet, self.id, run, &self.book);
        let coin = mix(run, self.id.into()) & 1 == 1;
        (bundle.iter_mut()).for_each(|it| it.give_way(self.idle_run, run, coin));
        if let Some((field, bundle)) = bid_field(fleet).zip(bundle.as_ref()) {
            entry.values[field] = bundle.bid(fleet, run);
        }
        // A birthmark can take the room of the memos, and the rover keeps it until it is a member.
        if entry.birthmark.is_some() && !entry.fits(fleet.fields(), run) {
            (entry.values, bundle) = (input, None);
        }
        Some((entry, bundle))
    }

    /// Saves the run's motion. The vote follows the sync.
    pub fn save_motion(&mut self, motion: &Motion) {
        self.keep(Kept::Motion(motion.clone()));
        self.saver.vote_after(motion.run());
    }

    /// Takes the book that a run's motion leaves, whether or not the run is known to be decided.
    /// A relay keeps no inputs on its disk. Returns whether it is the first to show a new rover that a
    /// copy has written its row.
    pub fn take_book(&mut self, book: Arc<Book>) -> bool {
        if self.fleet.is_rover(self.id) {
            self.keep(Kept::Book(Book::clone(&book)));
            self.saver.head.home = self.new_home.take().or(self.saver.head.home);
        }
        (self.book, self.caveat) = (book, None);
        let (row, head) = (self.book.row(self.id), &self.saver.head);
        // Other hardware has had the id then, and no copy.
        let has_changed_hands = self.book.has_changed_hands(self.id, head.term());
        let is_owner = self.standing == Standing::Owner;
        if is_owner && has_changed_hands && row.term() > count(head.committed) {
            self.doubt(self.book.run());
        }
        !has_changed_hands && self.saver.head.check_birthmark(row, is_owner)
    }

    /// Takes an order that no run before `first_run` can carry. That is None with no clock.
    pub fn order(&mut self, order: Order, first_run: Option<Run>) -> Result<(), OrderRefusal> {
        let runs = (first_run, self.proven_runs(first_run.unwrap_or(0)));
        if (self.outbox).take(
            &self.fleet,
            self.id,
            order,
            runs,
            &mut self.saver.head.lineage,
        )? {
            self.save_outbox();
        }
        Ok(())
    }

    /// How many runs are sure to have started, if the clock says `runs`. An owner has followed it with no
    /// jump since a commit. Any other reading may be taken back, as far as the newest book or the
    /// driver's proof.
    fn proven_runs(&self, runs: Run) -> Run {
        match self.standing {
            Standing::Owner => runs,
            Standing::Claimant { .. } => {
                let sure_run = self.saver.intake.sure_run;
                runs.min(count(self.saver.head.newest_book.max(sure_run)))
            }
        }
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
        let outbox = self.outbox.clone();
        let closed = self.end(run, decided, heard_copy);
        if let Some(last) = self.proven_runs(run + 1).checked_sub(1) {
            self.outbox.expire(last);
        }
        if self.outbox != outbox {
            self.outbox.veil(run, &outbox);
            self.save_outbox();
        }
        closed
    }

    /// The same for a run that the clock has jumped over, and may yet come back to. No order expires.
    pub fn skip(&mut self, run: Run) {
        self.end(run, None, false);
    }

    fn end(&mut self, run: Run, decided: Option<Decided>, heard_copy: bool) -> Closed {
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
            closed_through: None,
            void_corrections: Vec::new(),
            void_inputs: Vec::new(),
            doubtful_runs: Vec::new(),
        };
        if outcome.clone_heard {
            self.doubt(Some(run));
        }
        let overflows = decided.is_some_and(|decided| !self.commit(decided, &mut outcome));
        if self.standing == Standing::Owner {
            self.saver.head.owned_through = Some(run);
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
        let salt = mix(self.salt, run) as Salt;
        match self.fleet.joined(self.id) {
            0 => salt,
            _ if self.has_earlier_store() => salt | HEIRS_CLAIM,
            _ => salt & !HEIRS_CLAIM,
        }
    }

    /// Whether its ledger was begun by hardware that it has replaced.
    fn has_earlier_store(&self) -> bool {
        self.saver.head.lineage.hardware < self.fleet.joined(self.id)
    }

    fn keep(&mut self, kept: Kept) {
        let head = &mut self.saver.head;
        (head.has_book, head.newest_book) = (true, head.newest_book.max(kept.book().run()));
        for record in shelf::records(&self.fleet, &kept) {
            self.saver.save_record(record);
        }
    }

    /// The rover's last counted input, in the book that it holds.
    fn counted(&self) -> Stamped {
        let mut stamped = self.book.row(self.id).stamped;
        clear(&mut stamped.values, self.fleet.fields(), FieldKind::Memo);
        stamped
    }

    /// The row as this hardware left it, if other hardware has been counted since.
    fn left_row(&self) -> Option<Stamped> {
        let head = &self.saver.head;
        (self.book).row_as_left(self.id, head.lineage.hardware, head.term())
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
    fn commit(&mut self, decided: Decided, outcome: &mut Outcome) -> bool {
        let Decided {
            motion,
            decision,
            memos,
        } = decided;
        let (run, fleet) = (motion.run(), self.fleet.clone());
        // The rows stand even if the algorithm fails, so a recovery still ends. Otherwise one that
        // fails on a run with no members would keep a restarted fleet excluded for good.
        self.saver.head.committed = Some(run);
        self.saver.save_commit(run);
        self.outbox.settle(self.book.dispatches(self.id));
        let is_idle = bid_field(&fleet).is_some() && motion.leaves_orders_room();
        self.idle_run = self.counted().run.filter(|&it| it == run && is_idle);
        if decision.is_some() {
            self.memos = memos;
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
                // Every later book builds on one that counted it, so no copy can write the row any more.
                (self.saver.head.lineage.birthmark).take_if(|_| outcome.counted.is_some());
                let mut ledger = self.saver.head.ledger.clone();
                ledger.still_owns(run);
                if !self.settle(ledger, outcome) {
                    self.doubt(Some(run));
                    return false;
                }
            }
            Standing::Claimant { since }
                if Some(run) > since && motion.claim(self.id).is_some() =>
            {
                let head = &mut self.saver.head;
                if head.ledger.anchor().run.is_none()
                    && head.term() == 0
                    && self.book.awaits_first_entry(self.id, head.lineage.hardware)
                {
                    // The earlier hardware wrote the row, which has none of this one's inputs.
                    head.put_off(count(counted.run));
                } else {
                    // The rover itself has been a member of no run after `since`.
                    let own = self.left_row().unwrap_or(counted);
                    outcome.clone_heard = own.run > since || self.saver.head.shows_copy(own);
                }
                return self.recover(since, outcome);
            }
            Standing::Claimant { .. } => {}
        }
        true
    }

    /// Takes `ledger` as the run of `outcome` leaves it. Returns false if it would not fit.
    fn settle(&mut self, mut ledger: Ledger, outcome: &mut Outcome) -> bool {
        let (fields, season) = (self.fleet.fields(), shelf::season(&self.book));
        let Some(settled) = ledger.settle((outcome.run, season), self.counted(), fields) else {
            return false;
        };
        if !self.saver.has_room_for_staged(ledger.totals()) {
            return false;
        }
        self.saver.head.ledger = ledger;
        outcome.closed_through = settled.closed_through;
        outcome.void_inputs = settled.void_inputs;
        (outcome.void_corrections, outcome.doubtful_runs) = (settled.void, settled.doubtful);
        true
    }

    /// Lays the ledger's changes on the row that the run of `outcome` has granted to this rover.
    /// Returns false if they do not fit.
    fn recover(&mut self, since: Option<Run>, outcome: &mut Outcome) -> bool {
        let (run, latest, left) = (outcome.run, self.counted(), self.left_row());
        let (row, season) = (left.unwrap_or(latest), shelf::season(&self.book));
        let head = &self.saver.head;
        let (mut ledger, mut recovery) = recovered(head, row, season);
        if let Some(left) = left {
            recovery.absence = Some(ledger.give_way(left, latest, season));
            recovery.replaced_through = latest.run;
        }
        ledger.owns_from(run + 1);
        recovery.may_be_a_copys =
            row == latest && head.may_be_a_copys(self.book.row(self.id), &recovery);
        let stranded = head.stranded_sessions(since);
        if !self.settle(ledger, outcome) {
            return false;
        }
        let head = &mut self.saver.head;
        head.settle_stranded(&stranded, &recovery);
        head.lineage.birthmark = None;
        head.lineage.hardware = head.lineage.hardware.min(self.fleet.joined(self.id));
        if recovery.disk_was_old {
            self.outbox.doubt(row.run);
        }
        (head.entered, head.was_put_back, head.is_displaced) = (None, false, false);
        self.standing = Standing::Owner;
        self.saver.intake.sound_from = Some(run + 1);
        self.saver.intake.share_through(recovery.replaced_through);
        recovery.since_run = since;
        if left.is_some_and(|it| season.of(it) != season) {
            outcome.closed_through = row.run;
        }
        recovery.input = shown(self.fleet.fields(), self.input()).collect();
        outcome.recovery = Some(recovery.into());
        true
    }
}

/// What the operator must be told of a run.
pub(crate) struct Closed {
    pub clone_heard: bool,
    /// Whether the row and the inputs taken since the restart do not fit the field together.
    pub overflows: bool,
}
