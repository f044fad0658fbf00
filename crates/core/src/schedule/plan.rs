use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::Fleet;
use crate::fence::Step;
use crate::fence::access::Act;

/// What one radio does in each slot of one block. Slot `i` of the block is bit `i % 64` of word
/// `i / 64`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The slots in which the radio is on the air. Those not in `speak` are covers.
    pub transmit: Vec<u64>,
    /// The slots in which the receiver is on. A slot in neither mask is slept through.
    pub listen: Vec<u64>,
    /// The slots of `transmit` that carry a frame, as ascending offsets into the block.
    pub speak: Vec<u32>,
    /// Empty if every transmission is at full range. Otherwise each slot's range, in parts of
    /// [`FULL_RANGE`](crate::FULL_RANGE) of this radio's own, and 0 where the radio does not transmit.
    pub ranges: Vec<u16>,
    /// Empty, or the slots of `listen` in which the receiver is attenuated.
    pub muffled: Vec<u64>,
    /// The share of each transmission's range at which it then still hears, in the same parts.
    pub hearing: u16,
}

impl Plan {
    /// That of a fixed station of `fleet`.
    pub fn of_relay(acts: &[Act<Step>], fleet: &Fleet) -> Plan {
        let (mut plan, powers) = (Plan::of_acts(acts), fleet.powers());
        if plan.transmit.iter().any(|&it| it != 0) {
            plan.ranges = vec![0; 64 * plan.transmit.len()];
            for at in ones(&plan.transmit) {
                if let Act::Frame(step) | Act::Noise(step) = acts[at] {
                    plan.ranges[at] = powers.ranges[usize::from(step.0)];
                }
            }
        }
        let hearing = ones(&plan.muffled).find_map(|at| match acts[at] {
            Act::ListenMuffled(raise) => Some(powers.hearing(raise)),
            _ => None,
        });
        plan.hearing = hearing.unwrap_or(0);
        plan.padded(acts.len() as u64)
    }

    /// That of a rover on a fence, which has one power.
    pub fn of_rover(acts: &[Act<()>]) -> Plan {
        Plan::of_acts(acts)
    }

    fn of_acts<Power>(acts: &[Act<Power>]) -> Plan {
        let mut plan = Plan::default().padded(acts.len() as u64);
        for (word, acts) in acts.chunks(64).enumerate() {
            let mut kinds = [0; 64];
            for (kind, act) in kinds.iter_mut().zip(acts) {
                *kind = match act {
                    Act::Sleep => 0,
                    Act::Listen => 1,
                    Act::ListenMuffled(_) => 2,
                    Act::Frame(_) => 3,
                    Act::Noise(_) => 4,
                };
            }
            let [odd, twos, noise] = [0, 1, 2].map(|bit| Plan::mask(kinds.map(|it| it >> bit & 1)));
            let (frames, muffled) = (odd & twos, twos & !odd);
            (plan.transmit[word], plan.listen[word]) = (frames | noise, odd ^ twos);
            plan.speak.reserve(frames.count_ones() as usize);
            (plan.speak).extend(set_bits(frames).map(|bit| (64 * word + bit) as u32));
            if muffled != 0 {
                plan.muffled.resize(plan.listen.len(), 0);
                plan.muffled[word] = muffled;
            }
        }
        plan
    }

    /// One bit for each of the `flags`, which are 0 or 1. The product gathers the low bits of eight bytes in its top byte.
    #[inline]
    pub fn mask(flags: [u8; 64]) -> u64 {
        let (eights, _) = flags.as_chunks();
        let byte = |at: usize| {
            (u64::from_le_bytes(eights[at]).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
        };
        u64::from_le_bytes(core::array::from_fn(byte))
    }

    /// The same, asleep to the end of a block of so many `slots`.
    pub(crate) fn padded(mut self, slots: u64) -> Plan {
        let words = slots.div_ceil(64) as usize;
        self.transmit.resize(words, 0);
        self.listen.resize(words, 0);
        if !self.muffled.is_empty() {
            self.muffled.resize(words, 0);
        }
        if !self.ranges.is_empty() {
            self.ranges.resize(64 * words, 0);
        }
        self
    }

    /// A copy of `other`, in this one's memory.
    pub(crate) fn copy_of(mut self, other: &Plan) -> Plan {
        self.transmit.clone_from(&other.transmit);
        self.listen.clone_from(&other.listen);
        self.speak.clone_from(&other.speak);
        self.ranges.clone_from(&other.ranges);
        self.muffled.clone_from(&other.muffled);
        self.hearing = other.hearing;
        self
    }

    /// Makes it a plan of no slots, and keeps its memory.
    pub fn clear(&mut self) {
        self.transmit.clear();
        self.listen.clear();
        self.speak.clear();
        self.ranges.clear();
        self.muffled.clear();
        self.hearing = 0;
    }

    pub(super) fn listen_whenever_off(&mut self) {
        self.listen.clear();
        self.listen.extend(self.transmit.iter().map(|on| !on));
    }
}

fn ones(mask: &[u64]) -> impl Iterator<Item = usize> {
    (mask.iter().enumerate()).flat_map(|(nth, &word)| set_bits(word).map(move |it| 64 * nth + it))
}

/// The places of a word's ones, lowest first.
pub(super) fn set_bits(mut word: u64) -> impl Iterator<Item = usize> {
    core::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(bit)
    })
}
