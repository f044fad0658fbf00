use std::collections::VecDeque;

use quiet_mesh_core::{StationId, Time};
use quiet_mesh_radio::control::Counts;
use quiet_mesh_radio::wire::ToStation;
use rand::RngCore;

use crate::channel::block::{Block, Shards};
use crate::channel::calendar::Serial;
use crate::channel::peers::Message;
use crate::channel::seats::{FrameRef, Owed, Presence, Seats};

/// How far one station has got.
#[derive(Clone, Copy, Debug, Default)]
struct Cursor {
    serial: Serial,
    done: usize,
}

/// The blocks in play. Each station goes through its own steps in slot order, and waits only for
/// the frames that it hears, so distant parts of the mesh move independently.
pub(crate) struct Flow {
    blocks: VecDeque<Block>,
    /// The number of the oldest of `blocks`.
    first: Serial,
    cursors: Vec<Cursor>,
    /// Stations that may be able to go on.
    woken: Vec<StationId>,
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
            woken: Vec::new(),
            opened_until: Time::BeforeFirstRun,
            exports: Vec::new(),
            counts: Counts::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.blocks.len()
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// Puts the block after the newest into play.
    pub fn open(&mut self, serial: Serial, block: Block) {
        if self.blocks.is_empty() {
            self.first = serial;
            self.cursors.fill(Cursor { serial, done: 0 });
        }
        self.counts.frames += block.spoken as u64;
        let (run, slot) = (block.run, block.layout.end_slot());
        self.opened_until = Time::At { run, slot };
        self.blocks.push_back(block);
        self.woken.extend(0..self.cursors.len() as StationId);
    }

    /// Lets frames be asked for, in order, as far as `has_come` says that their time has come.
    /// Returns the time of the first that must still wait.
    pub fn release(&mut self, has_come: impl Fn(Time) -> bool) -> Option<Time> {
        for block in &mut self.blocks {
            while block.due < block.receptions.len() {
                let delivery = block.receptions.get(block.due);
                let (run, slot) = (block.run, delivery.slot);
                if !has_come(Time::At { run, slot }) {
                    return Some(Time::At { run, slot });
                }
                self.woken.push(delivery.speaker);
                block.due += 1;
            }
        }
        None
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
        self.woken.extend(delivery.listeners);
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
    pub fn cover_for(&mut self, id: StationId, seats: &mut Seats) {
        for frame in seats[id].forget_frames() {
            self.fill(frame, seats[id].presence);
        }
        self.woken.push(id);
    }

    fn fill(&mut self, frame: FrameRef, speaker: Presence) {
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
    pub fn advance(&mut self, seats: &mut Seats) {
        while let Some(id) = self.woken.pop() {
            self.advance_station(id, seats, false);
        }
    }

    /// Takes every station to its last step. A frame that has not arrived is not heard.
    pub fn hurry(&mut self, seats: &mut Seats) {
        self.release(|_| true);
        self.advance(seats);
        for id in seats.ids() {
            self.advance_station(id, seats, true);
        }
    }

    fn advance_station(&mut self, id: StationId, seats: &mut Seats, hurry: bool) {
        let Cursor {
            mut serial,
            mut done,
        } = self.cursors[usize::from(id)];
        while let Some(block) = self.blocks.get_mut((serial - self.first) as usize) {
            let plays = seats[id].plays(serial);
            if plays {
                seats.tell(id, block.start());
            }
            let Some(step) = block.step(id, done) else {
                block.unfinished -= 1;
                (serial, done) = (serial + 1, 0);
                continue;
            };
            let delivery = step.delivery as usize;
            let slot = block.receptions.get(delivery).slot;
            if step.speaks {
                let frame = FrameRef { serial, delivery };
                if delivery >= block.due {
                    break;
                } else if plays && seats[id].presence == Presence::Present {
                    seats.ask(id, &ToStation::AskFrame(slot), Owed::Frame(Some(frame)));
                    seats.flush_soon(id);
                } else {
                    self.fill(frame, seats[id].presence);
                }
            } else if plays {
                match block.frame(delivery) {
                    Some(frame) => seats.send(id, &ToStation::Heard(slot, frame)),
                    None if hurry => {}
                    None => break,
                }
            }
            done += 1;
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
