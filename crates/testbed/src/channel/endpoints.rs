use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::ops::{Index, IndexMut, Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::Registry;
use quiet_mesh_core::{Hardware, Slot, StationId, Time};
use quiet_mesh_radio::control::Clock;
use quiet_mesh_radio::wire::{self, PackedPlan, ToStation};
use quiet_mesh_radio::{Connection, Outlet, Planning, PublicFleet};

use crate::channel::Config;
use crate::channel::calendar::{Calendar, Serial};
use crate::channel::pace::Pace;
use crate::channel::refusals::Tries;
use crate::channel::territory::Territory;

/// Output that nothing waits on is kept for the next question, up to this much.
const LAZY_BYTES: usize = 16 * 1024;

/// The virtual clock has a station confirm each batch of this much that it hears, and keeps at most two under way.
/// The channel is quicker than thousands of stations, and would otherwise hold a whole block for each.
const BATCH_BYTES: usize = 4 * LAZY_BYTES;

/// How many stations are timed at once: about as many as have a core each, as they would in the field.
const SPEAKERS: RangeInclusive<usize> = 2..=12;

/// The plans that a relay's radio is bound to. They outlive its station.
pub(crate) type Pledge = BTreeMap<Serial, PackedPlan>;

/// One frame of one block in play.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FrameRef {
    pub serial: Serial,
    pub delivery: usize,
}

/// An answer that a station owes. With `None`, it will be read and dropped.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Owed {
    Plan(Option<Serial>),
    Frame(Option<FrameRef>),
    Done,
}

/// How a station takes part. One that is late, away or frozen is back once it has answered all it owes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Presence {
    /// Not connected.
    #[default]
    Absent,
    /// Silent and deaf, and asked nothing, because it did not answer.
    Away,
    /// As away, because its process was seen to be stopped.
    Frozen,
    /// As away, until a controller says otherwise.
    Stopped,
    /// Not waited for. The plans that it has handed over are played, with filler for its frames.
    Late,
    Present,
}

/// The channel's view of one place on the roster.
#[derive(Default)]
pub(crate) struct Endpoint {
    pub connection: Option<Connection>,
    pub presence: Presence,
    pub planning: Planning,
    /// Whether the scenario has no station under this id, though a later epoch may.
    pub is_retired: bool,
    /// Whether the scenario has a rover under it.
    pub is_rover: bool,
    /// The calendar of a station whose epoch cannot be played, and which only overhears the beacon.
    pub astray: Option<Calendar>,
    /// The timetable of a station that overhears until its turn.
    pub aside: Option<PublicFleet>,
    /// Whether its station is shut out of the coming runs, and so gives the endpoint up to any other.
    pub is_shut_out: bool,
    pub hardware: Hardware,
    /// Whether its late frames are dropped.
    pub is_strict: bool,
    /// When it built its last frame, by the uptime of its machine.
    pub built_at: Option<Duration>,
    /// The process that attached last.
    pub boot: Option<u64>,
    /// Whether that process had been attached before, here or to an earlier channel.
    pub is_returning: bool,
    /// Its id, if it runs on this machine.
    pub pid: Option<i32>,
    /// When that process was last looked at.
    pub looked_at: Option<Instant>,
    /// The same for a process that is between two requests for the endpoint.
    pub looked_for: Option<Instant>,
    /// The other fleet for which this station last asked in vain, and when.
    pub wish: Option<(PublicFleet, Instant)>,
    /// Those since it last had an endpoint.
    pub tries: Tries,
    /// When it last left for another epoch or was sent away by one, unless it has asked to attach since.
    pub retuning: Option<Instant>,
    /// The latest time that it knew when it last asked to attach.
    pub latest: Option<Time>,
    /// The real clock as it then reckoned it.
    pub reckoning: Option<Pace>,
    /// In the order of the questions, each with when it was sent, if it has been.
    pub owed: VecDeque<(Owed, Option<Instant>)>,
    /// How many of `owed` are [`Owed::Done`].
    pub unconfirmed: usize,
    /// The bytes of the frames in its present batch.
    batched: usize,
    pub told: Option<Time>,
    /// The same when it last left to retune, until it is back. Its hello omits a time that it has not proven.
    pub left_at: Option<Time>,
    /// When it last joined, and the first block that it could play from then on.
    pub joined: Option<(Instant, Serial)>,
    /// Its plans for the coming blocks, from the next on. In a fence, the next one's and its pledge.
    pub plans: VecDeque<Option<PackedPlan>>,
    pub pledge: Pledge,
    /// The first block whose plan has not been asked for.
    pub unasked: Serial,
    queued: bool,
}

impl Endpoint {
    pub fn is_astray(&self) -> bool {
        self.astray.is_some()
    }

    pub fn is_missing(&self) -> bool {
        (self.presence == Presence::Absent || self.is_astray()) && !self.is_retired
    }

    pub fn has_runs(&self) -> bool {
        self.is_on_air() && !self.is_astray()
    }

    /// Whether it plays the timetable in play.
    pub fn is_manned(&self) -> bool {
        self.has_runs() && self.aside.is_none()
    }

    pub fn is_on_air(&self) -> bool {
        matches!(self.presence, Presence::Present | Presence::Late)
    }

    /// Whether it gets no more frames until it has confirmed something.
    pub fn is_sated(&self) -> bool {
        self.batched >= BATCH_BYTES && self.unconfirmed > 0 && self.presence == Presence::Present
    }

    /// Since when it has owed the answer to a question that was sent.
    pub fn owes_since(&self) -> Option<Instant> {
        self.owed.front()?.1
    }

    /// Whether it hears and speaks in a block. Frames of an earlier attachment's plan are filler.
    pub fn plays(&self, serial: Serial) -> bool {
        self.is_on_air() && self.joined.is_some_and(|(_, first)| first <= serial)
    }

    /// Drops its coming plans, those still on their way too.
    pub fn forget_plans(&mut self) {
        self.plans.clear();
        self.unasked = 0;
        for (owed, _) in &mut self.owed {
            if let Owed::Plan(serial) = owed {
                *serial = None;
            }
        }
    }

    /// Takes the next block's plan, if those of all the blocks that it `pledges` have come too.
    pub fn take_pledge(&mut self, pledges: Range<Serial>) -> Option<PackedPlan> {
        let mut plans = take(&mut self.plans).into_iter();
        let plan = plans.next()??;
        self.pledge = (pledges.map(|it| Some((it, plans.next()??)))).collect::<Option<_>>()?;
        Some(plan)
    }

    /// Stops waiting for its frames, and returns which they were.
    pub fn forget_frames(&mut self) -> Vec<FrameRef> {
        let frames = self.owed.iter_mut().filter_map(|(owed, _)| match owed {
            Owed::Frame(frame) => frame.take(),
            _ => None,
        });
        frames.collect()
    }
}

/// Every endpoint, and which of them have output that somebody waits on.
pub(crate) struct Endpoints {
    endpoints: Vec<Endpoint>,
    /// Those of this shard. The others stay empty.
    pub own: Arc<[StationId]>,
    to_flush: Vec<StationId>,
    /// The strict ones that have been asked for a frame, and may owe it still.
    pub speakers: Vec<StationId>,
    most_speakers: usize,
    clock: Clock,
    /// When the event loop last woke.
    pub now: Instant,
}

impl Endpoints {
    pub fn new(territory: &Territory, config: &Config) -> Self {
        let endpoint = |id| Endpoint {
            is_retired: config.retired.contains(&id),
            is_rover: !config.retired.contains(&id) && !config.relays.contains(&id),
            ..Endpoint::default()
        };
        let stations = territory.of_station.len();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Endpoints {
            own: (0..stations as StationId)
                .filter(|&id| territory.has(id))
                .collect(),
            endpoints: (0..stations as StationId).map(endpoint).collect(),
            to_flush: Vec::new(),
            speakers: Vec::new(),
            most_speakers: cores.clamp(*SPEAKERS.start(), *SPEAKERS.end()),
            clock: config.clock,
            now: Instant::now(),
        }
    }

    /// Adds endpoints at which no station is expected.
    pub fn grow(&mut self, stations: usize) {
        self.endpoints.resize_with(stations, || Endpoint {
            is_retired: true,
            ..Endpoint::default()
        });
    }

    /// The stations of all shards.
    pub fn roster(&self) -> StationId {
        self.endpoints.len() as StationId
    }

    /// The rovers of all shards.
    pub fn rovers(&self) -> usize {
        self.endpoints.iter().filter(|it| it.is_rover).count()
    }

    /// This shard's own.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = StationId> + use<> {
        let own = self.own.clone();
        (0..own.len()).map(move |at| own[at])
    }

    /// This shard's own.
    pub fn iter(&self) -> impl Iterator<Item = &Endpoint> {
        self.own.iter().map(|&id| &self[id])
    }

    /// Queues a message, to go out with the station's next flush.
    pub fn send(&mut self, id: StationId, message: &ToStation) {
        if let Some(connection) = &mut self[id].connection {
            wire::encode(message, &mut connection.output);
            if connection.output.len() > LAZY_BYTES {
                self.flush_soon(id);
            }
        }
    }

    /// As [`Self::send`], for a frame that it hears. The real clock's own pace is the limit there.
    pub fn send_heard(&mut self, id: StationId, slot: Slot, frame: &[u8]) {
        if self[id].batched >= BATCH_BYTES {
            self[id].batched = 0;
            self.ask_to_confirm(id, &ToStation::Ping);
        }
        self[id].batched += frame.len() * usize::from(self.clock == Clock::Virtual);
        self.send(id, &ToStation::Heard(slot, frame));
    }

    /// As [`Self::send`], for a message that has an answer.
    pub fn ask(&mut self, id: StationId, question: &ToStation, answer: Owed) {
        self.send(id, question);
        self[id].owed.push_back((answer, None));
    }

    /// Sends a time, unless the station has had it or a later one.
    pub fn tell(&mut self, id: StationId, time: Time) {
        if !self[id].is_astray() && self[id].aside.is_none() {
            self.tell_own(id, time);
        }
    }

    /// The same for a time in the station's own calendar.
    pub fn tell_own(&mut self, id: StationId, time: Time) {
        if self[id].told < Some(time) {
            self[id].told = Some(time);
            self.send(id, &ToStation::Time(time));
        }
    }

    /// Tells the time at once, and has the station confirm that it acted on it.
    pub fn announce(&mut self, id: StationId, time: Time) {
        self.tell(id, time);
        self.ask_to_confirm(id, &ToStation::AskDone);
    }

    pub fn ask_to_confirm(&mut self, id: StationId, question: &ToStation) {
        self.ask(id, question, Owed::Done);
        self[id].unconfirmed += 1;
        self.flush_soon(id);
    }

    /// Has the station's output sent before the event loop next sleeps.
    pub fn flush_soon(&mut self, id: StationId) {
        if !std::mem::replace(&mut self[id].queued, true) {
            self.to_flush.push(id);
        }
    }

    /// Sends the questions that are timed, as far as there is room for them. Returns the others' outlets.
    pub fn take_flushes(&mut self, registry: &Registry) -> Vec<Arc<Outlet>> {
        let mut outlets = Vec::new();
        self.to_flush.retain(|&id| {
            let endpoint = &mut self.endpoints[usize::from(id)];
            let speaks = endpoint.is_strict
                && (endpoint.owed.iter()).any(|it| matches!(it, (Owed::Frame(Some(_)), None)));
            if speaks && !self.speakers.contains(&id) {
                if self.speakers.len() == self.most_speakers {
                    return true;
                }
                self.speakers.push(id);
            }
            let (outlet, mut sent) = (
                endpoint.connection.as_mut().map(Connection::stage),
                self.now,
            );
            match outlet.filter(|_| speaks) {
                Some(outlet) => {
                    // A broken socket raises an event of its own.
                    let _ = outlet.drain(registry);
                    sent = Instant::now();
                }
                None => outlets.extend(outlet.cloned()),
            }
            let unsent = endpoint
                .owed
                .iter_mut()
                .rev()
                .take_while(|it| it.1.is_none());
            unsent.for_each(|debt| debt.1 = Some(sent));
            endpoint.queued = false;
            false
        });
        outlets
    }

    pub fn has_flushes(&self) -> bool {
        !self.to_flush.is_empty()
    }
}

impl Index<StationId> for Endpoints {
    type Output = Endpoint;

    fn index(&self, id: StationId) -> &Endpoint {
        &self.endpoints[usize::from(id)]
    }
}

impl IndexMut<StationId> for Endpoints {
    fn index_mut(&mut self, id: StationId) -> &mut Endpoint {
        &mut self.endpoints[usize::from(id)]
    }
}
