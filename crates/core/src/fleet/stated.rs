//! What a configuration states of its timetable, so that no station searches for it.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::RowSize;

/// The period, and the choices from which every station expands the same run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stated {
    /// From one run's number to the next. A fleet keeps it for life, however its runs are tuned.
    pub period_s: u64,
    /// Where there are none, they are [chosen](crate::Class::state) for that period.
    pub choices: Option<Choices>,
}

/// How a run uses its period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Choices {
    /// [`Self::REVISION`].
    pub revision: u8,
    /// The time for a whole save.
    pub save_ms: u64,
    /// On cells.
    pub fence: Option<FenceChoices>,
}

/// The choices of a run on a fence. [`Load`](crate::fence::timetable::Load) explains the first eleven.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct FenceChoices {
    pub shares_blobs: bool,
    pub crosses_twice: bool,
    pub has_long_retry: bool,
    pub lists_share_slots: bool,
    pub is_roomy: bool,
    pub fetch_displaces_rows: bool,
    pub has_time_for_urgent: bool,
    pub has_time_for_thefts: bool,
    pub more_contests: u8,
    pub row_size: RowSize,
    pub fewer_rounds: u8,
    /// Whether the window for reports has retries too.
    pub retries_window: bool,
    /// Whether an entry has room for another start, or longer lags.
    pub has_long_rows: bool,
    /// Whether a proposal has no room set aside for the rows' salts. They then take what it has to spare.
    pub lacks_salts: bool,
    /// The bytes before its tag of a frame that carries blobs, and of one that carries the proposal.
    pub body_lens: [usize; 2],
    pub beacon_slots: usize,
    pub beacon_len: usize,
}

impl Choices {
    /// A release that changes these fields, or the run that they expand to, takes the next. The choices
    /// of any other are dropped unread, and made again for the same period.
    pub const REVISION: u8 = 4;
}

impl Stated {
    /// Only a period.
    pub fn period(period_s: u64) -> Self {
        let choices = None;
        Stated { period_s, choices }
    }

    /// As it travels. Every revision begins with the period and its own number.
    pub fn to_bytes(stated: Option<Self>) -> Vec<u8> {
        (stated.map(|it| postcard::to_allocvec(&it).expect("plain data"))).unwrap_or_default()
    }

    /// None for the empty `bytes` of a release that stated nothing.
    pub fn from_bytes(bytes: &[u8]) -> postcard::Result<Option<Self>> {
        if bytes.is_empty() {
            return Ok(None);
        }
        match postcard::from_bytes(bytes)? {
            (_, Some(Choices::REVISION)) => postcard::from_bytes(bytes).map(Some),
            (period_s, _) => Ok(Some(Self::period(period_s))),
        }
    }
}
