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

use itertools::iproduct;
use quiet_mesh_core::{
    Block, CellRule, CellSlot, FenceMap, PhaseKind, Slot, StationId, Timetable, Timing,
};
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
    /// Each station's index in the fence, if it has one. A spare has that of its relay.
    pub relays: Vec<Option<usize>>,
    pledges: Vec<Pledge>,
    /// The length of any [`Beats`].
    pub words: usize,
    rule: CellRule,
    /// Each rover's number in the law of contests, by station.
    numbers: Vec<usize>,
    timetable: Timetable,
}

/// A roll call, and the blocks of cells that follow it.
struct Pledge {
    first_slot: Slot,
    /// Each with its slots by colour.
    openings: Vec<(Block, Vec<Vec<Beat>>)>,
    /// By colour, the set of all those slots.
    whole: Vec<Beats>,
}

impl Pledge {
    fn beats(&self, colour: usize) -> impl Iterator<Item = Beat> {
        (self.openings.iter()).flat_map(move |it| it.1[colour].iter().copied())
    }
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
        let roles = scenario.roles();
        let numbers = Vec::from_iter(CellRule::numbers(&roles).map(|it| it % most_rovers));
        let timetable = timing.timetable.expect("cells have phases");
        let (mut pledges, mut counts) = (Vec::new(), vec![[0; PARTS]; map.colours()]);
        for block in (0..timing.blocks_per_run()).map(|index| timing.block(index)) {
            pledges.extend((block.pledged_at == Some(block.index)).then(|| Pledge {
                first_slot: block.first_slot,
                openings: Vec::new(),
                whole: Vec::new(),
            }));
            let Some((pledge, part)) = pledges.last_mut().zip(part_of(&timing, &block)) else {
                continue;
            };
            let mut beats = vec![Vec::new(); map.colours()];
            let slots = timetable.cell_slots(&block);
            for (offset, colour, kind) in slots.filter(|it| it.2 != CellSlot::Echo) {
                let (slot, number) = (block.first_slot + offset as Slot, counts[colour][part]);
                beats[colour].push(Beat {
                    slot,
                    kind,
                    part,
                    number,
                });
                counts[colour][part] += 1;
            }
            pledge.openings.push((block, beats));
        }
        let words = counts.concat().into_iter().fold(0, usize::max).div_ceil(64);
        for pledge in &mut pledges {
            let whole = |colour| set_of(words, pledge.beats(colour));
            pledge.whole = (0..map.colours()).map(whole).collect();
        }
        let relay = |id| {
            map.index_of(id)
                .or(map.spares().work_of(id).map(|it| it.relay))
        };
        Cells {
            relays: (0..).take(stations).map(relay).collect(),
            rule: CellRule::new(timetable, scenario.class.rovers().min(most_rovers)),
            timetable,
            numbers,
            words,
            pledges,
            map,
            timing,
        }
    }

    /// For each slot of a run in which rovers may speak, a bit in its part that is even in the first
    /// half of a poll.
    pub fn marks(&self) -> Vec<Slots> {
        let mut marks = vec![Slots::NONE; self.timing.slots_per_run as usize];
        let all = iproduct!(&self.pledges, 0..self.map.colours());
        for beat in all.flat_map(|(pledge, colour)| pledge.beats(colour)) {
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
            let relay = self.relays[usize::from(path.station)]?;
            let range = self.map.cover(relay, colour);
            (range >= path.needs).then_some((path, range))
        })
    }

    /// The number of a station among those at its relay's place.
    fn nth(&self, station: usize) -> usize {
        (self.map.spares().work_of(station as StationId)).map_or(0, |it| it.nth)
    }

    /// The stations at a relay's place, with that relay first.
    fn mast(&self, relay: usize) -> impl Iterator<Item = usize> {
        let (id, spares) = (
            self.map.fence().relays[relay].id,
            self.map.spares().of(relay),
        );
        [id].into_iter()
            .chain(spares.iter().copied())
            .map(usize::from)
    }

    /// Where the first phase of this kind starts.
    pub fn first_slot(&self, kind: PhaseKind) -> Slot {
        let before = self.timing.phases().take_while(|it| it.kind != kind);
        before.map(|it| it.slots()).sum()
    }

    /// The share of a run at which the second block of entries starts.
    pub fn early_in_entries(&self) -> f64 {
        self.share_at(self.pledges[0].openings[0].0.end_slot() + 1)
    }

    /// The share of a run's time that has passed at a slot.
    pub fn share_at(&self, slot: Slot) -> f64 {
        self.timing.ns_at(slot) as f64 / (1e9 * self.timing.deadline_seconds())
    }
}

fn set_of(words: usize, beats: impl IntoIterator<Item = Beat>) -> Beats {
    let mut set = vec![Slots::NONE; words];
    beats.into_iter().for_each(|it| it.add_to(&mut set));
    set
}

fn part_of(timing: &Timing, block: &Block) -> Option<usize> {
    let phase = timing.phases().find(|it| it.kind == block.kind)?;
    match block.kind {
        PhaseKind::Entries => Some(usize::from(4 * block.in_phase >= phase.blocks)),
        PhaseKind::Parcels => Some(2),
        kind => kind.opens_cells().then_some(3),
    }
}
