//! A listener that is down lends its slots to its neighbours, so that a camp beside it keeps a cell and a half.
//!
//! A colour's slots fall in turn to its two **halves**, and each neighbour borrows one. Every station works that out
//! alone from the verdicts, before it promises any cover. Those that disagree can jam a cell or leave it shut, and no
//! more: a listener counts only on what it was promised. See `journal/the-floor-of-the-contests.md`.

use alloc::vec::Vec;

use super::RollCall;
use crate::fence::timetable::Layout;
use crate::fence::{Index, SPARE_CALLERS};

#[derive(Clone, Copy)]
pub(super) struct Loan {
    pub half: usize,
    pub lender: Index,
    pub borrower: Index,
}

/// Those that one station knows of.
#[derive(Clone, Default)]
pub(super) struct Loans(Vec<Loan>);

impl Loans {
    /// Those of `station`, which lends none of its own halves whatever it has heard.
    pub fn after(roll_call: &RollCall, layout: &Layout, station: Index) -> Loans {
        let (down, mut loans) = (roll_call.down(), Vec::new());
        let lenders = down.iter().filter(|&&it| it != station);
        for &lender in lenders.filter(|_| !roll_call.is_outnumbered()) {
            let mut live = layout.borrowers(lender);
            live.retain(|it| !down.contains(it));
            let halves = (layout.colour(lender).into_iter()).flat_map(|it| layout.halves(it));
            let lend = |(half, &borrower)| Loan {
                half,
                lender,
                borrower,
            };
            loans.extend(halves.zip(live.iter().cycle()).map(lend));
        }
        Loans(loans)
    }

    /// The listeners that are open in a `half`.
    pub fn open(&self, layout: &Layout, half: usize) -> Vec<Index> {
        let mut open = layout.open(half % layout.shape().colours).to_vec();
        for loan in self.0.iter().filter(|it| it.half == half) {
            open.retain(|&it| it != loan.lender);
            open.push(loan.borrower);
        }
        open
    }

    pub fn to(&self, borrower: Index) -> impl Iterator<Item = Loan> {
        (self.0.iter().copied()).filter(move |it| it.borrower == borrower)
    }

    pub fn are_from(&self, lender: Index) -> bool {
        self.0.iter().any(|it| it.lender == lender)
    }

    /// The colours in which a borrower may need `station` to speak, so that it must promise no cover.
    pub fn kept_free(&self, layout: &Layout, station: Index) -> impl Iterator<Item = usize> {
        let is_needed = move |it: &&Loan| {
            it.borrower == station || likely_callers(layout, it.borrower).any(|it| it == station)
        };
        (self.0.iter().filter(is_needed)).map(|it| it.half % layout.shape().colours)
    }
}

/// Its standby comes first on a listener's roll.
pub(super) fn likely_callers(layout: &Layout, listener: Index) -> impl Iterator<Item = Index> {
    let callers = layout.shape().callers - 1;
    let likely = callers + callers.min(SPARE_CALLERS);
    layout.roll(listener).iter().take(likely).map(|it| it.0)
}
