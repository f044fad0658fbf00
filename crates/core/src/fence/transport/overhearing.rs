//! What a holder of some keys makes of a run's recorded frames. The audit's thief uses it.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::relay_state::{Preface, RelayState};
use super::voices::{Address, Voices};
use super::{Gather, Relay, Text};
use crate::fence::timetable::{Block, Stage};
use crate::snapshot::{Replica, RowCipher};
use crate::{Decision, Fleet, Keys, Slot, StationId};

/// A relay that says nothing, and tries every key that it has on every frame.
pub struct Overhearing {
    fleet: Arc<Fleet>,
    relay_state: RelayState,
    relay: Relay,
    voices: Voices,
    row_cipher: Option<RowCipher>,
}

/// A proposal, as far as the keys open it.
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
        let mut relay_state = RelayState::new(fleet, fleet.fence()?.fence().stations.first()?.id)?;
        let mut relay = relay_state.start_run(fleet.timetable()?.clone(), keys.run(), 0, true)?;
        relay.make_credulous();
        let mut voices = Voices::new(fleet, keys, None)?;
        voices.tune_in(Stage::Delivery, [].into_iter());
        let (fleet, row_cipher) = (fleet.clone(), RowCipher::new(fleet, keys));
        Some(Overhearing {
            fleet,
            relay_state,
            relay,
            voices,
            row_cipher,
        })
    }

    /// Takes the next frame, in the order of their slots. Returns its block and its body, if it opens.
    pub fn hear(&mut self, slot: Slot, frame: &[u8]) -> Option<(Block, Vec<u8>)> {
        let block = self.fleet.timetable()?.block_at(slot);
        self.relay.begin(&block, &self.relay_state);
        let address = Address::new(&block, slot, self.relay.binding()?);
        let body = self.voices.open(address, &frame)?;
        // A thief keeps the body even of a frame that a relay has no use for.
        _ = self.relay.hear((slot - block.first_slot) as usize, &body);
        Some((block, body.into_owned()))
    }

    /// The rovers' entries so far.
    pub fn rows(&self) -> &Gather {
        self.relay.rows()
    }

    /// The number of rover `id` on the air. Only a rover's keys give it.
    pub fn number_of(&self, id: StationId) -> Option<usize> {
        let alias = self.row_cipher.as_ref()?.alias(id);
        self.fleet.aliased().position(|it| it == alias)
    }

    /// The run's proposal, once it is whole.
    pub fn proposal(&self) -> Option<Overheard> {
        let Text::Proposal(text) = self.relay.text()? else {
            return None;
        };
        let (fleet, (_, bytes)) = (&self.fleet, Preface::split(text)?);
        let (snapshot, decision) = match &self.row_cipher {
            Some(row_cipher) => row_cipher.open_proposal(bytes)?.settle(fleet),
            None => (
                Replica::from_bytes(fleet.clone(), bytes)?
                    .snapshot()
                    .clone(),
                None,
            ),
        };
        let row =
            |alias| snapshot.row(self.row_cipher.as_ref().map_or(alias, |it| it.id_of(alias)));
        let values = fleet.aliased().map(|it| row(it).values.to_vec()).collect();
        Some(Overheard {
            bytes: bytes.to_vec(),
            values,
            decision,
        })
    }
}
