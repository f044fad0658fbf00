//! What a change of the rovers must not show of them.

use quiet_mesh_core::Timing;
use quiet_mesh_scenario::Post;

use crate::fleet::{Fleet, ROVERS};
use crate::history::AIR;

fn provisioned(prepare: impl FnOnce(&mut quiet_mesh_scenario::Scenario)) -> Fleet {
    let fleet = Fleet::unprovisioned_fence(&["census"]);
    fleet.change_scenario(|it| it.class.period_s = 600);
    fleet.change_scenario(prepare);
    fleet.run("provision mesh --out fleet");
    fleet
}

#[test]
fn the_theft_of_the_rover_whose_id_follows_the_relays_changes_no_timing() {
    let mut fleet = provisioned(|_| ());
    fleet.count_each();
    let first = fleet.stations.len();
    fleet.dir.write("new.csv", "x_m,y_m\n300,5\n400,0\n");
    fleet.see_through(1, &fleet.change("add fleet new.csv"));
    fleet.see_through(4, &fleet.change(&format!("stolen fleet {first}")));
    fleet.see_through(7, &fleet.change("stolen fleet 3"));
    let timings = [1, 2, 3].map(|epoch| {
        let roster = fleet.roster(&format!("fleet/epoch-{epoch}"));
        let played = roster.fleet(&Default::default()).unwrap().timing().clone();
        (Timing::of(&roster.class), played, roster.shift_ns)
    });
    assert!(timings[0] == timings[1] && timings[1] == timings[2]);
}

#[test]
fn a_rover_that_leaves_the_fence_is_heard_no_further_than_any_other() {
    let mut fleet = provisioned(|it| {
        it.stations.truncate(ROVERS);
        it.park(7);
        it.lay_fence().unwrap();
        // Beyond the covers, and in a relay's reach of the floor's east end.
        let places = (0..50).map(|nth| {
            let (y, x) = (f64::from(nth) * 0.126).sin_cos();
            let (x_m, y_m) = (600.0 + 1_480.0 * x, 1_480.0 * y);
            quiet_mesh_core::Place { x_m, y_m }
        });
        it.posts = Post::numbered(Vec::from_iter(places));
    });
    fleet.count_each();
    fleet.change_scenario(|it| (it.stations[7].duty, it.stations[7].colour) = (None, None));
    let said = fleet.run(&format!(
        "provision mesh --after fleet --out next --first-run 4 {AIR}"
    ));
    fleet.give([0], "next");
    fleet.play(1..=4);
    let [east, west] = [(5, 600), (6, 0)].map(|(run, x_m)| {
        fleet.run(&format!("steer air move 7 {x_m} 0"));
        fleet.play_through(run);
        assert_eq!(fleet.result(0, run)["sum"], 255);
        let timing = Timing::of(&fleet.roster("next").class);
        let is_in_a_cell = |slot| timing.block_at(slot).unwrap().kind.opens_cells();
        let heard = fleet.tap(run).into_iter().filter(|it| is_in_a_cell(it.0));
        std::collections::BTreeSet::from_iter(heard.map(|it| it.1))
    });
    assert_eq!(east, west);
    assert!(said.contains("a relay's mast"), "{said}");
}
