//! Leaks that are planted in the real protocol, to show that the audit catches them.

use quiet_mesh_core::{Plan, StationId, Timing};
use quiet_mesh_scenario::{FaultKind, Scenario};
use quiet_mesh_sim::Block;
use rand::prelude::*;
use rand_distr::Geometric;

use crate::world::Control;

/// Who turns frames into covers: the station, in which part of the run, and how often.
type Skipper = (StationId, std::ops::Range<f64>, f64);

/// Plants a [`Control`] in one run.
pub(super) struct Planted {
    control: Control,
    timing: Timing,
    cover_share: f64,
    skippers: Vec<Skipper>,
    /// The order of the current lap's speakers, the next one last.
    turns: Vec<usize>,
    /// The stations that held no decision just before the cutoff slot.
    undecided: Vec<usize>,
    rng: SmallRng,
}

impl Planted {
    pub fn new(
        control: Control,
        top: Option<StationId>,
        scenario: &Scenario,
        mut rng: SmallRng,
    ) -> Self {
        let skippers = match control {
            Control::Late => {
                let late = scenario.rovers().into_iter().step_by(20);
                late.map(|id| (id, rng.random_range(0.0..0.5)..1.0, 1.0))
                    .collect()
            }
            Control::Bias => {
                let earshot = (scenario.mesh().earshots()).swap_remove(scenario.posts.len() / 2);
                earshot.into_iter().map(|id| (id, 0.0..1.0, 0.01)).collect()
            }
            Control::Reacts => reactions(top, scenario),
            _ => Vec::new(),
        };
        Planted {
            control,
            timing: Timing::of(&scenario.class),
            cover_share: control.cover_share(&scenario.design()),
            skippers,
            turns: Vec::new(),
            undecided: Vec::new(),
            rng,
        }
    }

    pub fn rewrite(&mut self, block: &mut Block) {
        let (first, plans) = (block.first_slot, &mut *block.plans);
        match self.control {
            Control::Mixture => self.mix(plans),
            Control::Turns => self.take_turns(plans),
            Control::ShortCovers | Control::TooQuiet if block.layout.kind.opens_cells() => {
                (plans.iter_mut().zip(block.in_fence)).for_each(|it| self.shorten(it.0, *it.1));
            }
            Control::Quiet if first >= self.timing.cutoff_slot => {
                (self.undecided.iter()).for_each(|&id| fall_silent(&mut plans[id]));
            }
            Control::Quiet => {
                let decided = |id: usize| block.nodes[id].is_some_and(|node| node.status().decided);
                self.undecided = (0..plans.len()).filter(|&id| !decided(id)).collect();
            }
            _ => {}
        }
        let now = first as f64 / self.timing.slots_per_run as f64;
        for (id, _, share) in self.skippers.iter().filter(|it| it.1.contains(&now)) {
            (plans[usize::from(*id)].speak).retain(|_| !self.rng.random_bool(*share));
        }
    }

    /// Changes what posts see of a frame.
    pub fn spoil(&self, speaker: StationId, frame: &mut [u8]) {
        if self.control == Control::ClearByte {
            frame[0] = speaker as u8;
        }
    }

    fn shorten(&self, plan: &mut Plan, is_fixed: bool) {
        plan.ranges.resize(64 * plan.transmit.len(), 0);
        for slot in 0..plan.ranges.len() {
            let range = match is_fixed {
                _ if !transmits(plan, slot as u32) => continue,
                true if plan.speak.contains(&(slot as u32)) => continue,
                true => f64::from(plan.ranges[slot]) * self.cover_share,
                false => self.control.rover_range().into(),
            };
            plan.ranges[slot] = range as u16;
        }
    }

    /// With p log-uniform from `LEAST` to 1, k·p·(1-p)^(k-1) has the same mean for every k, to
    /// within k·`LEAST`. Most slots are left idle, so that a post still hears one frame a lap.
    fn mix(&mut self, plans: &mut [Plan]) {
        const LEAST: f64 = 1e-6;
        plans.iter_mut().for_each(fall_silent);
        let active = (-LEAST.ln() / plans.len() as f64).min(1.0);
        for slot in 0..self.timing.block_slots as u32 {
            if !self.rng.random_bool(active) {
                continue;
            }
            let skip = Geometric::new(LEAST.powf(self.rng.random())).expect("p is a probability");
            let mut rest = plans.iter_mut();
            while let Some(plan) = rest.nth(skip.sample(&mut self.rng) as usize) {
                speak(plan, slot);
            }
        }
    }

    /// Swaps each slot's drawn speaker with the station whose turn it is.
    fn take_turns(&mut self, plans: &mut [Plan]) {
        let mut drawn = vec![None; self.timing.block_slots as usize];
        for (id, plan) in plans.iter_mut().enumerate() {
            plan.speak
                .drain(..)
                .for_each(|slot| drawn[slot as usize] = Some(id));
        }
        for (slot, drawn) in (0..).zip(drawn) {
            if self.turns.is_empty() {
                self.turns.extend(0..plans.len());
                self.turns.shuffle(&mut self.rng);
            }
            let turn = self.turns.pop().expect("the lap was just refilled");
            if let Some(drawn) = drawn {
                let covered = transmits(&plans[turn], slot);
                set_transmit(&mut plans[drawn], slot, covered);
            }
            speak(&mut plans[turn], slot);
        }
    }
}

fn reactions(top: Option<StationId>, scenario: &Scenario) -> Vec<Skipper> {
    let hearers = scenario.mesh().hearers();
    let mut skippers: Vec<_> = top.map(|id| (id, 0.0..1.0, 0.5)).into_iter().collect();
    let faults = scenario.faults.iter();
    for cut in faults.filter(|it| it.kind == FaultKind::Cut) {
        let inside = |id: &StationId| cut.stations.contains(id);
        let at_edge = (0..).zip(&hearers).filter(|(id, hearers)| {
            let side = inside(id);
            hearers.iter().any(|other| inside(other) != side)
        });
        skippers.extend(at_edge.map(|(id, _)| (id, cut.at..cut.until.unwrap_or(1.0), 0.5)));
    }
    skippers
}

pub(super) fn transmits(plan: &Plan, slot: u32) -> bool {
    (plan.transmit.get(slot as usize / 64)).is_some_and(|word| word >> (slot % 64) & 1 == 1)
}

/// A station that is down has empty masks, and stays silent.
fn speak(plan: &mut Plan, slot: u32) {
    if !plan.transmit.is_empty() {
        plan.speak.push(slot);
        set_transmit(plan, slot, true);
    }
}

fn set_transmit(plan: &mut Plan, slot: u32, on: bool) {
    let (word, bit) = (slot as usize / 64, 1 << (slot % 64));
    let (set, cleared) = if on {
        (&mut plan.transmit, &mut plan.listen)
    } else {
        (&mut plan.listen, &mut plan.transmit)
    };
    set[word] |= bit;
    cleared[word] &= !bit;
}

fn fall_silent(plan: &mut Plan) {
    plan.speak.clear();
    plan.transmit.fill(0);
    plan.ranges.fill(0);
    plan.listen.fill(!0);
}
