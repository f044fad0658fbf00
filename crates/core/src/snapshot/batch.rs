//! The form in which missed results cross a fence: many under one seal, with a number for each usual name.
//!
//! Relays see its length. So every number, boolean and null takes as much as any other, and each
//! result's texts are padded. Other names are texts, since they may be values, as a site's is.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::decision::Ids;
use crate::{Decision, Fleet, Run};

const TEXT_STEP: usize = 64;

/// Those in the results of the built-in algorithms.
const NAMES: &str = "coordinator count sum season_sum follows relays_down station value mean edges \
                     counts winner votes id from to text given last_run";

/// One [`Packed`] after another.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Batch(Vec<u8>);

#[derive(Serialize, Deserialize)]
struct Packed {
    run: Run,
    excluded: Ids,
    result: Item,
    /// The result's texts, and then padding.
    text: String,
}

/// That of a text. No result that is passed on has a longer one.
type Len = [u8; 2];

#[derive(Serialize, Deserialize)]
enum Item {
    Scalar(Scalar, [u8; 8]),
    Text(Len),
    List(Vec<Item>),
    Map(Vec<(Name, Item)>),
}

/// The length of a text, or the complement of a place among the usual names.
type Name = Len;

#[derive(Serialize, Deserialize)]
enum Scalar {
    Null,
    Bool,
    Unsigned,
    Signed,
    Float,
}

impl Batch {
    /// Adds a decision, unless it has others and would then outgrow its `room`.
    pub fn add(&mut self, fleet: &Fleet, run: Run, decision: &Decision, room: usize) -> bool {
        let mut text = String::new();
        let result = Item::of(&decision.result, &usual_names(fleet), &mut text);
        let padding = text.len().next_multiple_of(TEXT_STEP) - text.len();
        let packed = Packed {
            run,
            excluded: Ids::of(&decision.excluded),
            result,
            text: text + &" ".repeat(padding),
        };
        let bytes = postcard::to_allocvec(&packed).expect("plain data");
        let fits = self.0.is_empty() || self.0.len() + bytes.len() <= room;
        self.0.extend(bytes.into_iter().filter(|_| fits));
        fits
    }

    /// It ends at the first that is no decision of the `fleet`.
    pub fn decisions(&self, fleet: &Fleet) -> impl Iterator<Item = (Run, Decision)> {
        let (mut rest, names) = (&self.0[..], usual_names(fleet));
        core::iter::from_fn(move || {
            let packed: Packed;
            (packed, rest) = postcard::take_from_bytes(rest).ok()?;
            let result = packed.result.unpack(&names, &mut &*packed.text)?;
            Some((
                packed.run,
                packed.excluded.decision(result, fleet.class().stations)?,
            ))
        })
    }
}

fn usual_names(fleet: &Fleet) -> Vec<String> {
    let own = fleet.algorithm().name();
    NAMES
        .split(' ')
        .chain(own.split(' '))
        .map(String::from)
        .collect()
}

impl Item {
    fn of(value: &Value, names: &[String], text: &mut String) -> Item {
        match value {
            Value::Null => Item::Scalar(Scalar::Null, [0; 8]),
            Value::Bool(it) => Item::Scalar(Scalar::Bool, [u8::from(*it); 8]),
            Value::Number(it) => match (it.as_u64(), it.as_i64(), it.as_f64()) {
                (Some(it), ..) => Item::Scalar(Scalar::Unsigned, it.to_le_bytes()),
                (_, Some(it), _) => Item::Scalar(Scalar::Signed, it.to_le_bytes()),
                (.., it) => Item::Scalar(Scalar::Float, it.unwrap_or(0.0).to_le_bytes()),
            },
            Value::String(it) => Item::Text(put(it, text)),
            Value::Array(all) => {
                Item::List(all.iter().map(|it| Item::of(it, names, text)).collect())
            }
            Value::Object(all) => {
                let pair = |(name, it): (&String, _)| {
                    let name = match names.iter().position(|it| it == name) {
                        Some(place) => (!place as u16).to_le_bytes(),
                        None => put(name, text),
                    };
                    (name, Item::of(it, names, text))
                };
                Item::Map(all.iter().map(pair).collect())
            }
        }
    }

    fn unpack(self, names: &[String], text: &mut &str) -> Option<Value> {
        Some(match self {
            Item::Scalar(Scalar::Null, _) => Value::Null,
            Item::Scalar(Scalar::Bool, it) => (it[0] != 0).into(),
            Item::Scalar(Scalar::Unsigned, it) => u64::from_le_bytes(it).into(),
            Item::Scalar(Scalar::Signed, it) => i64::from_le_bytes(it).into(),
            Item::Scalar(Scalar::Float, it) => f64::from_le_bytes(it).into(),
            Item::Text(len) => take(len, text)?.into(),
            Item::List(all) => {
                let all = all.into_iter().map(|it| it.unpack(names, text));
                Value::Array(all.collect::<Option<_>>()?)
            }
            Item::Map(all) => {
                let mut map = serde_json::Map::new();
                for (name, it) in all {
                    let usual = names.get(usize::from(!u16::from_le_bytes(name))).cloned();
                    map.insert(usual.or_else(|| take(name, text))?, it.unpack(names, text)?);
                }
                map.into()
            }
        })
    }
}

fn put(part: &str, text: &mut String) -> Len {
    text.push_str(part);
    (part.len() as u16).to_le_bytes()
}

fn take(len: Len, text: &mut &str) -> Option<String> {
    let part;
    (part, *text) = text.split_at_checked(u16::from_le_bytes(len).into())?;
    Some(part.into())
}

const _: () = assert!(crate::fleet::lengths::room::MAX_RESULT_LEN <= i16::MAX as usize);

#[test]
fn a_batch_reads_back_and_its_length_shows_no_number_and_little_of_a_text() {
    use serde_json::json;
    let (class, roles) = (crate::Class::new(5, 1, 4, 4), vec![crate::Role::Rover; 5]);
    let fleet = Fleet::new(class, 0, roles, alloc::sync::Arc::new(crate::Census)).unwrap();
    let values = json!([
        null,
        true,
        false,
        0,
        u64::MAX,
        i64::MIN,
        -0.0,
        1.0,
        0.1 + 0.2
    ]);
    let lens = (values.as_array().unwrap().iter().zip(1..)).map(|(value, len)| {
        let results = [
            json!({ "a": [value, {}], "text": "é".repeat(len) }),
            json!({ "b": { "a".repeat(len): "x", "c": value } }),
        ];
        let decision = |result| Decision {
            excluded: vec![1, 4],
            result,
        };
        let (all, mut batch) = (
            Vec::from_iter((7..).zip(results.map(decision))),
            Batch::default(),
        );
        assert!(all.iter().all(|it| batch.add(&fleet, it.0, &it.1, 1_000)));
        assert!(!batch.add(&fleet, 9, &decision(json!({ "late": 0 })), 0));
        assert_eq!(Vec::from_iter(batch.decisions(&fleet)), all);
        batch.0.len()
    });
    assert_eq!(alloc::collections::BTreeSet::from_iter(lens).len(), 1);
}

/// Builds that disagreed on the usual names would learn each other's results with the numbers swapped.
#[test]
fn a_batch_s_bytes() {
    use serde_json::json;
    let (class, roles) = (
        crate::Class::new(200, 1, 4, 4),
        vec![crate::Role::Rover; 200],
    );
    let fleet = Fleet::new(class, 0, roles, alloc::sync::Arc::new(crate::Census)).unwrap();
    let usual = json!({
        "coordinator": 1, "count": 2, "sum": 3, "season_sum": 4, "follows": 5, "relays_down": [6],
        "station": 7, "value": -8, "mean": 0.9, "edges": 10, "counts": 11, "winner": null, "votes": true,
        "id": 14, "from": 15, "to": 16, "text": "17", "given": 18, "last_run": 19, "census": { "other": 20 },
    });
    assert!(NAMES.split(' ').all(|it| usual.get(it).is_some()));
    let mut batch = Batch::default();
    for (run, excluded, result) in [
        (300, vec![3, 150], usual),
        (299, Vec::from_iter(0..100), json!(0)),
    ] {
        assert!(batch.add(&fleet, run, &Decision { excluded, result }, 1_000));
    }
    crate::crypto::golden::pin("batch", &batch.0);
}
