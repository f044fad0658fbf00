//! What a running station does about the next epoch: it passes it on, confirms it, and searches for it.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::contact::{Contact, company_in, could_confirm, has_most_of, is_whole_fence};
use super::{Holdings, Pending, Refusal, Source, Standing, Successor};
use crate::rekey::serial::number_of;
use crate::{
    Allowance, Courier, Fleet, Fountain, Node, Pieces, Run, Serial, Slot, StationId, Time,
};

/// With less than this between runs, a radio needs the next run's plans before this one is closed.
const PLANS_AHEAD_NS: u64 = 3_000_000_000;

/// The runs before an epoch's first that can confirm it on a fence. With two, a station may miss one. With
/// more, an epoch that is planned for a distant run would hold up a theft.
const CONFIRMING_RUNS: Run = 2;

/// An announcement that has arrived. Nothing has checked it.
pub enum Heard {
    /// A fence has delivered it.
    Whole(Vec<u8>),
    /// It came in pieces, which are slow to put together.
    Pieces(Pieces),
}

/// One station's part in changes of its fleet. The driver checks signatures, opens keys and saves.
///
/// After each [`Node::advance`] it calls [`follow`](Self::follow), and at a deadline
/// [`end_run`](Self::end_run) first. It has each announcement that was [heard](Self::take_heard)
/// [weighed](Self::weigh), and says what it then [holds](Self::hold). It saves a confirmation when it sees
/// one, and changes over when the epoch [is due](Self::is_due).
pub struct Changeover {
    fleet: Arc<Fleet>,
    id: StationId,
    /// That of the epoch in force.
    shift_ns: i64,
    holdings: Holdings,
    /// None for a station of release 0.1.0, which has no key for announcements.
    pub courier: Option<Courier>,
    /// Whether it has heard the pending epoch's beacon since its last run with the fleet.
    has_begun_elsewhere: bool,
    /// The run in which it first heard another station to have that epoch.
    spread_in: Option<Run>,
    /// The number of a theft that it has given up for a rival.
    dropped_theft: Option<u32>,
    contact: Contact,
}

impl Heard {
    /// Its bytes, and whether a beacon has brought them. Pieces that give none are no fault: others follow.
    pub fn decode(self) -> Option<(Vec<u8>, bool)> {
        match self {
            Heard::Whole(bytes) => Some((bytes, false)),
            Heard::Pieces(pieces) => {
                let has_begun = pieces.has_begun;
                Some((pieces.decode()?, has_begun))
            }
        }
    }
}

impl Changeover {
    /// That of station `id`, which is in the epoch of `fleet`, and holds no other.
    pub fn new(
        fleet: Arc<Fleet>,
        id: StationId,
        in_force: Serial,
        shift_ns: i64,
        courier: Option<Courier>,
    ) -> Self {
        let (is_newcomer, pending) = (courier.as_ref().is_some_and(Courier::withholds), None);
        Changeover {
            fleet,
            id,
            shift_ns,
            holdings: Holdings {
                in_force,
                is_newcomer,
                pending,
            },
            courier,
            has_begun_elsewhere: false,
            spread_in: None,
            dropped_theft: None,
            contact: Contact::default(),
        }
    }

    /// Goes on as `next`, in another epoch.
    pub fn succeed(&mut self, next: Changeover) {
        *self = Changeover {
            dropped_theft: self.dropped_theft,
            contact: self.contact.carried_over(),
            ..next
        };
    }

    /// The number of a theft that has lost to a rival, until another change is offered.
    pub fn dropped_theft(&self) -> Option<u32> {
        self.dropped_theft
    }

    /// The epoch that may follow.
    pub fn pending(&self) -> Option<&Pending> {
        self.holdings.pending.as_ref()
    }

    /// The same, if it is sure to.
    pub fn confirmed(&self) -> Option<&Pending> {
        self.pending()
            .filter(|it| it.standing == Standing::Confirmed)
    }

    /// Decides on a signed epoch that was heard, in a beacon or not. Returns as what the driver is to take it,
    /// or None if the station has it.
    pub fn weigh(
        &self,
        new: &Successor,
        is_in_beacon: bool,
        node: &Node,
    ) -> Result<Option<Source>, Refusal> {
        // A station that left its fleet for each beacon would move the border by one hop a run. So it
        // brings the epoch to the others, and they leave together.
        let is_for_all = self.is_with_fleet(node) && new.ancestors.end_in(self.holdings.in_force);
        let source = if is_in_beacon && !is_for_all {
            Source::Beacon
        } else {
            Source::Offer
        };
        let run = node.keys().run();
        let standing = self.holdings.admit(new, source, run)?;
        // Those that it has lost touch with may have confirmed its own, and counted it.
        let may_have_begun =
            |it: &&Pending| it.epoch.first_run <= run + CONFIRMING_RUNS * self.fleet.rest();
        if let Some(held) = self.pending().filter(may_have_begun)
            && held.epoch.serial != new.serial
            && source == Source::Offer
            && node.last_report().is_some()
            && !self.is_with_fleet(node)
        {
            return Err(Refusal::Busy(number_of(held.epoch.serial)));
        }
        let is_held = |it: &Pending| (it.epoch.serial, it.standing) == (new.serial, standing);
        Ok((!self.pending().is_some_and(is_held)).then_some(source))
    }

    /// Says which epoch is pending, and what of it to pass on: its announcement, [abridged](crate::abridge)
    /// by the one in force, or nothing if it went by hand. A confirmation stands, though the disk has lost it.
    pub fn hold(&mut self, mut pending: Option<Pending>, abridged: &[u8]) {
        match (&self.holdings.pending, &mut pending) {
            (Some(old), Some(new)) if old.epoch == new.epoch => {
                new.standing = new.standing.max(old.standing)
            }
            (old, new) => {
                (self.has_begun_elsewhere, self.spread_in) = (false, None);
                if let Some(new) = new {
                    let has_lost = |it: &&Pending| {
                        it.epoch.is_theft && !new.epoch.ancestors.have(it.epoch.serial)
                    };
                    self.dropped_theft = old
                        .as_ref()
                        .filter(has_lost)
                        .map(|it| number_of(it.epoch.serial));
                }
            }
        }
        if let Some(courier) = &mut self.courier {
            courier.pass_on(
                pending
                    .as_ref()
                    .and_then(|it| Fountain::new(it.epoch.serial, abridged)),
            );
            if pending.as_ref().is_some_and(|it| it.has_keys) {
                courier.answer_roll();
            }
        }
        self.holdings.pending = pending;
    }

    /// Acts on what the `node` has heard so far, and gives it the announcement to carry.
    pub fn follow(&mut self, node: &mut Node) {
        let Some(courier) = &mut self.courier else {
            return;
        };
        // With no fence, one that the operator has confirmed here could reach only some in time, and split them off.
        if let Some((pending, time)) = self.holdings.pending.as_ref().zip(node.time())
            && self.fleet.fence().is_none()
            && pending.standing == Standing::Confirmed
            && !courier.is_spread()
            && let Some((_, bytes)) = courier.blob()
            && time.next_run() + Allowance::of(&self.fleet, bytes.len() as u16).forced
                > pending.epoch.first_run
        {
            courier.pass_on(None);
        }
        node.announce(courier.blob().as_slice());
        courier.note_delivery(|serial, bytes| node.was_delivered(serial, bytes));
        self.has_begun_elsewhere |= courier.take_sighting();
        self.spread_in = (self.spread_in).or(courier.is_spread().then(|| node.keys().run()));
        let is_offered = |it: &&Pending| it.standing == Standing::Offered;
        if (self.pending().filter(is_offered))
            .is_some_and(|it| self.is_confirmed(it.epoch.first_run, node))
        {
            self.holdings
                .pending
                .iter_mut()
                .for_each(|it| it.standing = Standing::Confirmed);
        }
        let next_run = node.keys().run() + self.fleet.rest();
        if self.fleet.index_of(self.id).is_some()
            && self
                .confirmed()
                .is_some_and(|it| it.epoch.first_run <= next_run)
        {
            self.courier
                .iter_mut()
                .for_each(Courier::put_next_in_beacon);
        }
    }

    /// Notes how the run went whose deadline the `node` has just passed.
    pub fn end_run(&mut self, node: &Node) {
        let (run, report) = (node.keys().run(), node.last_report());
        let Some(has_fleet) = self.contact.end_run(&self.fleet, self.id, run, report) else {
            return;
        };
        let is_with_fleet = self.is_with_fleet(node);
        if let Some(courier) = &mut self.courier {
            self.has_begun_elsewhere =
                (courier.take_sighting() || self.has_begun_elsewhere) && !is_with_fleet;
            courier.enrol(|bytes| node.holders(bytes));
            if has_fleet {
                courier.release();
                self.holdings.is_newcomer = false;
            }
        }
    }

    /// The announcements that have arrived. One from a beacon waits for the deadline, so that no station
    /// changes its schedule in mid-run.
    pub fn take_heard(&mut self, node: &mut Node) -> Vec<Heard> {
        // The deadline may confirm an epoch that is late, and no rival must get in before that.
        let is_late = |it: &Pending| it.epoch.first_run <= node.keys().run();
        if self.fleet.fence().is_some()
            && self.pending().is_some_and(is_late)
            && !self.is_between_runs(node)
        {
            return Vec::new();
        }
        let slot = if self.is_between_runs(node) {
            Slot::MAX
        } else {
            0
        };
        let pieces = self.courier.as_mut().and_then(|it| it.take_pieces(slot));
        let whole = node.take_announcements().into_iter().map(Heard::Whole);
        whole.chain(pieces.map(Heard::Pieces)).collect()
    }

    /// Writes what the station says in `slot`: a piece of an announcement, or else the `node`'s frame.
    pub fn frame(&mut self, node: &Node, slot: Slot, frame: &mut [u8]) {
        let courier = self.courier.as_mut();
        if !courier.is_some_and(|it| it.frame(node.keys(), slot, || node.spares(slot), frame)) {
            node.frame(slot, frame);
        }
    }

    /// Takes what the radio received in `slot`, beside the `node`, which must hear nothing once it is shut out.
    pub fn hear(&mut self, node: &Node, slot: Slot, frame: &[u8]) {
        if let Some(courier) = self.courier.as_mut().filter(|_| node.time().is_some()) {
            courier.hear(node.keys(), slot, frame);
        }
    }

    /// Takes a frame that a search has brought. Returns whether it is a later epoch's beacon.
    pub fn overhear(&mut self, frame: &[u8]) -> bool {
        let is_news = self.courier.as_mut().is_some_and(|it| it.overhear(frame));
        if is_news {
            self.contact.note_beacon();
        }
        is_news
    }

    /// Whether to listen for another epoch's beacon until the next run. Either side of a break may have the
    /// later epoch, so both search.
    pub fn searches(&self) -> bool {
        self.contact.searches()
    }

    /// Whether the station is to change over, so as to play `run` in the pending epoch.
    pub fn is_due(&self, run: Run) -> bool {
        self.confirmed()
            .is_some_and(|it| it.has_keys && it.epoch.first_run <= run)
    }

    /// Whether the fleet plays `run` in an epoch that the station has no keys for.
    pub fn is_shut_out(&self, run: Run) -> bool {
        self.confirmed()
            .is_some_and(|it| !it.has_keys && it.epoch.first_run <= run)
    }

    /// The runs in a row in which the station has not heard most of its fleet.
    pub fn runs_lost(&self) -> u64 {
        self.contact.runs_lost
    }

    /// Whether what the `node` has heard confirms the offered epoch, which has this `first_run`.
    fn is_confirmed(&self, first_run: Run, node: &Node) -> bool {
        if self.has_begun_elsewhere && self.is_between_runs(node) && !self.is_with_fleet(node) {
            return true;
        }
        // One that is late begins between two runs.
        if first_run <= node.keys().run() && !self.is_between_runs(node) {
            return false;
        }
        if self.fleet.fence().is_none() {
            return self.is_confirmed_by_gossip(first_run, node);
        }
        let report = node.last_report().filter(|_| node.playing().is_none());
        let run = node.playing().or(report.map(|it| it.run));
        let is_near = run.is_some_and(|it| it + CONFIRMING_RUNS * self.fleet.rest() >= first_run);
        let Some((_, bytes)) = self
            .courier
            .as_ref()
            .and_then(Courier::blob)
            .filter(|_| is_near)
        else {
            return false;
        };
        let mut holders = BTreeSet::from_iter(node.holders(bytes));
        holders.retain(|&id| self.fleet.index_of(id).is_some());
        // Only one side of a break commits. A whole fence needs no rover, so that a theft takes force at night.
        // Posts hear a new timetable begin, so that must not follow from a commit, which rovers bear on.
        let sounds_the_same = self.pending().is_some_and(|it| {
            (it.epoch.shift_ns, it.epoch.rest) == (self.shift_ns, self.fleet.rest())
        });
        let committing = report.filter(|it| it.stall.is_none() && sounds_the_same);
        is_whole_fence(&self.fleet, holders.len())
            || (committing.and_then(|it| company_in(&self.fleet, it)))
                .is_some_and(|up| 2 * holders.len() > up)
    }

    /// With no fence the roll may take many runs to come back. So an announcement has all its time to meet
    /// any rival. One that is late has had no such time, and gets a whole run.
    fn is_confirmed_by_gossip(&self, first_run: Run, node: &Node) -> bool {
        let (run, timing) = (node.keys().run(), self.fleet.timing());
        let slot = match timing.period_ns - timing.ns_at(timing.cutoff_slot) < PLANS_AHEAD_NS {
            true => timing.slots_per_run / 2,
            false => timing.cutoff_slot,
        };
        let has_had_time = match first_run > run {
            true => {
                run + self.fleet.rest() >= first_run && node.time() >= Some(Time::At { run, slot })
            }
            false => self.spread_in < Some(run) && self.fleet.plays(run),
        };
        // In the run that mends a break, it may yet have to hear of a rival. A relay here counts nobody.
        let has_fleet = !self.fleet.is_rover(self.id)
            || self
                .contact
                .last_lost
                .is_none_or(|it| it + self.fleet.rest() < run)
                && node
                    .last_report()
                    .is_some_and(|it| has_most_of(&self.fleet, self.id, it));
        has_had_time && has_fleet && (self.spread_in.is_some() || self.fleet.rovers() == 1)
    }

    fn is_between_runs(&self, node: &Node) -> bool {
        !matches!(node.time(), Some(Time::At { slot, .. }) if slot < self.fleet.timing().slots_per_run)
    }

    fn is_with_fleet(&self, node: &Node) -> bool {
        node.time().is_some()
            && (node.last_report()).is_some_and(|it| could_confirm(&self.fleet, self.id, it))
    }
}
