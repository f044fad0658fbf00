//! When an order that is withdrawn may be told so. Its addressee may hold it, and have had no chance to say that.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::snapshot::Snapshot;
use crate::snapshot::orders::{Content, Letter};
use crate::{Fleet, Run, StationId};

/// An addressee sees the withdrawal in one run, answers in the next, and has one to spare.
const CHANCES: u8 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Withdrawals {
    /// The last run that may have carried an order with the sender none the wiser.
    pub missed: Option<Run>,
    pub waiting: Vec<Waiting>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Waiting {
    pub content: Content,
    to: Option<StationId>,
    given: Run,
    /// Whether a run is known to have carried it, or a lost disk may have had one do so.
    may_have_gone: bool,
    /// The run that withdrew it, and how many since have heard its addressee.
    committed: Option<(Run, u8)>,
}

impl Withdrawals {
    pub fn add(&mut self, letter: &Letter, may_have_gone: bool) {
        self.waiting.push(Waiting {
            content: letter.content(),
            to: letter.to,
            given: letter.given.run,
            may_have_gone,
            committed: None,
        });
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_committed(&self, content: Content) -> bool {
        (self.waiting.iter()).any(|it| it.content == content && it.committed.is_some())
    }

    /// Takes a committed `snapshot`. Of the orders that it shows as `withdrawn`, and those that earlier
    /// ones have, it returns those whose addressees have had their chance.
    pub fn settle(
        &mut self,
        (fleet, snapshot): (&Fleet, &Snapshot),
        mut withdrawn: Vec<(Content, Run)>,
        is_withdrawing: impl Fn(Content) -> bool,
    ) -> Vec<Content> {
        let (missed, mut due) = (self.missed, Vec::new());
        self.waiting.retain_mut(|it| {
            let shown = withdrawn.extract_if(.., |own| own.0 == it.content).last();
            it.committed = it.committed.or(shown.map(|it| (it.1, 0)));
            if let Some((run, chances)) = &mut it.committed {
                let heard = (it.to).map_or(snapshot.run(), |to| snapshot.last_heard(fleet, to));
                *chances = chances.saturating_add((heard == snapshot.run()).into());
                let may_hold =
                    (it.may_have_gone || Some(it.given) <= missed) && heard >= Some(it.given);
                if !may_hold || *chances >= CHANCES || !snapshot.is_recent(fleet, *run) {
                    due.push(it.content);
                }
            }
            is_withdrawing(it.content)
        });
        due.extend(withdrawn.into_iter().map(|it| it.0));
        due
    }
}
