use core::ops::AddAssign;
use core::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Block, PhaseKind, Plan};

/// What plans ask of their radios.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RadioUse {
    /// All the air time that the plans cover, which leaves out the silences and the retries.
    pub planned: Duration,
    /// That with the transmitter on.
    pub transmit: Duration,
    /// That with the receiver on.
    pub listen: Duration,
    /// The time on the air, each slot weighted by the cube of its share of the full range.
    pub full_power: Duration,
}

impl RadioUse {
    /// What the plan for `block` asks.
    pub fn of(plan: &Plan, block: &Block) -> Self {
        let ones = |mask: &[u64]| mask.iter().map(|word| u64::from(word.count_ones())).sum();
        let time = |slots: u64| Duration::from_nanos(slots * block.slot_ns);
        let transmit = time(ones(&plan.transmit));
        RadioUse {
            planned: time(
                block.slots * u64::from(block.kind != PhaseKind::Silence && !block.is_retry),
            ),
            transmit,
            listen: time(ones(&plan.listen)),
            full_power: match plan.ranges.is_empty() {
                true => transmit,
                false => time(sum_of_cubes(&plan.ranges)) / (1 << 16),
            },
        }
    }

    /// The share of the planned time that `part` is.
    pub fn share(&self, part: Duration) -> f64 {
        part.div_duration_f64(self.planned.max(Duration::from_nanos(1)))
    }
}

impl AddAssign for RadioUse {
    fn add_assign(&mut self, other: Self) {
        self.planned += other.planned;
        self.transmit += other.transmit;
        self.listen += other.listen;
        self.full_power += other.full_power;
    }
}

/// What a fleet's plans ask of its radios.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetUse {
    /// Summed over the stations that hold no place in a fence.
    pub rovers: RadioUse,
    /// Summed over those that do.
    pub relays: RadioUse,
}

impl FleetUse {
    /// The sum that a station counts toward.
    pub fn of(&mut self, is_in_fence: bool) -> &mut RadioUse {
        match is_in_fence {
            true => &mut self.relays,
            false => &mut self.rovers,
        }
    }
}

/// In 65,536ths.
fn sum_of_cubes(ranges: &[u16]) -> u64 {
    let times = |a: u16, b: u16| ((u32::from(a) * u32::from(b)) >> 16) as u16;
    let sum = |all: &[u16]| {
        all.iter()
            .map(|&it| u32::from(times(times(it, it), it)))
            .sum::<u32>()
    };
    ranges.chunks(1 << 16).map(sum).map(u64::from).sum()
}

#[test]
fn half_the_range_is_an_eighth_of_the_power() {
    let block = crate::Timing::of(&crate::Class::new(16, 4, 2, 8)).block(0);
    let slots = |plan: &Plan| {
        let used = RadioUse::of(plan, &block);
        (used.share(used.full_power) * block.slots as f64).round()
    };
    let mut plan = Plan {
        transmit: vec![!0; 2],
        ..Plan::default()
    };
    assert_eq!(slots(&plan), 128.0);
    plan.ranges = [[u16::MAX; 64], [u16::MAX / 2; 64]].concat();
    assert_eq!(slots(&plan), 64.0 + 8.0);
}
