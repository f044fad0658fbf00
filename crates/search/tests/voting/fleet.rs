//! Relays that vote by [`Epoch::draft`]. A step is a whole phase of a run, and a snapshot is only its header and
//! its ancestry. A control misleads the rules, as a station that broke one would.

use quiet_mesh_core::Role;
use quiet_mesh_core::chain::{Disk, Entrant, Entrants, Epoch, Gap, Header, Mark};

use crate::story::Breach::{self, *};
use crate::story::Broken::{self, *};
use crate::story::{Bounds, Fault, Set, each};

/// Proposals, a bit each.
type Ids = u64;

/// A proposal, and the snapshot that it leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Snapshot {
    id: Ids,
    pub run: u8,
    /// Whether it is of the forced voters.
    pub is_forced: bool,
    /// Itself, and all that it builds on.
    ancestry: Ids,
    /// Those that a forced change among them has listed as undone.
    pub undoes: Ids,
    pub header: Header,
    pub members: Set,
    /// The last that stepped the algorithms' state, and how many steps the state that it encloses lacks.
    last_step: Ids,
    unsettled: u8,
    /// Whether no relay of its quorum had its base.
    pub is_recovered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Relay {
    pub snapshot: Option<Snapshot>,
    pub mark: Option<Mark>,
    /// The one before, which it has if it dies with a write under way.
    earlier: Option<Snapshot>,
    knows_commit: bool,
    is_unsaved: bool,
    pub has_entered: bool,
    pub is_on: bool,
    pub is_forced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Rover {
    snapshot: Option<Snapshot>,
    /// The step after which it has the algorithms' state.
    state: Ids,
    pub has_unsaved_outcome: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fleet {
    pub run: u8,
    pub relays: Vec<Relay>,
    pub rovers: Vec<Rover>,
    /// No station knows these.
    pub committed: Ids,
    /// Those that a later run may pass over.
    idle: Ids,
    /// Every proposal that a backup may have.
    pub backups: Vec<Snapshot>,
    pub breach: Option<Breach>,
}

/// One list of acceptors, with the entries that have reached it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Gathered {
    pub relays: Set,
    pub rovers: Set,
    /// Whether it holds the ordinary change.
    pub has_change: bool,
}

/// Who gets a proposal: the relays that save it in time, those of them that hear of a commit, and rovers.
/// The others of `unmarked` die between its two syncs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Delivered {
    pub savers: Set,
    pub unmarked: Set,
    pub knowers: Set,
    pub rovers: Set,
}

/// Each run has two ids for the first voters' proposals, and then two for the forced voters'.
const FORCED: Ids = 0xCCCC_CCCC_CCCC_CCCC;

const FORCED_EPOCH: u32 = 2;

fn ids_before(run: u8) -> Ids {
    (1 << (4 * run)) - 1
}

fn mark_of(snapshot: Option<Snapshot>) -> Mark {
    snapshot.map_or_else(Mark::default, |it| Mark::of(&it.header))
}

impl Bounds {
    pub fn breaks(&self, rule: Broken) -> bool {
        self.broken == Some(rule)
    }

    /// The first, that of the ordinary change, or the forced one. Relays have the ids from 0, and rovers from 8.
    pub fn epoch(&self, number: u32) -> Epoch {
        let is_rover = |id: u8| {
            id >= 8 && self.rovers >> (id - 8) & 1 == 1
                || id == 15 && (self.has_absentee || self.breaks(NoWholeRoster))
        };
        let roles = Vec::from_iter((0..16).map(|id| {
            if is_rover(id) {
                Role::Rover
            } else {
                Role::Relay
            }
        }));
        let rovers = Epoch::first(0, &roles, 1);
        let mut epoch = rovers.clone().fenced(each(self.relays).map(|it| it as u16));
        let voters = [
            self.voters,
            self.next_voters.unwrap_or(self.voters),
            self.relays & !self.doomed,
        ];
        for (id, membership) in &mut epoch.fixed {
            let out = (0..=number).filter(|&it| voters[it as usize] >> *id & 1 == 0);
            membership.gap = out.fold(Gap::default(), |gap, it| gap.and(it, it + 1));
        }
        epoch.floor = if self.is_converted && !self.breaks(FirstNeedsNoRoverQuorum) {
            rovers.floor
        } else {
            epoch.electorate()
        };
        epoch.number = number;
        if number == FORCED_EPOCH {
            epoch.floor = epoch.electorate();
        } else if self.breaks(NoSpareDisk) {
            epoch.floor.quorum = self.voters.count_ones() as u16 / 2 + 1;
        }
        epoch
    }

    /// The greater is the newer.
    fn version(&self, snapshot: Option<Snapshot>) -> Option<(bool, u8)> {
        snapshot.map(|it| (it.is_forced && !self.breaks(ForcedDoesNotOutrank), it.run))
    }

    fn newest(&self, all: impl Iterator<Item = Option<Snapshot>>) -> Option<Snapshot> {
        all.max_by_key(|&it| self.version(it)).flatten()
    }
}

impl Fleet {
    /// Run 0 has committed: at all, or before a conversion at all rovers but the first.
    pub fn new(bounds: &Bounds) -> Fleet {
        let first = Snapshot {
            id: 1,
            run: 0,
            is_forced: false,
            ancestry: 1,
            undoes: 0,
            header: Header {
                run: 0,
                epoch: 0,
                season: 0,
                voters: bounds.epoch(0).floor,
                joining: None,
                command: None,
                idle_from: None,
            },
            members: bounds.rovers,
            last_step: 1,
            unsettled: 1,
            is_recovered: false,
        };
        let snapshot = (!bounds.is_converted).then_some(first);
        let relay = Relay {
            snapshot,
            earlier: snapshot,
            knows_commit: false,
            mark: (!bounds.breaks(ConvertedAreBehind)).then(|| mark_of(snapshot)),
            is_unsaved: false,
            has_entered: false,
            is_on: true,
            is_forced: false,
        };
        let rover = |nth| Rover {
            snapshot: (nth > 0 || !bounds.is_converted).then_some(first),
            state: Ids::from(nth > 0 || !bounds.is_converted),
            has_unsaved_outcome: false,
        };
        Fleet {
            run: 0,
            relays: each(bounds.relays).map(|_| relay).collect(),
            rovers: each(bounds.rovers).map(rover).collect(),
            committed: 1,
            idle: 0,
            backups: Vec::from_iter(snapshot.filter(|_| bounds.has_backups())),
            breach: None,
        }
    }

    pub fn those(&self, is_meant: impl Fn(&Relay) -> bool) -> Set {
        (self.relays.iter()).rfold(0, |set, it| set << 1 | Set::from(is_meant(it)))
    }

    pub fn has_committed(&self, snapshot: &Snapshot) -> bool {
        self.committed & snapshot.id != 0
    }

    fn note(&mut self, bounds: &Bounds, breach: Breach, is_so: bool) {
        self.breach = self
            .breach
            .or((is_so && !bounds.excused.contains(&breach)).then_some(breach));
    }

    pub fn begin_run(&mut self) {
        self.run += 1;
        self.relays.iter_mut().for_each(|it| it.is_unsaved = false);
        self.rovers
            .iter_mut()
            .for_each(|it| it.has_unsaved_outcome = false);
    }

    /// The `nth` proposal of the run, if these entries are enough for one.
    pub fn draft(&self, bounds: &Bounds, gathered: Gathered, nth: usize) -> Option<Snapshot> {
        // The forced configuration has other keys.
        let is_forced = gathered.relays & self.those(|it| it.is_forced) != 0;
        if self.those(|it| it.is_forced == is_forced) & gathered.relays != gathered.relays
            || bounds.breaks(RoversVote) && gathered.rovers == 0
            || bounds.breaks(LongProposalIsRefused) && gathered.rovers == bounds.rovers
        {
            return None;
        }
        let id = 1 << (4 * usize::from(self.run) + 2 * usize::from(is_forced) + nth);
        let epoch = bounds.epoch(if is_forced {
            FORCED_EPOCH
        } else {
            gathered.has_change.into()
        });
        let named = each(gathered.relays).map(|it| self.relays[it].snapshot);
        let relays = match bounds.breaks(BuildsOnOlderSnapshot) {
            true => named.min_by_key(|&it| bounds.version(it)).flatten(),
            false => bounds.newest(named),
        };
        let (mut header, takes_from_rovers) = self.ask(bounds, &epoch, gathered, relays);
        let mut base = relays;
        if takes_from_rovers || header.is_none() && bounds.breaks(RoversAlwaysHandIn) {
            let handed = each(gathered.rovers).map(|it| self.rovers[it].snapshot);
            let handed = handed.filter(|it| it.is_none_or(|it| is_forced || !it.is_forced));
            base = bounds.newest(handed.chain([relays]));
            header = self.ask(bounds, &epoch, gathered, base).0;
        }
        self.lay(bounds, gathered, (base, header?), id)
    }

    /// What the rules say of a proposal on `base`, and whether a rover may hand in a newer one.
    fn ask(
        &self,
        bounds: &Bounds,
        epoch: &Epoch,
        gathered: Gathered,
        base: Option<Snapshot>,
    ) -> (Option<Header>, bool) {
        let misread = |mut it: Header| {
            if bounds.breaks(ForcedDoesNotOutrank) {
                it.epoch = it.epoch.max(epoch.floor.epoch);
            }
            if bounds.breaks(NoJointStep) || bounds.breaks(FirstNeedsNoRoverQuorum) {
                it.voters = epoch.electorate();
            }
            it
        };
        let version = |it: Option<Snapshot>| it.map(|it| epoch.version(&misread(it.header)));
        let disk = |id: usize| {
            let it = &self.relays[id];
            (it.mark).map_or(Disk::Unmarked, |mark| {
                mark.disk(epoch, version(it.snapshot))
            })
        };
        let in_doubt = each(gathered.relays).filter(|&it| disk(it) != Disk::Sound);
        let has_witness = (in_doubt.count() as u32) < bounds.quorum();
        let is_trusted = |disk| match bounds.broken {
            Some(BehindCounts) => disk != Disk::Unmarked,
            Some(UnmarkedCounts) => disk == Disk::Unmarked,
            Some(AllHereAlwaysCounts) => gathered.relays == bounds.relays,
            Some(AnyRelayIsAWitness) => gathered.relays == bounds.relays && has_witness,
            Some(RoversAloneAreTheRoster) => gathered.rovers == bounds.rovers && !has_witness,
            _ => false,
        };
        let relay = |id: usize| {
            let it = &self.relays[id];
            Entrant {
                id: id as u16,
                snapshot: version(if bounds.breaks(BuildsOnOlderSnapshot) {
                    base
                } else {
                    it.snapshot
                }),
                has_committed: it.knows_commit || bounds.breaks(VoteMovesUncommitted),
                disk: Some(disk(id))
                    .filter(|&it| !is_trusted(it))
                    .unwrap_or(Disk::Sound),
            }
        };
        // A rover of the forced epoch opens no frame of another.
        let held = |id: usize| (id, self.rovers[id].snapshot);
        let rovers = each(gathered.rovers)
            .map(held)
            .filter(|it| it.1.is_none_or(|it| it.header.epoch <= epoch.number));
        let rover = |(id, snapshot): (usize, Option<Snapshot>)| Entrant {
            id: 8 + id as u16,
            snapshot: version(snapshot),
            has_committed: snapshot.is_some_and(|it| self.has_committed(&it)),
            disk: Disk::Sound,
        };
        let (fixed, rovers) = (
            Vec::from_iter(each(gathered.relays).map(relay)),
            Vec::from_iter(rovers.map(rover)),
        );
        let (entrants, base) = (
            Entrants {
                fixed: &fixed,
                rovers: &rovers,
            },
            base.map(|it| misread(it.header)),
        );
        let (run, base) = (self.run.into(), base.as_ref());
        (
            epoch.draft(run, base, entrants),
            epoch.takes_from_rovers(run, base, entrants),
        )
    }

    fn lay(
        &self,
        bounds: &Bounds,
        gathered: Gathered,
        (base, header): (Option<Snapshot>, Header),
        id: Ids,
    ) -> Option<Snapshot> {
        let is_forced = id & FORCED != 0;
        let is_forcing = is_forced && base.is_none_or(|it| !it.is_forced);
        let holders = gathered.relays & self.those(|it| it.snapshot == base);

        // Relays cannot work out a state. Without one the proposal repeats its base, for the rovers to do so.
        let step = base.map_or(0, |it| it.last_step);
        let lacked = base.map_or(0, |it| it.unsettled);
        let has_state = lacked == 0
            || each(gathered.rovers)
                .any(|it| self.rovers[it].state == step || bounds.breaks(TakesAnyState));
        // The first relay is the root. A snapshot that it lacks takes the place of the rows.
        let is_carried = each(gathered.relays)
            .next()
            .is_some_and(|root| holders >> root & 1 == 0);
        let members = gathered.rovers * Set::from(has_state && !is_carried);
        let steps = members != 0 || bounds.breaks(EmptyRunSteps);

        // Nobody who is left can say which runs have committed since the base.
        let since_base =
            ids_before(self.run) & !ids_before(base.map_or(0, |it| it.run + 1)) & !FORCED;
        let lists = is_forcing && !bounds.breaks(ListsOnlyKnownRuns);
        let proposal = Snapshot {
            id,
            run: self.run,
            is_forced,
            ancestry: id | base.map_or(0, |it| it.ancestry),
            undoes: base.map_or(0, |it| it.undoes) | if lists { since_base } else { 0 },
            header,
            members,
            last_step: if steps { id } else { step },
            unsettled: if has_state { 0 } else { lacked } + u8::from(steps),
            is_recovered: holders == 0,
        };
        (!is_carried || !bounds.breaks(SnapshotIsNotCarried)).then_some(proposal)
    }

    /// Notes the entries, and judges the state that the `proposal` was given.
    pub fn enter(&mut self, bounds: &Bounds, gathered: Gathered, proposal: &Snapshot) {
        each(gathered.relays)
            .for_each(|it| self.relays[it].has_entered = !bounds.breaks(EntersTwice));
        let is_base = |it: &Snapshot| it.ancestry == proposal.ancestry & !proposal.id;
        let held = (self.relays.iter().map(|it| it.snapshot))
            .chain(self.rovers.iter().map(|it| it.snapshot));
        let base = held.flatten().find(is_base).filter(|it| it.unsettled > 0);
        let lacks = |base: Snapshot| {
            each(gathered.rovers).all(|it| self.rovers[it].state != base.last_step)
        };
        self.note(
            bounds,
            WrongState,
            proposal.members != 0 && base.is_some_and(lacks),
        );
    }

    /// Relays save the `proposal` and vote, and rovers take their outcomes from it. Those that `entered` its run did so under its list.
    pub fn deliver(&mut self, bounds: &Bounds, proposal: Snapshot, entered: Set, to: Delivered) {
        let takes = |it: &Relay| {
            it.is_on
                && it.is_forced == proposal.is_forced
                && it
                    .snapshot
                    .is_none_or(|it| it.run < proposal.run || it.is_forced != proposal.is_forced)
        };
        let savers = to.savers & self.those(takes);
        let epoch = bounds.epoch(proposal.header.epoch);
        let commits = (proposal.header).is_quorum(&epoch, each(savers).map(|it| it as u16));
        let may_go_back = bounds.breaks(VotesUnsaved) || bounds.breaks(OneFile);
        for nth in each(savers | to.unmarked & self.those(takes)) {
            let (it, has_voted) = (&mut self.relays[nth], savers >> nth & 1 == 1);
            let is_own = proposal.header.idle_from.is_none() || !bounds.breaks(MarksLackAncestors);
            let mut mark = Mark::of(&proposal.header);
            mark.idle_from = it.mark.filter(|_| !is_own).unwrap_or(mark).idle_from;
            if has_voted && !bounds.breaks(VotesUnmarked)
                || !has_voted && bounds.breaks(MarksUnsaved)
            {
                it.mark = Some(mark);
            }
            if has_voted || !bounds.breaks(MarksUnsaved) {
                it.earlier = it.snapshot.replace(proposal).filter(|_| may_go_back);
                it.knows_commit = commits && to.knowers >> nth & 1 == 1;
                it.is_unsaved = bounds.breaks(VotesUnsaved);
            }
        }
        self.backups
            .extend((savers != 0 && bounds.has_backups()).then_some(proposal));
        if proposal.header.idle_from.is_some() && bounds.loses_snapshots() {
            self.idle |= proposal.id;
        }
        let has_failed = bounds
            .failing_run
            .is_some_and(|run| proposal.last_step >> (4 * run) & 0xF != 0);
        let can_settle = match proposal.unsettled {
            0 => true,
            1 if has_failed => !bounds.breaks(FailureLeavesNoState),
            1 => proposal.last_step == proposal.id || !bounds.breaks(NoRepeat),
            _ => false,
        };
        for nth in each(to.rovers) {
            let it = &mut self.rovers[nth];
            it.snapshot = bounds.newest([it.snapshot, Some(proposal)].into_iter());
            it.state = if can_settle {
                proposal.last_step
            } else {
                it.state
            };
            it.has_unsaved_outcome = commits && bounds.breaks(TellsUnsaved);
        }
        if commits {
            let told_counted = if bounds.breaks(TrustsItsEntry) {
                entered
            } else {
                proposal.members
            };
            self.note(
                bounds,
                WrongOutcome,
                (told_counted ^ proposal.members) & to.rovers != 0,
            );
            self.commit(bounds, &proposal);
        }
    }

    fn commit(&mut self, bounds: &Bounds, proposal: &Snapshot) {
        let earlier = self.committed & ids_before(proposal.run);
        let lost = earlier & !proposal.ancestry & !proposal.undoes & !self.idle;
        self.note(bounds, TwoResults, self.committed != earlier);
        self.note(
            bounds,
            ForcedRunUndone,
            proposal.is_forced && lost & FORCED != 0,
        );
        self.note(bounds, RunUndone, lost != 0);
        self.committed |= proposal.id;
    }

    /// Each fault ends in a new start. One that puts files back takes them from this `backup`.
    pub fn strike(
        &mut self,
        bounds: &Bounds,
        (fault, backup): (Fault, usize),
        nth: usize,
        is_in_run: bool,
    ) {
        if fault == Fault::RoversDisk {
            (self.rovers[nth].snapshot, self.rovers[nth].state) = (None, 0);
            return;
        }
        let (it, backup) = (&mut self.relays[nth], self.backups.get(backup).copied());
        if it.is_unsaved || fault == Fault::OldStore && bounds.breaks(OneFile) {
            (it.snapshot, it.knows_commit, it.is_unsaved) = (it.earlier, false, false);
            it.mark = Some(mark_of(it.snapshot));
        }
        (it.snapshot, it.mark) = match fault {
            Fault::LostDisk => (None, it.mark),
            Fault::OldFiles => (backup, it.mark),
            Fault::Restored => (backup, None),
            Fault::OldDisk => (backup, Some(mark_of(backup))),
            Fault::Restart | Fault::OldStore | Fault::RoversDisk => (it.snapshot, it.mark),
        };
        it.knows_commit &= matches!(fault, Fault::Restart | Fault::OldStore);
        it.has_entered = is_in_run && !bounds.breaks(EntersInRunOfStart);
    }

    /// Whether the promises' assumption holds, that some station has every commit that matters. An absentee may be that.
    pub fn has_a_holder(&self, bounds: &Bounds) -> bool {
        let held = (self.relays.iter().map(|it| it.snapshot))
            .chain(self.rovers.iter().map(|it| it.snapshot));
        let needed = self.committed & !self.idle;
        bounds.has_absentee || held.flatten().any(|it| needed & !it.ancestry == 0)
    }

    /// Whether the promises owe a run to the relays that are on and these `rovers`, whatever disks were lost.
    pub fn is_owed_a_run(&self, bounds: &Bounds, rovers: Set) -> bool {
        let on = self.those(|it| it.is_on);
        let held = (each(on).map(|it| self.relays[it].snapshot))
            .chain(each(rovers).map(|it| self.rovers[it].snapshot));
        let runs = held
            .flatten()
            .map(|it| u64::from(it.run) + 1)
            .max()
            .unwrap_or(0);
        let has_lost_run = |it: &Relay| it.mark.is_none_or(|it| it.idle_from > runs);
        let lost = on & self.those(has_lost_run);
        let has_quorum = |voters: Set| {
            (on & voters & !lost).count_ones() as usize
                >= quiet_mesh_core::quorum_of(voters.count_ones() as usize)
        };
        !bounds.loses_snapshots()
            || bounds
                .next_voters
                .into_iter()
                .chain([bounds.voters])
                .all(has_quorum)
            || !bounds.has_absentee && (on, rovers) == (bounds.relays, bounds.rovers)
    }

    /// A relay that is up before the forced epoch's first run has cast no vote in it.
    pub fn hear_of_force(&mut self, nth: usize) {
        let it = &mut self.relays[nth];
        (it.is_forced, it.mark) = (true, it.mark.or(Some(Mark::default())));
    }

    pub fn restart_rover(&mut self, bounds: &Bounds, nth: usize) {
        self.note(bounds, WrongOutcome, self.rovers[nth].has_unsaved_outcome);
    }
}

impl Bounds {
    pub fn quorum(&self) -> u32 {
        quiet_mesh_core::quorum_of(self.voters.count_ones() as usize) as u32
    }

    pub fn has_backups(&self) -> bool {
        [Fault::OldFiles, Fault::Restored, Fault::OldDisk]
            .into_iter()
            .any(|it| self.may(it))
    }

    pub fn loses_snapshots(&self) -> bool {
        [Fault::LostDisk, Fault::OldFiles, Fault::Restored]
            .into_iter()
            .any(|it| self.may(it))
    }

    pub fn may(&self, fault: Fault) -> bool {
        self.faults.iter().any(|&(it, _)| it == fault)
    }
}
