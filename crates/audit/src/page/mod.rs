//! A report as one HTML page that needs no other file.

mod charts;

use anyhow::Result;
use minijinja::Environment;
use minijinja::value::Serde;
use plotters::style::RGBColor;
use quiet_mesh_scenario::{Map, Post, Scenario};
use serde_json::{Value, json};

use crate::exposure::Exposure;
use crate::two_meshes::Comparison;
use crate::wording::Explanation;
use charts::COLOURS;

impl Comparison {
    /// The page, given each mesh's name and scenario.
    pub fn page(&self, meshes: [(&str, &Scenario); 2]) -> Result<String> {
        let map = |at: usize| {
            let (name, scenario) = meshes[at];
            let mut map = Map::of(scenario);
            let telling = |id| self.clues.iter().any(|clue| clue.posts.contains(id));
            let pins = map.posts.iter_mut().zip(&self.posts);
            (pins.filter(|it| telling(it.1))).for_each(|it| *it.0 = Map::ALERT);
            if self.posts.iter().any(telling) {
                (map.legend).push((Map::ALERT, "post that gave the mesh away".into()));
            }
            figure(&format!("{}: {name}", ["A", "B"][at]), map.svg(), &[])
        };
        let summaries = self.meshes.each_ref();
        let earshots = summaries.map(|mesh| mesh.earshots.iter().map(|&k| k as f64).collect());
        let frames = summaries.map(|mesh| mesh.frames_per_run.clone());
        let classifiers: Vec<&str> = self.classifiers.iter().map(|it| it.classifier).collect();
        let secret = charts::by_post("stations", &self.posts, earshots)?;
        let tap = charts::by_post("frames", &self.posts, frames)?;
        let pooled = "Pooled runs. Blind guesses land in the grey band 95% of the time";
        let ranges = "The secret: stations in range of each post";
        let rates = "The tap: frames a run at each post, in the slots that rovers may use";
        let charts = [
            figure(ranges, secret, &["A", "B"]),
            figure(rates, tap, &["A", "B"]),
            figure(pooled, charts::pooling(&self.classifiers)?, &classifiers),
        ];
        let words = self.explain(meshes.map(|it| it.0));
        let question = "Can these two meshes be told apart?";
        render(question, &words, &charts, &[map(0), map(1)])
    }
}

impl Exposure {
    /// The page, given the mesh's name and scenario.
    pub fn page(&self, name: &str, scenario: &Scenario) -> Result<String> {
        let best = &self.deployments[0];
        // The first pair's clusters come first.
        let places = best.clusters.iter().flat_map(|it| &it.0);
        let places = places.clone().take(places.count() / best.accuracies.len());
        let mut scenario = scenario.clone();
        scenario.posts = Post::numbered(places.copied());
        let mut map = Map::of(&scenario);
        for (mark, it) in (1..).zip(&self.hotspots) {
            map.marks.push((it.place.place, format!("leak {mark}")));
        }
        let caption = format!("{name}, with the best-placed posts against the first rival mesh");
        let question = "What do the best-placed posts learn of this mesh?";
        let maps = [figure(&caption, map.svg(), &[])];
        render(question, &self.explain(name), &[], &maps)
    }
}

fn figure(caption: &str, svg: String, legend: &[&str]) -> Value {
    json!({ "caption": caption, "svg": svg, "legend": legend })
}

fn render(title: &str, report: &Explanation, charts: &[Value], maps: &[Value]) -> Result<String> {
    let colours = COLOURS.map(|RGBColor(r, g, b)| format!("rgb({r}, {g}, {b})"));
    let content = json!({ "title": title, "report": report, "charts": charts, "maps": maps, "colours": colours });
    // The name's ending makes the template escape everything that it does not mark as safe.
    let template = include_str!("report.html");
    Ok(Environment::new().render_named_str("report.html", template, Serde(content))?)
}
