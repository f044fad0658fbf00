//! What a crew is told of relays that are down.

use quiet_mesh_core::StationId;
use quiet_mesh_core::fence::timetable::Layout;
use quiet_mesh_core::fence::{Design, Station};

/// Its ids are its indices.
fn layout() -> Layout {
    Layout::new(crate::rows(Design::default(), 12, 500.0, 0.0), 1)
}

fn ids(layout: &Layout, is_down: impl Fn(&Station) -> bool) -> Vec<StationId> {
    let down = layout.fence().stations.iter().filter(|it| is_down(it));
    down.map(|it| it.id).collect()
}

#[test]
fn a_whole_fence_and_one_without_a_single_relay_have_no_weak_place() {
    let whole = layout().upkeep(&[]);
    assert!(whole.down.is_empty() && whole.unserved.is_empty() && whole.weak.is_empty());
    let upkeep = layout().upkeep(&[40]);
    assert!(upkeep.down[0].station == 40 && upkeep.weak.is_empty());
}

#[test]
fn the_listeners_of_a_hole_are_mended_before_a_guard_that_is_not_missed() {
    let layout = layout();
    let hole = ids(&layout, |it| {
        it.colour.is_some() && (1800.0..2200.0).contains(&it.place().x_m)
    });
    let upkeep = layout.upkeep(&[&[46], &hole[..]].concat());
    assert!(hole.contains(&upkeep.down[0].station) && upkeep.down[0].serves_floor);
    assert_eq!(upkeep.down.last().unwrap().station, 46);
    let [west, east] = upkeep.unserved.last().unwrap().ends.map(|it| it.x_m);
    assert!((1720.0..2000.0).contains(&west) && (2080.0..2365.0).contains(&east));
}

#[test]
fn the_weak_relays_are_those_whose_failure_parts_the_fence() {
    let (layout, mut found) = (layout(), 0);
    let pieces = |down: &[StationId]| {
        let up = ids(&layout, |it| !down.contains(&it.id));
        let mut piece = ids(&layout, |_| true);
        for &relay in up.iter().cycle().take(up.len() * up.len()) {
            let linked = up.iter().filter(|&&it| layout.apart_m(relay, it) <= 1500.0);
            piece[usize::from(relay)] = linked.map(|&it| piece[usize::from(it)]).min().unwrap();
        }
        up.iter()
            .filter(|&&it| piece[usize::from(it)] == it)
            .count()
    };
    for left in [&[12][..], &[14], &[42], &[11, 17], &[13, 42]] {
        let is_flooded = |it: &Station| (2000.0..4000.0).contains(&it.place().x_m);
        let down = ids(&layout, |it| is_flooded(it) && !left.contains(&it.id));
        if pieces(&down) == 1 {
            let mut weak = Vec::from_iter(layout.upkeep(&down).weak.iter().map(|it| it.station));
            weak.sort_unstable();
            assert_eq!(
                weak,
                ids(&layout, |it| pieces(&[&down[..], &[it.id]].concat()) > 1)
            );
            found += weak.len();
        }
    }
    assert!(found > 2);
}

#[test]
fn behind_a_break_only_its_edge_is_called_down() {
    let layout = layout();
    let unheard = ids(&layout, |it| it.place().x_m > 3000.0);
    let upkeep = layout.upkeep(&unheard);
    assert!(upkeep.down.iter().all(|it| it.place.x_m < 5000.0) && upkeep.cut_off.len() > 5);
    assert_eq!(upkeep.down[0].rejoins, upkeep.cut_off.len());
    let heard = layout.heard(&unheard).unwrap();
    assert_eq!(heard.relays + unheard.len(), upkeep.relays);
    assert!((2700.0..=3000.0).contains(&heard.ends[1].x_m));
}
