//! Who is owed progress.

use crate::facts::Facts;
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
    let last_loss = |id| {
        let losses = facts.stations.get(id)?.disk_losses.iter();
        losses.map(|it| it.struck.run).rfind(|&it| it < run as i64)
    };
    let has_committed_since = |id, first: Run| {
        let first = first.max(last_loss(id).map_or(0, |it| (it + 1) as Run));
        (facts.stations.get(id)).is_some_and(|own| (first..run).rev().any(|it| own.committed(it)))
    };
    // An older store may itself be one that was behind.
    let may_have_noticed = |id| {
        let mut losses = facts
            .stations
            .get(id)
            .into_iter()
            .flat_map(|it| &it.disk_losses);
        losses.any(|it| it.may_be_noticed && it.struck.run < run as i64)
    };
    let is_behind = |id| may_have_noticed(id) && !has_committed_since(id, 0);
    let behind = joined.iter().filter(|&id| is_behind(id)).count();
    behind == 0
        || joined.len() - behind >= quorum_of(rovers)
        || joined.len() == rovers
        || (joined.iter()).any(|id| has_committed_since(id, run.saturating_sub(1)))
}

fn quorum_of(rovers: usize) -> usize {
    (rovers + disks_tolerated(rovers)) / 2 + 1
}

/// How many disks a fleet of `rovers` may lose at once and keep every counted input: 5%,
/// rounded up, and never the only one.
pub fn disks_tolerated(rovers: usize) -> usize {
    rovers.div_ceil(20).min(rovers.saturating_sub(1))
}
