//! What a rover knows of its orders beyond each one's own state: what it may have lost, and what it still owes.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::order::{OrderFate, Summary, Urgency};
use super::withdrawals::Withdrawals;
use crate::snapshot::orders::{Content, Letter, Moment};
use crate::storage::lineage::{Lineage, MAX_WAITING};
use crate::{Decision, Fleet, LEARNABLE_RUNS, Run, RunCount, Store, StoreError};

/// The value of [`Record::OrderLog`](crate::Record).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct OrderLog {
    /// Withdrawals that take only spare room, since no fate waits for them. An earlier release has confirmed them with
    /// no run, or they ask an addressee for its receipt again.
    pub unannounced: Vec<Content>,
    /// No withdrawn order that the outbox has forgotten was given for a later run.
    pub forgotten: Option<Run>,
    /// A log that is lost may have taken orders for the runs up to this one.
    pub lacks_through: Option<Run>,
    /// That of the first new order after the latest restart, if it was of the same period.
    pub first_after_start: Option<Moment>,
    pub broadcasts: Vec<Broadcast>,
    pub withdrawals: Withdrawals,
}

/// An order to all that is delivered, though some rovers did not say so. They learn it with the result of its
/// run. Results are only in stores, so a sender whose store lacks that one has the order carried again.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Broadcast {
    pub letter: Letter,
    /// A run that carried it.
    pub run: Run,
    #[serde(skip)]
    pub lacks_result: bool,
}

impl OrderLog {
    /// Notes which of its broadcasts the `store` has no result of.
    pub fn look_for_results(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        for it in &mut self.broadcasts {
            it.lacks_result = Decision::known(it.run, store)?.is_none();
        }
        Ok(())
    }

    pub fn add_broadcast(&mut self, letter: Letter, run: Run) {
        self.broadcasts.retain(|it| it.letter.id != letter.id);
        self.broadcasts.push(Broadcast {
            letter,
            run,
            lacks_result: false,
        });
        (self.broadcasts).drain(..self.broadcasts.len().saturating_sub(MAX_WAITING));
    }

    /// Notes that the store has a result of `run` with this order of its own.
    pub fn hold_result(&mut self, content: Content, run: Run) {
        let lacking = self.broadcasts.iter_mut().filter(|it| it.lacks_result);
        for it in lacking.filter(|it| it.letter.content() == content) {
            (it.run, it.lacks_result) = (run, false);
        }
    }

    /// Forgets the broadcasts that `run` could not carry, or whose results nobody learns any more.
    pub fn age(&mut self, fleet: &Fleet, run: Run) {
        let learnable = fleet.numbers_of(RunCount(LEARNABLE_RUNS));
        (self.broadcasts).retain(|it| !it.letter.is_past(run) && run <= it.run + learnable);
    }
}

/// Up to 0.14.0, the log marked a withdrawal by a place that no order can have, and did not say what it was of.
pub(super) fn take_marks(lineage: &mut Lineage, forgotten: &mut Option<Run>) -> Vec<Summary> {
    let marks = (lineage.moments).extract_if(.., |it| it.1.place > Moment::LAST_PLACE);
    let marks = Vec::from_iter(marks);
    if marks.len() >= MAX_WAITING {
        *forgotten = marks.iter().map(|it| it.1.run).min().max(*forgotten);
    }
    Vec::from_iter(marks.into_iter().map(|it| Summary {
        id: it.0,
        content: Content::default(),
        fate: OrderFate::Unknown,
        span: None,
        urgency: Urgency::NotRecorded,
    }))
}

#[test]
fn a_log_that_only_marked_its_withdrawals_gives_them_up_and_keeps_its_other_orders() {
    let ids = ["withdrawn", "expired", "lost with a store"].map(crate::OrderId::of_key);
    let moment = |place| Moment { run: 3, place };
    let places = [1 << 16, 1, 5 << 16].map(moment);
    let mut lineage = Lineage {
        moments: ids.into_iter().zip(places).collect(),
        ..Lineage::default()
    };
    let mut unread = lineage.clone();
    let marked = take_marks(&mut lineage, &mut None);
    assert_eq!(
        Vec::from_iter(marked.iter().map(|it| (it.id, it.fate))),
        [(ids[0], OrderFate::Unknown), (ids[2], OrderFate::Unknown)]
    );
    assert_eq!(lineage.moments, [(ids[1], moment(1))]);

    // An outbox that knows how an order ended keeps that.
    let (mut old, mut store) = (super::Outbox::default(), crate::MemoryStore::default());
    old.remember(Summary {
        fate: OrderFate::Withdrawn,
        ..marked[0].clone()
    });
    let write = super::OutboxWriter::default().records(&old);
    store.put(&write).unwrap();
    let (outbox, _) = super::Outbox::load(&store, &mut unread).unwrap();
    assert_eq!(
        [ids[0], ids[2]].map(|it| outbox.find(it).unwrap().fate),
        [OrderFate::Withdrawn, OrderFate::Unknown]
    );
}
