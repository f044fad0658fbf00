//! The shipped algorithms over one field, each named `FUNCTION[:NUMBERS][:FIELD]`.

use alloc::borrow::ToOwned;
use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;
use core::cmp::Reverse;

use serde_json::{Map, Value, json};

use crate::{Algorithm, Field, FieldKind, MAX_STATIONS, Member, StationId};

/// How each is written, for messages.
pub(super) const FORMS: [&str; 7] = [
    "min[:FIELD]",
    "max[:FIELD]",
    "mean[:FIELD]",
    "quantiles[:PERCENT,...][:FIELD]",
    "histogram[:EDGE,...][:FIELD]",
    "top[:K][:FIELD]",
    "vote[:FIELD]",
];

/// The unit of a quantile's rank: thousandths of a percent, so that ranks are exact.
const WHOLE: u64 = 100_000;

/// A function of the members that have a value in one field.
pub(super) struct Statistic {
    name: String,
    field: Field,
    function: Function,
}

enum Function {
    Min,
    Max,
    Mean,
    /// The parts of [`WHOLE`].
    Quantiles(Vec<u64>),
    /// Where each bin but the first starts.
    Histogram(Vec<u32>),
    Top(usize),
    Vote,
}

impl Statistic {
    /// None if `name` names no shipped function, and the reason if it does so wrongly.
    pub fn parse(name: &str) -> Option<Result<Self, String>> {
        let mut words = name.split(':').peekable();
        let head = words.next()?;
        let form = FORMS.iter().find(|it| it.split('[').next() == Some(head))?;
        let numbers = words.next_if(|word| word.starts_with(|c: char| c.is_ascii_digit()));
        let (function, field) = match (head, numbers) {
            ("min", None) => (Ok(Function::Min), "reading"),
            ("max", None) => (Ok(Function::Max), "reading"),
            ("mean", None) => (Ok(Function::Mean), "reading"),
            ("quantiles", _) => (quantiles(numbers.unwrap_or("25,50,75")), "reading"),
            ("histogram", _) => (histogram(numbers.unwrap_or("1,10,100,1000")), "reading"),
            ("top", _) => (top(numbers.unwrap_or("3")), "tally"),
            ("vote", None) => (Ok(Function::Vote), "vote"),
            _ => (Err(format!("takes no number: write {form}")), ""),
        };
        let field = field_named(words.next().unwrap_or(field)).filter(|_| words.next().is_none());
        let misspelt = || format!("must be {form}, with a FIELD of letters, digits, `_` and `-`");
        Some(function.and_then(|function| {
            Ok(Statistic {
                name: name.to_owned(),
                field: field.ok_or_else(misspelt)?,
                function,
            })
        }))
    }
}

/// The name alone gives a field its kind, so a result does not depend on what else runs.
fn field_named(name: &str) -> Option<Field> {
    let is_name = name.starts_with(char::is_alphabetic)
        && name
            .chars()
            .all(|c| c.is_alphanumeric() || "_-".contains(c));
    is_name.then(|| match name {
        "vote" => Field::optional(name, 16),
        _ if name == "tally" || name.ends_with("_tally") => Field::new(name, FieldKind::Tally, 32),
        _ => Field::optional(name, 32),
    })
}

fn quantiles(text: &str) -> Result<Function, String> {
    let part = |percent: &str| {
        let (units, decimals) = percent.split_once('.').unwrap_or((percent, ""));
        let part = format!("{units}{decimals:0<3}").parse().ok()?;
        (!units.is_empty() && decimals.len() <= 3 && part <= WHOLE).then_some(part)
    };
    let parts: Option<_> = text.split(',').map(part).collect();
    let reason = "takes percents from 0 to 100 with at most 3 decimals, as in quantiles:50,99.9";
    Ok(Function::Quantiles(parts.ok_or(reason)?))
}

fn histogram(text: &str) -> Result<Function, String> {
    let edges: Option<Vec<u32>> = text.split(',').map(|edge| edge.parse().ok()).collect();
    let edges = edges.filter(|edges| edges.is_sorted_by(|a, b| a < b));
    let reason = "takes whole 32-bit numbers in rising order, as in histogram:10,20,50";
    Ok(Function::Histogram(edges.ok_or(reason)?))
}

fn top(text: &str) -> Result<Function, String> {
    let count = text.parse().ok().filter(|k| (1..=MAX_STATIONS).contains(k));
    let reason = || format!("takes a number from 1 to {MAX_STATIONS}, as in top:3");
    count.map(Function::Top).ok_or_else(reason)
}

impl Algorithm for Statistic {
    fn name(&self) -> String {
        self.name.clone()
    }

    fn fields(&self) -> Vec<Field> {
        vec![self.field.clone()]
    }

    fn evaluate(&self, members: &[Member<'_>]) -> Value {
        let sample = |it: &Member<'_>| Some((self.field.reading(it.input[0])?, it.station));
        let mut samples: Vec<(u32, StationId)> = members.iter().filter_map(sample).collect();
        match self.function {
            Function::Max | Function::Top(_) => samples.sort_by_key(|&(value, _)| Reverse(value)),
            _ => samples.sort_by_key(|&(value, _)| value),
        }
        let values: Vec<u32> = samples.iter().map(|&(value, _)| value).collect();
        let holder = |&(value, station): &_| json!({ "station": station, "value": value });
        match &self.function {
            Function::Min | Function::Max => samples.first().map(holder).into(),
            Function::Top(count) => samples.iter().take(*count).map(holder).collect(),
            Function::Mean => mean(&values),
            Function::Quantiles(parts) => nearest_ranks(&values, parts),
            Function::Histogram(edges) => bins(&values, edges),
            Function::Vote => plurality(&values),
        }
    }

    fn longest_result(&self, rovers: usize) -> Option<Value> {
        let holder = json!({ "station": MAX_STATIONS, "value": u32::MAX });
        match self.function {
            Function::Min | Function::Max => Some(holder),
            Function::Top(count) => Some(vec![holder; count.min(rovers)].into()),
            Function::Vote => {
                let votes = super::fullest_map(&self.field, rovers);
                Some(json!({ "count": rovers, "winner": u32::MAX, "votes": votes }))
            }
            Function::Mean | Function::Quantiles(_) | Function::Histogram(_) => None,
        }
    }
}

fn mean(values: &[u32]) -> Value {
    // Both numbers are exact as floats, so every machine rounds the quotient alike.
    let sum: u64 = values.iter().copied().map(u64::from).sum();
    let mean = (!values.is_empty()).then(|| sum as f64 / values.len() as f64);
    json!({ "count": values.len(), "sum": sum, "mean": mean })
}

/// For each part, the least value that at least that part of the values do not exceed.
fn nearest_ranks(sorted: &[u32], parts: &[u64]) -> Value {
    let mut result = Map::from_iter([("count".to_owned(), sorted.len().into())]);
    for &part in parts {
        let rank = (part * sorted.len() as u64).div_ceil(WHOLE).max(1);
        let percent = part as f64 / (WHOLE / 100) as f64;
        result.insert(format!("p{percent}"), json!(sorted.get(rank as usize - 1)));
    }
    result.into()
}

fn bins(values: &[u32], edges: &[u32]) -> Value {
    let mut counts = vec![0; edges.len() + 1];
    for value in values {
        counts[edges.partition_point(|edge| edge <= value)] += 1;
    }
    json!({ "edges": edges, "counts": counts })
}

fn plurality(choices: &[u32]) -> Value {
    let mut votes: BTreeMap<u32, usize> = BTreeMap::new();
    for &choice in choices {
        *votes.entry(choice).or_default() += 1;
    }
    let most = votes.values().max();
    let leaders: Vec<_> = votes.iter().filter(|it| Some(it.1) == most).collect();
    let winner = (leaders.len() == 1).then(|| leaders[0].0);
    json!({ "count": choices.len(), "winner": winner, "votes": votes })
}
