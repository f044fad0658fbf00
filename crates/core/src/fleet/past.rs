//! What an epoch owes to those before it.

use alloc::sync::Arc;
use alloc::vec::Vec;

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

    /// The same fleet, whose fixed stations `joined` in these epochs, by id.
    pub(super) fn with_ages(self: Arc<Self>, joined: impl Iterator<Item = u32>) -> Arc<Self> {
        let fixed = (0..)
            .zip(joined)
            .filter_map(|(id, since)| Some((since, self.index_of(id)?)));
        let mut fixed = Vec::from_iter(fixed);
        fixed.sort_unstable();
        let until = fixed.get(fixed.len() / 8).map(|(since, _)| *since);
        let oldest = fixed.iter().take_while(|(since, _)| Some(*since) <= until);
        let oldest = Vec::from_iter(oldest.map(|(_, index)| *index));
        match oldest.len() == fixed.len() {
            true => self,
            false => Arc::new(Fleet {
                oldest,
                ..Arc::unwrap_or_clone(self)
            }),
        }
    }

    /// Whether the stations that are `among` them stand for the fence: over half of it does. So do two thirds
    /// of its oldest, since the relays of a long extension may not be up yet. Those have joined no later than
    /// the first eighth of the fence. Only in a fence that has grown by half can both sides of a break pass.
    pub fn is_most_of_the_fence(&self, among: impl Fn(StationId) -> bool) -> bool {
        let all = self.fence().map_or(&[][..], |it| &it.fence().stations);
        let oldest = self
            .oldest
            .iter()
            .filter(|&&it| among(all[usize::from(it)].id));
        2 * all.iter().filter(|it| among(it.id)).count() > all.len()
            || 3 * oldest.count() > 2 * self.oldest.len()
    }

    /// Its epoch, as a link of the chain.
    pub fn link(&self) -> &Epoch {
        &self.link
    }

    /// The epoch in which the hardware of rover `id` first joined.
    pub fn joined(&self, id: StationId) -> u32 {
        let membership = self
            .link
            .rovers
            .get(usize::from(id))
            .and_then(Option::as_ref);
        membership.map_or(0, |it| it.since)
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
