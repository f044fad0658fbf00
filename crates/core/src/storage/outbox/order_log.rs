//! What a rover must know of its orders even after a lost store. It is kept with the log.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::order::{OrderFate, Summary};
use super::withdrawals::Withdrawals;
use crate::snapshot::orders::{Content, Letter, Moment};
use crate::storage::lineage::{Lineage, MAX_WAITING};
use crate::storage::store::load;
use crate::{Decision, LEARNABLE_RUNS, Record, Run, Store, StoreError};

/// The value of [`Record::OrderLog`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct OrderLog {
    /// The latest orders that a client has withdrawn, with their fates.
    pub withdrawn: Vec<Summary>,
    /// No order that those have pushed out was given for a later run.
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
    /// A log that has no such record yet takes the withdrawals among the orders that have `ended`.
    pub fn load<'a>(
        store: &dyn Store,
        ended: impl Iterator<Item = &'a Summary>,
        lineage: &mut Lineage,
    ) -> Result<Self, StoreError> {
        let saved: Option<OrderLog> = load(store, Record::OrderLog)?;
        let mut log = saved.unwrap_or_else(|| OrderLog::first(ended, lineage));
        for it in &mut log.broadcasts {
            it.lacks_result = Decision::known(it.run, store)?.is_none();
        }
        Ok(log)
    }

    fn first<'a>(ended: impl Iterator<Item = &'a Summary>, lineage: &mut Lineage) -> Self {
        let mut log = OrderLog::default();
        // Before this record, a withdrawal was a place that no order can have, and did not say what it was of.
        let marks = (lineage.moments).extract_if(.., |it| it.1.place > Moment::LAST_PLACE);
        let marks = Vec::from_iter(marks);
        if marks.len() >= MAX_WAITING {
            log.forgotten = marks.iter().map(|it| it.1.run).min();
        }
        log.withdrawn.extend(marks.into_iter().map(|it| Summary {
            id: it.0,
            content: Content::default(),
            fate: OrderFate::Unknown,
            span: None,
        }));
        (ended.filter(|it| it.fate == OrderFate::Withdrawn))
            .for_each(|it| log.withdraw(it.clone()));
        log
    }

    pub fn withdraw(&mut self, order: Summary) {
        self.withdrawn.retain(|it| it.id != order.id);
        self.broadcasts.retain(|it| it.letter.id != order.id);
        self.withdrawn.push(order);
        if self.withdrawn.len() > MAX_WAITING {
            let oldest = self.withdrawn.remove(0);
            let given = oldest
                .span
                .map_or(self.withdrawn[MAX_WAITING - 1].given(), |it| it.0.run);
            self.forgotten = self.forgotten.max(Some(given));
        }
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
    pub fn age(&mut self, run: Run) {
        (self.broadcasts).retain(|it| !it.letter.is_past(run) && run <= it.run + LEARNABLE_RUNS);
    }
}

#[test]
fn a_log_that_only_marked_its_withdrawals_takes_what_the_outbox_knows_of_them() {
    let ids = ["withdrawn", "expired", "lost with a store"].map(crate::OrderId::of_key);
    let ended = [OrderFate::Withdrawn, OrderFate::Expired]
        .into_iter()
        .zip(ids);
    let ended = Vec::from_iter(ended.map(|(fate, id)| Summary {
        id,
        content: [1; 8],
        fate,
        span: None,
    }));
    let moment = |place| Moment { run: 3, place };
    let mut lineage = Lineage {
        moments: ids
            .into_iter()
            .zip([1 << 16, 1, 5 << 16].map(moment))
            .collect(),
        ..Lineage::default()
    };
    let log = OrderLog::first(ended.iter(), &mut lineage);
    assert_eq!(
        Vec::from_iter(log.withdrawn.iter().map(|it| (it.id, it.fate))),
        [(ids[2], OrderFate::Unknown), (ids[0], OrderFate::Withdrawn)]
    );
    assert_eq!(lineage.moments, [(ids[1], moment(1))]);
}
