//! Depth and narrowest cut of a directed graph, exact and quick on the long, thin ones of a mesh.

use std::collections::VecDeque;

const UNREACHED: usize = usize::MAX;

/// A directed graph on the nodes 0 to N-1.
pub(crate) struct Graph {
    /// Each node's successors, and its predecessors.
    pub(crate) out: Vec<Vec<u16>>,
    pub(crate) back: Vec<Vec<u16>>,
}

impl Graph {
    /// `out` lists each node's successors in ascending order.
    pub(crate) fn new(out: Vec<Vec<u16>>) -> Self {
        let mut back = vec![Vec::new(); out.len()];
        for (from, row) in (0..).zip(&out) {
            for &to in row {
                back[usize::from(to)].push(from);
            }
        }
        Graph { out, back }
    }

    /// The graph on `nodes` alone, which ascend and are numbered again from 0.
    pub(crate) fn among(out: &[Vec<u16>], nodes: &[u16]) -> Self {
        let mut renumbered = vec![None; out.len()];
        for (new, &old) in (0..).zip(nodes) {
            renumbered[usize::from(old)] = Some(new);
        }
        let new = |old: &u16| renumbered[usize::from(*old)];
        let row = |old: &u16| out[usize::from(*old)].iter().filter_map(new).collect();
        Graph::new(nodes.iter().map(row).collect())
    }

    /// The groups of nodes that all reach each other, largest first, each in ascending order.
    pub(crate) fn parts(&self) -> Vec<Vec<u16>> {
        let mut graph = petgraph::graph::DiGraph::<(), (), u32>::default();
        let nodes: Vec<_> = self.out.iter().map(|_| graph.add_node(())).collect();
        for (&from, row) in nodes.iter().zip(&self.out) {
            graph.extend_with_edges(row.iter().map(|&to| (from, nodes[usize::from(to)])));
        }
        let mut parts: Vec<Vec<u16>> = petgraph::algo::kosaraju_scc(&graph)
            .into_iter()
            .map(|part| part.into_iter().map(|node| node.index() as u16).collect())
            .collect();
        parts.iter_mut().for_each(|part| part.sort_unstable());
        parts.sort_by_key(|part| (usize::MAX - part.len(), part[0]));
        parts
    }

    /// The most hops from one node to another, in a graph of one part.
    ///
    /// One node's distances bound how far every other node can be from anything, so a few searches
    /// from the rim and the middle usually settle all of them.
    pub(crate) fn diameter(&self) -> usize {
        let count = self.out.len();
        let (mut at_least, mut at_most) = (vec![0; count], vec![UNREACHED; count]);
        let mut open: Vec<usize> = (0..count).collect();
        let mut diameter = 0;
        for from_rim in [true, false].into_iter().cycle() {
            let next = if from_rim {
                open.iter().max_by_key(|&&node| at_most[node]).copied()
            } else {
                (0..count)
                    .filter(|&node| at_least[node] < at_most[node])
                    .min_by_key(|&node| at_least[node])
            };
            let Some(node) = next.filter(|_| !open.is_empty()) else {
                break;
            };
            let (from, to) = (hops(&self.out, &[node]), hops(&self.back, &[node]));
            let farthest = from.iter().copied().max().unwrap_or(0);
            for other in 0..count {
                at_least[other] = at_least[other].max(to[other]).max(farthest - from[other]);
                at_most[other] = at_most[other].min(to[other] + farthest);
                diameter = diameter.max(at_least[other]);
            }
            open.retain(|&node| at_most[node] > diameter);
        }
        diameter
    }

    /// A shortest path back to `starts` from whichever of `ends` is farthest. All are in one part.
    pub(crate) fn longest_path(&self, starts: &[u16], ends: &[u16]) -> Vec<u16> {
        let starts: Vec<usize> = starts.iter().map(|&it| it.into()).collect();
        let hops = hops(&self.out, &starts);
        let of = |node: &u16| hops[usize::from(*node)];
        let before = |node: &u16| self.back[usize::from(*node)].iter().copied();
        let nearer = |node: &u16| before(node).find(|it| of(it) < of(node));
        std::iter::successors(ends.iter().copied().max_by_key(of), nearer).collect()
    }

    /// The fewest edges whose loss splits a graph of one part, or `None` if that takes `limit`.
    ///
    /// Every cut parts some node from the next in any round tour, so the narrowest is the least of
    /// N flows. On a depth-first tour those nodes are close, and each flow stays local.
    pub(crate) fn narrowest_cut(&self, mut limit: usize) -> Option<Vec<(u16, u16)>> {
        let tour = self.tour();
        let mut search = PathSearch::new(self);
        let mut narrowest = None;
        let legs = tour.iter().zip(tour.iter().cycle().skip(1));
        for (&source, &sink) in legs.filter(|(a, b)| a != b) {
            if let Some(cut) = search.cut_under(limit, source, sink) {
                limit = cut.len();
                narrowest = Some(cut);
            }
        }
        narrowest
    }

    fn tour(&self) -> Vec<u16> {
        let mut seen = vec![false; self.out.len()];
        let (mut tour, mut stack) = (Vec::new(), vec![0_u16]);
        while let Some(node) = stack.pop() {
            if !std::mem::replace(&mut seen[usize::from(node)], true) {
                tour.push(node);
                let onward = self.out[usize::from(node)].iter();
                stack.extend(onward.filter(|&&it| !seen[usize::from(it)]));
            }
        }
        tour
    }
}

fn hops(rows: &[Vec<u16>], starts: &[usize]) -> Vec<usize> {
    let mut hops = vec![UNREACHED; rows.len()];
    starts.iter().for_each(|&start| hops[start] = 0);
    let mut queue: VecDeque<usize> = (0..rows.len()).filter(|&it| hops[it] == 0).collect();
    let mut reached = queue.len();
    while let Some(node) = queue.pop_front().filter(|_| reached < rows.len()) {
        for next in rows[node].iter().map(|&it| usize::from(it)) {
            if hops[next] == UNREACHED {
                hops[next] = hops[node] + 1;
                reached += 1;
                queue.push_back(next);
            }
        }
    }
    hops
}

/// Finds paths that share no edge, at a cost that depends only on the nodes that it visits.
struct PathSearch<'a> {
    out: &'a [Vec<u16>],
    /// For each node, where the paths so far enter it from.
    entered_from: Vec<Vec<u16>>,
    entered: Vec<u16>,
    came_from: Vec<Option<u16>>,
    visited: Vec<u16>,
}

impl<'a> PathSearch<'a> {
    fn new(graph: &'a Graph) -> Self {
        PathSearch {
            out: &graph.out,
            entered_from: vec![Vec::new(); graph.out.len()],
            entered: Vec::new(),
            came_from: vec![None; graph.out.len()],
            visited: Vec::new(),
        }
    }

    /// The narrowest cut from `source` to `sink`, if it has fewer than `limit` edges.
    fn cut_under(&mut self, limit: usize, source: u16, sink: u16) -> Option<Vec<(u16, u16)>> {
        for node in self.entered.drain(..) {
            self.entered_from[usize::from(node)].clear();
        }
        if (0..limit).all(|_| self.add_path(source, sink)) {
            return None;
        }
        let onward = |from: u16| self.out[usize::from(from)].iter();
        let edges = |&from: &u16| onward(from).map(move |&to| (from, to));
        let leaves = |&(_, to): &(u16, u16)| self.came_from[usize::from(to)].is_none();
        let mut cut: Vec<_> = self.visited.iter().flat_map(edges).filter(leaves).collect();
        cut.sort_unstable();
        Some(cut)
    }

    fn add_path(&mut self, source: u16, sink: u16) -> bool {
        if !self.search(source, sink) {
            return false;
        }
        let mut node = sink;
        while let Some(previous) = self.came_from[usize::from(node)].filter(|_| node != source) {
            let opposite = &mut self.entered_from[usize::from(previous)];
            if let Some(at) = opposite.iter().position(|&from| from == node) {
                opposite.swap_remove(at);
            } else {
                self.entered_from[usize::from(node)].push(previous);
                self.entered.push(node);
            }
            node = previous;
        }
        true
    }

    /// Searches breadth first, along unused edges and back along used ones.
    fn search(&mut self, source: u16, sink: u16) -> bool {
        for node in self.visited.drain(..) {
            self.came_from[usize::from(node)] = None;
        }
        self.came_from[usize::from(source)] = Some(source);
        self.visited.push(source);
        let unused = |from: u16, to: u16| !self.entered_from[usize::from(to)].contains(&from);
        let mut expanded = 0;
        while let Some(&node) = self.visited.get(expanded) {
            expanded += 1;
            let onward = self.out[usize::from(node)]
                .iter()
                .filter(|&&next| unused(node, next));
            for &next in onward.chain(&self.entered_from[usize::from(node)]) {
                if self.came_from[usize::from(next)].is_some() {
                    continue;
                }
                self.came_from[usize::from(next)] = Some(node);
                self.visited.push(next);
                if next == sink {
                    return true;
                }
                // Looking one edge ahead spares a dense mesh most of the scan.
                if self.out[usize::from(next)].binary_search(&sink).is_ok() && unused(next, sink) {
                    self.came_from[usize::from(sink)] = Some(next);
                    self.visited.push(sink);
                    return true;
                }
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The fewest edges that leave any set of nodes, by trying every set.
    fn cut_by_trial(out: &[Vec<u16>]) -> usize {
        let leaving = |set: u32| {
            let inside = (0..out.len()).filter(|node| set >> node & 1 == 1);
            let ends = inside.flat_map(|node| &out[node]);
            ends.filter(|&&to| set >> to & 1 == 0).count()
        };
        (1..(1 << out.len()) - 1).map(leaving).min().unwrap()
    }

    #[test]
    fn depth_and_cut_match_exhaustive_search() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut narrower_than_any_degree = 0;
        for _ in 0..3_000 {
            let (count, two_way) = (rng.random_range(2..11_u16), rng.random_bool(0.5));
            let (inside, across) = (rng.random_range(0.4..1.0), rng.random_range(0.05..0.5));
            let mut out = vec![Vec::new(); usize::from(count)];
            for (a, b) in (0..count).flat_map(|a| (0..a).map(move |b| (a, b))) {
                let share = if a % 2 == b % 2 { inside } else { across };
                let forth = rng.random_bool(share);
                out[usize::from(a)].extend(forth.then_some(b));
                let back = two_way && forth || !two_way && rng.random_bool(share);
                out[usize::from(b)].extend(back.then_some(a));
            }
            let graph = Graph::new(out.clone());
            let narrowest = cut_by_trial(&out);
            assert_eq!(graph.parts().len() > 1, narrowest == 0);
            if narrowest > 0 {
                let deepest = (0..out.len()).flat_map(|node| hops(&out, &[node])).max();
                assert_eq!(Some(graph.diameter()), deepest, "{out:?}");
                assert_eq!(graph.narrowest_cut(99).unwrap().len(), narrowest, "{out:?}");
                assert_eq!(graph.narrowest_cut(narrowest), None);
                narrower_than_any_degree +=
                    usize::from(out.iter().all(|row| row.len() > narrowest));
            }
        }
        assert!(narrower_than_any_degree > 50);
    }
}
