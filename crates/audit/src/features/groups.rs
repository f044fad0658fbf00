use std::collections::BTreeSet;

use itertools::Itertools;
use petgraph::unionfind::UnionFind;
use quiet_mesh_core::Place;

/// Posts within this many reaches are close. Beyond two they share no station, but which of them
/// hear in the same slot still says where apertures are heard.
const CLOSE: f64 = 4.0;
/// A post is paired with this many of its nearest neighbours, and makes triples with fewer.
const PAIRED: usize = 5;
const TRIPLED: usize = 3;
/// The most posts that share a model. Larger models learn too little from 500 runs.
const CLUSTER_POSTS: usize = 5;

/// The posts that are close, in twos and threes. Posts go by their index.
#[derive(Clone, Debug)]
pub(crate) struct Groups {
    /// Every single post, then every pair, then every triple.
    pub all: Vec<Vec<usize>>,
    /// For each post, the later posts that it is paired with, each with the pair's place in `all`.
    pub pairs: Vec<Vec<(usize, usize)>>,
    /// Likewise for triples.
    pub triples: Vec<Vec<([usize; 2], usize)>>,
    /// For each post, a post that stands for all those which shared stations can join it to.
    pub component: Vec<usize>,
    /// For each post, the same for the few that it shares a model with.
    pub cluster: Vec<usize>,
}

impl Groups {
    /// The groups of posts that hear as far as `reach_m`. Where they stand differently for each
    /// mesh, two are as close as they ever are. Those within `sharing_m` may hear one speaker.
    pub fn of(layouts: &[&[Place]], reach_m: f64, sharing_m: f64) -> Self {
        let posts = layouts[0].len();
        let apart_m = |a: usize, b: usize| {
            (layouts.iter().map(|at| at[a].distance(at[b]))).fold(f64::INFINITY, f64::min)
        };
        let mut sets: BTreeSet<Vec<usize>> = BTreeSet::new();
        for a in 0..posts {
            let mut near: Vec<usize> = (0..posts)
                .filter(|&b| b != a && apart_m(a, b) <= CLOSE * reach_m)
                .collect();
            near.sort_by(|&b, &c| apart_m(a, b).total_cmp(&apart_m(a, c)));
            sets.insert(vec![a]);
            for (rank, &b) in near.iter().enumerate().take(PAIRED) {
                sets.insert(sorted([a, b]));
                for &c in near[..rank].iter().filter(|_| rank < TRIPLED) {
                    sets.extend([sorted([a, b, c]), sorted([b, c])]);
                }
            }
        }
        let mut all: Vec<Vec<usize>> = sets.into_iter().collect();
        all.sort_by_key(Vec::len);
        let (mut pairs, mut triples) = (vec![Vec::new(); posts], vec![Vec::new(); posts]);
        let mut links = Vec::new();
        for (at, group) in all.iter().enumerate() {
            match group[..] {
                [a, b] => {
                    pairs[a].push((b, at));
                    links.push([a, b]);
                }
                [a, b, c] => triples[a].push(([b, c], at)),
                _ => {}
            }
        }
        links.sort_by(|&[a, b], &[c, d]| apart_m(a, b).total_cmp(&apart_m(c, d)));
        let sharing = links.partition_point(|&[a, b]| apart_m(a, b) <= sharing_m);
        Groups {
            component: join(posts, &links[..sharing], posts),
            cluster: join(posts, &links, CLUSTER_POSTS),
            all,
            pairs,
            triples,
        }
    }

    pub fn posts(&self) -> usize {
        self.pairs.len()
    }

    /// The posts, in the order in which [`Counts::add`](super::Counts::add) takes them.
    pub fn by_component(&self) -> Vec<usize> {
        Vec::from_iter((0..self.posts()).sorted_by_key(|&post| self.component[post]))
    }

    /// Where the pair of `a` and a later post `b` is in `all`.
    pub fn pair(&self, a: usize, b: usize) -> usize {
        let pair = self.pairs[a].iter().find(|pair| pair.0 == b);
        pair.expect("a triple's posts are paired").1
    }
}

fn sorted<const N: usize>(mut posts: [usize; N]) -> Vec<usize> {
    posts.sort_unstable();
    posts.into()
}

/// Joins posts along `links`, in order, into sets of at most `most`.
fn join(posts: usize, links: &[[usize; 2]], most: usize) -> Vec<usize> {
    let (mut sets, mut sizes) = (UnionFind::new(posts), vec![1; posts]);
    for &[a, b] in links {
        let size = sizes[sets.find(a)] + sizes[sets.find(b)];
        if size <= most && sets.union(a, b) {
            sizes[sets.find(a)] = size;
        }
    }
    sets.into_labeling()
}
