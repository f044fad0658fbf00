//! The thread that serves the radio. On a real clock it waits for no algorithm and no disk.

use std::io::ErrorKind;
use std::mem::{replace, take};
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mio::{Events, Poll, Token};
use quiet_mesh_core::{
    Hardware, PhaseKind, Place, Plan, RUNS_OF_PROOF, Run, Slot, StandbyCarrier, SyncWords, Time,
    erase_stack,
};
use quiet_mesh_radio::{Driver, Fix, Host, LinkState, Planning, PublicFleet, Radio};

use super::errands::Errands;
use super::former::StepBack;
use super::gate::{Gate, planning, within_run};
use super::hearing::Hearing;
use super::shared::{Job, Question};
use super::silence::Silence;
use super::timekeeper::BadReading;
use super::{Notification, Shared, State, random_salt};
use crate::fleet::Identity;

const RADIO: Token = Token(1);

/// Between tries of its epochs on a channel that refuses them all.
const RETUNE_PAUSE: Duration = Duration::from_millis(200);

/// How far out a fix is taken to be, if its receiver does not say.
const USUAL_FIX_ERROR_M: f64 = 10.0;

/// The station, as its radio sees it.
pub(super) struct Air<'a> {
    shared: &'a Shared,
    errands: Errands<'a>,
    /// Wakes the thread that takes the gate into a new epoch.
    epoch_bell: SyncSender<()>,
    /// Does a piece of the disk's work, where the clock waits for that.
    disk_step: &'a dyn Fn(Job),
    /// The epoch that the radio was opened for. It is the next one for a station that slept through
    /// the changeover, which only listens for the time that tells it so.
    tuned: Arc<Identity>,
    /// The radio's last reading, and the salt of the draws that were given it.
    reading: Option<(Time, u64)>,
    /// A channel's last answer to the epoch in force.
    answer: LinkState,
    /// The epochs that were tried since that answer changed. Each was refused, or had not begun.
    tried: Vec<PublicFleet>,
    /// Whether it has been on the air since it was last turned away.
    had_endpoint: bool,
    /// Those that the radio has yet to answer.
    questions: Vec<Question>,
    /// What the status shows.
    link: LinkState,
    trouble: Option<String>,
    silence: Option<Silence>,
    hearing: Hearing,
    fix_error_m: f64,
    /// The last run in which the radio has given a position.
    fixed_in: Option<Run>,
    /// The last that played a run in the node's place, with the salt of its epoch's draws.
    standby_carrier: Option<(StandbyCarrier, u64)>,
    /// That run, while it is on the air.
    stood_in: Option<Run>,
}

impl<'a> Air<'a> {
    pub fn new(
        shared: &'a Shared,
        errands: Errands<'a>,
        (epoch_bell, disk_step): (SyncSender<()>, &'a dyn Fn(Job)),
    ) -> Self {
        let tuned = shared.gate().identity().clone();
        Air {
            shared,
            errands,
            epoch_bell,
            disk_step,
            tuned,
            reading: None,
            answer: LinkState::Connecting,
            tried: Vec::new(),
            had_endpoint: false,
            questions: Vec::new(),
            link: LinkState::Connecting,
            trouble: None,
            silence: shared.lock().silence,
            hearing: Hearing::default(),
            fixed_in: None,
            fix_error_m: USUAL_FIX_ERROR_M,
            standby_carrier: None,
            stood_in: None,
        }
    }

    pub fn serve(mut self, driver: &mut dyn Driver, poll: &mut Poll) -> Result<()> {
        while !self.shared.is_stopping() {
            let (id, fleet) = (self.tuned.id(), self.tuned.radio_fleet());
            let radio = driver.open(id, fleet, poll.registry(), RADIO);
            let mut radio = radio.context("cannot open the radio")?;
            if let Some(epoch) = self.serve_radio(&mut *radio, poll)? {
                radio.retune();
                let left = replace(&mut self.tuned, epoch).radio_fleet();
                self.tried.retain(|it| *it != left);
                self.tried.push(left);
            }
            drop(radio);
            self.lose_time();
        }
        Ok(())
    }

    /// Returns when the station stops, or with another epoch to tune it to.
    fn serve_radio(
        &mut self,
        radio: &mut dyn Radio,
        poll: &mut Poll,
    ) -> Result<Option<Arc<Identity>>> {
        let (mut events, mut retune_at) = (Events::with_capacity(4), None);
        while !self.shared.is_stopping() {
            let run = |air: &Self| air.reading.map(|(now, salt)| (now.run(), salt));
            let before = run(self);
            // Taken first, so that no answer which is already here passes for theirs.
            let questions = take(&mut *self.shared.questions());
            radio.serve(self);
            let is_new_run = run(self) != before;
            self.ask_time(radio, questions, is_new_run);
            if is_new_run {
                erase_stack();
            }
            self.catch_up_new_epoch();
            if let Some(epoch) = self.epoch_to_tune_to() {
                return Ok(Some(epoch));
            }
            self.note_answer(radio.state());
            self.show_link(radio.state(), radio.trouble());
            self.had_endpoint |= *radio.state() == LinkState::Attached;
            let mut timeout = radio.timeout();
            if let (LinkState::Refused(_), Some(other)) = (radio.state(), self.other_epoch())
                && !(self.reading.is_some() && self.has_tried_all())
            {
                // Quicker stations may just have begun the next epoch, whose roll call will not wait.
                let pause = RETUNE_PAUSE * u32::from(!take(&mut self.had_endpoint));
                let due = *retune_at.get_or_insert_with(|| Instant::now() + pause);
                let Some(left) = due.checked_duration_since(Instant::now()) else {
                    return Ok(Some(other));
                };
                timeout = Some(timeout.map_or(left, |it| it.min(left)));
            }
            match poll.poll(&mut events, timeout) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                polled => polled?,
            }
        }
        Ok(None)
    }

    /// The epoch whose time the station needs, unless the radio gives that.
    fn epoch_to_tune_to(&self) -> Option<Arc<Identity>> {
        let gate = self.shared.gate();
        let (current, reading) = (gate.identity(), self.reading.map(|it| it.0));
        let tries_a_later = self.tuned.fleet.epoch() > current.fleet.epoch()
            && gate.next_epoch().is_some_and(|it| self.is_tuned_to(it))
            && (reading.is_none() || gate.begun_epoch().is_some());
        let wanted = match reading.map(|it| self.former_at(&gate, it)) {
            _ if !self.is_tuned_to(current) && tries_a_later => {
                return None;
            }
            Some(former) => self.step_towards(&gate, former.unwrap_or(current)),
            None if gate.former.iter().any(|it| self.is_tuned_to(it)) => return None,
            None => current,
        };
        (!self.is_tuned_to(wanted)).then(|| wanted.clone())
    }

    /// The one to try after a refusal.
    fn other_epoch(&self) -> Option<Arc<Identity>> {
        let gate = self.shared.gate();
        let all = [gate.identity()].into_iter().chain(gate.next_epoch());
        let all = Vec::from_iter(all.chain(&gate.former));
        let place = all.iter().position(|it| Arc::ptr_eq(it, &self.tuned));
        let (before, after) = all.split_at(place.unwrap_or(0));
        let mut others = after.iter().chain(before).copied();
        others.find(|it| !self.is_tuned_to(it)).cloned()
    }

    /// A new answer may come from another fleet, so the other epochs are worth another try. The answers
    /// to those differ in any case.
    fn note_answer(&mut self, link: &LinkState) {
        let is_news = *link != self.answer && *link != LinkState::Connecting;
        if is_news && self.is_tuned_to(self.shared.gate().identity()) {
            (self.answer, self.tried) = (link.clone(), Vec::new());
        }
    }

    /// Whether it is back in its own epoch, having tried each of the others.
    fn has_tried_all(&self) -> bool {
        let gate = self.shared.gate();
        let mut others = gate.next_epoch().into_iter().chain(&gate.former);
        self.is_tuned_to(gate.identity())
            && others.all(|it| self.is_tuned_to(it) || self.tried.contains(&it.radio_fleet()))
    }

    /// The epoch that `reading` falls in, if the station has left that too soon.
    fn former_at<'g>(&self, gate: &'g Gate, reading: Time) -> Option<&'g Arc<Identity>> {
        let has_begun =
            |it: &&Arc<Identity>| self.tuned.has_reached(self.tuned.last_run_at(reading), it);
        let former = gate.former.iter().rfind(has_begun).or(gate.former.first());
        former.filter(|_| !has_begun(&gate.identity()))
    }

    /// The next calendar to ask on the way to `goal`. Each tells only when its own epoch begins and ends.
    fn step_towards<'g>(&self, gate: &'g Gate, goal: &'g Arc<Identity>) -> &'g Arc<Identity> {
        let (from, to) = (self.tuned.fleet.epoch(), goal.fleet.epoch());
        let between = (gate.former.iter())
            .filter(|it| (from.min(to)..=from.max(to)).contains(&it.fleet.epoch()))
            .filter(|it| !self.is_tuned_to(goal) && !self.is_tuned_to(it));
        (between.min_by_key(|it| it.fleet.epoch().abs_diff(from))).unwrap_or(goal)
    }

    /// Asks for the clients, and once in each run to time the line of a real clock.
    fn ask_time(&mut self, radio: &mut dyn Radio, questions: Vec<Question>, is_new_run: bool) {
        let is_real = self.reading.is_some() && !self.errands.clock_waits;
        if !questions.is_empty() || is_new_run && is_real {
            self.questions.retain(|it| !it.is_closed());
            self.questions.extend(questions);
            match radio.ask_time() {
                true => _ = self.shared.gate().asked_at.get_or_insert_with(Instant::now),
                false => self.told_time(self.reading.map_or(Time::BeforeFirstRun, |(now, _)| now)),
            }
        }
    }

    fn is_tuned_to(&self, epoch: &Arc<Identity>) -> bool {
        Arc::ptr_eq(epoch, &self.tuned) || epoch.radio_fleet() == self.tuned.radio_fleet()
    }

    /// New draws on the same radio get the reading that the last ones had.
    fn catch_up_new_epoch(&mut self) {
        let gate = self.shared.gate();
        let (current, salt) = (gate.identity().clone(), gate.draws.salt);
        drop(gate);
        if let Some((now, given_to)) = self.reading
            && given_to != salt
            && self.is_tuned_to(&current)
        {
            self.tuned = current;
            self.advance(now);
        }
    }

    fn show_link(&mut self, link: &LinkState, trouble: Option<String>) {
        // A refusal stands while the other epoch is tried, or each try would log it anew.
        let is_retry = matches!(
            (&self.link, link),
            (LinkState::Refused(_), LinkState::Connecting)
        );
        if (link, &trouble) != (&self.link, &self.trouble) && !is_retry {
            (self.link, self.trouble) = (link.clone(), trouble.clone());
            let link = link.clone();
            self.errands.tell(|state| {
                (state.link, state.radio_trouble) = (link, trouble);
                state.tell(Notification::Changed);
            });
        }
    }

    /// Has a standby carrier play the beacon, or from the roll call on, if the node is not ready for that. One that
    /// had no reading `before` the roll call may follow a start which has answered it.
    fn cast(&mut self, before: Option<Time>, now: Option<Time>, salt: u64) -> Option<()> {
        let fleet = self.shared.gate().identity().fleet.clone();
        let on_air = now.and_then(|now| match now {
            Time::At { run, slot } if slot < fleet.timing().cutoff_slot => Some((run, slot)),
            _ => None,
        });
        self.standby_carrier.take_if(|it| it.1 != salt);
        if (self
            .stood_in
            .take_if(|run| Some(*run) != on_air.map(|it| it.0)))
        .is_some()
            && let Some((standby_carrier, _)) = &mut self.standby_carrier
        {
            standby_carrier.end_run();
            let handback = standby_carrier.handback();
            (self.errands).tell(|state| state.node.take_back(handback));
        }
        let (run, slot) = on_air?;
        let block = fleet.timing().block_at(slot)?;
        let is_first = matches!(block.kind, PhaseKind::Beacon | PhaseKind::RollCall);
        if is_first && block.in_phase == 0 && before.is_some() {
            let is_ready = move |state: &mut State| (state.salt == salt).then_some(());
            // To end a run of which it has played only the beacon would spoil its measurements.
            let is_spoilt = self.stood_in.take().is_some();
            let last = (self.standby_carrier.take().map(|it| it.0)).filter(|_| !is_spoilt);
            if self.errands.ask(is_ready).is_none() {
                let new = || {
                    self.shared
                        .lock()
                        .node
                        .standby_carrier(fleet, random_salt().ok()?)
                };
                let mut standby_carrier = last.or_else(new)?;
                let draws = &self.shared.gate().draws;
                standby_carrier
                    .start_run((draws.salt == salt && draws.run() == run).then_some(&draws.keys)?);
                (self.standby_carrier, self.stood_in) = (Some((standby_carrier, salt)), Some(run));
            }
        }
        self.standby_carrier()?.advance(slot);
        Some(())
    }

    fn standby_carrier(&mut self) -> Option<&mut StandbyCarrier> {
        let (standby_carrier, salt) = self.stood_in.and(self.standby_carrier.as_mut())?;
        (*salt == self.shared.gate().draws.salt).then_some(standby_carrier)
    }

    /// On a fence, the plan that follows from what the station has heard of the run under way.
    fn carriers_plan(&mut self, run: Run, block: u64, fix: Option<Fix>) -> Option<Plan> {
        let ((now, salt), timing) = (self.reading?, self.tuned.fleet.timing());
        // No plan for a silence needs the node, which may be at the algorithm then.
        let is_on_air = block < timing.blocks_per_run() && timing.block(block).frame_len > 0;
        if timing.timetable.is_none() || now.run() != Some(run) || !is_on_air {
            return None;
        }
        let fix = fix.filter(|_| timing.block(block).kind == PhaseKind::RollCall);
        let (place, error_m) = (self.shared.gate().draws.place(fix).ok(), self.fix_error_m);
        if let Some(standby_carrier) = self.standby_carrier() {
            place.inspect(|&it| standby_carrier.take_fix(it, error_m));
            return standby_carrier.plan(block);
        }
        self.errands.ask(move |state| {
            let state = Some(state).filter(|it| it.salt == salt)?;
            place.inspect(|&it| state.node.take_fix(it, error_m));
            state.plan(block)
        })
    }

    /// Acts on the gate, and then has any new alarm shown, and any new epoch entered.
    fn with_gate<T>(&mut self, act: impl FnOnce(&Self, &mut Gate) -> T) -> T {
        let mut gate = self.shared.gate();
        let result = act(self, &mut gate);
        let silence = gate.silence();
        let has_ended = gate.begun_epoch().is_some();
        drop(gate);
        if replace(&mut self.silence, silence) != silence {
            self.errands.tell(move |state| {
                state.silence = silence;
                state.tell(Notification::Changed);
            });
        }
        if has_ended && !self.errands.clock_waits {
            // A ring that is not answered yet serves for this one too.
            let _ = self.epoch_bell.try_send(());
        }
        result
    }
}

impl Host for Air<'_> {
    fn advance(&mut self, reading: Time) {
        if self.reading == Some((reading, self.shared.gate().draws.salt)) {
            return;
        }
        let waits = self.errands.clock_waits;
        if let Some(start_threads) = self.errands.start_threads.take_if(|_| !waits) {
            start_threads();
        }
        let (salt, now) = self.with_gate(|air, gate| {
            let now = match air.is_tuned_to(gate.identity()) {
                true => Some(reading),
                // Of another epoch's time, this one can use only the news that it has ended.
                false => (air.tuned.last_run_at(reading).zip(gate.next_epoch()))
                    .filter(|&(over, next)| air.tuned.has_reached(Some(over), next))
                    .map(|(over, next)| {
                        over.max(gate.identity().run_at_start_of(next).saturating_sub(1))
                    })
                    .map(|over| gate.identity().deadline(over)),
            };
            let back = |time, epoch: &Identity| StepBack {
                time,
                epoch: epoch.fleet.epoch(),
            };
            let read = now.and_then(|now| match gate.advance(now, waits) {
                Ok(()) => gate.clock.reading().map(Ok),
                Err(BadReading::Behind(_)) => Some(Err(back(now, gate.identity()))),
                Err(_) => None,
            });
            // Only the former epoch's calendar tells the time to go back to.
            let read = match air.former_at(gate, reading) {
                Some(former) => air.is_tuned_to(former).then(|| Err(back(reading, former))),
                None => read,
            };
            (gate.draws.salt, read)
        });
        let before = self.reading.replace((reading, salt));
        let follow = move |state: &mut State| match now.filter(|_| state.salt == salt) {
            Some(Ok(now)) => state.advance(now),
            Some(Err(earlier)) => state.weigh_step_back(earlier),
            None => state.lose_time(),
        };
        let is_in_mid_run = matches!(reading, Time::At { run, slot }
            if slot < self.tuned.fleet.timing().cutoff_slot
                && before.is_some_and(|it| it.0.run() == Some(run)));
        match now {
            Some(Ok(now)) if !is_in_mid_run => {
                let is_fixed = self.planning() == Planning::Pledged;
                self.errands.tell_time((now.time, is_fixed), follow)
            }
            _ => self.errands.tell_briefly(follow),
        }
        if waits {
            // The write under way, and the one that takes whatever waits behind it.
            self.shared.wait_for_disk(2, self.disk_step);
            self.catch_up_new_epoch();
        } else if self.planning() == Planning::Pledged {
            let now = now.and_then(Result::ok).map(|it| it.time);
            self.cast(before.map(|it| it.0), now, salt);
        }
    }

    fn latest(&self) -> Time {
        let clock = &self.shared.gate().clock;
        let proven = self.shared.proven_run().max(clock.sure_run());
        // A time that the station would take back must not keep it from a radio that is right.
        match clock.latest().run() > Some(proven + RUNS_OF_PROOF) {
            true => self.tuned.deadline(proven),
            false => within_run(&self.tuned, clock.latest()),
        }
    }

    fn decided(&self) -> Option<Run> {
        *self.shared.last_decided()
    }

    fn began(&self) -> Option<(Run, Duration)> {
        let start = (*self.shared.run_start()).filter(|it| it.run >= self.tuned.not_before())?;
        Some((start.run, start.age()?))
    }

    fn place(&self) -> Option<Place> {
        let mut stations = self.tuned.fleet.fence()?.fence().stations.iter();
        Some(stations.find(|it| it.id == self.tuned.id())?.place())
    }

    /// Hardware that a later epoch adds has no runs until that has begun.
    fn keeps_time_astray(&self) -> bool {
        let has_begun = || self.tuned.fleet.epoch() == 0 || self.latest() > self.tuned.begins();
        self.reading.is_some() || self.has_tried_all() && has_begun()
    }

    fn is_shut_out(&self) -> bool {
        let over = self.reading.and_then(|it| self.tuned.last_run_at(it.0));
        (self.shared.gate().shut_out_from.zip(over))
            .is_some_and(|(first, over)| first <= over.saturating_add(1))
    }

    fn hardware(&self) -> Hardware {
        let gate = self.shared.gate();
        let own = gate.identity();
        let joined = own.card.roster.joined.get(&own.id());
        Hardware {
            joined: joined.copied().unwrap_or(0),
            first_run: joined.map_or(0, |_| own.not_before()),
            shut_out_from: gate.shut_out_from,
            epoch: own.fleet.epoch(),
        }
    }

    fn clock(&mut self, waits: bool) {
        // From now on errands are done at once, and none may overtake those that are queued.
        if waits {
            self.errands.flush(Duration::MAX);
        }
        self.errands.clock_waits = waits;
        self.errands.tell(move |state| state.clock_waits = waits);
    }

    fn delay(&mut self, round_trip: Duration) {
        self.shared.gate().delay = round_trip;
    }

    fn settle(&mut self) {
        if self.errands.clock_waits {
            return self.shared.wait_for_disk(0, self.disk_step);
        }
        // On a fence the wait for an algorithm must end well before the next run, whose roll call needs this thread.
        let timing = self.tuned.fleet.timing();
        let rest = (timing.timetable.as_ref())
            .map(|_| timing.period_ns - timing.ns_at(timing.cutoff_slot));
        // Between two epochs it needs all that time, to open the radio anew and give it plans.
        let run = self.reading.and_then(|it| it.0.run());
        let is_changing_over = |gate: &Gate| {
            run.is_some_and(|it| it < gate.identity().not_before())
                || gate
                    .next_epoch()
                    .is_some_and(|it| gate.identity().has_reached(run, it))
        };
        if rest.is_none() || !is_changing_over(&self.shared.gate()) {
            (self.errands).flush(rest.map_or(Duration::MAX, |ns| Duration::from_nanos(ns / 2)));
        }
    }

    fn lose_time(&mut self) {
        self.reading = None;
        self.with_gate(|_, gate| gate.lose_time());
        self.errands.tell(State::lose_time);
    }

    fn told_time(&mut self, now: Time) {
        self.shared.gate().take_answer();
        for question in self.questions.drain(..) {
            // The client may have hung up.
            let _ = question.send(self.tuned.last_run_at(now));
        }
    }

    fn fix_error(&mut self, metres: Option<f64>) {
        self.fix_error_m = metres.unwrap_or(USUAL_FIX_ERROR_M);
    }

    fn planning(&self) -> Planning {
        planning(&self.tuned)
    }

    fn plan(&mut self, run: Run, block: u64, fix: Option<Fix>) -> Option<Plan> {
        self.catch_up_new_epoch();
        let carriers = self.carriers_plan(run, block, fix);
        let plan = self.with_gate(|air, gate| {
            air.is_tuned_to(gate.identity())
                .then(|| gate.plan((run, block), fix, carriers))?
        })?;
        let has_reports = self.tuned.fleet.class().reports > 0;
        if has_reports && fix.is_some() && self.fixed_in.replace(run) != Some(run) {
            self.errands.tell(|state| state.tell(Notification::Fixed));
        }
        if let Some(hears_little) = self.hearing.plan(run, &plan) {
            let doubts_fix = hears_little && self.tuned.site.is_some();
            self.errands.tell(move |state| {
                if replace(&mut state.doubts_fix, doubts_fix) != doubts_fix {
                    state.tell(Notification::Changed);
                }
            });
        }
        Some(plan)
    }

    fn has_outdated_plans(&self) -> bool {
        self.shared.gate().has_outdated_plans
    }

    fn sync_words(&mut self, run: Run) -> Option<SyncWords> {
        self.shared.gate().sync_words(run)
    }

    fn frame(&mut self, slot: Slot) -> Option<Vec<u8>> {
        self.with_gate(|_, gate| gate.may_seal(slot).then_some(()))?;
        let len = self.tuned.fleet.timing().frame_len_at(slot);
        let Some(standby_carrier) = self.standby_carrier() else {
            return self.errands.ask(move |state| state.frame(slot));
        };
        let mut frame = vec![0; len];
        standby_carrier.frame(slot, &mut frame);
        Some(frame)
    }

    fn searches(&mut self) -> bool {
        // The answer would wait for the algorithm, and so might the next roll call.
        let may_wait = self.planning() != Planning::Pledged || !self.errands.awaits_algorithm();
        may_wait && self.errands.ask(|state| Some(state.changes.searches())) == Some(true)
    }

    fn overhear(&mut self, frame: &[u8]) {
        self.errands.overhear(frame);
    }

    fn hear(&mut self, slot: Slot, frame: &[u8]) {
        let is_early = self.reading.is_some_and(|it| it.0 < self.tuned.begins());
        if is_early && self.tuned.fleet.timing().is_beacon(slot) {
            self.errands.overhear(frame);
        }
        if self.shared.gate().clock.may_hear(slot) {
            self.hearing.hear();
            (self.standby_carrier().into_iter()).for_each(|it| it.hear(slot, frame));
            self.errands.hear(slot, frame);
        }
    }
}
