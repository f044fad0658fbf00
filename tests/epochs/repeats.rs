//! What the same words do a second time.

use quiet_mesh_testing::wait_until;
use serde_json::json;

use crate::common::process::Process;
use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};

#[test]
fn no_repeat_shuts_out_a_spare_or_adds_a_rover_while_its_folder_is_still_there() {
    let replace = format!("replace fleet {ROVERS}");
    for (line, via) in [(&*replace, 0), ("add fleet new.csv", ROVERS + 1)] {
        let fleet = in_the_field();
        fleet.write("new.csv", "x_m,y_m\n300,5\n");
        let folder = fleet.change(line)["folders"][0].take();
        fleet.play(2..=5);
        for _ in 0..2 {
            fleet.refuses(
                &format!("fleet {line} --via fleet/station-{via}"),
                "are still in",
            );
        }
        fleet.erase(folder.as_str().unwrap());
        assert_eq!(fleet.change(line)["epoch"], 2);
    }
}

#[test]
fn a_copy_that_was_made_during_a_wait_says_so_once_and_then_closes_the_next_season() {
    let fleet = in_the_field();
    let command = Process::start(
        fleet.dir(),
        &format!("fleet season fleet {VIA} --wait"),
        "log",
    );
    wait_until(|| fleet.dir.read("log").contains("Waiting"));
    drop(command);
    fleet.play(2..=5);
    fleet.refuses(&format!("fleet season fleet {VIA}"), "has taken force");
    fleet.change("season fleet");
    fleet.play(6..=8);
    assert_eq!(fleet.status(0)["season"], 2);
}

#[test]
fn a_change_that_undoes_the_one_under_way_is_made() {
    let mut fleet = in_the_field();
    let run = fleet.see_through(2, &fleet.change("retire fleet 3"));
    fleet.change("replace fleet 3");
    let (undo, run) = fleet.change_while_playing(run + 1, "retire fleet 3 --wait");
    assert_eq!(json!([undo["repeat"], undo["epoch"]]), json!([false, 3]));
    let most = Vec::from_iter((ROVERS..ROVERS + 9).map(|it| it.to_string()));
    fleet.change(&format!("voters fleet {}", most.join(",")));
    let (_, run) = fleet.change_while_playing(run + 1, "voters fleet --all");
    fleet.play(run + 1..=run + 6);
    assert_eq!(fleet.status(0)["voters"], fleet.stations.len() - ROVERS);
}

#[test]
fn an_epoch_by_hand_gives_out_another_folder_so_no_later_command_is_a_repeat() {
    let theft = format!("stolen fleet {ROVERS}");
    let of_the_spare = format!("{theft} --joined 1");
    for (line, again) in [
        (&*theft, &*of_the_spare),
        ("replace fleet 3", "replace fleet 3"),
    ] {
        let mut fleet = in_the_field();
        fleet.change(line);
        fleet.stations.retain(|id, _| ![3, ROVERS].contains(id));
        fleet.play(2..=4);
        fleet.make("hand", "fleet/epoch-1", 6, VIA);
        fleet.give(fleet.stations.keys().copied(), "hand");
        fleet.play(5..=7);
        fleet.result(0, 7);
        assert_eq!(fleet.change(again)["repeat"], false);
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
    fleet.play(0..=fleet.roster("fleet/epoch-1").not_before);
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
                    .change_while_playing(2, &format!("{line} --joined 1 --no-wait"))
                    .0
            }
            false => {
                fleet.play(2..=4);
                assert_eq!(fleet.change(&format!("{line} --joined 0"))["repeat"], true);
                fleet.back_up("other/fleet");
                fleet.erase("other/fleet/stolen");
                for copy in ["fleet", "fleet", "other/fleet"] {
                    let repeat = format!("fleet stolen {copy} {ROVERS} {VIA}");
                    fleet.refuses(&repeat, "say --joined 1");
                }
                fleet.change(&format!("{line} --joined 1"))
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
