//! The orders that this station has taken, until they have arrived and for a while after.

use alloc::collections::VecDeque;
use alloc::string::String;

use serde::{Deserialize, Serialize};

use crate::book::orders::{Dispatch, Letter};
use crate::book::{Book, Bundle};
use crate::{Fleet, OrderId, Run, StationId};

/// The most orders that wait at one station.
const MAX_WAITING: usize = 64;

/// The most orders whose fate a station remembers once they no longer wait.
const MAX_ENDED: usize = 1024;

/// A message for the fleet or for one rover.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Order {
    /// A station takes one order under each id.
    pub id: OrderId,
    /// The rover that it is for, or none for all. Every rover can read it.
    pub to: Option<StationId>,
    /// The message.
    pub text: String,
    /// No later run carries it.
    pub last_run: Option<Run>,
}

/// What has become of an order that is on its sender's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OrderFate {
    /// No run is known to have carried it. The station offers it to every run.
    Waiting,
    /// It is in the result of this run, but is not known to have arrived. If the next run does not
    /// show that, the station offers it again once its addressee is heard.
    Carried(Run),
    /// It came back with an old disk. It may have arrived or been withdrawn, and is not offered again.
    Unknown,
    /// Its addressee has committed a run that carried it. For an order to all, a quorum has.
    Delivered {
        /// That run.
        run: Run,
        /// For an order to all, the rovers that did not say so. They may learn the run later.
        unconfirmed: u16,
    },
    /// Its last run has passed, and it is not known to have arrived.
    Expired,
    /// No run that starts from now on carries it, and it is not known to have arrived.
    Withdrawn,
}

/// Why an order is not taken.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderRefusal {
    /// The fleet reserves no room.
    #[error("this fleet has no room for orders: list \"orders\" among its algorithms")]
    NoRoom,
    /// The text is longer than the room.
    #[error("the text has {len} bytes, but this fleet's runs have room for {most}")]
    TooLong {
        /// The text's bytes.
        len: usize,
        /// The room.
        most: usize,
    },
    /// The sender or the addressee is no rover.
    #[error("station {0} is not a rover of this fleet")]
    NotARover(StationId),
    /// The id came before with another order.
    #[error("the key was already used for a different order")]
    KeyReused,
    /// The station cannot name the first run.
    #[error("the station has no time lock yet")]
    NoTimeLock,
    /// The order could be in no run.
    #[error("the last run has started: the next is {0}")]
    TooLate(Run),
    /// The outbox is full.
    #[error("{MAX_WAITING} orders are waiting at this station already")]
    Busy,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Outbox {
    /// Each with the last run known to have carried it.
    open: VecDeque<(Letter, Option<Run>)>,
    ended: VecDeque<Ended>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Ended {
    id: OrderId,
    content: [u8; 8],
    fate: OrderFate,
}

impl Outbox {
    /// Takes an order of station `from`, unless it has been taken before. Returns whether it is new.
    pub fn take(
        &mut self,
        fleet: &Fleet,
        from: StationId,
        order: Order,
        first_run: Option<Run>,
    ) -> Result<bool, OrderRefusal> {
        let letter = Letter {
            id: order.id,
            given: first_run.unwrap_or(0),
            last_run: order.last_run.map(|run| run.min(u32::MAX.into())),
            to: order.to,
            text: order.text,
        };
        let open = self.open.iter().find(|(it, _)| it.id == letter.id);
        let ended = self.ended.iter().find(|it| it.id == letter.id);
        let (len, most) = (letter.text.len(), fleet.needs().order_bytes);
        let stranger = [from]
            .into_iter()
            .chain(letter.to)
            .find(|&id| !fleet.is_rover(id));
        match (open.map(|(it, _)| it.content())).or(ended.map(|it| it.content)) {
            Some(content) if content == letter.content() => Ok(false),
            Some(_) => Err(OrderRefusal::KeyReused),
            None if most == 0 => Err(OrderRefusal::NoRoom),
            None if let Some(id) = stranger => Err(OrderRefusal::NotARover(id)),
            None if len > most => Err(OrderRefusal::TooLong { len, most }),
            None if first_run.is_none() => Err(OrderRefusal::NoTimeLock),
            None if is_past(&letter, letter.given) => Err(OrderRefusal::TooLate(letter.given)),
            None if self.open.len() >= MAX_WAITING => Err(OrderRefusal::Busy),
            None => {
                self.open.push_back((letter, None));
                Ok(true)
            }
        }
    }

    /// What a run has shown is told only once it `is_over`.
    pub fn fate(&self, id: OrderId, is_over: impl Fn(Run) -> bool) -> Option<OrderFate> {
        if let Some((_, carried)) = self.open.iter().find(|(it, _)| it.id == id) {
            let carried = carried.filter(|&run| is_over(run));
            return Some(carried.map_or(OrderFate::Waiting, OrderFate::Carried));
        }
        Some(match self.ended.iter().find(|it| it.id == id)?.fate {
            OrderFate::Delivered { run, .. } if !is_over(run + 1) => OrderFate::Carried(run),
            fate => fate,
        })
    }

    /// What station `from` offers to `run`, given the newest `book` that it holds.
    pub fn bundle(&self, fleet: &Fleet, from: StationId, run: Run, book: &Book) -> Option<Bundle> {
        let was_heard = |id| {
            let row = book.row(id);
            book.run() == row.stamped.run.max(row.claimed)
        };
        let due = self.open.iter().filter(|(letter, carried)| {
            let mut dispatches = book.dispatches(from);
            letter.given <= run
                && !is_past(letter, run)
                && dispatches.all(|it| it.content != letter.content())
                && (carried.is_none() || letter.to.is_none_or(was_heard))
        });
        // An order that a run has carried waits anew, or one to a deaf rover would block the rest.
        let since =
            |letter: &Letter, carried: Option<Run>| carried.map_or(letter.given, |run| run + 1);
        Bundle::fill(fleet, due.map(|(it, carried)| (since(it, *carried), it)))
    }

    /// Takes what a committed run says of this station's orders.
    pub fn settle<'a>(&mut self, dispatches: impl Iterator<Item = &'a Dispatch>) {
        for dispatch in dispatches {
            let is_it = |letter: &Letter| letter.content() == dispatch.content;
            let Some(unconfirmed) = dispatch.unconfirmed else {
                let open = self.open.iter_mut().filter(|(letter, _)| is_it(letter));
                open.for_each(|(_, carried)| *carried = Some(dispatch.run));
                continue;
            };
            self.end(OrderFate::Unknown, is_it);
            // A receipt may follow a withdrawal too.
            for ended in (self.ended.iter_mut()).filter(|it| it.content == dispatch.content) {
                let run = dispatch.run;
                ended.fate = OrderFate::Delivered { run, unconfirmed };
            }
        }
    }

    /// Gives up the orders whose receipts `run` was the last to bring.
    pub fn expire(&mut self, run: Run) {
        self.end(OrderFate::Expired, |letter| is_past(letter, run));
    }

    /// Has no order wait for a run after this one.
    pub fn offer_from(&mut self, run: Run) {
        (self.open.iter_mut()).for_each(|(letter, _)| letter.given = letter.given.min(run));
    }

    pub fn withdraw(&mut self, id: OrderId) {
        self.end(OrderFate::Withdrawn, |letter| letter.id == id);
    }

    /// Gives up the orders that a later disk has offered to the runs `through` this one.
    pub fn doubt(&mut self, through: Option<Run>) {
        self.end(OrderFate::Unknown, |letter| Some(letter.given) <= through);
    }

    fn end(&mut self, fate: OrderFate, ends: impl Fn(&Letter) -> bool) {
        for (letter, _) in self.open.iter().filter(|(letter, _)| ends(letter)) {
            let (id, content) = (letter.id, letter.content());
            self.ended.push_back(Ended { id, content, fate });
        }
        self.open.retain(|(letter, _)| !ends(letter));
        (self.ended).drain(..self.ended.len().saturating_sub(MAX_ENDED));
    }
}

fn is_past(letter: &Letter, run: Run) -> bool {
    letter.last_run.is_some_and(|last| last < run)
}
