//! Every use of a key in a run: seals, draws and filler.
//!
//! A frame that could show where rovers are is sealed under the key of its square, and a cell's draws follow
//! from that key too. So a stolen relay opens no such frame from beyond its own stretch.

use alloc::borrow::Cow;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::keys::Key;
use crate::crypto::seal::fill;
use crate::crypto::stack::erasing_stack;
use crate::crypto::window::WindowCipher;
use crate::fence::Index;
use crate::fence::access::{CellDraws, KeyedStream, StreamOwner};
use crate::fence::timetable::{Block, CYCLE, Law, Layout, Round, Stage};
use crate::wire::sums::Generations;
use crate::{Draws, Fleet, Keys, Received, Seal, Slot, Square};

#[derive(Clone)]
pub(super) struct Voices {
    fleet: Arc<Fleet>,
    layout: Arc<Layout>,
    keys: Keys,
    common: Seal,
    filler_key: Key,
    /// Those that it may hear.
    squares: Vec<(Square, Arc<SquareKeys>)>,
    /// Every square's, at a rover that no listener has invited. Expanded, they would fill a microcontroller.
    anywhere: Vec<Seal>,
    /// Turns come round, so a frame is first tried with the square that opened one a [`CYCLE`] before.
    likely: [u8; CYCLE],
}

struct SquareKeys {
    seal: Seal,
    draws: Draws,
}

/// What a frame is sealed for.
#[derive(Clone, Copy)]
pub(super) struct Address {
    slot: Slot,
    binding: u64,
    is_common: bool,
}

impl Address {
    pub fn new(block: &Block, slot: Slot, binding: u64) -> Address {
        Address {
            slot,
            binding,
            is_common: block.is_common(),
        }
    }
}

impl Voices {
    pub fn new(fleet: &Arc<Fleet>, keys: &Keys, station: Option<Index>) -> Option<Voices> {
        let mut it = Voices {
            fleet: fleet.clone(),
            layout: fleet.fence()?.clone(),
            keys: keys.clone(),
            common: Seal::new(fleet, keys)?,
            filler_key: keys.filler_key(),
            squares: Vec::new(),
            anywhere: Vec::new(),
            likely: [0; CYCLE],
        };
        station.inspect(|&own| it.add(Square::around(it.layout.fence(), own)));
        Some(it)
    }

    /// Readies a rover for a block of `stage`. It has no fix, so it goes by the `listeners` that have invited it.
    pub fn tune_in(&mut self, stage: Stage, mut listeners: impl Iterator<Item = Index>) {
        let layout = self.layout.clone();
        let (fence, square) = (layout.fence(), |it| Square::of(layout.fence(), it));
        match matches!(stage, Stage::Delivery | Stage::Exchange).then(|| listeners.next()) {
            None => self.add(listeners.map(square)),
            Some(Some(near)) => self.add(Square::around(fence, near)),
            Some(None) => {
                let mut all = Vec::from_iter((0..fence.stations.len() as Index).map(square));
                all.sort_unstable();
                all.dedup();
                let seal = |it| Seal::small_of_square(&self.fleet, &self.keys, it);
                self.anywhere = erasing_stack(|| all.into_iter().filter_map(seal).collect());
            }
        }
    }

    fn add(&mut self, squares: impl IntoIterator<Item = Square>) {
        for square in squares {
            if self.squares.iter().all(|(known, _)| *known != square) {
                self.squares.extend(erasing_stack(|| {
                    let seal = Seal::of_square(&self.fleet, &self.keys, square)?;
                    let draws = Draws::new(&self.keys.square_draws_key(square)?);
                    Some((square, Arc::new(SquareKeys { seal, draws })))
                }));
            }
        }
    }

    fn near(&self, station: Index) -> Option<&SquareKeys> {
        let square = Square::of(self.layout.fence(), station);
        let (_, keys) = self.squares.iter().find(|(known, _)| *known == square)?;
        Some(keys)
    }

    /// `near` is the fixed station that speaks, or the listener that a rover speaks to. A relay that lacks
    /// its own square's key says nothing, and so invites nobody.
    pub fn seal(&self, to: Address, near: Index, frame: &mut [u8]) -> Option<()> {
        let own = &self.near(near)?.seal;
        let seal = if to.is_common { &self.common } else { own };
        seal.seal_bound(to.slot, to.binding, frame);
        Some(())
    }

    pub fn open<'a>(&mut self, to: Address, frame: &'a dyn Received) -> Option<Cow<'a, [u8]>> {
        let open = |seal: &Seal| seal.receive(to.slot, Some(to.binding), frame);
        if to.is_common {
            return open(&self.common);
        }
        let likely = &mut self.likely[to.slot as usize % CYCLE];
        let seals = self.squares.iter().map(|it| &it.1.seal);
        let (seals, first) = (seals.chain(&self.anywhere).enumerate(), (*likely).into());
        let mut seals = seals.clone().skip(first).chain(seals.take(first));
        let (place, body) = seals.find_map(|(place, it)| Some((place, open(it)?)))?;
        *likely = place as u8;
        Some(body)
    }

    /// Seals the rows of this run's window. None at a relay.
    pub fn rovers_cipher(&self, generations: Generations) -> Option<WindowCipher> {
        erasing_stack(|| Some(WindowCipher::new(&self.keys.window_key()?, generations)))
    }

    pub fn fill(&self, position: [u64; 3], frame: &mut [u8]) {
        fill(&self.filler_key, position, frame);
    }
}

impl CellDraws for Voices {
    fn of(&self, listener: Index) -> Option<&Draws> {
        Some(&self.near(listener)?.draws)
    }

    fn round(&self, law: &Law, slot: Slot, listener: Index, salt: u64) -> Option<Round> {
        let SquareKeys { seal, draws } = self.near(listener)?;
        let draw = || {
            law.round(&mut KeyedStream::new(
                draws,
                slot,
                StreamOwner::Cell(listener),
                salt,
            ))
        };
        let (commons, cell) = (
            self.fleet.commons.as_ref(),
            (listener, salt, &seal.digest_key.0),
        );
        Some(commons.map_or_else(draw, |it| it.round(cell, slot, &draw)))
    }
}
