//! The orders that this station has taken, until they have arrived and for a while after.
//!
//! The outbox is part of the log, so it outlasts the loss of either file. Invariants: no order is forgotten while
//! the station still works on it, and no urgent order is given up on a doubt.

mod edits;
pub(crate) mod moments;
pub(crate) mod order;
mod order_log;
mod owed;
pub(crate) mod saving;
mod withdrawals;

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;
use core::cell::LazyCell;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use self::moments::Placing;
use self::order::{MAX_URGENT_LEN, Order, OrderFate, OrderRefusal, Sending, Summary};
use self::order_log::OrderLog;
use self::owed::Owed;
use self::saving::OutboxWriter;
use crate::snapshot::dispatches::{AWAITED_RUNS, Dispatch, Holders, Stage};
use crate::snapshot::orders::{Brought, Content, Item, Letter, Moment, Note, Receipt, Terms};
use crate::snapshot::{Bundle, Proposal, Snapshot, count};
use crate::storage::lineage::{Lineage, MAX_WAITING};
use crate::wire::mix::mix;
use crate::{Decision, Fleet, KEPT_RUNS, OrderId, Run, RunCount, StationId, Store, StoreError};

/// A station remembers so many orders that are withdrawn, and as many that have ended otherwise. It takes no new
/// order while as many withdrawals wait for a run.
const MAX_ENDED: usize = 4096;

/// For so long, a request may be repeated with nothing but its key.
const DAY_NS: u64 = 86_400 * 1_000_000_000;

/// A microcontroller only answers for the orders that it gets, and has no room for the code that sends any.
const SENDS: bool = !crate::basics::IS_SMALL;

/// Once so many orders wait for single rovers, each rover has room for only a few. So the outbox is bounded,
/// and rovers that never answer cannot take the room of the others.
const CROWDED: usize = 4 * MAX_WAITING;
const MAX_WAITING_IF_CROWDED: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Outbox {
    open: VecDeque<Open>,
    /// Those that it no longer offers.
    ended: VecDeque<Summary>,
    /// The last run to change any fate, and those fates as they are told until its deadline.
    before_deadline: (Run, Vec<(OrderId, OrderFate)>),
    owed: Owed,
    /// The open orders that a lost disk had taken before. It may have had them carried, and their receipts.
    taken_before: Vec<OrderId>,
    /// Who has said that it holds each open order to all. The snapshot has room to count only a few at once.
    holders: Vec<(OrderId, Holders)>,
    /// The latest orders for this rover alone. A sender that has lost its disk may withdraw one.
    received: VecDeque<Receipt>,
    /// The last run that spread each urgent order that is not known to have arrived.
    heard: Vec<(OrderId, Run)>,
    /// The open orders that came with no date during a recovery. Each may be the repeat of one that was withdrawn.
    undated: Vec<OrderId>,
    /// How many open orders it has given up on a doubt, and the run that was next when it last did.
    given_up: Option<(u32, Run)>,
    /// It has a record of its own.
    #[serde(skip)]
    log: OrderLog,
    /// The run that was next as the station restarted or woke, until it takes a new order for that.
    #[serde(skip)]
    pub started_before: Option<Run>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Open {
    letter: Letter,
    /// The first run that this disk could offer it to.
    taken: Run,
    /// The last run known to have carried it.
    carried: Option<Run>,
}

/// What a station knows of the time as it takes an order.
pub(crate) struct Taking {
    /// The first run that could carry it. None with no clock.
    pub first_run: Option<Run>,
    /// Whatever the clock reads, the runs before this one have started.
    pub proven: Run,
    /// Whether the log may have a gap that it has yet to learn of.
    pub is_recovering: bool,
    pub sending: Sending,
}

/// A rover, and what it knows of the fleet.
#[derive(Clone, Copy)]
pub(crate) struct Sender<'a> {
    pub fleet: &'a Fleet,
    pub id: StationId,
    /// The newest that it holds.
    pub snapshot: &'a Snapshot,
    /// The last run in which another log wrote its row.
    pub other_log_until: Option<Run>,
}

impl Sender<'_> {
    /// Whether another log may have withdrawn an order that was `given` then or later, and the snapshot forgotten that.
    fn may_have_lost_withdrawal(self, given: Run) -> bool {
        Some(given) <= (self.snapshot.forgotten_withdrawals()).min(self.other_log_until)
    }
}

fn runs_a_day(fleet: &Fleet) -> Run {
    DAY_NS.div_ceil(fleet.class().period_ns())
}

impl Outbox {
    pub fn load(
        store: &dyn Store,
        lineage: &mut Lineage,
    ) -> Result<(Self, OutboxWriter), StoreError> {
        let (mut outbox, writer) = OutboxWriter::read(store)?;
        outbox.log.look_for_results(store)?;
        let marks = SENDS.then(|| order_log::take_marks(lineage, &mut outbox.log.forgotten));
        for marked in marks.into_iter().flatten() {
            outbox.open.retain(|it| it.letter.id != marked.id);
            if outbox.find(marked.id).is_none() {
                outbox.remember(marked);
            }
        }
        Ok((outbox, writer))
    }

    /// The store is older than the log, and may lack the orders that these receipts would vouch for.
    pub fn forget_receipts(&mut self) {
        (self.owed, self.received) = Default::default();
    }

    /// Notes that a lost log may have taken orders for the runs up to `run`. Returns whether that is news.
    pub fn lack_orders_through(&mut self, run: Run) -> bool {
        let before = self.log.lacks_through;
        self.log.lacks_through = before.max(Some(run));
        before < Some(run)
    }

    /// Takes an order, unless it has been taken before. Returns whether it is new.
    pub fn take(
        &mut self,
        sender: Sender<'_>,
        order: Order,
        now: Taking,
        lineage: &mut Lineage,
    ) -> Result<bool, OrderRefusal> {
        let (fleet, from) = (sender.fleet, sender.id);
        let (id, taken) = (order.id, now.first_run.unwrap_or(0));
        let run = order.given.map_or(taken, |given| given.min(taken));
        let placing = match (order.given, order.place) {
            (Some(given), Some(place)) if given == run => {
                Placing::acknowledged(Moment { run, place }, self.log.first_after_start)
            }
            (Some(_), _) if Some(run) <= self.log.lacks_through => Placing::Lost,
            _ if self.started_before == Some(run) && !lineage.knows_order(id) => {
                Placing::AfterUnknown
            }
            _ => Placing::Next,
        };
        let given = lineage.moment(id, run, placing, self.moments());
        let letter = Letter {
            id,
            given,
            terms: Terms::new(
                order.last_run.map(|run| run.min(u32::MAX.into())),
                order.is_urgent,
            ),
            to: order.to,
            text: order.text,
        };
        let (len, most) = (letter.text.len(), fleet.needs().order_bytes);
        let mut parties = [from].into_iter().chain(letter.to);
        let stranger = parties.find(|&id| !fleet.is_rover(id));
        let may_be_withdrawn = !letter.is_urgent() && !lineage.knows_order(id);
        let is_undated =
            may_be_withdrawn && order.given.is_none() && now.sending == Sending::MayBeRepeat;
        let a_day_ago = taken.saturating_sub(runs_a_day(fleet));
        let was_taken_before = order.given.is_some()
            && (lineage.knows_order(id) || Some(run) <= self.log.lacks_through);
        match self.find(id) {
            _ if letter.is_urgent() && len > MAX_URGENT_LEN && MAX_URGENT_LEN < most => {
                return Err(OrderRefusal::TooLongToBeUrgent(len));
            }
            Some(first) if first.may_be_of(&letter) => return Ok(false),
            Some(_) => return Err(OrderRefusal::KeyReused),
            None if may_be_withdrawn
                && order.given.is_some_and(|it| Some(it) <= self.log.forgotten) =>
            {
                self.remember(Summary::new(&letter, OrderFate::Unknown));
                return Ok(true);
            }
            // A lost disk may have had it carried in time, and its receipt may yet come.
            None if letter.is_past(taken.min(now.proven)) && !letter.is_past(given.run) => {
                let fate = match was_taken_before {
                    true => OrderFate::Unknown,
                    false => OrderFate::Expired,
                };
                self.remember(Summary::new(&letter, fate));
            }
            None if most == 0 => return Err(OrderRefusal::NoRoom),
            None if let Some(id) = stranger => return Err(OrderRefusal::NotARover(id)),
            None if len > most => return Err(OrderRefusal::TooLong { len, most }),
            None if now.first_run.is_none() => return Err(OrderRefusal::NoTimeLock),
            None if letter.is_past(given.run) && !letter.is_past(now.proven) => {
                return Err(OrderRefusal::UnprovenTime);
            }
            None if letter.is_past(given.run) => return Err(OrderRefusal::TooLate(taken)),
            None if is_undated
                && (Some(a_day_ago) <= self.log.forgotten
                    || sender.may_have_lost_withdrawal(a_day_ago)) =>
            {
                return Err(OrderRefusal::Undated);
            }
            None => {
                self.check_room(&letter)?;
                self.undated
                    .extend((is_undated && now.is_recovering).then_some(id));
                self.taken_before.extend(was_taken_before.then_some(id));
                self.open.push_back(Open {
                    letter,
                    taken,
                    carried: None,
                });
            }
        }
        if placing == Placing::AfterUnknown {
            (self.started_before, self.log.first_after_start) = (None, Some(given));
        }
        lineage.note_order(id, given);
        Ok(true)
    }

    /// Urgent orders have room of their own.
    fn check_room(&self, letter: &Letter) -> Result<(), OrderRefusal> {
        let share = 1 + usize::from(letter.is_urgent());
        let withdrawing = self
            .ended
            .iter()
            .filter(|it| it.fate == OrderFate::Withdrawing)
            .count();
        if withdrawing >= share * MAX_ENDED {
            return Err(OrderRefusal::Withdrawing(withdrawing));
        } else if !moments::has_rank(letter) {
            return Err(OrderRefusal::NoRank);
        }
        let queue = |it: &Letter| (it.to, it.is_urgent());
        let waiting = (self.open.iter())
            .filter(|it| queue(&it.letter) == queue(letter))
            .count();
        let most = match letter.to.is_some() && self.open.len() >= CROWDED {
            true => MAX_WAITING_IF_CROWDED,
            false => MAX_WAITING,
        };
        (waiting < most)
            .then_some(())
            .ok_or(OrderRefusal::Busy(waiting))
    }

    /// What a run has shown is told only once it `is_over`.
    pub fn fate(&self, id: OrderId, is_over: impl Fn(Run) -> bool) -> Option<OrderFate> {
        let (run, told) = &self.before_deadline;
        let told = told.iter().find(|it| it.0 == id && !is_over(*run));
        told.map(|it| it.1).or_else(|| Some(self.find(id)?.fate))
    }

    /// The same for the outbox on the disk. An order that was withdrawn just before it expired stays
    /// open until the disk has the `latest`, or it would end twice.
    pub fn saved_fate(
        &self,
        latest: &Outbox,
        id: OrderId,
        is_over: impl Fn(Run) -> bool,
    ) -> Option<OrderFate> {
        let fates = [self, latest].map(|it| Some(it.find(id)?.fate));
        let is_overtaken = fates == [OrderFate::Expired, OrderFate::Withdrawing].map(Some);
        self.fate(id, |run| is_over(run) && !is_overtaken)
    }

    /// When each of its orders was given.
    fn moments(&self) -> impl Iterator<Item = Moment> {
        let ended = self.ended.iter().filter_map(|it| Some(it.span?.0));
        self.open.iter().map(|it| it.letter.given).chain(ended)
    }

    /// How many orders it has given up on a doubt, if it has done so in the day before `run`.
    pub fn given_up(&self, fleet: &Fleet, run: Run) -> Option<u32> {
        let (count, last) = self.given_up?;
        (run <= last + runs_a_day(fleet)).then_some(count)
    }

    pub fn given(&self, id: OrderId) -> Option<Moment> {
        Some(self.find(id)?.span?.0)
    }

    pub fn heard(&self, id: OrderId) -> Option<Run> {
        Some(self.heard.iter().find(|it| it.0 == id)?.1)
    }

    pub fn text(&self, id: OrderId) -> Option<&str> {
        Some(&self.open.iter().find(|it| it.letter.id == id)?.letter.text)
    }

    /// What goes with an entry of `run` that names the commit `named`. It leaves out what has ended in the
    /// `latest` outbox, which the disk may not have yet.
    pub fn bundle(
        &self,
        latest: &Outbox,
        sender: Sender<'_>,
        run: Run,
        named: Option<Run>,
    ) -> Option<Bundle> {
        let Sender {
            fleet,
            id,
            snapshot,
            ..
        } = sender;
        if !SENDS {
            let notes = self.owed.notes(id, run, named, snapshot);
            return Bundle::fill(fleet, notes.map(|(since, note)| (since, Item::Note(note))));
        }
        let still_open = BTreeSet::from_iter(latest.open.iter().map(|it| it.letter.id));
        let is_open = |letter: &Letter| still_open.contains(&letter.id);
        let is_due = |letter: &Letter, carried| {
            !letter.is_past(run) && !snapshot.holds_back(fleet, id, letter, carried)
        };
        let holders = |it: &Open| latest.holders.iter().find(|own| own.0 == it.letter.id);
        let offered = (self.open.iter()).filter(|it| {
            it.taken <= run
                && is_open(&it.letter)
                && !it.may_have_been_withdrawn(sender, &self.undated)
        });
        let due = offered.clone().filter(|it| {
            holders(it).is_none_or(|it| snapshot.has_any_but(fleet, &it.1))
                && is_due(&it.letter, it.carried)
        });
        let is_committed = |order: &Summary| {
            let mut dispatches = snapshot.dispatches_of(id, order.content);
            dispatches.any(|it| it.is_withdrawal() && !it.is_before(order.urgent_since()))
                || self.log.withdrawals.is_committed(order.content)
        };
        let withdrawing =
            (self.ended.iter()).filter(|it| it.fate == OrderFate::Withdrawing && !is_committed(it));
        // Relays keep an urgent order for longer, and must keep its withdrawal as long.
        let is_kept = |it: &&Summary| fleet.fence().is_some() && it.urgent_since().is_some();
        let urgent = withdrawing.clone().filter(is_kept).map(|it| it.content);
        if let Some(urgent) = latest.urgent_bundle(fleet, run, due.clone(), urgent) {
            return Some(urgent);
        }
        let open = (due.clone())
            .filter_map(|it| Some((it.waits_since(sender, run)?, Item::Letter(&it.letter))));
        let broadcasts = (latest.log.broadcasts.iter())
            .filter(|it| it.lacks_result && !is_open(&it.letter) && is_due(&it.letter, None))
            .map(|it| (run + 1, Item::Letter(&it.letter)));
        let withdrawals = withdrawing.map(|it| {
            (
                it.given().min(run),
                Note::Withdrawal {
                    content: it.content,
                },
            )
        });
        let unannounced = latest.log.unannounced.iter();
        let withdrawals =
            withdrawals.chain(unannounced.map(|&content| (run + 1, Note::Withdrawal { content })));
        let notes = withdrawals.chain(self.owed.notes(id, run, named, snapshot));
        let notes = notes.map(|(since, note)| (since, Item::Note(note)));
        let waiting = Vec::from_iter(open.chain(broadcasts).chain(notes));
        // A bundle has one bid, so a repeat beside an order that waits would take more than spare room.
        let is_spare = waiting.iter().all(|it| it.0 > run);
        let waiting = waiting.into_iter().filter(|it| is_spare || it.0 <= run);
        Bundle::fill(fleet, waiting).or_else(|| {
            // The sender cannot know whether this run is its last, or has the addressee. Relays keep the last repeats.
            fleet.fence()?;
            let may_come = |it: &&Open| {
                let heard = it.letter.to.and_then(|to| snapshot.last_heard(fleet, to));
                run <= heard.unwrap_or(it.taken) + fleet.numbers_of(RunCount(KEPT_RUNS))
                    && !it.letter.is_past(run)
            };
            let repeats = due.chain(offered.filter(|it| holders(it).is_some()));
            let mut repeats = Vec::from_iter(repeats.filter(may_come));
            repeats.sort_by_cached_key(|it| mix(run, u64::from_le_bytes(it.letter.content())));
            let items = repeats.iter().map(|it| (run + 1, Item::Letter(&it.letter)));
            let carried =
                |letter: &Letter| repeats.iter().find(|it| it.letter.id == letter.id)?.carried;
            Some(Bundle::fill(fleet, items)?.into_repeats(|it| carried(it).unwrap_or(run)))
        })
    }

    /// The urgent orders among the `due` that no run has spread, or else those that none has carried, with the `withdrawals`.
    fn urgent_bundle<'a>(
        &self,
        fleet: &Fleet,
        run: Run,
        due: impl Iterator<Item = &'a Open>,
        withdrawals: impl Iterator<Item = Content>,
    ) -> Option<Bundle> {
        let urgent = due.filter(|it| it.letter.is_urgent() && it.carried.is_none());
        let mut urgent = Vec::from_iter(
            urgent.map(|it| (count(self.heard(it.letter.id)), Item::Letter(&it.letter))),
        );
        let has_unheard = urgent.iter().any(|it| it.0 == 0);
        urgent.retain(|it| it.0 == 0 || !has_unheard);
        urgent
            .extend(withdrawals.map(|content| (run + 1, Item::Note(Note::Withdrawal { content }))));
        let mut bundle = Bundle::fill(fleet, urgent.into_iter())?;
        bundle.is_urgent = true;
        Some(bundle)
    }

    /// Takes what rover `id` has `heard` in `run`, and the `decision` if it commits. Returns the urgent orders and its
    /// own that are in no result of its.
    pub fn receive(
        &mut self,
        id: StationId,
        run: Run,
        heard: Vec<Brought>,
        decision: Option<&Decision>,
    ) -> Vec<Value> {
        let shown = decision.map(Letter::all_in).unwrap_or_default();
        let mut known = Vec::from_iter(shown.iter().map(|(from, it)| (*from, it.content())));
        let mut received = Vec::new();
        for Brought {
            from,
            letter,
            offered,
            carried,
        } in heard
        {
            let (content, is_own) = (letter.content(), letter.to == Some(id));
            // Any but an urgent order waits for a commit. A repeat to all is news only after an absence.
            let is_due =
                match letter.is_urgent() && offered == run && carried.is_none_or(|it| it == run) {
                    true => true,
                    false => {
                        decision.is_some()
                            && (is_own
                                || offered < run && (letter.to.is_none() || letter.is_urgent()))
                    }
                };
            if !is_due || letter.is_past(run) || known.contains(&(from, content)) {
                continue;
            }
            known.push((from, content));
            received.push(letter.shown(from));
            if from == id && offered == run && self.open.iter().any(|it| it.letter.id == letter.id)
            {
                self.heard.retain(|it| it.0 != letter.id);
                self.heard.push((letter.id, run));
            }
            let receipt = |run| Receipt {
                from,
                content,
                run,
                is_for_all: false,
            };
            match carried.filter(|_| decision.is_some()) {
                _ if !is_own => {}
                Some(carried) => self.owe(run + 1, receipt(carried)),
                // No commit has carried it. Its sender must not call it expired or withdrawn, and otherwise repeats it.
                None if letter.last_run().is_some() => self.owe(run + 1, receipt(run)),
                None => self.note_received(receipt(run)),
            }
        }
        received
    }

    fn owe(&mut self, since: Run, receipt: Receipt) {
        self.owed.add(since, receipt);
        self.note_received(receipt);
    }

    fn note_received(&mut self, receipt: Receipt) {
        if let Some(known) = self
            .received
            .iter_mut()
            .find(|it| (it.from, it.content) == (receipt.from, receipt.content))
        {
            known.run = known.run.max(receipt.run);
        } else if !receipt.is_for_all {
            self.received.push_back(receipt);
            (self.received).drain(..self.received.len().saturating_sub(MAX_WAITING));
        }
    }

    /// Takes the orders in the result of `run`, which rover `id` is saving before `next_run`. Returns
    /// whether any concerns it.
    pub fn hold_result(
        &mut self,
        id: StationId,
        run: Run,
        decision: &Decision,
        next_run: Run,
    ) -> bool {
        let (orders, mut is_concerned) = (Letter::all_in(decision), false);
        for (from, letter) in orders.iter().filter(|it| it.1.to.is_none_or(|to| to == id)) {
            let receipt = Receipt {
                from: *from,
                content: letter.content(),
                run,
                is_for_all: letter.to.is_none(),
            };
            self.owe(next_run, receipt);
            if *from == id {
                self.log.hold_result(receipt.content, run);
            }
            is_concerned = true;
        }
        is_concerned
    }

    /// Takes what a committed `proposal` says. The sender holds the snapshot that it leaves, and its commit
    /// `before` was the last.
    pub fn settle(&mut self, sender: Sender<'_>, proposal: &Proposal, before: Option<Run>) {
        let Sender { id, snapshot, .. } = sender;
        let next_run = count(snapshot.run());
        if SENDS {
            self.settle_own(sender, before);
        }
        self.owed.settle(id, proposal, snapshot);
        for &receipt in &self.received {
            let mut dispatches = snapshot.dispatches_of(receipt.from, receipt.content);
            if dispatches.any(|it| it.is_withdrawal() && Some(it.run) > before) {
                self.owed.add(next_run, receipt);
            }
        }
    }

    fn settle_own(&mut self, sender: Sender<'_>, before: Option<Run>) {
        let Sender { id, snapshot, .. } = sender;
        for dispatch in self.own_dispatches(id, snapshot) {
            match dispatch.unconfirmed() {
                Some(unconfirmed) => self.deliver(dispatch, unconfirmed),
                None if dispatch.is_withdrawal() => {}
                None => (self.open.iter_mut())
                    .filter(|it| it.letter.content() == dispatch.content)
                    .for_each(|it| it.carried = Some(dispatch.run)),
            }
            self.count_holders(sender, dispatch);
        }
        self.settle_withdrawals(sender);
        let (next_run, forgotten) = (count(snapshot.run()), snapshot.forgotten_receipts());
        let undated = self.undated.clone();
        self.give_up(sender.fleet, next_run, |it| {
            it.may_have_been_withdrawn(sender, &undated)
        });
        // No run can carry it any more, and the snapshot may have forgotten its receipt unseen.
        let may_have_missed_receipt = |it: &Open| {
            it.letter.is_past(next_run) && before.max(it.carried).max(Some(it.taken)) <= forgotten
        };
        // An addressee that holds an order answers its withdrawal with the receipt.
        let missed = self
            .open
            .iter()
            .filter(|it| may_have_missed_receipt(it) && it.letter.to.is_some());
        (self.log.unannounced).extend(missed.map(|it| it.letter.content()));
        self.end(OrderFate::Unknown, may_have_missed_receipt);
        self.log.age(sender.fleet, next_run);
    }

    /// Those of rover `id`, less any that an earlier urgent order with the same key and text has left.
    fn own_dispatches<'a>(&self, id: StationId, snapshot: &'a Snapshot) -> Vec<&'a Dispatch> {
        let open = self
            .open
            .iter()
            .filter_map(|it| Some((it.letter.urgent_since()?, it.letter.content())));
        let ended = self
            .ended
            .iter()
            .filter_map(|it| Some((it.urgent_since()?, it.content)));
        let since = BTreeMap::from_iter(open.chain(ended).map(|(run, content)| (content, run)));
        Vec::from_iter(
            snapshot
                .dispatches(id)
                .filter(|it| !it.is_before(since.get(&it.content).copied())),
        )
    }

    /// Notes that the runs up to this one may have carried its orders unseen. Returns whether that is news.
    pub fn note_doubt(&mut self, run: Option<Run>) -> bool {
        let withdrawals = &mut self.log.withdrawals;
        let is_news = run > withdrawals.missed && !(self.open.is_empty() && withdrawals.is_empty());
        is_news.then(|| withdrawals.missed = run).is_some()
    }

    fn settle_withdrawals(&mut self, sender: Sender<'_>) {
        let (fleet, snapshot) = (sender.fleet, sender.snapshot);
        let withdrawn = self
            .own_dispatches(sender.id, snapshot)
            .into_iter()
            .filter(|it| it.is_withdrawal());
        let withdrawn = Vec::from_iter(withdrawn.map(|it| (it.content, it.run)));
        // An order is still open if a log that is lost withdrew it.
        self.end(OrderFate::Withdrawing, |it| {
            withdrawn.iter().any(|own| own.0 == it.letter.content())
        });
        (self.log.unannounced).retain(|it| withdrawn.iter().all(|own| own.0 != *it));
        let withdrawing = self
            .ended
            .iter()
            .filter(|it| it.fate == OrderFate::Withdrawing);
        let withdrawing = BTreeSet::from_iter(withdrawing.map(|it| it.content));
        let is_withdrawing = |content| withdrawing.contains(&content);
        for content in (self.log.withdrawals).settle((fleet, snapshot), withdrawn, is_withdrawing) {
            let mut others = snapshot.dispatches_of(sender.id, content);
            if !others
                .any(|it| !it.is_withdrawal() && snapshot.expects_receipt(fleet, it.to, it.run))
            {
                self.amend(OrderFate::Withdrawn, |it| {
                    (it.content, it.fate) == (content, OrderFate::Withdrawing)
                });
            }
        }
    }

    /// Adds the holders that a `dispatch` shows to those that earlier ones have.
    fn count_holders(&mut self, sender: Sender<'_>, dispatch: &Dispatch) {
        let open = self
            .open
            .iter()
            .find(|it| it.letter.content() == dispatch.content);
        let (Stage::Counting(more), Some(id)) = (&dispatch.stage, open.map(|it| it.letter.id))
        else {
            return;
        };
        if self.holders.iter().all(|it| it.0 != id) {
            self.holders.push((id, Holders::default()));
        }
        let own = self.holders.iter_mut().find(|it| it.0 == id);
        let holders = &mut own.expect("it has just been added").1;
        holders.add(sender.fleet, more.ids());
        if let Some(unconfirmed) = holders.unconfirmed(sender.fleet, sender.snapshot) {
            self.deliver(dispatch, unconfirmed);
        }
    }

    fn deliver(&mut self, dispatch: &Dispatch, unconfirmed: u16) {
        let is_it = |open: &Open| open.letter.content() == dispatch.content;
        // The snapshot may have kept one receipt for all that a run carried to one addressee.
        let run = dispatch.run;
        let went_along = |it: &Open| (it.carried, it.letter.to) == (Some(run), dispatch.to);
        let stands_for_all = matches!(dispatch.stage, Stage::Arrived { .. })
            && self.open.iter().any(|it| is_it(it) && went_along(it));
        let has_arrived = |it: &Open| is_it(it) || stands_for_all && went_along(it);
        for it in self
            .open
            .iter()
            .filter(|it| has_arrived(it) && unconfirmed > 0)
        {
            self.log.add_broadcast(it.letter.clone(), run);
        }
        let fate = OrderFate::Delivered { run, unconfirmed };
        self.end(fate, has_arrived);
        // A receipt may follow a withdrawal or an expiry too.
        self.amend(fate, |it| {
            it.content == dispatch.content && !it.is_delivered()
        });
    }

    /// Gives up the orders whose receipts `run` was the last to bring. One that was carried, or may have
    /// been by a run up to `in_doubt`, waits for such a run to be `committed` here, which shows its receipt.
    /// It also waits for an addressee that may hold it.
    pub fn expire(
        &mut self,
        sender: Sender<'_>,
        run: Run,
        committed: Option<Run>,
        in_doubt: Option<Run>,
    ) {
        if !SENDS {
            return;
        }
        let is_over = |it: &Open| {
            let may_have_arrived = it.carried.is_some() || Some(it.taken) <= in_doubt;
            let is_awaited = |run| {
                sender
                    .snapshot
                    .expects_receipt(sender.fleet, it.letter.to, run)
            };
            it.letter.is_past(run)
                && (it.letter.is_past(committed.unwrap_or(0)) || !may_have_arrived)
                && !it.carried.is_some_and(is_awaited)
        };
        let taken_before = self.taken_before.clone();
        self.end(OrderFate::Unknown, |it| {
            is_over(it) && taken_before.contains(&it.letter.id)
        });
        self.end(OrderFate::Expired, is_over);
    }

    /// Has no order and no fate wait for a run after `next_run`. If this disk is old, a later one may
    /// have offered its orders from run `due` on.
    pub fn go_back(&mut self, next_run: Run, due: Run, lineage: &mut Lineage) {
        if !SENDS {
            return;
        }
        let earlier = self.moments().filter(|it| it.run == next_run).max();
        for Open { letter, taken, .. } in &mut self.open {
            *taken = due.min(*taken);
            if letter.given.run > next_run {
                letter.given =
                    lineage.moment(letter.id, next_run, Placing::Next, earlier.into_iter());
                lineage.note_order(letter.id, letter.given);
            }
        }
        for (given, _) in self.ended.iter_mut().flat_map(|it| &mut it.span) {
            given.run = next_run.min(given.run);
        }
        (self.given_up.iter_mut()).for_each(|it| it.1 = next_run.min(it.1));
        for run in [&mut self.log.forgotten, &mut self.log.lacks_through] {
            *run = Some(next_run).min(*run);
        }
        if self.before_deadline.0 >= next_run {
            self.before_deadline.1.clear();
        }
    }

    /// Until `run` is over, has every fate told as it was `before` that run's outcome was known.
    pub fn hold_until_deadline(&mut self, run: Run, before: &Outbox) {
        if !SENDS {
            return;
        }
        let now = BTreeMap::from_iter(self.fates());
        let (last_run, last_told) = &before.before_deadline;
        let still_told = last_told.iter().copied().filter(|_| *last_run == run);
        let changed = before
            .fates()
            .filter(|(id, fate)| now.get(id) != Some(fate));
        self.before_deadline = (run, still_told.chain(changed).collect());
    }

    fn fates(&self) -> impl Iterator<Item = (OrderId, OrderFate)> {
        let open = self.open.iter().map(|it| (it.letter.id, it.fate()));
        open.chain(self.ended.iter().map(|it| (it.id, it.fate)))
    }

    /// Withdraws an order that is told as open, though the run under way may have ended it.
    pub fn withdraw(&mut self, id: OrderId, next_run: Option<Run>, lineage: &mut Lineage) {
        if let Some(it) = self.open.iter().find(|it| it.letter.id == id) {
            let may_have_gone =
                it.carried.or(self.heard(id)).is_some() || self.taken_before.contains(&id);
            if may_have_gone || next_run != Some(it.taken) {
                self.log.withdrawals.add(&it.letter, may_have_gone);
            }
        }
        self.end(OrderFate::Withdrawing, |it| it.letter.id == id);
        self.amend(OrderFate::Withdrawing, |it| {
            it.id == id && !it.is_delivered()
        });
        let told = self.before_deadline.1.iter_mut().filter(|it| it.0 == id);
        told.for_each(|it| it.1 = OrderFate::Withdrawing);
        self.log.broadcasts.retain(|it| it.letter.id != id);
        lineage.forget_order(id);
    }

    /// Another disk may have offered its orders to the runs `through` this one, and had them delivered or withdrawn.
    /// It goes on with the urgent ones, and gives up the rest. Returns whether anything has changed.
    pub fn doubt(&mut self, fleet: &Fleet, through: Option<Run>, next_run: Run) -> bool {
        if !SENDS {
            return false;
        }
        let before = (self.open.len(), self.taken_before.len());
        let is_doubted = |it: &Open| Some(it.taken) <= through;
        self.give_up(fleet, next_run, |it| {
            is_doubted(it) && !it.letter.is_urgent()
        });
        for it in self.open.iter().filter(|it| is_doubted(it)) {
            if !self.taken_before.contains(&it.letter.id) {
                self.taken_before.push(it.letter.id);
            }
        }
        before != (self.open.len(), self.taken_before.len())
    }

    fn give_up(&mut self, fleet: &Fleet, next_run: Run, goes: impl Fn(&Open) -> bool) {
        let count = self.open.iter().filter(|it| goes(it)).count() as u32;
        if count > 0 {
            assert!(
                self.open
                    .iter()
                    .all(|it| !goes(it) || !it.letter.is_urgent())
            );
            self.given_up = Some((
                count + self.given_up(fleet, next_run).unwrap_or(0),
                next_run,
            ));
            self.end(OrderFate::Unknown, goes);
        }
    }

    fn find(&self, id: OrderId) -> Option<Summary> {
        let open = self.open.iter().find(|it| it.letter.id == id);
        let mut ended = self.ended.iter();
        open.map(|it| Summary::new(&it.letter, it.fate()))
            .or_else(|| ended.find(|it| it.id == id).cloned())
    }

    fn end(&mut self, fate: OrderFate, ends: impl Fn(&Open) -> bool) {
        for open in core::mem::take(&mut self.open) {
            match ends(&open) {
                true => self.remember(Summary::new(&open.letter, fate)),
                false => self.open.push_back(open),
            }
        }
        // After a lost disk every open order is in these lists.
        let open = LazyCell::new(|| BTreeSet::from_iter(self.open.iter().map(|it| it.letter.id)));
        let is_open = |id| open.contains(&id);
        self.taken_before.retain(|&id| is_open(id));
        self.undated.retain(|&id| is_open(id));
        self.holders.retain(|it| is_open(it.0));
        let has_no_receipt = |id| {
            self.ended
                .iter()
                .any(|it| it.id == id && !it.is_delivered())
        };
        self.heard
            .retain(|it| is_open(it.0) || has_no_receipt(it.0));
    }

    /// Changes the fate of orders that are no longer offered.
    fn amend(&mut self, fate: OrderFate, is_meant: impl Fn(&Summary) -> bool) {
        (self.ended.iter_mut().filter(|it| is_meant(it))).for_each(|it| it.fate = fate);
    }

    fn remember(&mut self, ended: Summary) {
        self.ended.push_back(ended);
        if self.ended.len() <= MAX_ENDED {
            return;
        }
        let is_withdrawn = |it: &Summary| it.fate == OrderFate::Withdrawn;
        let has_ended_otherwise =
            |it: &Summary| !matches!(it.fate, OrderFate::Withdrawn | OrderFate::Withdrawing);
        for is_alike in [is_withdrawn, has_ended_otherwise] {
            let mut excess =
                (self.ended.iter().filter(|it| is_alike(it)).count()).saturating_sub(MAX_ENDED);
            self.ended.retain(|it| {
                let goes = excess > 0 && is_alike(it);
                excess -= usize::from(goes);
                if goes && is_withdrawn(it) {
                    self.log.forgotten = self.log.forgotten.max(Some(it.given()));
                }
                !goes
            });
        }
    }
}

impl Open {
    /// The run from which it has waited, if it is offered to `run`. With a later one it takes only spare room.
    fn waits_since(&self, sender: Sender<'_>, run: Run) -> Option<Run> {
        // An order that a run has carried waits anew, or one to a deaf rover would block the rest.
        let since = self.carried.map_or(self.taken, |it| it + 1);
        let heard = (self.letter.to).map(|to| sender.snapshot.last_heard(sender.fleet, to));
        match (heard, self.carried) {
            (None, _) => Some(since),
            (Some(heard), _) if heard == sender.snapshot.run() => Some(since),
            // Orders for a rover that is away hold up no other, until it is their last chance.
            (Some(_), None) if self.letter.last_run() == Some(run) => Some(since),
            (Some(_), None) => Some(run + 1),
            // It may be back for just one run, or too late for the next.
            (Some(heard), Some(_)) => {
                let cannot_wait = heard? >= self.taken || self.letter.last_run().is_some();
                (cannot_wait && run <= heard? + sender.fleet.numbers_of(AWAITED_RUNS))
                    .then_some(run + 1)
            }
        }
    }

    /// Whether it was sent again after another log could have withdrawn it, in a run whose withdrawals the
    /// snapshot has forgotten.
    fn may_have_been_withdrawn(&self, sender: Sender<'_>, undated: &[OrderId]) -> bool {
        let given = match undated.contains(&self.letter.id) {
            true => Some(self.taken.saturating_sub(runs_a_day(sender.fleet))),
            false => Some(self.letter.given.run).filter(|&it| it < self.taken),
        };
        !self.letter.is_urgent()
            && self.carried.is_none()
            && given.is_some_and(|it| sender.may_have_lost_withdrawal(it))
    }

    fn fate(&self) -> OrderFate {
        self.carried.map_or(OrderFate::Waiting, OrderFate::Carried)
    }
}
