//! Takes a station through the blocks of its runs, and turns its plans into the radio's acts.

use alloc::boxed::Box;
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use quiet_mesh_core::{Block, Host, PhaseKind, Plan, Run, Slot, Time, Timing};
use serde_json::{Value, json};

use crate::clock;
use crate::radio::{self, Act};

/// The board wakes this long before a run: three pulses, and two that it may miss.
const WAKING_US: i64 = 6_000_000;

pub struct Player {
    timing: Timing,
    shift_ns: i64,
    /// The last that the station was given.
    time: Option<Time>,
    /// For each kind of call: how many there were, their µs together, and the longest.
    calls: BTreeMap<(&'static str, Option<PhaseKind>), [i64; 3]>,
    /// The blocks in which the station was to transmit and was silent, and the frames that became filler.
    late: [u32; 2],
}

impl Player {
    pub fn new((timing, shift_ns): (&Timing, i64)) -> Self {
        Player {
            timing: timing.clone(),
            shift_ns,
            time: None,
            calls: BTreeMap::new(),
            late: [0; 2],
        }
    }

    pub fn retune(&mut self, (timing, shift_ns): (&Timing, i64)) {
        (self.timing, self.shift_ns, self.time) = (timing.clone(), shift_ns, None);
    }

    pub fn usage(&self) -> Value {
        json!({ "calls": Vec::from_iter(&self.calls), "late": self.late })
    }

    pub fn is_between_runs(&self) -> bool {
        self.block().is_none()
    }

    /// When the next run starts, if there is time to sleep before that.
    pub fn sleeps_until(&self) -> Option<i64> {
        let start = self.us_at(self.time?.next_run(), 0);
        (self.is_between_runs() && clock::now()? + WAKING_US < start).then_some(start)
    }

    fn block(&self) -> Option<(Run, Block)> {
        match self.time? {
            Time::At { run, slot } => Some((run, self.timing.block_at(slot)?)),
            Time::BeforeFirstRun => None,
        }
    }

    fn us_at(&self, run: Run, slot: Slot) -> i64 {
        (self.shift_ns + (run * self.timing.period_ns + self.timing.ns_at(slot)) as i64) / 1000
    }

    fn slot_at(&self, us: i64) -> Option<(Run, Slot)> {
        let ns = u64::try_from(1000 * us - self.shift_ns).ok()?;
        let period_ns = self.timing.period_ns;
        Some((ns / period_ns, self.timing.slot_at(ns % period_ns)))
    }

    /// Does one thing that is due. If there is none it returns false, and an interrupt tells of the next.
    pub fn step(&mut self, host: &mut dyn Host) -> bool {
        let Some(now) = clock::now() else {
            radio::with(|it| it.stop());
            self.time.take().inspect(|_| host.lose_time());
            return false;
        };
        let present = self.slot_at(now);
        let playing = (self.block()).filter(|it| Some(it.0) == present.map(|it| it.0));
        let Some((run, block)) = playing else {
            let time = present.map_or(Time::BeforeFirstRun, |(run, slot)| {
                let slot = self.timing.block_at(slot).map_or(slot, |it| it.first_slot);
                Time::At { run, slot }
            });
            if self.time == Some(time) {
                return is_due(self.us_at(time.next_run(), 0));
            }
            radio::with(|it| it.stop());
            self.begin(time, host);
            return true;
        };
        // The turnaround's pause has no frames, and is the time to plan the next block in.
        let slot = block.end_slot();
        let pause = (self.timing.turnaround_slots - 1) * Slot::from(block.frame_len > 0);
        let due = self.us_at(run, slot - pause);
        if let Some((us, frame)) = radio::with(|it| it.heard.pop_front_if(|it| it.0 < due)) {
            if let Some((_, slot)) = self.slot_at(us).filter(|&it| it >= (run, block.first_slot)) {
                self.timed("hear", || host.hear(slot, &frame));
            }
            return true;
        }
        if now < due {
            return is_due(due);
        }
        self.begin(Time::At { run, slot }, host);
        if self.block().is_some_and(|it| it.1.kind.opens_cells()) {
            self.timed("ahead", || host.prepare());
        }
        true
    }

    fn begin(&mut self, time: Time, host: &mut dyn Host) {
        let is_new_run = self.time.replace(time).and_then(Time::run) != time.run();
        let Some((run, block)) = self.block() else {
            self.timed("plan", || host.advance(time));
            return crate::memory::erase_stack();
        };
        let plan = self.timed("plan", || {
            host.advance(time);
            host.plan(run, block.index, None).unwrap_or_default()
        });
        if is_new_run && let Some(words) = host.sync_words(run) {
            let (timing, start) = (self.timing.clone(), self.us_at(run, 0));
            let words = Box::new(move |us: i64| {
                let slot = timing.slot_at(1000 * (us - start).max(0) as u64);
                let edge = |slot| start + (timing.ns_at(slot) / 1000) as i64;
                (edge(slot)..edge(slot + 1), words.frame(&timing, slot))
            });
            radio::with(|it| it.words = words);
        }
        let (start, acts) = (
            self.us_at(run, block.first_slot),
            self.acts(run, &block, &plan),
        );
        // A plan is played whole or not at all, and which must not depend on its draws.
        let transmits = plan.transmit.iter().any(|&it| it != 0);
        let mut acts = Some(acts);
        let replaced = radio::with(|it| {
            if transmits {
                it.word_at(start);
            }
            let acts = acts.take_if(|_| !transmits || clock::now() < Some(start))?;
            let replaced = core::mem::replace(&mut it.acts, acts);
            it.serve();
            Some(replaced)
        });
        if replaced.is_none() {
            self.late[0] += 1;
            let acts = self.acts(run, &block, &Plan::default());
            return radio::with(|it| {
                it.acts = acts;
                it.serve();
            });
        }
        for slot in plan
            .speak
            .iter()
            .map(|&it| block.first_slot + Slot::from(it))
        {
            let (edge, frame) = (
                self.us_at(run, slot),
                self.timed("frame", || host.frame(slot)),
            );
            let filled = radio::with(|it| {
                let place = it.acts.binary_search_by_key(&edge, |it| it.0).ok()?;
                it.acts[place].1 = Act::Frame(frame?);
                Some(())
            });
            self.late[1] += u32::from(filled.is_none());
        }
    }

    /// They end with listening wherever a rover may, in the next blocks, since their plans may be late.
    fn acts(&self, run: Run, block: &Block, plan: &Plan) -> VecDeque<(i64, Act)> {
        let (start, slot_us) = (
            self.us_at(run, block.first_slot),
            block.slot_ns as i64 / 1000,
        );
        let mut acts = VecDeque::from([(start, Act::Sleep)]);
        for (nth, (&transmit, &listen)) in (0..).zip(plan.transmit.iter().zip(&plan.listen)) {
            let mut awake = transmit | listen;
            while awake != 0 {
                let (bit, len) = (awake.trailing_zeros(), block.frame_len as u8);
                awake &= awake - 1;
                let act = match transmit >> bit & 1 {
                    0 => Act::Listen,
                    _ if plan.speak.contains(&(64 * nth + bit)) => Act::Filler(len),
                    _ => Act::Cover(len),
                };
                let edge = start + i64::from(64 * nth + bit) * slot_us;
                acts.pop_back_if(|it| it.0 == edge);
                if act != Act::Listen || acts.back().is_none_or(|it| it.1 != act) {
                    acts.push_back((edge, act));
                }
                acts.push_back((edge + slot_us, Act::Sleep));
            }
        }
        let next = self.timing.block_at(block.end_slot());
        if let Some(next) = next.filter(|it| it.kind.is_for_rovers()) {
            acts.push_back((self.us_at(run, next.first_slot), Act::Listen));
        }
        acts
    }

    fn timed<T>(&mut self, name: &'static str, call: impl FnOnce() -> T) -> T {
        let (before, answer) = (clock::now(), call());
        let us = clock::now().zip(before).map_or(0, |it| it.0 - it.1);
        let kind = self.block().map(|it| it.1.kind);
        let [count, sum, most] = self.calls.entry((name, kind)).or_default();
        (*count, *sum, *most) = (*count + 1, *sum + us, us.max(*most));
        answer
    }
}

/// Sets the alarm first, so that it cannot be missed.
fn is_due(us: i64) -> bool {
    clock::set(clock::ALARM, us);
    clock::now() >= Some(us)
}
