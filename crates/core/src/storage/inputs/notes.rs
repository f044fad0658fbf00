//! What a ledger needs to know of its past, beyond its sums.

use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::algorithms::by_field;
use crate::storage::inputs::index::NameHash;
use crate::{InputNumber, MAX_FIELDS, Run};

/// The notes are part of every write, so they list at most so many corrections of each kind.
const MAX_LISTED: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Notes<R = Option<Run>> {
    /// Up to format 6 a rover did not save its entry first. This holds from any start that may
    /// follow an earlier release until the rover has recovered.
    pub may_lack_entry: bool,
    pub corrections: CorrectionList,
    /// For each reading: the input that gave its last value, or the lost one whose place that took.
    #[serde(with = "by_field")]
    pub origins: [Option<Origin>; MAX_FIELDS],
    /// The run of the keys with which the rover last started on a right clock. No store that came
    /// before this one has entered a run beyond the next.
    pub keys_run: Run,
    /// The last run that counted other hardware under the rover's id. The ledger's holdings list none
    /// of that hardware's inputs.
    pub replaced_through: R,
}

/// Names a reading as it was first sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub key: NameHash,
    /// The number that it had at first, if that is known.
    pub number: Option<InputNumber>,
}

/// Which inputs are corrections, so that a void one is told from the rest of its run with no store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CorrectionList {
    /// Those that may yet be void, by first run. None stands for any that are not listed.
    open: Vec<(Run, Option<InputNumber>)>,
    void: Vec<(Run, InputNumber)>,
}

/// Numbers bear on no entry, vote or result.
impl Hash for Notes {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.may_lack_entry.hash(state);
    }
}

impl CorrectionList {
    pub fn void(&self) -> &[(Run, InputNumber)] {
        &self.void
    }

    pub fn note(&mut self, first_run: Run, number: InputNumber) {
        let noted = (first_run, (self.open.len() < MAX_LISTED).then_some(number));
        if self.open.last() != Some(&noted) {
            self.open.push(noted);
        }
    }

    /// Forgets the open ones whose first run does not pass.
    pub fn retain(&mut self, is_open: impl Fn(Run) -> bool) {
        self.open.retain(|it| is_open(it.0));
    }

    /// Makes those of `first_run` void. Returns them, or nothing unless it can list them all.
    pub fn make_void(&mut self, first_run: Run) -> Vec<(Run, InputNumber)> {
        let ended = self.open.extract_if(.., |it| it.0 == first_run);
        let ended = Vec::from_iter(ended.map(|(run, number)| Some((run, number?))));
        let listed: Vec<_> = Option::from_iter(ended).unwrap_or_default();
        self.void.extend(&listed);
        listed
    }

    /// Forgets the oldest void ones that it has no room for. Returns the last of their first runs.
    pub fn trim(&mut self) -> Option<Run> {
        let excess = self.void.len().saturating_sub(MAX_LISTED);
        self.void.drain(..excess).map(|it| it.0).max()
    }

    /// Adds those of `other` whose first run passes.
    pub fn extend(&mut self, other: &Self, is_kept: impl Fn(Run) -> bool) {
        self.open
            .extend(other.open.iter().filter(|it| is_kept(it.0)));
        self.void
            .extend(other.void.iter().filter(|it| is_kept(it.0)));
    }

    /// Has no first run be after `run`.
    pub fn go_back(&mut self, run: Run) {
        self.open.iter_mut().for_each(|it| it.0 = it.0.min(run));
    }
}
