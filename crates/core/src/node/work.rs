//! The algorithm's part in closing a run, which may take any time.

use alloc::sync::Arc;

use super::Node;
use crate::algorithms::{Values, contain};
use crate::snapshot::{Proposal, Settlement, Snapshot};
use crate::{Decision, FieldKind, Fleet, Run, StationId, Time};

/// The running of the algorithm for one run. A driver may [do](Self::run) it away from its node.
pub struct Work {
    fleet: Arc<Fleet>,
    id: StationId,
    proposal: Option<Arc<Proposal>>,
    snapshot: Arc<Snapshot>,
}

/// What [`Work`] has found.
#[derive(Clone, Default)]
pub struct Worked {
    proposal: Option<Arc<Proposal>>,
    settled: Option<Settled>,
    pub(super) is_cut_short: bool,
}

impl Worked {
    /// Stands for work that the driver waits for no longer. The rover aborts the run, and may learn its result later.
    pub fn cut_short() -> Self {
        Worked {
            is_cut_short: true,
            ..Worked::default()
        }
    }
}

#[derive(Clone)]
pub(super) struct Settled {
    pub settlement: Settlement,
    pub memos: Values,
}

impl Work {
    /// Runs the algorithm.
    pub fn run(self) -> Worked {
        let settled = self.proposal.as_ref().map(|proposal| {
            let settlement = proposal.settlement(&self.fleet, Some(&self.snapshot));
            let own = settlement
                .decision
                .as_ref()
                .filter(|_| self.fleet.is_rover(self.id));
            let memos = own
                .map(|it| self.memos(proposal.run(), it))
                .unwrap_or_default();
            Settled { settlement, memos }
        });
        if settled.is_none() && self.fleet.is_rover(self.id) {
            self.snapshot.rehearse(&self.fleet);
        }
        Worked {
            proposal: self.proposal,
            settled,
            is_cut_short: false,
        }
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
        let (run, slot) = (self.playing?, self.fleet.timing().cutoff_slot);
        (time >= Time::At { run, slot } && self.fleet.is_rover(self.id)).then(|| self.work())
    }

    /// Spares the next [`advance`](Self::advance) that work.
    pub fn take_work(&mut self, worked: Worked) {
        self.worked = Some(worked);
    }

    /// Settles the proposal of the run under way, if there is one.
    pub(super) fn settle(&mut self) -> Option<Settled> {
        let work = self.work();
        let address = |proposal: &Option<Arc<Proposal>>| proposal.as_ref().map(Arc::as_ptr);
        let done =
            (self.worked.take()).filter(|it| address(&it.proposal) == address(&work.proposal));
        done.unwrap_or_else(|| work.run()).settled
    }

    fn work(&self) -> Work {
        Work {
            fleet: self.fleet.clone(),
            id: self.id,
            proposal: self.active().and_then(|it| it.proposal().cloned()),
            snapshot: self.account.snapshot.clone(),
        }
    }
}
