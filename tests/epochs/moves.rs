//! `fleet move --ground`, with relays that stay where they stand, or in their crates.

use quiet_mesh_core::{Place, Role};
use quiet_mesh_scenario::{Scenario, Survey};
use quiet_mesh_testing::wait_until;
use serde_json::{Value, json};

use crate::fleet::{Fleet, ROVERS};

/// A fleet on a floor from 0 to `length_m`, which has counted `1 << id` for each rover in run 0.
fn on_a_floor(length_m: f64, camps: &[[[f64; 2]; 4]]) -> Fleet {
    let mut fleet = Fleet::unprovisioned_fence(&["census"]);
    fleet.change_scenario(|it| {
        it.stations.truncate(ROVERS);
        it.class.period_s = 600;
        let line = &mut it.ground.as_mut().unwrap().lines[0];
        (line[0].width_m, line[1].width_m, line[1].place.x_m) = (100.0, 100.0, length_m);
        it.areas = Vec::from_iter(
            camps
                .iter()
                .map(|it| it.map(|[x_m, y_m]| Place { x_m, y_m }).into()),
        );
        it.spread_over_floor();
        it.lay_fence().unwrap();
    });
    fleet.run("provision mesh --out fleet");
    fleet.count_each();
    fleet
}

impl Fleet {
    fn move_to(&self, rows: &str) -> Value {
        self.dir.write("new.csv", &format!("x_m,y_m\n{rows}\n"));
        self.change("move fleet --ground new.csv")
    }

    /// Repeats a move in `run`, and once more if that only passes the vote on. Returns the next run too.
    fn free_relays(&self, mut run: u64, rows: &str) -> (Value, u64) {
        let mut repeat = self.move_to(rows);
        if repeat["crew"].to_string().contains("passes the vote") {
            run = self.count_all_through(run, &repeat);
            repeat = self.move_to(rows);
        }
        assert_ne!(repeat["changes"]["retired"], json!([]));
        (repeat, run)
    }

    /// Returns the crew's steps, once `built.csv` is in force.
    fn take_survey(&self, rows: String) -> String {
        self.write("built.csv", &format!("id,x_m,y_m\n{rows}"));
        let change = self.change("move fleet --built built.csv");
        let next_run = self.status(0)["last_run"].as_u64().unwrap() + 1;
        self.play(next_run..=change["first_run"].as_u64().unwrap());
        wait_until(|| self.status(0)["last_run"] == change["first_run"]);
        change["crew"].to_string()
    }

    fn put_relays_up(&mut self, change: &Value) {
        for folder in change["folders"].as_array().unwrap() {
            let id = folder.as_str().unwrap().rsplit('-').next().unwrap();
            self.field_hardware(id.parse().unwrap(), change["out"].as_str().unwrap());
            self.tell_in_force(id.parse().unwrap(), change["out"].as_str().unwrap());
            self.start_station(id.parse().unwrap());
        }
    }

    fn scenario_of(&self, change: &Value) -> Scenario {
        let out = self.dir().join(change["out"].as_str().unwrap());
        (Survey::of_fleet(&out.join("scenario"), &Default::default()))
            .unwrap()
            .scenario
    }

    /// Plays on from run `from` until two runs of the `change` have passed, and returns the next.
    #[track_caller]
    fn count_all_through(&self, from: u64, change: &Value) -> u64 {
        let next = change["first_run"].as_u64().unwrap().max(from) + 2;
        for run in from..next {
            self.play_through(run);
            let (sum, report) = (self.result(0, run)["sum"].take(), self.client(0).run(run));
            assert_eq!(sum, 255, "{report:?}");
        }
        next
    }
}

#[test]
fn every_rover_is_counted_while_the_relays_of_a_floor_beside_are_in_their_crates() {
    for rows in ["0,250\n1500,250", "750,-1000\n750,1000"] {
        let fleet = on_a_floor(1_500.0, &[]);
        let change = fleet.move_to(rows);
        fleet.count_all_through(1, &change);
        let (old, mut both) = (fleet.scenario(), fleet.scenario_of(&change));
        let crated = Vec::from_iter(old.stations.len() as u16..both.stations.len() as u16);
        both.ground = old.ground;
        assert!(both.share_lost_without(&crated).unwrap() <= 0.01);
    }
}

/// The relays that are down in the first run of a floor that has grown to `length_m`, with the new ones all up.
fn down_in_the_first_run(length_m: u32) -> Value {
    let mut fleet = on_a_floor(650.0, &[]);
    let change = fleet.move_to(&format!("0,0\n{length_m},0"));
    for id in change["changes"]["added"].as_array().unwrap() {
        let id = id.as_u64().unwrap() as usize;
        fleet.field_hardware(id, change["out"].as_str().unwrap());
        fleet.start_station(id);
    }
    let next = fleet.count_all_through(1, &change);
    fleet.result(0, next - 2)["relays_down"].take()
}

#[test]
fn new_relays_in_reach_of_the_old_take_part_in_their_epoch_s_first_run() {
    assert_eq!(down_in_the_first_run(1_500), json!([]));
}

#[test]
#[should_panic(expected = "they have not heard")]
fn known_issue_so_do_those_further_out() {
    let down = down_in_the_first_run(5_000);
    assert_eq!(down, json!([]), "they have not heard");
}

/// Moves to a floor from 2 to 2.6 km. Returns the relays that are left, after each has been seen to stay put.
fn relays_after_a_whole_move(mut fleet: Fleet) -> Vec<quiet_mesh_scenario::Station> {
    let change = fleet.move_to("2000,0\n2600,0");
    assert!(change["crew"].to_string().contains("repeat this"));
    let run = fleet.count_all_through(1, &change);
    let early = fleet.move_to("2000,0\n2600,0");
    assert_eq!(early["epoch"], change["epoch"], "no new relay is up");

    fleet.put_relays_up(&change);
    (0..ROVERS).for_each(|id| _ = fleet.run(&format!("steer air move {id} {} 0", 2_000 + 80 * id)));
    let run = fleet.count_all_through(run, &change);
    let (repeat, run) = fleet.free_relays(run, "2000,0\n2600,0");
    let run = fleet.count_all_through(run, &repeat);
    assert_eq!(fleet.result(0, run - 1)["relays_down"], json!([]));

    let [both, last] = [change, repeat].map(|it| fleet.scenario_of(&it));
    assert_eq!(last.ground.as_ref().unwrap().lines.len(), 1);
    assert_eq!(last.positions()[ROVERS..], both.positions()[ROVERS..]);
    assert!(both.positions()[ROVERS..].starts_with(&fleet.scenario().positions()[ROVERS..]));
    Vec::from_iter((last.stations.into_iter()).filter(|it| it.role == Role::Relay))
}

#[test]
fn the_old_ground_keeps_its_relays_until_a_move_is_repeated_with_the_new_ones_up() {
    let relays = relays_after_a_whole_move(on_a_floor(650.0, &[]));
    assert!((relays.iter()).all(|it| it.colour.is_none() || it.place.x_m > 1_700.0));
}

#[test]
fn enough_of_them_stay_to_join_a_camp_to_the_new_floor() {
    let camp = [[0.0, -90.0], [200.0, -90.0], [200.0, 90.0], [0.0, 90.0]];
    let mut relays = relays_after_a_whole_move(on_a_floor(2_000.0, &[camp]));
    relays.retain(|it| (500.0..1_700.0).contains(&it.place.x_m));
    assert!(!relays.is_empty() && relays.iter().all(|it| it.colour.is_none()));
}

#[test]
fn a_floor_that_shrinks_keeps_its_fence_until_the_move_is_repeated() {
    let fleet = on_a_floor(3_000.0, &[]);
    let [first, retry] = [(); 2].map(|()| fleet.move_to("0,0\n600,0"));
    assert_eq!(retry["epoch"], first["epoch"], "that has not begun");
    let run = fleet.count_all_through(1, &first);
    let (repeat, _) = fleet.free_relays(run, "0,0\n600,0");
    assert_eq!(fleet.scenario_of(&first).fence(), fleet.scenario().fence());
    assert_ne!(repeat["changes"]["retired"], json!([]));
}

#[test]
fn a_width_that_cannot_be_read_is_refused() {
    let fleet = on_a_floor(650.0, &[]);
    for cell in ["200 m", ""] {
        let rows = format!("x_m,y_m,width_m\n0,0,200\n300,0,{cell}\n650,0,200\n");
        fleet.dir.write("new.csv", &rows);
        fleet.refuses(
            "fleet move fleet --ground new.csv --via fleet/station-0",
            "width_m",
        );
    }
}

#[test]
fn rovers_on_apertures_keep_their_ground_until_they_are_said_to_have_arrived() {
    let mut fleet = Fleet::provision("apertures");
    fleet.start("virtual");
    let change = fleet.move_to("1200,0\n1800,0");
    let lines = |change| fleet.scenario_of(change).ground.unwrap().lines;
    assert_eq!(lines(&change)[0], fleet.scenario().ground.unwrap().lines[0]);
    fleet.play(0..=change["first_run"].as_u64().unwrap());
    fleet.await_epoch(0, 1);
    assert_eq!(fleet.move_to("1200,0\n1800,0")["repeat"], true);
    let repeat = fleet.change("move fleet --ground new.csv --arrived");
    assert_eq!(lines(&repeat), lines(&change)[1..]);
}

#[test]
fn a_second_survey_still_asks_for_the_moves_of_the_first() {
    let fleet = on_a_floor(1_500.0, &[]);
    let scenario = fleet.scenario();
    let listeners = (0..)
        .zip(&scenario.stations)
        .filter(|it| it.1.colour.is_some());
    let survey = |count: usize, off_m: f64| {
        let strays = listeners.clone().skip(4).take(count);
        let rows = strays
            .map(|(id, it): (u16, _)| format!("{id},{},{}\n", it.place.x_m, it.place.y_m + off_m));
        fleet.take_survey(rows.collect())
    };
    assert!(survey(4, 260.0).contains("Move 4"));
    let second = survey(1, 0.0);
    assert!(
        second.contains("Move 3") && !second.contains("Add"),
        "{second}"
    );
}

#[test]
fn surveys_add_up_and_the_crew_is_asked_for_each_relay_that_none_has_listed() {
    let fleet = on_a_floor(600.0, &[]);
    let relays = fleet.scenario().fence().unwrap().stations;
    let survey = |listed: std::ops::Range<usize>| {
        let rows = (relays[listed].iter())
            .map(|it| format!("{},{},{}\n", it.id, it.place().x_m + 1.0, it.place().y_m));
        fleet.take_survey(rows.collect())
    };
    assert!(survey(3..relays.len()).contains("Survey 3 relays"));
    let last = format!(
        "Survey 1 relay that no survey has listed: {}.",
        relays[0].id
    );
    assert!(survey(1..3).contains(&last));
    assert!(!survey(0..1).contains("no survey"));
}

#[test]
fn a_repeat_names_the_parked_rovers_that_it_strands() {
    let mut fleet = Fleet::unprovisioned_fence(&["census"]);
    fleet.change_scenario(|it| {
        it.stations.truncate(ROVERS);
        it.class.period_s = 600;
        (4..8).for_each(|id| it.park(id));
        it.lay_fence().unwrap();
    });
    fleet.run("provision mesh --out fleet");
    fleet.count_each();
    let change = fleet.move_to("3000,0\n3600,0");
    let run = fleet.count_all_through(1, &change);
    fleet.put_relays_up(&change);
    let run = fleet.count_all_through(run, &change);
    let (repeat, _) = fleet.free_relays(run, "3000,0\n3600,0");
    assert!(
        repeat["crew"]
            .to_string()
            .contains("[4, 5, 6, 7] are parked"),
        "{repeat}"
    );
}

#[test]
fn a_move_from_an_area_takes_no_width_from_the_rovers() {
    let mut fleet = Fleet::unprovisioned_fence(&["census"]);
    fleet.change_scenario(|it| {
        let corners = [[0.0, -25.0], [650.0, -25.0], [650.0, 25.0], [0.0, 25.0]];
        it.areas = vec![corners.map(|[x_m, y_m]| Place { x_m, y_m }).into()];
        (it.ground, it.class.period_s) = (None, 600);
    });
    fleet.run("provision mesh --out fleet");
    fleet.count_each();
    fleet.dir.write("new.csv", "x_m,y_m\n0,0\n900,0\n");
    fleet.refuses(
        "fleet move fleet --ground new.csv --via fleet/station-0",
        "--floor-width",
    );
}
