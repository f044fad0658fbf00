//! The rovers of one cell.
//!
//! Who speaks in a slot is the core's [`RoverScheduler`]. Reservations are modelled, so that rovers speak as much as
//! real ones ever may: each seeks one in every cell that invites it, and the first has a
//! blob.

use itertools::Itertools;
use quiet_mesh_core::fence::Index;
use quiet_mesh_core::fence::access::{Act, Borrowed, CellDraws, RoverScheduler, Turns};
use quiet_mesh_core::fence::timetable::{Block, Stage};
use quiet_mesh_core::{Role, StationId};
use quiet_mesh_scenario::RadioPath;

use crate::world::cells::Cells;
use crate::world::{Control, Subject};

/// The numbers that rovers share under [`Control::FewLevels`].
const FEW_NUMBERS: u16 = 4;

pub(super) struct Crowd<'a> {
    cells: &'a Cells,
    pub listener: Index,
    colour: usize,
    pub borrowed: Borrowed<()>,
    /// The listener whose draws they follow.
    drawn_for: Index,
    /// Each with its path from the listener.
    rover_schedulers: Vec<(RadioPath, RoverScheduler)>,
    /// Those that the listener has heard, in order. So many of them know their reservations.
    heard: Vec<StationId>,
    admitted: usize,
}

impl<'a> Crowd<'a> {
    /// The rovers at the ends of these `paths` from a `listener`.
    pub fn new(subject: &'a Subject, listener: Index, paths: Vec<RadioPath>) -> Self {
        let (cells, control) = (subject.cells(), subject.conditions.control);
        let rover_scheduler = |path: RadioPath| {
            // Stations number the rovers that are on the roster, so a retired id takes no number.
            let before = subject.scenario.stations[..usize::from(path.station)].iter();
            let mut number = before.filter(|it| it.role == Role::Rover).count() as u16;
            if control == Some(Control::FewLevels) {
                number %= FEW_NUMBERS;
            }
            (
                path,
                RoverScheduler::new(number, path.station.into(), cells.colours()),
            )
        };
        Crowd {
            cells,
            listener,
            colour: cells.layout.colour(listener).expect("it listens"),
            borrowed: Borrowed::default(),
            drawn_for: listener * Index::from(control != Some(Control::SharedLevel)),
            rover_schedulers: paths.into_iter().map(rover_scheduler).collect(),
            heard: Vec::new(),
            admitted: 0,
        }
    }

    /// Takes an invitation or an echo, which `reaches` some of them.
    pub fn invite(&mut self, block: &Block, reaches: impl Fn(&RadioPath) -> bool) {
        self.admitted = self.heard.len().min(self.cells.timetable.reservations());
        for (_, rover_scheduler) in self.rover_schedulers.iter_mut().filter(|it| reaches(&it.0)) {
            rover_scheduler.invite(block, (self.colour, self.borrowed), self.drawn_for, 0);
        }
    }

    pub fn halves(&self) -> impl Iterator<Item = usize> {
        let borrowed = self.borrowed.iter().flatten().map(|it| it.0.into());
        (self.cells.layout.halves(self.colour).into_iter()).chain(borrowed)
    }

    /// The plans of those that take part in a block.
    pub fn plans(
        &mut self,
        block: &Block,
        draws: &dyn CellDraws,
    ) -> Vec<(StationId, Vec<Act<()>>)> {
        let is_hail = self.cells.timetable.is_hail(block);
        let plan = |(path, rover_scheduler): &(RadioPath, RoverScheduler)| {
            let reservation = self.heard[..self.admitted]
                .iter()
                .position(|&it| it == path.station);
            let turns = match (block.stage, reservation) {
                // The first has an announcement too.
                (Stage::Contest, Some(0)) if is_hail => Turns::Granted,
                (Stage::Contest, _) if is_hail => return None,
                (Stage::Contest, None) => Turns::Contending,
                (Stage::Blobs, Some(reservation)) if self.cells.timetable.load().shares_blobs => {
                    Turns::Shared { reservation }
                }
                (Stage::Blobs, Some(0)) => Turns::Granted,
                _ => return None,
            };
            let plan =
                rover_scheduler.plan(&self.cells.timetable, block, draws, |_, _| Some(turns));
            Some((path.station, plan))
        };
        let plans = Vec::from_iter(self.rover_schedulers.iter().filter_map(plan));
        let offsets = |half| (half..block.slots).step_by(self.cells.halves());
        for offset in self.halves().flat_map(offsets).sorted() {
            let mut speakers = plans.iter().filter(|it| it.1[offset] == Act::Frame(()));
            if let (Some((id, _)), None) = (speakers.next(), speakers.next())
                && !self.heard.contains(id)
            {
                self.heard.push(*id);
            }
        }
        plans
    }
}
