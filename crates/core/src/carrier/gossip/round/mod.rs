//! One station's part in one run: gather the entries, endorse a proposal, and vote for the one that a
//! quorum has endorsed.

mod draft;
mod hear;
mod speak;

use alloc::sync::Arc;
use core::hash::{Hash, Hasher};

use self::draft::{Draft, Occasion};
use crate::carrier::gossip::ballots::{Ballot, Ballots};
use crate::carrier::gossip::catch_up::CatchUp;
use crate::carrier::gossip::election::Election;
use crate::carrier::gossip::frames::{Layout, Name, Nomination, Stage, hint};
use crate::carrier::gossip::neighbours::Neighbours;
use crate::carrier::gossip::table::Table;
use crate::carrier::{Base, Progress};
use crate::snapshot::{Entry, Proposal, Snapshot};
use crate::{Fleet, Keys, Run, Seal, Slot, StationId};

#[derive(Clone)]
pub(crate) struct Round {
    fleet: Arc<Fleet>,
    layout: Layout,
    id: StationId,
    pub run: Run,
    /// The one that its drafts name, if a quorum holds any.
    pub command: Option<crate::chain::Candidate>,
    seal: Seal,
    /// The start of the block being played.
    slot: Option<Slot>,
    table: Table,
    neighbours: Neighbours,
    ballots: Ballots,
    /// Whether the run was under way at boot, so that an earlier start may have entered or endorsed.
    is_barred: bool,
    entered: Option<Entry>,
    /// A proposal of the table as it was at the start of the block.
    draft: Option<Draft>,
    occasion: Option<Occasion>,
    /// A station endorses one proposal in a run.
    endorsed: Option<Name>,
    /// Whether an entry under this station's id has come from someone else.
    foreign_own_entry: bool,
    table_changed_at: Slot,
    election: Election,
    /// Whether the station has dropped an entry to match its target. Those beyond it must too.
    has_trimmed: bool,
    /// When the station may rest, unless it hears of anything but the decision before.
    rests_from: Slot,
}

impl Hash for Round {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let draft = self.draft.as_ref().map(|draft| draft.digest);
        (self.table.digest(), self.target(), &self.ballots, draft).hash(state);
        (self.is_barred, self.endorsed).hash(state);
        (self.entered, self.foreign_own_entry).hash(state);
        // The election bears on nothing once the station has a proposal to keep to.
        let is_chosen = (self.ballots.leader()).is_some_and(|it| it.stage >= Stage::Endorsed);
        if self.endorsed.is_none() && !is_chosen {
            let is_my_turn = self.election.is_my_turn(self.slot.unwrap_or(0));
            (self.election.best(), is_my_turn).hash(state);
        }
        let sought = self.target().filter(|_| !self.is_settled());
        let absent = sought.and_then(|it| Some(&self.ballots.get(it)?.absent.set));
        let occasion = (self.occasion).map(|it| (it.0 == self.table.digest(), it.2));
        (absent, occasion).hash(state);
    }
}

impl Round {
    /// None without the key to frames.
    pub fn new(fleet: Arc<Fleet>, id: StationId, keys: &Keys, is_barred: bool) -> Option<Self> {
        let seal = Seal::new(&fleet, keys)?;
        let stations = fleet.class().stations;
        Some(Round {
            layout: Layout::new(stations, fleet.fields()),
            id,
            run: keys.run(),
            command: None,
            slot: None,
            table: Table::new(&fleet, keys.run(), seal.digest_key.clone()),
            seal,
            neighbours: Neighbours::new(&fleet),
            ballots: Ballots::new(&fleet),
            is_barred,
            entered: None,
            draft: None,
            occasion: None,
            endorsed: None,
            foreign_own_entry: false,
            table_changed_at: 0,
            election: Election::default(),
            has_trimmed: false,
            rests_from: Slot::MAX,
            fleet,
        })
    }

    /// The proposal that a quorum has endorsed, if the station holds it.
    pub fn proposal(&self) -> Option<&Arc<Proposal>> {
        self.held_at(Stage::Endorsed)
    }

    pub fn is_decided(&self) -> bool {
        self.held_at(Stage::Decided).is_some()
    }

    pub fn has_foreign_own_entry(&self) -> bool {
        self.foreign_own_entry
    }

    pub fn progress(&self) -> Progress {
        Progress {
            invited: false,
            entries: self.table.len(),
            votes: self.ballots.leader().map_or(0, |ballot| ballot.votes),
            voted: self.endorsed.is_some(),
        }
    }

    pub fn advance(&mut self, slot: Slot, snapshot: &Snapshot, catch_up: &mut CatchUp) {
        let timing = self.fleet.timing().clone();
        let before = self.slot.replace(slot);
        self.ballots.start_block();
        if before < Some(timing.rank_slot) && slot >= timing.rank_slot {
            self.election
                .stand(&self.fleet, self.lacks_snapshot(snapshot));
        }
        let expected = before.map_or(0, |before| before + timing.block_slots);
        (self.election).note_pause(slot.saturating_sub(expected.max(timing.rank_slot)));
        self.ballots.quorum = snapshot.least_quorum(&self.fleet);
        self.follow(snapshot, catch_up);
        // A smaller table is from the small side of a cut, whose votes may be needed when it heals.
        if self.election.is_my_turn(slot)
            && self.target().is_none()
            && self.table.len() >= self.ballots.quorum
        {
            self.draft_now(snapshot, catch_up);
            if let Some(name) = self.own_name() {
                let rank = self.election.best().unwrap_or(0);
                let nomination = Nomination::new(name, Stage::Proposed);
                self.tally(Nomination { rank, ..nomination }, slot, |_| {});
            }
        }
        if !self.is_barred && self.endorsed.is_none() && self.own_name() == self.target() {
            self.endorsed = self.own_name();
            self.back(Stage::Proposed);
        }
    }

    pub fn takes_own_entry(&self) -> bool {
        let is_early = |slot| slot <= self.fleet.timing().entry_slot;
        !self.is_barred && self.entered.is_none() && self.slot.is_some_and(is_early)
    }

    /// The newest snapshot that the entries name, once the rover can wait for no more.
    pub fn base(&self) -> Base {
        let timing = self.fleet.timing();
        let named = self.table.entries().filter_map(|it| it.1.snapshot);
        match self
            .slot
            .is_some_and(|it| it + timing.block_slots > timing.entry_slot)
        {
            true => Base::Likely(named.max().map(|it| it.run)),
            false => Base::Awaited,
        }
    }

    pub fn enter(&mut self, entry: Entry) {
        let now = self.slot.unwrap_or(0);
        self.entered = Entry::from_row(&entry.to_row(self.run), self.run);
        self.put(self.id, entry, now);
    }

    /// Votes for the endorsed proposal, now that it is on the disk.
    pub fn cast_vote(&mut self) {
        if self.proposal().is_some() {
            self.back(Stage::Endorsed);
        }
    }

    /// Adds this station to the backers of its proposal, at `stage`.
    fn back(&mut self, stage: Stage) {
        let (id, slot) = (self.id, self.slot.unwrap_or(0));
        if let Some(name) = self.own_name() {
            let nomination = Nomination::new(name, stage);
            self.tally(nomination, slot, |ballot| {
                if let Some(backers) = ballot.backers(stage) {
                    backers.insert(id);
                }
            });
        }
    }

    /// Only a holder of a proposal knows whose votes it needs.
    fn tally(&mut self, nomination: Nomination, slot: Slot, change: impl FnOnce(&mut Ballot)) {
        let own = self.draft.as_ref();
        let own = own.filter(|draft| draft.digest == nomination.name.digest);
        let is_quorum =
            |voters: &_| own.is_some_and(|it| it.proposal.is_quorum(&self.fleet, voters));
        self.ballots.update(nomination, slot, change, is_quorum);
    }

    fn held_at(&self, stage: Stage) -> Option<&Arc<Proposal>> {
        let (leader, draft) = (self.ballots.leader()?, self.draft.as_ref()?);
        (leader.stage >= stage && Some(leader.name) == self.own_name()).then_some(&draft.proposal)
    }

    /// The proposal that this station wants to hold, once there is one.
    fn target(&self) -> Option<Name> {
        let chosen = (self.ballots.leader()).filter(|it| it.stage >= Stage::Endorsed);
        let name = |ballot: &Ballot| ballot.name;
        (chosen.map(name).or(self.endorsed))
            .or_else(|| self.ballots.followed(self.election.best()).map(name))
    }

    /// The name of the proposal that it holds, unless the table has changed since.
    fn own_name(&self) -> Option<Name> {
        let is_current = self.occasion?.0 == self.table.digest();
        Some(Name {
            digest: self.draft.as_ref().filter(|_| is_current)?.digest,
            table: self.table_name(),
        })
    }

    fn table_name(&self) -> (usize, u32) {
        (self.table.len(), hint(self.table.digest()))
    }

    /// Whether the table is the one that `name` was drafted from.
    fn has_table_of(&self, name: Name) -> bool {
        name.table == self.table_name()
    }

    fn is_settled(&self) -> bool {
        self.target().is_some_and(|it| self.has_table_of(it))
    }

    fn put(&mut self, id: StationId, entry: Entry, slot: Slot) {
        if !self.table.present().contains(id) {
            self.election.note_entry(self.fleet.timing(), slot);
        }
        self.table.put(id, entry);
        self.neighbours.arrived(id, slot, &self.table);
        self.table_changed_at = slot;
    }
}
