//! Epochs whose folders were lost, and which are known only from a station.
//!
//! Their records have no key tree, and nobody chose to undo them. So no epoch takes one back, and the
//! next goes by hand.

use std::iter::successors;
use std::path::Path;

use anyhow::{Result, bail};

use super::{History, Note, Rank, Record};
use crate::{OperatorFolder, Roster, WITH_OLD_FOLDERS};

impl Record {
    fn is_lost(&self) -> bool {
        self.place.is_empty()
    }
}

impl History {
    /// Records `all` that a station holds. What was made in ignorance of `held` is no part of its chain.
    pub(super) fn adopt(&mut self, held: &Roster, all: &[Roster]) -> Result<()> {
        let follows_it = |made| {
            successors(Some(made), |it| self.records.get(it)?.parent).any(|it| it == held.rank())
        };
        let is_astray =
            |made: &Rank| (*made > held.rank() || made.1 >= held.epoch) && !follows_it(*made);
        if let Some((path, _)) = self.folders.iter().find(|it| is_astray(it.1)) {
            bail!(
                "{} was made without knowledge of the fleet's epoch {}: erase it first",
                path.display(),
                held.epoch
            );
        }
        let astray = Vec::from_iter(self.records.keys().copied().filter(is_astray));
        self.notes.extend(astray.into_iter().map(Note::NeverBegun));
        for it in all {
            (self.records.entry(it.rank())).or_insert_with(|| Record::of(it, Path::new("")));
        }
        // Any hardware that the lost epochs shut out may have been stolen.
        let shut_out = (held.retired.iter().map(|&id| (id, held.epoch))).chain(held.joined.clone());
        (self.notes).extend(shut_out.map(|(id, before)| Note::Stolen { id, before }));
        Ok(())
    }

    /// Fails if an epoch after `last` would take a lost one back.
    pub(super) fn check_none_is_lost_since(&self, last: &Roster) -> Result<()> {
        match self.since(last).filter(|it| it.is_lost()).last() {
            Some(Record { roster, .. }) => bail!(
                "the fleet has epoch {}, which these folders lack: {WITH_OLD_FOLDERS} that has it",
                roster.epoch
            ),
            None => Ok(()),
        }
    }
}

impl OperatorFolder {
    /// The epoch to go on from, among those that a station has `held`, if no folder can be gone on from.
    pub fn lacks<'a>(&self, held: &'a [Roster]) -> Result<Option<&'a Roster>> {
        let history = History::around(self)?;
        let highest = held.iter().max_by_key(|it| it.epoch);
        // A folder with no history knows of no epoch before its own.
        let is_unknown = |held: &&Roster| {
            !history.records.contains_key(&held.rank())
                && history.rosters().any(|it| it.epoch <= held.epoch)
        };
        // The epoch that went on from a lost one has been erased. If the station has begun it, it stays.
        let still_lost = || {
            let (lost, _) = history.records.iter().rfind(|it| it.1.is_lost())?;
            let since = held.iter().filter(|it| it.rank() >= *lost);
            (since.min_by_key(|it| it.epoch))
                .filter(|_| history.folders.values().all(|it| it < lost))
        };
        Ok(highest.filter(is_unknown).or_else(still_lost))
    }
}
