//! The backend that is one process.

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use super::{History, Player};
use crate::air::{RadioUse, Reception, Tap, TapOptions};
use crate::{Block, Probe, Setup, Sim};
use anyhow::{Result, ensure};
use quiet_mesh_core::{Event, Fate, Input, MemoryStore, Place, Run, StationId, Time};
use quiet_mesh_scenario::Scenario;
use serde_json::{Map, Value};

use super::backend::{Backend, InputReply, PlayTotals, RunAnswer, Tick};
use super::experiment::Experiment;
use super::usage::ProcessUsage;

/// Plays the runs, inputs, faults and moves of `scenario` as `simulate` does, under `probe`. It
/// prints and writes nothing, and returns the fleet as it stands at the last deadline.
pub fn rehearse(scenario: Scenario, setup: Setup, probe: &mut dyn Probe) -> Result<Sim> {
    let experiment = Experiment {
        scenario,
        setup,
        outside_class: Vec::new(),
    };
    let history = History::discarding(experiment.timing().stations);
    let mut backend = Simulated::new(&experiment, probe, TapOptions::default(), PathBuf::new());
    Player::new(&experiment, &mut backend, history, &()).play(&AtomicBool::new(false))?;
    Ok(backend.sim)
}

/// A fleet in this process.
pub struct Simulated<'a> {
    sim: Sim,
    posts: Posts<'a>,
    cpu: Duration,
    post_ids: Vec<u32>,
    tap_options: TapOptions,
    tap_dir: PathBuf,
}

/// Counts the plans and records the frames.
struct Posts<'a> {
    probe: &'a mut dyn Probe,
    totals: PlayTotals,
    tap: Option<Tap>,
    failure: Option<std::io::Error>,
}

impl Probe for Posts<'_> {
    fn plans(&mut self, block: Block<'_>) {
        for (id, plan) in block.plans.iter().enumerate() {
            if block.nodes[id].is_some() || !plan.transmit.is_empty() {
                *self.totals.radios.of(block.in_fence[id]) += RadioUse::of(plan, &block.layout);
            }
        }
        self.probe.plans(block);
    }

    fn needs(&self, delivery: Reception<'_>) -> bool {
        self.probe.needs(delivery) || (self.tap.is_some() && !delivery.posts.is_empty())
    }

    fn frame(&mut self, run: Run, delivery: Reception<'_>, frame: &mut [u8]) {
        self.probe.frame(run, delivery, frame);
        if let Some(tap) = &mut self.tap
            && let Err(error) = tap.record(delivery.slot, delivery.posts, frame)
        {
            self.failure = Some(error);
        }
    }
}

impl<'a> Simulated<'a> {
    /// A new fleet, whose air `probe` watches and whose tap goes to `tap_dir`.
    pub fn new(
        experiment: &Experiment,
        probe: &'a mut dyn Probe,
        tap_options: TapOptions,
        tap_dir: PathBuf,
    ) -> Self {
        Simulated {
            sim: Sim::new(&experiment.setup),
            posts: Posts {
                probe,
                totals: PlayTotals::default(),
                tap: None,
                failure: None,
            },
            cpu: ProcessUsage::own().cpu,
            post_ids: experiment
                .scenario
                .posts
                .iter()
                .map(|post| post.id)
                .collect(),
            tap_options,
            tap_dir,
        }
    }

    fn step(&mut self) -> Result<()> {
        let timing = *self.sim.fleet().timing();
        if self.posts.tap.is_none() {
            let (run, ids) = (self.sim.time().next_run(), &self.post_ids);
            let tap = Tap::open(&self.tap_dir, self.tap_options, &timing, ids, run)?;
            self.posts.tap = Some(tap);
        }
        self.sim.step(&mut self.posts);
        self.sim.take_events();
        if matches!(self.sim.time(), Time::At { slot, .. } if slot == timing.slots_per_run) {
            self.close_tap()?;
        }
        self.posts
            .failure
            .take()
            .map_or(Ok(()), |it| Err(it.into()))
    }

    fn close_tap(&mut self) -> Result<()> {
        let tap = self.posts.tap.take();
        Ok(tap.map_or(Ok(()), |mut tap| tap.flush())?)
    }

    fn told(&self, station: StationId, run: Run) -> Result<RunAnswer> {
        let node = self.sim.node(station).expect("it is up");
        let store = self.sim.store(station);
        if !node.is_over(run) || node.is_saving(run) {
            return Ok(node
                .outcome(run, store)?
                .map_or(RunAnswer::Pending, RunAnswer::Outcome));
        }
        Ok(
            match (node.outcome(run, store)?, node.learned(run, store)?) {
                (outcome, Some(decision)) => RunAnswer::Learned(outcome, decision),
                (outcome, None) => outcome.map_or(RunAnswer::NoRecord, RunAnswer::Outcome),
            },
        )
    }
}

impl Backend for Simulated<'_> {
    type Backup = MemoryStore;

    fn play(&mut self, until: Time, _hold: Time) -> Result<Tick> {
        if self.sim.time() < until {
            self.step()?;
        }
        let now = self.sim.time();
        let reached = now >= until;
        Ok(Tick {
            now,
            reached,
            timing: *self.sim.fleet().timing(),
            exits: Vec::new(),
            warnings: Vec::new(),
        })
    }

    fn now(&mut self) -> Result<Time> {
        Ok(self.sim.time())
    }

    fn can_stand(&self) -> bool {
        true
    }

    fn submit(&mut self, inputs: &[(StationId, &Input)]) -> Result<Vec<InputReply>> {
        for (ticket, &(station, input)) in (0..).zip(inputs) {
            ensure!(self.sim.submit(station, ticket, input), "{station} is down");
        }
        let mut replies: Vec<InputReply> = inputs.iter().map(|_| InputReply::Later).collect();
        for (_, event) in self.sim.take_events() {
            if let Event::Answer { ticket, answer } = event {
                replies[ticket as usize] = match answer {
                    Ok(ack) => InputReply::Taken(ack),
                    Err(refusal) if refusal.is_temporary() => InputReply::Later,
                    Err(refusal) => InputReply::Refused(refusal.to_string()),
                };
            }
        }
        Ok(replies)
    }

    fn ask(&mut self, run: Run, stations: &[StationId]) -> Result<Vec<RunAnswer>> {
        // A real station has acted on the time at which the clock stands. One that had not would
        // have no outcome yet to tell too early.
        for &id in stations {
            self.sim.tell(id, self.sim.time());
        }
        stations.iter().map(|&id| self.told(id, run)).collect()
    }

    fn fates(&mut self, inputs: &[(StationId, Run, String)]) -> Result<Vec<Option<Fate>>> {
        let fate = |&(station, first_run, ref key): &(StationId, Run, String)| {
            let store = self.sim.store(station);
            let node = self.sim.node(station);
            node.map(|node| node.fate(first_run, Some(key), store))
                .transpose()
        };
        Ok(inputs.iter().map(fate).collect::<Result<_, _>>()?)
    }

    fn kill(&mut self, station: StationId) -> Result<()> {
        self.sim.crash(station);
        Ok(())
    }

    fn restart(&mut self, station: StationId) -> Result<()> {
        Ok(self.sim.restart(station)?)
    }

    fn set_paused(&mut self, station: StationId, paused: bool) -> Result<()> {
        match paused {
            true => self.sim.pause(station),
            false => self.sim.resume(station),
        }
        Ok(())
    }

    fn back_up(&mut self, station: StationId) -> Result<MemoryStore> {
        Ok(self.sim.store(station).clone())
    }

    fn restore(&mut self, station: StationId, backup: Option<MemoryStore>) -> Result<()> {
        *self.sim.store_mut(station) = backup.unwrap_or_default();
        Ok(())
    }

    fn set_cuts(&mut self, cuts: &[Vec<StationId>]) -> Result<()> {
        self.sim.medium().set_cuts(cuts);
        Ok(())
    }

    fn move_stations(&mut self, moves: &[(StationId, Place)]) -> Result<()> {
        for &(station, place) in moves {
            self.sim.medium().move_station(station, place);
        }
        Ok(())
    }

    /// The simulated air has no process, and loses nothing.
    fn restart_channel(&mut self) -> Result<()> {
        Ok(())
    }

    fn measure_run(&mut self) -> Map<String, Value> {
        let before = std::mem::replace(&mut self.cpu, ProcessUsage::own().cpu);
        let seconds = self.cpu.saturating_sub(before).as_secs_f64();
        Map::from_iter([("cpu_seconds".to_owned(), seconds.into())])
    }

    fn halt(&mut self) -> Result<()> {
        Ok(())
    }

    fn finish(&mut self) -> Result<PlayTotals> {
        self.close_tap()?;
        Ok(std::mem::take(&mut self.posts.totals))
    }
}
