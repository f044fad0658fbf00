//! What a crew is told of relays that are down.

use quiet_mesh_core::{Fence, FenceMap, FenceRelay, StationId};

fn map() -> FenceMap {
    FenceMap::new(Fence::straight(4000.0, 250.0, 100), 1).unwrap()
}

fn ids(map: &FenceMap, is_down: impl Fn(&FenceRelay) -> bool) -> Vec<StationId> {
    let down = map.fence().relays.iter().filter(|it| is_down(it));
    down.map(|it| it.id).collect()
}

#[test]
fn a_whole_fence_and_one_without_a_single_relay_have_no_weak_place() {
    let map = map();
    let whole = map.upkeep(&[]);
    assert!(whole.down.is_empty() && whole.unserved.is_empty() && whole.weak.is_empty());
    let upkeep = map.upkeep(&[130]);
    assert!(upkeep.down[0].station == 130 && upkeep.weak.is_empty());
}

#[test]
fn the_listeners_of_a_hole_are_mended_before_a_guard_that_is_not_missed() {
    let map = map();
    let hole = ids(&map, |it| {
        it.listens() && (1800.0..2200.0).contains(&it.place.x_m)
    });
    let upkeep = map.upkeep(&[&[101], &hole[..]].concat());
    assert!(hole.contains(&upkeep.down[0].station) && upkeep.down[0].serves_floor);
    assert_eq!(upkeep.down.last().unwrap().station, 101);
    let [west, east] = upkeep.unserved.last().unwrap().ends.map(|it| it.x_m);
    assert!((1700.0..2000.0).contains(&west) && (2000.0..2300.0).contains(&east));
}

#[test]
fn the_weak_relays_are_those_whose_failure_parts_the_fence() {
    let map = map();
    let count = map.fence().relays.len();
    let pieces = |down: &[StationId]| {
        let up = Vec::from_iter((0..count).filter(|&it| !down.contains(&(100 + it as StationId))));
        let mut piece = Vec::from_iter(0..count);
        for &relay in up.iter().cycle().take(count * count) {
            let linked = map.links(relay).iter().filter(|it| up.contains(it));
            piece[relay] = linked.map(|&it| piece[it]).fold(piece[relay], usize::min);
        }
        up.iter().filter(|&&it| piece[it] == it).count()
    };
    let mut found = 0;
    for modulus in [3, 4, 5, 7] {
        let down = ids(&map, |it| {
            (130..150).contains(&it.id) && it.id % modulus > 0 && it.id % 4 != 2
        });
        if pieces(&down) == 1 {
            let mut weak = Vec::from_iter(map.upkeep(&down).weak.iter().map(|it| it.station));
            weak.sort_unstable();
            assert_eq!(
                weak,
                ids(&map, |it| pieces(&[&down[..], &[it.id]].concat()) > 1)
            );
            found += weak.len();
        }
    }
    assert!(found > 0);
}

#[test]
fn behind_a_break_only_its_edge_is_called_down() {
    let map = map();
    let unheard = ids(&map, |it| it.place.x_m > 3000.0);
    let upkeep = map.upkeep(&unheard);
    assert!(upkeep.down.iter().all(|it| it.place.x_m < 3250.0));
    assert_eq!(upkeep.down[0].rejoins, upkeep.cut_off.len());
    let heard = map.heard(&unheard).unwrap();
    assert_eq!(heard.relays + unheard.len(), upkeep.relays);
    assert!((2800.0..=3000.0).contains(&heard.ends[1].x_m));
}
