//! Inputs that a result shows one by one, and the judge of what clients are told of them.
//!
//! `check` takes an id for one machine, and an input for one sending. A **mark** may be sent to any
//! machine, at any time. Each is one digit of its field in base 3, so a result says how often it
//! has counted, and the judge needs nothing from inside a station.

use std::collections::{BTreeMap, BTreeSet};

use quiet_mesh_core::{
    Algorithm, Change, Decision, Fate, Field, FieldKind, Input, Member, Run, StationId,
};
use serde_json::Value;

pub(crate) const MARKS: &str = "marks";
const LINK_ESTIMATE: &str = "gauge";

/// The digits of a 32-bit tally.
pub(crate) const MAX_MARKS: u32 = 20;

/// Shows each member's marks and link estimate.
pub(crate) struct Marks;

impl Algorithm for Marks {
    fn name(&self) -> String {
        MARKS.to_owned()
    }

    fn fields(&self) -> Vec<Field> {
        vec![
            Field::new(MARKS, FieldKind::Tally, 32),
            Field::new(LINK_ESTIMATE, FieldKind::Reading, 5),
        ]
    }

    fn evaluate(&self, members: &[Member<'_>]) -> Value {
        let marked = members.iter().filter(|it| it.input != [0, 0]);
        Value::from_iter(marked.map(|it| (it.station.to_string(), it.input)))
    }
}

/// What a mark does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MarkKind {
    /// Adds its digit.
    Addition,
    /// Takes its digit away, which higher digits must cover.
    Correction,
    /// Sets the link estimate to its digit's place, from 1.
    Reading,
}

/// When something happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Moment {
    /// Its place among all that happened to marks.
    pub order: u64,
    /// By the true clock.
    pub next_run: Run,
}

/// All that is known of one mark, from outside.
pub(crate) struct Story {
    pub kind: MarkKind,
    pub digit: u32,
    /// When it was sent, and how, in words.
    pub sendings: Vec<(Moment, &'static str)>,
    /// When a machine first took it, and whether its client has heard of any that did.
    pub first_taken: Option<Moment>,
    pub is_acknowledged: bool,
    /// Whether its client has since gone on from less than it had been told.
    pub is_stale: bool,
    /// Each last word on it, and who said that.
    pub told: Vec<(Moment, Fate, &'static str)>,
    /// The runs that had as a member a sound disk that had acknowledged it, and did not list it.
    pub owed_in: Vec<Run>,
    /// The earlier readings that it must not give way to.
    pub follows: Vec<u32>,
}

impl Story {
    pub fn input(&self) -> Input {
        let amount = 3u32.pow(self.digit);
        let input = match self.kind {
            MarkKind::Addition => Input::new(MARKS, Change::Add(amount)),
            MarkKind::Correction => Input::new(MARKS, Change::Subtract(amount)),
            MarkKind::Reading => Input::new(LINK_ESTIMATE, Change::Set(self.digit + 1)),
        };
        input.key(format!("mark {}", self.digit))
    }

    fn amount(&self) -> i64 {
        self.input().change.amount().unwrap_or(0)
    }

    fn wrong(&self, what: impl AsRef<str>) -> String {
        let ways = BTreeSet::from_iter(self.sendings.iter().map(|it| it.1));
        let (kind, digit, what) = (self.kind, self.digit, what.as_ref());
        format!("mark {digit} ({kind:?}) {what} {{sent {ways:?}}}")
    }
}

/// The marked rover's input in a run that had it as a member.
struct Row {
    season: u32,
    /// How often each digit is in the tally.
    times: BTreeMap<u32, i64>,
    link_estimate: Option<u32>,
}

/// Judges the marks of `station` by the `decisions` that were told. `seasons` has each one's first run.
pub(crate) struct MarkJudge<'a> {
    pub station: StationId,
    pub stories: &'a [Story],
    pub decisions: &'a BTreeMap<Run, Decision>,
    pub seasons: &'a [Run],
}

impl MarkJudge<'_> {
    /// Everything that is wrong, in words.
    pub fn wrongs(&self) -> Vec<String> {
        let (mut rows, mut wrongs) = (BTreeMap::new(), Vec::new());
        for (&run, decision) in self.decisions {
            if !decision.excluded.contains(&self.station) {
                match self.row(run, &decision.result) {
                    Some(row) => _ = rows.insert(run, row),
                    None => return vec![format!("run {run} has a tally that no marks add up to")],
                }
            }
        }
        for story in self.stories {
            let wrong = match story.kind {
                MarkKind::Reading => self.judge_reading(story, &rows),
                _ => self.judge_amount(story, &rows),
            };
            wrongs.extend(wrong.map(|it| story.wrong(it)));
        }
        for (run, row) in &rows {
            let is_carried = |it: &&Story| {
                let under_way = it.first_taken.and_then(|it| it.next_run.checked_sub(1));
                under_way.is_some_and(|run| self.season(run) < row.season)
            };
            let carried = (self.stories.iter().filter(is_carried))
                .map(|it| it.amount() * row.times.get(&it.digit).unwrap_or(&0));
            if carried.sum::<i64>() < 0 {
                wrongs.push(format!(
                    "a correction took from a later season in run {run}"
                ));
            }
        }
        wrongs
    }

    fn season(&self, run: Run) -> u32 {
        self.seasons.iter().filter(|&&first| first <= run).count() as u32
    }

    fn row(&self, run: Run, result: &Value) -> Option<Row> {
        let field = |at: usize| result[MARKS][self.station.to_string()][at].as_i64();
        let (mut rest, mut times) = (field(0).unwrap_or(0), BTreeMap::new());
        let mut stories = Vec::from_iter(self.stories.iter().filter(|it| it.amount() != 0));
        stories.sort_by_key(|it| it.digit);
        for story in stories {
            let count = (rest / story.amount()).rem_euclid(3);
            rest -= count * story.amount();
            times.extend((count > 0).then_some((story.digit, count)));
        }
        let link_estimate = field(1).and_then(|it| (it as u32).checked_sub(1));
        let season = self.season(run);
        (rest == 0).then_some(Row {
            season,
            times,
            link_estimate,
        })
    }

    /// The last run of `season` that counts though nobody told it, if no later run shows the row.
    fn blind_end(&self, season: u32, rows: &BTreeMap<Run, Row>) -> Option<Run> {
        let followed = (self.decisions.values()).filter_map(|it| it.result["follows"].as_u64());
        // An untold run may itself follow others.
        let untold = followed.filter(|it| !self.decisions.contains_key(it));
        let end = self.seasons.get(season as usize)?.checked_sub(1)?;
        let last = untold.filter_map(|run| {
            let told_before = self.decisions.range(..run).next_back().map(|it| *it.0);
            (told_before < Some(end)).then_some(run.min(end))
        });
        let shown = rows.range(..=end).next_back().map(|it| *it.0);
        last.max().filter(|&run| Some(run) > shown)
    }

    fn judge_amount(&self, story: &Story, rows: &BTreeMap<Run, Row>) -> Option<String> {
        let times = |row: &Row| row.times.get(&story.digit).copied().unwrap_or(0);
        let first = rows.iter().find(|it| times(it.1) > 0);
        let sent_for = story.sendings[0].0.next_run;
        if let Some((&first, first_row)) = first {
            if first < sent_for {
                return Some(format!("is in run {first}, before it was sent"));
            }
            for (run, row) in rows.range(first..) {
                match (times(row), row.season == first_row.season) {
                    (1, true) | (0, false) => {}
                    (0, true) => return Some(format!("was counted, and is not in run {run}")),
                    _ => return Some(format!("counts twice in run {run}")),
                }
            }
        }
        // Whether a run up to `by` has counted it, or may have with nobody looking.
        let is_in = |by: Run| {
            let is_hidden = |season| self.blind_end(season, rows) >= Some(sent_for);
            match first {
                Some((&first, _)) => rows.range(by..first.max(by)).next().is_none(),
                None => (0..=self.season(by)).any(is_hidden),
            }
        };
        if let Some(run) = story.owed_in.iter().find(|&&run| !is_in(run)) {
            return Some(format!(
                "left a sound disk unlisted, and is not in run {run}"
            ));
        }
        story.told.iter().find_map(|(at, fate, who)| match *fate {
            Fate::Counted { run } if run >= at.next_run || !is_in(run) => {
                Some(format!("is not in run {run}, but {who} said `counted`"))
            }
            Fate::Counted { run } if first.is_some_and(|it| it.1.season != self.season(run)) => {
                Some(format!(
                    "is not in the season of run {run}, which {who} named"
                ))
            }
            Fate::Lost { .. } => {
                let (&first, _) = first?;
                is_false_loss(story, *at, first)
                    .then(|| format!("is in run {first}, but {who} said `lost`"))
            }
            _ => None,
        })
    }

    fn judge_reading(&self, story: &Story, rows: &BTreeMap<Run, Row>) -> Option<String> {
        let (&first, _) = rows
            .iter()
            .find(|it| it.1.link_estimate == Some(story.digit))?;
        let mut shown = Vec::from_iter(
            rows.range(first..)
                .map(|(&run, it)| (run, it.link_estimate)),
        );
        shown.dedup_by_key(|it| it.1);
        let is_stale = |digit| (self.stories.iter()).any(|it| it.digit == digit && it.is_stale);
        for &(run, link_estimate) in &shown[1..] {
            match link_estimate {
                Some(digit) if is_stale(digit) && digit != story.digit => {}
                Some(digit) if digit == story.digit => {
                    return Some(format!("counts twice in run {run}"));
                }
                Some(digit) if !story.follows.contains(&digit) => {}
                _ => return Some(format!("gave way to an earlier reading in run {run}")),
            }
        }
        let mut lost = (story.told.iter()).filter(|it| matches!(it.1, Fate::Lost { .. }));
        let (_, _, who) = lost.find(|it| is_false_loss(story, it.0, first))?;
        Some(format!("is in run {first}, but {who} said `lost`"))
    }
}

/// Whether run `first` counts a sending from before the mark was called lost `at` that moment.
fn is_false_loss(story: &Story, at: Moment, first: Run) -> bool {
    let again = story.sendings.iter().find(|it| it.0 > at);
    again.is_none_or(|it| first < it.0.next_run)
}
