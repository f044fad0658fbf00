//! One simulated station. A [`Sim`](crate::Sim) has one for each id, and a test that plays the air
//! itself, or a copy of a station, drives its own.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use quiet_mesh_core::{
    Block, Boot, Decision, Event, Fleet, Input, Keys, MemoryStore, Node, Outcome, Plan, Record,
    Run, Slot, StationId, Store, StoreError, Time, Timing, Write, first_write,
};

use crate::RunAnswer;
use crate::air::frame::Frame;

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

impl Disk {
    /// A disk whose writes take so many blocks, and then end in `fault`.
    pub const fn new(delay_blocks: u32, fault: Option<WriteFault>) -> Self {
        Disk {
            delay_blocks,
            fault,
        }
    }
}

/// A write that is reported as failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WriteFault {
    /// It changed nothing.
    Lost,
    /// It reached the disk all the same.
    Landed,
}

/// What the daemon is to a real station: its process, its disk and its key file.
#[derive(Clone)]
pub struct Host<S = MemoryStore> {
    /// Its place on the roster.
    pub id: StationId,
    /// Its protocol. That of a station that is down is as it died.
    pub node: Node,
    /// Its store. A copy of it is a backup.
    pub store: S,
    /// Its saved keys, which outlive the store.
    pub keys: Keys,
    /// So does a fixed station's [copy of its link estimates](Node::recall_link_estimates).
    pub link_estimates: Option<Vec<u8>>,
    /// And its [mark](Node::recall_mark).
    pub mark: Option<Vec<u8>>,
    /// How the store's writes go from now on.
    pub disk: Disk,
    /// What it has reported, until someone takes that.
    pub events: Vec<Event>,
    /// The write in flight, and the blocks that it has waited.
    pub writing: Option<(Write, u32)>,
    /// That of its last start.
    pub(crate) salt: u64,
    pub(crate) power: Power,
    pub(crate) on_air: bool,
    /// What the radio has received and not passed on, with each frame's slot.
    pub(crate) inbox: VecDeque<(Slot, Arc<Frame>)>,
    /// The plans that a fixed station's radio holds and has yet to play, by run and block.
    pub(crate) pledge: BTreeMap<(Run, u64), Plan>,
}

impl Host {
    /// What it has committed of `run`, or None for an abort. It must have an outcome.
    #[track_caller]
    pub fn decision(&self, run: Run) -> Option<Decision> {
        let outcome = self.outcome(run).expect("the store is sound");
        outcome.expect("it has an outcome").decision
    }
}

impl<S: Store> Host<S> {
    /// A station in its first start, which has yet to read a clock.
    pub fn new(
        fleet: &Arc<Fleet>,
        id: StationId,
        (keys, salt): (Keys, u64),
        mut store: S,
    ) -> Result<Self, StoreError> {
        store.put(&first_write(fleet, id, &store)?)?;
        let boot = Boot::First { salt };
        Ok(Host {
            node: Node::boot(fleet.clone(), id, keys.clone(), boot, &store)?,
            id,
            mark: store.get(Record::Mark)?,
            store,
            keys,
            link_estimates: None,
            disk: Disk::default(),
            events: Vec::new(),
            writing: None,
            salt,
            power: Power::Up,
            on_air: false,
            inbox: VecDeque::new(),
            pledge: BTreeMap::new(),
        })
    }

    /// Kills it. A write in flight is lost.
    pub fn crash(&mut self) {
        (self.power, self.on_air, self.writing) = (Power::Down, false, None);
        self.inbox.clear();
    }

    /// Kills it, and starts it from its store and its keys.
    pub fn restart(&mut self, fleet: &Arc<Fleet>, salt: u64) -> Result<(), StoreError> {
        self.crash();
        let (keys, boot) = (self.keys.clone(), Boot::Restart { salt });
        self.node = Node::boot(fleet.clone(), self.id, keys, boot, &self.store)?;
        self.node.recall_mark(self.mark.as_deref());
        (self.link_estimates.iter()).for_each(|it| self.node.recall_link_estimates(it));
        (self.power, self.salt) = (Power::Up, salt);
        Ok(())
    }

    /// Takes it into the epoch of `fleet` with no restart, and with any write in flight.
    pub fn succeed(&mut self, fleet: &Arc<Fleet>, salt: u64) -> Result<(), StoreError> {
        let mut recent = self.node.recent();
        recent.read(&self.store)?;
        (self.node).succeed(fleet.clone(), (self.keys.clone(), salt), recent)?;
        (self.power, self.salt) = (Power::Up, salt);
        Ok(())
    }

    /// Its protocol, if it is up.
    pub fn running(&self) -> Option<&Node> {
        (self.power == Power::Up).then_some(&self.node)
    }

    /// Calls its protocol if it is up, and then does the disk work that is due.
    pub fn call<T>(&mut self, call: impl FnOnce(&mut Node, &S) -> T) -> Option<T> {
        self.running()?;
        let answer = call(&mut self.node, &self.store);
        loop {
            if self.writing.is_none() {
                self.writing = self.node.poll_write(&self.store).map(|write| (write, 0));
                let mut records = self.writing.iter().flat_map(|it| &it.0);
                if let Some((_, copy)) = records.find(|it| it.0 == Record::LinkEstimates) {
                    self.link_estimates = Some(copy.clone());
                }
            }
            match self.writing {
                Some((_, waited)) if waited >= self.disk.delay_blocks => {
                    self.end_write(self.disk.fault);
                }
                _ => break,
            }
        }
        while let Some(event) = self.node.poll_event() {
            match event {
                Event::KeysAdvanced => self.keys = self.node.keys().clone(),
                event => self.events.push(event),
            }
        }
        Some(answer)
    }

    /// Ends any write in flight, at once.
    pub fn end_write(&mut self, fault: Option<WriteFault>) {
        if let Some((write, _)) = self.writing.take() {
            let landed = fault != Some(WriteFault::Lost) && self.store.put(&write).is_ok();
            let is_synced = landed && fault.is_none();
            if let Some((_, mark)) = write
                .into_iter()
                .find(|it| is_synced && it.0 == Record::Mark)
            {
                self.mark = Some(mark);
            }
            self.node.written(is_synced);
        }
    }

    /// Shows it a clock. Returns whether it would go on the air.
    pub fn advance(&mut self, time: Time) -> bool {
        self.on_air = self.call(|node, _| node.advance(time)) == Some(true);
        self.on_air
    }

    /// The same, and a write in flight waits one more block if one `has_passed`.
    pub(crate) fn tick(&mut self, time: Time, has_passed: bool) {
        (self.writing.iter_mut()).for_each(|it| it.1 += u32::from(has_passed));
        self.advance(time);
    }

    /// Offers it an input, and returns false unless it is up. The answer is an event, at once
    /// unless the disk is slow.
    pub fn submit(&mut self, ticket: u64, input: &Input) -> bool {
        let taken = self.call(|node, store| node.submit(ticket, input, store));
        taken.is_some()
    }

    /// Its own outcome of `run`. One that is down has none to tell.
    pub fn outcome(&self, run: Run) -> Result<Option<Outcome>, StoreError> {
        match self.power {
            Power::Down => Ok(None),
            _ => self.node.outcome(run, &self.store),
        }
    }

    /// What it tells a client that asks about `run`.
    pub fn answer(&self, run: Run) -> Result<RunAnswer, StoreError> {
        let Some(node) = self.running() else {
            return Ok(RunAnswer::Silent("it is not up".to_owned()));
        };
        Ok(match self.outcome(run)? {
            None if !node.is_over(run) || node.is_saving(run) => RunAnswer::Pending,
            outcome => RunAnswer::of(outcome, node.learned(run, &self.store)?),
        })
    }

    /// What its radio plays in `block`, on a fence.
    pub(crate) fn plan(
        &mut self,
        timing: &Timing,
        run: Run,
        block: &Block,
        is_fixed: bool,
        old: Plan,
    ) -> Option<Plan> {
        if is_fixed && block.pledged_at.is_some() {
            return self.pledge.remove(&(run, block.index));
        }
        let plan = self.on_air.then(|| self.node.plan_in(block.index, old))??;
        if is_fixed {
            let pledge = timing
                .pledge(block.index)
                .map(|it| Some(((run, it), self.node.plan(it)?)));
            self.pledge.extend(pledge.collect::<Option<Vec<_>>>()?);
        }
        Some(plan)
    }

    /// Passes on what the radio received in the slots before `end`.
    pub(crate) fn catch_up(&mut self, end: Slot) {
        while let Some((slot, frame)) = self.inbox.pop_front_if(|(slot, _)| *slot < end) {
            if self.power == Power::Up {
                self.node.receive(slot, &*frame);
            }
        }
    }

    /// Whether the station may open a frame in `slot`. What it has yet to hear may wake it, and
    /// of that it can be told what came before `end`.
    pub(crate) fn opens(&mut self, slot: Slot, end: Slot) -> bool {
        let opens = |host: &Self| host.power != Power::Down && host.node.opens(slot);
        opens(self) || {
            self.catch_up(end);
            opens(self) || self.inbox.front().is_some_and(|(first, _)| *first < slot)
        }
    }
}
