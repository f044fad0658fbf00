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
