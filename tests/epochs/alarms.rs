//! What a station on a fence says when it is kept out of the cells.

use quiet_mesh_core::StationId;
use quiet_mesh_radio::control::Control;
use quiet_mesh_testing::LONG;

use crate::fleet::Fleet;

#[test]
fn a_station_names_what_keeps_it_out_of_the_cells_until_that_is_mended() {
    let mut fleet = Fleet::fenced(&["census"]);
    fleet.count_each();
    let fence = fleet.scenario().fence().unwrap().stations;
    let [listener, guard] = [true, false].map(|listens| {
        *fence
            .iter()
            .find(|it| it.colour.is_some() == listens)
            .unwrap()
    });
    let alarms = |id: StationId| fleet.status(id.into())["alarms"].to_string();
    let (deaf, all) = (3, || [3, listener.id, guard.id].map(alarms));
    // A relay's gauges close in its first runs.
    fleet.play_through(3);
    assert_eq!(all(), ["[]"; 3]);

    let mut air = Control::connect(&fleet.dir().join("air"), LONG).unwrap();
    air.set_cuts(&[vec![deaf], vec![listener.id]]).unwrap();
    let mut elsewhere = guard.place();
    elsewhere.x_m += 200.0;
    air.move_stations(&[(guard.id, elsewhere)]).unwrap();
    fleet.play_through(15);
    for (id, words) in [
        (deaf, "no listener of the fence has invited it"),
        (listener.id, "hears no other relay"),
        (listener.id, "keeps its cell shut"),
        (guard.id, "it has moved"),
    ] {
        assert!(alarms(id).contains(words), "{id}: {}", alarms(id));
    }

    air.set_cuts(&[]).unwrap();
    air.move_stations(&[(guard.id, guard.place())]).unwrap();
    fleet.play_through(35);
    assert_eq!(fleet.result(0, 35)["sum"], 255);
    assert_eq!(all(), ["[]"; 3]);
}
