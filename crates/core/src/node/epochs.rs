//! How a running node takes up other keys: the next epoch's, or earlier ones after a wrong clock.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::Range;

use super::Node;
use super::carriers::carrier_of;
use crate::account::Account;
use crate::chain::Header;
use crate::snapshot::decision::PackedDecision;
use crate::storage::store::{encode, load};
use crate::{
    Decision, Fleet, KEPT_RUNS, Keys, LEARNABLE_RUNS, Numbering, Rest, Run, RunCount, StationId,
    Store, StoreError, Time,
};

/// The decisions that a station passes on to those who missed them.
pub struct Recent {
    runs: Vec<Range<Run>>,
    /// Each is packed as it is read, since a microcontroller has no room for them all as values.
    decisions: Vec<(Run, Option<PackedDecision>)>,
    /// The first that the store has a record of.
    first: Option<Run>,
}

fn packed((run, decision): (Run, Decision)) -> (Run, Option<PackedDecision>) {
    (run, PackedDecision::of(&decision))
}

impl Recent {
    /// Adds those that are saved.
    pub fn read(&mut self, store: &dyn Store) -> Result<(), StoreError> {
        // A rover that was off for long has no recent record from before its absence.
        if let Some(run) = store.next_run(0)? {
            self.note_record(run, store)?;
        }
        let runs = core::mem::take(&mut self.runs).into_iter().flatten();
        let ages = (0..runs.clone().count() as Run).rev();
        for (age, run) in ages.zip(runs) {
            match Decision::known(run, store) {
                // Others can pass an old result on, so its damage is told only when it is asked for.
                Err(StoreError::Damaged(_)) if age > LEARNABLE_RUNS => {
                    self.decisions.push((run, None))
                }
                known => self.decisions.extend(known?.map(|it| packed((run, it)))),
            }
            self.note_record(run, store)?;
        }
        Ok(())
    }

    fn note_record(&mut self, run: Run, store: &dyn Store) -> Result<(), StoreError> {
        for record in [crate::Record::Outcome(run), crate::Record::Learned(run)] {
            if self.first.is_none() && store.get(record)?.is_some() {
                self.first = Some(run);
            }
        }
        Ok(())
    }
}

impl Numbering {
    /// That in a `store`. The last skip of a release up to 0.14.0 may be one that no run had
    /// borne out yet, and its numbers then count as runs.
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let (mut numbering, unproven): (Numbering, Option<Range<Run>>) =
            load(store, crate::Record::Skips)?.unwrap_or_default();
        unproven.inspect(|it| numbering.forget_from(it.start));
        (numbering.rests, _) = saved_rests(store)?;
        Ok(numbering)
    }
}

/// The rests in a `store`, and the epoch in which they were noted.
pub(super) fn saved_rests(store: &dyn Store) -> Result<(Vec<Rest>, u32), StoreError> {
    Ok(load(store, crate::Record::Rests)?.unwrap_or_default())
}

/// [`Node::taken_back_from`], for station `id` while it is stopped.
pub fn taken_back_from(
    fleet: Arc<Fleet>,
    id: StationId,
    store: &dyn Store,
) -> Result<Option<Run>, StoreError> {
    Account::load(fleet, id, 0, true, store).map(|it| it.saver.taken_back_from())
}

impl Node {
    /// The numbers that no run had.
    pub fn numbering(&self) -> &Numbering {
        &self.numbering
    }

    /// Brings the rests up to a new epoch, which is in force as `run` starts.
    pub(super) fn note_rests(&mut self, run: Run) {
        let (epoch, before) = (self.fleet.epoch(), self.rests_noted_in);
        if epoch == before {
            return;
        }
        // Only a commit shows that an epoch was still in force. A run may also abort on the wrong side of a break.
        let commit = self.last_commits[0].filter(|it| it.epoch == before);
        let last_rest = self.numbering.rests.last().map_or(0, |it| it.from);
        let known_until = last_rest.max(commit.map_or(0, |it| it.run + 1));
        let now = Rest {
            from: run.max(self.fleet.link().start.run),
            every: self.fleet.rest(),
        };
        (self.numbering).enter_epoch(known_until, self.fleet.signed_numbering(), now);
        self.rests_noted_in = epoch;
        if !self.numbering.rests.is_empty() {
            let rests = encode(crate::Record::Rests, &(&self.numbering.rests, epoch));
            self.account.saver.save_record(rests);
        }
        (self.carrier.iter_mut()).for_each(|it| it.hold_numbering(&self.numbering));
    }

    /// The recent decisions that are not saved yet. A driver may [read](Recent::read) the others
    /// away from its node.
    pub fn recent(&self) -> Recent {
        let latest = self.account.saved_at().and_then(Time::run);
        let numbering = &self.numbering;
        let runs = latest.into_iter().flat_map(|run| {
            // The saved time may be a wrong clock's, from which the station is about to go back.
            let heard = self.heard_run().unwrap_or(0);
            let [first_heard, first] =
                [heard, run].map(|it| numbering.back(it, RunCount(KEPT_RUNS)));
            (numbering.stretches(first_heard..first.min(heard + 1)))
                .chain(numbering.stretches(first..run + 1))
        });
        Recent {
            runs: runs.collect(),
            decisions: self.account.saver.unsaved_decisions().map(packed).collect(),
            first: None,
        }
    }

    /// Closes the epoch's last run at its `deadline`, and goes no further. A node that has read no
    /// clock takes no time from this, or it would not know that it had started in mid-run.
    pub fn end_epoch(&mut self, deadline: Time) {
        if self.now.is_some() {
            self.advance(deadline);
        }
        self.lose_time();
    }

    /// Whether it would still take part in the run under way if it [went on](Self::succeed) in another epoch now.
    pub(crate) fn may_start_over(&self) -> bool {
        self.resting_in.is_some() || self.active().is_some_and(|it| it.is_untouched())
    }

    /// Puts its entry off, or no longer. A disk that is busy with the old epoch's would be late with the new one's.
    pub(crate) fn await_beacon(&mut self, awaits: bool) {
        if core::mem::replace(&mut self.awaits_beacon, awaits) && !awaits && self.in_step {
            self.take_part();
        }
    }

    /// Goes on in the epoch of `next`, with its `keys` and a fresh `salt`. It stays the same node,
    /// so a write may be under way or failing, and no recovery follows. After an error it is still
    /// in the old epoch.
    pub fn succeed(
        &mut self,
        next: Arc<Fleet>,
        (keys, salt): (Keys, u64),
        recent: Recent,
    ) -> Result<(), StoreError> {
        // An epoch that arrives late ends the run under way, unless the station can still play that in it.
        if self.may_start_over() {
            (self.playing, self.resting_in, self.starts_over) = (None, None, true);
            self.endorsed.close(None, &mut self.account.saver);
        }
        self.close();
        self.account.succeed(next.clone(), salt)?;
        let measured = self.measured();
        let replica = self.carrier.as_ref().and_then(|it| it.replica());
        // An epoch that begins at the beacon leaves the driver no time for another.
        let offer = self.carrier.as_mut().and_then(|it| it.take_offer());
        let slots = next.timing().slots_per_run;
        let now = self.now.and_then(Time::run).map(|run| {
            let slot = if self.is_over(run) { slots } else { 0 };
            Time::At { run, slot }
        });
        // Between runs no pledge is open, however late the next reading comes.
        let free_from = now.filter(|it| it.run().is_some_and(|run| self.is_over(run)));
        // Every field is named, so that a new one cannot be overlooked.
        let Node {
            fleet,
            id,
            keys: own_keys,
            salt: own_salt,
            now: own_now,
            in_step,
            carrier,
            discards: _,
            held_off_until,
            account: _,
            playing: _,
            starts_over: _,
            awaits_beacon,
            resting_in: _,
            standby_replica: _,
            proposal_saved: _,
            is_save_due: _,
            worked: _,
            unproven: _,
            endorsed: _,
            numbering: _,
            rests_noted_in: _,
            asks: _,
            last_commits: _,
            last_header: _,
            command,
            ended_before_boot: _,
            may_have_lost_commit: _,
            after_write: _,
            unpublished: _,
            events: _,
        } = self;
        // A microcontroller has no room for two.
        drop(carrier.take());
        (*carrier, *held_off_until) = (carrier_of(&next, *id, salt), free_from);
        (*own_keys, *fleet, *own_salt) = (keys.of_station(&next, *id), next, salt);
        (*own_now, *in_step, *command, *awaits_beacon) = (now, false, None, false);
        self.load_carrier(recent);
        self.take_measured(measured);
        offer.into_iter().for_each(|it| self.offer_report(it));
        self.pass_on_replica(replica.as_deref());
        self.hold_standby_replica();
        Ok(())
    }

    /// The latest run whose proposal the station has held, heard decided or may have endorsed. No clock can be behind that.
    pub fn heard_run(&self) -> Option<Run> {
        self.held_run().max(self.endorsed.last)
    }

    /// The same, without a run that it has only entered.
    pub(crate) fn held_run(&self) -> Option<Run> {
        let has_heard =
            (self.active()).is_some_and(|it| it.proposal().is_some() || it.is_decided());
        let playing = self.playing.filter(|_| has_heard);
        let newest_snapshot = self.account.saver.lineage.newest_snapshot;
        self.account
            .snapshot
            .run()
            .max(newest_snapshot)
            .max(self.account.voter.replica.map(|it| it.run))
            .max(playing)
    }

    /// The header of the last proposal that the station has seen decided since it started. Like an
    /// outcome, it shows only from its deadline on.
    pub fn last_commit(&self) -> Option<Header> {
        let is_under_way = |run| self.now.and_then(Time::run) == Some(run) && !self.is_over(run);
        (self.last_commits.into_iter().flatten()).find(|it| !is_under_way(it.run))
    }

    /// Says that the clock is proven to have reached `run`, though the station may have held no proposal
    /// of it. Orders and keys expire on no other reading that follows a start or a jump.
    pub fn prove_clock(&mut self, run: Run) {
        self.account.saver.sure_run = Some(run);
    }

    /// Forgets that the clock has been past `time`, which is after [`heard_run`](Self::heard_run).
    /// Inputs and orders that were to wait for a later run are due in the next. It then recovers as
    /// after a restart, with the `fleet` and `secrets` of that time. It fails, and changes nothing, if
    /// it holds an input to a field which that fleet lacks.
    pub fn go_back(
        &mut self,
        time: Time,
        fleet: Arc<Fleet>,
        secrets: (Keys, u64),
        recent: Recent,
    ) -> Result<(), StoreError> {
        self.account.saver.keeper.log.check_return_to(&fleet)?;
        self.succeed(fleet, secrets, recent)?;
        // Every field is named, so that a new one cannot keep the wrong time unnoticed.
        let Node {
            fleet,
            now,
            account,
            proposal_saved,
            is_save_due,
            worked,
            ended_before_boot,
            unpublished,
            held_off_until,
            starts_over,
            standby_replica,
            // These are as good as new.
            keys: _,
            salt: _,
            in_step: _,
            carrier: _,
            discards: _,
            awaits_beacon: _,
            resting_in: _,
            playing: _,
            numbering: _,
            rests_noted_in: _,
            // It has the time of each run, and keeps those of a wrong clock.
            endorsed: _,
            // No clock moves these.
            id: _,
            asks: _,
            unproven: _,
            last_header: _,
            command: _,
            last_commits: _,
            may_have_lost_commit: _,
            after_write: _,
            events: _,
        } = self;
        account.go_back(time);
        (*held_off_until, *starts_over, *standby_replica) = (None, false, None);
        let first = fleet.timing().first_open_run(time);
        unpublished.retain(|it| it.run < first);
        ended_before_boot.take_if(|&mut run| run >= first);
        (*now, *proposal_saved, *is_save_due, *worked) = (None, None, false, None);
        Ok(())
    }

    /// Each time that the station has [gone back](Self::go_back) to, on whichever store.
    pub fn returns(&self) -> &[Time] {
        &self.account.saver.lineage.went_back
    }

    /// The store may hold aborts from this run on that a wrong clock has left. They must not be told, and
    /// the driver erases them with each [write](Self::poll_write), ahead of that write's own outcomes.
    pub fn taken_back_from(&self) -> Option<Run> {
        self.account.saver.taken_back_from()
    }

    pub(super) fn load_carrier(&mut self, mut recent: Recent) {
        if let Some(carrier) = &mut self.carrier {
            carrier.hold_snapshot(self.account.snapshot.clone());
            carrier.hold_numbering(&self.numbering);
            carrier.hold_asks(&self.asks);
            recent.first.inspect(|&it| carrier.seek_from(it));
            recent.decisions.sort_by_key(|it| it.0);
            for (run, decision) in recent.decisions {
                carrier.hold_decision(run, decision);
            }
        }
    }
}
