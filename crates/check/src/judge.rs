//! Reads a record line by line, and judges what one line can break.

use std::collections::HashMap;

use serde_json::Value;

use crate::facts::{Answer, Decision, DiskLoss, Facts, Input, SentOrder, TALLY};
use crate::{
    AckLine, ClockReading, Functions, Line, OfferedChange, OutcomeLine, RecordedEvent,
    RecordedFault, Report, Rule, Run, StationId, Summary, ToldFate, ToldStatus, Verdict, orders,
    progress, results,
};

/// The share of commits and memberships that is owed by default, in percent.
pub const MIN_PROGRESS: f64 = 99.0;

/// Judges a record. Give it the lines and events in the order in which they happened.
pub struct Judge {
    facts: Facts,
    report: Report,
    position: u64,
    lines: u64,
    input_of_offer: HashMap<u64, usize>,
    /// The latest first run named since the clock was last read, and who named it.
    latest_first_run: Option<(Run, StationId)>,
    clock: ClockReading,
}

impl Judge {
    /// A judge of the runs that `summary` describes.
    pub fn new(summary: Summary) -> Self {
        let mut facts = Facts {
            summary,
            ..Facts::default()
        };
        for station in (0..=StationId::MAX).take(facts.summary.stations.unwrap_or(0)) {
            if facts.is_rover(station) {
                facts.station(station);
            }
        }
        Judge {
            facts,
            report: Report::default(),
            position: 0,
            lines: 0,
            input_of_offer: HashMap::new(),
            latest_first_run: None,
            clock: ClockReading::BEFORE_FIRST_RUN,
        }
    }

    /// Takes a line of `history.jsonl`.
    pub fn line(&mut self, line: Line) {
        self.position += 1;
        self.lines += 1;
        match line {
            Line::Ack(ack) => self.ack(ack),
            Line::Outcome(outcome) => self.outcome(outcome),
        }
    }

    /// Takes a line of `events.jsonl`.
    pub fn event(&mut self, at: ClockReading, event: RecordedEvent) {
        self.position += 1;
        self.read_clock(at);
        let deadline = |run| ClockReading::at(run, self.facts.summary.slots_per_run);
        match event {
            RecordedEvent::Offer {
                offer,
                station,
                field,
                change,
            } => {
                let input = self.new_input(station, field, change, at);
                self.input_of_offer.insert(offer, input);
            }
            RecordedEvent::Taken { offer, first_run } => {
                if let Some(&input) = self.input_of_offer.get(&offer) {
                    self.acknowledge(input, first_run);
                }
            }
            RecordedEvent::Refused { offer } => {
                if let Some(&input) = self.input_of_offer.get(&offer) {
                    self.facts.inputs[input].answer = Answer::Refused;
                }
            }
            RecordedEvent::Fault { kind, stations } => self.fault(at, kind, &stations, false),
            RecordedEvent::Healed { kind, stations } => self.fault(at, kind, &stations, true),
            RecordedEvent::Joined { run, mut stations } => {
                stations.sort_unstable();
                self.facts.joined.insert(run, stations);
            }
            RecordedEvent::JoinedByLongLinks { run, mut stations } => {
                stations.sort_unstable();
                self.facts.joined_by_long_links.insert(run, stations);
            }
            RecordedEvent::Relays { run, up, down } => {
                self.facts.relays.insert(run, [up, down]);
            }
            RecordedEvent::Order {
                station,
                text,
                to,
                last_run,
            } => {
                self.facts.station(station);
                let told = Vec::new();
                let sent = SentOrder { to, last_run, told };
                self.facts.orders.insert((station, text), sent);
            }
            RecordedEvent::OrderFate {
                station,
                text,
                told,
            } => {
                let sent = self.facts.orders.get_mut(&(station, text));
                if let Some(sent) = sent.filter(|it| it.told.last().map(|it| it.1) != Some(told)) {
                    sent.told.push((at, told));
                }
            }
            RecordedEvent::Seen { station, run } if at < deadline(run) => {
                let detail = format!("told its outcome by slot {} of run {}", at.slot, at.run);
                self.report.breach(Rule::OnTime, run, Some(station), detail);
            }
            RecordedEvent::Pending { station, run } if at > deadline(run) => {
                if self.untroubled_since(station, run) {
                    let detail = format!("still had no outcome in run {}", at.run);
                    self.report.breach(Rule::Ends, run, Some(station), detail);
                }
            }
            RecordedEvent::NoRecord { station, run } => self.no_record(station, run),
            RecordedEvent::Learned {
                station,
                run,
                excluded,
                result,
            } => self.decide(station, run, excluded, result),
            RecordedEvent::Fate { offer, fate } => self.fate(at, offer, fate),
            RecordedEvent::Seen { .. }
            | RecordedEvent::Pending { .. }
            | RecordedEvent::Recovered { .. } => {}
        }
    }

    /// Ends the record and gives the verdict. Progress must reach `min_progress` percent.
    pub fn finish(mut self, functions: Option<&dyn Functions>, min_progress: f64) -> Report {
        results::judge(&self.facts, functions, &mut self.report);
        orders::judge(&self.facts, &mut self.report);
        progress::judge(&self.facts, min_progress, &mut self.report);
        let mut report = self.report;
        report.runs = self.facts.summary.runs;
        let is_committed = |&&run: &&Run| self.facts.stations.values().any(|it| it.committed(run));
        report.committed_runs = self.facts.decisions.keys().filter(is_committed).count() as u64;
        report.rovers = self.facts.stations.len() as u64;
        let written = self.facts.summary.history_lines.unwrap_or(0);
        let is_whole = self.lines >= written;
        if !is_whole {
            report.notes.push(format!(
                "the history has {} of the {written} lines that were written, so it cannot pass",
                self.lines
            ));
        }
        if report.outcomes == 0 {
            let note = "the history has no outcome, so it cannot pass";
            report.notes.push(note.to_owned());
        }
        let facts = &self.facts;
        let has_members = |it: &Decision| facts.rovers() != Some(it.excluded.len());
        let has_result = facts.decisions.values().any(has_members);
        let was_due = |input: &Input| match input.answer {
            Answer::Acknowledged { first_run, .. } => {
                facts.decisions.range(first_run..).next().is_some()
            }
            Answer::Unanswered | Answer::Refused => false,
        };
        let tested = [
            report.outcomes > 0,
            has_result,
            has_result && facts.inputs.iter().any(was_due),
        ];
        report.promises = [1, 2, 3].map(|promise| {
            Verdict::of(
                report.breaches_of(promise) > 0,
                tested[usize::from(promise) - 1],
            )
        });
        let is_broken = !is_whole
            || report.outcomes == 0
            || !report.breaches.is_empty()
            || report.progress.verdict == Verdict::Broken;
        report.verdict = Verdict::of(is_broken, has_result);
        report.passed = report.verdict == Verdict::Held;
        report
    }

    /// A station that names a distant first run would put off promise 3 at will. One run of slack
    /// allows for a clock reading that was taken just before the acknowledgement came.
    fn read_clock(&mut self, at: ClockReading) {
        self.clock = self.clock.max(at);
        if let Some((first_run, station)) = self.latest_first_run.take()
            && i128::from(first_run) > i128::from(self.clock.run) + 2
        {
            let detail = format!("named this as an input's first run in run {}", at.run);
            self.report
                .breach(Rule::Counted, first_run, Some(station), detail);
        }
    }

    fn new_input(
        &mut self,
        station: StationId,
        field: String,
        change: OfferedChange,
        at: ClockReading,
    ) -> usize {
        self.facts.station(station);
        self.facts.inputs.push(Input {
            station,
            field,
            change,
            offered_at: at,
            answer: Answer::Unanswered,
            fate: None,
        });
        self.facts.inputs.len() - 1
    }

    fn ack(&mut self, ack: AckLine) {
        let change = OfferedChange::Add(ack.add);
        let offered = ack.offer.and_then(|offer| self.input_of_offer.get(&offer));
        // The line is what the client was told, so it stands even if it matches no open offer.
        let open = offered.copied().filter(|&input| {
            let input = &self.facts.inputs[input];
            (input.station, input.change, input.answer) == (ack.station, change, Answer::Unanswered)
        });
        let input = open
            .unwrap_or_else(|| self.new_input(ack.station, TALLY.to_owned(), change, self.clock));
        if let Some(offer) = ack.offer {
            self.input_of_offer.insert(offer, input);
        }
        self.acknowledge(input, ack.first_run);
    }

    fn acknowledge(&mut self, input: usize, first_run: Run) {
        let input = &mut self.facts.inputs[input];
        input.answer = Answer::Acknowledged {
            first_run,
            position: self.position,
        };
        self.latest_first_run = self.latest_first_run.max(Some((first_run, input.station)));
        self.report.acks += 1;
    }

    fn outcome(&mut self, outcome: OutcomeLine) {
        let OutcomeLine {
            station,
            run,
            status,
            end_slot,
            ..
        } = outcome;
        self.report.outcomes += 1;
        let mut breach = |rule, detail| self.report.breach(rule, run, Some(station), detail);
        let deadline = self.facts.summary.slots_per_run;
        if end_slot != deadline {
            let detail = format!("ended at slot {end_slot}, but the deadline is {deadline}");
            breach(Rule::OnTime, detail);
        }
        if !self.facts.is_rover(station) {
            return breach(
                Rule::WellFormed,
                "told an outcome, but is no rover".to_owned(),
            );
        }
        let first = *self
            .facts
            .station(station)
            .outcomes
            .entry(run)
            .or_insert(status);
        if first != status {
            breach(Rule::WriteOnce, format!("told {first}, and later {status}"));
        }
        match (status, outcome.excluded, outcome.result) {
            (ToldStatus::Committed, Some(excluded), Some(result)) => {
                self.decide(station, run, excluded, result);
            }
            (ToldStatus::Committed, ..) => {
                let detail = "committed without a result or a list of the excluded";
                breach(Rule::WellFormed, detail.to_owned());
            }
            (ToldStatus::Aborted, _, Some(_)) => {
                breach(Rule::WellFormed, "aborted with a result".to_owned());
            }
            (ToldStatus::Aborted, _, None) => {}
        }
    }

    fn decide(&mut self, station: StationId, run: Run, mut excluded: Vec<u16>, result: Value) {
        excluded.sort_unstable();
        let Some(first) = self.facts.decisions.get(&run) else {
            let distinct = excluded.windows(2).all(|pair| pair[0] != pair[1]);
            if !distinct || !excluded.iter().all(|&rover| self.facts.is_rover(rover)) {
                let detail = "excluded a station twice, or one that is no rover".to_owned();
                self.report
                    .breach(Rule::WellFormed, run, Some(station), detail);
            }
            for &rover in &excluded {
                self.facts.station(rover);
            }
            let decision = Decision {
                told_by: station,
                excluded,
                result,
            };
            self.facts.decisions.insert(run, decision);
            return;
        };
        let other = first.told_by;
        let detail = if first.result != result {
            format!("told {result}, but station {other} told {}", first.result)
        } else if first.excluded != excluded {
            format!("told another member set than station {other} did")
        } else {
            return;
        };
        self.report
            .breach(Rule::Agreement, run, Some(station), detail);
    }

    fn no_record(&mut self, station: StationId, run: Run) {
        let facts = self.facts.station(station);
        let mut losses = facts.disk_losses.iter();
        if facts.committed(run) && !losses.any(|loss| loss.struck >= ClockReading::at(run, 0)) {
            let detail = "committed, kept its disk, and later had no record".to_owned();
            self.report.breach(Rule::Kept, run, Some(station), detail);
        }
    }

    fn untroubled_since(&mut self, station: StationId, run: Run) -> bool {
        let facts = self.facts.station(station);
        facts.open_faults == 0 && facts.troubles.range(run as i64..).next().is_none()
    }

    fn fault(
        &mut self,
        at: ClockReading,
        kind: RecordedFault,
        stations: &[StationId],
        healed: bool,
    ) {
        let is_mid_run = at.slot < self.facts.summary.slots_per_run;
        if kind == RecordedFault::Cut {
            return;
        }
        let loses_disk = matches!(kind, RecordedFault::Wipe | RecordedFault::Rollback);
        for &station in stations {
            if !self.facts.is_rover(station) {
                continue;
            }
            let facts = self.facts.station(station);
            let last_trouble = facts.troubles.last().copied().unwrap_or(at.run);
            let slept_long =
                kind == RecordedFault::Pause && healed && at.run.abs_diff(last_trouble) >= 2;
            facts.troubles.insert(at.run);
            facts.had_bad_disk |= kind == RecordedFault::Disk;
            facts.open_faults =
                (facts.open_faults).saturating_add_signed(if healed { -1 } else { 1 });
            if loses_disk || slept_long || kind == RecordedFault::Crash {
                facts.restarts.insert(at.run);
                facts.interrupted.extend(is_mid_run.then_some(at.run));
            }
            if loses_disk && !healed {
                facts.disk_losses.push(DiskLoss {
                    struck: at,
                    back_at: u64::MAX,
                });
            } else if loses_disk {
                let mut losses = facts.disk_losses.iter_mut();
                if let Some(loss) = losses.find(|loss| loss.back_at == u64::MAX) {
                    loss.back_at = self.position;
                }
            }
        }
    }

    fn fate(&mut self, at: ClockReading, offer: u64, fate: ToldFate) {
        let Some(&input) = self.input_of_offer.get(&offer) else {
            return;
        };
        let input = &mut self.facts.inputs[input];
        match input.fate {
            None | Some((_, ToldFate::Waiting | ToldFate::Unknown)) => {
                input.fate = Some((at, fate))
            }
            Some((_, first))
                if fate != first && matches!(fate, ToldFate::Counted | ToldFate::Lost) =>
            {
                let detail = format!("called offer {offer} both counted and lost");
                let run = at.run.max(0) as Run;
                self.report
                    .breach(Rule::Reported, run, Some(input.station), detail);
            }
            Some(_) => {}
        }
    }
}
