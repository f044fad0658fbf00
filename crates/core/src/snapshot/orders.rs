//! Orders in a run: a rover's bundle of letters and notes, and its bid for the room.

use alloc::string::String;
use alloc::vec::Vec;
use core::cmp::Reverse;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::entry::bid_field;
use super::{Digest, Entry, hash};
use crate::algorithms::{BID_BITS, ORDERS};
use crate::fleet::lengths::room::{MAX_SENDERS, ORDER_OVERHEAD};
use crate::{Decision, Fleet, OrderId, Run, StationId};

const HASH_BITS: u32 = 4;
const SIZE_BITS: u32 = 4;
const WAIT_SHIFT: u32 = HASH_BITS + SIZE_BITS;

/// The waits above the longest are for urgent orders, and the last for those that no run has spread.
const UNHEARD: Run = (1 << (BID_BITS - WAIT_SHIFT)) - 1;
const LONGEST_WAIT: Run = UNHEARD - 8;

/// A bid tells so many runs of waiting exactly, and more in steps of [`WAIT_STEP`].
const EXACT_WAIT: Run = UNHEARD / 2;
const WAIT_STEP: Run = 16;

/// A bid gives its bundle's size in so many parts of the room.
const PARTS: usize = 1 << SIZE_BITS;

/// A bundle's room allows for many letters with no text. So a text of this length leaves a byte over for its place.
const LEAST_LEN_WITH_A_LONG_PLACE: usize = 4;

/// Stands for an order's id, addressee and text. A sender with a lost disk may take two orders with one id.
pub(crate) type Content = [u8; 8];

/// An order as it travels, and as a result shows it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Letter {
    pub id: OrderId,
    pub given: Moment,
    pub terms: Terms,
    pub to: Option<StationId>,
    pub text: String,
}

/// An order's last run, and whether it is urgent. Stores hold the first two as an `Option`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Terms {
    Open,
    Until(Run),
    Urgent(Option<Run>),
}

/// An order that a run has brought to a rover, whether or not it is in the result.
#[derive(Clone, Debug)]
pub(crate) struct Brought {
    pub from: StationId,
    pub letter: Letter,
    /// The run to which it was offered, and any that has carried it.
    pub offered: Run,
    pub carried: Option<Run>,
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
    /// A greater place takes a byte more.
    const LAST_SHORT_PLACE: u32 = 1023;
    pub(crate) const LAST_PLACE: u32 = (1 << 16) - 1;

    /// A start leaves the places before this one to the orders of its period that its log may lack.
    pub(crate) const AFTER_A_START: u32 = 8192;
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

/// What a rover tells the fleet about an order. It takes the room of one with no text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Note {
    /// From an addressee whose entry cannot show that it holds the order.
    Receipt(Receipt),
    /// From the sender.
    Withdrawal { content: Content },
}

/// An addressee has on its disk the result of a `run` that carried this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub from: StationId,
    pub content: Content,
    pub run: Run,
    pub is_for_all: bool,
}

/// What may go in a bundle.
#[derive(Clone, Copy)]
pub(crate) enum Item<'a> {
    Letter(&'a Letter),
    Note(Note),
}

/// What one station sends in one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Bundle {
    pub(super) letters: Vec<Letter>,
    pub(super) notes: Vec<Note>,
    /// The run from which the first has waited, or a later one if it only takes spare room. It travels in
    /// the bid alone.
    #[serde(skip)]
    pub(super) since: Run,
    /// If they are repeats, the run that last carried each letter. A result then has only those whose
    /// addressees have entered its run. That travels only on a fence.
    #[serde(skip)]
    pub(super) carried: Vec<Run>,
    /// Whether it has only urgent letters that no run has carried, and withdrawals of urgent ones. `since` is then 0, or follows the last run that spread them.
    #[serde(skip)]
    pub is_urgent: bool,
}

impl Terms {
    pub fn new(last_run: Option<Run>, is_urgent: bool) -> Terms {
        match is_urgent {
            true => Terms::Urgent(last_run),
            false => last_run.map_or(Terms::Open, Terms::Until),
        }
    }
}

impl Letter {
    pub fn content(&self) -> Content {
        (hash(&(self.to, &self.text)) ^ u64::from_le_bytes(self.id.0)).to_le_bytes()
    }

    pub fn urgent_since(&self) -> Option<Run> {
        self.is_urgent().then_some(self.given.run)
    }

    /// Those that a `decision` [shows](Self::shown), each with its sender.
    pub fn all_in(decision: &Decision) -> Vec<(StationId, Letter)> {
        #[derive(Deserialize)]
        struct Shown {
            id: OrderId,
            from: StationId,
            to: Option<StationId>,
            text: String,
            #[serde(default)]
            given: Run,
            #[serde(default)]
            place: u32,
            last_run: Option<Run>,
            #[serde(default)]
            urgent: bool,
        }
        let shown = Vec::<Shown>::deserialize(&decision.result[ORDERS]).unwrap_or_default();
        Vec::from_iter(shown.into_iter().map(|it| {
            let letter = Letter {
                id: it.id,
                given: Moment {
                    run: it.given,
                    place: it.place,
                },
                terms: Terms::new(it.last_run, it.urgent),
                to: it.to,
                text: it.text,
            };
            (it.from, letter)
        }))
    }

    pub fn last_run(&self) -> Option<Run> {
        match self.terms {
            Terms::Open => None,
            Terms::Until(run) => Some(run),
            Terms::Urgent(run) => run,
        }
    }

    pub fn is_urgent(&self) -> bool {
        matches!(self.terms, Terms::Urgent(_))
    }

    /// Whether `run` is after its last.
    pub fn is_past(&self, run: Run) -> bool {
        self.last_run().is_some_and(|last| last < run)
    }

    /// As a result has it.
    pub fn shown(&self, from: StationId) -> Value {
        let (id, to, text, given) = (self.id, self.to, &self.text, self.given.run);
        let mut order = json!({"id": id, "from": from, "to": to, "text": text, "given": given, "last_run": self.last_run()});
        if self.given.place > 0 {
            order["place"] = self.given.place.into();
        }
        if self.is_urgent() {
            order["urgent"] = true.into();
        }
        order
    }
}

impl Item<'_> {
    fn size(self) -> usize {
        match self {
            Item::Letter(letter) if letter.given.place > Moment::LAST_SHORT_PLACE => {
                ORDER_OVERHEAD + letter.text.len().max(LEAST_LEN_WITH_A_LONG_PLACE)
            }
            Item::Letter(letter) => ORDER_OVERHEAD + letter.text.len(),
            Item::Note(_) => ORDER_OVERHEAD,
        }
    }
}

impl Bundle {
    /// The same with `id` for each station that it names, and for an addressee where it has none.
    pub(super) fn with_only(&self, id: StationId) -> Bundle {
        let mut copy = self.clone();
        copy.letters.iter_mut().for_each(|it| it.to = Some(id));
        for note in &mut copy.notes {
            if let Note::Receipt(receipt) = note {
                receipt.from = id;
            }
        }
        copy
    }

    /// Those of `waiting` that have waited longest, as far as they fit in the fleet's room. Each
    /// comes after the run from which it has waited.
    pub fn fill<'a>(fleet: &Fleet, waiting: impl Iterator<Item = (Run, Item<'a>)>) -> Option<Self> {
        let (room, mut size) = (room(fleet), 0);
        // A new epoch may have less room than an order was taken for.
        let fits =
            |item| !matches!(item, Item::Letter(it) if ORDER_OVERHEAD + it.text.len() > room);
        let mut waiting = Vec::from_iter(waiting.filter(|it| fits(it.1)));
        waiting.sort_by_key(|it| it.0);
        let since = waiting.first()?.0;
        let fitting = waiting.into_iter().map(|it| it.1).take_while(|it| {
            size += it.size().min(room);
            size <= room
        });
        let (mut letters, mut notes) = (Vec::new(), Vec::new());
        fitting.for_each(|item| match item {
            Item::Letter(letter) => letters.push(letter.clone()),
            Item::Note(note) => notes.push(note),
        });
        Some(Bundle {
            letters,
            notes,
            since,
            ..Bundle::default()
        })
    }

    /// Makes repeats of its letters, each of which a run has `carried`.
    pub fn into_repeats(mut self, carried: impl Fn(&Letter) -> Run) -> Self {
        self.carried = self.letters.iter().map(carried).collect();
        self
    }

    pub fn urgent_letters(&self) -> impl Iterator<Item = &Letter> {
        self.letters.iter().filter(|it| it.is_urgent())
    }

    /// If it was due in a run that carried no order, either it or a better bid did not arrive. One that
    /// never does would keep its place for good, so in `run` it bids as a new one if the `coin` says so.
    pub fn give_way(&mut self, idle_run: Option<Run>, run: Run, coin: bool) {
        if coin && !self.is_urgent && Some(self.since) <= idle_run {
            self.since = run;
        }
    }

    /// What the sender enters in `run`. From the top: the runs that the bundle has waited, a hash
    /// that breaks ties, and its size. It is never 0.
    pub fn bid(&self, fleet: &Fleet, run: Run) -> u32 {
        let runs = (run + 1).saturating_sub(self.since);
        let steps = runs.saturating_sub(EXACT_WAIT).div_ceil(WAIT_STEP);
        let wait = match self.is_urgent {
            true if self.since == 0 => UNHEARD,
            true => (LONGEST_WAIT + runs.max(1)).min(UNHEARD - 1),
            false if !self.carried.is_empty() => 0,
            false => (1 + runs.min(EXACT_WAIT) + steps).min(LONGEST_WAIT),
        } as u32;
        let lot = (hash(&(run, &self.letters)) >> (Digest::BITS - HASH_BITS)) as u32;
        let notes = self.notes.iter().copied().map(Item::Note);
        let items = self.letters.iter().map(Item::Letter).chain(notes);
        let size: usize = items.map(Item::size).sum();
        // A lone note fits the padding that each sender has, so a small room too takes four of those.
        let is_lone_note = self.letters.is_empty() && self.notes.len() == 1;
        let size = if is_lone_note { 0 } else { size };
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
    pub(super) fn wanted(fleet: &Fleet, entries: &[(StationId, Entry)]) -> Vec<(StationId, u32)> {
        let Some(field) = bid_field(fleet) else {
            return Vec::new();
        };
        Bundle::winners(entries.iter().map(|(id, entry)| (*id, entry.values[field])))
    }

    pub fn winners(bids: impl Iterator<Item = (StationId, u32)>) -> Vec<(StationId, u32)> {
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

/// How long the bundle of this `bid` has waited. It is 0 for one of repeats.
pub(crate) fn wait_of(bid: u32) -> u8 {
    (bid >> WAIT_SHIFT) as u8
}

pub(crate) fn is_urgent(wait: u8) -> bool {
    Run::from(wait) > LONGEST_WAIT
}

pub(crate) fn is_unheard(wait: u8) -> bool {
    Run::from(wait) == UNHEARD
}

/// The same `bid`, with other bits to break ties. They are not all 0, so no bid is.
pub(super) fn with_lot(bid: u32, lot: u8) -> u32 {
    let mask = ((1 << HASH_BITS) - 1) << SIZE_BITS;
    bid & !mask | (u32::from(lot) & mask).max(1 << SIZE_BITS)
}

fn room(fleet: &Fleet) -> usize {
    fleet.needs().order_bytes + ORDER_OVERHEAD
}

#[test]
fn letters_with_the_last_place_fit_a_bundle_s_room() {
    use crate::fleet::lengths::room::bundle_room;
    for (order_bytes, len) in [16, 128, 512, 1024]
        .into_iter()
        .flat_map(|it| (0..=it).map(move |len| (it, len)))
    {
        let run = u32::MAX.into();
        let letter = Letter {
            id: OrderId::of_key(""),
            given: Moment {
                run,
                place: Moment::LAST_PLACE,
            },
            terms: Terms::Urgent(Some(run)),
            to: Some(9_999),
            text: "x".repeat(len),
        };
        let count = (order_bytes + ORDER_OVERHEAD) / Item::Letter(&letter).size();
        let bundle = Bundle {
            letters: vec![letter; count],
            ..Bundle::default()
        };
        let bytes = postcard::to_allocvec(&bundle).unwrap().len();
        assert!(
            bytes <= bundle_room(order_bytes),
            "{count} of {len} bytes take {bytes}"
        );
    }
}
