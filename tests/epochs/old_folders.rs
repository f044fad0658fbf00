//! Backups of the operator's folders.

use crate::field::{VIA, in_the_field};
use crate::fleet::Fleet;
use crate::history::AIR;

const LACKS: &str = "lacks this station's epoch 1";

impl Fleet {
    /// Puts `fleet` back as it was provisioned, after its `epochs` were made.
    pub fn lose(&self, epochs: &[&str]) {
        epochs.iter().for_each(|it| self.erase(it));
        self.write(
            "fleet/history",
            self.dir.read("fleet/history").lines().next().unwrap(),
        );
        self.write("fleet/history-link", "");
    }
}

#[test]
fn a_backup_beside_the_folder_is_neither_used_nor_changed() {
    let fleet = in_the_field();
    for file in ["roster.json", "fence.json", "history"] {
        fleet.dir.write(
            &format!("fleet.bak/{file}"),
            &fleet.dir.read(&format!("fleet/{file}")),
        );
    }
    let history = fleet.dir.read("fleet.bak/history");
    fleet.change("stolen fleet 3");
    assert_eq!(fleet.dir.read("fleet.bak/history"), history);
}

#[test]
fn no_station_goes_from_one_chain_to_another() {
    for last_run in [1, 5] {
        let fleet = in_the_field();
        fleet.change("stolen fleet 3");
        fleet.play(2..=last_run);
        fleet.lose(&["fleet/epoch-1"]);
        fleet.refuses(&format!("fleet stolen fleet 4 {VIA}"), "do not know of");
        fleet.make("one", "fleet", 20, AIR);
        fleet.make("two", "one", 20, AIR);
        fleet.make("three", "two", 20, "");
        fleet.refuses("rekey fleet/station-0 --from one", "epoch 1");
        fleet.refuses("rekey fleet/station-0 --from two/announcement", LACKS);
        fleet.refuses("rekey fleet/station-0 --from three", LACKS);
        fleet.refuses(&format!("fleet stolen fleet 4 {VIA}"), "do not know of");
    }
}

#[test]
fn an_operator_with_old_folders_goes_on_from_a_station_s_epoch() {
    let mut fleet = in_the_field();
    fleet.change("stolen fleet 3");
    fleet.make("season", "fleet/epoch-1", 4, "--over-the-air --new-season");
    fleet.give([0], "season");
    fleet.play(2..=5);
    fleet.run("submit fleet/station-1 --add 1000");
    fleet.lose(&["fleet/epoch-1", "season"]);
    fleet.make("astray", "fleet", 8, "");
    fleet.refuses(
        &format!("provision mesh --after astray --out next --first-run 8 {VIA}"),
        "erase it first",
    );
    fleet.erase("astray");
    assert_eq!(fleet.make("next", "fleet", 8, VIA)["epoch"], 3);
    assert!(!fleet.has("next/station-3"));
    fleet.stations.remove(&3);
    fleet.give(fleet.stations.keys().copied(), "next");
    fleet.play(6..=9);
    assert_eq!(fleet.result(0, 9)["season_sum"], 1000);

    fleet.see_through(10, &fleet.change("stolen fleet 4"));
    fleet.make("season", "fleet/epoch-4", 15, "--over-the-air --new-season");
    fleet.give([0], "season");
    fleet.play(13..=16);
    let result = fleet.result(0, 16);
    assert_eq!([&result["count"], &result["season_sum"]], [6, 0]);
}

#[test]
fn an_erased_restore_leaves_the_folders_as_old_as_they_were() {
    let mut fleet = in_the_field();
    fleet.see_through(2, &fleet.change("replace fleet 4"));
    fleet.lose(&["fleet/epoch-1"]);
    for given in [None, Some(0), Some(1)] {
        fleet.make("next", "fleet", 700, VIA);
        let next = fleet.roster("next");
        assert!(next.retired.is_empty() && next.joined[&4] == 1);
        fleet.give(given, "next");
        fleet.erase("next");
        for way in [AIR, &format!("{AIR} {VIA}"), "--json"] {
            let line = format!("provision mesh --after fleet --out next --first-run 20 {way}");
            fleet.refuses(&line, "by hand");
        }
        fleet.refuses(&format!("fleet stolen fleet 3 {VIA}"), "make one by hand");
    }
    fleet.make("next", "fleet", 7, VIA);
    fleet.give(fleet.stations.keys().copied(), "next");
    fleet.play(5..=8);
    assert_eq!(fleet.result(0, 8)["sum"], 255);
}

#[test]
fn hardware_that_was_replaced_before_the_backup_gets_no_folder_of_the_restore() {
    for thief in [3, 4] {
        let mut fleet = in_the_field();
        fleet.copy("fleet/station-4", "worn");
        let run = fleet.see_through(2, &fleet.change("replace fleet 4"));
        let history = fleet.dir.read("fleet/history");
        let run = fleet.see_through(run + 1, &fleet.change(&format!("stolen fleet {thief}")));
        fleet.erase("fleet/epoch-2");
        for file in ["history", "history-link", "epoch-1/history"] {
            fleet.write(&format!("fleet/{file}"), &history);
        }
        let back = if thief == 4 { "--reinstate 4" } else { "" };
        fleet.make("next", "fleet/epoch-1", run + 3, &format!("{VIA} {back}"));
        fleet.refuses("rekey worn --from next", "is replaced in that epoch");
    }
}

#[test]
fn folders_that_have_moved_together_find_each_other() {
    let mut fleet = in_the_field();
    fleet.make("season", "fleet", 4, AIR);
    fleet.give([0], "season");
    fleet.play(2..=4);
    fleet.see_through(5, &fleet.change("stolen season 3"));
    fleet.rename("season", "season-2");
    let changes = fleet.change("stolen fleet 4")["changes"].take();
    assert_eq!(changes["taken_back"], serde_json::json!([]));
}
