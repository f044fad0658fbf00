//! Clients that keep no receipt: they offer inputs until acknowledged, and ask after them by key.

use std::collections::BTreeSet;

use quiet_mesh_check::{self as check, Line, RecordedEvent};
use quiet_mesh_core::{Ack, Change, Fate, Input, Refusal, Run, StationId, Store};
use quiet_mesh_sim::player::{offered, told_fate};
use quiet_mesh_sim::{Power, Sim};

use crate::witness::Witness;

/// The ticket of a flood's inputs. They add nothing, so the judge need not hear of them.
pub(crate) const FLOOD: u64 = u64::MAX;

const FLOOD_KEYS: usize = 4097;

struct Offer {
    station: StationId,
    input: Input,
    first_run: Option<Run>,
    /// The latest answer on its fate.
    fate: Option<Fate>,
}

/// An offer's place in the list is its ticket and its idempotency key.
#[derive(Default)]
pub(crate) struct Clients {
    offers: Vec<Offer>,
    /// To be sent, for the first time or again.
    due: BTreeSet<usize>,
    /// Sent and not answered.
    sent: BTreeSet<usize>,
    /// Each station's latest acknowledged offer, while it keeps the disk that holds the key.
    repeatable: std::collections::HashMap<StationId, usize>,
    floods: u64,
}

impl Clients {
    pub fn offer(&mut self, station: StationId, change: Change, witness: &mut Witness) {
        let field = change.amount().map_or("priority", |_| "tally");
        // Which of two readings in flight came last is not for a client to know.
        let mut open = self
            .due
            .iter()
            .chain(&self.sent)
            .map(|&it| &self.offers[it]);
        if field != "tally" && open.any(|it| it.station == station && it.input.field == field) {
            return;
        }
        let ticket = self.offers.len();
        witness.event(RecordedEvent::Offer {
            offer: ticket as u64,
            station,
            field: field.to_owned(),
            change: offered(change),
        });
        let input = Input::new(field, change).key(ticket.to_string());
        self.offers.push(Offer {
            station,
            input,
            first_run: None,
            fate: None,
        });
        self.due.insert(ticket);
    }

    pub fn repeat(&mut self, station: StationId) {
        let latest = self.repeatable.get(&station);
        self.due.extend(latest.filter(|it| !self.sent.contains(it)));
    }

    /// Returns whether it did flood.
    pub fn flood(&mut self, station: StationId, sim: &mut Sim<impl Store>) -> bool {
        self.floods += 1;
        let input = |number| Input::add(0).key(format!("flood {} {number}", self.floods));
        (0..FLOOD_KEYS).all(|number| sim.submit(station, FLOOD, &input(number)))
    }

    pub fn send(&mut self, sim: &mut Sim<impl Store>) {
        self.due.retain(|&ticket| {
            let Offer { station, input, .. } = &self.offers[ticket];
            let taken = sim.submit(*station, ticket as u64, input);
            self.sent.extend(taken.then_some(ticket));
            !taken
        });
    }

    pub fn answered(&mut self, ticket: u64, answer: Result<Ack, Refusal>, witness: &mut Witness) {
        let index = ticket as usize;
        self.sent.remove(&index);
        let offer = &mut self.offers[index];
        let station = offer.station;
        let Ack {
            first_run, repeat, ..
        } = match answer {
            Ok(ack) => ack,
            Err(refusal) if refusal.is_temporary() => {
                self.due.insert(index);
                return;
            }
            // An earlier try may be on the disk, so it stays unanswered.
            Err(Refusal::Underflow { .. }) if offer.first_run.is_none() => return,
            Err(refusal) => return witness.fault(station, format!("refused an input: {refusal}")),
        };
        if let Some(earlier) = offer.first_run.replace(first_run) {
            if earlier != first_run || !repeat {
                witness.fault(station, format!("took offer {ticket} twice"));
            }
            return;
        }
        if first_run as i64 > witness.clock.run + 1 {
            witness.fault(
                station,
                format!("put offer {ticket} off to run {first_run}"),
            );
        }
        self.repeatable.insert(station, index);
        match offer.input.change {
            Change::Add(add) => witness.line(Line::Ack(check::AckLine {
                station,
                add: add.into(),
                first_run,
                offer: Some(ticket),
            })),
            _ => witness.event(RecordedEvent::Taken {
                offer: ticket,
                first_run,
            }),
        }
    }

    /// The station died with these unanswered.
    pub fn hang_up(&mut self, station: StationId) {
        let of_station = |&ticket: &usize| self.offers[ticket].station == station;
        self.due.extend(self.sent.extract_if(.., of_station));
    }

    /// The keys went with the disk, so offering again could count an input twice.
    pub fn give_up(&mut self, station: StationId) {
        self.due.retain(|&it| self.offers[it].station != station);
        self.repeatable.remove(&station);
    }

    /// Asks after every input that is still waiting, or with `again` after all of them.
    pub fn ask_fates(&mut self, sim: &Sim<impl Store>, again: bool, witness: &mut Witness) {
        for (ticket, offer) in (0..).zip(&mut self.offers) {
            let station = offer.station;
            let is_open = again || matches!(offer.fate, None | Some(Fate::Waiting { .. }));
            let node = sim
                .node(station)
                .filter(|_| sim.power(station) == Power::Up);
            let (true, Some(first_run), Some(node)) = (is_open, offer.first_run, node) else {
                continue;
            };
            // A disk that fails may fail to read, which is no answer.
            let Ok(fate) = node.fate(first_run, offer.input.key.as_deref(), sim.store(station))
            else {
                continue;
            };
            let told = told_fate(&fate);
            if told != check::ToldFate::Waiting && offer.fate.as_ref() != Some(&fate) {
                witness.note(format_args!("station {station}, offer {ticket}: {fate:?}"));
            }
            offer.fate = Some(fate);
            witness.event(RecordedEvent::Fate {
                offer: ticket,
                fate: told,
            });
        }
    }

    pub fn fates(&self) -> impl Iterator<Item = Option<&Fate>> {
        self.offers.iter().map(|offer| offer.fate.as_ref())
    }
}
