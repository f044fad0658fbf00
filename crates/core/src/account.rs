//! What a station answers for from run to run: what it enters, what it saves before it votes, and when
//! it may trust its own disk.

use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde_json::Value;

use crate::algorithms::{Values, places, rearranged};
use crate::carrier::Base;
use crate::chain::{Disk, Header};
use crate::fleet::lengths::gossip::claimant_room;
use crate::snapshot::entry::bid_field;
use crate::snapshot::orders::Brought;
use crate::snapshot::{Bundle, Caveat, Entry, Proposal, Snapshot, count};
use crate::storage::lineage::{Head, Lineage};
use crate::storage::log::follow::Sight;
use crate::storage::log::keeper::{Footing, Keeper, Step};
use crate::storage::log::{Birth, Log, refuse};
use crate::storage::outbox::saving::OutboxWriter;
use crate::storage::outbox::{Outbox, Sender, Taking};
use crate::storage::saver::{After, Saved, Saver};
use crate::storage::snapshot_record::{self, Kept, Unwritten};
use crate::storage::store::{encode, load};
use crate::storage::voter::Voter;
use crate::wire::mix::mix;
use crate::{
    Decision, Fleet, Order, OrderRefusal, Outcome, Record, Run, Sending, StationId, Store,
    StoreError, Time,
};

#[derive(Clone)]
pub(crate) struct Account {
    fleet: Arc<Fleet>,
    id: StationId,
    pub saver: Saver,
    /// A relay has only this part. A parked rover has all the rest too, as a client.
    pub voter: Voter,
    /// The newest that the rover holds.
    pub snapshot: Arc<Snapshot>,
    /// These two last until it holds a proposal.
    has_lost_snapshot: bool,
    is_copy: bool,
    /// Its folder's name, until it holds a proposal there.
    new_home: Option<u64>,
    /// Whether an earlier start may have taken orders.
    has_run: bool,
    /// With every change made, and as the disk has it.
    pub outbox: Outbox,
    pub saved_outbox: Outbox,
    outbox_writer: OutboxWriter,
    /// The last run that it knows to be decided.
    pub committed: Option<Run>,
    /// The values of the memo fields. They are hints, and a restart forgets them.
    memos: Values,
    /// Its last commit, if no order was carried, or it was no member, whose orders no run carries.
    idle_run: Option<Run>,
    /// The last run in which it may have been asked for its orders. They travel only then.
    pub in_touch: Option<Run>,
}

/// A run that a quorum is known to have voted for.
pub(crate) struct Decided<'a> {
    pub proposal: &'a Proposal,
    /// None if the algorithm failed.
    pub decision: Option<Decision>,
    /// What the rover is to enter in the memo fields after that decision.
    pub memos: Values,
    /// [`RunReport::lapsed`](crate::RunReport::lapsed).
    pub lapsed: Option<Run>,
}

impl Hash for Account {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.saver, &self.voter, &self.snapshot).hash(state);
        (&self.outbox, self.committed, self.memos).hash(state);
        (&self.saved_outbox, self.idle_run).hash(state);
        (self.has_lost_snapshot, self.is_copy).hash(state);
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
        let log = Account::load_log(&fleet, id, (salt, has_run), store)?;
        Account::load_rest(fleet, id, has_run, log, store)
    }

    /// Its large frame must not lie under the log's decoding, which is the deepest that a firmware's stack gets.
    #[inline(never)]
    fn load_rest(
        fleet: Arc<Fleet>,
        id: StationId,
        has_run: bool,
        log: Box<(Keeper, Head, Lineage)>,
        store: &dyn Store,
    ) -> Result<Self, StoreError> {
        let (mut keeper, mut head, mut lineage) = *log;
        let is_shelved = store.get(Record::Snapshot)?.is_some();
        if has_run && !is_shelved && lineage.saved_at.is_none() {
            keeper.log.note_loss(None);
        }
        // A backup beside a log that began after a wipe may have the only copy of the last commit.
        let is_saved = head.has_snapshot || is_shelved;
        let snapshot = snapshot_record::load_snapshot(&fleet, is_saved, store)?;
        // The copy beside the identity may have missed a write, so its snapshot does not prove the last vote.
        head.has_snapshot &= !keeper.was_put_back || head.committed >= lineage.newest_snapshot;
        let own_snapshot = snapshot.run().filter(|_| head.has_snapshot);
        let is_behind = has_run && !is_shelved || lineage.newest_snapshot > own_snapshot;
        // A later store has gone back to these times, and this one may have aborts from beyond them.
        let returns = Vec::from_iter(lineage.went_back.iter().copied().skip(head.version.returns));
        let taken_back = returns.iter().map(|&it| fleet.timing().first_open_run(it));
        let (mut outbox, outbox_writer) = Outbox::load(store, &mut lineage)?;
        if keeper.was_put_back {
            outbox.forget_receipts();
        }
        // This may be an image from a clock that was ahead, whose original has committed the runs that it aborted.
        let last = lineage.saved_at.and_then(Time::run);
        let unproven = Some(lineage.proven_next_run()).filter(|&it| Some(it) <= last);
        let mut saver = Saver::new(keeper, head, lineage);
        saver.take_back_from(taken_back.chain(unproven).min());
        let mut account = Account {
            has_lost_snapshot: is_behind,
            is_copy: false,
            new_home: None,
            has_run,
            snapshot: Arc::new(snapshot),
            saved_outbox: outbox.clone(),
            outbox,
            outbox_writer,
            committed: head.committed,
            memos: Values::default(),
            idle_run: None,
            in_touch: saver.lineage.saved_at.and_then(Time::run),
            fleet,
            id,
            saver,
            voter: Voter::default(),
        };
        account.doubt_orders();
        Ok(account)
    }

    /// What `store` has of the log, which must be this station's or empty.
    fn load_log(
        fleet: &Arc<Fleet>,
        id: StationId,
        (salt, has_run): (u64, bool),
        store: &dyn Store,
    ) -> Result<Box<(Keeper, Head, Lineage)>, StoreError> {
        let head: Option<Head> = load(store, Record::Head)?;
        let (mut lineage, mut log) = match load::<(Lineage, Log)>(store, Record::Log)? {
            Some((lineage, _)) if lineage.station != id => {
                return Err(StoreError::Foreign(format!("station {}", lineage.station)));
            }
            Some(saved) => saved,
            None if head.is_some() => return Err(StoreError::Damaged(Record::Log)),
            None => {
                let joined = fleet.joined(id);
                (
                    Lineage::default(),
                    Log {
                        joined,
                        birth: Birth(mix(salt, id.into()).max(1)),
                        ..Log::default()
                    },
                )
            }
        };
        lineage.station = id;
        refuse(fleet.dropped_field(&log.fields))?;
        log.adopt(fleet.fields());
        let (head, is_first) = (
            head.unwrap_or_default(),
            !has_run && lineage.saved_at.is_none() && log.joined == 0,
        );
        let mut keeper = Keeper::new(fleet.clone(), id, log, salt, is_first);
        keeper.was_put_back = head.version != lineage.version();
        Ok(Box::new((keeper, head, lineage)))
    }

    /// Doubts the orders that another log may have offered.
    fn doubt_orders(&mut self) {
        let gap = self.saver.keeper.log.gaps.last();
        self.doubt_orders_through(gap.filter(|it| !it.is_handover).and_then(|it| it.row.run));
    }

    pub fn doubt_orders_through(&mut self, run: Option<Run>) {
        let next_run = self.saver.lineage.proven_next_run();
        if self.outbox.doubt(&self.fleet, run, next_run) {
            self.save_outbox();
        }
    }

    /// The input with every acknowledged change.
    pub fn input(&self) -> Values {
        self.saver.keeper.log.totals_of(self.fleet.fields())
    }

    pub fn move_into(&mut self, home: u64) {
        self.new_home = Some(home);
        self.is_copy |= self.saver.lineage.home.is_some_and(|it| it != home);
        self.voter.move_into(home);
    }

    /// Until it has saved a proposal, the station counts toward a quorum only if the whole roster has entered.
    pub fn leave_quorums(&mut self) {
        self.is_copy = true;
        self.voter.forget_mark();
    }

    pub fn saved_at(&self) -> Option<Time> {
        self.saver.lineage.saved_at
    }

    pub fn is_recovering(&self) -> bool {
        let is_sound = self.saver.keeper.standing.term().is_some() && !self.saver.is_stale();
        self.fleet.is_rover(self.id) && !is_sound
    }

    /// Takes the first reading of the clock, or the first after a sleep. Once runs have started, even a
    /// folder that has never run may be the copy of one that has.
    pub fn wake(&mut self, time: Time) {
        self.voter.wake(time.next_run());
        let is_first = time.run().is_none() && !self.is_recovering();
        (time.run()).inspect(|&run| self.saver.lineage.note_clock(run));
        self.outbox.started_before = Some(time.next_run()).filter(|_| self.has_run);
        if self.may_lack_orders() && self.outbox.lack_orders_through(time.next_run()) {
            self.save_outbox();
        }
        let wrong_from = self.saver.lineage.wrong_from.take();
        self.saver.step(Step::Wake {
            time,
            is_first,
            wrong_from,
        });
    }

    /// Takes up the fleet of the next epoch, whose fields may lie elsewhere.
    pub fn succeed(&mut self, next: Arc<Fleet>, salt: u64) -> Result<(), StoreError> {
        self.saver.keeper.log.check_fields(&next)?;
        if (self.saver.requests()).any(|it| it.input.resolve(next.fields()).is_err()) {
            return Err(StoreError::Foreign(
                "a field with an input under way".into(),
            ));
        }
        let fields = self.fleet.fields();
        self.snapshot = Arc::new(Snapshot::clone(&self.snapshot).adopted(fields, &next));
        self.memos = rearranged(&self.memos, &places(fields, next.fields()));
        self.saver.step(Step::Adopt(next.clone(), salt));
        self.fleet = next;
        Ok(())
    }

    /// Forgets that the clock has been past `time`.
    pub fn go_back(&mut self, time: Time) {
        let earliest = (self.saver).go_back(time, self.fleet.timing().first_open_run(time));
        (self.outbox).go_back(time.next_run(), earliest, &mut self.saver.lineage);
        self.save_outbox();
    }

    /// Whether the rover's entry in `run` still waits for the disk.
    pub fn is_logging(&self, run: Run) -> bool {
        (self.saver.steps()).any(|step| matches!(step, Step::Enter(it) if *it == run))
    }

    /// What the rover brings to `run`, once the log has that, and its claim knows enough of the `base`.
    pub fn enter(&mut self, run: Run, base: impl Fn() -> Base) -> Option<(Entry, Option<Bundle>)> {
        self.saver.lineage.note_clock(run);
        if (self.outbox).note_doubt(self.in_touch.filter(|&it| Some(it) > self.committed)) {
            self.save_outbox_later();
        }
        let (fleet, keeper) = (&*self.fleet, &self.saver.keeper);
        if self.is_logging(run) {
            return None;
        }
        let is_current = !self.saver.is_stale() && keeper.fleet.epoch() == fleet.epoch();
        let Some(input) = keeper.entry(run).filter(|_| is_current) else {
            self.saver.step(Step::Enter(run));
            return None;
        };
        let sits_out = keeper.footing == Footing::Unknown;
        let caveat = (self.caveat(run)).or(sits_out.then_some(Caveat::Cramped));
        let committed = self.saver.head.committed.filter(|_| caveat.is_none());
        let mut entry = Entry {
            claim: None,
            committed,
            snapshot: self.snapshot.version(fleet),
            caveat,
            holds_command: false,
            values: core::array::from_fn(|field| input[field] | self.memos[field]),
            makeup: keeper.makeup,
        };
        entry = self.with_claim(entry, run, base)?;
        if let Some(Caveat::Behind(age)) = entry.caveat {
            entry.tell_idle_runs(fleet, age);
        }
        let mut bundle = (self.saved_outbox).bundle(
            &self.outbox,
            self.sender(fleet, &self.snapshot),
            run,
            committed,
        );
        let coin = mix(run, self.id.into()) & 1 == 1;
        // A rover that commits nothing may be heard, and not hear who asks for its bundle, or has carried it.
        let is_deaf = count(self.committed) < run;
        let idle_run = if is_deaf { Some(run) } else { self.idle_run };
        (bundle.iter_mut()).for_each(|it| it.give_way(idle_run, run, coin));
        if let Some((field, bundle)) = bid_field(fleet).zip(bundle.as_ref()) {
            entry.values[field] = bundle.bid(fleet, run);
        }
        // On a fence, what is left out must not depend on the values, so the row cipher sees to it.
        let has_values = fleet.fence().is_some()
            || entry.make_room_for_claim(fleet.fields(), run, self.gossip_room());
        Some((entry, bundle.filter(|_| has_values)))
    }

    /// The `entry` with any claim. If that has no room for every earlier start, it waits for word of the `base`, and
    /// leaves out the starts that came after that, which cannot have written its row.
    fn with_claim(&self, mut entry: Entry, run: Run, base: impl Fn() -> Base) -> Option<Entry> {
        let (keeper, known) = (&self.saver.keeper, (&*self.snapshot, entry.committed));
        let starts = keeper.earlier_starts(known.0, known.1);
        let mut starts = &starts[..];
        loop {
            entry.claim = keeper.claim(run, known, starts);
            let [latest, older @ ..] = starts else {
                return Some(entry);
            };
            if older.is_empty() || self.starts_with_room(entry, run) == starts.len() {
                return Some(entry);
            }
            match base() {
                Base::Awaited => return None,
                Base::Likely(it) if Some(latest.first) > it.max(self.snapshot.run()) => {
                    starts = older
                }
                Base::Likely(_) => return Some(entry),
            }
        }
    }

    /// How many of the starts that the claim in `entry` names will reach the drafter.
    fn starts_with_room(&self, mut entry: Entry, run: Run) -> usize {
        match self.fleet.fence() {
            Some(_) => {
                _ = entry.shorten_claim_for_fence(&self.fleet, self.fleet.joined(self.id), run)
            }
            None => _ = entry.make_room_for_claim(self.fleet.fields(), run, self.gossip_room()),
        }
        let basis = entry.claim.and_then(|it| it.basis);
        basis.map_or(0, |it| it.earlier.iter().flatten().count())
    }

    fn gossip_room(&self) -> usize {
        claimant_room(self.fleet.timing().frame_len, self.fleet.fields().len())
    }

    /// What a rover's entry in `run` says of its disk.
    fn caveat(&self, run: Run) -> Option<Caveat> {
        let link = self.fleet.link();
        let has_fence_the_vote = self.fleet.fence().is_some()
            && (link.floor.is_fixed || self.snapshot.header().is_some_and(|it| it.voters.is_fixed));
        if has_fence_the_vote {
            return self.has_lost_snapshot.then_some(Caveat::Behind(0));
        }
        let held = (!self.has_lost_snapshot).then(|| self.snapshot.version(&self.fleet));
        match self.voter.disk(link, run, held) {
            Disk::Sound => None,
            Disk::Behind { idle_from } => {
                Some(Disk::age(idle_from, run).map_or(Caveat::Copied, Caveat::Behind))
            }
            Disk::Unmarked => Some(Caveat::Copied),
        }
    }

    /// Saves the run's proposal, at a rover that has no vote.
    pub fn save_proposal(&mut self, proposal: &Proposal) {
        self.keep(Kept::Proposal(proposal.clone()));
    }

    /// The same at one that has. The vote follows the sync.
    pub fn vote_for(&mut self, proposal: &Proposal) {
        self.save_proposal(proposal);
        let header = proposal.snapshot.header().expect("a proposal has a run");
        self.voter.vote(header, &mut self.saver);
    }

    /// The same at a fixed station, whose `replica` has this `header`. Each has the same length, so the time of
    /// the save shows nothing of the rovers.
    pub fn save_replica(&mut self, header: Header, replica: &[u8]) {
        self.saver.save_record(encode(Record::Replica, &replica));
        self.voter.replica = Some(header);
        self.voter.vote(&header, &mut self.saver);
        // A parked rover's lineage follows the snapshot that it has opened.
        if !self.fleet.is_rover(self.id) {
            let lineage = &mut self.saver.lineage;
            lineage.newest_snapshot = lineage.newest_snapshot.max(Some(header.run));
            lineage.home = self.new_home.take().or(lineage.home);
        }
    }

    /// Takes the snapshot that a run's proposal leaves, whether or not the run is known to be decided.
    /// A relay keeps no inputs on its disk.
    pub fn take_snapshot(&mut self, snapshot: Arc<Snapshot>) {
        if self.fleet.is_rover(self.id) {
            self.keep(Kept::Snapshot(Snapshot::clone(&snapshot)));
            self.saver.lineage.home = self.new_home.take().or(self.saver.lineage.home);
        }
        (self.snapshot, self.has_lost_snapshot, self.is_copy) = (snapshot, false, false);
    }

    /// Takes an order that no run before `first_run` can carry. That is None with no clock.
    pub fn order(
        &mut self,
        order: Order,
        sending: Sending,
        first_run: Option<Run>,
    ) -> Result<(), OrderRefusal> {
        let now = Taking {
            first_run,
            proven: self.proven_runs(first_run.unwrap_or(0)),
            is_recovering: self.is_recovering(),
            sending,
        };
        let sender = self.sender(&self.fleet, &self.snapshot);
        if (self.outbox).take(sender, order, now, &mut self.saver.lineage)? {
            self.save_outbox();
        }
        Ok(())
    }

    fn sender<'a>(&self, fleet: &'a Fleet, snapshot: &'a Snapshot) -> Sender<'a> {
        let gap = self.saver.keeper.log.gaps.last();
        Sender {
            fleet,
            id: self.id,
            snapshot,
            other_log_until: gap.and_then(|it| it.row.run),
        }
    }

    /// Takes the orders in a result of `run` that the rover did not commit, as it saves that.
    pub fn learn_orders(&mut self, run: Run, decision: &Decision) {
        if (self.outbox).hold_result(self.id, run, decision, count(self.snapshot.run())) {
            self.save_outbox_later();
        }
    }

    fn may_lack_orders(&self) -> bool {
        let is_blank = self.saver.lineage.newest_snapshot.is_none() && self.has_lost_snapshot;
        bid_field(&self.fleet).is_some() && (is_blank || self.is_copy)
    }

    /// How many runs are sure to have started, if the clock says `runs`. An owner has followed it with no
    /// jump since a commit. Any other reading may be taken back, as far as the newest snapshot or the
    /// driver's proof.
    fn proven_runs(&self, runs: Run) -> Run {
        match self.is_recovering() {
            true => runs.min(count(
                self.saver.lineage.newest_snapshot.max(self.saver.sure_run),
            )),
            false => runs,
        }
    }

    pub fn save_outbox(&mut self) {
        let records = self.outbox_writer.records(&self.outbox);
        (records.into_iter()).for_each(|it| self.saver.save_record(it));
    }

    fn save_outbox_later(&mut self) {
        let records = self.outbox_writer.records(&self.outbox);
        (records.into_iter()).for_each(|it| self.saver.save_record_later(it));
    }

    /// Notes that the last write has ended. Returns what it saved, and whether orders are among that.
    pub fn written(&mut self, after: Option<After>) -> Option<(Saved, bool)> {
        let saved = self.saver.finish(after)?;
        let has_orders = self.saved_outbox.note_saved(&saved.cargo.records);
        if saved.ended.outcomes.iter().any(|it| it.recovery.is_some()) {
            self.doubt_orders();
        }
        Some((saved, has_orders))
    }

    /// Saves the outcome of `run`. Call [`take_snapshot`](Self::take_snapshot) first.
    pub fn close(
        &mut self,
        run: Run,
        decided: Option<Decided>,
        heard: Vec<Brought>,
        heard_copy: bool,
    ) {
        let outbox = self.outbox.clone();
        self.saver.lineage.note_clock(run);
        let decision = decided.as_ref().and_then(|it| it.decision.as_ref());
        let received = self.outbox.receive(self.id, run, heard, decision);
        self.end(run, decided, received, heard_copy);
        if let Some(last) = self.proven_runs(run + 1).checked_sub(1) {
            let in_doubt = self.in_touch.filter(|&it| Some(it) > self.committed);
            let sender = self.sender(&self.fleet, &self.snapshot);
            self.outbox.expire(sender, last, self.committed, in_doubt);
        }
        if self.outbox != outbox {
            self.outbox.hold_until_deadline(run, &outbox);
            self.save_outbox();
        }
    }

    /// The same for a run that the clock has jumped over, and may yet come back to. No order expires.
    pub fn skip(&mut self, run: Run) {
        self.end(run, None, Vec::new(), false);
    }

    fn end(&mut self, run: Run, decided: Option<Decided>, received: Vec<Value>, heard_copy: bool) {
        // Its entry has replaced the row that would have shown this.
        let is_its_own = |&it: &Run| {
            (self.committed, self.saver.keeper.log.row.run) == (Some(it), Some(it))
                && self.snapshot.row(self.id).name.run == Some(run)
                && !heard_copy
        };
        let undone = decided.as_ref().and_then(|it| it.lapsed).filter(is_its_own);
        let sight = decided.as_ref().map(|it| self.commit(it).into());
        let outcome = Outcome {
            run,
            end_slot: self.fleet.timing().slots_per_run,
            decision: decided.and_then(|it| it.decision),
            recovering: self.is_recovering(),
            clone_heard: heard_copy,
            undone,
            received,
            ..Outcome::default()
        };
        self.saver.step(Step::End(outcome.into(), sight));
    }

    fn keep(&mut self, kept: Kept) {
        let newest = &mut self.saver.lineage.newest_snapshot;
        *newest = kept.snapshot().run().max(*newest);
        self.saver
            .save_snapshot(Unwritten(self.fleet.clone(), kept));
    }

    /// Takes what a decided run says of this rover. The rows stand even if the algorithm fails, so a
    /// recovery still ends.
    fn commit(&mut self, decided: &Decided) -> Sight {
        let (proposal, row) = (decided.proposal, self.snapshot.row(self.id));
        let run = proposal.run();
        if let Some(decision) = &decided.decision {
            self.outbox.hold_result(self.id, run, decision, run + 1);
        }
        let sender = self.sender(&self.fleet, &self.snapshot);
        self.outbox.settle(sender, proposal, self.committed);
        self.committed = Some(run);
        let is_idle = bid_field(&self.fleet).is_some() && proposal.leaves_orders_room();
        self.idle_run = (is_idle || row.name.run != Some(run)).then_some(run);
        if decided.decision.is_some() && self.snapshot.last_counted() == Some(run) {
            self.memos = decided.memos;
        }
        Sight {
            run,
            row,
            has_makeup: !row.name.salt.is_narrow()
                && (self.fleet.fence().is_none() || self.fleet.has_tails()),
            after: proposal.after(),
            claim: proposal.claim(self.id),
            season: self.snapshot.season(),
            season_from: self.snapshot.season_from(),
            handovers: self.snapshot.handovers(self.id).collect(),
        }
    }
}
