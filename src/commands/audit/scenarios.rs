//! Audits of the user's own meshes.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use quiet_mesh_audit::{
    Comparison, Conditions, Deployment, Effort, Exposure, MAX_POSTS, POSTS, Recordings, Subject,
    share_fence_faults,
};
use quiet_mesh_core::{Catalog, ScheduleKind};
use quiet_mesh_scenario::{Post, Scenario};

use super::output::{FEATURES, Output, recording};
use super::{Playing, Runs, count};
use crate::commands::arguments::{metres, schedule_parser};
use crate::commands::meter::metered;
use crate::commands::terminal::{open_as_it_stands, open_scenario};

/// The runs of each mesh after which an audit that chooses its own number gives up.
const MOST_TESTS: usize = 16_000;

#[derive(Debug, clap::Args)]
pub struct Meshes {
    /// The mesh's scenario folder
    scenario: PathBuf,
    /// A second mesh of the same class. Without one, the audit makes its own and places the posts
    #[arg(value_name = "SCENARIO_B")]
    other: Option<PathBuf>,
    /// The folder for the report
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Who transmits when [default: the scenarios' own]
    #[arg(long, value_parser = schedule_parser())]
    schedule: Option<ScheduleKind>,
    /// For one mesh: the rival meshes to compare it with
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = count(1), conflicts_with = "other")]
    rivals: usize,
    /// For one mesh: the meshes on its ground in which to look for a chokepoint [default: 60]
    #[arg(long, value_name = "N", value_parser = count(0), conflicts_with = "other")]
    meshes: Option<usize>,
    /// A condition for the first mesh alone
    #[arg(long, value_name = "KEY=VALUE", requires = "other")]
    with_a: Vec<String>,
    /// A condition for the second mesh alone
    #[arg(long, value_name = "KEY=VALUE", requires = "other")]
    with_b: Vec<String>,
    /// Replace both meshes' posts, and save the new ones as posts.csv
    #[arg(long, value_name = "DEPLOYMENT", requires = "other")]
    posts: Option<Deployment>,
    /// The posts in that deployment [default: 50]
    #[arg(long, value_name = "N", requires = "posts", value_parser = count(1).range(1..=MAX_POSTS as u64))]
    post_count: Option<usize>,
    /// The distance within a pair, along a chain, or from a cluster's centre
    #[arg(long, value_name = "METRES", requires = "posts", value_parser = metres)]
    post_gap: Option<f64>,
    /// Also write every run's features to features.csv
    #[arg(long, requires = "other")]
    export: bool,
}

impl Meshes {
    pub(super) fn run(self, playing: &Playing, runs: Runs, catalog: &Catalog) -> Result<bool> {
        let most_tests = runs.test.unwrap_or(MOST_TESTS);
        let stops_early = runs.train.or(runs.test).or(self.meshes).is_none();
        let runs = runs.counts(self.other.is_some());
        let open = |path: &Path| {
            let mut scenario = open_as_it_stands(path, catalog)?;
            scenario.class.schedule = self.schedule.unwrap_or(scenario.class.schedule);
            anyhow::Ok(scenario)
        };
        let mut a = open(&self.scenario)?;
        let Some(other) = &self.other else {
            let conditions = Conditions::parse(&playing.with)?;
            // Bad conditions are refused before a folder is made.
            prepare(&a, conditions.clone(), 0, 0)?;
            ensure!(
                !conditions.plays_protocol(),
                "the protocol is played only for two meshes"
            );
            let output = Output::claim(&self.out)?;
            let effort = Effort {
                rivals: self.rivals,
                pooled_meshes: self.meshes.unwrap_or(60),
                runs,
                stops_early,
            };
            let mut report = recording(catalog, |it| {
                Exposure::of(&a, &conditions, effort, playing.seed, it)
            })?;
            report.diagnosis.options = self.options_to_keep(playing);
            let name = self.scenario.to_string_lossy();
            let page = report.page(&name, &a)?;
            return output.publish(&report, &report.explain(&name), &page, playing.json);
        };
        let mut b = open(other)?;
        if share_fence_faults(&mut a, &mut b) {
            eprintln!(
                "warning: these scenarios fail or move different relays, which posts hear. The verdict is on their rovers: both are played with the relays' faults and moves of either"
            );
        }
        let subject = |at: usize, scenario: &Scenario| {
            let conditions =
                Conditions::parse(&[&playing.with[..], [&self.with_a, &self.with_b][at]].concat())?;
            prepare(scenario, conditions, playing.seed, at as u64)
                .with_context(|| [&self.scenario, other][at].display().to_string())
        };
        if let Some(deployment) = self.posts {
            Deployment::check(&[deployment], std::slice::from_ref(&a))?;
            let count = self.post_count.unwrap_or(POSTS);
            let subjects = [&subject(0, &a)?, &subject(1, &b)?];
            let wanted = (count, self.post_gap, playing.seed);
            let places = recording(catalog, |it| {
                deployment.places_for_pair(subjects, wanted, runs, it)
            })?;
            a.posts = Post::numbered(places);
            b.posts = a.posts.clone();
        }
        let meshes = [(&*self.scenario, &a), (&**other, &b)];
        let subjects = [&subject(0, &a)?, &subject(1, &b)?];
        Recordings::check(subjects)?;
        let output = Output::claim(&self.out)?;
        if self.posts.is_some() {
            output.save_posts(&a.posts)?;
        }
        let mut recordings = recording(catalog, |it| Recordings::play(subjects, runs, it))?;
        let mut report = recording(catalog, |it| {
            recordings.play_until_decided(most_tests, it)?;
            recordings.compare_under_all_secrets(it)
        })?;
        report.diagnosis.options = self.options_to_keep(playing);
        let export = self.export.then_some(&recordings);
        conclude(&report, export, meshes, &output, playing.json)
    }

    /// The options that say who listens and under what conditions, for an audit of the fenced meshes.
    fn options_to_keep(&self, playing: &Playing) -> Vec<String> {
        let deployment = self.posts.and_then(|it| it.to_possible_value());
        let posts = [
            ("--posts", deployment.map(|it| it.get_name().to_owned())),
            ("--post-count", self.post_count.map(|it| it.to_string())),
            ("--post-gap", self.post_gap.map(|it| it.to_string())),
            ("--seed", self.posts.map(|_| playing.seed.to_string())),
        ];
        let mut options = Vec::new();
        for (name, value) in posts {
            options.extend(value.into_iter().flat_map(|it| [name.to_owned(), it]));
        }
        for (name, settings) in [
            ("--with", &playing.with),
            ("--with-a", &self.with_a),
            ("--with-b", &self.with_b),
        ] {
            let kept = settings
                .iter()
                .filter(|it| Conditions::applies_on_a_fence(it));
            options.extend(kept.flat_map(|it| [name.to_owned(), it.clone()]));
        }
        options
    }
}

#[derive(Debug, clap::Args)]
pub struct Taps {
    /// The scenario that mesh A's taps were recorded from
    scenario_a: PathBuf,
    /// The scenario that mesh B's taps were recorded from
    scenario_b: PathBuf,
    /// Folders of mesh A's taps, recorded with `--tap csv`, each from a seed of its own
    #[arg(long, value_name = "DIR", num_args = 1.., required = true)]
    taps_a: Vec<PathBuf>,
    /// Folders of mesh B's taps
    #[arg(long, value_name = "DIR", num_args = 1.., required = true)]
    taps_b: Vec<PathBuf>,
    /// Runs of each mesh to train on; the rest are scored [default: a third, and at most 500]
    #[arg(long, value_name = "RUNS", value_parser = count(2))]
    train: Option<usize>,
    /// Also write every run's features to features.csv
    #[arg(long)]
    export: bool,
    /// The folder for the report
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

impl Taps {
    pub(super) fn run(self, catalog: &Catalog) -> Result<bool> {
        let a = open_scenario(&self.scenario_a, catalog)?.0;
        let b = open_scenario(&self.scenario_b, catalog)?.0;
        let subject = |scenario: &Scenario| prepare(scenario, Conditions::default(), 0, 0);
        let subjects = [&subject(&a)?, &subject(&b)?];
        let output = Output::claim(&self.out)?;
        let (report, recordings) = metered("Auditing the taps", |_| {
            let recordings = Recordings::read(subjects, [&self.taps_a, &self.taps_b], self.train)?;
            anyhow::Ok((recordings.compare()?, recordings))
        })?;
        let meshes = [(&*self.scenario_a, &a), (&*self.scenario_b, &b)];
        let export = self.export.then_some(&recordings);
        conclude(&report, export, meshes, &output, self.json)
    }
}

fn prepare(mesh: &Scenario, conditions: Conditions, seed: u64, number: u64) -> Result<Subject> {
    metered("Measuring the mesh", |_| {
        Subject::new(mesh.clone(), conditions, seed, number)
    })
}

fn conclude(
    report: &Comparison,
    export: Option<&Recordings>,
    meshes: [(&Path, &Scenario); 2],
    output: &Output,
    json: bool,
) -> Result<bool> {
    if let Some(recordings) = export {
        output.write(FEATURES, |file| recordings.export(file))?;
    }
    let names = meshes.map(|mesh| mesh.0.to_string_lossy());
    let page = report.page([0, 1].map(|at| (&*names[at], meshes[at].1)))?;
    output.publish(report, &report.explain([&names[0], &names[1]]), &page, json)
}
