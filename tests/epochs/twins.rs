//! What a change of the rovers must not show of them.

use quiet_mesh_core::Timing;
use quiet_mesh_scenario::Post;

use crate::common::taps::{Recording, dense_posts, difference};
use crate::fleet::{Fleet, ROVERS};
use crate::succession::AIR;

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
        it.relays.thin = Some(false);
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
        "provision mesh --after fleet --out next --first-run 4 --unfenced {AIR}"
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

/// Takes a fleet through every command of `fleet`. Its `twin` decides all that concerns the rovers.
/// Returns what is public of each epoch, and the taps.
fn season(twin: usize, dead_relay: Option<usize>) -> (Vec<String>, Vec<Recording>) {
    let mut fleet = provisioned(|it| {
        it.stations.truncate(ROVERS);
        for rover in it.stations.iter_mut().filter(|_| twin > 0) {
            (rover.place.x_m, rover.place.y_m) = (600.0 - rover.place.x_m / 4.0, 10.0);
        }
        it.park(6);
        it.lay_fence().unwrap();
        it.posts = Post::numbered(dense_posts(it).iter().step_by(5).map(|it| it.place));
    });
    fleet.count_each();
    let first_added = fleet.stations.len();
    fleet.stations.remove(&(1 + twin));
    dead_relay.inspect(|id| _ = fleet.stations.remove(id));
    fleet.run(&format!(
        "submit fleet/station-0 --add {}",
        1 + 1_000_000 * twin
    ));
    let relay = fleet.scenario().stations[ROVERS].place;
    fleet.write(
        "new.csv",
        &format!("x_m,y_m\n{},5\n400,0\n", 50 + 500 * twin),
    );
    fleet.write(
        "built.csv",
        &format!("id,x_m,y_m\n{ROVERS},{},{}\n", relay.x_m + 2.0, relay.y_m),
    );
    fleet.write("ground.csv", "x_m,y_m\n0,0\n900,0\n");
    let mut public = Vec::new();
    let mut timings = vec![Timing::of(&fleet.roster("fleet").class)];
    for line in [
        "add fleet new.csv",
        &format!("stolen fleet {}", [3, first_added][twin]),
        &format!("replace fleet {}", 4 + twin),
        "move fleet --built built.csv",
        "move fleet --ground ground.csv",
    ] {
        let change = fleet.change(line);
        // A move's announcement is long, and takes one run more to cross.
        let next_run = timings.len() as u64;
        let is_long = line.starts_with("move") && change["first_run"] == next_run + 3;
        if is_long {
            fleet.play_through(next_run);
            assert_eq!(fleet.result(0, next_run)["follows"], next_run - 1);
        }
        let first_run = fleet.see_through(next_run + u64::from(is_long), &change);
        let it = fleet.roster(change["out"].as_str().unwrap());
        timings.resize(first_run as usize, timings[timings.len() - 1].clone());
        timings.push(Timing::of(&it.class));
        public.push(format!("{:?}", (it.start().ns, it.class, it.fence)));
    }
    let tap = fleet.dir().join("air/tap");
    let read = |(run, timing)| Recording::read(&tap.join(format!("run-{run}.csv")), timing);
    (public, timings.iter().enumerate().map(read).collect())
}

#[test]
fn twins_have_one_fence_one_class_and_one_tap_through_every_change() {
    let [(public, taps), twin] = [0, 1].map(|it| season(it, None));
    assert_eq!(public, twin.0);
    assert_eq!(difference(&taps, &twin.1), None);
    assert!(
        difference(&taps, &season(0, Some(ROVERS + 1)).1).is_some(),
        "the control"
    );
}

#[test]
fn a_root_whose_card_is_gone_does_not_foretell_a_theft() {
    let taps = |is_stolen: bool| {
        let mut fleet = provisioned(|it| {
            // Only a post at the edge of its reach can tell one proposer from its neighbour.
            let places = (0..200).map(|nth| {
                let (metres, (y, x)) = (1_000.0 + 6.0 * f64::from(nth), f64::from(nth).sin_cos());
                let (x_m, y_m) = (325.0 + metres * x, metres * y);
                quiet_mesh_core::Place { x_m, y_m }
            });
            it.posts = Post::numbered(Vec::from_iter(places));
        });
        fleet.count_each();
        let played = fleet.roster("fleet").fleet(&Default::default()).unwrap();
        let layout = played.fence().unwrap();
        let stations = (0..).zip(&layout.fence().stations);
        let root = stations.min_by_key(|it| layout.rank(it.0)).unwrap().1.id;
        fleet.erase(&format!("fleet/station-{root}/identity"));
        fleet.play_through(1);
        if is_stolen {
            assert_eq!(fleet.change("stolen fleet 7")["first_run"], 4);
        }
        fleet.play(2..=3);
        fleet.await_epoch(0, is_stolen.into());
        let timing = Timing::of(&fleet.roster("fleet").class);
        let tap = |run| fleet.dir().join(format!("air/tap/run-{run}.csv"));
        [2, 3].map(|run| Recording::read(&tap(run), &timing))
    };
    assert_eq!(difference(&taps(true), &taps(false)), None);
}

#[test]
fn a_rover_that_restarts_after_a_run_that_no_rover_has_entered_takes_a_change() {
    let mut fleet = provisioned(|_| ());
    fleet.count_each();
    fleet.stations.retain(|&id, _| id == 0 || id >= ROVERS);
    fleet.run("steer air hold 1 --slot 1 --wait");
    fleet.restart(0);
    fleet.play_through(1);
    let outcome = fleet
        .dir
        .answer("result fleet/station-0 --run 1 --wait --json");
    assert_eq!(outcome["abort"]["rovers_heard"], 0, "{outcome}");
    fleet.restart(0);
    fleet.run("fleet season fleet --via fleet/station-0");
}
