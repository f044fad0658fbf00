//! An order as its sender's clients see it.

use alloc::string::String;

use serde::{Deserialize, Serialize};

use crate::snapshot::orders::{Content, Letter, Moment};
use crate::{OrderId, Run, StationId};

/// The most bytes of an urgent order's text.
pub(super) const MAX_URGENT_LEN: usize = 200;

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
    /// Whether it goes ahead of all others, and also in runs that abort.
    pub is_urgent: bool,
    /// If a disk has taken it before: the first run that could then have carried it.
    pub given: Option<Run>,
    /// The place that this disk gave it among the orders with that `given`.
    pub place: Option<u32>,
}

/// What a client knows of an order that it gives no `given`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sending {
    /// No station has acknowledged its key.
    First,
    /// A log that is lost may have.
    MayBeRepeat,
}

/// What has become of an order that is on its sender's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OrderFate {
    /// No run is known to have carried it. The station offers it to every run.
    Waiting,
    /// It is in the result of this run, but is not known to have arrived. Unless a later run
    /// shows that, the station offers it again.
    Carried(Run),
    /// It came back with an old disk, or its receipt may have had no room. It may have arrived or been
    /// withdrawn, and is not offered again.
    Unknown,
    /// Its addressee has saved the result of a run that carried it. For an order to all, a quorum of the rovers have.
    Delivered {
        /// That run.
        run: Run,
        /// For an order to all, the rovers that did not say so. They may learn the run later.
        unconfirmed: u16,
    },
    /// Its last run has passed, and it is not known to have arrived.
    Expired,
    /// A run has committed its withdrawal, so no later one carries it. It is not known to have arrived.
    Withdrawn,
    /// The station no longer offers it. It waits for a run to commit that, and for any receipt that is due.
    Withdrawing,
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
    /// The text is too long to go ahead of others.
    #[error("the text has {0} bytes, but an urgent order may have {MAX_URGENT_LEN}")]
    TooLongToBeUrgent(usize),
    /// The sender or the addressee is no rover.
    #[error("station {0} is not a rover of this fleet")]
    NotARover(StationId),
    /// The id came before with another order.
    #[error("the key was already used for a different order")]
    KeyReused,
    /// The station cannot name the first run.
    #[error("the station has no time lock yet")]
    NoTimeLock,
    /// Only a reading that may yet be taken back says that the order is too late.
    #[error("the clock says that the last run has started, but has yet to be proven right")]
    UnprovenTime,
    /// The order could be in no run.
    #[error("the last run has started: the next is {0}")]
    TooLate(Run),
    /// So many orders wait for the same addressee that the outbox takes no more.
    #[error("{0} orders for this addressee are waiting at this station already")]
    Busy(usize),
    /// So many withdrawals wait for a run that it takes no more orders.
    #[error(
        "{0} withdrawals are waiting at this station: send this again once runs have committed some"
    )]
    Withdrawing(usize),
    /// An inbox could not put it after the last.
    #[error(
        "this period has no place left for an order: send this again once the next run has started"
    )]
    NoRank,
    /// It may be the repeat of one whose withdrawal nobody remembers.
    #[error(
        "the station has forgotten withdrawals of the last day, and this key may be among them: send it again with \
         the `given` of its first answer, or with `\"first\": true` if it has never had one"
    )]
    Undated,
}

/// Stores hold these by their rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Urgency {
    /// The order ended under an earlier release.
    NotRecorded,
    Plain,
    Urgent,
}

impl Urgency {
    fn of(letter: &Letter) -> Self {
        if letter.is_urgent() {
            Urgency::Urgent
        } else {
            Urgency::Plain
        }
    }
}

/// An order without its text.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Summary {
    pub id: OrderId,
    /// All zeros if it is not known.
    pub content: Content,
    pub fate: OrderFate,
    /// When it was given and its last run, if they are known.
    pub span: Option<(Moment, Option<Run>)>,
    pub urgency: Urgency,
}

impl Summary {
    pub fn new(letter: &Letter, fate: OrderFate) -> Self {
        Summary {
            id: letter.id,
            content: letter.content(),
            fate,
            span: Some((letter.given, letter.last_run())),
            urgency: Urgency::of(letter),
        }
    }

    pub fn may_be_of(&self, letter: &Letter) -> bool {
        [letter.content(), Content::default()].contains(&self.content)
            && [Urgency::of(letter), Urgency::NotRecorded].contains(&self.urgency)
            && self.span.is_none_or(|it| it.1 == letter.last_run())
    }

    pub fn urgent_since(&self) -> Option<Run> {
        (self.urgency == Urgency::Urgent).then(|| self.given())
    }

    pub fn is_delivered(&self) -> bool {
        matches!(self.fate, OrderFate::Delivered { .. })
    }

    /// The first run that could have carried it, or 0.
    pub fn given(&self) -> Run {
        self.span.map_or(0, |it| it.0.run)
    }
}
