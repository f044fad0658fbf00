//! What the rival takes from a run: [`Counts`] for [`Groups`] of close posts, the [`readings`]
//! that follow from them, and the [`details`] of a tap's rhythm and bytes.

mod counts;
pub(crate) mod details;
mod groups;
pub(crate) mod readings;

use quiet_mesh_core::StationId;

pub(crate) use counts::{ALL_PARTS, Counts, PARTS, Slots};
pub(crate) use groups::Groups;

/// One run as the posts heard it.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Heard {
    pub counts: Counts,
    /// The values of each of [`details::FAMILIES`]. Only a run with real frames has any.
    pub details: Vec<Vec<f32>>,
    /// The rival is told these, since posts can hear which of the fence's stations take their turns.
    pub failures: Vec<Failure>,
    /// Whether a rover was heard where no law hides it. Only the model of cells knows, and no
    /// classifier is told.
    pub is_bared: Option<bool>,
}

impl Heard {
    /// On cells that may be in no slot that is counted.
    pub fn has_a_frame(&self) -> bool {
        self.has_luck() || details::frames_and_bytes(&self.details)[0]
    }

    /// Whether it holds anything that the key decides, and so is like no other run.
    pub fn has_luck(&self) -> bool {
        self.counts.all.iter().flatten().any(|&count| count > 0)
            || details::frames_and_bytes(&self.details)[1]
    }
}

/// A fixed station that bears on what a post hears, and fails in a run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Failure {
    pub post: usize,
    pub station: StationId,
    /// A bit for each part of the run throughout which it is off the air.
    pub parts: u8,
    /// Whether it fell silent while rovers counted on it.
    pub is_sudden: bool,
}
