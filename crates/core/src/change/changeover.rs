//! What a running station does about the next epoch: it passes it on, follows its commit, and searches for it.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::contact::Contact;
use super::{Holdings, Pending, Refusal, Source, Standing, Successor};
use crate::basics::serial::number_of;
use crate::carrier::Command;
use crate::{
    Allowance, Courier, Fleet, Fountain, Node, Pieces, Run, Serial, Slot, StationId, Time,
};

/// Comes before an announcement that a fence carries, if that is committed. No layout has this number.
const COMMITTED: u8 = u8::MAX;

/// Comes before a [follower](Changeover::follower) in the same way.
const FOLLOWER: u8 = u8::MAX - 1;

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
/// [weighed](Self::weigh), and says what it then [holds](Self::hold). It saves a commit when it sees
/// one, and changes over when the epoch [is due](Self::is_due).
pub struct Changeover {
    fleet: Arc<Fleet>,
    id: StationId,
    holdings: Holdings,
    /// None for a station of release 0.1.0, which has no key for announcements.
    pub courier: Option<Courier>,
    /// What a fence's runs carry of the pending epoch. They leave out its first byte until that [is true](COMMITTED).
    blob: Vec<u8>,
    /// A theft that names the pending epoch as its parent, abridged by that, if the operator has given it one. A fence
    /// spreads it while it commits the pending epoch, so that the first run of that can commit the theft.
    pub follower: Option<Vec<u8>>,
    /// The one that it was given before this epoch began. It hands that in, since it may have been away while the fence could.
    own_follower: Option<Vec<u8>>,
    /// Those that have arrived. They are read once the pending epoch has begun.
    followers: Vec<Heard>,
    /// Those that arrived before this one began.
    early: Vec<Heard>,
    /// The last run that it plays in this epoch, though the next is committed and due.
    stays_through: Option<Run>,
    /// Whether it has held a proposal of this epoch.
    is_bound: bool,
    /// Whether its last run has brought it an epoch that is committed.
    was_told: bool,
    /// With no fence, the last run whose opening has brought an announcement. The driver may take blocks to read that.
    read_beacon_in: Option<Run>,
    /// Whether its hardware is new, and it has yet to hear that its epoch is in force.
    awaits_epoch: bool,
    /// Whether the operator has given the pending epoch to this very station. It then hands that in whenever the
    /// root lacks it, until it is in force or beaten.
    pub is_handed: bool,
    /// Whether the pending epoch is only in memory. The station then casts no vote for it, which a restart would forget.
    pub is_unsaved: bool,
    /// Whether only the operator says that it is committed. The station then passes it on as a command.
    pub is_only_vouched: bool,
    /// The number of a theft that it has given up for a rival.
    dropped_theft: Option<u32>,
    contact: Contact,
}

impl Heard {
    /// Its bytes, and whether their sender had them as committed. Pieces that give none are no fault: others follow.
    pub fn decode(self) -> Option<(Vec<u8>, bool)> {
        match self {
            Heard::Whole(mut bytes) => {
                let is_committed = bytes.first() == Some(&COMMITTED);
                bytes.drain(..usize::from(is_committed));
                Some((bytes, is_committed))
            }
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
        courier: Option<Courier>,
    ) -> Self {
        Changeover {
            fleet,
            id,
            holdings: Holdings {
                in_force,
                is_newcomer: courier.as_ref().is_some_and(Courier::withholds),
                is_unproven: false,
                pending: None,
                named: None,
            },
            courier,
            blob: Vec::new(),
            follower: None,
            own_follower: None,
            followers: Vec::new(),
            early: Vec::new(),
            stays_through: None,
            is_bound: false,
            was_told: false,
            read_beacon_in: None,
            awaits_epoch: false,
            is_handed: false,
            is_unsaved: false,
            is_only_vouched: false,
            dropped_theft: None,
            contact: Contact::default(),
        }
    }

    /// Goes on as `next`, in another epoch.
    pub fn succeed(&mut self, mut next: Changeover) {
        if let Some((courier, earlier)) = next.courier.as_mut().zip(self.courier.take()) {
            courier.succeed(earlier);
        }
        let own_follower = self.follower.take();
        self.followers
            .extend(own_follower.clone().map(Heard::Whole));
        *self = Changeover {
            own_follower,
            dropped_theft: self.dropped_theft,
            early: core::mem::take(&mut self.followers),
            ..next
        };
    }

    /// Says whether the station's folder was made with a command, and has never heard that to be in force.
    pub fn await_epoch(&mut self, is_awaited: bool) {
        self.awaits_epoch = is_awaited;
        self.holdings.is_newcomer |= is_awaited;
    }

    /// While this holds, the driver lets the station only listen, and takes no input or order.
    pub fn awaits_epoch(&self) -> bool {
        self.awaits_epoch
    }

    /// The number of a theft that has lost to a rival, until another change is offered.
    pub fn dropped_theft(&self) -> Option<u32> {
        self.dropped_theft
    }

    /// The epoch that may follow.
    pub fn pending(&self) -> Option<&Pending> {
        self.holdings.pending.as_ref()
    }

    /// The same, if the station is to play it from its first run on, or at once if that is past.
    pub fn next(&self) -> Option<&Pending> {
        (self.committed()).filter(|_| self.stays_through.is_none() && !self.is_barred())
    }

    /// Whether the pending epoch is a rival of its own, which it was free to leave until it held a proposal. The
    /// rival would build on that, with no key to its rows.
    pub fn is_barred(&self) -> bool {
        let is_rival = |it: &Pending| it.epoch.ancestors.leave_out(self.holdings.in_force);
        self.is_bound && self.pending().is_some_and(|it| it.has_keys && is_rival(it))
    }

    /// The same, though the station may stay for the run under way, or to tell others.
    pub fn committed(&self) -> Option<&Pending> {
        (self.pending()).filter(|it| it.standing == Standing::Committed)
    }

    /// Whether no proposal can name the pending epoch any more. It stays held with its keys, in case one that the
    /// station has missed named it in time.
    pub fn has_lapsed(&self, node: &Node) -> bool {
        self.pending().is_some_and(|it| {
            it.standing == Standing::Offered
                && self.holdings.named != Some(it.epoch.serial)
                && (it.epoch.last_run).is_some_and(|last| last < self.open_run(node))
        })
    }

    /// The command that the station's last proposal names.
    pub fn named(&self) -> Option<Serial> {
        self.holdings.named
    }

    /// Decides on a signed epoch that was heard, as committed or not. Returns as what the driver is to take it,
    /// or None if the station has it.
    pub fn weigh(
        &self,
        new: &Successor,
        is_said_committed: bool,
        node: &Node,
    ) -> Result<Option<Source>, Refusal> {
        let source = match self.is_committed(new, is_said_committed, node) {
            true => Source::Beacon,
            false => Source::Offer,
        };
        let standing = self.holdings.admit(new, source)?;
        let is_held = |it: &Pending| (it.epoch.serial, it.standing) == (new.serial, standing);
        Ok((!self.pending().is_some_and(is_held)).then_some(source))
    }

    /// Says which epoch is pending, and what of it to pass on: its announcement, [`abridged`](crate::abridge)
    /// by the one in force, or nothing if it went by hand. A commit stands, though the disk has lost it.
    pub fn hold(&mut self, mut pending: Option<Pending>, abridged: &[u8]) {
        let standing = pending.as_ref().map(|it| it.standing);
        match (&self.holdings.pending, &mut pending) {
            (Some(old), Some(new)) if old.epoch == new.epoch => new.standing = old.standing,
            (old, new) => {
                self.stays_through = None;
                if let Some(new) = new {
                    let has_lost = |it: &&Pending| {
                        it.epoch.is_theft && !new.epoch.ancestors.have(it.epoch.serial)
                    };
                    let lost = old.as_ref().filter(has_lost);
                    self.dropped_theft = lost.map(|it| number_of(it.epoch.serial));
                    new.standing = Standing::Offered;
                }
            }
        }
        if let Some(courier) = &mut self.courier {
            let next = (pending.as_ref()).and_then(|it| Fountain::new(it.epoch.serial, abridged));
            courier.pass_on(next);
            if pending.as_ref().is_some_and(|it| it.has_keys) {
                courier.answer_roll();
            }
        }
        self.holdings.pending = pending;
        self.blob = [&[COMMITTED], abridged].concat();
        if standing == Some(Standing::Committed) {
            self.commit();
        }
    }

    /// Acts on what the `node` has heard so far, and gives it the command to carry.
    pub fn follow(&mut self, node: &mut Node) {
        (self.holdings.named, self.is_bound) = (node.named(), node.has_held_own_proposal());
        if self.is_between_runs(node) {
            self.contact.note_start(&self.fleet, node);
        }
        let may_switch = self.may_switch(node);
        let is_sighted = may_switch && self.courier.as_mut().is_some_and(Courier::take_sighting);
        if let Some(Pending {
            epoch,
            standing: Standing::Offered,
            ..
        }) = self.pending()
            && self.is_committed(epoch, is_sighted, node)
        {
            // It plays to its end the run that commits an overdue epoch.
            let run = Some(node.keys().run()).filter(|_| !self.is_between_runs(node));
            let deciding = node
                .decided()
                .map(|it| it.run)
                .filter(|&it| Some(it) == run);
            let stays = deciding.filter(|&it| epoch.not_before <= it);
            self.commit();
            self.stays_through = self.stays_through.max(stays);
        }
        let (is_committed, has_lapsed) = (self.passes_on_a_commit(), self.has_lapsed(node));
        let may_be_behind = !self.has_just_committed(node);
        node.await_beacon(may_be_behind && self.may_change_at_beacon(node));
        let Some(courier) = &mut self.courier else {
            return;
        };
        courier.passes_beacons_on = may_be_behind && self.fleet.index_of(self.id).is_some();
        if may_switch && courier.has_heard_own_beacon() {
            self.awaits_epoch = false;
        }
        let Some(pending) = self
            .holdings
            .pending
            .as_ref()
            .filter(|_| self.blob.len() > 1)
        else {
            node.announce(&[]);
            return node.hold_command(None);
        };
        let (epoch, bytes) = (&pending.epoch, &self.blob[usize::from(!is_committed)..]);
        // The lowest goes first on the air, and that is the one which stations would keep.
        let kind = [is_committed, epoch.is_theft, true]
            .iter()
            .position(|&it| it);
        let turn = (kind.unwrap_or_default() as Serial) << (Serial::BITS - 2) | !epoch.serial >> 2;
        let follower = (self.follower.as_ref()).map(|it| [&[FOLLOWER], &it[..]].concat());
        let follower = follower.as_deref().map(|it| (Serial::MAX, it));
        let carried = [(turn, bytes)].into_iter().chain(follower);
        node.announce(&Vec::from_iter(carried.filter(|_| !has_lapsed)));
        let ends_fence = epoch.is_unfenced && self.fleet.fence().is_some();
        let deferred_through =
            epoch.deferred_through((self.fleet.link().season, self.fleet.rest()));
        node.hold_command(Some(Command {
            ends_fence,
            abstains: self.abstains(pending, node),
            serial: epoch.serial,
            not_before: epoch.not_before,
            last_run: epoch.last_run,
            deferred_through: deferred_through.filter(|_| !has_lapsed),
            // No relay could vote in such an epoch, so none needs its keys.
            has_keys: pending.has_keys && !self.is_unsaved || ends_fence,
            // A rover that brought on what it has only heard would bear on when that takes force.
            is_handed_in: self.fleet.index_of(self.id).is_some()
                || self.is_handed
                || self.own_follower.as_deref() == Some(&self.blob[1..])
                || follower.is_some(),
        }));
    }

    /// Notes how the run went whose deadline the `node` has just passed.
    pub fn end_run(&mut self, node: &Node) {
        let (run, report) = (node.keys().run(), node.last_report());
        self.contact.end_run(&self.fleet, self.id, node);
        self.was_told = false;
        let blob = self.blob.get(usize::from(!self.passes_on_a_commit())..);
        let holders = node.holders(blob.unwrap_or_default());
        let told = holders
            .iter()
            .filter(|&&id| self.fleet.index_of(id).is_some());
        let has_told = 2 * told.count() > self.contact.company || !self.contact.is_in_stalled_part;
        self.stays_through.take_if(|last| *last <= run || has_told);
        // Only a station that is in the epoch sends frames under its keys.
        self.awaits_epoch &= report.is_none_or(|it| it.was_alone());
        if let Some(courier) = &mut self.courier {
            courier.enrol(holders);
            if report.is_some_and(|it| it.stall.is_none()) {
                courier.release();
                self.holdings.is_newcomer = false;
            }
        }
    }

    /// The announcements that have arrived. One from a beacon waits while the station takes part in a run.
    pub fn take_heard(&mut self, node: &mut Node) -> Vec<Heard> {
        let may_switch = self.may_switch(node);
        let pieces = (self.courier.as_mut()).and_then(|it| it.take_pieces(may_switch));
        if pieces.as_ref().is_some_and(|it| it.has_begun) && self.fleet.fence().is_none() {
            self.read_beacon_in = Some(node.keys().run());
        }
        let mut heard = self.take_delivered(node);
        heard.extend(pieces.map(Heard::Pieces));
        heard.append(&mut self.early);
        heard
    }

    /// Only those that a fence's last run has brought.
    pub fn take_delivered(&mut self, node: &mut Node) -> Vec<Heard> {
        let whole = match self.is_between_runs(node) {
            true => node.take_announcements(),
            false => Vec::new(),
        };
        self.was_told |= whole.iter().any(|it| it.first() == Some(&COMMITTED));
        let (followers, whole): (Vec<_>, Vec<_>) =
            (whole.into_iter()).partition(|it| it.first() == Some(&FOLLOWER));
        if !followers.is_empty() {
            self.followers =
                Vec::from_iter(followers.iter().map(|it| Heard::Whole(it[1..].into())));
        }
        whole.into_iter().map(Heard::Whole).collect()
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

    /// Whether to listen for another epoch's beacon until the next run. New hardware does until its first, and
    /// so does a station that has missed the decision on a command.
    pub fn searches(&self) -> bool {
        let is_in_doubt = self.named().is_some() && self.committed().is_none();
        self.contact.searches()
            || is_in_doubt
            || self.awaits_epoch && self.contact.last_ended.is_none()
    }

    /// Whether the station is to change over, so as to play `run` in the pending epoch.
    pub fn is_due(&self, run: Run) -> bool {
        (self.next()).is_some_and(|it| it.has_keys && it.epoch.not_before <= run)
    }

    /// Whether the fleet plays `run` in an epoch that the station has no keys for.
    pub fn is_shut_out(&self, run: Run) -> bool {
        (self.next()).is_some_and(|it| !it.has_keys && it.epoch.not_before <= run)
    }

    /// Rovers decide whether and when lost disks are recovered, and posts hear a change begin. So a voter whose disk has
    /// been unsound since a command was signed never helps to name that, and with no other quorum it lapses. A theft
    /// must not.
    fn abstains(
        &self,
        Pending {
            epoch, standing, ..
        }: &Pending,
        node: &Node,
    ) -> bool {
        let is_open = *standing == Standing::Offered && self.holdings.named != Some(epoch.serial);
        let signed_by = || {
            let allowance = Allowance::of(&self.fleet, self.blob.len() as u16 - 1);
            epoch.not_before.saturating_sub(allowance.runs)
        };
        let recovery = node.last_recovery().filter(|_| is_open && !epoch.is_theft);
        recovery.is_some_and(|it| {
            it.command == Some(epoch.serial)
                || (signed_by()..=self.open_run(node) + self.fleet.rest()).contains(&it.run)
        })
    }

    fn passes_on_a_commit(&self) -> bool {
        self.committed().is_some() && !self.is_only_vouched
    }

    /// Takes the pending epoch as committed. Unless the beacon has taken that across its part of a fence, a station
    /// that left at once would move the border by one hop a run. So it tells them first. A short epoch reaches all
    /// in one run. A long one is whole near its source first, so all stay until most have it.
    fn commit(&mut self) {
        let is_news = |it: &&mut Pending| it.standing == Standing::Offered;
        let have_all_heard = self.has_beacon_crossed();
        if let Some(pending) = self.holdings.pending.as_mut().filter(is_news) {
            pending.standing = Standing::Committed;
            let tells = self.contact.is_in_stalled_part
                && !have_all_heard
                && self.blob.len() > 1
                && pending.has_keys
                && !self.is_only_vouched;
            let (rest, runs) = (
                self.fleet.rest(),
                Allowance::of(&self.fleet, self.blob.len() as u16),
            );
            let runs = match runs.alone {
                1 => rest * Run::from(!self.was_told),
                _ => runs.runs + rest,
            };
            let last = self.contact.last_ended.filter(|_| tells && runs > 0);
            self.stays_through = last.map(|it| it + runs);
        }
    }

    /// Whether it has passed a later epoch on in the beacon of the run under way, and that had time for it.
    fn has_beacon_crossed(&self) -> bool {
        let run = self.contact.last_ended.map_or(0, |it| it + 1);
        let len = self.courier.as_ref().and_then(|it| it.passed_on_in(run));
        (len.zip(self.fleet.timetable())).is_some_and(|(len, it)| len <= it.carried_by_beacon())
    }

    /// Whether the coming beacon, or the one that has just ended, may bring an epoch in time for an entry in that.
    fn may_change_at_beacon(&self, node: &Node) -> bool {
        let slots = self.fleet.timing().slots_to_change_over();
        // No change comes before a fleet's first run, and with no fence a wait would take from its gossip.
        let is_first =
            self.fleet.epoch() == 0 && self.open_run(node) <= self.fleet.link().start.run;
        let has_time = !(slots.is_empty() || is_first && self.fleet.fence().is_none());
        let Some(courier) = self.courier.as_ref().filter(|_| has_time) else {
            return false;
        };
        match node.time() {
            Some(Time::At { run, slot }) if slots.contains(&slot) => {
                courier.has_begun_epoch() || self.is_due(run) || self.read_beacon_in == Some(run)
            }
            Some(Time::At { slot, .. }) if slot < slots.start => true,
            _ => self.is_between_runs(node),
        }
    }

    fn has_just_committed(&self, node: &Node) -> bool {
        let last = node.decided().filter(|it| it.epoch == self.fleet.epoch());
        last.is_some_and(|it| it.run + self.fleet.rest() >= self.open_run(node))
    }

    /// A station that has just committed a run knows which child of its epoch that named, if any. Any other
    /// believes what it `is_told`. The beacon's key outlasts a theft, so this keeps a thief from splitting a fleet.
    fn is_committed(&self, epoch: &Successor, is_told: bool, node: &Node) -> bool {
        let last = node.decided().filter(|it| it.epoch == self.fleet.epoch());
        let knows_better =
            self.has_just_committed(node) && epoch.ancestors.end_in(self.holdings.in_force);
        match last
            .and_then(|it| it.command)
            .filter(|it| it.serial == epoch.serial)
        {
            // An earlier run may have committed it, unheard.
            Some(named) => is_told || !named.is_deferred,
            None => is_told && !knows_better,
        }
    }

    /// The run under way, or else the next.
    fn open_run(&self, node: &Node) -> Run {
        node.keys().run() + Run::from(self.is_between_runs(node))
    }

    /// Whether it can change over with no break in its schedule.
    fn may_switch(&self, node: &Node) -> bool {
        self.is_between_runs(node) || node.may_start_over()
    }

    fn is_between_runs(&self, node: &Node) -> bool {
        !matches!(node.time(), Some(Time::At { slot, .. }) if slot < self.fleet.timing().slots_per_run)
    }
}
