use std::collections::VecDeque;
use std::ops::Range;

use quiet_mesh_core::{Event, Keys, Node, Run, Slot, StationId, Store, Write};

/// Whether a station's process runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Power {
    /// It runs.
    Up,
    /// It is stopped, and keeps its memory.
    Paused,
    /// It is dead, and keeps its disk.
    Down,
}

/// How a station's disk behaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Disk {
    /// The blocks that a write takes.
    pub delay_blocks: u32,
    /// How each write fails, if it does.
    pub fault: Option<WriteFault>,
}

/// A write that is reported as failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteFault {
    /// It changed nothing.
    Lost,
    /// It reached the disk all the same.
    Landed,
}

/// What the daemon is to a real station: its process, its disk and its key file.
pub(crate) struct Host<S> {
    pub id: StationId,
    pub node: Option<Node>,
    pub paused: bool,
    pub on_air: bool,
    pub store: S,
    pub keys: Keys,
    pub disk: Disk,
    /// The write in flight, and the blocks that it has waited.
    pub writing: Option<(Write, u32)>,
    /// What the radio has received and not passed on: each frame's slot, and where its bytes are.
    pub inbox: VecDeque<(Slot, Range<u32>)>,
    /// The last roll call that the radio began as a relay's: its run and its block.
    pub pledge: Option<(Run, u64)>,
}

impl<S: Store> Host<S> {
    pub fn power(&self) -> Power {
        match (&self.node, self.paused) {
            (None, _) => Power::Down,
            (_, true) => Power::Paused,
            (_, false) => Power::Up,
        }
    }

    pub fn running(&mut self) -> Option<&mut Node> {
        self.node.as_mut().filter(|_| !self.paused)
    }

    /// Passes on what the radio received in the slots before `end`.
    pub fn catch_up(&mut self, end: Slot, frames: &[u8]) {
        while let Some((slot, at)) = self.inbox.pop_front_if(|(slot, _)| *slot < end) {
            if let Some(node) = self.running() {
                node.hear(slot, &frames[at.start as usize..at.end as usize]);
            }
        }
    }

    /// Whether the station may open a frame in `slot`. What it has yet to hear may wake it, and
    /// of that it can be told what came before `end`.
    pub fn opens(&mut self, slot: Slot, end: Slot, frames: &[u8]) -> bool {
        let opens = |host: &Self| host.node.as_ref().is_some_and(|node| node.opens(slot));
        opens(self) || {
            self.catch_up(end, frames);
            opens(self) || self.inbox.front().is_some_and(|(first, _)| *first < slot)
        }
    }

    /// Does the disk work that is due, and collects the node's events.
    pub fn serve(&mut self, events: &mut Vec<(StationId, Event)>) {
        let Some(node) = self.node.as_mut().filter(|_| !self.paused) else {
            return;
        };
        loop {
            if self.writing.is_none() {
                self.writing = node.poll_write().map(|write| (write, 0));
            }
            let delay = self.disk.delay_blocks;
            let Some((write, _)) = self.writing.take_if(|(_, waited)| *waited >= delay) else {
                break;
            };
            let landed =
                self.disk.fault != Some(WriteFault::Lost) && self.store.put(&write).is_ok();
            node.written(landed && self.disk.fault.is_none());
        }
        while let Some(event) = node.poll_event() {
            match event {
                Event::KeysAdvanced => self.keys = node.keys().clone(),
                event => events.push((self.id, event)),
            }
        }
    }
}
