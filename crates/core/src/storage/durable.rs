use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::algorithms::places;
use crate::book::rows::Stamped;
use crate::storage::index::Index;
use crate::storage::intake::{Intake, Request, Staged};
use crate::storage::ledger::Ledger;
use crate::storage::store::{encode, load, require};
use crate::{Field, FieldKind, Fleet, Record, Run, StationId, Store, StoreError, Time, Write};

/// The value of [`Record::Ledger`], which is part of every write.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct Head {
    station: StationId,
    fields: Vec<Field>,
    /// The clock at the last write. An earlier reading is a clock that has stepped back.
    pub saved_at: Option<Time>,
    pub ledger: Ledger,
    /// The last run that the station knows to be decided.
    pub committed: Option<Run>,
    /// The last run that it ended as the owner of its row.
    pub owned_through: Option<Run>,
    pub has_book: bool,
}

/// A station's own inputs, as its disk keeps them.
#[derive(Clone)]
pub(crate) struct Durable {
    pub head: Head,
    pub intake: Intake,
}

/// Numbers and keys bear on no entry, vote or outcome.
impl Hash for Durable {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.head.hash(state);
    }
}

impl Durable {
    pub fn load(
        fleet: &Fleet,
        station: StationId,
        salt: u64,
        store: &(impl Store + ?Sized),
    ) -> Result<Self, StoreError> {
        let (mut head, index) = match load::<Head>(store, Record::Ledger)? {
            Some(head) => (head, require(store, Record::Index)?),
            None => (Head::new(station), Index::default()),
        };
        if head.station != station {
            return Err(StoreError::Foreign(format!("station {}", head.station)));
        }
        head.adopt(fleet.fields())?;
        Ok(Durable {
            head,
            intake: Intake::new(fleet, index, salt),
        })
    }

    /// The write that saves the ledger with `requests` on top.
    pub fn write(
        &mut self,
        now: Time,
        requests: impl IntoIterator<Item = Request>,
    ) -> (Staged, Write) {
        self.head.saved_at = Some(now);
        let mut head = self.head.clone();
        let (staged, mut write) =
            (self.intake).stage(requests, now.next_run(), (&head.ledger, &head.fields));
        head.apply(&staged);
        write.push(encode(Record::Ledger, &head));
        (staged, write)
    }

    /// Takes in `staged`, now that it is on the disk.
    pub fn confirm(&mut self, staged: &Staged) {
        self.head.apply(staged);
        self.intake.confirm(staged);
    }
}

impl Head {
    fn new(station: StationId) -> Self {
        Head {
            station,
            fields: Vec::new(),
            saved_at: None,
            ledger: Ledger::default(),
            committed: None,
            owned_through: None,
            has_book: false,
        }
    }

    /// Takes up the fleet's fields. A new epoch may have added some, but no input may be dropped.
    fn adopt(&mut self, fields: &[Field]) -> Result<(), StoreError> {
        let is_dropped = |it: &&Field| it.kind != FieldKind::Memo && !fields.contains(it);
        if let Some(Field { name, .. }) = self.fields.iter().find(is_dropped) {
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

    fn apply(&mut self, staged: &Staged) {
        for &(field, change) in &staged.changes {
            self.ledger.push(staged.first_run, field, change);
        }
    }
}
