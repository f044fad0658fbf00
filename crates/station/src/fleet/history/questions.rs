//! What commands ask of the history, and note in it.

use anyhow::{Result, bail};
use quiet_mesh_core::chain::Start;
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

    /// When the latest epoch with that `number` starts.
    pub fn start_of(&self, number: u32) -> Result<Option<Start>> {
        let history = History::around(self)?;
        Ok((history.rosters().rfind(|it| it.epoch == number)).map(Roster::start))
    }

    /// Records that the hardware which had `id` `before` that epoch is stolen, though it is shut out already.
    pub fn note_theft(&self, id: StationId, before: u32) -> Result<()> {
        let mut history = History::around(self)?;
        history.notes.insert(Note::Stolen { id, before });
        history.save(self, self.roster.reached)
    }

    /// All the fleet's folders from the oldest, with duplicates for the erased epochs that a station has `held`.
    /// It fails if no folder follows one of those.
    pub fn all(&self, held: &[Roster]) -> Result<Vec<Self>> {
        let history = History::around(self)?;
        let folders = history.folders();
        let kept = folders.keys().last().map(|it| it.1);
        if let Some(Roster { epoch, .. }) = held.iter().rfind(|it| Some(it.epoch) > kept) {
            bail!(
                "the folder of epoch {epoch} is gone: put it back, or take that epoch back with `provision --after`"
            );
        }
        let mut all: Vec<_> = (folders.values().map(|it| Self::open(it))).collect::<Result<_>>()?;
        for erased in held.iter().filter(|it| !folders.contains_key(&it.rank())) {
            all.extend(history.duplicate_of(erased)?);
        }
        all.iter_mut().for_each(|it| it.is_chosen = true);
        all.sort_by_key(|it| it.roster.rank());
        Ok(all)
    }
}
