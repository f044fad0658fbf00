//! An audit's findings in words, for a terminal and for its page alike.

use std::iter::zip;

use itertools::Itertools;
use serde::Serialize;

use crate::thief::beats_chance;
use crate::{
    Attempt, Cause, Clue, Comparison, DeploymentScore, Diagnosis, Exposure, Finding, Hotspot,
    LIMIT, Located, Obstacle, PoolScore, PooledScore, Question, Remedy, RunCounts, Score, Thefts,
};

/// A report in words.
#[derive(Clone, Debug, Serialize)]
pub struct Explanation {
    pub verdict: Finding,
    /// What follows it: the figure beside chance, the schedule and the top clue.
    pub conclusion: String,
    /// Shell commands that close a leak.
    pub commands: Vec<String>,
    pub listings: Vec<Listing>,
}

/// A table of text.
#[derive(Clone, Debug, Serialize)]
pub struct Listing {
    pub title: String,
    pub header: Vec<&'static str>,
    pub rows: Vec<Vec<String>>,
}

/// A column's name, and its cell in a row.
type Column<'a, T> = (&'static str, &'a dyn Fn(&T) -> String);

impl Listing {
    /// Leaves out the columns that are empty.
    fn new<T>(title: &str, rows: &[T], columns: &[Column<T>]) -> Self {
        let is_used = |it: &&Column<T>| rows.iter().any(|row| !it.1(row).is_empty());
        let used = columns.iter().filter(is_used).collect_vec();
        let cells = |row| used.iter().map(|it| it.1(row)).collect();
        Listing {
            title: title.into(),
            header: used.iter().map(|it| it.0).collect(),
            rows: rows.iter().map(cells).collect(),
        }
    }

    fn of_conditions(runs: RunCounts, meshes: &[(&str, &String)]) -> Self {
        let columns: [Column<(&str, &String)>; _] = [
            ("Mesh", &|it| it.0.to_owned()),
            ("Runs to train on", &|_| runs.train.to_string()),
            ("Runs scored", &|_| runs.test.to_string()),
            ("Conditions", &|it| it.1.clone()),
        ];
        Listing::new("What was played", meshes, &columns)
    }

    /// How well each deployment told pairs of meshes apart.
    pub fn of_deployments(scores: &[DeploymentScore]) -> Self {
        let pairs = scores.first().map_or(0, |it| it.accuracies.len());
        let title =
            format!("Which of two meshes one run came from, over {pairs} pairs (chance is 50%)");
        let columns: [Column<DeploymentScore>; _] = [
            ("Posts", &|it| it.deployment.meaning().into()),
            ("Median", &|it| percent(it.median)),
            ("Worst", &|it| percent(it.worst)),
            ("Runs that bare a rover", &|it| {
                (it.bared).map_or_else(String::new, |it| format!("{:.3}%", 100.0 * it))
            }),
            ("Top clue in the worst", &|it| {
                it.clue.unwrap_or("none").into()
            }),
        ];
        Listing::new(&title, scores, &columns)
    }

    /// What each deployment learned from pooled runs.
    pub fn of_pools(scores: &[PooledScore]) -> Self {
        let located = |it: Option<Located>| {
            let cell =
                |it: Located| format!("{} ({})", percent(it.score.accuracy), percent(it.chance));
            it.map_or_else(String::new, cell)
        };
        let rounded = |it: Option<f64>| it.map_or_else(String::new, |it| format!("{it:.2}"));
        let crash = scores.first().and_then(|it| it.crash);
        let trials = crash.map_or(0, |it| it.score.trials);
        let title = format!(
            "What many runs tell of an unknown mesh, in {trials} trials (chance in brackets, and 0 for r)"
        );
        let columns: [Column<PooledScore>; _] = [
            ("Posts", &|it| it.deployment.meaning().into()),
            ("Runs", &|it| it.runs.to_string()),
            ("Chokepoint named", &|it| located(it.chokepoint)),
            ("Repeated crash placed", &|it| located(it.crash)),
            ("Density r", &|it| rounded(Some(it.density))),
            ("Depth r", &|it| rounded(it.depth)),
        ];
        Listing::new(&title, scores, &columns)
    }
}

impl Comparison {
    /// The report in words, given the scenarios' folders.
    pub fn explain(&self, paths: [&str; 2]) -> Explanation {
        let finding = match self.verdict {
            _ if self.obstacle == Some(Obstacle::OtherTimes) => {
                "The meshes' runs keep different times, so one run tells them apart."
            }
            Finding::Inconclusive if self.obstacle == Some(Obstacle::UnplayedTurns) => {
                "These runs leave out the relays' turns, which may differ: the meshes need one fence with the same links, the same posts, and the same shadowing and failures."
            }
            Finding::Inconclusive if self.obstacle == Some(Obstacle::NothingHeard) => {
                "No post heard a frame, so these runs show nothing."
            }
            Finding::Pass => "These posts did not tell the meshes apart.",
            Finding::Faint => {
                "These posts stay within the limit, but the meshes differ, and pooling runs can tell them apart."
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
            "{finding} On {}, with {}, the best classifier is right on {} of {} unseen runs, and at most {} with 95% \
             confidence. Chance is 50%, and the limit is {:.0}%.",
            self.schedule,
            self.count_of_posts(),
            percent(self.best.accuracy),
            self.best.trials,
            percent(self.best.upper),
            100.0 * LIMIT,
        );
        if let Some(clue) = self.clues.first() {
            let (feature, place) = (clue.feature, posts(&clue.strongest));
            conclusion += &format!(" The top clue is {feature}, at {place}.");
        }
        if self.verdict.keeps_promise() {
            let receivers = &self.receivers;
            conclusion += &format!(" {receivers} An audit of one mesh looks for better places.");
        }
        let leak = Some((&self.diagnosis, &paths[..]));
        Explanation::new(self.verdict, conclusion, leak, self.listings())
    }

    fn count_of_posts(&self) -> String {
        let is_deaf = |&post: &usize| self.meshes.iter().all(|it| it.earshots[post] == 0);
        let count = self.posts.len();
        let posts = format!("{count} post{}", if count == 1 { "" } else { "s" });
        match (0..count).filter(is_deaf).count() {
            0 => posts,
            deaf => format!("{posts} ({deaf} with no station in range)"),
        }
    }

    fn listings(&self) -> Vec<Listing> {
        let meshes = zip(["A", "B"], self.meshes.iter().map(|it| &it.conditions));
        let frames = match self.real_frames {
            true => "with real frames",
            false => "played from the schedule",
        };
        let rival = format!("The rival at {} posts, {frames}", self.posts.len());
        let pooled = |it: &Attempt| {
            let PoolScore { runs, score, .. } = it.pooled.last().expect("single runs are a pool");
            format!("{:.0}% on pools of {runs}", 100.0 * score.accuracy)
        };
        let attempts: [Column<Attempt>; _] = [
            ("Classifier", &|it| it.classifier.into()),
            ("Accuracy", &|it| percent(it.score.accuracy)),
            ("Upper 95%", &|it| percent(it.score.upper)),
            ("Pooled", &pooled),
        ];
        let unshared = "Without the ground secret that both meshes share above";
        let kinds = [
            "A fresh one for each run",
            "One for each mesh, which is a fingerprint",
        ];
        let secrets = zip(kinds, self.fresh_secrets.iter().chain(&self.own_secrets)).collect_vec();
        let secret: [Column<(&str, &Score)>; _] = [
            ("Secret", &|it| it.0.into()),
            ("Accuracy", &|it| percent(it.1.accuracy)),
        ];
        let most = |it: &Clue| {
            let (statistic, posts) = (it.statistic, posts(&it.strongest));
            format!("{statistic} at {posts} (z = {:.1})", it.z)
        };
        let clue: [Column<Clue>; _] = [
            ("Feature", &|it| it.feature.into()),
            ("Where", &|it| posts(&it.posts)),
            ("Most telling", &most),
        ];
        let clues = &self.clues[..self.clues.len().min(6)];
        vec![
            Listing::of_conditions(self.runs, &meshes.collect_vec()),
            Listing::new(&rival, &self.classifiers, &attempts),
            Listing::new(unshared, &secrets, &secret),
            Listing::new("What gave the mesh away", clues, &clue),
        ]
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
        let chokepoints = (self.pooled.iter()).filter_map(|it| Some((it.runs, it.chokepoint?)));
        if let Some((runs, it)) = chokepoints.max_by_key(|it| it.1.score.right) {
            let [score, chance] = [it.score.accuracy, it.chance].map(percent);
            conclusion += &format!(
                " From {runs} runs, posts name a chokepoint on this ground {score} of the time, where chance is {chance}."
            );
        }
        if self.verdict.keeps_promise() {
            conclusion += &format!(" {}", self.receivers);
        }
        if self.effort.stops_early {
            conclusion += " So few runs showed the leak that the audit stopped there. With --train 500 the \
                           rival may score more, and also looks for chokepoints.";
        }
        if let Some(it) = &self.software_radio {
            let score = percent(it.deployments[0].together.accuracy);
            conclusion +=
                &format!(" Those are plain packet radios; software radios score {score}.");
        }
        let no_remedy = match &self.remedy {
            None if self.diagnosis.cause == Some(Cause::NoFence) => {
                " No fence could be laid: draw the floor that the rovers work, and `quiet-mesh plan` lays one."
            }
            Some(it) if it.verdict == Finding::Leak => " It leaks inside a fence too.",
            _ => "",
        };
        conclusion += no_remedy;
        let paths = [path];
        let leak = no_remedy
            .is_empty()
            .then_some((&self.diagnosis, &paths[..]));
        Explanation::new(self.verdict, conclusion, leak, self.listings())
    }

    fn listings(&self) -> Vec<Listing> {
        let places = "Where the best-placed posts learn most";
        let hotspots = (1..).zip(&self.hotspots).collect_vec();
        let hotspot: [Column<(usize, &Hotspot)>; _] = [
            ("Mark", &|it| it.0.to_string()),
            ("Place", &|it| it.1.place.to_string()),
            ("Rovers in range", &|it| it.1.rovers.to_string()),
            ("Share of the evidence", &|it| percent(it.1.share)),
        ];
        let fenced = "The same mesh with the default fence";
        let best = |it: &Remedy| percent(it.deployments[0].together.accuracy);
        let remedy: [Column<Remedy>; _] = [
            ("Relays", &|it| it.relays.to_string()),
            ("Best posts anywhere", &best),
            ("Verdict", &|it| it.verdict.to_string()),
        ];
        vec![
            Listing::of_conditions(self.effort.runs, &[("Each", &self.conditions)]),
            Listing::of_deployments(&self.deployments),
            Listing::of_pools(&self.pooled),
            Listing::new(places, &hotspots, &hotspot),
            Listing::new(fenced, self.remedy.as_slice(), &remedy),
        ]
    }
}

impl Thefts {
    /// The report in words.
    pub fn explain(&self) -> (Listing, String) {
        let (relay, stretch_m) = (self.relay, self.stretch_m);
        let title = format!(
            "Right guesses with the keys of relay {relay}, whose stretch reaches {stretch_m:.0} m each way, and of a rover (chance is 50%)"
        );
        let columns: [Column<Question>; _] = [
            ("Question", &|it| it.text.into()),
            ("Relay", &|it| percent(it.relay.accuracy)),
            ("Rover", &|it| percent(it.rover.accuracy)),
            ("Guesses", &|it| it.relay.trials.to_string()),
        ];
        let leaks = self.questions.iter().filter(|it| beats_chance(it.relay));
        let conclusion = match &*leaks.map(|it| it.name).join(", ") {
            "" if self.is_blind() => "The relay is blind: its thief does no better than chance.".into(),
            "" => "Nothing is shown, since even a rover's thief does not beat chance. Play more thefts.".into(),
            leaks => format!("The relay's thief beats chance on: {leaks}."),
        };
        (Listing::new(&title, &self.questions, &columns), conclusion)
    }
}

impl Explanation {
    /// `leak` has the causes, with the folders of the scenarios that have them.
    fn new(
        verdict: Finding,
        mut conclusion: String,
        leak: Option<(&Diagnosis, &[&str])>,
        mut listings: Vec<Listing>,
    ) -> Self {
        for cause in leak.iter().flat_map(|it| it.0.causes()) {
            conclusion += &format!(" {}", cause.advice());
        }
        listings.retain(|it| !it.rows.is_empty());
        Explanation {
            verdict,
            conclusion,
            commands: leak.map_or_else(Vec::new, |(found, paths)| found.commands(paths)),
            listings,
        }
    }
}

fn percent(share: f64) -> String {
    format!("{:.1}%", 100.0 * share)
}

fn posts<'a>(ids: impl IntoIterator<Item = &'a u32> + Copy) -> String {
    const NAMED: usize = 5;
    let count = ids.into_iter().count();
    let named = ids.into_iter().take(NAMED).join(", ");
    match count {
        0 => "all posts together".to_owned(),
        1 => format!("post {named}"),
        2..=NAMED => format!("posts {named}"),
        _ => format!("posts {named} and {} more", count - NAMED),
    }
}
