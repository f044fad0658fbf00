//! A fence while it is being searched for.

use geo::Coord;
use quiet_mesh_core::fence::Design;

/// A station of a draft.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Spot {
    pub(super) at: Coord,
    /// Only a listener has one.
    pub(super) colour: Option<usize>,
    /// One that does not is a candidate, or has been taken away.
    pub(super) stands: bool,
}

impl Spot {
    pub(super) fn new(at: Coord, colour: Option<usize>) -> Self {
        Spot {
            at,
            colour,
            stands: true,
        }
    }

    /// Taken away, or put up.
    pub(super) fn toggled(self) -> Self {
        let stands = !self.stands;
        Spot { stands, ..self }
    }

    pub(super) fn open_in(&self) -> Option<usize> {
        self.colour.filter(|_| self.stands)
    }
}

/// What a forecast takes as given.
#[derive(Clone, Copy)]
pub(super) struct Setting {
    pub(super) design: Design,
    pub(super) down_share: f64,
    pub(super) colours: usize,
    /// What it costs that one failure would bare a deaf post by a cell.
    pub(super) thin_m2: f64,
    /// Whether each guard stands for two.
    pub(super) in_pairs: bool,
}
