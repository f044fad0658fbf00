use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::archive::Archive;
use crate::ledger::{Ledger, changed};
use crate::store::{encode, load};
use crate::{
    Ack, Change, Field, FieldKind, Fleet, Input, Record, Refusal, Run, StationId, Store,
    StoreError, Time, Write,
};

/// How many idempotency keys a station remembers.
pub const RECEIPTS: usize = 4096;

/// The value of [`Record::Ledger`], which is part of every write.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub(crate) struct Head {
    station: StationId,
    fields: Vec<Field>,
    /// The clock at the last write. An earlier reading is a clock that has stepped back.
    pub saved_at: Option<Time>,
    pub ledger: Ledger,
    /// Receipts ever given. One with a higher number is left from a write that failed.
    receipts: u64,
    has_archive: bool,
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
struct Receipt {
    number: u64,
    key: KeyHash,
    field: u8,
    change: Change,
    first_run: Run,
}

type KeyHash = [u8; 16];

/// An input that names a field of the right kind.
#[derive(Clone, Copy, Debug, Hash)]
pub(crate) struct Request {
    pub ticket: u64,
    field: usize,
    change: Change,
    key: Option<KeyHash>,
}

/// The inputs of one write. They reach the ledger in memory only once they are on the disk.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Staged {
    pub first_run: Run,
    pub answers: Vec<(u64, Result<Ack, Refusal>)>,
    pub changes: Vec<(usize, Change)>,
    receipts: Vec<Receipt>,
}

/// What a station keeps on its disk, outcomes aside.
#[derive(Clone, Hash)]
pub(crate) struct Durable {
    pub head: Head,
    pub archive: Archive,
    receipts: VecDeque<Receipt>,
}

impl Request {
    pub fn new(fleet: &Fleet, ticket: u64, input: &Input) -> Result<Self, Refusal> {
        let filled = || {
            let fields = fleet.fields().iter().enumerate();
            fields.filter(|(_, field)| field.kind != FieldKind::Memo)
        };
        let Some((index, field)) = filled().find(|(_, field)| field.name == input.field) else {
            let known: Vec<String> = filled().map(|(_, it)| format!("`{}`", it.name)).collect();
            return Err(Refusal::UnknownField {
                field: input.field.clone(),
                known: known.join(", "),
            });
        };
        let is_tally = field.kind == FieldKind::Tally;
        if is_tally != matches!(input.change, Change::Add(_)) {
            return Err(Refusal::WrongChange {
                field: field.name.clone(),
                takes: if is_tally { "add" } else { "set" },
            });
        }
        let change = match input.change {
            Change::Set(value) => {
                Change::Set(field.to_stored(value).ok_or_else(|| overflow(field))?)
            }
            add => add,
        };
        Ok(Request {
            ticket,
            field: index,
            change,
            key: input.key.as_deref().map(hash_key),
        })
    }
}

impl Durable {
    pub fn load(
        fleet: &Fleet,
        station: StationId,
        store: &(impl Store + ?Sized),
    ) -> Result<Self, StoreError> {
        let head = load(store, Record::Ledger)?.unwrap_or_else(|| Head {
            station,
            fields: fleet.fields().to_vec(),
            saved_at: None,
            ledger: Ledger::default(),
            receipts: 0,
            has_archive: false,
        });
        if head.station != station {
            return Err(StoreError::Foreign(format!("station {}", head.station)));
        }
        if head.fields != fleet.fields() {
            let names: Vec<&str> = head.fields.iter().map(|field| &*field.name).collect();
            return Err(StoreError::Foreign(format!(
                "an algorithm with other fields: {names:?}"
            )));
        }
        let mut archive = match load(store, Record::Archive)? {
            Some(archive) => archive,
            None if head.has_archive => return Err(StoreError::Damaged(Record::Archive)),
            None => Archive::new(head.fields.len()),
        };
        archive.cover(fleet.class().stations);
        let mut receipts = VecDeque::new();
        for number in head.receipts.saturating_sub(RECEIPTS as u64)..head.receipts {
            let record = Record::Receipt(number % RECEIPTS as u64);
            let receipt: Receipt = load(store, record)?.ok_or(StoreError::Damaged(record))?;
            if receipt.number == number {
                receipts.push_back(receipt);
            }
        }
        Ok(Durable {
            head,
            archive,
            receipts,
        })
    }

    /// Whether the input with this key and first run is on the disk. None if its receipt is too
    /// old to be kept.
    pub fn holds(&self, key: &str, first_run: Run) -> Option<bool> {
        let key = hash_key(key);
        let receipt = self.receipts.iter().find(|it| it.key == key);
        // An old disk can hold an earlier attempt, which was refused and landed all the same.
        if receipt.is_some_and(|it| it.first_run < first_run) {
            return None;
        }
        let found = receipt.is_some_and(|it| it.first_run == first_run);
        let oldest = self.receipts.front().filter(|oldest| oldest.number > 0);
        (found || oldest.is_none_or(|oldest| oldest.first_run < first_run)).then_some(found)
    }

    /// The [`receipt_id`] of each input on the disk whose first run is after `anchor`, and no later
    /// than the first run to start after `restart`.
    pub fn receipts_between(&self, anchor: Option<Run>, restart: Option<Run>) -> Vec<u64> {
        let last = restart.map_or(0, |run| run + 1);
        let receipts = self.receipts.iter();
        let between = receipts.filter(|it| Some(it.first_run) > anchor && it.first_run <= last);
        between.map(|it| short_id(it.key, it.first_run)).collect()
    }

    /// Answers each request as it will be answered if the next write succeeds.
    pub fn stage(&self, requests: impl IntoIterator<Item = Request>, first_run: Run) -> Staged {
        let mut staged = Staged {
            first_run,
            ..Staged::default()
        };
        let mut totals = self.head.ledger.totals();
        for request in requests {
            let answer = self.stage_one(request, &mut totals[request.field], &mut staged);
            staged.answers.push((request.ticket, answer));
        }
        staged
    }

    fn stage_one(
        &self,
        Request {
            field, change, key, ..
        }: Request,
        total: &mut u64,
        staged: &mut Staged,
    ) -> Result<Ack, Refusal> {
        let mut receipts = self.receipts.iter().chain(&staged.receipts);
        if let Some(first) = key.and_then(|key| receipts.find(|receipt| receipt.key == key)) {
            return if (usize::from(first.field), first.change) == (field, change) {
                Ok(Ack {
                    first_run: first.first_run,
                    repeat: true,
                })
            } else {
                Err(Refusal::KeyReused)
            };
        }
        let limit = &self.head.fields[field];
        if changed(*total, Some(change)) > limit.stored_max().into() {
            return Err(overflow(limit));
        }
        *total = changed(*total, Some(change));
        staged.changes.push((field, change));
        if let Some(key) = key {
            staged.receipts.push(Receipt {
                number: self.head.receipts + staged.receipts.len() as u64,
                key,
                field: field as u8,
                change,
                first_run: staged.first_run,
            });
        }
        Ok(Ack {
            first_run: staged.first_run,
            repeat: false,
        })
    }

    /// The write that saves the ledger with `staged` on top.
    pub fn write(&mut self, now: Time, staged: &Staged, with_archive: bool) -> Write {
        self.head.saved_at = Some(now);
        self.head.has_archive |= with_archive;
        let mut head = self.head.clone();
        head.apply(staged);
        let mut write = vec![encode(Record::Ledger, &head)];
        if with_archive {
            write.push(encode(Record::Archive, &self.archive));
        }
        for receipt in &staged.receipts {
            let place = receipt.number % RECEIPTS as u64;
            write.push(encode(Record::Receipt(place), receipt));
        }
        write
    }

    /// Takes in `staged`, now that it is on the disk.
    pub fn confirm(&mut self, staged: &Staged) {
        self.head.apply(staged);
        self.receipts.extend(&staged.receipts);
        self.receipts
            .drain(..self.receipts.len().saturating_sub(RECEIPTS));
    }
}

impl Head {
    fn apply(&mut self, staged: &Staged) {
        for &(field, change) in &staged.changes {
            self.ledger.push(staged.first_run, field, change);
        }
        self.receipts += staged.receipts.len() as u64;
    }
}

fn overflow(field: &Field) -> Refusal {
    Refusal::Overflow {
        field: field.name.clone(),
        max: field.max(),
    }
}

/// Names the input with this key and first run.
pub(crate) fn receipt_id(key: &str, first_run: Run) -> u64 {
    short_id(hash_key(key), first_run)
}

fn short_id(key: KeyHash, first_run: Run) -> u64 {
    u64::from_le_bytes(key.as_chunks().0[0]) ^ first_run
}

fn hash_key(key: &str) -> KeyHash {
    blake3::hash(key.as_bytes()).as_bytes().as_chunks().0[0]
}
