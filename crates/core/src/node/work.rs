//! The algorithm's part in closing a run, which may take any time.

use alloc::sync::Arc;

use super::Node;
use crate::algorithms::{Values, contain};
use crate::book::{Book, Motion};
use crate::{Decision, FieldKind, Fleet, Run, StationId, Time};

/// The running of the algorithm for one run. A driver may [do](Self::run) it away from its node.
pub struct Work {
    fleet: Arc<Fleet>,
    id: StationId,
    motion: Option<Arc<Motion>>,
    book: Arc<Book>,
}

/// What [`Work`] has found.
#[derive(Clone, Default)]
pub struct Worked {
    motion: Option<Arc<Motion>>,
    settled: Option<Settled>,
}

/// What a motion leaves.
#[derive(Clone)]
pub(super) struct Settled {
    pub book: Book,
    /// None if the algorithm failed.
    pub decision: Option<Decision>,
    pub memos: Values,
}

impl Work {
    /// Runs the algorithm.
    pub fn run(self) -> Worked {
        let settled = self.motion.as_ref().map(|motion| {
            let (book, decision) = motion.settle(&self.fleet);
            let own = decision.as_ref().filter(|_| self.fleet.is_rover(self.id));
            let memos = own
                .map(|it| self.memos(motion.run(), it))
                .unwrap_or_default();
            Settled {
                book,
                decision,
                memos,
            }
        });
        if settled.is_none() && self.fleet.is_rover(self.id) {
            self.book.rehearse(&self.fleet);
        }
        let motion = self.motion;
        Worked { motion, settled }
    }

    fn memos(&self, run: Run, decision: &Decision) -> Values {
        let mut memos = Values::default();
        for (memo, field) in memos.iter_mut().zip(self.fleet.fields()) {
            if field.kind == FieldKind::Memo {
                let value =
                    || (self.fleet.algorithm()).memo(&field.name, self.id, run, &decision.result);
                *memo = contain(value).unwrap_or(0) & field.max();
            }
        }
        memos
    }
}

impl Node {
    /// What [`advance`](Self::advance) to `time` would have to work out.
    pub fn work_due(&self, time: Time) -> Option<Work> {
        let (run, slot) = (self.playing?, self.fleet.timing().guard_slot);
        (time >= Time::At { run, slot } && self.fleet.is_rover(self.id)).then(|| self.work())
    }

    /// Spares the next [`advance`](Self::advance) that work.
    pub fn take_work(&mut self, worked: Worked) {
        self.worked = Some(worked);
    }

    /// Settles the motion of the run under way, if there is one.
    pub(super) fn settle(&mut self) -> Option<Settled> {
        let work = self.work();
        let address = |motion: &Option<Arc<Motion>>| motion.as_ref().map(Arc::as_ptr);
        let done = (self.worked.take()).filter(|it| address(&it.motion) == address(&work.motion));
        done.unwrap_or_else(|| work.run()).settled
    }

    fn work(&self) -> Work {
        Work {
            fleet: self.fleet.clone(),
            id: self.id,
            motion: self.active().and_then(|it| it.motion().cloned()),
            book: self.account.book.clone(),
        }
    }
}
