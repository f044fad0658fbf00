//! When an order was given: its run, and its rank among its sender's others for that run.

use crate::snapshot::orders::{Letter, Moment};
use crate::storage::lineage::{Lineage, MAX_WAITING};
use crate::{OrderId, Run};

/// The places that a start leaves free below its first, for the orders that its log may lack.
const GAP: u32 = 1024;

/// A start leaves no gap in the last places, and the very last are for urgent orders.
const LAST_AFTER_A_GAP: u32 = Moment::LAST_PLACE - 8 * GAP;
const LAST_PLAIN: u32 = Moment::LAST_PLACE - GAP;

/// Whether no earlier order can share its place.
pub(super) fn has_rank(letter: &Letter) -> bool {
    letter.given.place
        < if letter.is_urgent() {
            Moment::LAST_PLACE
        } else {
            LAST_PLAIN
        }
}

/// Where an order goes among its sender's others of one period, if the log does not know it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Placing {
    /// After those that the log knows.
    Next,
    /// It is this start's first, and an earlier start may have taken others that the log lacks.
    AfterUnknown,
    /// A lost log had it, so it is before any that came since.
    Lost,
    /// An earlier start has acknowledged it with this place.
    At(u32),
}

impl Placing {
    /// For an order that was acknowledged as `given`. It is before the `first` of a start whose log lacked it.
    pub fn acknowledged(given: Moment, first: Option<Moment>) -> Self {
        match first.filter(|it| it.run == given.run && it.place <= given.place) {
            Some(first) => {
                let free = first.place.saturating_sub(GAP);
                Placing::At((free + given.place - first.place).min(first.place.saturating_sub(1)))
            }
            None => Placing::At(given.place),
        }
    }
}

impl Lineage {
    /// When the order with `id` was given, if no run after `run` was the first that could carry it.
    /// The outbox has the `others`.
    pub(crate) fn moment(
        &self,
        id: OrderId,
        run: Run,
        placing: Placing,
        others: impl Iterator<Item = Moment>,
    ) -> Moment {
        if let Some(known) = self.moments.iter().find(|it| it.0 == id && it.1.run <= run) {
            return known.1;
        }
        let is_before = |it: &Moment| {
            it.run == run && (placing != Placing::Lost || it.place < Moment::AFTER_A_START - GAP)
        };
        let earlier = self
            .moments
            .iter()
            .map(|it| it.1)
            .chain(others)
            .filter(is_before);
        let next = earlier.map(|it| it.place + 1).max().unwrap_or(0);
        let place = match placing {
            Placing::Next | Placing::Lost => next,
            Placing::AfterUnknown => (Moment::AFTER_A_START.max(next + 2 * GAP))
                .min(LAST_AFTER_A_GAP)
                .max(next),
            Placing::At(place) => place,
        };
        let place = place.min(Moment::LAST_PLACE);
        Moment { run, place }
    }

    pub(crate) fn note_order(&mut self, id: OrderId, given: Moment) {
        self.forget_order(id);
        self.moments.push((id, given));
        (self.moments).drain(..self.moments.len().saturating_sub(MAX_WAITING));
    }

    pub(crate) fn forget_order(&mut self, id: OrderId) {
        self.moments.retain(|it| it.0 != id);
    }

    pub(crate) fn knows_order(&self, id: OrderId) -> bool {
        self.moments.iter().any(|it| it.0 == id)
    }
}
