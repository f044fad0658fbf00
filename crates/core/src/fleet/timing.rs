use serde::{Deserialize, Serialize};

use super::lengths::fenced::{Room, timetable};
use super::lengths::gossip::{
    APERTURE_LAP_SLOTS, body_len, needed_laps, stage_percents, state_laps, with_orders,
};
use crate::{
    Block, Class, FenceShape, Phase, PhaseKind, Run, ScheduleKind, Slot, TAG_LEN, Time, Timetable,
};

const BLOCK_LAPS: u64 = 8;

/// A slower radio may be at 868 MHz, where a station may transmit for only this share of an hour.
const LEAST_WIDE_BAND_BITS_PER_S: u64 = 1_000_000;
const NARROW_BAND_DUTY: f64 = 0.01;

/// The sizes and times of a run. They depend on the [`Class`] alone, so they hide nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    pub deputy_slot: Slot,
    /// The deadline: a whole number of blocks.
    pub slots_per_run: Slot,
    /// Where stations freeze and save what they hold: the start of a block.
    pub guard_slot: Slot,
    /// One slot's length.
    pub slot_ns: u64,
    /// From one run's start to the next: as many of the class's periods as one run needs.
    pub period_ns: u64,
    /// The radio's [turnaround](crate::RadioRate::turnaround_slots).
    pub turnaround_slots: u64,
    /// The phases on cells. There `frame_len`, `block_slots` and `slot_ns` are the largest of any
    /// phase on the air, and the slots that steer gossip are 0.
    pub timetable: Option<Timetable>,
}

impl Timing {
    /// The timing of a valid class. A save is two syncs. Saves and phases get less time where they
    /// would change the period, and with it the numbers of a fleet's runs.
    pub fn of(class: &Class) -> Self {
        match class.fence {
            Some(fence) if class.schedule == ScheduleKind::Cells => Self::of_fence(class, &fence),
            _ => {
                let with = |syncs| Self::gossip(class, syncs * class.save_ms).in_periods(class);
                let [full, least] = [2, 1].map(with);
                if full.period_ns == least.period_ns {
                    full
                } else {
                    least
                }
            }
        }
    }

    fn of_fence(class: &Class, fence: &FenceShape) -> Self {
        let sync = class.save_ms;
        let with = |room, ms| Self::phased(class, fence, room, ms).in_periods(class);
        let shortest_ms = [sync.div_ceil(2), sync];
        let shortest = with(Room::Least, shortest_ms);
        let idle_ms = (shortest.period_ns - shortest.run_ns()) / 1_000_000;
        let save_ms = match (shortest_ms[0] + 2 * sync + idle_ms) / 3 {
            ms if ms >= 2 * sync => 2 * sync,
            ms => ms.min(sync),
        };
        let [ample, least] = [Room::Ample, Room::Least].map(|it| with(it, [save_ms; 2]));
        // Two epochs keep out of each other's way only if a period holds a run of each.
        let fit = |it: &Self| (it.period_ns, 2 * it.run_ns() <= it.period_ns);
        // An earlier release noted the deadline of the least, and other epochs may transmit from there.
        let is_clear = ample.ns_at(ample.guard_slot) <= least.run_ns();
        // An upgrade must not take a relay over its band's limit.
        let is_allowed = class.radio.bits_per_s >= LEAST_WIDE_BAND_BITS_PER_S
            || ample.air_seconds() <= NARROW_BAND_DUTY * class.period_s.min(3_600) as f64;
        if is_clear && is_allowed && fit(&ample) == fit(&least) {
            ample
        } else {
            least
        }
    }

    fn in_periods(self, class: &Class) -> Self {
        let period_ns = (self.run_ns()).next_multiple_of(class.period_s * 1_000_000_000);
        Timing { period_ns, ..self }
    }

    fn run_ns(&self) -> u64 {
        self.ns_at(self.slots_per_run)
    }

    fn phased(class: &Class, fence: &FenceShape, room: Room, save_ms: [u64; 2]) -> Self {
        let timetable = timetable(class, fence, room, save_ms);
        let on_air = || timetable.phases.iter().filter(|it| it.frame_len > 0);
        let slots_per_run: Slot = timetable.phases.iter().map(Phase::slots).sum();
        Timing {
            stations: class.stations,
            frame_len: on_air().map(|it| it.frame_len).fold(0, usize::max),
            lap_slots: fence.period as Slot,
            block_slots: on_air().map(|it| it.block_slots).fold(0, Slot::max),
            entry_slot: 0,
            rank_slot: 0,
            vote_slot: 0,
            deputy_slot: 0,
            slots_per_run,
            guard_slot: slots_per_run - 1,
            slot_ns: on_air().map(|it| it.slot_ns).fold(0, u64::max),
            period_ns: 0,
            turnaround_slots: class.radio.turnaround_slots,
            timetable: Some(timetable),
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
        let guard_slot = at(end) + save - block_slots;
        let slots_per_run = guard_slot + save;
        Timing {
            stations: class.stations,
            frame_len,
            lap_slots,
            block_slots,
            entry_slot,
            rank_slot: at(rank),
            deputy_slot: vote_slot + share(5),
            vote_slot,
            guard_slot,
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
        });
        (self
            .timetable
            .iter()
            .flat_map(|it| it.phases.iter().copied()))
        .chain(gossip)
    }

    /// The blocks in a run.
    pub fn blocks_per_run(&self) -> u64 {
        self.phases().map(|phase| phase.blocks).sum()
    }

    /// The block with this index.
    ///
    /// # Panics
    /// If the run has no such block.
    pub fn block(&self, index: u64) -> Block {
        self.find_block(|first, _| index - first.index)
            .expect("a block of the run")
    }

    /// The block that holds `slot`. None from the deadline on.
    pub fn block_at(&self, slot: Slot) -> Option<Block> {
        self.find_block(|first, phase| (slot - first.first_slot) / phase.block_slots)
    }

    /// The first run whose outcome is not decided by `time`.
    pub(crate) fn first_open_run(&self, time: Time) -> Run {
        match time {
            Time::At { run, slot } if slot < self.guard_slot => run,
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
    pub fn ns_at(&self, mut slot: Slot) -> u64 {
        self.phases().fold(0, |ns, phase| {
            let slots = slot.min(phase.slots());
            slot -= slots;
            ns + slots * phase.slot_ns
        })
    }

    /// The slot under way `ns` after a run's start, or [`Self::slots_per_run`] from the deadline on.
    pub fn slot_at(&self, mut ns: u64) -> Slot {
        self.phases().fold(0, |slot, phase| {
            let spent = ns.min(phase.ns());
            ns -= spent;
            slot + spent / phase.slot_ns
        })
    }

    /// The time in a run in which any station may transmit.
    pub fn air_seconds(&self) -> f64 {
        let on_air = self.phases().filter(|it| it.kind != PhaseKind::Silence);
        on_air.map(|phase| phase.ns()).sum::<u64>() as f64 / 1e9
    }

    /// The time that a rover gets for a save.
    pub fn save_ns(&self) -> u64 {
        self.ns_at(self.slots_per_run) - self.ns_at(self.guard_slot)
    }

    /// The time from a run's first slot to its deadline.
    pub fn deadline_seconds(&self) -> f64 {
        self.ns_at(self.slots_per_run) as f64 / 1e9
    }

    /// `in_phase` counts the blocks from a phase's first to the one that is sought.
    fn find_block(&self, in_phase: impl Fn(&Block, &Phase) -> u64) -> Option<Block> {
        let (mut index, mut first_slot, mut roll_call) = (0, 0, None);
        for phase in self.phases() {
            roll_call = match phase.kind {
                PhaseKind::RollCall => Some(index),
                kind => roll_call.filter(|_| kind.opens_cells()),
            };
            let first = Block {
                index,
                in_phase: 0,
                kind: phase.kind,
                first_slot,
                slots: phase.block_slots,
                frame_len: phase.frame_len,
                slot_ns: phase.slot_ns,
                pledged_at: roll_call,
            };
            let in_phase = in_phase(&first, &phase);
            if in_phase < phase.blocks {
                return Some(Block {
                    index: index + in_phase,
                    in_phase,
                    first_slot: first_slot + in_phase * phase.block_slots,
                    ..first
                });
            }
            index += phase.blocks;
            first_slot += phase.slots();
        }
        None
    }
}
