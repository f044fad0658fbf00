//! What a run must have time for.

use crate::fence::frames::{ASKS, BATTERY_TURNS};
use crate::{Class, RadioRate, RowSize};

/// An announcement of so many bytes goes from a relay to every station in one run, and from a rover in two.
pub(crate) const ANNOUNCEMENT_LEN: usize = 1_500;

/// A cell has time for so many, even if the class has smaller crowds: a cell is no rover's range.
pub(super) const LEAST_CROWD: usize = 24;

/// What claims and handovers may add to a small fleet's proposal.
pub(crate) const LEAST_SPARE_LEN: usize = 500;

/// What a class says of all else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Load {
    /// The rovers' numbers, retired ones too.
    pub rovers: usize,
    /// The most rovers on one spot that are all to be counted.
    pub crowd: usize,
    /// The bytes of the longest entry, and of the usual one.
    pub longest_row: usize,
    /// The gather has time for every rover's at this length.
    pub usual_row: usize,
    /// The bytes of a usual proposal.
    pub proposal_len: usize,
    /// What it has beyond that for the rows of a run that no rover has read, so that the next can count them all again.
    pub unread_len: usize,
    /// The bytes of one sender's orders, and of the states that rovers hand in.
    pub bundle_len: usize,
    /// The blobs have time for both in every run.
    pub state_len: usize,
    /// Whether every reservation has its own turns in the blobs, and sends in them whatever it has. With no
    /// callers a post hears each rover, so a grant would show who has an order, or that a run was lost.
    pub shares_blobs: bool,
    /// Whether the gather and the spread each have a quick play, and a [retry](super::Block::is_retry) after a
    /// watch. A flood that breaks the first has a detour in the second. None can part a fence so short that no
    /// two of its stations share a slot of the watch.
    pub crosses_twice: bool,
    /// Whether the retry has time for a detour that hangs on one link.
    pub has_long_retry: bool,
    /// Whether two lists of acceptors share the slots of the offers and the locks on a short fence too. That is only
    /// for a period that an earlier release filled.
    pub lists_share_slots: bool,
    /// Whether a long state and an announcement, which seldom meet, have time side by side. A proposal then also has
    /// room to lack a state for one run.
    pub is_roomy: bool,
    /// Whether a snapshot that the acceptors lack takes the rows' time, so that its run counts few rovers.
    /// That is only for a period that an earlier release filled.
    pub fetch_displaces_rows: bool,
    /// Whether the blobs and the gather have time for a camp in which many send urgent orders at once.
    pub has_time_for_urgent: bool,
    /// Whether they have time for a longer announcement in one run, such as a first theft.
    pub has_time_for_thefts: bool,
    /// The contests beyond those of a camp with a cell and a half. None is added once one cell has time for a camp.
    pub more_contests: u8,
    /// What the lengths of its rows and its proposal allow for.
    pub row_size: RowSize,
    /// A contest has so many rounds fewer, so that long rows on a slow radio lengthen no invitation.
    pub fewer_rounds: u8,
    /// Whether it is the [window's](Self::of_window).
    pub is_window: bool,
    /// The radio.
    pub radio: RadioRate,
}

impl Load {
    /// That of `class`.
    pub fn of(class: &Class) -> Load {
        Load::with_rows(class, RowSize::Full)
    }

    pub(crate) fn with_rows(class: &Class, row_size: RowSize) -> Load {
        let lengths = class.sealed_lengths(row_size);
        let (rovers, shape) = (class.rovers().max(1), class.fence.map(|it| it.shape));
        // A fleet so large that it crowds every cell is not held to a smaller bound of its class.
        let spread_out = shape.map_or(0, |it| 3 * rovers / it.stations.max(1));
        Load {
            rovers,
            crowd: class.max_degree.max(spread_out).max(LEAST_CROWD),
            longest_row: lengths.longest_row,
            usual_row: lengths.usual_row,
            proposal_len: lengths.proposal,
            unread_len: 0,
            bundle_len: lengths.bundle,
            state_len: lengths.state,
            shares_blobs: shape.is_some_and(|it| it.callers == 1),
            crosses_twice: shape.is_some_and(|it| !it.is_short()),
            has_long_retry: false,
            lists_share_slots: false,
            is_roomy: false,
            fetch_displaces_rows: false,
            has_time_for_urgent: false,
            has_time_for_thefts: false,
            more_contests: 0,
            row_size,
            fewer_rounds: 0,
            is_window: false,
            radio: class.radio,
        }
    }

    /// Whether one contest is the [hail](super::Contest::Hail). With shared blobs posts would hear who enters it.
    pub(super) fn has_hail(&self) -> bool {
        self.row_size == RowSize::Full && !self.shares_blobs && !self.is_window
    }

    /// Every proposal is padded to this, so that whether it arrives does not depend on the rovers.
    pub fn longest_proposal(&self) -> usize {
        let spare = (self.proposal_len / 8).max(self.proposal_len.min(LEAST_SPARE_LEN));
        self.proposal_len + spare + self.unread_len
    }

    /// The same for a proposal with its preface, on a fence of so many `stations`. That has a head, the asks, a
    /// bit for each holder of an announcement, and the batteries' levels.
    pub(crate) fn longest_text(&self, stations: usize) -> usize {
        let lists = (self.rovers + stations).div_ceil(8) + stations.div_ceil(BATTERY_TURNS);
        // A report has each rover's id at most once, and each relay's twice. No text may outgrow its padding.
        let id_len = 2 + usize::from(self.rovers + stations > 1 << 13);
        let report = 64 + id_len * (self.rovers + 2 * stations);
        self.longest_proposal().max(report) + 28 + 10 * ASKS.min(self.rovers) + lists
    }
}
