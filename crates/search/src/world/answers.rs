//! Passes what the stations say to the clients and the judge.

use quiet_mesh_core::{Decision, Event, Fate, Outcome, Run, StationId};
use quiet_mesh_sim::player::RunAnswer;

use super::errands::FIRST_TICKET;
use super::{Manner, World};
use crate::Drive;

/// The ticket of a flood's inputs. They add nothing, so the judge need not hear of them.
pub(super) const FLOOD: u64 = u64::MAX;

impl<D: Drive> World<D> {
    pub(super) fn serve_clients(&mut self) {
        self.take_events();
        for (ticket, client) in (0..).zip(&mut self.clients) {
            if client.is_woken(&self.sim[client.offer.station]) {
                client.track(&mut self.sim[client.offer.station], &mut self.witness);
            }
            let station = client.offer.station;
            client.send(ticket, &mut self.sim[station]);
        }
        for sender in &mut self.senders {
            sender.serve(&mut self.sim, &mut self.witness);
        }
        self.take_events();
    }

    /// Every client asks after an input that is still waiting. With `again`, those that have only a
    /// key ask after any.
    pub(super) fn ask_fates(&mut self, again: bool) {
        for client in &mut self.clients {
            let host = &mut self.sim[client.offer.station];
            let is_open = matches!(client.fate, None | Some(Fate::Waiting { .. }));
            match client.delivery {
                None if again || is_open => client.ask(host, &mut self.witness),
                Some(_) if !again => client.track(host, &mut self.witness),
                _ => None,
            };
        }
    }

    /// The clients that wait on `station` ask it.
    pub(super) fn wake_clients(&mut self, station: StationId) {
        for client in (self.clients.iter_mut()).filter(|it| it.offer.station == station) {
            if let Some((_, Manner::Waits)) = client.delivery {
                client.track(&mut self.sim[station], &mut self.witness);
            }
        }
    }

    pub(super) fn take_events(&mut self) {
        self.take_events_of_the_away();
        let events = self.sim.take_events().into_iter();
        for (station, event) in
            events.filter(|it| !matches!(it.1, Event::Answer { ticket: FLOOD, .. }))
        {
            (self.witness).note(format_args!("station {station}: {event:?}"));
            match event {
                Event::Answer { ticket, answer } if ticket >= FIRST_TICKET => {
                    self.answer_errand(ticket, answer);
                }
                Event::Answer { ticket, answer } => {
                    self.witness.count("inputs refused", answer.is_err());
                    self.clients[ticket as usize].answered(answer, &mut self.witness);
                }
                Event::Outcome(outcome) => {
                    if let Some(recovery) = &outcome.recovery {
                        self.witness.count("recoveries", true);
                        (self.witness).count("recoveries from the mesh", recovery.disk_was_old);
                    }
                    if self.marked == Some(station) {
                        self.owe_marks(outcome.counted.is_some().then_some(outcome.run));
                    }
                    self.tell(station, outcome.run, RunAnswer::Outcome(outcome));
                    self.wake_clients(station);
                }
                Event::Learned(run) => {
                    let host = &self.sim[station];
                    if let Ok(Some(decision)) = host.node.learned(run, &host.store) {
                        self.witness.count("results learned later", true);
                        self.take_decision(run, &decision);
                        self.witness.learned(station, run, decision);
                    }
                }
                Event::OrdersSaved => {}
                Event::CloneHeard(_) if self.has_copies && self.marked == Some(station) => {}
                alarm => self.witness.flaw(station, format!("raised {alarm:?}")),
            }
        }
    }

    /// Asks a station about `run`, and returns whether it told an outcome of its own.
    pub(super) fn ask(&mut self, station: StationId, run: Run) -> bool {
        match self.sim[station].answer(run) {
            Ok(answer) => return self.tell(station, run, answer),
            Err(_) if self.dossiers[usize::from(station)].has_bad_disk => {}
            Err(error) => (self.witness).flaw(station, format!("could not read: {error}")),
        }
        false
    }

    pub(super) fn ask_every_run(&mut self, station: StationId) {
        let first = self.dossiers[usize::from(station)].machine.serves_from;
        for run in first.unwrap_or(0)..self.sim.time().next_run() {
            self.ask(station, run);
        }
    }

    fn tell(&mut self, station: StationId, run: Run, answer: RunAnswer) -> bool {
        if let RunAnswer::Learned(_, decision) = &answer {
            self.take_decision(run, decision);
        }
        if let RunAnswer::Outcome(it) | RunAnswer::Learned(Some(it), _) = &answer {
            self.take_outcome(it);
        }
        self.witness.told(station, run, self.sim.time(), &answer);
        answer.outcome().is_some()
    }

    fn take_outcome(&mut self, Outcome { run, decision, .. }: &Outcome) {
        let Some(decision) = decision else {
            self.aborted.insert(*run);
            return;
        };
        self.take_decision(*run, decision);
        if self.committed.insert(*run) {
            let from = &mut self.witness.season_from;
            if let Some(&first) = self.committed.range(*from..).next().filter(|_| *from > 0) {
                *from = first;
            }
            for (id, dossier) in (0..).zip(&mut self.dossiers) {
                let is_member = decision.excluded.binary_search(&id).is_err();
                dossier.counted_in = dossier.counted_in.max(is_member.then_some(*run));
            }
        }
    }

    fn take_decision(&mut self, run: Run, decision: &Decision) {
        self.decisions.entry(run).or_insert_with(|| {
            // The judge of marks knows no roster, so to it a retired rover is an excluded one.
            let (_, fleet) = self
                .epochs
                .iter()
                .rfind(|it| it.0 <= run)
                .expect("one is first");
            let mut decision = decision.clone();
            decision
                .excluded
                .extend(self.marked.filter(|&id| !fleet.is_rover(id)));
            decision
        });
    }
}
