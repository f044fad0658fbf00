//! The turns, played slot by slot with their collisions.

use quiet_mesh_core::{Direction, Fence, FenceMap};

use crate::hairpin;

/// The relay that `at` hears in `slot`, if it is silent itself and just one in range speaks.
fn heard(map: &FenceMap, direction: Direction, slot: usize, at: usize) -> Option<usize> {
    let speaks = |it: &usize| map.turn(*it, direction) == slot % map.shape().period;
    let in_range = |it: &usize| map.place(*it).distance(map.place(at)) <= map.fence().relay_range_m;
    let mut speakers = (0..map.shape().relays).filter(speaks).filter(in_range);
    speakers
        .next()
        .filter(|&it| it != at && speakers.next().is_none())
}

/// The relays that have the news of `first` after a sweep.
fn informed(map: &FenceMap, direction: Direction, first: usize) -> Vec<bool> {
    let mut ready_at = vec![None; map.shape().relays];
    ready_at[first] = Some(0);
    for slot in 0..map.shape().sweep {
        for at in 0..ready_at.len() {
            let from = heard(map, direction, slot, at).and_then(|it| ready_at[it]);
            if from.is_some_and(|ready| ready <= slot) {
                ready_at[at].get_or_insert(slot + map.turnaround_slots() as usize);
            }
        }
    }
    ready_at.iter().map(Option::is_some).collect()
}

#[test]
fn news_crosses_the_fence_in_one_sweep_either_way() {
    let masts = Fence {
        relay_range_m: 500.0,
        ..hairpin()
    };
    for fence in [Fence::straight(3_000.0, 250.0, 0), hairpin(), masts] {
        for turnaround in [1, 2, 5] {
            let map = FenceMap::new(fence.clone(), turnaround).unwrap();
            let centre = map.by_rank()[0];
            assert!(
                informed(&map, Direction::Outward, centre)
                    .iter()
                    .all(|&it| it)
            );
            for &first in map.by_rank() {
                assert!(informed(&map, Direction::Inward, first)[centre]);
            }
        }
    }
}

#[test]
fn every_link_is_clear_both_ways_in_both_directions() {
    let map = FenceMap::new(hairpin(), 1).unwrap();
    for at in 0..map.shape().relays {
        assert!(map.links(at).len() >= 2);
        for &other in map.links(at) {
            assert!(map.links(other).contains(&at));
            for direction in [Direction::Inward, Direction::Outward] {
                assert_eq!(
                    heard(&map, direction, map.turn(other, direction), at),
                    Some(other)
                );
            }
        }
    }
}

#[test]
fn a_straight_fence_has_the_least_period_and_a_quick_sweep() {
    let map = FenceMap::new(Fence::straight(30_000.0, 250.0, 0), 1).unwrap();
    let (shape, relays) = (map.shape(), 0..map.shape().relays);
    let hops = relays.clone().map(|it| map.depth(it)).max().unwrap();
    let most_links = relays.map(|it| map.links(it).len()).max().unwrap();
    assert_eq!(
        (hops, most_links, shape.period, shape.colours),
        (66, 7, 8, 4)
    );
    assert!(shape.sweep < hops * 5 / 4, "{shape:?}");
}
