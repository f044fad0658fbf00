//! What passes from run to run: last counted tallies, algorithms' states, and orders.
//!
//! Each station keeps the [`Memory`] of the newest run that it committed, and its entry says which
//! run that is. A decided table thus names the run that it follows, and the result is a function of
//! the table, that run's memory, and the bundles of orders that the table names. A station that
//! lacks any of them fetches it, and does not commit without it.

mod bundle;
mod memory;
pub(crate) mod outbox;

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use self::bundle::Bundle;
use self::memory::{Memory, followed_run};
use self::outbox::Outbox;
use crate::algorithms::{BID_FIELD, RunContext, TALLY_FIELD, contain, shown};
use crate::algorithms::{places, rearranged};
use crate::catch_up::{CatchUp, Topic};
use crate::storage::store::{encode, load};
use crate::table::entry::{Entry, FIRST_VALUE, Values};
use crate::table::{Digest, Table};
use crate::{
    Decision, FieldKind, Fleet, Member, Order, OrderFate, OrderId, OrderRefusal, Record, Run,
    StationId, Store, StoreError, Write,
};

/// Why a table gives no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NoResult {
    /// No quorum is known to have voted for it, or something that it names has not arrived.
    Incomplete,
    AlgorithmFailed,
}

#[derive(Clone)]
pub(crate) struct Season {
    fleet: Arc<Fleet>,
    id: StationId,
    pub catch_up: CatchUp,
    memory: Memory,
    /// With every change made, and as the disk has it.
    outbox: Outbox,
    saved_outbox: Outbox,
    /// The values of the memo fields. They are hints, and a restart forgets them.
    memos: Values,
    /// The table at the start of the last block, and whether it seemed final.
    seen: Option<(Digest, bool)>,
    unsaved: Write,
}

impl Hash for Season {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let has_inheritance =
            (self.seen).is_some_and(|it| self.catch_up.has(Topic::inheritance(it.0)));
        (&self.memory, &self.outbox, self.memos, has_inheritance).hash(state);
    }
}

impl Season {
    /// `latest` is the last run in which the store was written.
    pub fn load(
        fleet: Arc<Fleet>,
        id: StationId,
        latest: Option<Run>,
        store: &(impl Store + ?Sized),
    ) -> Result<Self, StoreError> {
        let outbox: Outbox = load(store, Record::Outbox)?.unwrap_or_default();
        Ok(Season {
            catch_up: CatchUp::load(&fleet, latest, store)?,
            fleet,
            id,
            memory: load(store, Record::Season)?.unwrap_or_default(),
            saved_outbox: outbox.clone(),
            outbox,
            memos: Values::default(),
            seen: None,
            unsaved: Write::new(),
        })
    }

    /// Keeps the memos through a change of epoch.
    pub fn succeed(&mut self, previous: &Season) {
        let places = places(previous.fleet.fields(), self.fleet.fields());
        self.memos = rearranged(&previous.memos, &places);
    }

    pub fn start_run(&mut self, run: Run) {
        self.catch_up.start_run(run);
        self.seen = None;
    }

    /// Fills in what the station's entry in `run` has from earlier runs.
    pub fn complete(&mut self, entry: &mut Entry, run: Run) {
        entry.recall = self.memory.recall(run);
        if entry.is_flagged {
            return;
        }
        let (fleet, values) = (self.fleet.clone(), &mut entry.stamped.values);
        for ((value, memo), field) in values.iter_mut().zip(self.memos).zip(fleet.fields()) {
            if field.kind == FieldKind::Memo {
                *value = memo;
            }
        }
        let bytes = fleet.needs().order_bytes;
        if let Some((field, bundle)) = self.bid_field().zip(self.saved_outbox.bundle(run, bytes)) {
            values[field] = bundle.bid(run, bytes);
            self.catch_up
                .hold(Topic::Orders(self.id), &(entry.stamped.term, bundle));
        }
    }

    /// Offers and asks for what `table` names. Call it at the start of each block.
    pub fn follow(&mut self, table: &Table, run: Run, is_decided: bool) {
        let (digest, before) = (table.digest(), self.seen.map(|(digest, _)| digest));
        // Most tables are complete long before the vote, and leave the frames idle until then.
        let seems_final =
            is_decided || (before == Some(digest) && table.len() >= self.fleet.quorum());
        if self.seen.replace((digest, seems_final)) == self.seen {
            return;
        }
        if let Some(before) = before.filter(|&before| before != digest) {
            self.catch_up.discard(Topic::inheritance(before));
        }
        let mut needed = Vec::new();
        for (sender, bid) in self.winning_bids(table) {
            if self.catch_up.has(Topic::Orders(sender))
                && self.bundle(table, sender, bid, run).is_none()
            {
                self.catch_up.discard(Topic::Orders(sender));
            }
            needed.push(Topic::Orders(sender));
        }
        if seems_final {
            let topic = Topic::inheritance(digest);
            match self.inheritance(table, run) {
                Some(it) => (self.catch_up).hold(topic, &(digest, it.xor_rows(&self.fleet, table))),
                None => needed.push(topic),
            }
        }
        self.catch_up.need(needed.into_iter());
    }

    /// The stations whose orders `table` names, and have not arrived. A proposal leaves them out,
    /// or one sender that has died, or is barely heard, would make the whole fleet abort.
    pub fn late_senders(&self, table: &Table, run: Run) -> Vec<StationId> {
        let bids = self.winning_bids(table).into_iter();
        let late = bids.filter(|&(sender, bid)| self.bundle(table, sender, bid, run).is_none());
        late.map(|(sender, _)| sender).collect()
    }

    /// Computes the result of `run`, and takes over what it leaves.
    pub fn close(
        &mut self,
        table: &Table,
        run: Run,
        is_decided: bool,
    ) -> Result<Decision, NoResult> {
        let inheritance = self.inheritance(table, run);
        let bids = self.winning_bids(table).into_iter();
        let bundles =
            bids.map(|(sender, bid)| Some((sender, self.bundle(table, sender, bid, run)?)));
        let bundles: Option<Vec<_>> = bundles.collect();
        let is_complete = is_decided && inheritance.is_some() && bundles.is_some();
        // Evaluated on an abort too, so that the time that it takes does not show the commit.
        let inheritance = inheritance.unwrap_or_else(|| self.memory.clone());
        let evaluated = self.evaluate(table, run, inheritance, bundles.unwrap_or_default());
        if !is_complete {
            return Err(NoResult::Incomplete);
        }
        let (decision, memory) = evaluated.ok_or(NoResult::AlgorithmFailed)?;
        self.remember(run, &decision, memory);
        Ok(decision)
    }

    /// Takes an order, unless it has been taken before. Its fate follows once it is on the disk.
    pub fn take_order(&mut self, order: Order, first_run: Option<Run>) -> Result<(), OrderRefusal> {
        let (len, most) = (order.text.len(), self.fleet.needs().order_bytes);
        let mut parties = [self.id].into_iter().chain(order.to);
        if most == 0 {
            return Err(OrderRefusal::NoRoom);
        } else if let Some(id) = parties.find(|&id| !self.fleet.is_rover(id)) {
            return Err(OrderRefusal::NotARover(id));
        } else if len > most {
            return Err(OrderRefusal::TooLong { len, most });
        }
        if self
            .outbox
            .take(order, first_run.ok_or(OrderRefusal::NoTimeLock)?)?
        {
            self.unsaved.push(encode(Record::Outbox, &self.outbox));
        }
        Ok(())
    }

    pub fn order_fate(&self, id: OrderId) -> Option<OrderFate> {
        self.saved_outbox.fate(id)
    }

    /// The records that have changed since the last call.
    pub fn take_unsaved(&mut self) -> Write {
        core::mem::take(&mut self.unsaved)
    }

    /// Notes that the records in `written` are on the disk. Returns whether the outbox is one.
    pub fn saved(&mut self, written: &impl Store) -> bool {
        let outbox = load(written, Record::Outbox).ok().flatten();
        outbox.map(|outbox| self.saved_outbox = outbox).is_some()
    }

    fn field(&self, name: &str) -> Option<usize> {
        self.fleet.fields().iter().position(|it| it.name == name)
    }

    fn bid_field(&self) -> Option<usize> {
        (self.fleet.needs().order_bytes > 0).then(|| self.field(BID_FIELD))?
    }

    fn winning_bids(&self, table: &Table) -> Vec<(StationId, u32)> {
        self.bid_field().map_or_else(Vec::new, |field| {
            let present = table.present().iter();
            let bidders = present.filter(|&id| table.row(id)[FIRST_VALUE + field] != 0);
            bundle::winning(bidders.filter_map(|id| Some((id, table.get(id)?.counted()?[field]))))
        })
    }

    /// None unless it has arrived and goes with the sender's entry: a copy may have sent another.
    fn bundle(&self, table: &Table, sender: StationId, bid: u32, run: Run) -> Option<Bundle> {
        let (term, bundle): (Run, Bundle) = self.catch_up.get(Topic::Orders(sender))?;
        let own_bid = bundle.bid(run, self.fleet.needs().order_bytes);
        ((term, own_bid) == (table.get(sender)?.stamped.term, bid)).then_some(bundle)
    }

    fn inheritance(&self, table: &Table, run: Run) -> Option<Memory> {
        let follows = followed_run(table, run);
        if self.memory.run == follows {
            return Some(self.memory.inheritance(&self.fleet, table));
        }
        Memory::empty_inheritance(&self.fleet, table, follows).or_else(|| {
            let (digest, fetched): (Digest, Memory) =
                self.catch_up.get(Topic::inheritance(table.digest()))?;
            (digest == table.digest()).then(|| fetched.xor_rows(&self.fleet, table))
        })
    }

    /// None if the algorithm fails.
    fn evaluate(
        &self,
        table: &Table,
        run: Run,
        mut memory: Memory,
        bundles: Vec<(StationId, Bundle)>,
    ) -> Option<(Decision, Memory)> {
        let fleet = &self.fleet;
        let (mut members, mut inputs, mut excluded) = (Vec::new(), Vec::new(), Vec::new());
        for id in (0..fleet.class().stations as StationId).filter(|&id| fleet.is_rover(id)) {
            match table.get(id).and_then(Entry::counted) {
                Some(values) => {
                    members.push(id);
                    inputs.extend(shown(fleet.fields(), values));
                }
                None => excluded.push(id),
            }
        }
        let members = members.into_iter().zip(inputs.chunks(fleet.fields().len()));
        let members: Vec<_> = members
            .map(|(station, input)| Member { station, input })
            .collect();
        let orders = bundles.into_iter().flat_map(|(sender, bundle)| {
            let log = memory.senders.entry(sender).or_default();
            log.carry(sender, bundle, run)
        });
        let mut context = RunContext {
            orders: orders.collect(),
            follows: memory.run.replace(run),
            absent_sum: memory.tallies.values().map(|&it| u64::from(it)).sum(),
            states: memory.states,
            rovers: fleet.rovers(),
            has_failed: false,
        };
        let result = contain(|| fleet.algorithm().evaluate_in(&members, &mut context))?;
        memory.states = context.states;
        if let Some(field) = self.field(TALLY_FIELD) {
            let tallies = members.iter().map(|it| (it.station, it.input[field]));
            (memory.tallies).extend(tallies.filter(|&(_, tally)| tally > 0));
        }
        let decision = Decision { excluded, result };
        (!context.has_failed && decision.is_storable()).then_some((decision, memory))
    }

    fn remember(&mut self, run: Run, decision: &Decision, memory: Memory) {
        self.catch_up.keep(run, decision);
        self.memory = memory;
        self.unsaved.push(encode(Record::Season, &self.memory));
        let log = self.memory.senders.get(&self.id).cloned();
        if self.outbox.settle(&log.unwrap_or_default(), run) {
            self.unsaved.push(encode(Record::Outbox, &self.outbox));
        }
        for (memo, field) in self.memos.iter_mut().zip(self.fleet.fields()) {
            if field.kind == FieldKind::Memo {
                let algorithm = self.fleet.algorithm();
                let value = contain(|| algorithm.memo(&field.name, self.id, run, &decision.result));
                *memo = value.unwrap_or(0) & field.max();
            }
        }
    }
}
