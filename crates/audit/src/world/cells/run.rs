//! One run in the cells: who is up, whom the gate lets speak, and in which slots.

use std::borrow::Cow;
use std::iter::repeat_with;

use quiet_mesh_core::{
    CellSlot, Cues, Gate, PhaseKind, Place, QUIET_SEATS, Role, Run, Slot, StationId,
};
use quiet_mesh_scenario::{Fault, FaultKind};
use rand::prelude::*;

use super::{Beats, Cells, Opening};
use crate::features::{ALL_PARTS, Slots};
use crate::world::{Control, Subject, Trial, a_step_lower};

/// One station's frames in one cell, from one roll call until the next.
pub(crate) struct Voice {
    pub station: usize,
    pub listener: usize,
    pub colour: usize,
    pub roll_call: usize,
    pub range: u16,
    pub beats: Beats,
}

/// Every transmission in a run's cells.
pub(crate) struct CellRun<'a> {
    pub cells: &'a Cells,
    /// In order of station.
    voices: Vec<Voice>,
    /// Where each station's voices start, and where the last one's end.
    starts: Vec<usize>,
    lives: Lives,
}

/// For each roll call and station, how long it lasts. It is 0 if it misses the roll call.
pub(crate) struct Lives {
    /// The first slot in which its process is not running.
    running: Vec<Vec<Slot>>,
    /// The first in which its radio is silent.
    on_air: Vec<Vec<Slot>>,
}

/// One cell, from one roll call until the next.
struct Cell {
    /// The listener's comes first.
    voices: Vec<Voice>,
    /// The rovers that were echoed, in order.
    seats: Vec<usize>,
}

impl Lives {
    /// Unless they are `sudden`, faults start and end with a block, and a relay's radio plays out
    /// what it answered a roll call for.
    pub fn of(cells: &Cells, faults: &[Fault], sudden: bool) -> Self {
        let timing = &cells.timing;
        let slot = |share: f64| {
            let slot = timing.slot_at((share * timing.deadline_seconds() * 1e9) as u64);
            let block = timing.block_at(slot).filter(|_| !sudden);
            block.map_or(slot, |it| it.first_slot)
        };
        let mut running = vec![vec![Slot::MAX; cells.relays.len()]; cells.roll_calls.len()];
        for fault in faults.iter().filter(|it| it.kind != FaultKind::Cut) {
            let (from, until) = (slot(fault.at), fault.until.map_or(Slot::MAX, slot));
            for (running, &start) in running.iter_mut().zip(&cells.roll_calls) {
                for id in fault.stations.iter().map(|&id| usize::from(id)) {
                    // A rover that has restarted has lost its seat.
                    let since = cells.relays[id].map_or(cells.roll_calls[0], |_| start);
                    if until > since {
                        running[id] = running[id].min(if from <= start { 0 } else { from });
                    }
                }
            }
        }
        let mut on_air = running.clone();
        for (end, relay) in (on_air.iter_mut()).flat_map(|it| it.iter_mut().zip(&cells.relays)) {
            if relay.is_some() && !sudden && *end > 0 {
                *end = Slot::MAX;
            }
        }
        Lives { running, on_air }
    }

    /// A bit for each part throughout which a station is silent, if it is ever silent in a cell,
    /// and whether it falls silent after answering a roll call.
    pub fn silence(&self, cells: &Cells, station: usize) -> Option<(u8, bool)> {
        if self.on_air.iter().all(|it| it[station] == Slot::MAX) {
            return None;
        }
        let (mut heard, mut is_cut_short, mut is_sudden) = (0, false, false);
        for opening in &cells.openings {
            let end = self.on_air[opening.roll_call][station];
            is_cut_short |= end < opening.block.end_slot();
            is_sudden |= (1..opening.block.end_slot()).contains(&end);
            let first = opening.beats[0].first().filter(|it| it.slot < end);
            heard |= first.map_or(0, |it| 1 << it.part);
        }
        is_cut_short.then_some((!heard & ALL_PARTS, is_sudden))
    }
}

impl<'a> CellRun<'a> {
    pub fn play(cells: &'a Cells, subject: &Subject, trial: &Trial, run: Run) -> Self {
        let lives = Lives::of(cells, &trial.faults, subject.conditions.sudden);
        let rng = &mut subject.draws("cells", run);
        let is_free = |&id: &usize| subject.scenario.stations[id].role == Role::Rover;
        let free = (0..cells.relays.len()).filter(|&id| cells.relays[id].is_none());
        let visits: Vec<Visit> = (free.filter(is_free))
            .flat_map(|id| visits(cells, trial, id, run))
            .collect();
        let mut seats = vec![Vec::new(); cells.map.fence().relays.len()];
        let mut is_content = vec![false; cells.relays.len()];
        let mut voices = Vec::new();
        for roll_call in 0..cells.roll_calls.len() {
            let mut all = open(cells, subject, &lives, &visits, roll_call, seats);
            for opening in cells.openings.iter().filter(|it| it.roll_call == roll_call) {
                let is_shared = subject.conditions.control == Some(Control::SharedLevel);
                let shared_levels = is_shared.then(|| rng.random());
                for cell in all.iter_mut().filter(|it| !it.voices.is_empty()) {
                    cell.play(cells, opening, &lives, &is_content, shared_levels, rng);
                }
                is_content = content(&all, cells.relays.len());
            }
            voices.extend(all.iter_mut().flat_map(|it| it.voices.drain(..)));
            seats = all.into_iter().map(|it| it.seats).collect();
        }
        voices.sort_by_key(|it| it.station);
        let start = |id| voices.partition_point(|it| it.station < id);
        CellRun {
            starts: (0..=cells.relays.len()).map(start).collect(),
            cells,
            voices,
            lives,
        }
    }

    pub fn voices(&self, station: StationId) -> &[Voice] {
        let station = usize::from(station);
        &self.voices[self.starts[station]..self.starts[station + 1]]
    }

    /// The range of a station's cover in a colour, or 0.
    pub fn cover(&self, station: StationId, colour: usize) -> u16 {
        let relay = self.cells.relays[usize::from(station)];
        relay.map_or(0, |relay| self.cells.map.cover(relay, colour))
    }

    /// Whether a station is on the air from start to end.
    pub fn never_fails(&self, station: StationId) -> bool {
        (self.lives.on_air.iter()).all(|it| it[usize::from(station)] == Slot::MAX)
    }

    /// A colour's slots in which a station is on the air, after each roll call.
    pub fn on_air(
        &self,
        station: StationId,
        colour: usize,
    ) -> impl Iterator<Item = Cow<'_, [Slots]>> {
        let ends = self.lives.on_air.iter().enumerate();
        ends.map(move |(roll_call, ends)| match ends[usize::from(station)] {
            Slot::MAX => Cow::from(&self.cells.pledges[roll_call][colour]),
            end => self.cells.beats_before(end, roll_call, colour).into(),
        })
    }

    /// The rovers that may speak to each listener after the first roll call.
    pub(super) fn crowds(&self) -> Vec<usize> {
        let mut crowds = vec![0; self.cells.map.fence().relays.len()];
        let rovers = (self.voices.iter()).filter(|it| self.cells.relays[it.station].is_none());
        (rovers.filter(|it| it.roll_call == 0)).for_each(|it| crowds[it.listener] += 1);
        crowds
    }
}

/// A rover, and a listener that it might speak to.
struct Visit {
    rover: usize,
    fix: Place,
    listener: usize,
}

fn visits(cells: &Cells, trial: &Trial, rover: usize, run: Run) -> impl Iterator<Item = Visit> {
    let map = &cells.map;
    let (place, fix) = (
        trial.mesh.stations[rover],
        trial.mesh.fix(rover as StationId, run),
    );
    let is_contradicted = || {
        let mut cues = Cues {
            heard: map.within_reach(place),
            ..Cues::default()
        };
        (cues.heard).retain(|&it| map.place(it).distance(place) <= map.fence().relay_range_m);
        cues.gate(map, Some(fix)) == Gate::Contradicted
    };
    let listeners = match fix.distance(place) > map.fence().fix_error_m && is_contradicted() {
        true => Vec::new(),
        false => map.listeners_for(fix),
    };
    listeners.into_iter().map(move |listener| Visit {
        rover,
        fix,
        listener,
    })
}

/// Whether each station has all the seats that it seeks.
fn content(all: &[Cell], stations: usize) -> Vec<bool> {
    let mut lacking = vec![2; stations];
    for cell in all.iter().filter(|it| it.seats.len() > QUIET_SEATS) {
        cell.voices
            .iter()
            .skip(1)
            .for_each(|it| lacking[it.station] = 1);
    }
    (all.iter().flat_map(|it| &it.seats)).for_each(|&id| lacking[id] -= 1);
    lacking.into_iter().map(|it: i32| it <= 0).collect()
}

/// Each relay's cell after a roll call, with the rovers that the gate lets in.
fn open(
    cells: &Cells,
    subject: &Subject,
    lives: &Lives,
    visits: &[Visit],
    roll_call: usize,
    seats: Vec<Vec<usize>>,
) -> Vec<Cell> {
    let (map, control) = (&cells.map, subject.conditions.control);
    let station = |relay: usize| usize::from(map.fence().relays[relay].id);
    let voice = |station, listener, range| {
        Some(Voice {
            station,
            listener,
            colour: map.colour(listener)?,
            roll_call,
            range,
            beats: cells.none(),
        })
    };
    let cell = |(relay, seats)| Cell {
        voices: Vec::from_iter(voice(station(relay), relay, map.call(relay))),
        seats,
    };
    let mut all: Vec<Cell> = seats.into_iter().enumerate().map(cell).collect();
    let running = &lives.running[roll_call];
    let answered: Vec<bool> = (0..all.len()).map(|it| running[station(it)] > 0).collect();
    for &Visit {
        rover,
        fix,
        listener,
    } in visits
    {
        if running[rover] == 0 || (roll_call > 0 && !all[listener].seats.contains(&rover)) {
            continue;
        }
        let is_up = |relay: usize| match control {
            Some(Control::NoRollCall) if relay != listener => true,
            Some(Control::DeadListener) if relay == listener => true,
            _ => answered[relay],
        };
        let Some(mut range) = map.speaking_range(listener, fix, is_up) else {
            continue;
        };
        if control == Some(Control::TooQuiet) {
            range = a_step_lower(range, map.fence().power_step_db);
        }
        all[listener].voices.extend(voice(rover, listener, range));
    }
    all
}

impl Cell {
    /// Plays a block. `shared_levels` is a seed for levels that all cells have.
    fn play(
        &mut self,
        cells: &Cells,
        opening: &Opening,
        lives: &Lives,
        is_content: &[bool],
        shared_levels: Option<u64>,
        rng: &mut SmallRng,
    ) {
        let (listener, colour) = (self.voices[0].station, self.voices[0].colour);
        let on_air = &lives.on_air[opening.roll_call];
        let echoes = lives.running[opening.roll_call][listener] >= opening.block.end_slot();
        let seed = shared_levels.map_or_else(|| rng.random(), |it: u64| it ^ colour as u64);
        let mut levels = SmallRng::seed_from_u64(seed);
        let is_voting = opening.block.kind == PhaseKind::Votes;
        let takes_part = |it: &&mut Voice| {
            is_voting || !(is_content[it.station] || self.seats.contains(&it.station))
        };
        let mut voices: Vec<&mut Voice> = self.voices.iter_mut().filter(takes_part).collect();
        let (mut listener_half, mut speakers) = (0, Vec::new());
        for &beat in &opening.beats[colour] {
            match beat.kind {
                CellSlot::Contest { .. } => {
                    let timetable = cells.timing.timetable.as_ref().expect("cells have phases");
                    let (_, ceiling) = timetable.contests(&opening.block).expect("entries");
                    let mut draws = repeat_with(|| cells.law.draw(ceiling, levels.random()));
                    let contest = draws.find_map(|it| it).expect("draws never end");
                    speakers.extend(contest.listener_speaks().then_some(0));
                    speakers.extend((1..voices.len()).filter(|&at| {
                        contest.rover_speaks(voices[at].station % cells.rovers, rng.random())
                    }));
                }
                CellSlot::Poll { pair, half } => {
                    if half == 0 {
                        listener_half = rng.next_u32() % 2;
                    }
                    speakers.extend((half == listener_half).then_some(0));
                    let rover = self.seats.get(pair).filter(|_| is_voting);
                    speakers.extend(
                        rover.and_then(|&id| voices.iter().position(|it| it.station == id)),
                    );
                }
                CellSlot::Echo => {}
            }
            speakers.retain(|&at| beat.slot < on_air[voices[at].station]);
            if let [only] = speakers[..]
                && only > 0
                && echoes
                && !self.seats.contains(&voices[only].station)
            {
                self.seats.push(voices[only].station);
            }
            (speakers.drain(..)).for_each(|at| beat.add_to(&mut voices[at].beats));
        }
    }
}
