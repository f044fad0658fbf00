//! The rovers of one cell.
//!
//! Who speaks in a slot is the core's [`Guest`]. Seats are modelled, so that rovers speak as much as
//! real ones ever may: each seeks one in every cell that invites it, each votes, and the first has a
//! parcel.

use quiet_mesh_core::StationId;
use quiet_mesh_core::cells::{Act, Block, CellDraws, Guest, Stage, Turns};
use quiet_mesh_core::fence::Index;
use quiet_mesh_scenario::RadioPath;

use super::Cells;
use crate::world::{Control, Subject};

/// The numbers that rovers share under [`Control::FewLevels`].
const FEW_NUMBERS: u16 = 4;

pub(super) struct Crowd<'a> {
    cells: &'a Cells,
    pub listener: Index,
    pub colour: usize,
    /// The listener whose draws they follow.
    drawn_for: Index,
    /// Each with its path from the listener.
    guests: Vec<(RadioPath, Guest)>,
    /// Those that the listener has heard, in order. So many of them know their seats.
    heard: Vec<StationId>,
    seated: usize,
}

impl<'a> Crowd<'a> {
    /// The rovers at the ends of these `paths` from a `listener`.
    pub fn new(subject: &'a Subject, listener: Index, paths: Vec<RadioPath>) -> Self {
        let (cells, control) = (subject.cells(), subject.conditions.control);
        let guest = |path: RadioPath| {
            let before = cells.indices[..usize::from(path.station)].iter();
            let mut number = before.filter(|it| it.is_none()).count() as u16;
            if control == Some(Control::FewLevels) {
                number %= FEW_NUMBERS;
            }
            (
                path,
                Guest::new(number, path.station.into(), cells.colours()),
            )
        };
        Crowd {
            cells,
            listener,
            colour: cells.layout.colour(listener).expect("it listens"),
            drawn_for: listener * Index::from(control != Some(Control::SharedLevel)),
            guests: paths.into_iter().map(guest).collect(),
            heard: Vec::new(),
            seated: 0,
        }
    }

    /// Takes an invitation or an echo, which `reaches` some of them.
    pub fn invite(&mut self, block: &Block, reaches: impl Fn(&RadioPath) -> bool) {
        self.seated = self.heard.len().min(self.cells.timetable.seats());
        for (_, guest) in self.guests.iter_mut().filter(|it| reaches(&it.0)) {
            guest.invite(block, self.colour, self.drawn_for, 0);
        }
    }

    /// The plans of those that take part in a block.
    pub fn plans(
        &mut self,
        block: &Block,
        draws: &dyn CellDraws,
    ) -> Vec<(StationId, Vec<Act<()>>)> {
        let plan = |(path, guest): &(RadioPath, Guest)| {
            let seats = self.seated;
            let seat = self.heard[..seats]
                .iter()
                .position(|&it| it == path.station);
            let turns = match (block.stage, seat) {
                (Stage::Contest, None) => Turns::Contending,
                (Stage::Poll, Some(seat)) => Turns::Seated { seat, seats },
                (Stage::Parcels, Some(seat)) if self.cells.timetable.load().shares_parcels => {
                    Turns::Shared { seat }
                }
                (Stage::Parcels, Some(0)) => Turns::Granted,
                _ => return None,
            };
            let plan = guest.plan(&self.cells.timetable, block, draws, |_, _| Some(turns));
            Some((path.station, plan))
        };
        let plans = Vec::from_iter(self.guests.iter().filter_map(plan));
        for offset in (self.colour..block.slots).step_by(self.cells.colours()) {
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
