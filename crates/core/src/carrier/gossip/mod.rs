//! The carrier of a fleet with no fence: gather by gossip, endorse one proposal, and vote for it.

mod ballots;
mod catch_up;
mod election;
mod frames;
mod neighbours;
mod round;
mod spreading;
mod table;
mod urgency;

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};

use self::round::Round;
use crate::carrier::gossip::catch_up::{CatchUp, Topic};
use crate::carrier::{Carrier, Command, Progress};
use crate::snapshot::decision::PackedDecision;
use crate::snapshot::orders::Brought;
use crate::snapshot::{Bundle, Entry, Proposal, Snapshot, WhyNot};
use crate::{Decision, Fleet, Keys, Received, Run, RunReport, Slot, Stall, StationId};

#[derive(Clone)]
pub(crate) struct Gossiper {
    fleet: Arc<Fleet>,
    id: StationId,
    snapshot: Arc<Snapshot>,
    catch_up: CatchUp,
    command: Option<Command>,
    round: Option<Round>,
    last_report: Option<RunReport>,
}

impl Gossiper {
    pub fn new(fleet: Arc<Fleet>, id: StationId) -> Self {
        Gossiper {
            snapshot: Arc::default(),
            catch_up: CatchUp::new(&fleet),
            command: None,
            round: None,
            last_report: None,
            fleet,
            id,
        }
    }
}

impl Carrier for Gossiper {
    fn start_run(&mut self, keys: &Keys, under_way_at_boot: bool) {
        self.catch_up.start_run(keys.run());
        self.round = Round::new(self.fleet.clone(), self.id, keys, under_way_at_boot);
    }

    fn end_run(&mut self) {
        self.last_report = self.round.take().map(|round| {
            let why_not = round.why_not(&self.snapshot).map(WhyNot::into_stall);
            let (stall, wait) = why_not.unwrap_or((Stall::TooFewVotes, None));
            RunReport {
                stall: (!round.is_decided()).then_some(stall),
                rovers_heard: Some(round.progress().entries),
                rovers_needed: round.rovers_needed(&self.snapshot),
                wait,
                ..RunReport::new(round.run)
            }
        });
    }

    fn last_report(&self) -> Option<&RunReport> {
        self.last_report.as_ref()
    }

    fn hold_snapshot(&mut self, snapshot: Arc<Snapshot>) {
        self.snapshot = snapshot;
    }

    fn hold_decision(&mut self, run: Run, decision: Option<PackedDecision>) {
        self.catch_up.keep(run, decision);
    }

    fn take_recalls(&mut self) -> Vec<Run> {
        Vec::from_iter(core::mem::take(&mut self.catch_up.recalls))
    }

    fn seek_from(&mut self, run: Run) {
        self.catch_up.first_run = Some(self.catch_up.first_run.map_or(run, |it| it.min(run)));
    }

    fn hold_numbering(&mut self, numbering: &crate::Numbering) {
        self.catch_up.numbering = numbering.clone();
    }

    fn take_learned(&mut self) -> Vec<(Run, Decision)> {
        self.catch_up.take_learned()
    }

    fn advance(&mut self, slot: Slot) {
        if let Some(round) = &mut self.round {
            round.command = self
                .command
                .and_then(|it| it.due_after(&self.fleet, round.run));
            round.advance(slot, &self.snapshot, &mut self.catch_up);
        }
    }

    /// What it passes on of others' entries binds it to nothing.
    fn is_untouched(&self) -> bool {
        self.takes_own_entry()
    }

    fn takes_own_entry(&self) -> bool {
        self.round.as_ref().is_some_and(Round::takes_own_entry)
    }

    fn base(&self) -> super::Base {
        self.round
            .as_ref()
            .map_or(super::Base::Awaited, Round::base)
    }

    fn hold_command(&mut self, command: Option<Command>) {
        self.command = command;
    }

    fn enter(&mut self, mut entry: Entry, bundle: Option<Bundle>) {
        if let Some(round) = &mut self.round {
            let held = self.command.filter(|it| it.has_keys);
            entry.holds_command =
                held.is_some_and(|it| it.due_after(&self.fleet, round.run).is_some());
            round.enter(entry);
        }
        if let Some(bundle) = bundle {
            self.catch_up.hold(Topic::Orders(self.id), &bundle);
        }
    }

    fn proposal(&self) -> Option<&Arc<Proposal>> {
        self.round.as_ref()?.proposal()
    }

    fn letters(&self, _: Option<Run>) -> Vec<Brought> {
        (self.round.as_ref()).map_or_else(Vec::new, |it| it.urgent_letters(&self.catch_up))
    }

    fn cast_vote(&mut self) {
        if let Some(round) = &mut self.round {
            round.cast_vote();
        }
    }

    fn is_decided(&self) -> bool {
        self.round.as_ref().is_some_and(Round::is_decided)
    }

    fn has_foreign_own_entry(&self) -> bool {
        (self.round.as_ref()).is_some_and(Round::has_foreign_own_entry)
    }

    fn hear(&mut self, slot: Slot, frame: &dyn Received) -> Result<(), crate::Discard> {
        let round = self.round.as_mut().ok_or(crate::Discard::OutOfBlock)?;
        round.hear(slot, frame, &mut self.catch_up)
    }

    fn frame(&self, slot: Slot, salt: u64, frame: &mut [u8]) {
        if let Some(round) = &self.round {
            round.frame(slot, salt, &self.catch_up, frame);
        }
    }

    fn opens(&self, slot: Slot) -> bool {
        self.round.as_ref().is_some_and(|round| round.opens(slot))
    }

    fn spares(&self, slot: Slot) -> bool {
        self.round.as_ref().is_none_or(|round| round.spares(slot))
    }

    fn progress(&self) -> Progress {
        self.round.as_ref().map(Round::progress).unwrap_or_default()
    }

    fn fingerprint(&self, mut state: &mut dyn Hasher) {
        (&self.round, &self.catch_up).hash(&mut state);
    }
}
