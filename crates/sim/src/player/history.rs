//! What every client of one play is told, on its way to the judge of `check`.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};
use quiet_mesh_check::{
    AckLine, ClockReading, HistoryWriter, Judge, Line, OfferedChange, OutcomeLine, RecordedEvent,
    RecordedFault, Summary, ToldFate, ToldStatus,
};
use quiet_mesh_core::{Change, Decision, Fate, Input, Outcome, Receipt, Run, StationId, Time};

use super::{InputReply, RunAnswer};

const WRITING: &str = "writing the history";

/// An input that has been recorded as sent. Its key stays the same however often it is sent.
pub struct Offer {
    pub id: u64,
    pub station: StationId,
    pub input: Input,
    /// No earlier run can count it.
    pub since: Run,
}

pub(super) fn key(offer: u64) -> String {
    format!("stand-in-{offer}")
}

/// A handle on the record. The default one keeps nothing.
#[derive(Clone, Default)]
pub struct History(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    files: Option<HistoryWriter>,
    /// The first write that failed, until the next flush reports it.
    failure: Option<io::Error>,
    judge: Option<Judge>,
    /// The latest reading of the clock.
    now: Option<Time>,
    offers: u64,
    acks: u64,
    /// Those that the record has a later reading of the clock for.
    clocked_acks: u64,
    /// Each station's acknowledged offers with their receipts, oldest first.
    receipts: BTreeMap<StationId, Vec<(u64, Receipt)>>,
}

impl History {
    /// A record in `folder`.
    pub fn create(folder: &Path) -> Result<Self> {
        let files = HistoryWriter::create(folder)
            .with_context(|| format!("starting the history in {}", folder.display()))?;
        let history = History::default();
        history.lock().files = Some(files);
        Ok(history)
    }

    /// A record that goes straight to `judge`.
    pub fn judged_by(judge: Judge) -> Self {
        let history = History::default();
        history.lock().judge = Some(judge);
        history
    }

    pub fn take_judge(&self) -> Option<Judge> {
        self.lock().judge.take()
    }

    pub fn set_time(&self, time: Time) {
        let mut state = self.lock();
        state.now = state.now.max(Some(time));
    }

    pub fn acks(&self) -> u64 {
        self.lock().acks
    }

    /// Records that the time which was last set was read after the first so many `acks`.
    pub fn clock_acks(&self, acks: u64) {
        let mut state = self.lock();
        if std::mem::replace(&mut state.clocked_acks, acks) < acks {
            state.event(None, RecordedEvent::Clock { acks });
        }
    }

    pub fn clock(&self) -> ClockReading {
        reading(self.lock().now)
    }

    pub fn event(&self, event: RecordedEvent) {
        self.lock().event(None, event);
    }

    /// Records an input as about to be sent, and gives it its key.
    pub fn offer(&self, station: StationId, field: &str, change: Change) -> Offer {
        let mut state = self.lock();
        let id = state.offers;
        state.offers += 1;
        let event = RecordedEvent::Offer {
            offer: id,
            station,
            field: field.to_owned(),
            change: match change {
                Change::Add(amount) => OfferedChange::Add(amount.into()),
                Change::Set(value) => OfferedChange::Set(value.into()),
                Change::Subtract(amount) => OfferedChange::Subtract(amount.into()),
                Change::Clear => OfferedChange::Clear,
                Change::Total { .. } => unreachable!("no scenario gives a total"),
            },
        };
        state.event(None, event);
        let input = Input::new(field, change).key(key(id));
        let since = state.now.and_then(Time::run).unwrap_or(0);
        Offer {
            id,
            station,
            input,
            since,
        }
    }

    /// Records the answer to an offer. Returns whether it was the last.
    pub fn replied(&self, offer: &Offer, reply: &InputReply) -> bool {
        match reply {
            InputReply::Taken(ack) => {
                self.acknowledged(offer, ack.first_run);
                let receipt = (offer.id, ack.receipt.clone());
                (self.lock().receipts.entry(offer.station).or_default()).push(receipt);
            }
            // An earlier sending may count.
            InputReply::Refused(_) if offer.input.unanswered.is_some() => {}
            InputReply::Refused(_) => self.event(RecordedEvent::Refused { offer: offer.id }),
            InputReply::Later => return false,
        }
        true
    }

    pub fn acknowledged(&self, offer: &Offer, first_run: Run) {
        let Offer {
            id, station, input, ..
        } = offer;
        let (mut state, offer) = (self.lock(), *id);
        state.acks += 1;
        match (input.field.as_str(), input.change) {
            ("tally", Change::Add(add)) => state.line(Line::Ack(AckLine {
                station: *station,
                add: add.into(),
                first_run,
                offer: Some(offer),
            })),
            _ => state.event(None, RecordedEvent::Taken { offer, first_run }),
        }
    }

    pub(super) fn receipts(&self) -> BTreeMap<StationId, Vec<(u64, Receipt)>> {
        self.lock().receipts.clone()
    }

    /// Records an answer about `run`. `asked` is the clock before the question.
    pub fn told(&self, station: StationId, run: Run, asked: Time, told: &RunAnswer) {
        let mut state = self.lock();
        match (told, told.outcome()) {
            (RunAnswer::Silent(_), _) => {}
            (RunAnswer::Pending, _) => {
                state.event(Some(asked), RecordedEvent::Pending { station, run })
            }
            (_, None) => state.event(None, RecordedEvent::NoRecord { station, run }),
            (_, Some(outcome)) => {
                state.line(outcome_line(station, outcome));
                state.seen(station, run);
                for it in &outcome.received {
                    let (from, text) = (it["from"].as_u64(), it["text"].as_str());
                    let (from, text) = from.zip(text).expect("an order");
                    let (from, text) = (from as StationId, text.into());
                    state.event(
                        None,
                        RecordedEvent::Received {
                            station,
                            run,
                            from,
                            text,
                        },
                    );
                }
            }
        }
        drop(state);
        if let RunAnswer::Learned(_, decision) = told {
            self.learned(station, run, decision.clone());
        }
    }

    pub fn learned(&self, station: StationId, run: Run, Decision { excluded, result }: Decision) {
        self.event(RecordedEvent::Learned {
            station,
            run,
            excluded,
            result,
        });
        self.lock().seen(station, run);
    }

    pub fn fate(&self, offer: u64, fate: &Fate) {
        let fate = match fate {
            Fate::Waiting { .. } => ToldFate::Waiting,
            Fate::Counted { .. } => ToldFate::Counted,
            Fate::Lost { .. } => ToldFate::Lost,
            Fate::Unknown { .. } => ToldFate::Unknown,
        };
        self.event(RecordedEvent::Fate { offer, fate });
    }

    pub fn fault(&self, kind: RecordedFault, stations: &[StationId], healed: bool) {
        let stations = stations.to_vec();
        self.event(match healed {
            true => RecordedEvent::Healed { kind, stations },
            false => RecordedEvent::Fault { kind, stations },
        });
    }

    /// An error if anything so far could not be written.
    pub fn flush(&self) -> Result<()> {
        let mut state = self.lock();
        state.write(HistoryWriter::flush);
        state.failure.take().map_or(Ok(()), Err).context(WRITING)
    }

    /// Ends the record.
    pub fn finish(&self, summary: &mut Summary) -> Result<()> {
        self.flush()?;
        let files = self.lock().files.take();
        (files.map_or(Ok(()), |files| files.finish(summary))).context(WRITING)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no client panics")
    }
}

impl State {
    fn write(&mut self, write: impl FnOnce(&mut HistoryWriter) -> io::Result<()>) {
        if let Some(Err(error)) = self.files.as_mut().map(write) {
            self.failure.get_or_insert(error);
        }
    }

    fn line(&mut self, line: Line) {
        match &mut self.judge {
            Some(judge) => judge.line(line),
            None => self.write(|files| files.line(&line)),
        }
    }

    fn event(&mut self, earlier: Option<Time>, event: RecordedEvent) {
        let at = reading(earlier.or(self.now));
        match &mut self.judge {
            Some(judge) => judge.event(at, event),
            None => self.write(|files| files.event(at, event)),
        }
    }

    /// Once a later run has begun, an outcome cannot be early.
    fn seen(&mut self, station: StationId, run: Run) {
        if self.now.and_then(Time::run) <= Some(run) {
            self.event(None, RecordedEvent::Seen { station, run });
        }
    }
}

fn reading(time: Option<Time>) -> ClockReading {
    match time {
        Some(Time::At { run, slot }) => ClockReading::at(run, slot),
        _ => ClockReading::BEFORE_FIRST_RUN,
    }
}

fn outcome_line(station: StationId, outcome: &Outcome) -> Line {
    let decision = outcome.decision.as_ref();
    Line::Outcome(OutcomeLine {
        station,
        run: outcome.run,
        status: decision.map_or(ToldStatus::Aborted, |_| ToldStatus::Committed),
        end_slot: outcome.end_slot,
        excluded: decision.map(|decision| decision.excluded.clone()),
        result: decision.map(|decision| decision.result.clone()),
    })
}
