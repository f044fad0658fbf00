//! Old copies of the operator's folder.

use serde_json::json;

use crate::field::{VIA, in_the_field};
use crate::fleet::{Fleet, ROVERS};

impl Fleet {
    /// Copies the operator's part of `fleet` to a folder that has no other near it.
    pub fn back_up(&self, to: &str) {
        self.dir.write(&format!("{to}/.keep"), "");
        for entry in self.dir().join("fleet").read_dir().unwrap() {
            let name = entry.unwrap().file_name().into_string().unwrap();
            if !name.starts_with("station-") {
                self.copy(&format!("fleet/{name}"), to);
            }
        }
    }

    /// Plays from `next_run` until a change has committed, with its new hardware switched on.
    pub fn see_committed(&mut self, next_run: u64, line: &str) -> u64 {
        let change = self.change(line);
        let first_run = change["first_run"].as_u64().unwrap();
        assert!(first_run < next_run + 5, "{change}");
        for run in next_run..first_run - 1 {
            self.play_through(run);
            assert_eq!(self.result(0, run)["follows"], run - 1);
        }
        self.see_through(next_run.max(first_run - 1), &change)
    }
}

#[test]
fn a_backup_beside_the_folder_is_not_changed() {
    let fleet = in_the_field();
    fleet.back_up("fleet.bak");
    fleet.change("stolen fleet 3");
    assert!(fleet.has("fleet/epoch-1") && !fleet.has("fleet.bak/given.json"));
}

#[test]
fn the_first_copy_reports_thefts_after_every_kind_of_change() {
    let mut fleet = in_the_field();
    fleet.back_up("safe/first");
    let added = fleet.stations.len();
    fleet.write("new.csv", "name,x_m,y_m\nAda,300,5\nBo,310,5\n");
    fleet.write("ground.csv", "x_m,y_m\n0,0\n700,0\n1400,0\n");
    fleet.copy("fleet/station-4", "worn");
    let mut run = 1;
    for line in [
        "replace fleet 4",
        "add fleet new.csv",
        "move fleet --ground ground.csv",
        "stolen fleet 3",
    ] {
        run = fleet.see_committed(run + 1, line);
    }
    let (relay, mut loot) = (added + 2, vec!["worn".to_owned()]);
    for (id, name) in [
        (added, "Ada".into()),
        (4, "4".into()),
        (relay, relay.to_string()),
    ] {
        let copy = format!("copy-{id}/fleet");
        fleet.rename("safe/first", &copy);
        fleet.dir.write("safe/.keep", "");
        fleet.copy(&copy, "safe/first");
        loot.push(format!("loot-{id}"));
        fleet.copy(&format!("fleet/station-{id}"), &format!("loot-{id}"));
        let theft = fleet.change(&format!("stolen {copy} {name}"));
        let out = theft["out"].as_str().unwrap();
        assert!(loot.iter().all(|it| !fleet.opens(it, out)));
        run = fleet.see_through(run + 1, &theft);
    }
    fleet.play(run + 1..=run + 2);
    let result = fleet.result(0, run + 2);
    let told = json!([result["count"], result["sum"], result["relays_down"]]);
    assert_eq!(told, json!([ROVERS - 1, 255 - 8 - 16, []]));

    // Only a scenario has the floor.
    fleet.write("more.csv", "x_m,y_m\n320,5\n");
    fleet.refuses(
        &format!("fleet add safe/first more.csv {VIA}"),
        "--scenario",
    );
    fleet.see_committed(
        run + 3,
        "add safe/first more.csv --scenario fleet/epoch-3/scenario",
    );
}

#[test]
fn two_copies_add_rovers_in_turn() {
    let mut fleet = in_the_field();
    fleet.back_up("other/fleet");
    let (added, mut run) = (fleet.stations.len() as u16, 1);
    for (copy, name) in [("fleet", "Ada"), ("other/fleet", "Bo"), ("fleet", "Cy")] {
        fleet.write("new.csv", &format!("name,x_m,y_m\n{name},300,5\n"));
        run = fleet.see_committed(run + 1, &format!("add {copy} new.csv"));
    }
    let last = fleet.roster("fleet/epoch-3");
    assert_eq!(
        [0, 1, 2].map(|it| last.name(added + it).unwrap()),
        ["Ada", "Bo", "Cy"]
    );
    fleet.play_until(run + 1..run + 4, |run| {
        fleet.result(0, run)["count"] == ROVERS + 3
    });
}

#[test]
fn a_copy_from_before_an_epoch_by_hand_goes_on_by_hand() {
    let mut fleet = in_the_field();
    fleet.back_up("safe/fleet");
    fleet.copy("fleet/station-4", "worn");
    fleet.see_through(2, &fleet.change("replace fleet 4"));
    fleet.make("lost", "fleet/epoch-1", 6, "--new-season --retire 3");
    fleet.stations.remove(&3);
    fleet.give(fleet.stations.keys().copied(), "lost");
    fleet.play(5..=6);
    fleet.run("submit fleet/station-1 --add 1000");
    fleet.refuses(
        &format!("fleet stolen safe/fleet 5 {VIA}"),
        "a new operator key",
    );
    assert_eq!(fleet.make("safe/next", "safe/fleet", 8, VIA)["epoch"], 3);
    // The theft that was refused is still on the list.
    assert!(!fleet.has("safe/next/station-3") && !fleet.has("safe/next/station-5"));
    fleet.stations.remove(&5);
    fleet.refuses("rekey worn --from safe/next", "is replaced in that epoch");
    fleet.give(fleet.stations.keys().copied(), "safe/next");
    fleet.play(7..=8);
    let run = fleet.see_through(9, &fleet.change("stolen safe/fleet 6"));
    let result = fleet.result(0, run);
    assert_eq!([&result["count"], &result["season_sum"]], [5, 1000]);
}

#[test]
fn no_station_takes_an_epoch_that_an_old_copy_made_with_no_sight_of_the_fleet() {
    let fleet = in_the_field();
    fleet.back_up("safe/fleet");
    fleet.change("stolen fleet 3");
    fleet.play(2..=5);
    fleet.make("safe/one", "safe/fleet", 20, "--over-the-air");
    fleet.make("safe/two", "safe/one", 21, "--over-the-air");
    fleet.make("safe/three", "safe/two", 22, "");
    for from in ["one", "two", "three"] {
        fleet.refuses(
            &format!("rekey fleet/station-0 --from safe/{from}"),
            "epoch",
        );
    }
    fleet.change("stolen safe/fleet 4");
    assert_eq!(fleet.roster("safe/fleet/epoch-4").retired, [3, 4]);
}
