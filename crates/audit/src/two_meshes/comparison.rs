//! One mesh against another, at their own posts.

use std::io::Write;
use std::iter::zip;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use itertools::{Itertools, iproduct};
use quiet_mesh_core::{Place, ScheduleKind, Timing};
use quiet_mesh_scenario::Scenario;
use serde::Serialize;

use super::judge::{Attempt, Clue, Judgement, RunCounts, judge};
use super::table::{Table, features};
use super::verdict::{Finding, LEAST_TRAINING, LIMIT};
use crate::advice::Diagnosis;
use crate::features::{Groups, Heard};
use crate::learn::{Score, mean};
use crate::record::{Posts, Progress, Recorder, groups, taps};
use crate::world::{MAX_POSTS, Secret, Subject};

/// The most runs of each mesh that are scored under the secrets that decide no verdict.
const OTHER_SECRETS_RUNS: usize = 1000;

/// What an audit of two meshes found.
#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    pub verdict: Finding,
    /// Mesh A's schedule.
    pub schedule: ScheduleKind,
    /// Whether the runs had real frames, and not only the schedule's transmissions.
    pub real_frames: bool,
    /// The receivers that the verdict holds against, which are mesh A's.
    pub receivers: String,
    pub limit: f64,
    /// The name of the classifier with the highest bound.
    pub best_classifier: &'static str,
    pub best: Score,
    /// On apertures, the best score when each run has a fresh ground secret.
    pub fresh_secrets: Option<Score>,
    /// On apertures, the best score when each mesh has a ground secret of its own.
    pub own_secrets: Option<Score>,
    /// The posts' ids.
    pub posts: Vec<u32>,
    #[serde(flatten)]
    pub runs: RunCounts,
    /// The truth about A and B.
    pub meshes: [MeshSummary; 2],
    pub classifiers: Vec<Attempt>,
    /// What differs, strongest first.
    pub clues: Vec<Clue>,
    /// Why a fence leaks, if that is known.
    #[serde(flatten)]
    pub diagnosis: Diagnosis,
    /// What tells the meshes apart, or keeps them from a pass, whatever the classifiers score.
    pub obstacle: Option<Obstacle>,
}

/// Why two meshes cannot pass, however many runs are played.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Obstacle {
    OtherTimes,
    /// The relays' turns were not played, and may sound different.
    UnplayedTurns,
    NothingHeard,
}

/// The truth about one mesh, beside what the posts heard of it.
#[derive(Clone, Debug, Serialize)]
pub struct MeshSummary {
    /// What was done to its runs.
    pub conditions: String,
    /// For each post, the stations in its range.
    pub earshots: Vec<usize>,
    /// For each post, the mean frames heard in a run.
    pub frames_per_run: Vec<f64>,
}

/// Runs of two meshes.
pub struct Recordings<'a> {
    subjects: [&'a Subject; 2],
    groups: Groups,
    heard: Vec<Vec<Heard>>,
    runs: RunCounts,
    is_recorded: bool,
}

impl<'a> Recordings<'a> {
    /// Checks that two meshes can be compared: they share a class and have equally many posts, and
    /// some post has a station in range.
    pub fn check(subjects: [&Subject; 2]) -> Result<()> {
        common_groups(subjects).map(drop)
    }

    /// Plays fresh runs of two meshes of one class, each to its own posts.
    pub fn play(subjects: [&'a Subject; 2], runs: RunCounts, recorder: Recorder) -> Result<Self> {
        let mut recordings = Recordings {
            subjects,
            groups: common_groups(subjects)?,
            heard: vec![Vec::new(); 2],
            runs,
            is_recorded: false,
        };
        recordings.play_missing(recorder)?;
        Ok(recordings)
    }

    /// While the verdict is inconclusive, plays on to four times as many runs to score, up to
    /// `most` of each mesh.
    pub fn play_until_decided(&mut self, most: usize, recorder: Recorder) -> Result<()> {
        let can_pass = self.runs.train >= LEAST_TRAINING && self.obstacle().is_none();
        while can_pass
            && 4 * self.runs.test <= most
            && self.compare()?.verdict == Finding::Inconclusive
        {
            self.runs.test *= 4;
            self.play_missing(recorder)?;
        }
        Ok(())
    }

    fn play_missing(&mut self, recorder: Recorder) -> Result<()> {
        let [a, b] = self.subjects;
        let posts = self.subjects.map(|it| Posts {
            places: places(&it.scenario),
            groups: self.groups.clone(),
        });
        let runs = self.heard[0].len()..self.runs.train + self.runs.test;
        (recorder.progress)(Progress::Planned(2 * runs.len()));
        let more = recorder.record(&[(a, &posts[..1]), (b, &posts[1..])], runs)?;
        zip(&mut self.heard, more).for_each(|(heard, more)| heard.extend(more));
        Ok(())
    }

    /// Reads each mesh's folders of CSV taps. By default a third of the runs, and at most 500, are
    /// for training.
    pub fn read(
        subjects: [&'a Subject; 2],
        folders: [&[PathBuf]; 2],
        train: Option<usize>,
    ) -> Result<Self> {
        let groups = common_groups(subjects)?;
        let read = |mesh: usize| taps::read_all(folders[mesh], subjects[mesh], &groups);
        let heard = vec![read(0)?, read(1)?];
        // A few posts in cells may count alike in two runs, but not also time their frames alike.
        let details =
            |it: &Heard| Vec::from_iter(it.details.iter().flatten().map(|it| it.to_bits()));
        let runs = heard.iter().flatten().filter(|it| it.has_luck());
        ensure!(
            runs.map(|run| (&run.counts, details(run))).all_unique(),
            "the same tap is given twice; record each fleet with a --seed of its own"
        );
        let all = heard[0].len().min(heard[1].len());
        let train = train.unwrap_or((all / 3).min(500));
        Ok(Recordings {
            subjects,
            groups,
            heard,
            is_recorded: true,
            runs: RunCounts::new(train, all.saturating_sub(train)),
        })
    }

    /// Trains and scores the rival.
    pub fn compare(&self) -> Result<Comparison> {
        let scenario = &self.subjects[0].scenario;
        let [a, b] = self.meshes().map(|it| it[0].details.concat().len());
        ensure!(
            a == b,
            "the meshes' frames differ in length: give both one fence"
        );
        let posts: Vec<u32> = scenario.posts.iter().map(|post| post.id).collect();
        let Judgement {
            attempts, clues, ..
        } = judge(&self.groups, &posts, self.meshes(), self.runs)?;
        // The largest of the bounds is at least the truly best classifier's own, so taking it after
        // seeing the scores can only make a pass harder.
        let best = attempts
            .iter()
            .max_by(|a, b| a.score.upper.total_cmp(&b.score.upper));
        let best = best.expect("there are classifiers");
        let differs = !clues.is_empty() || attempts.iter().any(|it| it.significant);
        let schedule = scenario.class.schedule;
        let bounds = [best.score.lower, best.score.upper];
        let obstacle = self.obstacle();
        let scored = Finding::of(schedule, differs, bounds, self.runs.train);
        let verdict = match (scored, obstacle) {
            (Finding::Leak, _) | (_, Some(Obstacle::OtherTimes)) => Finding::Leak,
            (_, Some(_)) => Finding::Inconclusive,
            (verdict, None) => verdict,
        };
        let has_cause = verdict == Finding::Leak || obstacle == Some(Obstacle::UnplayedTurns);
        let diagnosis = has_cause.then(|| Diagnosis::of(&self.subjects));
        Ok(Comparison {
            verdict,
            schedule,
            real_frames: self.has_real_frames(),
            receivers: self.subjects[0].receivers(),
            limit: LIMIT,
            best_classifier: best.classifier,
            best: best.score,
            fresh_secrets: None,
            own_secrets: None,
            posts,
            runs: self.runs,
            meshes: [0, 1].map(|mesh| self.summary(mesh)),
            classifiers: attempts,
            clues,
            diagnosis: diagnosis.unwrap_or_default(),
            obstacle,
        })
    }

    fn obstacle(&self) -> Option<Obstacle> {
        let [a, b] = self.subjects.map(|it| &it.scenario);
        // Such runs leave out the turns, which every post in range of a relay would hear.
        let is_cells_alone = self.subjects[0].fenced.is_some() && !self.has_real_frames();
        let is_heard = self.heard.iter().flatten().any(Heard::has_a_frame);
        if self.subjects[0].fenced.is_some() && Timing::of(&a.class) != Timing::of(&b.class) {
            Some(Obstacle::OtherTimes)
        } else if is_cells_alone {
            (!self.subjects[0].has_turns_of(self.subjects[1])).then_some(Obstacle::UnplayedTurns)
        } else {
            (!is_heard).then_some(Obstacle::NothingHeard)
        }
    }

    fn has_real_frames(&self) -> bool {
        !self.heard[0][0].details.is_empty()
    }

    /// As [`Self::compare`]. Runs that were played on apertures under a shared secret, without the
    /// protocol, are played again under the other kinds.
    pub fn compare_under_all_secrets(&self, recorder: Recorder) -> Result<Comparison> {
        let mut comparison = self.compare()?;
        let shared = self.subjects.map(|it| it.conditions.secret) == [Secret::Shared; 2];
        if shared && comparison.schedule == ScheduleKind::Apertures && !comparison.real_frames {
            let runs = RunCounts::new(self.runs.train, self.runs.test.min(OTHER_SECRETS_RUNS));
            let best = |secret| -> Result<_> {
                let subjects = self.subjects.map(|it| it.with_secret(secret));
                let recordings = Recordings::play(subjects.each_ref(), runs, recorder)?;
                Ok(Some(recordings.compare()?.best))
            };
            comparison.fresh_secrets = best(Secret::Fresh)?;
            comparison.own_secrets = best(Secret::Own)?;
        }
        Ok(comparison)
    }

    /// Writes a CSV row for each run that is used: its mesh, its use and its features.
    pub fn export(&self, out: impl Write) -> Result<()> {
        let (mut table, RunCounts { train, test }) = (csv::Writer::from_writer(out), self.runs);
        let features = (0..).zip(features(&self.groups, &self.heard[0][0]));
        let names = features.map(|(at, it)| format!("{at}: {} {:?}", it.meaning, it.posts));
        table.write_record(["mesh", "use"].map(String::from).into_iter().chain(names))?;
        let samples = Table::of(&self.groups, self.meshes(), 0..train + test).readings;
        let uses = [vec!["train"; train], vec!["test"; test]].concat();
        let labels = iproduct!(["A", "B"], uses);
        for (row, (mesh, used)) in samples.row_iter().zip(labels) {
            let values = row.iter().map(|&value| (value as f32).to_string());
            table.write_record([mesh, used].map(String::from).into_iter().chain(values))?;
        }
        Ok(table.flush()?)
    }

    fn meshes(&self) -> [&[Heard]; 2] {
        [&self.heard[0], &self.heard[1]]
    }

    fn summary(&self, mesh: usize) -> MeshSummary {
        let (subject, runs) = (self.subjects[mesh], &self.heard[mesh]);
        let frames = |post| mean(runs.iter().map(|it| f64::from(it.counts.frames(post))));
        let earshots = subject.scenario.mesh_at(0).earshots();
        MeshSummary {
            conditions: match self.is_recorded {
                true => "As recorded".to_owned(),
                false => subject.describe(),
            },
            earshots: earshots.iter().map(Vec::len).collect(),
            frames_per_run: (0..self.groups.posts()).map(frames).collect(),
        }
    }
}

fn places(scenario: &Scenario) -> Vec<Place> {
    scenario.posts.iter().map(|post| post.place).collect()
}

/// The posts' groups, once it is clear that what is public does not tell the meshes apart.
fn common_groups(subjects: [&Subject; 2]) -> Result<Groups> {
    let [a, b] = subjects.map(|it| &it.scenario);
    let [class_a, class_b] = [a, b].map(|it| serde_json::json!(it.class));
    // What follows from two fences is a cause for the report to name.
    let has_like_crews = a.has_fence() && b.has_fence() && a.class.rovers() == b.class.rovers();
    for (key, value) in class_a.as_object().into_iter().flatten() {
        let other = &class_b[key];
        ensure!(
            value == other || has_like_crews && ["fence", "stations"].contains(&key.as_str()),
            "a class is public, so both meshes must share one, but `{key}` is {value} in A and {other} in B"
        );
    }
    let [a, b] = [a, b].map(places);
    ensure!(
        a.len() == b.len() && (1..=MAX_POSTS).contains(&a.len()),
        "A has {} posts and B has {}, but an audit needs the same number, from 1 to {MAX_POSTS}: \
         give both one posts.csv, or use --posts",
        a.len(),
        b.len(),
    );
    ensure!(
        zip(subjects, [&a, &b]).any(|(subject, posts)| subject.is_in_earshot(posts)),
        "no post has a station in range, so an audit would show nothing: are the posts in the \
         stations' own metres? Or use --posts"
    );
    Ok(groups(&[&a, &b], subjects[0]))
}
