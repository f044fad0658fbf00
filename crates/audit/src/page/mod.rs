//! The report as one HTML page that needs no other file.

mod charts;

use anyhow::Result;
use minijinja::Environment;
use minijinja::value::Serde;
use plotters::style::RGBColor;
use quiet_mesh_scenario::Map;
use serde_json::{Value, json};

use crate::judge::Report;
use crate::recording::Recording;
use charts::COLOURS;

pub fn render(report: &Report, meshes: [&Recording; 2]) -> Result<String> {
    let mesh = |index: usize| -> Result<Value> {
        Ok(json!({
            "letter": (["A", "B"][index]),
            "name": meshes[index].name,
            "description": report.meshes[index].describe(),
            "map": map(report, meshes[index]),
            "glimpse": charts::glimpse(meshes[index], COLOURS[index])?,
        }))
    };
    let clues = report.clues.iter().map(
        |clue| json!({ "feature": clue.feature, "place": clue.place(), "example": clue.example() }),
    );
    let summaries = report.meshes.each_ref();
    let earshots = summaries.map(|mesh| mesh.earshots.iter().map(|&k| k as f64).collect());
    let rates = summaries.map(|mesh| mesh.frames_per_lap.clone());
    let content = json!({
        "report": report,
        "verdict": report.verdict.to_string(),
        "conclusion": report.conclusion(),
        "colours": COLOURS.map(|RGBColor(r, g, b)| format!("rgb({r}, {g}, {b})")),
        "meshes": [mesh(0)?, mesh(1)?],
        "earshots": charts::by_post("stations", &report.posts, earshots)?,
        "rates": charts::by_post("frames a lap", &report.posts, rates)?,
        "pooling": charts::pooling(&report.classifiers)?,
        "clues": clues.collect::<Vec<_>>(),
    });
    // The name's ending makes the template escape everything that it does not mark as safe.
    let template = include_str!("report.html");
    Ok(Environment::new().render_named_str("report.html", template, Serde(content))?)
}

/// The mesh, with the posts that gave it away marked.
fn map(report: &Report, mesh: &Recording) -> String {
    let mut map = Map::of(&mesh.scenario);
    let telling = |id| report.clues.iter().any(|clue| clue.posts.contains(id));
    for (pin, _) in map
        .posts
        .iter_mut()
        .zip(&report.posts)
        .filter(|(_, id)| telling(*id))
    {
        pin.colour = Map::ALERT;
    }
    if report.posts.iter().any(telling) {
        map.legend
            .push((Map::ALERT, "post that gave the mesh away".to_owned()));
    }
    map.svg()
}
