use quiet_mesh_core::{Event, Keys, Node, Slot, StationId, Store, Write};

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
    /// What the radio has received: each frame's slot, and its start among the block's frames.
    pub inbox: Vec<(Slot, usize)>,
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

    pub fn catch_up(&mut self, frames: &[u8], frame_len: usize) {
        let received = self.inbox.drain(..);
        if let Some(node) = self.node.as_mut().filter(|_| !self.paused) {
            received.for_each(|(slot, start)| node.hear(slot, &frames[start..][..frame_len]));
        }
    }

    /// Whether the station may open a frame in `slot`. What it has yet to hear may wake it.
    pub fn opens(&mut self, slot: Slot, frames: &[u8], frame_len: usize) -> bool {
        let opens = |host: &Self| host.node.as_ref().is_some_and(|node| node.opens(slot));
        opens(self) || {
            self.catch_up(frames, frame_len);
            opens(self)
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
