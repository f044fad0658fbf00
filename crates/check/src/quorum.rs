//! Who is owed progress.

use crate::StationId;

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
    let quorum = (rovers + disks_tolerated(rovers)) / 2 + 1;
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

/// How many disks a fleet of `rovers` may lose at once and keep every counted input: 5%,
/// rounded up, and never the only one.
pub fn disks_tolerated(rovers: usize) -> usize {
    rovers.div_ceil(20).min(rovers.saturating_sub(1))
}
