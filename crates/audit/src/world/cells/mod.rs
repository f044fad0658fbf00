//! What goes on the air in a fence's cells, without the protocol.
//!
//! The slots, covers, calls, gate, draws and seats are the stations' own. The cues are modelled: a
//! rover learns of every relay that answers a roll call, and hears every echo of a live listener.
//! Turns and echoes are left out, since no rover can change what a post hears of them.

mod lives;
mod probes;
mod run;
mod voices;

use std::sync::Arc;

use quiet_mesh_core::{Block, CellRule, CellSlot, FenceMap, PhaseKind, Slot, Timing};
use quiet_mesh_scenario::{RadioPath, Scenario};

use crate::features::{PARTS, Slots};
pub(crate) use lives::Lives;
pub(super) use probes::{prospects, shifted};
pub(crate) use run::CellRun;
pub(crate) use voices::voices_of;

/// A set of one colour's slots. The first part is the start of the entries, when most rovers
/// contend, and the others are the rest of them, the parcels and the votes.
pub(crate) type Beats = Vec<Slots>;

/// The public side of a run on cells.
pub(crate) struct Cells {
    pub map: Arc<FenceMap>,
    pub timing: Timing,
    /// Each station's index in the fence, if it has one.
    pub relays: Vec<Option<usize>>,
    /// The first slot of each roll call.
    roll_calls: Vec<Slot>,
    openings: Vec<Opening>,
    /// The length of any [`Beats`].
    pub words: usize,
    /// For each roll call and colour, the slots that follow it.
    pledges: Vec<Vec<Beats>>,
    rule: CellRule,
    /// Each rover's number in the law of contests, by station.
    numbers: Vec<usize>,
    echo_room: usize,
}

/// A block in which cells open.
struct Opening {
    block: Block,
    roll_call: usize,
    /// By colour.
    beats: Vec<Vec<Beat>>,
}

/// A slot in which one colour's rovers may speak.
#[derive(Clone, Copy)]
struct Beat {
    slot: Slot,
    kind: CellSlot,
    part: usize,
    /// Its place among the colour's slots in that part.
    number: usize,
}

impl Beat {
    fn add_to(self, beats: &mut Beats) {
        if let Some(word) = beats.get_mut(self.number / 64) {
            word.0[self.part] |= 1 << (self.number % 64);
        }
    }
}

impl Cells {
    /// With a law of contests that is sized for at most `most_rovers`.
    pub fn new(map: Arc<FenceMap>, scenario: &Scenario, most_rovers: usize) -> Self {
        let (timing, stations) = (Timing::of(&scenario.class), scenario.stations.len());
        let (rovers, mut numbers) = (scenario.rovers(), vec![0; stations]);
        for (number, &id) in rovers.iter().enumerate() {
            numbers[usize::from(id)] = number % most_rovers;
        }
        let timetable = timing.timetable.expect("cells have phases");
        let (mut roll_calls, mut openings) = (Vec::new(), Vec::new());
        let mut counts = vec![[0; PARTS]; map.colours()];
        for block in (0..timing.blocks_per_run()).map(|index| timing.block(index)) {
            if block.pledged_at == Some(block.index) {
                roll_calls.push(block.first_slot);
            }
            let Some(part) = part_of(&timing, &block) else {
                continue;
            };
            let mut beats = vec![Vec::new(); map.colours()];
            for (offset, colour, kind) in timetable.cell_slots(&block) {
                if kind != CellSlot::Echo {
                    let (slot, number) = (block.first_slot + offset as Slot, counts[colour][part]);
                    beats[colour].push(Beat {
                        slot,
                        kind,
                        part,
                        number,
                    });
                    counts[colour][part] += 1;
                }
            }
            let roll_call = roll_calls.len() - 1;
            openings.push(Opening {
                block,
                roll_call,
                beats,
            });
        }
        let mut cells = Cells {
            relays: (0..).take(stations).map(|id| map.index_of(id)).collect(),
            words: counts
                .iter()
                .flatten()
                .max()
                .map_or(0, |it| it.div_ceil(64)),
            rule: CellRule::new(timetable, rovers.len().min(most_rovers)),
            echo_room: timetable.echo_room(),
            numbers,
            pledges: Vec::new(),
            map,
            timing,
            roll_calls,
            openings,
        };
        let pledge = |roll_call| {
            let beats = |colour| cells.beats_before(Slot::MAX, roll_call, colour);
            (0..cells.map.colours()).map(beats).collect()
        };
        cells.pledges = (0..cells.roll_calls.len()).map(pledge).collect();
        cells
    }

    /// For each slot of a run in which rovers may speak, a bit in its part that is even in the first
    /// half of a poll.
    pub fn marks(&self) -> Vec<Slots> {
        let mut marks = vec![Slots::NONE; self.timing.slots_per_run as usize];
        for beat in self
            .openings
            .iter()
            .flat_map(|it| it.beats.iter().flatten())
        {
            marks[beat.slot as usize].0[beat.part] = 1 << (beat.number % 2);
        }
        marks
    }

    /// The covers of a colour that reach a post, each with its range.
    pub fn covers<'a>(
        &'a self,
        earshot: &'a [RadioPath],
        colour: usize,
    ) -> impl Iterator<Item = (&'a RadioPath, u16)> {
        earshot.iter().filter_map(move |path| {
            let range = self
                .map
                .cover(self.relays[usize::from(path.station)]?, colour);
            (range >= path.needs).then_some((path, range))
        })
    }

    /// The share of a run at which the second block of entries starts.
    pub fn early_in_entries(&self) -> f64 {
        self.share_at(self.openings[0].block.end_slot() + 1)
    }

    /// The share of a run's time that has passed at a slot.
    pub fn share_at(&self, slot: Slot) -> f64 {
        self.timing.ns_at(slot) as f64 / (1e9 * self.timing.deadline_seconds())
    }

    fn none(&self) -> Beats {
        vec![Slots::NONE; self.words]
    }

    /// A colour's slots from a roll call until `end` or the next.
    fn beats_before(&self, end: Slot, roll_call: usize, colour: usize) -> Beats {
        let openings = self.openings.iter().filter(|it| it.roll_call == roll_call);
        let beats = openings.flat_map(|it| &it.beats[colour]);
        let mut before = self.none();
        (beats.take_while(|it| it.slot < end)).for_each(|it| it.add_to(&mut before));
        before
    }
}

fn part_of(timing: &Timing, block: &Block) -> Option<usize> {
    let phase = timing.phases().find(|it| it.kind == block.kind)?;
    match block.kind {
        PhaseKind::Entries => Some(usize::from(4 * block.in_phase >= phase.blocks)),
        PhaseKind::Parcels => Some(2),
        kind => kind.opens_cells().then_some(3),
    }
}
