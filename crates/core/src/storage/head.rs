use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::algorithms::places;
use crate::book::rows::Stamped;
use crate::storage::inputs::index::Index;
use crate::storage::inputs::intake::Staged;
use crate::storage::inputs::ledger::Ledger;
use crate::storage::store::{load, require};
use crate::{Field, Fleet, Record, Run, StationId, Store, StoreError, Time};

/// The value of [`Record::Ledger`], which is part of every write.
#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub(crate) struct Head {
    station: StationId,
    pub fields: Vec<Field>,
    /// The clock at the last write. An earlier reading is a clock that has stepped back.
    pub saved_at: Option<Time>,
    pub ledger: Ledger,
    /// The last run that the station knows to be decided.
    pub committed: Option<Run>,
    /// The last run that it ended as the owner of its row.
    pub owned_through: Option<Run>,
    pub has_book: bool,
}

impl Head {
    /// The head and the index in `store`, which must be this station's or empty.
    pub fn load(
        fleet: &Fleet,
        station: StationId,
        store: &dyn Store,
    ) -> Result<(Self, Index), StoreError> {
        let (mut head, index) = match load::<Head>(store, Record::Ledger)? {
            Some(head) if head.station != station => {
                return Err(StoreError::Foreign(format!("station {}", head.station)));
            }
            Some(head) => (head, require(store, Record::Index)?),
            None => Default::default(),
        };
        head.station = station;
        head.adopt(fleet)?;
        Ok((head, index))
    }

    /// Takes up the fleet's fields. A new epoch may have added some, but no input may be dropped.
    pub fn adopt(&mut self, fleet: &Fleet) -> Result<(), StoreError> {
        let fields = fleet.fields();
        if let Some(Field { name, .. }) = fleet.dropped_field(&self.fields) {
            let whose = format!("an algorithm with other fields, such as `{name}`");
            return Err(StoreError::Foreign(whose));
        }
        self.ledger.rearrange(&places(&self.fields, fields));
        self.fields = fields.to_vec();
        Ok(())
    }

    /// Whether the ledger shows that a copy of the station made `stamped`.
    pub fn shows_copy(&self, stamped: Stamped) -> bool {
        self.ledger.is_foreign(stamped, self.owned_through)
    }

    pub fn apply(&mut self, staged: &Staged) {
        for &(field, change) in &staged.changes {
            self.ledger.push(staged.first_run, field, change);
        }
    }
}
