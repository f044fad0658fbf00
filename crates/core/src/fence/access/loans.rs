//! A listener that is down lends its slots to its neighbours, so that a camp beside it keeps a cell and a half.
//!
//! A colour's slots fall in turn to its two **halves**, and each neighbour borrows one. Every station works that out
//! alone from the verdicts, before it promises any cover. Those that disagree can jam a cell or leave it shut, and no
//! more: a listener counts only on what it was promised. See `journal/lending-a-listener-s-slots.md`.

use alloc::vec::Vec;

use super::RollCall;
use crate::fence::Index;
use crate::fence::timetable::Layout;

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

    /// The colours in which `station` must promise no cover.
    pub fn kept_free(&self, layout: &Layout, station: Index) -> impl Iterator<Item = usize> {
        let is_near = move |it: &&Loan| {
            layout.links(station).contains(&it.lender)
                && it.speakers(layout).any(|it| it == station)
        };
        (self.0.iter().filter(is_near)).map(|it| it.half % layout.shape().colours)
    }
}

impl Loan {
    /// The borrower, its likely callers, and all that may call for the lender. Each that knows of the loan promises no
    /// cover in its colour. That frees it for the borrower, and keeps the lender from asking it to call.
    pub fn speakers(self, layout: &Layout) -> impl Iterator<Item = Index> {
        let owners = layout.open(self.half % layout.shape().colours);
        // A listener's standby comes first on its roll.
        let likely = (layout.roll(self.borrower).iter()).take(2 * (layout.shape().callers - 1));
        let standby = layout.fence().standby(self.lender, owners);
        (likely.map(|it| it.0).chain(standby)).chain([self.borrower])
    }
}
