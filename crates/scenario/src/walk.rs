//! The order in which a crew visits the relays.

use quiet_mesh_core::Place;

/// A stretch of the walk that is turned round has at most this many stops.
const MAX_TURNED: usize = 60;

/// The indices of `places` in the order of a short walk, from one end of the fence.
pub(crate) fn walking_order(places: &[Place]) -> Vec<usize> {
    let gap_m = |a: usize, b: usize| places[a].distance(places[b]);
    let everywhere = 0..places.len();
    let western = everywhere.min_by(|&a, &b| places[a].x_m.total_cmp(&places[b].x_m));
    let Some(western) = western else {
        return Vec::new();
    };
    // The farthest relay from any is at one end, and the farthest from that is at the other.
    let far_end = *walk_of_tree(places, western).last().unwrap_or(&western);
    let mut order = walk_of_tree(places, far_end);
    order.reverse();
    let mut shortened = true;
    while std::mem::take(&mut shortened) {
        for from in 1..order.len() {
            for to in from + 1..order.len().min(from + MAX_TURNED) {
                let legs_m = |first: usize, last: usize| {
                    let onward = order.get(to + 1).map_or(0.0, |&it| gap_m(order[last], it));
                    gap_m(order[from - 1], order[first]) + onward
                };
                if legs_m(to, from) < legs_m(from, to) - 0.1 {
                    order[from..=to].reverse();
                    shortened = true;
                }
            }
        }
    }
    order
}

/// Walks the shortest tree that joins the places, and takes the longest branch at each fork last.
fn walk_of_tree(places: &[Place], root: usize) -> Vec<usize> {
    let mut outside: Vec<(usize, usize, f64)> = (0..places.len())
        .filter(|&it| it != root)
        .map(|it| (it, root, f64::INFINITY))
        .collect();
    let (mut joined, mut newest) = (Vec::new(), root);
    while !outside.is_empty() {
        for (at, parent, gap_m) in &mut outside {
            let east = places[*at].x_m - places[newest].x_m;
            let north = places[*at].y_m - places[newest].y_m;
            if east * east + north * north < *gap_m * *gap_m {
                (*parent, *gap_m) = (newest, east.hypot(north));
            }
        }
        let nearest = (0..outside.len()).min_by(|&a, &b| outside[a].2.total_cmp(&outside[b].2));
        joined.push(outside.swap_remove(nearest.expect("a place is outside")));
        newest = joined[joined.len() - 1].0;
    }
    let mut branches = vec![Vec::new(); places.len()];
    let mut longest_m = vec![0.0_f64; places.len()];
    for &(at, parent, gap_m) in joined.iter().rev() {
        branches[parent].push((longest_m[at] + gap_m, at));
        longest_m[parent] = longest_m[parent].max(longest_m[at] + gap_m);
    }
    let (mut order, mut ahead) = (Vec::new(), vec![root]);
    while let Some(at) = ahead.pop() {
        order.push(at);
        branches[at].sort_by(|a, b| b.0.total_cmp(&a.0));
        ahead.extend(branches[at].iter().map(|it| it.1));
    }
    order
}
