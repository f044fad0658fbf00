//! Adds a roster to the chain of epochs that the operator's history holds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use quiet_mesh_core::chain::{Chain, Change, Electorate, Holder, Start};
use quiet_mesh_core::{LEAVES, MAX_EPOCH, Role, Timing, quorum_of};

use super::history::History;
use super::install::WITH_OLD_FOLDERS;
use super::prospects::Prospects;
use super::{Roster, RosterChanges};

/// The epochs in a row that a folder with no history may hide.
const EPOCHS_IN_A_GAP: u32 = 10;

impl Roster {
    /// Takes a number, a season and leaves that no epoch can have had.
    pub(super) fn take_numbers(
        &mut self,
        history: &History,
        last: &Roster,
        changes: &RosterChanges,
    ) -> Result<()> {
        let all = || history.rosters().chain([last]);
        let in_tree = all().filter(|it| it.lineage == last.lineage);
        self.leaves_given = in_tree.fold(0, |most, it| most.max(it.unused_leaf()));
        self.epoch = all().fold(0, |most, it| most.max(it.epoch + 1));
        let mut serials = Vec::from_iter(history.numbered_once().map(Roster::serial));
        serials.sort_unstable();
        self.ancestors = (serials.iter()).fold(Default::default(), |all, &it| all.and(it));
        self.has_unknown_past = all().any(|it| it.has_unknown_past);
        if history.gap(last).is_some() {
            self.epoch = self.epoch.max(last.epoch + EPOCHS_IN_A_GAP + 1);
            self.leaves_given = self.leaves_given.max(last.unused_leaf().midpoint(LEAVES));
            self.has_unknown_past = true;
        }
        ensure!(self.epoch <= MAX_EPOCH, "no epoch is left");
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.issued_ms = all().fold(now.as_millis() as u64, |most, it| {
            most.max(it.issued_ms + 1)
        });
        // An epoch that is not on record may have begun a season, though none beyond its own number.
        let recorded = BTreeSet::from_iter(all().map(|it| it.epoch));
        let unrecorded = (0..self.epoch).rfind(|it| !recorded.contains(it));
        let begun = changes.committed.map(|it| it.season).max(unrecorded);
        self.season = match changes.new_season {
            true => all().fold(begun.unwrap_or(0), |most, it| most.max(it.season)) + 1,
            false => last.season,
        };
        let seen = changes.committed.map(|it| it.epoch).max(changes.reached);
        ensure!(
            seen < Some(self.epoch),
            "the fleet has begun an epoch that these folders do not know of: {WITH_OLD_FOLDERS}"
        );
        self.reached = all().fold(seen.unwrap_or(0), |most, it| most.max(it.reached));
        Ok(())
    }

    /// Takes a floor, memberships and the number of a first run at `start_ns` from the chain.
    pub(super) fn take_link(
        &mut self,
        start_ns: i128,
        (history, prospects): (&History, &Prospects),
        [last, before]: [&Roster; 2],
        changes: &RosterChanges,
    ) -> Result<Start> {
        let (mut chain, guessed_votes) = self.chain_before(history, [last, before], changes);
        while !changes.without_old_quorum
            && prospects.is_void_era(chain.last().floor.epoch, start_ns)?
        {
            chain.void_last_era();
        }
        let holder = |id| match self.has_stayed_since(last.epoch, id) {
            true => Holder::AsIn(last.epoch),
            false => Holder::New,
        };
        let mut start = Start {
            run: 0,
            ns: start_ns,
            period_ns: Timing::of(&self.class).period_ns,
        };
        start.run = before.start().run_at(&start);
        let change = Change {
            rovers: Vec::from_iter(
                self.ids()
                    .map(|id| (self.role(id) == Role::Rover).then(|| holder(id))),
            ),
            start,
            season: self.season,
            is_new_era: changes.without_old_quorum,
            ruled_out: prospects.ruled_out(start_ns),
        };
        let link = chain.next(&change, changes.committed.as_ref()).context(
            "the new epoch might never commit. Change fewer at a time, and show that the last change has committed with --via FOLDER. If the others are gone for good, go by hand with --without-old-quorum",
        )?;
        let gaps = (0..)
            .zip(&link.rovers)
            .filter_map(|(id, it)| Some((id, it.clone()?.gap)));
        self.gaps = gaps.filter(|it| !it.1.is_empty()).collect();
        // A guess never waits for rovers that have been retired.
        let spare = link.margin(link.floor, link.ids()).max(0) as u16;
        let is_passed = changes
            .committed
            .is_some_and(|it| it.epoch > chain.last().floor.epoch);
        self.guessed_votes = if is_passed || changes.without_old_quorum {
            0
        } else {
            guessed_votes.min(spare)
        };
        (self.first_run, self.floor) = (link.start.run, link.floor);
        self.floor.quorum += self.guessed_votes;
        Ok(link.start)
    }

    /// The chain up to this roster's number, and the votes that its floor should ask for beyond its own.
    fn chain_before(
        &self,
        history: &History,
        [last, before]: [&Roster; 2],
        changes: &RosterChanges,
    ) -> (Chain, u16) {
        let linked = history.rosters().filter(|it| !it.is_unlinked).chain([last]);
        let linked = BTreeMap::from_iter(linked.map(|it| (it.epoch, it)));
        let link = |roster: &&Roster| {
            let mut link = roster.link();
            link.floor.quorum -= roster.guessed_votes;
            if roster.is_unlinked && before.is_unlinked {
                link.start = before.start();
            }
            link
        };
        let mut links = Vec::from_iter(linked.values().map(link));
        if let Some(latest) = linked.get(&(self.epoch - 1)) {
            return (Chain::new(links), latest.guessed_votes);
        }

        // Epochs outside the chain may have begun. A copy of `last` stands for them all, with a quorum that
        // includes each of theirs.
        let mut copy = link(&last);
        let rovers = copy.ids().count();
        let to_include = |voters| (rovers as isize - copy.margin(voters, copy.ids())) as usize;
        let seen = changes.committed.map(|it| it.joining.unwrap_or(it.voters));
        let voters = seen
            .filter(|it| it.epoch == last.epoch)
            .unwrap_or(copy.floor);
        let others = history.since(last).map(|it| it.roster.link()).map(|other| {
            let had_none =
                |&id: &_| other.rovers.get(usize::from(id)) != copy.rovers.get(usize::from(id));
            usize::from(other.electorate().quorum) + copy.ids().filter(had_none).count()
        });
        let quorum = others
            .fold(to_include(voters), usize::max)
            .clamp(quorum_of(rovers), rovers);
        // Whichever roster a gap hides, it kept a quorum of the rovers. So many meet all its quorums.
        let guess = history
            .gap(last)
            .map_or(0, |_| rovers + 1 - quorum_of(quorum_of(rovers)));
        copy.number = self.epoch - 1;
        copy.floor = Electorate {
            epoch: copy.number,
            quorum: quorum as u16,
        };
        links.push(copy);
        (Chain::new(links), guess.saturating_sub(quorum) as u16)
    }
}
