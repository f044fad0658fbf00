//! The algorithm's part in closing a run, which may take any time.

use alloc::sync::Arc;

use super::Node;
use crate::book::{Book, Motion};
use crate::{Decision, Fleet, Time};

/// The running of the algorithm for one run. A driver may [do](Self::run) it away from its node.
pub struct Work {
    fleet: Arc<Fleet>,
    motion: Option<Arc<Motion>>,
    book: Arc<Book>,
}

/// What [`Work`] has found.
#[derive(Clone)]
pub struct Worked {
    motion: Option<Arc<Motion>>,
    /// The book that the motion leaves, and its decision unless the algorithm failed.
    settled: Option<(Book, Option<Decision>)>,
}

impl Work {
    /// Runs the algorithm.
    pub fn run(self) -> Worked {
        let settled = self.motion.as_ref().map(|it| it.settle(&self.fleet));
        if settled.is_none() {
            self.book.rehearse(&self.fleet);
        }
        let motion = self.motion;
        Worked { motion, settled }
    }
}

impl Node {
    /// What [`advance`](Self::advance) to `time` would have to work out.
    pub fn work_due(&self, time: Time) -> Option<Work> {
        let (run, slot) = (self.playing?, self.fleet.timing().guard_slot);
        (time >= Time::At { run, slot }).then(|| self.work())
    }

    /// Spares the next [`advance`](Self::advance) that work.
    pub fn take_work(&mut self, worked: Worked) {
        self.worked = Some(worked);
    }

    /// Settles the motion of the run under way, if there is one.
    pub(super) fn settle(&mut self) -> Option<(Book, Option<Decision>)> {
        let work = self.work();
        let address = |motion: &Option<Arc<Motion>>| motion.as_ref().map(Arc::as_ptr);
        let done = (self.worked.take()).filter(|it| address(&it.motion) == address(&work.motion));
        done.unwrap_or_else(|| work.run()).settled
    }

    fn work(&self) -> Work {
        Work {
            fleet: self.fleet.clone(),
            motion: self.active().and_then(|it| it.motion().cloned()),
            book: self.account.book.clone(),
        }
    }
}
