//! The record that `check` judges, written by every client of one play.

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};
use quiet_mesh_check::{self as check, ClockReading, HistoryWriter, Line, RecordedEvent, Summary};
use quiet_mesh_core::{Ack, Change, Fate, Input, Outcome, Run, StationId, Time};
use quiet_mesh_scenario::FaultKind;

use super::backend::RunAnswer;

const TALLY: &str = "tally";
const WRITING: &str = "writing the history";

/// An input that has been recorded as sent. Its key stays the same however often it is sent.
pub struct Offer {
    pub id: u64,
    pub station: StationId,
    pub input: Input,
}

/// An acknowledged offer.
#[derive(Clone, Copy)]
pub struct Acknowledged {
    pub offer: u64,
    pub first_run: Run,
}

pub fn key(offer: u64) -> String {
    format!("stand-in-{offer}")
}

/// A handle on the record.
#[derive(Clone)]
pub struct History(Arc<Mutex<State>>);

struct State {
    recorder: Option<HistoryWriter>,
    /// The latest reading of the clock.
    now: Time,
    offers: u64,
    receipts: Vec<Vec<Acknowledged>>,
}

impl History {
    pub fn create(folder: &Path, stations: usize) -> Result<Self> {
        let recorder = HistoryWriter::create(folder)
            .with_context(|| format!("starting the history in {}", folder.display()))?;
        let history = History::discarding(stations);
        history.lock().recorder = Some(recorder);
        Ok(history)
    }

    /// A log that writes nothing.
    pub fn discarding(stations: usize) -> Self {
        History(Arc::new(Mutex::new(State {
            recorder: None,
            now: Time::BeforeFirstRun,
            offers: 0,
            receipts: vec![Vec::new(); stations],
        })))
    }

    pub fn set_time(&self, time: Time) {
        let mut state = self.lock();
        state.now = state.now.max(time);
    }

    pub fn event(&self, event: RecordedEvent) -> Result<()> {
        self.lock().event(event)
    }

    /// Records an input as about to be sent, and gives it its key.
    pub fn offer(&self, station: StationId, field: &str, change: Change) -> Result<Offer> {
        let mut state = self.lock();
        let id = state.offers;
        state.offers += 1;
        state.event(RecordedEvent::Offer {
            offer: id,
            station,
            field: field.to_owned(),
            change: offered(change),
        })?;
        let input = Input::new(field, change).key(key(id));
        Ok(Offer { id, station, input })
    }

    pub fn acknowledged(&self, offer: &Offer, Ack { first_run, .. }: Ack) -> Result<()> {
        let mut state = self.lock();
        let (station, change, offer, field) = (
            offer.station,
            offer.input.change,
            offer.id,
            offer.input.field.as_str(),
        );
        state.receipts[usize::from(station)].push(Acknowledged { offer, first_run });
        match (field, change) {
            (TALLY, Change::Add(add)) => state.line(Line::Ack(check::AckLine {
                station,
                add: add.into(),
                first_run,
                offer: Some(offer),
            })),
            _ => state.event(RecordedEvent::Taken { offer, first_run }),
        }
    }

    /// A station's acknowledged offers, oldest first.
    pub fn receipts(&self, station: StationId) -> Vec<Acknowledged> {
        self.lock().receipts[usize::from(station)].clone()
    }

    /// How many offers have been acknowledged.
    pub fn acks(&self) -> usize {
        self.lock().receipts.iter().map(Vec::len).sum()
    }

    /// Records an answer about `run`. `asked` is the clock before the question.
    pub fn told(&self, station: StationId, run: Run, asked: Time, told: &RunAnswer) -> Result<()> {
        let mut state = self.lock();
        match (told, told.outcome()) {
            (RunAnswer::Silent(_), _) => {}
            (RunAnswer::Pending, _) => {
                state.event_at(asked, RecordedEvent::Pending { station, run })?
            }
            (_, Some(outcome)) => state.line(outcome_line(station, outcome))?,
            (_, None) => state.event(RecordedEvent::NoRecord { station, run })?,
        }
        if let RunAnswer::Learned(_, decision) = told {
            state.event(RecordedEvent::Learned {
                station,
                run,
                excluded: decision.excluded.clone(),
                result: decision.result.clone(),
            })?;
        }
        Ok(())
    }

    pub fn fate(&self, offer: u64, fate: &Fate) -> Result<()> {
        let fate = told_fate(fate);
        self.event(RecordedEvent::Fate { offer, fate })
    }

    pub fn fault(&self, kind: FaultKind, stations: &[StationId], healed: bool) -> Result<()> {
        let kind = match kind {
            FaultKind::Crash => check::RecordedFault::Crash,
            FaultKind::Pause => check::RecordedFault::Pause,
            FaultKind::Wipe => check::RecordedFault::Wipe,
            FaultKind::Rollback => check::RecordedFault::Rollback,
            FaultKind::Cut => check::RecordedFault::Cut,
        };
        let stations = stations.to_vec();
        self.event(match healed {
            true => RecordedEvent::Healed { kind, stations },
            false => RecordedEvent::Fault { kind, stations },
        })
    }

    pub fn flush(&self) -> Result<()> {
        self.lock().write(HistoryWriter::flush)
    }

    /// Ends the record.
    pub fn finish(&self, summary: &mut Summary) -> Result<()> {
        let recorder = self.lock().recorder.take();
        let finished = recorder.map_or(Ok(()), |recorder| recorder.finish(summary));
        finished.context(WRITING)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no client panics")
    }
}

impl State {
    fn write(&mut self, write: impl FnOnce(&mut HistoryWriter) -> io::Result<()>) -> Result<()> {
        self.recorder
            .as_mut()
            .map_or(Ok(()), write)
            .context(WRITING)
    }

    fn line(&mut self, line: Line) -> Result<()> {
        self.write(|recorder| recorder.line(&line))
    }

    fn event(&mut self, event: RecordedEvent) -> Result<()> {
        self.event_at(self.now, event)
    }

    fn event_at(&mut self, time: Time, event: RecordedEvent) -> Result<()> {
        let at = match time {
            Time::BeforeFirstRun => ClockReading::BEFORE_FIRST_RUN,
            Time::At { run, slot } => ClockReading::at(run, slot),
        };
        self.write(|recorder| recorder.event(at, event))
    }
}

pub fn offered(change: Change) -> check::OfferedChange {
    match change {
        Change::Add(amount) => check::OfferedChange::Add(amount.into()),
        Change::Set(value) => check::OfferedChange::Set(value.into()),
        Change::Subtract(amount) => check::OfferedChange::Subtract(amount.into()),
        Change::Clear => check::OfferedChange::Clear,
    }
}

pub fn told_fate(fate: &Fate) -> check::ToldFate {
    match fate {
        Fate::Waiting { .. } => check::ToldFate::Waiting,
        Fate::Counted { .. } => check::ToldFate::Counted,
        Fate::Lost { .. } => check::ToldFate::Lost,
        Fate::Unknown { .. } => check::ToldFate::Unknown,
    }
}

pub fn outcome_line(station: StationId, outcome: &Outcome) -> Line {
    let decision = outcome.decision.as_ref();
    Line::Outcome(check::OutcomeLine {
        station,
        run: outcome.run,
        status: match decision {
            Some(_) => check::ToldStatus::Committed,
            None => check::ToldStatus::Aborted,
        },
        end_slot: outcome.end_slot,
        excluded: decision.map(|decision| decision.excluded.clone()),
        result: decision.map(|decision| decision.result.clone()),
    })
}
