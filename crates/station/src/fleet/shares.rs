//! Which of an epoch's keys each station gets.

use std::collections::{BTreeMap, BTreeSet};

use quiet_mesh_core::{Keys, Readers, Role, Square, StationId};

use super::roster::Roster;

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
        self.ledger.readers.clone().unwrap_or_else(|| {
            let mut readers = Readers::default();
            readers.lease(0, &self.roles_by_leaf());
            readers
        })
    }

    /// Goes on with the key tree of `last`. Its grants stay, for any relay that has missed them.
    pub(super) fn take_readers(&mut self, last: &Roster, aired: u32) {
        let roles = self.roles_by_leaf();
        let mut readers = last.ledger.readers.clone().unwrap_or_default();
        readers.lease(self.epoch, &roles);
        self.salts.clone_from(&last.salts);
        if (last.ledger.readers.as_ref()).is_none_or(|it| readers.differ_from(it)) {
            (self.salts).add(self.epoch, self.serial(), self.ledger.leaves_given);
        }

        let mut holders = BTreeMap::<_, [Vec<_>; 2]>::new();
        let ungranted = (last.ledger.moved.iter()).filter(|_| last.ledger.readers.is_none());
        let mut in_doubt =
            BTreeSet::from_iter(ungranted.flatten().flat_map(|&id| last.stretch(id)));
        let would_leak = (readers.grants).extract_if(.., |it| {
            it.epoch > aired && it.is_open_to_the_retired(&roles)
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
            readers.grant((self.epoch, &self.salts), square, lacking, all);
        }
        self.ledger.readers = Some(readers);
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
