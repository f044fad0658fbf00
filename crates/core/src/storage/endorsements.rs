//! The runs whose proposal a station may have endorsed, though it never held one.
//!
//! Another may have saved such a proposal. After an epoch with a longer period the run numbers may be
//! lower, as they are after a wrong clock, and that proposal would then outrank whatever they commit.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::chain::{Start, may_enter};
use crate::storage::saver::Saver;
use crate::storage::store::{encode, load};
use crate::{Record, Run, Store, StoreError};

/// Only the greatest run matters, and the greatest whose time has come.
const MOST_INTERRUPTED: usize = 16;

/// [`Record::Endorsed`]. It rides with the writes of a run's entry and of its outcome.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Endorsements {
    /// The last such run that the rover played to its end. It heard others in it, so the clock was right.
    pub last: Option<Run>,
    /// The run that it has entered and not ended, and when the period of that starts.
    open: Option<(Run, i128)>,
    /// Those that an earlier start left open, oldest first. It may have been alone, on a wrong clock.
    interrupted: Vec<(Run, i128)>,
}

impl Endorsements {
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let mut all: Self = load(store, Record::Endorsed)?.unwrap_or_default();
        all.open.take().inspect(|&it| all.interrupt(it));
        Ok(all)
    }

    fn interrupt(&mut self, open: (Run, i128)) {
        self.interrupted.push(open);
        if self.interrupted.len() > MOST_INTERRUPTED {
            // Of the two oldest, the greater stays.
            let lesser = usize::from(self.interrupted[1] < self.interrupted[0]);
            self.interrupted.remove(lesser);
        }
    }

    fn allows(&self, run: Run, calendar: &Start) -> bool {
        let past = (self.interrupted.iter()).filter(|it| !is_ahead(it, run, calendar));
        may_enter(run, past.map(|it| it.0).max().max(self.last))
    }

    /// Notes that the rover is about to enter `run`, unless it may not.
    pub fn try_open(&mut self, run: Run, calendar: &Start, saver: &mut Saver) -> bool {
        let may_enter = self.allows(run, calendar);
        if may_enter && self.open.is_none() {
            self.open = Some((run, calendar.ns_of(run)));
            saver.save_record(encode(Record::Endorsed, self));
        }
        may_enter
    }

    /// Whether a wrong clock has left an interrupted run. A quorum may have shared that clock.
    pub fn has_any_ahead_of(&self, run: Run, calendar: &Start) -> bool {
        (self.interrupted.iter()).any(|it| is_ahead(it, run, calendar))
    }

    /// Takes a proposal of `run`, which shows that nobody holds one of a run that is ahead.
    pub fn hold_proposal(&mut self, run: Run, calendar: &Start, saver: &mut Saver) {
        if self.has_any_ahead_of(run, calendar) {
            (self.interrupted).retain(|it| !is_ahead(it, run, calendar));
            saver.save_record(encode(Record::Endorsed, self));
        }
    }

    /// Ends the run under way, which is `endorsed` if it is such a run.
    pub fn close(&mut self, endorsed: Option<Run>, saver: &mut Saver) {
        self.last = self.last.max(endorsed);
        if self.open.take().is_some() || endorsed.is_some() {
            saver.save_record(encode(Record::Endorsed, self));
        }
    }
}

/// Whether an interrupted run would outrank `run`, and its time comes only after the period of that.
fn is_ahead(&(number, start_ns): &(Run, i128), run: Run, calendar: &Start) -> bool {
    number >= run && start_ns >= calendar.ns_of(run + 1)
}
