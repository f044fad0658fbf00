//! Reads a record line by line, and judges what one line can break.

mod offers;
mod outcomes;

use std::collections::{HashMap, VecDeque};

use crate::facts::{Answer, DiskLoss, Facts, Input, SentOrder};
use crate::{
    ClockReading, Functions, Line, RecordedEpoch, RecordedEvent, RecordedFault, Report, Rule, Run,
    StationId, Summary, Verdict, orders, progress, results,
};

/// The share of commits and memberships that is owed by default, in percent.
pub const MIN_PROGRESS: f64 = 99.0;

/// Judges a record. Give it the lines and events in the order in which they happened.
pub struct Judge {
    facts: Facts,
    report: Report,
    position: u64,
    lines: u64,
    events: u64,
    input_of_offer: HashMap<u64, usize>,
    /// The latest first run that no clock read after its answer has yet borne out, and who named it.
    latest_first_run: Option<(Run, StationId)>,
    /// The first run and the station of each acknowledgement that no [`RecordedEvent::Clock`] has followed.
    unclocked: VecDeque<(Run, StationId)>,
    clock: ClockReading,
    /// A run that may be the first of a new length, until an outcome of it is told.
    changeover: Option<Run>,
    /// A run that was over when the length changed. The clock then reads the new deadline for it.
    ended: Option<Run>,
}

impl Judge {
    /// A judge of the runs that `summary` describes.
    pub fn new(summary: Summary) -> Self {
        let mut facts = Facts {
            summary,
            ..Facts::default()
        };
        if let Some(stations) = facts.summary.stations {
            let roster = (0..=StationId::MAX).take(stations);
            facts.begin_epoch(RecordedEpoch {
                rovers: roster.filter(|&id| facts.is_rover(id, 0)).collect(),
                voters: facts.summary.voters.clone(),
                algorithms: facts.summary.algorithms.clone(),
                ..RecordedEpoch::default()
            });
        }
        Judge {
            facts,
            report: Report::default(),
            position: 0,
            lines: 0,
            events: 0,
            input_of_offer: HashMap::new(),
            latest_first_run: None,
            unclocked: VecDeque::new(),
            clock: ClockReading::BEFORE_FIRST_RUN,
            changeover: None,
            ended: None,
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
        self.events += 1;
        let ended = self.ended.map(|run| self.facts.deadline(run));
        let at = ended.filter(|it| it.run == at.run).unwrap_or(at);
        self.read_clock(at, matches!(event, RecordedEvent::Seen { .. }));
        let deadline = |run| self.facts.deadline(run);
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
            RecordedEvent::Unnoticed { station } => {
                (self.last_loss(station).into_iter()).for_each(|it| it.may_be_noticed = it.is_wipe)
            }
            RecordedEvent::Imaged { station } => {
                (self.last_loss(station).into_iter()).for_each(|it| it.is_image = true)
            }
            RecordedEvent::LogKept { station } => {
                (self.last_loss(station).into_iter()).for_each(|it| it.kept_log = true)
            }
            RecordedEvent::Clock { acks } => self.judge_first_runs(at, acks),
            RecordedEvent::Retimed { slots_per_run } => self.retime(at, slots_per_run),
            RecordedEvent::Epoch(epoch) => self.facts.begin_epoch(epoch),
            RecordedEvent::Joined { run, mut stations } => {
                stations.sort_unstable();
                self.facts.joined.insert(run, stations);
                self.close_run(run);
            }
            RecordedEvent::JoinedByLongLinks { run, mut stations } => {
                stations.sort_unstable();
                self.facts.joined_by_long_links.insert(run, stations);
            }
            RecordedEvent::Relays { run, up, down } => {
                _ = self.facts.relays.insert(run, [up, down])
            }
            RecordedEvent::Order {
                station,
                text,
                to,
                last_run,
                urgent,
            } => {
                self.facts.station(station);
                let (told, received) = (Vec::new(), None);
                let sent = SentOrder {
                    to,
                    last_run,
                    is_urgent: urgent,
                    told,
                    received,
                };
                self.facts.orders.insert((station, text), sent);
            }
            RecordedEvent::Received {
                station,
                run,
                from,
                text,
            } => {
                let is_recorded = !self.facts.orders.is_empty();
                match self.facts.orders.get_mut(&(from, text)) {
                    Some(sent) if sent.last_run.is_none_or(|last| run <= last) => {
                        let own = (sent.to == Some(station)).then_some(run);
                        sent.received = sent.received.into_iter().chain(own).min();
                    }
                    _ if is_recorded => {
                        let detail =
                            "received an order that was never sent, or is past its last run";
                        self.breach(Rule::Orders, run, station, detail);
                    }
                    _ => {}
                }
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
                self.breach(Rule::OnTime, run, station, &detail);
            }
            RecordedEvent::Pending { station, run } if at >= deadline(run) => {
                self.pending(at, station, run)
            }
            RecordedEvent::NoRecord { station, run } => self.no_record(station, run),
            RecordedEvent::Learned {
                station,
                run,
                excluded,
                result,
            } => {
                let learned = &mut self.facts.stations.entry(station).or_default().learned;
                learned.entry(run).or_insert(at);
                self.decide(station, run, excluded, result);
            }
            RecordedEvent::Fate { offer, fate } => self.fate(at, offer, fate),
            RecordedEvent::Seen { station, run } => self.note_told(at, station, run),
            RecordedEvent::Pending { .. } => {}
            RecordedEvent::Recovered { .. } => {}
        }
    }

    /// Ends the record and gives the verdict. Progress must reach `min_progress` percent.
    pub fn finish(mut self, functions: Option<&dyn Functions>, min_progress: f64) -> Report {
        self.judge_runs_told();
        let (facts, mut report) = (&self.facts, self.report);
        results::judge(facts, functions, &mut report);
        orders::judge(facts, &mut report);
        progress::judge(facts, min_progress, &mut report);
        let is_committed = |&&run: &&Run| facts.stations.values().any(|it| it.committed(run));
        report.committed_runs = facts.decisions.keys().filter(is_committed).count() as u64;
        (report.runs, report.rovers) = (facts.summary.runs, facts.stations.len() as u64);
        let (lines, written) = (self.lines, facts.summary.history_lines.unwrap_or(0));
        let cut_short = format!("{lines} of the {written} lines that were written");
        let (events, noted) = (self.events, facts.summary.event_lines.unwrap_or(0));
        let lacks_events = format!("{events} of the {noted} events that were written");
        let gaps = [
            (events < noted, &*lacks_events),
            (lines < written, &*cut_short),
            (report.outcomes == 0, "no outcome"),
        ];
        let mut is_broken =
            !report.breaches.is_empty() || report.progress.verdict == Verdict::Broken;
        for (_, gap) in gaps.into_iter().filter(|it| it.0) {
            is_broken = true;
            (report.notes).push(format!("the history has {gap}, so it cannot pass"));
        }
        let has_result =
            (facts.decisions.iter()).any(|(&run, it)| facts.rovers(run) != Some(it.excluded.len()));
        let last_decided = facts.decisions.keys().next_back();
        let was_due = |it: &Input| matches!(&it.answer, Answer::Acknowledged { first_run, .. } if Some(first_run) <= last_decided);
        let has_input = has_result && facts.inputs.iter().any(was_due);
        let tested = [(1, report.outcomes > 0), (2, has_result), (3, has_input)];
        report.promises = tested.map(|it| Verdict::of(report.breaches_of(it.0) > 0, it.1));
        report.verdict = Verdict::of(is_broken, has_result);
        report.passed = report.verdict == Verdict::Held;
        report
    }

    fn last_loss(&mut self, station: StationId) -> Option<&mut DiskLoss> {
        let own = self.facts.stations.get_mut(&station);
        let own = own.or(self.facts.others.get_mut(&station));
        own?.disk_losses.last_mut()
    }

    fn breach(&mut self, rule: Rule, run: Run, by: StationId, detail: &str) {
        self.report.breach(rule, run, Some(by), detail);
    }

    fn fault(&mut self, at: ClockReading, kind: RecordedFault, ids: &[StationId], healed: bool) {
        let is_mid_run = !self.facts.is_over(at);
        for &station in ids.iter().filter(|_| kind != RecordedFault::Cut) {
            let own = match self.facts.is_ever_rover(station) {
                true => self.facts.station(station),
                false => self.facts.others.entry(station).or_default(),
            };
            own.suffer(kind, at, is_mid_run, healed.then_some(self.position));
        }
    }
}
