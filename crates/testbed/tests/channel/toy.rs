use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use quiet_mesh_core::{PhaseKind, Place, Plan, Run, Slot, StationId, Time, Timing};
use quiet_mesh_radio::{Driver, Fix, Host, LinkState, Planning, PublicFleet};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Starts every frame of a toy, which tells it from filler.
pub const MAGIC: &[u8; 8] = b"toyframe";

/// A station whose every frame depends on all that it has been told and has heard, in order. On a
/// fence those with even ids are relays, whose plans depend on what they have heard of each other since the
/// last silence. The others' depend on everything.
#[derive(Clone, Debug, PartialEq)]
pub struct Toy {
    id: StationId,
    timing: Timing,
    digest: [u8; 32],
    pub times: Vec<Time>,
    pub heard: usize,
    pub last_heard: Slot,
    /// Each with whether it is a reply: built after hearing a frame, with no silence between.
    pub spoken: Vec<(Time, Slot, bool)>,
    pub searches: bool,
    pub overheard: usize,
    has_news: bool,
    relays_heard: u64,
    /// When it was asked, and a slot in which it then undertook to speak.
    pub pledged: Vec<(Time, Slot)>,
}

impl Toy {
    pub fn new(id: StationId, timing: Timing) -> Self {
        Toy {
            id,
            timing,
            digest: *blake3::hash(&id.to_le_bytes()).as_bytes(),
            times: Vec::new(),
            heard: 0,
            last_heard: 0,
            spoken: Vec::new(),
            searches: false,
            overheard: 0,
            has_news: false,
            relays_heard: 0,
            pledged: Vec::new(),
        }
    }

    fn absorb(&mut self, event: impl std::fmt::Debug) {
        self.digest = *blake3::keyed_hash(&self.digest, format!("{event:?}").as_bytes()).as_bytes();
    }

    pub fn advance(&mut self, now: Time) {
        assert!(self.times.last() < Some(&now), "time went back");
        self.times.push(now);
        let is_on_air = matches!(now, Time::At { slot, .. } if self.timing.frame_len_at(slot) > 0);
        self.has_news &= is_on_air;
        self.relays_heard = (self.relays_heard + 1) * u64::from(is_on_air);
        self.absorb(now);
    }

    pub fn planning(&self) -> Planning {
        match (&self.timing.timetable, self.id % 2) {
            (None, _) => Planning::Ahead,
            (_, 0) => Planning::Pledged,
            _ => Planning::Cued,
        }
    }

    pub fn plan(&mut self, run: Run, block: u64, place: Place) -> Option<Plan> {
        let cue = match self.planning() {
            Planning::Ahead => place.x_m.to_bits(),
            _ => self.relays_heard,
        };
        let seed = [run, block, self.id.into(), cue].map(u64::to_le_bytes);
        let mut rng = StdRng::from_seed(match self.planning() {
            Planning::Cued => self.digest,
            _ => seed.as_flattened().try_into().unwrap(),
        });
        let block = Some(self.timing.block(block)).filter(|it| it.kind != PhaseKind::Silence)?;
        let sparse = |_| rng.random::<u64>() & rng.random::<u64>() & rng.random::<u64>();
        let mut transmit: Vec<u64> = (0..block.slots.div_ceil(64)).map(sparse).collect();
        // A run ends with sweeps, in which each relay follows the one before it.
        let sweeps =
            self.planning() == Planning::Pledged && block.index + 3 >= self.timing.blocks_per_run();
        if sweeps {
            transmit.fill(0);
            transmit[0] = 0x1001_0010_0100_1001 << (self.id / 2);
        }
        let listen = transmit.iter().map(|word| !word).collect();
        if self.planning() == Planning::Cued && !block.kind.opens_cells() {
            transmit.fill(0);
            block.kind.is_for_rovers().then_some(())?;
        }
        let speak = (0..block.slots as u32)
            .filter(|slot| transmit[*slot as usize / 64] >> (slot % 64) & 1 == 1)
            .filter(|_| sweeps || rng.random_ratio(1, 2));
        let speak = Vec::from_iter(speak);
        if self.planning() == Planning::Pledged && block.pledged_at.is_some() {
            let now = *self.times.last()?;
            (self.pledged).extend(
                speak
                    .iter()
                    .map(|&it| (now, block.first_slot + Slot::from(it))),
            );
        }
        Some(Plan {
            speak,
            listen,
            transmit,
            ..Plan::default()
        })
    }

    pub fn frame(&mut self, slot: Slot) -> Option<Vec<u8>> {
        self.spoken
            .push((*self.times.last().unwrap(), slot, self.has_news));
        let mut frame = vec![0; self.timing.frame_len_at(slot)];
        let mut body = blake3::Hasher::new_keyed(&self.digest);
        body.update(&slot.to_le_bytes())
            .finalize_xof()
            .fill(&mut frame);
        frame[..8].copy_from_slice(MAGIC);
        Some(frame)
    }

    pub fn hear(&mut self, slot: Slot, frame: &[u8]) {
        (self.heard, self.last_heard, self.has_news) = (self.heard + 1, slot, true);
        self.absorb((slot, frame));
        let is_relays = self.timing.timetable.is_some()
            && !self.timing.block_at(slot).unwrap().kind.opens_cells();
        self.relays_heard += slot * u64::from(is_relays);
    }
}

/// A toy on a thread, with the real driver.
pub struct Station {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    toy: Mutex<Toy>,
    latest_at_start: Time,
    decided: Option<Run>,
    /// When run 0 began, by its own computer.
    first_start: Option<Instant>,
    state: Mutex<Option<LinkState>>,
    /// Locked by a test to stall the station at its next frame.
    frame_gate: Mutex<()>,
    serving: Mutex<()>,
    heard_at: Mutex<Vec<(Slot, Instant)>>,
    told_at: Mutex<Vec<(Time, Instant)>>,
    /// From this slot on, each frame takes so long.
    delay: Mutex<(Slot, Duration)>,
    /// The times that the channel sent at once and had confirmed, and did not leave to ride along.
    announced: Mutex<Vec<Time>>,
    killed: AtomicBool,
    lost_time: AtomicBool,
}

impl Station {
    pub fn start(
        address: impl Driver + 'static,
        id: StationId,
        fleet: PublicFleet,
        latest: Time,
    ) -> Self {
        Station::remembering(address, id, fleet, (latest, None), None)
    }

    pub fn remembering(
        mut address: impl Driver + 'static,
        id: StationId,
        fleet: PublicFleet,
        (latest, decided): (Time, Option<Run>),
        first_start: Option<Instant>,
    ) -> Self {
        let shared = Arc::new(Shared {
            toy: Mutex::new(Toy::new(id, fleet.timing.clone())),
            latest_at_start: latest,
            decided,
            first_start,
            told_at: Mutex::default(),
            state: Mutex::default(),
            frame_gate: Mutex::default(),
            serving: Mutex::default(),
            heard_at: Mutex::default(),
            delay: Mutex::default(),
            announced: Mutex::default(),
            killed: AtomicBool::new(false),
            lost_time: AtomicBool::new(false),
        });
        let own = shared.clone();
        let thread = thread::spawn(move || {
            let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(4));
            let mut radio = address.open(id, fleet, poll.registry(), Token(0)).unwrap();
            while !own.killed.load(Ordering::Relaxed) {
                let nap = Duration::from_millis(20);
                let sleep = radio.timeout().map_or(nap, |timeout| timeout.min(nap));
                poll.poll(&mut events, Some(sleep)).unwrap();
                let _serving = own.serving.lock();
                radio.serve(&mut &*own);
                *own.state.lock().unwrap() = Some(radio.state().clone());
            }
        });
        let thread = Some(thread);
        Station { shared, thread }
    }

    /// The station does nothing while this is held.
    pub fn toy(&self) -> MutexGuard<'_, Toy> {
        self.shared.toy.lock().unwrap()
    }

    /// The station does nothing from its next frame on, while this is held.
    pub fn stall_at_frame(&self) -> MutexGuard<'_, ()> {
        self.shared.frame_gate.lock().unwrap()
    }

    /// Not even its radio answers while this is held, as on a machine that is frozen.
    pub fn freeze(&self) -> MutexGuard<'_, ()> {
        self.shared.serving.lock().unwrap()
    }

    pub fn delay_frames(&self, from: Slot, delay: Duration) {
        *self.shared.delay.lock().unwrap() = (from, delay);
    }

    pub fn heard_at(&self) -> Vec<(Slot, Instant)> {
        self.shared.heard_at.lock().unwrap().clone()
    }

    /// The first reading that the station is given from `time` on, and when. It waits for that.
    pub fn first_told(&self, time: Time) -> (Time, Instant) {
        let told = || {
            self.shared
                .told_at
                .lock()
                .unwrap()
                .iter()
                .find(|it| it.0 >= time)
                .copied()
        };
        quiet_mesh_testing::eventually(told)
    }

    pub fn announced(&self) -> Vec<Time> {
        self.shared.announced.lock().unwrap().clone()
    }

    pub fn has_time(&self) -> bool {
        !self.shared.lost_time.load(Ordering::Relaxed)
    }

    pub fn refusal(&self) -> Option<String> {
        match self.shared.state.lock().unwrap().clone() {
            Some(LinkState::Refused(reason)) => Some(reason),
            _ => None,
        }
    }
}

impl Drop for Station {
    fn drop(&mut self) {
        self.shared.killed.store(true, Ordering::Relaxed);
        let ended = self.thread.take().unwrap().join();
        assert!(ended.is_ok() || thread::panicking(), "a station panicked");
    }
}

impl Host for &Shared {
    fn advance(&mut self, now: Time) {
        let mut toy = self.toy.lock().unwrap();
        self.told_at.lock().unwrap().push((now, Instant::now()));
        let regained = self.lost_time.swap(false, Ordering::Relaxed);
        if !regained || toy.times.last() != Some(&now) {
            toy.advance(now);
        }
    }

    fn latest(&self) -> Time {
        let toy = self.toy.lock().unwrap();
        toy.times.last().copied().unwrap_or(self.latest_at_start)
    }

    fn decided(&self) -> Option<Run> {
        self.decided
    }

    fn began(&self) -> Option<(Run, Duration)> {
        let told = self.told_at.lock().unwrap();
        let seen = told.iter().rev().find_map(|&(time, at)| match time {
            Time::At { run, slot: 0 } => Some((run, at.elapsed())),
            _ => None,
        });
        self.first_start.map(|it| (0, it.elapsed())).or(seen)
    }

    fn settle(&mut self) {
        let now = self.toy.lock().unwrap().times.last().copied();
        self.announced.lock().unwrap().extend(now);
    }

    fn lose_time(&mut self) {
        self.lost_time.store(true, Ordering::Relaxed);
    }

    fn planning(&self) -> Planning {
        self.toy.lock().unwrap().planning()
    }

    fn plan(&mut self, run: Run, block: u64, fix: Option<Fix>) -> Option<Plan> {
        let place = match fix {
            Some(Fix::Metres(place)) => place,
            _ => Place::default(),
        };
        self.toy.lock().unwrap().plan(run, block, place)
    }

    fn frame(&mut self, slot: Slot) -> Option<Vec<u8>> {
        drop(self.frame_gate.lock());
        let (from, delay) = *self.delay.lock().unwrap();
        thread::sleep(delay * u32::from(slot >= from));
        self.toy.lock().unwrap().frame(slot)
    }

    fn searches(&mut self) -> bool {
        self.toy.lock().unwrap().searches
    }

    fn overhear(&mut self, _: &[u8]) {
        self.toy.lock().unwrap().overheard += 1;
    }

    fn hear(&mut self, slot: Slot, frame: &[u8]) {
        self.heard_at.lock().unwrap().push((slot, Instant::now()));
        self.toy.lock().unwrap().hear(slot, frame);
    }
}
