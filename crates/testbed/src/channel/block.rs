use quiet_mesh_core::{Run, StationId, Time};
use quiet_mesh_sim::air::Receptions;

use crate::channel::territory::Territory;

/// A set of shards, with a bit for each.
pub(crate) type Shards = u64;

/// One station's part in one delivery, which is named by its index in the block.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Step {
    pub delivery: u32,
    pub speaks: bool,
}

/// A block whose plans are resolved, and whose frames are being collected.
pub(crate) struct Block {
    pub run: Run,
    pub layout: quiet_mesh_core::Block,
    pub receptions: Receptions,
    /// For each station, the other shards that get its frames.
    pub reaches: Vec<Shards>,
    /// Whether the posts hear it. They must not hear a rover without its covers.
    pub is_recorded: bool,
    /// The frames of this shard's own stations.
    pub spoken: usize,
    /// The deliveries before this one may be asked for.
    pub due: usize,
    /// Those before this one have been on the air, and may be heard.
    pub audible: usize,
    /// The stations that have steps left.
    pub unfinished: usize,
    /// Each station's steps in slot order, one station after another.
    steps: Vec<Step>,
    starts: Vec<usize>,
    frames: Vec<u8>,
    arrived: Vec<bool>,
    /// The frames that have yet to arrive.
    pub missing: usize,
}

impl Block {
    /// Without a tap, a frame that only posts hear is not asked for.
    pub fn new(
        run: Run,
        layout: quiet_mesh_core::Block,
        receptions: Receptions,
        reaches: Vec<Shards>,
        territory: &Territory,
        has_tap: bool,
    ) -> Self {
        let stations = reaches.len();
        let wanted = || {
            (0..).zip(receptions.iter()).filter(|(_, it)| {
                has_tap || !it.listeners.is_empty() || reaches[usize::from(it.speaker)] != 0
            })
        };
        let own = |speaker| Some(speaker).filter(|&it| territory.has(it));
        let mut starts = vec![0; stations + 1];
        for (_, delivery) in wanted() {
            for station in delivery
                .listeners
                .iter()
                .copied()
                .chain(own(delivery.speaker))
            {
                starts[usize::from(station) + 1] += 1;
            }
        }
        for station in 0..stations {
            starts[station + 1] += starts[station];
        }
        let mut steps = vec![Step::default(); starts[stations]];
        let (mut next, mut arrived) = (starts.clone(), vec![true; receptions.len()]);
        for (delivery, parts) in wanted() {
            arrived[delivery as usize] = false;
            for station in parts.listeners.iter().copied().chain(own(parts.speaker)) {
                let speaks = station == parts.speaker;
                steps[next[usize::from(station)]] = Step { delivery, speaks };
                next[usize::from(station)] += 1;
            }
        }
        Block {
            run,
            layout,
            is_recorded: true,
            due: 0,
            audible: 0,
            unfinished: 0,
            steps,
            starts,
            frames: vec![0; receptions.len() * layout.frame_len],
            arrived,
            missing: wanted().count(),
            spoken: receptions.iter().filter_map(|it| own(it.speaker)).count(),
            reaches,
            receptions,
        }
    }

    /// Puts each station's frames ahead of those that it hears too late to act on by then.
    pub fn allow_for(&mut self, turnaround_slots: u64) {
        let slot = |step: Step| self.receptions.get(step.delivery as usize).slot;
        for own in self.starts.windows(2).filter(|_| turnaround_slots > 1) {
            let steps = &mut self.steps[own[0]..own[1]];
            for at in 0..steps.len() {
                let step = steps[at];
                if step.speaks {
                    let is_unheeded =
                        |it: &&Step| !it.speaks && slot(**it) + turnaround_slots > slot(step);
                    let passed = steps[..at].iter().rev().take_while(is_unheeded).count();
                    steps[at - passed..=at].rotate_right(1);
                }
            }
        }
    }

    pub fn start(&self) -> Time {
        let (run, slot) = (self.run, self.layout.first_slot);
        Time::At { run, slot }
    }

    /// A station's step number `done`, or `None` past its last.
    pub fn step(&self, station: StationId, done: usize) -> Option<Step> {
        let station = usize::from(station);
        let own = self.starts.get(station..station + 2)?;
        self.steps[own[0]..own[1]].get(done).copied()
    }

    pub fn frame(&self, delivery: usize) -> Option<&[u8]> {
        let len = self.layout.frame_len;
        self.arrived[delivery].then(|| &self.frames[delivery * len..][..len])
    }

    /// The frame, once it has been on the air.
    pub fn heard(&self, delivery: usize) -> Option<&[u8]> {
        (delivery < self.audible).then(|| self.frame(delivery))?
    }

    /// Marks a frame as arrived, and returns the room for its bytes.
    pub fn arrive(&mut self, delivery: usize) -> &mut [u8] {
        assert!(!self.arrived[delivery], "a slot has one frame");
        self.arrived[delivery] = true;
        self.missing -= 1;
        &mut self.frames[delivery * self.layout.frame_len..][..self.layout.frame_len]
    }

    /// The most frames that one station sends and hears.
    pub fn most_steps(&self) -> u64 {
        (self.starts.windows(2)).fold(0, |most, it| most.max((it[1] - it[0]) as u64))
    }

    pub fn is_finished(&self) -> bool {
        self.missing == 0 && self.unfinished == 0
    }
}
