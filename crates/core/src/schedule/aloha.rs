//! Slotted ALOHA: every station speaks with one fixed probability. It hides nothing.

use super::coins::{Biases, Coins};
use super::draws::{Draws, Purpose, Stream};
use super::plan::set_bits;
use super::{Fixes, Schedule};
use crate::{Class, Plan, StationId};

/// The share of slots in which a station speaks under `aloha`, in units of 2^-32: the best for a
/// listener of the class's middle degree.
pub fn aloha_share(class: &Class) -> u32 {
    ((2 << 32) / (class.min_degree + class.max_degree + 2) as u64) as u32
}

#[derive(Clone)]
pub(super) struct Aloha {
    first: StationId,
    slots: usize,
    biases: Biases,
    coins: Coins,
}

impl Aloha {
    pub(super) fn new(class: &Class, slots: usize, first: StationId) -> Self {
        Aloha {
            first,
            slots,
            biases: Biases::constant(aloha_share(class)),
            coins: Coins::default(),
        }
    }
}

impl Schedule for Aloha {
    fn plan(&mut self, draws: &Draws, block: u64, _: Fixes, plans: &mut [Plan]) {
        for (id, plan) in (self.first..).zip(plans) {
            plan.clear();
            let (stream, heads) = (Stream::new(Purpose::Coin, block, id), &mut plan.transmit);
            self.coins
                .toss(draws, stream, &self.biases, self.slots, heads);
            for (first, &word) in (0..).step_by(64).zip(&plan.transmit) {
                plan.speak
                    .extend(set_bits(word).map(|bit| first + bit as u32));
            }
            plan.listen_whenever_off();
        }
    }
}
