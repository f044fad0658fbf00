//! What a station on a fence says when its gate keeps it silent.

use quiet_mesh_core::{PhaseKind, Place, StationId, Time};
use quiet_mesh_radio::control::Control;
use quiet_mesh_testing::LONG;

use crate::fleet::{Fleet, ROVERS};

#[test]
fn a_station_names_what_keeps_it_out_of_the_cells_until_that_is_mended() {
    let mut fleet = Fleet::fenced(&["census"]);
    fleet.count_each();
    let places = Vec::from_iter(fleet.scenario().stations.iter().map(|it| it.place));
    let relay_by = |rover: usize| {
        let distance = |&id: &usize| places[id].distance(places[rover]).to_bits();
        (ROVERS..places.len()).min_by_key(distance).unwrap()
    };
    let (deaf, misplaced, unserved, moved) = (3, 0, 7, relay_by(0));
    let alarms = |id: usize| fleet.status(id)["alarms"].to_string();
    let are_quiet = || [deaf, misplaced, unserved, moved].map(alarms) == ["[]"; 4];
    assert!(are_quiet());

    let mut air = Control::connect(&fleet.dir().join("air"), LONG).unwrap();
    // One relay alone hides nobody.
    let cuts = [vec![deaf], vec![unserved, relay_by(unserved)]];
    let cuts = cuts.map(|ids| ids.into_iter().map(|id| id as StationId).collect());
    air.set_cuts(&cuts).unwrap();
    let y_m = places[moved].y_m + 50.0;
    (air.move_stations(&[(
        moved as StationId,
        Place {
            y_m,
            ..places[moved]
        },
    )]))
    .unwrap();
    // Its fix leaps along the ground after it has heard the roll call.
    let timing = air.status().unwrap().timing.unwrap();
    let mut blocks = (0..timing.blocks_per_run()).map(|index| timing.block(index));
    let slot = blocks
        .find(|it| it.kind == PhaseKind::Entries)
        .unwrap()
        .first_slot;
    air.hold_at(Time::At { run: 1, slot }).unwrap();
    assert!(air.wait_until(Time::At { run: 1, slot }, LONG).unwrap());
    (air.move_stations(&[(misplaced as StationId, places[6])])).unwrap();
    fleet.play_through(1);
    for (id, words) in [
        (deaf, "heard no relay answer the roll call"),
        (misplaced, "the fix is wrong"),
        (unserved, "no cell hides a rover at its fix"),
        (moved, "not at its surveyed place"),
    ] {
        assert!(alarms(id).contains(words), "{id}: {}", alarms(id));
    }

    air.set_cuts(&[]).unwrap();
    (air.move_stations(&[misplaced, moved].map(|id| (id as StationId, places[id])))).unwrap();
    fleet.play_through(2);
    assert_eq!(fleet.result(0, 2)["sum"], 255);
    assert!(
        are_quiet(),
        "{:?}",
        [deaf, misplaced, unserved, moved].map(alarms)
    );
}
