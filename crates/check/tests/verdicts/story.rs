//! Writes a small history, one event at a time.

use quiet_mesh_check::*;
use serde_json::{Value, json};

pub type Run = u64;
pub type StationId = u16;

pub const DEADLINE: u64 = 100;
pub const ALL: [StationId; 3] = [0, 1, 2];

/// A fleet of three, told run by run.
pub struct Story {
    pub judge: Judge,
    clock: ClockReading,
    offers: u64,
}

pub fn summary() -> Summary {
    Summary {
        runs: 1,
        slots_per_run: DEADLINE,
        stations: Some(ALL.len()),
        ..Summary::default()
    }
}

pub fn commit(station: StationId, run: Run, excluded: &[StationId], result: Value) -> OutcomeLine {
    OutcomeLine {
        station,
        run,
        status: ToldStatus::Committed,
        end_slot: DEADLINE,
        excluded: Some(excluded.to_vec()),
        result: Some(result),
    }
}

pub fn abort(station: StationId, run: Run) -> OutcomeLine {
    OutcomeLine {
        status: ToldStatus::Aborted,
        excluded: None,
        result: None,
        ..commit(station, run, &[], Value::Null)
    }
}

pub fn census(coordinator: StationId, count: usize, sum: u64) -> Value {
    json!({ "coordinator": coordinator, "count": count, "sum": sum })
}

pub fn season(excluded: &[StationId], [sum, season_sum]: [u64; 2], follows: Option<Run>) -> Value {
    let mut result = census(0, ALL.len() - excluded.len(), sum);
    (result["season_sum"], result["follows"]) = (season_sum.into(), follows.into());
    result
}

pub fn with_order(mut result: Value, to: Option<StationId>) -> Value {
    result["orders"] = json!([{ "from": 0, "to": to, "text": "go" }]);
    result
}

impl Story {
    /// A story whose summary has had a `change`.
    pub fn with(change: impl FnOnce(&mut Summary)) -> Self {
        let mut summary = summary();
        change(&mut summary);
        Story {
            judge: Judge::new(summary),
            clock: ClockReading::BEFORE_FIRST_RUN,
            offers: 0,
        }
    }

    pub fn new() -> Self {
        Story::with(|_| ())
    }

    pub fn next_run(&self) -> Run {
        (self.clock.run + 1) as Run
    }

    pub fn event(mut self, event: RecordedEvent) -> Self {
        self.judge.event(self.clock, event);
        self
    }

    pub fn outcome(mut self, outcome: OutcomeLine) -> Self {
        self.judge.line(Line::Outcome(outcome));
        self
    }

    pub fn offer(mut self, station: StationId, field: &str, change: OfferedChange) -> Self {
        let (offer, field) = (self.offers, field.to_owned());
        self.offers += 1;
        self.event(RecordedEvent::Offer {
            offer,
            station,
            field,
            change,
        })
    }

    pub fn add_from(mut self, station: StationId, add: u64, first_run: Run) -> Self {
        let offer = Some(self.offers);
        self = self.offer(station, "tally", OfferedChange::Add(add));
        self.judge.line(Line::Ack(AckLine {
            station,
            add,
            first_run,
            offer,
        }));
        self
    }

    pub fn add(self, station: StationId, add: u64) -> Self {
        let first_run = self.next_run();
        self.add_from(station, add, first_run)
    }

    /// An input that is acknowledged for the next run, and is no addition to the tally.
    pub fn take(self, station: StationId, field: &str, change: OfferedChange) -> Self {
        let (offer, first_run) = (self.offers, self.next_run());
        self.offer(station, field, change)
            .event(RecordedEvent::Taken { offer, first_run })
    }

    pub fn priority(self, station: StationId, value: u64) -> Self {
        self.take(station, "priority", OfferedChange::Set(value))
    }

    pub fn strike(self, kind: RecordedFault, station: StationId) -> Self {
        let stations = vec![station];
        self.event(RecordedEvent::Fault { kind, stations })
    }

    pub fn heal(self, kind: RecordedFault, station: StationId) -> Self {
        let stations = vec![station];
        self.event(RecordedEvent::Healed { kind, stations })
    }

    pub fn fault(self, kind: RecordedFault, station: StationId) -> Self {
        self.strike(kind, station).heal(kind, station)
    }

    pub fn joined(self, run: Run, stations: &[StationId]) -> Self {
        let stations = stations.to_vec();
        self.event(RecordedEvent::Joined { run, stations })
    }

    pub fn fate(self, offer: u64, fate: ToldFate) -> Self {
        self.event(RecordedEvent::Fate { offer, fate })
    }

    /// Plays a run in which all stay joined and tell `outcome`.
    pub fn play(mut self, outcome: impl Fn(StationId, Run) -> OutcomeLine) -> Self {
        let run = self.next_run();
        self.clock = ClockReading::at(run, DEADLINE);
        for station in ALL {
            self = self.outcome(outcome(station, run));
        }
        self.joined(run, &ALL)
    }

    pub fn result(self, excluded: &[StationId], result: Value) -> Self {
        self.play(|station, run| commit(station, run, excluded, result.clone()))
    }

    pub fn run(self, excluded: &[StationId], sum: u64) -> Self {
        self.result(excluded, census(0, ALL.len() - excluded.len(), sum))
    }

    /// Plays so many `runs` that count everyone.
    pub fn runs(self, runs: u64, sum: u64) -> Self {
        (0..runs).fold(self, |story, _| story.run(&[], sum))
    }

    pub fn season(self, excluded: &[StationId], sums: [u64; 2], follows: Option<Run>) -> Self {
        self.result(excluded, season(excluded, sums, follows))
    }

    /// Rover 0 sends an order.
    pub fn order(self, to: Option<StationId>, last_run: Option<Run>) -> Self {
        let (station, text) = (0, "go".to_owned());
        self.event(RecordedEvent::Order {
            station,
            text,
            to,
            last_run,
            urgent: false,
        })
    }

    /// Plays a run that carries it, and that rover 2 aborts.
    pub fn carry(self, to: Option<StationId>) -> Self {
        self.play(|id, run| match id {
            2 => abort(id, run),
            _ => commit(id, run, &[], with_order(census(0, 3, 0), to)),
        })
    }

    pub fn tell(self, told: ToldOrder) -> Self {
        let (station, text) = (0, "go".to_owned());
        self.event(RecordedEvent::OrderFate {
            station,
            text,
            told,
        })
    }

    pub fn delivered(self, run: Run, unconfirmed: u16) -> Self {
        self.tell(ToldOrder::Delivered { run, unconfirmed })
    }

    #[track_caller]
    pub fn keeps_orders(self, is_true: bool) {
        self.breaks(if is_true { &[] } else { &[Rule::Orders] });
    }

    /// Plays a run that only rovers 0 and 1 tell.
    pub fn without_2(self, result: Value) -> Self {
        let run = self.next_run();
        let told = |id| commit(id, run, &[2], result.clone());
        self.at(run, DEADLINE).outcome(told(0)).outcome(told(1))
    }

    pub fn at(mut self, run: Run, slot: u64) -> Self {
        self.clock = ClockReading::at(run, slot);
        self
    }

    pub fn report(self) -> Report {
        self.judge.finish(None, MIN_PROGRESS)
    }

    #[track_caller]
    pub fn breaks(self, rules: &[Rule]) {
        let report = self.report();
        let broken: Vec<Rule> = report.breach_counts.keys().copied().collect();
        assert_eq!(broken, rules, "{report}");
    }
}
