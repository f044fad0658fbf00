//! NetJSON graphs, as rows of links.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Result, bail};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use super::Reader;
use super::json::{Properties, cell, cells, items, whole_file};
use super::table::Cells;
use super::text::{error_at, fold, quote};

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
pub(super) fn network_graph(
    reader: &Reader,
    path: &Path,
    text: &str,
    is_station: impl Fn(&str) -> bool,
) -> Result<Cells> {
    let graph: Document = whole_file(path, text)?;
    let Some(links) = &graph.links else {
        bail!(
            "{} is not a NetJSON graph: it has no `links`",
            path.display()
        );
    };
    let mut stations = HashMap::new();
    for node in graph.nodes {
        let others = node.local_addresses.unwrap_or_default();
        let addresses = Vec::from_iter([&node.id].into_iter().chain(&others).map(cell));
        let mut names = addresses[..1]
            .iter()
            .chain(&node.label)
            .chain(&addresses[1..]);
        if let Some(name) = names.find(|it| is_station(it)) {
            stations.extend(addresses.iter().map(|it| (it.clone(), name.clone())));
        }
    }
    let mut edges = items::<Edge>(path, text, links)?;
    for end in edges
        .iter_mut()
        .flat_map(|(_, it)| [&mut it.source, &mut it.target])
    {
        if let Some(name) = stations.get(&cell(end)) {
            *end = name.as_str().into();
        }
    }
    let losses = losses(reader, path, graph.metric.as_deref(), &edges)?;
    let mut rows = Vec::new();
    for (line, edge) in edges {
        let loss = losses.get(&edge.ends());
        let mut row: Properties = loss
            .map(|&it| ("loss".to_owned(), it.into()))
            .into_iter()
            .collect();
        row.extend(
            edge.others
                .into_iter()
                .filter(|(key, _)| !key.starts_with("cost")),
        );
        row.extend(edge.properties.unwrap_or_default());
        row.extend([("a".to_owned(), edge.source), ("b".to_owned(), edge.target)]);
        rows.push((line, row));
    }
    cells(path, rows)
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
    reader: &Reader,
    path: &Path,
    metric: Option<&str>,
    edges: &[(usize, Edge)],
) -> Result<HashMap<[String; 2], f64>> {
    let has_loss = |edge: &Edge| {
        let keys = edge
            .properties
            .iter()
            .chain([&edge.others])
            .flat_map(Map::keys);
        keys.map(|key| fold(key)).any(|key| key == "loss")
    };
    let costs = (edges.iter().filter(|(_, edge)| !has_loss(edge)))
        .filter_map(|(line, edge)| Some((*line, edge, cell(edge.others.get("cost")?))));
    let mut losses = HashMap::new();
    if metric.is_some_and(|it| fold(it).starts_with("etx")) {
        for (line, edge, cost) in costs {
            let tries = cost.parse::<f64>().ok().filter(|&it| it >= 1.0);
            let tries =
                tries.ok_or_else(|| error_at(path, line, "an ETX `cost` is a number from 1 up"))?;
            let worst = losses.entry(edge.ends()).or_insert(0.0);
            *worst = (1.0 - tries.sqrt().recip()).max(*worst);
        }
    } else if costs.map(|it| it.2).collect::<HashSet<_>>().len() > 1 {
        let advice = "give each link a `loss` from 0 to 1";
        match metric {
            Some(metric) => bail!(
                "{}: costs in {} may hide dead links, and only ETX is read; {advice}",
                path.display(),
                quote(metric)
            ),
            None => reader.warn(
                path,
                &format!("`cost` has no `metric`, so it is not read; {advice}"),
            ),
        }
    }
    Ok(losses)
}
