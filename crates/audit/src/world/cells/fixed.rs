//! Some of the core's own fixed stations, and the channel between them.

use std::cell::{Cell, OnceCell};

use quiet_mesh_core::fence::access::{Act, CellDraws, RelayScheduler};
use quiet_mesh_core::fence::timetable::{Block, Law, Round};
use quiet_mesh_core::fence::transport::{Drafter, Gather, Relay, Text, VoterEntry};
use quiet_mesh_core::fence::{Index, LinkEstimates, Step};
use quiet_mesh_core::{Draws, Run, Slot};
use rand::prelude::*;

use super::outset::Outset;
use super::{Cells, Lives};

/// Those that are played in one run.
pub(in crate::world) struct Fixed<'a> {
    cells: &'a Cells,
    outset: &'a Outset,
    /// By index.
    relays: Vec<Option<Box<Relay>>>,
    pub draws: Rounds,
}

/// A run's draws. Most of a cell's cost is that all in it draw the same rounds, so the latest are kept.
pub(in crate::world) struct Rounds {
    draws: Draws,
    colours: usize,
    /// By listener and round.
    latest: Vec<OnceCell<Vec<Remembered>>>,
}

type Remembered = Cell<Option<(Slot, Round)>>;
const REMEMBERED: usize = 256;

impl CellDraws for Rounds {
    fn of(&self, _: Index) -> Option<&Draws> {
        Some(&self.draws)
    }

    fn round(&self, law: &Law, slot: Slot, listener: Index, salt: u64) -> Option<Round> {
        let rounds =
            self.latest[usize::from(listener)].get_or_init(|| vec![Cell::new(None); REMEMBERED]);
        let kept = &rounds[slot as usize / self.colours % REMEMBERED];
        if kept.get().is_none_or(|it| it.0 != slot) {
            kept.set(Some((slot, self.draws.round(law, slot, listener, salt)?)));
        }
        Some(kept.get()?.1)
    }
}

/// No block is played in which a proposal is drafted or decided.
struct NoDrafter;

impl Drafter for NoDrafter {
    fn draft(&self, _: &[VoterEntry], _: &Gather) -> Text {
        Text::Report(Vec::new())
    }

    fn is_quorum(&self, _: &[u8], _: &[Index]) -> bool {
        false
    }
}

impl<'a> Fixed<'a> {
    /// The run's key is fresh, so every salt may be 0.
    pub fn new(
        cells: &'a Cells,
        outset: &'a Outset,
        run: Run,
        played: impl IntoIterator<Item = Index>,
        rng: &mut SmallRng,
    ) -> Self {
        let mut relays = vec![None; outset.link_estimates.len()];
        for index in played {
            relays[usize::from(index)].get_or_insert_with(|| {
                let (layout, timetable) = (cells.layout.clone(), cells.timetable.clone());
                let link_estimates = outset.link_estimates[usize::from(index)].clone();
                Box::new(Relay::new(
                    layout,
                    timetable,
                    (index, 0),
                    run,
                    link_estimates,
                    false,
                ))
            });
        }
        Fixed {
            cells,
            outset,
            draws: Rounds {
                draws: Draws::new(&rng.random()),
                colours: cells.colours(),
                latest: vec![OnceCell::new(); relays.len()],
            },
            relays,
        }
    }

    pub fn begin(&mut self, block: &Block) {
        (self.relays.iter_mut().flatten()).for_each(|it| it.begin(block, &NoDrafter));
    }

    /// For the block that has begun. It is empty for a station that is not played.
    pub fn plan(&self, station: Index) -> Vec<Act<Step>> {
        let relay = self.relays[usize::from(station)].as_ref();
        relay.map_or_else(Vec::new, |it| it.plan(&self.draws))
    }

    /// That of a station that is played.
    pub fn scheduler(&self, station: Index) -> &RelayScheduler {
        let relay = self.relays[usize::from(station)].as_ref();
        relay.expect("it is played").scheduler()
    }

    /// Plays a block in which they speak to each other.
    pub fn confer(&mut self, block: &Block, lives: &Lives, rng: &mut SmallRng) {
        let (cells, outset) = (self.cells, self.outset);
        let plans = Vec::from_iter((0..self.relays.len()).map(|it| self.plan(it as Index)));
        let slot = |offset: usize| block.first_slot + offset as Slot;
        // Each has its slot and receiver, and then its sender and the loss on the way.
        let mut arrivals = Vec::new();
        for ((from, plan), paths) in (0..).zip(&plans).zip(&outset.paths) {
            let end = lives.running[usize::from(cells.id(from))];
            for (offset, act) in plan.iter().enumerate().take_while(|it| slot(it.0) < end) {
                let &Act::Frame(step) = act else { continue };
                let range = outset.range(from, step);
                for path in paths.iter().filter(|it| it.needs <= range) {
                    let to = cells.index(path.station).expect("it is fixed");
                    if plans[usize::from(to)].get(offset) == Some(&Act::Listen) {
                        arrivals.push(((offset, to), from, path.loss));
                    }
                }
            }
        }
        arrivals.sort_unstable_by_key(|it| it.0);
        let mut body = vec![0; block.body_len];
        for together in arrivals.chunk_by(|a, b| a.0 == b.0) {
            if let [((offset, to), from, loss)] = *together
                && lives.passes(slot(offset), [from, to].map(|it| cells.id(it)))
                && !rng.random_bool(loss)
            {
                body.fill(0);
                if self.relay(from).frame(offset, &mut body).is_some() {
                    _ = self.relay(to).hear(offset, &body);
                }
            }
        }
    }

    /// What they have measured.
    pub fn link_estimates(&self) -> Vec<LinkEstimates> {
        Vec::from_iter(
            self.relays
                .iter()
                .flatten()
                .map(|it| it.link_estimates().clone()),
        )
    }

    fn relay(&mut self, station: Index) -> &mut Relay {
        let relay = self.relays[usize::from(station)].as_mut();
        relay.expect("it has a plan")
    }
}
