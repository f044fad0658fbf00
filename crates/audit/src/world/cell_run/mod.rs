//! One run in the cells that some posts could hear. Most posts lie under a cover that never fails,
//! so most runs need no cell to be played.

mod loans;
mod rover_schedulers;

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use quiet_mesh_core::fence::access::{Act, CellDraws};
use quiet_mesh_core::fence::timetable::{Block, Stage};
use quiet_mesh_core::fence::{Index, RAISES_DB, Step, range_ratio};
use quiet_mesh_core::{FULL_RANGE, Run, Slot, StationId};
use quiet_mesh_scenario::{Fault, Mesh, RadioPath};
use rand::prelude::*;

use self::loans::{Effect, Loans};
use self::rover_schedulers::Crowd;
use super::cells::{Beats, Cells, Fixed, Lives, Opening, Outset};
use crate::features::Failure;
use crate::world::{Control, Subject};

/// One station's frames, or its noise, in one half of a colour's slots.
pub(crate) struct Voice {
    pub station: StationId,
    pub half: usize,
    pub range: u16,
    pub is_frame: bool,
    /// The listener whose law it follows. A cover has none.
    pub cell: Option<Index>,
    pub beats: Beats,
}

/// Every transmission in a run's cells that matters to some posts.
pub(crate) struct CellRun<'a> {
    pub cells: &'a Cells,
    subject: &'a Subject,
    run: Run,
    outset: &'a Outset,
    lives: Lives,
    loans: Loans,
    /// What a planted flaw does to every cover's range.
    cover_share: f64,
    /// By station.
    voices: Vec<Vec<Voice>>,
}

impl<'a> CellRun<'a> {
    /// A run with these faults, in which nothing has been played.
    pub fn new(subject: &'a Subject, faults: &[Fault], run: Run) -> Self {
        let (cells, season) = subject.fenced.as_ref().expect("the mesh is on cells");
        let (design, control) = (cells.layout.fence().design, subject.conditions.control);
        let (lives, outset) = (Lives::of(cells, faults), season.outset(run));
        CellRun {
            loans: Loans::of(cells, outset, &lives),
            outset,
            lives,
            cover_share: control.map_or(1.0, |it| it.cover_share(&design)),
            voices: cells.indices.iter().map(|_| Vec::new()).collect(),
            cells,
            subject,
            run,
        }
    }

    /// Plays what the posts with these `earshots` could hear.
    pub fn play_to(&mut self, mesh: &Mesh, earshots: &[Vec<RadioPath>]) {
        // For each station, a bit for each half.
        let mut heard = vec![0_u128; self.voices.len()];
        for (earshot, half) in earshots.iter().cartesian_product(0..self.cells.halves()) {
            if !self.is_covered(earshot, half) {
                let paths = (earshot.iter())
                    .filter(|it| self.subject.powers_add() || self.may_reach(it, half));
                paths.for_each(|it| heard[usize::from(it.station)] |= 1 << half);
            }
        }
        if heard.iter().any(|&it| it != 0) {
            self.play(mesh, &|id, half| heard[usize::from(id)] >> half & 1 == 1);
        }
    }

    /// Whether a post is sure to hear nothing but covers while a half is open.
    pub fn is_covered(&self, earshot: &[RadioPath], half: usize) -> bool {
        let is_sure = |it: &RadioPath| {
            self.cover(it.station, half) >= it.needs
                && self.cell_of(it.station, half).is_none()
                && (self.loan(it.station, half))
                    .is_none_or(|loan| self.shortened(loan.least_cover) >= it.needs)
                && self.lives.never_fails(it.station)
        };
        !self.subject.powers_add() && earshot.iter().any(is_sure)
    }

    /// The voices of a half that reach a post, each with its path.
    pub fn reaching<'b>(
        &'b self,
        earshot: &'b [RadioPath],
        half: usize,
    ) -> impl Iterator<Item = (&'b Voice, &'b RadioPath)> {
        earshot.iter().flat_map(move |path| {
            let voices = self.voices[usize::from(path.station)].iter();
            let needs = if self.subject.powers_add() {
                1
            } else {
                path.needs
            };
            let reaching = voices.filter(move |it| it.half == half && it.range >= needs);
            reaching.map(move |it| (it, path))
        })
    }

    pub fn voices(&self) -> impl Iterator<Item = &Voice> {
        self.voices.iter().flatten()
    }

    pub fn is_rover(&self, voice: &Voice) -> bool {
        self.cells.index(voice.station).is_none()
    }

    /// The slots of a voice's half in which its station has power.
    pub fn on_air(&self, voice: &Voice) -> Beats {
        let (mut beats, halves) = (self.cells.no_beats(), self.cells.halves());
        for opening in &self.cells.openings {
            let slots = self.slots_on_air(voice.station, opening);
            opening.add(
                0..slots.saturating_sub(voice.half).div_ceil(halves),
                &mut beats,
            );
        }
        beats
    }

    /// The failures of fixed stations that bear on what each post hears.
    pub fn failures(&self, earshots: &[Vec<RadioPath>]) -> Vec<Failure> {
        let mut failures = Vec::new();
        for (post, earshot) in earshots.iter().enumerate() {
            let halves = 0..self.cells.halves();
            let bare = Vec::from_iter(halves.filter(|&it| !self.is_covered(earshot, it)));
            let fixed = (earshot.iter())
                .filter(|it| it.share <= 1.0 && self.cells.index(it.station).is_some());
            for path in fixed.filter(|path| bare.iter().any(|&it| self.may_reach(path, it))) {
                let silence = self.lives.silence(self.cells, path.station);
                failures.extend(silence.map(|(parts, is_sudden)| Failure {
                    post,
                    station: path.station,
                    parts,
                    is_sudden,
                }));
            }
        }
        failures
    }

    fn has(&self, control: Control) -> bool {
        self.subject.conditions.control == Some(control)
    }

    fn cover(&self, id: StationId, half: usize) -> u16 {
        let cover =
            |index: Index| self.outset.covers[usize::from(index)][half % self.cells.colours()];
        self.shortened(self.cells.index(id).map_or(0, cover))
    }

    fn shortened(&self, cover: u16) -> u16 {
        (f64::from(cover) * self.cover_share) as u16
    }

    fn cell_of(&self, id: StationId, half: usize) -> Option<Index> {
        self.cells.calls_for[usize::from(self.cells.index(id)?)][half % self.cells.colours()]
    }

    fn loan(&self, id: StationId, half: usize) -> Option<&Effect> {
        (self.loans).effect(self.cells.index(id)?, half % self.cells.colours())
    }

    fn may_reach(&self, path: &RadioPath, half: usize) -> bool {
        // A raise is rounded to a step.
        let step_db = self.cells.layout.fence().design.step_db;
        let raised = range_ratio(RAISES_DB[RAISES_DB.len() - 1] + step_db);
        self.cells.index(path.station).is_none()
            || raised * f64::from(self.cover(path.station, half)) >= f64::from(path.needs)
            || self.cell_of(path.station, half).is_some()
            || self.loan(path.station, half).is_some()
            || self.has(Control::StaleRelay) && !self.lives.never_fails(path.station)
    }

    /// Keeps the voices of each station in each half in which it `is_heard`.
    pub fn play(&mut self, mesh: &Mesh, is_heard: &dyn Fn(StationId, usize) -> bool) {
        let (cells, layout) = (self.cells, &self.cells.layout);
        let mut heard: BTreeMap<Index, Vec<usize>> = BTreeMap::new();
        let mut listeners = BTreeSet::new();
        for index in 0..layout.shape().stations as Index {
            for half in (0..cells.halves()).filter(|&it| is_heard(cells.id(index), it)) {
                heard.entry(index).or_default().push(half);
                listeners.extend(self.cell_of(cells.id(index), half));
                listeners
                    .extend((self.loan(cells.id(index), half).iter()).flat_map(|it| &it.listeners));
            }
        }
        let crowd = |&listener: &Index| self.crowd(mesh, listener, is_heard);
        let mut crowds = Vec::from_iter(listeners.iter().filter_map(crowd));
        let rolls = listeners
            .iter()
            .flat_map(|&it| &cells.rolls[usize::from(it)]);
        // One that is not played seems to be down, and would lend its halves.
        let colours = BTreeSet::from_iter(heard.values().flatten().map(|it| it % cells.colours()));
        let owners = colours.into_iter().flat_map(|it| layout.open(it));
        let played = rolls
            .chain(&listeners)
            .chain(heard.keys())
            .chain(owners)
            .copied();
        let rng = &mut self.subject.draws("cells", self.run);
        let mut fixed = Fixed::new(cells, self.outset, self.run, played, rng);
        let ghosts = self.has(Control::NoRollCall) || self.has(Control::DeadListener);
        let ghosts = ghosts.then(|| Lives::of(cells, &[]));
        let mut openings = cells.openings.iter().peekable();
        for block in cells.timetable.blocks() {
            if openings.peek().is_none() {
                break;
            }
            let lives = ghosts.as_ref().unwrap_or(&self.lives);
            match block.stage {
                Stage::RollCall
                | Stage::Verdicts
                | Stage::Raises
                | Stage::CallRequests
                | Stage::Acknowledgements => {
                    fixed.begin(block);
                    fixed.confer(block, lives, rng);
                }
                Stage::Invitations | Stage::Echoes => {
                    fixed.begin(block);
                    (crowds.iter_mut()).for_each(|it| self.invite(it, &fixed, block, lives));
                }
                _ => {}
            }
            let Some(opening) = openings.next_if(|it| it.block.index == block.index) else {
                continue;
            };
            fixed.begin(block);
            for (&index, halves) in &heard {
                let mut plan = fixed.plan(index);
                self.plant(&mut plan, index, opening, &fixed, rng);
                let (id, outset, share) = (cells.id(index), self.outset, self.cover_share);
                let range = |step, is_frame| {
                    (f64::from(outset.range(index, step)) * if is_frame { 1.0 } else { share })
                        as u16
                };
                for &half in halves {
                    let cell = fixed.scheduler(index).calls_for(half);
                    self.keep(
                        id,
                        (opening, half),
                        cell.or(self.cell_of(id, half)),
                        &plan,
                        range,
                    );
                }
            }
            let full = (self.subject.conditions.control).map_or(FULL_RANGE, Control::rover_range);
            let has_noise = match self.subject.conditions.control {
                Some(Control::NoNoise) => false,
                Some(Control::NoBlobNoise) => block.stage != Stage::Blobs,
                Some(Control::NoHailNoise) => !cells.timetable.is_hail(block),
                _ => true,
            };
            for crowd in &mut crowds {
                for (id, plan) in crowd.plans(block, &fixed.draws) {
                    let range = |(), is_frame| full * u16::from(is_frame || has_noise);
                    for half in crowd.halves() {
                        self.keep(id, (opening, half), Some(crowd.listener), &plan, range);
                    }
                }
            }
        }
    }

    /// The rovers that a listener might invite, unless no post hears any of them.
    fn crowd(
        &self,
        mesh: &Mesh,
        listener: Index,
        is_heard: &dyn Fn(StationId, usize) -> bool,
    ) -> Option<Crowd<'a>> {
        let (layout, stations) = (&self.cells.layout, &self.subject.scenario.stations);
        let may_open = |&it: &usize| {
            layout.colour(listener) == Some(it)
                || (self.loans.effect(listener, it))
                    .is_some_and(|it| it.listeners.contains(&listener))
        };
        let colours = (0..self.cells.colours()).filter(may_open);
        let mut halves = colours.flat_map(|it| layout.halves(it));
        // No invitation is meant to go as far as a rover is heard.
        let swing = range_ratio(2.0 * self.subject.conditions.swing);
        let furthest_m = mesh.range_m * swing * self.invitation_share();
        let mut paths = mesh.paths_within(self.cells.id(listener), furthest_m);
        paths.retain(|it| stations[usize::from(it.station)].is_free_rover());
        let matters = halves.any(|half| paths.iter().any(|it| is_heard(it.station, half)));
        matters.then(|| Crowd::new(self.subject, listener, paths))
    }

    fn invitation_share(&self) -> f64 {
        if self.has(Control::WideInvitation) {
            1.5
        } else {
            1.0
        }
    }

    fn invite(&self, crowd: &mut Crowd, fixed: &Fixed, block: &Block, lives: &Lives) {
        let (listener, id) = (crowd.listener, self.cells.id(crowd.listener));
        crowd.borrowed = fixed.scheduler(listener).borrowed();
        for (slot, act) in (block.first_slot..).zip(fixed.plan(listener)) {
            if let Act::Frame(step) = act {
                let range = f64::from(self.outset.range(listener, step)) * self.invitation_share();
                crowd.invite(block, |it| {
                    f64::from(it.needs) <= range && lives.passes(slot, [id, it.station])
                });
            }
        }
    }

    /// Plants the flaws that lie in a fixed station's plan.
    fn plant(
        &self,
        plan: &mut [Act<Step>],
        index: Index,
        opening: &Opening,
        fixed: &Fixed,
        rng: &mut SmallRng,
    ) {
        let Some(control) = self.subject.conditions.control else {
            return;
        };
        let (cells, block) = (self.cells, &opening.block);
        let (design, law) = (cells.layout.fence().design, cells.timetable.law(block));
        let (top, call) = (
            design.ladder().top(),
            design.ladder().short_of(design.range_m),
        );
        let call_if = |calls: bool| call.filter(|_| calls).map_or(Act::Sleep, Act::Frame);
        let is_down = |index| self.lives.on_air[usize::from(cells.id(index))] == 0;
        for (offset, act) in plan.iter_mut().enumerate() {
            let (round, half) = (offset / cells.colours(), offset % cells.halves());
            let cell = self.cell_of(cells.id(index), half);
            let cell = cell.filter(|_| !matches!(act, Act::Noise(_)));
            *act = match (control, cell) {
                (Control::StaleRelay, _) if is_down(index) => match rng.random_ratio(1, 8) {
                    true => Act::Frame(top),
                    false => Act::Sleep,
                },
                (Control::DeadListener, Some(listener)) if is_down(listener) => Act::Sleep,
                (Control::FixedBlobs, _) if block.stage != Stage::Blobs => continue,
                (Control::FixedCalls | Control::FixedBlobs, Some(listener)) => {
                    call_if(listener == index && round % 2 == 0)
                }
                (Control::SharedLevel, Some(listener)) => {
                    let slot = block.first_slot + offset as Slot;
                    let round = fixed.draws.round(&law, slot, 0, 0);
                    call_if(listener == index && round.is_some_and(|it| it.calls(0)))
                }
                _ => continue,
            };
        }
    }

    /// How many of a block's slots pass before a station's radio is silent.
    fn slots_on_air(&self, id: StationId, Opening { block, .. }: &Opening) -> usize {
        match self.lives.on_air[usize::from(id)] {
            0 if self.has(Control::StaleRelay) && self.cells.index(id).is_some() => block.slots,
            end => end
                .saturating_sub(block.first_slot)
                .min(block.slots as Slot) as usize,
        }
    }

    /// Adds one half's slots of a plan to a station's voices. `range` is that of a frame or of noise.
    fn keep<Power: Copy>(
        &mut self,
        station: StationId,
        (opening, half): (&Opening, usize),
        cell: Option<Index>,
        plan: &[Act<Power>],
        range: impl Fn(Power, bool) -> u16,
    ) {
        let cells = self.cells;
        let acts = plan[..self.slots_on_air(station, opening)].iter();
        let voices = &mut self.voices[usize::from(station)];
        for (round, &act) in acts.skip(half).step_by(cells.halves()).enumerate() {
            let (Act::Frame(power) | Act::Noise(power)) = act else {
                continue;
            };
            let is_frame = matches!(act, Act::Frame(_));
            let range = range(power, is_frame);
            let is_same = |it: &Voice| (it.half, it.range, it.is_frame) == (half, range, is_frame);
            let voice = match voices.iter().rposition(is_same) {
                Some(found) => &mut voices[found],
                None => voices.push_mut(Voice {
                    station,
                    half,
                    range,
                    is_frame,
                    cell: cell.filter(|_| is_frame || cells.index(station).is_none()),
                    beats: cells.no_beats(),
                }),
            };
            opening.add(round..round + 1, &mut voice.beats);
        }
    }
}
