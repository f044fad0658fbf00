//! What the same words do a second time.

use quiet_mesh_testing::wait_until;
use serde_json::json;

use crate::common::process::Process;
use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};

#[test]
fn a_rover_that_missed_runs_cannot_show_that_a_spare_was_in_none() {
    for verb in ["stolen", "replace"] {
        let mut fleet = in_the_field();
        let line = format!("{verb} fleet {ROVERS}");
        fleet.change(&line);
        fleet.stations.remove(&ROVERS);
        fleet.play(2..=4);
        fleet.stations.remove(&0);
        fleet.copy("fleet/epoch-1", "copy");
        fleet.field_hardware(ROVERS, "copy");
        fleet.erase("copy");
        fleet.start_station(ROVERS);
        fleet.play(5..=8);
        assert_eq!(fleet.result(1, 8)["relays_down"], json!([]));
        fleet.stations.remove(&ROVERS);
        fleet.play_through(9);
        fleet.start_station(0);
        fleet.play(10..=12);
        fleet.result(0, 12);
        assert_eq!(fleet.change(&line)["epoch"], 2);
    }
}

#[test]
fn an_epoch_by_hand_gives_out_another_folder_so_no_later_command_is_a_repeat() {
    for line in [&format!("stolen fleet {ROVERS}"), "replace fleet 3"] {
        let mut fleet = in_the_field();
        fleet.change(line);
        fleet.stations.retain(|id, _| ![3, ROVERS].contains(id));
        fleet.play(2..=4);
        fleet.make("hand", "fleet/epoch-1", 6, VIA);
        fleet.give(fleet.stations.keys().copied(), "hand");
        fleet.play(5..=7);
        fleet.result(0, 7);
        assert_eq!(fleet.change(line)["repeat"], false);
    }
}

#[test]
fn a_move_that_is_killed_in_its_wait_keeps_the_old_ground_at_its_repeat() {
    let mut fleet = Fleet::provision("apertures");
    fleet.start("virtual");
    fleet.write("new.csv", "x_m,y_m\n1200,0\n1800,0\n");
    let line = "move fleet --ground new.csv";
    let command = Process::start(fleet.dir(), &format!("fleet {line} {VIA} --wait"), "log");
    wait_until(|| fleet.dir.read("log").contains("is due with"));
    fleet.refuses(&format!("fleet stolen fleet 0 {VIA}"), "--via another");
    drop(command);
    fleet.play(0..=fleet.roster("fleet/epoch-1").first_run);
    fleet.await_epoch(0, 1);
    assert_eq!(fleet.change(line)["epoch"], 1);
}

#[test]
fn the_theft_of_a_relay_s_spare_is_no_repeat() {
    for names_it in [true, false] {
        let (fleet, line) = (in_the_field(), format!("stolen fleet {ROVERS}"));
        fleet.change(&line);
        fleet.copy(&format!("fleet/epoch-1/station-{ROVERS}"), "loot");
        assert_eq!(fleet.change(&line)["repeat"], true);
        let second = match names_it {
            true => {
                fleet
                    .change_while_playing(2, &format!("{line} --joined 1"))
                    .0
            }
            false => {
                fleet.play(2..=4);
                assert_eq!(fleet.change(&format!("{line} --joined 0"))["repeat"], true);
                fleet.change(&line)
            }
        };
        assert_eq!(
            json!([second["repeat"], second["epoch"]]),
            json!([false, 2])
        );
        assert!(
            !fleet.opens("loot", "fleet/epoch-2")
                && fleet.opens("fleet/station-1", "fleet/epoch-2")
        );
        fleet.refuses(&format!("fleet {line} --joined 7 {VIA}"), "no epoch 7");
    }
}

#[test]
fn a_repeat_hands_the_same_change_to_another_station() {
    for last_run in [1, 3, 9] {
        let mut fleet = in_the_field();
        fleet.run("fleet replace fleet 3 --via fleet/station-7");
        fleet.stations.remove(&7);
        fleet.play(2..=last_run);
        fleet.result(0, last_run);
        let (told, run) = fleet.change_while_playing(last_run + 1, "replace fleet 3 --wait");
        assert_eq!(json!([told["repeat"], told["epoch"]]), json!([true, 1]));
        assert_eq!(fleet.result(0, run)["sum"], 127 - 8);
    }
}
