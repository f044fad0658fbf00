//! The channel apart from its listening sockets: the clock, the stations' attendance, and the air.

mod attendance;
mod bearings;
mod borders;
mod clock;
mod newcomers;
mod patience;
mod plans;
mod turnaround;
mod turns;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use crate::channel::resolver::{Resolver, Stage};
use anyhow::Result;
use mio::Waker;
use quiet_mesh_core::{Place, Run, StationId, Time};
use quiet_mesh_radio::control::{Clock, LateFrames, Steered};
use quiet_mesh_radio::{PublicFleet, Spot};
use quiet_mesh_scenario::Mesh;
use quiet_mesh_sim::air::Medium;

use crate::channel::Config;
use crate::channel::calendar::{Calendar, Serial};
use crate::channel::endpoints::{Endpoint, Endpoints};
use crate::channel::flow::Flow;
use crate::channel::folder::{Folder, Guess, PLACES};
use crate::channel::pace::Pace;
use crate::channel::peers::Peers;
use crate::channel::recorder::Recorder;
use crate::channel::refusals::Refusals;
use crate::channel::territory::Territory;
use crate::channel::trace::Trace;
use bearings::PEERS_ANSWER;
use borders::{Offered, Pledges};
use plans::Awaited;
use turns::{Timetable, Turn};

/// What has happened at the clock's present reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// The stations learn of it as they finish the block before.
    Reached,
    /// Every station has been told it, and asked to confirm.
    Announced,
    /// Every station that is on the air has confirmed.
    Settled,
    /// The block that it starts is in play.
    Playing,
}

pub(crate) struct Conductor {
    pub clock: Clock,
    pub fleet: Option<PublicFleet>,
    pub time: Time,
    pub time_set: SystemTime,
    pub hold: Option<Time>,
    /// Whether no station is woken for it.
    is_hold_quiet: bool,
    /// The timetables that are not in play, apart from the main one.
    others: Vec<Timetable>,
    /// Set while one of those is.
    turn: Option<Turn>,
    pub endpoints: Endpoints,
    pub flow: Flow,
    pub resolver: Resolver,
    pub recorder: Recorder,
    pub refusals: Refusals,
    /// Since when the next block has waited only for stations that have nothing new to try.
    put_off: Option<Instant>,
    /// The fleets that it has begun to play before the next run.
    adopted: Vec<(Run, PublicFleet)>,
    /// The last run before which the parts of a split fleet kept taking the channel from each other.
    contested: Option<Run>,
    pub steered: Steered,
    pub peers: Peers,
    late_frames: Option<LateFrames>,
    territory: Territory,
    /// This shard's stations that the scenario lacks.
    newcomers: Vec<(StationId, Spot)>,
    /// The place that each of its relays first claimed, to this channel or an earlier one in its folder.
    first_places: BTreeMap<StationId, Place>,
    /// Where epochs have moved relays since, at any shard.
    moved: BTreeMap<StationId, Place>,
    /// The ranges of rovers that epochs have parked or freed.
    refitted: BTreeMap<StationId, f64>,
    /// The endpoints that may be astray.
    strays: BTreeSet<StationId>,
    offered: Option<Offered>,
    pledges: Pledges,
    /// As this shard's beat tells it.
    alone_since: Option<Time>,
    /// Other shards' frames for a block that is not in play yet.
    early_frames: Vec<(Time, StationId, Vec<u8>)>,
    /// Whether the real clock has played no block since it last stood.
    is_starting: bool,
    /// A copy of the medium's, for the stations' fixes.
    mesh: Mesh,
    loss_key: [u8; 32],
    phase: Phase,
    pace: Pace,
    /// Until the clock first moves, it waits for the roster to fill.
    heartbeat: bool,
    /// When it took up the fleet of its folder, if it plays that still.
    restarted: Option<Instant>,
    /// The folder's mark when it started, or the later time that stations have shown it.
    known_time: Time,
    /// Set if the real clock is lost: it found no beat in its folder but a guess, and has not since been
    /// held, played by most rovers, or shown the time by a shard that knows it.
    guess: Option<Guess>,
    /// How far air time was put forward to suit the present period.
    moved_up: Duration,
    /// Until then, it waits for the other shards to tell it the time.
    listens_until: Option<Instant>,
    /// The air time before which no station is attached.
    silent_until: Duration,
    /// The whole runs that went by when the real clock last leapt.
    absence: Range<Run>,
    /// The first block whose plans are not wanted yet.
    horizon: Serial,
    awaited: Awaited,
    /// The late frames that have been logged, and the last run in which any were.
    lateness_logged: (u64, Option<Run>),
    patience: Duration,
    last_newcomer: Instant,
    last_answer: Instant,
    last_audit: Instant,
    last_ping: Instant,
    /// How far the round has got in which every station is sent what waits for it, from 0 to 1.
    trickled: f64,
    trace: Trace,
}

impl Conductor {
    pub fn new(config: &Config, folder: Folder, waker: Waker) -> Self {
        let (stations, now) = (config.mesh.stations.len(), Instant::now());
        let territory = Territory::new(config);
        let (time, moved_up) = (folder.mark(), folder.moved_up());
        let first_places = folder.read(PLACES).unwrap_or_default();
        let recorder = Recorder::new(config, &territory);
        let stage = Stage {
            medium: Medium::with_loss_key(config.mesh.clone(), config.loss_key),
            folder,
            territory: territory.clone(),
            has_tap: recorder.has_tap(),
            sets_marks: true,
            plans: Vec::new(),
        };
        Conductor {
            clock: config.clock,
            fleet: None,
            time,
            time_set: SystemTime::now(),
            hold: config.hold.then_some(Time::BeforeFirstRun),
            is_hold_quiet: false,
            others: Vec::new(),
            turn: None,
            endpoints: Endpoints::new(&territory, config),
            flow: Flow::new(stations),
            resolver: Resolver::new(stage, waker),
            recorder,
            refusals: Refusals::default(),
            put_off: None,
            adopted: Vec::new(),
            contested: None,
            steered: Steered::default(),
            peers: Peers::new(config.shard, &config.shards),
            late_frames: config.late_frames,
            territory,
            newcomers: Vec::new(),
            first_places,
            moved: BTreeMap::new(),
            refitted: BTreeMap::new(),
            strays: BTreeSet::new(),
            offered: None,
            pledges: Pledges::default(),
            alone_since: None,
            early_frames: Vec::new(),
            is_starting: false,
            mesh: config.mesh.clone(),
            loss_key: config.loss_key,
            phase: Phase::Reached,
            pace: Pace::Standing(None),
            heartbeat: true,
            restarted: None,
            known_time: time,
            guess: (config.clock == Clock::Real && !config.hold).then(Guess::default),
            moved_up,
            listens_until: (config.clock == Clock::Real && config.shards.len() > 1)
                .then(|| now + PEERS_ANSWER),
            silent_until: Duration::ZERO,
            absence: 0..0,
            horizon: 0,
            awaited: Awaited::default(),
            lateness_logged: (0, None),
            patience: config.patience,
            last_newcomer: now,
            last_answer: now,
            last_audit: now,
            last_ping: now,
            trickled: 0.0,
            trace: Trace::from_env(),
        }
    }

    /// Does what can be done, and returns how long nothing more will come due by itself.
    pub fn step(&mut self) -> Result<Duration> {
        // By the time of the last poll, since a later answer has not been read.
        (self.calendar()).inspect(|it| self.drop_late_frames(it));
        self.endpoints.now = Instant::now();
        self.keep_pace()?;
        self.follow_peers_fleet()?;
        self.take_turns()?;
        let Some(calendar) = self.calendar() else {
            return Ok(Duration::MAX);
        };
        self.follow_peers_clock(&calendar)?;
        if self.has_lone_reckoning() {
            self.follow_stations_clocks(&calendar)?;
        }
        self.audit_debts(&calendar);
        self.keep_in_touch();
        self.carry_frames(&calendar)?;
        // One move a turn, so that controllers are heard even when no station holds the clock up.
        let moved = self.move_clock(&calendar)? | self.join_shards(&calendar)?;
        self.ask_for_plans(&calendar);
        let had_blocks = !self.flow.is_empty();
        let next_frame = self.carry_frames(&calendar)?;
        self.cue(&calendar);
        self.export();
        self.log_lateness();
        Ok(
            match moved || self.flow.is_empty() && had_blocks || !self.endpoints.speakers.is_empty()
            {
                true => Duration::ZERO,
                false => self.time_to_next_event(&calendar, next_frame),
            },
        )
    }

    /// Traces a step towards playing a block, with how long ago the real clock was to begin it.
    fn trace_lag(&mut self, step: &str, serial: Serial, calendar: &Calendar) {
        self.trace.note(step, || {
            let air = self.pace.air_at(Instant::now()).unwrap_or_default();
            let lag = air.saturating_sub(calendar.air_time(calendar.start(serial)));
            [calendar.locate(serial).1.index, lag.as_micros() as u64]
        });
    }

    fn log_lateness(&mut self) {
        let (frames, run) = (self.flow.counts.late_frames, self.time.run());
        if frames > self.lateness_logged.0 && run != self.lateness_logged.1 {
            log::warn!("{}", self.flow.counts.lateness(run.unwrap_or(0)));
            self.lateness_logged.1 = run;
        }
        self.lateness_logged.0 = frames;
    }

    /// Moves frames and records the finished blocks. Returns the air time when more will move.
    fn carry_frames(&mut self, calendar: &Calendar) -> Result<Option<Duration>> {
        let next_frame = self.flow.release(self.pace.air(), calendar);
        self.flow.advance(&mut self.endpoints);
        while let Some(block) = self.flow.pop_finished() {
            (self.trace).note("end", || [block.layout.index, block.most_steps()]);
            let beside = self.turn.as_ref().and(self.fleet.as_ref());
            (self.recorder).record(&block, &calendar.0, beside.map(|it| it.shift_ns))?;
            self.resolver.discard(block);
        }
        Ok(next_frame)
    }

    /// Ends the blocks in play at once, with filler for the frames that are not in.
    pub fn finish_blocks(&mut self) -> Result<()> {
        if let Some(calendar) = self.calendar() {
            self.resolve_block(&calendar);
            self.open_block(true)?;
            self.hurry(&calendar);
            for id in self.endpoints.ids() {
                self.flow.cover_for(id, &mut self.endpoints);
            }
            self.carry_frames(&calendar)?;
        }
        Ok(())
    }

    /// Has nobody wait for a frame any longer.
    fn hurry(&mut self, calendar: &Calendar) {
        self.flow.give_up_on(|id| !self.territory.has(id));
        self.flow.hurry(&mut self.endpoints, calendar);
    }

    pub fn move_station(&mut self, id: StationId, place: Place) {
        self.resolver.stage().medium.move_station(id, place);
        self.mesh.stations[usize::from(id)] = place;
        self.steered.places.insert(id, place);
        self.ask_again(id);
    }

    fn calendar(&self) -> Option<Calendar> {
        self.fleet.as_ref().map(Calendar::of)
    }

    fn is_manned(&self) -> bool {
        self.endpoints.iter().any(Endpoint::has_runs)
    }

    /// The next block to be played.
    fn next_serial(&self, calendar: &Calendar) -> Serial {
        calendar.serial(self.time) + u64::from(self.phase == Phase::Playing)
    }
}
