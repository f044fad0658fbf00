//! The runs whose motion a rover may have endorsed, though it never held one.
//!
//! Another rover may have saved such a motion. After an epoch with a longer period the run numbers may be
//! lower, and that motion would then outrank whatever they commit.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::chain::{Start, may_enter};
use crate::storage::saver::Saver;
use crate::storage::store::{encode, load};
use crate::{Record, Run, Store, StoreError};

/// Only the last matters, unless a wrong clock has left it.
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
        all.interrupted.extend(all.open.take());
        if all.interrupted.len() > MOST_INTERRUPTED {
            all.interrupted.remove(0);
        }
        Ok(all)
    }

    /// Notes that the rover is about to enter `run`, unless it may not.
    pub fn try_open(&mut self, run: Run, calendar: &Start, saver: &mut Saver) -> bool {
        let may_enter = may_enter(run, self.last.max(self.interrupted.last().map(|it| it.0)));
        if may_enter && self.open.is_none() {
            self.open = Some((run, calendar.ns_of(run)));
            saver.save_record(encode(Record::Endorsed, self));
        }
        may_enter
    }

    /// Ends the run under way, which is `endorsed` if it is such a run.
    pub fn close(&mut self, endorsed: Option<Run>, saver: &mut Saver) {
        self.last = self.last.max(endorsed);
        if self.open.take().is_some() || endorsed.is_some() {
            saver.save_record(encode(Record::Endorsed, self));
        }
    }

    /// Forgets the interrupted runs whose time has yet to come: a wrong clock has left them.
    pub fn go_back(&mut self, next_run: Run, calendar: &Start, saver: &mut Saver) {
        if !self.interrupted.is_empty() {
            // A run may lie late in its period, so that of the next may be under way.
            (self.interrupted).retain(|it| it.1 < calendar.ns_of(next_run + 1));
            saver.save_record(encode(Record::Endorsed, self));
        }
    }
}
