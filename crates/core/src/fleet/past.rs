//! What an epoch owes to those before it.

use alloc::sync::Arc;

use super::{Fleet, hash};
use crate::chain::Epoch;
use crate::{Field, FieldKind, StationId};

impl Fleet {
    /// The same fleet as this `link` of a chain, which has its number and its rovers.
    pub fn in_epoch(self: Arc<Self>, link: Epoch) -> Arc<Self> {
        assert!(link.number == self.epoch() && link.ids().eq(self.link.ids()));
        let [was, is] = [&self.link, &link].map(|it| (it.season, it.floor, &it.rovers));
        let binding = match was == is {
            true => self.binding,
            false => hash(&(self.binding, is)),
        };
        Arc::new(Fleet {
            binding,
            link: link.into(),
            ..Arc::unwrap_or_clone(self)
        })
    }

    /// The same fleet after epochs that are on no record, so that a store may have fields which it lacks.
    pub fn with_unknown_past(self: Arc<Self>) -> Arc<Self> {
        Arc::new(Fleet {
            may_drop_fields: true,
            ..Arc::unwrap_or_clone(self)
        })
    }

    /// Its epoch, as a link of the chain.
    pub fn link(&self) -> &Epoch {
        &self.link
    }

    /// The epoch in which the hardware of rover `id` first joined.
    pub fn joined(&self, id: StationId) -> u32 {
        (self.link.rovers.get(id.into())).map_or(0, |it| it.since)
    }

    /// One of a store's `fields` whose inputs this fleet would lose, and must not.
    pub fn dropped_field<'a>(&self, fields: &'a [Field]) -> Option<&'a Field> {
        dropped_field(fields, &self.fields).filter(|_| !self.may_drop_fields)
    }

    /// The season, from 0. Each starts with no tally and no state.
    pub fn season(&self) -> u32 {
        self.link.season
    }
}

/// One of the `held` fields that has inputs, and is not among the `new` as it is.
pub fn dropped_field<'a>(held: &'a [Field], new: &[Field]) -> Option<&'a Field> {
    (held.iter()).find(|it| it.kind != FieldKind::Memo && !new.contains(it))
}
