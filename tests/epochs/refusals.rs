//! Changes that would stop the fleet, or undo another, and ways back from those that could.

use serde_json::json;

use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};

impl Fleet {
    /// Writes `built.csv`, with the first relays of the fence so far east of their places.
    fn survey(&self, relays: usize, east_m: f64) {
        let fence = self.scenario().fence().unwrap();
        let rows = (fence.stations.iter().take(relays))
            .map(|it| format!("{},{},{}\n", it.id, it.place().x_m + east_m, it.place().y_m));
        self.write(
            "built.csv",
            &format!("id,x_m,y_m\n{}", String::from_iter(rows)),
        );
    }
}

#[test]
fn a_survey_that_would_silence_the_fence_is_refused_and_one_of_a_few_relays_is_taken() {
    let fleet = in_the_field();
    fleet.survey(usize::MAX, 60.0);
    fleet.refuses(
        &format!("fleet move fleet --built built.csv {VIA}"),
        "datum",
    );
    fleet.survey(2, 30.0);
    fleet.change("move fleet --built built.csv");
}

#[test]
fn no_repeat_of_an_apply_undoes_a_survey_or_signs_an_empty_epoch() {
    let mut fleet = in_the_field();
    fleet.change_scenario(|it| it.algorithms.push("max".into()));
    let run = fleet.see_through(2, &fleet.change("apply fleet mesh"));
    let run = fleet.see_through(run + 1, &fleet.change("season fleet"));
    assert_eq!(fleet.change("apply fleet mesh")["repeat"], true);
    fleet.survey(2, 9.0);
    fleet.see_through(run + 1, &fleet.change("move fleet --built built.csv"));
    fleet.refuses(
        &format!("fleet apply fleet mesh {VIA}"),
        "older than the survey",
    );
}

#[test]
fn a_period_that_is_shorter_than_a_run_is_refused() {
    let fleet = in_the_field();
    fleet.change_scenario(|it| it.class.period_s = 1);
    fleet.refuses(&format!("fleet apply fleet mesh {VIA}"), "cannot be 1");
}

#[test]
fn a_retirement_that_would_cut_the_fence_in_two_is_refused() {
    let fleet = Fleet::empty();
    fleet.run("generate canyon --stations 140 --length 7000 --faults 0 --out mesh");
    fleet.run("provision mesh --out fleet");
    let fence = fleet.scenario().fence().unwrap();
    let middle = (fence.stations.iter()).filter(|it| (it.place().x_m - 3500.0).abs() < 1000.0);
    let ids = Vec::from_iter(middle.map(|it| it.id.to_string())).join(",");
    let line = format!("provision mesh --after fleet --out next --first-run 9 --retire {ids}");
    fleet.refuses(&line, "no chain of relays");
}

#[test]
fn an_old_copy_does_not_undo_the_fence_s_settings() {
    let mut fleet = in_the_field();
    fleet.back_up("safe/fleet");
    fleet.change_scenario(|it| it.relays.survey_error_m = Some(4.0));
    fleet.see_through(2, &fleet.change("apply fleet mesh"));
    fleet.write("new.csv", "x_m,y_m\n300,5\n");
    fleet.refuses(&format!("fleet add safe/fleet new.csv {VIA}"), "--scenario");
    fleet.change("add safe/fleet new.csv --scenario mesh");
    assert_eq!(
        fleet
            .roster("safe/fleet/epoch-2")
            .fence
            .unwrap()
            .design
            .survey_m,
        4.0
    );
}

#[test]
fn an_old_copy_takes_no_number_for_an_id_that_is_also_a_later_name() {
    let mut fleet = in_the_field();
    fleet.back_up("safe/fleet");
    fleet.see_through(2, &fleet.change("rename fleet 3 5"));
    let via = "--via fleet/station-1 --no-wait";
    fleet.refuses(&format!("fleet stolen safe/fleet 5 {via}"), "write id:5");
    fleet.run(&format!("fleet stolen safe/fleet id:3 {via}"));
    assert_eq!(fleet.roster("safe/fleet/epoch-2").retired, [3]);
}

#[test]
fn stations_of_a_late_round_come_back_with_their_inputs_in_the_next() {
    let mut fleet = in_the_field();
    fleet.make("late", "fleet", 3, "");
    fleet.give([3, ROVERS], "late");
    fleet.run("submit fleet/station-3 --add 1000");
    fleet.run("steer air cut 3");
    fleet.play(2..=3);
    fleet.run("steer air heal");
    quiet_mesh_testing::wait_until(|| fleet.status(3)["epoch"] == 1);
    fleet.change("stolen fleet 7");
    fleet.stations.remove(&7);
    fleet.play(4..=6);
    fleet.make("again", "fleet/epoch-2", 8, VIA);
    fleet.give(fleet.stations.keys().copied(), "again");
    fleet.play_until(7..12, |run| fleet.result(0, run)["sum"] == 1127);
}

/// The rival is from a copy that knows nothing of the round. Some have it from before the round's proposal.
#[test]
fn a_round_whose_proposal_a_station_has_held_gives_way_to_no_rival() {
    let mut fleet = in_the_field();
    fleet.back_up("safe/fleet");
    fleet.make("round", "fleet", 3, "--new-season");
    fleet.make("safe/one", "safe/fleet", 5, "");
    fleet.make("safe/two", "safe/one", 6, "");
    let last = ROVERS + fleet.status(0)["quorum"].as_u64().unwrap() as usize - 1;
    fleet.give(4..last, "round");
    fleet.play(2..=3);
    (4..last).for_each(|id| fleet.await_epoch(id, 1));
    fleet.give(5..last, "safe/two");
    // One more relay makes a quorum, and dies before it votes.
    fleet.give([last], "round");
    fleet.await_epoch(last, 1);
    fleet.play_to_phase(4, quiet_mesh_core::PhaseKind::Spread);
    fleet.stations.remove(&last);
    fleet.play(4..=7);
    for id in [5, ROVERS] {
        assert!(fleet.alarms(id).contains("stays in epoch 1"), "{id}");
        assert_eq!(fleet.status(id)["epoch"], 1);
    }
    fleet.refuses("rekey fleet/station-4 --from safe/two", "does not follow");
    let line = format!("provision mesh --out again --first-run 9 {VIA} --after");
    fleet.refuses(&format!("{line} fleet"), "may have had a quorum");

    // The rival has the next number.
    fleet.make("draft", "round", 9, "");
    fleet.run(&format!("{line} draft"));
    fleet.give(fleet.stations.keys().copied(), "again");
    fleet.play_until(8..12, |run| fleet.result(0, run)["count"] == ROVERS);
}

#[test]
fn a_round_that_has_committed_gives_way_to_no_rival() {
    let fleet = in_the_field();
    fleet.back_up("safe/fleet");
    fleet.make("round", "fleet", 3, "");
    fleet.give(fleet.stations.keys().copied(), "round");
    fleet.play(2..=4);
    quiet_mesh_testing::wait_until(|| fleet.has("fleet/station-0/identity/epoch-1/proven"));
    fleet.make("safe/one", "safe/fleet", 8, "");
    fleet.make("safe/two", "safe/one", 9, "");
    fleet.refuses("rekey fleet/station-0 --from safe/two", "does not follow");
}

#[test]
fn a_fence_is_taken_away_only_while_the_rovers_are_on() {
    let mut fleet = in_the_field();
    fleet.run("plan mesh --fence none --runs 0 --out bare");
    fleet.stations.retain(|id, _| !(1..ROVERS).contains(id));
    fleet.change("apply fleet bare --unfenced");
    fleet.play_through(2);
    fleet.stations.remove(&0);
    fleet.play(3..=8);
    (0..ROVERS).for_each(|id| fleet.start_station(id));
    let run = fleet.play_until(9..16, |_| fleet.status(0)["last_commit"]["epoch"] == 1);
    assert_eq!(fleet.result(0, run)["season_sum"], 255);
}

#[test]
fn a_fleet_that_gets_its_first_fence_over_the_air_goes_on() {
    let mut fleet = Fleet::huddled();
    fleet.run("plan mesh --fence new --runs 0 --out fenced");
    let change = fleet.change("apply fleet fenced");
    let first_run = change["first_run"].as_u64().unwrap();
    fleet.play(1..=first_run - 1);
    for id in ROVERS..ROVERS + change["folders"].as_array().unwrap().len() {
        fleet.field_hardware(id, "fleet/epoch-1");
        fleet.start_station(id);
    }
    fleet.play_until(first_run..first_run + 4, |run| {
        fleet.result(0, run)["sum"] == 255
    });
}

#[test]
fn a_theft_is_signed_with_no_station_at_hand() {
    let fleet = in_the_field();
    fleet.play(2..=9);
    fleet.refuses("fleet stolen fleet 3", "--via");
    let told = [(); 2].map(|()| crate::common::json(fleet.dir(), "fleet stolen fleet 3 --no-wait"));
    assert_eq!(
        told.map(|it| json!([it["stage"], it["epoch"]])),
        [(); 2].map(|()| json!(["signed", 1]))
    );
    fleet.copy("fleet/epoch-1/announcement", "announcement");
    fleet.give([0], "announcement");
    fleet.play(10..=12);
    assert_eq!(fleet.result(0, 12)["sum"], 255 - 8);
    assert!(fleet.result(3, 12).is_null());
}

#[test]
fn a_theft_that_is_signed_apart_rests_on_no_change_that_has_lapsed() {
    for retired in [3, 4] {
        let fleet = in_the_field();
        let options = format!("--over-the-air --retire {retired}");
        fleet.make("fleet/epoch-1", "fleet", 4, &options);
        fleet.play(2..=24);
        let carry =
            |epoch| format!("rekey fleet/station-0 --from fleet/epoch-{epoch}/announcement");
        fleet.refuses(&carry(1), "it has lapsed");
        let theft = "fleet stolen fleet 3 --no-wait";
        if retired == 3 {
            fleet.refuses(theft, "say --after 0");
        } else {
            assert!(fleet.run(theft).contains("--after"));
            fleet.refuses(&carry(2), "epoch 0, which this station is in");
        }
        let sign = |()| crate::common::json(fleet.dir(), &format!("{theft} --after 0"));
        let [first, again] = [(); 2].map(sign).map(|it| it["epoch"].as_u64().unwrap());
        assert_eq!(first, again);
        fleet.run(&carry(first));
        fleet.play(25..=27);
        assert_eq!(fleet.result(0, 27)["sum"], 255 - 8);
    }
}

#[test]
fn hardware_that_mends_a_theft_which_was_signed_apart_stays_in_until_it_is_stolen_too() {
    let fleet = Fleet::fenced(&["census"]);
    let steal = |id| fleet.run(&format!("fleet stolen fleet {id} --no-wait"));
    let sign = |epoch: u64, options| {
        let [last, out] = [epoch - 1, epoch].map(|it| format!("fleet/epoch-{it}"));
        fleet.make(
            &out,
            &last,
            10 * epoch,
            &format!("--over-the-air {options}"),
        );
    };
    let retired_in = |epoch| fleet.roster(&format!("fleet/epoch-{epoch}")).retired;
    steal(4);
    sign(2, "--reinstate 4");
    sign(3, "--new-season");
    steal(5);
    steal(4);
    assert_eq!([3, 4, 5].map(retired_in), [&[][..], &[5], &[4, 5]]);
}

#[test]
fn nor_does_that_of_a_relay_once_it_is_repeated_as_the_command_says() {
    let fleet = in_the_field();
    fleet.make("fleet/epoch-1", "fleet", 4, "--over-the-air --new-season");
    fleet.play(2..=24);
    let theft = format!("fleet stolen fleet {} --no-wait", fleet.stations.len() - 3);
    fleet.run(&theft);
    fleet.run(&format!("{theft} --after 0"));
    fleet.give([0], "fleet/epoch-3/announcement");
    fleet.play(25..=27);
    fleet.await_epoch(0, 3);
}

#[test]
fn a_station_that_was_away_does_not_call_the_epoch_in_force_lapsed() {
    let mut fleet = in_the_field();
    fleet.stations.remove(&5);
    fleet.change("season fleet");
    fleet.play(2..=27);
    fleet.stations.retain(|&id, _| id == 0);
    fleet.start_station(5);
    fleet.play_through(28);
    let line = "provision mesh --first-run 30 --out keys --after fleet/epoch-1";
    fleet.refuses(
        &format!("{line} --via fleet/station-5"),
        "cannot tell whether",
    );
    fleet.run(&format!("{line} --via fleet/station-0"));
}

#[test]
fn an_epoch_by_hand_brings_no_change_back_that_has_lapsed() {
    let mut fleet = in_the_field();
    fleet.run("fleet season fleet --via fleet/station-5");
    fleet.stations.remove(&5);
    fleet.play(2..=28);
    fleet.result(0, 28);
    let line = |out, after| format!("provision mesh --first-run 30 --out {out} --after {after}");
    let via = crate::field::VIA;
    fleet.refuses(
        &format!("{} {via}", line("keys", "fleet/epoch-1")),
        "has lapsed",
    );
    fleet.back_up("copy/fleet");
    let said = crate::common::run(fleet.dir(), &line("copy/keys", "copy/fleet/epoch-1")).stderr;
    assert!(String::from_utf8_lossy(&said).contains("season 1 begins"));
    fleet.run(&format!("{} {via}", line("keys", "fleet")));
    fleet.give(fleet.stations.keys().copied(), "keys");
    fleet.play(29..=31);
    assert_eq!(fleet.result(0, 31)["season_sum"], 255);
}

#[test]
fn a_stopped_rover_catches_up_although_its_computer_s_date_is_behind_the_operator_s() {
    let mut fleet = Fleet::huddled();
    fleet.run("steer air cut 3");
    fleet.announce(6, "");
    fleet.play(1..=9);
    quiet_mesh_testing::wait_until(|| crate::erasure::keys_of(&fleet, 3, 0).run() == 9);
    fleet.stations.remove(&3);
    let keys = std::fs::File::open(fleet.dir().join("fleet/station-3/identity/epoch-0/keys"));
    let yesterday = std::time::SystemTime::now() - std::time::Duration::from_secs(86_400);
    keys.unwrap().set_modified(yesterday).unwrap();
    fleet.copy("next/announcement", "announcement");
    fleet.give([3], "announcement --catch-up");
    assert!(crate::erasure::keys_of(&fleet, 3, 1).run() >= 9);
}

#[test]
fn rivals_differ_in_name_and_keys_although_the_date_has_gone_back() {
    let fleet = Fleet::fenced(&["census"]);
    let mut roster: serde_json::Value =
        serde_json::from_str(&fleet.dir.read("fleet/roster.json")).unwrap();
    roster["issued_ms"] = json!(1u64 << 43);
    fleet.write("fleet/roster.json", &roster.to_string());
    fleet.back_up("other/fleet");
    fleet.make("other/lost", "other/fleet", 5, "--over-the-air --replace 3");
    fleet.make("won", "fleet", 5, "--over-the-air --replace 4");
    fleet.make("later", "won", 9, "--over-the-air --retire 6");
    let [lost, won] = ["other/lost", "won"].map(|it| fleet.roster(it));
    assert!(lost.epoch == won.epoch && lost.serial() != won.serial());
    assert!(fleet.opens("won/station-4", "later"));
    assert!(!fleet.opens("other/lost/station-3", "later"));
}
