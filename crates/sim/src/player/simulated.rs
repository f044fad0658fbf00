//! The backend that is one process.

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use super::{
    Backend, Experiment, History, InputReply, PlayTotals, Player, ProcessUsage, RunAnswer, Tick,
};
use crate::air::{RadioUse, Reception, Tap, TapOptions};
use crate::{Block, Host, Probe, Setup, Sim};
use anyhow::Result;
use quiet_mesh_core::{Event, Fate, Input, MemoryStore, Place, Receipt, Run, StationId, Time};
use quiet_mesh_scenario::Scenario;
use serde_json::{Map, Value};

/// Plays the runs, inputs, faults and moves of `scenario` as `simulate` does, under `probe`. It
/// prints and writes nothing, and returns the fleet as it stands at the last deadline.
pub fn rehearse(scenario: Scenario, setup: Setup, probe: &mut dyn Probe) -> Result<Sim> {
    rehearse_after(scenario, setup, probe, |_| {})
}

/// The same for a first run that stands for one in mid-season, when no rover is new.
pub fn rehearse_mid_season(scenario: Scenario, setup: Setup, probe: &mut dyn Probe) -> Result<Sim> {
    let rovers = scenario.rovers();
    rehearse_after(scenario, setup, probe, |sim| {
        (rovers.into_iter()).for_each(|id| sim[id].node.skip_first_claim());
    })
}

fn rehearse_after(
    scenario: Scenario,
    setup: Setup,
    probe: &mut dyn Probe,
    prepare: impl FnOnce(&mut Sim),
) -> Result<Sim> {
    let experiment = Experiment {
        catalog: Default::default(),
        scenario,
        setup,
        outside_class: Vec::new(),
    };
    let history = History::default();
    let mut backend = Simulated::new(&experiment, probe, TapOptions::default(), PathBuf::new());
    prepare(&mut backend.sim);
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
        if self.posts.tap.is_none() {
            let (run, timing) = (self.sim.time().next_run(), self.sim.fleet().timing());
            let tap = Tap::open(&self.tap_dir, self.tap_options, timing, &self.post_ids, run)?;
            self.posts.tap = Some(tap);
        }
        self.sim.step(&mut self.posts);
        if self.sim.is_between_runs() {
            self.sim.take_events();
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
            timing: self.sim.fleet().timing().clone(),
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
        let submit = |&(station, input): &(StationId, &Input)| {
            let node = &self.sim[station].node;
            let input = input.clone().with_new_key(node.lapse().and(node.resend()));
            self.sim.submit(station, 0, &input);
            let mut events = self.sim[station].events.drain(..);
            let reply = events.find_map(|event| match event {
                Event::Answer {
                    answer: Ok(ack), ..
                } => Some(InputReply::Taken(ack)),
                Event::Answer {
                    answer: Err(it), ..
                } if !it.is_temporary() => Some(InputReply::Refused(it.to_string())),
                _ => None,
            });
            reply.unwrap_or(InputReply::Later)
        };
        Ok(inputs.iter().map(submit).collect())
    }

    fn ask(&mut self, run: Run, stations: &[StationId]) -> Result<Vec<RunAnswer>> {
        // A real station has acted on the time at which the clock stands. One that had not would
        // have no outcome yet to tell too early.
        self.sim.tell_time_to_all();
        let ask = |&id: &StationId| Ok(self.sim[id].answer(run)?);
        stations.iter().map(ask).collect()
    }

    fn fates(&mut self, inputs: &[(StationId, Receipt)]) -> Result<Vec<Option<Fate>>> {
        let fate = |(station, receipt): &(StationId, Receipt)| {
            let Host { node, store, .. } = &self.sim[*station];
            Ok(Some(
                node.inquiry(None).track(receipt.clone(), None, store)?.fate,
            ))
        };
        inputs.iter().map(fate).collect()
    }

    // A process has acted on the time at which the clock stands before any fault strikes it. So must these.
    fn kill(&mut self, station: StationId) -> Result<()> {
        self.sim.tell_time(station);
        self.sim.crash(station);
        Ok(())
    }

    fn cut_power(&mut self, station: StationId) -> Result<()> {
        self.sim.cut_power(station);
        Ok(())
    }

    fn restart(&mut self, station: StationId) -> Result<()> {
        Ok(self.sim.restart(station)?)
    }

    fn set_paused(&mut self, station: StationId, paused: bool) -> Result<()> {
        self.sim.tell_time(station);
        match paused {
            true => self.sim.pause(station),
            false => self.sim.resume(station),
        }
        Ok(())
    }

    fn back_up(&mut self, station: StationId) -> Result<MemoryStore> {
        self.sim.tell_time(station);
        Ok(self.sim[station].store.clone())
    }

    fn restore(
        &mut self,
        station: StationId,
        backup: Option<MemoryStore>,
        keeps_log: bool,
    ) -> Result<()> {
        let store = &mut self.sim[station].store;
        let lost = std::mem::replace(store, backup.unwrap_or_default());
        if keeps_log {
            store.take_log(&lost);
        }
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
        (self.posts.totals.extra).insert("clock".to_owned(), "virtual".into());
        Ok(std::mem::take(&mut self.posts.totals))
    }
}
