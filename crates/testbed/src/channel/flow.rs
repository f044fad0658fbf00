use std::collections::VecDeque;
use std::time::Duration;

use quiet_mesh_core::{PhaseKind, Slot, StationId, Time};
use quiet_mesh_radio::Planning;
use quiet_mesh_radio::control::Counts;
use quiet_mesh_radio::wire::ToStation;
use rand::RngCore;

use crate::channel::block::{Block, Shards};
use crate::channel::calendar::{Calendar, Serial};
use crate::channel::endpoints::{Endpoints, FrameRef, Owed, Presence};
use crate::channel::pace::FRAME_LEAD;
use crate::channel::peers::Message;

/// A station that only listens gets this many frames at a time, or up to three times as many, so
/// that the fleet's batches fall at different times.
const HEARD_BATCH: usize = 16;

/// How far one station has got.
#[derive(Clone, Copy, Debug, Default)]
struct Cursor {
    serial: Serial,
    /// The steps that it has taken, once it has been told of the block.
    done: Option<usize>,
}

/// The blocks in play. Each station goes through its own steps in slot order, and waits only for
/// the frames that it hears, so distant parts of the mesh move independently.
pub(crate) struct Flow {
    blocks: VecDeque<Block>,
    /// The number of the oldest of `blocks`.
    first: Serial,
    cursors: Vec<Cursor>,
    /// For each station, the delivery that is worth waking it for.
    awaited: Vec<u32>,
    /// Stations that may be able to go on, with the most urgent frames first.
    woken: VecDeque<StationId>,
    /// Stations that have got through every block in play, since these were last taken.
    pub arrivals: Vec<StationId>,
    /// Where the newest block that was ever in play ends.
    opened_until: Time,
    /// Frames that have come in and that other shards wait for.
    pub exports: Vec<(Shards, Message)>,
    pub counts: Counts,
}

impl Flow {
    pub fn new(stations: usize) -> Self {
        Flow {
            blocks: VecDeque::new(),
            first: 0,
            cursors: vec![Cursor::default(); stations],
            awaited: vec![0; stations],
            woken: VecDeque::new(),
            arrivals: Vec::new(),
            opened_until: Time::BeforeFirstRun,
            exports: Vec::new(),
            counts: Counts::default(),
        }
    }

    /// Has a station take part from the next block on.
    pub fn add(&mut self, id: StationId) {
        let (id, serial) = (usize::from(id), self.first + self.len() as u64);
        let stations = self.cursors.len().max(id + 1);
        self.cursors.resize(stations, Cursor::default());
        self.awaited.resize(stations, 0);
        self.cursors[id] = Cursor { serial, done: None };
    }

    pub fn len(&self) -> usize {
        self.blocks.len()
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn lacks_frames(&self) -> bool {
        self.blocks.iter().any(|it| it.missing > 0)
    }

    /// Puts the block after the newest into play.
    pub fn open(&mut self, serial: Serial, mut block: Block, endpoints: &mut Endpoints) {
        if self.blocks.is_empty() {
            self.first = serial;
            self.cursors.fill(Cursor { serial, done: None });
        }
        self.counts.frames += block.spoken as u64;
        let (run, slot) = (block.run, block.layout.end_slot());
        self.opened_until = Time::At { run, slot };
        block.unfinished = endpoints.ids().len();
        self.blocks.push_back(block);
        self.woken.extend(endpoints.ids());
        self.advance(endpoints);
    }

    /// Whether a station has no step left in any block in play.
    pub fn is_through(&self, id: StationId) -> bool {
        self.is_empty() || self.cursors[usize::from(id)].serial == self.first + self.len() as u64
    }

    /// Lets frames be asked for and heard, as far as the real clock's `air` time allows. Returns
    /// the air time at which it will allow more.
    pub fn release(&mut self, air: Option<Duration>, calendar: &Calendar) -> Option<Duration> {
        let mut next = None;
        for block in &mut self.blocks {
            let (start, layout) = (calendar.air_time(block.start()), block.layout);
            let time = |slot: Slot| {
                start + Duration::from_nanos((slot - layout.first_slot) * layout.slot_ns)
            };
            let mut has_come = |time: Duration| {
                let has_come = air.is_none_or(|air| time <= air);
                next = next.into_iter().chain((!has_come).then_some(time)).min();
                has_come
            };
            while block.due < block.receptions.len() {
                let delivery = block.receptions.get(block.due);
                if !has_come(time(delivery.slot).saturating_sub(FRAME_LEAD)) {
                    break;
                }
                // Another shard's stations have no steps, and no cursor that is kept up.
                if block.step(delivery.speaker, 0).is_some() {
                    self.woken.push_back(delivery.speaker);
                }
                block.due += 1;
            }
            while block.audible < block.due {
                let delivery = block.receptions.get(block.audible);
                // A frame is on time until then, so no listener may gain from one that is early.
                if !has_come(time(delivery.slot + calendar.0.turnaround_slots)) {
                    break;
                }
                if block.frame(block.audible).is_some() {
                    self.woken
                        .extend(awaiting(block, block.audible, &self.awaited));
                }
                block.audible += 1;
            }
        }
        next
    }

    /// When a frame in play goes on the air, and its block.
    pub fn locate(&self, frame: FrameRef) -> (Time, &quiet_mesh_core::Block) {
        let block = &self.blocks[(frame.serial - self.first) as usize];
        let (run, slot) = (block.run, block.receptions.get(frame.delivery).slot);
        (Time::At { run, slot }, &block.layout)
    }

    /// Puts a frame on the air, or fresh random filler.
    pub fn carry(&mut self, frame: FrameRef, bytes: Option<&[u8]>) {
        let block = &mut self.blocks[(frame.serial - self.first) as usize];
        match bytes {
            Some(bytes) => block.arrive(frame.delivery).copy_from_slice(bytes),
            None => rand::rng().fill_bytes(block.arrive(frame.delivery)),
        }
        let delivery = block.receptions.get(frame.delivery);
        if frame.delivery < block.audible {
            self.woken
                .extend(awaiting(block, frame.delivery, &self.awaited));
        }
        let shards = block.reaches[usize::from(delivery.speaker)];
        if let Some(bytes) = block.frame(frame.delivery).filter(|_| shards != 0) {
            let (run, slot) = (block.run, delivery.slot);
            let message = Message::Frame(Time::At { run, slot }, delivery.speaker, bytes.into());
            self.exports.push((shards, message));
        }
    }

    /// Whether the block that holds `time` is in play or over.
    pub fn has_opened(&self, time: Time) -> bool {
        time < self.opened_until
    }

    /// Puts another shard's frame on the air, if it is waited for here.
    pub fn import(&mut self, time: Time, speaker: StationId, bytes: &[u8]) {
        let Time::At { run, slot } = time else {
            return;
        };
        let awaited = (self.first..)
            .zip(&self.blocks)
            .find_map(|(serial, block)| {
                let delivery = block.receptions.find(slot, speaker)?;
                let is_awaited = block.run == run && block.frame(delivery).is_none();
                is_awaited.then_some((FrameRef { serial, delivery }, block.layout.frame_len))
            });
        if let Some((frame, len)) = awaited {
            self.carry(frame, Some(bytes).filter(|it| it.len() == len));
        }
    }

    /// Sends filler for the frames that these stations of other shards have yet to bring.
    pub fn give_up_on(&mut self, is_gone: impl Fn(StationId) -> bool) {
        let mut missing = Vec::new();
        for (serial, block) in (self.first..).zip(&self.blocks) {
            for (delivery, parts) in block.receptions.iter().enumerate() {
                if is_gone(parts.speaker) && block.frame(delivery).is_none() {
                    missing.push(FrameRef { serial, delivery });
                }
            }
        }
        missing.into_iter().for_each(|it| self.carry(it, None));
    }

    /// Sends filler for every frame that a station owes, now that it is not present.
    pub fn cover_for(&mut self, id: StationId, endpoints: &mut Endpoints) {
        for frame in endpoints[id].forget_frames() {
            self.fill(frame, endpoints[id].presence);
        }
        self.wake(id);
    }

    /// Has the next [`Self::advance`] see whether a station can go on.
    pub fn wake(&mut self, id: StationId) {
        self.woken.push_back(id);
    }

    pub fn fill(&mut self, frame: FrameRef, speaker: Presence) {
        match speaker {
            Presence::Late | Presence::Away => {
                self.counts.late_frames += 1;
                self.counts.lost_frames += 1;
            }
            _ => self.counts.orphaned_frames += 1,
        }
        self.carry(frame, None);
    }

    /// Takes every station as far as it can go.
    pub fn advance(&mut self, endpoints: &mut Endpoints) {
        while let Some(id) = self.woken.pop_front() {
            self.advance_station(id, endpoints, false);
        }
    }

    /// Takes every station to its last step. A frame that has not arrived is not heard.
    pub fn hurry(&mut self, endpoints: &mut Endpoints, calendar: &Calendar) {
        self.release(None, calendar);
        self.advance(endpoints);
        for id in endpoints.ids() {
            self.advance_station(id, endpoints, true);
        }
    }

    fn advance_station(&mut self, id: StationId, endpoints: &mut Endpoints, hurry: bool) {
        let Cursor {
            mut serial,
            mut done,
        } = self.cursors[usize::from(id)];
        while let Some(block) = self.blocks.get_mut((serial - self.first) as usize) {
            let plays = endpoints[id].plays(serial);
            if plays && done.is_none() {
                enter(id, block, endpoints);
            }
            let taken = done.get_or_insert(0);
            let Some(step) = block.step(id, *taken) else {
                block.unfinished -= 1;
                (serial, done) = (serial + 1, None);
                if serial == self.first + self.len() as u64 {
                    self.arrivals.push(id);
                }
                continue;
            };
            let delivery = step.delivery as usize;
            let slot = block.receptions.get(delivery).slot;
            if step.speaks {
                let frame = FrameRef { serial, delivery };
                if delivery >= block.due {
                    break;
                } else if plays && endpoints[id].presence == Presence::Present {
                    endpoints.ask(id, &ToStation::AskFrame(slot), Owed::Frame(Some(frame)));
                    endpoints.flush_soon(id);
                } else {
                    self.fill(frame, endpoints[id].presence);
                }
            } else if plays {
                match block.heard(delivery) {
                    Some(_) if endpoints[id].is_sated() && !hurry => break,
                    Some(frame) => endpoints.send_heard(id, slot, frame),
                    None if hurry => {}
                    None => {
                        // Its endpoint has gone cold by each visit, so it gets its frames many at a time.
                        let batch = HEARD_BATCH + usize::from(id) % (2 * HEARD_BATCH);
                        let steps = (*taken..*taken + batch).map_while(|it| block.step(id, it));
                        let heard = steps.take_while(|it| !it.speaks).map(|it| it.delivery);
                        let missing = heard.filter(|&it| block.heard(it as usize).is_none());
                        self.awaited[usize::from(id)] = missing.last().unwrap_or(step.delivery);
                        break;
                    }
                }
            }
            *taken += 1;
        }
        self.cursors[usize::from(id)] = Cursor { serial, done };
    }

    /// Takes the oldest block out of play, if it is finished.
    pub fn pop_finished(&mut self) -> Option<Block> {
        let block = self.blocks.pop_front_if(|block| block.is_finished())?;
        self.first += 1;
        Some(block)
    }
}

/// The listeners that wait for this delivery in particular.
fn awaiting(block: &Block, delivery: usize, awaited: &[u32]) -> impl Iterator<Item = StationId> {
    let listeners = block.receptions.get(delivery).listeners.iter().copied();
    listeners.filter(move |&id| awaited[usize::from(id)] as usize == delivery)
}

/// Tells a station that it has come to `block`.
fn enter(id: StationId, block: &Block, endpoints: &mut Endpoints) {
    endpoints.tell(id, block.start());
    let (run, kind) = (block.run, block.layout.kind);
    if endpoints[id].planning == Planning::Cued && endpoints[id].is_manned() && kind.is_for_rovers()
    {
        let block = block.layout.index;
        endpoints.send(id, &ToStation::Overhear { run, block });
    }
    if kind == PhaseKind::Silence {
        // It has keys, inputs or a proposal to save, which must not wait for the frames that follow.
        endpoints.flush_soon(id);
    }
}

#[test]
fn a_station_that_does_not_read_is_sent_little_and_then_the_rest() {
    use std::io::Read;

    use quiet_mesh_core::{Class, Place, Plan, Timing};
    use quiet_mesh_radio::{Connection, PublicFleet};

    use crate::channel::{Config, territory::Territory};

    let (slots, frame_len) = (2_048, 1_000);
    let mesh = quiet_mesh_scenario::Mesh {
        range_m: 25.0,
        stations: vec![Place::default(); 2],
        ..Default::default()
    };
    let config = Config::new(mesh.clone(), std::path::Path::new("unused"));
    let (territory, poll) = (Territory::new(&config), mio::Poll::new().unwrap());
    let (mut endpoints, mut flow) = (Endpoints::new(&territory, &config), Flow::new(2));
    let (near, mut far) = mio::net::UnixStream::pair().unwrap();
    endpoints[1].connection = Connection::new(near, poll.registry(), mio::Token(1)).ok();
    (endpoints[1].presence, endpoints[1].joined) = (Presence::Present, Some((endpoints.now, 0)));

    // Station 0 is absent, so all its frames are filler, and come at once.
    let timing = Timing {
        frame_len,
        block_slots: slots,
        slots_per_run: slots,
        ..Timing::of(&Class::new(4, 2, 1, 3))
    };
    let plan = |on_air: u64| Plan {
        transmit: vec![on_air; slots as usize / 64],
        listen: vec![!on_air; slots as usize / 64],
        speak: (0..slots as u32).filter(|_| on_air != 0).collect(),
        ..Plan::default()
    };
    let mut medium = quiet_mesh_sim::air::Medium::new(mesh, 0);
    let heard = medium.resolve(0, 0, &[Some(&plan(!0)), Some(&plan(0))]);
    let layout = timing.block(0);
    let block = Block::new(0, layout, heard.clone(), vec![0; 2], &territory, false);
    let calendar = Calendar::of(&PublicFleet {
        timing,
        shift_ns: 0,
        id: [1; 32],
        fingerprint: [1; 32],
    });
    flow.open(0, block, &mut endpoints);
    flow.release(None, &calendar);

    let mut read = Vec::new();
    while !flow.is_through(1) {
        flow.advance(&mut endpoints);
        let connection = endpoints[1].connection.as_mut().unwrap();
        assert!((1..140_000).contains(&connection.backlog()));
        while connection.backlog() > 0 {
            connection.flush(poll.registry()).unwrap();
            far.read_to_end(&mut read).unwrap_err();
        }
        endpoints[1].unconfirmed = 0;
        flow.wake(1);
    }
    assert!(read.len() > slots as usize * frame_len);
}
