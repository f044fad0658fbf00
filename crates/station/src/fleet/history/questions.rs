//! What commands ask of the history, and note in it.

use std::path::PathBuf;

use anyhow::{Result, bail};
use quiet_mesh_core::{Role, StationId};

use super::{History, Note, Record};
use crate::{OperatorFolder, Roster};

impl OperatorFolder {
    /// The epochs that were made after this one, less their names and fences.
    pub fn successors(&self) -> Result<Vec<Roster>> {
        let history = History::around(self)?;
        let later = history.since(&self.roster);
        Ok(later.map(|it| it.roster.clone()).collect())
    }

    /// The epoch that was `made`, and those since that are on top of it or that `have_its_change`, less
    /// their names and fences.
    pub fn descendants(
        &self,
        made: &Roster,
        have_its_change: Option<&dyn Fn(&Roster) -> bool>,
    ) -> Result<Vec<Roster>> {
        let (history, mut all) = (History::around(self)?, vec![made.clone()]);
        for Record { roster, .. } in history.since(made) {
            let is_on_top = all
                .iter()
                .any(|it| Some(it.rank()) == history.parent(roster.rank()));
            if have_its_change.map_or(is_on_top, |it| it(roster))
                && !history.was_never_begun(roster)
            {
                all.push(roster.clone());
            }
        }
        Ok(all)
    }

    /// The latest epoch that this one was made on top of, and that starts before `ns`, less its names and fence.
    pub fn ancestor_before(&self, ns: i128) -> Result<Option<Roster>> {
        let history = History::around(self)?;
        let ranks =
            std::iter::successors(history.parent(self.roster.rank()), |&it| history.parent(it));
        let mut ancestors = ranks.filter_map(|it| Some(&history.records.get(&it)?.roster));
        Ok(ancestors.find(|it| it.start().ns < ns).cloned())
    }

    /// The highest of the epochs that a station has `held` of which these folders know nothing.
    pub fn lacks<'a>(&self, held: &'a [Roster]) -> Result<Option<&'a Roster>> {
        let history = History::around(self)?;
        // One that was adopted stands for those before it.
        let highest = held.iter().max_by_key(|it| it.epoch);
        // A folder with no history knows of no epoch before its own.
        let is_known = |held: &Roster| {
            history.records.contains_key(&held.rank())
                || history.rosters().all(|it| it.epoch > held.epoch)
        };
        Ok(highest.filter(|it| !is_known(it)))
    }

    /// The stations of this epoch whose hardware is on record as stolen.
    pub fn stolen(&self) -> Result<Vec<StationId>> {
        let stolen = History::around(self)?.stolen_from(&self.roster).into_iter();
        Ok(stolen
            .filter(|&id| self.roster.role(id) != Role::Retired)
            .collect())
    }

    /// What `id` was until it was retired.
    pub fn former_role(&self, id: StationId) -> Result<Option<Role>> {
        Ok(History::around(self)?.role_until(&self.roster, id))
    }

    /// Records that a station has been given its folder of this epoch.
    pub fn note_handed_out(&self) -> Result<()> {
        let mut history = History::around(self)?;
        match history.notes.insert(Note::HandedOut(self.roster.rank())) {
            true => history.save(self, u32::MAX),
            false => Ok(()),
        }
    }

    /// Whether that is on record for `epoch`. A folder that was first moved away leaves no such note.
    pub fn was_handed_out(&self, epoch: &Roster) -> Result<bool> {
        Ok(History::around(self)?
            .notes
            .contains(&Note::HandedOut(epoch.rank())))
    }

    /// Records that the hardware which had `id` `before` that epoch is stolen, though it is shut out already.
    pub fn note_theft(&self, id: StationId, before: u32) -> Result<()> {
        let mut history = History::around(self)?;
        history.notes.insert(Note::Stolen { id, before });
        history.save(self, self.roster.reached)
    }

    /// All the fleet's folders, from the oldest. It fails unless they reach every epoch that a station has `held`.
    pub fn all(&self, held: &[Roster]) -> Result<Vec<Self>> {
        let history = History::around(self)?;
        let open = |path: &PathBuf| {
            Ok(OperatorFolder {
                is_chosen: true,
                ..Self::open(path)?
            })
        };
        let all: Vec<_> = history
            .folders()
            .into_values()
            .map(open)
            .collect::<Result<_>>()?;
        let kept = all.last().map(|it| it.roster.epoch);
        match held.iter().rfind(|it| Some(it.epoch) > kept) {
            Some(Roster { epoch, .. }) => bail!(
                "the folder of epoch {epoch} is gone: put it back, or take that epoch back with `provision --after`"
            ),
            None => Ok(all),
        }
    }
}
