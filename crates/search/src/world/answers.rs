//! Passes what the stations say to the clients and the judge.

use quiet_mesh_check as check;
use quiet_mesh_core::{Event, Outcome, Run, StationId};
use quiet_mesh_sim::Power;

use super::World;
use crate::Drive;
use crate::clients::FLOOD;
use crate::deliveries::FIRST_TICKET;

impl<D: Drive> World<D> {
    pub(super) fn serve_clients(&mut self) {
        self.take_events();
        self.clients.send(&mut self.sim);
        self.deliveries.send(&mut self.sim);
        (self.senders).serve(&mut self.sim, &mut self.witness, &mut self.coverage);
        self.take_events();
    }

    pub(super) fn track_deliveries(&mut self, woken_by: Option<StationId>) {
        let told = (&mut self.witness, &mut self.coverage);
        self.deliveries.ask(woken_by, &self.sim, told);
    }

    pub(super) fn take_events(&mut self) {
        for (station, event) in self.sim.take_events() {
            if matches!(event, Event::Answer { ticket: FLOOD, .. }) {
                continue;
            }
            self.witness
                .note(format_args!("station {station}: {event:?}"));
            match event {
                Event::Answer { ticket, answer } => {
                    self.coverage.count_if("inputs refused", answer.is_err());
                    match ticket {
                        FIRST_TICKET.. => {
                            self.deliveries.answered(ticket, answer, &mut self.witness)
                        }
                        _ => self.clients.answered(ticket, answer, &mut self.witness),
                    }
                }
                Event::Outcome(outcome) => {
                    if let Some(recovery) = &outcome.recovery {
                        self.coverage.add("recoveries", 1);
                        self.coverage
                            .count_if("recoveries from the mesh", recovery.disk_was_old);
                    }
                    self.tell(station, outcome);
                    self.track_deliveries(Some(station));
                }
                Event::Learned(run) => self.ask_learned(station, run),
                Event::KeysAdvanced | Event::OrdersSaved => {}
                alarm => self.witness.fault(station, format!("raised {alarm:?}")),
            }
        }
    }

    fn tell(&mut self, station: StationId, mut outcome: Outcome) {
        if let Some(decision) = &mut outcome.decision {
            self.witness.exclude_retired(outcome.run, decision);
        }
        let (committed, aborted) = self.endings.entry(outcome.run).or_default();
        match &outcome.decision {
            Some(decision) if !std::mem::replace(committed, true) => {
                for (id, dossier) in (0..).zip(&mut self.dossiers) {
                    if decision.excluded.binary_search(&id).is_err() {
                        dossier.counted_in = dossier.counted_in.max(Some(outcome.run));
                    }
                }
            }
            Some(_) => {}
            None => *aborted = true,
        }
        self.witness.outcome(station, outcome);
    }

    /// Asks a station for its outcome of `run`, and returns whether it told one.
    pub(super) fn ask(&mut self, station: StationId, run: Run) -> bool {
        let up = self.sim.power(station) == Power::Up;
        let Some(node) = self.sim.node(station).filter(|_| up) else {
            return false;
        };
        match node.outcome(run, self.sim.store(station)) {
            Ok(Some(outcome)) => {
                self.tell(station, outcome);
                return true;
            }
            Ok(None) if node.is_over(run) && !node.is_saving(run) => {
                self.witness
                    .event(check::RecordedEvent::NoRecord { station, run });
            }
            Err(error) if !self.dossiers[usize::from(station)].has_bad_disk => {
                self.witness
                    .fault(station, format!("could not read: {error}"));
            }
            Ok(None) | Err(_) => {}
        }
        false
    }

    pub(super) fn ask_every_run(&mut self, station: StationId) {
        for run in 0..self.sim.time().next_run() {
            self.ask(station, run);
        }
    }

    fn ask_learned(&mut self, station: StationId, run: Run) {
        let node = self.sim.node(station);
        let learned = node.and_then(|node| node.learned(run, self.sim.store(station)).ok()?);
        if let Some(mut decision) = learned {
            self.witness.exclude_retired(run, &mut decision);
            self.coverage.add("results learned later", 1);
            (self.witness.results.entry(run)).or_insert_with(|| decision.result.clone());
            self.witness.event(check::RecordedEvent::Learned {
                station,
                run,
                excluded: decision.excluded,
                result: decision.result,
            });
            self.witness
                .event(check::RecordedEvent::Seen { station, run });
        }
    }
}
