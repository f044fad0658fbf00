//! The polls of a cell that has spares, which sound alike whichever of its stations fall silent, and
//! whenever they do.
//!
//! Each slot draws a level, evenly from 0 to 1, and the listener and each spare speak with that
//! probability. However many of them are left, none speaks exactly as often as one does. A rover that
//! speaks too thus adds as many frames as it spoils. Its turn lasts until a slot that all of them leave free.
//!
//! No slot's draw depends on another's. A fixed number of slots for each seat would be shorter, but
//! would show a rover whenever a station fell silent between two of them.

use crate::schedule::draws::{Draws, Stream};
use crate::{Block, MAX_SPARES};

/// One slot of such a poll.
#[derive(Clone, Copy)]
pub(crate) struct PollDraw {
    /// The seat that is polled, or the parcel that is due.
    pub turn: usize,
    /// Whether the listener speaks, and then each spare.
    pub calls: [bool; 1 + MAX_SPARES],
}

/// The slots of one cell in a fence whose listeners have up to so many `spares`.
pub(crate) fn poll_draws(
    draws: &Draws,
    block: &Block,
    (listener, salt): (usize, u64),
    spares: usize,
) -> impl Iterator<Item = PollDraw> {
    let words = draws.words(Stream::of_cell(block, listener, salt));
    words.scan(0, move |next, [level, coins @ ..]| {
        let (turn, calls) = (*next, coins.map(|it| it < level));
        *next += usize::from(!calls[..=spares].contains(&true));
        Some(PollDraw { turn, calls })
    })
}
