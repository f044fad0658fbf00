//! The orders that this station has taken, until they have arrived and for a while after.

use alloc::collections::VecDeque;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::snapshot::orders::{AWAITED_RUNS, Dispatch, FORGOTTEN, Letter};
use crate::snapshot::{Bundle, Snapshot, count};
use crate::storage::lineage::{Lineage, MAX_WAITING};
use crate::storage::store::load;
use crate::{Fleet, OrderId, Record, Run, StationId, Store, StoreError};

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
    /// If a disk has taken it before: the first run that could then have carried it.
    pub given: Option<Run>,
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
    /// Only a reading that may yet be taken back says that the order is too late.
    #[error("the clock says that the last run has started, but has yet to be proven right")]
    UnprovenTime,
    /// The order could be in no run.
    #[error("the last run has started: the next is {0}")]
    TooLate(Run),
    /// The outbox is full.
    #[error("{MAX_WAITING} orders are waiting at this station already")]
    Busy,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Outbox {
    open: VecDeque<Open>,
    ended: VecDeque<Summary>,
    /// The last run to change any fate, and those fates as they are told until its deadline.
    row_cipher: (Run, Vec<(OrderId, OrderFate)>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Open {
    letter: Letter,
    /// The first run that this disk could offer it to.
    taken: Run,
    /// The last run known to have carried it.
    carried: Option<Run>,
}

/// An order without its text.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Summary {
    id: OrderId,
    content: [u8; 8],
    fate: OrderFate,
    /// Its `given` and its last run, if they are known.
    span: Option<(Run, Option<Run>)>,
}

impl Outbox {
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        Ok(load(store, Record::Outbox)?.unwrap_or_default())
    }

    /// Takes an order of station `from`, unless it has been taken before. Returns whether it is new.
    /// Whatever the clock reads, the runs before `proven` have started. The log `may_lack` earlier orders.
    pub fn take(
        &mut self,
        fleet: &Fleet,
        from: StationId,
        order: Order,
        (first_run, proven): (Option<Run>, Run),
        (lineage, may_lack): (&mut Lineage, bool),
    ) -> Result<bool, OrderRefusal> {
        let taken = first_run.unwrap_or(0);
        let given = order.given.map_or(taken, |given| given.min(taken));
        let (id, is_resent) = (order.id, order.given.is_some());
        let given = lineage.moment(id, given, is_resent, may_lack);
        let letter = Letter {
            id,
            given,
            last_run: order.last_run.map(|run| run.min(u32::MAX.into())),
            to: order.to,
            text: order.text,
        };
        let (len, most) = (letter.text.len(), fleet.needs().order_bytes);
        let mut parties = [from].into_iter().chain(letter.to);
        let stranger = parties.find(|&id| !fleet.is_rover(id));
        match self.find(letter.id) {
            Some(first) if first.is_of(&letter) => return Ok(false),
            Some(_) => return Err(OrderRefusal::KeyReused),
            None if lineage.was_withdrawn(id) => {
                let summary = Summary::new(&letter, OrderFate::Withdrawn);
                if lineage.withdrew_another(id, summary.digest()) {
                    return Err(OrderRefusal::KeyReused);
                }
                self.remember(summary);
                return Ok(true);
            }
            None if order
                .given
                .is_some_and(|run| lineage.may_have_withdrawn(id, run)) =>
            {
                self.remember(Summary::new(&letter, OrderFate::Unknown));
                return Ok(true);
            }
            // A lost disk may have had it carried in time, and its receipt may yet come.
            None if is_past(&letter, taken.min(proven)) && !is_past(&letter, given.run) => {
                self.remember(Summary::new(&letter, OrderFate::Expired));
            }
            None if most == 0 => return Err(OrderRefusal::NoRoom),
            None if let Some(id) = stranger => return Err(OrderRefusal::NotARover(id)),
            None if len > most => return Err(OrderRefusal::TooLong { len, most }),
            None if first_run.is_none() => return Err(OrderRefusal::NoTimeLock),
            None if is_past(&letter, given.run) && !is_past(&letter, proven) => {
                return Err(OrderRefusal::UnprovenTime);
            }
            None if is_past(&letter, given.run) => return Err(OrderRefusal::TooLate(taken)),
            None if self.open.len() >= MAX_WAITING => return Err(OrderRefusal::Busy),
            None => self.open.push_back(Open {
                letter,
                taken,
                carried: None,
            }),
        }
        lineage.note_order(id, given);
        Ok(true)
    }

    /// What a run has shown is told only once it `is_over`.
    pub fn fate(&self, id: OrderId, is_over: impl Fn(Run) -> bool) -> Option<OrderFate> {
        let (run, told) = &self.row_cipher;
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
        let is_overtaken = fates == [OrderFate::Expired, OrderFate::Withdrawn].map(Some);
        self.fate(id, |run| is_over(run) && !is_overtaken)
    }

    /// The first run that could have carried an order.
    pub fn given(&self, id: OrderId) -> Option<Run> {
        Some(self.find(id)?.span?.0)
    }

    pub fn text(&self, id: OrderId) -> Option<&str> {
        Some(&self.open.iter().find(|it| it.letter.id == id)?.letter.text)
    }

    /// What station `from` offers to `run`, given the newest `snapshot` that it holds. It leaves out what
    /// has ended in the `latest` outbox, which the disk may not have yet.
    pub fn bundle(
        &self,
        latest: &Outbox,
        fleet: &Fleet,
        from: StationId,
        run: Run,
        snapshot: &Snapshot,
    ) -> Option<Bundle> {
        let due = self.open.iter().filter(
            |Open {
                 letter,
                 taken,
                 carried,
             }| {
                *taken <= run
                    && !is_past(letter, run)
                    && latest.open.iter().any(|it| it.letter.id == letter.id)
                    && !snapshot.expects_receipt(fleet, from, letter, *carried)
            },
        );
        let waiting =
            due.filter_map(|it| Some((it.waits_since(fleet, run, snapshot)?, &it.letter)));
        // A bundle has one bid, so a repeat beside an order that waits would take more than spare room.
        let is_spare = waiting.clone().all(|it| it.0 > run);
        Bundle::fill(fleet, waiting.filter(|it| is_spare || it.0 <= run))
    }

    /// Takes what a committed run says of this station's orders.
    pub fn settle<'a>(&mut self, dispatches: impl Iterator<Item = &'a Dispatch>) {
        for dispatch in dispatches {
            let is_it = |open: &Open| open.letter.content() == dispatch.content;
            let Some(unconfirmed) = dispatch.unconfirmed else {
                let open = self.open.iter_mut().filter(|open| is_it(open));
                open.for_each(|open| open.carried = Some(dispatch.run));
                continue;
            };
            // The snapshot may have kept one receipt for all that a run carried to one addressee.
            let run = dispatch.run;
            let went_along = |it: &Open| (it.carried, it.letter.to) == (Some(run), dispatch.to);
            let is_known = self.open.iter().any(|it| is_it(it) && went_along(it));
            let fate = OrderFate::Delivered { run, unconfirmed };
            self.end(fate, |it| is_it(it) || is_known && went_along(it));
            // A receipt may follow a withdrawal too.
            for ended in (self.ended.iter_mut()).filter(|it| it.content == dispatch.content) {
                ended.fate = fate;
            }
        }
    }

    /// Gives up the orders that no run can carry any more, if the committed `snapshot` may have forgotten their
    /// receipts since the sender's commit `before`.
    pub fn miss_receipts(&mut self, snapshot: &Snapshot, before: Option<Run>) {
        let forgotten = snapshot.dispatches(FORGOTTEN).map(|it| it.run).next();
        let next_run = count(snapshot.run());
        self.end(OrderFate::Unknown, |it| {
            is_past(&it.letter, next_run) && before.max(it.carried).max(Some(it.taken)) <= forgotten
        });
    }

    /// Gives up the orders whose receipts `run` was the last to bring. One that was carried, or may have
    /// been by a run up to `in_doubt`, waits for such a run to be `committed` here, which shows its receipt.
    /// It also waits while the snapshot `expects` one.
    pub fn expire(
        &mut self,
        run: Run,
        committed: Option<Run>,
        in_doubt: Option<Run>,
        expects: impl Fn(&Letter, Option<Run>) -> bool,
    ) {
        self.end(OrderFate::Expired, |it| {
            let may_have_arrived = it.carried.is_some() || Some(it.taken) <= in_doubt;
            is_past(&it.letter, run)
                && (is_past(&it.letter, committed.unwrap_or(0)) || !may_have_arrived)
                && !expects(&it.letter, it.carried)
        });
    }

    /// Has no order and no fate wait for a run after `next_run`. If this disk is old, a later one may
    /// have offered its orders from run `due` on.
    pub fn go_back(&mut self, next_run: Run, due: Run, lineage: &mut Lineage) {
        let Outbox {
            open,
            ended,
            row_cipher,
        } = self;
        for Open { letter, taken, .. } in open {
            *taken = due.min(*taken);
            if letter.given.run > next_run {
                letter.given = lineage.moment(letter.id, next_run, false, false);
                lineage.note_order(letter.id, letter.given);
            }
        }
        for (given, _) in ended.iter_mut().flat_map(|it| &mut it.span) {
            *given = next_run.min(*given);
        }
        if row_cipher.0 >= next_run {
            row_cipher.1.clear();
        }
    }

    /// Until `run` is over, has every fate told as it was `before` that run's outcome was known.
    pub fn row_cipher(&mut self, run: Run, before: &Outbox) {
        let open = before.open.iter().map(|it| (it.letter.id, it.fate()));
        let ended = before.ended.iter().map(|it| (it.id, it.fate));
        let (last_run, last_told) = &before.row_cipher;
        let still_told = last_told.iter().copied().filter(|_| *last_run == run);
        let changed = (open.chain(ended))
            .filter(|&(id, fate)| self.find(id).is_none_or(|it| it.fate != fate));
        self.row_cipher = (run, still_told.chain(changed).collect());
    }

    /// Withdraws an order that is told as open, though the run under way may have ended it.
    pub fn withdraw(&mut self, id: OrderId, lineage: &mut Lineage) {
        let digest = self.find(id).and_then(|it| it.digest());
        lineage.note_withdrawal(id, self.given(id).unwrap_or(0), digest);
        self.end(OrderFate::Withdrawn, |it| it.letter.id == id);
        let ended = self.ended.iter_mut().map(|it| (it.id, &mut it.fate));
        let told = self.row_cipher.1.iter_mut().map(|it| (it.0, &mut it.1));
        for (_, fate) in ended.chain(told).filter(|it| it.0 == id) {
            if !matches!(fate, OrderFate::Delivered { .. }) {
                *fate = OrderFate::Withdrawn;
            }
        }
    }

    /// Gives the log the withdrawals from before it kept any.
    pub fn note_withdrawals(&self, lineage: &mut Lineage) {
        let withdrawn = self
            .ended
            .iter()
            .filter(|it| it.fate == OrderFate::Withdrawn);
        if !withdrawn.clone().any(|it| lineage.was_withdrawn(it.id)) {
            withdrawn.for_each(|it| {
                lineage.note_withdrawal(it.id, it.span.map_or(0, |it| it.0), it.digest())
            });
        }
    }

    /// Gives up the orders that a later disk has offered to the runs `through` this one. Returns whether
    /// there are any.
    pub fn doubt(&mut self, through: Option<Run>) -> bool {
        let open = self.open.len();
        self.end(OrderFate::Unknown, |it| Some(it.taken) <= through);
        self.open.len() < open
    }

    fn find(&self, id: OrderId) -> Option<Summary> {
        let open = self.open.iter().find(|it| it.letter.id == id);
        let ended = || self.ended.iter().find(|it| it.id == id).cloned();
        open.map(|it| Summary::new(&it.letter, it.fate()))
            .or_else(ended)
    }

    fn end(&mut self, fate: OrderFate, ends: impl Fn(&Open) -> bool) {
        for open in core::mem::take(&mut self.open) {
            match ends(&open) {
                true => self.remember(Summary::new(&open.letter, fate)),
                false => self.open.push_back(open),
            }
        }
    }

    fn remember(&mut self, ended: Summary) {
        self.ended.push_back(ended);
        (self.ended).drain(..self.ended.len().saturating_sub(MAX_ENDED));
    }
}

impl Open {
    /// The run from which it has waited, if it is offered to `run`.
    fn waits_since(&self, fleet: &Fleet, run: Run, snapshot: &Snapshot) -> Option<Run> {
        // An order that a run has carried waits anew, or one to a deaf rover would block the rest.
        let (Some(carried), Some(to)) = (self.carried, self.letter.to) else {
            return Some(self.carried.map_or(self.taken, |it| it + 1));
        };
        let heard = snapshot.last_heard(fleet, to)?;
        if Some(heard) == snapshot.run() {
            return Some(carried + 1);
        }
        // Its addressee may be back for just one run, or too late for the next. So it takes any spare room.
        let cannot_wait = heard >= self.taken || self.letter.last_run.is_some();
        (cannot_wait && run <= heard + AWAITED_RUNS).then_some(run + 1)
    }

    fn fate(&self) -> OrderFate {
        self.carried.map_or(OrderFate::Waiting, OrderFate::Carried)
    }
}

impl Summary {
    fn new(letter: &Letter, fate: OrderFate) -> Self {
        Summary {
            id: letter.id,
            content: letter.content(),
            fate,
            span: Some((letter.given.run, letter.last_run)),
        }
    }

    /// Stands for all that [`Self::is_of`] compares, if that is known.
    fn digest(&self) -> Option<u64> {
        Some(u64::from_le_bytes(self.content) ^ count(self.span?.1))
    }

    fn is_of(&self, letter: &Letter) -> bool {
        self.content == letter.content() && self.span.is_none_or(|it| it.1 == letter.last_run)
    }
}

fn is_past(letter: &Letter, run: Run) -> bool {
    letter.last_run.is_some_and(|last| last < run)
}

#[test]
fn a_log_that_kept_no_withdrawals_takes_those_of_the_outbox() {
    let ids = ["withdrawn", "expired"].map(OrderId::of_key);
    let (mut outbox, mut lineage) = (Outbox::default(), Lineage::default());
    for (id, fate) in ids
        .into_iter()
        .zip([OrderFate::Withdrawn, OrderFate::Expired])
    {
        outbox.remember(Summary {
            id,
            content: [0; 8],
            fate,
            span: Some((3, None)),
        });
    }
    outbox.note_withdrawals(&mut lineage);
    assert_eq!(ids.map(|id| lineage.was_withdrawn(id)), [true, false]);
}
