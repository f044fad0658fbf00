//! Who is owed progress.

use std::collections::{BTreeMap, BTreeSet};

use crate::facts::{DiskLoss, Facts, StationFacts};
use crate::{Run, StationId};

/// The rovers among `up` that reach a quorum of the fleet's `rovers` over `links` between rovers
/// that are up. Pass only links that work both ways for the whole run.
pub fn joined_to_quorum(
    rovers: usize,
    up: &[StationId],
    links: impl IntoIterator<Item = (StationId, StationId)>,
) -> Vec<StationId> {
    let size = up.iter().max().map_or(0, |&last| usize::from(last) + 1);
    let mut unvisited = vec![false; size];
    for &station in up {
        unvisited[usize::from(station)] = true;
    }
    let mut neighbours = vec![Vec::new(); size];
    for (a, b) in links {
        if usize::from(a.max(b)) < size {
            neighbours[usize::from(a)].push(b);
            neighbours[usize::from(b)].push(a);
        }
    }
    let quorum = quorum_of(rovers);
    for &first in up {
        let mut part = Vec::new();
        let mut frontier = vec![first];
        while let Some(station) = frontier.pop() {
            if std::mem::take(&mut unvisited[usize::from(station)]) {
                part.push(station);
                frontier.extend(&neighbours[usize::from(station)]);
            }
        }
        if part.len() >= quorum {
            part.sort_unstable();
            return part;
        }
    }
    Vec::new()
}

/// What a run owes the rovers that are joined.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Debt {
    Nothing,
    /// The snapshot may have to come from a rover, in the place of the entries.
    Commit,
    CommitAndPlace,
}

/// What each run owes those that are `joined` in it, whatever disks the voters have lost.
pub(crate) fn debts(facts: &Facts, joined: &BTreeMap<Run, Vec<StationId>>) -> BTreeMap<Run, Debt> {
    let mut fence = FenceVotes::default();
    let debt = |(&run, joined): (&Run, &Vec<StationId>)| match facts.fixed_voters(run) {
        Some(_) => (run, fence.play(facts, run, joined)),
        None if can_commit(facts, run, joined) => (run, Debt::CommitAndPlace),
        None => (run, Debt::Nothing),
    };
    joined.iter().map(debt).collect()
}

/// What the runs so far have left with the fixed stations.
#[derive(Default)]
struct FenceVotes {
    /// The last committed run that each was there for.
    held: BTreeMap<StationId, Run>,
    /// The last two that were owed and committed. New voters have taken over after two.
    commits: [Run; 2],
}

impl FenceVotes {
    fn play(&mut self, facts: &Facts, run: Run, rovers: &[StationId]) -> Debt {
        let part = facts.relays.get(&run).map_or(&[][..], |it| &it[0]);
        let since = facts.epoch(self.commits[0]).map_or(0, |it| it.run);
        let electorates = facts.epochs.range(since..=run).map(|it| &it.1.voters);
        let debts = electorates.map(|it| self.debt(facts, run, it, part, rovers));
        let debt = debts.min().unwrap_or(Debt::Nothing);
        // With no rover on, nobody tells of a commit.
        if facts.decisions.contains_key(&run) || debt != Debt::Nothing && rovers.is_empty() {
            self.held.extend(part.iter().map(|&id| (id, run)));
            if debt != Debt::Nothing {
                self.commits = [self.commits[1], run];
            }
        }
        debt
    }

    /// A voter that may know its disk to be lost counts once it has been there for a commit. Before that it
    /// counts only if no later commit than the one at hand can be missing.
    fn debt(
        &self,
        facts: &Facts,
        run: Run,
        voters: &BTreeSet<StationId>,
        part: &[StationId],
        rovers: &[StationId],
    ) -> Debt {
        let has_lost = |id, since: Option<Run>, so: fn(&DiskLoss) -> bool| {
            let runs = since.map_or(-1, |it| it as i64)..run as i64;
            (facts.disk_losses(id).iter()).any(|it| so(it) && runs.contains(&it.struck.run))
        };
        let held = |id| self.held.get(&id).copied();
        let is_blank = |id| has_lost(id, held(id), |it| !it.kept_log);
        // An older store may itself be one that was behind.
        let is_behind =
            |id| has_lost(id, held(id), |_| true) && has_lost(id, None, |it| it.may_be_noticed);
        let here = || part.iter().copied().filter(|id| voters.contains(id));
        let (quorum, last) = (quorum_of(voters.len()), run.checked_sub(1));
        let keepers = here().filter(|&id| !is_blank(id)).count();
        let has_keeper = keepers + quorum > voters.len();
        let rover_has_last = |&id: &StationId| {
            let own = facts.stations.get(&id).zip(last);
            own.is_some_and(|(own, last)| own.committed(last)) && !has_lost(id, last, |_| true)
        };
        let has_last = here().any(|id| last.is_some() && held(id) == last && !is_blank(id))
            || rovers.iter().any(rover_has_last);
        let are_all_here = here().count() == voters.len()
            && (has_keeper || rovers.len() == facts.rovers_known(run));
        let counts = |&id: &StationId| has_last || are_all_here || !is_behind(id);
        let are_most_blank = 2 * voters.iter().filter(|&&id| is_blank(id)).count() > voters.len();
        match (
            here().filter(counts).count() >= quorum,
            has_keeper || !are_most_blank,
        ) {
            (false, _) => Debt::Nothing,
            (true, false) => Debt::Commit,
            (true, true) => Debt::CommitAndPlace,
        }
    }
}

/// Whether the `joined` rovers, which are a quorum, must commit `run` whatever disks they have lost.
/// One that may know its disk to be lost counts once it has committed since. Before that it counts only if
/// every rover is there, or if one of them holds the run just before.
fn can_commit(facts: &Facts, run: Run, joined: &[StationId]) -> bool {
    let rovers = facts.rovers_known(run);
    let has_committed_since = |own: &StationFacts, first: Run| {
        let mut losses = own.disk_losses.iter().map(|it| it.struck.run + 1);
        let has_disk_from = losses.rfind(|&it| it <= run as i64).unwrap_or(0);
        (first.max(has_disk_from as Run)..run)
            .rev()
            .any(|it| own.committed(it))
    };
    // An older store may itself be one that was behind.
    let is_behind = |own: &&StationFacts| {
        (own.disk_losses.iter()).any(|it| it.may_be_noticed && it.struck.run < run as i64)
            && !has_committed_since(own, 0)
    };
    let known = || joined.iter().filter_map(|id| facts.stations.get(id));
    let behind = known().filter(is_behind).count();
    behind == 0
        || joined.len() - behind >= quorum_of(rovers)
        || joined.len() == rovers
        || known().any(|own| has_committed_since(own, run.saturating_sub(1)))
}

/// How many rovers have the vote in `run`. A roster takes it over with the first committed run that counts
/// as many of its added rovers as they add to the quorum.
pub(crate) fn voters(facts: &Facts, run: Run) -> usize {
    let Some(mut voters) = facts.epoch(0) else {
        return facts.rovers_known(run);
    };
    for decision in facts.decisions.range(..=run).map(|it| it.1) {
        if let Some(own) = decision.epoch.as_ref().filter(|it| it.run != voters.run) {
            let added = own.rovers.difference(&voters.rovers);
            let come = added.filter(|&&id| decision.counts(id)).count();
            if quorum_of(voters.rovers.len()) + come >= quorum_of(own.rovers.len()) {
                voters = own;
            }
        }
    }
    voters.rovers.len()
}

/// How many of so many `voters` commit a run.
pub fn quorum_of(voters: usize) -> usize {
    (voters + disks_tolerated(voters)) / 2 + 1
}

/// How many disks so many `voters` may lose at once, unnoticed, and keep every counted input: 5%,
/// rounded up, and never the only one.
pub fn disks_tolerated(voters: usize) -> usize {
    voters.div_ceil(20).min(voters.saturating_sub(1))
}
