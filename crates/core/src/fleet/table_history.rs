//! What rovers need to open the rows that earlier epochs have left in the relays' snapshot. Relays cannot
//! seal those again, and any number of changes may take force while no rover is on.

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use super::Fleet;
use crate::algorithms::sealed_widths;
use crate::chain::{Electorate, Epoch};
use crate::{Algorithm, Class, StationId};

/// It is part of an epoch, and holds no secret. The default is that of one which has no sealed rows before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableHistory {
    /// The first epoch that it covers, and the salt of the present row key.
    pub(crate) start: Option<(u32, [u8; 8])>,
    /// The rovers that were added together. Each group shuffles its ids into its aliases, for life.
    pub(crate) groups: Vec<Vec<Range<StationId>>>,
    /// Oldest first, each after the last epoch that had it.
    pub(crate) layouts: Vec<(u32, RowLayout)>,
    /// The same for the earlier row keys, each under the next. Only a change that shuts a rover out, or is
    /// carried by hand, adds one.
    pub(crate) links: Vec<(u32, [u8; 16])>,
}

/// What a sealed row and a sealed state have, in their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RowLayout {
    /// The bytes of its values, with no tail.
    pub len: usize,
    /// Each with its bits.
    pub fields: Vec<(String, u32)>,
    pub states: Vec<String>,
}

impl RowLayout {
    fn of(class: &Class, algorithm: &dyn Algorithm) -> RowLayout {
        let (mut class, fields, needs) = (class.clone(), algorithm.fields(), algorithm.needs());
        class.widen_for_sealing(algorithm);
        let widths = sealed_widths(&fields, &needs);
        RowLayout {
            len: class.values_len(),
            fields: Vec::from_iter(fields.into_iter().map(|it| it.name).zip(widths)),
            states: needs.states,
        }
    }
}

impl TableHistory {
    /// Notes how the rows of its parent `epoch` were laid out, if the child's class and algorithm change that.
    pub fn keep_layout(&mut self, epoch: u32, parent_and_child: [(&Class, &dyn Algorithm); 2]) {
        let [old, new] = parent_and_child.map(|it| RowLayout::of(it.0, it.1));
        self.layouts = Vec::from_iter((old != new).then_some((epoch, old)));
    }

    /// A history begins with one group. Only where the vote has yet to pass from the rovers to the fence are
    /// there more, since the relays must then count a quorum of rovers by their aliases.
    pub(crate) fn groups(&self, link: &Epoch) -> Vec<Vec<Range<StationId>>> {
        if self.start.is_some() {
            return self.groups.clone();
        }
        let votes = |id| {
            let epochs = (link.floor.epoch..=link.number).filter(|_| !link.floor.is_fixed);
            let votes = epochs.map(|epoch| {
                link.is_among(
                    Electorate {
                        epoch,
                        ..link.floor
                    },
                    id,
                )
            });
            votes.fold(0, |all, it| crate::wire::mix::mix(all, it.into()))
        };
        let mut ids = Vec::from_iter(link.ids().map(|id| (votes(id), id)));
        ids.sort_unstable();
        let groups = ids.chunk_by(|a, b| a.0 == b.0);
        Vec::from_iter(groups.map(|it| ranges(it.iter().map(|it| it.1))))
    }
}

impl Fleet {
    /// The same fleet with this `history`.
    pub fn with_table_history(self: Arc<Self>, history: TableHistory) -> Arc<Self> {
        Arc::new(Fleet {
            history: history.into(),
            ..Arc::unwrap_or_clone(self)
        })
    }

    /// Says whether every row of its season was sealed with a check, so that one with none has had it cut off.
    /// Only the signed epoch can tell: all else that dates a row comes from the relays.
    pub fn with_checked_rows(self: Arc<Self>, has_checked_rows: bool) -> Arc<Self> {
        Arc::new(Fleet {
            has_checked_rows,
            ..Arc::unwrap_or_clone(self)
        })
    }

    /// What it owes to the sealed rows of earlier epochs.
    pub fn table_history(&self) -> &TableHistory {
        &self.history
    }

    /// Whether its rovers can open what was sealed in `epoch`.
    pub(crate) fn opens_rows_of(&self, epoch: u32) -> bool {
        epoch >= self.history.start.map_or(self.epoch(), |it| it.0)
    }

    pub(crate) fn row_layout(&self, epoch: u32) -> RowLayout {
        let earlier = self.history.layouts.iter().find(|it| epoch <= it.0);
        earlier.map_or_else(
            || RowLayout::of(&self.class, self.algorithm()),
            |it| it.1.clone(),
        )
    }

    /// The ids that a rover of this epoch may have as its alias, in the order of their numbers on the air.
    /// A retired rover's stays among them, since relays must not learn whose alias that was.
    pub(crate) fn aliased(&self) -> impl Iterator<Item = StationId> {
        let is_grouped = |id| (self.history.groups.iter().flatten()).any(|it| it.contains(&id));
        (0..self.class.stations as StationId).filter(move |&id| self.is_rover(id) || is_grouped(id))
    }
}

/// Ascending ids as the fewest ranges.
pub(crate) fn ranges(ids: impl Iterator<Item = StationId>) -> Vec<Range<StationId>> {
    let mut ranges = Vec::<Range<StationId>>::new();
    for id in ids {
        match ranges.last_mut().filter(|it| it.end == id) {
            Some(last) => last.end += 1,
            None => ranges.push(id..id + 1),
        }
    }
    ranges
}
