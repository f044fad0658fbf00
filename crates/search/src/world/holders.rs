//! The promises' assumption on disks, in its own words, and what they owe while it holds. It reads the disks themselves.

use quiet_mesh_check::{disks_tolerated, quorum_of};
use quiet_mesh_core::chain::{Header, Mark};
use quiet_mesh_core::layout::MarkRecord;
use quiet_mesh_core::{Field, Record, Run, StationId};

use super::{Action, World};
use crate::Drive;

impl<D: Drive> World<D> {
    /// From now on no loss of disks excuses a run that is undone.
    pub fn hold_to_every_commit(&mut self) {
        self.keeps_every_commit = true;
    }

    /// Reads what the voters have marked. Call it before any disk is lost.
    pub fn note_marks(&mut self) {
        let marks = self.voters().iter().filter_map(|&id| self.mark_of(id));
        let mut runs = Vec::from_iter(marks.filter_map(|it| it.idle_from.checked_sub(1)));
        runs.sort_unstable();
        let marked = runs
            .into_iter()
            .nth_back(quorum_of(self.voters().len()) - 1);
        self.last_marked = self.last_marked.max(marked);
    }

    /// Whether some station but this one holds the last committed run, and is not retired.
    pub fn has_another_holder(&self, station: StationId) -> bool {
        let last = self.decisions.keys().last().copied().max(self.last_marked);
        last.is_none() || self.newest_held_without(station) >= last
    }

    /// Whether at most 5% of the voters would then have gone back unnoticed, since the start of that run.
    pub fn can_spare_an_image(&self, station: StationId) -> bool {
        let since = self.decisions.keys().last().map_or(-1, |&it| it as i64);
        let is_image = |&&id: &&StationId| {
            id == station || self.dossiers[usize::from(id)].imaged_in >= Some(since)
        };
        // An earlier roster may still have the vote, and fewer disks to spare.
        let fewest = self
            .epochs
            .iter()
            .map(|it| it.1.link().voters().count())
            .min();
        self.voters().iter().filter(is_image).count() <= disks_tolerated(fewest.unwrap_or(0))
    }

    /// Plays up to so many `runs` of a healed fleet with one rover off. Returns false if none counts all the others,
    /// though a quorum has marks, and one of the others holds what those name.
    pub fn recovers_without(&mut self, absentee: StationId, runs: usize) -> bool {
        let has_one_roster =
            self.does_fence_vote() || self.changes(|it| it.roles().to_vec()).is_empty();
        let held = self.newest_held_without(absentee).map_or(0, |it| it + 1);
        let counts = |&&id: &&StationId| {
            id != absentee && self.mark_of(id).is_some_and(|it| it.idle_from <= held)
        };
        let is_owed = self.voters().iter().filter(counts).count() >= quorum_of(self.voters().len());
        if !(is_owed && has_one_roster && self.can_do_without(&[absentee])) {
            self.witness
                .count("recoveries that may need every station", !is_owed);
            return true;
        }
        let is_behind = |&id: &StationId| self.held_by(id) < held.checked_sub(1);
        let behind = self.voters().iter().copied().filter(is_behind).count();
        let needs_marks = self.voters().len() - behind < quorum_of(self.voters().len());
        self.witness
            .count("recoveries by marks with a rover off", needs_marks);
        self.act(Action::Crash(absentee));
        let has_recovered = self.recovers(Some(absentee), runs);
        self.act(Action::Start(absentee));
        has_recovered
    }

    /// Whether one of so many `runs` counts every rover but any `absentee`. The first may go to fetching a snapshot.
    pub fn recovers(&mut self, absentee: Option<StationId>, runs: usize) -> bool {
        (0..runs).any(|_| {
            let run = self.play_run();
            let outcome = |&id| self.sim.outcome(id, run).ok().flatten();
            (self.rovers.iter().filter(|&&id| Some(id) != absentee))
                .all(|id| outcome(id).is_some_and(|it| it.counted.is_some()))
        })
    }

    /// The first run that passes over one that has committed.
    pub(super) fn undone_run(&self) -> Option<String> {
        let mut pairs = self.decisions.keys().zip(self.decisions.iter().skip(1));
        let (last, (run, _)) =
            pairs.find(|(last, (_, it))| it.result["follows"].as_u64() < Some(**last))?;
        self.keeps_every_commit
            .then(|| format!("run {run} undoes run {last}"))
    }

    fn mark_of(&self, station: StationId) -> Option<Mark> {
        let bytes = self.sim[station].mark.as_ref()?;
        Some(Record::Mark.decode::<MarkRecord>(bytes).ok()?.mark)
    }

    fn newest_held_without(&self, station: StationId) -> Option<Run> {
        let others = self
            .rovers
            .iter()
            .chain(&self.relays)
            .filter(|&&id| id != station);
        others.map(|&id| self.held_by(id)).max().flatten()
    }

    /// The run of the newest snapshot on its disk. Both kinds begin with their header.
    pub(super) fn held_by(&self, station: StationId) -> Option<Run> {
        let read = |record| self.sim[station].store.get(record).ok().flatten();
        let replica = read(Record::Replica).and_then(|it| {
            let (_len, header): (usize, Option<Header>) = Record::Replica.decode(&it).ok()?;
            header
        });
        let snapshot = read(Record::Snapshot).and_then(|it| {
            let (_fields, _kind, header): (Vec<Field>, u8, Option<Header>) =
                Record::Snapshot.decode(&it).ok()?;
            header
        });
        replica.into_iter().chain(snapshot).map(|it| it.run).max()
    }
}
