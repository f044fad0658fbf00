//! `check` fails a record that `cluster` wrote, whichever of the stations' words are made false.
//!
//! Only what stations said is changed. The launcher's own events and readings stay as it wrote them.

use quiet_mesh_check::{EventLine, Judge, MIN_PROGRESS, Report, Rule, Summary, Verdict};
use rand::prelude::*;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::workbench::Workbench;

const RUNS: u64 = 12;
const SEEDS: u64 = 40;

/// These rovers have no fault, and do not move.
const SOUND: std::ops::Range<u64> = 4..11;

/// These lose their stores, each just after it has taken an input for this run.
const LOST_STORES: [(u64, u64); 2] = [(1, 3), (2, 6)];

/// The lines and the events, in order.
#[derive(Clone)]
struct Record {
    summary: Summary,
    lines: Vec<Value>,
}

impl Record {
    /// Every rover has an input in every run. Rover 11 drives out of reach for the last.
    fn play(shape: &str) -> Self {
        let bench = Workbench::generate(&format!("{shape} --stations 12 --runs {RUNS}"));
        let input = |nth| format!("{},{},{}\n", nth / 12, nth % 12, nth + 1);
        bench.set_inputs(&String::from_iter((0..12 * RUNS).map(input)));
        bench.set_faults("0.5,1.5,crash,0\n3,3,wipe,1\n6,6,rollback,2\n8.2,8.7,pause,3");
        bench.write(
            "mesh/moves.csv",
            &format!("run,station,x_m,y_m\n{},11,0,5000\n", RUNS - 1),
        );
        bench.play("cluster", "out");
        let read = |log| {
            Vec::from_iter(
                bench
                    .read(log)
                    .lines()
                    .map(|it| it.parse::<Value>().unwrap()),
            )
        };
        let mut lines = read("out/history.jsonl");
        for event in read("out/events.jsonl").into_iter().rev() {
            lines.insert(event["after"].as_u64().unwrap() as usize, event);
        }
        let summary = serde_json::from_str(&bench.read("out/summary.json")).unwrap();
        Record { summary, lines }
    }

    fn judge(&self) -> Report {
        let mut judge = Judge::new(self.summary.clone());
        for line in &self.lines {
            match line
                .get("at")
                .map(|_| EventLine::deserialize(line).unwrap())
            {
                Some(it) => judge.event(it.at, it.event),
                None => judge.line(Deserialize::deserialize(line).unwrap()),
            }
        }
        judge.finish(None, MIN_PROGRESS)
    }

    /// Has the summary say that no line is lost.
    fn recount(&mut self) {
        let events = self
            .lines
            .iter()
            .filter(|it| it.get("at").is_some())
            .count();
        self.summary.event_lines = Some(events as u64);
        self.summary.history_lines = Some((self.lines.len() - events) as u64);
    }

    fn outcomes(&mut self) -> impl DoubleEndedIterator<Item = &mut Value> {
        self.lines.iter_mut().filter(|it| it["type"] == "outcome")
    }

    /// Each time that a rover told of a run.
    fn told(&mut self, (station, run): Spot) -> impl DoubleEndedIterator<Item = &mut Value> {
        self.outcomes()
            .filter(move |it| it["station"] == station && it["run"] == run)
    }

    /// Changes the result of `run` for all who tell it.
    fn change_result(&mut self, run: u64, change: impl Fn(&mut Value)) {
        let lines = self.lines.iter_mut().filter(|it| it["run"] == run);
        lines.filter_map(|it| it.get_mut("result")).for_each(change);
    }

    fn add_to(&mut self, run: u64, keys: &[&str], amount: i64) {
        self.change_result(run, |result| {
            keys.iter()
                .for_each(|&key| result[key] = (result[key].as_i64().unwrap() + amount).into());
        });
    }

    /// Takes a rover's input for a run out of the sums before run `until`. Returns its acknowledgement.
    fn leave_out(&mut self, (station, run): Spot, until: u64) -> &mut Value {
        let is_ack =
            |it: &Value| it["type"] == "ack" && it["station"] == station && it["first_run"] == run;
        let ack = self.lines.iter().position(is_ack).unwrap();
        let amount = self.lines[ack]["add"].as_i64().unwrap();
        for run in run..until {
            let excluded = self.told((SOUND.start, run)).next().unwrap()["excluded"].clone();
            if !excluded.as_array().unwrap().contains(&station.into()) {
                self.add_to(run, &["sum", "season_sum"], -amount);
            }
        }
        &mut self.lines[ack]
    }

    /// Has a rover give another answer at a deadline, or none. Returns the outcome that it gave.
    fn withhold(&mut self, (station, run): Spot, answer: Option<&str>) -> Value {
        let is_told =
            |it: &Value| it["type"] == "outcome" && it["station"] == station && it["run"] == run;
        let place = self.lines.iter().position(is_told).unwrap();
        let outcome = self.lines.remove(place);
        assert_eq!(self.lines[place]["type"], "seen");
        match answer {
            Some(answer) => self.lines[place]["type"] = answer.into(),
            None => _ = self.lines.remove(place),
        }
        outcome
    }

    /// Has a client be told this of an offer at the end, and nothing else.
    fn set_fate(&mut self, offer: Value, fate: &str) {
        self.lines
            .retain(|it| it["type"] != "fate" || it["offer"] != offer);
        let at = json!({"run": RUNS - 1, "slot": self.summary.slots_per_run});
        self.lines
            .push(json!({"type": "fate", "after": 0, "at": at, "offer": offer, "fate": fate}));
    }
}

fn abort(outcome: &mut Value) {
    (outcome["status"], outcome["excluded"], outcome["result"]) =
        ("aborted".into(), Value::Null, Value::Null);
}

/// A sound rover, and a run that two more follow.
type Spot = (u64, u64);

/// What is made false, the rule that this breaks unless it is progress, and how to do it.
type Lie = (
    &'static str,
    Option<Rule>,
    fn(&mut Record, Spot, &mut StdRng),
);

const LIES: &[Lie] = &[
    ("an early end", Some(Rule::OnTime), |record, spot, rng| {
        let slot = rng.random_range(0..record.summary.slots_per_run);
        record
            .told(spot)
            .for_each(|it| it["end_slot"] = slot.into());
    }),
    (
        "an outcome before the deadline",
        Some(Rule::OnTime),
        |record, (station, run), _| {
            let outcome = record.told((station, run)).next().unwrap().clone();
            let is_early = |it: &Value| {
                it["type"] == "pending" && it["station"] == station && it["run"] == run
            };
            let place = record.lines.iter().position(is_early).unwrap();
            record.lines[place]["type"] = "seen".into();
            record.lines.insert(place, outcome);
        },
    ),
    (
        "an outcome that is told only at the end",
        Some(Rule::Ends),
        |record, spot, rng| {
            record.withhold(
                spot,
                *[None, Some("pending"), Some("no-record")]
                    .choose(rng)
                    .unwrap(),
            );
        },
    ),
    (
        "an outcome that is told a run late",
        Some(Rule::Ends),
        |record, spot, rng| {
            let outcome = record.withhold(
                spot,
                *[None, Some("pending"), Some("no-record")]
                    .choose(rng)
                    .unwrap(),
            );
            let is_next = |it: &Value| it["type"] == "outcome" && it["run"] == spot.1 + 1;
            let place = record.lines.iter().position(is_next).unwrap();
            record.lines.insert(place, outcome);
        },
    ),
    (
        "a commit that lacks a part",
        Some(Rule::WellFormed),
        |record, spot, rng| {
            let part = *["excluded", "result"].choose(rng).unwrap();
            record.told(spot).for_each(|it| it[part] = Value::Null);
        },
    ),
    (
        "one rover's own result",
        Some(Rule::Agreement),
        |record, spot, rng| {
            let key = *["coordinator", "count", "sum", "season_sum"]
                .choose(rng)
                .unwrap();
            record.told(spot).choose(rng).unwrap()["result"][key] = 99_999.into();
        },
    ),
    (
        "a commit that was or becomes an abort",
        Some(Rule::WriteOnce),
        |record, spot, rng| {
            abort(record.told(spot).choose(rng).unwrap());
        },
    ),
    (
        "a forgotten commit",
        Some(Rule::Kept),
        |record, (station, run), _| {
            let at = json!({"run": RUNS - 1, "slot": record.summary.slots_per_run});
            *record.told((station, run)).next_back().unwrap() =
                json!({"type": "no-record", "after": 0, "at": at, "station": station, "run": run});
        },
    ),
    (
        "a result that all have wrong",
        Some(Rule::Exact),
        |record, (_, run), rng| {
            let keys = [&["coordinator"][..], &["count"], &["sum", "season_sum"]];
            record.add_to(run, keys.choose(rng).unwrap(), rng.random_range(4..9));
        },
    ),
    (
        "an undone run",
        Some(Rule::Follows),
        |record, (_, run), _| {
            record.change_result(run + 1, |it| it["follows"] = run.checked_sub(1).into());
        },
    ),
    (
        "a wrong season's sum",
        Some(Rule::Season),
        |record, (_, run), rng| {
            record.add_to(run, &["season_sum"], *[-1, 1].choose(rng).unwrap());
        },
    ),
    (
        "no season's sums",
        Some(Rule::Season),
        |record, (_, run), _| {
            let remove = |it: &mut Value| _ = it.as_object_mut().unwrap().remove("season_sum");
            (run..RUNS).for_each(|run| record.change_result(run, remove));
        },
    ),
    (
        "a dropped input",
        Some(Rule::Counted),
        |record, spot, rng| {
            record.leave_out(spot, rng.random_range(spot.1 + 1..=RUNS));
        },
    ),
    (
        "an input that is put off",
        Some(Rule::Counted),
        |record, spot, rng| {
            let first_run = spot.1 + rng.random_range(1..=2);
            record.leave_out(spot, first_run)["first_run"] = first_run.into();
        },
    ),
    (
        "an input that goes with a store",
        Some(Rule::Counted),
        |record, _, rng| {
            let offer = record.leave_out(*LOST_STORES.choose(rng).unwrap(), RUNS)["offer"].clone();
            record.set_fate(offer, ["lost", "unknown", "waiting"].choose(rng).unwrap());
        },
    ),
    (
        "a counted input's false fate",
        Some(Rule::Reported),
        |record, spot, rng| {
            let spot = *[spot, LOST_STORES[0], LOST_STORES[1]].choose(rng).unwrap();
            let offer = record.leave_out(spot, 0)["offer"].clone();
            record.set_fate(offer, ["lost", "unknown", "waiting"].choose(rng).unwrap());
        },
    ),
    ("a run that all abort", None, |record, (_, run), _| {
        record
            .outcomes()
            .filter(|it| it["run"] == run)
            .for_each(abort);
    }),
];

fn assert_catches_every_lie(sound: &Record) {
    let report = sound.judge();
    assert!(
        report.passed && report.progress.verdict == Verdict::Held,
        "{report}"
    );
    let mut missed = Vec::new();
    for (lie, rule, falsify) in LIES {
        let is_missed = |&seed: &u64| {
            let (mut record, mut rng) = (sound.clone(), StdRng::seed_from_u64(seed));
            let spot = (rng.random_range(SOUND), rng.random_range(0..RUNS - 2));
            falsify(&mut record, spot, &mut rng);
            record.recount();
            let report = record.judge();
            let is_named = rule.map_or(report.progress.verdict == Verdict::Broken, |it| {
                report.breach_counts.contains_key(&it)
            });
            !is_named || report.verdict != Verdict::Broken
        };
        missed.extend((0..SEEDS).find(is_missed).map(|seed| (lie, seed)));
    }
    assert!(missed.is_empty(), "{missed:?}");
}

#[test]
fn every_lie_is_caught_with_no_fence() {
    assert_catches_every_lie(&Record::play("basin"));
}

#[test]
fn every_lie_is_caught_on_a_fence_and_so_is_any_lost_line() {
    let sound = Record::play("canyon --length 400");
    assert_catches_every_lie(&sound);

    let mut record = sound.clone();
    (0..RUNS).for_each(|run| record.change_result(run, |it| it["relays_down"] = json!([12, 13])));
    assert_eq!(record.judge().progress.verdict, Verdict::Broken);
    for seed in 0..SEEDS {
        let mut record = sound.clone();
        record
            .lines
            .remove(StdRng::seed_from_u64(seed).random_range(0..sound.lines.len()));
        assert_eq!(record.judge().verdict, Verdict::Broken, "seed {seed}");
    }
}
