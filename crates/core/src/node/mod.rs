pub(crate) mod air;
mod carriers;
mod clients;
mod commands;
pub(crate) mod epochs;
pub(crate) mod host;
mod run;
pub(crate) mod standby_carrier;
pub(crate) mod status;
mod voting;
pub(crate) mod work;

use alloc::boxed::Box;
use alloc::collections::VecDeque;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};
use core::ops::Range;

use self::carriers::carrier_of;
use self::status::{Event, NodeStatus};
use self::work::Worked;
use crate::account::Account;
use crate::algorithms::shown;
use crate::carrier::{Carrier, Command};
use crate::chain::Header;
use crate::crypto::seal::fill;
use crate::fence::access::hold_off;
use crate::storage::endorsements::Endorsements;
use crate::storage::log::standing::Standing;
use crate::storage::saver::{After, Prepared, Save};
use crate::storage::store::load;
use crate::storage::unproven::Unproven;
use crate::{
    Fleet, Keys, Numbering, Outcome, Received, Record, Run, Slot, StationId, Store, StoreError,
    Time, Write,
};

/// How a station came to be running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Boot {
    /// The station has never run. Only a mark kept with its identity can say so: an empty store
    /// may be a lost one. The driver saves [`first_write`](crate::first_write) at once.
    First {
        /// Fresh randomness, so that a copy of the folder sends other frames. A stand-in that must
        /// repeat itself passes 0.
        salt: u64,
    },
    /// Any other start.
    Restart {
        /// Fresh randomness. It pads this start's frames, so that none repeats an earlier one.
        salt: u64,
    },
}

/// One station's protocol. Its driver owns the clock, the radio and the disk.
///
/// The driver calls [`advance`](Self::advance) at the start of each block and at each deadline.
/// After that, and after [`submit`](Self::submit) or [`written`](Self::written), it takes
/// [`poll_write`](Self::poll_write) and [`poll_event`](Self::poll_event) until they are empty.
#[derive(Clone)]
pub struct Node {
    fleet: Arc<Fleet>,
    id: StationId,
    keys: Keys,
    salt: u64,
    /// The latest reading of the clock that the station has followed.
    now: Option<Time>,
    in_step: bool,
    account: Account,
    /// None for a station that only sends filler.
    carrier: Option<Box<dyn Carrier>>,
    discards: crate::Discards,
    /// The run that the carrier is in.
    playing: Option<Run>,
    /// Whether it has left the run of `now` untouched, to begin that again in another epoch.
    starts_over: bool,
    /// Whether it puts off its entry, since the beacon may have it enter in another epoch.
    awaits_beacon: bool,
    /// A number that its own epoch rests in, while it waits so. A later epoch may play it.
    resting_in: Option<Run>,
    /// That of a [`Handback`](crate::Handback), until the node is in its epoch.
    standby_replica: Option<(u32, Vec<u8>)>,
    /// When this start may go on the air, once it has read a clock.
    held_off_until: Option<Time>,
    /// The last run whose proposal has gone to the disk.
    proposal_saved: Option<Run>,
    /// Whether that was at least the time of a save before the cutoff slot. A client saves none, and notes here
    /// whether its disk was failing then, or had yet to save its entry.
    is_save_due: bool,
    /// What the driver has worked out ahead of the close of that run.
    worked: Option<Worked>,
    unproven: Unproven,
    endorsed: Endorsements,
    numbering: Numbering,
    /// The epoch whose rests it has.
    rests_noted_in: u32,
    /// [`Record::Asks`].
    asks: Vec<Range<Run>>,
    /// Those of the last two proposals which the station has seen decided since it started, newest first.
    last_commits: [Option<Header>; 2],
    /// That of the last proposal which it has heard, or as a fixed station had saved before its start.
    last_header: Option<Header>,
    command: Option<Command>,
    /// The run of the last write before this start, if that had saved its outcome.
    ended_before_boot: Option<Run>,
    /// Whether an earlier start, whose store is lost, may have committed the run that is under way at this
    /// one. An upgrade may have made that run longer.
    may_have_lost_commit: bool,
    /// What follows from the write that [`poll_write`](Self::poll_write) has given out.
    after_write: Option<Box<After>>,
    /// Saved, and waiting for their deadline.
    unpublished: VecDeque<Outcome>,
    events: VecDeque<Event>,
}

/// Hashes what bears on entries, votes and outcomes, and not what only picks the next thing to say,
/// so that a model checker can tell when two histories have met.
impl Hash for Node {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.id, self.now, self.in_step, self.is_held_off()).hash(state);
        (&self.account, self.playing, &self.unpublished).hash(state);
        (self.proposal_saved == self.playing).hash(state);
        (self.playing.is_some_and(|run| self.is_disk_late(run))).hash(state);
        self.may_have_lost_commit.hash(state);
        (self.ended_before_boot.filter(|_| self.now.is_none())).hash(state);
        // Between runs only its carrier has a relay's snapshot.
        let matters = self.playing.is_some() || self.fleet.fence().is_some();
        if let Some(carrier) = self.carrier.as_ref().filter(|_| matters) {
            carrier.fingerprint(state);
        }
    }
}

impl Node {
    /// Starts station `id` from what `store` holds.
    pub fn boot(
        fleet: Arc<Fleet>,
        id: StationId,
        keys: Keys,
        boot: Boot,
        store: &dyn Store,
    ) -> Result<Self, StoreError> {
        let (Boot::First { salt } | Boot::Restart { salt }) = boot;
        let has_run = matches!(boot, Boot::Restart { .. });
        let mut node = Node {
            account: Account::load(fleet.clone(), id, salt, has_run, store)?,
            carrier: carrier_of(&fleet, id, salt),
            discards: Default::default(),
            keys: keys.of_station(&fleet, id),
            fleet,
            id,
            salt,
            now: None,
            in_step: false,
            playing: None,
            starts_over: false,
            awaits_beacon: false,
            resting_in: None,
            standby_replica: None,
            held_off_until: None,
            proposal_saved: None,
            is_save_due: false,
            worked: None,
            unproven: Unproven::load(store)?,
            endorsed: Endorsements::load(store)?,
            numbering: Numbering::load(store)?,
            rests_noted_in: epochs::saved_rests(store)?.1,
            asks: load(store, Record::Asks)?.unwrap_or_default(),
            last_commits: [None; 2],
            last_header: None,
            command: None,
            ended_before_boot: None,
            may_have_lost_commit: has_run,
            after_write: None,
            unpublished: VecDeque::new(),
            events: VecDeque::new(),
        };
        let (run, epoch) = (node.keys.run(), node.fleet.epoch());
        let may_be_new = run == 0 || !has_run || epoch > 0 && node.fleet.joined(id) == epoch;
        node.account.saver.lineage.note_keys(run, may_be_new);
        let is_kept = |&run: &Run| node.taken_back_from().is_none_or(|first| run < first);
        if let Some(run) = node.saved_at().and_then(Time::run).filter(is_kept) {
            node.ended_before_boot = store.get(Record::Outcome(run))?.map(|_| run);
        }
        if let Some(proposal) = Unproven::interrupted(&node.fleet, store)? {
            let it = proposal.settlement(&node.fleet, None);
            node.hold_unproven(&proposal, it.decision.as_ref(), &it.earlier);
        }
        let mut recent = node.recent();
        recent.read(store)?;
        node.load_carrier(recent);
        node.load_link_estimates(store);
        node.load_voter(store, has_run)?;
        Ok(node)
    }

    /// Names the folder that the station runs from, by something that no copy of it has. Call it
    /// before the first [`advance`](Self::advance). A copy has no mark until it has saved a proposal.
    pub fn move_into(&mut self, home: u64) {
        self.account.move_into(home);
    }

    /// Gives up its open orders but for the urgent ones, for a copy whose original may have stopped offering them.
    pub fn doubt_open_orders(&mut self) {
        self.account.doubt_orders_through(Some(Run::MAX));
    }

    /// Has it do without its mark, as a copy does. It keeps its orders.
    pub fn leave_quorums(&mut self) {
        self.account.leave_quorums();
    }

    /// How many runs there are up to that of the newest snapshot which it has saved.
    pub fn snapshot_runs(&self) -> Run {
        crate::snapshot::count(self.account.saver.lineage.newest_snapshot)
    }

    /// Has a new rover enter as its row's owner, with no claim. It is for a simulation, which has no copies.
    #[doc(hidden)]
    pub fn skip_first_claim(&mut self) {
        self.account.saver.keeper.standing = Standing::Owner(0, 0);
    }

    /// Follows the radio's clock. Returns whether the station is in step, and so may go on the
    /// air: a clock behind its last reading, its disk or its keys means silence.
    pub fn advance(&mut self, time: Time) -> bool {
        let keys_run = self.keys.run();
        self.in_step = Some(time) >= self.now.max(self.account.saved_at())
            && match time.run() {
                Some(run) => self.keys.advance_to(run),
                None => keys_run == 0,
            };
        if !self.in_step {
            return false;
        }
        if self.keys.run() != keys_run {
            self.events.push_back(Event::KeysAdvanced);
        }
        if self.held_off_until.is_none() {
            self.held_off_until = Some(hold_off::end_of_earlier_pledge(
                (&self.fleet, self.id),
                time,
            ));
        }
        let mut before = self.now.replace(time);
        if core::mem::take(&mut self.starts_over) {
            before = before.map(|it| self.fleet.timing().deadline_before(it));
        }
        if before.is_none() {
            self.account.wake(time);
        }
        if let Time::At { run, slot } = time {
            if before.and_then(Time::run) != Some(run) {
                self.start_run(run, slot, before);
            }
            self.play(slot);
        }
        let learned = self.carrier.as_mut().map(|carrier| carrier.take_learned());
        (learned.into_iter().flatten()).for_each(|(run, decision)| self.learn(run, decision));
        self.retry();
        self.publish();
        true
    }

    /// Tells the station that its radio has lost the clock. It takes no input until the next
    /// [`advance`](Self::advance).
    pub fn lose_time(&mut self) {
        self.in_step = false;
    }

    /// Takes what the radio received in `slot` of the current run. Anything but a frame that was
    /// sealed for that slot tells only that the radio is listening.
    pub fn hear(&mut self, slot: Slot, frame: &[u8]) {
        self.receive(slot, &frame);
    }

    /// [`hear`](Self::hear), for a frame that other stations of the process hear too.
    pub fn receive(&mut self, slot: Slot, frame: &dyn Received) {
        let is_listening = self.in_step && self.playing.is_some();
        if let Some(carrier) = self.carrier.as_mut().filter(|_| is_listening)
            && let Err(cause) = carrier.hear(slot, frame)
        {
            self.discards.count(cause);
        }
    }

    /// Whether [`hear`](Self::hear) would look at a frame in `slot`, as things stand.
    #[inline]
    pub fn opens(&self, slot: Slot) -> bool {
        self.in_step && self.active().is_some_and(|carrier| carrier.opens(slot))
    }

    /// Gives a fixed station its battery's level, which later runs bring to every [report](crate::RunReport::batteries).
    pub fn set_battery(&mut self, percent: Option<u8>) {
        (self.carrier.iter_mut()).for_each(|it| it.set_battery(percent));
    }

    /// Whether the run can do without this station's frame in `slot`.
    pub fn spares(&self, slot: Slot) -> bool {
        self.active().is_none_or(|carrier| carrier.spares(slot))
    }

    /// Writes to `frame`, which is [`Timing::frame_len`](crate::Timing) long, what the station
    /// says in `slot` of the current run. It changes nothing, so a driver may skip the frames that
    /// nobody hears.
    pub fn frame(&self, slot: Slot, frame: &mut [u8]) {
        match self.active().filter(|_| !self.is_held_off()) {
            Some(carrier) => carrier.frame(slot, self.salt, frame),
            None => fill(
                &self.keys.filler_key(),
                [slot, self.id.into(), self.salt],
                frame,
            ),
        }
    }

    /// The next write for [`Store::put`]. No other follows until [`written`](Self::written).
    pub fn poll_write(&mut self, store: &dyn Store) -> Option<Write> {
        let Prepared { write, after, .. } = self.poll_save()?.prepare(store);
        match write {
            Ok(_) => self.after_write = Some(after.into()),
            Err(_) => self.end_write(None),
        }
        write.ok()
    }

    /// [`poll_write`](Self::poll_write), for a driver that reads the store away from its node. No other
    /// follows until [`saved`](Self::saved).
    pub fn poll_save(&mut self) -> Option<Save> {
        self.account.saver.start(self.now?)
    }

    /// Lets a write that failed be tried once more. Each reading of the clock does so too.
    pub fn retry(&mut self) {
        self.account.saver.allow_retry();
    }

    /// Reports whether the last write was synced.
    pub fn written(&mut self, synced: bool) {
        let after = self.after_write.take().filter(|_| synced);
        self.end_write(after.map(|it| *it));
    }

    /// The same for a write that the driver has prepared.
    pub fn saved(&mut self, prepared: Prepared, synced: bool) {
        self.end_write((synced && prepared.write.is_ok()).then_some(prepared.after));
    }

    fn end_write(&mut self, after: Option<After>) {
        let Some((saved, has_orders)) = self.account.written(after) else {
            return;
        };
        for (ticket, answer) in saved.answers {
            self.events.push_back(Event::Answer { ticket, answer });
        }
        if has_orders {
            self.events.push_back(Event::OrdersSaved);
        }
        if let Some(carrier) = &mut self.carrier {
            (saved.recalled.into_iter()).for_each(|(run, it)| carrier.hold_decision(run, Some(it)));
        }
        // A result that is learned before its deadline is told with the outcome.
        for &(run, _) in &saved.cargo.learned {
            (self.events).extend(self.is_over(run).then_some(Event::Learned(run)));
        }
        self.cast_vote(saved.cargo.vote);
        self.take_part();
        let ended = saved.ended;
        let clones = ended.outcomes.iter().filter(|it| it.clone_heard);
        self.events
            .extend(clones.map(|it| Event::CloneHeard(it.run)));
        (self.events).extend(ended.overflows.into_iter().map(Event::RecoveryOverflow));
        (self.events).extend(ended.settled.into_iter().map(Event::DroppedSettled));
        self.unpublished.extend(ended.outcomes);
        self.publish();
    }

    /// The next thing that the driver should know.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// The keys of the current run.
    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    /// The radio's clock, if the station is in step with it.
    pub fn time(&self) -> Option<Time> {
        self.now.filter(|_| self.in_step)
    }

    /// How far the last run that it played got.
    pub fn last_report(&self) -> Option<&crate::RunReport> {
        self.carrier.as_ref()?.last_report()
    }

    /// The run that the station takes part in, until it closes.
    pub fn playing(&self) -> Option<Run> {
        self.playing
    }

    /// Whether the station has seen the deadline of `run` pass.
    pub fn is_over(&self, run: Run) -> bool {
        let slot = self.fleet.timing().slots_per_run;
        self.now.max(self.account.saved_at()) >= Some(Time::At { run, slot })
    }

    /// Whether the outcome of `run` is still on its way to the disk.
    pub fn is_saving(&self, run: Run) -> bool {
        self.account
            .saver
            .unsaved()
            .any(|outcome| outcome.run == run)
    }

    /// The clock at the last write.
    pub fn saved_at(&self) -> Option<Time> {
        self.account.saved_at()
    }

    /// The station's state.
    pub fn status(&self) -> NodeStatus {
        let progress = self.active().map(Carrier::progress).unwrap_or_default();
        let totals = self.account.input();
        NodeStatus {
            time: self.time(),
            recovering: self.account.is_recovering(),
            epoch: self.fleet.epoch(),
            dropped: self.account.saver.keeper.log.dropped,
            disk_failing: self.account.saver.has_failed(),
            input: shown(self.fleet.fields(), totals).map(u64::from).collect(),
            entries: progress.entries,
            votes: progress.votes,
            voted: progress.voted,
            invited: progress.invited,
            decided: self.active().is_some_and(Carrier::is_decided),
            last_run: self.last_report().cloned(),
        }
    }

    /// Names the proposal that the station holds in the run under way, for a checker.
    pub fn proposal_digest(&self) -> Option<u64> {
        Some(self.active()?.proposal()?.digest(&self.fleet))
    }

    /// The carrier, while it is in a run.
    fn active(&self) -> Option<&dyn Carrier> {
        self.carrier.as_deref().filter(|_| self.playing.is_some())
    }

    /// Whether a save of `run` has had its time, and is not done: a voter's proposal by the cutoff slot, or a
    /// client's entry by the time of the proposal.
    fn is_disk_late(&self, run: Run) -> bool {
        let is_client = !self.fleet.may_vote(self.id) && self.proposal_saved == Some(run);
        self.is_save_due && (is_client || self.account.saver.holds_up_vote(run))
    }

    fn publish(&mut self) {
        while self
            .unpublished
            .front()
            .is_some_and(|it| self.is_over(it.run))
        {
            self.events
                .extend(self.unpublished.pop_front().map(Event::Outcome));
        }
    }
}
