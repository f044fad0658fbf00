//! The cells of a fence: who opens, covers and may speak in each, and how far.

use alloc::boxed::Box;
use alloc::vec::Vec;

use once_cell::race::OnceBox;

use super::cell::{Cell, Guards};
use super::colours::colours;
use super::grid::Grid;
use super::ladder::{Ladder, Rung};
use super::{Fence, FenceError, MAX_LINKS, Spares};
use crate::Place;
use crate::basics::vector::{Disc, Vector};

/// How far a listener's call reaches, in rovers' ranges.
const CALL: f64 = 0.45;

/// A relay guards a cell if it could cover ground this near the listener, in rovers' ranges.
const GUARDED: f64 = 0.76;

/// The cells of a [`Fence`], which need not be in one piece.
///
/// A relay is named by its index in [`Fence::relays`]. A range is in parts of
/// [`FULL_RANGE`](crate::FULL_RANGE) of its sender's full range, and lies on a step of power.
pub struct FenceCells {
    fence: Fence,
    spares: Spares,
    pub(super) grid: Grid,
    colour_count: usize,
    near: Vec<Vec<usize>>,
    listeners: Vec<Option<Listener>>,
    /// Each relay's cover, by colour.
    covers: Vec<Vec<Option<Rung>>>,
    call: Rung,
    rover_ladder: Ladder,
}

struct Listener {
    colour: usize,
    echo: Rung,
    guards: Vec<usize>,
    /// Worked out at first use, since a rover needs only the few that it drives past.
    cell: OnceBox<Cell>,
}

impl FenceCells {
    /// Colours the cells, and sets every cover.
    pub fn new(mut fence: Fence) -> Result<FenceCells, FenceError> {
        fence.validate()?;
        let spares = Spares::take_from(&mut fence);
        let relays = 0..fence.relays.len();
        let grid = Grid::of(&fence);
        let is_crowded = |&at: &usize| grid.around(at, fence.relay_range_m).len() > MAX_LINKS;
        if let Some(at) = relays.clone().find(is_crowded) {
            return Err(FenceError::Crowded(fence.relays[at].id));
        }
        let ladder = Ladder::new(&fence, fence.relay_range_m);
        let rung_under = |reach_m| ladder.short_of(reach_m).unwrap_or(ladder.lowest());
        let call = rung_under(CALL * fence.range_m);
        let colours = colours(&fence, &grid, call.at_most_m + fence.survey_error_m);
        let colour_count = colours.iter().flatten().max().map_or(0, |last| last + 1);

        let guard_m = fence.relay_range_m + GUARDED * fence.range_m;
        let near_m = fence.relay_range_m + fence.range_m + guard_m;
        let near: Vec<_> = grid
            .places
            .iter()
            .map(|&it| grid.within(it, near_m))
            .collect();
        let to_open = |at: usize, colour: usize| {
            let open = near[at]
                .iter()
                .filter(|&&it| it != at && colours[it] == Some(colour));
            open.map(|&it| grid.distance_m(at, it))
                .fold(near_m, f64::min)
        };
        let slack_m = 2.0 * fence.survey_error_m;
        let cover = |at: usize, colour: usize| {
            let apart_m = to_open(at, colour);
            let is_guard = apart_m <= guard_m && colours[at] != Some(colour);
            ladder.short_of(apart_m - slack_m).filter(|_| is_guard)
        };
        let covers: Vec<Vec<_>> = (relays.clone())
            .map(|at| (0..colour_count).map(|colour| cover(at, colour)).collect())
            .collect();
        let listener = |at: usize, colour: usize| {
            let mut guards = near[at].clone();
            guards.retain(|&it| covers[it][colour].is_some() && grid.distance_m(at, it) <= guard_m);
            guards.sort_by(|&a, &b| grid.distance_m(at, a).total_cmp(&grid.distance_m(at, b)));
            guards.truncate(Guards::BITS as usize);
            Listener {
                colour,
                echo: rung_under((to_open(at, colour) - slack_m) / 2.0),
                guards,
                cell: OnceBox::new(),
            }
        };
        let listeners = relays.map(|at| Some(listener(at, colours[at]?))).collect();
        Ok(FenceCells {
            call,
            rover_ladder: Ladder::new(&fence, fence.range_m),
            fence,
            spares,
            grid,
            colour_count,
            near,
            listeners,
            covers,
        })
    }

    /// The fence that was mapped, less its spares.
    pub fn fence(&self) -> &Fence {
        &self.fence
    }

    /// Its spares. The gate never counts on one.
    pub fn spares(&self) -> &Spares {
        &self.spares
    }

    /// Where `relay` stands, as surveyed.
    pub fn place(&self, relay: usize) -> Place {
        self.fence.relays[relay].place
    }

    /// The number of colours.
    pub fn colours(&self) -> usize {
        self.colour_count
    }

    /// The listeners and guards of all cells that a rover which hears `relay` could use, with
    /// `relay` itself, ascending.
    pub fn near(&self, relay: usize) -> &[usize] {
        &self.near[relay]
    }

    /// The colour of its cell, if it listens.
    pub fn colour(&self, relay: usize) -> Option<usize> {
        self.listeners[relay].as_ref().map(|it| it.colour)
    }

    /// The relays whose covers a rover counts on in this cell, from the nearest.
    pub fn guards(&self, listener: usize) -> &[usize] {
        self.listeners[listener]
            .as_ref()
            .map_or(&[], |it| &it.guards)
    }

    /// How far it covers while `colour` is open: just short of the nearest open listener. 0 is
    /// no cover.
    pub fn cover(&self, relay: usize, colour: usize) -> u16 {
        self.covers[relay][colour].map_or(0, |it| it.code)
    }

    /// How far it speaks in its open cell, or 0 if it has none.
    pub fn call(&self, listener: usize) -> u16 {
        self.colour(listener).map_or(0, |_| self.call.code)
    }

    /// How far it echoes: to every rover that may speak to it, and to none that may speak in
    /// another cell of its colour.
    pub fn echo(&self, listener: usize) -> u16 {
        self.listeners[listener]
            .as_ref()
            .map_or(0, |it| it.echo.code)
    }

    /// The relays that a rover with this fix may hear, ascending. To hear another disproves the fix.
    pub fn within_reach(&self, fix: Place) -> Vec<usize> {
        // A thousandth more, so that rounding raises no alarm.
        let reach_m = 1.001 * self.fence.relay_range_m + self.errors_m();
        self.grid.within(fix.into(), reach_m)
    }

    /// The listeners that a rover with this fix might speak to, ascending. No two share a colour.
    pub fn listeners_for(&self, fix: Place) -> Vec<usize> {
        let mut found = self.grid.within(fix.into(), self.fence.range_m);
        found.retain(|&it| self.echoing_to(it, fix.into(), 0.0).is_some());
        found
    }

    /// The range at which a rover with this fix may speak to `listener`, given the relays that it
    /// knows to be up. To know of fewer is always safe.
    pub fn speaking_range(
        &self,
        listener: usize,
        fix: Place,
        is_up: impl Fn(usize) -> bool,
    ) -> Option<u16> {
        Some(self.speaking_rung(listener, fix, 0.0, is_up)?.code)
    }

    /// Whether [`Self::speaking_range`] surely allows every fix within `radius_m` of `centre`.
    pub fn serves(
        &self,
        listener: usize,
        centre: Place,
        radius_m: f64,
        is_up: impl Fn(usize) -> bool,
    ) -> bool {
        self.speaking_rung(listener, centre, radius_m, is_up)
            .is_some()
    }

    fn speaking_rung(
        &self,
        index: usize,
        fix: Place,
        radius_m: f64,
        is_up: impl Fn(usize) -> bool,
    ) -> Option<Rung> {
        let listener = (self.echoing_to(index, fix.into(), radius_m)).filter(|_| is_up(index))?;
        let guards = listener.guards.iter().rev();
        let up = guards.fold(0, |set, &it| set << 1 | Guards::from(is_up(it)));
        let cell = listener
            .cell
            .get_or_init(|| Box::new(self.cell(index, listener)));
        let offset = Vector::from(fix) - self.grid.places[index];
        cell.speaking_rung(
            up,
            offset,
            self.fence.fix_error_m + radius_m,
            &self.rover_ladder,
        )
    }

    /// The listener, if its echo surely reaches every fix within `radius_m` of this one.
    fn echoing_to(&self, index: usize, fix: Vector, radius_m: f64) -> Option<&Listener> {
        let apart_m = (fix - self.grid.places[index]).length() + self.errors_m() + radius_m;
        self.listeners[index]
            .as_ref()
            .filter(|it| apart_m <= it.echo.surely_m)
    }

    fn cell(&self, index: usize, listener: &Listener) -> Cell {
        let error_m = self.fence.survey_error_m;
        let cover = |&guard: &usize| Disc {
            centre: self.grid.places[guard] - self.grid.places[index],
            radius_m: self.covers[guard][listener.colour]
                .map_or(0.0, |it| (it.surely_m - error_m).max(0.0)),
        };
        let covers = listener.guards.iter().map(cover).collect();
        Cell::new(
            covers,
            self.call.surely_m - error_m,
            self.call.at_most_m + error_m,
        )
    }

    fn errors_m(&self) -> f64 {
        self.fence.fix_error_m + self.fence.survey_error_m
    }
}
