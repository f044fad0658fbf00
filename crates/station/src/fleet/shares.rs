//! Which of an epoch's keys each station gets.

use std::collections::{BTreeMap, BTreeSet};

use quiet_mesh_core::{Keys, Readers, Role, Square, StationId};

use super::Roster;
use super::history::History;

impl Roster {
    /// What station `id` may hold of `keys`.
    pub(super) fn keys_of(&self, id: StationId, keys: &Keys) -> Keys {
        match self.role(id) {
            Role::Rover => keys.clone(),
            _ => keys.of_relay(&self.stretch(id)),
        }
    }

    /// The record of its key tree, or else that of a new one.
    pub(super) fn readers(&self) -> Readers {
        self.readers.clone().unwrap_or_else(|| {
            let mut readers = Readers::default();
            readers.lease(0, &self.roles_by_leaf());
            readers
        })
    }

    /// Goes on with the key tree of `last`. Its grants stay if a station `may_lag` behind it.
    pub(super) fn take_readers(
        &mut self,
        history: &History,
        last: &Roster,
        may_lag: bool,
        aired: u32,
    ) {
        let in_tree = || history.rosters().filter(|it| it.lineage == last.lineage);
        let latest = in_tree().next_back().unwrap_or(last);
        let (mut readers, roles) = (
            latest.readers.clone().unwrap_or_default(),
            self.roles_by_leaf(),
        );
        let is_given_twice = in_tree().filter(|it| it.epoch >= latest.epoch).count() > 1;
        if latest.readers.is_some() && (is_given_twice || history.gap(last).is_some()) {
            // An epoch that the record lacks may have replaced any key but a leaf's.
            readers.lease(self.epoch, &vec![Role::Retired; roles.len()]);
        }
        readers.lease(self.epoch, &roles);

        let mut holders = BTreeMap::<_, [Vec<_>; 2]>::new();
        // A relay that has begun an epoch which is taken back has erased the squares that it lost there.
        let undone = history.since(last).flat_map(|it| it.roster.own_moves());
        let ungranted = last
            .moved
            .iter()
            .filter(|_| may_lag && last.readers.is_none());
        let moved = undone.chain(ungranted).flatten();
        let mut in_doubt = BTreeSet::from_iter(moved.flat_map(|&id| last.stretch(id)));
        readers.grants = Vec::from_iter(last.readers().grants.into_iter().filter(|_| may_lag));
        let would_leak = (readers.grants).extract_if(.., |it| {
            it.epoch > aired.max(self.reached) && it.is_open_to_the_retired(&roles)
        });
        in_doubt.extend(would_leak.map(|it| it.square));
        for &id in &self.relays {
            let (had, is_new) = (last.stretch(id), self.joined.get(&id) == Some(&self.epoch));
            for square in self.stretch(id) {
                let [lacking, all] = holders.entry(square).or_default();
                let lacks = !is_new && (in_doubt.contains(&square) || !had.contains(&square));
                lacking.extend(lacks.then_some(self.leaf(id)));
                all.push(self.leaf(id));
            }
        }
        (readers.grants).retain(|it| holders.contains_key(&it.square));
        for (&square, [lacking, all]) in holders.iter().filter(|it| !it.1[0].is_empty()) {
            readers.grant(self.epoch, square, lacking, all);
        }
        self.readers = Some(readers);
    }

    /// The ids whose places it has changed, if it has changed the terrain.
    pub(super) fn own_moves(&self) -> &Option<BTreeSet<StationId>> {
        match self.readers {
            Some(_) => &self.just_moved,
            None => &self.moved,
        }
    }

    fn roles_by_leaf(&self) -> Vec<Role> {
        let mut roles = vec![Role::Retired; self.unused_leaf().into()];
        (self.ids()).for_each(|id| roles[usize::from(self.leaf(id))] = self.role(id));
        roles
    }

    fn stretch(&self, id: StationId) -> Vec<Square> {
        let stretch = self.fence.as_ref().and_then(|fence| {
            let (index, _) = (0..).zip(&fence.stations).find(|it| it.1.id == id)?;
            Some(Square::around(fence, index))
        });
        stretch.unwrap_or_default()
    }
}
