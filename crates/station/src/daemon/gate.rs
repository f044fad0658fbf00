//! Whether a station may transmit. With no fence it also makes the plans, and sees nothing of the node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quiet_mesh_core::{Block, PhaseKind, Plan, Run, Slot, SyncWords, Time};
use quiet_mesh_radio::{Fix, Planning};

use super::draws::Draws;
use super::silence::Silence;
use super::timekeeper::{BadReading, Calendar, Pace, Timekeeper};
use crate::fleet::Identity;
use crate::uptime::Uptime;

/// What the gate is to do about the pending epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct GateOrders {
    /// Whether it begins with its first run.
    pub is_due: bool,
    /// Whether the station may no longer go on in that, though it was due.
    pub is_barred: bool,
    pub only_listens: bool,
    pub shut_out_from: Option<Run>,
}

/// The schedule, and the clock that it runs on.
pub(super) struct Gate {
    pub draws: Draws,
    /// Those of the next epoch, whose first plans may be due before it begins.
    pub next: Option<Draws>,
    /// Those of an epoch that is only offered. They are at hand, so that no disk holds it up once it is committed.
    offered: Option<Draws>,
    /// The epochs that the station [may return to](super::former::Former), in order.
    pub former: Vec<Arc<Identity>>,
    /// The first run of an announced epoch that the station is not part of.
    pub shut_out_from: Option<Run>,
    /// Whether its hardware is new, and the epoch may never take force.
    only_listens: bool,
    /// The last run that the radio has had a plan of these draws for.
    planned_through: Option<Run>,
    /// Whether the beacon that opens a run has outdated plans which the radio was given ahead.
    pub has_outdated_plans: bool,
    pub clock: Timekeeper,
    /// How long the radio's clock last took to answer.
    pub delay: Duration,
    /// Since when it owes an answer.
    pub asked_at: Option<Instant>,
    bad_reading: Option<BadReading>,
    bad_fix: Option<Silence>,
    /// The radio's, and when it came.
    pub last_fix: Option<(Fix, Uptime)>,
}

impl Gate {
    /// `latest` is the latest time on the station's disk, and the clock has surely reached `sure_run`.
    pub fn open(draws: Draws, latest: Time, sure_run: Run) -> Self {
        let latest = within_run(&draws.identity, latest);
        Gate {
            clock: Timekeeper::new(calendar(&draws.identity), latest, sure_run),
            draws,
            next: None,
            offered: None,
            former: Vec::new(),
            shut_out_from: None,
            only_listens: true,
            planned_through: None,
            has_outdated_plans: false,
            delay: Duration::ZERO,
            asked_at: None,
            bad_reading: None,
            bad_fix: None,
            last_fix: None,
        }
    }

    pub fn identity(&self) -> &Arc<Identity> {
        &self.draws.identity
    }

    pub fn next_epoch(&self) -> Option<&Arc<Identity>> {
        self.next.as_ref().map(|next| &next.identity)
    }

    /// Holds the draws of the `pending` epoch, and no other's.
    pub fn expect(&mut self, pending: Option<Draws>, orders: GateOrders) {
        let pending =
            pending.filter(|it| it.identity.fleet.epoch() > self.identity().fleet.epoch());
        // The radio may hold plans from the draws that the gate has.
        let serial = pending.as_ref().map(|it| it.identity.serial());
        let same = self
            .next
            .take()
            .filter(|it| Some(it.identity.serial()) == serial);
        self.offered = same.or(pending);
        self.obey(orders);
    }

    pub fn obey(&mut self, orders: GateOrders) {
        if let Some(committed) = self.offered.take_if(|_| orders.is_due) {
            self.next = Some(committed);
        }
        if let Some(barred) = self.next.take_if(|_| orders.is_barred) {
            self.offered = Some(barred);
        }
        if self.only_listens && !orders.only_listens {
            self.outdate_plans();
        }
        (self.shut_out_from, self.only_listens) = (orders.shut_out_from, orders.only_listens);
    }

    /// Has the radio ask again for its plans of the run under way, if the station can still enter that.
    fn outdate_plans(&mut self) {
        let (planned, epoch) = (self.planned_through.take(), &self.draws.identity);
        self.has_outdated_plans |= planning(epoch) == Planning::Ahead
            && matches!(self.clock.now(), Some(Time::At { run, slot })
                if Some(run) <= planned && slot <= epoch.fleet.timing().entry_slot);
    }

    /// Goes on in `epoch`, if that is the next.
    pub fn enter(&mut self, epoch: &Identity) {
        if let Some(next) = (self.next).take_if(|it| it.identity.card.key_id == epoch.card.key_id) {
            self.outdate_plans();
            let last_run = self.identity().last_run_at(self.clock.latest());
            let latest = last_run.map_or(epoch.begins(), |run| {
                epoch.deadline(run).max(epoch.begins())
            });
            self.clock = self.clock.succeed(calendar(epoch), latest, next.run());
            // One that was left out until this epoch is so no longer.
            (self.shut_out_from).take_if(|&mut first| first <= epoch.not_before());
            (self.draws, self.bad_reading, self.bad_fix) = (next, None, None);
        }
    }

    /// Forgets every reading after `time`. The keys of `draws` serve that.
    pub fn go_back(&mut self, draws: Draws, time: Time, sure_run: Run) {
        self.clock = Timekeeper::new(calendar(&draws.identity), time, sure_run);
        (self.draws, self.bad_reading, self.bad_fix) = (draws, None, None);
    }

    /// Takes a reading, unless it is not believed.
    pub fn advance(&mut self, now: Time, clock_waits: bool) -> Result<(), BadReading> {
        let pace = Pace::now(clock_waits).delayed(self.delay, self.asked_at.is_some());
        let read = self.clock.read(now, self.draws.run(), pace);
        self.bad_reading = read.err();
        if self.is_in_epoch() {
            self.draws.advance_to(now.run().unwrap_or(0));
        }
        read
    }

    /// The radio has told the time that it was asked for.
    pub fn take_answer(&mut self) {
        if let Some(asked_at) = self.asked_at.take() {
            self.delay = asked_at.elapsed();
            self.clock.note_delay(self.delay);
        }
    }

    pub fn lose_time(&mut self) {
        (self.asked_at, self.has_outdated_plans) = (None, false);
        self.clock.lose_time();
        (self.bad_reading, self.bad_fix) = (None, None);
    }

    /// On a fence, the plan is the `carrier`'s.
    pub fn plan(
        &mut self,
        (run, block): (Run, u64),
        fix: Option<Fix>,
        carrier: Option<Plan>,
    ) -> Option<Plan> {
        self.last_fix = fix.map(|it| (it, Uptime::now())).or(self.last_fix);
        let current = self.draws.identity.clone();
        let layout =
            (self.clock.may_plan(run, block)).then(|| current.fleet.timing().block(block))?;
        let carrier = carrier.filter(|_| self.is_in_epoch());
        let draws = match &mut self.next {
            Some(next) if run >= current.run_at_start_of(&next.identity) => {
                (next.identity.radio_fleet() == current.radio_fleet()).then_some(next)?
            }
            _ => &mut self.draws,
        };
        let is_next = !Arc::ptr_eq(&draws.identity, &current);
        self.bad_fix = draws.fault_of(fix);
        // New hardware that waits for its first run may hear that the fleet has gone further.
        let is_early = run < draws.identity.not_before();
        self.planned_through = self.planned_through.max((!is_next).then_some(run));
        // In a rest a station has a plan only to hear whether a later epoch has ended that.
        let rests = !draws.identity.fleet.plays(run);
        let is_opening = layout.first_slot < current.fleet.timing().opening_slots();
        let plays = draws.identity.card.roster.lost_cover().is_none()
            && (!rests || is_opening || carrier.is_some() && layout.kind == PhaseKind::Beacon)
            && (!is_early || layout.kind == PhaseKind::Beacon);
        let is_shut_out = (self.shut_out_from)
            .filter(|&first| !is_next || first > draws.identity.not_before())
            .is_some_and(|first| run >= first);
        plays.then(|| {
            match is_shut_out || is_early || rests && is_opening || self.only_listens && !is_next {
                true => listening(&layout),
                false => carrier.or_else(|| draws.plan(run, block, fix)),
            }
        })?
    }

    pub fn sync_words(&self, run: Run) -> Option<SyncWords> {
        let has_begun = |next: &&Draws| run >= self.identity().run_at_start_of(&next.identity);
        let draws = self.next.as_ref().filter(has_begun).unwrap_or(&self.draws);
        let mut keys = draws.keys.without_seal();
        (keys.advance_to(run)).then(|| SyncWords::new(&keys, draws.identity.beacon_word))
    }

    /// Whether the frame for `slot` may be sealed, or must be filler.
    pub fn may_seal(&mut self, slot: Slot) -> bool {
        self.is_in_epoch() && self.clock.take_slot(slot)
    }

    pub fn silence(&self) -> Option<Silence> {
        if let Some(cover) = self.identity().card.roster.lost_cover() {
            return Some(Silence::LostCover(cover));
        }
        let Some(now) = self.clock.now() else {
            return self.bad_reading.map(Silence::Clock);
        };
        let early = Silence::Early(self.identity().fleet.epoch(), self.identity().not_before());
        let early = (now < self.identity().begins()).then_some(early);
        early.or(self.bad_fix)
    }

    /// The next epoch, once this one has ended.
    pub fn begun_epoch(&self) -> Option<&Arc<Identity>> {
        let over = self.identity().last_run_at(self.clock.now()?);
        self.next_epoch()
            .filter(|next| self.identity().has_reached(over, next))
    }

    fn is_in_epoch(&self) -> bool {
        self.clock.now() >= Some(self.identity().begins()) && self.begun_epoch().is_none()
    }
}

/// The plan of a station that is shut out, or early. It must hear of later epochs.
fn listening(block: &Block) -> Option<Plan> {
    let words = block.slots.div_ceil(64) as usize;
    let has_news = !block.kind.opens_cells() && block.kind != PhaseKind::Silence;
    has_news.then(|| Plan {
        transmit: vec![0; words],
        listen: vec![u64::MAX; words],
        ..Plan::default()
    })
}

fn calendar(epoch: &Identity) -> Calendar {
    Calendar {
        timing: epoch.fleet.timing().clone(),
        shift_ns: epoch.card.roster.shift_ns,
        is_cued: planning(epoch) == Planning::Cued,
    }
}

pub(super) fn planning(identity: &Identity) -> Planning {
    match (identity.fleet.fence()).map(|_| identity.fleet.index_of(identity.id())) {
        None => Planning::Ahead,
        Some(Some(_)) => Planning::Pledged,
        Some(None) => Planning::Cued,
    }
}

/// A time from an epoch with longer runs may lie past this one's deadline.
pub(super) fn within_run(epoch: &Identity, time: Time) -> Time {
    time.run().map_or(time, |run| time.min(epoch.deadline(run)))
}
