//! What the core's own plans ask of the rovers' radios and the relays'.

use std::ops::Range;

use quiet_mesh_core::{Block, FULL_RANGE, PhaseKind, Plan, RadioUse, Timing, insecure_secret};
use quiet_mesh_sim::Setup;
use rayon::prelude::*;

/// Without a fence all blocks and rovers are alike, so a sample is counted, of two seconds at least.
const SAMPLED_BLOCKS: u64 = 8;
const SAMPLED_ROVERS: usize = 1_000;
/// EN 300 328 takes a shorter pause for part of a burst.
const LEAST_GAP_NS: u64 = 3_500_000;
/// Its longest burst. It asks for no longer pause than this, so one as long ends any burst.
pub(crate) const LEGAL_BURST_NS: u64 = 10_000_000;
const SECOND_NS: u64 = 1_000_000_000;
const TENTH_NS: u64 = SECOND_NS / 10;
/// A second can touch so many tenths.
const TENTHS: usize = 11;

/// One station's use of its radio.
#[derive(Clone, Default)]
pub(crate) struct Duty {
    pub radio: RadioUse,
    /// The part of that in the window for reports.
    pub in_window: RadioUse,
    by_phase: Vec<(PhaseKind, RadioUse)>,
    /// The longest time without a gap that is as long as what went before it.
    pub longest_burst_ns: u64,
    /// The most in any second, with each slot weighted by its share of the full power.
    pub busiest_second_ns: f64,
    /// The range of its shortest transmission, as a share of its full range.
    pub shortest: Option<f64>,
    burst: Range<u64>,
    /// The same weighted time in the last second, and in each tenth of it.
    second_ns: f64,
    tenths: [f64; TENTHS],
}

/// Each station's duty in runs that were played behind a fence.
pub(crate) struct Metered {
    pub timing: Timing,
    pub duties: Vec<Duty>,
}

impl Metered {
    /// Before the first block, for so many `stations`.
    pub fn new(setup: &Setup, stations: usize) -> Self {
        let (timing, duty) = (setup.fleet.timing().clone(), Duty::default());
        let duties = vec![duty; stations];
        Metered { timing, duties }
    }

    /// The duties of the metered `fleet` on another radio, on which each station uses the same share of each phase.
    pub fn on(&self, other: &Timing) -> Vec<Duty> {
        let phases = [&self.timing, other].map(|it| Vec::from_iter(it.phases()));
        let stretch = |kind| {
            let [from_ns, to_ns] = phases.each_ref().map(|phases| {
                let alike = phases.iter().filter(|it| it.kind == kind && !it.is_retry);
                alike.map(|it| it.ns()).sum::<u64>() as f64
            });
            // A phase that only a retry has takes no time in a plain run.
            to_ns / from_ns.max(1.0)
        };
        let slower = other.planned_seconds() / self.timing.planned_seconds();
        let mut duties = self.duties.clone();
        for duty in &mut duties {
            duty.radio = RadioUse::default();
            for &(kind, used) in &duty.by_phase {
                let by = stretch(kind);
                duty.radio += RadioUse {
                    planned: used.planned.mul_f64(by),
                    transmit: used.transmit.mul_f64(by),
                    listen: used.listen.mul_f64(by),
                    full_power: used.full_power.mul_f64(by),
                };
            }
            duty.longest_burst_ns = (duty.longest_burst_ns as f64 * slower) as u64;
            duty.busiest_second_ns = (duty.busiest_second_ns * slower.max(1.0)).min(1e9);
        }
        duties
    }
}

impl Duty {
    /// Each station's, from the key alone. On a fence that takes a run, so there is none.
    pub fn as_planned(setup: &Setup) -> Option<Vec<Duty>> {
        let (timing, mut planner) = (setup.fleet.timing(), setup.planner()?);
        let places = &setup.mesh.stations;
        let mut plans = vec![Plan::default(); places.len()];
        let mut duties = vec![Duty::default(); places.len()];
        let is_counted =
            |it: &Block| it.index < SAMPLED_BLOCKS || timing.ns_at(it.first_slot) < 2 * SECOND_NS;
        let stride = places.len().div_ceil(SAMPLED_ROVERS);
        planner.start_run(&insecure_secret(setup.seed));
        let blocks = (0..timing.blocks_per_run()).map(|it| timing.block(it));
        for block in blocks.take_while(is_counted) {
            planner.plan(block.index, |id| Some(places[usize::from(id)]), &mut plans);
            let all = duties.par_iter_mut().zip(&plans).step_by(stride);
            all.for_each(|(duty, plan)| duty.count(plan, &block, timing));
        }
        Some(duties)
    }

    /// Adds the plan of the next block.
    pub fn count(&mut self, plan: &Plan, block: &Block, timing: &Timing) {
        let used = RadioUse::of(plan, block);
        self.radio += used;
        if timing
            .window()
            .is_some_and(|it| it.contains(&block.first_slot))
        {
            self.in_window += used;
        }
        match self.by_phase.iter_mut().find(|it| it.0 == block.kind) {
            Some(it) => it.1 += used,
            None => self.by_phase.push((block.kind, used)),
        }
        let start_ns = timing.ns_at(block.first_slot);
        if start_ns < self.burst.end {
            // Another run has begun.
            (self.burst, self.second_ns, self.tenths) = Default::default();
        }
        for (at, mut word) in plan.transmit.iter().copied().enumerate() {
            while word != 0 {
                let slot = 64 * at + word.trailing_zeros() as usize;
                word &= word - 1;
                let range = plan.ranges.get(slot).copied().unwrap_or(FULL_RANGE);
                let from_ns = start_ns + slot as u64 * block.slot_ns;
                let share = f64::from(range) / f64::from(FULL_RANGE);
                self.transmit(from_ns..from_ns + block.slot_ns, share);
            }
        }
    }

    fn transmit(&mut self, Range { start, end }: Range<u64>, range_share: f64) {
        let last = self.burst.clone();
        for tenth in (last.end / TENTH_NS + 1..end / TENTH_NS + 1).take(TENTHS) {
            self.second_ns -= std::mem::take(&mut self.tenths[tenth as usize % TENTHS]);
        }
        let weighted_ns = (end - start) as f64 * range_share.powi(3);
        self.tenths[(end / TENTH_NS) as usize % TENTHS] += weighted_ns;
        self.second_ns += weighted_ns;
        self.busiest_second_ns = self.busiest_second_ns.max(self.second_ns);
        let has_rested =
            start - last.end >= (last.end - last.start).clamp(LEAST_GAP_NS, LEGAL_BURST_NS);
        let is_new = has_rested || last.is_empty();
        self.burst = if is_new { start } else { last.start }..end;
        self.longest_burst_ns = self.longest_burst_ns.max(end - self.burst.start);
        self.shortest = Some(range_share.min(self.shortest.unwrap_or(1.0)));
    }
}

#[test]
fn a_burst_ends_only_at_a_gap_as_long_and_a_second_slides() {
    let after = |spans_ms: &[(u64, u64)], share| {
        let mut duty = Duty::default();
        for (from, to) in spans_ms {
            duty.transmit(from * 1_000_000..to * 1_000_000, share);
        }
        let burst_ms = duty.longest_burst_ns / 1_000_000;
        (burst_ms, duty.busiest_second_ns / 1e6)
    };
    assert_eq!(after(&[(1, 2), (6, 7)], 1.0), (1, 2.0));
    assert_eq!(after(&[(1, 2), (5, 6)], 1.0), (5, 2.0));
    assert_eq!(after(&[(0, 8), (15, 16)], 1.0), (16, 9.0));
    assert_eq!(after(&[(0, 80), (90, 95)], 1.0), (80, 85.0));
    assert_eq!(after(&[(0, 8), (900, 908), (1_200, 1_204)], 0.5), (8, 2.0));
    assert_eq!(after(&[(90, 98), (1_010, 1_018)], 1.0), (8, 16.0));
}
