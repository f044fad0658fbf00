//! What every part of a relay may read, and none may change.

use alloc::sync::Arc;

use crate::Run;
use crate::fence::Index;
use crate::fence::frames::{Format, Sign};
use crate::fence::timetable::{Layout, Timetable};

#[derive(Clone)]
pub(super) struct Context {
    pub layout: Arc<Layout>,
    pub timetable: Arc<Timetable>,
    pub station: Index,
    /// That of this start.
    pub salt: u64,
    pub sign: Sign,
    pub run: Run,
    /// An earlier start may have entered this run, or locked a draft in it.
    pub is_barred: bool,
    pub carryover: Carryover,
}

/// What a relay brings to a run from those before it.
#[derive(Clone, Copy)]
pub(crate) struct Carryover {
    /// The key of its snapshot, or 0 for none. In a recovery rovers bear on this, so no plan may follow from it.
    pub snapshot: u64,
    /// The tag of the acceptors whose text it had in the last run, if it played that from its start.
    pub last_list: Option<u8>,
    /// Whether this play may need a snapshot from an earlier run.
    pub has_past: bool,
    /// Whether listeners heard its answers unsteadily in its last run.
    pub was_heard_badly: bool,
    pub battery: u8,
    /// Batteries take their turns by this, which leaves out the runs of a rest.
    pub runs_played: Run,
}

impl Carryover {
    /// That of a relay which has played the last run well, and holds nothing.
    pub const PLAIN: Carryover = Carryover {
        snapshot: 0,
        last_list: Some(0),
        has_past: true,
        was_heard_badly: false,
        battery: 0,
        runs_played: 0,
    };

    /// Any other is seldom the proposer, so it needs no snapshot.
    pub fn is_senior(&self) -> bool {
        self.last_list.is_some()
    }
}

impl Context {
    pub fn format(&self) -> &Format {
        self.timetable.format()
    }
}
