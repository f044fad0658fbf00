//! An audit's findings in words, for a terminal and for its page alike.

use serde::Serialize;

use crate::advice::Cause;
use crate::exposure::Exposure;
use crate::pooled::{Located, PooledScore};
use crate::two_meshes::{Clue, Comparison, DeploymentScore, Finding, LIMIT, RunCounts};

/// A report in words.
#[derive(Clone, Debug, Serialize)]
pub struct Explanation {
    /// The verdict.
    pub verdict: Finding,
    /// What follows it: the figure beside chance, the schedule and the top clue.
    pub conclusion: String,
    /// Shell commands that close a leak.
    pub commands: Vec<String>,
    /// The details.
    pub listings: Vec<Listing>,
}

/// A table of text.
#[derive(Clone, Debug, Serialize)]
pub struct Listing {
    /// What it shows.
    pub title: String,
    /// Each column's name.
    pub header: Vec<&'static str>,
    /// The rows.
    pub rows: Vec<Vec<String>>,
}

impl Listing {
    fn new<const N: usize>(
        title: impl Into<String>,
        header: [&'static str; N],
        rows: impl IntoIterator<Item = [String; N]>,
    ) -> Self {
        let rows: Vec<[String; N]> = rows.into_iter().collect();
        let used: Vec<usize> = (0..N)
            .filter(|&at| rows.iter().any(|row| !row[at].is_empty()))
            .collect();
        Listing {
            title: title.into(),
            header: used.iter().map(|&at| header[at]).collect(),
            rows: rows
                .iter()
                .map(|row| used.iter().map(|&at| row[at].clone()).collect())
                .collect(),
        }
    }

    fn of_conditions<'a>(
        runs: RunCounts,
        meshes: impl Iterator<Item = (&'a str, &'a String)>,
    ) -> Self {
        let row = |(name, conditions): (&str, &String)| {
            [
                name.to_owned(),
                runs.train.to_string(),
                runs.test.to_string(),
                conditions.clone(),
            ]
        };
        Listing::new(
            "What was played",
            ["Mesh", "Runs to train on", "Runs scored", "Conditions"],
            meshes.map(row),
        )
    }

    /// How well each deployment told pairs of meshes apart.
    pub fn of_deployments(scores: &[DeploymentScore]) -> Self {
        let pairs = scores.first().map_or(0, |it| it.accuracies.len());
        let row = |it: &DeploymentScore| {
            [
                it.deployment.meaning().to_owned(),
                percent(it.median),
                percent(it.worst),
                it.clue.unwrap_or("none").to_owned(),
            ]
        };
        let title =
            format!("Which of two meshes one run came from, over {pairs} pairs (chance is 50%)");
        Listing::new(
            title,
            ["Posts", "Median", "Worst", "Top clue in the worst"],
            scores.iter().map(row),
        )
    }

    /// What each deployment learned from pooled runs.
    pub fn of_pools(scores: &[PooledScore]) -> Self {
        let located = |it: Option<Located>| {
            it.map_or_else(String::new, |it| {
                format!("{} ({})", percent(it.score.accuracy), percent(it.chance))
            })
        };
        let row = |it: &PooledScore| {
            let depth = it.depth.map_or_else(String::new, |it| format!("{it:.2}"));
            [
                it.deployment.meaning().to_owned(),
                it.runs.to_string(),
                located(it.chokepoint),
                located(it.crash),
                format!("{:.2}", it.density),
                depth,
            ]
        };
        let trials = scores
            .first()
            .and_then(|it| it.crash)
            .map_or(0, |it| it.score.trials);
        let title = format!(
            "What many runs tell of an unknown mesh, in {trials} trials (chance in brackets, and 0 for r)"
        );
        Listing::new(
            title,
            [
                "Posts",
                "Runs",
                "Chokepoint named",
                "Repeated crash placed",
                "Density r",
                "Depth r",
            ],
            scores.iter().map(row),
        )
    }
}

impl Comparison {
    /// The report in words, given the scenarios' folders.
    pub fn explain(&self, paths: [&str; 2]) -> Explanation {
        let finding = match self.verdict {
            Finding::Pass => "These posts did not tell the meshes apart.",
            Finding::Faint => {
                "The promise is kept, but the meshes differ, and pooling runs can tell them apart."
            }
            Finding::Leak if self.best.lower > LIMIT => "The meshes can be told apart.",
            Finding::Leak => "The meshes differ, and pooling runs can tell them apart.",
            Finding::Inconclusive if !self.clues.is_empty() => {
                "The meshes differ, by too near the limit to call from these runs."
            }
            Finding::Inconclusive => {
                "No difference is shown, and no pass either: that takes 100 runs of each mesh to train on, and more to score."
            }
        };
        let mut conclusion = format!(
            "{finding} On {}, the best classifier is right on {} of {} unseen runs, and at most {} with 95% \
             confidence. Chance is 50%, and the limit is {:.0}%.",
            self.schedule,
            percent(self.best.accuracy),
            self.best.trials,
            percent(self.best.upper),
            100.0 * LIMIT,
        );
        if let Some(clue) = self.clues.first() {
            conclusion += &format!(
                " The top clue is {}, at {}.",
                clue.feature,
                posts(clue.strongest.iter())
            );
        }
        if self.verdict.keeps_promise() {
            conclusion += " An audit of one mesh looks for better places.";
        }
        let attempts = self.classifiers.iter().map(|it| {
            let pooled = it.pooled.last().expect("single runs are a pool");
            let pooled = format!(
                "{:.0}% on pools of {}",
                100.0 * pooled.score.accuracy,
                pooled.runs
            );
            [
                it.classifier.to_owned(),
                percent(it.score.accuracy),
                percent(it.score.upper),
                pooled,
            ]
        });
        let frames = if self.real_frames {
            "with real frames"
        } else {
            "played from the schedule"
        };
        let title = format!("The rival at {} posts, {frames}", self.posts.len());
        let secrets = [
            ("A fresh one for each run", self.fresh_secrets),
            (
                "One for each mesh, which is a fingerprint",
                self.own_secrets,
            ),
        ];
        let secrets = secrets
            .into_iter()
            .filter_map(|(kind, score)| Some([kind.to_owned(), percent(score?.accuracy)]));
        let clue = |it: &Clue| {
            [
                it.feature.to_owned(),
                posts(it.posts.iter()),
                format!(
                    "{} at {} (z = {:.1})",
                    it.statistic,
                    posts(it.strongest.iter()),
                    it.z
                ),
            ]
        };
        Explanation::new(
            self.verdict,
            conclusion,
            self.cause.map(|it| (it, &paths[..])),
            [
                Listing::of_conditions(
                    self.runs,
                    ["A", "B"]
                        .into_iter()
                        .zip(self.meshes.iter().map(|it| &it.conditions)),
                ),
                Listing::new(
                    title,
                    ["Classifier", "Accuracy", "Upper 95%", "Pooled"],
                    attempts,
                ),
                Listing::new(
                    "Without the ground secret that both meshes share above",
                    ["Secret", "Accuracy"],
                    secrets,
                ),
                Listing::new(
                    "What gave the mesh away",
                    ["Feature", "Where", "Most telling"],
                    self.clues.iter().take(6).map(clue),
                ),
            ],
        )
    }
}

impl Exposure {
    /// The report in words, given the scenario's folder.
    pub fn explain(&self, path: &str) -> Explanation {
        let best = &self.deployments[0];
        let fence = match self.relays {
            0 => "no fence".to_owned(),
            relays => format!("a fence of {relays} relays"),
        };
        let mut conclusion = format!(
            "On {} with {fence}, the best-placed posts ({}) tell this mesh from another of its class in \
             {} of {} unseen runs, and at most {} with 95% confidence. Chance is 50%, and the limit is {:.0}%.",
            self.schedule,
            best.deployment.meaning(),
            percent(best.together.accuracy),
            best.together.trials,
            percent(best.together.upper),
            100.0 * LIMIT,
        );
        match self.verdict {
            Finding::Inconclusive => {
                conclusion += " These runs are too few to call it: raise --train and --test."
            }
            Finding::Leak | Finding::Faint if best.together.lower <= LIMIT => {
                conclusion += " The meshes do differ, and that adds up over many runs."
            }
            _ => {}
        }
        if let Some(clue) = best.clue.filter(|_| self.verdict != Finding::Pass) {
            conclusion += &format!(" The top clue is {clue}.");
        }
        let chokepoints = self
            .pooled
            .iter()
            .filter_map(|it| Some((it.runs, it.chokepoint?)));
        if let Some((runs, it)) =
            chokepoints.max_by(|a, b| a.1.score.accuracy.total_cmp(&b.1.score.accuracy))
        {
            let [score, chance] = [it.score.accuracy, it.chance].map(percent);
            conclusion += &format!(
                " From {runs} runs, posts name a chokepoint on this ground {score} of the time, where chance is {chance}."
            );
        }
        let mut cause = self.cause;
        if cause == Some(Cause::NoFence) && self.remedy.is_none() {
            conclusion += " No fence could be laid: draw the floor that the rovers work, and `quiet-mesh plan` lays one.";
            cause = None;
        }
        let hotspots = (1..).zip(&self.hotspots).map(|(mark, it)| {
            [
                mark.to_string(),
                it.place.to_string(),
                it.rovers.to_string(),
                percent(it.share),
            ]
        });
        let remedy = self.remedy.iter().map(|it| {
            [
                it.relays.to_string(),
                percent(it.deployments[0].together.accuracy),
                it.verdict.to_string(),
            ]
        });
        Explanation::new(
            self.verdict,
            conclusion,
            cause.map(|it| (it, std::slice::from_ref(&path))),
            [
                Listing::of_conditions(self.effort.runs, [("Each", &self.conditions)].into_iter()),
                Listing::of_deployments(&self.deployments),
                Listing::of_pools(&self.pooled),
                Listing::new(
                    "Where the best-placed posts learn most",
                    ["Mark", "Place", "Rovers in range", "Share of the evidence"],
                    hotspots,
                ),
                Listing::new(
                    "The same mesh with the fence of `--fence sides`",
                    ["Relays", "Best posts anywhere", "Verdict"],
                    remedy,
                ),
            ],
        )
    }
}

impl Explanation {
    /// `leak` is its cause, with the folders of the scenarios that have it.
    fn new<const N: usize>(
        verdict: Finding,
        mut conclusion: String,
        leak: Option<(Cause, &[&str])>,
        listings: [Listing; N],
    ) -> Self {
        if let Some((cause, _)) = leak {
            conclusion += &format!(" {}", cause.advice());
        }
        Explanation {
            verdict,
            conclusion,
            commands: leak.map_or_else(Vec::new, |(cause, paths)| cause.commands(paths)),
            listings: listings
                .into_iter()
                .filter(|it| !it.rows.is_empty())
                .collect(),
        }
    }
}

fn percent(share: f64) -> String {
    format!("{:.1}%", 100.0 * share)
}

fn posts<'a>(ids: impl ExactSizeIterator<Item = &'a u32>) -> String {
    const NAMED: usize = 5;
    let count = ids.len();
    let named = ids
        .take(NAMED)
        .map(u32::to_string)
        .collect::<Vec<_>>()
        .join(", ");
    match count {
        0 => "all posts together".to_owned(),
        1 => format!("post {named}"),
        2..=NAMED => format!("posts {named}"),
        _ => format!("posts {named} and {} more", count - NAMED),
    }
}
