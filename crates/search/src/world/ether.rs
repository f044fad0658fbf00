//! Watches the air for a reused nonce, a repeated frame or a shared reservation, and spoils frames on request.

use std::collections::{HashMap, HashSet};

use quiet_mesh_core::fence::Index;
use quiet_mesh_core::{Run, ScheduleKind, Slot, StationId};
use quiet_mesh_sim::air::Reception;
use quiet_mesh_sim::{Block, Probe};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// The frames remembered at once, which bounds memory on a large mesh.
const MAX_FRAMES: usize = 1 << 21;

pub(super) struct Ether {
    schedule: ScheduleKind,
    rng: SmallRng,
    pub deaf: Vec<StationId>,
    pub mute: Vec<StationId>,
    pub jam: f64,
    /// Whether a spoilt frame may be another station's, which then seems to be near.
    pub replays: bool,
    /// Each run's schedule key so far, which stands for the run's whole set of keys.
    keys: HashMap<[u8; 32], Run>,
    /// The last slot with a speaker. The slot is the nonce, so it must only ever rise.
    last_spoken: Option<(Run, Slot)>,
    /// The first bytes of each frame. They repeat if a keystream does, and not by chance.
    openings: HashSet<[u8; 11]>,
    /// Who has been given each reservation: by run, listener, its salt, and number or None for the blobs.
    reservations: HashMap<(Run, Index, u64, usize), usize>,
    /// An earlier frame, to play again.
    recorded: Vec<u8>,
    pub frames: u64,
    pub faults: Vec<String>,
}

impl Ether {
    pub fn new(schedule: ScheduleKind, seed: u64) -> Self {
        Ether {
            schedule,
            rng: SmallRng::seed_from_u64(seed),
            deaf: Vec::new(),
            mute: Vec::new(),
            jam: 0.0,
            replays: true,
            keys: HashMap::new(),
            last_spoken: None,
            openings: HashSet::new(),
            reservations: HashMap::new(),
            recorded: Vec::new(),
            frames: 0,
            faults: Vec::new(),
        }
    }

    fn check_runs(&mut self, block: &Block<'_>) {
        let run = block.run;
        let mut on_air = block.nodes.iter().flatten();
        let key = on_air.clone().find_map(|it| it.keys().schedule_key(run));
        let wrong = if on_air.clone().any(|node| node.keys().run() != run) {
            "a station used another run's keys"
        } else if on_air.any(|node| node.is_over(run)) {
            "a station took the run to be over"
        } else if key.is_some_and(|key| *self.keys.entry(key).or_insert(run) != run) {
            "a key was used again"
        } else {
            return;
        };
        self.faults.push(format!("{wrong} in run {run}"));
    }

    /// Two rovers in one reservation would show on the air.
    fn check_reservations(&mut self, block: &Block<'_>) {
        for (rover, node) in block.nodes.iter().enumerate() {
            for (listener, salt, number) in node.map(|it| it.reservations()).unwrap_or_default() {
                let key @ (run, ..) = (block.run, listener, salt, number);
                if *self.reservations.entry(key).or_insert(rover) != rover {
                    (self.faults)
                        .push(format!("station {rover} shares a reservation in run {run}"));
                }
            }
        }
    }

    fn check_nonces(&mut self, block: &Block<'_>) {
        let offsets = block.plans.iter().flat_map(|plan| &plan.speak);
        let mut slots: Vec<Slot> = offsets
            .map(|&it| block.first_slot + Slot::from(it))
            .collect();
        slots.sort_unstable();
        // Elsewhere several speak at once. Their frames differ, and the cipher resists that reuse.
        if self.schedule != ScheduleKind::OneSpeaker {
            slots.dedup();
        }
        for slot in slots {
            let spoken = Some((block.run, slot));
            if spoken <= self.last_spoken {
                let run = block.run;
                self.faults
                    .push(format!("slot {slot} of run {run} was used twice"));
            }
            self.last_spoken = spoken;
        }
    }
}

impl Probe for Ether {
    fn plans(&mut self, block: Block<'_>) {
        self.check_runs(&block);
        self.check_nonces(&block);
        self.check_reservations(&block);
        for &station in &self.deaf {
            block.plans[usize::from(station)].listen.fill(0);
        }
    }

    fn frame(&mut self, run: Run, delivery: Reception<'_>, frame: &mut [u8]) {
        self.frames += 1;
        if self.openings.len() == MAX_FRAMES {
            self.openings.clear();
        }
        if !self.openings.insert(frame.as_chunks().0[0]) {
            let Reception { speaker, slot, .. } = delivery;
            self.faults.push(format!(
                "station {speaker} repeated a frame in slot {slot} of run {run}"
            ));
        }
        if !self.mute.contains(&delivery.speaker) && !self.rng.random_bool(self.jam) {
            if self.rng.random_ratio(1, 64) {
                frame.clone_into(&mut self.recorded);
            }
        } else if self.replays && self.recorded.len() == frame.len() && self.rng.random() {
            frame.copy_from_slice(&self.recorded);
        } else {
            frame[self.rng.random_range(0..frame.len())] ^= 1 << self.rng.random_range(0..8);
        }
    }
}
