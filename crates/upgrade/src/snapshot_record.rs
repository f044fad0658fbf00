//! The snapshot, the orders, and the results that are not proven yet. Only their layout has changed.

use anyhow::{Result, ensure};
use quiet_mesh_core::chain::{Electorate, Header};
use quiet_mesh_core::layout::{Handover, Name};
use quiet_mesh_core::{Field, Fleet, OrderFate, OrderId, Record, Run, StationId, Write, quorum_of};
use serde::ser::SerializeTuple;
use serde::{Serialize, Serializer};

use crate::ledger::{Season, Stamped};
use crate::records::{
    ADOPTED, HANDOVERS, HELD, OUTBOX, Records, SNAPSHOT, UNPROVEN, Value, encoded_as,
};

/// A row began with its term, and the counts of its run and of its claim's.
const RUN_COLUMNS: usize = 3;

/// An empty list, of the notes that a proposal has gained at its end.
const NONE_SINCE: &[()] = &[];

/// The same for an outbox: the receipts that it owes, and the orders that a lost disk had taken.
const OUTBOX_GAINS: [&[()]; 2] = [NONE_SINCE; 2];

/// An epoch, and one of its runs.
type Page = (u32, Run);

/// An order's id, when it was given, its last run, its addressee and its text.
type Letter = (OrderId, u64, Option<Run>, Option<StationId>, String);

/// A snapshot, or the proposal that leads to one.
pub(crate) struct Snapshot<'a> {
    pub fields: Vec<Field>,
    is_proposal: u32,
    pub run: Option<Run>,
    pub epoch: u32,
    proven_epoch: u32,
    pub season: Season,
    rows: Vec<Vec<u32>>,
    rest: Value<'a>,
}

/// Bytes that postcard has written already.
pub(crate) struct Raw<'a>(pub &'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut tuple = to.serialize_tuple(self.0.len())?;
        self.0
            .iter()
            .try_for_each(|it| tuple.serialize_element(it))?;
        tuple.end()
    }
}

impl<'a> Snapshot<'a> {
    pub fn read(records: &'a Records) -> Result<Option<Self>> {
        let Some(mut rest) = records.get(SNAPSHOT)? else {
            return Ok(None);
        };
        let (fields, is_proposal, run, epoch, proven_epoch, season) = rest.part()?;
        let (width, numbers): (usize, Vec<u32>) = rest.part()?;
        ensure!(width >= RUN_COLUMNS, "its snapshot has no rows");
        Ok(Some(Snapshot {
            fields,
            is_proposal,
            run,
            epoch,
            proven_epoch,
            season,
            rows: numbers.chunks_exact(width).map(Vec::from).collect(),
            rest,
        }))
    }

    /// The row of station `id`, and any birthmark in it.
    pub fn row(&self, id: StationId) -> Option<(Stamped, Option<u16>)> {
        let numbers = self.rows.get(usize::from(id))?;
        let birthmark = birthmark(numbers);
        let row = Stamped {
            term: birthmark.map_or(numbers[0].into(), |_| 0),
            run: Run::from(numbers[1]).checked_sub(1),
            values: numbers[RUN_COLUMNS..].into(),
        };
        Some((row, birthmark))
    }

    /// A row now has a salt, which a birthmark becomes, and the epoch that wrote it.
    fn record(&self, fleet: &Fleet) -> (Record, Vec<u8>) {
        let widened = self.rows.iter().flat_map(|row| {
            let (term, salt) = birthmark(row).map_or((row[0], 0), |it| (0, it.into()));
            let name = [
                term,
                row[1],
                row[2],
                salt,
                if row[1] > 0 { self.epoch } else { 0 },
            ];
            name.into_iter().chain(row[RUN_COLUMNS..].iter().copied())
        });
        let Season { number, from } = self.season;
        let head = headed(
            (self.run, self.epoch, self.proven_epoch, number, from),
            fleet,
        );
        let rows = (RUN_COLUMNS + 2 + self.fields.len(), Vec::from_iter(widened));
        let snapshot = (
            &self.fields,
            self.is_proposal,
            head,
            rows,
            Raw(self.rest.bytes),
            NONE_SINCE,
        );
        encoded(Record::Snapshot, &snapshot)
    }
}

/// A snapshot's run and epoch, the latest epoch that it knew to have committed, its season and that one's first run.
type Head = (Option<Run>, u32, u32, u32, Option<Run>);

/// Unless the snapshot shows that the rovers of `fleet` vote alone, that epoch's floor stands in for its voters.
fn headed((run, epoch, proven_epoch, season, season_from): Head, fleet: &Fleet) -> impl Serialize {
    let voters = match [epoch, proven_epoch] == [fleet.epoch(); 2] {
        true => Electorate {
            epoch,
            is_fixed: false,
            quorum: quorum_of(fleet.rovers()) as u16,
            crates_age: 0,
        },
        false => Electorate {
            epoch: 0,
            is_fixed: false,
            quorum: u16::MAX,
            crates_age: 0,
        },
    };
    (
        run.map(|run| Header {
            command: None,
            run,
            epoch,
            season,
            voters,
            joining: None,
            idle_from: None,
        }),
        season_from,
    )
}

/// Format 12's record of the snapshot that release 0.8.0 kept under [`SNAPSHOT`].
pub fn convert_snapshot(record: &[u8], fleet: &Fleet) -> Result<Vec<u8>> {
    let mut rest = Value::of(SNAPSHOT, record)?;
    let (fields, is_proposal, head): (Vec<Field>, u32, Head) = rest.part()?;
    let snapshot = (
        fields,
        is_proposal,
        headed(head, fleet),
        Raw(rest.bytes),
        NONE_SINCE,
    );
    Ok(encoded(Record::Snapshot, &snapshot).1)
}

/// It took the place of term 0 with every bit flipped, which made it later than the row's run.
fn birthmark(row: &[u32]) -> Option<u16> {
    u16::try_from(!row[0]).ok().filter(|_| row[0] > row[1])
}

/// The layouts here are those of format 12, and [`to_format_13`](crate::to_format_13) takes them on.
fn encoded(record: Record, value: &impl Serialize) -> (Record, Vec<u8>) {
    (record, encoded_as(12, record.key(), value))
}

pub(crate) fn convert(
    records: &Records,
    snapshot: Option<&Snapshot>,
    fleet: &Fleet,
) -> Result<Write> {
    let mut write = Write::from_iter(snapshot.map(|it| it.record(fleet)));
    let as_it_is = |record, value: Value| encoded(record, &Raw(value.bytes));
    if let Some(mut value) = records.get(ADOPTED)? {
        write.push(match value.format {
            ..7 => {
                let epoch = snapshot.map_or(0, |it| it.epoch);
                let pages = value
                    .part::<Vec<Run>>()?
                    .into_iter()
                    .map(|run| (epoch, run));
                encoded(Record::Adopted, &Vec::<Page>::from_iter(pages))
            }
            _ => as_it_is(Record::Adopted, value),
        });
    }
    write.push(encoded(Record::Handovers, &handovers(records)?));
    if let Some(value) = records.get(OUTBOX)? {
        write.push(match value.format {
            ..6 => outbox_of_format_5(value)?,
            _ => encoded(Record::Outbox, &(Raw(value.bytes), OUTBOX_GAINS)),
        });
    }
    match records.get(UNPROVEN)? {
        Some(value) if value.format < 8 => write.extend(unproven_in_one_record(value)?),
        Some(value) => {
            write.push(as_it_is(Record::Unproven, value));
            for found in records.of_kind(HELD) {
                write.push(found.map(|(place, value)| as_it_is(Record::Held(place), value))?);
            }
        }
        None => {}
    }
    Ok(write)
}

/// Format 9 also noted each return of earlier hardware, which now only ends the handover before it.
fn handovers(records: &Records) -> Result<Vec<Handover>> {
    let notes = records
        .get(HANDOVERS)?
        .map(|mut it| it.part())
        .transpose()?;
    let notes: Vec<(StationId, u32, Run, Stamped)> = notes.unwrap_or_default();
    let handovers = notes
        .iter()
        .enumerate()
        .filter_map(|(at, &(id, epoch, _, ref left))| {
            let mut others = notes.iter().enumerate().filter(|it| it.1.0 == id);
            if others.clone().any(|it| it.0 < at && it.1.1 >= epoch) {
                return None;
            }
            let left = Name {
                epoch: epoch.checked_sub(1)?,
                term: left.term,
                run: left.run,
                ..Name::default()
            };
            let until = others
                .find(|it| it.0 > at)
                .map(|it| it.1.3.run.unwrap_or(0));
            Some(Handover {
                id,
                epoch,
                left,
                until,
            })
        });
    Ok(handovers.collect())
}

/// It did not say since when an order had waited on its disk, nor when one that had ended was given.
fn outbox_of_format_5(mut value: Value) -> Result<(Record, Vec<u8>)> {
    let open: Vec<(Letter, Option<Run>)> = value.part()?;
    let ended: Vec<(OrderId, [u8; 8], OrderFate)> = value.part()?;
    let open =
        (open.into_iter()).map(|(letter, carried)| (letter.clone(), letter.1 as u32, carried));
    let ended = ended.into_iter().map(|it| (it, None::<()>));
    let before_deadline = (0 as Run, Vec::<()>::new());
    let outbox = (
        Vec::from_iter(open),
        Vec::from_iter(ended),
        before_deadline,
        OUTBOX_GAINS,
    );
    Ok(encoded(Record::Outbox, &outbox))
}

fn unproven_in_one_record(mut value: Value) -> Result<Write> {
    let (mut write, mut links) = (Write::new(), Vec::new());
    for place in 0..value.part::<u64>()? {
        let (page, rests_on): (Page, Option<Page>) = (value.part()?, value.since(7)?);
        let json: Vec<u8> = value.part()?;
        links.push((page, rests_on, !json.is_empty()));
        write.push(encoded(Record::Held(place), &json));
    }
    write.push(encoded(Record::Unproven, &links));
    Ok(write)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quiet_mesh_core::{Boot, Census, Class, Keys, MemoryStore, Node, Role, insecure_secret};

    use super::*;

    /// From the store of a station of 0.3.0, after run 1.
    const OUTBOX_OF_0_3_0: &str = "0502a460c0af38328232000132010304617761790100c4aac5a21cc00455020000055a5a6e657700\
                                   01480c994a9dbf46176b2ddcb0b4ce2d6303000048c9e831ab946615";

    /// The converted records, and a rover that has read them.
    fn converted(records: &Records) -> (MemoryStore, Node) {
        let (class, roles) = (Class::new(4, 1, 3, 3), vec![Role::Rover; 4]);
        let fleet = Fleet::new(class, 0, roles, Arc::new(Census)).unwrap();
        let write = convert(records, None, &fleet).unwrap();
        let write = Vec::from_iter(write.into_iter().map(|it| (it.0.key(), it.1)));
        let write = crate::to_format_13(write, &fleet, 0).unwrap().into_iter();
        let store = MemoryStore(
            write
                .filter_map(|it| Some((Record::from_key(it.0)?, it.1)))
                .collect(),
        );
        let (keys, boot) = (Keys::new(&insecure_secret(0), 0), Boot::Restart { salt: 1 });
        let node = Node::boot(fleet, 0, keys, boot, &store).unwrap();
        (store, node)
    }

    #[test]
    fn the_outbox_of_format_5_opens_whole() {
        let record = const_hex::decode(OUTBOX_OF_0_3_0).unwrap();
        let (store, node) = converted(&Records([(OUTBOX, record)].into()));
        let ids = ["a", "b", "c"].map(OrderId::of_key);
        let (run, unconfirmed) = (0, 0);
        let fates = [
            OrderFate::Delivered { run, unconfirmed },
            OrderFate::Carried(0),
            OrderFate::Waiting,
        ];
        assert_eq!(ids.map(|id| node.order_fate(id)), fates.map(Some));
        assert_eq!(ids.map(|id| node.order_given(id)), [None, Some(0), Some(2)]);
        let open: Vec<(Letter, Run, Option<Run>)> =
            Record::Outbox.decode(&store.0[&Record::Outbox]).unwrap();
        let ((_, _, last_run, to, text), taken, _) = open[0].clone();
        assert_eq!(
            (&*text, to, last_run, taken),
            ("away", Some(3), Some(50), 0)
        );
        assert_eq!(open[1].1, 2, "an order was taken when it was given");
    }

    #[test]
    fn the_unproven_and_adopted_runs_of_format_6_are_read() {
        let (page, json): (Page, _) = ((0, 300), br#"{"excluded":[],"result":7}"#.to_vec());
        let mut records = Records::default();
        records.put(6, UNPROVEN, &vec![(page, &json)]);
        records.put(6, ADOPTED, &vec![page.1]);
        let (store, _) = converted(&records);
        for (record, bytes) in [
            encoded(Record::Adopted, &vec![page]),
            encoded(Record::Unproven, &vec![(page, None::<Page>, true)]),
            encoded(Record::Held(0), &json),
        ] {
            assert_eq!(store.0[&record], bytes, "{record:?}");
        }
    }

    #[test]
    fn each_unproven_result_of_format_7_gets_a_record_and_keeps_its_link() {
        let link = |run: Run| ((0u32, run), run.checked_sub(1).map(|it| (0u32, it)));
        // That of run 0 is empty, as it is once the station has learned it.
        let json = |run: Run| vec![7u8; 30 * run as usize];
        let held = Vec::from_iter((0..100).map(|run| (link(run), json(run))));
        let mut records = Records::default();
        records.put(7, UNPROVEN, &held);
        let (store, _) = converted(&records);
        let links = Vec::from_iter((0..100).map(|run| (link(run), run > 0)));
        let results = (0..100).map(|run| encoded(Record::Held(run), &json(run)));
        for (record, bytes) in results.chain([encoded(Record::Unproven, &links)]) {
            assert_eq!(store.0[&record], bytes, "{record:?}");
        }
    }
}
