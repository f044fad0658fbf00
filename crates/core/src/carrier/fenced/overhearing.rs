//! What a holder of some keys makes of a run's recorded frames. The audit's thief uses it.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::clerk::{Office, Preface, rovers};
use super::freight::Freight;
use super::voices::{Address, Voices};
use super::{Gather, Relay, Text};
use crate::book::{Book, Veil};
use crate::cells::{Block, Stage};
use crate::{Decision, Fleet, Keys, Slot, StationId};

/// A relay that says nothing, and tries every key that it has on every frame.
pub struct Overhearing {
    fleet: Arc<Fleet>,
    office: Office,
    relay: Relay,
    voices: Voices,
    veil: Option<Veil>,
}

/// A motion, as far as the keys open it.
pub struct Overheard {
    /// As they travelled.
    pub bytes: Vec<u8>,
    /// Each row's values, by its rover's number on the air.
    pub values: Vec<Vec<u32>>,
    /// None unless its rows opened.
    pub decision: Option<Decision>,
}

impl Overhearing {
    /// For the run that `keys` are at. None with no fence.
    pub fn new(fleet: &Arc<Fleet>, keys: &Keys) -> Option<Overhearing> {
        let mut office = Office::new(fleet, fleet.fence()?.fence().stations.first()?.id)?;
        let mut relay = office.start_run(keys.run(), 0, true)?;
        relay.freight = Freight::new(fleet.timetable()?);
        relay.hearsay.is_credulous = true;
        let mut voices = Voices::new(fleet, keys, None)?;
        voices.tune_in(Stage::Delivery, [].into_iter());
        let (fleet, veil) = (fleet.clone(), Veil::new(fleet, keys));
        Some(Overhearing {
            fleet,
            office,
            relay,
            voices,
            veil,
        })
    }

    /// Takes the next frame, in the order of their slots. Returns its block and its body, if it opens.
    pub fn hear(&mut self, slot: Slot, frame: &[u8]) -> Option<(Block, Vec<u8>)> {
        let blocks = self.fleet.timetable()?.blocks();
        let block = blocks[blocks.partition_point(|it| it.first_slot <= slot) - 1];
        self.relay.begin(&block, &self.office);
        let (stage, binding) = ((block.stage, block.nth), self.relay.binding()?);
        let body = self.voices.open(
            Address {
                stage,
                slot,
                binding,
            },
            &frame,
        )?;
        self.relay.hear((slot - block.first_slot) as usize, &body);
        Some((block, body.into_owned()))
    }

    /// The entries and the votes so far.
    pub fn rows(&self) -> [&Gather; 2] {
        [self.relay.entries(), self.relay.votes()]
    }

    /// The number of rover `id` on the air. Only a rover's keys give it.
    pub fn number_of(&self, id: StationId) -> Option<usize> {
        let alias = self.veil.as_ref()?.alias(id);
        rovers(&self.fleet).position(|it| it == alias)
    }

    /// The run's motion, once it is whole.
    pub fn motion(&self) -> Option<Overheard> {
        let Text::Motion(text) = self.relay.text()? else {
            return None;
        };
        let (fleet, bytes) = (&self.fleet, Preface::split(text)?.1);
        let (book, decision) = match &self.veil {
            Some(veil) => veil.open_motion(bytes, &Book::new(fleet))?.settle(fleet),
            None => (self.office.desk.book_of(bytes)?, None),
        };
        let row = |alias| book.row(self.veil.as_ref().map_or(alias, |it| it.id_of(alias)));
        let values = rovers(fleet).map(|it| row(it).values.to_vec()).collect();
        Some(Overheard {
            bytes: bytes.to_vec(),
            values,
            decision,
        })
    }
}
