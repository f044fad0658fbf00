//! The outbox on the disk: all of it as it once was, and each change since. So a write costs what has changed.
//!
//! Invariant: the changes are numbered from 0 with no gap, and the write that saves the whole erases them all.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::edits::Edits;
use super::order::{OrderFate, Summary};
use super::order_log::{Broadcast, OrderLog};
use super::owed::Owed;
use super::withdrawals::{Waiting, Withdrawals};
use super::{Open, Outbox, SENDS};
use crate::snapshot::dispatches::Holders;
use crate::snapshot::orders::{Content, Moment, Receipt};
use crate::storage::store::{encode, load};
use crate::{OrderId, Record, Run, Store, StoreError, Write};

/// No write takes less than a sector, so a change counts as that long at least.
const SECTOR: usize = 512;

/// Makes the records that save an outbox. Each write must reach the disk with all before it, or not at all.
#[derive(Clone, Default)]
pub(crate) struct OutboxWriter {
    /// As the records so far leave it. With none, the next write is whole.
    last: Option<Box<Outbox>>,
    changes: u64,
    /// The bytes that changes may yet take. They get as many as the whole has, so that saving it again at most
    /// doubles what they cost, and they at most double what a start reads.
    room: usize,
}

/// The value of [`Record::OutboxChange`].
#[derive(Clone, Serialize, Deserialize)]
struct Change {
    open: Edits<Open>,
    ended: Edits<Summary>,
    before_deadline: (Run, Edits<(OrderId, OrderFate)>),
    owed: Edits<(Run, Receipt)>,
    taken_before: Edits<OrderId>,
    holders: Edits<(OrderId, Holders)>,
    received: Edits<Receipt>,
    heard: Edits<(OrderId, Run)>,
    undated: Edits<OrderId>,
    given_up: Option<(u32, Run)>,
    log: LogChange,
}

#[derive(Clone, Serialize, Deserialize)]
struct LogChange {
    unannounced: Edits<Content>,
    forgotten: Option<Run>,
    lacks_through: Option<Run>,
    first_after_start: Option<Moment>,
    broadcasts: Edits<Broadcast>,
    missed: Option<Run>,
    waiting: Edits<Waiting>,
}

impl OutboxWriter {
    /// The outbox in `store`, and what goes on from that.
    pub(super) fn read(store: &dyn Store) -> Result<(Outbox, Self), StoreError> {
        let mut outbox: Outbox = load(store, Record::Outbox)?.unwrap_or_default();
        outbox.log = load(store, Record::OrderLog)?.unwrap_or_default();
        let mut writer = OutboxWriter::default();
        while SENDS
            && let record = Record::OutboxChange(writer.changes)
            && let Some(change) = load::<Change>(store, record)?
        {
            (change.apply(&mut outbox)).ok_or(StoreError::Damaged(record))?;
            writer.changes += 1;
        }
        Ok((outbox, writer))
    }

    /// The records that bring the disk up to `outbox`.
    pub fn records(&mut self, outbox: &Outbox) -> Write {
        if let Some(last) = self.last.as_deref_mut().filter(|_| SENDS) {
            let change = Change::between(last, outbox);
            let record = encode(Record::OutboxChange(self.changes), &change);
            if let Some(room) = self.room.checked_sub(record.1.len().max(SECTOR)) {
                change.apply(last).expect("it is a change of this outbox");
                last.started_before = outbox.started_before;
                debug_assert_eq!(last, outbox);
                (self.changes, self.room) = (self.changes + 1, room);
                return vec![record];
            }
        }
        let mut write = vec![
            encode(Record::Outbox, outbox),
            encode(Record::OrderLog, &outbox.log),
        ];
        if SENDS {
            self.room = write.iter().map(|it| it.1.len()).sum();
            self.last = (self.room >= SECTOR).then(|| Box::new(outbox.clone()));
            let changes = 0..core::mem::take(&mut self.changes);
            write.extend(changes.map(|it| (Record::OutboxChange(it), Vec::new())));
        }
        write
    }
}

impl Outbox {
    /// Takes the `records` of a write that has been synced, but for the order log, which nobody is told of.
    /// Returns whether any was of the outbox.
    pub fn note_saved(&mut self, records: &BTreeMap<Record, Vec<u8>>) -> bool {
        const OWN: &str = "the writer has made it of this outbox";
        let whole = records.get(&Record::Outbox);
        if let Some(bytes) = whole {
            *self = Record::Outbox.decode(bytes).expect(OWN);
        }
        let mut has_news = whole.is_some();
        if SENDS {
            let changes = records.range(Record::OutboxChange(0)..=Record::OutboxChange(u64::MAX));
            for (record, bytes) in changes.filter(|it| !it.1.is_empty()) {
                let change: Change = record.decode(bytes).expect(OWN);
                change.apply_but_for_log(self).expect(OWN);
                has_news = true;
            }
        }
        has_news
    }
}

impl Change {
    fn between(old: &Outbox, new: &Outbox) -> Self {
        let Outbox {
            open,
            ended,
            before_deadline: (run, told),
            owed: Owed(owed),
            taken_before,
            holders,
            received,
            heard,
            undated,
            given_up,
            log,
            started_before: _,
        } = new;
        let order_of = |it: &Receipt| (it.from, it.content);
        let told = Edits::between([&old.before_deadline.1, told], |it| it.0);
        Change {
            open: Edits::between([&old.open, open], |it| it.letter.id),
            ended: Edits::between([&old.ended, ended], |it| it.id),
            before_deadline: (*run, told),
            owed: Edits::between([&old.owed.0, owed], |it| order_of(&it.1)),
            taken_before: Edits::between([&old.taken_before, taken_before], |it| *it),
            holders: Edits::between([&old.holders, holders], |it| it.0),
            received: Edits::between([&old.received, received], order_of),
            heard: Edits::between([&old.heard, heard], |it| it.0),
            undated: Edits::between([&old.undated, undated], |it| *it),
            given_up: *given_up,
            log: LogChange::between(&old.log, log),
        }
    }

    /// None if it cannot be a change of this `outbox`.
    fn apply(self, outbox: &mut Outbox) -> Option<()> {
        self.apply_but_for_log(outbox)?.apply(&mut outbox.log)
    }

    fn apply_but_for_log(self, outbox: &mut Outbox) -> Option<LogChange> {
        self.open.apply(&mut outbox.open)?;
        self.ended.apply(&mut outbox.ended)?;
        (self.before_deadline.1).apply(&mut outbox.before_deadline.1)?;
        self.owed.apply(&mut outbox.owed.0)?;
        self.taken_before.apply(&mut outbox.taken_before)?;
        self.holders.apply(&mut outbox.holders)?;
        self.received.apply(&mut outbox.received)?;
        self.heard.apply(&mut outbox.heard)?;
        self.undated.apply(&mut outbox.undated)?;
        (outbox.before_deadline.0, outbox.given_up) = (self.before_deadline.0, self.given_up);
        Some(self.log)
    }
}

impl LogChange {
    fn between(old: &OrderLog, new: &OrderLog) -> Self {
        let OrderLog {
            unannounced,
            forgotten,
            lacks_through,
            first_after_start,
            broadcasts,
            withdrawals: Withdrawals { missed, waiting },
        } = new;
        LogChange {
            unannounced: Edits::between([&old.unannounced, unannounced], |it| *it),
            forgotten: *forgotten,
            lacks_through: *lacks_through,
            first_after_start: *first_after_start,
            broadcasts: Edits::between([&old.broadcasts, broadcasts], |it| it.letter.id),
            missed: *missed,
            waiting: Edits::between([&old.withdrawals.waiting, waiting], |it| it.content),
        }
    }

    fn apply(self, log: &mut OrderLog) -> Option<()> {
        (log.forgotten, log.lacks_through) = (self.forgotten, self.lacks_through);
        (log.first_after_start, log.withdrawals.missed) = (self.first_after_start, self.missed);
        self.unannounced.apply(&mut log.unannounced)?;
        self.broadcasts.apply(&mut log.broadcasts)?;
        self.waiting.apply(&mut log.withdrawals.waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;
    use crate::snapshot::orders::{Letter, Terms};
    use crate::storage::lineage::Lineage;
    use crate::wire::mix::mix;

    const TEXT_LEN: usize = 48;

    fn give(outbox: &mut Outbox, number: u64) {
        let letter = Letter {
            id: OrderId::of_key(&format!("{number}")),
            given: Moment {
                run: number / 64,
                place: number as u32 % 64,
            },
            terms: Terms::new(None, false),
            to: Some((number % 800) as u16),
            text: format!("{number:TEXT_LEN$}"),
        };
        outbox.open.push_back(Open {
            letter,
            taken: number / 64,
            carried: None,
        });
    }

    #[test]
    fn orders_and_withdrawals_write_bytes_in_proportion_to_their_number() {
        let (mut outbox, mut writer) = (Outbox::default(), OutboxWriter::default());
        let (count, mut written) = (2000, 0);
        for step in 0..2 * count {
            match outbox.open.get(outbox.open.len() / 2) {
                Some(it) if step >= count => {
                    outbox.withdraw(it.letter.id, None, &mut Lineage::default())
                }
                _ => give(&mut outbox, step as u64),
            }
            written += (writer.records(&outbox).iter().map(|it| it.1.len())).sum::<usize>();
        }
        assert!(outbox.open.is_empty());
        assert!(written < 2 * count * 2 * SECTOR, "{written} bytes");
    }

    /// Writes pile up while the disk is busy or fails, and one that has failed may have landed.
    #[test]
    fn a_start_finds_the_outbox_as_the_last_write_to_land_left_it() {
        let (mut outbox, mut writer) = (Outbox::default(), OutboxWriter::default());
        let (mut store, mut waiting) = (MemoryStore::default(), BTreeMap::new());
        let (mut saved, mut landed, mut most_changes) = (outbox.clone(), outbox.clone(), 0);
        for step in 0..3000 {
            let draw = |what: u64, below: usize| (mix(step, what) % below.max(1) as u64) as usize;
            let place = draw(0, outbox.open.len());
            match (draw(1, 12), outbox.open.get(place).cloned()) {
                (0, Some(it)) => outbox.withdraw(it.letter.id, None, &mut Lineage::default()),
                (1, Some(it)) => outbox.end(OrderFate::Expired, |own| *own == it),
                (2, Some(_)) => outbox.open[place].carried = Some(step),
                (3, Some(it)) => outbox.log.add_broadcast(it.letter, step),
                (4, Some(it)) => {
                    outbox.taken_before.push(it.letter.id);
                    outbox.undated.push(it.letter.id);
                    outbox.heard.push((it.letter.id, step));
                    outbox.holders.push((it.letter.id, Holders::default()));
                    outbox.log.unannounced.push(it.letter.content());
                }
                (5, Some(it)) => {
                    let (from, content) = (1, it.letter.content());
                    let receipt = Receipt {
                        from,
                        content,
                        run: step,
                        is_for_all: false,
                    };
                    outbox.owe(step, receipt);
                    outbox.lack_orders_through(step);
                    outbox.note_doubt(Some(step));
                    outbox.hold_until_deadline(step, &saved);
                }
                _ => give(&mut outbox, step),
            }
            waiting.extend(writer.records(&outbox));
            most_changes = most_changes.max(writer.changes);
            let (lands, is_synced) = (draw(2, 3) > 0, draw(3, 4) > 0);
            if lands {
                store.put(&Vec::from_iter(waiting.clone())).unwrap();
                landed = outbox.clone();
            }
            if lands && is_synced {
                assert!(saved.note_saved(&core::mem::take(&mut waiting)));
                let log = saved.log.clone();
                assert_eq!(
                    saved,
                    Outbox {
                        log,
                        ..outbox.clone()
                    }
                );
            }
            let found = OutboxWriter::read(&store).unwrap();
            assert_eq!(found.0, landed);
            if draw(4, 200) == 0 {
                (saved, waiting) = (landed.clone(), BTreeMap::new());
                (outbox, writer) = found;
            }
        }
        assert!(most_changes > 50, "{most_changes}");
    }
}
