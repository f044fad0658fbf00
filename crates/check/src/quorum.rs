//! Who is owed progress.

use crate::facts::{Facts, StationFacts};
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

/// Whether the `joined` rovers, which are a quorum, must commit `run` whatever disks they have lost.
/// One that may know its disk to be lost counts once it has committed since. Before that it counts only if
/// every rover is there, or if one of them holds the run just before.
pub(crate) fn can_commit(facts: &Facts, run: Run, joined: &[StationId]) -> bool {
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

fn quorum_of(rovers: usize) -> usize {
    (rovers + disks_tolerated(rovers)) / 2 + 1
}

/// How many disks a fleet of `rovers` may lose at once and keep every counted input: 5%,
/// rounded up, and never the only one.
pub fn disks_tolerated(rovers: usize) -> usize {
    rovers.div_ceil(20).min(rovers.saturating_sub(1))
}
