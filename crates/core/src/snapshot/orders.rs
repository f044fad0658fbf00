//! Orders in a run: a sender's bundle, its bid for the room, and the receipts that follow.

use alloc::string::String;
use alloc::vec::Vec;
use core::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::entry::{Standing, bid_field};
use super::{Digest, Entry, Snapshot, hash};
use crate::algorithms::BID_BITS;
use crate::fleet::lengths::room::{MAX_SENDERS, ORDER_OVERHEAD};
use crate::{Fleet, OrderId, Run, StationId};

/// The most receipts that wait in the snapshot for senders that have not seen them.
const MAX_RECEIPTS: usize = 64;

/// The sender of the dispatch that stands for all the receipts that had no room. It has the last one's run.
pub(crate) const FORGOTTEN: StationId = StationId::MAX;

/// For so many runs after a rover was last heard, it is taken to be asleep or passing out of reach.
pub(crate) const AWAITED_RUNS: Run = 32;

const HASH_BITS: u32 = 4;
const SIZE_BITS: u32 = 4;
const WAIT_SHIFT: u32 = HASH_BITS + SIZE_BITS;
const LONGEST_WAIT: Run = (1 << (BID_BITS - WAIT_SHIFT)) - 1;

/// A bid tells so many runs of waiting exactly, and more in steps of [`WAIT_STEP`].
const EXACT_WAIT: Run = LONGEST_WAIT / 2;
const WAIT_STEP: Run = 16;

/// A bid gives its bundle's size in so many parts of the room.
const PARTS: usize = 1 << SIZE_BITS;

/// An order as it travels, and as a result shows it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Letter {
    pub id: OrderId,
    pub given: Moment,
    pub last_run: Option<Run>,
    pub to: Option<StationId>,
    pub text: String,
}

/// When an order was given. It travels as one number, which for a sender's first in a period is the run.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(from = "u64", into = "u64")]
pub struct Moment {
    /// The first run that could carry it.
    pub run: Run,
    /// How many orders its sender took before it for that run.
    pub place: u32,
}

impl Moment {
    /// A greater place would take a byte more than a letter has room for.
    const LAST_PLACE: u32 = 1023;

    /// A log that may lack earlier orders of its period leaves the places before this one to them.
    pub(crate) const AFTER_A_LOSS: u32 = 512;

    pub(crate) fn next(self) -> Self {
        let place = Self::LAST_PLACE.min(self.place + 1);
        Moment { place, ..self }
    }
}

impl From<u64> for Moment {
    fn from(number: u64) -> Self {
        let (run, place) = ((number as u32).into(), (number >> u32::BITS) as u32);
        Moment { run, place }
    }
}

impl From<Moment> for u64 {
    fn from(Moment { run, place }: Moment) -> Self {
        u64::from(place) << u32::BITS | run.min(u32::MAX.into())
    }
}

/// One station's orders in one run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Bundle {
    pub(super) letters: Vec<Letter>,
    /// The run from which the first has waited, or a later one if it only takes spare room. It travels in
    /// the bid alone.
    #[serde(skip)]
    pub(super) since: Run,
}

/// An order that a run has carried.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Dispatch {
    pub from: StationId,
    pub to: Option<StationId>,
    /// The letter's [content](Letter::content).
    pub content: [u8; 8],
    pub run: Run,
    /// Once a later run has shown that it arrived: how many of its addressees did not say so.
    pub unconfirmed: Option<u16>,
}

impl Dispatch {
    /// Orders that share this arrive together, so one receipt will do for them all.
    fn trip(&self) -> (StationId, Option<StationId>, Run) {
        (self.from, self.to, self.run)
    }
}

impl Letter {
    /// Tells apart two orders with one id, which a sender with a lost disk may take.
    pub fn content(&self) -> [u8; 8] {
        (hash(&(self.to, &self.text)) ^ u64::from_le_bytes(self.id.0)).to_le_bytes()
    }

    fn size(&self) -> usize {
        self.text.len() + ORDER_OVERHEAD
    }
}

impl Bundle {
    /// Those of `waiting` that have waited longest, as far as they fit in the fleet's room. Each
    /// comes after the run from which it has waited.
    pub fn fill<'a>(
        fleet: &Fleet,
        waiting: impl Iterator<Item = (Run, &'a Letter)>,
    ) -> Option<Self> {
        let (room, mut size) = (room(fleet), 0);
        // A new epoch may have less room than an order was taken for.
        let mut waiting = Vec::from_iter(waiting.filter(|it| it.1.size() <= room));
        waiting.sort_by_key(|it| it.0);
        let since = waiting.first()?.0;
        let fitting = waiting.into_iter().map(|it| it.1).take_while(|it| {
            size += it.size();
            size <= room
        });
        let letters = fitting.cloned().collect();
        Some(Bundle { letters, since })
    }

    /// If it was due in a run that carried no order, either it or a better bid did not arrive. One that
    /// never does would keep its place for good, so in `run` it bids as a new one if the `coin` says so.
    pub fn give_way(&mut self, idle_run: Option<Run>, run: Run, coin: bool) {
        if coin && Some(self.since) <= idle_run {
            self.since = run;
        }
    }

    /// What the sender enters in `run`. From the top: the runs that the bundle has waited, a hash
    /// that breaks ties, and its size. It is never 0.
    pub fn bid(&self, fleet: &Fleet, run: Run) -> u32 {
        let runs = (run + 1).saturating_sub(self.since);
        let steps = runs.saturating_sub(EXACT_WAIT).div_ceil(WAIT_STEP);
        let wait = (runs.min(EXACT_WAIT) + steps).min(LONGEST_WAIT) as u32;
        let lot = (hash(&(run, self)) >> (Digest::BITS - HASH_BITS)) as u32;
        let size: usize = self.letters.iter().map(Letter::size).sum();
        let parts = (PARTS * size).div_ceil(room(fleet)).clamp(1, PARTS);
        let bid = wait << WAIT_SHIFT | (parts - 1) as u32;
        with_lot(bid, (lot << SIZE_BITS) as u8)
    }

    /// Whether it may be the bundle behind `bid`, once it has travelled.
    pub fn has_bid(&self, fleet: &Fleet, run: Run, bid: u32) -> bool {
        (self.bid(fleet, run) ^ bid).trailing_zeros() >= WAIT_SHIFT
    }

    /// The senders whose bundles a run with these `entries` wants, each with its bid: from the
    /// greatest bid down, each that still fits.
    pub fn wanted(fleet: &Fleet, entries: &[(StationId, Entry)]) -> Vec<(StationId, u32)> {
        let Some(field) = bid_field(fleet) else {
            return Vec::new();
        };
        Bundle::winners(entries.iter().map(|(id, entry)| (*id, entry.values[field])))
    }

    /// Its letters, less any that `snapshot` has a dispatch of.
    pub(super) fn new_letters(
        &self,
        from: StationId,
        snapshot: &Snapshot,
    ) -> Vec<(StationId, Letter)> {
        let is_new = |it: &&Letter| snapshot.dispatches(from).all(|d| d.content != it.content());
        (self
            .letters
            .iter()
            .filter(is_new)
            .map(|it| (from, it.clone())))
        .collect()
    }

    pub(super) fn winners(bids: impl Iterator<Item = (StationId, u32)>) -> Vec<(StationId, u32)> {
        let mut bids: Vec<_> = bids.filter(|&(_, bid)| bid != 0).collect();
        // Relays keep bundles in the same order.
        bids.sort_by_key(|&(id, bid)| Reverse((bid, id)));
        let mut room = PARTS;
        bids.retain(|(_, bid)| {
            let rest = room.checked_sub(*bid as usize % PARTS + 1);
            room = rest.unwrap_or(room);
            rest.is_some()
        });
        bids.truncate(MAX_SENDERS);
        bids
    }
}

/// The same `bid`, with other bits to break ties. They are not all 0, so no bid is.
pub(super) fn with_lot(bid: u32, lot: u8) -> u32 {
    let mask = ((1 << HASH_BITS) - 1) << SIZE_BITS;
    bid & !mask | (u32::from(lot) & mask).max(1 << SIZE_BITS)
}

impl Snapshot {
    /// The last run that rover `id` entered. One that only another epoch had may have no row.
    pub fn last_heard(&self, fleet: &Fleet, id: StationId) -> Option<Run> {
        let row = fleet.is_rover(id).then(|| self.row(id))?;
        row.name.run.max(row.claimed)
    }

    /// Whether it holds or awaits a receipt for this `letter`, which is then not to be offered. One may
    /// stand for all that went to its addressee in the run that `carried` it.
    pub fn expects_receipt(
        &self,
        fleet: &Fleet,
        from: StationId,
        letter: &Letter,
        carried: Option<Run>,
    ) -> bool {
        let mut own = self.dispatches(from).filter(|it| {
            it.content == letter.content() || (it.to, Some(it.run)) == (letter.to, carried)
        });
        own.any(|it| {
            it.unconfirmed.is_some() || it.to.is_none_or(|to| self.awaits(fleet, to, it.run))
        })
    }

    /// Whether rover `id` entered the recent `run`, and has yet to say that it committed that.
    fn awaits(&self, fleet: &Fleet, id: StationId, run: Run) -> bool {
        self.last_heard(fleet, id) == Some(run) && self.run() <= Some(run + AWAITED_RUNS)
    }
}

/// Keeps the dispatches that `entries` show to have arrived, until their senders have seen that, and those
/// whose addressees are awaited. A sender offers any other again.
pub(super) fn confirm(
    fleet: &Fleet,
    (snapshot, follows): (&mut Snapshot, Option<Run>),
    entries: &[(StationId, Standing)],
) {
    let standing = |id| Some(entries.iter().find(|it| it.0 == id)?.1);
    let mut dispatches = core::mem::take(&mut snapshot.dispatches);
    dispatches.retain_mut(|it| {
        if it.from == FORGOTTEN {
            return true;
        }
        let run = Some(it.run);
        // The receipt was in the snapshot of this run, at the latest.
        let shown_by = follows.min(Some(it.run + 1 + it.to.map_or(0, |_| AWAITED_RUNS)));
        // Only a later row shows the sender that a disk which it gets back is too old to know.
        // One that sleeps between runs is never an owner, and writes its row by a claim.
        let has_seen = |sender: Standing| {
            sender.committed() >= shown_by
                && (sender.is_owner || snapshot.row(it.from).name.run > shown_by)
        };
        let is_known = it.unconfirmed.is_some() && standing(it.from).is_some_and(has_seen);
        it.unconfirmed = it.unconfirmed.or_else(|| match it.to {
            Some(to) => (standing(to)?.committed() == run).then_some(0),
            None => {
                let holders = entries
                    .iter()
                    .filter(|it| it.1.committed() == run)
                    .map(|it| it.0);
                let count = holders.clone().count();
                // Added rovers that have yet to come are no voters.
                (count >= fleet.quorum() || snapshot.header()?.is_quorum(fleet.link(), holders))
                    .then(|| (fleet.rovers() - count) as u16)
            }
        });
        let is_awaited = |to| standing(to).is_none() && snapshot.awaits(fleet, to, it.run);
        (it.unconfirmed.is_some() || it.to.is_some_and(is_awaited))
            && !is_known
            && fleet.is_rover(it.from)
    });
    if dispatches.len() > MAX_RECEIPTS {
        let has_twin = |at: usize| {
            dispatches[at + 1..]
                .iter()
                .any(|it| it.trip() == dispatches[at].trip())
        };
        let mut places = Vec::from_iter(0..dispatches.len());
        places.sort_by_key(|&at| {
            (
                dispatches[at].from != FORGOTTEN,
                dispatches[at].unconfirmed.is_some(),
                !has_twin(at),
            )
        });
        // A sender that missed the carrying run cannot tell twins, so those leave the sign too.
        places.truncate(dispatches.len() + 1 - MAX_RECEIPTS);
        forget(&mut dispatches, |at, _| places.contains(&at));
    }
    snapshot.dispatches = dispatches;
}

/// Drops the dispatches at the places that have no room, and leaves a sign of that.
pub(super) fn forget(dispatches: &mut Vec<Dispatch>, goes: impl Fn(usize, &Dispatch) -> bool) {
    let mut last = None;
    for (at, it) in core::mem::take(dispatches).into_iter().enumerate() {
        match it.from == FORGOTTEN || goes(at, &it) {
            true => last = last.max(Some(it.run)),
            false => dispatches.push(it),
        }
    }
    if let Some(run) = last {
        let sign = Dispatch {
            from: FORGOTTEN,
            to: None,
            content: [0; 8],
            run,
            unconfirmed: Some(0),
        };
        dispatches.insert(0, sign);
    }
}

fn room(fleet: &Fleet) -> usize {
    fleet.needs().order_bytes + ORDER_OVERHEAD
}
