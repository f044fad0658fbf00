//! One speaker a slot in the whole mesh. The others cover at a level that is uniform in [0, 1), so
//! that a post hears one frame a lap however many stations it is near.

use core::ops::Range;

use super::coins::{Biases, Coins};
use super::draws::{Draws, Purpose, Stream};
use super::speakers::{Speakers, Speech};
use super::{Fixes, Schedule};
use crate::{Plan, StationId};

#[derive(Clone)]
pub(super) struct OneSpeaker {
    first: StationId,
    slots: usize,
    coins: Coins,
    speakers: Speakers,
}

impl OneSpeaker {
    pub(super) fn new(stations: usize, slots: usize, ids: Range<usize>) -> Self {
        let (first, mut speakers) = (ids.start as StationId, Speakers::new(stations, slots));
        ids.for_each(|id| speakers.choose(id));
        OneSpeaker {
            first,
            slots,
            coins: Coins::default(),
            speakers,
        }
    }
}

impl Schedule for OneSpeaker {
    fn plan(&mut self, draws: &Draws, block: u64, _: Fixes, plans: &mut [Plan]) {
        let first = self.first;
        let levels = Biases::uniform(draws, Stream::new(Purpose::Level, block, 0), self.slots);
        for (id, plan) in (first..).zip(&mut *plans) {
            plan.clear();
            let (stream, heads) = (Stream::new(Purpose::Coin, block, id), &mut plan.transmit);
            self.coins.toss(draws, stream, &levels, self.slots, heads);
        }
        self.speakers.draw(draws, block);
        for Speech { slot, speaker } in self.speakers.speeches() {
            if let Some(plan) = plans.get_mut(speaker.wrapping_sub(first.into())) {
                plan.speak.push(slot);
                plan.transmit[slot as usize / 64] |= 1 << (slot % 64);
            }
        }
        plans.iter_mut().for_each(Plan::listen_whenever_off);
    }
}
