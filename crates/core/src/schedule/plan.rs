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
            plan.ranges.reserve_exact(64 * plan.transmit.len());
            plan.ranges.extend(acts.iter().map(|act| match act {
                Act::Frame(step) | Act::Noise(step) => powers.ranges[usize::from(step.0)],
                _ => 0,
            }));
        }
        let hearing = acts.iter().find_map(|act| match act {
            Act::ListenMuffled(raise) => Some(powers.hearing(*raise)),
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
        fn mask<A>(acts: &[A], is_set: impl Fn(&A) -> bool) -> Vec<u64> {
            let word = |acts: &[A]| {
                acts.iter()
                    .rfold(0, |word, it| word << 1 | u64::from(is_set(it)))
            };
            acts.chunks(64).map(word).collect()
        }
        let frames = (0..).zip(acts).filter(|it| matches!(it.1, Act::Frame(_)));
        let is_muffled = |it: &Act<Power>| matches!(it, Act::ListenMuffled(_));
        Plan {
            transmit: mask(acts, |it| matches!(it, Act::Frame(_) | Act::Noise(_))),
            listen: mask(acts, |it| matches!(it, Act::Listen | Act::ListenMuffled(_))),
            speak: frames.map(|it| it.0).collect(),
            muffled: if acts.iter().any(is_muffled) {
                mask(acts, is_muffled)
            } else {
                Vec::new()
            },
            ..Plan::default()
        }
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

/// The places of a word's ones, lowest first.
pub(super) fn set_bits(mut word: u64) -> impl Iterator<Item = usize> {
    core::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(bit)
    })
}
