//! Clients that offer an input until it is acknowledged, and ask what became of it.

use quiet_mesh_check::RecordedEvent;
use quiet_mesh_client::{Delivery, Submission};
use quiet_mesh_core::{Ack, Change, Fate, Input, NodeStatus, Receipt, Refusal, Run, Stamp, Store};
use quiet_mesh_sim::Host;
use quiet_mesh_sim::player::Offer;

use super::Manner;
use super::witness::Witness;

pub(super) struct Client {
    /// What the judge knows it as. A delivery that is lost is sent again as another offer.
    pub offer: Offer,
    /// The client library's own logic. Without it, the client keeps only its key.
    pub delivery: Option<(Delivery, Manner)>,
    /// Once the judge has heard of an acknowledgement.
    pub first_run: Option<Run>,
    /// The first acknowledgement's, if it has no delivery.
    receipt: Option<Receipt>,
    /// Whether it has something to send, or waits for the answer.
    pub is_due: bool,
    /// While it waits for one: the next run when it was sent.
    sent_before: Option<Run>,
    pub has_lost_disk: bool,
    /// Whether its station has died since it last asked. One that waits asks as soon as it can connect.
    is_cut_off: bool,
    /// The logs that its station has lost meanwhile.
    losses: u32,
    /// Whether a sending of this offer has had no answer.
    was_unanswered: bool,
    /// The latest answer on its fate.
    pub fate: Option<Fate>,
}

impl Client {
    pub fn new(offer: Offer, manner: Option<Manner>) -> Self {
        let delivery = |manner| {
            (
                Delivery::new(Submission::from(&offer.input)).vouched_for(),
                manner,
            )
        };
        Client {
            delivery: manner.map(delivery),
            offer,
            first_run: None,
            receipt: None,
            is_due: true,
            sent_before: None,
            has_lost_disk: false,
            is_cut_off: false,
            losses: 0,
            was_unanswered: false,
            fate: None,
        }
    }

    pub fn send(&mut self, ticket: u64, host: &mut Host<impl Store>) {
        self.is_due &= (self.delivery.iter()).all(|it| it.0.receipt().is_none());
        if !self.is_due || self.sent_before.is_some() || host.running().is_none() {
            return;
        }
        let NodeStatus { time, epoch, .. } = host.node.status();
        let next_run = time.map(|now| now.next_run());
        let lapse = host.node.lapse();
        let input = match (&mut self.delivery, next_run) {
            (None, _) => (self.offer.input.clone()).with_new_key(lapse.and(host.node.resend())),
            (Some((delivery, _)), Some(run)) => {
                delivery.sending(Stamp { epoch, run });
                delivery.date(host.node.resend());
                (&delivery.to_send(lapse.is_some()))
                    .try_into()
                    .expect("it is whole")
            }
            (Some(_), None) => return,
        };
        self.sent_before = host.submit(ticket, &input).then_some(next_run.unwrap_or(0));
    }

    pub fn answered(&mut self, answer: Result<Ack, Refusal>, witness: &mut Witness) {
        let sent_before = self
            .sent_before
            .take()
            .expect("an answer follows a request");
        let Offer { id, station, .. } = self.offer;
        match (answer, &mut self.delivery) {
            (
                Ok(Ack {
                    first_run,
                    repeat,
                    receipt,
                }),
                None,
            ) => {
                self.receipt.get_or_insert(receipt);
                match self.first_run {
                    None => self.acknowledge(first_run, witness),
                    Some(earlier) if earlier == first_run && repeat => {}
                    Some(_) => witness.flaw(station, format!("took offer {id} twice")),
                }
                if first_run as i64 > witness.clock().run + 1 {
                    witness.flaw(station, format!("put offer {id} off to run {first_run}"));
                }
            }
            (Ok(_), Some((delivery, manner @ Manner::MissesAck))) => {
                delivery.unanswered(sent_before);
                *manner = Manner::Asks;
            }
            (Ok(ack), Some((delivery, _))) => {
                // A repeat may be of an input that a disk has lost since, so it binds no run yet.
                let first_run = (!ack.repeat || !self.has_lost_disk).then_some(ack.first_run);
                delivery.acknowledged(ack);
                first_run.inspect(|&run| self.acknowledge(run, witness));
            }
            (Err(Refusal::NotSaved), Some((delivery, _))) => {
                self.was_unanswered = true;
                return delivery.unanswered(sent_before);
            }
            (Err(Refusal::Unsettled), Some((delivery, _))) => delivery.unsettled(),
            (Err(Refusal::Undated), Some((delivery, _))) => return assert!(delivery.undated()),
            (Err(refusal), _) if refusal.is_temporary() => return,
            // An earlier try may be on the disk, so it stays unanswered.
            (Err(Refusal::Underflow { .. }), None) if self.first_run.is_none() => {}
            // A correction that its season's end has made void.
            (Err(Refusal::SeasonClosed), None)
                if witness.season_from > 0
                    && matches!(self.offer.input.change, Change::Subtract(_)) => {}
            (Err(refusal), _) => witness.flaw(station, format!("refused an input: {refusal}")),
        }
        self.is_due = false;
    }

    /// The station died. Keys go with a lost disk, so a client that has only its key gives up.
    pub fn hang_up(&mut self, has_lost_disk: bool) {
        self.has_lost_disk |= has_lost_disk;
        self.is_cut_off = true;
        self.losses += u32::from(has_lost_disk);
        match (self.sent_before.take(), &mut self.delivery) {
            (Some(run), Some((delivery, _))) => {
                self.was_unanswered = true;
                delivery.unanswered(run);
            }
            (_, None) => self.is_due &= !has_lost_disk,
            _ => {}
        }
    }

    /// Asks by key, and by its receipt if the station cannot tell from that. A disk that fails may fail to read, which is no answer.
    pub fn ask(&mut self, host: &Host<impl Store>, witness: &mut Witness) -> Option<()> {
        let Offer {
            id, station, input, ..
        } = &self.offer;
        let key = input.key.as_deref();
        let mut fate = host
            .running()?
            .fate(self.first_run?, key, &host.store)
            .ok()?;
        if let (Fate::Unknown { .. }, true) = (&fate, self.has_lost_disk) {
            let tracked = (host.node.inquiry(None)).track(self.receipt.clone()?, key, &host.store);
            fate = tracked.ok()?.fate;
        }
        if !matches!(fate, Fate::Waiting { .. }) && self.fate.as_ref() != Some(&fate) {
            witness.note(format_args!("station {station}, offer {id}: {fate:?}"));
        }
        witness.fate(*id, self.fate.insert(fate));
        Some(())
    }

    /// Whether it waits, and its wait has ended. A daemon ends that as soon as it has a new receipt, and between
    /// outcomes only a change of salt gives one, for an input that the log lacks.
    pub fn is_woken(&self, host: &Host<impl Store>) -> bool {
        let Some((delivery, Manner::Waits)) = &self.delivery else {
            return false;
        };
        let has_new_receipt = || {
            let own = delivery
                .receipt()
                .filter(|_| self.has_lost_disk && !delivery.is_over())?;
            let tracked = (host.running()?.inquiry(None)).track(own.clone(), None, &host.store);
            Some(tracked.ok()?.receipt != *own)
        };
        self.is_cut_off || has_new_receipt() == Some(true)
    }

    /// Asks by receipt, and makes another offer if the input is lost.
    pub fn track(&mut self, host: &mut Host<impl Store>, witness: &mut Witness) -> Option<()> {
        let (delivery, manner) = self.delivery.as_mut().filter(|it| !it.0.is_over())?;
        let (id, station, waits) = (self.offer.id, self.offer.station, *manner == Manner::Waits);
        self.is_due = true;
        let (inquiry, receipt) = (host.running()?.inquiry(None), delivery.receipt()?.clone());
        let tracked = (inquiry.track(receipt, Some(delivery.key()), &host.store)).ok()?;
        witness.note(format_args!("station {station}, offer {id}: {tracked:?}"));
        let fate = tracked.fate.clone();
        if matches!(fate, Fate::Waiting { .. }) && host.node.must_doubt_date(&tracked.receipt) {
            host.call(|node, _| node.doubt_date(&tracked.receipt));
        }
        delivery.tracked(tracked);
        self.is_cut_off = false;
        let is_of_this_season = self.first_run >= Some(witness.season_from);
        // A run before its first could have counted it, after a sending with no answer.
        let may_be_earlier = self.was_unanswered
            && (delivery.receipt()).is_some_and(|it| it.since().run < it.first_run);
        let is_hidden = may_be_earlier && self.losses > 1;
        let must_know = waits && is_of_this_season && !is_hidden;
        if matches!(fate, Fate::Counted { .. }) && self.first_run.is_none() {
            let first_run = delivery.receipt().expect("it is not lost").first_run;
            self.acknowledge(first_run, witness);
        }
        let is_acknowledged = self.first_run.is_some();
        if is_acknowledged {
            witness.fate(id, &fate);
        }
        let what = match (&fate, is_acknowledged) {
            (Fate::Waiting { .. }, _) => return None,
            (Fate::Counted { .. }, _) => "deliveries counted",
            (Fate::Lost { .. }, true) => "deliveries lost and sent again",
            (Fate::Lost { .. }, false) => {
                witness.event(RecordedEvent::Refused { offer: id });
                "deliveries unanswered and sent again"
            }
            (Fate::Unknown { .. }, true) => "deliveries unknown to a client that was away",
            (Fate::Unknown { .. }, false) => "deliveries unanswered and unknown",
        };
        witness.count(what, true);
        match fate {
            Fate::Unknown { .. } if must_know || !self.has_lost_disk => {
                witness.flaw(station, "could not tell a delivery's fate");
            }
            Fate::Lost { .. } => {
                self.was_unanswered = false;
                let Input { field, change, .. } = &self.offer.input;
                (self.offer, self.first_run) = (witness.offer(station, field, *change), None);
            }
            _ => {}
        }
        Some(())
    }

    fn acknowledge(&mut self, first_run: Run, witness: &Witness) {
        self.first_run = Some(first_run);
        witness.acknowledged(&self.offer, first_run);
    }
}
