//! The window for reports: the run's own phases up to the contests, played again with longer rows, and then the
//! exchange.

use super::blocks::Timetable;
use super::load::Load;
use super::shape::Shape;
use super::sizing::FRONT_SLOTS_A_HOP;
use super::stage::{Block, Stage};
use crate::fence::frames::Exchanged;
use crate::wire::SHORT_TAG_LEN;
use crate::wire::sums::Generations;

/// No frame's head is longer, nor that of each row in it.
const HEAD_LEN: usize = 16;
const ROWS_HEAD_LEN: usize = 3;

/// Longer frames gain nothing, since a slot's overhead is then under a fiftieth.
const MOST_ROWS: usize = 16;

/// Generations fall due in this share of a play, so that those which are held up have the rest.
const DUE_SHARE: (usize, usize) = (5, 6);

/// When each generation falls due at one place.
pub(crate) struct Schedule {
    first: [usize; 2],
    slots: usize,
    generations: usize,
}

impl Schedule {
    /// The slots from which it goes inward, and outward.
    pub fn due(&self, generation: usize) -> [usize; 2] {
        (self.first).map(|it| it + self.slots * generation / self.generations)
    }
}

impl Stage {
    /// Nothing in the window is saved, voted on or announced.
    pub(super) fn is_in_window(self) -> bool {
        use Stage::*;
        !matches!(self, Silence | Blobs | Count | Decision | Delivery | Beacon)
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
}

impl Timetable {
    /// That of a window, with the frames that take the least time. None if the radio's are too short.
    pub(crate) fn of_window(shape: Shape, load: Load) -> Option<Timetable> {
        let most = load.radio.max_frame_len.checked_sub(SHORT_TAG_LEN)?;
        let len = |rows| most.min(HEAD_LEN + rows * (ROWS_HEAD_LEN + load.longest_row));
        let all =
            (1..=MOST_ROWS).filter_map(|it| Timetable::with_frames(shape, load, [len(it); 2]));
        all.min_by_key(|it| {
            let played = it.blocks().iter().filter(|it| !it.is_retry);
            played.map(|it| it.ns).sum::<u64>()
        })
    }

    pub(crate) fn generations(&self) -> Generations {
        Generations::of_rovers(self.load().rovers)
    }

    /// The frames of the exchange that hold every rover's row. A generation ends with two sums that are no news.
    pub(crate) fn frames_of_window(&self) -> usize {
        let sums = self.load().rovers + 2 * self.generations().count();
        sums.div_ceil(Exchanged::room(self.format()).max(1))
    }

    /// That of a `block` of the exchange, this `share` of the way out.
    pub(crate) fn schedule(&self, block: &Block, share: f64) -> Schedule {
        let [inward, outward] = FRONT_SLOTS_A_HOP.map(|it| it * self.shape().crossing);
        Schedule {
            first: [
                (inward as f64 * (1.0 - share)) as usize,
                inward + (outward as f64 * share) as usize,
            ],
            slots: (block.slots - inward - outward) * DUE_SHARE.0 / DUE_SHARE.1,
            generations: self.generations().count(),
        }
    }
}
