//! The window for reports at one station. It is a second [`Round`], whose rows the relays exchange.
//!
//! Every row is sealed under a key that relays lack, and has one length. A rover sends one whether or not its driver
//! has given it any, and every row goes to every station. So no relay can tell a report from base camp's answers, or
//! where either is read.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::player::Player;
use super::round::Round;
use crate::fence::timetable::{Stage, Timetable};
use crate::reports::{Heard, Offer};
use crate::{Slot, TAG_LEN};

#[derive(Clone)]
pub(super) struct Window {
    pub round: Round,
    timetable: Arc<Timetable>,
    /// A rover's, in the contests.
    number: Option<u16>,
    /// What it has sent.
    offer: Option<Offer>,
}

impl Window {
    pub fn new(round: Round, timetable: Arc<Timetable>, number: Option<u16>) -> Window {
        Window {
            round,
            timetable,
            number,
            offer: None,
        }
    }

    /// A block begins at `slot`. The first contest takes the `offer` that stands then.
    pub fn advance(&mut self, slot: Slot, offer: Option<&Offer>, seed: u64) {
        let block = self.timetable.block_at(slot);
        if self.round.block.index < block.index {
            self.round.end_block();
            if block.stage == Stage::Contest {
                self.hand_in(offer, seed);
            }
            self.round.begin(block, None, None, seed);
        }
    }

    fn hand_in(&mut self, offer: Option<&Offer>, seed: u64) -> Option<()> {
        let number = self.number.take().filter(|_| self.round.may_enter)?;
        let (voices, mut row) = (&self.round.voices, vec![0; self.row_len()]);
        let cipher = voices.rovers_cipher(self.timetable.generations())?;
        // One that was made in another epoch may not fit.
        self.offer = offer
            .filter(|it| it.row_len + TAG_LEN == row.len())
            .cloned();
        match &self.offer {
            Some(offer) => row = cipher.seal(number, &offer.row(self.round.report.run)),
            None => {
                voices.fill([Slot::MAX, number.into(), seed], &mut row);
                cipher.label(number, &mut row);
            }
        }
        match &mut self.round.player {
            Player::Relay(it) => it.enter(number, &row, None),
            Player::Rover(it) => it.enter(row),
        }
        Some(())
    }

    fn row_len(&self) -> usize {
        self.timetable.load().longest_row
    }

    /// What a rover that made an offer has heard.
    pub fn end(mut self) -> Option<Heard> {
        let offer = self.offer.take()?;
        let cipher = (self.round.voices).rovers_cipher(self.timetable.generations())?;
        let generations = self.round.player.sums().into_iter().enumerate();
        let mut rows = Vec::from_iter(generations.flat_map(|(nth, sums)| cipher.open(nth, sums)));
        // The order of their bytes says nothing of whose they are.
        rows.sort_unstable();
        let run = self.round.report.run;
        Some(Heard::new(run, offer, rows.into_iter()))
    }
}
