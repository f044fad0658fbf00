//! The window for reports: the run's own phases up to the spread, played again with longer rows.

use super::blocks::Timetable;
use super::load::Load;
use super::shape::Shape;
use super::stage::Stage;
use crate::wire::SHORT_TAG_LEN;
use crate::wire::blob::MAX_PIECES;

/// No frame's head is longer.
const HEAD_LEN: usize = 32;

impl Stage {
    /// Nothing in the window is saved, voted on or announced.
    pub(super) fn is_in_window(self) -> bool {
        use Stage::*;
        !matches!(
            self,
            Silence | Blobs | VoterEntries | Count | Decision | Delivery | Beacon
        )
    }
}

impl Load {
    /// That of the window in a run of this one, with rows of `row_len` bytes.
    pub(crate) fn of_window(self, row_len: usize, crosses_twice: bool) -> Load {
        Load {
            is_window: true,
            longest_row: row_len,
            usual_row: row_len,
            proposal_len: 0,
            bundle_len: 0,
            state_len: 0,
            shares_blobs: false,
            crosses_twice,
            is_roomy: false,
            ..self
        }
    }

    /// The bytes of the rows that a window's text holds.
    pub(crate) fn window_len(&self) -> usize {
        self.rovers * self.longest_row * usize::from(self.is_window)
    }
}

impl Timetable {
    /// That of a window. None if the radio's frames are too short.
    pub(crate) fn of_window(shape: Shape, load: Load) -> Option<Timetable> {
        // A crossing's hops cost more with long frames, and its heads with short ones. This is near the least.
        let quickest = (2 * load.window_len()).isqrt();
        let most = load.radio.max_frame_len.checked_sub(SHORT_TAG_LEN)?;
        let (row, room) = (load.longest_row + 1, most.checked_sub(HEAD_LEN)?);
        let rows = (quickest.min(room) / row).max(1);
        // Half leaves room for what the text holds beside the rows.
        let piece = quickest.max(2 * load.window_len() / MAX_PIECES);
        let lens = [rows * row, piece].map(|it| most.min(it + HEAD_LEN));
        Timetable::with_frames(shape, load, lens)
    }
}
