//! The form in which missed results cross a fence: many under one seal, with a number for each usual name.
//!
//! Relays see its length. They know how many rovers a run has excluded, and which relays were down. All else is
//! padded to the [longest](crate::Algorithm::longest_result) that the inputs could have made it.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::algorithms::contain;
use crate::fleet::lengths::room::MAX_RESULT_LEN;
use crate::{Decision, Fleet, Run, StationId};

/// No algorithm states the longest texts of orders, so a result's texts are also padded to a multiple of this.
const TEXT_STEP: usize = 64;

/// Those in the results of the built-in algorithms.
const NAMES: &str = "coordinator count sum season_sum follows relays_down station value mean edges \
                     counts winner votes id from to text given last_run";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// One after another, each as postcard has the bytes of a [`Packed`] and its padding.
    bytes: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Packed {
    run: Run,
    excluded: Excluded,
    result: Item,
    /// The result's texts, and then padding.
    text: String,
}

/// The shorter form. Its length follows from the number of ids alone.
#[derive(Serialize, Deserialize)]
enum Excluded {
    Ids(Vec<[u8; 2]>),
    /// A bit for each station.
    Bits(Vec<u8>),
}

/// That of a text. No result that is passed on has a longer one.
type Len = [u8; 2];

#[derive(Serialize, Deserialize)]
enum Item {
    Scalar(Scalar, [u8; 8]),
    Text(Len),
    List(Vec<Item>),
    Map(Vec<(Name, Item)>),
    /// A map from numbers to numbers, such as sites to their holders. It is never longer than the `Map`.
    Table(Vec<(u32, u32)>),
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
        let pack = |result| Packed::bytes(fleet, run, &decision.excluded, result);
        let rovers = fleet.class().rovers();
        let longest = contain(|| fleet.algorithm().longest_like(&decision.result, rovers));
        let padded = longest
            .as_ref()
            .map_or(0, |it| pack(it).len().min(MAX_RESULT_LEN));
        let mut packed = pack(&decision.result);
        packed.resize(packed.len().max(padded), 0);
        let bytes = postcard::to_allocvec(&packed).expect("plain data");
        let fits = self.bytes.is_empty() || self.bytes.len() + bytes.len() <= room;
        self.bytes.extend(bytes.into_iter().filter(|_| fits));
        fits
    }

    /// It ends at the first that is no decision of the `fleet`.
    pub fn decisions(&self, fleet: &Fleet) -> impl Iterator<Item = (Run, Decision)> {
        let (mut rest, names) = (&self.bytes[..], usual_names(fleet));
        core::iter::from_fn(move || {
            let padded;
            (padded, rest) = postcard::take_from_bytes(rest).ok()?;
            let packed: Packed = postcard::from_bytes(padded).ok()?;
            let decision = Decision {
                excluded: packed.excluded.ids(),
                result: packed.result.unpack(&names, &mut &*packed.text)?,
            };
            Some((packed.run, decision.checked(fleet.class().stations)?))
        })
    }
}

impl Packed {
    fn bytes(fleet: &Fleet, run: Run, excluded: &[StationId], result: &Value) -> Vec<u8> {
        let mut text = String::new();
        let result = Item::of(result, &usual_names(fleet), &mut text);
        let padding = text.len().next_multiple_of(TEXT_STEP) - text.len();
        let packed = Packed {
            run,
            excluded: Excluded::of(excluded, fleet.class().stations),
            result,
            text: text + &" ".repeat(padding),
        };
        postcard::to_allocvec(&packed).expect("plain data")
    }
}

impl Excluded {
    fn of(ids: &[StationId], stations: usize) -> Excluded {
        let mut bits = vec![0; stations.div_ceil(8)];
        if size_of_val(ids) <= bits.len() {
            return Excluded::Ids(ids.iter().map(|id| id.to_le_bytes()).collect());
        }
        (ids.iter()).for_each(|&id| bits[usize::from(id / 8)] |= 1 << (id % 8));
        Excluded::Bits(bits)
    }

    fn ids(self) -> Vec<StationId> {
        match self {
            Excluded::Ids(ids) => ids.into_iter().map(StationId::from_le_bytes).collect(),
            Excluded::Bits(bits) => {
                let ids = (0..8 * bits.len()).filter(|id| bits[id / 8] >> (id % 8) & 1 == 1);
                ids.map(|id| id as StationId).collect()
            }
        }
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
            Value::Object(all) if let Some(table) = table(all) => Item::Table(table),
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
                let mut map = Map::new();
                for (name, it) in all {
                    let usual = names.get(usize::from(!u16::from_le_bytes(name))).cloned();
                    map.insert(usual.or_else(|| take(name, text))?, it.unpack(names, text)?);
                }
                map.into()
            }
            Item::Table(all) => all
                .into_iter()
                .map(|(key, it)| (format!("{key}"), it))
                .collect(),
        })
    }
}

fn table(map: &Map<String, Value>) -> Option<Vec<(u32, u32)>> {
    let pair = |(name, value): (&String, &Value)| {
        let key = name.parse().ok().filter(|key| format!("{key}") == *name)?;
        Some((key, value.as_u64()?.try_into().ok()?))
    };
    map.iter().map(pair).collect()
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

const _: () = assert!(MAX_RESULT_LEN <= i16::MAX as usize);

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
            json!({ "b": { "a".repeat(len): "x", "c": value }, "d": { "7": value }, "e": { "07": 1 } }),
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
        batch.bytes.len()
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
        (299, Vec::from_iter(0..100), json!({ "4": 9, "300": 150 })),
    ] {
        assert!(batch.add(&fleet, run, &Decision { excluded, result }, 1_000));
    }
    crate::crypto::golden::pin("batch", &batch.bytes);
}

#[test]
fn no_length_shows_who_is_excluded_or_what_a_shipped_algorithm_was_given() {
    use alloc::collections::BTreeSet;

    use crate::wire::mix::mix;
    use crate::{Catalog, Class, Field, Member, Role};

    const ROVERS: StationId = 300;
    let names = [
        "census",
        "sites",
        "min",
        "top:5:reading",
        "vote",
        "vote:choice",
        "mean",
        "quantiles",
        "histogram",
    ];
    for (name, excluded) in names
        .into_iter()
        .flat_map(|it| [1, 12, 40].map(|count| (it, count)))
    {
        let algorithm = Catalog::default().resolve(&[name.into()]).unwrap();
        let mut class = Class::new(ROVERS.into(), 4, 4, 4);
        class.fit(&*algorithm);
        let fleet = Fleet::new(class, 0, vec![Role::Rover; ROVERS.into()], algorithm).unwrap();
        // From no rover with an input to all, and from one value to as many as there are rovers.
        let lens = (0..40).map(|seed: u64| {
            let mut ids = Vec::from_iter(0..ROVERS);
            ids[..ROVERS as usize / (1 + seed as usize % 4)]
                .sort_by_key(|&id| mix(seed, id.into()));
            let (excluded, members) = ids.split_at_mut(excluded);
            excluded.sort_unstable();
            members.sort_unstable();
            let input = |&id: &StationId| {
                let draw = mix(!seed, id.into());
                let value = |it: &Field| match draw % 4 < seed % 5 {
                    true => (draw >> 32 >> (seed / 5 * 4)) as u32 % it.max(),
                    false => Field::UNSET * u32::from(it.optional),
                };
                Vec::from_iter(fleet.fields().iter().map(value))
            };
            let inputs = Vec::from_iter(members.iter().map(input));
            let members =
                (members.iter().zip(&inputs)).map(|(&station, input)| Member { station, input });
            let result = fleet.algorithm().evaluate(&Vec::from_iter(members));
            let (decision, mut batch) = (
                Decision {
                    excluded: excluded.into(),
                    result,
                },
                Batch::default(),
            );
            batch.add(&fleet, 7, &decision, 0);
            let plain = super::decision::PackedDecision::of(&decision).unwrap();
            assert_eq!(Vec::from_iter(batch.decisions(&fleet)), [(7, decision)]);
            (
                batch.bytes.len(),
                postcard::to_allocvec(&plain).unwrap().len(),
            )
        });
        let (padded, plain): (BTreeSet<_>, BTreeSet<_>) = lens.unzip();
        assert_eq!(padded.len(), 1, "{name}, {excluded} excluded: {padded:?}");
        assert!(plain.len() > 1, "the control: with no padding they differ");
    }
}
