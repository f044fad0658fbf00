//! One run at a station: what passes between its carrier and its account, and when.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::{Event, Node, Worked};
use crate::account::Decided;
use crate::carrier::Base;
use crate::snapshot::decision::PackedDecision;
use crate::snapshot::{Page, Proposal};
use crate::storage::saver::MAX_UNSAVED_OUTCOMES;
use crate::storage::store::encode;
use crate::{Decision, Record, Run, Slot, Time};

impl Node {
    pub(super) fn start_run(&mut self, run: Run, slot: Slot, before: Option<Time>) {
        self.sit_out_if_unsure(run, slot, before);
        self.close();
        // A run that was under way before this reading may be the one that has committed the epoch.
        let is_late = slot > 0 && before.is_none() || slot >= self.fleet.timing().cutoff_slot;
        self.note_rests(run + Run::from(is_late));
        if let Some(before) = before.filter(|_| self.fleet.is_rover(self.id)) {
            let missed =
                before.next_run()..run + Run::from(slot >= self.fleet.timing().cutoff_slot);
            let recent = run.saturating_sub(MAX_UNSAVED_OUTCOMES as Run / 2);
            for run in missed.start.max(recent).max(self.fleet.link().start.run)..run {
                self.account.skip(run);
            }
            // One run is enough for a copy, or for the machine that this is an image of, to be counted.
            if missed.clone().any(|it| self.fleet.plays(it)) {
                self.account.wake(Time::At { run, slot });
            }
        }
        // An earlier start may have entered this run, voted in it, or saved its outcome.
        let under_way_at_boot = before.is_none();
        let log = &self.account.saver.keeper.log;
        let is_blank = log.followed.is_none() && log.stints.is_empty();
        self.may_have_lost_commit &=
            under_way_at_boot && slot > 0 && (is_blank || log.followed == Some(run));
        // The slot alone cannot tell, since an upgrade may change the length of a run.
        let may_have_outcome = self.ended_before_boot == Some(run)
            || under_way_at_boot && slot >= self.fleet.timing().cutoff_slot;
        // An epoch's clock begins at the deadline of the number before its first run.
        let plays = !may_have_outcome && run >= self.fleet.link().start.run;
        if plays && !self.fleet.plays(run) {
            self.resting_in = Some(run);
        } else if let Some(carrier) = self.carrier.as_mut().filter(|_| plays) {
            // New hardware seeks all that its id has missed, which only its row can tell.
            let last_counted = log.gaps.last().and_then(|it| it.row.run);
            last_counted.inspect(|&it| carrier.seek_from(it + 1));
            carrier.start_run(&self.keys, under_way_at_boot);
            self.playing = Some(run);
            // This reading closes the run too, so no driver could rehearse it away from the node.
            self.worked = (slot >= self.fleet.timing().cutoff_slot).then(Worked::default);
        }
    }

    pub(super) fn play(&mut self, slot: Slot) {
        if slot >= self.fleet.timing().cutoff_slot {
            return self.close();
        }
        self.awaits_beacon &= slot < self.fleet.timing().slots_to_change_over().end;
        // An entry that has waited for the invitations must be in before the contest begins.
        if (self.active()).is_some_and(|it| it.takes_own_entry() && it.base() != Base::Awaited) {
            self.take_part();
        }
        if let Some((carrier, _)) = self.carrier.as_mut().zip(self.playing) {
            carrier.advance(slot);
            self.take_part();
        } else if !self.awaits_beacon {
            self.rest();
        }
    }

    /// Steps through a number that has turned out to be a rest's.
    fn rest(&mut self) {
        if let Some(run) = (self.resting_in.take()).filter(|_| self.fleet.is_rover(self.id)) {
            self.account.skip(run);
        }
    }

    /// Enters the station, and saves the run's proposal, as each falls due.
    pub(super) fn take_part(&mut self) {
        let Some((carrier, run)) = self.carrier.as_mut().zip(self.playing) else {
            return;
        };
        let (calendar, account) = (&self.fleet.link().start, &mut self.account);
        if !self.endorsed.has_any_ahead_of(run, calendar) {
            account
                .voter
                .join_era(self.fleet.link(), &mut account.saver);
        } else if self.proposal_saved != Some(run) {
            account.leave_quorums();
        }
        let (as_voter, as_rover) = (carrier.takes_voters_entry(), carrier.takes_own_entry());
        // With no fence the beacon takes from the time of the save, so only the entry itself waits for it.
        let may_save = !self.awaits_beacon || self.fleet.fence().is_none();
        let is_due = (as_voter || as_rover) && may_save;
        if is_due && self.endorsed.try_open(run, calendar, &mut account.saver) {
            if as_voter && !account.saver.holds_up(Record::Endorsed) {
                carrier.enter_as_voter(account.voter.fixed_disk(self.fleet.link(), run));
            }
            if as_rover
                && let Some((entry, bundle)) = account.enter(run, || carrier.base())
                && !self.awaits_beacon
            {
                carrier.enter(entry, bundle);
            }
        }
        self.save_proposal();
    }

    /// Freezes the run, settles its proposal, and saves a rover's outcome.
    pub(super) fn close(&mut self) {
        self.rest();
        // A commit is told only once it is saved, and this disk would not save it by the deadline.
        let is_disk_late = self.playing.is_some_and(|run| self.is_disk_late(run));
        if self.fleet.index_of(self.id).is_some() {
            self.save_proposal();
        }
        self.last_header = self.proposal_header().or(self.last_header);
        let is_cut_short = self.worked.take_if(|it| it.is_cut_short).is_some();
        let is_idle = self.active().is_some_and(|it| it.is_idle());
        let is_kept = !self.lacks_named_command() && !is_cut_short && !is_idle;
        let settled = self.playing.filter(|_| is_kept).and_then(|_| self.settle());
        let Some((carrier, run)) = self.carrier.as_mut().zip(self.playing.take()) else {
            return;
        };
        let (proposal, is_decided) = (
            carrier.proposal().filter(|_| is_kept).cloned(),
            carrier.is_decided(),
        );
        let heard_copy = carrier.has_foreign_own_entry();
        let heard = carrier.letters(self.account.committed);
        let has_held =
            proposal.is_some() || (is_kept || is_idle) && carrier.sealed_header().is_some();
        let endorsed = (!has_held && carrier.may_have_endorsed()).then_some(run);
        self.endorsed.close(endorsed, &mut self.account.saver);
        if has_held {
            (self.endorsed).hold_proposal(run, &self.fleet.link().start, &mut self.account.saver);
        }
        carrier.end_run();
        if !crate::basics::IS_SMALL {
            (self.events).extend(carrier.take_window().map(|it| Event::Window(it.into())));
        }
        self.account.saver.recall(carrier.take_recalls());
        let header = proposal
            .as_ref()
            .and_then(|it| it.snapshot.header().copied());
        if let Some(header) = header.filter(|_| is_decided).or(carrier.decided_header()) {
            self.last_commits = [Some(header), self.last_commits[0]];
        }
        // They are answered in the next run, and the rover may be switched off until then.
        if carrier.asks() != self.asks {
            self.asks = carrier.asks().to_vec();
            (self.account.saver).save_record(encode(Record::Asks, &self.asks));
        }
        let memos = settled.as_ref().map(|it| it.memos).unwrap_or_default();
        let (snapshot, decision, earlier) = match settled.map(|it| it.settlement) {
            Some(it) => (Some(Arc::new(it.snapshot)), it.decision, it.earlier),
            None => Default::default(),
        };
        if let Some(snapshot) = &snapshot {
            carrier.hold_snapshot(snapshot.clone());
            self.account.take_snapshot(snapshot.clone());
        }
        let (mut decided, lapsed) = (None, carrier.last_report().and_then(|it| it.lapsed));
        match proposal.as_deref().filter(|_| is_decided) {
            Some(proposal) => {
                decision
                    .iter()
                    .for_each(|it| carrier.hold_decision(run, PackedDecision::of(it)));
                self.prove(proposal, earlier);
                if is_disk_late {
                    decision.into_iter().for_each(|it| self.learn(run, it));
                } else {
                    decided = Some(Decided {
                        proposal,
                        decision,
                        memos,
                        lapsed,
                    });
                }
            }
            None => {
                (proposal.iter()).for_each(|it| self.hold_unproven(it, decision.as_ref(), &earlier))
            }
        }
        self.save_link_estimates();
        if !self.fleet.is_rover(self.id) || self.may_have_lost_commit && decided.is_none() {
            return;
        }
        let has_failed = decided.as_ref().is_some_and(|it| it.decision.is_none());
        let has_failed = has_failed && header.is_some_and(|it| !it.is_void()) || is_cut_short;
        (self.events).extend(has_failed.then_some(Event::AlgorithmFailed(run)));
        let report = self.carrier.as_ref().and_then(|it| it.last_report());
        if !report.is_some_and(|it| it.run == run && it.was_alone()) {
            self.account.in_touch = Some(run);
        }
        self.account.close(run, decided, heard, heard_copy);
    }

    /// Whether the last run is `run`, was decided, and is on its way to the disk as an abort.
    pub fn aborts_decided(&self, run: Run) -> bool {
        let report = self.carrier.as_ref().and_then(|it| it.last_report());
        report.is_some_and(|it| it.run == run && it.stall.is_none())
            && (self.account.saver.unsaved()).any(|it| it.run == run && it.decision.is_none())
    }

    pub(super) fn hold_unproven(
        &mut self,
        proposal: &Proposal,
        decision: Option<&Decision>,
        earlier: &[(Page, Decision)],
    ) {
        self.unproven.hold(&self.fleet, proposal, decision, earlier);
        self.save_unproven();
    }

    /// Learns the results that a `decided` proposal builds on, and passes them on. It has brought the `earlier` ones.
    fn prove(&mut self, decided: &Proposal, earlier: Vec<(Page, Decision)>) {
        if self.unproven.is_empty() && earlier.is_empty() {
            return;
        }
        let mut proven = self.unproven.prove(&self.fleet, decided);
        for (Page { run, .. }, decision) in earlier {
            let is_known = self.carrier.as_ref().is_some_and(|it| it.has_decision(run));
            if !is_known && proven.iter().all(|it| it.0 != run) {
                proven.push((run, decision));
            }
        }
        for (run, decision) in &proven {
            (self.carrier.iter_mut())
                .for_each(|it| it.hold_decision(*run, PackedDecision::of(decision)));
        }
        if self.fleet.is_rover(self.id) {
            (proven.iter()).for_each(|(run, it)| self.account.learn_orders(*run, it));
            self.account.saver.save_proven(proven);
        }
        self.save_unproven();
    }

    /// A relay keeps no result on its disk.
    fn save_unproven(&mut self) {
        if self.fleet.is_rover(self.id) {
            (self.unproven.records().into_iter()).for_each(|it| self.account.saver.save_record(it));
        }
    }

    pub(super) fn learn(&mut self, run: Run, decision: Decision) {
        self.unproven.forget(run);
        if self.fleet.is_rover(self.id) {
            self.account.learn_orders(run, &decision);
            self.account.saver.save_learned(run, decision);
        }
    }
}
