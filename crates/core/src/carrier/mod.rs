//! How a run travels: over the [fence](crate::fence::transport), or by [gossip] among rovers alone.

pub(crate) mod gossip;
pub(crate) mod report;

use alloc::borrow::Cow;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::hash::Hasher;
use core::ops::Range;

use crate::chain::{Candidate, Disk, Header, Named};
use crate::fence::{Index, LinkEstimates};
use crate::reports::{Heard, Offer};
use crate::snapshot::decision::PackedDecision;
use crate::snapshot::orders::Brought;
use crate::snapshot::{Bundle, Entry, Proposal, Snapshot};
use crate::{Decision, Keys, Numbering, Plan, Received, Run, RunReport, Slot, StationId};

/// The change that a station holds, and would have a proposal name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Command {
    pub serial: crate::Serial,
    pub not_before: Run,
    /// See [`Successor::last_run`](crate::change::Successor::last_run).
    pub last_run: Option<Run>,
    /// See [`Successor::deferred_through`](crate::change::Successor::deferred_through).
    pub deferred_through: Option<Run>,
    /// Whether the station has saved its keys, and so can vote for it.
    pub has_keys: bool,
    /// Whether the station does not count among those who may be the first to name it.
    pub abstains: bool,
    /// See [`Named::ends_fence`].
    pub ends_fence: bool,
    /// Whether the station brings it to a fence that lacks it.
    pub is_handed_in: bool,
}

impl Command {
    /// As it stands in `run`, if `fleet` could play it next after that.
    pub fn due_after(&self, fleet: &crate::Fleet, run: Run) -> Option<Candidate> {
        let is_in_time = self.last_run.is_none_or(|last| run <= last);
        let may_be_deferred = Some(run) <= self.deferred_through;
        let named = Named {
            serial: self.serial,
            since: run,
            ends_fence: self.ends_fence,
            is_deferred: false,
        };
        let is_due = self.not_before <= run + fleet.rest();
        (is_due && (is_in_time || may_be_deferred)).then_some(Candidate {
            named,
            is_in_time,
            may_be_deferred,
        })
    }
}

/// What a rover has heard of the snapshot that the run under way builds on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Base {
    /// Word of it may still come in time for the rover's entry.
    Awaited,
    /// It is likely to be of this run, or else the rover's own.
    Likely(Option<Run>),
}

/// How a run stands at one station.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Progress {
    pub entries: usize,
    pub votes: usize,
    pub voted: bool,
    pub invited: bool,
}

/// Gathers a run's entries, makes one proposal of them known, and counts its votes. It lasts from run
/// to run, and has no disk. Right answers rest on two duties: no two stations get different
/// [proposals](Self::proposal) in a run, and a proposal is [decided](Self::is_decided) only by a quorum of
/// [votes](Self::cast_vote).
pub(crate) trait Carrier: dyn_clone::DynClone + Send + Sync {
    /// Begins the run that `keys` are at. If it was `under_way_at_boot`, an earlier start may have
    /// entered it, or helped to choose its proposal.
    fn start_run(&mut self, keys: &Keys, under_way_at_boot: bool);

    /// Ends the run, at its cutoff slot or later. Nothing is asked of it until the next begins.
    fn end_run(&mut self);

    /// Gives it the newest snapshot that the station holds: at boot, and after each run with a proposal.
    fn hold_snapshot(&mut self, snapshot: Arc<Snapshot>);

    /// Gives it the decision of a recent run, to pass on, or None if that is too long. It asks for those
    /// that it is not given.
    fn hold_decision(&mut self, run: Run, decision: Option<PackedDecision>);

    /// The runs whose decisions it wants to be given again, since a neighbour has asked for them.
    fn take_recalls(&mut self) -> Vec<Run> {
        Vec::new()
    }

    /// Has it seek the results from `run` on, unless it already seeks earlier ones.
    fn seek_from(&mut self, _run: Run) {}

    /// Tells it which numbers were no runs: before its first run, and when that changes.
    fn hold_numbering(&mut self, numbering: &Numbering);

    /// The decisions that others have asked for, and that it is to offer in the next run.
    fn asks(&self) -> &[Range<Run>] {
        &[]
    }

    /// Gives it those, before its first run.
    fn hold_asks(&mut self, _asks: &[Range<Run>]) {}

    /// The decisions of earlier runs that have arrived since the last call.
    fn take_learned(&mut self) -> Vec<(Run, Decision)>;

    /// See [`Node::offer_report`](crate::Node::offer_report).
    fn offer_report(&mut self, _offer: Offer) {}

    /// What the window of the run that has ended brought.
    /// The last that it was offered.
    fn take_offer(&mut self) -> Option<crate::reports::Offer> {
        None
    }

    fn take_window(&mut self) -> Option<Heard> {
        None
    }

    /// A block begins at `slot`, before the cutoff slot.
    fn advance(&mut self, slot: Slot);

    /// Whether the run's proposal has no rover's entry, and changes neither the epoch nor the voters. No rover
    /// tells such a run, so a fence that has lost its disks need not find it again.
    fn is_idle(&self) -> bool {
        false
    }

    /// Whether the station may enter the run under way, and has given no word in it that binds it.
    fn is_untouched(&self) -> bool {
        false
    }

    /// Whether a rover has yet to enter, and still may.
    fn takes_own_entry(&self) -> bool;

    /// It only guides a claim that has too many starts to name, so no answer rests on it.
    fn base(&self) -> Base;

    fn enter(&mut self, entry: Entry, bundle: Option<Bundle>);

    /// The run's one proposal, once the station holds it. A rover then saves it.
    fn proposal(&self) -> Option<&Arc<Proposal>>;

    /// The orders that the run has brought to a rover, of those that were offered `after` a run. Oldest first.
    fn letters(&self, after: Option<Run>) -> Vec<Brought>;

    /// Whether a fixed station has yet to enter as a voter, and still may.
    fn takes_voters_entry(&self) -> bool {
        false
    }

    /// Enters it with the newest snapshot of its replica. It does so under one list of acceptors.
    fn enter_as_voter(&mut self, _disk: Disk) {}

    /// That of the run's one proposal, once a fixed station holds it whole. The station then saves its
    /// [replica](Self::replica).
    fn sealed_header(&self) -> Option<Header> {
        None
    }

    /// A fixed station's newest snapshot and its state, sealed. It has any proposal of the run under way.
    fn replica(&self) -> Option<Vec<u8>> {
        None
    }

    /// Gives it that of an earlier start or epoch, or of a standby carrier. Returns the snapshot's header,
    /// unless it cannot read the bytes or its own is as new.
    fn hold_replica(&mut self, _bytes: &[u8]) -> Option<Header> {
        None
    }

    /// Whether another station may hold a proposal that rests on this station's word.
    fn may_have_endorsed(&self) -> bool {
        self.progress().voted
    }

    /// The proposal is on the voter's disk.
    fn cast_vote(&mut self);

    /// Whether a quorum has voted for [`proposal`](Self::proposal).
    fn is_decided(&self) -> bool;

    /// The header of the run that has ended, if a blind relay saw that decided.
    fn decided_header(&self) -> Option<Header> {
        None
    }

    /// Whether an entry under this station's id has come from someone else.
    fn has_foreign_own_entry(&self) -> bool;

    fn hear(&mut self, slot: Slot, frame: &dyn Received) -> Result<(), crate::Discard>;

    /// Writes what the station says in `slot`. `salt` is its start's.
    fn frame(&self, slot: Slot, salt: u64, frame: &mut [u8]);

    /// Whether [`hear`](Self::hear) would look at a frame in `slot`.
    fn opens(&self, slot: Slot) -> bool;

    /// Whether the run can do without this station's frame in `slot`.
    fn spares(&self, slot: Slot) -> bool;

    fn progress(&self) -> Progress;

    /// On a fence, what the radio does in the block that has begun, or in a later one that a fixed
    /// station [pledges](crate::Timing::pledge) in it. A fixed station always has a plan.
    fn plan(&self, _block: u64) -> Option<Cow<'_, Plan>> {
        None
    }

    /// See [`Node::prepare`](crate::Node::prepare).
    fn prepare(&mut self) {}

    /// See [`Node::reservations`](crate::Node::reservations).
    fn reservations(&self) -> Vec<(Index, u64, usize)> {
        Vec::new()
    }

    /// What a fixed station had measured by the end of the last run.
    fn link_estimates(&self) -> Option<&LinkEstimates> {
        None
    }

    /// Gives a fixed station, before its first run, what it has measured earlier.
    fn hold_link_estimates(&mut self, _link_estimates: LinkEstimates) {}

    /// See [`Node::take_fix`](crate::Node::take_fix).
    fn take_fix(&mut self, _fix: crate::Place, _error_m: f64) {}

    /// See [`Node::set_battery`](crate::Node::set_battery).
    fn set_battery(&mut self, _percent: Option<u8>) {}

    /// See [`Node::announce`](crate::Node::announce).
    fn announce(&mut self, _announcements: &[(crate::Serial, &[u8])]) {}

    fn hold_command(&mut self, _command: Option<Command>) {}

    /// Whether it has been given the decision of `run`. Only a fence is asked.
    fn has_decision(&self, _run: Run) -> bool {
        false
    }

    fn take_announcements(&mut self) -> Vec<Vec<u8>> {
        Vec::new()
    }

    /// See [`Node::holders`](crate::Node::holders).
    fn holders(&self, _announcement: &[u8]) -> Vec<StationId> {
        Vec::new()
    }

    /// How far the last run got.
    fn last_report(&self) -> Option<&RunReport>;

    /// Hashes all that bears on entries, proposals and votes, for a model checker.
    fn fingerprint(&self, state: &mut dyn Hasher);
}

dyn_clone::clone_trait_object!(Carrier);
