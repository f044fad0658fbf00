use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::algorithms::places;
use crate::storage::archive::Archive;
use crate::storage::index::Index;
use crate::storage::intake::{Intake, Request, Staged};
use crate::storage::ledger::Ledger;
use crate::storage::store::{encode, load, require};
use crate::{Field, FieldKind, Fleet, Record, StationId, Store, StoreError, Time, Write};

/// The value of [`Record::Ledger`], which is part of every write.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct Head {
    station: StationId,
    fields: Vec<Field>,
    /// The clock at the last write. An earlier reading is a clock that has stepped back.
    pub saved_at: Option<Time>,
    pub ledger: Ledger,
    has_archive: bool,
}

/// What a station keeps on its disk, outcomes aside.
#[derive(Clone)]
pub(crate) struct Durable {
    pub head: Head,
    pub archive: Archive,
    pub intake: Intake,
}

/// Numbers and keys bear on no entry, vote or outcome.
impl Hash for Durable {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.head, &self.archive).hash(state);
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
        let mut archive = match head.has_archive {
            true => require(store, Record::Archive)?,
            false => Archive::default(),
        };
        archive.adopt(fleet.fields(), fleet.class().stations);
        if let Ok(Some(part)) = load(store, Record::OwnEntry) {
            archive.restore(station, part);
        }
        Ok(Durable {
            head,
            archive,
            intake: Intake::new(fleet, index, salt),
        })
    }

    /// The write that saves the ledger with `requests` on top.
    pub fn write(
        &mut self,
        now: Time,
        requests: impl IntoIterator<Item = Request>,
        with_archive: bool,
    ) -> (Staged, Write) {
        self.head.saved_at = Some(now);
        self.head.has_archive |= with_archive;
        let mut head = self.head.clone();
        let (staged, mut write) =
            (self.intake).stage(requests, now.next_run(), (&head.ledger, &head.fields));
        head.apply(&staged);
        write.push(encode(Record::Ledger, &head));
        if with_archive {
            write.push(encode(Record::Archive, &self.archive));
            write.push(encode(Record::OwnEntry, &self.archive.part(head.station)));
        }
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
            has_archive: false,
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

    fn apply(&mut self, staged: &Staged) {
        for &(field, change) in &staged.changes {
            self.ledger.push(staged.first_run, field, change);
        }
    }
}
