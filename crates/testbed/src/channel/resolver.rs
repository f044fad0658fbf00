//! Works out who hears whom in a block, on a thread of its own. That and saving the clock's mark
//! take many slots' time, in which the frames of the block before must go on.

use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::thread;

use anyhow::Result;
use mio::Waker;
use quiet_mesh_core::{FleetUse, Plan, RadioUse, StationId};
use quiet_mesh_radio::wire::PackedPlan;
use quiet_mesh_sim::air::Medium;

use crate::channel::block::{Block, Shards};
use crate::channel::calendar::{Calendar, Serial};
use crate::channel::folder::Folder;
use crate::channel::territory::Territory;

/// How often the mark is saved in a run. A restart skips at most one such share of the run.
const MARKS_PER_RUN: u64 = 32;

/// What one station's radio does in a block.
#[derive(Clone)]
pub(crate) enum Part {
    Off,
    /// It gets every frame that reaches it, and applies its plan itself.
    Overhears,
    Rover(PackedPlan),
    Relay(PackedPlan),
    /// It is another shard's, and only transmits here.
    Foreign(PackedPlan),
}

/// What a block is resolved with.
pub(crate) struct Stage {
    pub medium: Medium,
    pub folder: Folder,
    pub territory: Territory,
    pub has_tap: bool,
    /// Whether the timetable in play moves the folder's mark.
    pub sets_marks: bool,
    /// Room to unpack plans in.
    pub plans: Vec<Plan>,
}

/// A block, and what its plans ask of this shard's radios.
pub(crate) type Resolved = (Block, FleetUse);

pub(crate) struct Resolver {
    stage: Arc<Mutex<Stage>>,
    jobs: mpsc::Sender<Box<dyn FnOnce() + Send>>,
    waker: Arc<Waker>,
}

impl Resolver {
    /// `waker` is raised whenever a block is ready.
    pub fn new(stage: Stage, waker: Waker) -> Self {
        let (jobs, queue) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        thread::spawn(move || queue.into_iter().for_each(|job| job()));
        Resolver {
            stage: Arc::new(Mutex::new(stage)),
            jobs,
            waker: Arc::new(waker),
        }
    }

    /// It waits for any block that is being resolved.
    pub fn stage(&self) -> MutexGuard<'_, Stage> {
        self.stage.lock().expect("resolving does not panic")
    }

    /// `reaches` has the other shards that get each station's frames.
    pub fn start(
        &self,
        calendar: Calendar,
        serial: Serial,
        parts: Vec<Part>,
        reaches: Vec<Shards>,
    ) -> mpsc::Receiver<Result<Resolved>> {
        let (stage, waker) = (self.stage.clone(), self.waker.clone());
        let (reply, resolved) = mpsc::channel();
        self.run(move || {
            let block = (stage.lock().expect("resolving does not panic"))
                .resolve(&calendar, serial, &parts, reaches);
            // A channel that has stopped must leave its folder unlocked.
            drop(stage);
            let _ = reply.send(block);
            let _ = waker.wake();
        });
        resolved
    }

    /// Giving back megabytes takes a slot's time too.
    pub fn discard(&self, block: Block) {
        self.run(move || drop(block));
    }

    fn run(&self, job: impl FnOnce() + Send + 'static) {
        (self.jobs.send(Box::new(job))).expect("resolving does not panic");
    }
}

impl Stage {
    fn resolve(
        &mut self,
        calendar: &Calendar,
        serial: Serial,
        parts: &[Part],
        reaches: Vec<Shards>,
    ) -> Result<Resolved> {
        let ((run, layout), start) = (calendar.locate(serial), calendar.start(serial));
        if self.sets_marks && self.folder.mark() <= start {
            let blocks = calendar.0.blocks_per_run().div_ceil(MARKS_PER_RUN);
            (self.folder).set_mark(calendar.after_pledge(calendar.later(start, blocks)))?;
        }
        let (words, mut radios) = (layout.slots.div_ceil(64) as usize, FleetUse::default());
        self.plans.resize(parts.len(), Plan::default());
        let unpack = |(part, plan): (&Part, &mut Plan)| match part {
            Part::Off => {}
            Part::Overhears => {
                plan.clear();
                plan.transmit.resize(words, 0);
                plan.listen.resize(words, !0);
            }
            Part::Rover(packed) | Part::Relay(packed) => {
                packed.unpack(plan);
                *radios.of(matches!(part, Part::Relay(_))) += RadioUse::of(plan, &layout);
            }
            Part::Foreign(packed) => {
                packed.unpack(plan);
                plan.listen.fill(0);
            }
        };
        parts.iter().zip(&mut self.plans).for_each(unpack);
        let plans = parts.iter().zip(&self.plans);
        let mut plans =
            Vec::from_iter(plans.map(|it| (!matches!(it.0, Part::Off)).then_some(it.1)));
        // The roster may have grown since.
        plans.resize(self.medium.mesh().stations.len(), None);
        let is_exported = |id: StationId| reaches[usize::from(id)] != 0;
        let heard = (self.medium).resolve_keeping(run, layout.first_slot, &plans, is_exported);
        let mut block = Block::new(
            run,
            layout,
            heard.clone(),
            reaches,
            &self.territory,
            self.has_tap,
        );
        block.allow_for(calendar.0.turnaround_slots);
        Ok((block, radios))
    }
}
