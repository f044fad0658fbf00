//! NetJSON graphs, as rows of links.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use super::json::{Properties, cell, cells, items, whole_file};
use crate::files::table::Cells;
use crate::files::text::{Source, fold, quote};

#[derive(Deserialize)]
#[serde(expecting = "a NetJSON NetworkGraph")]
struct Document<'a> {
    metric: Option<String>,
    #[serde(default)]
    nodes: Vec<Node>,
    #[serde(borrow)]
    links: Option<Vec<&'a RawValue>>,
}

#[derive(Deserialize)]
struct Node {
    id: Value,
    label: Option<String>,
    local_addresses: Option<Vec<Value>>,
}

#[derive(Deserialize)]
struct Edge {
    source: Value,
    target: Value,
    properties: Option<Properties>,
    #[serde(flatten)]
    others: Properties,
}

/// A row for each link of a NetJSON graph. A node is the station that its id names, or else its
/// label or another of its addresses, and a link may call it by any address.
pub fn network_graph(
    file: &Source,
    text: &str,
    is_station: impl Fn(&str) -> bool,
) -> Result<Cells> {
    let graph: Document = whole_file(file, text)?;
    let Some(links) = &graph.links else {
        bail!("{file} is not a NetJSON graph: it has no `links`");
    };
    let mut stations = HashMap::new();
    for node in graph.nodes {
        let others = node.local_addresses.unwrap_or_default();
        let addresses = Vec::from_iter([&node.id].into_iter().chain(&others).map(cell));
        let (id, others) = addresses.split_at(1);
        let mut names = id.iter().chain(&node.label).chain(others);
        if let Some(name) = names.find(|it| is_station(it)) {
            stations.extend(addresses.iter().map(|it| (it.clone(), name.clone())));
        }
    }
    let mut edges = items::<Edge>(file, text, links)?;
    for (_, edge) in &mut edges {
        for end in [&mut edge.source, &mut edge.target] {
            if let Some(name) = stations.get(&cell(end)) {
                *end = name.as_str().into();
            }
        }
    }
    let losses = losses(file, graph.metric.as_deref(), &edges)?;
    let mut rows = Vec::new();
    for (line, mut edge) in edges {
        let loss = losses.get(&edge.ends());
        let mut row = Properties::from_iter(loss.map(|&it| ("loss".to_owned(), it.into())));
        edge.others.retain(|key, _| !key.starts_with("cost"));
        row.extend(edge.others);
        row.extend(edge.properties.unwrap_or_default());
        row.extend([("a".to_owned(), edge.source), ("b".to_owned(), edge.target)]);
        rows.push((line, row));
    }
    cells(file, rows)
}

impl Edge {
    fn ends(&self) -> [String; 2] {
        let mut ends = [cell(&self.source), cell(&self.target)];
        ends.sort();
        ends
    }
}

/// The loss that each link's cost implies. ETX counts the tries that a frame and its answer need.
fn losses(
    file: &Source,
    metric: Option<&str>,
    edges: &[(usize, Edge)],
) -> Result<HashMap<[String; 2], f64>> {
    let has_loss = |edge: &Edge| {
        let objects = edge.properties.iter().chain([&edge.others]);
        objects.flat_map(Map::keys).any(|key| fold(key) == "loss")
    };
    let costs = (edges.iter().filter(|(_, edge)| !has_loss(edge)))
        .filter_map(|(line, edge)| Some((*line, edge, cell(edge.others.get("cost")?))));
    let mut losses = HashMap::new();
    if metric.is_some_and(|it| fold(it).starts_with("etx")) {
        for (line, edge, cost) in costs {
            let tries = cost.parse::<f64>().ok().filter(|&it| it >= 1.0);
            let tries =
                tries.ok_or_else(|| file.error(line, "an ETX `cost` is a number from 1 up"))?;
            let worst = losses.entry(edge.ends()).or_insert(0.0);
            *worst = (1.0 - tries.sqrt().recip()).max(*worst);
        }
    } else if costs.map(|it| it.2).collect::<HashSet<_>>().len() > 1 {
        let advice = "give each link a `loss` from 0 to 1";
        if let Some(metric) = metric.map(quote) {
            bail!("{file}: costs in {metric} may hide dead links, and only ETX is read; {advice}");
        }
        file.warn(format!(
            "`cost` has no `metric`, so it is not read; {advice}"
        ));
    }
    Ok(losses)
}
