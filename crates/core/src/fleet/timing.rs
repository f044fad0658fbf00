use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use super::lengths::gossip::{
    APERTURE_LAP_SLOTS, body_len, needed_laps, stage_percents, state_laps, with_orders,
};
use crate::fence::timetable::Timetable;
use crate::{Block, Class, Phase, PhaseKind, Phases, Run, ScheduleKind, Slot, TAG_LEN, Time};

/// On a fence, the place of the silence that follows the beacon.
const AFTER_BEACON: usize = 2;

const BLOCK_LAPS: u64 = 8;

/// The sizes and times of a run. They depend on the [`Class`] alone, so they hide nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// The roster's size.
    pub stations: usize,
    /// The bytes in every frame, its tag included.
    pub frame_len: usize,
    /// A lap: the slots in which a station speaks once on average.
    pub lap_slots: Slot,
    /// The slots that one [`Plan`](crate::Plan) covers: a multiple of 64.
    pub block_slots: Slot,
    /// The last slot at which a station may bring in its own entry.
    pub entry_slot: Slot,
    /// Where stations begin to elect a proposer: the start of a block.
    pub rank_slot: Slot,
    /// Where it proposes its table, and the vote begins: the start of a block.
    pub vote_slot: Slot,
    /// Where its neighbours do so in its place: the start of a block.
    #[serde(rename = "deputy_slot")]
    pub backup_slot: Slot,
    /// The deadline: a whole number of blocks.
    pub slots_per_run: Slot,
    /// Where stations freeze and save what they hold: the start of a block.
    #[serde(rename = "guard_slot")]
    pub cutoff_slot: Slot,
    /// One slot's length.
    pub slot_ns: u64,
    /// From one run's start to the next: the [class's](Class::period_ns).
    pub period_ns: u64,
    /// The radio's [turnaround](crate::RadioRate::turnaround_slots).
    pub turnaround_slots: u64,
    /// The phases on cells. There `frame_len`, `block_slots` and `slot_ns` are the largest of any
    /// phase on the air, and the slots that steer gossip are 0.
    pub timetable: Option<Phases>,
}

impl Timing {
    /// Whether `slot` carries the announcement of the epoch in force. With no fence, a run's [first blocks](Self::opening_slots)
    /// do, and one slot in four of its last eighth, by when most runs are decided.
    pub fn is_beacon(&self, slot: Slot) -> bool {
        match self.timetable {
            Some(_) => self
                .block_at(slot)
                .is_some_and(|it| it.kind == PhaseKind::Beacon),
            None => {
                slot < self.opening_slots() || slot >= self.slots_per_run / 8 * 7 && slot % 4 == 1
            }
        }
    }

    /// With no fence, the slots of the beacon that opens a run: a quarter of the time in which entries are saved, in
    /// whole blocks. The rest is for a rover that it tells of a later epoch, to change over and enter in that.
    pub fn opening_slots(&self) -> Slot {
        (self.entry_slot / 4).next_multiple_of(self.block_slots)
    }

    /// The timing of a valid class.
    pub fn of(class: &Class) -> Self {
        class.expand().expect("a valid class").0
    }

    /// A run that has yet to be given its period.
    pub(super) fn with(class: &Class, timetable: Option<&Timetable>, save_ms: u64) -> Self {
        match timetable {
            Some(it) => Self::fenced(class, it, save_ms),
            None => Self::gossip(class, save_ms),
        }
    }

    /// Gives the silence after the beacon a whole save's time, if the run then takes no more than half its period.
    pub(super) fn with_time_to_change_over(self) -> Self {
        let mut phases = Vec::from_iter(self.timetable.iter().flat_map(Phases::iter));
        let Some(silence) = phases.get_mut(AFTER_BEACON) else {
            return self;
        };
        let more_ns = self.save_ns() - silence.slot_ns;
        silence.slot_ns += more_ns;
        match 2 * (self.run_ns() + more_ns) <= self.period_ns {
            true => Timing {
                timetable: Some(phases.into()),
                ..self
            },
            false => self,
        }
    }

    /// The slots from the end of the beacon in which a station may put its entry off to change over. On a fence
    /// there are none unless it then still has time to save that.
    pub(crate) fn slots_to_change_over(&self) -> Range<Slot> {
        if self.timetable.is_none() {
            return self.opening_slots()..self.entry_slot;
        }
        let block = self.block(AFTER_BEACON as u64);
        match block.slot_ns >= self.save_ns() {
            true => block.first_slot..block.end_slot(),
            false => 0..0,
        }
    }

    pub(super) fn run_ns(&self) -> u64 {
        self.ns_at(self.slots_per_run)
    }

    fn fenced(class: &Class, timetable: &Timetable, save_ms: u64) -> Self {
        let phases = Vec::from_iter(timetable.with_window_blocks().enumerate().map(
            |(place, it)| {
                let (slots, len) = (it.slots as Slot, it.frame_len());
                // The beacon parts the first save's time in two.
                let quarters = if place < 3 { 1 + place as u64 } else { 4 };
                let (block_slots, frame_len, slot_ns) = match it.stage {
                    PhaseKind::Silence => (1, 0, save_ms * 250_000 * quarters),
                    _ => (
                        slots + class.radio.turnaround_slots - 1,
                        len,
                        class.radio.slot_ns(len),
                    ),
                };
                Phase {
                    kind: it.stage,
                    blocks: 1,
                    block_slots,
                    frame_len,
                    slot_ns,
                    is_retry: it.is_retry,
                }
            },
        ));
        let on_air = || phases.iter().filter(|it| it.frame_len > 0);
        let slots_per_run: Slot = phases.iter().map(Phase::slots).sum();
        let last = timetable
            .window()
            .map_or(timetable, |it| it)
            .blocks()
            .last();
        assert_eq!(
            last.map(|it| it.first_slot),
            Some(slots_per_run - 1),
            "both count slots alike"
        );
        Timing {
            stations: class.stations,
            frame_len: on_air().map(|it| it.frame_len).fold(0, usize::max),
            lap_slots: class.fence.map_or(1, |it| it.shape.colours as Slot),
            block_slots: on_air().map(|it| it.block_slots).fold(0, Slot::max),
            entry_slot: 0,
            rank_slot: 0,
            vote_slot: 0,
            backup_slot: 0,
            slots_per_run,
            cutoff_slot: slots_per_run - 1,
            slot_ns: on_air().map(|it| it.slot_ns).fold(0, u64::max),
            period_ns: 0,
            turnaround_slots: class.radio.turnaround_slots,
            timetable: Some(phases.into()),
        }
    }

    fn gossip(class: &Class, save_ms: u64) -> Self {
        let frame_len = body_len(class) + TAG_LEN;
        let lap_slots = match class.schedule {
            ScheduleKind::OneSpeaker | ScheduleKind::Cells => class.stations as u64,
            ScheduleKind::Aloha => (class.min_degree + class.max_degree + 2).div_ceil(2) as u64,
            ScheduleKind::Apertures => APERTURE_LAP_SLOTS,
        };
        let block_slots = (BLOCK_LAPS * lap_slots).next_multiple_of(64);
        let slot_ns = class.radio.slot_ns(frame_len);
        let laps = class
            .laps
            .unwrap_or_else(|| with_orders(class, needed_laps(class)) + state_laps(class));
        let blocks = (laps * lap_slots).div_ceil(block_slots).max(8);
        let share = |percent: u64| (blocks * percent).div_ceil(100) * block_slots;
        let [rank, vote, end] = stage_percents(class, laps);
        // A save holds up the entry, the vote and the outcome.
        let save = (save_ms * 1_000_000)
            .div_ceil(slot_ns)
            .next_multiple_of(block_slots);
        let entry_slot = save.max(2 * block_slots);
        let at = |percent| entry_slot - 2 * block_slots + share(percent);
        let vote_slot = at(vote);
        let cutoff_slot = at(end) + save - block_slots;
        let slots_per_run = cutoff_slot + save;
        Timing {
            stations: class.stations,
            frame_len,
            lap_slots,
            block_slots,
            entry_slot,
            rank_slot: at(rank),
            backup_slot: vote_slot + share(5),
            vote_slot,
            cutoff_slot,
            slots_per_run,
            slot_ns,
            period_ns: 0,
            turnaround_slots: class.radio.turnaround_slots,
            timetable: None,
        }
    }

    /// The phases of a run, in order.
    pub fn phases(&self) -> impl Iterator<Item = Phase> + '_ {
        let gossip = self.timetable.is_none().then(|| Phase {
            kind: PhaseKind::Gossip,
            blocks: self.slots_per_run / self.block_slots,
            block_slots: self.block_slots,
            frame_len: self.frame_len,
            slot_ns: self.slot_ns,
            is_retry: false,
        });
        self.timetable.iter().flat_map(Phases::iter).chain(gossip)
    }

    /// The blocks in a run.
    pub fn blocks_per_run(&self) -> u64 {
        match &self.timetable {
            Some(phases) => phases.0.len() as u64,
            None => self.slots_per_run / self.block_slots,
        }
    }

    /// The block with this index.
    ///
    /// # Panics
    /// If the run has no such block.
    pub fn block(&self, index: u64) -> Block {
        assert!(index < self.blocks_per_run(), "a block of the run");
        match &self.timetable {
            Some(phases) => phases.0[index as usize].block,
            None => Block {
                index,
                in_phase: index,
                kind: PhaseKind::Gossip,
                first_slot: index * self.block_slots,
                slots: self.block_slots,
                frame_len: self.frame_len,
                slot_ns: self.slot_ns,
                pledged_at: None,
                is_retry: false,
            },
        }
    }

    /// The block that holds `slot`. None from the deadline on.
    pub fn block_at(&self, slot: Slot) -> Option<Block> {
        match &self.timetable {
            _ if slot >= self.slots_per_run => None,
            Some(phases) => Some(phases.last(|it| it.block.first_slot <= slot)?.block),
            None => Some(self.block(slot / self.block_slots)),
        }
    }

    /// The later blocks that a fixed station promises in the block with this index. Its radio plays
    /// that one only if it has plans for them all, which then replace any that it had.
    pub fn pledge(&self, index: u64) -> Range<u64> {
        let block = self
            .timetable
            .as_ref()
            .and_then(|it| it.0.get(index as usize));
        block.map_or(0..0, |it| it.pledge.clone())
    }

    /// The longest time from the start of an invitation or an echo to the end of what it lets a rover
    /// say. That is two blocks, since an echo may be lost.
    pub fn invited_seconds(&self) -> f64 {
        let blocks = self.timetable.as_ref().map_or(&[][..], |it| &it.0);
        let lasts_ns = |from: usize| {
            let mut open = blocks[from..]
                .iter()
                .map(|it| it.block)
                .filter(|it| it.kind.opens_cells());
            let first = open.next()?;
            let last = open.next().filter(|it| it.pledged_at == first.pledged_at);
            Some(self.ns_at(last.unwrap_or(first).end_slot()) - blocks[from].start_ns)
        };
        let invites = |&it: &usize| {
            matches!(
                blocks[it].block.kind,
                PhaseKind::Invitations | PhaseKind::Echoes
            )
        };
        let longest = (0..blocks.len()).filter(invites).filter_map(lasts_ns).max();
        longest.unwrap_or(0) as f64 / 1e9
    }

    /// That of the run before the one of `time`.
    pub(crate) fn deadline_before(&self, time: Time) -> Time {
        let (run, slot) = (time.next_run().checked_sub(2), self.slots_per_run);
        run.map_or(Time::BeforeFirstRun, |run| Time::At { run, slot })
    }

    /// The first run whose outcome is not decided by `time`.
    pub(crate) fn first_open_run(&self, time: Time) -> Run {
        match time {
            Time::At { run, slot } if slot < self.cutoff_slot => run,
            _ => time.next_run(),
        }
    }

    /// The bytes in a frame of `slot`, or 0 where there is none.
    pub fn frame_len_at(&self, slot: Slot) -> usize {
        self.block_at(slot).map_or(0, |block| block.frame_len)
    }

    /// What a station does in `slot` may follow only from what it heard before the slot that this
    /// returns. No radio has to turn round for a silence or for the deadline.
    pub fn heard_by(&self, slot: Slot) -> Slot {
        match self.turnaround_slots {
            2.. if self.frame_len_at(slot) > 0 => slot.saturating_sub(self.turnaround_slots - 1),
            _ => slot,
        }
    }

    /// The time from a run's start to the start of `slot`, or to the deadline if that is sooner.
    pub fn ns_at(&self, slot: Slot) -> u64 {
        let slot = slot.min(self.slots_per_run);
        match (self.timetable.as_ref()).and_then(|it| it.last(|it| it.block.first_slot <= slot)) {
            Some(it) => it.start_ns + (slot - it.block.first_slot) * it.block.slot_ns,
            None => slot * self.slot_ns,
        }
    }

    /// The slot under way `ns` after a run's start, or [`Self::slots_per_run`] from the deadline on.
    pub fn slot_at(&self, ns: u64) -> Slot {
        let slot = match (self.timetable.as_ref()).and_then(|it| it.last(|it| it.start_ns <= ns)) {
            Some(it) => it.block.first_slot + (ns - it.start_ns) / it.block.slot_ns,
            None => ns / self.slot_ns,
        };
        slot.min(self.slots_per_run)
    }

    /// The slots of the window for reports: from the second roll call to the last silence.
    pub fn window(&self) -> Option<Range<Slot>> {
        let blocks = self.timetable.as_ref()?.0.iter().map(|it| it.block);
        let first = blocks.filter(|it| it.kind == PhaseKind::RollCall).nth(1)?;
        Some(first.first_slot..self.cutoff_slot)
    }

    /// How long that lasts, beside its retries.
    pub fn window_seconds(&self) -> f64 {
        let blocks = self
            .timetable
            .iter()
            .flat_map(|it| it.0.iter())
            .map(|it| it.block);
        let is_meant = |it: &Block| {
            self.window()
                .is_some_and(|all| all.contains(&it.first_slot))
        };
        let played = blocks.filter(|it| is_meant(it) && !it.is_retry);
        played.map(|it| it.slots * it.slot_ns).sum::<u64>() as f64 / 1e9
    }

    /// The time in a run in which any station may transmit, beside the retries and any window for reports.
    pub fn air_seconds(&self) -> f64 {
        self.planned_seconds() - self.window_seconds()
    }

    /// That and the window.
    pub fn planned_seconds(&self) -> f64 {
        self.seconds_of(|it| it.kind != PhaseKind::Silence && !it.is_retry)
    }

    /// The time in which fixed stations transmit only if they have seen a fault, such as a flood.
    pub fn retry_seconds(&self) -> f64 {
        self.seconds_of(|it| it.is_retry)
    }

    fn seconds_of(&self, is_meant: fn(&Phase) -> bool) -> f64 {
        self.phases()
            .filter(is_meant)
            .map(|it| it.ns())
            .sum::<u64>() as f64
            / 1e9
    }

    /// The time that a rover gets for a save.
    pub fn save_ns(&self) -> u64 {
        self.ns_at(self.slots_per_run) - self.ns_at(self.cutoff_slot)
    }

    /// The time from a run's first slot to its deadline.
    pub fn deadline_seconds(&self) -> f64 {
        self.ns_at(self.slots_per_run) as f64 / 1e9
    }
}
