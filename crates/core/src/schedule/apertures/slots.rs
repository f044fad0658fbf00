//! Turns duties into plans, slot by slot.
//!
//! One keyed draw of 64 bits decides a slot. Its top picks the packing, and as a seed it gives each
//! aperture's level and each station's coin.

use alloc::vec::Vec;

use super::tickets::tickets;
use super::{ApertureDuty, ApertureRules, ApertureRun, Standpoint};
use crate::schedule::draws::{Bits, Draws, Purpose, Stream, WORD_VALUES};
use crate::schedule::plan::set_bits;
use crate::schedule::{Fixes, Schedule};
use crate::wire::mix::mix;
use crate::{FULL_RANGE, Place, Plan, Role, StationId};

/// How far a lone station may move before it packs the apertures around it again, in ranges.
const LEEWAY: f64 = 0.25;

fn packing(seed: [u8; 8], tickets: &[u16]) -> u16 {
    tickets[(((u64::from_le_bytes(seed) >> 32) * tickets.len() as u64) >> 32) as usize]
}

pub(super) fn packing_at(draws: &Draws, block: u64, offset: usize, tickets: &[u16]) -> u16 {
    let mut seeds = [Stream::new(Purpose::Slot, block, 0).counter(offset / 2)];
    draws.resolve(&mut seeds);
    packing(seeds[0].as_chunks().0[offset % 2], tickets)
}

/// Plans the stations with consecutive ids.
#[derive(Clone)]
pub(in crate::schedule) struct ApertureSchedule {
    rules: ApertureRules,
    slots: usize,
    /// For each level, the 32-bit draws below which it is drawn, and below which a contender speaks.
    levels: Vec<(u32, u32)>,
    stations: Vec<Station>,
    /// What is known of the run: all of it, or the part around one standpoint.
    run: Option<(ApertureRun, Option<Standpoint>)>,
    /// The latest stage, and its tickets.
    tickets: Option<(u64, Vec<u16>)>,
    seeds: Vec<Bits>,
    packings: Vec<u16>,
}

#[derive(Clone)]
struct Station {
    id: StationId,
    role: Role,
    /// The fix that `duties` were found for. They are empty if it keeps the station off the air.
    fix: Option<Place>,
    duties: Vec<ApertureDuty>,
}

impl ApertureSchedule {
    pub fn new(rules: ApertureRules, slots: usize, first: StationId, roles: &[Role]) -> Self {
        let levels = rules.levels.iter().scan(0.0, |below, level| {
            *below += level.share;
            Some((
                (*below * WORD_VALUES) as u32,
                (level.probability * WORD_VALUES) as u32,
            ))
        });
        let station = |(id, &role)| Station {
            id,
            role,
            fix: None,
            duties: Vec::new(),
        };
        ApertureSchedule {
            levels: levels.collect(),
            rules,
            slots,
            stations: (first..).zip(roles).map(station).collect(),
            run: None,
            tickets: None,
            seeds: Vec::new(),
            packings: Vec::new(),
        }
    }

    fn duties(&mut self, draws: &Draws, standpoint: Standpoint) -> Vec<ApertureDuty> {
        let (rules, leeway_m) = (&self.rules, LEEWAY * self.rules.site.range_m);
        let left =
            |centre: Standpoint| (centre.anchor - standpoint.anchor).length() > leeway_m / 2.0;
        self.run.take_if(|known| known.1.is_some_and(left));
        let (run, _) = self.run.get_or_insert_with(|| {
            let centre = (self.stations.len() == 1).then_some(standpoint);
            let wanted = |it: &_| centre.is_none_or(|centre| rules.is_near(it, &centre, leeway_m));
            (rules.part_of_run(draws, wanted), centre)
        });
        rules.duties(run, &standpoint)
    }

    fn fill(&self, station: &Station, plan: &mut Plan) {
        plan.clear();
        plan.transmit.resize(self.slots / 64, 0);
        plan.listen.resize(self.slots / 64, 0);
        plan.ranges.resize(self.slots, 0);
        if station.duties.is_empty() {
            return;
        }
        let (seeds, _) = self.seeds.as_flattened().as_chunks();
        let (ranges, _) = plan.ranges.as_chunks_mut::<64>();
        for (word, (packings, ranges)) in self
            .packings
            .as_chunks::<64>()
            .0
            .iter()
            .zip(ranges)
            .enumerate()
        {
            let duty = |bit: usize| station.duties[usize::from(packings[bit])];
            // Masks first, since no branch predictor could guess a duty or a coin.
            let (mut contends, mut covers, mut listens, mut speaks) = (0u64, 0u64, 0u64, 0u64);
            for bit in (0..64).rev() {
                let duty = duty(bit);
                ranges[bit] = duty.cover;
                contends = contends << 1 | u64::from(duty.contends.is_some());
                covers = covers << 1 | u64::from(duty.cover > 0);
                listens = listens << 1 | u64::from(duty.listens);
            }
            for bit in set_bits(contends) {
                let seed = u64::from_le_bytes(seeds[64 * word + bit]);
                let aperture = duty(bit).contends.unwrap_or_default();
                speaks |= u64::from(self.speaks(seed, aperture, station.id)) << bit;
            }
            for bit in set_bits(speaks) {
                ranges[bit] = FULL_RANGE;
                plan.speak.push((64 * word + bit) as u32);
            }
            plan.transmit[word] = covers | speaks;
            plan.listen[word] = listens & !speaks;
        }
    }

    fn speaks(&self, seed: u64, aperture: u32, station: StationId) -> bool {
        let aperture = if self.rules.tuning.shared_level {
            0
        } else {
            aperture
        };
        let draw = mix(seed, 1 << StationId::BITS | u64::from(aperture) << 32) as u32;
        let level = self.levels[..self.levels.len() - 1].partition_point(|level| level.0 <= draw);
        (mix(seed, station.into()) as u32) < self.levels[level].1
    }
}

impl Schedule for ApertureSchedule {
    fn start_run(&mut self) {
        (self.run, self.tickets) = (None, None);
        for station in &mut self.stations {
            (station.fix, station.duties) = (None, Vec::new());
        }
    }

    fn plan(&mut self, draws: &Draws, block: u64, fix: Fixes, plans: &mut [Plan]) {
        draws.fill(
            Stream::new(Purpose::Slot, block, 0),
            self.slots / 2,
            &mut self.seeds,
        );
        let stage = self.rules.stage(block);
        self.tickets.take_if(|it| it.0 != stage);
        let dealt = || (stage, tickets(draws, &self.rules.tuning, stage));
        let (_, tickets) = self.tickets.get_or_insert_with(dealt);
        let packing = |&seed| packing(seed, tickets);
        self.packings.clear();
        self.packings
            .extend(self.seeds.as_flattened().as_chunks().0.iter().map(packing));
        for (index, plan) in plans.iter_mut().enumerate() {
            let Station { id, role, .. } = self.stations[index];
            let fix = fix(id);
            if fix != self.stations[index].fix {
                let standpoint = fix.and_then(|place| self.rules.standpoint(role, place));
                let duties = standpoint
                    .map(|it| self.duties(draws, it))
                    .unwrap_or_default();
                self.stations[index] = Station {
                    id,
                    role,
                    fix,
                    duties,
                };
            }
            self.fill(&self.stations[index], plan);
        }
    }

    fn is_on_ground(&self, fix: Option<Place>) -> bool {
        fix.and_then(|place| self.rules.standpoint(Role::Rover, place))
            .is_some()
    }
}
