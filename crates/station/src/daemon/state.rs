//! The node, and what its driver has yet to do for it.

use std::collections::VecDeque;
use std::mem::take;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use quiet_mesh_core::change::{Changeover, Heard, Standing};
use quiet_mesh_core::fence::timetable::Layout;
use quiet_mesh_core::{
    ClockStep, Event, Keys, Node, PhaseKind, Plan, Recent, Run, Serial, Slot, StationId,
    StoreError, Time,
};
use quiet_mesh_radio::LinkState;

use super::faults::{DiskTask, Faults};
use super::former::{Former, StepBack};
use super::saves::{Save, Saves};
use super::silence::Silence;
use super::timekeeper::{Reading, RunStart};
use crate::fleet::{Identity, ShutOut, unsaved};

/// The most notifications that wait for a blocked API thread.
const MAX_NOTIFICATIONS: usize = 2048;

/// While a disk hangs, runs may bring the same ones again and again. It gets only the latest.
const MOST_WAITING_ANNOUNCEMENTS: usize = 8;

/// A card that could make so many saves in the time of one also has time for the keys in mid-run.
const QUICK_SAVES: u32 = 3;

pub(crate) struct State {
    pub node: Node,
    /// That of the node, and of the draws that go with it.
    pub(super) salt: u64,
    /// The keys on the disk serve no earlier run, or soon will not.
    pub(super) keys_from: Run,
    pub changes: Changeover,
    /// What was wrong with the last announcement that was heard.
    pub announcement_error: Option<String>,
    pub identity: Arc<Identity>,
    /// The pending epoch, if the station has its keys.
    pub pending: Option<Arc<Identity>>,
    /// Its standing on the disk.
    pub(super) saved_standing: Option<Standing>,
    /// A pending epoch that the disk's thread has yet to install.
    pub(super) only_in_memory: Option<Serial>,
    /// Whether the disk says that it has never heard its own epoch to be in force.
    pub(super) is_awaited: bool,
    pub(super) former: Option<Former>,
    /// Whether an epoch that a beacon has brought is saved, and the one before it erased, only with the run's keys.
    pub(super) epoch_files_wait: bool,
    pub shut_out: Option<ShutOut>,
    /// The gate's.
    pub(super) silence: Option<Silence>,
    /// Whether the last run gave it too few frames for its fix to be right.
    pub doubts_fix: bool,
    pub radio_trouble: Option<String>,
    /// Whether no listener invited the rover in the latest contests.
    pub is_uninvited: bool,
    /// In how many runs in a row a listener has kept its cell shut.
    pub runs_shut: u32,
    /// Whether the node follows the radio's clock.
    pub in_step: bool,
    /// The latest run whose deadline the station has seen pass.
    pub last_run: Option<Run>,
    /// [`Reading::unproven`].
    pub(super) unproven: Option<ClockStep>,
    pub link: LinkState,
    /// Whether the clock is a virtual one, which keeps no pace.
    pub clock_waits: bool,
    /// Whether the radio is a real one, whose runs are numbered by GPS time.
    pub(super) is_on_gps: bool,
    /// The latest run that the station has seen under way.
    pub run_start: Option<RunStart>,
    pub fence: Option<FenceNews>,
    pub saves: Saves,
    /// Whether this start found no store, though it was not the first.
    pub has_lost_store: bool,
    /// Why the last mark is not in its file.
    pub mark_error: Option<String>,
    /// The runs that the earlier voters are known to have played beside a forced vote.
    pub rival_runs: Option<RangeInclusive<Run>>,
    pub faults: Faults,
    pub counts: Counts,
    chores: Chores,
    notifications: VecDeque<Notification>,
    has_news: bool,
}

/// The last word of the fence that has reached the station.
#[derive(Clone)]
pub(crate) struct FenceNews {
    pub run: Run,
    pub layout: Arc<Layout>,
    pub unheard: Vec<StationId>,
    /// Whether a relay has gone unheard twice in a row.
    pub needs_mending: bool,
    /// How many voters were heard and did not enter: in that run, and in the one before too.
    mute: usize,
    pub lastingly_mute: usize,
}

impl FenceNews {
    /// That of `run`, unless the word `before` is as late.
    pub fn after(
        before: Option<&Self>,
        run: Run,
        layout: &Arc<Layout>,
        unheard: Vec<StationId>,
        mute: usize,
    ) -> Option<Self> {
        let was_unheard = |id: &_| before.is_some_and(|it| it.unheard.binary_search(id).is_ok());
        before.is_none_or(|it| it.run < run).then(|| FenceNews {
            run,
            layout: layout.clone(),
            needs_mending: unheard.iter().any(was_unheard),
            unheard,
            mute,
            lastingly_mute: before.map_or(0, |it| it.mute.min(mute)),
        })
    }
}

/// What has happened since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Counts {
    /// Those that failed too.
    pub writes: u64,
    pub failed_writes: u64,
    /// How often the radio went on without the node.
    pub stalls: u64,
}

#[derive(Default)]
struct Chores {
    keys: bool,
    /// The run whose deadline the keys wait for.
    keys_after: Option<Run>,
    /// The last run for whose deadline they had to wait. Its own keys go too, so the next run need not wait.
    spent: Option<Run>,
    /// Whether what has failed is due for another try.
    retries_save: bool,
    retries_epoch: bool,
    last_run: bool,
    reloads: Vec<u64>,
    announcements: Vec<Heard>,
    is_taking_announcement: bool,
    /// Whether an epoch has just begun or been committed, and the disk has yet to follow.
    is_settling_in: bool,
    /// A reading that shows that the later ones were wrong.
    back_to: Option<StepBack>,
    /// The reading that the station last failed to go back to. It tries again at each deadline, which
    /// is in time for the next run.
    failed_back_to: Option<Time>,
}

/// One job for the disk's thread.
pub(super) enum Chore {
    EraseKeysBefore(Run),
    NoteLastRun(Run),
    Reload(u64),
    TakeAnnouncements(Vec<Heard>),
    NoteProgress,
    ChangeEpoch(Arc<Identity>),
    GoBack(StepBack),
}

/// What the API's thread is told, for its clients or for the log.
pub(crate) enum Notification {
    Event(Event),
    /// A deadline has passed.
    Deadline,
    /// The radio has given its first position of a run.
    Fixed,
    /// The answer to [`State::reload`].
    Reloaded(u64, Result<(), String>),
    /// The station has taken back every later time.
    WentBack(Time),
    /// Something that the status shows has changed.
    Changed,
}

impl State {
    pub(super) fn new(
        (node, changes): (Node, Changeover),
        salt: u64,
        (identity, former): (Arc<Identity>, Option<Former>),
        last_run: Option<Run>,
    ) -> Self {
        let mut state = State {
            keys_from: node.keys().run(),
            node,
            salt,
            is_awaited: changes.awaits_epoch(),
            changes,
            announcement_error: None,
            identity,
            pending: None,
            only_in_memory: None,
            saved_standing: None,
            former,
            epoch_files_wait: false,
            shut_out: None,
            silence: None,
            doubts_fix: false,
            radio_trouble: None,
            is_uninvited: false,
            runs_shut: 0,
            in_step: false,
            last_run,
            unproven: None,
            link: LinkState::Connecting,
            clock_waits: false,
            is_on_gps: false,
            run_start: None,
            fence: None,
            saves: Saves::default(),
            has_lost_store: false,
            mark_error: None,
            rival_runs: None,
            faults: Faults::default(),
            counts: Counts::default(),
            chores: Chores::default(),
            notifications: VecDeque::new(),
            has_news: false,
        };
        state.note_rival_runs();
        // A crash may have left an old copy of the keys, or an ended epoch.
        state.chores.keys = true;
        let has_moved_on = state.keys_from >= state.identity.not_before();
        state.prove(if has_moved_on {
            state.keys_from
        } else {
            state.proven_run()
        });
        state.last_run = last_run.max(state.identity.last_run_at(state.latest_known()));
        state
    }

    /// The latest time on the station's disk.
    pub fn latest_known(&self) -> Time {
        let run = self.node.keys().run();
        let by_keys = (Some(run) > self.identity.begins().run() && run > 0)
            .then_some(Time::At { run, slot: 0 });
        let by_note = self.last_run.map(|run| self.identity.deadline(run));
        let latest = self.node.saved_at().max(by_keys).max(by_note);
        latest.unwrap_or(Time::BeforeFirstRun)
    }

    /// Follows a reading of the clock, as far as this epoch goes.
    pub(super) fn advance(&mut self, reading: Reading) {
        let now = reading.time;
        self.node.prove_clock(reading.sure_run);
        self.unproven = reading.unproven;
        let over = self.identity.last_run_at(now);
        if self
            .next()
            .is_some_and(|next| self.identity.has_reached(over, next))
        {
            self.pass_deadline(over);
        }
        if !self.end_epoch_if_due() {
            // The deadline of an epoch with longer runs is the same moment under a higher slot.
            let saved_at = self.node.saved_at().filter(|saved| saved.run() == over);
            let time = saved_at.map_or(now, |saved| saved.max(now));
            self.in_step = now >= self.identity.begins() && self.node.advance(time);
            // A reading that the node refuses may be wrong, and must bring no outcome forward.
            if self.in_step {
                self.pass_deadline(over);
                self.time_run(reading);
            }
        }
        // The fleet's own word for a run proves the clock too.
        let sure_run = reading.sure_run.max(self.node.heard_run().unwrap_or(0));
        self.prove(sure_run);
        self.erase_keys_before(sure_run.min(self.node.keys().run()));
        self.follow_changes();
        self.end_epoch_if_due();
    }

    pub(super) fn follow_changes(&mut self) {
        self.changes.is_unsaved = self
            .pending
            .as_ref()
            .is_some_and(|it| unsaved::has(&it.path));
        self.changes.follow(&mut self.node);
        // Pieces can wait where they are. What a run has brought must be seen though the disk hangs on an earlier one.
        let heard = match self.chores.is_taking_announcement {
            true => self.changes.take_delivered(&mut self.node),
            false => self.changes.take_heard(&mut self.node),
        };
        self.glance_at(&heard);
        self.chores.is_taking_announcement |= !heard.is_empty();
        let waiting = &mut self.chores.announcements;
        waiting.drain(..waiting.len().saturating_sub(MOST_WAITING_ANNOUNCEMENTS));
        waiting.extend(heard);
    }

    pub(super) fn overhear(&mut self, frame: &[u8]) {
        if self.changes.overhear(frame) {
            self.follow_changes();
            self.end_epoch_if_due();
        }
    }

    fn fence_news(&self) -> Option<FenceNews> {
        let (layout, report) = (self.identity.fleet.fence()?, self.node.status().last_run?);
        let (down, voters) = (report.relays_down?, self.identity.fleet.link().voters());
        let heard = voters.filter(|it| down.binary_search(it).is_err()).count();
        let mute = heard.saturating_sub(report.relays_heard.unwrap_or(heard));
        FenceNews::after(self.fence.as_ref(), report.run, layout, down, mute)
    }

    /// When `run` started by GPS time, if it is the latest that the station has seen under way on a real radio.
    pub(super) fn gps_start(&self, run: Run) -> Option<Timestamp> {
        (self.run_start.filter(|it| self.is_on_gps && it.run == run))?.by_number
    }

    /// How many seconds the computer's clock is ahead of GPS time.
    pub fn clock_error_s(&self) -> Option<i64> {
        let start = self.run_start?;
        Some(
            (start
                .by_present_clock()
                .duration_since(self.gps_start(start.run)?))
            .as_secs(),
        )
    }

    fn time_run(&mut self, Reading { time, start, .. }: Reading) {
        let is_better = |start: &RunStart| match self.run_start {
            Some(known) if known.run == start.run => start.is_timed,
            _ => time < self.identity.deadline(start.run),
        };
        self.run_start = start.filter(is_better).or(self.run_start);
    }

    /// The time that the fleet's class gives a save.
    pub fn save_time(&self) -> Duration {
        Duration::from_nanos(self.identity.fleet.timing().save_ns())
    }

    /// Why the station is off the air, though its radio has a clock.
    pub fn silence(&self) -> Option<Silence> {
        let awaits = || Silence::Awaits(self.identity.fleet.epoch());
        (self.silence)
            .or(self.changes.awaits_epoch().then(awaits))
            .or(self.is_uninvited.then_some(Silence::NotInvited))
    }

    pub(super) fn plan(&mut self, index: u64) -> Option<Plan> {
        let plan = self.node.plan(index).filter(|_| self.in_step)?;
        let (fleet, before) = (&self.identity.fleet, (self.is_uninvited, self.runs_shut));
        let block = fleet.timing().block(index);
        match (
            fleet.index_of(self.identity.id()),
            block.kind,
            block.in_phase,
        ) {
            (None, PhaseKind::Contest, 0) => self.is_uninvited = !self.node.status().invited,
            (Some(own), PhaseKind::Invitations, 0) if fleet.fence()?.colour(own).is_some() => {
                self.runs_shut = (self.runs_shut + 1) * u32::from(plan.speak.is_empty());
            }
            _ => {}
        }
        if before != (self.is_uninvited, self.runs_shut) {
            self.tell(Notification::Changed);
        }
        Some(plan)
    }

    pub(super) fn frame(&mut self, slot: Slot) -> Option<Vec<u8>> {
        let mut frame = vec![0; self.identity.fleet.timing().frame_len_at(slot)];
        self.in_step
            .then(|| self.changes.frame(&self.node, slot, &mut frame))?;
        Some(frame)
    }

    pub(super) fn hear(&mut self, slot: Slot, frame: &[u8]) {
        if self
            .gate_orders()
            .shut_out_from
            .is_none_or(|first| self.node.keys().run() < first)
        {
            self.node.hear(slot, frame);
        }
        self.changes.hear(&self.node, slot, frame);
    }

    pub(super) fn lose_time(&mut self) {
        self.in_step = false;
        self.node.lose_time();
    }

    pub(super) fn pass_deadline(&mut self, run: Option<Run>) {
        if run > self.last_run {
            self.last_run = run;
            self.chores.last_run = true;
            self.fence = self.fence_news().or(self.fence.take());
            self.changes.end_run(&self.node);
            self.tell(Notification::Deadline);
        }
    }

    /// Once the next epoch has begun, lets the node close this one's last run and go no further.
    pub(super) fn end_epoch_if_due(&mut self) -> bool {
        let Some(last) = self
            .begun_epoch()
            .map(|next| self.identity.run_at_start_of(next).saturating_sub(1))
        else {
            self.report(DiskTask::BeginEpoch, None);
            return false;
        };
        self.node.end_epoch(self.identity.deadline(last));
        self.in_step = false;
        true
    }

    pub(super) fn announcement_taken(&mut self, error: Option<String>) {
        self.chores.is_taking_announcement = !self.chores.announcements.is_empty();
        self.announcement_error = error;
        self.tell(Notification::Changed);
    }

    /// Whether the station knows more of the pending epoch than its disk does.
    fn has_progress(&self) -> bool {
        let standing = self.changes.pending().map(|it| it.standing);
        self.is_awaited && !self.changes.awaits_epoch()
            || standing == Some(Standing::Committed) && standing > self.saved_standing
    }

    pub(super) fn settled_in(&mut self) {
        self.chores.is_settling_in = false;
    }

    pub(super) fn begin_epoch(
        &mut self,
        secrets: (Keys, u64),
        recent: Recent,
        changes: Changeover,
        identity: Arc<Identity>,
    ) -> Result<(), StoreError> {
        let (keys_from, salt, former) = (secrets.0.run(), secrets.1, self.former_after(&identity));
        self.node.succeed(identity.fleet.clone(), secrets, recent)?;
        (self.former, self.keys_from, self.salt) = (former, keys_from, salt);
        self.changes.succeed(changes);
        (self.identity, self.pending, self.announcement_error) = (identity, None, None);
        self.note_rival_runs();
        self.chores.is_settling_in = true;
        (self.is_uninvited, self.runs_shut) = (false, 0);
        self.lose_time();
        self.tell(Notification::Changed);
        Ok(())
    }

    fn note_rival_runs(&mut self) {
        if let Some(last) = self.node.run_beside_forced_vote() {
            self.rival_runs = Some(self.identity.not_before()..=last);
        }
    }

    /// Takes a reading that is behind. If the time before it has cost no key, and the fleet has not
    /// borne it out, that time was a wrong clock's or an old calendar's. A short step is waited out.
    pub(super) fn weigh_step_back(&mut self, back: StepBack) {
        self.lose_time();
        let may_try = |epoch: &Arc<Identity>| {
            let failed = self.chores.failed_back_to;
            failed.is_none_or(|it| epoch.last_run_at(it) != epoch.last_run_at(back.time))
        };
        self.chores.back_to = (self.epoch_to_go_back_to(back).is_some_and(may_try)).then_some(back);
    }

    /// Gives up any former epoch, if the clock is sure to have reached its last run.
    fn prove(&mut self, sure_run: Run) {
        let has_ended = sure_run + 1 >= self.identity.not_before();
        self.chores.keys |= self.former.take_if(|_| has_ended).is_some();
    }

    pub(super) fn is_going_back_to(&self, back: StepBack, epoch: &Arc<Identity>) -> bool {
        let is_same = |it| Arc::ptr_eq(it, epoch);
        self.chores.back_to.is_some() && self.epoch_to_go_back_to(back).is_some_and(is_same)
    }

    /// Ends that chore, which may have `failed` for that time.
    pub(super) fn step_back_taken(&mut self, failed: Option<Time>) {
        (self.chores.back_to, self.chores.failed_back_to) = (None, failed);
    }

    /// Forgets every time after `time`, which is in the epoch of `identity`. The `secrets` are its keys
    /// on the disk, and a fresh salt.
    pub(super) fn go_back(
        &mut self,
        (time, identity): (Time, Arc<Identity>),
        secrets: (Keys, u64),
        recent: Recent,
        changes: Changeover,
    ) -> Result<(), StoreError> {
        let (keys_run, salt) = (secrets.0.run(), secrets.1);
        (self.node).go_back(time, identity.fleet.clone(), secrets, recent)?;
        // Every field is named, so that a new one cannot keep the wrong time unnoticed.
        let State {
            salt: own_salt,
            keys_from,
            changes: own_changes,
            identity: own_identity,
            former,
            last_run,
            run_start,
            fence,
            saves,
            chores,
            node: _,
            // The folder is read again for these.
            pending: _,
            saved_standing: _,
            only_in_memory: _,
            is_awaited: _,
            epoch_files_wait: _,
            shut_out: _,
            // The radio's thread renews these.
            silence: _,
            doubts_fix: _,
            radio_trouble: _,
            is_uninvited: _,
            runs_shut: _,
            in_step: _,
            unproven: _,
            // No clock moves these.
            announcement_error: _,
            link: _,
            clock_waits: _,
            is_on_gps: _,
            has_lost_store: _,
            mark_error: _,
            rival_runs: _,
            faults: _,
            counts: _,
            notifications: _,
            has_news: _,
        } = self;
        if let Some(left) = former.take_if(|_| !Arc::ptr_eq(own_identity, &identity)) {
            *keys_from = left.sure_run.max(keys_run);
            own_changes.succeed(changes);
            *former = left.before(&identity);
        }
        (*last_run, *run_start, *fence) = (identity.last_run_at(time), None, None);
        (chores.last_run, chores.keys, chores.keys_after) = (true, true, None);
        saves.go_back(time.next_run());
        (*own_identity, *own_salt) = (identity, salt);
        self.tell(Notification::WentBack(time));
        Ok(())
    }

    /// Has the disk's thread look for a new epoch. A [`Notification::Reloaded`] with `ticket` follows.
    pub fn reload(&mut self, ticket: u64) {
        self.chores.reloads.push(ticket);
    }

    pub(super) fn saved(&mut self, error: Option<String>) {
        // A clock that waits lets no save be late.
        let now = self.node.status().time.filter(|_| !self.clock_waits);
        let next_run = now.map(Time::next_run);
        if self.saves.end(self.save_time(), next_run) <= self.save_time() / QUICK_SAVES {
            self.chores.keys |= self.chores.keys_after.take().is_some();
        }
        self.counts.writes += 1;
        self.counts.failed_writes += u64::from(error.is_some());
        self.report(DiskTask::Save, error);
    }

    pub(super) fn report(&mut self, disk_task: DiskTask, error: Option<String>) {
        if self.faults.note(disk_task, error) {
            self.tell(Notification::Changed);
        }
    }

    /// Has all that the disk failed to do tried again, if it is time.
    pub(super) fn retry(&mut self) {
        if self.faults.take_retry() {
            self.node.retry();
            self.chores.keys |= self.faults.of(DiskTask::EraseKeys).is_some();
            (self.chores.retries_save, self.chores.retries_epoch) = (true, true);
        }
    }

    pub(super) fn tell(&mut self, notification: Notification) {
        if self.notifications.len() == MAX_NOTIFICATIONS {
            self.notifications.pop_front();
        }
        self.notifications.push_back(notification);
        self.has_news = true;
    }

    pub fn take_notifications(&mut self) -> VecDeque<Notification> {
        take(&mut self.notifications)
    }

    /// Takes the node's write and events. Returns whether the API's thread has new notifications.
    pub(super) fn collect(&mut self) -> bool {
        let mut has_algorithm_failed = false;
        while let Some(event) = self.node.poll_event() {
            has_algorithm_failed |= matches!(event, Event::AlgorithmFailed(_));
            match event {
                // A run begins, which needs a fresh report.
                Event::KeysAdvanced if self.identity.fleet.class().reports == 0 => {}
                event => self.tell(Notification::Event(event)),
            }
        }
        self.note_closed_run(has_algorithm_failed);
        if !self.saves.is_under_way() {
            let probes =
                take(&mut self.chores.retries_save) && self.faults.of(DiskTask::Save).is_some();
            let write = self.poll_save();
            self.saves.begin(write.or(probes.then_some(Save::Probe)));
        }
        let is_off_air = !self.in_step && !self.epoch_files_wait;
        let is_over =
            |run: &mut Run| Some(*run) <= self.last_run || *run < self.keys_from || is_off_air;
        if self.chores.keys_after.take_if(is_over).is_some() {
            (self.chores.keys, self.chores.spent) = (true, self.last_run);
        }
        take(&mut self.has_news)
    }

    /// A card syncs one file at a time, and a run on the fence has time for a rover's two saves alone.
    /// So its keys wait for a save that shows the card to be quick, or else for the deadline.
    pub(super) fn erase_keys_before(&mut self, run: Run) {
        if run <= self.keys_from || self.counts_borrowed_runs() {
            return;
        }
        self.keys_from = run;
        let fleet = &self.identity.fleet;
        let is_busy = fleet.fence().is_some() && fleet.is_rover(self.identity.id());
        match is_busy && !self.clock_waits || self.epoch_files_wait {
            true => _ = self.chores.keys_after.get_or_insert(run),
            false => self.chores.keys = true,
        }
    }

    /// Has the files of a later epoch wait as those keys do, if the station's own is saved. Returns whether they wait.
    pub(super) fn let_epoch_files_wait(&mut self) -> bool {
        self.epoch_files_wait =
            self.identity.fleet.fence().is_some() && !unsaved::has(&self.identity.path);
        if self.epoch_files_wait {
            self.chores.keys_after = Some(self.last_run.map_or(0, |it| it + 1));
        }
        self.epoch_files_wait
    }

    /// Whether the keys of `run` itself are to be erased.
    pub(super) fn has_spent(&self, run: Run) -> bool {
        self.chores.spent == Some(run) && self.last_run == Some(run)
    }

    /// Whether the next epoch has begun or may have, and nothing but the disk's work stands in its way.
    pub(super) fn is_changing_epoch(&self) -> bool {
        self.chores.is_taking_announcement
            || self.chores.is_settling_in
            || self.has_progress()
            || self.chores.back_to.is_some()
            || self.epoch_to_begin().is_some()
    }

    pub(super) fn has_chores(&self) -> bool {
        let chores = &self.chores;
        chores.keys
            || chores.last_run
            || !chores.reloads.is_empty()
            || !chores.announcements.is_empty()
            || self.has_progress()
            || chores.back_to.is_some()
            || self.epoch_to_begin().is_some()
    }

    pub(super) fn take_chore(&mut self) -> Option<Chore> {
        if take(&mut self.chores.last_run) {
            self.last_run.map(Chore::NoteLastRun)
        } else if take(&mut self.chores.keys) {
            Some(Chore::EraseKeysBefore(self.keys_from))
        } else if let Some(ticket) = self.chores.reloads.pop() {
            Some(Chore::Reload(ticket))
        } else if !self.chores.announcements.is_empty() {
            Some(Chore::TakeAnnouncements(take(
                &mut self.chores.announcements,
            )))
        } else if self.has_progress() {
            self.saved_standing = self.changes.pending().map(|it| it.standing);
            (self.is_awaited, self.chores.is_settling_in) = (self.changes.awaits_epoch(), true);
            Some(Chore::NoteProgress)
        } else if let Some(back) = self.chores.back_to {
            Some(Chore::GoBack(back))
        } else {
            let next = self.epoch_to_begin().cloned();
            self.chores.retries_epoch = false;
            next.map(Chore::ChangeEpoch)
        }
    }

    fn begun_epoch(&self) -> Option<&Arc<Identity>> {
        self.next()
            .filter(|next| self.identity.has_reached(self.last_run, next))
    }

    fn epoch_to_begin(&self) -> Option<&Arc<Identity>> {
        let may_try = self.faults.of(DiskTask::BeginEpoch).is_none() || self.chores.retries_epoch;
        self.begun_epoch().filter(|_| may_try)
    }
}
