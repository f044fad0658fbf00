//! Which of an epoch's keys each station gets.

use std::collections::BTreeSet;

use quiet_mesh_core::{Keys, Readers, Role, Square, StationId};

use super::Roster;

impl Roster {
    /// What station `id` may hold of `keys`.
    pub(super) fn keys_of(&self, id: StationId, keys: &Keys) -> Keys {
        match self.role(id) {
            Role::Rover => keys.clone(),
            _ => keys.of_relay(&self.stretch(id)),
        }
    }

    /// Whom its announcement is for. It has the squares around each station that has moved.
    pub(super) fn readers(&self) -> Readers {
        let with = |role| self.ids().filter(move |&id| self.role(id) == role);
        let moved = self.moved.iter().flatten();
        let new_squares = BTreeSet::from_iter(moved.flat_map(|&id| self.stretch(id)));
        Readers {
            rovers: with(Role::Rover).map(|id| self.leaf(id)).collect(),
            relays: with(Role::Relay)
                .map(|id| (self.leaf(id), self.stretch(id)))
                .collect(),
            revoked: self.revoked_leaves(),
            new_squares: new_squares.into_iter().collect(),
        }
    }

    fn stretch(&self, id: StationId) -> Vec<Square> {
        let stretch = self.fence.as_ref().and_then(|fence| {
            let (index, _) = (0..).zip(&fence.stations).find(|it| it.1.id == id)?;
            Some(Square::around(fence, index))
        });
        stretch.unwrap_or_default()
    }
}
