//! Clients that see an addition through to being counted, with the client library's own logic.

use quiet_mesh_check::{self as check, Line, RecordedEvent};
use quiet_mesh_client::{Delivery, Submission};
use quiet_mesh_core::{Ack, Fate, Input, Refusal, Run, StationId, Store};
use quiet_mesh_sim::player::told_fate;
use quiet_mesh_sim::{Power, Sim};

use crate::Coverage;
use crate::witness::Witness;

/// Tickets, and the judge's offers, from this one on are deliveries.
pub(crate) const FIRST_TICKET: u64 = 1 << 32;

/// How a client behaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    /// It waits on the station, and so hears of each run.
    Waits,
    /// It asks only at [`Action::AskFates`](crate::Action::AskFates).
    Asks,
    /// The same, and its first acknowledgement never arrives.
    MissesAck,
}

struct Sender {
    station: StationId,
    amount: u32,
    manner: Manner,
    delivery: Delivery,
    /// What the judge calls it. Once it is lost, it is sent again as another offer.
    offer: u64,
    is_acknowledged: bool,
    /// While an answer is due: the next run when it was sent.
    sent_before: Option<Run>,
    has_lost_disk: bool,
    is_away: bool,
}

#[derive(Default)]
pub(crate) struct Deliveries {
    all: Vec<Sender>,
    offers: u64,
}

impl Deliveries {
    pub fn begin(&mut self, station: StationId, amount: u32, manner: Manner, to: &mut Witness) {
        let key = format!("delivery {}", self.all.len());
        self.all.push(Sender {
            station,
            amount,
            manner,
            delivery: Delivery::new(Submission::add(amount).key(key)),
            offer: offer(&mut self.offers, station, amount, to),
            is_acknowledged: false,
            sent_before: None,
            has_lost_disk: false,
            is_away: false,
        });
    }

    pub fn send(&mut self, sim: &mut Sim<impl Store>) {
        for (ticket, it) in (FIRST_TICKET..).zip(&mut self.all) {
            if it.delivery.receipt().is_some() || it.sent_before.is_some() || it.is_away {
                continue;
            }
            let Some(now) = sim.node(it.station).and_then(|node| node.status().time) else {
                continue;
            };
            let submission = it.delivery.submission();
            let input = Input {
                unanswered: submission.unanswered,
                replaces: submission.replaces,
                ..Input::add(it.amount).key(it.delivery.key())
            };
            it.sent_before = (sim.submit(it.station, ticket, &input)).then(|| now.next_run());
        }
    }

    pub fn answered(&mut self, ticket: u64, answer: Result<Ack, Refusal>, witness: &mut Witness) {
        let it = &mut self.all[(ticket - FIRST_TICKET) as usize];
        let sent_before = it.sent_before.take().expect("an answer follows a request");
        match answer {
            Ok(_) if it.manner == Manner::MissesAck => {
                it.delivery.unanswered(sent_before);
                (it.manner, it.is_away) = (Manner::Asks, true);
            }
            Ok(ack) => {
                // A repeat may be of an input that a disk has lost since, so it binds no run yet.
                let is_binding = !ack.repeat || !it.has_lost_disk;
                it.delivery.acknowledged(ack);
                if is_binding {
                    it.acknowledge(witness);
                }
            }
            Err(Refusal::NotSaved) => it.delivery.unanswered(sent_before),
            Err(Refusal::Unsettled) => it.delivery.unsettled(),
            Err(refusal) if refusal.is_temporary() => {}
            Err(refusal) => witness.fault(it.station, format!("refused an input: {refusal}")),
        }
    }

    /// The station died.
    pub fn hang_up(&mut self, station: StationId) {
        for it in self.all.iter_mut().filter(|it| it.station == station) {
            if let Some(run) = it.sent_before.take() {
                it.delivery.unanswered(run);
            }
        }
    }

    pub fn lose_disk(&mut self, station: StationId) {
        let of_station = self.all.iter_mut().filter(|it| it.station == station);
        of_station.for_each(|it| it.has_lost_disk = true);
    }

    /// The clients that wait on a station ask it, or with None all clients do.
    pub fn ask(
        &mut self,
        woken_by: Option<StationId>,
        sim: &Sim<impl Store>,
        (witness, coverage): (&mut Witness, &mut Coverage),
    ) {
        for it in &mut self.all {
            let (station, waits) = (it.station, it.manner == Manner::Waits);
            if it.delivery.is_over() || woken_by.is_some_and(|id| id != station || !waits) {
                continue;
            }
            it.is_away = false;
            let node = (sim.node(station)).filter(|_| sim.power(station) == Power::Up);
            let (Some(node), Some(receipt)) = (node, it.delivery.receipt().cloned()) else {
                continue;
            };
            let key = Some(it.delivery.key());
            // A disk that fails may fail to read, which is no answer.
            let Ok(tracked) = node.inquiry(None).track(receipt, key, sim.store(station)) else {
                continue;
            };
            let (offer_id, fate) = (it.offer, told_fate(&tracked.fate));
            witness.note(format_args!("station {station}, {offer_id}: {tracked:?}"));
            it.delivery.tracked(tracked);
            if fate == check::ToldFate::Counted && !it.is_acknowledged {
                it.acknowledge(witness);
            }
            match (it.is_acknowledged, fate) {
                (true, _) => witness.event(RecordedEvent::Fate {
                    offer: offer_id,
                    fate,
                }),
                (false, check::ToldFate::Lost) => {
                    witness.event(RecordedEvent::Refused { offer: offer_id })
                }
                _ => {}
            }
            let what = match fate {
                check::ToldFate::Waiting => continue,
                check::ToldFate::Counted => "deliveries counted",
                check::ToldFate::Lost if it.is_acknowledged => "deliveries lost and sent again",
                check::ToldFate::Lost => "deliveries unanswered and sent again",
                check::ToldFate::Unknown if !it.is_acknowledged => {
                    "deliveries unanswered and unknown"
                }
                check::ToldFate::Unknown => "deliveries unknown to a client that was away",
            };
            coverage.add(what, 1);
            if fate == check::ToldFate::Unknown
                && (waits && it.is_acknowledged || !it.has_lost_disk)
            {
                witness.fault(station, "could not tell a delivery's fate");
            } else if fate == check::ToldFate::Lost {
                it.offer = offer(&mut self.offers, station, it.amount, witness);
                it.is_acknowledged = false;
            }
        }
    }

    /// What each client was last told, in the order of the deliveries.
    pub fn fates(&self) -> impl Iterator<Item = Option<&Fate>> {
        self.all.iter().map(|it| it.delivery.fate())
    }

    pub fn are_over(&self) -> bool {
        self.all.iter().all(|it| it.delivery.is_over())
    }
}

impl Sender {
    fn acknowledge(&mut self, witness: &mut Witness) {
        self.is_acknowledged = true;
        witness.line(Line::Ack(check::AckLine {
            station: self.station,
            add: self.amount.into(),
            first_run: self.delivery.ack().expect("it has a number").first_run,
            offer: Some(self.offer),
        }));
    }
}

fn offer(offers: &mut u64, station: StationId, amount: u32, witness: &mut Witness) -> u64 {
    *offers += 1;
    let offer = FIRST_TICKET + *offers;
    witness.event(RecordedEvent::Offer {
        offer,
        station,
        field: "tally".to_owned(),
        change: check::OfferedChange::Add(amount.into()),
    });
    offer
}
