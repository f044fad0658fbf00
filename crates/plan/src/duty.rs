//! What the core's own plans ask of the rovers' radios and the relays'.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use quiet_mesh_core::{
    Algorithm, Block, FULL_RANGE, FenceRelay, PhaseKind, Place, Plan, RadioUse, Role, Timing,
    insecure_secret,
};
use quiet_mesh_scenario::{FenceDuty, Scenario, Station};
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::{Probe, Sim, player::setup};
use serde::Serialize;

/// Without a fence, the runs whose plans are counted, one block of each.
const SAMPLED_RUNS: u64 = 8;
/// The piece that is played of a large fenced fleet.
const PIECE_RELAYS: usize = 500;
const PIECE_ROVERS: usize = 800;

/// The shares of a run's air time in which a radio is on.
#[derive(Clone, Copy, Default, Serialize)]
pub struct RadioDuty {
    pub transmit_share: f64,
    pub listen_share: f64,
    /// The transmit share, with each slot weighted by its share of the full power.
    pub full_power_share: f64,
}

/// One station's use of its radio in one kind of phase.
#[derive(Clone, Copy, Default)]
struct PhaseUse {
    radio: RadioUse,
    /// The most slots in a row in which it transmitted.
    burst_slots: u64,
}

/// The use of each station's radio, by phase, so that it carries over to another radio's timing.
pub(crate) struct Duties {
    stations: Vec<Station>,
    uses: Vec<HashMap<PhaseKind, PhaseUse>>,
    /// The shortest range of any transmission, in parts of [`FULL_RANGE`].
    shortest: u16,
}

/// The duty of some stations under one timing.
#[derive(Clone, Copy, Default)]
pub(crate) struct GroupDuty {
    pub mean: RadioDuty,
    /// That of the one that transmits the most.
    pub busiest: RadioDuty,
    pub burst_seconds: f64,
}

impl Duties {
    /// Behind a fence a rover's plan follows what it hears, so a run is played.
    pub fn of(scenario: &Scenario, algorithm: &Arc<dyn Algorithm>) -> Result<Self> {
        let piece = middle_piece(scenario)?;
        let scenario = piece.as_ref().unwrap_or(scenario);
        let setup = &setup(scenario, algorithm.clone(), 0)?;
        let mut duties = Duties {
            stations: scenario.stations.clone(),
            uses: vec![HashMap::new(); scenario.stations.len()],
            shortest: FULL_RANGE,
        };
        if scenario.has_fence() {
            Sim::new(setup).play_run(&mut duties);
            return Ok(duties);
        }
        let (timing, mut planner) = (setup.fleet.timing(), setup.planner());
        let positions = scenario.positions();
        let mut plans = vec![Plan::default(); positions.len()];
        for run in 0..SAMPLED_RUNS {
            planner.start_run(&insecure_secret(run));
            let block = run * timing.blocks_per_run() / SAMPLED_RUNS;
            planner.plan(block, |id| Some(positions[usize::from(id)]), &mut plans);
            duties.count(&plans, &timing.block(block));
        }
        Ok(duties)
    }

    /// The shortest range of any transmission, as a share of its sender's full range.
    pub fn shortest_share(&self) -> f64 {
        f64::from(self.shortest) / f64::from(FULL_RANGE)
    }

    /// The duty of the stations in the fence, or of the other rovers. None if there are none.
    pub fn of_group(&self, in_fence: bool, timing: &Timing) -> Option<GroupDuty> {
        let stations = self.stations.iter().zip(&self.uses);
        let members = Vec::from_iter(stations.filter(|(station, _)| {
            station.role != Role::Retired && station.is_in_fence() == in_fence
        }));
        let mut group = GroupDuty::default();
        for (_, uses) in &members {
            let mut own = RadioDuty::default();
            for phase in timing.phases().filter(|it| it.kind != PhaseKind::Silence) {
                let used = uses.get(&phase.kind).copied().unwrap_or_default();
                let weight = phase.ns() as f64 / 1e9 / timing.air_seconds();
                own.add(RadioDuty::of(used.radio), weight);
                let burst_seconds = (used.burst_slots * phase.slot_ns) as f64 / 1e9;
                group.burst_seconds = group.burst_seconds.max(burst_seconds);
            }
            group.mean.add(own, 1.0 / members.len() as f64);
            if own.transmit_share > group.busiest.transmit_share {
                group.busiest = own;
            }
        }
        (!members.is_empty()).then_some(group)
    }

    fn count(&mut self, plans: &[Plan], block: &Block) {
        for (uses, plan) in self.uses.iter_mut().zip(plans) {
            let used = uses.entry(block.kind).or_default();
            used.radio += RadioUse::of(plan, block);
            used.burst_slots = used.burst_slots.max(longest_burst(&plan.transmit));
            let ranges = plan.ranges.iter().copied().filter(|&it| it > 0);
            self.shortest = ranges.fold(self.shortest, u16::min);
        }
    }
}

/// The middle of a fenced fleet that is too large to play, with rovers beside its listeners. A
/// station's share of each phase follows from the relays near it, and not from the fence's length.
fn middle_piece(scenario: &Scenario) -> Result<Option<Scenario>> {
    let is_large = scenario.stations.len() > 2 * (PIECE_RELAYS + PIECE_ROVERS);
    let Some(map) = is_large
        .then(|| scenario.fence_map())
        .transpose()?
        .flatten()
    else {
        return Ok(None);
    };
    let middle = map.by_rank().iter().take(PIECE_RELAYS);
    let relays = middle.map(|&it| map.fence().relays[it]);
    let beside = |it: FenceRelay| Place {
        x_m: it.place.x_m + 0.2 * scenario.range_m,
        ..it.place
    };
    let spots = relays.clone().filter(|it| it.listens).map(beside).cycle();
    let mut piece = Scenario::new(
        scenario.class.clone(),
        scenario.range_m,
        spots.take(PIECE_ROVERS),
    );
    piece.stations.extend(relays.map(|it| Station {
        duty: Some(if it.listens {
            FenceDuty::Listener
        } else {
            FenceDuty::Guard
        }),
        ..Station::new(it.place, Role::Relay)
    }));
    (piece.relays, piece.impairments) = (scenario.relays, scenario.impairments);
    piece.fit_fence()?;
    Ok(Some(piece))
}

impl Probe for Duties {
    fn plans(&mut self, block: quiet_mesh_sim::Block<'_>) {
        self.count(block.plans, &block.layout);
    }

    fn needs(&self, _: Reception<'_>) -> bool {
        false
    }
}

impl RadioDuty {
    fn of(used: RadioUse) -> Self {
        RadioDuty {
            transmit_share: used.share(used.transmit),
            listen_share: used.share(used.listen),
            full_power_share: used.share(used.full_power),
        }
    }

    fn add(&mut self, other: RadioDuty, weight: f64) {
        self.transmit_share += weight * other.transmit_share;
        self.listen_share += weight * other.listen_share;
        self.full_power_share += weight * other.full_power_share;
    }
}

/// The longest row of ones in a mask.
fn longest_burst(mask: &[u64]) -> u64 {
    let (mut longest, mut open) = (0, 0);
    for &word in mask {
        let halved = |&it: &u64| Some(it & (it >> 1));
        let within = std::iter::successors(Some(word), halved).take_while(|&it| it != 0);
        longest = (longest.max(within.count() as u32)).max(open + word.trailing_ones());
        open = word.leading_ones() + if word == u64::MAX { open } else { 0 };
    }
    longest.into()
}

#[test]
fn a_burst_runs_on_across_words() {
    assert_eq!(longest_burst(&[0, 0b0111_0011_1101]), 4);
    assert_eq!(longest_burst(&[0b11 << 62, !0, 0b10111]), 2 + 64 + 3);
}
