//! The loans that one run's faults may lead to. The relays that are played decide which there are.

use std::collections::HashMap;

use quiet_mesh_core::fence::Index;

use crate::world::cells::{Cells, Lives, Outset};

/// By station and colour, for each whose plan a loan may change.
#[derive(Default)]
pub(super) struct Loans(HashMap<(Index, usize), Effect>);

pub(super) struct Effect {
    /// It covers at least so far, which is 0 if it may speak for a borrower.
    pub least_cover: u16,
    /// The lenders and the borrowers.
    pub listeners: Vec<Index>,
}

impl Loans {
    pub fn of(cells: &Cells, outset: &Outset, lives: &Lives) -> Loans {
        let (layout, mut loans) = (&cells.layout, Loans::default());
        let (fence, is_missed) = (layout.fence(), lives.may_be_missed(cells));
        let within_m = fence.design.reach_m + 2.0 * fence.design.range_m;
        for colour in 0..cells.colours() {
            let owners = layout.open(colour);
            for &lender in owners.iter().filter(|&&it| is_missed(cells.id(it))) {
                let borrowers = layout.borrowers(lender);
                let stations = 0..fence.stations.len() as Index;
                for station in stations.filter(|&it| fence.path_m(it, lender) < within_m) {
                    let effect = loans.0.entry((station, colour)).or_insert(Effect {
                        least_cover: outset.covers[usize::from(station)][colour],
                        listeners: Vec::new(),
                    });
                    let may_call = |&it: &Index| {
                        let own = layout.colour(it).expect("it listens");
                        cells.calls_for[usize::from(station)][own] == Some(it)
                    };
                    let cover =
                        outset.link_estimates[usize::from(station)].cover(&borrowers, |_| 0);
                    let cover = cover.filter(|_| !borrowers.iter().any(may_call));
                    let cover = cover.map_or(0, |it| outset.range(station, it));
                    effect.least_cover = cover.min(effect.least_cover);
                    effect.listeners.extend(borrowers.iter().chain([&lender]));
                }
            }
        }
        loans
    }

    pub fn effect(&self, station: Index, colour: usize) -> Option<&Effect> {
        self.0.get(&(station, colour))
    }
}
