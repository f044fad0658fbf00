//! The backend that is a channel process and a process for each station, all of this executable.

mod air;
mod child;
mod clock;
mod exchanges;
mod load;
mod program;
mod stations;
mod turned_away;
mod waiters;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{self, Path};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use quiet_mesh_client::{Client, Error, RunReport, RunStatus};
use quiet_mesh_core::{Catalog, Fate, Input, Place, Receipt, Role, Run, StationId, Time, Timing};
use quiet_mesh_radio::control::{Clock, Control};
use quiet_mesh_sim::air::{Medium, TapOptions};
use quiet_mesh_station::{Secret, epoch_of, fleet_of, provision};
use rayon::prelude::*;
use serde_json::{Map, Value, json};

use crate::layout::{FLEET, LOGS};
use crate::settings::ClusterSettings;
use air::Air;
use child::Exit;
pub use child::{LAUNCHER, die_with_launcher};
pub(crate) use exchanges::ask_all;
pub(crate) use load::Load;
use program::Program;
use quiet_mesh_sim::player::{
    Backend, Epoch, Experiment, InputReply, PlayTotals, ProcessUsage, RunAnswer, Tick,
};
use stations::{Backup, Stations};
use turned_away::TurnedAway;
use waiters::{Waiters, spread};

/// The longest that the player goes without a look at its signals and callers.
const TICK: Duration = Duration::from_millis(50);

/// How long processes get to start, on a machine that has few cores and much else to do.
const PATIENCE: Duration = Duration::from_secs(300);

/// How many stations are started between two looks at the signals.
const START_BATCH: usize = 256;

pub(crate) struct Processes<'a> {
    // Dropped first, so that no station sees the channel go.
    stations: Stations,
    air: Air,
    /// Set by Ctrl-C.
    stop: &'a AtomicBool,
    catalog: &'a Catalog,
    /// Those that any station has been in, by number.
    epochs: BTreeMap<u32, Arc<Epoch>>,
    timing: Timing,
    clock: Clock,
    /// The seconds that a run must last, and when the latest began.
    pace: Option<f64>,
    run_started: Option<(Run, Instant)>,
    /// Whether the clock stands at its hold.
    standing: bool,
    /// That hold, if the stations have not been woken for it.
    quiet_hold: Option<Time>,
    /// Started or woken, and not yet known to be on the air.
    starting: BTreeSet<StationId>,
    turned_away: TurnedAway,
    /// Stopped by someone else, and so not worth waiting for.
    frozen: Vec<StationId>,
    exits: Vec<(StationId, Exit)>,
    /// How many of them the player has been told.
    exits_told: usize,
    /// The late frames that the channel had counted when the user was last warned, and in which run.
    lateness_told: (u64, Option<Run>),
    warnings: Vec<String>,
    load: Option<Load>,
    waiters: Option<Waiters>,
    delays_ms: Vec<f64>,
    /// The stations', the channel's and the launcher's, at the last deadline.
    usage: [ProcessUsage; 3],
}

impl<'a> Processes<'a> {
    /// Provisions the fleet in `out`, and starts it with its clock standing before the first run.
    pub fn start(
        experiment: &'a Experiment,
        scenario: &Path,
        out: &Path,
        tap: TapOptions,
        settings: &ClusterSettings,
        stop: &'a AtomicBool,
    ) -> Result<Self> {
        let program = Program::new(settings)?;
        let (setup, out) = (&experiment.setup, &path::absolute(out)?);
        let (played, fleet) = (&experiment.scenario, out.join(FLEET));
        let mut roster = crate::roster_of(played)?;
        // Clients note keys by fleet, and must not take an earlier play's for this one's.
        roster.fleet_id = Some(format!("{:016x}", rand::random::<u64>()));
        let secret = Secret::Insecure { seed: setup.seed };
        provision(&fleet, &roster, played.site().as_ref(), secret)?;
        fs::create_dir(out.join(LOGS))?;
        let mut backend = Processes {
            stations: Stations::new(&program, out, experiment.timing().stations),
            air: Air::start(
                &program,
                scenario,
                out,
                settings,
                tap,
                Medium::loss_key(setup.seed),
            )?,
            stop,
            catalog: &experiment.catalog,
            epochs: BTreeMap::new(),
            timing: experiment.timing().clone(),
            clock: settings.clock,
            pace: settings.pace,
            run_started: None,
            standing: true,
            quiet_hold: None,
            starting: BTreeSet::new(),
            turned_away: TurnedAway::default(),
            frozen: Vec::new(),
            exits: Vec::new(),
            exits_told: 0,
            lateness_told: (0, None),
            warnings: Vec::new(),
            load: None,
            waiters: None,
            delays_ms: Vec::new(),
            usage: Default::default(),
        };
        let go_on = || !stop.load(Ordering::Relaxed);
        let roles = (0..).zip(setup.fleet.roles());
        let ids = Vec::from_iter(roles.filter(|it| *it.1 != Role::Retired).map(|it| it.0));
        for batch in ids.chunks(START_BATCH) {
            ensure!(go_on(), "interrupted");
            backend.stations.start(batch)?;
        }
        backend.starting.extend(ids);
        let started = Instant::now();
        while !backend.try_settle(started)? && backend.exits.is_empty() {
            ensure!(go_on(), "interrupted");
        }
        if let Some((id, exit)) = backend.exits.first() {
            bail!("station {id} {}", exit.how);
        }
        backend.measure_run();
        Ok(backend)
    }

    pub fn add_load(&mut self, load: Load) {
        self.load = Some(load);
    }

    fn client(&self, id: StationId) -> Client {
        let client = self.stations.folder(id).client();
        match self.frozen.contains(&id) {
            true => client.with_timeout(Duration::ZERO),
            false => client,
        }
    }

    /// A folder cannot always be read while its station changes over.
    fn epoch(&mut self, (id, number): (StationId, u32)) -> Option<Arc<Epoch>> {
        let folder = self.stations.folder(id);
        if let Some(known) = self.epochs.get(&number) {
            return Some(known.clone());
        }
        let (fleet, roster) = fleet_of(&folder, self.catalog).ok()?;
        let epoch = Arc::new(Epoch {
            fleet,
            first_run: roster.not_before,
            algorithms: roster.algorithms,
            plain_fields: roster.plain_fields,
            joined: roster.joined,
        });
        self.epochs.insert(roster.epoch, epoch.clone());
        Some(epoch)
    }

    fn note_frozen(&mut self, suspects: &[StationId]) {
        let is_frozen = |&id: &StationId| self.stations.is_up(id) && self.stations.is_still(id);
        self.frozen = suspects.iter().copied().filter(is_frozen).collect();
    }

    fn note_exits(&mut self, suspects: &[StationId]) {
        for &id in suspects {
            if let Some(exit) = self.stations.exit(id) {
                self.starting.remove(&id);
                self.exits.push((id, exit));
            }
        }
    }
}

impl Backend for Processes<'_> {
    type Backup = Backup;

    fn epochs(&mut self, stations: &[StationId]) -> Vec<Option<Arc<Epoch>>> {
        let all = &self.stations;
        let number = |&id| Some((id, epoch_of(&all.folder(id)).ok()?));
        let numbers: Vec<_> = stations.par_iter().map(number).collect();
        numbers.into_iter().map(|it| self.epoch(it?)).collect()
    }

    fn play(&mut self, until: Time, hold: Time) -> Result<Tick> {
        let (now, reached) = self.let_clock_go(until, hold)?;
        let told = std::mem::replace(&mut self.exits_told, self.exits.len());
        let exits = self.exits[told..].iter();
        Ok(Tick {
            now,
            reached,
            timing: self.timing.clone(),
            warnings: std::mem::take(&mut self.warnings),
            exits: exits.map(|(id, exit)| (*id, exit.how.clone())).collect(),
        })
    }

    fn now(&mut self) -> Result<Time> {
        Ok(self.air.ask(Control::status)?.time)
    }

    fn can_stand(&self) -> bool {
        self.clock == Clock::Virtual
    }

    fn submit(&mut self, inputs: &[(StationId, &Input)]) -> Result<Vec<InputReply>> {
        self.settle()?;
        self.catch_up(&Vec::from_iter(inputs.iter().map(|it| it.0)))?;
        let statuses = ask_all(inputs, |&(id, _)| self.client(id).begin_status());
        let dated = Vec::from_iter(inputs.iter().zip(statuses).map(|(&(id, input), status)| {
            let resend = status.ok().and_then(|it| it.lapse.and(it.resend));
            (id, input.clone().with_new_key(resend))
        }));
        let answers = ask_all(&dated, |(id, input)| {
            self.client(*id).begin_submit(&input.into())
        });
        Ok(answers.into_iter().map(reply).collect())
    }

    fn ask(&mut self, run: Run, stations: &[StationId]) -> Result<Vec<RunAnswer>> {
        self.settle()?;
        self.catch_up(stations)?;
        let answers = ask_all(stations, |&id| {
            self.client(id).begin_run(run, Duration::ZERO)
        });
        Ok(answers.into_iter().map(told).collect())
    }

    fn fates(&mut self, inputs: &[(StationId, Receipt)]) -> Result<Vec<Option<Fate>>> {
        let asks = Vec::from_iter(inputs.iter().map(|it| (self.client(it.0), it)));
        let fates =
            (asks.par_iter()).map(|(client, it)| client.track(&it.1, None, 0, Duration::ZERO));
        Ok(fates.map(|it| Some(it.ok()?.fate)).collect())
    }

    fn kill(&mut self, station: StationId) -> Result<()> {
        self.catch_up(&[station])?;
        self.note_exits(&[station]);
        self.starting.remove(&station);
        self.stations.kill(station);
        Ok(())
    }

    fn cut_power(&mut self, station: StationId) -> Result<()> {
        self.air.ask(|it| it.cut_power(&[station]))
    }

    fn restart(&mut self, station: StationId) -> Result<()> {
        self.starting.insert(station);
        self.stations.start(&[station])
    }

    fn set_paused(&mut self, station: StationId, paused: bool) -> Result<()> {
        self.catch_up(&[station])?;
        self.stations.set_paused(station, paused)?;
        match paused {
            true => self.starting.remove(&station),
            false => self.starting.insert(station),
        };
        // The channel would find out by itself, but a virtual clock would stand until it did.
        match self.clock {
            Clock::Virtual => self.air.ask(|it| it.set_stopped(&[station], paused)),
            Clock::Real => Ok(()),
        }
    }

    fn back_up(&mut self, station: StationId) -> Result<Backup> {
        self.catch_up(&[station])?;
        self.stations.back_up(station)
    }

    fn restore(
        &mut self,
        station: StationId,
        backup: Option<Backup>,
        keeps_log: bool,
    ) -> Result<()> {
        // What the lost disk acknowledged must be in the history before the station is back.
        self.load.iter().for_each(Load::catch_up);
        self.stations.restore(station, backup, keeps_log)
    }

    fn set_cuts(&mut self, cuts: &[Vec<StationId>]) -> Result<()> {
        self.air.set_cuts(cuts)
    }

    fn move_stations(&mut self, moves: &[(StationId, Place)]) -> Result<()> {
        self.air.move_stations(moves)
    }

    fn restart_channel(&mut self) -> Result<()> {
        self.catch_up(&self.stations.up())?;
        self.quiet_hold = None;
        self.air.kill_and_restart()?;
        self.waiters.take().map(Waiters::finish);
        self.starting.extend(self.stations.up());
        self.standing = true;
        self.settle()
    }

    fn await_stragglers(&mut self) -> bool {
        self.waiters.iter().for_each(Waiters::linger);
        self.waiters.is_some()
    }

    fn measure_run(&mut self) -> Map<String, Value> {
        let mut costs = Map::new();
        if let Some(waiters) = self.waiters.take() {
            let mut delays = waiters.finish();
            costs.insert("outcome_delay_ms".to_owned(), spread(&mut delays));
            self.delays_ms.extend(delays);
        }
        let now = [self.stations.usage(), self.air.usage(), ProcessUsage::own()];
        let before = std::mem::replace(&mut self.usage, now);
        let cpu = [0, 1, 2].map(|part| now[part].cpu.saturating_sub(before[part].cpu));
        let figures = [
            (
                "cpu_seconds",
                json!(cpu.iter().sum::<Duration>().as_secs_f64()),
            ),
            ("stations_cpu_seconds", json!(cpu[0].as_secs_f64())),
            ("channel_cpu_seconds", json!(cpu[1].as_secs_f64())),
            ("peak_station_kib", json!(now[0].peak_kib)),
        ];
        costs.extend(figures.map(|(key, value)| (key.to_owned(), value)));
        costs
    }

    fn halt(&mut self) -> Result<()> {
        self.stand()?;
        self.settle()?;
        self.note_frozen(&self.stations.up());
        self.load.take().map_or(Ok(()), Load::stop)
    }

    fn finish(&mut self) -> Result<PlayTotals> {
        self.note_exits(&self.stations.up());
        let (stations, channel) = (self.stations.usage(), self.air.usage());
        self.stations.stop()?;
        let (radios, counts) = self.air.stop()?;
        let exit = |(id, exit): &(StationId, Exit)| json!({"station": id, "how": exit.how});
        let mut figures = vec![
            ("clock", json!(self.clock)),
            ("channel", counts),
            ("peak_station_kib", json!(stations.peak_kib)),
            ("peak_channel_kib", json!(channel.peak_kib)),
            ("unplanned_exits", self.exits.iter().map(exit).collect()),
        ];
        if !self.delays_ms.is_empty() {
            figures.push(("outcome_delay_ms", spread(&mut self.delays_ms)));
        }
        let failed = self.exits.iter().filter(|(_, exit)| exit.failed);
        Ok(PlayTotals {
            radios,
            failed: failed.map(|&(id, _)| id).collect(),
            extra: Map::from_iter(figures.into_iter().map(|(key, it)| (key.to_owned(), it))),
        })
    }
}

fn told(answer: Result<RunReport, Error>) -> RunAnswer {
    let report = match answer {
        Ok(report) => report,
        Err(error) => return RunAnswer::Silent(error.to_string()),
    };
    match report.status {
        RunStatus::Pending => RunAnswer::Pending,
        _ => RunAnswer::of(report.outcome(), report.learned),
    }
}

fn reply(answer: Result<quiet_mesh_core::Ack, Error>) -> InputReply {
    match answer {
        Ok(ack) => InputReply::Taken(ack),
        Err(Error::Refused(problem)) if !problem.retry => InputReply::Refused(problem.message),
        Err(_) => InputReply::Later,
    }
}
